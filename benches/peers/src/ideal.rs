//! Central with nothing between its parts. Every 200 ms, and at each crossing of a limit, a feeder's latest readings
//! become setpoints in no time. Links and faults are ignored.

use std::time::Duration;

use anyhow::Result;
use poletop_record::{Record, Time};
use poletop_scenario::Scenario;

use crate::central::{Centre, Forwarder};
use crate::curtail::Model;
use crate::rig::Rig;

const EVERY: Duration = Duration::from_millis(200);

pub fn simulate(scenario: &Scenario) -> Result<Record> {
    let (model, mut rig) = (Model::of(&scenario.grid)?, Rig::new(scenario)?);
    let mut forwarders: Vec<_> = (0..model.sites.len()).map(|site| Forwarder::new(rig.connect(&model, site))).collect();
    let (mut centre, mut next_batch) = (Centre::new(model.clone(), EVERY), Time(0) + EVERY);
    while rig.step() {
        let now = rig.now - Time(0);
        while let Some((site, message)) = rig.receive() {
            let Some(crossing) = forwarders[site].handle_device(message) else { continue };
            for &(site, part) in &model.feeders[model.sites[site][crossing.part].feeder].parts {
                centre.handle(now, site, forwarders[site].batch(part, true));
            }
        }
        if rig.now >= next_batch {
            next_batch = next_batch + EVERY;
            for (site, forwarder) in forwarders.iter().enumerate() {
                forwarder.batches().into_iter().for_each(|batch| centre.handle(now, site, batch));
            }
        }
        for (site, orders) in centre.advance(now) {
            orders.into_iter().for_each(|orders| forwarders[site].handle_orders(orders));
            rig.send(site, &mut forwarders[site].devices);
        }
    }
    Ok(rig.finish())
}

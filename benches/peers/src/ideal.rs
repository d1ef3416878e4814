//! Central with nothing between its parts. Every 200 ms, and at each crossing of a limit, a feeder's latest readings
//! become setpoints in no time. Links and faults are ignored.

use std::time::Duration;

use anyhow::Result;
use poletop_record::{Record, Time};
use poletop_scenario::Scenario;

use crate::central::Direct;
use crate::curtail::Model;
use crate::rig::Rig;

const EVERY: Duration = Duration::from_millis(200);

pub fn simulate(mut scenario: Scenario) -> Result<Record> {
    scenario.device_links = Default::default();
    let model = Model::of(&scenario)?;
    let mut rig = Rig::new(&scenario, &model)?;
    let mut centre = Direct::new(&model, &Vec::from_iter(0..model.sites.len()), EVERY);
    while rig.step() {
        let now = rig.now - Time(0);
        while let Some((gateway, site, bytes)) = rig.plant.poll_datagram() {
            centre.handle_datagram(now, site, gateway, &bytes);
        }
        for (site, gateway, bytes) in centre.advance(now) {
            rig.plant.handle_datagram(rig.now, gateway, site, bytes);
        }
    }
    Ok(rig.finish())
}

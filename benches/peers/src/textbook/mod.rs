//! An imitation of textbook localization, as in NDlog: every row that is inserted or retracted is a message to the
//! controller where its rule runs, and an aggregate is computed in one place, the feeder's head.
//!
//! It is given the benefit of each doubt. Messages are resent until they arrive, and neither acknowledgements nor
//! encryption are counted. Rows are counted, so a retraction may overtake its insertion. Aggregates are taken every 200 ms
//! and when `over` changes, not for every row. It has no standbys, no ages on rows, and no expiry of rows.

mod head;
mod post;
mod site;

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use poletop_plant::Outage;
use poletop_record::{Record, Time, Usage};
use poletop_scenario::{Action, Scenario, Timeline};

use crate::curtail::Model;
use crate::rig::Rig;
use post::Post;
use site::Site;

const TICK_MS: u64 = 200;

/// What the checker cannot see without traces. The simulator marks the rows; the imitation never reads the marks.
#[derive(Debug, Default)]
pub struct Tally {
    pub setpoints: u64,
    /// From a total that counted some inverter twice, which no set of readings gives.
    pub phantom: u64,
    /// From a row that had been retracted before the setpoint in force was derived.
    pub backwards: u64,
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { setpoints, phantom, backwards } = self;
        write!(
            f,
            "imitation: of {setpoints} setpoints from a head, {phantom} phantom and {backwards} gone back in time"
        )
    }
}

struct World {
    model: Model,
    rig: Rig,
    post: Post,
    /// `None` while it is down.
    sites: Vec<Option<Site>>,
    tally: Tally,
}

pub fn simulate(scenario: &Scenario) -> Result<(Record, Tally)> {
    let model = Model::of(scenario)?;
    let rig = Rig::new(scenario, &model)?;
    let sites = (0..model.sites.len()).map(|site| Some(Site::new(site, &model))).collect();
    let post = Post::new(scenario, &rig.record.run.roster);
    let mut world = World { model, rig, post, sites, tally: Tally::default() };
    let (mut timeline, mut at_zero) = (Timeline::new(scenario), Vec::new());
    while world.rig.step() {
        if world.rig.elapsed == Some(Duration::ZERO) {
            (at_zero, world.tally) = (world.post.counts(), Tally::default());
        }
        for action in world.rig.elapsed.map(|elapsed| timeline.due(elapsed, |_| Vec::new())).unwrap_or_default() {
            world.undergo(&action)?;
        }
        world.step();
    }
    let run = &mut world.rig.record.run;
    for ((member, now), at_zero) in run.roster.0.iter().zip(world.post.counts()).zip(at_zero) {
        let usage = Usage { traffic: now.0 - at_zero.0, frames_in: now.1 - at_zero.1, ..Usage::default() };
        run.usage.insert(member.name.clone(), usage);
    }
    Ok((world.rig.finish(), world.tally))
}

impl World {
    fn step(&mut self) {
        let World { model, rig, post, sites, tally } = self;
        post.now = rig.now - Time(0);
        while let Some((gateway, site, bytes)) = rig.plant.poll_datagram() {
            sites[site].iter_mut().for_each(|site| site.handle_datagram(gateway, &bytes, model, post));
        }
        while let Some((site, message)) = post.receive() {
            sites[site].iter_mut().for_each(|site| site.handle_message(message, model, post));
        }
        for (index, site) in sites.iter_mut().enumerate().filter_map(|(index, site)| Some((index, site.as_mut()?))) {
            if (post.now.as_millis() as u64 + 37 * index as u64).is_multiple_of(TICK_MS) {
                site.tick(model, post);
            }
            site.actuate(tally);
            rig.send(index, &mut site.devices);
        }
    }

    fn undergo(&mut self, action: &Action) -> Result<()> {
        match *action {
            Action::Kill(site) => self.sites[site] = None,
            Action::Restart(site, _) => self.sites[site] = Some(Site::new(site, &self.model)),
            Action::Network(ref change) => self.post.network.change(change),
            Action::Pause(_) => bail!("the imitation cannot be paused"),
            _ => {}
        }
        Outage::of(action).into_iter().for_each(|outage| self.rig.plant.handle_outage(self.rig.now, outage));
        self.rig.record.note(self.rig.now, action, &self.post.network);
        Ok(())
    }
}

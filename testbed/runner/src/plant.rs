//! This machine's shards of the plant, as one.

use std::net::SocketAddr;

use anyhow::Result;
use poletop_plant::Progress;
use poletop_plant::process::{Command, Setup, Shard};
use poletop_record::PlantRecord;
use poletop_scenario::Scenario;

use crate::Options;
use crate::cluster::Cluster;
use crate::placement::{Placement, ShardPlace};

pub struct Plant(Vec<Shard>);

impl Plant {
    /// Returns once all have their sockets. `controllers` says where the gateways are to find each.
    pub fn start(
        scenario: &Scenario,
        cluster: &Cluster,
        placement: &Placement,
        controllers: &[SocketAddr],
        options: &Options,
    ) -> Result<Plant> {
        let spawn = |place: &ShardPlace| {
            let setup = Setup {
                scenario: options.scenario_file.clone(),
                seed: Some(scenario.seed),
                cluster: cluster.layout.0.clone(),
                areas: place.areas.clone(),
                feeders: place.feeders.clone(),
                host: place.address,
                controllers: controllers.to_vec(),
                record: (!options.live).then(|| cluster.scratch().join(&place.name)),
            };
            Shard::spawn(&options.poletop, &setup)
        };
        let mut shards: Vec<Shard> = placement.shards_here().map(spawn).collect::<Result<_>>()?;
        shards.iter_mut().try_for_each(|shard| shard.ready().map(drop))?;
        Ok(Plant(shards))
    }

    pub fn is_here(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn send(&mut self, command: &Command) -> Result<()> {
        self.0.iter_mut().try_for_each(|shard| shard.send(command))
    }

    /// `None` until every shard has started. Fails if one has died.
    pub fn progress(&mut self) -> Result<Option<Progress>> {
        self.0.iter_mut().try_for_each(Shard::check_alive)?;
        Ok(self.0.iter().try_fold(Progress::default(), |mut sum, shard| {
            let Progress { driven, controlled, failsafe_inverters, feeders } = shard.progress()?;
            sum.driven += driven;
            sum.controlled += controlled;
            sum.failsafe_inverters += failsafe_inverters;
            sum.feeders.extend(feeders);
            Some(sum)
        }))
    }

    /// After [`Command::Stop`].
    pub fn finish(&mut self) -> Result<PlantRecord> {
        let mut record = PlantRecord::default();
        for shard in self.0.drain(..) {
            record.merge(shard.finish()?);
        }
        Ok(record)
    }
}

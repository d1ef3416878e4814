//! After the last second: gathering the record.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use poletop_edge::TraceFile;
use poletop_record::{Fault, FaultKind, Record, Traces};
use poletop_scenario::{Network, Traffic};

use super::{Run, TICK};

/// After its own last word with the keepers, a machine stays this long for the others to have theirs.
const LINGER: Duration = Duration::from_secs(3);

impl Run<'_> {
    /// The relay also counts for other machines' controllers, on the connections that they made to this one's.
    pub(super) fn measure(&mut self, traffic_at_zero: &[Traffic]) {
        let traffic = self.traffic();
        let mut usages = self.fleet.usage();
        for (controller, (now, at_zero)) in traffic.into_iter().zip(traffic_at_zero).enumerate() {
            let mut usage = usages.remove(&controller).unwrap_or_default();
            usage.traffic = now - *at_zero;
            usage.packets_by_second = self.relay.network().packets_by_second(controller).to_vec();
            self.record.run.usage.insert(self.cluster.name(controller).to_owned(), usage);
        }
        self.record.run.bursts = self.relay.network().bursts();
        self.display.stage("collecting the record".to_owned());
    }

    /// Lifts every fault from the keepers, and asks them what they have saved.
    pub(super) fn hear_keepers(&mut self) -> Result<()> {
        *self.relay.network() = Network::new(&self.cluster.roster, Default::default(), self.scenario.seed);
        self.fleet.revive_keepers()?;
        while !self.operator.is_idle() {
            self.sleep(self.clock.now() + 2 * TICK)?;
        }
        let history = self.operator.ask_history();
        while !history.is_finished() {
            self.sleep(self.clock.now() + 2 * TICK)?;
        }
        self.record.run.history = history.join().expect("asking does not panic");
        let leave = self.clock.now() + if self.options.share.is_some() { LINGER } else { Duration::ZERO };
        while self.clock.now() < leave {
            self.sleep(leave)?;
        }
        Ok(())
    }

    pub(super) fn close(mut self) -> Result<Record> {
        self.note_outages();
        let Run { mut record, fleet, relay, operator, cluster, .. } = self;
        drop(fleet);
        record.run.relay_lag = relay.stop()?;
        record.operator.sort_by_key(|operation| operation.sent);
        record.replay(&operator.requests, &[]);
        let mut abandoned = BTreeSet::new();
        for file in cluster.traces().read_dir()? {
            let TraceFile { controller, boot, bytes, is_abandoned } =
                TraceFile::read(&file?.path()).context("cannot read a trace")?;
            record.traces.push(Traces { bytes, ..Traces::new(controller, boot) });
            abandoned.extend(is_abandoned.then_some(controller));
        }
        if !abandoned.is_empty() {
            record.run.errors.push(format!(
                "{} of the controllers could not write their traces (is the disk full?), so phantoms may be false",
                abandoned.len()
            ));
        }
        Ok(record)
    }

    /// Keeps only this machine's faults, and adds the times when the machine itself was off.
    fn note_outages(&mut self) {
        let here = self.placement.controllers_here();
        let names: BTreeSet<&str> = here.map(|controller| self.cluster.name(controller)).collect();
        let faults = &mut self.record.faults;
        faults.retain(|fault| names.contains(fault.controller.as_str()));
        for &(off, on) in &self.pulse.outages {
            for (at, kind) in [(off, FaultKind::Kill), (on, FaultKind::Restart)] {
                faults.extend(names.iter().map(|name| Fault { at, kind, controller: (*name).to_owned() }));
            }
        }
        faults.sort_by_key(|fault| fault.at);
        if !self.pulse.outages.is_empty() && (self.plant.is_here() || self.placement.is_first()) {
            self.record
                .run
                .errors
                .push("a machine with the plant or the operator was restarted, and lost its record".into());
        }
    }
}

//! A gateway that crashes at any moment, with two hosts. Either may have an old slice, and any reply may be lost.
//!
//! It assumes what promise 4 does. After one of the three disks is lost, no other is until the last write's record is in
//! two places again. And a start hears from a place that has that record, if any has, before it gives up waiting.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Assignment, Contact, Duty, NodeId, PlanName, Revision};
use poletop_protocol::message::{BootRecord, Receipt};
use stateright::{Model, Property};

use super::{Printed, REVISIONS_NEVER_FALL, VERSIONS_RISE, assert_fails, assert_holds, outside};
use crate::boots::Boots;
use crate::hosts::Hosts;
use crate::outside::Disk;
use crate::{Instant, Saved};

const HOSTS: [&str; 2] = ["a", "b"];
/// Longer than any wait for hosts, and than the last start's leases.
const WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    TrustsItsDisk,
    CountsAnUnsyncedDisk,
    WritesUnderAnUnrecordedRevision,
}

struct Restarts {
    starts: u64,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug)]
struct State {
    start: u64,
    running: Running,
    /// A record, and the revision of the assignment.
    disk: (Option<BootRecord>, u64),
    at_hosts: [Option<BootRecord>; 2],
    /// The start, boot number and revision of the last write.
    written: (u64, u32, u64),
    has_lost_a_disk: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Debug)]
struct Running {
    boots: Boots,
    hosts: Hosts,
    disk: Disk,
    /// Of its assignment, or 0.
    revision: u64,
    now: Instant,
    has_heard_a_copy: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Wait,
    Sync,
    Assign(u64),
    CheckIn {
        host: usize,
        is_answered: bool,
    },
    HostLosesItsDisk(usize),
    Restart,
    /// With an old disk's assignment, or with none. An old record is no more help than none.
    RestartWithout(u64),
}

fn assignment(revision: u64) -> Assignment {
    let (revision, gateway) = (Revision(revision), Arc::default());
    let hosts = HOSTS.map(|name| Contact { name: name.into(), address: Arc::default() }).into();
    let duty = Duty { plan: PlanName(1), revision, position: 1, inputs: Vec::new(), outputs: Vec::new() };
    Assignment { gateway, site: NodeId(0).home_site(), revision, hosts, duties: vec![duty] }
}

impl Running {
    fn start(start: u64, record: Option<BootRecord>) -> Running {
        let (now, hosts) = (Instant(0), Hosts::default());
        let (boots, disk) = (Boots::new(now, [0; 32], start, record), outside(now, Saved::default()).disk);
        Running { boots, hosts, disk, revision: 0, now, has_heard_a_copy: false }
    }

    fn assign(&mut self, revision: u64) {
        self.revision = revision;
        if revision > 0 {
            self.hosts.follow(&assignment(revision).hosts, &mut outside(Instant(0), Saved::default()));
        }
    }
}

impl State {
    fn covers_the_last_write(&self, record: Option<BootRecord>) -> bool {
        let (number, revision) = record.map_or((0, 0), |it| (it.number, it.revision.0));
        number >= self.written.1 && revision >= self.written.2
    }

    fn copies(&self) -> usize {
        self.at_hosts.into_iter().chain([self.disk.0]).filter(|&record| self.covers_the_last_write(record)).count()
    }

    fn restart(&mut self) {
        self.start += 1;
        self.running = Running::start(self.start, self.disk.0);
        self.running.assign(self.disk.1);
        self.running.has_heard_a_copy = self.covers_the_last_write(self.disk.0);
    }

    fn check_in(&mut self, host: usize, is_answered: bool, flaw: Option<Flaw>) {
        let has_seen_its_record = self.running.hosts.receipts().nth(host).flatten().is_some();
        self.at_hosts[host] = self.running.boots.record().filter(|_| has_seen_its_record).or(self.at_hosts[host]);
        if is_answered {
            let receipt = Receipt {
                revision: Revision(1),
                boot: self.at_hosts[host],
                is_synced: true,
                is_first_hand: true,
                start_before: None,
            };
            self.running.has_heard_a_copy |= self.covers_the_last_write(receipt.boot);
            self.running.hosts.hear_receipt(NodeId::of(HOSTS[host]), &receipt, None);
            self.running.boots.hear_record(receipt.boot.filter(|_| flaw != Some(Flaw::TrustsItsDisk)));
        }
    }

    /// The gateway writes whenever it may.
    fn advance(&mut self, flaw: Option<Flaw>) {
        let Running { boots, hosts, disk, revision, now, .. } = &mut self.running;
        let mut out = outside(*now, Saved::default());
        out.disk = disk.clone();
        if flaw == Some(Flaw::CountsAnUnsyncedDisk) {
            out.disk.note_synced(u64::MAX);
        }
        let record = (*revision > 0).then(|| boots.advance(&assignment(*revision), hosts, &mut out)).flatten();
        *disk = out.disk;
        let may_write =
            |it: &BootRecord| *revision <= it.revision.0 || flaw == Some(Flaw::WritesUnderAnUnrecordedRevision);
        if let Some(BootRecord { number, .. }) = record.filter(may_write) {
            let (last, new) = (self.written, (self.start, number, *revision));
            if new.1 < last.1 || new.1 == last.1 && new.0 != last.0 {
                self.broken = Some(VERSIONS_RISE);
            } else if new.2 < last.2 {
                self.broken = Some(REVISIONS_NEVER_FALL);
            }
            self.written = new;
        }
        self.has_lost_a_disk &= self.copies() < 2;
    }
}

impl Model for Restarts {
    type State = Printed<State>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let (start, disk, at_hosts, written, has_lost_a_disk, broken) = Default::default();
        let running = Running::start(0, None);
        let mut state = State { start, running, disk, at_hosts, written, has_lost_a_disk, broken };
        state.restart();
        vec![Printed(state)]
    }

    fn actions(&self, Printed(state): &Self::State, steps: &mut Vec<Step>) {
        let Running { revision, has_heard_a_copy, .. } = state.running;
        steps.extend((revision + 1..=2).map(Step::Assign));
        if revision > 0 {
            steps.extend(
                [Step::Sync].into_iter().chain((has_heard_a_copy || state.copies() == 0).then_some(Step::Wait)),
            );
            steps.extend(
                [0, 1]
                    .into_iter()
                    .flat_map(|host| [false, true].map(|is_answered| Step::CheckIn { host, is_answered })),
            );
        }
        let may_restart = state.start < self.starts;
        steps.extend(may_restart.then_some(Step::Restart));
        if !state.has_lost_a_disk {
            steps.extend([0, 1].map(Step::HostLosesItsDisk));
            steps.extend([0, 1].map(Step::RestartWithout).into_iter().filter(|_| may_restart));
        }
    }

    fn next_state(&self, Printed(state): &Self::State, step: Step) -> Option<Self::State> {
        let mut state = state.clone();
        match step {
            Step::Wait => state.running.now = Instant(0) + WAIT,
            Step::Sync => {
                let Running { disk, revision, .. } = &mut state.running;
                state.disk = (disk.saved().boot.or(state.disk.0), *revision);
                let next = disk.clone().change(|_| ());
                disk.note_synced(next - 1);
            }
            Step::Assign(revision) => state.running.assign(revision),
            Step::CheckIn { host, is_answered } => state.check_in(host, is_answered, self.flaw),
            Step::HostLosesItsDisk(host) => {
                // Its next session tells the gateway that it has restarted.
                (state.at_hosts[host], state.has_lost_a_disk) = (None, true);
                state.running.hosts.handle_connected(NodeId::of(HOSTS[host]));
            }
            Step::Restart => state.restart(),
            Step::RestartWithout(revision) => {
                (state.disk, state.has_lost_a_disk) = ((None, revision), true);
                state.restart();
            }
        }
        state.advance(self.flaw);
        Some(Printed(state))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(VERSIONS_RISE, |_, it| it.0.broken != Some(VERSIONS_RISE)),
            Property::<Self>::always(REVISIONS_NEVER_FALL, |_, it| it.0.broken != Some(REVISIONS_NEVER_FALL)),
            Property::<Self>::sometimes("every start writes", |model, it| u64::from(it.0.written.1) == model.starts),
        ]
    }
}

/// `GATEWAY_STARTS=3` checks one more start, which takes much longer.
#[test]
fn versions_and_revisions_survive_restarts_and_the_loss_of_any_one_disk() {
    assert_holds(Restarts { starts: option_env!("GATEWAY_STARTS").map_or(2, |it| it.parse().unwrap()), flaw: None });
}

#[test]
fn each_flaw_breaks_its_property() {
    let with = |flaw| Restarts { starts: 2, flaw: Some(flaw) };
    assert_fails(with(Flaw::TrustsItsDisk), VERSIONS_RISE);
    assert_fails(with(Flaw::CountsAnUnsyncedDisk), VERSIONS_RISE);
    assert_fails(with(Flaw::WritesUnderAnUnrecordedRevision), REVISIONS_NEVER_FALL);
}

//! Keeps the rows of `kept` states in three places: on the disk, in a [record](poletop_protocol::record) that the hosts and the pole hold, and with the keepers.
//!
//! Each row has a [stamp](poletop_plan::kept::Stamp), and a copy replaces only a row that it descends from. A start *catches up*
//! by taking in its disk, what its `holders` remember, and the keepers' `copies`. Of two rows that no stamp orders, the one that is
//! earlier in that list stays. Each bounds fail-safes as soon as it has come. A jump is reported once the disk and one host have it.

mod copies;
pub mod exchange;
mod holders;

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::permit::VERSIONS_IN_A_PERMIT;
use poletop_plan::{NodeId, Revision};
use poletop_protocol::record::RecordTalk;

pub use self::copies::Copies;
use self::holders::Holders;
use crate::devices::Devices;
use crate::states::Progress;
use crate::{Gateway, Instant, sent};

/// With two round trips to a host, how long a gateway that has stopped waits for a sign of a leader. It sends no readings meanwhile,
/// and a plain restart must not have it given up.
const LAST_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Kept {
    pub holders: Holders,
    /// The stamp of the last command in each record that has been read.
    pub last_commands: BTreeMap<NodeId, u64>,
    progress: Progress,
    /// The permit, the assignment and the progress with which the keepers' copies were last taken in.
    taken: Option<(u64, Revision, Progress)>,
    /// The edition of the disk that the record was last made from.
    written: Option<u64>,
    /// When the gateway stopped, until a permit comes.
    pub stopped: Option<Instant>,
}

impl Kept {
    pub fn drop_signature(&mut self) {
        self.holders.drop_signature();
        self.written = None;
    }
}

impl Gateway {
    pub(crate) fn hear_of_its_record(&mut self, from: NodeId, talk: RecordTalk) {
        let Gateway { kept, hosts, signatures, out, .. } = self;
        match talk {
            RecordTalk::Has(name) if hosts.knows(from) => kept.holders.hear_name(from, name, out.now),
            RecordTalk::Shown(record) => {
                let named = kept.holders.hear_record(from, record, &**signatures, out);
                if kept.progress < Progress::CaughtUp {
                    hosts.add_likely_hosts(named, out);
                }
            }
            _ => {}
        }
    }

    /// Takes in whatever has come, and tells the states which of them are the gateway's.
    pub(crate) fn take_copies(&mut self) {
        let Gateway {
            kept,
            hosts,
            permits,
            devices: Devices { states, outputs, .. },
            assignment,
            revocations,
            out,
            ..
        } = self;
        let (tenure, assigned) = (permits.tenure(out), assignment.as_ref().map_or(Revision(0), |own| own.revision));
        for (from, memory) in kept.holders.take_shown(hosts, revocations, out.now) {
            let rows = Vec::from_iter(memory.rows.iter().map(|row| permits.copies.beneath(row)));
            states.take_copies(&rows, tenure.map(|it| it.series), out.now);
            kept.last_commands.insert(from, memory.last_command);
            (kept.taken, kept.written) = (None, None);
        }
        if kept.progress < Progress::CaughtUp {
            let is_outdated = tenure.is_some_and(|it| assigned < it.revision);
            kept.progress = match (kept.holders.have_been_read(hosts, is_outdated, out), tenure) {
                (false, _) => Progress::DiskRead,
                (true, None) => Progress::HostsHeard,
                (true, Some(_)) => Progress::CaughtUp,
            };
        }
        let news = tenure.filter(|it| kept.taken != Some((it.number, assigned, kept.progress)));
        if let Some(tenure) = news {
            states.take_copies(permits.copies.theirs(), Some(tenure.series), out.now);
        }
        states.follow_tenure(tenure, kept.progress, out);
        if let Some(tenure) = news {
            if kept.progress == Progress::CaughtUp {
                states.forget_rows(|device| permits.rights.names(device) || permits.letting_go.holds(device), out);
            }
            permits.copies.review_again();
            kept.taken = Some((tenure.number, assigned, kept.progress));
        }
        states.note_copied(kept.holders.copied(hosts));
        if states.take_arrival() {
            outputs.note_handover(out.now);
        }
    }

    /// Sends the holders what they lack.
    pub(crate) fn leave_the_record(&mut self) {
        let Gateway { kept, hosts, permits, devices, assignment, sign, out, .. } = self;
        if let Some(own) = assignment.as_ref().filter(|_| kept.written != Some(out.disk.edition())) {
            kept.written = Some(out.disk.edition());
            // A stamp that is ahead of the permit is from keepers that have lost log since, and would hide every later one.
            let is_credible =
                |stamp: &u64| out.permit_number.is_none_or(|number| stamp / VERSIONS_IN_A_PERMIT <= number);
            let remembered = kept.last_commands.values().copied().filter(is_credible).max().unwrap_or(0);
            let last_command = sent::newest_stamp(&out.disk.saved().commands).max(remembered);
            kept.holders.write(&own.hosts, last_command, devices.states.stamped_rows(), sign);
        }
        kept.holders.advance(hosts, permits.has_one(), out);
    }

    /// After [`Gateway::stop`], has the hosts and the keepers copy its last rows, since its board may be about to be replaced. Says when
    /// to call again, until the keepers have them or seem to have no leader. The driver must still give up in time, since that may
    /// fall meanwhile.
    pub fn leave_copies(&mut self, now: Instant) -> Option<Instant> {
        self.set_time(now);
        self.out.wake = Instant::NEVER;
        self.permits.copies.advance(&self.devices.states, &mut self.out);
        self.out.save_if_due();
        if !self.permits.copies.needs_a_permit() {
            return None;
        }
        let round_trip = self.hosts.ids().map(|host| self.out.links.round_trip(host)).min().unwrap_or_default();
        if self.kept.stopped.is_some_and(|at| self.out.has_come(at + LAST_PATIENCE + 2 * round_trip)) {
            self.out.notice("no leader answers, so the keepers lack its last `kept` rows".into());
            return None;
        }
        self.leave_the_record();
        self.check_in();
        self.out.links.flush();
        self.due = self.out.wake.min(self.out.links.next_timer());
        Some(self.due)
    }
}

//! The replies that a relay has yet to send to one keeper. Those of hosts that are well become one sum for the area.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Builds, Checkup, Letter, Reply, Sum, Tally};
use crate::Instant;

/// A relay holds a reply this long for others to join it.
pub(super) const BATCH_FOR: Duration = Duration::from_millis(15);
/// A sum is held for longer, while any other host of its round has yet to reply.
const SUM_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Batch {
    replies: Vec<Letter<Vec<u8>>>,
    /// When those go, even if there are none.
    due: Option<Instant>,
    /// By round, each with when it goes.
    sums: BTreeMap<u32, (Sum, Instant)>,
}

impl Batch {
    /// Even an empty batch tells the keeper that its relay is alive.
    pub fn open(&mut self, now: Instant) {
        self.due.get_or_insert(now + BATCH_FOR);
    }

    pub fn add_reply(&mut self, now: Instant, reply: Letter<Vec<u8>>) {
        self.open(now);
        self.replies.push(reply);
    }

    /// The groups are the keeper's, so a host can add only to those in which it has devices.
    pub fn add_well(
        &mut self,
        now: Instant,
        (id, checkup): (u64, &Checkup),
        builds: Builds,
        tallies: &[Tally],
        is_last: bool,
    ) {
        let (sum, due) = self.sums.entry(checkup.round).or_insert((Sum::default(), now + SUM_FOR));
        sum.ids.entry(builds).or_default().push(id);
        for (&group, tally) in checkup.groups.iter().zip(tallies) {
            sum.tallies.entry(group).or_default().add(tally);
        }
        if is_last {
            *due = now;
        }
    }

    /// `None` once there is nothing left in it.
    pub fn due(&self) -> Option<Instant> {
        self.sums.values().map(|&(_, due)| due).chain(self.due).min()
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Vec<Letter<Vec<u8>>>> {
        self.due().filter(|&due| due <= now)?;
        let sums = self.sums.extract_if(.., |_, (_, due)| *due <= now);
        let letter = |(_, (sum, _))| Letter { controller: Sum::SENDER, id: 0, content: Reply::Summed(sum).pack() };
        self.due = None;
        Some(self.replies.drain(..).chain(sums.map(letter)).collect())
    }
}

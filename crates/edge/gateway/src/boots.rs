//! Chooses this start's boot number, so that no version or revision goes back, whatever has happened to the disk.
//!
//! A version is a boot number and a counter. A gateway cannot tell that its disk is old, so at every start it asks its
//! hosts and contacts for the records that they have saved, takes a number above them all, and writes nothing until that is
//! saved in two places. Versions then rise so long as one copy of the last record survives and can be reached.
//!
//! A host's slice may be old too. So the record also has a revision, which is saved in the same way before anything is
//! written under it, and a later start writes nothing until its assignment is as new.

use std::time::Duration;

use poletop_plan::{Assignment, Revision};
use poletop_protocol::message::BootRecord;
use poletop_protocol::timing::LEASE;

use crate::Instant;
use crate::hosts::Hosts;
use crate::outside::Outside;

/// The promised silence after a start, which outlasts any lease.
const QUIET: Duration = Duration::from_secs(2);
const _: () = assert!(QUIET.as_millis() >= LEASE.as_millis());

/// How long to wait for the remaining hosts, once enough have replied.
const WAIT_FOR_ALL: Duration = Duration::from_millis(1_500);

#[derive(Clone, Debug)]
pub struct Boots {
    secret: [u8; 32],
    nonce: [u8; 8],
    /// No write is made before this. By then every lease of the last start has ended, so none is written a second time.
    quiet_until: Instant,
    /// The highest number that an earlier start is known to have chosen.
    earlier: u32,
    /// The highest revision that an earlier start is known to have recorded.
    floor: Revision,
    /// This start's record, and the edition of the disk that has it.
    chosen: Option<(BootRecord, u64)>,
    /// The last that was saved in two places.
    in_use: Option<BootRecord>,
}

impl Boots {
    pub fn new(now: Instant, secret: [u8; 32], boot: u64, saved: Option<BootRecord>) -> Boots {
        let nonce = boot.to_le_bytes();
        let (earlier, floor, chosen, in_use) = Default::default();
        let mut boots = Boots { secret, nonce, quiet_until: now + QUIET, earlier, floor, chosen, in_use };
        boots.hear_record(saved);
        boots
    }

    fn make(&self, number: u32, revision: Revision, nonce: [u8; 8]) -> BootRecord {
        let hash =
            blake3::keyed_hash(&self.secret, &[&number.to_le_bytes()[..], &revision.0.to_le_bytes(), &nonce].concat());
        BootRecord { number, revision, nonce, tag: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    /// One that this gateway did not make is ignored.
    pub fn hear_record(&mut self, record: Option<BootRecord>) {
        let is_genuine = |it: &BootRecord| *it == self.make(it.number, it.revision, it.nonce);
        if let Some(record) = record.filter(|it| it.nonce != self.nonce).filter(is_genuine) {
            (self.earlier, self.floor) = (self.earlier.max(record.number), self.floor.max(record.revision));
        }
    }

    /// What the hosts are to save.
    pub fn record(&self) -> Option<BootRecord> {
        self.chosen.map(|(record, _)| record)
    }

    /// The record that writes are made under, once the gateway may write.
    pub fn advance(&mut self, own: &Assignment, hosts: &Hosts, out: &mut Outside) -> Option<BootRecord> {
        let needed = own.duties.iter().map(|duty| duty.revision).fold(self.floor, Revision::max);
        let must_choose = match self.chosen {
            // A host that was late to reply knew of a later start, or a plan has changed.
            Some((record, _)) => record.number <= self.earlier || record.revision < needed,
            None => {
                let deadline = hosts.known_since? + WAIT_FOR_ALL;
                out.wake_by(if out.now < deadline { deadline } else { Instant::NEVER });
                let (all, replied) = (hosts.receipts().count(), hosts.receipts().flatten().count());
                // A host with no record may have lost it, so one alone does not show that this is the first start.
                let is_enough = if self.earlier > 0 { replied > 0 } else { 2 * replied >= all };
                replied == all || out.now >= deadline && is_enough
            }
        };
        if must_choose {
            let record = self.make(self.earlier + 1, own.revision.max(self.floor), self.nonce);
            self.chosen = Some((record, out.disk.change(|saved| saved.boot = Some(record))));
        }
        let (record, edition) = self.chosen?;
        if own.revision < self.floor {
            // Copies are counted only when a write could follow, since any of them may be lost while it waits.
            self.in_use = None;
        } else if self.in_use != Some(record) {
            let at_hosts = hosts.receipts().flatten().filter(|receipt| receipt.boot == Some(record)).count();
            let is_saved = at_hosts + usize::from(out.disk.has_synced(edition)) >= 2;
            out.wake_by(if out.now < self.quiet_until { self.quiet_until } else { Instant::NEVER });
            self.in_use = (is_saved && out.now >= self.quiet_until).then_some(record).or(self.in_use);
        }
        self.in_use.filter(|record| record.number > self.earlier)
    }
}

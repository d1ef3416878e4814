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
use poletop_protocol::message::{BootRecord, QUIET_START, Receipt};
use poletop_protocol::timing::LEASE;

use crate::Instant;
use crate::hosts::Hosts;
use crate::outside::Outside;

const _: () = assert!(QUIET_START.as_millis() >= LEASE.as_millis());

/// How long to wait for the other hosts after the first has replied. Any of them may have the only copy of the last record.
const WAIT_FOR_ALL: Duration = Duration::from_secs(10);
/// The same, if half of them have had a record from the gateway itself, or one has had that of the last start.
const WAIT_WITH_WITNESSES: Duration = Duration::from_millis(1_500);
/// How long to wait for a second disk, when every controller has the record but none can sync it.
const WAIT_FOR_DISKS: Duration = Duration::from_millis(2_500);

/// This start's record, the edition of the disk that has it, and when it was made.
#[derive(Clone, Copy, Debug)]
struct Chosen {
    record: BootRecord,
    edition: u64,
    at: Instant,
}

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
    /// Since when there has been a reply from a host that has a slice.
    heard_since: Option<Instant>,
    chosen: Option<Chosen>,
    /// The last that was saved in two places.
    in_use: Option<BootRecord>,
}

impl Boots {
    pub fn new(now: Instant, secret: [u8; 32], boot: u64, saved: Option<BootRecord>) -> Boots {
        let nonce = boot.to_le_bytes();
        let (earlier, floor, heard_since, chosen, in_use) = Default::default();
        let mut boots =
            Boots { secret, nonce, quiet_until: now + QUIET_START, earlier, floor, heard_since, chosen, in_use };
        boots.hear_record(saved);
        boots
    }

    fn make(&self, number: u32, revision: Revision, nonce: [u8; 8]) -> BootRecord {
        let hash =
            blake3::keyed_hash(&self.secret, &[&number.to_le_bytes()[..], &revision.0.to_le_bytes(), &nonce].concat());
        BootRecord { number, revision, nonce, tag: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    fn is_genuine(&self, record: &BootRecord) -> bool {
        *record == self.make(record.number, record.revision, record.nonce)
    }

    /// One that this gateway did not make is ignored.
    pub fn hear_record(&mut self, record: Option<BootRecord>) {
        if let Some(record) = record.filter(|it| it.nonce != self.nonce && self.is_genuine(it)) {
            (self.earlier, self.floor) = (self.earlier.max(record.number), self.floor.max(record.revision));
        }
    }

    /// What the hosts are to save.
    pub fn record(&self) -> Option<BootRecord> {
        self.chosen.map(|chosen| chosen.record)
    }

    /// Whether every host has replied, or those that have not are taken to be dead.
    fn has_heard_enough(&mut self, hosts: &Hosts, out: &mut Outside) -> bool {
        let (all, replies) = (hosts.receipts().count(), hosts.receipts().flatten());
        // Until some host has a slice, nothing shows that the assignment from the disk is current.
        let has_slice = replies.clone().any(|it| it.revision > Revision(0));
        self.heard_since = self.heard_since.or(Some(out.now)).filter(|_| has_slice);
        let Some(since) = self.heard_since.map(|since| since.max(hosts.known_since.unwrap_or(since))) else {
            return false;
        };
        let replied = replies.clone().count();
        // A record that a controller has only read from its disk vouches for nothing, since that disk may be old.
        let mut witnesses = replies.filter(|it| it.is_first_hand && it.boot.is_some_and(|it| self.is_genuine(&it)));
        let is_vouched_for =
            witnesses.clone().count() >= all.div_ceil(2).max(2) || witnesses.any(Receipt::is_of_the_last_start);
        let wait = if replied == all {
            Duration::ZERO
        } else if is_vouched_for && hosts.receipts_of_contacts().next().is_some() {
            WAIT_WITH_WITNESSES
        } else if self.earlier > 0 || 2 * replied >= all {
            WAIT_FOR_ALL
        } else {
            // With no record anywhere, a minority cannot show that this is the first start.
            return false;
        };
        out.has_come(since + wait)
    }

    /// Whether the record is on two disks. If they are too full for that, it must be on ours, and in everyone's memory.
    fn is_saved(Chosen { record, edition, at }: Chosen, hosts: &Hosts, out: &mut Outside) -> bool {
        let at_hosts = hosts.receipts().flatten().filter(|receipt| receipt.has_saved(record)).count();
        let disks = at_hosts + usize::from(out.disk.has_synced(edition));
        let is_everywhere = hosts.receipts().all(|receipt| receipt.is_some_and(|it| it.boot == Some(record)));
        disks >= 2 || out.disk.has_synced(edition) && is_everywhere && out.has_come(at + WAIT_FOR_DISKS)
    }

    /// Whether a contact has this start's number, or the contacts are taken to be dead.
    fn has_told_a_contact(&self, record: BootRecord, hosts: &Hosts, out: &mut Outside) -> bool {
        self.in_use.is_some()
            || hosts.receipts_of_contacts().any(|receipt| receipt.boot == Some(record))
            || self.heard_since.is_some_and(|since| out.has_come(since + WAIT_FOR_ALL))
    }

    /// The record that writes are made under, once the gateway may write.
    pub fn advance(&mut self, own: &Assignment, hosts: &Hosts, out: &mut Outside) -> Option<BootRecord> {
        let needed = own.duties.iter().map(|duty| duty.revision).fold(self.floor, Revision::max);
        let must_choose = match self.chosen {
            // A host that was late to reply knew of a later start, or a plan has changed.
            Some(Chosen { record, .. }) => record.number <= self.earlier || record.revision < needed,
            None => self.has_heard_enough(hosts, out),
        };
        if must_choose {
            let record = self.make(self.earlier + 1, own.revision.max(self.floor), self.nonce);
            let edition = out.disk.change(|saved| saved.boot = Some(record));
            self.chosen = Some(Chosen { record, edition, at: out.now });
        }
        let chosen = self.chosen?;
        if own.revision < self.floor {
            // Copies are counted only when a write could follow, since any of them may be lost while it waits.
            self.in_use = None;
        } else if self.in_use != Some(chosen.record)
            && Boots::is_saved(chosen, hosts, out)
            && self.has_told_a_contact(chosen.record, hosts, out)
            && out.has_come(self.quiet_until)
        {
            self.in_use = Some(chosen.record);
        }
        self.in_use.filter(|record| record.number > self.earlier)
    }
}

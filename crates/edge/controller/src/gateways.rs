//! What a controller does for gateways besides control: it hands each its assignment, and saves its boot record.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{Assignments, NodeId, Revision, SealedSlice, Slice};
use poletop_protocol::message::{CheckIn, Message, Receipt};

use crate::outside::Outside;
use crate::stock::Stock;
use crate::{Action, BootRecords, Instant};

/// The first host sends new assignments at once. In case that fails, each host in turn mentions them, this far apart.
const REMINDER_GAP: Duration = Duration::from_millis(250);
/// A gateway that was paused or cut off has no other way to know that it missed a change, so reminders are repeated.
const REMINDER_PERIOD: Duration = Duration::from_secs(1);
/// The records of all the gateways that check in within this time share one write to the disk.
const STORE_GAP: Duration = Duration::from_millis(50);

pub struct Gateways {
    boots: BootRecords,
    /// Receipts that tell of a record which has yet to be stored, with their revisions. A gateway counts each as a copy.
    held_back: BTreeMap<NodeId, Revision>,
    next_store: Instant,
    /// The revision that each gateway has yet to note, and when to remind it.
    reminders: BTreeMap<NodeId, (Revision, Instant)>,
}

impl Gateways {
    pub fn new(boots: BootRecords) -> Gateways {
        Gateways { boots, held_back: BTreeMap::new(), next_store: Instant::LONG_AGO, reminders: BTreeMap::new() }
    }

    /// Tells a site's gateways of its new slice. So it does those that the slice before had, which may have moved.
    pub fn announce(&mut self, slice: &Slice, sealed: &SealedSlice, before: Option<&SealedSlice>, out: &mut Outside) {
        let rank = slice.label.hosts.iter().position(|&host| host == out.me).unwrap_or_default();
        if rank == 0 {
            let assignments = Assignments::of(slice);
            for (gateway, excerpt) in
                assignments.gateways().filter_map(|it| Some((it, assignments.excerpt(it, sealed)?)))
            {
                out.links.send(gateway, Message::Assignment(Box::new(excerpt), Vec::new()));
            }
        }
        let at = out.now + REMINDER_GAP * (rank as u32 + 1);
        for &gateway in sealed.gateways.iter().chain(before.iter().flat_map(|before| before.gateways.iter())) {
            let (revision, due) = self.reminders.entry(gateway).or_insert((slice.label.revision, at));
            (*revision, *due) = (slice.label.revision.max(*revision), at.min(*due));
        }
    }

    pub fn hear_noted(&mut self, gateway: NodeId, noted: Revision) {
        if self.reminders.get(&gateway).is_some_and(|&(revision, _)| revision <= noted) {
            self.reminders.remove(&gateway);
        }
    }

    /// A gateway sends its record only once it has seen ours, so ours is never needed again.
    pub fn hear_check_in(&mut self, gateway: NodeId, check_in: &CheckIn, stock: &Stock, out: &mut Outside) {
        let is_new = check_in.boot.is_some_and(|record| self.boots.insert(gateway, record) != Some(record));
        let current =
            stock.kept().filter(|sealed| sealed.gateways.contains(&gateway)).max_by_key(|it| it.label.revision);
        if let Some(sealed) = current.filter(|sealed| sealed.label.revision > check_in.revision)
            && let Some(slice) = sealed.open()
            && let Some(excerpt) = Assignments::of(&slice).excerpt(gateway, sealed)
        {
            // Those that it knows need not be the first, since a thief may have chosen which to show it.
            let lacks_any = (check_in.revocations as usize) < slice.revocations.len();
            let unknown = if lacks_any { slice.revocations } else { Vec::new() };
            out.links.send(gateway, Message::Assignment(Box::new(excerpt), unknown));
        }
        let former = stock.kept().find(|sealed| Some(sealed.label.site) == check_in.site);
        let revision = current.or(former).map_or(Revision(0), |sealed| sealed.label.revision);
        if is_new || self.held_back.contains_key(&gateway) {
            self.held_back.insert(gateway, revision);
        } else {
            self.send_receipt(gateway, revision, out);
        }
    }

    fn send_receipt(&self, gateway: NodeId, revision: Revision, out: &mut Outside) {
        out.links.send(gateway, Message::Receipt(Receipt { revision, boot: self.boots.get(&gateway).copied() }));
    }

    pub fn advance(&mut self, out: &mut Outside) {
        self.reminders.retain(|&gateway, (revision, due)| {
            if *due <= out.now {
                // A gateway checks in whenever a session begins, so one that has none needs no reminder.
                if out.links.heard(gateway).is_none() {
                    return false;
                }
                out.links.send(gateway, Message::Reminder(*revision));
                *due = out.now + REMINDER_PERIOD;
            }
            out.wake_by(*due);
            true
        });
        if self.held_back.is_empty() {
            return;
        }
        if out.now < self.next_store {
            return out.wake_by(self.next_store);
        }
        self.next_store = out.now + STORE_GAP;
        out.actions.push_back(Action::StoreBoots(self.boots.clone()));
        for (gateway, revision) in std::mem::take(&mut self.held_back) {
            self.send_receipt(gateway, revision, out);
        }
    }
}

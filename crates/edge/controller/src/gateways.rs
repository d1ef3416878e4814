//! What a controller does for gateways besides control: it hands each its assignment, and saves its boot record.

use std::time::Duration;

use poletop_plan::{Assignments, ControllerId, Revision, SealedSlice, Slice};
use poletop_protocol::message::{CheckIn, Message, Receipt};

use crate::outside::Outside;
use crate::stock::Stock;
use crate::{Action, BootRecords, Instant};

/// The first host sends new assignments at once. In case that fails, each host in turn mentions them, this far apart.
const REMINDER_GAP: Duration = Duration::from_millis(250);

pub struct Gateways {
    boots: BootRecords,
    has_unsaved_boots: bool,
    reminders: Vec<Reminder>,
}

struct Reminder {
    at: Instant,
    revision: Revision,
    gateways: Vec<ControllerId>,
}

impl Gateways {
    pub fn new(boots: BootRecords) -> Gateways {
        Gateways { boots, has_unsaved_boots: false, reminders: Vec::new() }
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
        let mut gateways = [&*sealed.gateways, before.map_or(&[], |before| &before.gateways)].concat();
        gateways.sort_unstable();
        gateways.dedup();
        let at = out.now + REMINDER_GAP * (rank as u32 + 1);
        self.reminders.push(Reminder { at, revision: slice.label.revision, gateways });
    }

    /// A gateway sends its record only once it has seen ours, so ours is never needed again.
    pub fn hear_check_in(&mut self, gateway: ControllerId, check_in: &CheckIn, stock: &Stock, out: &mut Outside) {
        if let Some(record) = check_in.boot {
            self.has_unsaved_boots |= self.boots.insert(gateway, record) != Some(record);
        }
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
        self.send_receipt(gateway, current.or(former).map_or(Revision(0), |sealed| sealed.label.revision), out);
    }

    fn send_receipt(&self, gateway: ControllerId, revision: Revision, out: &mut Outside) {
        out.links.send(gateway, Message::Receipt(Receipt { revision, boot: self.boots.get(&gateway).copied() }));
    }

    pub fn advance(&mut self, out: &mut Outside) {
        let now = out.now;
        for reminder in self.reminders.extract_if(.., |reminder| reminder.at <= now).collect::<Vec<_>>() {
            reminder.gateways.into_iter().for_each(|gateway| self.send_receipt(gateway, reminder.revision, out));
        }
        self.reminders.iter().for_each(|reminder| out.wake_by(reminder.at));
        if out.round.is_some() && std::mem::take(&mut self.has_unsaved_boots) {
            out.actions.push_back(Action::StoreBoots(self.boots.clone()));
        }
    }
}

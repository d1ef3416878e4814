//! What a controller does for gateways besides control: it hands each its assignment.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{Assignments, NodeId, Revision, SealedAssignment, SealedSlice, SignedRevocation, SiteId, Slice};
use poletop_protocol::budget::Budget;
use poletop_protocol::edge::Post;
use poletop_protocol::message::{CheckIn, Message, Receipt};

use crate::Instant;
use crate::outside::Outside;
use crate::stock::Stock;

/// The first host sends new assignments at once. In case that fails, each host in turn mentions them, this far apart.
const REMINDER_GAP: Duration = Duration::from_millis(250);
/// A gateway that was paused or cut off has no other way to know that it missed a change, so reminders are repeated.
const REMINDER_PERIOD: Duration = Duration::from_secs(1);
/// How long a slice's excerpts are cached after a gateway last asked for one.
const CACHE_LIFE: Duration = Duration::from_secs(10);

/// An assignment is far longer than the check-in that asks for it. So a gateway that goes on asking gets one a second.
type Resends = Budget<64, 1_000>;

/// One slice, cut up for its gateways. That takes time in proportion to their number, and after a start or a deploy they
/// all ask, again and again until they are answered. So it must be done once, and not for each check-in.
struct Excerpts {
    by_gateway: BTreeMap<NodeId, (SealedAssignment, Resends)>,
    revocations: Vec<SignedRevocation>,
    used: Instant,
}

impl Excerpts {
    /// There are none if the slice cannot be opened.
    fn of(sealed: &SealedSlice, now: Instant) -> Excerpts {
        let unsent = |(gateway, excerpt)| (gateway, (excerpt, Resends::FULL));
        let cut_up = |slice: Slice| (Assignments::of(&slice).excerpts(sealed).map(unsent).collect(), slice.revocations);
        let (by_gateway, revocations) = sealed.open().map(cut_up).unwrap_or_default();
        Excerpts { by_gateway, revocations, used: now }
    }
}

#[derive(Default)]
pub struct Gateways {
    cache: BTreeMap<(SiteId, Revision), Excerpts>,
    /// The revision that each gateway has yet to note, and when to remind it.
    reminders: BTreeMap<NodeId, (Revision, Instant)>,
    /// The revision that each gateway last checked in with. It needs no reminder of that.
    reported: BTreeMap<NodeId, Revision>,
}

impl Gateways {
    /// Tells a site's gateways of its new slice. So it does those that the slice before had, which may have moved.
    pub fn announce(&mut self, slice: &Slice, sealed: &SealedSlice, before: Option<&SealedSlice>, out: &mut Outside) {
        let rank = slice.label.hosts.iter().position(|&host| host == out.me).unwrap_or_default();
        if rank == 0 {
            for (gateway, excerpt) in Assignments::of(slice).excerpts(sealed) {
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

    pub fn hear_check_in(&mut self, gateway: NodeId, check_in: &CheckIn, stock: &Stock, out: &mut Outside) {
        let has_asked_before = self.reported.insert(gateway, check_in.revision) == Some(check_in.revision);
        let current =
            stock.kept().filter(|sealed| sealed.gateways.contains(&gateway)).max_by_key(|it| it.label.revision);
        if let Some(sealed) = current.filter(|sealed| sealed.label.revision > check_in.revision) {
            let cached = self.cache.entry((sealed.label.site, sealed.label.revision));
            let excerpts = cached.or_insert_with(|| Excerpts::of(sealed, out.now));
            excerpts.used = out.now;
            // Those that it knows need not be the first, since a thief may have chosen which to show it.
            let lacks_any = (check_in.revocations as usize) < excerpts.revocations.len();
            if let Some((excerpt, resends)) = excerpts.by_gateway.get_mut(&gateway)
                && resends.take(out.now)
            {
                let unknown = if lacks_any { excerpts.revocations.clone() } else { Vec::new() };
                // The last one was probably lost. Packets are lost in runs, so it is their number that gets one through.
                let twice = has_asked_before && !out.links.is_strained();
                out.links.send_copies(gateway, Message::Assignment(Box::new(excerpt.clone()), unknown), twice);
            }
        }
        let former = stock.kept().find(|sealed| Some(sealed.label.site) == check_in.site);
        let revision = current.or(former).map_or(Revision(0), |sealed| sealed.label.revision);
        let receipt = Receipt { revision, is_assigned: current.is_some(), is_depot: stock.sources.is_depot() };
        out.links.send(gateway, Message::Receipt(receipt));
    }

    pub fn advance(&mut self, out: &mut Outside) {
        self.cache.retain(|_, excerpts| out.now - excerpts.used < CACHE_LIFE);
        self.reminders.retain(|&gateway, (revision, due)| {
            if *due <= out.now {
                // A gateway checks in whenever a session begins, so one that has none needs no reminder.
                if out.links.heard(gateway).is_none() || self.reported.get(&gateway) >= Some(revision) {
                    return false;
                }
                out.links.send(gateway, Message::Reminder(*revision));
                *due = out.now + REMINDER_PERIOD;
            }
            out.wake_by(*due);
            true
        });
    }
}

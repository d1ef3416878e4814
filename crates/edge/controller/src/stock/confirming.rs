//! Tells those upstream when their slices have arrived. A host speaks for its own disk. A depot asks the hosts, and speaks to
//! a keeper for its whole area, in one message for each revision.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::{KeyId, NodeId};
use poletop_protocol::message::{Age, Offer, SliceTalk};

use super::changes::DELIVERY;
use super::shelf::Shelved;
use super::{Courier, Parcel, Stock, audience, version};
use crate::Instant;
use crate::outside::Outside;

/// Questions are not sealed, so what one peer can make a controller remember is bounded.
const MOST_FROM_ONE: usize = 2_000;

/// What each peer has asked about and has yet to be told of, and when it last asked.
#[derive(Default)]
pub struct Questions {
    open: BTreeMap<NodeId, (BTreeSet<Offer>, Instant)>,
    /// Those that have asked again. They are told of whatever has arrived, without waiting for the rest.
    impatient: BTreeSet<NodeId>,
    /// Whether anything has happened that could answer one.
    pub are_stirred: bool,
}

/// The question also tells them the change's age.
fn ask_the_hosts(copy: &Shelved, is_due: impl Fn(NodeId) -> bool, courier: &mut Courier, out: &Outside) {
    let label = &copy.parcel.slice.label;
    if copy.parcel.pending.is_some() && label.depots.contains(&out.me) {
        for &host in label.hosts.iter().filter(|&&host| host != out.me && is_due(host)) {
            courier.ask_to_confirm(host, &copy.to_send());
        }
    }
}

impl Stock {
    /// Takes a pending slice or a spare, whose seal has been checked. `is_fresh` is false for one read from the disk.
    pub fn shelve(&mut self, parcel: Parcel, sealer: KeyId, is_fresh: bool, out: &Outside) {
        let (site, revision) = version(&parcel.slice);
        if is_fresh {
            self.ages.note((site, revision), parcel.age, out.now);
        }
        self.shelf.add(parcel, sealer, out.now);
        self.awaited.arrived(out.now, site, revision);
        self.questions.are_stirred = true;
        let Some(copy) = self.shelf.get(site, revision).filter(|_| is_fresh) else { return };
        let label = &copy.parcel.slice.label;
        if label.depots.first() == Some(&out.me) {
            for to in audience(label).filter(|&to| to != out.me) {
                self.courier.push(to, copy.to_send());
            }
        }
        ask_the_hosts(copy, |_| true, &mut self.courier, out);
    }

    pub fn hear_confirm(&mut self, from: NodeId, offers: &[Offer], out: &Outside) {
        self.hear_offers(from, offers, false, out);
        let (open, asked) = self.questions.open.entry(from).or_insert((BTreeSet::new(), out.now));
        (*asked, self.questions.are_stirred) = (out.now, true);
        for &offer in offers.iter().take(MOST_FROM_ONE.saturating_sub(open.len())) {
            let is_new = open.insert(Offer { age: Age::UNKNOWN, ..offer });
            if !is_new {
                self.questions.impatient.insert(from);
            }
            if self.sources.all_keepers().0.contains(&from)
                && let Some(copy) = self.shelf.take_a_turn_to_ask(offer.site, offer.revision, out.now)
            {
                ask_the_hosts(copy, |host| is_new || !copy.holders.contains(&host), &mut self.courier, out);
            }
        }
    }

    pub fn hear_confirmed(&mut self, from: NodeId, offers: &[Offer], me: NodeId) {
        for offer in offers {
            self.shelf.note_holder(offer.site, offer.revision, from);
            self.changes.hear_confirmed(from, offer, self.spares.holder(offer.site), me, &self.sources.all_keepers());
        }
        self.questions.are_stirred = true;
    }

    fn can_confirm(&self, asker: NodeId, offer: &Offer, me: NodeId) -> bool {
        if !self.lacks(offer.site, offer.revision) {
            return true;
        }
        let Some(copy) = self.shelf.get(offer.site, offer.revision) else { return false };
        let (label, is_on_disk) = (&copy.parcel.slice.label, self.shelf.is_on_disk(copy));
        if !offer.is_pending {
            return copy.parcel.is_spare;
        }
        if !label.depots.contains(&me) || asker != me && label.depots.contains(&asker) {
            return is_on_disk;
        }
        let holders = copy.holders.iter().copied().chain(is_on_disk.then_some(me)).collect();
        self.sources.all_keepers().can_leave(label, &holders)
    }

    pub(super) fn answer_questions(&mut self, out: &mut Outside) {
        if !std::mem::take(&mut self.questions.are_stirred) {
            return;
        }
        let (mut open, impatient) =
            (std::mem::take(&mut self.questions.open), std::mem::take(&mut self.questions.impatient));
        open.retain(|_, (offers, asked)| !offers.is_empty() && out.now - *asked < DELIVERY);
        for (&asker, (offers, _)) in &mut open {
            let (mut arrived, lacked): (Vec<Offer>, Vec<Offer>) =
                offers.iter().partition(|offer| self.can_confirm(asker, offer, out.me));
            let unfinished = BTreeSet::from_iter(lacked.iter().map(|offer| offer.revision));
            arrived.retain(|offer| impatient.contains(&asker) || !unfinished.contains(&offer.revision));
            for offer in &arrived {
                offers.remove(offer);
            }
            // An empty answer still shows a keeper that the depot is at work.
            if !arrived.is_empty() || impatient.contains(&asker) {
                out.tell(asker, SliceTalk::Confirmed(arrived));
            }
        }
        self.questions.open = open;
    }
}

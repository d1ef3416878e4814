//! Sends slices and offers of them, in batches, and none to one peer twice in quick succession.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::{NodeId, Revision, SealedSlice, SiteId};
use poletop_protocol::message::{Age, Message, Offer, SliceTalk, encode};
use poletop_protocol::timing::OVERLOADED;
use serde::{Deserialize, Serialize};

use super::{Ages, is_for, offer, version};
use crate::outside::Outside;
use crate::{Action, Instant};

/// Slices are sent in batches of about this size, so that a small one does not wait for a large one.
const BATCH_BYTES: usize = 8_000;
/// A batch this small goes in datagrams, twice. A stream would need a handshake that is larger, and a round trip more.
const DATAGRAM_BYTES: usize = 3_300;
/// A leader may have a whole grid's slices to send, on the thread that also carries its heartbeats. So one turn sends about this much.
const TURN_BYTES: usize = 1 << 20;
/// A peer that asks again this soon has only not heard that the slice is coming. Its link is probably full.
/// Datagrams come at once or never, so those are sent again after half of it.
const SAME_WANT: Duration = Duration::from_secs(2);

/// A slice, with what its sender says of it. Only the slice is sealed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub slice: SealedSlice,
    /// `None` once its revision has begun.
    pub pending: Option<Pending>,
    /// The receiver is neither a host nor a depot of the site, and is to keep a spare copy.
    pub is_spare: bool,
    /// Set as it is sent, as an [`Offer`]'s is.
    pub age: Age,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    /// The revision of the site's slice before this. If any later plan of this one is running, then this one has begun.
    pub replaces: Revision,
}

impl From<SealedSlice> for Parcel {
    fn from(slice: SealedSlice) -> Parcel {
        Parcel { slice, pending: None, is_spare: false, age: Age::UNKNOWN }
    }
}

impl Parcel {
    pub(super) fn offer(&self, is_coming: bool) -> Offer {
        Offer { is_pending: self.pending.is_some(), age: self.age, ..offer(&self.slice, is_coming) }
    }

    /// One that is sent as proof is not kept, so a peer that was offered it would ask for it for ever.
    fn is_kept_by(&self, peer: NodeId) -> bool {
        self.is_spare || is_for(peer, &self.slice)
    }
}

#[derive(Default)]
pub struct Courier {
    /// What was said of each slice that was lately sent, to whom, and until when it is not sent again.
    granted: BTreeMap<(NodeId, (SiteId, Revision)), (Offer, Instant)>,
    offers: BTreeMap<NodeId, Vec<Offer>>,
    /// Those that are to have their offers in two copies.
    reliant: BTreeSet<NodeId>,
    questions: BTreeMap<NodeId, Vec<Offer>>,
    outbox: BTreeMap<NodeId, Vec<Parcel>>,
    /// Those in the outbox that have asked for their slices.
    askers: BTreeSet<NodeId>,
    /// The peer at which the last turn had to stop.
    stopped_at: Option<NodeId>,
}

impl Courier {
    pub fn push(&mut self, to: NodeId, parcel: impl Into<Parcel>) {
        self.outbox.entry(to).or_default().push(parcel.into());
    }

    /// The slice should be reaching the peer by another way. If it does not, the peer knows whom to ask.
    pub fn mention(&mut self, to: NodeId, slice: &SealedSlice) {
        self.offer(to, offer(slice, false));
    }

    /// The same, when several others are saying so too, so that one copy will do.
    pub fn second(&mut self, to: NodeId, slice: &SealedSlice) {
        self.offers.entry(to).or_default().push(offer(slice, false));
    }

    fn offer(&mut self, to: NodeId, offer: Offer) {
        self.reliant.insert(to);
        self.offers.entry(to).or_default().push(offer);
    }

    /// Mentions it, and the peer is to say when it has the slice.
    pub fn ask_to_confirm(&mut self, to: NodeId, parcel: &Parcel) {
        self.questions.entry(to).or_default().push(parcel.offer(false));
    }

    /// The peer has asked for these.
    pub fn grant(&mut self, now: Instant, to: NodeId, parcels: Vec<Parcel>) {
        for parcel in parcels {
            match self.granted.get(&(to, version(&parcel.slice))).filter(|(_, until)| now < *until) {
                Some((said, _)) if parcel.is_kept_by(to) => self.offer(to, parcel.offer(said.is_coming)),
                Some(_) => {}
                None => {
                    self.askers.insert(to);
                    self.push(to, parcel);
                }
            }
        }
    }

    /// The peer has restarted, or what it was sent went nowhere.
    pub fn forget(&mut self, peer: NodeId) {
        let [first, last] = [0, u64::MAX].map(|end| (peer, (NodeId(end).home_site(), Revision(end))));
        self.granted.extract_if(first..=last, |_, _| true).for_each(drop);
    }

    /// What the keeper on this board has pushed to the board itself.
    pub fn take_own(&mut self, me: NodeId) -> Vec<Parcel> {
        self.outbox.remove(&me).unwrap_or_default()
    }

    pub fn send(&mut self, ages: &Ages, out: &mut Outside) {
        for offer in self.offers.values_mut().chain(self.questions.values_mut()).flatten() {
            offer.age = ages.of((offer.site, offer.revision), out.now);
        }
        self.offers.remove(&out.me);
        while let Some((to, offers)) = self.offers.pop_first() {
            out.links.send_copies(to, Message::Slices(SliceTalk::Offers(offers)), self.reliant.remove(&to));
        }
        while let Some((to, offers)) = self.questions.pop_first() {
            out.tell(to, SliceTalk::Confirm(offers));
        }
        // Peers take turns, so that one which keeps asking holds up no other.
        let stopped_at = self.stopped_at.take();
        let (first, mut sent) = (stopped_at.unwrap_or(NodeId(0)), 0);
        let peers = self.outbox.range(first..).chain(self.outbox.range(..first)).map(|(&to, _)| to);
        for to in Vec::from_iter(peers.filter(|&to| to != out.me)) {
            if sent >= TURN_BYTES {
                self.stopped_at = Some(to);
                return out.wake_by(out.now + OVERLOADED);
            }
            let mut parcels = self.outbox.remove(&to).unwrap_or_default();
            if stopped_at.is_some() {
                // It may have asked for them while they waited here.
                let mut seen = BTreeSet::new();
                parcels.retain(|it| seen.insert((version(&it.slice), it.pending.is_some())));
            }
            for parcel in &mut parcels {
                parcel.age = ages.of(version(&parcel.slice), out.now);
            }
            let total = parcels.iter().map(|it| it.slice.body.len() + it.slice.seal.len()).sum::<usize>();
            sent += total;
            // One that has to ask has usually just started, and so has no stream. A few small slices do not wait for one.
            let is_in_datagrams = self.askers.remove(&to) && total <= BATCH_BYTES;
            let most = if is_in_datagrams { DATAGRAM_BYTES - 1 } else { BATCH_BYTES };
            let size = |it: &Parcel| if is_in_datagrams { encode(it).len() } else { it.slice.body.len() };
            parcels.sort_by_key(|it| (it.slice.label.site != to.home_site(), it.slice.body.len()));
            let mut bytes = 0;
            for batch in parcels.chunk_by(|this, next| {
                bytes += size(this);
                bytes + size(next) <= most || std::mem::take(&mut bytes) == 0
            }) {
                self.send_batch(to, batch, out);
            }
        }
    }

    fn send_batch(&mut self, to: NodeId, batch: &[Parcel], out: &mut Outside) {
        let bytes = encode(&batch);
        let is_stream = bytes.len() > DATAGRAM_BYTES;
        let offers = Vec::from_iter(batch.iter().filter(|it| it.is_kept_by(to)).map(|it| it.offer(is_stream)));
        if !offers.is_empty() {
            out.tell_twice(to, SliceTalk::Offers(offers));
        }
        // A full queue drops two copies together, so a strained node sends them apart.
        let copies = if out.links.is_strained() { 1 } else { 2 };
        let until = out.now + if is_stream { SAME_WANT } else { SAME_WANT / 4 * copies };
        self.granted.extend(batch.iter().map(|it| ((to, version(&it.slice)), (it.offer(is_stream), until))));
        if is_stream {
            out.actions.push_back(Action::Bulk { to, bytes });
        } else {
            out.links.send_copies(to, Message::Slices(SliceTalk::Sent(bytes)), copies > 1);
        }
    }

    pub fn tidy(&mut self, now: Instant) {
        self.granted.retain(|_, (_, until)| now < *until);
    }
}

//! A host gives each gateway its booklet. Only a few kilobytes are on their way at once, so that no frame waits behind more.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::schedule::{Edition, Mark, ScheduleTalk, SealedBundle};
use poletop_plan::{NodeId, SiteId};
use poletop_protocol::message::encode;
use poletop_protocol::timing::PATIENCE;

use super::named::Named;
use super::{Errand, tell};
use crate::Instant;
use crate::outside::Outside;

/// No booklet is sent while so much is on its way, from a pole and from a substation. The first is 60 ms of a poor link.
const WINDOW_BYTES: [usize; 2] = [2 << 10, 16 << 10];
/// A gateway that has ignored its offers for this long cannot hear them, and so cannot know that its rows have been replaced.
pub const DEAF: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Handing {
    /// While a gateway moves, two sites may have it.
    readers: BTreeMap<NodeId, Vec<Reader>>,
    /// Those that have asked for theirs, with the digests of what they have.
    queue: VecDeque<(NodeId, u64)>,
    /// How many bytes each is being sent.
    under_way: BTreeMap<NodeId, usize>,
    next_offer: Option<Instant>,
    acquaintances: BTreeMap<NodeId, Acquaintance>,
    pub named: BTreeMap<SiteId, Named>,
}

struct Acquaintance {
    /// Of the booklet that it has said it has, or 0.
    digest: u64,
    /// The edition of that, unless it may have restarted since.
    edition: Edition,
    /// When a note of its was last taken.
    taken: Instant,
    /// When one first came with replaced rows, since it last spoke of its booklet.
    doubted: Option<Instant>,
}

/// A gateway, as one bundle has it.
struct Reader {
    sealed: Arc<SealedBundle>,
    place: usize,
    /// How long this host leaves it to those before.
    wait: Duration,
    /// `None` once it has shown this edition, or a later one.
    errand: Option<Errand>,
}

impl Handing {
    pub fn offer(&mut self, sealed: &Arc<SealedBundle>, wait: Duration, now: Instant) {
        for (place, &gateway) in sealed.bundle.gateways.iter().enumerate() {
            let reader = Reader { sealed: sealed.clone(), place, wait, errand: Some(Errand::at(now + wait)) };
            self.readers.entry(gateway).or_default().push(reader);
        }
        self.next_offer = Some(now);
    }

    pub fn withdraw(&mut self, sealed: &SealedBundle) {
        for gateway in sealed.bundle.gateways.iter() {
            let Some(readers) = self.readers.get_mut(gateway) else { continue };
            readers.retain(|reader| reader.sealed.bundle.site != sealed.bundle.site);
            if readers.is_empty() {
                self.readers.remove(gateway);
            }
            self.under_way.remove(gateway);
        }
    }

    /// It may have restarted, with any disk.
    pub fn handle_connected(&mut self, gateway: NodeId, now: Instant) {
        self.under_way.remove(&gateway);
        self.acquaintances.entry(gateway).and_modify(|known| known.edition = Edition::default());
        for reader in self.readers.get_mut(&gateway).into_iter().flatten() {
            (reader.errand, self.next_offer) = (Some(Errand::at(now + reader.wait)), Some(now));
        }
    }

    /// If the gateway has the booklet of a bundle here, gives that bundle's site and the gateway's place in it.
    pub fn hear(&mut self, gateway: NodeId, booklet: Mark, wants: bool, now: Instant) -> Option<(SiteId, usize)> {
        let readers = self.readers.get_mut(&gateway)?;
        let taken = self.acquaintances.get(&gateway).map_or(now, |known| known.taken);
        let Mark { digest, edition } = booklet;
        self.acquaintances.insert(gateway, Acquaintance { digest, edition, taken, doubted: None });
        readers.iter_mut().filter(|it| it.sealed.edition <= booklet.edition).for_each(|it| it.errand = None);
        if readers.iter().all(|reader| reader.errand.is_none()) {
            self.under_way.remove(&gateway);
        } else if wants && !self.under_way.contains_key(&gateway) && self.queue.iter().all(|it| it.0 != gateway) {
            self.queue.push_back((gateway, booklet.digest));
        }
        let taken = readers.iter().filter(|reader| reader.sealed.digest_at(reader.place) == booklet.digest);
        taken.max_by_key(|reader| reader.sealed.edition).map(|reader| (reader.sealed.bundle.site, reader.place))
    }

    pub fn is_busy(&self) -> bool {
        !self.under_way.is_empty()
    }

    /// Whether the gateway has yet to show any booklet that is here for it.
    pub fn is_offering(&self, gateway: NodeId) -> bool {
        self.readers.get(&gateway).is_some_and(|readers| readers.iter().any(|it| it.errand.is_some()))
    }

    /// The newest booklet that the gateway has yet to show, unless it cannot follow that yet and lacks no other.
    pub fn owed_to(&self, gateway: NodeId) -> Option<Mark> {
        let is_excused = |Reader { sealed, .. }: &Reader| {
            let has = self.acquaintances.get(&gateway).map(|known| known.edition).unwrap_or_default();
            self.named.get(&sealed.bundle.site).is_some_and(|named| named.excuses(has, sealed.edition))
        };
        let owed = self.readers.get(&gateway)?.iter().filter(|it| it.errand.is_some() && !is_excused(it));
        let Reader { sealed, place, .. } = owed.max_by_key(|reader| reader.sealed.edition)?;
        Some(Mark { edition: sealed.edition, digest: sealed.digest_at(*place) })
    }

    /// A gateway that is in service goes on with its rows while new ones travel. One that returns must first have them.
    pub fn screen_a_note(&mut self, gateway: NodeId, now: Instant) -> ControlFlow<()> {
        let owed = self.owed_to(gateway);
        if owed.is_some() {
            let stranger = Acquaintance { digest: 0, edition: Edition::default(), taken: now, doubted: None };
            self.acquaintances.entry(gateway).or_insert(stranger);
        }
        let Some(known) = self.acquaintances.get_mut(&gateway) else { return ControlFlow::Continue(()) };
        if owed.is_none_or(|owed| owed.digest == known.digest) {
            (known.taken, known.doubted) = (now, None);
            return ControlFlow::Continue(());
        }
        let (is_news, since) = (known.doubted.is_none(), *known.doubted.get_or_insert(now));
        let was_away = known.digest != 0 && known.taken + PATIENCE < now;
        if !was_away && (now < since + DEAF || self.under_way.contains_key(&gateway)) {
            known.taken = now;
            return ControlFlow::Continue(());
        }
        if is_news {
            self.hurry(gateway, now);
        }
        ControlFlow::Break(())
    }

    /// The gateway waits for any booklet that it is owed.
    pub fn hurry(&mut self, gateway: NodeId, now: Instant) {
        if !self.under_way.contains_key(&gateway) {
            self.offer_now(gateway, now);
        }
    }

    fn offer_now(&mut self, gateway: NodeId, now: Instant) {
        for errand in self.readers.get_mut(&gateway).into_iter().flatten().filter_map(|it| it.errand.as_mut()) {
            (*errand, self.next_offer) = (Errand::at(now), Some(now));
        }
    }

    pub fn advance(&mut self, is_a_substation: bool, out: &mut Outside) {
        if self.next_offer.is_some_and(|due| due <= out.now) {
            self.make_offers(out);
        }
        while self.under_way.values().sum::<usize>() < WINDOW_BYTES[usize::from(is_a_substation)]
            && let Some((gateway, known)) = self.queue.pop_front()
        {
            let lacked = self.readers.get_mut(&gateway).into_iter().flatten().filter(|it| it.errand.is_some());
            let Some(reader) = lacked.max_by_key(|reader| reader.sealed.edition) else { continue };
            let booklet = reader.sealed.excerpt(reader.place, known);
            let bytes = encode(&booklet).len();
            let given_up = Errand::sending(bytes, out.now).sending_until;
            reader.errand = Some(Errand::at(given_up));
            self.next_offer = Some(self.next_offer.map_or(given_up, |next| next.min(given_up)));
            self.under_way.insert(gateway, bytes);
            tell(gateway, ScheduleTalk::Booklet(Box::new(booklet)), out);
        }
        out.wake_by(self.next_offer.unwrap_or(Instant::NEVER));
    }

    fn make_offers(&mut self, out: &mut Outside) {
        for (&gateway, readers) in &mut self.readers {
            for reader in readers {
                let Some(errand) = reader.errand.as_mut().filter(|errand| errand.due <= out.now) else { continue };
                self.under_way.remove(&gateway);
                if out.links.heard(gateway).is_some() {
                    tell(gateway, ScheduleTalk::Offer(reader.sealed.edition), out);
                    errand.put_off(gateway, out);
                } else {
                    // It is offered when it calls.
                    errand.due = Instant::NEVER;
                }
            }
        }
        self.next_offer = self.readers.values().flatten().filter_map(|reader| Some(reader.errand?.due)).min();
    }
}

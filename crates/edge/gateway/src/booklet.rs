//! Fetches the gateway's booklet of schedules from its hosts, and keeps it on the disk.
//!
//! The disk may be old, and a device may have only just come. So a permit names the booklet, and so does a host that has
//! a newer one. No output enters service, or returns to it, on readings from before the gateway had that. Nor does a leaf begin
//! to send rows that may have been replaced. New rows are followed only once a manifest that names them is in force.

use std::time::Duration;

use poletop_plan::permit::Permit;
use poletop_plan::schedule::{Booklet, Edition, Mark, Row, ScheduleTalk, SealedBooklet};
use poletop_plan::{DeviceName, KeyId, NodeId};
use poletop_protocol::Message;
use poletop_protocol::timing::{PATIENCE, TICK};

use crate::outside::Outside;
use crate::provenance::Rows;
use crate::saves::LONGEST_DELIVERY;
use crate::timetables::Currency;
use crate::{Gateway, Instant};

/// It asks one host at a time, and another only after this long.
const TURN: Duration = Duration::from_secs(2);
/// Between words of a lost save. The keepers remember it only until they restart.
const WORD_GAP: Duration = Duration::from_secs(5);

pub struct Fetching {
    held: Mark,
    /// It differs from that digest while the gateway keeps rows that the keepers have lost.
    sealed_digest: u64,
    /// The save that its rows are from, and when its hosts are next to be told if that is lost.
    save: u64,
    next_word: Instant,
    /// When the timetables last changed.
    since: Instant,
    /// The host whose turn it is, since when, and when it was last asked.
    asked: Option<(NodeId, Instant)>,
    last_request: Instant,
    /// The digest of the bundle that its rows came from.
    bundle: u64,
    /// The first that no manifest in force names, and the latest. With only that, a stream of saves could keep them all out.
    early: Vec<Opened>,
    /// What the latest permit named, if the grid has schedules, and when it came. `None` until one has come that knew the
    /// gateway to have work.
    named: Option<(Option<Mark>, Instant)>,
    /// What a host last said that it should have, and when. `None` until one has spoken since it had work.
    owed: Option<(Mark, Instant)>,
    /// Whether the assignment reads any schedule.
    pub is_needed: bool,
}

struct Opened {
    from: NodeId,
    came: Instant,
    /// The first question that the gateway has asked about it.
    question: Option<u64>,
    bundle: Mark,
    booklet: Booklet,
    sealer: KeyId,
}

impl Default for Fetching {
    fn default() -> Fetching {
        Fetching {
            held: Mark::default(),
            sealed_digest: 0,
            save: 0,
            next_word: Instant::LONG_AGO,
            since: Instant::LONG_AGO,
            asked: None,
            last_request: Instant::LONG_AGO,
            bundle: 0,
            early: Vec::new(),
            named: None,
            owed: None,
            is_needed: false,
        }
    }
}

impl Fetching {
    pub fn note_permit(&mut self, permit: &Permit, now: Instant) {
        self.named = permit.is_assigned().then_some((permit.in_force().booklet, now));
    }

    /// Whether it has the rows of this bundle, or later ones that the keepers have lost, or has no use for any.
    pub fn can_follow(&self, bundle: Mark) -> bool {
        let is_early = |it: &Opened| it.bundle.digest == bundle.digest;
        !self.is_needed
            || self.bundle == bundle.digest
            || self.held.edition >= bundle.edition
            || self.early.iter().any(is_early)
    }

    /// An answer rests on the present rows if its readings are from then on.
    pub fn fresh_from(&self) -> Instant {
        if self.is_needed { self.since } else { Instant::LONG_AGO }
    }

    /// No booklet is cut for a gateway that has no work.
    pub fn note_idleness(&mut self) {
        (self.named, self.owed) = (None, None);
    }

    /// Whether its rows are from a later save than the keepers' last, and differ from those.
    pub fn is_of_a_lost_save(&self) -> bool {
        let keepers_have_none = self.named.is_some_and(|(named, at)| named.is_none() && at > self.since);
        self.save > 0 && keepers_have_none || ![0, self.held.digest].contains(&self.sealed_digest)
    }

    /// A controller keeps bundles only in memory, so the keepers may have no other witness.
    pub fn handle_connected(&self, peer: NodeId, out: &mut Outside) {
        if self.save > 0 {
            out.links.send(peer, Message::Schedules(ScheduleTalk::Follows { save: self.save, is_lost: false }));
        }
    }

    fn lacks(&self, mark: Mark) -> bool {
        ![self.held.digest, self.sealed_digest].contains(&mark.digest) && mark.edition > self.held.edition
    }

    fn lacks_what_is_named(&self) -> bool {
        self.named.is_some_and(|(named, _)| named.is_some_and(|mark| self.lacks(mark)))
    }

    /// A host's word has no seal, so it counts only while it is repeated.
    fn lacks_what_is_owed(&self, out: &mut Outside) -> bool {
        self.owed.is_some_and(|(mark, at)| self.lacks(mark) && !out.has_come(at + PATIENCE))
    }

    fn note_owed(&mut self, mark: Mark, out: &mut Outside) {
        if self.lacks(mark) || !self.lacks_what_is_owed(out) {
            self.owed = Some((mark, out.now));
        }
    }
}

impl Gateway {
    /// The rows in force, with their schedules' names, for equipment that is told of them ahead. The number changes whenever they do.
    pub fn timetables(&self) -> (u64, impl Iterator<Item = (&DeviceName, &str, &[Row])>) {
        (self.booklet.held.digest, self.devices.timetables.all())
    }

    /// It is not checked again, or a certificate that has expired would end its rows.
    pub(crate) fn open_the_saved_booklet(&mut self) {
        let Some(Rows { edition, booklet, provenance }) = self.saved_rows() else { return };
        let digest = booklet.digest(NodeId::of(&self.out.name));
        if digest != self.booklet.held.digest {
            self.devices.timetables.replace(booklet.entries(), edition.save.div_ceil(1_000) as i64);
            self.booklet.since = self.out.now;
        }
        (self.booklet.held, self.booklet.bundle) = (Mark { edition, digest }, self.out.disk.saved().bundle);
        (self.booklet.sealed_digest, self.booklet.save) = (provenance.sealed_digest, provenance.save);
    }

    fn saved_rows(&self) -> Option<Rows> {
        self.out.disk.saved().booklet.as_ref().map(Rows::from_disk)
    }

    pub(crate) fn hear_of_schedules(&mut self, from: NodeId, talk: ScheduleTalk) {
        match talk {
            ScheduleTalk::Offer(edition) => self.answer_an_offer(from, edition),
            ScheduleTalk::Owed(mark) => {
                let is_news = self.booklet.lacks(mark) && !self.booklet.lacks_what_is_owed(&mut self.out);
                self.booklet.note_owed(mark, &mut self.out);
                if is_news {
                    self.answer_an_offer(from, mark.edition);
                }
            }
            ScheduleTalk::Booklet(sealed) if sealed.edition > self.booklet.held.edition => {
                self.hear_booklet(from, *sealed)
            }
            ScheduleTalk::Booklet(_) => self.tell_of_the_booklet(from, false),
            _ => self.out.counters.forged += 1,
        }
    }

    fn answer_an_offer(&mut self, from: NodeId, edition: Edition) {
        let (Fetching { held, asked, early, .. }, now) = (&mut self.booklet, self.out.now);
        asked.take_if(|&mut (_, at)| now - at >= TURN);
        // A host that is behind must not take every turn with rows that no manifest will name.
        let is_new = edition > held.edition && early.iter().all(|it| it.bundle.edition != edition);
        let wants = is_new && asked.get_or_insert((from, now)).0 == from;
        self.tell_of_the_booklet(from, wants);
    }

    fn hear_booklet(&mut self, from: NodeId, sealed: SealedBooklet) {
        if !self.out.links.may_show_a_seal(from) {
            return;
        }
        let (me, own) = (NodeId::of(&self.out.name), self.saved_rows());
        let known = own.as_ref().map(|own| &own.booklet);
        let Some((booklet, bundle, sealer)) = sealed.open(me, known, (&*self.signatures, &self.revocations)) else {
            // It may only follow a revocation that the gateway has yet to hear of. The host offers it again.
            return self.out.links.note_forgery(from);
        };
        if booklet.entries().iter().flat_map(|entry| &entry.timetables).any(|(_, it)| it.is_malformed()) {
            // It keeps the rows that it has, and is listed as lacking these.
            self.out.counters.malformed += 1;
            return self.out.links.note_forgery(from);
        }
        self.booklet.asked.take_if(|&mut (host, _)| host == from);
        let early = &mut self.booklet.early;
        if early.iter().all(|it| it.bundle != bundle) {
            early.truncate(1);
            early.push(Opened { from, came: self.out.now, question: None, bundle, booklet, sealer });
            self.overrides.note_a_part();
        }
    }

    /// Takes up the rows that the manifest in force names, if they have come.
    pub(crate) fn follow_the_manifests_rows(&mut self) {
        let named = self.overrides.holdings.in_force().and_then(|it| it.bundle).map(|bundle| bundle.digest);
        if let Some(place) = self.booklet.early.iter().rposition(|it| Some(it.bundle.digest) == named) {
            let due = self.booklet.early.remove(place);
            self.take_booklet(due);
        }
    }

    /// Hosts may have the rows of a save that the keepers have lost, and no others. The leader's word tells those from early ones.
    fn ask_about_unnamed_rows(&mut self) {
        let (holdings, clearance) = (&self.overrides.holdings, &mut self.devices.outputs.clearance);
        let Some((latest, newest)) = self.booklet.early.last_mut().zip(holdings.current().last()) else { return };
        let is_later =
            newest.bundle.is_none_or(|it| it.edition < latest.bundle.edition && it.digest != latest.bundle.digest);
        if !is_later || !self.out.has_come(latest.came + TURN) {
            return;
        }
        let (question, (replied, vouched)) =
            (*latest.question.get_or_insert_with(|| clearance.question()), clearance.vouched);
        if replied < question {
            clearance.has_met(question, latest.from, self.out.now + PATIENCE);
        } else if let Some(lost) = self.booklet.early.pop_if(|_| vouched <= newest.version()) {
            self.take_booklet(lost);
            self.overrides.note_a_part();
            self.out.wake_by(self.out.now);
        }
    }

    fn take_booklet(&mut self, Opened { from, bundle, booklet, sealer, .. }: Opened) {
        let (digest, edition) = (booklet.digest(NodeId::of(&self.out.name)), bundle.edition);
        if digest != self.booklet.held.digest {
            let saves = &mut self.devices.outputs.saves;
            saves.rows_follow = self.overrides.holdings.whole_up_to();
            if saves.is_early(saves.rows_follow) {
                saves.replaced_rows = Some((saves.whole_up_to, self.out.now));
            }
        }
        let mut rows = Rows::as_sealed(edition, booklet, Some(sealer), digest);
        if let Some(own) = self.saved_rows() {
            rows = own.followed_by(rows, &self.revocations);
        }
        self.out.disk.change(|saved| (saved.booklet, saved.bundle) = (Some(rows.for_disk()), bundle.digest));
        self.open_the_saved_booklet();
        self.booklet.asked = None;
        for host in Vec::from_iter(self.hosts.ids().filter(|&host| host != from).chain([from])) {
            self.tell_of_the_booklet(host, false);
        }
    }

    fn tell_of_the_booklet(&mut self, host: NodeId, wants: bool) {
        self.out.links.send(host, Message::Schedules(ScheduleTalk::Has { booklet: self.booklet.held, wants }));
        if wants {
            self.booklet.last_request = self.out.now;
            self.out.wake_by(self.next_request(host));
        }
    }

    /// A request may be lost. A host that has had it ignores the repeats.
    fn next_request(&self, host: NodeId) -> Instant {
        self.booklet.last_request + self.out.links.round_trip(host) + TICK
    }

    /// Call it before anything is read.
    pub(crate) fn advance_schedules(&mut self) {
        let Fetching { early, held, .. } = &mut self.booklet;
        early.retain(|it| it.bundle.edition > held.edition && !self.revocations.bars(it.sealer));
        self.ask_about_unnamed_rows();
        if let Some((host, _)) = self.booklet.asked.filter(|&(_, since)| self.out.now - since < TURN)
            && self.out.has_come(self.next_request(host))
        {
            self.tell_of_the_booklet(host, true);
        }
        let Gateway { booklet, devices, leaves, hosts, out, .. } = self;
        if booklet.is_of_a_lost_save() && out.has_come(booklet.next_word) {
            booklet.next_word = out.now + WORD_GAP;
            let word = || Message::Schedules(ScheduleTalk::Follows { save: booklet.save, is_lost: true });
            hosts.ids().for_each(|host| out.links.send(host, word()));
        }
        devices.timetables.advance(devices.sensors.calendar, out);
        let lacks_rows = booklet.lacks_what_is_named() || booklet.lacks_what_is_owed(out);
        devices.timetables.currency = match (booklet.named, booklet.owed) {
            _ if lacks_rows => Currency::Behind,
            (None, None) => Currency::Unknown,
            (Some((None, _)), None) => Currency::NoneSaved,
            _ => Currency::Current,
        };
        // The newest plan's fail-safes can bound the others'.
        leaves.iter_mut().rev().for_each(|leaf| leaf.follow_schedules(devices, out));
        let must_wait = lacks_rows || booklet.named.is_none();
        devices.outputs.saves.earliest_first_reading =
            booklet.is_needed.then_some(if must_wait { Instant::NEVER } else { booklet.since });
        out.awaits_the_leader |= booklet.is_needed
            && booklet.named.is_none_or(|(_, at)| booklet.lacks_what_is_named() && out.has_come(at + LONGEST_DELIVERY));
    }
}

//! Fetches the gateway's booklet of schedules from its hosts, and keeps it on the disk.
//!
//! The disk may be old, and a device may have only just come. So a permit names the booklet, and no output enters service
//! on readings from before the gateway had that.

use std::time::Duration;

use poletop_plan::NodeId;
use poletop_plan::permit::Permit;
use poletop_plan::schedule::{Mark, ScheduleTalk, SealedBooklet};
use poletop_protocol::Message;
use poletop_protocol::timing::LEASE;

use crate::overrides::PATIENCE;
use crate::{Gateway, Instant};

/// It asks one host at a time, and another only after this long.
const TURN: Duration = Duration::from_secs(2);

pub struct Fetching {
    held: Mark,
    /// When the timetables last changed.
    since: Instant,
    asked: Option<(NodeId, Instant)>,
    /// What the latest permit named, if the grid has schedules, and when it came. `None` until one has come that knew the
    /// gateway to have work.
    named: Option<(Option<Mark>, Instant)>,
    /// Whether the assignment reads any schedule.
    pub is_needed: bool,
}

impl Default for Fetching {
    fn default() -> Fetching {
        Fetching { held: Mark::default(), since: Instant::LONG_AGO, asked: None, named: None, is_needed: false }
    }
}

impl Fetching {
    pub fn note_permit(&mut self, permit: &Permit, now: Instant) {
        self.named = permit.is_assigned().then_some((permit.booklet(), now));
    }

    fn may_be_behind(&self) -> bool {
        let is_lacking = |named: Mark| named.digest != self.held.digest && named.edition > self.held.edition;
        self.named.is_none_or(|(named, _)| named.is_some_and(is_lacking))
    }
}

impl Gateway {
    /// It is not checked again, or a certificate that has expired would end its rows.
    pub(crate) fn open_the_saved_booklet(&mut self) {
        let Some((edition, booklet)) = &self.out.disk.saved().booklet else { return };
        let digest = booklet.digest(NodeId::of(&self.out.name));
        if digest != self.booklet.held.digest {
            self.devices.timetables.replace(booklet.entries());
            self.booklet.since = self.out.now;
        }
        self.booklet.held = Mark { edition: *edition, digest };
    }

    pub(crate) fn hear_of_schedules(&mut self, from: NodeId, talk: ScheduleTalk) {
        let (Fetching { held, asked, .. }, now) = (&mut self.booklet, self.out.now);
        match talk {
            ScheduleTalk::Offer(edition) => {
                asked.take_if(|&mut (_, at)| now - at >= TURN);
                let wants = edition > held.edition && asked.get_or_insert((from, now)).0 == from;
                self.tell_of_the_booklet(from, wants);
            }
            ScheduleTalk::Booklet(sealed) if sealed.edition > held.edition => self.hear_booklet(from, *sealed),
            ScheduleTalk::Booklet(_) => self.tell_of_the_booklet(from, false),
            _ => self.out.counters.forged += 1,
        }
    }

    fn hear_booklet(&mut self, from: NodeId, sealed: SealedBooklet) {
        if !self.out.links.may_show_a_seal(from) {
            return;
        }
        let (edition, known) = (sealed.edition, self.out.disk.saved().booklet.as_ref().map(|(_, booklet)| booklet));
        let Some(booklet) = sealed.open(NodeId::of(&self.out.name), known, (&*self.signatures, &self.revocations))
        else {
            // It may only follow a revocation that the gateway has yet to hear of. The host offers it again.
            return self.out.links.note_forgery(from);
        };
        self.out.disk.change(|saved| saved.booklet = Some((edition, booklet)));
        self.open_the_saved_booklet();
        self.booklet.asked = None;
        for host in Vec::from_iter(self.hosts.ids().filter(|&host| host != from).chain([from])) {
            self.tell_of_the_booklet(host, false);
        }
    }

    fn tell_of_the_booklet(&mut self, host: NodeId, wants: bool) {
        self.out.links.send(host, Message::Schedules(ScheduleTalk::Has { booklet: self.booklet.held, wants }));
    }

    /// Call it before anything is read.
    pub(crate) fn advance_schedules(&mut self) {
        let Gateway { booklet, devices, out, .. } = self;
        devices.timetables.advance(devices.sensors.calendar, out);
        let must_wait = booklet.is_needed && booklet.may_be_behind();
        devices.outputs.earliest_first_lease =
            booklet.is_needed.then(|| if must_wait { Instant::NEVER } else { booklet.since + LEASE });
        out.awaits_the_leader |= must_wait && booklet.named.is_none_or(|(_, at)| out.has_come(at + PATIENCE));
    }
}

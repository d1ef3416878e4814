//! A pole with a good certificate speaks for a site that it may not host. A true host then says the same, and is heard.

use std::time::Duration;

use poletop_compiler::{Options, compile};
use poletop_device::Epoch;
use poletop_language::Grid;
use poletop_plan::{ControllerId, Revision, SiteId, Slice};

use super::*;
use crate::time::Stamp;
use crate::timing::{TICK, WAIT_FOR_ANY_STANDBY, WAIT_FOR_EVERY_STANDBY};
use crate::wire::{Channel, Flags, Frame, GREETING, Greeting, Health, Message, Offer, encode, tag};

const PROGRAM: &str = "table bus(id; controller) at controller.
    input voltage(bus; pu: number) at bus optional.
    output peak(bus; pu: number) at bus.
    failsafe peak(B, 0) if bus(B, _).
    highest(max V) if voltage(_, V).
    peak(B, V) if bus(B, _), highest(V).";
const BOOT: u64 = 7;
const NOW: Instant = Instant(10_000_000);

/// The home of one site, holding it, with nobody else running.
struct Victim {
    controller: Controller,
    slice: Slice,
}

fn thief() -> ControllerId {
    ControllerId::of("thief")
}

impl Victim {
    fn new(is_root: bool) -> Victim {
        let files = [
            ("controller", "id,substation\na,here\nb,here\nc,here\nthief,elsewhere\n"),
            ("bus", "id,controller\nb1,a\nb2,b\nb3,c\n"),
        ];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let program = poletop_language::check("peak.rules", PROGRAM).unwrap();
        let slices = compile(&program, &grid, &Options::default()).unwrap().slices;
        let is_wanted = |slice: &Slice| slice.parts.first().is_some_and(|part| part.parent.is_none() == is_root);
        let slice = slices.into_iter().find(is_wanted).unwrap();

        let (contacts, keepers, routes, trace) = Default::default();
        let (id, check_seal) = (slice.label.site.home(), Box::new(crate::stock::tests::ByName));
        let config = Config { id, boot: BOOT, contacts, keepers, routes, trace, check_seal };
        let controller = Controller::new(Instant(0), config, vec![slice.seal(|_| b"keeper".into())]);
        let mut victim = Victim { controller, slice };
        for tick in 0..NOW.0 / 100_000 {
            victim.controller.advance(Instant(tick * 100_000));
            if tick == 20 {
                victim.answer_every_ping();
            }
        }
        victim
    }

    /// So that it can reach its tree, and dares to take its site.
    fn answer_every_ping(&mut self) {
        let hosts: Vec<_> = self.slice.neighbours.values().flatten().copied().collect();
        let now = self.controller.out.now;
        hosts.into_iter().for_each(|host| self.say(now, host, &Message::Pong(Stamp::of(now))));
    }

    fn say(&mut self, now: Instant, from: ControllerId, message: &Message) {
        let greeting = encode(&Greeting { boot: from.0, clock: now.0, knows: Some(BOOT) });
        for (tag, rest) in [(GREETING, greeting), (tag(from.0, BOOT), encode(message))] {
            self.controller.handle_packet(now, from, &[&tag.to_le_bytes()[..], &rest].concat());
        }
    }

    fn site(&self) -> &Site {
        self.controller.sites.get(self.slice.label.site).unwrap()
    }

    /// A host of that site, other than the victim.
    fn host_of(&self, site: SiteId) -> ControllerId {
        let hosts = self.slice.neighbours.get(&site).unwrap_or(&self.slice.label.hosts);
        *hosts.iter().find(|&&host| host != self.controller.out.me).unwrap()
    }

    /// `message` holds rows that cannot be read, so it counts as `malformed` or late only if it gets past the check.
    fn assert_only_a_host_speaks_for(mut self, site: SiteId, message: &Message) {
        assert!(self.site().is_held());
        let counts = |Counters { forged, malformed, late_answers, .. }| (forged, malformed + late_answers);
        let (forged, taken) = counts(self.controller.counters());
        self.say(NOW, thief(), message);
        assert_eq!(counts(self.controller.counters()), (forged + 1, taken));
        self.say(NOW, self.host_of(site), message);
        assert_eq!(counts(self.controller.counters()), (forged + 1, taken + 1));
    }
}

fn frame(channel: Channel) -> Frame {
    Frame { channel, epoch: Epoch(99), number: 1, oldest: Stamp::of(NOW), flags: Flags::NEEDED, rows: [].into() }
}

#[test]
fn a_frame_for_anothers_child_is_refused_and_counted() {
    let victim = Victim::new(true);
    let part = victim.slice.parts[0].clone();
    let message = Message::Up(frame(Channel { plan: part.plan, child: part.children[0].position }));
    victim.assert_only_a_host_speaks_for(part.children[0].site, &message);
}

#[test]
fn an_answer_for_anothers_parent_is_refused_and_counted() {
    let victim = Victim::new(false);
    let part = victim.slice.parts[0].clone();
    let message = Message::Down(frame(Channel { plan: part.plan, child: part.position }), 0);
    victim.assert_only_a_host_speaks_for(part.parent.unwrap().site, &message);
}

#[test]
fn a_heartbeat_for_anothers_site_is_refused_and_counted() {
    let mut victim = Victim::new(true);
    let (site, forged) = (victim.slice.label.site, victim.controller.counters().forged);
    let next_in = crate::wire::Hundredths::at_least(TICK);
    let message = Message::Heartbeat { site: Some(site), epoch: Epoch(99), health: Health::Well, next_in };
    victim.say(NOW, thief(), &message);
    assert_eq!((victim.site().is_held(), victim.controller.counters().forged), (true, forged + 1));
    victim.say(NOW, victim.host_of(site), &message);
    assert_eq!((victim.site().is_held(), victim.controller.counters().forged), (false, forged + 1));
}

#[test]
fn a_slice_that_a_pole_sealed_or_relabelled_is_refused_and_counted() {
    let mut victim = Victim::new(true);
    let (mut newer, old) = (victim.slice.clone(), victim.slice.label.revision);
    newer.label.revision = Revision(9);
    let relabelled = SealedSlice { label: newer.label.clone(), ..victim.slice.seal(|_| b"keeper".into()) };
    let forged = victim.controller.counters().forged;
    let mut now = NOW;
    let mut offer = |slice: SealedSlice| {
        victim.controller.handle_bulk(now, thief(), &encode(&vec![slice]));
        now = now + WAIT_FOR_ANY_STANDBY;
        victim.controller.advance(now);
        (victim.site().slice.label.revision, victim.controller.counters().forged - forged)
    };
    assert_eq!(offer(newer.seal(|_| b"thief".into())), (old, 1));
    assert_eq!(offer(relabelled), (old, 2));
    assert_eq!(offer(newer.seal(|_| b"keeper".into())), (Revision(9), 2), "a sealed slice may come from anyone");
}

#[test]
fn a_holder_keeps_a_slice_back_until_its_standbys_have_it_or_seem_dead() {
    for (told, wait) in [(0, WAIT_FOR_ANY_STANDBY), (1, WAIT_FOR_EVERY_STANDBY), (2, Duration::ZERO)] {
        let mut victim = Victim::new(true);
        let mut newer = victim.slice.clone();
        newer.label.revision = Revision(9);
        victim.controller.handle_bulk(NOW, thief(), &encode(&vec![newer.seal(|_| b"keeper".into())]));
        let offer = Offer { site: newer.label.site, revision: Revision(9), bytes: 0, is_coming: false };
        for &sender in newer.label.hosts[1..][..told].iter().chain([&thief()]) {
            victim.say(NOW, sender, &Message::Offers(vec![offer]));
        }
        let has_changed = |after: &Duration| {
            victim.controller.advance(NOW + *after);
            victim.site().slice == newer
        };
        assert_eq!((0..200).map(|step| Duration::from_millis(10) * step).find(has_changed), Some(wait));
    }
}

#[test]
fn a_sealed_slice_that_cannot_be_run_is_counted_and_the_old_one_goes_on() {
    let mut victim = Victim::new(true);
    let mut broken = victim.slice.clone();
    broken.label.revision = Revision(9);
    let part = Arc::make_mut(&mut broken.parts[0]);
    (part.revision, part.circuit.setpoints[0]) = (Revision(9), 9_999);
    victim.controller.handle_bulk(NOW, thief(), &encode(&vec![broken.seal(|_| b"keeper".into())]));
    victim.controller.advance(NOW + TICK * 10);
    assert_eq!((&victim.site().slice, victim.controller.counters().malformed), (&victim.slice, 1));
}

#[test]
fn a_host_that_asks_again_and_again_for_a_slice_is_sent_it_only_now_and_then() {
    let mut victim = Victim::new(true);
    let site = victim.slice.label.site;
    let mut copies = |now| {
        victim.say(now, victim.host_of(site), &Message::Want(vec![site]));
        victim.controller.advance(now);
        std::iter::from_fn(|| victim.controller.poll_action()).filter(|it| matches!(it, Action::Bulk { .. })).count()
    };
    assert_eq!([NOW, NOW + TICK * 3, NOW + TICK * 15].map(&mut copies), [1, 0, 1]);
}

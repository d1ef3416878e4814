//! What a thief can and cannot do to the slices of one pole, by sealing them or by offering them.

mod pending;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use poletop_plan::{Contact, Label, NodeId, Revision, SealedSlice, Signatures, SignedRevocation, Slice};
use poletop_protocol::link::{Datagram, Event, Links, Route, Unsecured};
use poletop_protocol::message::{Age, Message, Offer, SliceTalk, encode};

use crate::{Action, Config, Controller, Instant, Parcel, Stored};

/// A seal is its sealer's name, which begins with `keeper` if it is a substation controller. An administrator's
/// signature is the statement itself.
pub struct ByName;

impl Signatures for ByName {
    fn sealed_by(&self, _: &[u8], seal: &[u8]) -> Option<NodeId> {
        str::from_utf8(seal).ok().filter(|name| name.starts_with("keeper")).map(NodeId::of)
    }

    fn is_an_administrators(&self, statement: &str, signature: &[u8]) -> bool {
        statement.as_bytes() == signature
    }
}

const BOOT: u64 = 7;
const THIEF: &str = "keeper-stolen";

fn id(name: &str) -> NodeId {
    NodeId::of(name)
}

pub fn signed(name: &str) -> SignedRevocation {
    let unsigned = SignedRevocation { name: name.into(), request: "1".into(), signature: Vec::new(), below: None };
    SignedRevocation { signature: unsigned.statement().into(), ..unsigned }
}

/// An empty slice of the site `pole`.
pub fn slice(revision: u64, revocations: &[SignedRevocation]) -> Slice {
    let site = id("pole").home_site();
    Slice {
        merges_claims: false,
        dropped: <_>::default(),
        label: Label { site, revision: Revision(revision), hosts: vec![id("pole")], depots: vec![id("depot")] },
        parts: Vec::new(),
        neighbours: Default::default(),
        drops: Default::default(),
        keeps: vec![site],
        keepers: Vec::new(),
        revocations: revocations.to_vec(),
        contacts: Vec::new(),
    }
}

fn sealed_with(slice: &Slice, operators: &[&poletop_plan::OperatorRevocation]) -> SealedSlice {
    let seal = |_: &[u8]| "keeper".into();
    slice.seal_with(operators, seal).with_manifest(&slice.seal(seal).manifest().unwrap())
}

fn sealed(sealer: &str, revision: u64, revocations: &[SignedRevocation]) -> SealedSlice {
    slice(revision, revocations).seal(|_| sealer.into())
}

/// As they are sent once they have begun.
pub fn packed(slices: impl IntoIterator<Item = SealedSlice>) -> Vec<u8> {
    encode(&Vec::from_iter(slices.into_iter().map(Parcel::from)))
}

struct Board {
    id: NodeId,
    controller: Controller,
    now: Instant,
    /// The other end of a session with each peer that has spoken, by its address.
    peers: BTreeMap<SocketAddr, Links>,
    /// One of them that hears nothing.
    deaf: Option<SocketAddr>,
    /// The last edition that it has given its disk.
    shelf: (u64, Vec<Parcel>),
}

fn address(peer: &str) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, id(peer).0 as u16).into()
}

fn security(name: &str) -> Box<Unsecured> {
    Box::new(Unsecured { me: id(name), is_gateway: false })
}

impl Board {
    fn start(name: &str, slices: Vec<SealedSlice>) -> Board {
        Board::with_disk(name, Stored { slices, ..Default::default() })
    }

    fn with_disk(name: &str, stored: Stored) -> Board {
        let (contacts, keepers, trace, peers) = Default::default();
        let (id, check_seal, security) = (id(name), Box::new(ByName), security(name));
        let config = Config {
            id,
            boot: BOOT,
            contacts,
            keepers,
            trace,
            check_seal,
            security,
            memory: poletop_plan::Memory::UNLIMITED,
        };
        Board {
            id,
            controller: Controller::new(Instant(0), config, stored),
            now: Instant(0),
            peers,
            deaf: None,
            shelf: (0, Vec::new()),
        }
    }

    /// Gives back the revision that the board then keeps.
    fn receive(&mut self, slice: SealedSlice) -> u64 {
        self.controller.handle_bulk(self.now, id("anyone"), &packed([slice]));
        self.revision()
    }

    fn revision(&self) -> u64 {
        self.controller.stock.kept.values().map(|kept| kept.label.revision.0).sum()
    }

    fn hear(&mut self, from: &str, talk: &SliceTalk) {
        if !self.peers.contains_key(&address(from)) {
            let mut links = Links::new(self.now, id(from), id(from).0, security(from));
            links.introduce(self.id);
            links.send(self.id, Message::Ping);
            self.peers.insert(address(from), links);
            (0..3).for_each(|_| self.exchange());
        }
        self.peers.get_mut(&address(from)).unwrap().send(self.id, Message::Slices(talk.clone()));
        self.exchange();
    }

    /// Carries all datagrams to the board, and then all from it.
    fn exchange(&mut self) {
        for (&origin, links) in &mut self.peers {
            links.flush();
            while let Some(datagram) = links.poll_datagram() {
                self.controller.handle_datagram(self.now, origin, &datagram.bytes);
            }
        }
        assert!(self.controller.advance(self.now) > self.now, "it asks to be woken in the past");
        while let Some(action) = self.controller.poll_action() {
            if let Action::StoreShelf { edition, parcels } = action {
                self.shelf = (edition, parcels);
            } else if let Action::Datagram(datagram) = action
                && let Route::Origin(peer) = datagram.to
                && Some(peer) != self.deaf
            {
                self.peers.get_mut(&peer).unwrap().handle_datagram(address("board"), &datagram.bytes);
            }
        }
    }

    /// Lets a tenth of a second pass, and says whether the board has sent this to that peer since the last step.
    fn step_sends(&mut self, peer: &str, talk: &SliceTalk) -> bool {
        self.now = self.now + Duration::from_millis(100);
        self.peers.values_mut().for_each(|links| links.set_time(self.now, self.now));
        self.exchange();
        let events: Vec<Event> = std::iter::from_fn(|| self.peers.get_mut(&address(peer))?.poll_event()).collect();
        events.iter().any(|it| matches!(it, Event::Message(_, Message::Slices(sent)) if encode(sent) == encode(talk)))
    }
}

#[test]
fn whatever_revision_a_thief_seals_its_revocation_is_newer() {
    let (last, next) = (Revision::first_of(1).0 - 1, Revision::first_of(1).0);
    for name in ["pole", "depot"] {
        let mut board = Board::start(name, vec![sealed("keeper", 40, &[])]);
        assert_eq!(board.receive(sealed(THIEF, u64::MAX, &[])), 40);
        assert_eq!(board.receive(sealed(THIEF, next, &[])), 40);
        assert_eq!(board.receive(sealed(THIEF, last, &[])), last);
        assert_eq!(board.controller.highest_revision_seen().0, last);

        assert_eq!(board.receive(sealed("keeper", next, &[signed(THIEF)])), next);
        assert_eq!(board.receive(sealed(THIEF, next + 1, &[])), next);
        assert_eq!(board.receive(sealed("keeper", next + 1, &[signed(THIEF)])), next + 1);
    }
}

#[test]
fn a_thief_cannot_use_revocations_to_reach_the_newest_generation() {
    let mut board = Board::start("pole", Vec::new());
    let newest = Revision::first_of(2).0;
    assert_eq!(board.receive(sealed(THIEF, newest, &[signed("other"), signed("other")])), 0);
    assert_eq!(board.receive(sealed(THIEF, newest, &[signed("other"), signed(THIEF)])), 0);
    assert_eq!(board.receive(sealed("keeper", newest, &[signed("other"), signed(THIEF)])), newest);
}

#[test]
fn a_revocation_that_no_administrator_signed_shuts_nobody_out() {
    let mut board = Board::start("pole", Vec::new());
    board.receive(sealed(THIEF, 41, &[SignedRevocation { name: "keeper".into(), ..signed("other") }]));
    assert!(board.controller.admits(id("keeper")));
    assert_eq!(board.receive(sealed("keeper", 42, &[])), 42);
}

#[test]
fn a_stored_slice_is_dropped_if_another_revokes_its_sealer() {
    let mut other = slice(Revision::first_of(1).0, &[signed(THIEF)]);
    other.label.site = id("other").home_site();
    let board = Board::start("pole", vec![sealed(THIEF, 41, &[]), other.seal(|_| "keeper".into())]);
    assert_eq!(board.revision(), other.label.revision.0);
}

#[test]
fn a_start_opens_no_slice_that_was_stored_unopened() {
    let revision = Revision::first_of(1).0;
    let mut own = slice(revision, &[signed("retired")]);
    own.label = Label { site: id("depot").home_site(), hosts: vec![id("depot")], ..own.label };
    own.keeps.push(own.label.site);
    // Only by opening this one could the depot learn of its second revocation.
    let passed_on = sealed(THIEF, revision, &[signed("retired"), signed("other")]);
    let mut depot = Board::start("depot", vec![passed_on, own.seal(|_| "keeper".into())]);
    assert!(depot.controller.admits(id("other")) && !depot.controller.admits(id("retired")));
    assert_eq!(depot.revision(), 2 * revision);
}

#[test]
fn a_depot_reminds_a_pole_of_a_revocation_until_the_pole_polls_with_it() {
    let newest = sealed("keeper", Revision::first_of(1).0, &[signed(THIEF)]);
    let reminder = SliceTalk::Offers(vec![super::offer(&newest, false)]);
    let mut depot = Board::start("depot", vec![newest.clone()]);
    depot.hear("pole", &SliceTalk::Want(Vec::new()));
    assert!((0..100).any(|_| depot.step_sends("pole", &reminder)));
    depot.hear("pole", &SliceTalk::Have(vec![super::version(&newest)]));
    assert!(!(0..100).any(|_| depot.step_sends("pole", &reminder)));
}

#[test]
fn a_depot_calls_a_pole_that_a_thief_has_told_not_to_call_it() {
    let contacts = vec![Contact { name: "pole".into(), address: "p:1".into() }];
    let newest = Slice { contacts, ..slice(Revision::first_of(1).0, &[signed(THIEF)]) };
    let depot = &mut Board::start("depot", vec![newest.seal(|_| "keeper".into())]).controller;
    let is_call = |it| matches!(it, Action::Datagram(Datagram { to, .. }) if to == Route::Contact(id("pole")));
    assert!((0..100).any(|step| {
        depot.advance(Instant(step * 100_000));
        std::iter::from_fn(|| depot.poll_action()).any(is_call)
    }));
}

#[test]
fn a_keepers_board_asks_another_area_for_a_newer_slice_though_it_has_some_of_its_own() {
    let own = Slice { keepers: vec![id("pole")], ..slice(40, &[]) };
    let (mut board, site) = (Board::start("pole", vec![own.seal(|_| "keeper".into())]), id("far").home_site());
    board.hear("far", &SliceTalk::Have(vec![(site, Revision(41))]));
    assert!(board.step_sends("far", &SliceTalk::Want(vec![site])));
}

#[test]
fn no_stream_of_offers_keeps_a_pole_from_asking_its_depot() {
    let site = id("pole").home_site();
    let offer = |site, revision, is_coming| Offer {
        site,
        revision: Revision(revision),
        bytes: u32::MAX,
        is_coming,
        is_pending: false,
        age: Age::UNKNOWN,
    };
    let junk = |step: u64| (0..60).map(move |at| offer(NodeId(step * 60 + at).home_site(), 1, true));
    let lies: [&dyn Fn(u64) -> Vec<Offer>; 4] = [
        &|step| vec![offer(site, 100 + step, false)],
        &|step| vec![offer(site, 100 + step, true)],
        &|_| vec![offer(site, 41, true)],
        &|step| junk(step).collect(),
    ];
    for (case, lie) in lies.into_iter().enumerate() {
        let mut pole = Board::start("pole", vec![sealed("keeper", 40, &[])]);
        let is_asked = (0..650).any(|step| {
            if step >= 200 && step % 12 == 0 {
                pole.hear("depot", &SliceTalk::Offers(vec![offer(site, 41, false)]));
            }
            pole.hear("liar", &SliceTalk::Offers(lie(step)));
            pole.step_sends("depot", &SliceTalk::Want(vec![site]))
        });
        assert!(is_asked, "lie {case}");
    }
}

#[test]
fn the_next_source_is_asked_as_soon_as_one_is_given_up() {
    let mut board = Board::start("pole", Vec::new());
    let offer = super::offer(&sealed("keeper", 1, &[]), false);
    ["silent", "next"].into_iter().for_each(|source| board.hear(source, &SliceTalk::Offers(vec![offer])));
    assert!((0..30).any(|_| board.step_sends("next", &SliceTalk::Want(vec![offer.site]))));
}

#[test]
fn a_pole_asks_the_keepers_only_if_its_depot_is_gone_whoever_else_it_hears() {
    for is_depot_alive in [true, false] {
        let mut own = Slice { keepers: vec![id("keeper")], ..slice(40, &[]) };
        own.label.hosts.push(id("partner"));
        let own = own.seal(|_| "keeper".into());
        let (poll, nothing) = (SliceTalk::Have(vec![super::version(&own)]), SliceTalk::Want(Vec::new()));
        let mut pole = Board::start("pole", vec![own]);
        ["keeper", "depot"].into_iter().for_each(|peer| pole.hear(peer, &nothing));
        let is_asked = (0..300).any(|step| {
            pole.hear("partner", &nothing);
            pole.deaf = (!is_depot_alive).then(|| address("depot"));
            // A node that has just started polls everyone that it meets.
            pole.step_sends("keeper", &poll) && step > 10
        });
        assert_eq!(is_asked, !is_depot_alive);
    }
}

#[test]
fn the_leader_calls_the_depots_of_a_slice_or_its_hosts_if_it_has_none() {
    for (depots, callee) in [(vec![id("depot")], "depot"), (Vec::new(), "pole")] {
        let mut slice = slice(40, &[]);
        slice.contacts = ["pole", "depot"].map(|name| Contact { name: name.into(), address: "p:1".into() }).into();
        slice.label.depots = depots;
        let leader = &mut Board::start("keeper", Vec::new()).controller;
        leader.publish(Instant(0), vec![slice.seal(|_| "keeper".into())], true);
        leader.advance(Instant(0));
        let is_call = |it| matches!(it, Action::Datagram(Datagram { to, .. }) if to == Route::Contact(id(callee)));
        assert!(std::iter::from_fn(|| leader.poll_action()).any(is_call), "{callee}");
    }
}

#[test]
fn a_slice_that_is_asked_for_as_proof_is_sent_but_not_offered() {
    let own = Slice { keepers: vec![id("keeper")], ..slice(40, &[]) }.seal(|_| "keeper".into());
    let offered = SliceTalk::Offers(vec![super::offer(&own, false)]);
    for (talk, is_expected) in [(SliceTalk::Sent(packed([own.clone()])), true), (offered, false)] {
        let mut board = Board::start("pole", vec![own.clone()]);
        (0..2).for_each(|_| board.hear("keeper", &SliceTalk::Want(vec![own.label.site])));
        assert_eq!(board.step_sends("keeper", &talk), is_expected);
    }
}

/// A pole polls each keeper seldom, so the wait for a second poll is a long one.
#[test]
fn a_keepers_board_looks_for_another_history_at_the_first_poll_that_differs() {
    let of_plan = |plan| SealedSlice { assignments: [plan; 32], ..sealed("keeper", 3, &[]) };
    let (mut board, theirs) = (Board::start("keeper", Vec::new()), of_plan(1));
    board.controller.publish(board.now, vec![of_plan(0)], true);
    let poll = SliceTalk::HaveStill { digest: super::digest([&theirs].into_iter()), newest: super::version(&theirs) };
    let mut is_asked_after_a_poll = || {
        board.hear("pole", &poll);
        (0..100).any(|_| board.step_sends("pole", &SliceTalk::Want(vec![id("pole").home_site()])))
    };
    let [first, second] = [is_asked_after_a_poll(), is_asked_after_a_poll()];
    assert!(second);
    assert!(first, "it waits for another poll");
}

#[test]
fn a_keepers_board_finds_a_slice_of_another_history_whose_revision_has_been_used_again() {
    let site = id("pole").home_site();
    let of_plan = |revision, plan| SealedSlice { assignments: [plan; 32], ..sealed("keeper", revision, &[]) };
    let elsewhere = Label { site: id("other").home_site(), revision: Revision(5), hosts: vec![], depots: vec![] };
    // The keepers' slice of the pole is of revision 3, and their plan of revision 5.
    for (theirs, is_a_fork) in
        [(of_plan(3, 0), false), (of_plan(2, 1), false), (of_plan(3, 1), true), (of_plan(4, 1), true)]
    {
        let mut board = Board::start("keeper", Vec::new());
        let plan = vec![of_plan(3, 0), SealedSlice { label: elsewhere.clone(), ..of_plan(5, 0) }];
        board.controller.publish(board.now, plan, true);
        let poll =
            SliceTalk::HaveStill { digest: super::digest([&theirs].into_iter()), newest: super::version(&theirs) };
        let is_asked = (0..100).any(|step| {
            if step % 20 == 0 {
                board.hear("pole", &poll);
            }
            board.step_sends("pole", &SliceTalk::Want(vec![site]))
        });
        board.receive(theirs);
        assert_eq!((is_asked, board.controller.highest_revision_seen() > Revision(5)), (is_a_fork, is_a_fork));
    }
}

/// The pole's slice, with or without the revocation of an operator.
fn with_bob(revision: u64, is_revoked: bool) -> SealedSlice {
    let bob = poletop_plan::OperatorRevocation { operator: "bob".into(), request: "1".into(), signature: Vec::new() };
    let slice = Slice { keepers: vec![id("keeper")], ..slice(revision, &[]) };
    sealed_with(&slice, is_revoked.then_some(&bob).as_slice())
}

/// A pole that has been off since bob was revoked, and is now given this slice.
fn pole_given(new: SealedSlice) -> Board {
    let mut pole = Board::start("pole", vec![with_bob(7, true)]);
    pole.hear("keeper", &SliceTalk::Want(Vec::new()));
    pole.receive(new);
    pole
}

fn shows_its_old_slice(pole: &mut Board) -> bool {
    let shown = SliceTalk::Sent(packed([with_bob(7, true)]));
    (0..100).any(|_| pole.step_sends("keeper", &shown))
}

#[test]
fn a_pole_shows_restored_keepers_the_slice_that_has_a_revocation_which_theirs_lacks() {
    assert!(!shows_its_old_slice(&mut pole_given(with_bob(1_000_000, true))));
    let mut pole = pole_given(with_bob(1_000_000, false));
    for time in 0..40 {
        // This rig cannot be dialled, so the session is kept up. No poll is answered.
        pole.hear("keeper", &SliceTalk::Want(Vec::new()));
        assert!(shows_its_old_slice(&mut pole), "it gave up after {time} times");
    }
    pole.receive(with_bob(1_000_002, true));
    assert!(!shows_its_old_slice(&mut pole));

    let mut board = Board::start("keeper", Vec::new());
    board.controller.publish(board.now, vec![with_bob(1_000_000, false)], true);
    board.receive(with_bob(7, true));
    assert_eq!(board.controller.newest_slice_seen(), Some(&with_bob(7, true)));
}

#[test]
fn a_pole_does_not_show_it_for_ever_to_keepers_that_answer_and_will_not_have_it() {
    let mut pole = pole_given(with_bob(1_000_000, false));
    assert!((0..40).any(|_| {
        pole.hear("keeper", &SliceTalk::Stocked { is_empty: false, newer: Vec::new() });
        !shows_its_old_slice(&mut pole)
    }));
}

#[test]
fn a_pole_that_restarts_before_restored_keepers_have_heard_still_shows_them_a_revocation() {
    let stored = pole_given(with_bob(1_000_000, false)).controller.stock.kept().cloned().collect();
    let mut pole = Board::start("pole", stored);
    pole.hear("keeper", &SliceTalk::Want(Vec::new()));
    assert!(shows_its_old_slice(&mut pole), "the revocation is lost");
}

/// What the disk holds after each of the writes that the board has asked for.
fn disks(board: &Board, start: &[SealedSlice]) -> Vec<Vec<SealedSlice>> {
    let mut files = BTreeMap::from_iter(start.iter().map(|it| (it.label.site, it.clone())));
    let (mut evidence, mut disks) = (Vec::new(), Vec::new());
    for action in &board.controller.out.actions {
        match action {
            Action::Store(slice) => drop(files.insert(slice.label.site, slice.clone())),
            Action::Forget(site) => drop(files.remove(site)),
            Action::StoreEvidence(slices) => evidence.clone_from(slices),
            _ => continue,
        }
        disks.push(files.values().chain(&evidence).cloned().collect());
    }
    disks
}

fn revoking(operator: &str, site: &str, revision: u64) -> SealedSlice {
    let revoked =
        poletop_plan::OperatorRevocation { operator: operator.into(), request: "1".into(), signature: Vec::new() };
    let mut slice = Slice { keepers: vec![id("keeper")], ..slice(revision, &[]) };
    slice.label.site = id(site).home_site();
    sealed_with(&slice, &[&revoked])
}

#[test]
fn no_write_takes_the_last_copy_of_a_revocation_off_the_disk() {
    // One is in the slice of a site that the restored plan drops, and one is lost by a second restore.
    let lost = [with_bob(7, true), revoking("carol", "neighbour", 8), revoking("dave", "pole", 1_000_001)];
    let mut pole = Board::start("pole", lost[..2].to_vec());
    for new in [lost[2].clone(), with_bob(2_000_000, false)] {
        pole.receive(new);
    }
    let mut disks = disks(&pole, &lost[..2]);
    assert!(disks.iter().all(|disk| disk.contains(&lost[0]) && disk.contains(&lost[1])));
    let mut pole = Board::start("pole", disks.pop().unwrap());
    assert_eq!(pole.revision(), 2_000_000);
    for slice in lost {
        let shown = SliceTalk::Sent(packed([slice]));
        assert!((0..400).any(|_| {
            pole.hear("keeper", &SliceTalk::Want(Vec::new()));
            pole.step_sends("keeper", &shown)
        }));
    }
}

#[test]
fn evidence_leaves_the_disk_once_the_keepers_have_its_revocations() {
    let mut pole = Board::start("pole", vec![with_bob(7, true), with_bob(1_000_000, false)]);
    pole.receive(with_bob(1_000_001, true));
    assert_eq!(disks(&pole, &[]).pop(), Some(vec![with_bob(1_000_001, true)]));
}

#[test]
fn a_leader_sends_the_slices_of_a_large_grid_a_few_at_a_turn_and_each_once() {
    let plan = |revision| {
        Vec::from_iter((0..4_000).map(|pole| {
            let (hosts, depots) = ((pole..pole + 4).map(NodeId).collect(), vec![id(&format!("depot {}", pole / 40))]);
            let label = Label { site: NodeId(pole).home_site(), revision: Revision(revision), hosts, depots };
            SealedSlice {
                label,
                body: vec![0; 4_000].into(),
                gateways: [].into(),
                assignments: [0; 32],
                seal: [].into(),
                manifest: None,
            }
        }))
    };
    let Board { mut controller, mut now, .. } = Board::start("keeper", Vec::new());
    controller.publish(now, plan(1), true);
    controller.publish(now, plan(2), true);
    let mut sent = Vec::new();
    while now < Instant(0) + Duration::from_secs(1) {
        now = controller.advance(now);
        let streams = std::iter::from_fn(|| controller.poll_action()).filter_map(|action| match action {
            Action::Bulk { bytes, .. } => postcard::from_bytes::<Vec<super::Parcel>>(&bytes).ok(),
            _ => None,
        });
        sent.push(streams.flatten().count());
    }
    assert!(sent.iter().all(|&slices| slices <= 320), "{sent:?}");
    assert_eq!(sent.iter().sum::<usize>(), 4_000);
}

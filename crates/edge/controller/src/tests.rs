//! Who may say what to a controller. A node with a good certificate says what it may not, and then a rightful one says it.

mod manifests;
mod memory;

use std::net::{Ipv4Addr, SocketAddr};

use poletop_compiler::{Options, compile};
use poletop_language::Grid;
use poletop_number::{Binary, Unary};
use poletop_plan::permit::{ForGateways, PermitRequest, SealedPermits, grant_as_planned};
use poletop_plan::{
    Circuit, Derivation, Fold, Formula, NodeId, Pattern, Revision, SealedSlice, Signatures, Step, Template,
};
use poletop_protocol::Frame;
use poletop_protocol::edge::{Dated, Down, Header, Kind, Post, Up};
use poletop_protocol::host::{Mirror, Mirrored};
use poletop_protocol::link::{Event, Route, Unsecured};
use poletop_protocol::message::{Channel, CheckIn, Message, Note, SliceTalk, encode};
use poletop_protocol::plans::Edition;
use poletop_protocol::report::{OutputReports, Query, Report};
use poletop_protocol::timing::{PATIENCE, TICK};

use super::*;
use crate::inspect::{Letter, Question};
use crate::stock::tests::packed;
use crate::stock::tests::signed;

const PROGRAM: &str = "table bus(id; controller) at controller.
    input voltage(bus; pu: number) at bus optional.
    output peak(bus; pu: number) at bus.
    failsafe peak(B, 0) if bus(B, _).
    highest(max V) if voltage(_, V).
    peak(B, V) if bus(B, _), highest(V).";

/// A child's ask, and a parent's call.
const UP: fn() -> Header =
    || Header::Up(Up { number: 1, kind: Kind::Urgent, is_chosen: true, is_unserved: false, due_in: (TICK * 5).into() });
const DOWN: fn() -> Header = || Header::Down(Down { is_call: true, ..Down::default() });
/// A part that has heard only some of its neighbours waits for the rest, but not for this many ticks.
const TRIES: u64 = 12;

/// A host of one site, with nobody else running.
struct Victim {
    controller: Controller,
    slice: Slice,
    now: Instant,
    /// The other end of a session with each node that has spoken. Its port is its place here.
    peers: Vec<(NodeId, Links)>,
    /// All that it has asked for but datagrams.
    actions: Vec<Action>,
    /// The id of the last frame that it was seen to send up.
    last_choice: Option<u64>,
}

fn thief() -> NodeId {
    NodeId::of("thief")
}

fn sealed(slice: &Slice) -> SealedSlice {
    slice.seal(|text| text.into())
}

/// A keeper's seal is the sealed text itself, so it fits nothing else.
struct Seals;

impl Signatures for Seals {
    fn sealed_by(&self, text: &[u8], seal: &[u8]) -> Option<NodeId> {
        (text == seal).then(|| NodeId::of("keeper"))
    }

    fn is_an_administrators(&self, statement: &str, signature: &[u8]) -> bool {
        statement.as_bytes() == signature
    }
}

fn address(port: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port as u16).into()
}

fn start(id: NodeId, stored: SealedSlice) -> Controller {
    start_with(id, Stored { slices: vec![stored], ..Default::default() })
}

fn start_with(id: NodeId, stored: Stored) -> Controller {
    let (contacts, keepers, trace) = Default::default();
    let (check_seal, security) = (Box::new(Seals), Box::new(Unsecured { me: id, is_gateway: false }));
    let config =
        Config { id, boot: 7, contacts, keepers, trace, check_seal, security, memory: poletop_plan::Memory::UNLIMITED };
    Controller::new(Instant(0), config, stored)
}

impl Victim {
    /// It is the host of this rank, of the root's site or of one below it.
    fn new(is_root: bool, rank: usize) -> Victim {
        let files = [
            ("controller", "id,substation\na,here\nb,here\nc,here\nthief,elsewhere\n"),
            ("bus", "id,controller,gateway_link\nb1,a,local\nb2,b,local\nb3,c,local\n"),
        ];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let program = poletop_language::check("peak.rules", PROGRAM).unwrap();
        let slices = compile(&program, &grid, &Options { revision: Revision(1), ..Options::default() }).unwrap().slices;
        let is_wanted = |slice: &Slice| slice.parts.first().is_some_and(|part| part.parent.is_none() == is_root);
        let slice = slices.into_iter().find(is_wanted).unwrap();

        let (controller, (peers, actions)) = (start(slice.label.hosts[rank], sealed(&slice)), Default::default());
        Victim { controller, slice, now: Instant(0), peers, actions, last_choice: None }
    }

    fn gateway(&self) -> NodeId {
        NodeId::of(&self.slice.parts[0].gateways[0].name)
    }

    /// Opens a session if there is none, and gives the node's place.
    fn meet(&mut self, me: NodeId) -> usize {
        self.peers.iter().position(|(id, _)| *id == me).unwrap_or_else(|| {
            let is_gateway = ["bus/b1", "bus/b2", "bus/b3"].map(NodeId::of).contains(&me);
            let mut links = Links::new(self.now, me, me.0, Box::new(Unsecured { me, is_gateway }));
            links.introduce(self.controller.out.me);
            links.send(self.controller.out.me, Message::Ping);
            self.peers.push((me, links));
            (0..3).for_each(|_| self.exchange());
            self.peers.len() - 1
        })
    }

    /// Gives what the node is told in return.
    fn say(&mut self, from: NodeId, message: Message) -> Vec<Message> {
        let place = self.meet(from);
        while self.peers[place].1.poll_event().is_some() {}
        self.peers[place].1.send(self.controller.out.me, message);
        self.exchange();
        self.told(place)
    }

    fn told(&mut self, place: usize) -> Vec<Message> {
        let message = |event| if let Event::Message(_, message) = event { Some(message) } else { None };
        let told = Vec::from_iter(std::iter::from_fn(|| self.peers[place].1.poll_event()).filter_map(message));
        for message in &told {
            if let Message::Note(Note { header: Header::Up(_), frame: Some(dated), .. }) = message {
                self.last_choice = Some(dated.frame.id);
            }
        }
        told
    }

    fn exchange(&mut self) {
        for (place, (_, links)) in self.peers.iter_mut().enumerate() {
            links.set_time(self.now, self.now);
            links.flush();
            while let Some(datagram) = links.poll_datagram() {
                self.controller.handle_datagram(self.now, address(place), &datagram.bytes);
            }
        }
        self.controller.advance(self.now);
        while let Some(action) = self.controller.poll_action() {
            match action {
                Action::Datagram(datagram) => {
                    if let Route::Origin(origin) = datagram.to {
                        self.peers[usize::from(origin.port())].1.handle_datagram(address(99), &datagram.bytes);
                    }
                }
                other => self.actions.push(other),
            }
        }
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.controller.due.min(end).max(Instant(self.now.0 + 1));
            self.exchange();
        }
    }

    /// Sends a note with an empty frame, and gives what the node is told in return.
    fn note(&mut self, from: NodeId, channel: Channel, header: Header) -> Vec<Message> {
        let place = self.meet(from);
        let answers =
            self.last_choice.map(|number| Remote { controller: self.controller.out.me, boot: 7, number }.name());
        let empty = Frame::empty(self.peers[place].1.next_number(), self.now);
        let part = self.slice.parts.iter().find(|part| part.tree == channel.tree);
        let edition = part.map(|part| Edition::of(part.plan, part.revision)).unwrap_or_default();
        let wanted = [edition.revision].into_iter().collect();
        let frame = Arc::new(Frame { answers: answers.into_iter().collect(), edition, wanted, ..empty });
        self.say(from, Message::Note(Note::new(channel, header, Some(Dated { age_ms: 0, frame }))))
    }

    /// Asks once a tick on the edge above this position, and says whether any reply had a frame.
    fn is_answered(&mut self, from: NodeId, child: u32, header: Header) -> bool {
        let (place, channel) = (self.meet(from), Channel { tree: self.slice.parts[0].tree, child });
        (0..TRIES).any(|_| {
            let mut told = self.note(from, channel, header);
            self.wait(TICK);
            told.extend(self.told(place));
            told.iter().any(|it| matches!(it, Message::Note(note) if note.channel == channel && note.frame.is_some()))
        })
    }

    /// Whether the part is in use or not, only the rightful node is heard.
    #[track_caller]
    fn assert_only_one_speaks(mut self, rightful: NodeId, impostors: &[NodeId], child: u32, header: Header) {
        for parts_awake in [0, 1] {
            for &impostor in impostors {
                let forged = self.controller.counters().forged;
                self.note(impostor, Channel { tree: self.slice.parts[0].tree, child }, header);
                assert_eq!(self.controller.counters().parts_awake, parts_awake);
                assert!(!self.is_answered(impostor, child, header));
                assert_eq!(self.controller.counters().forged, forged + 1 + TRIES);
                assert!(parts_awake == 0 || self.is_answered(rightful, child, header));
            }
            assert!(self.is_answered(rightful, child, header));
        }
    }

    fn other_host_of(&self, site: SiteId) -> NodeId {
        let hosts = self.slice.neighbours.get(&site).unwrap_or(&self.slice.label.hosts);
        *hosts.iter().find(|&&host| host != self.controller.out.me).unwrap()
    }

    fn hosted(&self) -> &Slice {
        &self.controller.slices[&self.slice.label.site]
    }

    fn receive(&mut self, slice: SealedSlice) {
        self.controller.handle_bulk(self.now, thief(), &packed([slice]));
        self.wait(TICK * 10);
    }
}

#[test]
fn a_frame_for_anothers_child_is_refused_and_counted() {
    let victim = Victim::new(true, 0);
    let child = victim.slice.parts[0].children[0];
    let (host, impostors) = (victim.other_host_of(child.site), [thief(), victim.gateway()]);
    victim.assert_only_one_speaks(host, &impostors, child.position, UP());
}

#[test]
fn an_answer_for_anothers_parent_is_refused_and_counted() {
    let victim = Victim::new(false, 0);
    let part = victim.slice.parts[0].clone();
    let (host, impostors) = (victim.other_host_of(part.parent.unwrap().site), [thief(), victim.gateway()]);
    victim.assert_only_one_speaks(host, &impostors, part.position, DOWN());
}

#[test]
fn readings_for_another_gateway_are_refused_and_counted() {
    let victim = Victim::new(false, 0);
    let (gateway, position) = (victim.gateway(), victim.slice.parts[0].gateways[0].position);
    let other = ["bus/b1", "bus/b2"].map(NodeId::of).into_iter().find(|&other| other != gateway).unwrap();
    let impostors = [other, victim.other_host_of(victim.slice.label.site)];
    victim.assert_only_one_speaks(gateway, &impostors, position, UP());
}

#[test]
fn any_host_serves_a_child_that_turns_to_it_and_only_for_as_long_as_it_does() {
    for rank in [0, 1] {
        let mut victim = Victim::new(false, rank);
        assert!(victim.is_answered(victim.gateway(), victim.slice.parts[0].gateways[0].position, UP()));
        assert_eq!(victim.controller.counters().failovers, rank as u64);
        victim.wait(PATIENCE);
        assert_eq!(victim.controller.counters().parts_awake, 0);
    }
}

#[test]
fn only_a_twin_may_mirror_and_nothing_is_computed_from_mirrors_alone() {
    let mut victim = Victim::new(false, 1);
    let (part, twin) = (victim.slice.parts[0].clone(), victim.slice.label.hosts[0]);
    for (from, forged) in [(twin, 0), (thief(), TRIES), (victim.gateway(), 2 * TRIES)] {
        for id in 1..=TRIES {
            let frame = Dated { age_ms: 0, frame: Arc::new(Frame::empty(id, victim.now)) };
            let frames =
                vec![Mirrored { due_in: TICK.into(), place: 0, host: None, boot: 1, frame, bands: Default::default() }];
            let part = Channel { tree: part.tree, child: part.position };
            victim.say(from, Message::Mirror(Mirror { frames, ..Mirror::empty(part) }));
            victim.wait(TICK);
        }
        let counters = victim.controller.counters();
        assert_eq!((counters.forged, counters.cells, counters.parts_awake), (forged, 0, 0));
    }
}

#[test]
fn a_gateway_that_wants_every_old_plan_for_ever_keeps_only_a_few_in_use() {
    let mut victim = Victim::new(false, 0);
    let (gateway, child) = (victim.gateway(), victim.slice.parts[0].gateways[0].position);
    let mut trees = vec![victim.slice.parts[0].tree];
    for second in 1..60 {
        if (2..12).contains(&second) {
            let (mut slice, tree) = (victim.slice.clone(), poletop_plan::TreeName(second));
            slice.label.revision = Revision(second);
            Arc::make_mut(&mut slice.parts[0]).tree = tree;
            victim.controller.handle_bulk(victim.now, thief(), &packed([sealed(&slice)]));
            trees.push(tree);
        }
        for &tree in &trees {
            victim.note(gateway, Channel { tree, child }, UP());
        }
        victim.wait(TICK * 5);
    }
    assert_eq!(victim.controller.counters().parts_awake, 5);
}

/// The gateway hears nothing, so it can neither fetch the new plan nor say that it lacks it.
#[test]
fn a_gateway_that_is_heard_only_under_another_plan_is_not_taken_for_dead() {
    for is_heard in [true, false] {
        let mut victim = Victim::new(true, 0);
        let (part, gateway) = (victim.slice.parts[0].clone(), victim.gateway());
        let mut told = Vec::new();
        for _ in 0..2 * TRIES {
            if is_heard {
                let old = Channel { tree: poletop_plan::TreeName(1), child: part.gateways[0].position };
                victim.note(gateway, old, UP());
            }
            for child in &part.children {
                let channel = Channel { tree: part.tree, child: child.position };
                told.extend(victim.note(victim.other_host_of(child.site), channel, UP()));
            }
            victim.wait(TICK);
        }
        let answers = told.into_iter().filter_map(|it| if let Message::Note(note) = it { note.frame } else { None });
        let said = Vec::from_iter(answers.map(|answer| answer.frame.lacks_the_living));
        assert!(!said.is_empty() && said.iter().all(|&is_alive| is_alive == is_heard), "{said:?}");
    }
}

#[test]
fn a_slice_that_a_pole_sealed_or_relabelled_is_refused_and_counted() {
    let mut victim = Victim::new(true, 0);
    let mut newer = victim.slice.clone();
    newer.label.revision = Revision(9);
    let relabelled = SealedSlice { label: newer.label.clone(), ..sealed(&victim.slice) };
    let mut offer = |slice| {
        victim.receive(slice);
        (victim.hosted().label.revision.0, victim.controller.counters().forged)
    };
    assert_eq!(offer(newer.seal(|_| b"thief".into())), (1, 1));
    assert_eq!(offer(relabelled), (1, 2));
    assert_eq!(offer(sealed(&newer)), (9, 2), "a sealed slice may come from anyone");
}

#[test]
fn a_sealed_slice_that_cannot_be_run_is_counted_and_the_old_one_goes_on() {
    let mut victim = Victim::new(true, 0);
    let mut broken = victim.slice.clone();
    broken.label.revision = Revision(9);
    let part = Arc::make_mut(&mut broken.parts[0]);
    (part.revision, part.gateways[0].shape) = (Revision(9), 9_999);
    victim.receive(sealed(&broken));
    assert_eq!((victim.hosted(), victim.controller.counters().malformed), (&victim.slice, 1));
}

/// Gives the victim a slice whose circuit a thief has changed, restarts it, wakes the part, and sends it a later slice.
#[track_caller]
fn assert_it_outlives(sabotage: impl FnOnce(&mut Circuit) + Send) {
    let mut victim = Victim::new(true, 0);
    let [mut forged, mut later] = [victim.slice.clone(), victim.slice.clone()];
    (forged.label.revision, later.label.revision) = (Revision(9), Revision(10));
    let forge = move || {
        sabotage(Arc::make_mut(&mut Arc::make_mut(&mut forged.parts[0]).circuit));
        sealed(&forged)
    };
    let with_a_deep_stack = std::thread::Builder::new().stack_size(256 << 20);
    let forged = std::thread::scope(|scope| with_a_deep_stack.spawn_scoped(scope, forge).unwrap().join().unwrap());
    victim.controller = start(victim.controller.out.me, forged);
    victim.is_answered(victim.gateway(), victim.slice.parts[0].gateways[0].position, UP());
    victim.wait(PATIENCE);
    victim.receive(sealed(&later));
    assert_eq!(victim.hosted().label.revision, Revision(10));
}

#[test]
fn a_controller_outlives_a_stored_slice_with_a_very_deep_formula() {
    assert_it_outlives(|circuit| {
        let deep = (0..300_000).fold(Formula::Literal(1), |it, _| Formula::Unary(Unary::Negate, it.into()));
        add_step(circuit, Fold::Max, 0, [(Template { head: vec![deep], ..Template::default() }, Vec::new())]);
    });
}

/// Adds a last step, with one column that folds in this way. Each rule is given with the cells that it reads, counted back
/// from the step's own.
fn add_step(circuit: &mut Circuit, fold: Fold, cycle: u32, rules: impl IntoIterator<Item = (Template, Vec<u32>)>) {
    let (own, merge) = (circuit.most_rows().len() as u32, circuit.merges.len() as u32);
    circuit.merges.push([fold].into());
    circuit.merge_ranges.push([None].into());
    let derivation = |(template, back): (Template, Vec<u32>)| {
        circuit.templates.push(Template { ordered: vec![false; back.len()], ..template }.into());
        let (template, cells) = (circuit.templates.len() as u32 - 1, back.iter().map(|back| own - back).collect());
        Derivation { template, cells, constants: Default::default(), negated: Vec::new() }
    };
    let derivations = rules.into_iter().map(derivation).collect();
    circuit.down.push(Step { merge, whole: true, cycle, shares: Vec::new(), derivations });
}

fn constant(word: Word) -> (Template, Vec<u32>) {
    (Template { head: vec![Formula::Literal(word)], ..Template::default() }, Vec::new())
}

#[test]
fn a_controller_outlives_a_stored_slice_with_an_endless_cycle() {
    let head = vec![Formula::Binary(Binary::Add, Formula::Register(0).into(), Formula::Literal(1).into())];
    let successor = Template { variables: 1, atoms: vec![vec![Pattern::Bind(0)]], head, ..Template::default() };
    for fold in [Fold::Max, Fold::Group] {
        assert_it_outlives(|circuit| add_step(circuit, fold, 1, [constant(0), (successor.clone(), vec![0])]));
    }
}

#[test]
fn a_controller_outlives_a_stored_slice_with_a_vast_join() {
    for atoms in [64, 200_000] {
        assert_it_outlives(|circuit| {
            add_step(circuit, Fold::Group, 0, [constant(0), constant(1)]);
            let join = Template { atoms: vec![vec![Pattern::Any]; atoms], ..constant(0).0 };
            add_step(circuit, Fold::Max, 0, [(join, vec![1; atoms])]);
        });
    }
}

#[test]
fn only_a_few_of_a_peers_bad_seals_are_checked_and_another_peer_is_still_heard() {
    let mut victim = Victim::new(true, 0);
    let mut newer = victim.slice.clone();
    let forgeries = Vec::from_iter((2..1_000).map(|revision| {
        newer.label.revision = Revision(revision);
        newer.seal(|_| b"thief".into())
    }));
    victim.controller.handle_bulk(victim.now, thief(), &packed(forgeries));
    victim.controller.handle_bulk(victim.now, NodeId::of("depot"), &packed([sealed(&newer)]));
    assert!(victim.controller.counters().forged < 20);
    assert_eq!(victim.hosted().label.revision, newer.label.revision);
}

#[test]
fn a_host_that_asks_again_and_again_for_a_slice_is_sent_it_only_now_and_then() {
    let mut victim = Victim::new(true, 0);
    let site = victim.slice.label.site;
    let copies = |ticks: u32| {
        victim.wait(TICK * ticks);
        victim.actions.clear();
        let told = victim.say(victim.other_host_of(site), Message::Slices(SliceTalk::Want(vec![site])));
        let in_streams = victim.actions.iter().filter(|it| matches!(it, Action::Bulk { .. })).count();
        // A slice that is small enough for a datagram goes in two.
        in_streams + told.iter().filter(|it| matches!(it, Message::Slices(SliceTalk::Sent(_)))).count().div_ceil(2)
    };
    assert_eq!([0, 3, 12].map(copies), [1, 0, 1]);
}

fn check_in(revocations: u32) -> CheckIn {
    CheckIn { site: None, revision: Revision(0), revocations, request: None, lacks_a_depot: false, remit: None }
}

#[test]
fn a_report_that_is_far_too_long_for_its_gateway_is_not_decoded() {
    for (outputs, malformed) in [(1_000, 0), (100_000, 1)] {
        let mut victim = Victim::new(false, 0);
        let (gateway, me) = (victim.gateway(), victim.controller.out.me);
        let place = victim.meet(gateway);
        victim.controller.inquire(victim.now, me, vec![Letter { controller: me, id: 1, content: Question::Survey }]);
        victim.wait(Duration::from_millis(10));
        let query = std::iter::from_fn(|| victim.peers[place].1.poll_event()).find_map(|event| match event {
            Event::Message(_, Message::Question(bytes)) => postcard::from_bytes::<Query>(&bytes).ok(),
            _ => None,
        });
        let outputs = vec![OutputReports { name: "".into(), devices: Vec::new() }; outputs];
        victim.say(gateway, Message::Reply(encode(&(query.unwrap().number, Report { outputs, ..Report::default() }))));
        (0..50).for_each(|_| victim.wait(Duration::from_millis(5)));
        assert_eq!(victim.controller.counters().malformed, malformed);
    }
}

/// Whether each reply of a gateway that is watched without pause was a page of its past. A small one replies in
/// one datagram. After each reply a large one hears no question until it has rested.
fn replies_while_watched(has_a_backlog: bool, is_large: bool) -> Vec<bool> {
    use poletop_protocol::history::{Pace, Page};
    use poletop_protocol::report::LONGEST_REST;

    let mut victim = Victim::new(false, 0);
    let (gateway, me) = (victim.gateway(), victim.controller.out.me);
    let (place, mut rested, mut replies) = (victim.meet(gateway), victim.now, Vec::new());
    let ask = |victim: &mut Victim, content| {
        victim.controller.inquire(victim.now, me, vec![Letter { controller: me, id: victim.now.0 as u64, content }]);
    };
    ask(&mut victim, Question::Survey);
    let mut wants_more = false;
    for step in 0..800 {
        victim.wait(Duration::from_millis(10));
        if step == 5 || std::mem::take(&mut wants_more) {
            ask(&mut victim, Question::History(Pace { unix_ms: 0, period_s: 60 }, vec![(gateway, Default::default())]));
        }
        while let Some(event) = victim.peers[place].1.poll_event() {
            let Event::Message(_, Message::Question(bytes)) = event else { continue };
            let query: Query = postcard::from_bytes(&bytes).unwrap();
            if victim.now >= rested {
                let (rest, size) = if is_large { (LONGEST_REST, 4_000) } else { (Duration::ZERO, 450) };
                rested = victim.now + rest;
                replies.push(query.history.is_some());
                wants_more = has_a_backlog && query.history.is_some();
                let outputs = vec![OutputReports { name: "".into(), devices: Vec::new() }; size];
                let report = Report { outputs, history: query.history.map(|_| Page::default()), ..Report::default() };
                victim.say(gateway, Message::Reply(encode(&(query.number, report))));
                if is_large || !wants_more {
                    ask(&mut victim, Question::Survey);
                }
            }
        }
    }
    replies
}

#[test]
fn a_gateway_that_is_watched_without_pause_is_asked_for_its_past_too() {
    let replies = replies_while_watched(false, true);
    assert!(replies[..3].contains(&true) && replies.iter().filter(|&&it| !it).count() >= 4, "{replies:?}");
}

#[test]
fn a_backlog_of_history_is_not_slowed_by_those_who_watch_and_does_not_stop_them() {
    let replies = replies_while_watched(true, false);
    let pages = replies.iter().filter(|&&it| it).count();
    // A rest after each reply would leave time for about 35 in all.
    assert!(pages > 100 && (20..=40).contains(&(replies.len() - pages)), "{pages} pages in {} replies", replies.len());
}

#[test]
fn known_issue_a_large_gateways_backlog_of_history_is_not_slowed_by_those_who_watch() {
    let replies = replies_while_watched(true, true);
    assert!(replies.iter().filter(|&&it| it).count() >= 2, "the backlog was not fetched: {replies:?}");
    let runs = replies.split(|&is_a_page| is_a_page).skip(1).map(<[_]>::len);
    let fewest = runs.take(replies.iter().filter(|&&it| it).count() - 1).min().unwrap();
    poletop_known::Issue { measure: "looks between two pages", right: 0.0, worst: 1.0 }.counts(fewest);
}

/// Whether a report of 60 kB is passed on, if its pieces come so far apart.
fn is_a_long_report_heard(apart: Duration) -> bool {
    let mut victim = Victim::new(false, 0);
    let (gateway, me) = (victim.gateway(), victim.controller.out.me);
    let place = victim.meet(gateway);
    victim.controller.inquire(victim.now, me, vec![Letter { controller: me, id: 1, content: Question::Survey }]);
    victim.wait(Duration::from_millis(10));
    let links = &mut victim.peers[place].1;
    let query = std::iter::from_fn(|| links.poll_event()).find_map(|event| match event {
        Event::Message(_, Message::Question(bytes)) => postcard::from_bytes::<Query>(&bytes).ok(),
        _ => None,
    });
    let outputs = vec![OutputReports { name: "".into(), devices: Vec::new() }; 30_000];
    links.send(me, Message::Reply(encode(&(query.unwrap().number, Report { outputs, ..Report::default() }))));
    links.flush();
    let (mut replies, pieces) = (Vec::new(), Vec::from_iter(std::iter::from_fn(|| links.poll_datagram())));
    for step in 0..pieces.len() + 10 {
        victim.now = victim.now + apart;
        pieces.get(step).iter().for_each(|it| victim.controller.handle_datagram(victim.now, address(place), &it.bytes));
        victim.controller.advance(victim.now);
        while let Some(action) = victim.controller.poll_action() {
            if let Action::Inspected { replies: more, .. } = action {
                replies.extend(more);
            }
        }
    }
    let Some(crate::inspect::Reply::Surveyed(survey)) = crate::inspect::Reply::unpack(&replies[0].content) else {
        panic!("it is no survey")
    };
    survey.reports[&gateway].is_some()
}

#[test]
fn a_gateway_is_not_given_up_while_its_report_is_coming() {
    assert!(is_a_long_report_heard(Duration::from_millis(40)));
}

#[test]
fn known_issue_a_report_that_takes_many_seconds_on_its_link_is_heard() {
    let lost = [50, 75, 100, 125, 150].into_iter().filter(|&ms| !is_a_long_report_heard(Duration::from_millis(ms)));
    poletop_known::Issue { measure: "paces of five at which it is given up", right: 0.0, worst: 4.0 }
        .counts(lost.count());
}

#[test]
fn a_silent_gateway_is_given_up_as_soon_when_both_its_past_and_its_present_are_wanted() {
    let time_for = |questions: &[Question]| {
        let mut victim = Victim::new(false, 0);
        let (me, began) = (victim.controller.out.me, victim.now);
        let letters = questions.iter().zip(0..).map(|(it, id)| Letter { controller: me, id, content: it.clone() });
        victim.controller.inquire(victim.now, me, letters.collect());
        let count = |action: &Action| if let Action::Inspected { replies, .. } = action { replies.len() } else { 0 };
        while victim.actions.iter().map(count).sum::<usize>() < questions.len() {
            victim.wait(Duration::from_millis(10));
        }
        victim.now - began
    };
    let cursors = vec![(Victim::new(false, 0).gateway(), Default::default())];
    let past = Question::History(poletop_protocol::history::Pace { unix_ms: 0, period_s: 60 }, cursors);
    assert_eq!(time_for(&[past, Question::Survey]), time_for(&[Question::Survey]));
}

#[test]
fn a_gateway_that_checks_in_without_end_draws_only_a_few_replies() {
    let mut victim = Victim::new(false, 1);
    let (gateway, me, mut told) = (victim.gateway(), victim.controller.out.me, Vec::new());
    let place = victim.meet(gateway);
    for _ in 0..1_000 {
        (0..100).for_each(|_| victim.peers[place].1.send(me, Message::CheckIn(check_in(0))));
        victim.wait(Duration::from_millis(10));
        told.extend(std::iter::from_fn(|| victim.peers[place].1.poll_event()));
    }
    let assignments = told.iter().filter(|it| matches!(it, Event::Message(_, Message::Assignment(..)))).count();
    assert!(told.len() < 700 && (10..200).contains(&assignments), "{} replies, {assignments} assignments", told.len());
}

#[test]
fn a_changes_age_counts_its_time_in_a_queue_and_reaches_gateways_and_twins_that_ask_later() {
    let (mut victim, second) = (Victim::new(false, 1), Duration::from_secs(1));
    let (me, twin, site) = (victim.controller.out.me, victim.slice.label.hosts[0], victim.slice.label.site);
    let place = victim.meet(twin);
    for (revision, age) in [(2, second), (3, Duration::ZERO)] {
        victim.slice.label.revision = Revision(revision);
        let parcels = vec![Parcel { age: age.into(), ..sealed(&victim.slice).into() }];
        victim.peers[place].1.send(me, Message::Slices(SliceTalk::Sent(encode(&parcels))));
    }
    victim.peers[place].1.flush();
    // The controller is paused, and then runs for as long.
    victim.now = victim.now + second;
    victim.wait(second);

    let tenths = |age: poletop_protocol::message::Age| (age.known().unwrap().as_millis() + 50) / 100;
    let told = victim.say(victim.gateway(), Message::CheckIn(check_in(0)));
    let [Message::Assignment(_, _, ages, _), ..] = &told[..] else { panic!("{told:?}") };
    assert_eq!(Vec::from_iter(ages.iter().map(|&(revision, age)| (revision.0, tenths(age)))), [(2, 30), (3, 20)]);

    let told = victim.say(twin, Message::Slices(SliceTalk::Want(vec![site])));
    let sent =
        told.iter().find_map(|it| if let Message::Slices(SliceTalk::Sent(bytes)) = it { Some(bytes) } else { None });
    let parcels: Vec<Parcel> = poletop_plan::Memory::UNLIMITED.decode(sent.unwrap()).unwrap();
    assert_eq!(tenths(parcels[0].age), 20);
}

#[test]
fn a_gateway_that_joins_a_site_has_missed_none_of_its_earlier_changes() {
    for (is_its_former_site_known, missed) in [(true, &[2, 4][..]), (false, &[3, 4])] {
        let mut victim = Victim::new(false, 1);
        let (me, place) = (victim.controller.out.me, victim.meet(victim.slice.label.hosts[0]));
        let mut slices = [2, 3, 4].map(|revision| {
            let mut slice = victim.slice.clone();
            slice.label.revision = Revision(revision);
            if revision != 3 {
                Arc::make_mut(&mut slice.parts[0]).gateways[0].name = "bus/b3".into();
            }
            slice
        });
        slices[0].label.site = NodeId::of("former").home_site();
        for slice in &slices[usize::from(!is_its_former_site_known)..] {
            let parcels = vec![Parcel { age: Duration::ZERO.into(), ..sealed(slice).into() }];
            victim.peers[place].1.send(me, Message::Slices(SliceTalk::Sent(encode(&parcels))));
            victim.wait(Duration::from_secs(1));
        }
        let told = victim.say(NodeId::of("bus/b3"), Message::CheckIn(check_in(0)));
        let ages =
            told.iter().find_map(|it| if let Message::Assignment(_, _, ages, _) = it { Some(ages) } else { None });
        assert_eq!(Vec::from_iter(ages.unwrap().iter().map(|&(revision, _)| revision.0)), missed);
    }
}

fn after_two_revocations() -> Victim {
    let mut victim = Victim::new(false, 1);
    let mut newer = Slice { revocations: vec![signed("one"), signed("two")], ..victim.slice.clone() };
    newer.label.revision = Revision::first_of(2);
    victim.receive(sealed(&newer));
    victim
}

#[test]
fn a_gateway_is_sent_the_revocations_that_it_lacks_and_all_of_them_if_it_goes_on_asking() {
    let mut victim = after_two_revocations();
    for (known, sent) in [(0, &["one", "two"][..]), (1, &["two"]), (2, &[]), (2, &["one", "two"])] {
        let told = victim.say(victim.gateway(), Message::CheckIn(check_in(known)));
        let [Message::Assignment(assignment, revocations, _, _), ..] = &told[..] else { panic!("{told:?}") };
        assert_eq!(NodeId::of(&assignment.open(&Seals).unwrap().0.gateway), victim.gateway());
        assert_eq!(Vec::from_iter(revocations.iter().map(|it| &it.name)), sent);
    }
}

#[test]
fn a_gateway_of_no_site_here_is_told_that_a_revocation_has_replaced_its_assignment() {
    let mut victim = after_two_revocations();
    let stranger = ["bus/b1", "bus/b2"].map(NodeId::of).into_iter().find(|&it| it != victim.gateway()).unwrap();
    let told = victim.say(stranger, Message::CheckIn(check_in(0)));
    assert!(matches!(&told[..], [Message::Receipt(it)] if it.revision == Revision::first_of(2) && !it.is_assigned));
}

#[test]
fn a_gateway_is_sent_no_more_permits_than_it_has_asked_for() {
    let mut victim = Victim::new(false, 1);
    let (gateway, relay) = (victim.gateway(), victim.controller.out.me);
    let request =
        PermitRequest { nonce: 1, terms: None, let_go: None, sent: None, kept: None, inventory: None, search: None };
    let asking = CheckIn { request: Some(request.clone()), lacks_a_depot: true, ..check_in(0) };
    victim.say(gateway, Message::CheckIn(asking));
    let permits = grant_as_planned(std::slice::from_ref(&victim.slice), 1, &vec![(gateway, request)]);
    let permits = ForGateways::Permits { relay, sealed: SealedPermits::new(permits, |text| text.into()) };
    (0..5).for_each(|_| victim.controller.send_to_gateways(victim.now, permits.clone()));
    assert!(matches!(&victim.say(gateway, Message::Pong)[..], [Message::Permits(_)]));
}

#[test]
fn a_pole_cannot_flood_a_keeper_with_requests_for_permits() {
    for (batch, most) in [(1, 4_000), (50, 40_000), (1_000, 0)] {
        let mut victim = Victim::new(false, 1);
        let request = PermitRequest {
            nonce: 1,
            terms: None,
            let_go: None,
            sent: None,
            kept: None,
            inventory: None,
            search: None,
        };
        let (place, me, requests) = (victim.meet(thief()), victim.controller.out.me, vec![(thief(), request); batch]);
        for _ in 0..1_000 {
            (0..10).for_each(|_| victim.peers[place].1.send(me, Message::PermitRequests(requests.clone())));
            victim.wait(Duration::from_millis(1));
        }
        let batches = victim.actions.iter().filter(|it| matches!(it, Action::PermitRequests { .. })).count();
        assert!((most / 4..=most).contains(&(batches * batch)), "{batches} of {batch}");
    }
}

#[test]
fn the_frame_of_a_revoked_child_or_parent_is_dropped_at_once() {
    for is_root in [true, false] {
        let mut victim = Victim::new(is_root, 0);
        let part = victim.slice.parts[0].clone();
        let (site, child, direction) = match part.parent {
            None => (part.children[0].site, part.children[0].position, UP()),
            Some(parent) => (parent.site, part.position, DOWN()),
        };
        // A gateway keeps the part in use.
        assert!(victim.is_answered(victim.gateway(), part.gateways[0].position, UP()));
        let host = victim.other_host_of(site);
        assert!(victim.is_answered(host, child, direction));
        victim.note(host, Channel { tree: part.tree, child }, direction);
        let is_silent = |it: &Victim| {
            let part = it.controller.parts.in_use(it.now).next().expect("the part is in use");
            part.silent_neighbours(it.now).any(|silent| silent == site)
        };
        assert!(!is_silent(&victim));

        // The slice still lists that host, as an old plan's would.
        let name = ["a", "b", "c"].into_iter().find(|name| NodeId::of(name) == host).unwrap();
        let mut newer = Slice { revocations: vec![signed(name)], ..victim.slice.clone() };
        newer.label.revision = Revision::first_of(1);
        victim.controller.handle_bulk(victim.now, thief(), &packed([sealed(&newer)]));
        victim.exchange();
        assert!(is_silent(&victim));
    }
}

#[test]
fn a_request_for_a_permit_is_passed_on_by_a_depot_or_for_a_gateway_that_hears_none() {
    let request = Some(PermitRequest {
        nonce: 7,
        terms: None,
        let_go: None,
        sent: None,
        kept: None,
        inventory: None,
        search: None,
    });
    for (is_depot, lacks_a_depot) in [(true, false), (false, true), (false, false)] {
        let mut victim = Victim::new(false, 1);
        let depots = Vec::from_iter((!is_depot).then(|| NodeId::of("depot")));
        victim.controller.stock.sources = Sources::new(victim.now, depots, Vec::new(), 0);
        let asking = Message::CheckIn(CheckIn { request: request.clone(), lacks_a_depot, ..check_in(0) });
        for asker in [thief(), victim.gateway()] {
            victim.say(asker, asking.clone());
        }
        let passed = victim.actions.iter().filter_map(|action| match action {
            Action::PermitRequests { requests, .. } => Some(requests),
            _ => None,
        });
        let expected = Vec::from_iter((is_depot || lacks_a_depot).then(|| victim.gateway()));
        assert_eq!(Vec::from_iter(passed.flatten().map(|(gateway, _)| *gateway)), expected);
    }
}

#[test]
fn a_holder_hands_over_thousands_of_kept_states() {
    use poletop_plan::kept::SavedState;
    use poletop_plan::permit::LetGo;

    let state = |row: u32| SavedState {
        device: poletop_plan::DeviceName { table: "inverter".into(), id: row.to_string().into() },
        name: "latch".into(),
        columns: vec![("tripped".into(), poletop_number::Number::ONE)],
        stamp: Default::default(),
    };
    let let_go = Some(LetGo { number: 1, states: (0..4_000).map(state).collect(), ..LetGo::default() });
    let mut victim = Victim::new(false, 1);
    let (gateway, request) = (
        victim.gateway(),
        PermitRequest { nonce: 1, terms: None, let_go, sent: None, kept: None, inventory: None, search: None },
    );
    let check_in = CheckIn {
        site: None,
        revision: Revision(0),
        revocations: 0,
        request: Some(request),
        lacks_a_depot: false,
        remit: None,
    };
    victim.controller.relay.hear_check_in(gateway, check_in, true);
    victim.exchange();
    assert_eq!(victim.controller.counters().malformed, 0, "the holder's word is dropped");
    assert!(victim.actions.iter().any(|action| matches!(action, Action::PermitRequests { .. })));
}

#[test]
fn a_long_page_goes_deflated_and_one_that_inflates_to_far_too_much_is_not_decoded() {
    use poletop_protocol::history::{Pace, Page};

    for (bytes, malformed) in [(5_000, 0), (500_000, 1)] {
        let mut victim = Victim::new(false, 0);
        let (gateway, me) = (victim.gateway(), victim.controller.out.me);
        let place = victim.meet(gateway);
        let content = Question::History(Pace { unix_ms: 0, period_s: 60 }, vec![(gateway, Default::default())]);
        victim.controller.inquire(victim.now, me, vec![Letter { controller: me, id: 1, content }]);
        victim.wait(Duration::from_millis(10));
        let query = std::iter::from_fn(|| victim.peers[place].1.poll_event()).find_map(|event| match event {
            Event::Message(_, Message::Question(bytes)) => postcard::from_bytes::<Query>(&bytes).ok(),
            _ => None,
        });
        let report = Report::of_the_past(Page { periods: vec![vec![7; bytes]], ..Page::default() });
        let reply = encode(&(query.unwrap().number, report));
        assert!(reply.len() < bytes / 10);
        victim.say(gateway, Message::Reply(reply));
        (0..10).for_each(|_| victim.wait(Duration::from_millis(5)));
        let is_passed_on = |it: &Action| matches!(it, Action::Inspected { replies, .. } if !replies.is_empty());
        assert_eq!(victim.actions.iter().any(is_passed_on), malformed == 0);
        assert_eq!(victim.controller.counters().malformed, malformed);
    }
}

/// The gateway's link takes a piece every 150 ms, and its page needs 8 s. The historian asks again after each reply.
#[test]
fn a_page_that_takes_many_seconds_on_its_link_is_fetched_and_each_reply_is_in_time() {
    use poletop_protocol::history::{Pace, Page};

    let mut victim = Victim::new(false, 0);
    let (gateway, me) = (victim.gateway(), victim.controller.out.me);
    let (place, mut link) = (victim.meet(gateway), std::collections::VecDeque::new());
    let (mut asked, mut questions) = (None, 0);
    let page = (0..80).find_map(|id| {
        if asked.is_none() {
            let content = Question::History(Pace { unix_ms: 0, period_s: 60 }, vec![(gateway, Default::default())]);
            victim.controller.inquire(victim.now, me, vec![Letter { controller: me, id, content }]);
            victim.wait(Duration::from_millis(10));
            asked = Some(victim.now);
        }
        let links = &mut victim.peers[place].1;
        while let Some(event) = links.poll_event() {
            let Event::Message(_, Message::Question(bytes)) = event else { continue };
            let history = Some(Page { periods: vec![vec![7; 60_000]], ..Page::default() });
            let number = postcard::from_bytes::<Query>(&bytes).unwrap().number;
            links.send(me, Message::Reply(encode(&(number, Report { history, ..Report::default() }))));
            links.flush();
            link.extend(std::iter::from_fn(|| links.poll_datagram()));
            questions += 1;
        }
        victim.now = victim.now + Duration::from_millis(150);
        link.pop_front().iter().for_each(|it| victim.controller.handle_datagram(victim.now, address(place), &it.bytes));
        victim.controller.advance(victim.now);
        assert!(victim.now - asked? < Duration::from_secs(4), "the keeper has given up on the host");
        let mut actions = std::mem::take(&mut victim.actions);
        actions.extend(std::iter::from_fn(|| victim.controller.poll_action()));
        let reply = actions.into_iter().find_map(|action| match action {
            Action::Inspected { replies, .. } => crate::inspect::Reply::unpack(&replies.first()?.content),
            _ => None,
        });
        let crate::inspect::Reply::Surveyed(mut survey) = reply? else { panic!("it is no survey") };
        asked = None;
        let page = survey.reports.remove(&gateway).flatten().expect("it was given up").history;
        page.filter(|page| !page.is_under_way())
    });
    assert_eq!((page.expect("it never came").periods[0].len(), questions), (60_000, 1));
}

#[test]
fn a_gateway_that_was_hung_up_on_is_told_of_a_change_as_soon_as_it_is_back() {
    use poletop_plan::{Floor, Floors, KeyGeneration};
    let mut victim = Victim::new(false, 0);
    let (gateway, site) = (victim.gateway(), Some(victim.slice.label.site));
    let check_in =
        CheckIn { site, revision: Revision(1), revocations: 0, request: None, lacks_a_depot: false, remit: None };
    victim.say(gateway, Message::CheckIn(check_in));
    victim.controller.out.links.raise_floors(&Floors::from_iter([Floor::new(None, KeyGeneration(2))]));
    let mut newer = victim.slice.clone();
    newer.label.revision = Revision(2);
    victim.receive(sealed(&newer));
    victim.wait(PATIENCE);

    // The rig has no second key, so the floor goes instead.
    victim.controller.out.links.raise_floors(&Floors::default());
    let place = victim.meet(gateway);
    victim.peers[place].1.change_key(Box::new(Unsecured { me: gateway, is_gateway: true }));
    (0..4).for_each(|_| victim.exchange());
    assert!(victim.told(place).iter().any(|it| matches!(it, Message::Reminder(Revision(2)))));
}

/// It may have moved at revision 2, and then has all that there is for it. Word of revision 5 would keep its outputs out of service.
#[test]
fn a_gateway_that_has_left_is_reminded_only_of_the_first_revision_at_which_it_could_have() {
    let mut victim = Victim::new(false, 0);
    let (place, mut slice) = (victim.meet(victim.gateway()), victim.slice.clone());
    (slice.label.revision, slice.parts) = (Revision(5), Vec::new());
    victim.controller.handle_bulk(victim.now, thief(), &packed([sealed(&slice)]));
    victim.exchange();
    victim.wait(TICK * 2);
    let told = victim.told(place);
    let reminders = told.iter().filter_map(|it| if let Message::Reminder(of) = it { Some(of.0) } else { None });
    assert_eq!(Vec::from_iter(reminders), [2]);
}

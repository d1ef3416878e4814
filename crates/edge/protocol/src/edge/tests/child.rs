//! A gateway's end of an edge, with four stub hosts that each answer a frame with itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Timing, TreeName};
use smallvec::smallvec;

use crate::edge::{Channel, Child, Dated, Down, Header, Heard, Kind, Note, Peers, Post, Queue, Rhythm, Role};
use crate::link::Sender;
use crate::timing::{LATE, RETRY, TICK};
use crate::{Frame, Instant, Stir};

const HOP: Duration = Duration::from_millis(50);
const STEP: Duration = Duration::from_millis(5);
const SECOND: Duration = Duration::from_secs(1);
const CHANNEL: Channel = Channel { tree: TreeName(1), child: 1 };

#[derive(Clone, Copy, PartialEq)]
enum Host {
    Well,
    Dead,
    /// Its replies take this long.
    Slow(Duration),
    /// Its answers lack a gateway.
    Partial,
    /// It echoes, and has no answer.
    Blank,
    /// It hears nothing, and goes on sending its last answer with its last echo.
    Deaf,
}

struct Wire {
    now: Instant,
    hop: Duration,
    full_from: Duration,
    congestion: (Queue, Duration),
    sent: Vec<(Instant, usize, Note)>,
}

impl Post for Wire {
    fn now(&self) -> Instant {
        self.now
    }

    fn next_number(&mut self) -> u64 {
        self.now.0 as u64
    }

    fn hop(&self, _: NodeId) -> Duration {
        self.hop
    }

    fn full_from(&self, _: NodeId) -> Duration {
        self.full_from
    }

    fn congestion(&self, _: Option<Peers>) -> (Queue, Duration) {
        self.congestion
    }

    fn age_for(&self, _: NodeId, then: Instant) -> Option<Duration> {
        Some(self.now - then)
    }

    fn post(&mut self, to: NodeId, note: Note) {
        self.sent.push((self.now, to.0 as usize, note));
    }
}

struct Rig {
    child: Child,
    wire: Wire,
    hosts: [Host; 4],
    /// What is added to its counts with each frame, and how often it makes one.
    change: Stir,
    period: Duration,
    stir: Stir,
    rhythm: Rhythm,
    /// Each with when it arrives.
    replies: Vec<(Instant, Sender, Note)>,
    /// By host.
    last_replies: [Option<Note>; 4],
    oldest_answer: Duration,
    /// By how much its siblings' readings are older than its own.
    siblings_ms: u32,
}

impl Rig {
    /// It has been calm for some seconds.
    fn new() -> Rig {
        let mut rig = Rig {
            child: Child::new(CHANNEL, (0..4).map(NodeId).collect(), Role::Gateway, Timing::USUAL),
            wire: Wire {
                now: Instant(0),
                hop: HOP,
                full_from: LATE,
                congestion: (Queue::None, Duration::ZERO),
                sent: Vec::new(),
            },
            hosts: [Host::Well; 4],
            change: Stir::default(),
            period: TICK,
            stir: Stir::default(),
            rhythm: Rhythm::at_root(Timing::USUAL, [(HOP, Duration::ZERO)].into_iter(), None, Instant(0)),
            replies: Vec::new(),
            last_replies: Default::default(),
            oldest_answer: Duration::ZERO,
            siblings_ms: 0,
        };
        rig.run(SECOND * 5);
        rig
    }

    /// Gives how many notes each host was sent.
    fn run(&mut self, time: Duration) -> [usize; 4] {
        (self.wire.sent, self.oldest_answer) = (Vec::new(), Duration::ZERO);
        (0..time.as_millis() / STEP.as_millis()).for_each(|_| self.step());
        [0, 1, 2, 3].map(|rank| self.wire.sent.iter().filter(|(_, to, _)| *to == rank).count())
    }

    fn step(&mut self) {
        let (now, before) = (self.wire.now + STEP, self.wire.sent.len());
        self.wire.now = now;
        for (_, sender, note) in self.replies.extract_if(.., |(arrives, ..)| *arrives <= now) {
            if let Some(answer) = self.child.hear(sender, note, &self.wire).unwrap() {
                self.child.take(answer);
            }
        }
        if now.0 % self.period.as_micros() as i64 == 0 {
            self.stir = self.stir.plus(self.change);
            self.child
                .offer(Arc::new(Frame { stirs: smallvec![self.stir], ..Frame::empty(self.wire.next_number(), now) }));
        }
        self.child.send(&mut self.wire);
        assert!(self.child.next_timer(&self.wire) > now, "it would spin");
        for at in before..self.wire.sent.len() {
            self.reply(at);
        }
        let oldest = self.child.answer().map_or(Instant::LONG_AGO, |answer| answer.frame.oldest);
        self.oldest_answer = self.oldest_answer.max(now - oldest);
    }

    fn reply(&mut self, at: usize) {
        let (now, rank, Note { header: Header::Up(up), frame: Some(Dated { age_ms, frame }), .. }) =
            self.wire.sent[at].clone()
        else {
            panic!("a child sends frames up")
        };
        let (host, missing) = (self.hosts[rank], (self.hosts[rank] == Host::Partial).into());
        let answer =
            Dated { age_ms: age_ms + self.siblings_ms, frame: Arc::new(Frame { missing, ..Frame::clone(&frame) }) };
        let down = Header::Down(Down { echo: Some(up.number), is_call: false, terms: Some(self.rhythm.terms(now)) });
        let sender = Sender { id: NodeId(rank as u64), is_gateway: false, boot: 1, sent: now };
        let arrives = now + if let Host::Slow(delay) = host { delay } else { HOP };
        if host == Host::Deaf {
            self.replies.extend(self.last_replies[rank].clone().map(|reply| (arrives, sender, reply)));
        } else if host != Host::Dead && (up.counts_on_us() || up.kind == Kind::Urgent) {
            let reply = Note::new(CHANNEL, down, (host != Host::Blank).then_some(answer));
            self.replies.push((arrives, sender, self.last_replies[rank].insert(reply).clone()));
        }
    }
}

#[test]
fn a_calm_gateway_sends_once_a_beat_and_a_busy_one_once_a_tick_to_one_host() {
    let mut rig = Rig::new();
    assert!(matches!(rig.run(SECOND * 11), [19..=20, 0, 0, 0]));
    rig.change.moves = 1;
    assert!(matches!(rig.run(SECOND * 10), [50..=51, 0, 0, 0]));
    let (_, _, last) = rig.wire.sent.last().unwrap();
    assert_eq!(last.frame.as_ref().unwrap().age_ms, 0, "it has fallen into step with its samples");
}

#[test]
fn no_lease_ends_whenever_three_hosts_die_and_the_first_is_soon_found_again() {
    for (phase, change) in (0..220).zip([0, 1].into_iter().cycle()) {
        let mut rig = Rig::new();
        rig.change = Stir { news: change, moves: change };
        rig.run(STEP * phase);
        rig.hosts[..3].fill(Host::Dead);
        rig.run(SECOND * 5);
        assert!(rig.oldest_answer < Timing::USUAL.lease(), "in phase {phase}");
        rig.hosts.fill(Host::Well);
        rig.run(Timing::USUAL.lease());
        assert_eq!(rig.child.host(), Some(NodeId(0)));
    }
}

#[test]
fn a_busy_child_leaves_a_host_that_is_dead_or_deaf_at_the_first_echo_that_it_misses() {
    for (host, news) in [(Host::Dead, 0), (Host::Dead, 1), (Host::Deaf, 0), (Host::Deaf, 1)] {
        for phase in 0..40 {
            let mut rig = Rig::new();
            rig.change = Stir { news, moves: 1 };
            rig.run(SECOND + STEP * phase);
            rig.hosts[0] = host;
            rig.run(TICK + rig.child.schedule(&rig.wire).patience + HOP + STEP);
            assert_eq!(rig.child.host(), Some(NodeId(1)), "in phase {phase}");
            rig.run(Timing::USUAL.lease() * 2);
            assert_eq!(rig.child.host(), Some(NodeId(1)), "in phase {phase}");
        }
    }
}

#[test]
fn a_child_whose_hosts_are_all_dead_sends_about_two_packets_a_tick_and_soon_finds_any_that_returns() {
    for (phase, rank) in (0..120).zip((0..4).cycle()) {
        let mut rig = Rig::new();
        rig.hosts.fill(Host::Dead);
        rig.run(Timing::USUAL.lease() * 3 + STEP * phase);
        let notes = rig.run(SECOND * 10);
        assert!(notes.iter().sum::<usize>() <= 110, "{notes:?}");
        rig.hosts[rank] = Host::Well;
        rig.run(TICK * 4);
        assert_eq!(rig.child.host(), Some(NodeId(rank as u64)), "in phase {phase}");
        assert!(rig.wire.now - rig.child.answer().unwrap().frame.oldest < SECOND, "in phase {phase}");
    }
}

#[test]
fn a_gateway_whose_link_is_queueing_tries_once_more_before_its_leases_end() {
    [TICK, TICK * 2, TICK * 3].into_iter().for_each(|queue| tries_before_its_leases_end(4, queue));
    tries_before_its_leases_end(2, SECOND);
}

#[test]
fn known_issue_a_gateway_whose_link_queues_for_a_second_tries_every_host_before_its_leases_end() {
    poletop_known::Issue { measure: "hosts of four that it does not try", right: 0.0, worst: 2.0 }
        .counts(4 - fewest_hosts_tried(SECOND));
}

fn tries_before_its_leases_end(hosts: usize, queue: Duration) {
    assert!(fewest_hosts_tried(queue) >= hosts, "{queue:?}");
}

/// Before its leases end, in any phase.
fn fewest_hosts_tried(queue: Duration) -> usize {
    let tried = (0..220).map(|phase| {
        let mut rig = Rig::new();
        rig.run(STEP * phase);
        (rig.hosts, rig.wire.hop) = ([Host::Dead; 4], queue);
        // An answer that is already on its way renews the leases.
        while !rig.replies.is_empty() {
            rig.step();
        }
        let left = rig.child.answer().unwrap().frame.oldest + Timing::USUAL.lease() - rig.wire.now;
        rig.run(left).iter().filter(|&&notes| notes > 0).count()
    });
    tried.min().unwrap()
}

#[test]
fn it_asks_every_host_for_younger_readings_only_if_its_own_is_far_behind_one_that_it_refuses() {
    let hosts_asked = |held_ticks: u32, refused_ticks: u32| {
        let mut rig = Rig::new();
        let came = rig.wire.now;
        let heard = |rank: usize, ticks: u32| {
            let frame = Arc::new(Frame::empty(1, came - TICK * ticks));
            Heard { host: NodeId(rank as u64), rank, boot: 1, frame, came }
        };
        rig.child.take(heard(0, held_ticks));
        rig.child.ask_all_if_outrun(&heard(2, refused_ticks), came, &rig.wire);
        let next = |ticks| Heard { frame: Arc::new(Frame::empty(2, came - TICK * ticks)), ..heard(0, ticks) };
        assert!(rig.child.prefers(&next(held_ticks - 1), &rig.wire));
        let takes_one_as_old = rig.child.prefers(&next(held_ticks), &rig.wire);
        rig.run(TICK / 4);
        let asked = BTreeSet::from_iter(rig.wire.sent.iter().filter(|it| it.2.awaits_ms.is_some()).map(|it| it.1));
        (asked.len(), takes_one_as_old)
    };
    assert_eq!([hosts_asked(6, 3), hosts_asked(6, 5), hosts_asked(5, 1)], [(4, false), (0, true), (0, true)]);
}

#[test]
fn its_own_hosts_move_that_is_no_younger_does_not_keep_out_a_younger_answer_that_was_refused() {
    let takes = |refused_ticks: u32, change: fn(&mut Heard)| {
        let Rig { mut child, wire, .. } = Rig::new();
        let heard = |rank, id, ticks| {
            let frame = Arc::new(Frame::empty(id, wire.now - TICK * ticks));
            Heard { host: NodeId(rank as u64), rank, boot: 1, frame, came: wire.now }
        };
        child.take(heard(0, 1, 5));
        child.ask_all_if_outrun(&heard(2, 1, refused_ticks), wire.now, &wire);
        let mut next = heard(0, 2, 5);
        Arc::make_mut(&mut next.frame).rows.push([1]);
        change(&mut next);
        child.prefers(&next, &wire)
    };
    assert!(!takes(3, |_| {}));
    assert!(takes(5, |_| {}), "the other was no younger");
    assert!(takes(3, |it| it.came = it.came + 2 * TICK), "the other has sent no more");
    assert!(takes(3, |it| Arc::make_mut(&mut it.frame).news = 1));
    assert!(takes(3, |it| Arc::make_mut(&mut it.frame).oldest = it.frame.oldest + TICK / 2));
}

#[test]
fn another_hosts_next_move_waits_only_while_its_own_host_keeps_up_and_the_lease_is_young() {
    let waits = |own_age: u32, change: fn(&mut Frame)| {
        let mut rig = Rig::new();
        rig.hosts.fill(Host::Dead);
        rig.run(SECOND * 2);
        let (now, down) = (rig.wire.now, Header::Down(Down::default()));
        let own = Dated { age_ms: own_age, frame: Arc::new(Frame::empty(u64::MAX, now)) };
        let sender = Sender { id: NodeId(0), is_gateway: false, boot: 1, sent: now };
        let own = rig.child.hear(sender, Note::new(CHANNEL, down, Some(own)), &rig.wire).unwrap().unwrap();
        let mut frame = Frame::empty(1, own.frame.oldest + TICK);
        rig.child.take(own.clone());
        frame.rows.push([1]);
        change(&mut frame);
        let other = Heard { host: NodeId(1), rank: 1, boot: 1, frame: Arc::new(frame), came: now };
        let (first, if_deep) = (rig.child.waits_until(&other), rig.child.waits_for_an_echo_until(&other));
        rig.child.take(other.clone());
        rig.child.take(own);
        [first, if_deep, rig.child.waits_until(&other)].map(|until| (until - now).as_millis())
    };
    assert_eq!([waits(500, |_| {}), waits(1_000, |_| {})], [[0, 0, 400], [0, 0, 99]]);
    assert_eq!(waits(500, |it| it.oldest = it.oldest - TICK), [0, 400, 400], "it is no younger");
    assert_eq!(waits(500, |it| it.news = 1), [0; 3]);
    assert_eq!(waits(500, |it| it.rows = Default::default()), [0; 3], "it only renews");
    assert_eq!(waits(700, |it| it.oldest = it.oldest + TICK * 2), [0; 3], "its own is far behind");
}

#[test]
fn a_standbys_answer_that_is_only_fuller_waits_a_moment_at_a_gateway_and_at_a_part() {
    let waits = |change: fn(&mut Frame)| {
        let mut rig = Rig::new();
        let mut own = rig.child.answer().unwrap().clone();
        let (now, proofs) = (rig.wire.now, [own.proof()].into());
        own.frame = Arc::new(Frame { missing: 1, proofs, ..Frame::clone(&own.frame) });
        rig.child.take(own.clone());
        let mut frame = Frame { missing: 0, ..Frame::clone(&own.frame) };
        frame.rows.push([1]);
        change(&mut frame);
        let other = Heard { host: NodeId(1), rank: 1, boot: 1, frame: Arc::new(frame), came: now };
        assert!(other.follows(&own));
        let at_a_gateway = rig.child.waits_until(&other) > now;
        rig.child.take_if_in_order(other, &rig.wire);
        [at_a_gateway, rig.child.answer() == Some(&own)]
    };
    assert_eq!(waits(|_| {}), [true; 2]);
    assert_eq!(waits(|it| it.news = 1), [false; 2]);
    assert_eq!(waits(|it| it.oldest = it.oldest + TICK), [false; 2]);
    assert_eq!(waits(|it| it.oldest = it.oldest - TICK), [false; 2], "its own host's may hold no lease");
}

#[test]
fn only_a_part_that_is_counted_on_puts_an_unproved_answer_off() {
    let takes_it = |is_retiring| {
        let mut rig = Rig::new();
        let own = rig.child.answer().unwrap().clone();
        let other = Heard { host: NodeId(1), rank: 1, came: rig.wire.now, ..own.clone() };
        assert!(!other.follows(&own));
        rig.child.set_retiring(is_retiring);
        rig.child.take_if_in_order(other.clone(), &rig.wire);
        rig.child.answer() == Some(&other)
    };
    assert_eq!([false, true].map(takes_it), [false, true]);
}

#[test]
fn a_busy_gateway_whose_host_has_a_queue_asks_another_before_its_lease_ends() {
    let mut rig = Rig::new();
    (rig.wire.congestion.1, rig.change.moves, rig.siblings_ms) = (RETRY, 1, 1_150);
    rig.run(SECOND * 3);
    rig.hosts[0] = Host::Dead;
    rig.run(SECOND * 2);
    assert!(rig.oldest_answer < Timing::USUAL.lease(), "{:?}", rig.oldest_answer);
}

#[test]
fn a_part_whose_slow_link_has_a_queue_sends_its_plain_frames_to_one_host() {
    let (mut rig, hop) = (Rig::new(), Duration::from_millis(300));
    rig.child = Child::new(CHANNEL, (0..4).map(NodeId).collect(), Role::Aggregator, Timing::USUAL);
    rig.rhythm = Rhythm::at_root(Timing::USUAL, [(hop, Duration::ZERO)].into_iter(), None, rig.wire.now);
    (rig.wire.hop, rig.hosts, rig.wire.congestion.0) = (hop, [Host::Slow(hop); 4], Queue::Short);
    rig.run(SECOND * 3);
    assert!(matches!(rig.run(SECOND * 3), [(1..), 0, 0, 0]));
}

#[test]
fn on_a_slow_link_a_gateway_that_hears_nobody_is_urgent_while_a_reply_can_still_save_its_lease() {
    let (mut rig, hop) = (Rig::new(), Duration::from_millis(300));
    rig.rhythm = Rhythm::at_root(Timing::USUAL, [(hop, Duration::ZERO)].into_iter(), None, rig.wire.now);
    (rig.wire.hop, rig.hosts, rig.siblings_ms) = (hop, [Host::Slow(hop); 4], 700);
    let first_urgent = |rig: &Rig| {
        let is_urgent = |note: &Note| matches!(note.header, Header::Up(up) if up.kind == Kind::Urgent);
        rig.wire.sent.iter().find(|(.., note)| is_urgent(note)).map(|&(at, ..)| at)
    };
    rig.run(SECOND * 3);
    rig.run(SECOND * 3);
    assert_eq!(first_urgent(&rig), None);
    rig.hosts.fill(Host::Dead);
    rig.run(SECOND);
    let age = first_urgent(&rig).unwrap() - rig.child.answer().unwrap().frame.oldest;
    assert!(age + 2 * hop < Timing::USUAL.lease(), "{age:?}");
}

#[test]
fn a_long_link_carries_each_frame_to_every_host_and_one_that_may_be_full_is_spared() {
    let hop = Duration::from_millis(700);
    let [long, full] = [LATE * 2, LATE].map(|full_from| {
        let mut rig = Rig::new();
        rig.rhythm = Rhythm::at_root(Timing::USUAL, [(hop, Duration::ZERO)].into_iter(), None, rig.wire.now);
        (rig.wire.hop, rig.wire.full_from, rig.hosts) = (hop, full_from, [Host::Slow(hop); 4]);
        rig.run(SECOND * 3);
        let notes = rig.run(SECOND * 10);
        let times = BTreeSet::from_iter(rig.wire.sent.iter().map(|&(at, ..)| at));
        assert!(full_from == LATE || times.len() == rig.wire.sent.len(), "a radio would lose two copies together");
        notes
    });
    assert!(long.iter().all(|notes| (45..=55).contains(notes)), "{long:?}");
    assert!(matches!(full, [..=34, ..=34, 0, 0]), "one note in 300 ms, to two hosts: {full:?}");
}

#[test]
fn a_few_slow_gateways_hear_in_time_that_a_sibling_has_been_given_up() {
    for slow in [300, 530, 700].map(Duration::from_millis) {
        let rhythm = Rhythm::at_root(
            Timing::USUAL,
            [HOP, HOP, slow].map(|hop| (hop, Duration::ZERO)).into_iter(),
            None,
            Instant(0),
        );
        assert!(
            rhythm.limit + slow <= Timing::USUAL.lease()
                && rhythm.of_child(slow, Duration::ZERO).late + TICK <= Timing::USUAL.lease()
        );
    }
}

#[test]
fn a_new_list_of_hosts_keeps_only_the_answer_of_one_that_stays() {
    for (hosts, kept) in [([5, 0], Some((NodeId(0), 1))), ([5, 1], None)] {
        let mut rig = Rig::new();
        rig.child.set_hosts(hosts.map(NodeId).into());
        assert_eq!(rig.child.answer().map(|answer| (answer.host, answer.rank)), kept);
        rig.wire.sent.clear();
        rig.child.send(&mut rig.wire);
        assert_eq!(Vec::from_iter(rig.wire.sent.iter().map(|&(_, to, _)| to as u64)), hosts);
    }
}

#[test]
fn a_host_that_is_slow_or_has_no_answer_costs_no_lease() {
    for (phase, host) in (0..220).zip([Host::Slow(Timing::USUAL.lease()), Host::Blank].into_iter().cycle()) {
        let mut rig = Rig::new();
        rig.run(STEP * phase);
        rig.hosts[0] = host;
        rig.run(SECOND * 10);
        assert!(rig.oldest_answer < Timing::USUAL.lease(), "in phase {phase}");
        assert_eq!(rig.child.host(), Some(NodeId(1)));
    }
}

#[test]
fn a_first_host_that_comes_back_with_less_is_not_gone_back_to_and_raises_no_traffic() {
    let mut rig = Rig::new();
    rig.hosts[0] = Host::Dead;
    rig.run(SECOND * 5);
    rig.hosts[0] = Host::Partial;
    assert!(matches!(rig.run(SECOND * 11), [9..=10, 19..=20, 0, 0]));
    assert_eq!((rig.child.host(), rig.child.answer().unwrap().frame.missing), (Some(NodeId(1)), 0));
}

#[test]
fn news_goes_at_once_to_every_host_and_again_if_all_of_it_is_lost() {
    let mut rig = Rig::new();
    (rig.change.news, rig.hosts) = (1, [Host::Dead; 4]);
    assert!(rig.run(TICK).iter().all(|&notes| notes > 0));
    (rig.change.news, rig.hosts) = (0, [Host::Well; 4]);
    assert_eq!(rig.run(TICK / 2), [1; 4]);
}

#[test]
fn endless_news_stays_under_the_ceiling_whoever_is_dead_and_the_last_is_sent() {
    for dead in 0..16 {
        let mut rig = Rig::new();
        rig.hosts = [1, 2, 4, 8].map(|bit| if dead & bit == 0 { Host::Well } else { Host::Dead });
        (rig.change, rig.period) = (Stir { news: 1, moves: 1 }, STEP);
        let notes = rig.run(SECOND * 60);
        // Three packets a tick, to all hosts together.
        assert!(notes.iter().sum::<usize>() <= 60 * 5 * 3, "{notes:?}");
        rig.change = Stir::default();
        let last = rig.wire.sent.pop();
        rig.run(TICK);
        let (_, _, last) = rig.wire.sent.pop().or(last).unwrap();
        assert_eq!(last.frame.unwrap().frame.stirs[0], rig.stir);
    }
}

#[test]
fn a_child_whose_hosts_are_all_dead_costs_little_and_finds_any_that_returns() {
    for (phase, change) in (0..100).zip([0, 1, 1].into_iter().cycle()) {
        let mut rig = Rig::new();
        (rig.change, rig.hosts) = (Stir { news: 0, moves: change }, [Host::Dead; 4]);
        rig.run(Timing::USUAL.lease() * 3 + STEP * phase);
        let notes = rig.run(RETRY * 40);
        assert!(notes.iter().all(|&notes| notes <= 41), "{notes:?}");
        rig.hosts[phase as usize % 4] = Host::Well;
        rig.run(RETRY + HOP + STEP);
        assert!(rig.wire.now - rig.child.answer().unwrap().frame.oldest < Timing::USUAL.lease(), "in phase {phase}");
    }
}

#[test]
fn a_retiring_child_sends_only_while_it_is_called() {
    let mut rig = Rig::new();
    rig.child.set_retiring(true);
    rig.run(Timing::USUAL.lease());
    assert_eq!(rig.run(SECOND * 5), [0; 4]);
    let sender = Sender { id: NodeId(2), is_gateway: false, boot: 1, sent: rig.wire.now };
    let call = Note::new(CHANNEL, Header::Down(Down { is_call: true, ..Down::default() }), None);
    assert!(
        rig.child.hear(Sender { id: NodeId(4), ..sender }, call.clone(), &rig.wire).is_err(),
        "a stranger was heard"
    );
    assert_eq!(rig.run(TICK), [0; 4]);
    rig.replies.push((rig.wire.now, sender, call));
    assert_eq!(rig.run(STEP), [0, 0, 1, 0]);
    rig.run(Timing::USUAL.lease());
    assert_eq!(rig.run(SECOND * 5), [0; 4]);
}

#[test]
fn a_twin_that_was_idle_since_its_last_answer_tries_again_at_once() {
    let mut rig = Rig::new();
    rig.child = Child::new(CHANNEL, (0..4).map(NodeId).collect(), Role::Aggregator, Timing::USUAL);
    rig.run(SECOND * 5);
    rig.child.set_retiring(true);
    rig.run(SECOND * 5);
    rig.hosts = [Host::Dead; 4];
    rig.child.set_retiring(false);
    rig.run(RETRY - STEP);
    let tries = BTreeSet::from_iter(rig.wire.sent.iter().map(|(at, ..)| *at));
    assert!(tries.len() > 1, "it waited as if it had long been asking in vain");
}

/// Has the first host say this, as if sent a second ago. Gives the oldest reading of the answer, if it would be held.
fn hear_from_the_first(rig: &mut Rig, boot: u64, id: u64, age_ms: u32) -> Option<Instant> {
    let sender = Sender { id: NodeId(0), is_gateway: false, boot, sent: rig.wire.now - SECOND };
    let answer = Some(Dated { age_ms, frame: Arc::new(Frame::empty(id, Instant::NEVER)) });
    let heard = rig.child.hear(sender, Note::new(CHANNEL, Header::Down(Down::default()), answer), &rig.wire);
    heard.unwrap().map(|answer| answer.frame.oldest)
}

#[test]
fn a_frame_is_dated_no_later_than_its_sender_says_even_if_that_clock_is_slow() {
    let mut rig = Rig::new();
    let oldest = hear_from_the_first(&mut rig, 1, u64::MAX, 500).unwrap();
    assert_eq!(rig.wire.now - oldest, Duration::from_micros(1_500_500));
}

#[test]
fn a_frame_that_was_overtaken_is_dropped_unless_its_sender_has_restarted() {
    let mut rig = Rig::new();
    rig.hosts.fill(Host::Dead);
    rig.run(Timing::USUAL.lease());
    assert_eq!([1, 2].map(|boot| hear_from_the_first(&mut rig, boot, 1, 0).is_some()), [false, true]);
}

#[test]
fn an_answer_without_a_site_is_disputed_until_a_second_host_agrees_or_a_lease_has_passed() {
    let Rig { mut child, wire, .. } = Rig::new();
    let (now, short) = (wire.now, Frame { missing: 2, lacks: 1, unreached: 2, ..Frame::empty(1 << 40, wire.now) });
    let hear = |child: &mut Child, host: u64, frame: &Frame| {
        let sender = Sender { id: NodeId(host), is_gateway: false, boot: 0, sent: now };
        let frame = Dated { age_ms: 0, frame: Arc::new(frame.clone()) };
        child.hear(sender, Note::new(CHANNEL, Header::Down(Down::default()), Some(frame)), &wire).unwrap();
    };
    let answer = crate::edge::Heard { host: NodeId(1), rank: 1, boot: 0, frame: Arc::new(short.clone()), came: now };
    hear(&mut child, 0, &Frame::empty(1 << 39, now));
    hear(&mut child, 0, &short);
    hear(&mut child, 0, &short);
    assert!(
        child.is_disputed(&answer, now + Timing::USUAL.lease() - STEP)
            && !child.is_disputed(&answer, now + Timing::USUAL.lease())
    );
    hear(&mut child, 1, &short);
    assert!(!child.is_disputed(&answer, now));
}

#[test]
fn only_younger_readings_of_a_site_that_two_hosts_have_given_up_dispute_that() {
    let is_disputed_by = |age_ms: u32| {
        let mut rig = Rig::new();
        rig.hosts.fill(Host::Dead);
        let now = rig.child.answer().unwrap().frame.oldest + SECOND * 7 / 4;
        rig.run(now - rig.wire.now);
        let (Rig { mut child, wire, .. }, down) = (rig, Header::Down(Down::default()));
        let short = Frame { missing: 2, lacks: 1, unreached: 2, ..Frame::empty(1 << 40, now) };
        for (host, age_ms, frame) in [(0, 0, &short), (1, 0, &short), (2, age_ms, &Frame::empty(1, now))] {
            let sender = Sender { id: NodeId(host), is_gateway: false, boot: 0, sent: wire.now };
            let note = Note::new(CHANNEL, down, Some(Dated { age_ms, frame: Arc::new(frame.clone()) }));
            if let Some(answer) = child.hear(sender, note, &wire).unwrap().filter(|_| host < 2) {
                child.take(answer);
            }
        }
        child.is_disputed(child.answer().unwrap(), now)
    };
    assert_eq!([1_750, 1_400].map(is_disputed_by), [false, true]);
}

#[test]
fn a_copy_of_an_answer_that_was_refused_does_not_dispute_that_a_site_has_been_given_up() {
    let is_disputed_by = |age_ms: u32| {
        let mut rig = Rig::new();
        rig.hosts.fill(Host::Dead);
        let now = rig.child.answer().unwrap().frame.oldest + SECOND * 7 / 4;
        rig.run(now - rig.wire.now);
        let (Rig { mut child, wire, .. }, whole) = (rig, Frame::empty(1 << 39, now));
        let short = Frame { missing: 2, lacks: 1, unreached: 2, ..Frame::empty(1 << 40, now) };
        for (host, age_ms, frame) in [(0, 1_400, &whole), (0, 0, &short), (1, 0, &short), (2, age_ms, &whole)] {
            let sender = Sender { id: NodeId(host), is_gateway: false, boot: 0, sent: wire.now };
            let dated = Dated { age_ms, frame: Arc::new(frame.clone()) };
            let note = Note::new(CHANNEL, Header::Down(Down::default()), Some(dated));
            if let Some(answer) = child.hear(sender, note, &wire).unwrap().filter(|_| frame == &short) {
                child.take(answer);
            }
        }
        child.is_disputed(child.answer().unwrap(), now)
    };
    assert_eq!([1_400, 1_150].map(is_disputed_by), [false, true]);
}

#[test]
fn a_round_trip_that_no_reply_corrects_does_not_space_its_tries() {
    let mut rig = Rig::new();
    (rig.hosts, rig.wire.hop) = ([Host::Dead; 4], Duration::from_millis(1_700));
    rig.run(SECOND * 6);
    let tries = rig.run(SECOND * 5);
    assert!(tries.iter().all(|&count| (8..=11).contains(&count)), "{tries:?}");
}

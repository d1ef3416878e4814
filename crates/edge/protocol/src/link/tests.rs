//! Sessions between two nodes, with the test as the network and the attacker. The daemon's tests use the real Noise.

use std::hash::BuildHasher;
use std::net::Ipv4Addr;

use poletop_plan::{Rows, TreeName};
use rustc_hash::FxBuildHasher;

use super::header::{CHALLENGE, HELLO, PROVEN_HELLO, RESET, WELCOME};
use super::session::LONGEST_SESSION;
use super::upkeep::FORGET;
use super::*;
use crate::Frame;
use crate::edge::{Channel, Dated, Down, Header};
use crate::timing::{PATIENCE, TICK};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const DAY: Duration = Duration::from_secs(86_400);

/// Like Noise, each handshake agrees on a new key, and each datagram's tag depends on that, its sender and its counter.
#[derive(Clone, Copy)]
struct Keyed {
    me: NodeId,
    /// Our share of the key, and after the handshake the whole.
    key: u64,
    peer: NodeId,
}

impl Keyed {
    fn agree(self, message: &[u8]) -> Option<Agreed> {
        let (peer, share, payload): (_, u64, _) = postcard::from_bytes(message).ok()?;
        Some(Agreed {
            peer,
            key_generation: Default::default(),
            is_gateway: false,
            payload,
            cipher: Box::new(Keyed { key: self.key + share, peer, ..self }),
            secret: [0; 32],
        })
    }

    fn tag(&self, sender: NodeId, counter: u64, plain: &[u8]) -> [u8; TAG_BYTES] {
        u128::from(FxBuildHasher.hash_one((self.key, sender, counter, plain))).to_le_bytes()
    }
}

impl Security for Keyed {
    fn initiate(&mut self, payload: &[u8]) -> (Vec<u8>, Box<dyn Handshake>) {
        self.key += 1;
        (encode(&(self.me, self.key, payload)), Box::new(*self))
    }

    fn respond(&mut self, first: &[u8], payload: &[u8]) -> Option<(Vec<u8>, Agreed)> {
        Some((self.initiate(payload).0, self.agree(first)?))
    }

    fn token(&self, of: &[u8]) -> Token {
        FxBuildHasher.hash_one(of).to_le_bytes()
    }
}

impl Handshake for Keyed {
    fn finish(&mut self, second: &[u8]) -> Option<Agreed> {
        self.agree(second)
    }
}

impl Cipher for Keyed {
    fn encrypt(&self, counter: u64, plain: &[u8], onto: &mut Vec<u8>) {
        onto.extend(plain.iter().chain(&self.tag(self.me, counter, plain)));
    }

    fn decrypt(&self, counter: u64, sealed: &[u8], into: &mut Vec<u8>) -> bool {
        let Some((plain, tag)) = sealed.split_last_chunk() else { return false };
        plain.clone_into(into);
        *tag == self.tag(self.peer, counter, plain)
    }
}

fn node(me: NodeId, boot: u64) -> Links {
    let mut links = Links::new(Instant(0), me, boot, Box::new(Keyed { me, key: boot << 32, peer: me }));
    links.introduce(if me == A { B } else { A });
    links
}

fn address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn datagrams(from: &mut Links) -> Vec<Vec<u8>> {
    from.flush();
    std::iter::from_fn(|| from.poll_datagram()).map(|datagram| datagram.bytes).collect()
}

fn deliver<'a>(to: &mut Links, datagrams: impl IntoIterator<Item = &'a Vec<u8>>) {
    datagrams.into_iter().for_each(|bytes| to.handle_datagram(address(1), bytes));
}

/// Both send at once, until neither has more to say. Gives all that `a` sent.
fn exchange(a: &mut Links, b: &mut Links) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for _ in 0..10 {
        let (from_a, from_b) = (datagrams(a), datagrams(b));
        if from_a.is_empty() && from_b.is_empty() {
            return all;
        }
        deliver(b, &from_a);
        deliver(a, &from_b);
        all.extend(from_a);
    }
    panic!("they never stop");
}

fn say(from: &mut Links, bytes: impl Into<Vec<u8>>) {
    from.send(if from.me == A { B } else { A }, Message::Question(bytes.into()));
}

/// How many new starts of its peer it has learned of, and what it has been told.
fn heard(links: &mut Links) -> (usize, Vec<u8>) {
    let (mut starts, mut told) = (0, Vec::new());
    while let Some(event) = links.poll_event() {
        match event {
            Event::Connected { .. } => starts += 1,
            Event::Message(_, Message::Question(bytes)) => told.extend(bytes),
            Event::Message(_, other) => panic!("{other:?}"),
        }
    }
    (starts, told)
}

fn pass(time: Duration, nodes: [&mut Links; 2]) {
    nodes.into_iter().for_each(|links| links.set_time(links.now + time, Instant::NEVER));
}

fn connected() -> (Links, Links) {
    let (mut a, mut b) = (node(A, 1), node(B, 2));
    say(&mut a, [0]);
    exchange(&mut a, &mut b);
    assert_eq!((heard(&mut a), heard(&mut b)), ((1, vec![]), (1, vec![])), "the first message only starts a handshake");
    (a, b)
}

#[track_caller]
fn assert_they_talk(a: &mut Links, b: &mut Links, new_starts: [usize; 2]) {
    say(a, [1]);
    say(b, [2]);
    exchange(a, b);
    assert_eq!((heard(a), heard(b)), ((new_starts[0], vec![2]), (new_starts[1], vec![1])));
}

#[test]
fn messages_share_a_datagram_and_second_copies_share_another() {
    let (mut a, mut b) = connected();
    say(&mut a, [1]);
    [2, 3].into_iter().for_each(|byte| a.send_copies(B, Message::Question(vec![byte]), true));
    assert_eq!((exchange(&mut a, &mut b).len(), heard(&mut b).1), (2, vec![1, 2, 3, 2, 3]));
}

#[test]
fn a_datagram_is_taken_once_in_any_order_unless_it_is_very_late() {
    let (mut a, mut b) = connected();
    let sent = Vec::from_iter((0..200).flat_map(|byte| {
        say(&mut a, [byte]);
        datagrams(&mut a)
    }));
    deliver(&mut b, [5, 3, 5, 4, 3, 199, 100, 100, 6].map(|place| &sent[place]));
    assert_eq!((heard(&mut b).1, b.counters.replayed), (vec![5, 3, 4, 199, 100], 4));
}

#[test]
fn no_altered_shortened_or_reflected_datagram_is_believed_or_spoils_the_session() {
    let (mut a, mut b) = connected();
    say(&mut a, [7]);
    let genuine = datagrams(&mut a).remove(0);
    for bit in 0..genuine.len() * 8 {
        let mut altered = genuine.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        deliver(&mut b, [&altered, &genuine[..bit / 8].to_vec()]);
    }
    deliver(&mut a, [&genuine]);
    assert_eq!((heard(&mut a), heard(&mut b)), ((0, vec![]), (0, vec![])));
    assert!(b.counters.forged > 0);
    deliver(&mut b, [&genuine]);
    assert_eq!(heard(&mut b).1, [7]);
    assert_they_talk(&mut a, &mut b, [0, 0]);
}

#[test]
fn a_replay_of_a_whole_earlier_start_displaces_nothing() {
    let (mut a, mut b) = (node(A, 1), node(B, 2));
    let mut recording = Vec::new();
    for _ in 0..2 {
        say(&mut a, [9]);
        recording.extend(exchange(&mut a, &mut b));
    }
    let mut a = node(A, 3);
    say(&mut a, [0]);
    exchange(&mut a, &mut b);
    assert_eq!((heard(&mut a).0, heard(&mut b)), (1, (2, vec![9])));
    deliver(&mut b, &recording);
    assert_they_talk(&mut a, &mut b, [0, 0]);
}

#[test]
fn a_node_that_restarts_and_says_nothing_is_found_again() {
    let (mut a, _) = connected();
    let mut b = node(B, 3);
    say(&mut a, [0]);
    exchange(&mut a, &mut b);
    assert_they_talk(&mut a, &mut b, [1, 1]);
    assert_eq!(a.connection(B).unwrap().boot(), 3);
}

#[test]
fn a_forged_reset_costs_a_few_calls_and_no_message() {
    let (mut a, mut b) = connected();
    let reset = [&[RESET][..], &a.connection(B).unwrap().sessions[0].theirs].concat();
    deliver(&mut a, std::iter::repeat_n(&reset, 1_000));
    assert_eq!(a.counters.dials, 2);
    assert_they_talk(&mut a, &mut b, [0, 0]);
    assert_they_talk(&mut a, &mut b, [0, 0]);
}

#[test]
fn a_restart_is_noticed_even_if_the_old_index_now_names_another_session() {
    let (mut a, _) = connected();
    let index = a.connection(B).unwrap().sessions[0].theirs;
    let (mut b, mut other) = (node(B, 3), node(NodeId(77), 4));
    other.introduce(B);
    other.send(B, Message::Ping);
    exchange(&mut other, &mut b);
    b.peer(NodeId(77)).connection.as_mut().unwrap().sessions[0].ours = index;
    b.owners.insert(index, NodeId(77));
    say(&mut a, []);
    exchange(&mut a, &mut b);
    assert!(b.counters.forged > 0 && b.connection(A).is_some());
}

/// Each schedule loses some of the first ten datagrams, and delivers the others twice.
#[test]
fn two_nodes_that_call_each_other_at_once_end_up_talking_whatever_is_lost() {
    for schedule in 0..1 << 10 {
        let (mut a, mut b, mut fates) =
            (node(A, 1), node(B, 2), (0..).map(|bit: u32| bit < 10 && schedule >> bit & 1 == 1));
        for _ in 0..40 {
            pass(Duration::from_millis(500), [&mut a, &mut b]);
            say(&mut a, []);
            say(&mut b, []);
            let mut crossing =
                |from| Vec::from_iter(datagrams(from).into_iter().filter(|_| fates.next() == Some(false)));
            let (from_a, from_b) = (crossing(&mut a), crossing(&mut b));
            deliver(&mut b, from_a.iter().chain(&from_a));
            deliver(&mut a, from_b.iter().chain(&from_b));
        }
        assert_they_talk(&mut a, &mut b, [1, 1]);
    }
}

/// A caller's index has eleven bits, so two of its starts may choose the same.
#[test]
fn in_a_simulation_too_a_late_call_of_a_dead_start_lends_the_next_start_no_session() {
    let start = |me, boot| {
        let mut links = Links::new(Instant(0), me, boot, Box::new(Unsecured { me, is_gateway: false }));
        links.introduce(B);
        links
    };
    let (mut dead, mut a, mut b) = (start(A, 1), start(A, 3), start(B, 2));
    let [mut late, lost] = [&mut dead, &mut a].map(|caller| {
        say(caller, [0]);
        datagrams(caller).remove(0)
    });
    late[..4].copy_from_slice(&lost[..4]);
    deliver(&mut b, [&late]);
    exchange(&mut a, &mut b);
    say(&mut a, [1]);
    exchange(&mut a, &mut b);
    let boots = std::iter::from_fn(|| b.poll_event()).filter_map(|event| match event {
        Event::Message(sender, _) => Some(sender.boot),
        Event::Connected { .. } => None,
    });
    assert_eq!(Vec::from_iter(boots), [3]);
}

#[test]
fn a_call_that_another_node_answers_makes_no_session() {
    let (mut a, mut other) = (node(A, 1), node(NodeId(3), 2));
    say(&mut a, [0]);
    exchange(&mut a, &mut other);
    assert_eq!((a.session_count(), a.counters.refused, other.session_count()), (0, 1, 0));
}

fn long_message(length: usize) -> Vec<u8> {
    Vec::from_iter((0..length).map(|place| (place % 251) as u8))
}

#[test]
fn a_long_message_goes_in_pieces_that_fit_and_arrives_whole_or_not_at_all() {
    let (mut a, mut b) = connected();
    for length in [PIECE - 4, PIECE - 3, PIECE, 3 * PIECE, 100_000] {
        let message = long_message(length);
        say(&mut a, message.clone());
        let mut pieces = datagrams(&mut a);
        deliver(&mut b, pieces[1..].iter().rev());
        assert!(heard(&mut b).1.is_empty());
        deliver(&mut b, &pieces[..1]);
        for _ in 0..20 {
            deliver(&mut a, &datagrams(&mut b));
            let more = datagrams(&mut a);
            deliver(&mut b, more.iter().rev());
            pieces.extend(more);
        }
        assert!(pieces.iter().all(|piece| piece.len() <= MAX_DATAGRAM));
        assert!(heard(&mut b).1 == message, "{length}");
    }
}

/// Carries datagrams both ways for 10 ms, and loses this share of them. Says how many `a` sent.
fn lossy_step(a: &mut Links, b: &mut Links, loss: f64, random: &mut fastrand::Rng) -> usize {
    let (from_a, from_b) = (datagrams(a), datagrams(b));
    pass(Duration::from_millis(10), [a, b]);
    deliver(b, from_a.iter().filter(|_| random.f64() >= loss));
    deliver(a, from_b.iter().filter(|_| random.f64() >= loss));
    from_a.len()
}

#[test]
fn only_the_lost_pieces_of_a_long_message_are_sent_again_and_a_few_at_a_time() {
    for (seed, loss) in (0..10).flat_map(|seed| [0.0, 0.05, 0.3].map(|loss| (seed, loss))) {
        let ((mut a, mut b), mut random) = (connected(), fastrand::Rng::with_seed(seed));
        let (message, mut sent, mut told) = (long_message(500 * PIECE), Vec::new(), Vec::new());
        while told.is_empty() && sent.len() < 5_000 {
            // As a controller does, whose gateway goes on checking in.
            if sent.len() % 40 == 0 {
                say(&mut a, message.clone());
            }
            sent.push(lossy_step(&mut a, &mut b, loss, &mut random));
            told = heard(&mut b).1;
        }
        assert!(told == message, "it never came, at a loss of {loss}");
        let total: usize = sent.iter().sum();
        assert!(total as f64 * (1.0 - loss) < 600.0 && sent.iter().all(|&at_once| at_once <= 72), "{total}: {sent:?}");
    }
}

#[test]
fn a_few_stray_losses_do_not_slow_a_long_message_much() {
    let rounds = |seed| {
        let ((mut a, mut b), mut random) = (connected(), fastrand::Rng::with_seed(seed));
        say(&mut a, long_message(130 * PIECE));
        let mut rounds = 0;
        while heard(&mut b).1.is_empty() {
            rounds += usize::from(lossy_step(&mut a, &mut b, 0.03, &mut random) > 0);
        }
        rounds
    };
    let all: usize = (0..20).map(rounds).sum();
    assert!(all <= 20 * 8, "{all} round trips for 20");
}

#[test]
fn a_long_report_takes_no_more_round_trips_than_a_short_one() {
    let (mut a, mut b) = connected();
    a.send(B, Message::Reply(long_message(40 * PIECE)));
    deliver(&mut b, &datagrams(&mut a));
    assert!(matches!(b.poll_event(), Some(Event::Message(_, Message::Reply(_)))));
}

#[test]
fn a_long_report_gets_through_a_narrow_link_that_drops_the_end_of_every_burst() {
    let ((mut a, mut b), mut queue) = (connected(), std::collections::VecDeque::new());
    a.send(B, Message::Reply(long_message(20 * PIECE)));
    // A piece takes 75 ms at 128 kbit/s, and the queue holds half a second.
    let arrives = (0..40).any(|_| {
        queue.extend(datagrams(&mut a));
        queue.truncate(7);
        pass(Duration::from_millis(75), [&mut a, &mut b]);
        deliver(&mut b, &queue.pop_front());
        deliver(&mut a, &datagrams(&mut b));
        let has_arrived = matches!(b.poll_event(), Some(Event::Message(_, Message::Reply(_))));
        assert!(has_arrived || b.is_receiving_a_reply(A), "its host would ask again, or give it up");
        has_arrived
    });
    assert!(arrives && !b.is_receiving_a_reply(A));
}

#[test]
fn a_message_that_is_too_long_is_counted() {
    let (mut a, _) = connected();
    say(&mut a, vec![0; LONGEST_MESSAGE]);
    assert_eq!((datagrams(&mut a).len(), a.counters.oversized), (0, 1));
}

fn note(words: impl IntoIterator<Item = i64>) -> Message {
    let (channel, mut frame) = (Channel { tree: TreeName(1), child: 1 }, Frame::empty(1, Instant(0)));
    frame.rows.push(words);
    Message::Note(Note::new(channel, Header::Down(Down::default()), Some(Dated { age_ms: 0, frame: frame.into() })))
}

fn expect(links: &mut Links, edges: usize, words: usize) {
    let mut expected = Expected::default();
    (0..edges).for_each(|_| expected.add_edge(words));
    links.expect(&[(A, expected)].into());
}

fn count_events(links: &mut Links) -> usize {
    std::iter::from_fn(|| links.poll_event()).count()
}

#[test]
fn a_long_note_that_is_repaired_is_dated_from_when_it_was_made() {
    let (mut a, mut b) = connected();
    a.send(B, note((0..600).map(|at: i64| (at * at).wrapping_mul(0x5851_f42d_4c95_7f2d))));
    let (pieces, made) = (datagrams(&mut a), b.now);
    deliver(&mut b, &pieces[..1]);
    pass(b.next_timer() - made, [&mut a, &mut b]);
    deliver(&mut a, &datagrams(&mut b));
    let repairs = datagrams(&mut a);
    assert_eq!(repairs.len(), pieces.len() - 1);

    // The receiver may even have dropped the piece that it had, so that it has only later ones to go by.
    b.connection_mut(A).unwrap().incoming = Incoming::default();
    deliver(&mut b, &repairs);
    pass(b.timeout(A), [&mut a, &mut b]);
    exchange(&mut a, &mut b);
    let Some(Event::Message(sender, _)) = b.poll_event() else { panic!("not heard") };
    assert!(sender.sent <= made);
}

#[test]
fn a_peer_that_asks_for_pieces_again_and_again_gets_only_a_few_copies() {
    let (mut a, mut b) = connected();
    say(&mut a, long_message(10 * PIECE));
    deliver(&mut b, &datagrams(&mut a)[..1]);
    let (now, incoming) = (b.next_timer(), &mut b.connection_mut(A).unwrap().incoming);
    let lacking = incoming.asks(now, Duration::ZERO).next().unwrap();
    let answers = (0..1_000).map(|_| {
        pass(Duration::from_millis(10), [&mut a, &mut b]);
        b.send(A, Message::Lacking(lacking.clone()));
        deliver(&mut a, &datagrams(&mut b));
        datagrams(&mut a).len()
    });
    assert!((1..50).contains(&answers.sum::<usize>()));
}

#[test]
fn a_frame_that_is_larger_than_the_plan_allows_is_dropped_and_a_vast_one_is_not_even_unpacked() {
    for (allowed, words, is_heard) in
        [(5, 5, true), (5, 5_000, false), (5_000, 5_000, true), (usize::MAX, Rows::MOST_WORDS + 1, false)]
    {
        let (mut a, mut b) = connected();
        expect(&mut b, 1, allowed);
        a.send(B, note(std::iter::repeat_n(0, words)));
        exchange(&mut a, &mut b);
        assert_eq!((count_events(&mut b), b.counters.malformed > 0), (is_heard.into(), words > Rows::MOST_WORDS));
    }
}

/// How many of them `b` hears in ten seconds, if `a` sends so many every 10 ms.
fn heard_of_a_flood(a: &mut Links, b: &mut Links, message: &Message, at_once: usize) -> usize {
    let step = |_| {
        (0..at_once).for_each(|_| a.send(B, message.clone()));
        lossy_step(a, b, 0.0, &mut fastrand::Rng::with_seed(0));
        count_events(b)
    };
    (0..1_000).map(step).sum()
}

#[test]
fn each_ration_is_given_in_full_and_little_more() {
    // Of so many a second for a minute, each in a datagram of its own.
    let is_each_heard = |message: &Message, per_s: u32| {
        let (mut a, mut b) = connected();
        (0..60 * per_s).all(|_| {
            pass(Duration::from_secs(1) / per_s, [&mut a, &mut b]);
            a.send(B, message.clone());
            exchange(&mut a, &mut b);
            count_events(&mut b) == 1
        })
    };
    for (message, under, over) in [(Message::Question(Vec::new()), 40, 42), (Message::Reply(Vec::new()), 1_700, 1_900)]
    {
        assert_eq!([under, over].map(|per_s| is_each_heard(&message, per_s)), [true, false], "{under}");
    }
}

#[test]
fn a_peer_is_heard_only_as_often_as_its_edges_need() {
    let (mut a, mut b) = connected();
    assert!(heard_of_a_flood(&mut a, &mut b, &note([1]), 500) < 200_000);
    expect(&mut b, 500, 1);
    assert!(heard_of_a_flood(&mut a, &mut b, &note([1]), 500) > 499_000);
}

#[test]
fn a_peer_that_asks_too_much_gains_nothing_by_restarting_and_is_still_heard_on_its_edges() {
    let ((mut a, mut b), question) = (connected(), Message::Question(Vec::new()));
    assert!((400..500).contains(&heard_of_a_flood(&mut a, &mut b, &question, 20)));
    assert_eq!(heard_of_a_flood(&mut a, &mut b, &note([1]), 1), 1_000);
    let restart = |boot| {
        let mut a = node(A, boot);
        for _ in 0..2 {
            (0..100).for_each(|_| a.send(B, question.clone()));
            exchange(&mut a, &mut b);
        }
        count_events(&mut b)
    };
    assert!((10..100).map(restart).sum::<usize>() < 100);
}

#[test]
fn a_message_that_was_held_up_is_dated_from_before_it_was_sent() {
    let (mut a, mut b) = connected();
    pass(Duration::from_secs(1), [&mut a, &mut b]);
    say(&mut a, [1]);
    let (held, sent) = (datagrams(&mut a), b.now);
    pass(Duration::from_secs(5), [&mut a, &mut b]);
    deliver(&mut b, &held);
    let Some(Event::Message(sender, _)) = b.poll_event() else { panic!("not heard") };
    assert!(sender.sent <= sent && sent - sender.sent < Duration::from_millis(5));
}

#[test]
fn a_round_trip_that_was_held_up_is_soon_forgotten_and_a_link_that_has_slowed_is_waited_for() {
    let (quick, slow) = (Duration::from_millis(50), Duration::from_millis(300));
    let after = |round_trips: &[Duration]| {
        let (mut a, mut b) = connected();
        for &round_trip in round_trips {
            a.send(B, Message::Ping);
            let ping = datagrams(&mut a);
            pass(round_trip / 2, [&mut a, &mut b]);
            deliver(&mut b, &ping);
            let pong = datagrams(&mut b);
            pass(round_trip / 2, [&mut a, &mut b]);
            deliver(&mut a, &pong);
        }
        a
    };
    assert!(after(&[&[slow; 6][..], &[quick; 4]].concat()).round_trip(B) < quick * 2);
    assert!(after(&[&[quick; 6][..], &[slow * 100]].concat()).round_trip(B) < quick * 2);
    assert!(after(&[&[quick; 6][..], &[slow; 20]].concat()).timeout(B) > slow);
}

#[test]
fn a_revoked_node_is_shut_out_at_any_point_in_a_handshake_and_after_its_restart() {
    for (steps, revoker_calls) in (0..5).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut a, mut b) = (node(A, 1), node(B, 2));
        say(if revoker_calls { &mut b } else { &mut a }, [0]);
        for _ in 0..steps {
            let (from_a, from_b) = (datagrams(&mut a), datagrams(&mut b));
            deliver(&mut b, &from_a);
            deliver(&mut a, &from_b);
        }
        heard(&mut b);
        b.revoke(A);
        for mut a in [a, node(A, 3)] {
            for _ in 0..3 {
                pass(Duration::from_secs(3), [&mut a, &mut b]);
                say(&mut a, [1]);
                say(&mut b, [2]);
                exchange(&mut a, &mut b);
            }
            assert_eq!((heard(&mut a).1, heard(&mut b), b.session_count()), (vec![], (0, vec![]), 0));
        }
    }
}

#[test]
fn a_flood_of_calls_costs_a_bounded_amount_and_disturbs_no_session() {
    let (mut a, mut b) = connected();
    for boot in 10..2_000 {
        let mut stranger = node(A, boot);
        say(&mut stranger, [0]);
        deliver(&mut b, &datagrams(&mut stranger));
    }
    let (challenges, welcomes): (Vec<_>, Vec<_>) = datagrams(&mut b).into_iter().partition(|it| it[0] == CHALLENGE);
    assert!(welcomes.len() < 500 && b.counters.deferred > 1_000);
    assert!(challenges.len() as u64 <= b.counters.deferred && challenges.iter().all(|it| it.len() <= 20));
    assert_they_talk(&mut a, &mut b, [0, 0]);
}

/// Twenty calls that are no good, each from the next address. Their sender may return the tokens that it is sent.
fn crowd(b: &mut Links, addresses: &mut impl Iterator<Item = u32>, returns_tokens: bool) {
    for number in addresses.take(20) {
        let origin = (Ipv4Addr::from_bits(0x0a00_0000 + number), 1).into();
        b.handle_datagram(origin, &[&[HELLO][..], &[0xff; 40]].concat());
        for challenge in datagrams(b).into_iter().filter(|_| returns_tokens) {
            b.handle_datagram(origin, &[&[PROVEN_HELLO], &challenge[1..12], &[0xff; 37]].concat());
        }
    }
}

#[test]
fn a_flood_of_calls_keeps_no_new_session_out() {
    for (count, returns_tokens) in [(1, false), (100_000, false), (1, true), (200, true)] {
        let (mut a, mut b, mut addresses) = (node(A, 1), node(B, 2), (0..count).cycle());
        for _ in 0..2_000 {
            pass(Duration::from_millis(1), [&mut a, &mut b]);
            crowd(&mut b, &mut addresses, returns_tokens);
        }
        assert!(b.counters.refused < 2 * 1_250 + 330, "{} were worked on", b.counters.refused);
        say(&mut a, [0]);
        exchange(&mut a, &mut b);
        assert_they_talk(&mut a, &mut b, [1, 1]);
    }
}

#[test]
fn a_token_is_good_only_from_its_address_and_a_call_answers_only_one_challenge_that_quotes_it() {
    let (mut a, mut b) = (node(A, 1), node(B, 2));
    (0..20).for_each(|_| crowd(&mut b, &mut (0..), false));
    say(&mut a, [0]);
    deliver(&mut b, &datagrams(&mut a));
    let challenge = datagrams(&mut b).remove(0);
    deliver(&mut a, [&[&challenge[..12], &[0xff; 8]].concat()]);
    assert!(datagrams(&mut a).is_empty());
    deliver(&mut a, [&challenge, &challenge]);
    let [proven] = &datagrams(&mut a)[..] else { panic!("it should call once") };
    b.handle_datagram(([10, 0, 0, 1], 1).into(), proven);
    deliver(&mut b, [proven]);
    assert_eq!(Vec::from_iter(datagrams(&mut b).iter().map(|it| it[0])), [CHALLENGE, WELCOME]);
}

#[test]
fn replies_follow_a_peer_to_its_new_address_but_not_a_replay() {
    let (mut a, mut b) = connected();
    say(&mut a, [1]);
    let moved = datagrams(&mut a).remove(0);
    [2, 3].into_iter().for_each(|port| b.handle_datagram(address(port), &moved));
    say(&mut b, [2]);
    b.flush();
    assert_eq!(b.poll_datagram().unwrap().to, Route::Origin(address(2)));
}

#[test]
fn only_a_session_that_is_kept_warm_outlasts_a_long_silence() {
    for is_warm in [false, true] {
        let (mut a, mut b) = connected();
        a.keep_warm(&is_warm.then_some(B).into_iter().collect());
        for _ in 0..2 * FORGET.as_secs() {
            pass(Duration::from_secs(1), [&mut a, &mut b]);
            a.upkeep();
            b.upkeep();
            exchange(&mut a, &mut b);
        }
        assert_eq!([a.session_count(), b.session_count()], [usize::from(is_warm); 2]);
        assert_eq!(a.counters.dials, 1);
    }
}

/// How old a message looks when it is delivered `delay` after it was sent.
fn apparent_age(from: &mut Links, to: &mut Links, delay: Duration) -> Option<Duration> {
    heard(to);
    say(from, [1]);
    let held = datagrams(from);
    pass(delay, [from, to]);
    deliver(to, &held);
    std::iter::from_fn(|| to.poll_event())
        .find_map(|event| if let Event::Message(sender, _) = event { Some(sender.sent) } else { None })
        .map(|sent| to.now - sent)
}

#[track_caller]
fn assert_ages_are_true(a: &mut Links, b: &mut Links) {
    let delay = Duration::from_millis(500);
    for age in [apparent_age(a, b, delay), apparent_age(b, a, delay)] {
        assert!(age.is_some_and(|age| (delay..delay + delay / 50).contains(&age)), "it looks {age:?} old");
    }
}

fn chat(a: &mut Links, b: &mut Links) {
    for _ in 0..3 {
        say(a, []);
        exchange(a, b);
        say(b, []);
        exchange(a, b);
    }
}

#[test]
fn ages_are_true_again_a_lease_after_one_clock_has_lost_any_time() {
    for lost in [Duration::from_millis(30), Duration::from_millis(200), DAY, DAY * 30, DAY * 49, DAY * 50] {
        let (mut a, mut b) = connected();
        a.set_time(a.now + lost, Instant::NEVER);
        chat(&mut a, &mut b);
        pass(PATIENCE, [&mut a, &mut b]);
        chat(&mut a, &mut b);
        assert_ages_are_true(&mut a, &mut b);
    }
}

/// What it held when its clock stopped is older than it thinks, by just that much.
#[test]
fn all_that_a_node_held_looks_older_by_the_time_that_its_clock_has_lost() {
    for lost in [Duration::from_millis(30), Duration::from_millis(200), DAY] {
        // If it speaks first, it may never be sent a datagram that is dated in its future.
        for speaks_first in [false, true] {
            let (mut a, mut b) = connected();
            pass(TICK, [&mut a, &mut b]);
            let taken = b.now - Duration::from_millis(1);
            a.set_time(a.now + lost, Instant::NEVER);
            if speaks_first {
                chat(&mut b, &mut a)
            } else {
                chat(&mut a, &mut b)
            }
            let step = (PATIENCE - Duration::from_millis(10)) / 10;
            for passed in (1..=10).map(|turn| turn * step) {
                pass(step, [&mut a, &mut b]);
                chat(&mut a, &mut b);
                let age = b.age_for(A, taken).unwrap() + apparent_age(&mut b, &mut a, Duration::ZERO).unwrap();
                assert!(age >= lost + passed, "it looks {age:?} old");
            }
        }
    }
}

#[test]
fn an_idle_peer_is_put_right_as_soon_as_another_shows_that_our_clock_has_lost_time() {
    let (mut a, mut b) = connected();
    let mut witness = node(NodeId(77), 7);
    witness.introduce(B);
    witness.send(B, Message::Ping);
    exchange(&mut witness, &mut b);
    pass(TICK, [&mut a, &mut b]);
    a.set_time(a.now + TICK * 2, Instant::NEVER);
    witness.set_time(a.now, Instant::NEVER);
    witness.send(B, Message::Ping);
    deliver(&mut b, &datagrams(&mut witness));
    exchange(&mut b, &mut a);
    assert!(apparent_age(&mut a, &mut b, TICK * 3).is_some_and(|age| age >= TICK * 3));
}

#[test]
fn nothing_can_be_dated_for_a_peer_that_was_met_since() {
    let (mut a, mut b) = connected();
    pass(TICK, [&mut a, &mut b]);
    assert_eq!([TICK, TICK * 2].map(|age| a.age_for(B, a.now - age)), [Some(TICK), None]);
}

#[test]
fn a_call_that_is_answered_after_a_month_makes_a_sound_session() {
    let (mut a, mut b) = (node(A, 1), node(B, 2));
    say(&mut a, []);
    datagrams(&mut a);
    pass(DAY * 30, [&mut a, &mut b]);
    say(&mut a, []);
    exchange(&mut a, &mut b);
    assert_ages_are_true(&mut a, &mut b);
}

#[test]
fn a_datagram_that_is_held_until_its_stamp_wraps_is_not_taken() {
    let (mut a, mut b) = connected();
    say(&mut a, [7]);
    let held = datagrams(&mut a);
    // A forged reset moves the two to another session, so that the held one's counter stays new.
    let reset = [&[RESET][..], &held[0][1..4]].concat();
    deliver(&mut a, [&reset]);
    exchange(&mut a, &mut b);
    pass(Duration::from_millis((1 << 32) + 50), [&mut a, &mut b]);
    deliver(&mut b, &held);
    assert!(heard(&mut b).1.is_empty());
}

#[test]
fn keys_are_changed_before_they_expire_and_no_message_is_lost() {
    let (mut a, mut b) = connected();
    for _ in 0..50 {
        pass(LONGEST_SESSION / 10, [&mut a, &mut b]);
        assert_they_talk(&mut a, &mut b, [0, 0]);
    }
}

#[test]
fn a_peer_that_has_moved_is_found_at_its_contact() {
    let (mut a, _) = connected();
    let mut b = node(B, 3);
    for _ in 0..2 * TRY_CONTACT_EVERY {
        say(&mut a, []);
        a.flush();
        while let Some(Datagram { to, bytes }) = a.poll_datagram() {
            if to != Route::Origin(address(1)) {
                b.handle_datagram(address(1), &bytes);
            }
        }
        datagrams(&mut b).iter().for_each(|bytes| a.handle_datagram(address(2), bytes));
    }
    assert_eq!(a.connection(B).map(|it| (it.boot(), it.origin)), Some((3, address(2))));
}

#[test]
fn a_new_address_is_called_at_once_and_a_stranger_at_the_old_one_does_not_end_the_call() {
    let (mut a, _) = connected();
    let (mut b, mut stranger) = (node(B, 3), node(NodeId(3), 4));
    a.note_move(B);
    let hello = datagrams(&mut a);
    for callee in [&mut stranger, &mut b] {
        deliver(callee, &hello);
        deliver(&mut a, &datagrams(callee));
    }
    assert_eq!(a.connection(B).unwrap().boot(), 3);
}

#[test]
fn a_flood_of_forged_answers_costs_a_bounded_amount_and_holds_up_no_other_call() {
    let (mut a, mut other) = (node(A, 1), node(NodeId(3), 2));
    say(&mut a, []);
    let forged = [&[WELCOME][..], &datagrams(&mut a)[0][1..4], &[0xff; 99]].concat();
    deliver(&mut a, std::iter::repeat_n(&forged, 6_000));
    assert!(a.counters.refused < 100, "{} were worked on", a.counters.refused);
    a.introduce(NodeId(3));
    a.send(NodeId(3), Message::Ping);
    exchange(&mut a, &mut other);
    assert_eq!(a.session_count(), 1);
}

/// The host's clock has stood still too, so by that alone ours has lost only 600 ms of its second.
#[test]
fn a_datagram_that_is_held_up_looks_no_younger_once_two_other_peers_have_shown_a_loss_of_time() {
    let at = |millis: i64| Instant(millis * 1_000);
    // The second comes just after a start, when every session is new. The third is shorter than a tick.
    for (pause, lost) in [(5_000, 400), (1_000, 400), (5_000, 140)] {
        let (mut us, mut peers) = (node(A, 1), [2, 3, 4].map(|id| node(NodeId(id), id)));
        // Our clock loses time, and the first peer is not heard afterwards.
        for (ours, gain, heard) in [(0, 0, 0..3), (pause, lost, 1..3)] {
            us.set_time(at(ours), Instant::NEVER);
            peers.iter_mut().for_each(|peer| peer.set_time(at(ours + gain), Instant::NEVER));
            for peer in &mut peers[heard] {
                peer.send(A, Message::Ping);
                exchange(peer, &mut us);
            }
        }
        datagrams(&mut us);
        while us.poll_event().is_some() {}
        say(&mut peers[0], [1]);
        let held = datagrams(&mut peers[0]);
        us.set_time(at(pause + 900), Instant::NEVER);
        deliver(&mut us, &held);
        let sent = |event| if let Event::Message(sender, _) = event { Some(sender.sent) } else { None };
        let sent = std::iter::from_fn(|| us.poll_event()).find_map(sent).unwrap();
        assert!((at(pause - 50)..=at(pause)).contains(&sent), "{sent:?}");
    }
}

#[test]
fn time_that_two_peers_show_to_be_lost_counts_for_every_host_and_what_one_shows_does_not() {
    let second = |millis: i64| Instant(millis * 1_000);
    for (gains, expected) in [([600, 1_000, 1_000], 1_000), ([0, 0, 1_000], 0)] {
        let (mut us, mut peers) = (node(A, 1), [2, 3, 4].map(|id| node(NodeId(id), id)));
        for (ours, gains) in [(0, [0; 3]), (5_000, gains)] {
            us.set_time(second(ours), Instant::NEVER);
            for (peer, gain) in peers.iter_mut().zip(gains) {
                peer.set_time(second(ours + gain), Instant::NEVER);
                peer.send(A, Message::Ping);
                exchange(peer, &mut us);
            }
        }
        let added = us.age_for(B, second(4_900)).unwrap().as_millis() - 100;
        assert!((expected..expected + 20).contains(&added), "{added} ms");
    }
}

/// What a datagram has besides its tag and its message.
fn overhead(from: &mut Links) -> usize {
    from.send(B, Message::Pong);
    datagrams(from)[0].len() - TAG_BYTES - encode(&Message::Pong).len()
}

#[test]
fn a_header_is_short_only_while_the_peer_is_being_heard() {
    let (mut a, mut b) = connected();
    assert_they_talk(&mut a, &mut b, [0, 0]);
    assert_eq!(overhead(&mut a), 8);
    pass(IN_STEP, [&mut a, &mut b]);
    assert_eq!(overhead(&mut a), 17);
}

#[test]
fn a_short_datagram_that_is_held_until_its_stamp_wraps_is_not_taken() {
    for held_ms in [33_000, 65_536, 65_600, 2 * 65_536] {
        let (mut a, mut b) = connected();
        assert_they_talk(&mut a, &mut b, [0, 0]);
        say(&mut a, [7]);
        let held = datagrams(&mut a);
        pass(Duration::from_millis(held_ms), [&mut a, &mut b]);
        deliver(&mut b, &held);
        assert_they_talk(&mut a, &mut b, [0, 0]);
    }
}

#[test]
fn a_peer_that_has_missed_more_datagrams_than_a_short_counter_tells_is_reached_again() {
    for missed in [700, 1_024, 5_000] {
        let (mut a, mut b) = connected();
        assert_they_talk(&mut a, &mut b, [0, 0]);
        assert!((0..missed).all(|_| overhead(&mut a) == 8));
        a.send(B, Message::Pong);
        exchange(&mut a, &mut b);
        assert_they_talk(&mut a, &mut b, [0, 0]);
    }
}

#[test]
fn an_answer_to_the_frame_of_a_last_start_names_no_frame_of_this_one() {
    let (mut a, mut b) = connected();
    let last = crate::Remote { controller: B, boot: b.boot() + 1, number: 7 }.name();
    let frame = Frame { answers: [b.name_of(7), last, 0][..].into(), ..Frame::empty(1, Instant(0)) };
    let (channel, dated) = (Channel { tree: TreeName(1), child: 1 }, Dated { age_ms: 0, frame: frame.into() });
    a.send(B, Message::Note(Note::new(channel, Header::Down(Down::default()), Some(dated))));
    deliver(&mut b, &datagrams(&mut a));
    let Some(Event::Message(_, Message::Note(note))) = b.poll_event() else { panic!("no note came") };
    assert_eq!(note.frame.unwrap().frame.answers[..], [b.name_of(7), last, 0]);
    assert!((0..1_000_000).all(|id| b.name_of(id) != last));
}

/// Whether a call is answered amid bad ones from so many addresses.
fn is_answered_amid_a_flood_from(addresses: u32) -> bool {
    let (mut a, mut b) = (node(A, 1), node(B, 2));
    say(&mut a, [0]);
    let call = datagrams(&mut a).remove(0);
    for _ in 0..3 {
        pass(Duration::from_millis(100), [&mut a, &mut b]);
        for sender in 0..3_000 {
            b.handle_datagram((std::net::Ipv4Addr::from(1 + sender % addresses), 9).into(), &call[..call.len() - 1]);
        }
    }
    assert!(b.counters.refused > 0 && datagrams(&mut b).iter().all(|it| it[0] == CHALLENGE));
    deliver(&mut b, &[call]);
    exchange(&mut a, &mut b);
    b.session_count() == 1
}

#[test]
fn a_flood_of_calls_from_a_few_addresses_keeps_no_other_caller_out() {
    assert!(is_answered_amid_a_flood_from(100));
}

#[test]
fn a_flood_of_calls_from_forged_addresses_keeps_no_caller_out() {
    assert!(is_answered_amid_a_flood_from(3_000), "it is kept out");
}

#[test]
fn a_node_that_has_just_started_on_slow_links_keeps_its_second_copies_in_a_queue() {
    use crate::edge::{Post, Queue};
    let queue_on_links_of = |millis| {
        let mut links = Links::new(Instant(0), NodeId(9), 1, Box::new(Unsecured { me: NodeId(9), is_gateway: true }));
        let quickest = Duration::from_millis(millis);
        for turn in 0..10 {
            let took = quickest + Duration::from_millis(600 * turn.min(1));
            let sample = clock::Sample { took, mean: took, timeout: took, late: took, quickest };
            links.load.note_round_trip(Instant(0), NodeId(turn % 2), false, sample);
        }
        links.queue()
    };
    assert_eq!([50, 250].map(queue_on_links_of), [Queue::Long, Queue::Short]);
}

/// `a` is a calm gateway and `b` its standby, for ten minutes. The datagrams of `a` for which `is_lost` says so are lost. Gives the
/// bytes a second on the link, with IP and UDP, and the longest that each went without hearing the other.
fn keeping_in_touch(keepalive: Duration, mut is_lost: impl FnMut() -> bool) -> (f64, [Duration; 2]) {
    let (mut a, mut b) = (node(A, 1), node(B, 2));
    say(&mut a, [1]);
    exchange(&mut a, &mut b);
    let (terms, mut bytes, mut silences) =
        (InTouch { keepalive, unheard: LONGEST_UNHEARD, is_in_doubt: false }, 0, [Duration::ZERO; 2]);
    a.send(B, terms.message());
    exchange(&mut a, &mut b);
    for now in (1..6_000).map(|tenths| Instant(tenths * 100_000)) {
        [&mut a, &mut b].into_iter().for_each(|end| end.set_time(now, now));
        if now.0 % 500_000 == 0 {
            b.upkeep();
        }
        silences = [silences[0].max(now - a.heard(B).unwrap()), silences[1].max(now - b.heard(A).unwrap())];
        a.keep_in_touch(B, terms);
        while let Some(event) = a.poll_event() {
            if matches!(event, Event::Message(_, Message::Wanted(_))) {
                a.send(B, terms.message());
            }
        }
        let (from_a, from_b) = (datagrams(&mut a), datagrams(&mut b));
        bytes += from_a.iter().chain(&from_b).map(|datagram| datagram.len() + 28).sum::<usize>();
        deliver(&mut b, from_a.iter().filter(|_| !is_lost()));
        deliver(&mut a, &from_b);
    }
    (bytes as f64 / 600.0, silences)
}

#[test]
fn a_standby_costs_a_gateway_under_three_bytes_a_second_and_one_with_no_nat() {
    let (cost, [unheard, silent]) = keeping_in_touch(KEEPALIVE, || false);
    assert!(cost < 2.7 && silent < KEEPALIVE + TICK && unheard < LONGEST_UNHEARD + KEEPALIVE, "{cost} B/s");
    let (cost, silences) = keeping_in_touch(Duration::ZERO, || false);
    assert!(cost < 1.1 && silences.iter().all(|&it| it < LONGEST_UNHEARD + TICK * 2), "{cost} B/s, {silences:?}");
}

#[test]
fn a_lost_keepalive_is_made_good_before_a_nat_forgets_though_the_next_try_is_lost_too() {
    let mut losses = [true, true, false].into_iter().cycle();
    let (_, [_, silent]) = keeping_in_touch(KEEPALIVE, || losses.next().unwrap());
    assert!(silent < Duration::from_secs(30), "{silent:?}");
}

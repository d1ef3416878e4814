//! What is made of round trips that are slow.

use super::*;

const OURS: u64 = 1;
const THEIRS: u64 = 2;
const NOW: Instant = Instant(10_000_000);
const QUICK: Duration = Duration::from_millis(50);
const SLOW: Duration = Duration::from_millis(300);

fn peer() -> ControllerId {
    ControllerId::of("peer")
}

/// After one message for each round trip, made from the time at which that began.
fn after(round_trips: &[Duration], message: fn(Stamp) -> Message) -> Peers {
    let mut peers = Peers::new(ControllerId::of("me"), OURS);
    peers.hear_greeting(NOW, peer(), &Greeting { boot: THEIRS, clock: 0, knows: Some(OURS) });
    round_trips.iter().for_each(|&round_trip| hear(&mut peers, message(Stamp::of(NOW - round_trip))));
    peers
}

fn hear(peers: &mut Peers, message: Message) {
    peers.unpack(NOW, peer(), &wire::encode(&message), &mut Vec::new()).unwrap();
}

#[test]
fn links_have_slowed_after_two_slow_round_trips_unless_such_spells_keep_ending() {
    assert!(after(&[QUICK, QUICK, SLOW, SLOW], Message::Pong).have_slowed());
    let held_back = [SLOW, QUICK].repeat(6);
    assert!(!after(&[&held_back[..], &[SLOW; 3]].concat(), Message::Pong).have_slowed());
    assert!(after(&[&held_back[..], &[SLOW; 6]].concat(), Message::Pong).have_slowed());
}

#[test]
fn a_first_round_trip_that_was_held_up_is_soon_forgotten() {
    let clock = |sent| Message::Clock(0, sent);
    assert_eq!(after(&[SLOW, QUICK, SLOW], clock).round_trip(peer()), QUICK);

    let mut idle = after(&[SLOW; 6], clock);
    (0..4).for_each(|_| hear(&mut idle, Message::Pong(Stamp::of(NOW - QUICK))));
    assert!(idle.round_trip(peer()) < QUICK * 2);
}

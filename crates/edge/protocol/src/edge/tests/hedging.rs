//! Whom an edge asks, how loudly, and how much it may send.

use super::*;
use crate::timing::{LAST_CALL, REPEAT, RETRY, TICK};

const MINUTE: Duration = Duration::from_secs(60);

fn ticks(time: Duration) -> u32 {
    time.div_duration_f64(TICK) as u32
}

#[test]
fn a_calm_edge_quietly_renews_with_its_first_host_alone_and_is_never_stale() {
    let (mut rig, mut sent) = (Rig::settled(), Vec::new());
    for _ in 0..MINUTE.as_millis() {
        sent.extend(rig.run(ms(1)));
        assert!(rig.edge.fresh(rig.out.now).is_some());
    }
    assert!(sent.iter().all(|sent| sent.rank == 0 && !sent.twice));
    assert!(packets(&sent) <= 2 * MINUTE.div_duration_f64(LEASE) as u32, "{}", packets(&sent));
}

#[test]
fn news_goes_at_once_and_twice_and_no_more_once_it_is_acknowledged() {
    let mut rig = Rig::settled();
    let [Sent { rank: 0, twice: true, note, .. }] = &rig.offer_news()[..] else { panic!("not one loud note") };
    assert!(note.flags.contains(Flags::ASK) && note.frame.is_some());
    assert!(rig.run(REPEAT * 4).is_empty());
}

#[test]
fn news_that_is_lost_is_sent_again_with_its_frame_and_an_echoed_frame_is_not() {
    let mut rig = Rig::settled();
    rig.offer_news();
    rig.asks.clear();
    let again = rig.run(REPEAT.max(TIMEOUT) + ms(1));
    assert!(again.iter().any(|sent| sent.rank == 0 && sent.note.frame.is_some()));
    rig.run(TICK);
    let later = rig.run(LEASE);
    assert!(later.iter().any(|sent| sent.rank == 0));
    assert!(later.iter().all(|sent| sent.rank > 0 || sent.note.frame.is_none()));
}

#[test]
fn each_round_trip_of_silence_widens_the_reach_and_the_best_host_that_lives_is_all_that_stays_wanted() {
    for living in 1..HOSTS {
        let mut rig = Rig::settled();
        rig.alive[..living].fill(false);
        rig.offer_news();
        assert!(wanted(&rig.run(TIMEOUT - ms(1))).iter().all(|&rank| rank == 0), "it did not wait");
        rig.run_until(TIMEOUT * living as u32, |rig| rig.asks.iter().any(|ask| ask.rank == living));
        rig.run_until(ROUND_TRIP + ms(1), |rig| rig.believed() == living);
        rig.run(AWAKE);
        assert_eq!(wanted(&rig.run(LEASE * 2)), Vec::from_iter(0..=living));
        assert!(!rig.edge.is_vain());
    }
}

#[test]
fn a_calm_edge_fails_over_before_its_frame_is_stale() {
    for living in 1..HOSTS {
        let mut rig = Rig::settled();
        rig.alive[..living].fill(false);
        for _ in 0..(LEASE * 3).as_millis() {
            rig.run(ms(1));
            assert!(rig.edge.fresh(rig.out.now).is_some(), "with {living} dead");
        }
    }
}

#[test]
fn a_host_that_returns_narrows_the_reach_and_its_standby_is_left_to_sleep() {
    let mut rig = Rig::settled();
    rig.alive[0] = false;
    rig.run(LEASE * 2);
    rig.alive[0] = true;
    rig.run_until(LEASE * 2, |rig| rig.believed() == 0);
    assert!(wanted(&rig.run(AWAKE * 2)).iter().all(|&rank| rank == 0));
    assert!(rig.run(LEASE * 2).iter().all(|sent| sent.rank == 0));
}

#[test]
fn a_stream_of_news_does_not_hide_a_dead_host() {
    let mut rig = Rig::settled();
    rig.alive[0] = false;
    let before = rig.out.sent.len();
    for _ in 0..3 {
        rig.offer_news();
        rig.run(TIMEOUT / 2);
    }
    assert!(wanted(&rig.out.sent[before..]).contains(&1));
}

#[test]
fn a_host_that_is_heard_but_cannot_hear_is_failed_over_from() {
    let mut rig = Rig::settled();
    rig.alive[0] = false;
    rig.offer_news();
    for _ in 0..4 {
        rig.run(TIMEOUT / 2);
        rig.say(0, None);
    }
    assert_eq!(rig.believed(), 1);
}

#[test]
fn a_stale_or_partial_reply_is_no_reason_to_hedge() {
    for replies in [(LEASE, 0), (Duration::ZERO, 9)] {
        let mut rig = Rig { replies, ..Rig::settled() };
        let sent = rig.run(MINUTE);
        assert_eq!(wanted(&sent), [0]);
        assert!(packets(&sent) <= ticks(MINUTE) + 1);
    }
}

#[test]
fn a_first_host_that_is_stuck_has_its_standby_asked_too_until_it_is_free() {
    let mut rig = Rig::settled();
    rig.stuck[0] = true;
    rig.say(0, None);
    assert_eq!(wanted(&rig.run(LEASE * 3)), [0, 1]);
    rig.stuck[0] = false;
    rig.run(LEASE);
    assert_eq!(wanted(&rig.run(LEASE * 3)), [0]);
}

#[test]
fn an_overloaded_node_blames_nobody_until_it_has_caught_up() {
    let mut rig = Rig::settled();
    (rig.alive, rig.out.is_overloaded) = ([false; HOSTS], true);
    rig.offer_news();
    assert!(wanted(&rig.run(LEASE * 3)) == [0] && !rig.edge.is_vain());
    rig.out.is_overloaded = false;
    rig.run_until(TIMEOUT * 2 * HOSTS as u32, |rig| rig.edge.is_vain());
}

#[test]
fn a_neighbour_that_is_given_up_costs_little_and_is_found_again() {
    let mut rig = Rig::settled();
    rig.alive = [false; HOSTS];
    rig.run(LEASE * 3);
    assert!(rig.edge.is_vain() && rig.edge.fresh(rig.out.now).is_none());
    assert!(packets(&rig.run(MINUTE)) <= HOSTS as u32 * (MINUTE.div_duration_f64(RETRY) as u32 + 1));
    rig.alive[HOSTS - 1] = true;
    rig.run_until(RETRY + ROUND_TRIP + ms(1), |rig| !rig.edge.is_vain() && rig.edge.fresh(rig.out.now).is_some());
}

#[test]
fn endless_news_costs_each_host_a_few_packets_a_tick_whoever_is_dead_and_the_last_of_it_arrives() {
    for dead in 0..=HOSTS {
        let mut rig = Rig::settled();
        rig.alive[..dead].fill(false);
        let before = rig.out.sent.len();
        for _ in 0..MINUTE.as_millis() / 5 {
            rig.offer_news();
            rig.run(ms(5));
        }
        for rank in 0..HOSTS {
            let to_it = Vec::from_iter(rig.out.sent[before..].iter().filter(|sent| sent.rank == rank).cloned());
            assert!(packets(&to_it) <= 3 * ticks(MINUTE), "{} with {dead} dead", packets(&to_it));
        }
        rig.run(TICK);
        assert!(rig.edge.has_sent_offer());
    }
}

#[test]
fn every_ask_is_answered_at_once_and_a_stranger_is_not_heard() {
    let mut rig = Rig::settled();
    let ask = Note { flags: Flags::ASK, ..rig.note(2, None) };
    for (rank, replies) in [(2, 1), (2, 1), (HOSTS, 0)] {
        let before = rig.out.sent.len();
        assert_eq!(rig.deliver(rank, 1, ask.clone()), rank < HOSTS);
        let sent = &rig.out.sent[before..];
        assert_eq!((sent.len(), wanted(sent)), (replies, Vec::new()));
        assert!(sent.iter().all(|sent| (sent.rank, sent.note.echo) == (2, ask.number)));
    }
}

#[test]
fn an_edge_is_wanted_until_the_host_says_otherwise_or_falls_silent() {
    let mut rig = Rig::new();
    for flags in [Flags::WANT, Flags::empty(), Flags::WANT] {
        let note = Note { flags, ..rig.note(1, None) };
        rig.deliver(1, 1, note);
        assert_eq!(rig.out.now < rig.edge.wanted_until(), flags == Flags::WANT);
    }
    assert_eq!(rig.edge.wanted_until(), rig.out.now + AWAKE);
}

#[test]
fn a_strained_node_asks_no_standby_while_late_replies_are_still_coming() {
    let mut rig = Rig::settled();
    (rig.alive, rig.out.is_strained) = ([false; HOSTS], true);
    let before = rig.out.sent.len();
    for _ in 0..20 {
        let [asked, ..] = &[rig.offer_news(), rig.run(TICK)].concat()[..] else { continue };
        rig.run(TICK);
        rig.echoes[0] = asked.note.number;
        rig.say(0, None);
    }
    assert_eq!(wanted(&rig.out.sent[before..]), [0]);
    assert!(wanted(&rig.run(LEASE)).contains(&1), "a host that has stopped replying is still failed over from");
}

#[test]
fn a_slow_host_is_passed_over_only_for_one_that_is_known_to_be_quick_and_until_it_is_quick_itself() {
    let (slow, quick, mut rig) = (Speed::Slow, Speed::Quick, Rig::settled());
    for (speeds, believed) in [([slow; HOSTS], 0), ([slow, slow, quick, quick], 2), ([quick; HOSTS], 0)] {
        rig.out.speeds = speeds;
        rig.run(LEASE * 2);
        assert_eq!((wanted(&rig.run(LEASE * 2)), rig.believed()), (Vec::from_iter(0..=believed), believed));
    }
}

#[test]
fn an_edge_that_passes_over_two_hosts_at_once_still_waits_for_a_reply() {
    let mut rig = Rig::settled();
    rig.out.speeds = [Speed::Slow, Speed::Slow, Speed::Quick, Speed::Unknown];
    rig.turn();
    assert!(rig.edge.hedge.reach == 2 && rig.edge.next_timer(rig.out.now) > rig.out.now);
}

/// A gateway's edge, whose first host has just answered.
fn gateways_rig() -> Rig {
    let edge = Edge::new(CHANNEL, Facing::Site, (0..HOSTS as u64).map(NodeId));
    let mut rig = Rig { edge, alive: [true; HOSTS], ..Rig::new() };
    rig.offer();
    rig.run(ROUND_TRIP);
    rig
}

#[test]
fn a_gateway_asks_once_more_before_its_leases_end_however_slow_its_pace() {
    let mut rig = gateways_rig();
    (rig.alive, rig.out.is_strained, rig.out.queueing) = ([false; HOSTS], true, LEASE);
    let oldest = rig.edge.believed().unwrap().frame.oldest;
    let ages = Vec::from_iter(rig.run(LEASE).into_iter().map(|sent| sent.at - oldest));
    assert!(matches!(ages[..], [_, LAST_CALL]), "{ages:?}");
}

/// The host replies to the first ask with nothing fresher, and its next answer is lost.
#[test]
fn a_gateway_makes_its_last_call_though_its_host_has_replied() {
    let mut rig = gateways_rig();
    (rig.alive, rig.out.is_strained, rig.out.queueing) = ([false; HOSTS], true, LEASE);
    let oldest = rig.edge.believed().unwrap().frame.oldest;
    rig.run_until(LEASE, |rig| rig.edge.hedge.stage().is_some());
    rig.echoes[0] = rig.out.sent.last().unwrap().note.number;
    rig.say(0, None);
    let ages = Vec::from_iter(rig.run(oldest + LEASE - rig.out.now).into_iter().map(|sent| sent.at - oldest));
    assert_eq!(ages, [LAST_CALL]);
}

#[test]
fn a_gateway_asks_a_reserve_whose_answers_are_fuller_than_those_of_its_first_host() {
    let mut rig = gateways_rig();
    rig.replies.1 = 5;
    rig.run(LEASE * 2);
    assert_eq!(rig.say(3, Some((ms(0), 0, 0))), 3);
    rig.alive[1..].fill(false);
    assert!(wanted(&rig.run(LEASE * 3 / 4)).contains(&3));
}

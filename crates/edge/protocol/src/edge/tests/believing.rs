//! Which frame an edge believes. Each frame here is an age, a count of news and a count of missing gateways.

use super::*;
use crate::Silence;
use crate::timing::{FRESHER, Patience, READING_LIFE, TICK, answer_life};

const NEW: Duration = Duration::ZERO;

/// It blames nobody for silence, so no host is suspect.
fn listening() -> Rig {
    let mut rig = Rig::new();
    rig.out.is_overloaded = true;
    rig
}

#[test]
fn a_frame_that_covers_more_beats_a_fresher_one_with_more_news_until_it_is_stale() {
    let mut rig = listening();
    assert_eq!([rig.say(0, Some((NEW, 9, 2))), rig.say(1, Some((FRESHER, 0, 1)))], [0, 1]);
    rig.run(Patience::at_root(NEW).limit() - FRESHER - ms(2));
    assert_eq!(rig.say(0, Some((NEW, 9, 2))), 1);
    rig.run_until(ms(3), |rig| rig.believed() == 0);
}

#[test]
fn more_news_beats_fresher_readings_that_may_have_missed_it() {
    let mut rig = listening();
    assert_eq!([rig.say(0, Some((NEW, 1, 0))), rig.say(3, Some((FRESHER, 2, 0)))], [0, 3]);
    rig.run(TICK);
    assert_eq!(rig.say(0, Some((TICK, 1, 0))), 3);
    assert_eq!(rig.say(0, Some((TICK, 2, 0))), 0);
}

#[test]
fn a_worse_host_must_be_much_fresher_and_a_better_one_only_no_older() {
    let mut rig = listening();
    assert_eq!(rig.say(0, Some((FRESHER, 0, 0))), 0);
    assert_eq!([ms(10), NEW].map(|age| rig.say(1, Some((age, 0, 0)))), [0, 1]);
    // The standby is still being asked. The next test has one that is not.
    rig.edge.hedge.reach = 1;
    assert_eq!([ms(10), NEW].map(|age| rig.say(0, Some((age, 0, 0)))), [1, 0]);
}

#[test]
fn a_standby_that_is_no_longer_asked_gives_way_to_a_frame_that_is_a_little_older() {
    let mut rig = listening();
    assert_eq!([rig.say(0, Some((LEASE / 2, 0, 0))), rig.say(1, Some((NEW, 0, 0)))], [0, 1]);
    assert_eq!([FRESHER + ms(10), FRESHER - ms(10)].map(|age| rig.say(0, Some((age, 0, 0)))), [1, 0]);
}

#[test]
fn a_count_that_has_fallen_with_a_gateways_restart_is_believed_and_the_old_one_does_not_return() {
    let mut rig = listening();
    rig.say(1, Some((NEW, 50, 0)));
    rig.run(TICK);
    assert_eq!(rig.say(0, Some((NEW, 0, 0))), 0);
    assert_eq!(rig.say(1, None), 0, "a note with no frame brought the old one back");
    assert_eq!(rig.say(1, Some((TICK, 50, 0))), 0);
}

#[test]
fn two_hosts_whose_counts_differ_for_good_do_not_take_turns() {
    // Each lacks one gateway, but not the same one.
    for counts in [[3, 8], [8, 3]] {
        let (mut rig, mut believed) = (listening(), Vec::new());
        for turn in 0..100 {
            rig.run(TICK / 2);
            believed.push(rig.say(turn % 2, Some((ms(50), counts[turn % 2], 1))));
        }
        assert_eq!(believed[4..], [0; 96]);
    }
}

#[test]
fn two_frames_of_one_age_do_not_take_turns_while_the_first_host_is_suspect() {
    let mut rig = Rig::new();
    rig.run(TIMEOUT * 2);
    rig.say(0, Some((NEW, 0, 0)));
    rig.say(1, Some((NEW, 0, 0)));
    assert_eq!([0, 1, 0, 1].map(|rank| rig.say(rank, None)), [0; 4]);
}

#[test]
fn a_note_that_was_overtaken_is_dropped_unless_its_sender_has_restarted() {
    let mut rig = listening();
    let [older, newer] = [1, 2].map(|news| rig.note(0, Some((NEW, news, 0))));
    let mut news_after = |boot, note| {
        rig.run(ms(1));
        rig.deliver(0, boot, note);
        rig.edge.believed().unwrap().frame.news
    };
    assert_eq!([news_after(1, newer), news_after(1, older.clone()), news_after(2, older)], [2, 2, 1]);
}

#[test]
fn a_frame_is_dated_no_later_than_its_sender_says_and_a_rival_is_owed_an_answer_of_its_own() {
    let mut rig = listening();
    rig.say(0, Some((TICK, 0, 0)));
    rig.say(1, Some((TICK, 0, 0)));
    assert!(rig.edge.believed().unwrap().frame.oldest < rig.out.now - TICK);
    assert_eq!(rig.edge.rivals(rig.out.now).count(), 0, "a host that does not want us has nobody to answer");
    let note = Note { flags: Flags::WANT, ..rig.note(1, None) };
    rig.deliver(1, 1, note);
    assert!(rig.edge.rivals(rig.out.now).map(|rival| rival.rank).eq([1]));
}

#[test]
fn a_new_list_of_hosts_keeps_only_the_frame_of_one_that_stays() {
    let mut rig = listening();
    rig.say(1, Some((NEW, 0, 0)));
    rig.edge.set_hosts([1, 2].map(NodeId).into());
    assert_eq!(rig.edge.believed().map(|heard| (heard.host, heard.rank)), Some((NodeId(1), 0)));
    rig.edge.set_hosts([2, 3].map(NodeId).into());
    assert_eq!(rig.edge.believed(), None);
}

/// A start numbers its choices from 1, so it would take an answer to the last start's for one to its own.
#[test]
fn a_child_that_has_restarted_gets_no_answer_to_the_frame_of_its_last_start() {
    for has_spoken in [false, true] {
        let mut rig = Rig { edge: Edge::new(CHANNEL, Facing::Child, (0..HOSTS as u64).map(NodeId)), ..Rig::new() };
        rig.run(ms(1));
        rig.say(0, Some((NEW, 0, 0)));
        rig.offer();
        rig.edge.handle_connected(NodeId(0));
        let before = rig.out.sent.len();
        if has_spoken {
            let note = rig.note(0, Some((NEW, 0, 1)));
            rig.deliver(0, 2, note);
        }
        rig.offer();
        rig.run(TICK);
        let sent = &rig.out.sent[before..];
        assert!(!sent.is_empty() && sent.iter().all(|sent| sent.note.frame.is_none()));
    }
}

#[test]
fn a_gateway_keeps_a_whole_answer_until_it_is_stale_though_its_host_has_given_another_gateway_up() {
    for (facing, kept_until) in [(Facing::Parent, READING_LIFE), (Facing::Site, answer_life(NEW))] {
        let mut rig = Rig { edge: Edge::new(CHANNEL, facing, [NodeId(0)]), ..listening() };
        rig.edge.set_ages(rig.out.now, LEASE / 2, answer_life(NEW));
        rig.say(0, Some((NEW, 0, 0)));
        for (wait, missing) in [(kept_until - ms(1), 0), (ms(1), 1)] {
            rig.run(wait);
            rig.say(0, Some((NEW, 0, 1)));
            assert_eq!(rig.edge.believed().unwrap().frame.missing, missing, "{facing:?}");
        }
    }
}

#[test]
fn a_gateway_keeps_the_whole_answer_of_a_standby_that_it_never_asked_just_as_long() {
    let mut rig = Rig { edge: Edge::new(CHANNEL, Facing::Site, [0, 1].map(NodeId)), ..listening() };
    rig.edge.set_ages(rig.out.now, LEASE / 2, answer_life(NEW));
    rig.say(1, Some((NEW, 0, 0)));
    rig.run(answer_life(NEW) - ms(1));
    assert_eq!(rig.say(0, Some((NEW, 0, 1))), 1);
    rig.run_until(ms(2), |rig| rig.believed() == 0);
}

#[test]
fn a_gateway_that_has_just_failed_back_returns_to_the_standby_if_the_first_host_misses_a_tick_and_a_call() {
    for is_silent in [false, true] {
        let mut rig = Rig::settled();
        (rig.edge.facing, rig.edge.failed_back, rig.edge.moved) = (Facing::Site, rig.out.now, rig.out.now);
        rig.alive[0] = !is_silent;
        rig.run(FRESHER + ms(20));
        assert_eq!(rig.say(1, Some((NEW, 0, 0))), usize::from(is_silent));
    }
}

#[test]
fn a_standby_that_has_just_woken_casts_no_doubt_on_gateways_that_the_first_host_has_given_up() {
    for (lacked, known) in [(1, Silence::Broken), (2, Silence::Early)] {
        let mut rig = listening();
        for (rank, age, missing, silence) in [(0, FRESHER * 2, lacked, Silence::Broken), (1, NEW, 1, Silence::Early)] {
            let mut note = rig.note(rank, Some((age, 0, missing)));
            Arc::make_mut(&mut note.frame.as_mut().unwrap().1).silence = silence;
            rig.deliver(rank, 1, note);
        }
        assert_eq!((rig.believed(), rig.edge.believed().unwrap().frame.silence), (1, known));
    }
}

#[test]
fn a_gateway_that_has_just_failed_back_waits_for_the_first_hosts_reply_to_a_call_that_the_standby_has_answered() {
    for is_silent in [false, true] {
        let mut rig = Rig { alive: [false; HOSTS], ..Rig::settled() };
        rig.run(FRESHER * 2);
        (rig.edge.facing, rig.edge.failed_back, rig.edge.asked) = (Facing::Site, rig.out.now, rig.out.now);
        rig.edge.hedge.reach_for(1, u64::MAX);
        rig.run(ROUND_TRIP);
        assert_eq!(rig.say(1, Some((NEW, 0, 0))), 0);
        if !is_silent {
            rig.say(0, Some((TICK, 0, 0)));
        }
        rig.run(ROUND_TRIP);
        assert_eq!(rig.believed(), usize::from(is_silent));
    }
}

#[test]
fn one_lost_answer_does_not_give_a_gateway_to_a_standby_that_a_false_alarm_has_woken() {
    let mut rig = Rig::settled();
    rig.edge.facing = Facing::Site;
    rig.say(1, Some((NEW, 0, 0)));
    rig.say(0, Some((NEW, 0, 0)));
    rig.run(TICK * 2);
    assert_eq!(rig.say(1, Some((NEW, 0, 0))), 0);
}

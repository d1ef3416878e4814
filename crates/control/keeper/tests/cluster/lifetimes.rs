//! Facts that end by themselves.

use std::time::Duration;

use crate::bench::{Cluster, seconds};
use crate::operator::{CURTAIL, delete, delete_of, deploy, put, put_for};

const BRIEF: &str = "ceiling feeder=f2 pu=1.01";
const LIFETIME: u32 = 300;

/// Puts a fact for five minutes, does the mischief, and checks that it ends no earlier and at most `late` later.
#[track_caller]
fn assert_ends_on_time(late: Duration, mischief: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::of(5);
    let end = cluster.now + seconds(LIFETIME.into());
    cluster.save(put_for(BRIEF, Some(LIFETIME)));
    cluster.run_for(seconds(100));
    mischief(&mut cluster);
    cluster.run_for(end - seconds(1) - cluster.now);
    assert!(cluster.has(BRIEF), "it ended early");
    cluster.run_for(seconds(2) + late);
    assert!(!cluster.has(BRIEF), "it has not ended");
    assert!(cluster.has("ceiling feeder=f2 pu=1.04"), "the row that it covered is not back");
}

fn power_cut(cluster: &mut Cluster, while_off: impl FnOnce(&mut Cluster)) {
    cluster.crash(0..5);
    while_off(cluster);
    cluster.run_for(seconds(50));
    cluster.start(0..5);
}

#[test]
fn a_fact_ends_through_the_leaders_crash_whatever_the_calendars_say() {
    assert_ends_on_time(Duration::ZERO, |cluster| {
        let leader = cluster.settle(5);
        cluster.boards.iter_mut().zip([86_400, -86_400].iter().cycle()).for_each(|(it, s)| it.calendar_ahead_s = *s);
        cluster.crash([leader]);
        cluster.start([leader]);
    });
}

#[test]
fn a_fact_ends_through_a_power_cut_in_which_two_calendars_jump() {
    assert_ends_on_time(Duration::ZERO, |cluster| {
        power_cut(cluster, |cluster| {
            (cluster.boards[0].calendar_ahead_s, cluster.boards[3].calendar_ahead_s) = (9_000, 9_000)
        });
    });
}

#[test]
fn calendars_that_are_stepped_while_the_keepers_run_count_for_nothing_in_a_later_power_cut() {
    for (step_s, is_leaderless) in [(86_400, false), (30, false), (-86_400, false), (86_400, true)] {
        assert_ends_on_time(Duration::ZERO, |cluster| {
            if is_leaderless {
                cluster.crash(0..5);
                cluster.start(0..3);
            }
            cluster.run_for(seconds(1));
            cluster.boards.iter_mut().for_each(|board| board.calendar_ahead_s = step_s);
            cluster.run_for(seconds(1));
            power_cut(cluster, |_| {});
        });
    }
}

#[test]
fn boards_that_forget_the_date_lose_only_the_outage_and_a_minute() {
    assert_ends_on_time(seconds(50 + 60), |cluster| {
        power_cut(cluster, |cluster| cluster.boards.iter_mut().for_each(|board| board.calendar_ahead_s = -1 << 40));
    });
}

#[test]
fn a_later_put_of_the_same_key_is_not_ended() {
    let mut cluster = Cluster::of(3);
    cluster.save(put_for(BRIEF, Some(10)));
    cluster.save(put(BRIEF));
    cluster.run_for(seconds(20));
    assert!(cluster.has(BRIEF));
}

#[test]
fn a_fact_that_the_program_cannot_do_without_stays_until_it_can() {
    let mut cluster = Cluster::of(3);
    cluster.save(put("ceiling feeder=f2 pu=0"));
    cluster.save(put_for(BRIEF, Some(10)));
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    cluster.run_for(seconds(20));
    assert!(cluster.has(BRIEF) && cluster.alarms.len() == 1, "{:?}", cluster.alarms);
    cluster.assert_refuses(delete("ceiling feeder=f2"), "division by zero");
    cluster.save(delete_of("ceiling feeder=f2", None, true));
    assert!(!cluster.has(BRIEF));
}

#[test]
fn a_fact_that_cannot_end_does_not_keep_the_others_from_ending() {
    let mut cluster = Cluster::of(3);
    cluster.save(put("ceiling feeder=f2 pu=0"));
    cluster.save(put_for(BRIEF, Some(10)));
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    cluster.run_for(seconds(20));
    cluster.save(put_for("exempt inverter=f1i0", Some(2)));
    cluster.save(put_for("exempt inverter=f1i1", Some(2)));
    cluster.run_for(seconds(4));
    assert!(!cluster.has("exempt inverter=f1i0") && !cluster.has("exempt inverter=f1i1"));
    assert!(cluster.has(BRIEF) && cluster.alarms.len() == 1, "{:?}", cluster.alarms);
}

#[test]
fn a_fact_ends_though_the_compiler_stalls_when_it_is_due() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.save(put_for(BRIEF, Some(3)));
    cluster.boards[leader].stalls = 2;
    cluster.run_for(seconds(10));
    assert!(cluster.boards[leader].stalls == 0 && !cluster.has(BRIEF));
}

#[test]
fn the_status_has_a_fact_that_cannot_end_however_many_alarms_follow_and_has_each_followers_alarms() {
    let mut cluster = Cluster::of(3);
    cluster.save(put("ceiling feeder=f2 pu=0"));
    cluster.save(put_for(BRIEF, Some(10)));
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    cluster.run_for(seconds(20));
    let leader = cluster.settle(3);
    (0..9).for_each(|nth| cluster.boards[leader].keeper.as_mut().unwrap().alarm(nth.to_string()));
    cluster.boards[(leader + 1) % 3].keeper.as_mut().unwrap().alarm("it is a follower".to_owned());
    cluster.run_for(seconds(60));
    let alarms = cluster.boards[leader].keeper.as_ref().unwrap().status().alarms;
    assert_eq!(["is put off", "it is a follower"].map(|words| alarms.iter().any(|it| it.contains(words))), [true; 2]);
}

#[test]
fn facts_that_end_one_after_another_hold_no_change_up() {
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("notes.rules", &format!("{CURTAIL} fact note(id: number) everywhere.")));
    for id in 0..60 {
        cluster.save(put_for(&format!("note id={id}"), Some(100 + id)));
    }
    cluster.compile_time = seconds(2);
    cluster.run_for(seconds(105));
    let asked = cluster.now;
    cluster.save(put(BRIEF));
    assert!(cluster.now - asked < seconds(7), "it took {:?}", cluster.now - asked);
}

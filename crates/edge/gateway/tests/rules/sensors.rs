//! How long a sample counts, and from when, if its sensor is slow.

use std::time::Duration;

use poletop_gateway::Calendar;
use poletop_number::Number;
use poletop_plan::{Input, TreeName};
use poletop_protocol::leaf::split_readings;
use poletop_protocol::timing::{READING_LIFE, SLOW_READING_LIFE, TICK};

use crate::host::{Plan, device, input};
use crate::rig::{Rig, ms};

fn with_a_meter() -> Rig {
    Rig::new(Plan { inputs: vec![Input { is_timed: true, ..input("power", &["kw"]) }], ..Plan::new(1, []) })
}

/// It was taken at some time in the last `span`.
fn sample(rig: &mut Rig, span: Duration, kw: f64) {
    let sensor = rig.gateway.sensor(&device(), &"power".into(), &["kw".into()].into()).unwrap();
    rig.gateway.handle_sample_within(sensor, rig.now - span..=rig.now, &[Number::from_f64(kw)]);
    rig.wait(ms(1));
}

/// Lets that time pass, and says whether the first host has had the reading all along.
fn is_read_for(rig: &mut Rig, time: Duration) -> bool {
    let mut is_read = true;
    for _ in 0..time.as_millis() / 50 {
        rig.wait(ms(50));
        let rows = &rig.hosts[0].readings.as_ref().unwrap().rows;
        is_read &= split_readings(rows, [1].into_iter()).next().flatten().is_some();
    }
    is_read
}

#[test]
fn a_sensor_that_measures_once_a_second_is_never_missing_until_it_stops() {
    let mut rig = with_a_meter();
    for second in 0..10 {
        sample(&mut rig, TICK, 4.0);
        assert!(is_read_for(&mut rig, ms(1_000)) || second < 2, "it was missing in second {second}");
    }
    assert!(!is_read_for(&mut rig, SLOW_READING_LIFE - ms(1_000)));
}

#[test]
fn a_sensor_that_has_been_quick_is_not_waited_for_as_long() {
    let mut rig = with_a_meter();
    for gap_ms in [1_000, 1_000, 200, 200] {
        rig.wait(ms(gap_ms));
        sample(&mut rig, TICK, 4.0);
    }
    assert!(!is_read_for(&mut rig, READING_LIFE));
}

#[test]
fn a_sample_ages_from_the_earliest_time_that_it_can_have_been_taken_and_has_held_only_since_the_latest() {
    let mut rig = with_a_meter();
    sample(&mut rig, Duration::ZERO, 4.0);
    rig.wait(ms(800));
    let arrived = rig.now;
    sample(&mut rig, ms(700), 9.0);
    rig.wait(TICK);
    let frame = rig.hosts[0].readings.as_ref().unwrap();
    let present = &frame.past.of_lane(0)[0];
    assert_eq!(present.rows.words[..], [9_000_000]);
    assert!(frame.oldest <= arrived - ms(700));
    assert!(present.since.time(frame.oldest) - frame.oldest >= ms(700), "it would count time before it arrived");
}

#[test]
fn a_held_sample_is_dated_now_until_no_whole_lease_fits_and_its_frame_says_when_it_was_measured() {
    let inputs = vec![Input { held_for: ms(8_000), ..input("power", &["kw"]) }];
    let mut rig = Rig::new(Plan { inputs, ..Plan::new(1, []) });
    let held_ms = |rig: &Rig| rig.hosts[0].readings.as_ref().map(|it| (it.oldest - it.taken(0)).as_millis()).unwrap();
    sample(&mut rig, Duration::ZERO, 4.0);
    rig.wait(ms(2_000));
    assert!(is_read_for(&mut rig, ms(5_000)));
    assert!((6_000..7_050).contains(&held_ms(&rig)), "{}", held_ms(&rig));
    assert!(is_read_for(&mut rig, ms(1_900)));
    assert!((7_950..8_050).contains(&held_ms(&rig)), "{}", held_ms(&rig));
    assert!(!is_read_for(&mut rig, ms(700)));
}

/// Whether the frame that the first host last had, or any moment of its past since the first reading, lacks the reading.
fn shows_a_gap(rig: &Rig) -> bool {
    let frame = rig.hosts[0].readings.as_ref().unwrap();
    let past = frame.past.of_lane(0).iter().rev().map(|moment| &moment.rows);
    past.skip_while(|rows| rows.words.is_empty()).chain([&frame.rows]).any(|rows| rows.words.is_empty())
}

/// Its control thread wakes before the one that reads the equipment's socket.
#[test]
fn a_gateway_that_wakes_from_a_pause_reports_no_gap_before_it_has_listened() {
    for has_gone_on in [true, false] {
        let mut rig = with_a_meter();
        for _ in 0..10 {
            rig.wait(TICK);
            sample(&mut rig, Duration::ZERO, 4.0);
        }
        rig.pause(TICK * 9);
        rig.wait(ms(5));
        assert!(!shows_a_gap(&rig));
        for age in (1..9).rev().filter(|_| has_gone_on) {
            sample(&mut rig, TICK * age, 4.0);
        }
        rig.wait(if has_gone_on { TICK * 3 } else { TICK * 9 });
        assert_eq!(shows_a_gap(&rig), !has_gone_on);
    }
}

/// Nobody has polled it during the pause, so nobody can say what it was.
#[test]
fn a_pause_in_which_no_sample_is_taken_is_a_gap() {
    let mut rig = with_a_meter();
    for _ in 0..10 {
        rig.wait(TICK);
        sample(&mut rig, Duration::ZERO, 4.0);
    }
    rig.pause(TICK * 8);
    sample(&mut rig, Duration::ZERO, 5.0);
    rig.wait(TICK * 3);
    assert!(shows_a_gap(&rig));
}

#[test]
fn a_clock_of_the_equipments_stands_in_for_the_gateways_only_while_it_has_a_reading() {
    let mut rig = Rig::new(Plan { inputs: vec![input("clock", &["day"])], ..Plan::new(1, []) });
    rig.gateway.handle_calendar(Some(Calendar { at: rig.now, local_ms: 7 * 86_400_000, unix_ms: 0 }));
    let sensor = rig.gateway.sensor(&device(), &"clock".into(), &["day".into()].into()).unwrap();
    rig.gateway.handle_sample(sensor, rig.now, &[Number::from_f64(1.0)]);
    for (time, day) in [(ms(900), 1_000_000), (ms(3_000), 7_000_000)] {
        rig.wait(time);
        assert_eq!(rig.hosts[0].readings.as_ref().unwrap().rows.words[..], [day]);
    }
}

#[test]
fn a_gateway_that_starts_says_at_once_that_it_lives_and_never_that_its_slow_meter_is_silent() {
    let mut rig = with_a_meter();
    sample(&mut rig, Duration::ZERO, 4.0);
    rig.wait(ms(900));
    (rig.hosts[0].readings, rig.hosts[0].note) = (None, None);
    rig.restart(rig.disk.clone());
    rig.wait(ms(1_000));
    assert!(rig.hosts[0].note.is_some() && rig.hosts[0].readings.is_none());
    for _ in 0..3 {
        sample(&mut rig, Duration::ZERO, 4.0);
        assert!(is_read_for(&mut rig, ms(1_300)));
    }
}

#[test]
fn an_input_that_there_was_no_room_for_is_not_missing_from_the_first_frame_that_reads_it() {
    let mut rig = Rig::new(Plan::new(1, []));
    let columns = ["kw".into()].into();
    assert!((0..10_000).any(|n| rig.gateway.sensor(&device(), &format!("other{n}").into(), &columns).is_none()));
    rig.deploy(Plan { inputs: vec![input("power", &["kw"])], ..Plan::new(2, []) });
    assert!(!rig.hosts[0].wanted.contains(&TreeName(2)), "it has sent a frame without the reading");
    sample(&mut rig, Duration::ZERO, 4.0);
    assert!(rig.hosts[0].wanted.contains(&TreeName(2)));
}

#[test]
fn a_gateway_that_starts_holds_no_frame_back_for_a_meter_that_was_already_silent() {
    let mut rig = with_a_meter();
    rig.wait(SLOW_READING_LIFE * 2);
    rig.hosts[0].readings = None;
    rig.restart(rig.disk.clone());
    rig.wait(TICK * 2);
    assert!(rig.hosts[0].readings.is_some());
}

#[test]
fn a_withdrawal_and_a_reading_each_give_way_to_a_later_one() {
    let (mut rig, name) = (with_a_meter(), (device(), "power".into()));
    let (none, kw) = ([].into(), ["kw".into()].into());
    let is_overtaken =
        |rig: &Rig, columns, age| rig.gateway.is_overtaken(&name, columns, &(rig.now - ms(age)..=rig.now));
    sample(&mut rig, ms(100), 4.0);
    assert!(is_overtaken(&rig, &none, 200) && !is_overtaken(&rig, &none, 101));
    let sensor = rig.gateway.sensor(&name.0, &name.1, &none).unwrap();
    rig.gateway.handle_sample(sensor, rig.now - ms(50), &[]);
    assert!(is_overtaken(&rig, &kw, 60) && !is_overtaken(&rig, &kw, 40));
}

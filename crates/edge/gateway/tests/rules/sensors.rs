//! How long a sample counts, and from when, if its sensor is slow.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::Input;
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

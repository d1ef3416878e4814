use std::time::Duration;

use poletop_language::Sheet;
use poletop_sep2::{Field, FormKind, ReadingKind};

use super::meter::REVERSE;
use super::*;

const NOW: Time = 1_800_000_000;
const MOMENT: Moment = Moment { instant: Instant(0), since_1970: Duration::from_secs(NOW as u64) };
const INVERTER: u16 = 0x49;
const METER: u16 = 0x03;
const FORWARD: u8 = 1;

fn later(seconds: u64) -> Moment {
    let time = Duration::from_secs(seconds);
    Moment { instant: MOMENT.instant + time, since_1970: MOMENT.since_1970 + time }
}

/// It posts every 300 s, and its clock may be 5 s out.
fn row(forward: &str) -> Sep2Row {
    let text = format!("id,sep2,nominal_v,forward\nh1,{},200,{forward}\n", "A".repeat(40));
    Sep2Row::each_in(&Sheet::parse("home.csv".into(), text).unwrap()).unwrap().remove(0).2
}

fn reading(role_flags: u16, (unit, phase, flow): (u8, u8, u8), value: i64, age_s: i64) -> Reading {
    let kind = ReadingKind { unit, qualifier: 2, phase, flow, accumulation: 0 };
    let value = Number::from_integer(value).unwrap();
    Reading {
        role_flags,
        kind,
        value,
        start: Some(NOW - age_s),
        seconds: age_s.min(300) as u32,
        has_no_period: false,
        quality_flags: None,
        declared_phases: 0,
        point: 1,
        declared_points: 1,
        points_with_its_unit: 2,
        declarations: 0,
    }
}

/// Each is posted by itself.
fn hear(forward: &str, readings: &[Reading]) -> Telemetry {
    let mut telemetry = Telemetry::default();
    readings.iter().for_each(|it| telemetry.hear_readings(&[*it], &row(forward), MOMENT));
    telemetry
}

/// With its age in seconds.
fn sample(telemetry: &Telemetry, input: &str) -> Option<(Vec<f64>, u64)> {
    let sample = telemetry.samples.iter().find(|it| *it.input.name == *input)?;
    Some((sample.values.iter().map(|it| it.to_f64()).collect(), (MOMENT.instant - sample.taken).as_secs()))
}

#[test]
fn a_sample_is_as_old_as_the_start_of_its_period_and_its_clocks_error_and_no_repeat_makes_it_younger() {
    let [new, old] =
        [(4_000, 300), (1_000, 600)].map(|(watts, age)| reading(INVERTER, (WATTS, 0, REVERSE), watts, age));
    let mut telemetry = hear("", &[new, old]);
    telemetry.hear_readings(&[new], &row(""), later(9));
    assert_eq!((sample(&telemetry, POWER), telemetry.samples[0].arrived), (Some((vec![4.0], 305)), MOMENT.instant));
}

#[test]
fn a_reading_that_is_undated_not_measured_or_from_the_future_is_none() {
    let sound = reading(METER, (VOLTS, 0, 0), 210, 0);
    let not_measured = [0x02, 0x04, 0x08, 0x10, 0x40].map(|flags| (Some(NOW), flags));
    for (start, flags) in [(None, 1), (Some(NOW + 7), 1), (Some(Time::MAX), 1)].into_iter().chain(not_measured) {
        assert_eq!(sample(&hear("", &[Reading { start, quality_flags: Some(flags), ..sound }]), VOLTAGE), None);
    }
    let ancient = hear("", &[Reading { start: Some(Time::MIN), ..sound }]);
    assert_eq!(sample(&ancient, VOLTAGE), Some((vec![1.05; 2], NOW as u64)));
}

#[test]
fn power_is_above_zero_as_it_leaves_by_whichever_convention_its_client_has() {
    let kw = |forward, role, flow, watts| {
        sample(&hear(forward, &[reading(role, (WATTS, 0, flow), watts, 0)]), if role == METER { SITE } else { POWER })
            .unwrap()
            .0[0]
    };
    assert_eq!(
        [(FORWARD, 2_000), (REVERSE, 2_000), (0, -2_000)].map(|(flow, watts)| kw("", INVERTER, flow, watts)),
        [2.0; 3]
    );
    assert_eq!(["in", "out"].map(|forward| kw(forward, INVERTER, FORWARD, 2_000)), [-2.0, 2.0]);
    assert_eq!([FORWARD, REVERSE, 0].map(|flow| kw("out", METER, flow, 2_000)), [-2.0, 2.0, -2.0]);
}

#[test]
fn phases_are_summed_as_old_as_the_oldest_and_a_direction_that_is_no_longer_posted_is_left_out() {
    let of = |phase, flow, watts, age| reading(METER, (WATTS, phase, flow), watts, age);
    let posts = [
        of(128, FORWARD, 900, 300),
        of(64, REVERSE, 2_000, 300),
        of(32, REVERSE, 5_000, 900),
        of(128, REVERSE, 1_000, 0),
    ];
    assert_eq!(sample(&hear("", &posts), SITE), Some((vec![3.0], 305)));
    let both_ways = [of(0, FORWARD, 500, 0), of(0, REVERSE, 2_000, 0), of(128, REVERSE, 700, 0)];
    assert_eq!(sample(&hear("", &both_ways), SITE), Some((vec![1.5], 5)));
}

#[test]
fn a_voltage_is_the_highest_and_the_lowest_live_phase_of_the_site_and_the_inverter() {
    let of = |role, phase, volts| reading(role, (VOLTS, phase, 0), volts, 0);
    let posts =
        [of(METER, 129, 220), of(METER, 65, 190), of(METER, 33, 0), of(METER, 132, 380), of(INVERTER, 129, 210)];
    assert_eq!(sample(&hear("", &posts), VOLTAGE), Some((vec![1.1, 0.95], 5)));
    assert_eq!(sample(&hear("", &[of(METER, 0, 400)]), VOLTAGE), None);
}

#[test]
fn what_it_could_produce_is_its_power_and_the_reserve_of_about_that_time() {
    let mut telemetry = hear("", &[reading(INVERTER, (WATTS, 0, REVERSE), 2_000, 300)]);
    for (age_s, values) in [(900, vec![2.0]), (0, vec![2.0, 4.5])] {
        let fields = [("readingTime", NOW - age_s), ("statWAvail", 2_500)];
        let fields = fields.map(|(name, value)| (name, Field::Number(Number::from_integer(value).unwrap())));
        telemetry.hear_form(FormKind::Availability, &fields.into(), &row(""), MOMENT);
        assert_eq!(sample(&telemetry, POWER), Some((values, 305)));
    }
}

#[test]
fn phases_count_only_while_each_that_has_been_declared_is_posted() {
    let of = |unit, phase, value, age| Reading {
        declared_phases: 128 | 64,
        ..reading(METER, (unit, phase, REVERSE), value, age)
    };
    let mut posts = vec![of(WATTS, 128, 0, 900), of(VOLTS, 129, 200, 900)];
    let half = hear("", &posts);
    assert!(half.samples.is_empty() && half.trouble.is_some());
    posts.extend([of(WATTS, 64, 4_000, 900), of(VOLTS, 65, 220, 900)]);
    assert!(hear("", &posts).trouble.is_none());
    posts.extend([of(WATTS, 128, 0, 0), of(VOLTS, 129, 200, 0)]);
    let samples = [SITE, VOLTAGE].map(|input| sample(&hear("", &posts), input));
    assert_eq!(samples, [Some((vec![4.0], 905)), Some((vec![1.1, 1.0], 905))]);
}

#[test]
fn it_is_connected_if_its_generator_or_its_battery_is() {
    for (generator, battery, on) in [(0, 7, 1.0), (7, 0, 1.0), (6, 0, 0.0)] {
        let fields = [("readingTime", NOW), ("genConnectStatus", generator), ("storConnectStatus", battery)];
        let fields = fields.map(|(name, value)| (name, Field::Number(Number::from_integer(value).unwrap())));
        let mut telemetry = Telemetry::default();
        telemetry.hear_form(FormKind::Status, &fields.into(), &row(""), MOMENT);
        assert_eq!(sample(&telemetry, "connected"), Some((vec![on], 5)));
    }
}

#[test]
fn a_register_for_one_direction_says_nothing_of_the_other() {
    let of = |flow, watts, age| reading(METER, (WATTS, 0, flow), watts, age);
    let posts = [of(REVERSE, 4_000, 301), of(FORWARD, 500, 300), of(FORWARD, 1_000, 0)];
    assert_eq!(
        [2, 3].map(|count| sample(&hear("", &posts[..count]), SITE)),
        [3.5, 3.0].map(|kw| Some((vec![kw], 306)))
    );
    assert_eq!(sample(&hear("", &[posts[0], of(FORWARD, 0, 0)]), SITE), Some((vec![4.0], 306)));
}

/// In kW, with the age of its start.
fn flow(forward: &str, posts: &[Reading], output: Output) -> Option<(f64, i64)> {
    hear(forward, posts).flow_under(output, &row(forward)).map(|it| (it.kw.to_f64(), NOW - it.start))
}

#[test]
fn an_average_is_never_dated_later_than_the_time_that_it_covers() {
    let average = reading(INVERTER, (WATTS, 0, REVERSE), 0, 0);
    assert_eq!(flow("", &[Reading { seconds: 300, ..average }], Output::GenerationLimit), Some((0.0, 300)));
    assert_eq!(flow("", &[Reading { has_no_period: true, ..average }], Output::GenerationLimit), Some((0.0, 300)));
}

#[test]
fn a_maximum_bounds_only_the_flow_in_its_own_direction() {
    let [imports, exports] = [(FORWARD, 900), (REVERSE, 500)].map(|(flow, watts)| {
        let average = reading(METER, (WATTS, 0, flow), watts, 300);
        Reading { kind: ReadingKind { qualifier: MAXIMUM, ..average.kind }, ..average }
    });
    assert_eq!(flow("", &[imports], Output::ExportLimit), None);
    assert_eq!(flow("", &[imports], Output::ImportLimit), Some((0.9, 300)));
    assert_eq!(flow("", &[imports, exports], Output::ExportLimit), Some((0.5, 300)));
}

fn of_point(point: u128, declared_points: usize, watts: i64, age_s: i64) -> Reading {
    let declarations = declared_points as u64;
    Reading {
        point,
        declared_points,
        points_with_its_unit: declared_points,
        declarations,
        ..reading(INVERTER, (WATTS, 0, REVERSE), watts, age_s)
    }
}

#[test]
fn two_inverters_add_up_and_neither_speaks_for_the_other() {
    let posts = [(1, 0, 1_200), (2, 4_000, 1_200), (1, 0, 900), (1, 0, 600)];
    let posts = posts.map(|(point, watts, age_s)| of_point(point, 2, watts, age_s));
    let flows = [1, 2, 3, 4].map(|count| flow("", &posts[..count], Output::GenerationLimit));
    assert_eq!(flows, [None, Some((4.0, 1_200)), Some((4.0, 1_200)), None]);
    let telemetry = hear("", &posts);
    assert_eq!((sample(&telemetry, POWER), telemetry.trouble.is_some()), (Some((vec![4.0], 1_205)), true));
}

#[test]
fn a_point_that_is_declared_anew_is_not_a_second_inverter() {
    let posts = [of_point(1, 1, 4_000, 900), of_point(2, 2, 3_000, 600), of_point(2, 2, 0, 300)];
    assert_eq!(sample(&hear("", &posts[..2]), POWER), Some((vec![3.0], 605)));
    assert_eq!([2, 3].map(|count| flow("", &posts[..count], Output::GenerationLimit)), [None, Some((0.0, 300))]);
    let after_a_delete = [posts[0], of_point(2, 1, 3_000, 900)];
    assert_eq!(flow("", &after_a_delete, Output::GenerationLimit), Some((3.0, 900)));
}

#[test]
fn a_point_is_renamed_however_soon_and_is_a_second_inverter_once_it_is_posted_again() {
    let posts = [of_point(1, 1, 4_000, 302), of_point(2, 2, 3_000, 300), of_point(1, 2, 4_000, 2)];
    assert_eq!([2, 3].map(|count| sample(&hear("", &posts[..count]), POWER).unwrap().0[0]), [3.0, 7.0]);
    assert_eq!(flow("", &posts[..2], Output::GenerationLimit), None);
}

#[test]
fn only_an_inverters_flow_waits_for_a_declared_point() {
    let site = Reading { role_flags: METER, ..of_point(2, 2, 0, 0) };
    assert_eq!(flow("", &[site], Output::ExportLimit), Some((0.0, 0)));
    assert_eq!(flow("", &[of_point(2, 2, 0, 0)], Output::ExportLimit), None);
}

#[test]
fn a_voltage_is_the_highest_of_its_inverters_and_waits_for_none() {
    let of =
        |point, phase, volts| Reading { point, declared_points: 2, ..reading(INVERTER, (VOLTS, phase, 0), volts, 0) };
    let posts = [of(1, 0, 220), of(2, 0, 200), of(2, 129, 200)];
    assert_eq!([1, 2, 3].map(|count| sample(&hear("", &posts[..count]), VOLTAGE).unwrap().0[0]), [1.1; 3]);
}

#[test]
fn a_large_inverters_standby_draw_shows_no_battery() {
    let posts = [(2_000, 900), (-250, 600), (80_000, 300)].map(|(watts, age_s)| of_point(1, 1, watts, age_s));
    assert_eq!(sample(&hear("", &posts), POWER), Some((vec![80.0], 305)));
}

#[test]
fn it_lacks_each_control_that_its_capability_or_its_settings_leave_out() {
    let mut telemetry = Telemetry::default();
    for (kind, field, bits) in
        [(FormKind::Capability, "doeModesSupported", 5), (FormKind::Settings, "doeModesEnabled", 3)]
    {
        let fields = [(field, Field::Number(Number::from_integer(bits).unwrap()))];
        telemetry.hear_form(kind, &fields.into(), &row(""), MOMENT);
    }
    let outputs = [Output::ExportLimit, Output::ImportLimit, Output::GenerationLimit, Output::Connect];
    assert_eq!(outputs.map(|it| telemetry.lacks(it)), [false, true, true, false]);
}

/// Each value of each code is posted by a device of its own. What it gives is told from the schema's words, by the tables here.
#[test]
fn every_role_qualifier_quality_phase_and_direction_is_read_as_what_it_says_or_named() {
    let watts = reading(INVERTER, (WATTS, 0, FORWARD), 2_000, 300);
    let volts = reading(METER, (VOLTS, 129, 0), 220, 300);
    let check = |reading: Reading, wanted: Option<(&str, f64)>, is_named_too: bool| {
        let telemetry = hear("in", &[reading]);
        let given =
            telemetry.samples.iter().map(|it| (&*it.input.name, (it.values[0].to_f64() * 100.0).round() / 100.0));
        assert_eq!(Vec::from_iter(given), Vec::from_iter(wanted), "{reading:?}");
        assert_eq!(telemetry.trouble.is_some(), wanted.is_none() || is_named_too, "{reading:?}");
    };
    for role_flags in 0..128 {
        let (is_the_site, is_a_der) = (role_flags & 0x02 != 0, role_flags & 0x08 != 0);
        let is_of_use = (is_the_site || is_a_der) && role_flags & (0x04 | 0x20) == 0;
        let input = if is_the_site { SITE } else { POWER };
        check(Reading { role_flags, ..watts }, is_of_use.then_some((input, -2.0)), false);
        check(Reading { role_flags, ..volts }, is_of_use.then_some((VOLTAGE, 1.1)), false);
    }
    for flags in 0..128 {
        let is_measured = [0x00, 0x01, 0x20, 0x21].contains(&flags);
        check(Reading { quality_flags: Some(flags), ..volts }, is_measured.then_some((VOLTAGE, 1.1)), false);
    }
    for code in 0..=255 {
        let with = |it: Reading, kind| Reading { kind, ..it };
        let qualified = [0, 2, 8, 12].contains(&code).then_some((VOLTAGE, 1.1));
        check(with(volts, ReadingKind { qualifier: code, ..volts.kind }), qualified, code == 8);

        let kw = [(0, -2.0), (1, -2.0), (4, -2.0), (19, 2.0)].into_iter().find(|it| it.0 == code);
        check(with(watts, ReadingKind { flow: code, ..watts.kind }), kw.map(|it| (POWER, it.1)), false);

        let is_one_or_all = [0, 32, 33, 64, 65, 128, 129, 224, 225].contains(&code);
        let is_of_two = [40, 66, 132].contains(&code);
        check(with(watts, ReadingKind { phase: code, ..watts.kind }), is_one_or_all.then_some((POWER, -2.0)), false);
        let across = reading(METER, (VOLTS, code, 0), if is_of_two { 381 } else { 220 }, 300);
        check(across, (is_one_or_all || is_of_two).then_some((VOLTAGE, 1.1)), false);

        let inputs =
            [(29, (VOLTAGE, 1.1)), (33, ("frequency", 220.0)), (38, (SITE, -0.22)), (63, ("site_vars", -0.22))];
        let wanted = inputs.into_iter().find(|it| it.0 == code).map(|it| it.1);
        check(with(volts, ReadingKind { unit: code, ..volts.kind }), wanted, false);
    }
}

#[test]
fn minima_and_other_units_are_no_trouble_beside_readings_that_count() {
    let volts = reading(METER, (VOLTS, 129, 0), 220, 300);
    let extra = [ReadingKind { qualifier: 9, ..volts.kind }, ReadingKind { unit: 72, ..volts.kind }];
    let [least, energy] = extra.map(|kind| Reading { kind, ..volts });
    assert_eq!(hear("", &[least, energy, volts]).trouble, None);
}

#[test]
fn a_phase_that_is_never_posted_is_no_phase_but_confirms_nothing_while_it_may_be_live() {
    let of = |unit, value, age| Reading { declared_phases: 224, ..reading(METER, (unit, 129, REVERSE), value, age) };
    let posts = [of(WATTS, 900, 600), of(WATTS, 900, 300), of(VOLTS, 220, 600), of(VOLTS, 220, 300)];
    let telemetry = hear("", &posts);
    assert_eq!([SITE, VOLTAGE].map(|it| sample(&telemetry, it).unwrap().0[0]), [0.9, 1.1]);
    assert_eq!(telemetry.trouble, None);
    assert_eq!([2, 4].map(|count| flow("", &posts[..count], Output::ExportLimit)), [None, Some((0.9, 300))]);
}

#[test]
fn a_voltage_of_all_phases_that_may_be_between_lines_is_named_and_hides_no_other() {
    let telemetry = hear("", &[reading(INVERTER, (VOLTS, 224, 0), 381, 0), reading(METER, (VOLTS, 129, 0), 220, 0)]);
    assert_eq!((sample(&telemetry, VOLTAGE), telemetry.trouble.is_some()), (Some((vec![1.1; 2], 5)), true));
}

#[test]
fn vars_go_the_way_of_the_power_and_are_named_until_that_is_known() {
    for flow in [0, FORWARD, REVERSE] {
        let [vars, watts] = [(VARS, 1_500), (WATTS, 4_000)].map(|(unit, it)| reading(INVERTER, (unit, 0, flow), it, 0));
        let early = hear("", &[vars]);
        assert!(early.samples.is_empty() && early.trouble.is_some());
        assert_eq!(sample(&hear("", &[vars, watts]), "vars"), Some((vec![1.5], 5)));
    }
}

fn put(telemetry: &mut Telemetry, kind: FormKind, fields: &[(&'static str, i64)], moment: Moment) {
    let fields = fields.iter().map(|&(name, value)| (name, Field::Number(Number::from_integer(value).unwrap())));
    telemetry.hear_form(kind, &fields.collect(), &row(""), moment);
}

#[test]
fn a_battery_with_no_forward_gives_no_power_and_is_named() {
    let charging = reading(INVERTER, (WATTS, 0, FORWARD), 3_000, 0);
    let mut battery = Telemetry::default();
    put(&mut battery, FormKind::Status, &[("readingTime", NOW), ("stateOfChargeStatus", 5_500)], MOMENT);
    battery.hear_readings(&[charging], &row(""), MOMENT);
    assert!(sample(&battery, POWER).is_none() && battery.trouble.unwrap().contains("`forward`"));

    let both_ways = hear("", &[reading(INVERTER, (WATTS, 0, FORWARD), -2_000, 300), charging]);
    assert_eq!((sample(&both_ways, POWER), both_ways.trouble.is_some()), (Some((vec![2.0], 305)), true));
}

#[test]
fn a_status_that_is_put_again_still_holds_and_a_later_one_replaces_it() {
    let mut telemetry = Telemetry::default();
    let mut status = |time, bits, after_s| {
        put(&mut telemetry, FormKind::Status, &[("readingTime", time), ("genConnectStatus", bits)], later(after_s));
        (telemetry.samples[0].values[0].to_f64(), telemetry.samples[0].start - NOW)
    };
    assert_eq!([status(NOW - 9_000, 7, 0), status(NOW - 9_000, 7, 60)], [(1.0, -9_000), (1.0, 60)]);
    assert_eq!([status(NOW + 50, 0, 70), status(NOW - 9_000, 7, 80)], [(0.0, 60); 2]);
}

#[test]
fn a_cause_is_shown_until_its_own_meter_is_sound() {
    let sound = reading(INVERTER, (WATTS, 0, REVERSE), 4_000, 0);
    let mut telemetry = hear("", &[Reading { start: Some(NOW + 900), ..sound }, reading(METER, (VOLTS, 0, 0), 200, 0)]);
    put(&mut telemetry, FormKind::Status, &[("readingTime", NOW)], MOMENT);
    assert!(telemetry.trouble.unwrap().contains("from the future"));
    telemetry.hear_readings(&[sound], &row(""), MOMENT);
    assert_eq!(telemetry.trouble, None);
}

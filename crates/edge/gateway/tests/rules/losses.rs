//! What the history says that each cause has withheld, wherever periods and samples fall.

use std::collections::BTreeMap;

use poletop_number::Number;
use poletop_plan::{Command, Input};
use poletop_protocol::history::{Cause, Cursor, Pace, Period};

use crate::host::{Plan, device, input, leased};
use crate::reasons::ask;
use crate::rig::{Rig, ms, set};

const STEP_MS: u64 = 20;
const RATED_KW: f64 = 5.0;

/// One inverter, whose fail-safe is 1 kW. It is dark at both ends.
#[derive(Clone, Copy)]
struct Home {
    output: &'static str,
    /// Each command with the second from which it is given.
    commands: &'static [(f64, Option<f64>)],
    /// Between these seconds it could make its rating. The sun takes a second to come and to go.
    sunny: (f64, f64),
    /// The share of the way to its target that it goes in a step.
    response: f64,
    /// It never makes more, for reasons of its own.
    own_most_kw: f64,
    /// Its meter is out by so much, one way and then the other.
    noise_kw: f64,
    sample_ms: u64,
    period_s: u16,
    /// Between these seconds its driver cannot write to it.
    unreachable: (f64, f64),
    /// And between these it has no samples.
    silent: (f64, f64),
}

const HOME: Home = Home {
    output: "limit",
    commands: &[(0.0, Some(3.0))],
    sunny: (2.0, 12.0),
    response: 0.065,
    own_most_kw: RATED_KW,
    noise_kw: 0.0,
    sample_ms: 200,
    period_s: 2,
    unreachable: (0.0, 0.0),
    silent: (0.0, 0.0),
};

impl Home {
    /// The kW s that the rules and the fail-safe have withheld, if periods and samples are shifted by so much.
    fn losses(&self, shift_ms: u64) -> [f64; 2] {
        let power = Input { held_for: ms(3 * (self.sample_ms - 200)), ..input("power", &["kw", "available_kw"]) };
        let mut rig = Rig::new(Plan { inputs: vec![power.clone()], ..Plan::new(1, [leased(self.output, 1.0)]) });
        let to_unix_ms = 60_000 + shift_ms as i64 - rig.now.0 / 1_000;
        let pace = |rig: &Rig| Pace { unix_ms: rig.now.0 / 1_000 + to_unix_ms, period_s: self.period_s };
        let (mut after, mut all, mut kw, mut noise_kw) = (Cursor::default(), BTreeMap::new(), 0.0, self.noise_kw);
        let mut free = 0.0;
        let last_ms = 1_000 * (self.sunny.1 as u64 + 4 + 2 * u64::from(self.period_s)) + 2 * self.sample_ms;
        for now_ms in (0..last_ms).step_by(STEP_MS as usize) {
            let now = now_ms as f64 / 1e3;
            let sun = RATED_KW * (now - self.sunny.0).min(self.sunny.1 + 1.0 - now).clamp(0.0, 1.0);
            if (now_ms + shift_ms).is_multiple_of(self.sample_ms) && !(self.silent.0..self.silent.1).contains(&now) {
                let sensor = rig.gateway.sensor(&device(), &power.name, &power.columns).unwrap();
                noise_kw = -noise_kw;
                rig.gateway.handle_sample(sensor, rig.now, &[kw + noise_kw, free].map(Number::from_f64));
            }
            let is_reached = !(self.unreachable.0..self.unreachable.1).contains(&now);
            rig.gateway.handle_status(&device(), &self.output.into(), is_reached.then_some(()).ok_or_else(String::new));
            if now_ms % 200 == 0 {
                let (_, command) = self.commands.iter().rfind(|(from, _)| *from <= now).unwrap();
                rig.answer(0, [command.map_or(Command::Failsafe, set)]);
            }
            if now_ms % 1_000 == 0 {
                let question = Some((pace(&rig), after));
                let page = ask(&mut rig, question).history.unwrap();
                for period in page.periods.iter().map(|bytes| Period::decode(bytes).unwrap()) {
                    after = Cursor { boot: page.boot, number: period.number };
                    for summary in period.causes {
                        let kw_s: f64 = summary.withheld.iter().map(|it| it.1.to_f64()).sum();
                        *all.entry(matches!(summary.cause, Cause::Failsafe(_))).or_default() += kw_s;
                    }
                }
            }
            free += self.response * (sun - free);
            kw += self.response * (sun.min(self.own_most_kw).min(rig.last().value.to_f64()) - kw);
            rig.wait(ms(STEP_MS));
        }
        [false, true].map(|is_failsafe| all.get(&is_failsafe).copied().unwrap_or(0.0))
    }

    #[track_caller]
    fn loses(&self, expected: [f64; 2], tolerance: f64) {
        for shift_ms in (0..2_000).step_by(140) {
            let losses = self.losses(shift_ms);
            let is_right = (0..2).all(|at| (losses[at] - expected[at]).abs() <= tolerance * expected[at]);
            assert!(is_right, "shifted by {shift_ms} ms, it lost {losses:?} kW s and not {expected:?}");
        }
    }
}

/// Of the 2 kW above the rules' limit, over 9 s of full sun and the 0.4 s on each side.
const ABOVE_THE_RULES: f64 = 2.0 * 9.4;

#[test]
fn a_limit_is_charged_all_that_an_inverter_makes_less_than_one_with_none() {
    HOME.loses([ABOVE_THE_RULES, 0.0], 0.003);
}

#[test]
fn a_cut_is_charged_from_the_moment_of_its_write_and_with_the_climb_back() {
    // What it still makes as it falls is what it lacks as it climbs.
    for output in ["limit", "export_limit"] {
        let home = Home { output, commands: &[(0.0, Some(3.0)), (5.0, None), (8.0, Some(3.0))], ..HOME };
        home.loses([ABOVE_THE_RULES - 2.0 * 3.0, 4.0 * 3.0], 0.005);
        Home { response: 1.0, ..home }.loses([ABOVE_THE_RULES - 2.0 * 3.0, 4.0 * 3.0], 0.005);
    }
}

#[test]
fn the_sun_is_not_charged_late_to_the_next_cause() {
    let home = Home { commands: &[(0.0, Some(3.0)), (8.0, None)], response: 1.0, ..HOME };
    for shift_ms in (0..200).step_by(20) {
        let [rules, _] = home.losses(shift_ms);
        assert!((rules / (2.0 * 5.2) - 1.0).abs() < 0.005, "{rules} kW s, shifted by {shift_ms} ms");
    }
}

#[test]
fn a_meters_noise_cancels() {
    Home { noise_kw: 0.2, ..HOME }.loses([ABOVE_THE_RULES, 0.0], 0.005);
}

#[test]
fn a_limit_that_is_too_high_to_matter_is_charged_nothing_whatever_else_the_period_had() {
    for (output, sample_ms) in [("limit", 200), ("export_limit", 2_000), ("export_limit", 20_000)] {
        let idle = Home { output, sample_ms, period_s: 60, sunny: (2.0, 70.0), own_most_kw: 0.0, ..HOME };
        let commands = &[(0.0, Some(6.0))];
        assert_eq!(Home { commands, unreachable: (0.0, 30.0), ..idle }.losses(0), [0.0; 2]);
        let [rules, failsafe] = Home { commands: &[(0.0, None), (30.0, Some(6.0))], ..idle }.losses(0);
        assert!(rules == 0.0 && failsafe > 0.0, "{rules} and {failsafe} kW s");
    }
}

#[test]
fn a_device_that_stays_below_its_limit_is_charged_only_what_that_forbids() {
    let [rules, _] = Home { own_most_kw: 2.0, response: 1.0, ..HOME }.losses(0);
    assert!((rules / ABOVE_THE_RULES - 1.0).abs() < 0.005, "{rules} kW s");
}

#[test]
fn a_device_that_never_climbs_back_is_charged_to_its_cut_for_a_minute() {
    let commands = &[(0.0, Some(6.0)), (5.0, None), (10.0, Some(6.0))];
    let [rules, failsafe] = Home { commands, own_most_kw: 2.0, response: 1.0, sunny: (2.0, 200.0), ..HOME }.losses(0);
    assert!(rules == 0.0 && (failsafe - (4.0 * 5.0 + 3.0 * 60.0)).abs() < 1.5, "{rules} and {failsafe} kW s");
}

#[test]
fn nothing_is_charged_while_the_limit_or_the_power_is_not_known() {
    Home { unreachable: (5.0, 8.0), ..HOME }.loses([ABOVE_THE_RULES - 2.0 * 3.0, 0.0], 0.005);
    let commands = &[(0.0, Some(3.0)), (6.0, None), (7.0, Some(3.0))];
    Home { commands, silent: (5.0, 11.0), ..HOME }.loses([ABOVE_THE_RULES - 2.0 * 6.2, 0.0], 0.01);
}

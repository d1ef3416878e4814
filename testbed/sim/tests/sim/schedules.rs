//! Schedules. Most of each test is in the judges, which every outcome must pass.

use std::sync::Arc;

use poletop_language::Sheet;
use poletop_record::{Record, Time};
use poletop_scenario::{Disk, Fault, ProgramText, Request, cells};

use crate::field::with_fault;
use crate::moves::{edited, remodel};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named};

/// What an inverter with no row is given.
const UNBOUND: f64 = 99.0;

impl Stage {
    /// Its schedule is optional, so that a row which is missing for a moment shows.
    pub fn with_envelopes(length: f64) -> Stage {
        let mut stage = Stage::village("exports", length);
        stage.0.program.text = stage.0.program.text.replace("1000) at inverter.", "1000) at inverter optional.")
            + &format!("limit(I, {UNBOUND}) if inverter(I, _, _), not envelope(I, _).");
        stage
    }

    /// For every inverter: from and until a second of the calendar's first minute, so many kW.
    pub fn schedule(self, at: f64, rows: &[(u32, u32, &str)]) -> Stage {
        let mut text = "inverter,from,until,kw\n".to_owned();
        for [id] in cells(&self.0.grid, "inverter", ["id"]) {
            for (from, until, kw) in rows {
                text += &format!("{id},2027-01-05T12:00:{from:02}Z,2027-01-05T12:00:{until:02}Z,{kw}\n");
            }
        }
        self.schedule_file(at, text)
    }

    fn schedule_file(self, at: f64, text: String) -> Stage {
        let file = Arc::new(Sheet::parse("envelopes.csv".into(), text).unwrap());
        self.ask(at, Request::Schedule { relation: "envelope".into(), file })
    }
}

/// Its computed values, in order, without repeats.
fn computed(outcome: &Outcome, inverter: &str) -> Vec<f64> {
    let writes = outcome.record.plant.writes["limit"][inverter].iter();
    let mut values =
        Vec::from_iter(writes.filter(|it| it.source == poletop_record::Source::Rule).map(|it| it.value.to_f64()));
    values.dedup();
    values
}

fn first_time_at(outcome: &Outcome, inverter: &str, kw: f64) -> f64 {
    outcome.seconds(outcome.writes("limit", inverter).find(|it| it.value.to_f64() == kw).unwrap().at)
}

#[test]
fn a_save_replaces_the_spans_that_it_covers_and_gateways_follow_it_with_no_keeper() {
    let stage = Stage::with_envelopes(14.0).schedule(0.5, &[(0, 12, "1"), (12, 59, "2")]);
    let keepers = stage.keepers();
    let stage = stage.schedule(2.0, &[(9, 10, "0.5"), (13, 14, "none")]);
    let outcome = stage.fault(4.0, KILL, named(&keepers), 10.0).play();
    assert_eq!(computed(&outcome, "f1i1"), [UNBOUND, 1.0, 0.5, 1.0, 2.0, UNBOUND, 2.0]);
    assert!(first_time_at(&outcome, "f1i1", 1.0) < 3.0);
}

#[test]
fn a_gateway_that_starts_with_any_disk_computes_nothing_until_it_has_its_rows() {
    for disk in [Disk::Keep, Disk::Old, Disk::Empty] {
        let stage = Stage::with_envelopes(12.0).schedule(0.5, &[(0, 59, "2")]).schedule(4.5, &[(0, 59, "1")]);
        // Its last host is the slowest to offer them.
        let hosts = stage.hosts("p2");
        let stage = stage.fault(3.5, KILL, named(&hosts[..hosts.len() - 1]), 8.0);
        let outcome = with_fault(stage, 4.0, Fault::Kill { disk }, 2.0).play();
        let mut later = outcome.writes("limit", "f1i1").filter(|it| outcome.seconds(it.at) > 6.0);
        assert!(later.all(|write| [1.0, 1.5].contains(&write.value.to_f64())), "{disk:?}");
        assert_eq!(computed(&outcome, "f1i1"), [UNBOUND, 2.0, 1.0], "{disk:?}");
    }
}

#[test]
fn a_device_that_moves_is_never_without_its_rows() {
    for bus in ["f1b9", "f3b2"] {
        let stage = Stage::with_envelopes(8.0).schedule(0.5, &[(0, 59, "1")]);
        let grid = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", &format!("f1i1,{bus},"));
        assert_eq!(computed(&remodel(stage, 4.0, grid).play(), "f1i1"), [UNBOUND, 1.0], "{bus}");
    }
}

#[test]
fn no_total_lacks_the_rows_of_a_device_that_moves() {
    for mut stage in Stage::with_envelopes(8.0).schedule(0.5, &[(0, 59, "1")]).draws(4) {
        stage.0.program.text += "
            output promised(inverter; kw: number) at inverter.
            failsafe promised(I, 1000) if inverter(I, _, _).
            total(sum Kw) if envelope(_, Kw).
            promised(I, Kw) if inverter(I, _, _), total(Kw).";
        let all = cells(&stage.0.grid, "inverter", ["id"]).len() as f64;
        let grid = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "f1i1,f3b2,");
        let outcome = remodel(stage, 4.0, grid).play();
        let mut later = outcome.writes("promised", "f1i0").filter(|it| outcome.seconds(it.at) > 4.0);
        assert_eq!(later.find(|it| it.value.to_f64() < all), None);
    }
}

#[test]
fn a_schedule_reaches_an_area_whose_depots_are_all_down() {
    let stage = Stage::with_envelopes(18.0).fault(0.0, KILL, named(&["s3a", "s3b"]), 18.0);
    let outcome = stage.schedule(12.0, &[(0, 59, "1")]).play();
    assert!(outcome.inverters("controller", "p9").into_iter().all(|it| first_time_at(&outcome, it, 1.0) < 17.0));
}

#[test]
fn the_judge_finds_a_save_that_is_lost_and_a_row_that_was_never_saved() {
    let stage = Stage::with_envelopes(4.0).schedule(0.5, &[(0, 59, "1")]).schedule(2.0, &[(0, 59, "1")]);
    let honest = stage.play().record;
    let broken = |spoil: &dyn Fn(&mut Record)| {
        let mut record = honest.clone();
        spoil(&mut record);
        poletop_verify::verify(&record).violations.schedules
    };
    assert!(broken(&|it| it.run.schedules[1].text = it.run.schedules[1].text.replace("Z,1\n", "Z,2\n")) > 0);
    assert!(broken(&|record| record.run.schedules.clear()) > 0);
}

#[test]
fn a_day_of_envelopes_fills_no_narrow_link() {
    let mut stage = Stage::with_envelopes(10.0);
    stage.0.links.pole_kbit_s = Some(256.0);
    let mut text = "inverter,from,until,kw\n".to_owned();
    let time = |slot: u32| format!("2027-01-05T{}:{:02}:00Z", 12 + slot / 30, slot % 30 * 2);
    for [id] in cells(&stage.0.grid, "inverter", ["id"]) {
        text.extend((0..288).map(|slot| format!("{id},{},{},1.{slot}\n", time(slot), time(slot + 1))));
    }
    let outcome = stage.schedule_file(1.0, text).play();
    outcome.assert_no_failsafe();
    assert_eq!(outcome.record.run.usage.values().map(|usage| usage.traffic.overflowed).sum::<u64>(), 0);
    assert!(first_time_at(&outcome, "f1i1", 1.0) < 5.0);
}

#[test]
fn a_gateway_that_returns_gives_replaced_rows_neither_to_its_own_outputs_nor_to_others() {
    for fault in [Fault::Kill { disk: Disk::Keep }, CUT] {
        let mut stage = Stage::village("exports", 12.0).schedule(0.5, &[(0, 59, "2")]).schedule(6.5, &[(0, 59, "1")]);
        stage.0.program.text = stage.0.program.text.replace("envelope(I, Kw)", "envelope(\"f1i1\", Kw)");
        let outcome = with_fault(stage, 4.0, fault, 4.5).play();
        for inverter in ["f1i1", "f1i2"] {
            let mut later = outcome.writes("limit", inverter).filter(|it| outcome.seconds(it.at) > 8.0);
            assert!(later.all(|write| write.value.to_f64() != 2.0), "{fault:?}, {inverter}");
            assert_eq!(computed(&outcome, inverter), [2.0, 1.0], "{fault:?}, {inverter}");
        }
    }
}

/// The limits of f1 have long been in fail-safe for want of f1b5, for which a new plan must wait afresh.
#[test]
fn a_failsafe_follows_its_rows_while_a_new_plan_has_yet_to_answer() {
    for deployed in [7.3, 7.5, 7.7] {
        let mut stage = Stage::with_envelopes(10.0).schedule(0.5, &[(0, 10, "1"), (10, 59, "0")]);
        stage.0.program.text += "
            input voltage(bus; pu: number) at bus.
            limit(I, 5 * V) if inverter(I, _, _), voltage(\"f1b5\", V).";
        let (name, text) = ("lower.rules".into(), stage.0.program.text.replace("5 * V", "4 * V"));
        let outcome = with_fault(stage, 0.5, KILL, 9.5).deploy(deployed, ProgramText { name, text }).play();
        let late = first_time_at(&outcome, "f1i0", 0.0) - outcome.seconds(Time(10_000_000));
        assert!((-0.1..0.1).contains(&late), "deployed at {deployed}, the row came {late} s late");
    }
}

/// The tag's plan must wait for a dead gateway, and the rows need not.
#[test]
fn rows_that_are_saved_just_after_a_tag_raise_neither_its_inverter_nor_that_ones_failsafe() {
    for saved in [6.1, 6.3, 6.6] {
        let mut stage = Stage::with_envelopes(11.0).schedule(0.5, &[(0, 59, "0")]);
        stage.0.program.text += "
            fact tag(inverter) at inverter.
            input voltage(bus; pu: number) at bus optional.
            limit(I, 0) if tag(I).
            limit(I, 5 * V) if inverter(I, _, _), voltage(\"f1b5\", V).";
        let tag = Request::Put { relation: "tag".into(), row: [("inverter".into(), "f1i0".into())].into() };
        let outcome = with_fault(stage, 0.5, KILL, 10.5).ask(6.0, tag).schedule(saved, &[(0, 59, "5")]).play();
        let mut later = outcome.writes("limit", "f1i0").filter(|it| outcome.seconds(it.at) > 5.0);
        assert_eq!(later.find(|it| it.value.to_f64() > 0.0), None, "saved at {saved}");
        assert!(outcome.writes("limit", "f1i1").last().unwrap().value.to_f64() > 0.0);
    }
}

/// Only `f1i2` could ever be permitted, so the other gateways read no schedule at all.
#[test]
fn a_rule_that_holds_for_want_of_a_row_bounds_the_failsafe_of_a_device_that_can_have_none() {
    let mut stage = Stage::village("exports", 5.0);
    let head = stage.0.program.text.split("\nlimit(I").next().unwrap();
    stage.0.program.text = format!(
        "{head}
        permitted(I) if envelope(I, _), I = \"f1i2\".
        limit(I, Rated) if inverter(I, _, Rated).
        limit(I, 0.5) if inverter(I, _, _), not permitted(I)."
    );
    let outcome = with_fault(stage, 1.0, KILL, 3.0).play();
    let lapse = outcome.writes("limit", "f1i1").find(|it| it.source == poletop_record::Source::Lapse);
    assert_eq!(lapse.map(|it| it.value.to_f64()), Some(0.5));
}

//! Overrides and the stop. Most of each test is in the judges, which every outcome must pass.

use poletop_language::Number;
use poletop_record::{Answer, Record, Report};
use poletop_scenario::{Disk, Fault, Override, Overriding, ProgramText, Request, Who};

use crate::field::with_fault;
use crate::moves::{edited, remodel};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named, seconds};

impl Stage {
    /// Its fail-safe is full power, so that any lapse of an override shows.
    fn generous(length: f64) -> Stage {
        let mut stage = Stage::village("curtail", length);
        let lines = stage.0.program.text.lines().filter(|line| !line.starts_with("failsafe"));
        stage.0.program.text =
            lines.chain(["failsafe limit(I, R) if inverter(I, _, R)."]).collect::<Vec<_>>().join("\n");
        stage
    }

    pub fn impose(self, at: f64, terms: Override) -> Stage {
        self.ask(at, Request::Overriding(Overriding::Override(terms)))
    }

    pub fn lift(self, at: f64, name: &str) -> Stage {
        self.ask(at, Request::Overriding(Overriding::Lift { name: name.into() }))
    }
}

fn tag(row: &str) -> Override {
    Override { name: "tag".into(), on: vec![row.into()], ..Override::stop() }
}

fn ends_at_zero(outcome: &Outcome, inverter: &str) -> bool {
    outcome.record.plant.writes["limit"][inverter].last().unwrap().value == Number::ZERO
}

#[test]
fn a_stop_is_in_force_within_a_second_with_or_without_a_leader() {
    for dead in [0, 2] {
        let stage = Stage::generous(8.0).impose(4.0, Override::stop());
        let keepers = stage.keepers();
        let Outcome { record, verdict, .. } = stage.fault(1.0, KILL, named(&keepers[..dead]), 6.0).play();
        let report = Report::new(&record, verdict.violations, verdict.checked);
        let confirmed = report.overrides[0].confirmed_ms.clone().unwrap();
        assert!(confirmed.count == report.inverters && confirmed.p99 < 1_000.0, "{dead} dead: {confirmed:?}");
        assert!(matches!(record.run.overrides[0].operation.answer, Answer::Saved(_)));
    }
}

#[test]
fn an_override_covers_a_device_that_joins_its_row_and_one_that_leaves() {
    let stage = Stage::generous(6.0).impose(1.0, tag("bus/f1b5"));
    let grid = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "f1i1,f1b9,");
    let outcome = remodel(stage, 3.0, edited(&grid, "inverter", "f1i2,f1b3,", "f1i2,f1b5,")).play();
    assert_eq!(["f1i1", "f1i2", "f1i4"].map(|it| ends_at_zero(&outcome, it)), [true, true, false]);
}

#[test]
fn a_stop_and_its_lift_reach_a_dropped_limit_whose_gateway_has_no_other_work_and_whose_device_has_moved() {
    let text = "table feeder(id; controller) at controller. output tap(feeder; step: number) at feeder.
        failsafe tap(F, 0) if feeder(F, _). tap(F, 1) if feeder(F, _).";
    let program = ProgramText { name: "taps.rules".into(), text: text.into() };
    let stage = Stage::generous(20.0).deploy(1.0, program.clone());
    let moved = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "f1i1,f1b9,");
    let stage = stage.ask(5.0, Request::Deploy { program, grid: Some(moved), leave: <_>::default() });
    let outcome = stage.impose(10.0, Override::stop()).lift(14.0, "stop").play();
    for inverter in ["f1i1", "f1i2"] {
        let mut writes = outcome.writes("limit", inverter).skip_while(|write| outcome.seconds(write.at) < 10.0);
        let stopped = writes.next().unwrap();
        assert!(stopped.value == Number::ZERO && outcome.seconds(stopped.at) < 11.0, "{stopped:?}");
        assert!(!ends_at_zero(&outcome, inverter));
    }
}

#[test]
fn an_override_ends_when_its_time_is_up() {
    let outcome = Stage::generous(8.0).impose(1.0, Override { for_s: Some(3), ..tag("feeder/f1") }).play();
    let mut writes = outcome.writes("limit", "f1i1").skip_while(|write| write.value != Number::ZERO);
    let ended = outcome.seconds(writes.find(|write| write.value != Number::ZERO).unwrap().at);
    assert!((4.0..5.0).contains(&ended), "{ended}");
}

#[test]
fn an_old_disk_lifts_an_override_only_at_equipment_that_cannot_be_read_and_the_judges_list_that() {
    for (disk, read_back, is_lifted) in
        [(Disk::Empty, true, false), (Disk::Old, true, false), (Disk::Keep, false, false), (Disk::Old, false, true)]
    {
        let mut stage = Stage::generous(14.0).impose(1.0, tag("inverter/f1i1")).fault(3.0, KILL, Who::All, 6.0);
        stage.0.devices.read_back = read_back;
        let outcome = with_fault(stage, 3.0, Fault::Kill { disk }, 1.0).play();
        assert_eq!(outcome.verdict.excused.len(), usize::from(is_lifted), "{disk:?}, {read_back}");
        assert!(ends_at_zero(&outcome, "f1i1"));
    }
}

#[test]
fn an_old_disk_undoes_no_override_at_a_device_that_has_moved_and_been_removed() {
    let stage = Stage::village("probe", 20.0);
    let moved = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "f1i1,f1b9,");
    let removed = edited(&moved, "inverter", "f1i1,f1b9,5\n", "");
    let mut floor = Override { output: "edition".into(), ..tag("feeder/f1") };
    (floor.allowed.at_least, floor.allowed.at_most) = (Some(Number::from_f64(50.0)), None);
    let stage = remodel(remodel(stage, 1.0, moved).impose(4.0, floor), 6.0, removed);
    with_fault(with_fault(stage, 9.0, Fault::Kill { disk: Disk::Old }, 0.5), 9.0, CUT, 4.0).play();
}

#[test]
fn the_judges_find_an_override_that_is_exceeded_lost_or_never_lifted() {
    let honest = Stage::generous(12.0).impose(1.0, tag("feeder/f1")).lift(10.0, "tag").play().record;
    let broken = |spoil: &dyn Fn(&mut Record)| {
        let mut record = honest.clone();
        spoil(&mut record);
        poletop_verify::verify(&record).violations
    };
    let move_to = |record: &mut Record, row| record.run.overrides[0].asked = Overriding::Override(tag(row));
    assert!(broken(&|record| record.run.overrides[1].operation.sent = record.run.zero + seconds(12.0)).overrides > 0);
    assert!(broken(&|record| record.run.overrides.truncate(1)).convergence > 0);
    assert!(broken(&|record| record.run.overrides[0].operation.answer = Answer::Refused).overrides > 0);
    assert!(broken(&|record| record.run.history.as_mut().unwrap().truncate(1)).lost_save > 0);
    assert!(broken(&|record| move_to(record, "bus/f1b5")).phantom > 0);
    let never_delivered = |record: &mut Record| {
        record.plant.obedience.confirmed.clear();
        move_to(record, "feeder/f2");
    };
    assert!(broken(&never_delivered).overrides > 0);

    let mut never_lifted = Stage::generous(12.0).impose(1.0, tag("feeder/f1")).play().record;
    never_lifted.run.overrides.push(honest.run.overrides[1].clone());
    assert!(poletop_verify::verify(&never_lifted).violations.convergence > 0);
}

#[test]
fn overrides_and_lifts_reach_an_area_whose_depots_are_all_down() {
    for terms in [Override::stop(), tag("feeder/f3")] {
        let mut stage = Stage::generous(10.0).impose(3.0, terms.clone()).lift(6.0, &terms.name);
        let (keepers, roster) = (stage.keepers(), poletop_scenario::Roster::of(&stage.0.grid));
        let depots = Vec::from_iter(roster.0.iter().map(|it| &it.name).filter(|name| name.starts_with("s3")));
        assert!(keepers.iter().filter(|it| depots.contains(it)).count() * 2 < keepers.len());
        stage = stage.fault(0.0, KILL, named(&depots), 9.5);
        let outcome = stage.play();
        for inverter in outcome.inverters("controller", "p9") {
            let is_zero_at = |at| {
                outcome
                    .writes("limit", inverter)
                    .filter(|it| outcome.seconds(it.at) < at)
                    .last()
                    .is_some_and(|it| it.value == Number::ZERO)
            };
            assert_eq!([5.5, 7.5].map(is_zero_at), [true, false], "{inverter} under {}", terms.name);
        }
    }
}

/// A keeper that does not lead has had no reason to look up the addresses of the hosts behind a depot.
#[test]
fn a_lone_keeper_that_has_just_restarted_stops_an_area_with_no_depot_at_once() {
    let stage = Stage::generous(18.0).impose(3.0, Override::stop());
    let others = named(&["s1b", "s2a", "s2b", "s3a", "s3b"]);
    let outcome = stage.fault(2.0, KILL, others, 15.0).fault(2.0, KILL, named(&["s1a"]), 0.5).play();
    let confirmed = outcome.record.plant.obedience.confirmed.values().next().unwrap();
    let took = outcome.seconds(confirmed[outcome.inverters("controller", "p9")[0]]) - 3.0;
    assert!(took < 2.5, "the stop is late: {took:.1} s");
}

#[test]
fn the_probe_takes_no_overrides_bound_for_the_edition_and_still_finds_another_edition() {
    let stage = Stage::village("probe", 5.0).impose(1.0, Override { output: "edition".into(), ..tag("feeder/f1") });
    let mut second = stage.0.program.clone();
    second.text = second.text.replace("M + 100 +", "M + 211 +");
    let mut record =
        stage.ask(2.5, Request::Deploy { program: second, grid: None, leave: Default::default() }).play().record;
    let others = record.plant.writes.get_mut("edition").unwrap().values_mut().next_back().unwrap();
    let last = others.last_mut().unwrap();
    assert_eq!(last.value.to_f64(), 222.0);
    last.value = Number::from_f64(111.0);
    assert!(poletop_verify::verify(&record).violations.mixed_revision > 0);
}

#[test]
fn a_gateway_that_returns_from_a_cut_raises_nothing_under_a_stop_that_it_has_missed() {
    for lasting in [4.0, 4.3, 4.6] {
        let mut stage = Stage::village("exports", 8.0).impose(4.0, Override::stop());
        stage.0.program.text = stage.0.program.text.replace("envelope(I, Kw)", "Kw = 99");
        let outcome = with_fault(stage, 1.0, CUT, lasting).play();
        let mut later = outcome.writes("limit", "f1i1").filter(|it| outcome.seconds(it.at) > 4.0);
        assert!(later.all(|write| write.value == Number::ZERO) && ends_at_zero(&outcome, "f1i1"), "{lasting}");
    }
}

impl Stage {
    /// Each limit is 9 kW, or 0 on a feeder that has a ceiling, and its fail-safe is 1.
    fn taggable(length: f64) -> Stage {
        let mut stage = Stage::village("curtail", length);
        let declarations = stage.0.program.text.split("\nfailsafe").next().unwrap();
        stage.0.program.text = format!(
            "{declarations}
            failsafe limit(I, 1) if inverter(I, _, _).
            peak(F, max V) if voltage(B, V), bus(B, F, _).
            limit(I, 9) if inverter(I, B, _), bus(B, F, _), peak(F, _).
            limit(I, 0) if inverter(I, B, _), bus(B, F, _), ceiling(F, Pu), Pu < 1."
        );
        stage
    }

    fn stop_tag_and_lift(self) -> Stage {
        self.impose(1.0, Override::stop()).put_ceiling(4.0, 0.9).lift(4.3, "stop")
    }
}

#[track_caller]
fn assert_the_tag_took_over_from_the_stop(outcome: &Outcome) {
    let raised = outcome.writes("limit", "f1i1").find(|it| outcome.seconds(it.at) > 2.0 && it.value != Number::ZERO);
    assert!(raised.is_none(), "{raised:?}");
}

#[test]
fn a_lift_does_not_overtake_a_tag_that_was_saved_before_it_and_waits_for_it_nowhere_else() {
    for dead in ["p1", "p3", "s1a"] {
        let outcome = Stage::taggable(10.0).stop_tag_and_lift().fault(2.0, KILL, named(&[dead]), 7.0).play();
        assert_the_tag_took_over_from_the_stop(&outcome);
        let freed = outcome.writes("limit", "f3i1").find(|it| outcome.seconds(it.at) > 2.0 && it.value != Number::ZERO);
        assert!(outcome.seconds(freed.unwrap().at) < 5.3, "{dead}: {freed:?}");
    }
}

#[test]
fn an_area_that_was_cut_off_from_a_tag_and_a_lift_takes_them_in_order() {
    for lasting in [3.0, 3.4, 9.0] {
        let stage = Stage::taggable(lasting + 9.0).stop_tag_and_lift();
        let poles = named(&["p1", "p2", "p3", "p4", "p5", "p6"]);
        assert_the_tag_took_over_from_the_stop(&stage.fault(2.0, CUT, poles, lasting).play());
    }
}

#[test]
fn poles_that_return_from_a_cut_with_a_gateway_raise_nothing_under_a_stop_that_they_have_all_missed() {
    for lasting in [4.0, 4.3, 4.6, 12.0] {
        let mut stage = Stage::village("exports", lasting + 5.0).impose(4.0, Override::stop());
        stage.0.program.text = stage.0.program.text.replace("envelope(I, Kw)", "Kw = 99");
        let hosts = named(&stage.hosts_of("bus/f1b5"));
        let outcome = with_fault(stage.fault(1.0, CUT, hosts, lasting), 1.0, CUT, lasting).play();
        let mut later = outcome.writes("limit", "f1i1").filter(|it| outcome.seconds(it.at) > 4.0);
        assert_eq!(later.find(|write| write.value != Number::ZERO), None, "{lasting}");
    }
}

#[test]
fn hosts_that_return_from_a_cut_with_a_gateway_raise_nothing_under_a_tag_that_they_have_all_missed() {
    for lasting in [10.0, 10.4, 14.0] {
        let stage = Stage::taggable(lasting + 6.0).put_ceiling(6.0, 0.9);
        let hosts = named(&stage.hosts_of("bus/f1b5"));
        let mut stage = with_fault(stage.fault(1.0, CUT, hosts, lasting), 1.0, CUT, lasting);
        stage.0.program.text = stage.0.program.text.replace("bus(B, F, _), peak(F, _)", "voltage(B, _)");
        let outcome = stage.play();
        let mut later = outcome.writes("limit", "f1i1").filter(|it| outcome.seconds(it.at) > 6.0);
        assert_eq!(later.find(|write| write.value > Number::ONE), None, "{lasting}");
        assert!(ends_at_zero(&outcome, "f1i1"));
    }
}

//! Programs that are deployed apart. What one team does leaves the others' programs, shadows, facts and states as they are.

use poletop_keeper::{Answer, Change, Request, Ticket};
use poletop_plan::{ProgramName, Revision};

use crate::bench::{Cluster, seconds};
use crate::operator::{CURTAIL, delete, deploy, grid_with, program, promote, put};
use crate::restoring::restore;

const SHARED: &str = "table bus(id; controller) at controller. table inverter(id; bus, rated_kw: number) at bus.
    output limit(inverter; kw: number) at inverter take min. failsafe limit(I, 2) if inverter(I, _, _).";

fn name(name: &str) -> ProgramName {
    name.parse().unwrap()
}

/// It has one fact, `NAME_cap`, and otherwise allows so many kW.
fn text(name: &str, kw: u32) -> String {
    format!(
        "program {name}. {SHARED} fact {name}_cap(inverter; kw: number) at inverter.
        limit(I, {kw}) if inverter(I, _, _). limit(I, Kw) if {name}_cap(I, Kw)."
    )
}

fn edition(name: &str, kw: u32) -> Change {
    deploy(&format!("{name}-{kw}.rules"), &text(name, kw))
}

fn shadow(name: &str, kw: u32) -> Change {
    Change::Shadow { program: program(&format!("{name}-{kw}.rules"), &text(name, kw)) }
}

fn roll_back(program: &str) -> Change {
    Change::rollback_of(Some(name(program)), false, None)
}

fn another_grid() -> Change {
    grid_with("note", |_| "id\n".to_owned())
}

impl Cluster {
    /// `main`, `market` and `thermal`, as revisions 1 to 3.
    fn of_three_teams() -> Cluster {
        let mut cluster = Cluster::of(3);
        cluster.save(edition("market", 4));
        cluster.save(edition("thermal", 5));
        cluster
    }

    fn files(&mut self) -> String {
        Vec::from_iter(self.read().programs().in_force().map(|(.., text)| text.name.replace(".rules", ""))).join(" ")
    }

    fn has_a_note(&mut self) -> bool {
        self.read().as_deployed().unwrap().1.sheets.contains_key("note")
    }

    pub fn try_within(&mut self, remit: &str, change: Change) -> Answer {
        let (leader, ticket) = (self.settle(3), Ticket(self.requests.len() as u64));
        let request = Request::unsigned(format!("<{ticket:?}>"), change);
        self.requests.push(request.id.clone());
        let request = Request { operator: "vpp".into(), remit: Some(remit.parse().unwrap()), ..request };
        self.boards[leader].keeper.as_mut().unwrap().submit(ticket, request);
        assert!(self.run_until(seconds(60), |cluster| cluster.answers.contains_key(&ticket)));
        self.answers[&ticket].clone()
    }
}

#[test]
fn a_deploy_replaces_only_its_own_program_and_is_stale_only_by_that() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(edition("thermal", 6).based_on(Some(3)));
    cluster.save(another_grid().based_on(Some(3)));
    let last = cluster.save(edition("market", 3).based_on(Some(3)));
    assert_eq!(cluster.files(), "curtail market-3 thermal-6");
    cluster.assert_refuses(edition("market", 9).based_on(Some(3)), "market-3.rules is in force since revision 6");
    cluster.assert_refuses(another_grid().based_on(Some(3)), "another deploy was saved meanwhile");

    let parts = cluster.read().plan().unwrap().slices.into_iter().flat_map(|slice| slice.parts);
    let newest = parts.filter(|part| part.revision == Revision(last)).map(|part| part.program.to_string());
    assert_eq!(std::collections::BTreeSet::from_iter(newest), ["market".to_owned()].into());
}

#[test]
fn each_program_has_its_own_rollback_however_often_the_others_are_deployed() {
    let mut cluster = Cluster::of_three_teams();
    cluster.assert_refuses(roll_back("market"), "poletop remove market");
    cluster.assert_refuses(roll_back("markt"), "did you mean `market`");
    cluster.save(edition("market", 3));
    cluster.save(deploy("second.rules", &CURTAIL.replace("1.5", "2.5")));
    (10..50).for_each(|kw| _ = cluster.save(edition("thermal", kw)));
    cluster.save(another_grid());

    cluster.save(roll_back("market"));
    assert_eq!(cluster.files(), "second market-4 thermal-49");
    cluster.save(Change::rollback(None));
    assert_eq!((&*cluster.files(), cluster.has_a_note()), ("curtail market-4 thermal-49", true));
    cluster.save(Change::rollback_of(None, true, None));
    assert_eq!((&*cluster.files(), cluster.has_a_note()), ("curtail market-4 thermal-49", false));
    cluster.save(roll_back("market"));
    assert_eq!(cluster.files(), "curtail market-3 thermal-49");
}

#[test]
fn each_program_has_its_own_shadow() {
    let mut cluster = Cluster::of_three_teams();
    for (name, kw) in [("market", 1), ("thermal", 2), ("backstop", 3)] {
        cluster.save(shadow(name, kw));
    }
    cluster.assert_refuses(Change::Drop { program: None }, "main has no shadow");
    cluster.save(Change::Drop { program: Some(name("thermal")) });
    cluster.assert_refuses(promote(&text("thermal", 2)), "not the one that you named");
    cluster.save(promote(&text("backstop", 3)));
    assert_eq!(cluster.files(), "curtail backstop-3 market-4 thermal-5");
    let now = cluster.read();
    assert!(now.programs().shadows.keys().eq([&name("market")]));
    let revisions = |program| Vec::from_iter(now.history().filter(|it| it.is_of(&name(program))).map(|it| it.revision));
    assert_eq!(["main", "market", "thermal", "backstop"].map(revisions), [&[1][..], &[2, 4], &[3, 5, 7], &[6, 8]]);
}

#[test]
fn a_removal_keeps_its_facts_for_a_rollback_and_the_last_program_stays() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(put("market_cap inverter=f1i0 kw=1"));
    cluster.save(put("thermal_cap inverter=f1i0 kw=2"));
    cluster.assert_refuses(Change::remove(name("market")), "since market would be removed");
    cluster.save(Change::remove(name("market")).shelving(vec!["market_cap".into()]));
    assert!(cluster.has("thermal_cap inverter=f1i0 kw=2") && !cluster.has("market_cap inverter=f1i0 kw=1"));
    cluster.assert_refuses(Change::remove(name("market")), "no program `market` is in force");
    cluster.save(roll_back("market"));
    assert!(cluster.has("market_cap inverter=f1i0 kw=1"));

    cluster.save(Change::remove(name("main")).shelving_all());
    cluster.assert_refuses(Change::rollback(None), "say which program with --program: market, thermal");
    cluster.save(Change::remove(name("market")).shelving_all());
    cluster.assert_refuses(Change::remove(name("thermal")).shelving_all(), "the only program");
}

#[test]
fn a_fact_that_another_program_takes_over_loses_no_effect_by_a_removal() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(put("market_cap inverter=f1i0 kw=1"));
    cluster.save(deploy("trading.rules", &text("market", 4).replace("program market", "program trading")));
    cluster.save(Change::remove(name("market")));
    assert!(cluster.has("market_cap inverter=f1i0 kw=1"));
}

#[test]
fn a_fact_that_one_of_two_programs_gives_up_loses_only_part_of_its_effect() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(put("market_cap inverter=f1i0 kw=1"));
    cluster.save(deploy("trading.rules", &text("market", 4).replace("program market", "program trading")));
    cluster.assert_refuses(edition("trading", 4), "would lose part of its effect, since in trading, ");
}

#[test]
fn a_change_that_any_program_refuses_is_refused() {
    let mut cluster = Cluster::of_three_teams();
    let clash = text("market", 4) + " fact thermal_cap(inverter; amps: number) at inverter.";
    for file in ["thermal-5.rules", "clash.rules"] {
        cluster.assert_refuses(deploy("clash.rules", &clash), file);
        cluster.assert_refuses(Change::Shadow { program: program("clash.rules", &clash) }, file);
    }
    cluster.save(another_grid());
    cluster.save(deploy("noted.rules", &(text("thermal", 5) + " table note(id) everywhere.")));
    cluster.assert_refuses(Change::rollback_of(None, true, None), "note");
    assert_eq!(cluster.files(), "curtail market-4 noted");
}

#[test]
fn a_program_that_reads_back_the_limit_is_warned_of_once() {
    let mut cluster = Cluster::of(3);
    let mut warns = |kw| match cluster.try_change(edition("market", kw)) {
        Some(Answer::Saved { warnings, .. }) => warnings.contains("`main` reads back `limit`"),
        other => panic!("{other:?}"),
    };
    assert_eq!([warns(4), warns(3)], [true, false]);
}

#[test]
fn only_a_programs_own_deploy_drops_its_kept_state() {
    let mut cluster = Cluster::of(3);
    let latching = |name: &str| {
        let latch = "state latch(inverter; on: 0..1 starts 0) at inverter kept. next latch(I, 1) if inverter(I, _, _).";
        deploy("latching.rules", &format!("{} {latch} limit(I, 1) if latch(I, 1).", text(name, 4)))
    };
    let drops = |cluster: &mut Cluster| {
        cluster.settle(3);
        cluster.read().slices().unwrap()[0].open().unwrap().drops.iter().count()
    };
    cluster.save(latching("market"));
    cluster.save(latching("thermal"));
    cluster.save(deploy("second.rules", &CURTAIL.replace("1.5", "2.5")));
    assert_eq!(drops(&mut cluster), 0);
    cluster.save(Change::remove(name("market")));
    assert_eq!(drops(&mut cluster), 1);
}

#[test]
fn a_restore_brings_back_every_program_and_shadow_and_no_other() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(edition("market", 3));
    cluster.save(shadow("thermal", 1));
    let backup = cluster.backup();
    cluster.save(Change::remove(name("thermal")));
    cluster.save(edition("backstop", 2));
    for are_disks_lost in [false, true] {
        if are_disks_lost {
            cluster.lose_every_disk(seconds(1));
        }
        cluster.save(crate::restoring::restore(&backup));
        assert_eq!(cluster.files(), "curtail market-3 thermal-5");
        cluster.save(promote(&text("thermal", 1)));
        cluster.save(Change::rollback_of(Some(name("market")), false, Some(3)));
        assert_eq!(cluster.files(), "curtail market-4 thermal-1");
    }
}

#[test]
fn a_limited_key_changes_only_what_it_names_and_can_stop() {
    const REMIT: &str = "program:market,fact:market_cap";
    let mut cluster = Cluster::of_three_teams();
    cluster.save(put("thermal_cap inverter=f1i0 kw=2"));
    cluster.save(shadow("thermal", 1));
    cluster.save(another_grid());
    let (backup, with_a_grid) = (cluster.backup(), Some(&crate::operator::grid()));
    let (at_most, at_least, on, for_s, shelve) = (None, Some("9".into()), Vec::new(), None, Vec::new());
    let (output, reason) = ("limit".into(), "trade".into());
    let beyond = [
        edition("thermal", 9),
        deploy("curtail.rules", CURTAIL),
        edition("backstop", 9),
        edition("market", 9).insisting(true),
        Change::deploy(Some(program("market.rules", &text("market", 9))), with_a_grid),
        Change::patch_grid([("inverter".into(), "id,rated_kw\nf1i0,9\n".into())].into(), [].into()),
        shadow("thermal", 9),
        promote(&text("thermal", 1)),
        Change::Drop { program: Some(name("thermal")) },
        Change::rollback(None),
        roll_back("thermal"),
        Change::rollback_of(Some(name("market")), true, None),
        Change::remove(name("thermal")),
        crate::restoring::restore(&backup),
        put("thermal_cap inverter=f1i0 kw=9"),
        delete("thermal_cap inverter=f1i0"),
        Change::PutFile {
            relation: "ceiling".into(),
            name: "a.csv".into(),
            text: "feeder,pu\nf1,1.1".into(),
            for_s: None,
        },
        Change::ClearSchedule { relation: "market_cap".into() },
        Change::Override { name: "up".into(), output, at_most, at_least, on, for_s, reason, shelve },
        Change::lift("stop", true),
        Change::RevokeOperator { operator: "operator".into() },
        Change::Revoke { controller: "p1".into() },
    ];
    let before = cluster.read().revision;
    for change in beyond {
        let (what, answer) = (change.to_string(), cluster.try_within(REMIT, change.shelving_all()));
        assert!(
            matches!(&answer, Answer::Refused { reason } if reason.contains("is limited to")),
            "{what}: {answer:?}"
        );
    }
    assert_eq!(cluster.read().revision, before);

    let own = [
        edition("market", 3),
        put("market_cap inverter=f1i0 kw=1"),
        delete("market_cap inverter=f1i0"),
        shadow("market", 2),
        promote(&text("market", 2)),
        Change::remove(name("market")),
        Change::rollback_of(Some(name("market")), false, Some(2)),
        Change::Stop { reason: "a fire".into() },
        Change::lift("stop", false),
    ];
    for change in own {
        let (what, answer) = (change.to_string(), cluster.try_within(REMIT, change));
        assert!(matches!(answer, Answer::Saved { .. }), "{what}: {answer:?}");
    }
    assert_eq!((&*cluster.files(), cluster.has_a_note()), ("curtail market-4 thermal-5", true));
}

#[test]
fn a_key_that_is_limited_to_the_only_program_cannot_roll_the_grid_back_with_it() {
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("second.rules", &CURTAIL.replace("1.5", "2.5")));
    cluster.save(another_grid());
    let answer = cluster.try_within("program:main", Change::rollback(Some(1)));
    assert!(matches!(&answer, Answer::Refused { reason } if reason.contains("the grid model")), "{answer:?}");
    assert!(matches!(cluster.try_within("program:main", roll_back("main")), Answer::Saved { .. }));
    assert_eq!((&*cluster.files(), cluster.has_a_note()), ("curtail", true));
}

#[test]
fn a_limited_key_cannot_change_which_feeder_a_device_is_on() {
    let mut cluster = Cluster::of_three_teams();
    let moved = text("market", 4)
        + " table feeder(id; controller) at controller. view on(bus, feeder) topology. on(B, \"f1\") if bus(B, _).";
    let answer = cluster.try_within("program:market", deploy("moved.rules", &moved));
    assert!(matches!(&answer, Answer::Refused { reason } if reason.contains("`topology`")), "{answer:?}");
    cluster.save(deploy("moved.rules", &moved));
    let answer = cluster.try_within("program:market", deploy("lower.rules", &moved.replace("(I, 4)", "(I, 3)")));
    assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
}

#[test]
fn programs_change_a_declaration_that_they_share_in_one_deploy() {
    let mut cluster = Cluster::of(3);
    let sharing = |name: &str, ty: &str| {
        program(&format!("{name}.rules"), &format!("{} fact price(; cents: {ty}) everywhere.", text(name, 4)))
    };
    let both = |ty| Change::deploy_all(vec![sharing("market", ty), sharing("thermal", ty)], None);
    cluster.save(both("number"));
    cluster
        .assert_refuses(Change::deploy(Some(sharing("market", "0..99")), None), "declare the fact `price` differently");
    let answer = cluster.try_within("program:market", both("0..99"));
    assert!(matches!(&answer, Answer::Refused { reason } if reason.contains("the program thermal")), "{answer:?}");
    cluster.save(both("0..99"));
    assert_eq!(cluster.history()[2], "[market, thermal] deploy market.rules and thermal.rules");
    cluster.assert_refuses(Change::deploy_all(vec![sharing("market", "0..99"); 2], None), "two of these");
}

#[test]
fn a_device_that_loses_its_last_claim_stays_in_the_plan_at_its_failsafe() {
    let mut cluster = Cluster::of(3);
    let enrolled = text("market", 4).replace("(I, 2) if inverter(I, _, _)", "(I, 2) if enrolled(I)");
    cluster.save(deploy("market.rules", &format!("{enrolled} fact enrolled(inverter) at inverter.")));
    cluster.save(put("enrolled inverter=f1i0"));
    cluster.save(put("enrolled inverter=f1i1"));
    let left = |cluster: &mut Cluster| {
        cluster.settle(3);
        let slices = cluster.plans.values().next_back().unwrap().iter().map(|it| it.open().unwrap());
        let dropped = slices.flat_map(|it| it.dropped.into_values().flatten());
        let each = dropped
            .map(|it| (it.output.device.id.to_string(), (it.output.kind.failsafe().unwrap().to_f64(), it.since.0)));
        let all = std::collections::BTreeMap::from_iter(each);
        ["f1i0", "f1i1", "f1i2"].map(|id| all.get(id).copied())
    };
    let removal = Change::remove(name("main")).shelving_all();
    cluster.assert_refuses(removal.clone(), "--leave limit=unwritten");
    let removed = cluster.save(removal.leaving([("limit".into(), "unwritten".into())].into()));
    assert_eq!(left(&mut cluster), [None, None, Some((1.5, removed))]);

    let answer = cluster.try_change(delete("enrolled inverter=f1i0"));
    assert!(
        matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("f1i0, for one")),
        "{answer:?}"
    );
    cluster.save(edition("market", 3).shelving_all());
    assert_eq!(left(&mut cluster), [None; 3]);
    cluster.save(roll_back("market").leaving([("*".into(), "unwritten".into())].into()));
    let back = cluster.save(crate::operator::put_for("enrolled inverter=f1i2", Some(5))) - 1;
    assert_eq!(left(&mut cluster), [Some((2.0, back)), None, None]);
    cluster.run_for(seconds(6));
    assert_eq!(left(&mut cluster), [Some((2.0, back)), None, Some((2.0, back + 2))]);

    cluster.crash(0..3);
    cluster.start(0..3);
    assert_eq!(left(&mut cluster), [Some((2.0, back)), None, Some((2.0, back + 2))]);
}

#[test]
fn a_stop_holds_a_shared_output_at_the_tightest_of_its_failsafes() {
    let mut cluster = Cluster::of(3);
    let storing = |name: &str, failsafe: u32| {
        let rules =
            format!("failsafe discharge(I, {failsafe}) if inverter(I, _, _). discharge(I, 9) if inverter(I, _, _).");
        deploy(
            "storing.rules",
            &format!("{} output discharge(inverter; kw: number) at inverter take min. {rules}", text(name, 4)),
        )
    };
    cluster.save(storing("market", 0));
    cluster.save(storing("thermal", 2));
    cluster.save(Change::Stop { reason: "a fire".into() });
    cluster.save(storing("thermal", 3));
    cluster.assert_refuses(storing("market", 1), "would move it to 0..1");
    cluster.assert_refuses(Change::remove(name("market")), "would move it to 0..3");
}

#[test]
fn after_two_restores_a_rollback_gives_the_program_of_the_revision_named() {
    let mut cluster = Cluster::of_three_teams();
    let monday = cluster.backup();
    let wanted = cluster.save(edition("market", 6));
    let removed = cluster.save(Change::remove(name("thermal")));
    cluster.save(edition("market", 7));
    cluster.save(edition("storm", 8));
    let tuesday = cluster.backup();
    cluster.lose_every_disk(seconds(1));
    let first_restore = cluster.save(restore(&monday));
    cluster.save(restore(&tuesday));
    assert_eq!(cluster.files(), "curtail market-7 storm-8");
    for (program, to, files) in [
        ("market", wanted, "curtail market-6 storm-8"),
        ("market", first_restore, "curtail market-4 storm-8"),
        ("thermal", first_restore, "curtail market-4 storm-8 thermal-5"),
        ("thermal", removed, "curtail market-4 storm-8"),
        ("storm", first_restore, "curtail market-4"),
    ] {
        cluster.save(Change::rollback_of(Some(name(program)), false, Some(to)));
        assert_eq!(cluster.files(), files, "{program} to {to}");
    }
}

/// Keepers that have heard from no controller number their deploys from 1 again, and a restore moves those after the backup's.
#[test]
fn a_rollback_gives_the_program_that_the_history_lists_though_two_deploys_had_one_revision() {
    for stopgaps in [1, 4] {
        let mut cluster = Cluster::of_three_teams();
        cluster.save(edition("market", 6));
        let (backup, (_, model)) = (cluster.backup(), cluster.read().as_deployed().unwrap());
        cluster.lose_every_disk(seconds(1));
        cluster.plans.clear();
        assert_eq!(cluster.save(Change::deploy(Some(program("stopgap.rules", CURTAIL)), Some(&model))), 1);
        (0..stopgaps).for_each(|at| _ = cluster.save(edition("market", 10 + at)));
        cluster.save(edition("storm", 8));
        cluster.save(restore(&backup));
        assert_eq!(cluster.files(), "curtail market-6 thermal-5");
        let history = cluster.history();
        let own = (0..stopgaps).map(|at| format!("market-{}", 10 + at));
        for file in own.chain(["market-4".to_owned(), "market-6".to_owned()]) {
            let listed = 1 + history.iter().position(|what| what.contains(&format!("{file}.rules"))).unwrap();
            cluster.save(Change::rollback_of(Some(name("market")), false, Some(listed as u64)));
            assert_eq!(cluster.files(), format!("curtail {file} thermal-5"), "{stopgaps} stopgaps, to {listed}");
        }
    }
}

#[test]
fn a_restore_keeps_the_keepers_own_deploys_though_the_backup_has_a_later_one() {
    let mut cluster = Cluster::of_three_teams();
    let (backup, (_, model)) = (cluster.backup(), cluster.read().as_deployed().unwrap());
    cluster.lose_every_disk(seconds(1));
    cluster.plans.clear();
    cluster.save(Change::deploy(Some(program("stopgap.rules", CURTAIL)), Some(&model)));
    cluster.save(edition("storm", 8));
    cluster.save(restore(&backup));
    assert_eq!(cluster.files(), "curtail market-4 thermal-5");
    assert!(cluster.history()[3].contains("stopgap.rules"));
    cluster.save(Change::rollback_of(Some(ProgramName::MAIN), false, Some(4)));
    assert_eq!(cluster.files(), "stopgap market-4 thermal-5");
}

#[test]
fn a_deploy_is_refused_if_its_topology_would_differ_from_another_programs() {
    let with = |name: &str, rule: &str| {
        let declared = "table feeder(id; controller) at controller. view on(bus, feeder) topology.";
        deploy(&format!("{name}.rules"), &format!("{} {declared} {rule}", text(name, 4)))
    };
    let mut cluster = Cluster::of_three_teams();
    cluster.save(with("market", "on(B, \"f1\") if bus(B, _)."));
    cluster.save(with("thermal", "on(Bus, \"f1\") if bus(Bus, _)."));
    cluster.assert_refuses(with("thermal", "on(B, \"f2\") if bus(B, _)."), "different rules for the `topology`");
}

#[test]
fn a_shared_name_does_not_take_the_place_of_another_programs_view() {
    let mut cluster = Cluster::of_three_teams();
    let view = "high(B) if bus(B, _). limit(I, 1) if inverter(I, B, _), high(B).";
    cluster.save(deploy("high.rules", &(text("thermal", 5) + view)));
    let fact = deploy("fact.rules", &(text("market", 4) + " fact high(bus) at bus."));
    cluster.assert_refuses(fact, "`high` now means `thermal.high`");
    cluster.save(deploy("own.rules", &(text("market", 4) + view)));
}

#[test]
fn another_programs_state_or_range_refuses_no_put_and_no_override() {
    let mut cluster = Cluster::of_three_teams();
    let state = "state thermal_cap(inverter; on: 0..1 starts 0) at inverter. limit(I, 2) if thermal_cap(I, 1).";
    for name in ["a", "z"] {
        cluster.save(deploy(
            "own.rules",
            &(text(name, 4).replace("kw: number) at inverter take", "kw: 1..9) at inverter take") + state),
        ));
    }
    cluster.save(put("thermal_cap inverter=f1i0 kw=1"));
    let crews = r#"{"do": "override", "name": "wo", "output": "limit", "at_most": "0", "on": ["inverter/f1i0"], "reason": "a crew"}"#;
    cluster.save(serde_json::from_str(crews).unwrap());
}

#[test]
fn a_built_in_fact_is_declared_as_it_is_built_in() {
    let mut cluster = Cluster::of_three_teams();
    let declaring = |columns: &str| {
        deploy("homes.rules", &format!("{} fact sep2_nmi(lfdi: text{columns}) everywhere.", text("market", 4)))
    };
    cluster.assert_refuses(declaring(""), "declare the fact `sep2_nmi` differently");
    cluster.save(declaring("; nmi: text"));
}

#[test]
fn a_limited_keys_repeated_stops_are_one() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(Change::Stop { reason: "another's".into() });
    for nth in 0..5 {
        let answer = cluster.try_within("program:market", Change::Stop { reason: format!("closed {nth}") });
        assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
    }
    cluster.run_for(seconds(1));
    let leader = cluster.settle(3);
    let in_force = cluster.boards[leader].keeper.as_ref().unwrap().overrides(usize::MAX);
    let mut reasons = Vec::from_iter(in_force.into_iter().map(|it| it.reason));
    reasons.sort();
    assert_eq!(reasons, ["another's", "closed 4"]);
}

#[test]
fn a_program_that_faults_on_anothers_fact_is_halted_until_it_can_run_again() {
    let shared = "fact thermal_cap(inverter; kw: number) at inverter.";
    let faults = [
        "limit(I, 1 / Kw) if thermal_cap(I, Kw).",
        "view least(kw: 1..9). least(min Kw) if thermal_cap(_, Kw). limit(I, Kw) if inverter(I, _, _), least(Kw).",
    ];
    for fault in faults {
        let mut cluster = Cluster::of_three_teams();
        cluster.save(deploy("frail.rules", &format!("{} {shared} {fault}", text("market", 4))));
        let halted = |cluster: &mut Cluster| {
            cluster.run_for(seconds(3));
            Vec::from_iter(cluster.read().programs().halted().map(ToString::to_string))
        };
        let answer = cluster.try_change(put("thermal_cap inverter=f1i0 kw=0"));
        assert!(matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("halted")), "{answer:?}");
        assert_eq!(halted(&mut cluster), ["market"]);
        let leader = cluster.settle(3);
        assert!(cluster.boards[leader].keeper.as_ref().unwrap().status().alarms.concat().contains("market is halted"));

        cluster.save(delete("thermal_cap inverter=f1i0"));
        assert!(halted(&mut cluster).is_empty());
        cluster.save(roll_back("market"));
        assert_eq!(cluster.files(), "curtail market-4 thermal-5");
    }
}

#[test]
fn a_fact_that_only_the_faulty_program_reads_is_refused_if_it_would_hold_no_device() {
    let mut cluster = Cluster::of_three_teams();
    let frail = "fact share(inverter; n: number) at inverter. limit(I, 1 / N) if share(I, N).";
    cluster.save(deploy("frail.rules", &(text("market", 4) + frail)));
    cluster.assert_refuses(put("share inverter=f1i0 n=0"), "frail.rules");
}

#[test]
fn a_programs_deploys_do_not_use_up_the_grids_rollback() {
    let mut cluster = Cluster::of_three_teams();
    cluster.save(another_grid());
    (0..40).for_each(|kw| _ = cluster.save(edition("market", kw)));
    cluster.save(Change::rollback_of(None, true, None));
    assert!(!cluster.has_a_note());
}

impl Cluster {
    fn halted(&mut self) -> Vec<String> {
        self.run_for(seconds(3));
        Vec::from_iter(self.read().programs().halted().map(ToString::to_string))
    }

    /// By the reference, on the texts and the facts in force.
    fn rows_of(&mut self, program: &str, relation: &str) -> Vec<String> {
        let snapshot = self.read();
        let (programs, grid) = snapshot.all_in_force().unwrap();
        let program = programs.named(&name(program)).unwrap();
        let model = poletop_language::Model::bind(program, &programs.grid_of(program, &grid)).unwrap();
        let reference = poletop_reference::Reference::prepare(program, &model).unwrap();
        let run = reference.evaluate(&Default::default());
        match relation {
            "failsafe" => {
                run.setpoints().map(|it| format!("{} {:?}", it.device, run.failsafe(it.output, it.device))).collect()
            }
            _ => run.rows(program.relation_named(relation).unwrap()).iter().map(|row| format!("{row:?}")).collect(),
        }
    }
}

#[test]
fn no_halt_does_without_a_failsafe_or_a_trip() {
    let latch = "state off(inverter; on: 0..1 starts 0) at inverter. limit(I, 0) if off(I, 1).";
    let share = "fact thermal_cap(inverter; kw: number) at inverter. share(I, 1 / Kw) if thermal_cap(I, Kw).";
    for rules in
        ["failsafe limit(I, Kw) if share(I, Kw).".to_owned(), format!("{latch} next off(I, 1) if share(I, 2).")]
    {
        let mut cluster = Cluster::of_three_teams();
        cluster.save(deploy("frail.rules", &format!("{} {share} {rules}", text("market", 4))));
        cluster.save(put("thermal_cap inverter=f1i0 kw=2"));
        cluster.save(put("thermal_cap inverter=f1i1 kw=0.5"));
        let seen = |cluster: &mut Cluster| ["failsafe", "share"].map(|it| cluster.rows_of("market", it));
        let before = seen(&mut cluster);
        for device in ["f1i0", "f1i1", "f1i2"] {
            cluster.save(put(&format!("thermal_cap inverter={device} kw=0")));
            assert_eq!((cluster.halted(), seen(&mut cluster)), (vec!["market".to_owned()], before.clone()));
        }
        cluster.save(put("thermal_cap inverter=f1i0 kw=4"));
        assert!(cluster.rows_of("market", "share")[0].contains("0.25"));
    }
}

#[test]
fn whatever_a_tag_breaks_it_is_saved_and_holds_its_inverter_even_in_the_program_that_it_halts() {
    let tagged = "fact tag(inverter) at inverter. out(I) if tag(I). limit(I, 0) if out(I).";
    let free = r#"free(sum 0) if inverter(_, _, _). free(sum 1) if inverter("f1i0", _, _), not out("f1i0")."#;
    let faults = [
        format!("{free} limit(I, 9 / N) if inverter(I, _, _), free(N)."),
        format!("{free} failsafe limit(I, 1 / N) if inverter(I, _, _), free(N)."),
        "big(sum 9e11) if out(_). big(sum 9e11) if tag(_). limit(I, 9) if inverter(I, _, _), big(_)."
            .replace("9e11", "900000000000"),
        "output bid(inverter; kw: number) at inverter. bid(I, 5) if inverter(I, _, _), not tag(I).
            failsafe bid(I, 1) if inverter(I, _, _). failsafe bid(I, 0) if out(I)."
            .to_owned(),
        format!("{free} failsafe limit(I, 0) if tag(I). failsafe limit(I, 1 / N) if inverter(I, _, _), free(N)."),
        "up(I, max 1) if tag(I). up(I, max N) if tag(I), up(I, N). limit(I, N) if up(I, N).".to_owned(),
    ];
    for (fault, program) in faults.iter().flat_map(|it| [(it, "main"), (it, "market")]) {
        let mut cluster = Cluster::of(3);
        let heading = if program == "main" { "" } else { "program market." };
        let text = format!("{heading} {SHARED} limit(I, 9) if inverter(I, _, _). {tagged} {fault}");
        cluster.save(deploy("frail.rules", &text).shelving_all());
        cluster.save(put("tag inverter=f1i0"));
        assert_eq!(cluster.halted(), [program], "{fault}");
        assert!(cluster.rows_of(program, "failsafe").contains(&"f1i0 Some(0.000000)".to_owned()), "{fault}");
        cluster.save(delete("tag inverter=f1i0"));
        assert!(cluster.halted().is_empty());
    }
}

#[test]
fn a_tag_that_acts_through_the_faulty_rule_or_its_kin_still_holds() {
    let free = r#"free(sum 0) if inverter(_, _, _). free(sum 1) if inverter("f1i0", _, _), not tag("f1i0")."#;
    for rules in [
        "most(I, min 0) if tag(I). most(I, min Kw) if inverter(I, _, _), free(N), Kw = 9 / N. limit(I, Kw) if most(I, Kw).",
        "failsafe limit(I, 0) if tag(I). failsafe limit(I, 1 / N) if inverter(I, _, _), not tag(I), free(N). limit(I, 9) if inverter(I, _, _), not tag(I).",
        "part(I, 0) if tag(I). part(I, 9) if inverter(I, _, _), not tag(I). limit(I, W / N) if part(I, W), free(N).",
    ] {
        let mut cluster = Cluster::of(3);
        cluster.save(
            deploy("frail.rules", &format!("{SHARED} fact tag(inverter) at inverter. {free} {rules}")).shelving_all(),
        );
        cluster.save(put("tag inverter=f1i0"));
        assert!(cluster.rows_of("main", "failsafe").contains(&"f1i0 Some(0.000000)".to_owned()), "{rules}");
    }
}

#[test]
fn a_slip_that_turns_nothing_off_halts_no_grid() {
    let mut cluster = Cluster::of(3);
    let rules =
        "fact cap(inverter; kw: number) at inverter. limit(I, Kw) if cap(I, Kw). limit(I, Kw * 1000) if cap(I, Kw).";
    cluster.save(deploy("frail.rules", &format!("{SHARED} {rules}")).shelving_all());
    cluster.assert_refuses(put("cap inverter=f1i0 kw=9999999999"), "frail.rules");
}

#[test]
fn no_change_waits_for_a_try_at_resuming_a_program() {
    let mut cluster = Cluster::of_three_teams();
    let frail = "fact thermal_cap(inverter; kw: number) at inverter. limit(I, 1 / Kw) if thermal_cap(I, Kw).";
    cluster.save(deploy("frail.rules", &(text("market", 4) + frail)));
    cluster.save(put("thermal_cap inverter=f1i0 kw=0"));
    let leader = cluster.settle(3);
    cluster.compile_time = seconds(4);
    cluster.save(put("thermal_cap inverter=f1i1 kw=1"));
    let ticket = cluster.send_as("bob", leader, put("thermal_cap inverter=f1i2 kw=1"));
    assert!(cluster.run_until(seconds(5), |cluster| cluster.answers.contains_key(&ticket)));
}

#[test]
fn a_program_whose_stop_a_fact_would_widen_is_halted_until_the_lift() {
    let mut cluster = Cluster::of_three_teams();
    let bid = "fact thermal_cap(inverter; kw: number) at inverter. output bid(inverter; kw: number) at inverter.
        failsafe bid(I, 1) if thermal_cap(I, _). failsafe bid(I, 2) if inverter(I, _, _), not thermal_cap(I, _).
        bid(I, 5) if inverter(I, _, _).";
    cluster.save(deploy("bid.rules", &format!("{} {bid}", text("market", 4))));
    cluster.save(put("thermal_cap inverter=f1i0 kw=1"));
    cluster.save(Change::Stop { reason: "an order".into() });
    let before = cluster.rows_of("market", "failsafe");
    cluster.save(delete("thermal_cap inverter=f1i0"));
    assert_eq!((cluster.halted(), cluster.rows_of("market", "failsafe")), (vec!["market".to_owned()], before));
    cluster.save(Change::lift("stop", false));
    assert!(cluster.halted().is_empty());
}

#[test]
fn programs_that_overload_a_board_only_together_are_refused() {
    let mut cluster = Cluster::of(3);
    let with_links = |kbit_s: f64| {
        let cells = move || std::iter::once("kbit_s".to_owned()).chain(std::iter::repeat(format!("{kbit_s:.0}")));
        grid_with("controller", move |text| {
            text.lines().zip(cells()).map(|(row, it)| format!("{row},{it}\n")).collect()
        })
    };
    let mut ever_narrower = std::iter::successors(Some(2_000.0), |it| Some(it * 0.85)).map(with_links);
    assert!(ever_narrower.any(|change| matches!(cluster.try_change(change), Some(Answer::Refused { .. }))));
    let twin = deploy("twin.rules", &format!("program twin. {CURTAIL}"));
    cluster.assert_refuses(twin.clone(), "under these 2 programs together");
    cluster.save(twin.insisting(true));
}

//! Several programs in one plan: each is planned as if it were alone.

use std::sync::Arc;

use poletop_compiler::{DroppedOutput, LeftDevice, Options, Plan, Planner, compile, compile_all};
use poletop_language::{Grid, Model, Number, Program, ProgramName, Programs, Readings, check};
use poletop_plan::{Part, Revision, SiteId};
use poletop_random::{World, with_states};
use poletop_reference::{Line, Reference};
use rayon::prelude::*;

use crate::incremental::edit;
use crate::wired::Wired;
use crate::{repository, with_sheet};

fn team(name: &str) -> Program {
    poletop_language::load(&repository(&format!("examples/teams/{name}.rules"))).unwrap()
}

fn village() -> Grid {
    let grid = Grid::load(&repository("examples/grids/village")).unwrap();
    with_sheet(with_sheet(grid, "queue", "inverter,place\nf1i1,1\nf1i2,2\n"), "enrolled", "inverter\nf2i1\n")
}

fn parts_of(plan: &Plan, program: &ProgramName) -> Vec<(SiteId, Arc<Part>)> {
    let all = plan.slices.iter().flat_map(|slice| slice.parts.iter().map(|part| (slice.label.site, part.clone())));
    all.filter(|(_, part)| part.program == *program).collect()
}

fn next(plan: &Plan, revision: u64) -> Options {
    Options { revision: Revision(revision), lineage: plan.lineage.clone(), ..Options::default() }
}

#[test]
fn a_named_program_claims_only_the_devices_that_its_failsafe_rules_cover() {
    let programs = Programs::link(["voltage", "thermal", "market"].map(team).into()).unwrap();
    let plan = compile_all(&programs, &village(), &Options::default()).unwrap();
    let claimed = |name: &str| {
        let parts = parts_of(&plan, &name.parse().unwrap());
        Vec::from_iter(parts.iter().flat_map(|(_, part)| part.outputs()).map(|it| it.device.id.to_string()))
    };
    assert_eq!(claimed("thermal"), ["f1i1", "f1i2"]);
    assert_eq!(claimed("market"), ["f2i1"]);
    assert_eq!(claimed("voltage").len(), village().sheets["inverter"].row_count());
    assert!(plan.warnings.is_empty() && programs.iter().all(|it| it.warnings.is_empty()), "{}", plan.warnings);
}

#[test]
fn a_program_that_comes_and_goes_leaves_the_plans_of_main_as_they_were() {
    let (main, grid, mut planner) = (crate::example("curtail"), village(), Planner::default());
    let first = compile(&main, &grid, &Options { revision: Revision(1), ..Options::default() }).unwrap();
    assert!(first.slices.iter().all(|slice| !slice.merges_claims));
    planner.plan(&main, &grid, &next(&first, 1)).unwrap();

    let both = Programs::link(vec![main.clone(), team("thermal")]).unwrap();
    let second = planner.plan_all(&both, &grid, &next(&first, 2), &|_, _| Ok(())).unwrap();
    assert_eq!(parts_of(second, &main.name), parts_of(&first, &main.name));
    let options = next(second, 3);
    assert_eq!(planner.kept_scopes(), 4, "main has a scope for each feeder");

    // Writes have carried revision 2, and the plans of main are of revision 1.
    let third = planner.plan(&main, &grid, &options).unwrap();
    assert_eq!(parts_of(third, &main.name), parts_of(&first, &main.name));
    assert!(third.slices.iter().all(|slice| slice.merges_claims && slice.parts.iter().all(|it| it.program.is_main())));
}

#[test]
fn a_dropped_output_stays_at_the_devices_that_no_program_claims() {
    let (programs, mut planner) = (Programs::from(team("market")), Planner::default());
    let site = poletop_plan::NodeId::of("s1a").home_site();
    let devices =
        ["f2i1", "f2i2"].map(|id| LeftDevice { id: id.into(), site, failsafe: Number::ONE, since: Revision(1) }).into();
    let (name, table, columns, since, stop) =
        ("limit".into(), "inverter".into(), Vec::new(), Revision(1), <_>::default());
    let dropped = vec![Arc::new(DroppedOutput { name, table, columns, since, stop, devices })];
    let options = Options { dropped, ..Options::default() };
    for (enrolled, left) in [("f2i1", "f2i2"), ("f2i2", "f2i1")] {
        let grid = with_sheet(village(), "enrolled", &format!("inverter\n{enrolled}\n"));
        let plan = planner.plan_all(&programs, &grid, &options, &|_, _| Ok(())).unwrap();
        let dropped = plan.slices.iter().flat_map(|slice| slice.dropped.values().flatten());
        let (never_set, dropped): (Vec<_>, Vec<_>) =
            dropped.partition(|it| it.since == poletop_plan::Dropped::NEVER_SET);
        assert_eq!(Vec::from_iter(dropped.iter().map(|it| &*it.output.device.id)), [left]);
        assert_eq!(never_set.len(), grid.sheets["inverter"].row_count() - 2);
        assert!(plan.unclaimed(&programs, &grid).to_string().contains("no program claims `limit` for `f1i0` and"));
    }
}

#[test]
fn a_grid_wide_total_is_not_compiled_again_for_another_programs_fact() {
    let programs = Programs::link(vec![crate::example("backstop"), team("market")]).unwrap();
    let (grid, mut planner) = (with_sheet(village(), "cap", "kw\n100\n"), Planner::default());
    let options = next(planner.plan_all(&programs, &grid, &Options::default(), &|_, _| Ok(())).unwrap(), 1);
    let is_market = |name: &ProgramName, _: &Model| {
        assert_eq!(name.as_str(), "market");
        Ok(())
    };
    planner.plan_all(&programs, &with_sheet(grid, "dispatch", "share\n0.5\n"), &options, &is_market).unwrap();
    assert_eq!((planner.compiled_scopes(), planner.kept_scopes()), (1, 1));
}

#[test]
fn random_programs_have_the_parts_that_they_have_alone_and_those_agree_with_the_reference() {
    let count: u64 = std::env::var("POLETOP_PROGRAMS").map_or(60, |count| count.parse().unwrap());
    (0..count).into_par_iter().for_each(|seed| {
        let world = World::new(seed);
        let programs = link(&world.programs(seed));
        let plan = compile_all(&programs, world.grid(), &Options::default()).unwrap();
        for program in programs.iter() {
            let (alone, context) = (compile(program, world.grid(), &Options::default()).unwrap(), &program.source.text);
            assert!(parts_of(&plan, &program.name) == parts_of(&alone, &program.name), "seed {seed}:\n{context}");
            let model = Model::bind(program, world.grid()).unwrap();
            let readings = Readings::bind(program, &model, &world.readings(seed)).unwrap();
            let readings = with_states(readings, program, &model, seed);
            let reference = Reference::prepare(program, &model).unwrap();
            let (run, round) = (reference.evaluate(&readings), Wired::new(&alone).round(&readings, None));
            let line = |(name, device, value, source): Line| {
                format!("{name},{device},{},{source}", value.map(|it| it.to_string()).unwrap_or_default())
            };
            let (computed, lines) = (round.to_csv(), run.lines().into_iter().map(line));
            assert_eq!(Vec::from_iter(computed.lines().skip(1)), Vec::from_iter(lines), "seed {seed}:\n{context}");
        }
    });
}

#[test]
fn any_series_of_deploys_removals_and_edits_is_planned_as_if_afresh() {
    let count: u64 = std::env::var("POLETOP_PROGRAMS").map_or(40, |count| count.parse().unwrap());
    (0..count).into_par_iter().for_each(|seed| {
        let (world, dice) = (World::new(seed), &mut fastrand::Rng::with_seed(seed));
        let (texts, mut planner) = (world.programs(seed), Planner::default().in_batches_of(Some(1)));
        let (mut grid, mut options) = (world.grid().clone(), Options::default());
        for step in 1..12 {
            let some = Vec::from_iter(texts.iter().filter(|_| dice.u8(..4) > 0).cloned());
            let (programs, edited) = (link(&some), if dice.bool() { edit(&grid, dice) } else { grid.clone() });
            let planned = planner.plan_all(&programs, &edited, &options, &|_, _| Ok(()));
            match (planned, compile_all(&programs, &edited, &options)) {
                (Ok(planned), Ok(fresh)) => {
                    assert!(planned.slices == fresh.slices && planned.lineage == fresh.lineage, "seed {seed}");
                    assert_eq!(planned.warnings.to_string(), fresh.warnings.to_string(), "seed {seed}");
                    (grid, options) = (edited, next(&fresh, step));
                }
                (planned, fresh) => assert!(planned.is_err() && fresh.is_err(), "seed {seed}"),
            }
        }
    });
}

fn link(texts: &[String]) -> Programs {
    Programs::link(texts.iter().map(|text| check("random.rules", text).unwrap()).collect()).unwrap()
}

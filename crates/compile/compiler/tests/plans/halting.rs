//! Random programs whose rules overlook a random change of facts, as the keepers have a faulty one do.

use poletop_compiler::{Options, Planner};
use poletop_language::{Culprit, Grid, Halt, Kind, Model, Program, Readings, check};
use poletop_random::{World, with_states};
use poletop_reference::Reference;
use rayon::prelude::*;

use crate::wired::Wired;

#[test]
fn a_rule_that_overlooks_a_change_gives_what_it_gave_and_the_slices_agree() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(150, |count| count.parse().unwrap());
    let hidden: usize = (0..programs).into_par_iter().map(views_kept_from_a_change).sum();
    assert!(hidden as u64 > programs / 10, "only {hidden} views would have changed");
}

fn views_kept_from_a_change(seed: u64) -> usize {
    let world = World::new(seed);
    let text =
        [World::program, World::second_edition_program, World::commanding_program][seed as usize % 3](&world, seed);
    let plain = check("random.rules", &text).unwrap();
    let change = |grid: Grid, turn| world.fact_change(seed * 9 + turn).apply(&plain, &grid).unwrap_or(grid);
    let grids = [world.grid().clone(), (0..9).fold(world.grid().clone(), change)];
    let models = grids.each_ref().map(|grid| Model::bind(&plain, grid).unwrap());
    let readings = Readings::bind(&plain, &models[0], &world.complete_readings(seed)).unwrap();
    let readings = with_states(readings, &plain, &models[0], seed);
    let views = |program: &Program, grid: &Grid| {
        let model = Model::bind(program, grid).unwrap();
        let reference = Reference::prepare(program, &model).ok()?;
        let run = reference.evaluate(&readings);
        let mut planner = Planner::default().in_batches_of(Some(1));
        let plan = planner.plan(program, grid, &Options::default()).expect(&program.source.text);
        assert_eq!(
            Wired::new(plan).round(&readings, None).to_csv(),
            run.to_csv(),
            "seed {seed}:\n{}",
            program.source.text
        );
        Some(Vec::from_iter((0..plain.relations.len()).map(|id| run.rows(id))))
    };
    let (before, after, mut hidden) = (views(&plain, &grids[0]).unwrap(), views(&plain, &grids[1]), 0);
    let some = plain.rules.iter().skip(seed as usize % 3).step_by(3).flat_map(|rule| plain.culprits_at(rule.span));
    for culprit in std::collections::BTreeSet::from_iter(some.chain([Culprit::All])) {
        let mut halt = Halt::default();
        halt.overlook(&plain, culprit, models.each_ref());
        let halted = check("random.rules", &halt.after(&text).unwrap()).unwrap();
        let ([unchanged, changed], context) = (grids.each_ref().map(|it| views(&halted, it)), &halted.source.text);
        assert!(unchanged.is_some() && (changed.is_some() || culprit != Culprit::All), "seed {seed}:\n{context}");
        for view in (0..plain.relations.len()).filter(|&id| plain.relations[id].kind == Kind::View) {
            assert_eq!(unchanged.as_ref().unwrap()[view], before[view], "seed {seed}:\n{context}");
            let mut own = plain.rules.iter().filter(|rule| rule.head == view);
            let overlooks = culprit == Culprit::All || own.all(|rule| culprit == Culprit::Rule(rule.span.start));
            if let Some(changed) =
                changed.as_ref().filter(|_| overlooks && !plain.relations_behind(plain.topology).contains(&view))
            {
                assert_eq!(changed[view], before[view], "seed {seed}:\n{context}");
                hidden += usize::from(after.as_ref().is_none_or(|after| after[view] != before[view]));
            }
        }
    }
    hidden
}

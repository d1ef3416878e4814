//! Nodes whose shares have one name send the same rows, whatever else a change has done.

use std::collections::{BTreeMap, BTreeSet};

use poletop_compiler::{Options, Plan, compile_with_fan_in};
use poletop_language::{Attachment, Grid, Model, Readings, check};
use poletop_plan::{SharesName, TreeName};
use poletop_random::{World, with_states};
use rayon::prelude::*;

use crate::wired::Wired;
use crate::{attached, case_grid, plan, repository};

/// The program, and each that differs from it by one digit, one comparison or one rule.
fn variants(text: &str) -> Vec<String> {
    let with = |at: usize, old: &str, new: &str| format!("{}{new}{}", &text[..at], &text[at + old.len()..]);
    let swaps =
        [(" 0", " 1"), (" 1", " 2"), (" 2", " 3"), (" 5", " 4"), (" > ", " <= "), ("max ", "min "), (" + ", " - ")];
    let changed =
        swaps.into_iter().flat_map(|(old, new)| text.match_indices(old).map(move |(at, _)| with(at, old, new)));
    let rules = text.match_indices(" if ").map(|(at, _)| text[..at].rfind('\n').map_or(0, |it| it + 1));
    [text.to_owned()].into_iter().chain(changed).chain(rules.map(|at| with(at, "", "// "))).collect()
}

/// How many nodes of the variants have kept a name of the first program's, and how many have not.
fn compare(seed: u64) -> (usize, usize) {
    let world = World::new(seed);
    let text = if seed.is_multiple_of(2) { world.second_edition_program(seed) } else { world.mixed_program(seed) };
    let grid = attached(world.grid().clone(), Attachment::Local);
    let (mut sent, mut first, mut kept, mut lost) = (BTreeMap::new(), None, 0, 0);
    for text in variants(&text) {
        let Ok(program) = check("random.rules", &text) else { continue };
        let Ok(plan) = compile_with_fan_in(&program, &grid, &Options::default(), 3) else { continue };
        let (mut wired, model) = (Wired::new(&plan), Model::bind(&program, world.grid()).unwrap());
        for turn in 0..3 {
            let files = if turn == 0 { world.readings(seed) } else { world.complete_readings(seed + turn) };
            let readings =
                with_states(Readings::bind(&program, &model, &files).unwrap(), &program, &model, seed + turn);
            wired.round(&readings, None);
            for (name, read, rows) in wired.sent_up(&readings) {
                assert_eq!(*sent.entry((name, read)).or_insert(rows.clone()), rows, "seed {seed}:\n{text}");
            }
        }
        let names = shares(&plan);
        let common = names.intersection(first.get_or_insert(names.clone())).count();
        (kept, lost) = (kept + common, lost + names.len() - common);
    }
    (kept, lost)
}

/// Those of its gateways.
fn shares(plan: &Plan) -> BTreeSet<SharesName> {
    plan.slices.iter().flat_map(|slice| &slice.parts).flat_map(|part| &part.gateways).map(|leaf| leaf.shares).collect()
}

#[test]
fn shares_that_have_one_name_are_the_same_on_the_same_readings() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(24, |count| count.parse().unwrap());
    let (kept, lost) = (0..programs).into_par_iter().map(compare).reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    println!("{kept} gateways kept their names, and {lost} did not");
    assert!(kept > lost && lost > kept / 100);
}

fn names(example: &str, grid: &Grid, (old, new): (&str, &str)) -> (BTreeSet<TreeName>, BTreeSet<SharesName>) {
    let text = std::fs::read_to_string(repository(&format!("examples/programs/{example}.rules"))).unwrap();
    assert!(text.contains(old));
    let plan = plan(&check("next.rules", &text.replace(old, new)).unwrap(), grid);
    (plan.slices.iter().flat_map(|slice| &slice.parts).map(|part| part.tree).collect(), shares(&plan))
}

#[test]
fn a_constant_changes_no_tree_and_only_the_shares_that_it_is_in() {
    let [before, margin, top] =
        [("", ""), ("0.003", "0.004"), ("1.05", "1.049")].map(|it| names("curtail", &case_grid("curtail"), it));
    assert_eq!(before, margin);
    assert_eq!(before.0, top.0);
    assert_ne!(before.1, top.1);
}

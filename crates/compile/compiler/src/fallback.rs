//! Writes the circuit by which a gateway works out the fail-safes that its devices' own rows bound: those of schedules, states and timers.
//!
//! It has its own copy of each view that it needs, since the plan may compute that at a controller.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::OwnBounds;
use poletop_plan::{Cell, CellId, Circuit, Derivation, Output, Step};
use rustc_hash::FxHashMap;

use crate::ground::Ground;
use crate::lower::enlist;
use crate::scope::{Scope, renamed};

/// For a gateway with these readings, and these outputs with their cells. `None` if no rule of `bounds` applies there.
pub fn circuit(
    ground: &Ground,
    bounds: &OwnBounds,
    readings: &[CellId],
    outputs: &[(CellId, &Output)],
) -> Option<Circuit> {
    let scope = behind_the_bounds(ground, bounds, outputs)?;
    let declared = BTreeMap::from_iter(outputs.iter().filter_map(|&(cell, it)| Some((cell, it.kind.failsafe()?))));
    let mut circuit = Circuit {
        optional: vec![true; readings.len()],
        reading_ranges: readings.iter().map(|&cell| ground.family(cell).ranges.clone()).collect(),
        ..Circuit::default()
    };
    let mut add_constant = |cell: Cell| {
        circuit.constants.push(cell);
        (readings.len() + circuit.constants.len() - 1) as CellId
    };
    let empty = add_constant(Cell::default());
    let mut numbers: FxHashMap<CellId, CellId> = readings.iter().copied().zip(0..).collect();
    numbers.extend(scope.cells.iter().zip(&scope.constants).map(|(cell, it)| (cell.id, add_constant(it.clone()))));
    for cell in scope.cells.iter().filter(|cell| bounds.assumed.contains(&ground.family(cell.id).relation)) {
        numbers.insert(cell.id, add_constant(Cell { count: 1, ..Cell::default() }));
    }
    let mut steps = Vec::new();
    for (place, cell) in scope.cells.iter().enumerate().filter(|&(place, _)| !scope.derivations[place].is_empty()) {
        let row =
            declared.get(&cell.id).map(|it| Cell { marked: false, count: 1, words: [it.millionths()][..].into() });
        steps.push((cell, &scope.derivations[place], Vec::from_iter(row.map(&mut add_constant))));
    }
    numbers.extend(steps.iter().map(|(cell, ..)| cell.id).zip((readings.len() + circuit.constants.len()) as CellId..));

    let number = |cell: CellId| numbers.get(&cell).copied().unwrap_or(empty);
    let (mut rules, mut families) = (Vec::new(), Vec::new());
    for (cell, derivations, shares) in steps {
        let derivations = derivations.iter().map(|it| Derivation {
            template: enlist(&mut rules, it.template),
            ..renamed(it, |read| number(scope.cells[read as usize].id))
        });
        let merge = enlist(&mut families, ground.family_of[cell.id as usize]);
        circuit.up.push(Step { merge, whole: true, cycle: cell.cycle, shares, derivations: derivations.collect() });
    }
    Some(Circuit {
        setpoints: outputs.iter().map(|&(cell, _)| number(cell)).collect(),
        templates: rules.iter().map(|&rule| ground.residuals[rule as usize].template.clone()).collect(),
        merges: families.iter().map(|&it| ground.families[it as usize].folds.clone()).collect(),
        merge_ranges: families.iter().map(|&it| ground.families[it as usize].ranges.clone()).collect(),
        ..circuit
    })
}

/// The outputs that have derivations by those rules, with only those, and all that they read. What is assumed has none.
fn behind_the_bounds(ground: &Ground, bounds: &OwnBounds, outputs: &[(CellId, &Output)]) -> Option<Scope> {
    let bounding = |&(cell, _): &(CellId, _)| {
        let all = ground.derivations[cell as usize].iter();
        (cell, Vec::from_iter(all.filter(|it| bounds.rules.contains(&(it.template as usize))).cloned()))
    };
    let mut chosen = BTreeMap::from_iter(outputs.iter().map(bounding).filter(|(_, it)| !it.is_empty()));
    let mut members = BTreeSet::from_iter(chosen.keys().copied());
    let mut pending = Vec::from_iter(chosen.values().flatten().flat_map(Derivation::reads));
    while let Some(cell) = pending.pop() {
        if bounds.assumed.contains(&ground.family(cell).relation) {
            members.insert(cell);
            chosen.insert(cell, Vec::new());
        } else if ground.constants[cell as usize].is_none() && members.insert(cell) {
            pending.extend(ground.derivations[cell as usize].iter().flat_map(Derivation::reads));
        }
    }
    (!members.is_empty()).then(|| {
        let mut scope = Scope::with_only(ground, &Vec::from_iter(members), &[], &chosen);
        scope.rank_texts(ground);
        scope
    })
}

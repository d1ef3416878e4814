//! Which cells could depend on some others.

use poletop_plan::{Cell, CellId, Circuit, Derivation, Mode, Step};

/// For each cell, whether it is one of these or could depend on one. The circuit must be [sound](crate::is_sound).
///
/// `known` has the present contents of the first cells, or of none. A rule that needs a row of one that is empty, and that
/// does not itself depend on the sources, gives nothing whatever those hold.
pub fn dependents(circuit: &Circuit, sources: &[CellId], known: &[Cell]) -> Vec<bool> {
    let of_children: usize = circuit.children.iter().map(|child| child.up.len()).sum();
    let first_up = circuit.optional.len() + circuit.constants.len() + of_children;
    let first_down = first_up + circuit.up.len() + circuit.from_parent.len();
    let mut found = vec![false; first_down + circuit.down.len()];
    sources.iter().for_each(|&cell| found[cell as usize] = true);
    for (mut steps, mut first) in [(&circuit.up[..], first_up), (&circuit.down[..], first_down)] {
        // Each cell of a cycle depends on all the others.
        while let Some(step) = steps.first() {
            let (cycle, rest) = steps.split_at(step.cycle.max(1) as usize);
            let depends = found[first..][..cycle.len()].contains(&true)
                || cycle.iter().any(|step| reads_any(circuit, step, &found, known));
            found[first..][..cycle.len()].fill(depends);
            (steps, first) = (rest, first + cycle.len());
        }
    }
    found
}

fn reads_any(circuit: &Circuit, step: &Step, found: &[bool], known: &[Cell]) -> bool {
    let is_found = |cell: CellId| found[cell as usize];
    let stays_empty =
        |&cell: &CellId| !is_found(cell) && known.get(cell as usize).is_some_and(|it| !it.marked && it.count == 0);
    let is_idle = |derivation: &Derivation| {
        circuit.templates[derivation.template as usize].mode == Mode::Plain && derivation.cells.iter().any(stays_empty)
    };
    step.shares.iter().copied().any(is_found)
        || step.derivations.iter().any(|it| it.reads().any(is_found) && !is_idle(it))
}

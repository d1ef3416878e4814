//! Which cells could depend on some others.

use poletop_plan::{CellId, Circuit, Step};

/// For each cell, whether it is one of these or could depend on one. The circuit must be [sound](crate::is_sound).
pub fn dependents(circuit: &Circuit, sources: &[CellId]) -> Vec<bool> {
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
                || cycle.iter().flat_map(Step::reads).any(|cell| found[cell as usize]);
            found[first..][..cycle.len()].fill(depends);
            (steps, first) = (rest, first + cycle.len());
        }
    }
    found
}

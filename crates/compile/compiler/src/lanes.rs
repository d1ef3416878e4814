//! Finds how high in its tree each reading is needed. See [`Lane`].
//!
//! Two readings share a lane if anything that is sent up depends on both. So the readings fall into classes, and the lane
//! of a class is the depth of the highest part that is sent anything from it.

use petgraph::unionfind::UnionFind;
use poletop_plan::{Circuit, Lane};

use crate::lower::Draft;
use crate::tree::Position;

/// `parts` are those of one scope, by position.
pub fn assign(parts: &mut [Draft], children: &[Vec<Position>]) {
    // Each cell of each part's pass up gets a number in the whole scope.
    let mut firsts = vec![0];
    parts.iter().for_each(|part| firsts.push(firsts[firsts.len() - 1] + part.circuit.cells_up()));
    let mut classes = UnionFind::<usize>::new(firsts[parts.len()]);
    for ((part, &first), children) in parts.iter().zip(&firsts).zip(children) {
        join_what_is_sent(&part.circuit, |one, other| _ = classes.union(first + one, first + other));
        for (&child, fields) in children.iter().zip(&part.circuit.children) {
            for (sent, received) in parts[child].circuit.to_parent.iter().zip(&fields.up) {
                classes.union(firsts[child] + sent.cell as usize, first + received.cell as usize);
            }
        }
    }

    let class_of = classes.into_labeling();
    let mut lanes = vec![Lane::MAX; class_of.len()];
    for (part, cells) in parts.iter().zip(firsts.windows(2)) {
        class_of[cells[0]..cells[1]].iter().for_each(|&class| lanes[class] = lanes[class].min(part.depth));
    }
    for (part, &first) in parts.iter_mut().zip(&firsts) {
        let lane = |cell: usize| lanes[class_of[first + cell]];
        part.inputs.iter_mut().enumerate().for_each(|(cell, input)| input.lane = lane(cell));
        let Circuit { children, to_parent, .. } = &mut part.circuit;
        let fields = children.iter_mut().flat_map(|child| &mut child.up).chain(to_parent);
        fields.for_each(|field| field.lane = lane(field.cell as usize));
    }
}

/// Calls `join` for each cell that what is sent up depends on, with each cell that it reads. Constants tie nothing.
fn join_what_is_sent(circuit: &Circuit, mut join: impl FnMut(usize, usize)) {
    let first_step = circuit.cells_up() - circuit.up.len();
    let constants = circuit.optional.len()..circuit.optional.len() + circuit.constants.len();
    let mut is_seen = vec![false; circuit.up.len()];
    let mut pending: Vec<usize> = circuit.to_parent.iter().map(|field| field.cell as usize).collect();
    while let Some(cell) = pending.pop() {
        let Some(step) = cell.checked_sub(first_step).filter(|&step| !std::mem::replace(&mut is_seen[step], true))
        else {
            continue;
        };
        for read in circuit.up[step].reads().map(|read| read as usize).filter(|read| !constants.contains(read)) {
            join(cell, read);
            pending.push(read);
        }
    }
}

//! Hands each node of a scope's tree its own work and its own sends.

use crate::cost::sizes::Sizes;
use crate::ground::Ground;
use crate::place::{Crossing, Pass, Placer, Way};
use crate::scope::Scope;
use crate::tree::Tree;

/// One node's share of a scope. Cells are still named by their place in the scope, and every list is in that order.
#[derive(Clone, Default)]
pub struct Local {
    pub readings: Vec<usize>,
    pub up: Vec<Task>,
    pub to_parent: Vec<Crossing>,
    pub from_parent: Vec<Crossing>,
    pub down: Vec<Task>,
    /// Setpoints, and rows of declared views.
    pub wanted: Vec<usize>,
}

/// Compute a cell, or this subtree's share of it.
#[derive(Clone)]
pub struct Task {
    pub cell: usize,
    pub whole: bool,
    /// Places among the scope's derivations.
    pub derivations: smallvec::SmallVec<[u32; 4]>,
}

/// Places a scope on its tree, and gives the result by position.
pub fn localize(ground: &Ground, scope: &Scope, sizes: &Sizes, tree: &Tree) -> Vec<Local> {
    let placer = Placer::new(ground, scope, sizes, tree);
    let placement = placer.best();
    let mut locals = vec![Local::default(); tree.sites.len()];
    let mut crossings = Vec::new();
    placer.route(&placement, |crossing| crossings.push(crossing));
    let mut crossings = crossings.into_iter().peekable();

    for (cell, &(node, pass)) in placement.cells.iter().enumerate() {
        let derivations = scope.derivations.span(cell..cell + 1);
        let task = |whole| Task { cell, whole, derivations: Default::default() };
        if cell >= scope.constants.len() && derivations.is_empty() {
            locals[node].readings.push(cell);
        } else if let Some(home) = placer.homes[cell] {
            locals[home].wanted.push(cell);
        }
        if !derivations.is_empty() {
            locals[node].tasks(pass).push(task(true));
        }
        while let Some(crossing) = crossings.next_if(|crossing| crossing.cell == cell) {
            let local = &mut locals[crossing.node];
            local.up.extend((crossing.way == Way::Share).then(|| task(false)));
            if crossing.way == Way::Down { &mut local.from_parent } else { &mut local.to_parent }.push(crossing);
        }
        for derivation in derivations {
            let task = locals[placement.derivations[derivation]].tasks(pass).last_mut();
            task.expect("a derivation runs where its head, or a share of it, is").derivations.push(derivation as u32);
        }
    }
    locals
}

impl Local {
    fn tasks(&mut self, pass: Pass) -> &mut Vec<Task> {
        match pass {
            Pass::Up => &mut self.up,
            Pass::Down => &mut self.down,
        }
    }
}

//! What one part costs to store and to run.

use std::collections::BTreeMap;

use poletop_language::{Role, RuleId};
use rustc_hash::FxHashMap;

use super::constants::{BATCHING_CORES, FRAMES_PER_S, OPERATION_CPU_S, READINGS_PER_GATEWAY, STEP_OPERATIONS};
use super::copies;
use super::sizes::{Sizes, merge_operations};
use crate::ground::Ground;
use crate::localize::Local;
use crate::place::Way;
use crate::scope::Scope;

// The encoded sizes of a circuit's pieces.
const STEP_BYTES: f64 = 5.0;
const DERIVATION_BYTES: f64 = 4.0;
const CELL_NUMBER_BYTES: f64 = 2.0;
const CONSTANT_BYTES: f64 = 4.0;
const FIELD_BYTES: f64 = 5.0;
const DEVICE_BYTES: f64 = 30.0;

/// A bit for each neighbour whose frames can change a cell. Neighbours share bits if there are very many.
type Senders = u128;

#[derive(Debug, Default)]
pub struct Effort {
    /// To run every step once, and to encode and decode every frame.
    pub pass_operations: f64,
    /// To take one frame from each neighbour and gateway, and each time rerun only the steps downstream of it.
    pub rerun_operations: f64,
    /// The part's encoded size, before compression.
    pub bytes: f64,
    /// The operations of one pass, by the rule that they are for.
    pub by_rule: BTreeMap<RuleId, f64>,
    /// The values that its gateways send, and that they are sent.
    pub device_values: usize,
    /// Those that they send besides, as the past of what timers could depend on.
    pub past_values: f64,
}

impl Effort {
    pub fn of(ground: &Ground, scope: &Scope, sizes: &Sizes, local: &Local, children: &[&Local]) -> Effort {
        let bit = |sender: usize| -> Senders { 1 << (sender % Senders::BITS as usize) };
        let mut effort = Effort::default();
        let (mut senders, mut shares) = (FxHashMap::<usize, Senders>::default(), FxHashMap::<usize, f64>::default());
        local.from_parent.iter().for_each(|crossing| _ = senders.insert(crossing.cell, bit(0)));
        for (at, child) in children.iter().enumerate() {
            for crossing in &child.to_parent {
                *senders.entry(crossing.cell).or_default() |= bit(1 + at);
                if crossing.way == Way::Share {
                    *shares.entry(crossing.cell).or_default() += crossing.rows;
                }
            }
        }
        for (at, &cell) in local.readings.iter().enumerate() {
            senders.insert(cell, bit(1 + children.len() + at / READINGS_PER_GATEWAY));
            // A timer's own row changes once a second at most.
            let id = scope.cells[cell].id;
            if ground.relation(id).role != Role::Timer {
                effort.past_values += (copies(ground, scope, cell) - 1.0) * ground.family(id).folds.len() as f64;
            }
        }
        for &cell in local.readings.iter().chain(&local.wanted) {
            effort.device_values += ground.family(scope.cells[cell].id).folds.len();
            effort.bytes += DEVICE_BYTES;
        }
        for edge in children.iter().copied().chain([local]) {
            for crossing in edge.to_parent.iter().chain(&edge.from_parent) {
                effort.add(crossing.rule, copies(ground, scope, crossing.cell) * crossing.operations(), 1);
                effort.bytes += FIELD_BYTES;
            }
        }

        for task in local.up.iter().chain(&local.down) {
            let derivations =
                || task.derivations.iter().map(|&at| (at as usize, &scope.derivations.items[at as usize]));
            let read = derivations().flat_map(|(_, it)| it.reads()).map(|cell| cell as usize).chain([task.cell]);
            let from = read.filter_map(|cell| senders.get(&cell)).fold(0, |all, it| all | it);
            senders.insert(task.cell, from);
            let merging = shares.get(&task.cell).map_or(0.0, |rows| rows * merge_operations(sizes.rows[task.cell]));
            let copies = copies(ground, scope, task.cell);
            effort.add(
                scope.derivations[task.cell][0].template,
                copies * (STEP_OPERATIONS + merging),
                from.count_ones(),
            );
            effort.bytes += STEP_BYTES;
            for (at, derivation) in derivations() {
                effort.add(derivation.template, copies * sizes.derivations[at].operations, from.count_ones());
                effort.bytes += DERIVATION_BYTES
                    + CELL_NUMBER_BYTES * derivation.reads().count() as f64
                    + CONSTANT_BYTES * derivation.constants.len() as f64;
            }
        }
        effort
    }

    fn add(&mut self, rule: u32, operations: f64, reruns: u32) {
        self.pass_operations += operations;
        self.rerun_operations += operations * f64::from(reruns);
        *self.by_rule.entry(rule as RuleId).or_default() += operations;
    }

    pub fn pass_s(&self) -> f64 {
        self.pass_operations * OPERATION_CPU_S
    }

    /// The share of a core that it takes while every reading keeps changing.
    pub fn cores(&self) -> f64 {
        let each_frame = FRAMES_PER_S * self.rerun_operations * OPERATION_CPU_S;
        each_frame.min(BATCHING_CORES).max(self.least_cores())
    }

    /// The share that it cannot do without, however many frames it takes in one pass.
    pub fn least_cores(&self) -> f64 {
        FRAMES_PER_S * self.pass_s()
    }
}

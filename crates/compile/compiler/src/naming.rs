//! Names what a change may leave alone: a scope's tree, the shares that each node sends up, and the lanes of its readings.

use std::sync::Arc;

use poletop_plan::{CellId, Circuit, Field, Part, SharesName, SiteId, Step, Template, TreeName};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ground::Ground;
use crate::slices::hash;

/// Each template is hashed once.
pub struct Naming(FxHashMap<usize, u64>);

impl Naming {
    pub fn new(ground: &Ground) -> Naming {
        Naming(ground.residuals.iter().map(|it| (address(&it.template), hash(&it.template))).collect())
    }

    pub fn of_gateway(&self, circuit: &Circuit, readings: SharesName) -> SharesName {
        SharesName(hash(&(readings, &circuit.optional, &circuit.reading_ranges, self.of_what_is_sent(circuit))))
    }

    /// Its children and gateways have been named.
    pub fn of_part(&self, part: &Part) -> SharesName {
        let below = Vec::from_iter((0..part.circuit.children.len()).map(|place| part.shares_below(place)));
        SharesName(hash(&(below, self.of_what_is_sent(&part.circuit))))
    }

    /// Covers the steps that the fields depend on, and nothing that is needed only on the way down.
    fn of_what_is_sent(&self, circuit: &Circuit) -> u64 {
        let (first_constant, first_step) = (circuit.optional.len(), circuit.cells_up() - circuit.up.len());
        let first_of_a_child = first_constant + circuit.constants.len();
        // Cells are numbered afresh, in the order in which the fields first need them.
        let (mut numbers, mut needed) = (FxHashMap::<CellId, usize>::default(), Vec::new());
        let mut number = |cell: CellId, needed: &mut Vec<CellId>| {
            *numbers.entry(cell).or_insert_with(|| {
                needed.push(cell);
                needed.len() - 1
            })
        };
        let field = |it: &Field| Field { cell: number(it.cell, &mut needed) as CellId, ..*it };
        let mut text = Text::default();
        text.add(&Vec::from_iter(circuit.to_parent.iter().map(field)));
        let mut done = 0;
        while let Some(&cell) = needed.get(done) {
            done += 1;
            match cell as usize {
                reading if reading < first_constant => text.add(&(0, reading)),
                constant if constant < first_of_a_child => {
                    text.add(&(1, &circuit.constants[constant - first_constant]))
                }
                field if field < first_step => text.add(&(2, field - first_of_a_child)),
                step => {
                    let step = &circuit.up[step - first_step];
                    self.add_step(&mut text, step, circuit);
                    text.add(&Vec::from_iter(step.reads().map(|read| number(read, &mut needed))));
                    let tests = circuit.timer_tests.iter().filter(|test| test.step == cell);
                    let tests = tests.map(|it| (number(it.atom, &mut needed), number(it.timer, &mut needed), it.end));
                    text.add(&Vec::from_iter(tests));
                }
            }
        }
        hash(&text.0)
    }

    /// All but the cells that it reads.
    fn add_step(&self, text: &mut Text, step: &Step, circuit: &Circuit) {
        let Step { merge, whole, cycle, shares, derivations } = step;
        text.add(&(3, &circuit.merges[*merge as usize], &circuit.merge_ranges[*merge as usize], whole, cycle));
        text.add(&(shares.len(), derivations.len()));
        for derivation in derivations {
            let template = self.0[&address(&circuit.templates[derivation.template as usize])];
            let negated = Vec::from_iter(derivation.negated.iter().map(|it| (it.negation, &it.key)));
            text.add(&(template, &derivation.constants, negated));
        }
    }
}

fn address(template: &Arc<Template>) -> usize {
    Arc::as_ptr(template).addr()
}

#[derive(Default)]
struct Text(Vec<u8>);

impl Text {
    fn add(&mut self, value: &impl serde::Serialize) {
        self.0 = postcard::to_extend(value, std::mem::take(&mut self.0)).expect("plans always encode");
    }
}

/// It leaves out all that the parts compute. Their `tree` so far tells their scope from any other of the same shape.
pub fn of_tree(parts: &[Part], root: SiteId) -> TreeName {
    TreeName(hash(&(root, Vec::from_iter(parts.iter().map(|part| hash(&part.shape()))))))
}

/// Whether no frame of the scope is good under another plan, whatever its circuits. A gateway that lacks a plan has not heard what
/// that does to its timers, and may lack the schedules that were saved before it. Neither matters if nothing of them crosses an edge.
pub fn is_tied_to_its_plan(parts: &[Arc<Part>]) -> bool {
    parts.iter().any(|part| {
        let timers =
            FxHashSet::from_iter(part.outputs().filter(|it| it.atom().is_some()).map(|it| (&it.device, &it.name)));
        let mut sent = part.inputs().filter(|input| input.lane <= part.depth);
        sent.any(|input| input.is_scheduled || timers.contains(&(&input.device, &input.name)))
            || part.circuit.children.iter().flat_map(|it| it.up.iter().chain(&it.down)).any(|field| field.is_timed)
    })
}

/// Mixes this into each of its names of shares. To do so again undoes that.
pub fn salt(part: &mut Part, salt: u64) {
    let below =
        part.children.iter_mut().map(|it| &mut it.shares).chain(part.gateways.iter_mut().map(|it| &mut it.shares));
    below.chain([&mut part.shares]).for_each(|name| name.0 ^= salt);
}

/// For [`Part::lanes`]. In a tree of one part, each answer takes all of the others' readings from one view.
pub fn of_lanes(parts: &[Part]) -> u64 {
    let of_part = |part: &Part| hash(&Vec::from_iter(part.gateways.iter().map(|leaf| &leaf.inputs)));
    if parts.len() > 1 { hash(&Vec::from_iter(parts.iter().map(of_part))) } else { 0 }
}

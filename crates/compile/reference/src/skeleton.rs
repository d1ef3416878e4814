//! What depends on what, before any reading arrives.

use poletop_language::{Program, RelationId};
use rustc_hash::FxHashMap;

use crate::binding;
use crate::clause::Clause;
use crate::table::{Cell, Key, Row, Tables};

/// A skeleton row; or, after those, the set of rows that a dropped negated atom matches. Such a set is a node of its
/// own because `not hot(_)` would otherwise link every inverter to every bus.
pub type Vertex = usize;

pub struct Skeleton<'p> {
    program: &'p Program,
    tables: Tables<'p>,
    /// By relation: the node of its first row.
    first_nodes: Vec<Vertex>,
    /// By node: those that depend on it directly.
    dependents: Vec<Vec<Vertex>>,
    /// From a device's commands to its row of that state, unless the state `stands`.
    commanded: FxHashMap<Vertex, Vertex>,
}

impl<'p> Skeleton<'p> {
    /// `tables` hold all that the skeleton `clauses` derive.
    pub fn link(program: &'p Program, tables: Tables<'p>, clauses: &[Vec<Clause<'p>>]) -> Self {
        let (mut first_nodes, mut dependents) = (Vec::new(), Vec::<Vec<Vertex>>::new());
        for table in &tables {
            first_nodes.push(dependents.len());
            dependents.resize(dependents.len() + table.rows.len(), Vec::new());
        }
        for clause in clauses.iter().flatten() {
            let mut sets: FxHashMap<(usize, Key), Vertex> = FxHashMap::default();
            binding::for_each(clause, &tables, |binding| {
                const SOUND: &str = "a skeleton with a fault has been refused";
                let row = match binding.head(clause) {
                    Err(_) if clause.rule.is_unfolded => return,
                    row => row.expect(SOUND),
                };
                let number = tables[clause.rule.head].rows.get_index_of(&row);
                let head = first_nodes[clause.rule.head] + number.expect("the skeleton is complete");
                for (lookup, number) in clause.join.iter().zip(&binding.matched) {
                    if program.relations[lookup.relation].live {
                        dependents[first_nodes[lookup.relation] + number].push(head);
                    }
                }
                for (atom, lookup) in clause.dropped.iter().enumerate() {
                    let matching = binding.matching(lookup, &tables).expect(SOUND);
                    if matching.is_empty() {
                        continue;
                    }
                    let set = *sets.entry((atom, binding.key(lookup).expect(SOUND))).or_insert_with(|| {
                        let set = dependents.len();
                        dependents.push(Vec::new());
                        matching.iter().for_each(|number| dependents[first_nodes[lookup.relation] + number].push(set));
                        set
                    });
                    dependents[set].push(head);
                }
            });
        }
        let mut skeleton = Skeleton { program, tables, first_nodes, dependents, commanded: FxHashMap::default() };
        for (state, commands) in (0..program.relations.len()).filter_map(|it| Some((it, program.commands_behind(it)?)))
        {
            let pair = |(node, row): (Vertex, &Row<'p>)| Some((node, skeleton.node(state, row)?));
            let pairs = Vec::from_iter(skeleton.rows(commands).filter_map(pair));
            skeleton.commanded.extend(pairs);
        }
        skeleton
    }

    pub fn tables(&self) -> &Tables<'p> {
        &self.tables
    }

    /// The skeleton row of a row, or of a device: measured columns may be left off the end.
    pub fn node(&self, relation: RelationId, row: &[Cell<'p>]) -> Option<Vertex> {
        let columns = self.program.relations[relation].columns.iter().enumerate();
        let structural: Row =
            columns.map(|(at, column)| if column.measured { Cell::DROPPED } else { row[at] }).collect();
        Some(self.first_nodes[relation] + self.tables[relation].rows.get_index_of(&structural)?)
    }

    /// By node: which of the `marked` nodes it could depend on, if any. The earliest in the list is named.
    pub fn spread(&self, marked: impl Iterator<Item = Option<Vertex>>) -> Vec<Option<u32>> {
        self.spread_by(marked, |_| None)
    }

    /// The same, if a state's row depends on its commands. It is empty if that makes no difference to any row.
    pub fn spread_through_states(&self, marked: impl Iterator<Item = Option<Vertex>>) -> Vec<Option<u32>> {
        if self.commanded.is_empty() {
            return Vec::new();
        }
        self.spread_by(marked, |node| self.commanded.get(&node).copied())
    }

    fn spread_by(
        &self,
        marked: impl Iterator<Item = Option<Vertex>>,
        further: impl Fn(Vertex) -> Option<Vertex>,
    ) -> Vec<Option<u32>> {
        let mut marks = vec![None; self.dependents.len()];
        for (mark, node) in (0..).zip(marked) {
            let mut reached = Vec::from_iter(node);
            while let Some(node) = reached.pop() {
                if marks[node].is_none() {
                    marks[node] = Some(mark);
                    reached.extend(self.dependents[node].iter().copied().chain(further(node)));
                }
            }
        }
        marks
    }

    /// The skeleton rows of a relation, each with its node.
    pub fn rows(&self, relation: RelationId) -> impl Iterator<Item = (Vertex, &Row<'p>)> {
        (self.first_nodes[relation]..).zip(&self.tables[relation].rows)
    }

    /// By node: whether it is one of the `wanted` nodes, or one of them could depend on it.
    pub fn behind(&self, wanted: impl Iterator<Item = Vertex>) -> Vec<bool> {
        let mut sources = vec![Vec::new(); self.dependents.len()];
        for (node, dependents) in self.dependents.iter().enumerate() {
            dependents.iter().for_each(|&dependent| sources[dependent].push(node));
        }
        let (mut is_behind, mut reached) = (vec![false; sources.len()], Vec::from_iter(wanted));
        while let Some(node) = reached.pop() {
            is_behind[node] = true;
            reached.append(&mut sources[node]);
        }
        is_behind
    }

    /// By node: the least node of its connected piece.
    pub fn scopes(&self) -> Vec<Vertex> {
        let mut parents: Vec<Vertex> = (0..self.dependents.len()).collect();
        for (node, dependents) in self.dependents.iter().enumerate() {
            for &dependent in dependents.iter().chain(self.commanded.get(&node)) {
                let (a, b) = (root(&mut parents, node), root(&mut parents, dependent));
                parents[a.max(b)] = a.min(b);
            }
        }
        (0..parents.len()).map(|node| root(&mut parents, node)).collect()
    }
}

fn root(parents: &mut [Vertex], mut node: Vertex) -> Vertex {
    while parents[node] != node {
        parents[node] = parents[parents[node]];
        node = parents[node];
    }
    node
}

//! Aggregates: pooled over a view's rules, and in a sweep computed level by level.

use std::sync::Arc;

use indexmap::IndexMap;
use petgraph::algo::toposort;
use petgraph::graphmap::DiGraphMap;
use poletop_language::{Aggregate, Diagnostic, Fault, Number, Program, RelationId, Stratum};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::binding::{self, Binding};
use crate::clause::Clause;
use crate::derive::{Derivation, Faulted, head_or_fault};
use crate::table::{Cell, Row, Tables};

/// A view, and one of its rows with [`Cell::DROPPED`] in place of each aggregate.
type Group<'p> = (RelationId, Row<'p>);
/// What each binding has brought to the groups that are not yet totalled.
type Pool<'p> = IndexMap<Group<'p>, Vec<Row<'p>>, FxBuildHasher>;
/// The groups of a sweep. Each depends only on those of earlier levels.
pub type Levels<'p> = Vec<Vec<Group<'p>>>;

impl<'p> Derivation<'p> {
    /// All the rules of one view that is not recursive.
    pub(crate) fn aggregate(&mut self, clauses: &[Clause<'p>]) {
        let mut pool = Pool::default();
        for clause in clauses {
            binding::for_each(clause, &self.tables, |binding| add(&mut pool, clause, binding, &mut self.faults));
        }
        pool.into_iter().for_each(|(group, members)| self.finish(&clauses[0], group.1, &members));
    }

    /// Totals one level, finds the bindings that its new rows make possible, and goes on to the next.
    pub fn sweep(&mut self, clauses: &[Clause<'p>], levels: &Levels<'p>) {
        let mut pool = Pool::default();
        for clause in clauses.iter().filter(|clause| clause.recursive_joins.is_empty()) {
            binding::for_each(clause, &self.tables, |binding| add(&mut pool, clause, binding, &mut self.faults));
        }
        for level in levels {
            let old: Vec<usize> = self.tables.iter().map(|table| table.rows.len()).collect();
            for group in level {
                let clause = clauses.iter().find(|clause| clause.rule.head == group.0).expect("a group has a rule");
                pool.swap_remove(group).into_iter().for_each(|members| self.finish(clause, group.1.clone(), &members));
            }
            for clause in clauses {
                // A binding with two new rows is found from each of them, and must count once.
                let mut seen = FxHashSet::default();
                for join in &clause.recursive_joins {
                    binding::search(clause, join, old[join[0].relation], &self.tables, &mut |binding| {
                        if clause.recursive_joins.len() == 1 || seen.insert(binding.identity()) {
                            add(&mut pool, clause, binding, &mut self.faults);
                        }
                        std::ops::ControlFlow::Continue(())
                    });
                }
            }
        }
    }

    fn finish(&mut self, clause: &Clause<'p>, group: Row<'p>, members: &[Row<'p>]) {
        let column = |at: usize| {
            let Some(aggregate) = clause.rule.terms[at].aggregate() else { return Ok(group[at]) };
            let total = total(aggregate, members.iter().map(|member| member[at]))?;
            let is_inside = clause.columns[at].range.is_none_or(|range| range.contains(total.number()));
            if is_inside { Ok(total) } else { Err(Fault::OutOfBounds) }
        };
        match (0..group.len()).map(column).collect() {
            Ok(row) => Arc::make_mut(&mut self.tables[clause.rule.head]).insert(row),
            Err(fault) => self.faults.push(Faulted { rule: clause.id, fault, head: group, variables: Vec::new() }),
        }
    }
}

fn add<'p>(pool: &mut Pool<'p>, clause: &Clause<'p>, binding: &Binding<'p>, faults: &mut Vec<Faulted<'p>>) {
    if let Some(row) = head_or_fault(clause, binding, faults) {
        let group =
            row.iter().zip(&clause.rule.terms).map(|(&cell, term)| term.aggregate().map_or(cell, |_| Cell::DROPPED));
        pool.entry((clause.rule.head, group.collect())).or_default().push(row);
    }
}

fn total<'p>(aggregate: Aggregate, cells: impl ExactSizeIterator<Item = Cell<'p>> + Clone) -> Result<Cell<'p>, Fault> {
    let count = Number::from_integer(cells.len() as i64)?;
    let sum = || Number::from_millionths(cells.clone().map(|cell| i128::from(cell.number().millionths())).sum());
    match aggregate {
        Aggregate::Count => Ok(Cell::Number(count)),
        Aggregate::Sum => sum().map(Cell::Number),
        Aggregate::Avg => sum()?.divided_by(count).map(Cell::Number),
        Aggregate::Min => Ok(cells.min().expect("a group has a member")),
        Aggregate::Max => Ok(cells.max().expect("a group has a member")),
    }
}

/// Sorts a sweep's skeleton into levels, or refuses it for a loop. `tables` hold all that the `skeleton` derives.
pub fn levels<'p>(
    program: &Program,
    stratum: &Stratum,
    skeleton: &[Clause<'p>],
    tables: &Tables<'p>,
) -> Result<Levels<'p>, Diagnostic> {
    let mut graph = DiGraphMap::<(RelationId, usize), ()>::new();
    for clause in skeleton {
        binding::for_each(clause, tables, |binding| {
            let row = binding.head(clause).ok().and_then(|row| tables[clause.rule.head].rows.get_index_of(&row));
            let head = graph.add_node((clause.rule.head, row.expect("the skeleton is complete, and has no fault")));
            let read = clause.join.iter().map(|lookup| lookup.relation).zip(binding.matched.iter().copied());
            read.filter(|read| stratum.relations.contains(&read.0)).for_each(|read| _ = graph.add_edge(read, head, ()));
        });
    }
    let order = toposort(&graph, None).map_err(|cycle| {
        let view = &program.relations[cycle.node_id().0];
        Diagnostic::error(format!("on this grid, a row of the sweep `{}` depends on itself", view.name))
            .at(&program.source, view.span, "")
            .help("a sweep must go one way along a tree; `poletop check --grid` names the rows of the loop")
    })?;
    let (mut depths, mut levels) = (IndexMap::<_, usize, FxBuildHasher>::default(), Levels::new());
    for node in order {
        let depth = graph.neighbors_directed(node, petgraph::Incoming).map(|read| depths[&read] + 1).max().unwrap_or(0);
        depths.insert(node, depth);
        levels.resize(levels.len().max(depth + 1), Vec::new());
        levels[depth].push((node.0, tables[node.0].rows[node.1].clone()));
    }
    Ok(levels)
}

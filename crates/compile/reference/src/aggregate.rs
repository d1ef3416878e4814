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
/// What the bindings have brought to each column of the groups that are not yet finished.
type Pool<'p> = IndexMap<Group<'p>, Vec<Tally<'p>>, FxBuildHasher>;
/// The groups of a sweep. Each depends only on those of earlier levels.
pub type Levels<'p> = Vec<Vec<Group<'p>>>;

/// One column of one group, so far. A group has at least one member.
#[derive(Clone, Copy)]
struct Tally<'p> {
    count: i64,
    /// In millionths, for a `sum` or an `avg`.
    sum: i128,
    least: Cell<'p>,
    most: Cell<'p>,
}

impl<'p> Derivation<'p> {
    /// All the rules of one view that is not recursive.
    pub(crate) fn aggregate(&mut self, clauses: &[Clause<'p>]) {
        let mut pool = Pool::default();
        for clause in clauses {
            self.each_head(clause, &clause.join, 0, |row, _| add_row(&mut pool, clause, &row));
        }
        // Half a total could be a fault that the whole is not.
        pool.retain(|_, _| self.outgrown.is_none());
        pool.into_iter().for_each(|(group, tallies)| self.finish(&clauses[0], group.1, &tallies));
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
                pool.swap_remove(group).into_iter().for_each(|tallies| self.finish(clause, group.1.clone(), &tallies));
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

    fn finish(&mut self, clause: &Clause<'p>, group: Row<'p>, tallies: &[Tally<'p>]) {
        let column = |at: usize| {
            let Some(aggregate) = clause.rule.terms[at].aggregate() else { return Ok(group[at]) };
            let total = total(aggregate, tallies[at])?;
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
        add_row(pool, clause, &row);
    }
}

/// Says whether it is the first of its group.
fn add_row<'p>(pool: &mut Pool<'p>, clause: &Clause<'p>, row: &[Cell<'p>]) -> bool {
    let columns = || row.iter().copied().zip(clause.rule.terms.iter().map(|term| term.aggregate()));
    let group = columns().map(|(cell, aggregate)| aggregate.map_or(cell, |_| Cell::DROPPED)).collect();
    let empty = || row.iter().map(|&cell| Tally { count: 0, sum: 0, least: cell, most: cell }).collect();
    let tallies = pool.entry((clause.rule.head, group)).or_insert_with(empty);
    for (tally, (cell, aggregate)) in tallies.iter_mut().zip(columns()) {
        (tally.count, tally.least, tally.most) = (tally.count + 1, tally.least.min(cell), tally.most.max(cell));
        if matches!(aggregate, Some(Aggregate::Sum | Aggregate::Avg)) {
            tally.sum += i128::from(cell.number().millionths());
        }
    }
    tallies[0].count == 1
}

fn total<'p>(aggregate: Aggregate, tally: Tally<'p>) -> Result<Cell<'p>, Fault> {
    let (count, sum) = (Number::from_integer(tally.count)?, Number::from_millionths(tally.sum));
    match aggregate {
        Aggregate::Count => Ok(Cell::Number(count)),
        Aggregate::Sum => sum.map(Cell::Number),
        Aggregate::Avg => sum?.divided_by(count).map(Cell::Number),
        Aggregate::Min => Ok(tally.least),
        Aggregate::Max => Ok(tally.most),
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

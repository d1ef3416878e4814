//! Finds, from a program's text alone, the ids along which its grid can be divided into pieces.
//!
//! In `curtail.rules` every rule joins its atoms on a feeder, a bus or an inverter. So two rows can meet in a rule only
//! if a chain of rows leads from one to the other, each naming such an id that the next names too. Those three tables
//! are its *link tables*, and a column that names their ids is a *link column*. A bus also names its controller, but no
//! rule joins on that, so two feeders that share a pole stay apart.
//!
//! A relation with a link column is *local*: each of its rows, stored or derived, belongs to one piece. Any other, such
//! as a tariff by the hour, is *shared*, and every piece has all of it.

use poletop_language::{Atom, Expr, Program, RelationId, Rule, Type, VariableId};
use poletop_plan::Fold;

use crate::syntax::{contribution, has_cells, variable_of};

/// Every set of tables is tried, so a program with more tables of ids than this is planned whole.
const MOST_TABLES: usize = 14;

/// The link columns of each relation.
pub struct LinkColumns(Vec<Vec<LinkColumn>>);

#[derive(Clone, Copy)]
pub struct LinkColumn {
    pub column: usize,
    /// Whose ids the column names.
    pub table: RelationId,
}

impl LinkColumns {
    /// The fewest link tables that do, since each more can only tie pieces together. There are none for a program that
    /// sums over the whole grid, for example.
    pub fn find(program: &Program) -> Option<LinkColumns> {
        // It is the rules as they are planned that must stay in one piece. The program's relations keep their numbers.
        let rewritten = crate::running::rewrite(program);
        let program = rewritten.as_ref().unwrap_or(program);
        let tables: Vec<RelationId> = (0..program.relations.len()).filter(|&it| program.is_type(it)).collect();
        let mut sets: Vec<u32> = (tables.len() <= MOST_TABLES).then(|| (1..1 << tables.len()).collect())?;
        // Among equals, those without the first table come first. It is `controller`, which ties most together.
        sets.sort_by_key(|set| (set & 1, set.count_ones()));
        let chosen = |set: u32| (0..tables.len()).filter(|at| set >> at & 1 == 1).map(|at| tables[at]).collect();
        sets.into_iter().map(|set| LinkColumns::with_tables(program, chosen(set))).find(|links| links.divide(program))
    }

    /// None if the relation is shared.
    pub fn of(&self, relation: RelationId) -> &[LinkColumn] {
        &self.0[relation]
    }

    fn with_tables(program: &Program, tables: Vec<RelationId>) -> LinkColumns {
        let links = program.relations.iter().map(|relation| {
            let link = |(column, it): (usize, &poletop_language::Column)| match it.ty {
                Type::Id(table) if !it.measured && tables.contains(&table) => Some(LinkColumn { column, table }),
                _ => None,
            };
            relation.columns.iter().enumerate().filter_map(link).collect()
        });
        LinkColumns(links.collect())
    }

    /// Whether compiling each piece alone gives the same scopes, and finds the same faults, as compiling them all.
    fn divide(&self, program: &Program) -> bool {
        let fits = program.relations.iter().zip(&self.0).all(|(relation, links)| match links.first() {
            // A shared reading would tie the scopes of all pieces together.
            None => !has_cells(relation),
            // Two rows with one key must be in one piece, or nobody would notice.
            Some(link) => !relation.kind.is_stored() || link.column < relation.key_len,
        });
        fits && program.rules.iter().all(|rule| self.stays_in_one_piece(program, rule))
    }

    /// Whether each binding of the rule reads the local rows of one piece only, and derives a row of that piece.
    fn stays_in_one_piece(&self, program: &Program, rule: &Rule) -> bool {
        let is_local = |atom: &&Atom| !self.of(atom.relation).is_empty();
        if self.of(rule.head).is_empty() {
            return !rule.reads().any(|atom| is_local(&atom));
        }
        // Starting from any local atom, each of the others must be reached through the variables in link columns.
        let mut apart: Vec<&Atom> = rule.atoms.iter().filter(is_local).collect();
        let mut linked: Vec<VariableId> = apart.pop().into_iter().flat_map(|atom| self.variables(atom)).collect();
        while let Some(at) = apart.iter().position(|atom| self.variables(atom).any(|it| linked.contains(&it))) {
            linked.extend(self.variables(apart.swap_remove(at)));
        }
        let is_linked = |atom: &Atom| self.variables(atom).any(|it| linked.contains(&it));
        let head: Vec<_> = self.of(rule.head).iter().map(|link| contribution(program, rule, link.column)).collect();
        // A sweep is ordered before its aggregates are known, so there an aggregated id would join with any other.
        let is_sweep = program.strata.iter().any(|stratum| stratum.sweep && stratum.relations.contains(&rule.head));
        let groups = head.iter().filter(|(_, fold)| *fold == Fold::Group).count();
        apart.is_empty()
            && rule.negated.iter().filter(is_local).all(is_linked)
            && head.iter().all(|(expr, _)| matches!(expr, Expr::Variable(it) if linked.contains(it)))
            && groups >= if is_sweep { head.len() } else { 1 }
    }

    /// Those in the atom's link columns.
    fn variables(&self, atom: &Atom) -> impl Iterator<Item = VariableId> {
        self.of(atom.relation).iter().filter_map(|link| variable_of(&atom.terms[link.column]))
    }
}

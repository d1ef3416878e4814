//! Finds, from a program's text alone, the ids along which its grid can be divided into pieces.
//!
//! In `curtail.rules` every rule joins its atoms on a feeder, a bus or an inverter. So two rows can meet in a rule only
//! if a chain of rows leads from one to the other, each naming such an id that the next names too. Those three tables
//! are its *link tables*, and a column that names their ids is a *link column*. A bus also names its controller, but no
//! rule joins on that, so two feeders that share a pole stay apart.
//!
//! A relation with a link column is *local*: each of its rows, stored or derived, belongs to one piece. Any other, such
//! as a tariff by the hour, is *shared*, and every piece has all of it. But of a *lookup* table, whose rows the rules reach
//! only by an id that they have from elsewhere, a piece needs just the rows that it mentions. `controller` usually is one.

use poletop_language::{Atom, Expr, Home, Program, RelationId, Rule, Type, VariableId};
use poletop_plan::Fold;

use super::bridges::{self, Probe};
use crate::syntax::{contribution, has_cells, variable_of};

/// Every set of tables is tried, so a program with more tables of ids than this is planned whole.
const MOST_TABLES: usize = 14;

#[derive(Clone)]
pub struct LinkColumns {
    /// By relation, as are the next two.
    links: Vec<Vec<LinkColumn>>,
    /// The columns that name an id without joining its piece: [`bridges`], and those of lookup tables.
    mentions: Vec<Vec<LinkColumn>>,
    is_lookup: Vec<bool>,
    pub probes: Vec<Probe>,
}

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
        let tables: Vec<RelationId> = (0..program.relations.len()).filter(|&it| program.is_type(it)).collect();
        let mut sets: Vec<u32> = (tables.len() <= MOST_TABLES).then(|| (1..1 << tables.len()).collect())?;
        // Among equals, those without the first table come first. It is `controller`, which ties most together.
        sets.sort_by_key(|set| (set & 1, set.count_ones()));
        let chosen = |set: u32| (0..tables.len()).filter(|at| set >> at & 1 == 1).map(|at| tables[at]).collect();
        let mut each = sets.into_iter().map(|set| LinkColumns::with_tables(program, chosen(set)));
        let mut links = each.find(|links| links.divide(program))?;
        links.choose_lookups(program);
        // One bridge can rule out another. One that only a negation guards, as a line is, is likely to be crossed anyway.
        links.choose_bridges(program, Probe::has_a_positive_guard);
        links.choose_bridges(program, Probe::has_a_guard);
        Some(links)
    }

    /// None if the relation is shared.
    pub fn of(&self, relation: RelationId) -> &[LinkColumn] {
        &self.links[relation]
    }

    /// The link columns, or the id of a lookup table.
    pub fn members_of(&self, relation: RelationId) -> Vec<LinkColumn> {
        let own = self.is_lookup[relation].then_some(LinkColumn { column: 0, table: relation });
        self.of(relation).iter().copied().chain(own).collect()
    }

    pub fn mentions_of(&self, relation: RelationId) -> &[LinkColumn] {
        &self.mentions[relation]
    }

    pub fn bridges_of(&self, relation: RelationId) -> impl Iterator<Item = &LinkColumn> {
        self.mentions[relation].iter().filter(|link| !self.is_lookup[link.table])
    }

    pub fn is_lookup(&self, table: RelationId) -> bool {
        self.is_lookup[table]
    }

    pub fn is_shared(&self, relation: RelationId) -> bool {
        self.of(relation).is_empty() && !self.is_lookup[relation]
    }

    fn choose_lookups(&mut self, program: &Program) {
        self.is_lookup = (0..self.links.len()).map(|it| program.is_type(it) && self.of(it).is_empty()).collect();
        while let Some(table) = program.rules.iter().find_map(|rule| self.scanned_lookup(program, rule)) {
            self.is_lookup[table] = false;
        }
        self.mentions = columns_naming(program, |table| self.is_lookup[table]);
    }

    /// A supposed lookup table of which the rule could read a row that nothing mentions.
    fn scanned_lookup(&self, program: &Program, rule: &Rule) -> Option<RelationId> {
        let (mut lookups, mut known): (Vec<&Atom>, Vec<&Atom>) =
            rule.atoms.iter().partition(|atom| self.is_lookup[atom.relation]);
        let is_mentioned = |lookup: &Atom, known: &[&Atom]| {
            let mut columns = known.iter().flat_map(|it| program.relations[it.relation].columns.iter().zip(&it.terms));
            columns.any(|(it, term)| it.ty == Type::Id(lookup.relation) && !it.measured && *term == lookup.terms[0])
        };
        while let Some(place) = lookups.iter().position(|atom| is_mentioned(atom, &known)) {
            known.push(lookups.swap_remove(place));
        }
        let negated = rule.negated.iter().filter(|atom| self.is_lookup[atom.relation] && !is_mentioned(atom, &known));
        lookups.into_iter().chain(negated).next().map(|atom| atom.relation)
    }

    /// A bridge is the second end of a stored row that has two, such as a switch.
    fn choose_bridges(&mut self, program: &Program, is_worth_it: fn(&Probe) -> bool) {
        for (id, relation) in program.relations.iter().enumerate().filter(|(_, it)| it.kind.is_stored()) {
            for place in (1..self.links[id].len()).rev() {
                let far = self.links[id][place];
                let ends = self.links[id].iter().filter(|link| link.table == far.table).count();
                if ends < 2 || relation.home == Home::At(far.column) {
                    continue;
                }
                self.mentions[id].push(self.links[id].remove(place));
                let probes: Option<Vec<_>> =
                    program.rules.iter().map(|it| bridges::probes(program, self, it)).collect();
                match probes.filter(|probes| probes.iter().flatten().all(is_worth_it) && self.divide(program)) {
                    Some(probes) => self.probes = probes.into_iter().flatten().collect(),
                    None => self.links[id].insert(place, self.mentions[id].pop().expect("it was just added")),
                }
            }
        }
    }

    fn with_tables(program: &Program, tables: Vec<RelationId>) -> LinkColumns {
        let links = columns_naming(program, |table| tables.contains(&table));
        let (mentions, is_lookup) = (vec![Vec::new(); links.len()], vec![false; links.len()]);
        LinkColumns { links, mentions, is_lookup, probes: Vec::new() }
    }

    /// Whether compiling each piece alone gives the same scopes, and finds the same faults, as compiling them all.
    fn divide(&self, program: &Program) -> bool {
        let fits = program.relations.iter().zip(&self.links).all(|(relation, links)| match links.first() {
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
        // No probe can find a row that is not there, so a negated atom needs a true link.
        let is_linked = |atom: &Atom| {
            let mut own = self.of(atom.relation).iter().filter_map(|link| variable_of(&atom.terms[link.column]));
            own.any(|it| linked.contains(&it))
        };
        let head: Vec<_> = self.of(rule.head).iter().map(|link| contribution(program, rule, link.column)).collect();
        // A sweep is ordered before its aggregates are known, so there an aggregated id would join with any other.
        let is_sweep = program.strata.iter().any(|stratum| stratum.sweep && stratum.relations.contains(&rule.head));
        let groups = head.iter().filter(|(_, fold)| *fold == Fold::Group).count();
        apart.is_empty()
            && rule.negated.iter().filter(is_local).all(is_linked)
            && head.iter().all(|(expr, _)| matches!(expr, Expr::Variable(it) if linked.contains(it)))
            && groups >= if is_sweep { head.len() } else { 1 }
    }

    /// Those in the atom's link columns and bridges.
    fn variables(&self, atom: &Atom) -> impl Iterator<Item = VariableId> {
        let columns = self.of(atom.relation).iter().chain(self.bridges_of(atom.relation));
        columns.filter_map(|link| variable_of(&atom.terms[link.column]))
    }
}

/// By relation, its structural columns that name an id of such a table.
fn columns_naming(program: &Program, is_wanted: impl Fn(RelationId) -> bool) -> Vec<Vec<LinkColumn>> {
    let link = |(column, it): (usize, &poletop_language::Column)| match it.ty {
        Type::Id(table) if !it.measured && is_wanted(table) => Some(LinkColumn { column, table }),
        _ => None,
    };
    program.relations.iter().map(|relation| relation.columns.iter().enumerate().filter_map(link).collect()).collect()
}

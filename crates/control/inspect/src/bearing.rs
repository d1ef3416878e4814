//! Follows a change to some rows of a fact through a program's rules and the grid's tables, to the devices that it can bear on.
//!
//! It takes no reading and runs no rule. It errs only by naming too many.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{Expr, Grid, HeadTerm, Kind, Program, RelationId, Role, Rule, Term, Type};

/// It gives up after so many steps, as in a long recursion.
const MOST_STEPS: usize = 1_000;

/// The ids that a column or a variable can have. `None` is any.
pub type Among<'a> = Option<BTreeSet<&'a str>>;

struct Search<'a> {
    program: &'a Program,
    grid: &'a Grid,
    steps_left: usize,
}

/// By output and state that the rows can affect, its devices. `ids` are their first cells. Only `by_totals` does a row
/// reach the others in its group.
pub fn devices_borne_on<'a>(
    program: &'a Program,
    grid: &'a Grid,
    fact: RelationId,
    ids: Among<'a>,
    by_totals: bool,
) -> Option<Vec<(&'a str, Among<'a>)>> {
    let mut search = Search { program, grid, steps_left: MOST_STEPS };
    let mut columns = vec![None; program.relations[fact].columns.len()];
    columns.iter_mut().take(1).for_each(|first| first.clone_from(&ids));
    let (mut changed, mut pending) = (BTreeMap::from([(fact, columns)]), vec![fact]);
    while let Some(relation) = pending.pop() {
        let readers = program.rules.iter().flat_map(|rule| rule.reads().map(move |atom| (rule, atom)));
        for (rule, atom) in readers.filter(|(_, atom)| atom.relation == relation) {
            search.steps_left = search.steps_left.checked_sub(1)?;
            let given = Vec::from_iter(atom.terms.iter().map(variable).zip(changed[&relation].clone()));
            let is_kept = |(it, ids): &(Option<usize>, Among)| {
                ids.is_some() && it.is_some() && rule.terms.iter().any(|term| variable_in_a_head(term) == *it)
            };
            if rule.aggregates() && !by_totals && !given.iter().any(is_kept) {
                continue;
            }
            let columns = search.heads(rule, given);
            let state =
                if let Role::Commands { state } = program.relations[rule.head].role { Some(state) } else { None };
            for head in state.into_iter().chain([rule.head]) {
                let own = &columns[..program.relations[head].columns.len()];
                let both = changed.get(&head).map_or(own.to_vec(), |known| either(known, own));
                if changed.insert(head, both.clone()) != Some(both) {
                    pending.push(head);
                }
            }
        }
    }
    let set = changed.into_iter().map(|(id, columns)| (&program.relations[id], columns));
    let set = set.filter(|(it, _)| it.has_setpoints() || it.is_state());
    Some(set.map(|(it, mut columns)| (&*it.name, columns.swap_remove(0))).collect())
}

fn variable(term: &Term) -> Option<usize> {
    if let Term::Variable(variable) = *term { Some(variable) } else { None }
}

fn variable_in_a_head(term: &HeadTerm) -> Option<usize> {
    if let HeadTerm::Expr(Expr::Variable(variable)) = *term { Some(variable) } else { None }
}

fn either<'a>(one: &[Among<'a>], other: &[Among<'a>]) -> Vec<Among<'a>> {
    one.iter().zip(other).map(|(one, other)| Some(one.as_ref()? | other.as_ref()?)).collect()
}

impl<'a> Search<'a> {
    /// What the rule's head can have, given what some variables do.
    fn heads(&mut self, rule: &Rule, given: Vec<(Option<usize>, Among<'a>)>) -> Vec<Among<'a>> {
        let mut variables = BTreeMap::from_iter(given.into_iter().filter_map(|(it, ids)| it.zip(ids)));
        let mut atoms = Vec::from_iter(&rule.atoms);
        let wanted = Vec::from_iter(rule.terms.iter().map(variable_in_a_head));
        let is_an_id = |&it: &usize| matches!(rule.variables[it].ty, Type::Id(_));
        while wanted.iter().flatten().any(|it| is_an_id(it) && !variables.contains_key(it))
            && let Some(at) =
                atoms.iter().position(|it| it.terms.iter().filter_map(variable).any(|it| variables.contains_key(&it)))
        {
            let atom = atoms.remove(at);
            let known = Vec::from_iter(atom.terms.iter().map(|term| variables.get(&variable(term)?).cloned()));
            for (term, ids) in atom.terms.iter().zip(self.rows(atom.relation, &known)) {
                if let Some((variable, ids)) = variable(term).zip(ids) {
                    variables.entry(variable).or_insert(ids);
                }
            }
        }
        wanted.into_iter().map(|it| variables.get(&it.filter(is_an_id)?).cloned()).collect()
    }

    /// What the rows of a relation can have, whatever the facts and the readings, given what some of their columns do.
    fn rows(&mut self, id: RelationId, known: &[Among<'a>]) -> Vec<Among<'a>> {
        let (program, relation) = (self.program, &self.program.relations[id]);
        let is_recursive = program.strata.iter().any(|it| it.recursive && it.relations.contains(&id));
        self.steps_left = self.steps_left.saturating_sub(1);
        let found = match relation.kind {
            Kind::Table => self.rows_of_a_table(id, known),
            Kind::View if !is_recursive && self.steps_left > 0 => {
                let each = program.rules.iter().filter(|it| it.head == id).map(|rule| {
                    let given = rule.terms.iter().map(variable_in_a_head).zip(known.to_vec()).collect();
                    self.heads(rule, given)
                });
                each.reduce(|one, other| either(&one, &other))
            }
            _ => None,
        };
        found.unwrap_or_else(|| known.to_vec())
    }

    fn rows_of_a_table(&self, id: RelationId, known: &[Among<'a>]) -> Option<Vec<Among<'a>>> {
        let (relation, sheet) = (&self.program.relations[id], self.grid.sheets.get(&self.program.relations[id].name)?);
        let place = |it: &poletop_language::Column| sheet.column(&it.name).filter(|_| matches!(it.ty, Type::Id(_)));
        let places = Vec::from_iter(relation.columns.iter().map(place));
        let (column, ids) = places.iter().zip(known).find_map(|(&column, ids)| column.zip(ids.as_ref()))?;
        let rows = sheet.rows_among(column, ids.iter().copied());
        Some(
            places
                .iter()
                .map(|&column| column.map(|column| rows.iter().map(|&row| sheet.cell(row, column)).collect()))
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_bears_only_on_the_devices_that_some_rule_takes_it_to() {
        let files = [("controller", "id\nc1\nc2\n"), ("unit", "id,controller\nu1,c1\nu2,c1\nu3,c2\n")];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let devices = |rules: &str| {
            let text = format!(
                "table unit(id; controller) at controller. fact tag(unit) at unit. output out(unit; n: number) at unit take min.
                failsafe out(U, 1) if unit(U, _). {rules}"
            );
            let program = poletop_language::check("tag.rules", &text).unwrap();
            let all =
                devices_borne_on(&program, &grid, program.relation_named("tag").unwrap(), Some(["u1"].into()), true);
            all.unwrap().remove(0).1.map(|ids| Vec::from_iter(ids).join(" "))
        };
        assert_eq!(devices("out(U, 0) if tag(U).").as_deref(), Some("u1"));
        assert_eq!(devices("free(C, U) if unit(U, C), not tag(U). out(U, 5) if free(_, U).").as_deref(), Some("u1"));
        assert_eq!(devices("out(V, 0) if tag(U), unit(U, C), unit(V, C).").as_deref(), Some("u1 u2"));
        assert_eq!(
            devices("by(U, V) if unit(U, C), unit(V, C). out(V, 0) if tag(U), by(U, V).").as_deref(),
            Some("u1 u2")
        );
        assert_eq!(
            devices("tags(C, count) if tag(U), unit(U, C). out(U, N) if unit(U, C), tags(C, N).").as_deref(),
            Some("u1 u2")
        );
        assert_eq!(devices("tags(count) if tag(_). out(U, N) if unit(U, _), tags(N)."), None);
    }
}

//! Checks of the facts' rows that a compile cannot make, since it sees only a copy of those in force.

use std::collections::BTreeSet;

use poletop_language::{Diagnostic, Diagnostics, Gateways, Grid, Program, Relation, Sheet, Type};
use poletop_plan::Revision;

use crate::ledger::facts::{Stack, declared_facts, puts, records, stacks};
use crate::ledger::{Content, Edit, Facts};
use crate::spell;

pub(super) fn check(before: &Content, deploy: &Edit, revision: Revision) -> Result<(), Diagnostics> {
    let mut after = before.clone();
    after.edit(deploy.clone(), revision);
    let (Ok((old_program, old)), Ok((program, new))) = (before.open(), after.open()) else { return Ok(()) };
    let facts = Vec::from_iter(declared_facts(&program).filter(|fact| after.facts.buckets_of(&fact.name).is_some()));
    if facts.is_empty() {
        return Ok(());
    }
    let changes = Gateways::changes(&old, &new);
    let removed = BTreeSet::from_iter(changes.iter().filter(|it| it.new.is_none()).map(|it| (&*it.table, &*it.id)));
    for fact in facts {
        let was_doubtful = declared_facts(&old_program).any(|it| it.name == fact.name && old.check_points(it).is_err());
        if !was_doubtful || old.sheets[&fact.name].text() != new.sheets.get(&fact.name).map_or("", |it| it.text()) {
            new.check_points(fact)?;
        }
        if !removed.is_empty() {
            check_ids(&program, fact, &after.facts, &removed)?;
        }
        if after.facts.lifetimes().any(|(_, timed)| timed.relation == fact.name) {
            check_covered_rows(&program, fact, &after.facts, &new)?;
        }
    }
    Ok(())
}

/// `removed` has tables and ids.
fn check_ids(
    program: &Program,
    fact: &Relation,
    facts: &Facts,
    removed: &BTreeSet<(&str, &str)>,
) -> Result<(), Diagnostics> {
    for layer in puts(Some(fact), &facts.of(&fact.name)).iter().flat_map(Stack::layers) {
        for column in &fact.columns {
            if let (Type::Id(table), Some(id), Some(put)) = (column.ty, layer.row.get(&column.name), layer.put)
                && let Some((table, id)) = removed.get(&(&*program.relations[table].name, &**id))
            {
                let title =
                    format!("this would remove the {table} `{id}`, which `{}` names", spell(&fact.name, &layer.row));
                let help = format!("first `poletop delete {} --all`", spell(&fact.name, &put.key));
                return Err(Diagnostic::error(title).help(help).into());
            }
        }
    }
    Ok(())
}

/// Each must be able to come back, or the timed row over it could not end.
fn check_covered_rows(program: &Program, fact: &Relation, facts: &Facts, model: &Grid) -> Result<(), Diagnostics> {
    let uncover = |Stack { mut covered, .. }| (!covered.is_empty()).then(|| Stack { top: covered.remove(0), covered });
    let mut stacks = Vec::from_iter(stacks(fact, model, facts).into_iter().filter_map(uncover));
    while !stacks.is_empty() {
        let name = format!("the rows of `{}` that timed ones cover", fact.name);
        model.rows_to_put(program, &fact.name, &Sheet::from_records(name, records(fact, &stacks)?)?)?;
        stacks = stacks.into_iter().filter_map(uncover).collect();
    }
    Ok(())
}

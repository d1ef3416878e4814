//! A deploy may not change what something means to the other programs, or to those who ask for it by name.

use std::collections::BTreeSet;

use poletop_language::{Diagnostic, Diagnostics, FEEDER, Kind, Program, Programs, Relation, Type};
use poletop_plan::Revision;

use crate::ledger::{Content, Edit};

pub fn check(before: &Content, deploy: &Edit, revision: Revision, is_limited: bool) -> Result<(), Diagnostics> {
    let mut after = before.clone();
    after.edit(deploy.clone(), revision);
    let (new, none) = (&after.programs.linked()?.programs, Programs::default());
    let old = before.programs.linked().map_or(&none, |it| &it.programs);
    let is_untouched = |program: &&Program| old.named(&program.name).is_some_and(|it| it.source == program.source);
    let others = Vec::from_iter(new.iter().filter(is_untouched));

    let is_new = |hazard: &&Diagnostic| old.hazards.0.iter().all(|it| it.title != hazard.title);
    let mut errors = Diagnostics(new.hazards.0.iter().filter(is_new).cloned().collect());
    if is_limited || !deploy.is_rollback() {
        errors.0.extend(taken_names(old, new, &others));
    }
    if is_limited && errors.is_empty() {
        let topology = |all: &Programs| all.with_topology().and_then(Program::meaning_of_the_topology);
        let changed = match links(old, &others).symmetric_difference(&links(new, &others)).next() {
            Some((table, column, _)) => Some(format!("the type of the column `{column}` of `{table}`")),
            None => (topology(old) != topology(new)).then(|| "the `topology`".to_owned()),
        };
        errors.0.extend(changed.map(|what| {
            Diagnostic::error(format!(
                "this key is limited, so it may not change {what}, which all programs' overrides follow"
            ))
            .help("have an administrator with no limits deploy it")
        }));
    }
    if errors.is_empty() { Ok(()) } else { Err(errors) }
}

/// `watch` and SCADA know a view or a state by its own name, if nothing else has that. Something shared would take it over.
fn taken_names(old: &Programs, new: &Programs, others: &[&Program]) -> Vec<Diagnostic> {
    let has = |program: &Program, name: &str| program.relation_named(name).is_some();
    let newly_shared =
        new.declared().filter(|it| !it.relation.is_state() && old.declarations_of(&it.relation.name).next().is_none());
    let taken = newly_shared.filter_map(|it| {
        let Relation { name, span, .. } = it.relation;
        let owner = others.iter().find(|program| has(program, name))?;
        (old.iter().filter(|program| has(program, name)).count() == 1).then(|| {
            let (noun, owner) = (it.relation.noun(), &owner.name);
            Diagnostic::error(format!(
                "`{name}` now means `{owner}.{name}` to `watch` and to SCADA, and would come to mean this {noun}"
            ))
            .at(&it.program.source, *span, format!("as `{}` declares it", it.program.name))
            .help(format!("give it another name, or deploy `{owner}` in the same command"))
        })
    });
    taken.collect()
}

/// The columns by which rows of the others' tables belong to other rows, though their names do not say so. Each with its table and type.
fn links<'a>(all: &'a Programs, others: &[&Program]) -> BTreeSet<(&'a str, &'a str, &'a str)> {
    let is_theirs = |table: &str| table == FEEDER || others.iter().any(|it| it.relation_named(table).is_some());
    let mut links = BTreeSet::new();
    for program in all.iter() {
        for table in program.relations.iter().filter(|it| it.kind == Kind::Table && is_theirs(&it.name)) {
            for column in &table.columns {
                let Type::Id(owner) = column.ty else { continue };
                let owner = program.relations[owner].name.as_str();
                if is_theirs(owner) && ![&column.name, &table.name].iter().any(|name| *name == owner) {
                    links.insert((table.name.as_str(), column.name.as_str(), owner));
                }
            }
        }
    }
    links
}

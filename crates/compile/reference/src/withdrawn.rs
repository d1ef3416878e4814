//! The rules of an output that can give each device a value at all, under some readings. A negated fact takes them away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Kind, Model, Program, RelationId, Rule, RuleId, Stratum};

use crate::clause::{Clause, Lookup};
use crate::derive::Derivation;
use crate::devices;
use crate::limits::Limits;
use crate::prepare::static_views;
use crate::table::Cell;

/// By device. `None` if the program cannot be run on these rows.
pub fn possible_rules(
    program: &Program,
    model: &Model,
    output: RelationId,
) -> Option<BTreeMap<String, BTreeSet<RuleId>>> {
    let (behind, limits) = (program.relations_behind([output]), Limits::of_grid(model));
    let views = program.strata.iter().filter(|it| it.relations[0] != output && behind.contains(&it.relations[0]));
    let (live, fixed): (Vec<&Stratum>, Vec<_>) = views.partition(|it| program.relations[it.relations[0]].live);
    let statics = static_views(program, model, &fixed, &BTreeMap::new(), limits).ok()?;

    // The rows that live views have whatever is read, such as a tag's in a union with sensors.
    let mut certain = Derivation::bounded(limits, statics.clone());
    for stratum in live.iter().filter(|it| !it.sweep) {
        let is_certain =
            |&&id: &&RuleId| program.rules[id].negated.iter().all(|it| !program.relations[it.relation].live);
        let clauses = Vec::from_iter(stratum.rules.iter().filter(is_certain).map(|&id| Clause::whole(program, id)));
        clauses.iter().for_each(|clause| clause.index(&mut certain.tables));
        certain.stratum(&clauses);
    }

    // The skeleton, but that those rows defeat a negation. Their tables follow its own.
    let mut possible = Derivation::bounded(limits, [statics.clone(), certain.tables].concat());
    for &input in behind.iter().filter(|&&it| matches!(program.relations[it].kind, Kind::Input { .. })) {
        let values = vec![Cell::DROPPED; program.relations[input].columns.len() - 1];
        for device in devices(program, &statics, input) {
            let row = [Cell::Text(device)].into_iter().chain(values.iter().copied());
            Arc::make_mut(&mut possible.tables[input]).insert(row.collect());
        }
    }
    let clause = |id: RuleId| {
        let mut clause = Clause::skeleton(program, id);
        for lookup in std::mem::take(&mut clause.dropped) {
            clause.negated.push(Lookup { relation: lookup.relation + program.relations.len(), ..lookup });
        }
        clause
    };
    for stratum in live {
        let clauses = Vec::from_iter(stratum.rules.iter().map(|&id| clause(id)));
        clauses.iter().for_each(|clause| clause.index(&mut possible.tables));
        possible.stratum(&clauses);
    }
    let mut rules = BTreeMap::<_, BTreeSet<_>>::new();
    for id in (0..program.rules.len()).filter(|&id| program.rules[id].head == output && !program.rules[id].failsafe) {
        let clause = clause(id);
        clause.index(&mut possible.tables);
        possible.each_head(&clause, &clause.join, 0, |row, _| {
            rules.entry(row[0].text().to_owned()).or_default().insert(id);
            false
        });
    }
    (possible.outgrown.is_none() && possible.faults.is_empty()).then_some(rules)
}

/// Whether it asks nothing of readings but that there are some.
pub fn is_unconditional(program: &Program, rule: &Rule) -> bool {
    let (bare, is_live) = (rule.variables.iter().map(|it| !it.measured), |it: RelationId| program.relations[it].live);
    let structural = BTreeSet::from_iter(bare.enumerate().filter_map(|(variable, is)| is.then_some(variable)));
    rule.comparisons
        .iter()
        .all(|it| [&it.left, &it.right].into_iter().all(|it| crate::ceiling::is_known(it, &structural)))
        && rule.negated.iter().all(|it| !is_live(it.relation))
        && rule.atoms.iter().all(|it| !is_live(it.relation) || program.relations[it.relation].kind != Kind::View)
}

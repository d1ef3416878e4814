//! Remembers which rules are too large for the reference, from one revision to the next, and the rows of ranks that are not.
//!
//! It takes many seconds to find either out. Were that done for each revision, a steady stream of unrelated facts would leave
//! no time for any look at the grid.

use std::collections::{BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use poletop_language::{Diagnostics, Model, Program, RelationId, Rule, RuleId, Value};
use poletop_reference::{Recalled, Reference};

use crate::lock;

const REMEMBERED: usize = 32;
/// Of all the views that are remembered. A rank fits only if it has about a tenth as many.
const MOST_ROWS: usize = 100_000;

/// A view and the fingerprint under which it had these rows.
type Ranked = ((RelationId, u64), Arc<[Vec<Value>]>);

/// Each with the fingerprint under which it was too large, newest first.
static OUTGROWN: Mutex<VecDeque<(RuleId, u64)>> = Mutex::new(VecDeque::new());

/// Newest first.
static RANKED: Mutex<VecDeque<Ranked>> = Mutex::new(VecDeque::new());

/// As much of the program as fits.
pub fn prepare<'p>(program: &'p Program, model: &'p Model) -> Result<Reference<'p>, Diagnostics> {
    let known = known(program, model);
    let ranks = Vec::from_iter(ranks(program).into_iter().map(|view| (view, fingerprint(program, model, view))));
    let recalled = Recalled::from_iter(
        lock(&RANKED).iter().filter(|it| ranks.contains(&it.0)).map(|((view, _), rows)| (*view, rows.clone())),
    );
    let reference = Reference::prepare_what_fits(program, model, &known, &recalled)?;
    for &(view, fingerprint) in ranks.iter().filter(|(view, _)| !recalled.contains_key(view)) {
        if reference.left_out(view).is_none() && reference.static_rows(view).len() <= MOST_ROWS {
            let mut all = lock(&RANKED);
            all.push_front(((view, fingerprint), reference.static_rows(view).collect()));
            while all.len() > REMEMBERED || all.iter().map(|(_, rows)| rows.len()).sum::<usize>() > MOST_ROWS {
                all.pop_back();
            }
        }
    }
    let found: BTreeSet<RuleId> = (0..program.relations.len()).filter_map(|id| reference.left_out(id)).collect();
    for rule in found.into_iter().filter(|rule| !known.contains(rule)) {
        let (fingerprint, mut all) = (fingerprint(program, model, program.rules[rule].head), lock(&OUTGROWN));
        all.truncate(REMEMBERED - 1);
        all.push_front((rule, fingerprint));
    }
    Ok(reference)
}

/// The static views that could be slow to work out, as a rank is.
fn ranks(program: &Program) -> BTreeSet<RelationId> {
    let is_a_static_view = |&id: &RelationId| !program.relations[id].live && !program.relations[id].kind.is_output();
    let pairs = |rule: &&Rule| rule.aggregates() && rule.atoms.len() > 1 && !rule.comparisons.is_empty();
    program.rules.iter().filter(pairs).map(|rule| rule.head).filter(is_a_static_view).collect()
}

fn known(program: &Program, model: &Model) -> Vec<RuleId> {
    let all = lock(&OUTGROWN).clone().into_iter();
    let holds = |&(rule, then): &(RuleId, u64)| {
        rule < program.rules.len() && fingerprint(program, model, program.rules[rule].head) == then
    };
    all.filter(holds).map(|(rule, _)| rule).collect()
}

/// Of the program, and of the rows of each table and fact that the view could depend on.
fn fingerprint(program: &Program, model: &Model, view: RelationId) -> u64 {
    let (mut behind, mut reached) = (BTreeSet::new(), vec![view]);
    while let Some(relation) = reached.pop() {
        if behind.insert(relation) {
            let rules = program.rules.iter().filter(|rule| rule.head == relation);
            reached.extend(rules.flat_map(|rule| rule.reads()).map(|atom| atom.relation));
            reached.extend(program.relations[relation].device_table());
        }
    }
    let mut hasher = DefaultHasher::new();
    program.source.text.hash(&mut hasher);
    behind.into_iter().for_each(|relation| model.rows[relation].hash(&mut hasher));
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use poletop_language::{Grid, check};

    use super::*;

    fn rank() -> Program {
        let text = "fact queued(n: number) everywhere. fact cap(n: number) everywhere.
            rank(P, count) if queued(P), queued(Q), Q <= P.";
        check("rank.rules", text).unwrap()
    }

    /// With so many rows of each fact.
    fn model(program: &Program, queued: usize, caps: usize) -> Model {
        let rows = |count| format!("n\n{}", String::from_iter((0..count).map(|n| format!("{n}\n"))));
        let files = [("controller", "id\nc\n".to_owned()), ("queued", rows(queued)), ("cap", rows(caps))];
        Model::bind(program, &Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap()).unwrap()
    }

    #[test]
    fn a_rule_that_was_too_large_is_tried_again_only_when_what_it_reads_has_changed() {
        let program = rank();
        let (model, rank) = (|queued, caps| model(&program, queued, caps), program.relation_named("rank").unwrap());
        assert_eq!(prepare(&program, &model(11_000, 1)).unwrap().left_out(rank), Some(0));
        assert_eq!(known(&program, &model(11_000, 2)), [0]);
        assert_eq!(prepare(&program, &model(11_000, 2)).unwrap().left_out(rank), Some(0));
        assert_eq!(prepare(&program, &model(10, 2)).unwrap().left_out(rank), None);
    }

    #[test]
    fn a_rank_that_is_remembered_has_the_rows_that_it_would_be_found_to_have() {
        let program = rank();
        let rank = program.relation_named("rank").unwrap();
        for (queued, caps) in [(5, 1), (5, 2), (6, 2), (5, 3)] {
            let model = model(&program, queued, caps);
            let both = [prepare(&program, &model).unwrap(), Reference::prepare(&program, &model).unwrap()];
            assert!(
                both[0].static_rows(rank).eq(both[1].static_rows(rank)) && both[0].static_rows(rank).len() == queued
            );
        }
    }

    /// The work is measured by this thread's own CPU time, which a busy machine hardly changes.
    #[test]
    fn b14_an_unrelated_put_does_not_run_a_large_rank_again() {
        let (program, cpu) = (rank(), || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime));
        let [first, second] = [1, 2].map(|caps| {
            let (model, began) = (model(&program, 2_000, caps), cpu());
            prepare(&program, &model).unwrap();
            std::time::Duration::try_from(cpu() - began).unwrap()
        });
        assert!(second * 20 < first, "the rank was run again: {second:?} after {first:?}");
    }
}

//! Says why a rule is too large to plan, and what to do about it.
//!
//! The rule that passes the limit is not always the one at fault. If live switch positions decide which feeder a bus is
//! on, the plan must allow for every bus on every feeder, and it is some later rule that fills it up.

use poletop_language::{Atom, Diagnostic, Program, RelationId, Rule, VariableId};

use super::Skeleton;
use crate::syntax::{is_live, measured, structural, variable_of};

impl Skeleton<'_> {
    pub(super) fn too_large(&self, rule: &Rule, why: String) -> Diagnostic {
        let program = self.program;
        let error =
            Diagnostic::error("this rule is too large to plan on this grid").at(&program.source, rule.span, why);
        let Some((view, input, atom)) = self.live_cause(rule) else {
            return error
                .help("atoms that share no variable pair every row with every other: join them, or aggregate first");
        };
        let (view, input) = (&program.relations[view].name, &program.relations[input].name);
        error
            .at(&program.source, atom.span, format!("`{input}` is a live input, and it decides the rows of `{view}`"))
            .help(format!("a plan is made before any reading, so it must hold every row that `{view}` could ever have"))
            .help(format!(
                "if `{input}` changes seldom, as a switch does, declare it as a `fact` and save its rows with `poletop \
                 put`: then only the rows of the moment are planned"
            ))
    }

    /// A view behind the rule that has grown because readings choose its rows, with the input and where it is read.
    fn live_cause(&self, rule: &Rule) -> Option<(RelationId, RelationId, &Atom)> {
        let program = self.program;
        if !is_connected(rule, |atom| atom.terms.iter().filter_map(variable_of).collect()) {
            return None;
        }
        let stored = program.relations.iter().zip(&self.tables).filter(|(relation, _)| relation.kind.is_stored());
        let usual_size = stored.map(|(_, table)| table.len()).max().unwrap_or(0);
        let mut views = behind(program, rule.head);
        views.retain(|&view| view == rule.head || self.tables[view].len() > usual_size);
        // The furthest from the rule comes first, since it is the cause of the others.
        views.into_iter().rev().find_map(|view| {
            let steering = rules_of(program, view).find_map(|rule| steering_atom(program, rule))?;
            let input =
                behind(program, steering.relation).into_iter().find(|&it| program.relations[it].kind.is_input())?;
            let reads = behind(program, steering.relation).into_iter().flat_map(|it| rules_of(program, it));
            let atom = [steering].into_iter().chain(reads.flat_map(Rule::reads)).find(|atom| atom.relation == input)?;
            Some((view, input, atom))
        })
    }
}

/// A live atom that says how far a recursion goes, or whose measured value is all that joins the rule's atoms. The
/// skeleton knows no values, so it goes all the way, or joins everything.
fn steering_atom<'a>(program: &Program, rule: &'a Rule) -> Option<&'a Atom> {
    let stratum = program.strata.iter().find(|stratum| stratum.relations.contains(&rule.head))?;
    let recurs = |atom: &Atom| stratum.relations.contains(&atom.relation);
    if rule.atoms.iter().any(recurs) {
        // A recursion that carries readings along, as a sum does, has the same rows whatever they are.
        let only_filters = |atom: &Atom| {
            let mut values = measured(&program.relations[atom.relation], &atom.terms);
            values.all(|term| variable_of(term).is_none())
                || !program.relations[rule.head].columns.iter().any(|it| it.measured)
        };
        return rule.reads().find(|atom| is_live(program, atom) && !recurs(atom) && only_filters(atom));
    }
    let keys =
        |atom: &Atom| structural(&program.relations[atom.relation], &atom.terms).filter_map(variable_of).collect();
    let has_value_as_key = |atom: &&Atom| {
        let mut values = measured(&program.relations[atom.relation], &atom.terms).filter_map(variable_of);
        values.any(|variable| !rule.variables[variable].measured)
    };
    rule.atoms.iter().find(has_value_as_key).filter(|_| !is_connected(rule, keys))
}

/// Whether every positive atom that has any of these variables can be reached from every other through them.
fn is_connected(rule: &Rule, variables: impl Fn(&Atom) -> Vec<VariableId>) -> bool {
    let mut apart: Vec<Vec<VariableId>> = rule.atoms.iter().map(variables).filter(|it| !it.is_empty()).collect();
    let mut joined = apart.pop().unwrap_or_default();
    while let Some(at) = apart.iter().position(|atom| atom.iter().any(|variable| joined.contains(variable))) {
        joined.extend(apart.swap_remove(at));
    }
    apart.is_empty()
}

fn rules_of(program: &Program, head: RelationId) -> impl Iterator<Item = &Rule> {
    program.rules.iter().filter(move |rule| rule.head == head && !rule.failsafe)
}

/// The relation, and then all that it depends on, the nearest first.
fn behind(program: &Program, relation: RelationId) -> Vec<RelationId> {
    let (mut found, mut next) = (vec![relation], 0);
    while let Some(&head) = found.get(next) {
        for atom in rules_of(program, head).flat_map(Rule::reads) {
            if !found.contains(&atom.relation) {
                found.push(atom.relation);
            }
        }
        next += 1;
    }
    found
}

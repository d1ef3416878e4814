//! One program's fault costs only its own claims. If a change of facts would break it, and another program needs that change, it is
//! [halted](poletop_language::HALTED) first, by a deploy of the keepers' own. It is resumed in the same way as soon as it can run.

use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics, HALTED, Program, Rule};
use poletop_plan::ProgramName;

use super::{Job, Planner, Product};
use crate::ProgramText;
use crate::ledger::{Content, Edit};

impl Job {
    /// Gives the deploy that must come before an edit that has been refused, if that would let it through.
    pub(super) fn halt_for(
        &self,
        edit: &Edit,
        refusal: Diagnostics,
        planner: &mut Planner,
    ) -> Result<Product, Diagnostics> {
        let (content, mut errors, mut halted) = (&self.content, refusal.clone(), Vec::new());
        let running = |halted: &[&ProgramName]| {
            let all = content.programs.checked().iter();
            Vec::from_iter(all.filter(|it| !it.is_halted() && !halted.contains(&&it.name)))
        };
        // `main` covers every device, so a slip in a fact is better refused than have them all fail safe.
        while let Some(faulty) = running(&halted).into_iter().find(|it| !it.name.is_main() && is_blamed(it, &errors)) {
            halted.push(&faulty.name);
            let others = running(&halted);
            if !content.changes_a_fact(edit, |fact| others.iter().any(|it| reads(it, fact))) {
                break;
            }
            let halt = redeploy(content, halted.iter().copied(), |text| format!("{text}{HALTED}"));
            match self.produce(&[halt.clone(), edit.clone()], planner) {
                Ok(_) => {
                    let names = crate::ledger::listed(halted);
                    let what = format!("halt {names}, which could not run with the next change: {}", errors.0[0].title);
                    return Ok(Product {
                        of_the_keepers: Some(what),
                        ..self.produce(&[halt], planner).or(Err(refusal))?
                    });
                }
                Err(more) => errors = more,
            }
        }
        Err(refusal)
    }

    /// The first that can run again.
    pub(super) fn resume(&self, planner: &mut Planner) -> Result<Product, Diagnostics> {
        let mut resumed = self.content.programs.halted().filter_map(|name| {
            let edit = redeploy(&self.content, [name], |text| text.strip_suffix(HALTED).unwrap_or(text).to_owned());
            let product = self.produce(&[edit], planner).ok()?;
            Some(Product {
                of_the_keepers: Some(format!("resume {name}, which can run with the facts again")),
                ..product
            })
        });
        resumed.next().ok_or_else(Diagnostics::default)
    }
}

fn is_blamed(program: &Program, errors: &Diagnostics) -> bool {
    errors.0.iter().flat_map(|error| &error.labels).any(|(source, ..)| *source == program.source)
}

fn reads(program: &Program, fact: &str) -> bool {
    program.rules.iter().flat_map(Rule::reads).any(|atom| program.relations[atom.relation].name == fact)
}

/// A warning for each halted program that reads what these edits change.
pub(super) fn halted_readers(content: &Content, edits: &[Edit]) -> Vec<Diagnostic> {
    let halted = content.programs.checked().iter().filter(|it| it.is_halted());
    let readers = halted.filter(|it| edits.iter().any(|edit| content.changes_a_fact(edit, |fact| reads(it, fact))));
    let warn = |it: &Program| {
        Diagnostic::warning(format!("`{}` reads this, and is halted: it claims no more than its fail-safes", it.name))
            .help("`poletop history` says why. It resumes as soon as it can run with the facts")
    };
    readers.map(warn).collect()
}

fn redeploy<'a>(
    content: &Content,
    names: impl IntoIterator<Item = &'a ProgramName>,
    rewrite: impl Fn(&str) -> String,
) -> Edit {
    let rewritten = |old: &Arc<ProgramText>| Arc::new(ProgramText { name: old.name.clone(), text: rewrite(&old.text) });
    let programs = names.into_iter().map(|name| (name.clone(), content.programs.text_of(name).map(rewritten)));
    Edit::Deploy { programs: programs.collect(), model: None }
}

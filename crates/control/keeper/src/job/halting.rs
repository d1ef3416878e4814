//! One program's fault costs only its own claims. If a change of facts would break it, and that change is needed, it is
//! [halted](Halt) first, by a deploy of the keepers' own. It is resumed in the same way as soon as it can run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Culprit, Diagnostic, Diagnostics, Halt, Model, Number, Program, Rule, Type};
use poletop_plan::ProgramName;
use poletop_reference::{Held, restraints};

use super::{Job, Planner, Product};
use crate::ProgramText;
use crate::ledger::{Content, Edit};

/// A program that may have to overlook a change.
struct Suspect<'a> {
    in_force: &'a Program,
    /// For each rule that has been blamed: what now overlooks the change, and then what is left to try.
    culprits: Vec<Vec<Culprit>>,
    /// Before the change, and after it.
    models: [Model; 2],
}

impl Job {
    /// Gives the deploy that must come before an edit that has been refused, if that would let it through.
    pub(super) fn halt_for(
        &self,
        edit: &Edit,
        refusal: Diagnostics,
        planner: &mut Planner,
    ) -> Result<Product, Diagnostics> {
        let content = &self.content;
        let readers =
            content.programs.checked().iter().filter(|it| content.changes_a_fact(edit, |fact| reads(it, fact)));
        let readers = Vec::from_iter(readers);
        let Some(mut suspects) = self.suspects(&readers, edit) else { return Err(refusal) };
        let (mut errors, mut halted) = (refusal.clone(), BTreeMap::new());
        // `main` comes last, since it covers every device.
        while let Some(text) = suspects.iter_mut().rev().find_map(|it| it.halted_for(&errors)) {
            halted.insert(text.program(), Some(Arc::new(text)));
            let halt = Edit::Deploy { programs: halted.clone(), model: None };
            if let Err(more) = self.produce(&[halt, edit.clone()], planner) {
                errors = more;
                continue;
            }
            // An error may point at several programs, of which only some are at fault.
            for suspect in suspects.iter_mut().filter(|it| !it.culprits.is_empty()) {
                let others = BTreeMap::from_iter(halted.clone().into_iter().filter(|it| it.0 != suspect.in_force.name));
                let halt = Edit::Deploy { programs: others.clone(), model: None };
                if !others.is_empty() && self.produce(&[halt, edit.clone()], planner).is_ok() {
                    (halted, suspect.culprits) = (others, Vec::new());
                }
            }
            // A slip in a fact is better refused than have a program's devices fail safe for nothing.
            let is_anothers = readers.iter().any(|it| !it.is_halted() && !halted.contains_key(&it.name));
            let holds_more = || matches!(edit, Edit::Put(_)) && suspects.iter().any(Suspect::is_held_further);
            if !(is_anothers && !halted.keys().any(ProgramName::is_main) || holds_more()) {
                break;
            }
            let names = crate::ledger::listed(halted.keys());
            let what = format!("halt {names}, which could not run with the next change: {}", refusal.0[0].title);
            let halt = Edit::Deploy { programs: halted, model: None };
            return Ok(Product { of_the_keepers: Some(what), ..self.produce(&[halt], planner).or(Err(refusal))? });
        }
        Err(refusal)
    }

    fn suspects<'a>(&self, readers: &[&'a Program], edit: &Edit) -> Option<Vec<Suspect<'a>>> {
        readers.first()?;
        let after = self.after(std::slice::from_ref(edit));
        let ((programs, old), (_, new)) = (self.content.open_to_run().ok()?, after.open_to_run().ok()?);
        let suspect = |&in_force: &&'a Program| {
            let bind = |grid| Model::bind(in_force, &programs.grid_of(in_force, grid)).ok();
            Some(Suspect { in_force, culprits: Vec::new(), models: [bind(&old)?, bind(&new)?] })
        };
        readers.iter().map(suspect).collect()
    }

    /// The first that can run again.
    pub(super) fn resume(&self, planner: &mut Planner) -> Result<Product, Diagnostics> {
        let mut resumed = self.content.programs.halted().filter_map(|name| {
            let halted = self.content.programs.text_of(name)?;
            let text = ProgramText { name: halted.name.clone(), text: Halt::split(&halted.text).0.to_owned() };
            let edit = Edit::Deploy { programs: [(name.clone(), Some(Arc::new(text)))].into(), model: None };
            let product = self.produce(&[edit], planner).ok()?;
            Some(Product {
                of_the_keepers: Some(format!("resume {name}, which can run with the facts again")),
                ..product
            })
        });
        resumed.next().ok_or_else(Diagnostics::default)
    }
}

impl Suspect<'_> {
    fn written(&self) -> &str {
        Halt::split(&self.in_force.source.text).0
    }

    fn halt(&self) -> Halt {
        let mut halt = Halt::split(&self.in_force.source.text).1.unwrap_or_default();
        self.culprits.iter().for_each(|tried| halt.overlook(self.in_force, tried[0], self.models.each_ref()));
        halt
    }

    /// Its text, once a little more overlooks the change for the sake of the rule that these errors blame.
    fn halted_for(&mut self, errors: &Diagnostics) -> Option<ProgramText> {
        let (program, mut labels) = (self.in_force, errors.0.iter().flat_map(|error| &error.labels));
        let (_, span, _) = labels.find(|(source, ..)| Halt::split(&source.text).0 == self.written())?;
        let ways = program.culprits_at(*span);
        match self.culprits.iter_mut().find(|it| ways.contains(&it[0])) {
            Some(tried) => _ = (tried.len() > 1).then(|| tried.remove(0))?,
            None => self.culprits.push(ways),
        }
        Some(ProgramText { name: program.source.name.clone(), text: self.halt().after(self.written())? })
    }

    /// Whether the change turns some device off, by a rule that does not overlook it. A row with no number to mistype need only hold one.
    fn is_held_further(&self) -> bool {
        let Ok(mut program) = poletop_language::check(&self.in_force.source.name, self.written()) else { return false };
        program.overlook(&self.halt());
        let is_bare = |fact: &str| {
            program
                .relation_named(fact)
                .is_some_and(|it| program.relations[it].columns.iter().all(|it| it.ty != Type::Number))
        };
        let is_off = |held: &Held| held.most.is_some_and(|most| most <= Number::ZERO);
        let held = |output, model: &Model| {
            let all = restraints(&program, model.for_program(&program), output).into_iter();
            let all = all.filter(|it| is_bare(&it.fact) || it.held.as_ref().is_some_and(is_off));
            BTreeSet::from_iter(all.map(|it| (it.fact, it.held.map(|held| held.device))))
        };
        let [old, new] = &self.models;
        let mut outputs = (0..program.relations.len()).filter(|&id| program.relations[id].has_setpoints());
        outputs.any(|output| !held(output, new).is_subset(&held(output, old)))
    }
}

fn reads(program: &Program, fact: &str) -> bool {
    program.rules.iter().flat_map(Rule::reads).any(|atom| program.relations[atom.relation].name == fact)
}

/// A warning for each halted program that reads what these edits change.
pub(super) fn halted_readers(content: &Content, edits: &[Edit]) -> Vec<Diagnostic> {
    let is_changed = |it: &&Program| edits.iter().any(|edit| content.changes_a_fact(edit, |fact| reads(it, fact)));
    let warn = |program: &Program| {
        let (name, culprits) = (&program.name, Halt::split(&program.source.text).1?.culprits());
        let mut warning =
            Diagnostic::warning(format!("`{name}` reads this, and is halted: it claims no more than its fail-safes"));
        for rule in program
            .rules
            .iter()
            .filter(|it| culprits.iter().any(|culprit| culprit.start() == Some(it.span.start)))
            .take(1)
        {
            warning = warning.at(&program.source, rule.span, "this goes on with the rows that it last ran with");
        }
        if culprits.contains(&Culprit::All) {
            warning = warning.help("all its rules go on with the rows that they last ran with");
        }
        Some(warning.help("`poletop history` says why. It resumes as soon as it can run with the facts"))
    };
    content.programs.checked().iter().filter(is_changed).filter_map(warn).collect()
}

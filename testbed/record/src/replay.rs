//! What each revision must hold, worked out from the operators' requests alone, with no help from the keepers.
//!
//! Only their halts and resumes are taken from them. Each may change nothing but the halt at the end of a program's text.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{Grid, Halt, Program, ProgramName, check, leave, program_name};
use poletop_plan::Revision;
use poletop_scenario::{ProgramText, Request};

use crate::{Answer, Record, Saved, ScheduleRequest};

/// Takes the saved requests in the order of their revisions.
#[derive(Default)]
pub struct Replay {
    /// As it was deployed.
    model: Grid,
    /// Every put and delete, since they outlast a deploy.
    facts: Vec<Request>,
    programs: BTreeMap<ProgramName, (Program, ProgramText)>,
    in_force: Option<Saved>,
}

impl Replay {
    /// What is in force after this request; `None` if no valid program is, or if it makes no revision of its own.
    pub fn apply(&mut self, request: &Request) -> Option<&Saved> {
        match request.clone() {
            Request::Deploy { mut program, grid, leave } => {
                let name = program_name(&program.text);
                if let (Some((old, _)), Ok(new)) = (self.programs.remove(&name), check(&program.name, &program.text)) {
                    program.text += &leave::rules(&old, &new, &leave).unwrap_or_default();
                }
                self.model = grid.unwrap_or_else(|| self.model.clone());
                self.programs.extend(check(&program.name, &program.text).ok().map(|it| (name, (it, program))));
                self.begin_again();
            }
            Request::Remove(name) => {
                self.programs.remove(&name);
                self.begin_again();
            }
            Request::Overriding(_) => return None,
            fact => {
                if let Some(saved) = &mut self.in_force {
                    change(&fact, self.programs.values().map(|(program, _)| program), &mut saved.grid);
                }
                self.facts.push(fact);
            }
        }
        self.in_force.as_ref()
    }

    /// `None` unless it differs from the text in force only by its halt.
    fn halt_or_resume(&mut self, text: &str) -> Option<&Saved> {
        let (_, own) = self.programs.get_mut(&program_name(text))?;
        (Halt::split(&own.text).0 == Halt::split(text).0).then(|| own.text = text.to_owned())?;
        self.begin_again();
        self.in_force.as_ref()
    }

    pub fn programs(&self) -> impl Iterator<Item = &Program> {
        self.programs.values().map(|(program, _)| program)
    }

    fn begin_again(&mut self) {
        let mut grid = self.model.clone();
        self.facts.iter().for_each(|fact| change(fact, self.programs(), &mut grid));
        let mut texts = self.programs.values().map(|(_, text)| text.clone());
        self.in_force = texts.next().map(|program| Saved { program, beside: texts.collect(), grid });
    }
}

/// Carries out a put or a delete. One that fits no program, or not this grid, waits for one that it does.
fn change<'a>(fact: &Request, mut programs: impl Iterator<Item = &'a Program>, grid: &mut Grid) {
    let changed = programs.find_map(|program| match fact {
        Request::Put { relation, row } => grid.put(program, relation, row).ok(),
        Request::PutFile { relation, file } => grid.put_all(program, relation, file).ok(),
        Request::Delete { relation, row } => grid.delete(program, relation, row).ok(),
        Request::Deploy { .. } | Request::Remove(_) | Request::Overriding(_) | Request::Schedule { .. } => None,
    });
    if let Some(changed) = changed {
        *grid = changed;
    }
}

impl Record {
    /// Fills in `revisions` from the requests, by id, that the keepers answered as saved or list in their history.
    /// `halts` has the texts that they deployed by themselves.
    pub fn replay(&mut self, requests: &BTreeMap<String, Request>, halts: &[(Revision, String)]) {
        self.set_overrides_apart(requests);
        let schedule = |(id, request): (&String, &Request)| {
            let Request::Schedule { relation, file } = request else { return None };
            Some(ScheduleRequest { request: id.clone(), relation: relation.clone(), text: file.text().to_owned() })
        };
        self.run.schedules = requests.iter().filter_map(schedule).collect();
        let mut saved: BTreeMap<Revision, &str> = BTreeMap::new();
        saved.extend(self.run.history.iter().flatten().map(|entry| (entry.revision, entry.request.as_str())));
        for operation in &self.operator {
            if let Answer::Saved(revision) = operation.answer {
                saved.insert(revision, &operation.request);
            }
        }
        let mut replay = Replay::default();
        let content = |&revision: &Revision| {
            let halts = halts.iter().filter(|it| it.0 == revision);
            let content = match saved.get(&revision) {
                Some(&id) => replay.apply(requests.get(id)?).cloned(),
                None => halts.fold(None, |last, (_, text)| replay.halt_or_resume(text).cloned().or(last)),
            };
            Some((revision, content?))
        };
        let all = BTreeSet::from_iter(saved.keys().chain(halts.iter().map(|(revision, _)| revision)));
        self.revisions = all.into_iter().filter_map(content).collect();
    }
}

//! What each revision must hold, worked out from the operators' requests alone, with no help from the keepers.

use std::collections::BTreeMap;

use poletop_language::{Grid, Program, check, leave};
use poletop_plan::Revision;
use poletop_scenario::Request;

use crate::{Answer, Record, Saved, ScheduleRequest};

/// Takes the saved requests in the order of their revisions.
#[derive(Default)]
pub struct Replay {
    /// As it was deployed.
    model: Grid,
    /// Every put and delete, since they outlast a deploy.
    facts: Vec<Request>,
    in_force: Option<(Program, Saved)>,
}

/// Carries out a put or a delete. One that does not fit this program or grid waits for one that it does.
fn change(fact: &Request, program: &Program, grid: &mut Grid) {
    let changed = match fact {
        Request::Put { relation, row } => grid.put(program, relation, row),
        Request::PutFile { relation, file } => grid.put_all(program, relation, file),
        Request::Delete { relation, row } => grid.delete(program, relation, row),
        Request::Deploy { .. } | Request::Overriding(_) | Request::Schedule { .. } => return,
    };
    if let Ok(changed) = changed {
        *grid = changed;
    }
}

impl Replay {
    /// What is in force after this request; `None` if no valid program is, or if it makes no revision of its own.
    pub fn apply(&mut self, request: &Request) -> Option<&Saved> {
        match request.clone() {
            Request::Deploy { mut program, grid, leave } => {
                if let (Some((old, _)), Ok(new)) = (&self.in_force, check(&program.name, &program.text)) {
                    program.text += &leave::rules(old, &new, &leave).unwrap_or_default();
                }
                self.model = grid.unwrap_or_else(|| self.model.clone());
                self.in_force = check(&program.name, &program.text).ok().map(|checked| {
                    let mut grid = self.model.clone();
                    self.facts.iter().for_each(|fact| change(fact, &checked, &mut grid));
                    (checked, Saved { program, grid })
                });
            }
            Request::Overriding(_) => return None,
            fact => self.add(fact),
        }
        self.in_force.as_ref().map(|(_, saved)| saved)
    }

    pub fn program(&self) -> Option<&Program> {
        self.in_force.as_ref().map(|(program, _)| program)
    }

    fn add(&mut self, fact: Request) {
        if let Some((program, saved)) = &mut self.in_force {
            change(&fact, program, &mut saved.grid);
        }
        self.facts.push(fact);
    }
}

impl Record {
    /// Fills in `revisions` from the requests, by id, that the keepers answered as saved or list in their history.
    pub fn replay(&mut self, requests: &BTreeMap<String, Request>) {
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
        let content = |(revision, id)| Some((revision, replay.apply(requests.get(id)?)?.clone()));
        self.revisions = saved.into_iter().filter_map(content).collect();
    }
}

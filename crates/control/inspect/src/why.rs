//! Why a device has its setpoint: the reference's explanation, on the cut that the controllers really used.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use poletop_controller::inspect::{Question, Reply, Served};
use poletop_keeper::Snapshot;
use poletop_language::{Program, RuleId, Value};
use poletop_plan::{ControllerId, PlanName};
use poletop_reference::Explanation;

use crate::api::{Account, Candidate, Computed, Missing, Reading, Reason, Rule, Setpoint, Source, Variable, Why};
use crate::cut::Cut;
use crate::readings::{Live, Told};
use crate::sites::silent_neighbours;
use crate::survey::Picture;
use crate::world::{Port, SiteIndex, World};
use crate::{Error, Inspector};

const GIVE_UP_AFTER: Duration = Duration::from_secs(6);
/// On good links, time for a choice to go up a tree of one level and its answer to come down.
const PAUSE: Duration = Duration::from_millis(350);

/// One output of one device.
struct Subject<'w> {
    world: &'w World,
    port: &'w Port,
    site: SiteIndex,
    plan: PlanName,
}

impl Inspector {
    pub fn why(&self, snapshot: &Snapshot, device: &str) -> Result<Why, Error> {
        let world = self.world(snapshot)?;
        let ports = world.outputs.iter().filter(|((_, id), _)| **id == *device);
        let mut subjects: Vec<_> =
            ports.map(|(port, &(site, plan))| Subject { world: &world, port, site, plan }).collect();
        let dropped = dropped_accounts(&world, device);
        if subjects.is_empty() && dropped.is_empty() {
            return Err(no_setpoint(&world, device));
        }
        subjects.sort_by_key(|subject| subject.port);
        Ok(Why {
            revision: world.revision.0,
            program: world.in_force.program().source.name.clone(),
            device: device.to_owned(),
            outputs: subjects.iter().map(|subject| self.account(subject)).chain(dropped).collect(),
        })
    }

    /// The first attempt starts the capture, so unless someone has just asked, it takes a second or third.
    fn account(&self, subject: &Subject) -> Account {
        let began = Instant::now();
        loop {
            let account = self.attempt(subject);
            if !matches!(account.reason, Reason::Untraced { .. }) || began.elapsed() > GIVE_UP_AFTER {
                return account;
            }
            std::thread::sleep(PAUSE);
        }
    }

    fn attempt(&self, subject: &Subject) -> Account {
        let &Subject { world, port, site, plan } = subject;
        if world.unwritable.contains(port) {
            return subject.account(None, None, Reason::Unwritable);
        }
        let scope = &world.scopes[&plan];
        let picture = self.survey(world, scope.inputs.keys().copied());
        let in_force = picture.setpoints(site).into_iter().find(|(it, _)| *it == port).map(|(_, setpoint)| setpoint);
        let Some(holder) = picture.holder(site) else {
            return subject.account(
                None,
                in_force,
                Reason::Unreachable { hosts: world.names(&world.sites[site].label.hosts) },
            );
        };
        let why = match in_force {
            None | Some(Setpoint { source: Source::Presumed, .. }) => {
                "its site cannot reach the device, or has yet to give it a setpoint".to_owned()
            }
            Some(Setpoint { source: Source::Lapsed, .. }) => {
                return subject.account(Some(holder.controller), in_force, lapse(&picture));
            }
            Some(Setpoint { revision, .. }) if revision != scope.revision.0 => {
                format!("it comes from revision {revision}, and this keeper has only revision {}", scope.revision)
            }
            Some(_) => match self.capture(subject, &picture, holder.controller) {
                None => "no answer reaches its site, so the lease is running out".to_owned(),
                Some(served) => match self.follow(world, served.answer) {
                    Some(cut) => return subject.explain(served, &cut),
                    None => "a controller that had a part in it does not reply".to_owned(),
                },
            },
        };
        subject.account(Some(holder.controller), in_force, Reason::Untraced { why })
    }

    fn capture(&self, subject: &Subject, picture: &Picture, holder: ControllerId) -> Option<Served> {
        let holders = picture.sites.iter().filter_map(|&site| Some(picture.holder(site)?.controller));
        let question = |to| (to, Question::Capture(subject.plan, (to == holder).then(|| subject.port.clone())));
        let inquiries = self.post.ask_all(subject.world, BTreeSet::from_iter(holders).into_iter().map(question));
        match inquiries.iter().find(|inquiry| inquiry.controller == holder)?.reply()? {
            Reply::Captured(served) => served.filter(|served| served.answer.controller == holder),
            _ => None,
        }
    }
}

/// For each output of the device that an earlier program set, and that nothing writes now.
fn dropped_accounts(world: &World, device: &str) -> Vec<Account> {
    let all = world.sites.iter().enumerate().flat_map(|(at, site)| site.dropped.iter().map(move |it| (at, it)));
    let account = |(site, (port, setpoint)): (SiteIndex, &(Port, Setpoint))| {
        let (output, site, reason) =
            (port.0.to_string(), world.name(site), Reason::Dropped { revision: setpoint.revision });
        let (holder, readings, missing, disagreement) = Default::default();
        Account { output, site, holder, setpoint: Some(*setpoint), reason, readings, missing, disagreement }
    };
    all.filter(|(_, (port, _))| *port.1 == *device).map(account).collect()
}

/// A feeder or a bus is a likelier thing to ask about than a slip in a device's name.
fn no_setpoint(world: &World, id: &str) -> Error {
    let (program, model) = (world.in_force.program(), world.in_force.model());
    let has_it = |&table: &usize| program.is_type(table) && model.row_of(table, id).is_some();
    let output = program.relations.iter().find(|relation| relation.has_setpoints());
    match (0..program.relations.len()).find(has_it).zip(output) {
        Some((table, output)) => Error::NotFound(format!(
            "the {} `{id}` has no setpoint; `poletop watch {}` lists devices that have",
            program.relations[table].name, output.name
        )),
        None => Error::unknown("setpoint for a device called", id, world.outputs.keys().map(|it| &*it.1)),
    }
}

/// The break may be anywhere in the scope's tree.
fn lapse(picture: &Picture) -> Reason {
    let holders = picture.sites.iter().filter_map(|&site| picture.holder(site));
    let mut silent: BTreeSet<_> = picture.unheard().collect();
    holders.for_each(|holder| silent.extend(silent_neighbours(picture, &holder)));
    let in_scope = silent.into_iter().filter(|site| picture.sites.contains(site));
    Reason::Lapsed { silent: in_scope.map(|site| picture.world.name(site)).collect() }
}

impl Subject<'_> {
    fn account(&self, holder: Option<ControllerId>, setpoint: Option<Setpoint>, reason: Reason) -> Account {
        let (output, site) = (self.port.0.to_string(), self.world.name(self.site));
        let (holder, (readings, missing, disagreement)) =
            (holder.and_then(|it| self.world.name_of(it)), Default::default());
        Account { output, site, holder, setpoint, reason, readings, missing, disagreement }
    }

    fn explain(&self, served: Served, cut: &Cut) -> Account {
        let (prepared, (output, device)) = (&self.world.in_force, self.port);
        let (live, mut readings, mut missing) = self.open(cut);
        readings.sort_by_key(|reading| reading.device != **device);
        missing.sort_by_key(|missing| missing.device != **device);
        let (explanation, expected) = prepared.with_reference(|reference| {
            let run = reference.evaluate(&live.for_reference(prepared));
            (run.explain(output, device), run.setpoint(output, device).map(|it| (it.value, Computed::from(it))))
        });
        let setpoint = Setpoint::from(served.in_force);
        let is_wrong =
            |(exact, it): &(_, Computed)| (*exact, it.source) != (served.in_force.setpoint.value, setpoint.source);
        let disagreement = expected.filter(is_wrong).map(|(value, Computed { source, .. })| {
            format!("on these readings the reference run gives {value} ({source})")
        });
        let reason = explanation.and_then(|explanation| reason(prepared.program(), explanation, &missing));
        let reason =
            reason.unwrap_or(Reason::Untraced { why: "the reference run and the plan differ on its scope".into() });
        Account {
            readings,
            missing,
            disagreement,
            ..self.account(Some(served.answer.controller), Some(setpoint), reason)
        }
    }

    /// Each input of the scope is either in the cut or missing from it.
    fn open(&self, cut: &Cut) -> (Live, Vec<Reading>, Vec<Missing>) {
        let (program, mut told) = (self.world.in_force.program(), Told::default());
        cut.values().for_each(|(by, readings)| told.add(*by, readings, 0));
        let (mut live, mut readings, mut missing) = (Live::default(), Vec::new(), Vec::new());
        for (&at, inputs) in &self.world.scopes[&self.plan].inputs {
            for (id, wanted) in inputs.iter().filter_map(|input| Some((program.relation_named(&input.name)?, input))) {
                let relation = &program.relations[id];
                let (input, device, site) = (relation.name.clone(), wanted.device.id.to_string(), self.world.name(at));
                let Some(reading) = cut.get(&at).and_then(|(by, _)| told.find(*by, relation, &wanted.device.id)) else {
                    missing.push(Missing { input, device, site, site_silent: !cut.contains_key(&at) });
                    continue;
                };
                let named = relation.columns[1..].iter().zip(&reading.values);
                let values =
                    named.map(|(it, &value)| Variable { name: it.name.clone(), value: value.into() }).collect();
                readings.push(Reading { input, device, site, values, age_ms: reading.age_ms });
                live.0.entry(id).or_default().push(reading);
            }
        }
        (live, readings, missing)
    }
}

fn reason(program: &Program, explanation: Explanation, missing: &[Missing]) -> Option<Reason> {
    let candidate = |it: poletop_reference::Candidate| Candidate {
        rule: quote(program, it.rule),
        value: it.value.to_f64(),
        variables: variables(it.variables),
    };
    let candidates = |all: Vec<_>| all.into_iter().map(candidate).collect();
    Some(match explanation {
        Explanation::Rule { winner, others } => Reason::Rule { winner: candidate(winner), others: candidates(others) },
        Explanation::MissingReading { input, device } => {
            let is_it = |it: &&Missing| it.input == program.relations[input].name && it.device == device;
            Reason::MissingReading { missing: missing.iter().find(is_it)?.clone() }
        }
        Explanation::Fault { rule, fault, variables: bound } => {
            Reason::Fault { rule: quote(program, rule), fault: fault.to_string(), variables: variables(bound) }
        }
        Explanation::NoCandidate => Reason::NoCandidate,
        Explanation::Conflict(all) => Reason::Conflict { candidates: candidates(all) },
    })
}

fn quote(program: &Program, rule: RuleId) -> Rule {
    let (line, text) = program.quote(rule);
    Rule { file: program.used_file(rule), line, text }
}

fn variables(bound: Vec<(String, Value)>) -> Vec<Variable> {
    bound.into_iter().map(|(name, value)| Variable { name, value: (&value).into() }).collect()
}

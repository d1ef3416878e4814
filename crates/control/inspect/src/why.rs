//! Why a device has its setpoint: the reference's explanation, on the cut that was really used.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use itertools::Itertools;
use poletop_controller::inspect::Question;
use poletop_keeper::{Bounds, Snapshot};
use poletop_language::{Number, Program, RuleId, Value};
use poletop_plan::{Command, OutputKind};
use poletop_protocol::report::{Claimed, HeldBack, Obeyed, OutputReport, Report};
use poletop_reference::Explanation;

use crate::api::{self, Account, Candidate, Missing, Reason, Rule, Source, Trouble, Variable, Why};
use crate::cut::{Cut, Opened, named};
use crate::setpoints::Standing;
use crate::sites::silent_neighbours;
use crate::survey::Picture;
use crate::tables::{command_text, split_command};
use crate::verdict::Verdict;
use crate::world::{Atlas, Gateway, Output, Port, SiteIndex, World};
use crate::{Error, Inspector, troubles};

const GIVE_UP_AFTER: Duration = Duration::from_secs(6);
/// On good links, time for a busy scope to make a choice and answer it. A calm one takes four times as long.
const PAUSE: Duration = Duration::from_millis(300);
/// A reading that is this old when its site chooses it may be from a device that is too slow.
const OLD_MS: u32 = 500;

/// One program's claim on one output or state of one device.
struct Subject<'w> {
    /// Of that program.
    world: &'w World,
    overrides: &'w Bounds,
    site: SiteIndex,
    gateway: &'w Gateway,
    /// With all the claims.
    port: &'w Output,
    output: &'w Output,
}

impl Inspector {
    pub fn why(&self, snapshot: &Snapshot, device: &str) -> Result<Why, Error> {
        let atlas = self.atlas(snapshot)?;
        let mut worlds = Vec::new();
        for program in atlas.programs.iter() {
            let tables =
                program.relations.iter().filter(|it| it.kind.is_output()).filter_map(|it| program.table_of(it));
            worlds.push(self.world_around(&atlas, program, tables.map(|table| (table, vec![device])))?);
        }
        let (world, overrides, mut subjects) = (&atlas, &*snapshot.overrides, Vec::new());
        let sites = BTreeSet::from_iter(worlds.iter().flat_map(|world| world.device_sites()));
        for (site, gateway, port) in world.outputs(sites).filter(|(_, _, port)| *port.port.1 == *device) {
            for output in port.claims() {
                let world = worlds.iter().find(|world| world.in_force.program().name == output.program);
                subjects.extend(world.map(|world| Subject { world, overrides, site, gateway, port, output }));
            }
        }
        let dropped =
            dropped_accounts(&self.survey(world, world.sites_that_dropped(|port| *port.1 == *device)), device);
        if subjects.is_empty() && dropped.is_empty() {
            return Err(no_setpoint(world, device));
        }
        subjects.sort_by_key(|subject| (subject.output.is_state(), &subject.output.port));
        for subject in subjects.iter().unique_by(|subject| subject.output.plan) {
            self.capture(subject.world, subject.output.plan);
        }
        let deadline = Instant::now() + GIVE_UP_AFTER;
        let of_port = |claims: &[Subject]| self.accounts(claims, deadline);
        let ports = subjects.chunk_by(|one, other| std::ptr::eq(one.port, other.port));
        let outputs = Vec::from_iter(ports.map(of_port).chain(dropped));
        Ok(Why {
            not_current: None,
            revision: world.revision.0,
            program: world.programs.first().map(|it| it.source.name.clone()).unwrap_or_default(),
            device: device.to_owned(),
            troubles: self.troubles_behind(world, device, &outputs),
            outputs,
        })
    }

    /// Only a site whose readings are missing or old is asked.
    fn troubles_behind(&self, world: &Atlas, device: &str, accounts: &[Account]) -> Vec<Trouble> {
        let accounts = Vec::from_iter(accounts.iter().flat_map(|it| [it].into_iter().chain(&it.others)));
        let old = accounts.iter().flat_map(|it| &it.readings).filter(|it| it.age_ms >= OLD_MS);
        let missing = accounts.iter().flat_map(|it| &it.missing).map(|it| (&*it.site, &*it.device));
        let own = accounts.iter().map(|it| (&*it.site, device));
        let suspects = own.chain(missing).chain(old.map(|it| (&*it.site, &*it.device)));
        let (sites, devices): (BTreeSet<_>, BTreeSet<_>) = suspects.unzip();
        let picture = self.survey(world, (0..world.sites.len()).filter(|&site| sites.contains(&*world.name(site))));
        let all = picture.sites.iter().flat_map(|&site| troubles::at_site(&picture, site));
        all.filter(|trouble| devices.contains(&*trouble.device)).collect()
    }

    /// That of the claim which has won, with the others in it. They are followed side by side, so that all are of one moment.
    fn accounts(&self, claims: &[Subject], deadline: Instant) -> Account {
        let mut all: Vec<_> = std::thread::scope(|threads| {
            let each = Vec::from_iter(claims.iter().map(|claim| threads.spawn(move || self.account(claim, deadline))));
            each.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
        });
        let winner = all.iter().position(|it| it.claim.as_ref().is_some_and(|claim| claim.has_won));
        let first = all.remove(winner.unwrap_or(0));
        all.iter_mut().filter_map(|it| it.claim.as_mut()).for_each(|claim| claim.has_won = false);
        Account { others: all, ..first }
    }

    /// Only an answer that was made wholly since the capture began can be followed, so it may take several attempts.
    fn account(&self, subject: &Subject, deadline: Instant) -> Account {
        let mut sites = BTreeSet::from([subject.site]);
        loop {
            let account = self.attempt(subject, &mut sites);
            let may_be_traced = matches!(account.reason, Reason::Untraced { .. }) && subject.why_unknown().is_none();
            if !may_be_traced || Instant::now() > deadline {
                return account;
            }
            let next_attempt = Instant::now() + PAUSE;
            self.post.wait(subject.world, || Instant::now() >= next_attempt);
        }
    }

    /// It surveys these sites, and adds any that the next attempt must.
    fn attempt(&self, subject: &Subject, sites: &mut BTreeSet<SiteIndex>) -> Account {
        let &Subject { world, overrides, site, gateway, port, output } = subject;
        if world.is_unwritable(&output.port) {
            return Account { setpoint: None, ..subject.account(None, Reason::Unwritable) };
        }
        let picture = self.survey(world, sites.iter().copied());
        let holder = picture.holder(site).and_then(|holder| world.name_of(holder.controller));
        let question =
            picture.report(site, gateway.id).map(|told| (told.through, Question::Gateways(vec![gateway.id])));
        let asked = self.post.ask_all(world, question);
        let report = asked.first().and_then(|inquiry| inquiry.report(gateway.id)).map(|told| told.report);
        let surveyed = picture.report(site, gateway.id).map(|told| told.report);
        let account = |reason| Account { holder: holder.clone(), ..subject.account(report, reason) };
        let untraced = |why: &str| account(Reason::Untraced { why: why.to_owned() });

        let Some(reported) = report.map(|report| output.reported(report)) else {
            return match picture.is_heard(site) {
                _ if picture.is_silent(site, gateway.id) => account(Reason::GatewaySilent),
                // The survey has just had its word for what is in force, though not for why.
                true if surveyed.is_some() => {
                    let why = "its gateway did not answer in time".to_owned();
                    Account { holder: holder.clone(), ..subject.account(surveyed, Reason::Untraced { why }) }
                }
                true => untraced("its gateway has stopped answering, or its host has yet to learn of it"),
                false => account(Reason::Unreachable { hosts: world.names(&world.sites[site].label.hosts) }),
            };
        };
        if let Some(why) = reported.and_then(|reported| reported.failure.clone()) {
            return account(Reason::WriteFailed { why });
        }
        let Some(Obeyed { command, revision, answer: Some(answer) }) = reported.and_then(|it| subject.commands(it).0)
        else {
            return match port.standing(reported, world, overrides).map(|standing| standing.source) {
                _ if reported.is_some_and(|it| subject.commands(it).1.is_some()) => account(Reason::HeldBack),
                _ if !port.others.is_empty()
                    && reported.and_then(|it| subject.claimed(it)).is_some_and(|it| it.left_ms == 0) =>
                {
                    account(lapse(&self.survey(world, world.scope(output.plan).sites())))
                }
                Some(Source::Presumed) => untraced("its gateway has yet to give it a setpoint"),
                Some(Source::Rule | Source::Override) => {
                    untraced("no answer reaches its gateway, so the lease is running out")
                }
                _ => account(lapse(&self.survey(world, world.scope(output.plan).sites()))),
            };
        };
        if *revision != output.revision {
            return untraced(&format!(
                "it comes from revision {revision}, and this keeper has only revision {}",
                output.revision
            ));
        }
        if let Some(why) = subject.why_unknown() {
            return untraced(&why);
        }
        match self.follow((world, &picture), output, (gateway.id, asked[0].controller), *answer) {
            Ok(cut) => Account {
                holder: world.name_of(answer.controller).or(holder.clone()),
                ..subject.explain(report, command, &cut)
            },
            Err(unanswered) => {
                sites.extend(unanswered);
                untraced("a controller or gateway that had a part in it does not reply, or is being asked by too many")
            }
        }
    }
}

/// For each output of the device that an earlier program set, and that nothing writes now.
fn dropped_accounts(picture: &Picture, device: &str) -> Vec<Account> {
    let all = picture.sites.iter().flat_map(|&at| picture.dropped(at).into_iter().map(move |it| (at, it)));
    let account = |(site, (port, standing)): (SiteIndex, (&Port, Standing))| {
        let (output, site, reason) =
            (port.0.to_string(), picture.world.name(site), Reason::Dropped { revision: standing.revision });
        let (holder, gateway, holds, state, command, readings, missing, disagreement) = Default::default();
        let source = if standing.is_reported { standing.source } else { Source::Presumed };
        let setpoint = standing.setpoint().map(|it| api::Setpoint { source, ..it });
        Account {
            output,
            site,
            holder,
            gateway,
            setpoint,
            unconfirmed: None,
            holds,
            state,
            command,
            reason,
            readings,
            missing,
            disagreement,
            overrides: Vec::new(),
            claim: None,
            held_back: None,
            program: None,
            others: Vec::new(),
        }
    };
    all.filter(|(_, (port, _))| *port.1 == *device).map(account).collect()
}

/// A feeder or a bus is a likelier thing to ask about than a slip in a device's name.
fn no_setpoint(world: &Atlas, id: &str) -> Error {
    let program = &world.program;
    let has = |table: usize, id: &str| {
        let relation = &program.relations[table];
        program.is_type(table) && world.deployed.find(&relation.name, &relation.columns[0].name, id).is_some()
    };
    // Overrides and drivers name a device with its table, as in `inverter/i7`.
    if let Some((name, alone)) = id.split_once('/')
        && (0..program.relations.len()).any(|table| program.relations[table].name == name && has(table, alone))
    {
        return Error::NotFound(format!("there is no device called `{id}`; give the id alone: `{alone}`"));
    }
    let output = program.relations.iter().find(|relation| relation.has_setpoints());
    match (0..program.relations.len()).find(|&table| has(table, id)).zip(output) {
        Some((table, output)) => Error::NotFound(format!(
            "the {} `{id}` has no setpoint; `poletop watch {}` lists devices that have",
            program.relations[table].name, output.name
        )),
        None => Error::unknown(
            "setpoint for a device called",
            id,
            world.outputs(0..world.sites.len()).map(|(_, _, it)| &*it.port.1),
        ),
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
    fn claimed<'r>(&self, reported: &'r OutputReport) -> Option<&'r Claimed> {
        reported.claims.iter().find(|claim| claim.program == self.output.program)
    }

    /// This program's last that was carried out, and any that is held back.
    fn commands<'r>(&self, reported: &'r OutputReport) -> (Option<&'r Obeyed>, Option<&'r HeldBack>) {
        match self.claimed(reported) {
            Some(claim) => (claim.obeyed.as_ref(), claim.held_back.as_deref()),
            None if self.port.others.is_empty() => (reported.obeyed.as_ref(), reported.held_back.as_deref()),
            None => (None, None),
        }
    }

    fn is_abstention(&self, value: Number) -> bool {
        let OutputKind::Leased { take: Some(take), .. } = self.output.kind else { return false };
        self.world.in_force.program().abstains && value == take.abstention()
    }

    fn why_unknown(&self) -> Option<String> {
        let prepared = &self.world.in_force;
        let named = prepared.program().relation_named(&self.output.port.0)?;
        prepared.why_unknown(prepared.program().commands_of(named).unwrap_or(named))
    }

    /// With all that the gateway's report says by itself.
    fn account(&self, report: Option<&Report>, reason: Reason) -> Account {
        let (program, (name, device)) = (self.world.in_force.program(), &self.output.port);
        let relation = program.relation_named(name).map(|id| &program.relations[id]);
        let columns = || relation.iter().flat_map(|it| &it.columns[1..]).map(|column| column.name.as_str());
        let reported = report.and_then(|report| self.output.reported(report));
        let row = report
            .filter(|_| self.output.is_state())
            .and_then(|it| self.world.in_force.reading(it, program.relation_named(name)?, device));
        let (obeyed, held_back) = reported.map(|it| self.commands(it)).unwrap_or_default();
        let command = |command| {
            let (kind, values) = split_command(command);
            api::Command { kind, values: named(columns(), values) }
        };
        Account {
            output: name.to_string(),
            site: self.world.name(self.site),
            holder: None,
            gateway: Some(self.gateway.name.to_string()),
            program: Some(self.output.program.to_string()),
            others: Vec::new(),
            setpoint: self.port.standing(reported, self.world, self.overrides).and_then(|standing| standing.setpoint()),
            unconfirmed: reported
                .filter(|it| it.written.is_some())
                .map(Verdict::at_the_equipment)
                .filter(|it| [Verdict::Untaken, Verdict::Contradicted].contains(it))
                .map(|it| it.to_string()),
            holds: matches!(self.output.kind, OutputKind::Hold { .. }),
            state: self.output.is_state().then(|| row.map(|row| named(columns(), &row.values)).unwrap_or_default()),
            command: obeyed
                .map(|it| &it.command)
                .filter(|it| !it.setpoint().is_some_and(|it| self.is_abstention(it)))
                .map(command),
            claim: reported.and_then(|it| self.claimed(it)).map(|claim| api::Claim {
                has_won: reported.and_then(|it| it.claims.first()).is_some_and(|it| it.program == claim.program),
                abstains: claim.value.is_some_and(|value| self.is_abstention(value)),
                value: claim.value.filter(|&value| !self.is_abstention(value)).map(|value| value.to_f64()),
                failsafe: claim.failsafe.to_f64(),
                left_ms: claim.left_ms,
                revision: claim.revision.0,
                source: claim.host.to_string(),
            }),
            held_back: held_back.map(|held| api::HeldBack {
                command: held.command.as_ref().map(command),
                revision: held.revision.0,
                because: held.reason.to_string(),
            }),
            reason,
            readings: Vec::new(),
            missing: Vec::new(),
            disagreement: None,
            overrides: self.port.overrides(reported, self.world, self.overrides).iter().map(Into::into).collect(),
        }
    }

    fn explain(&self, report: Option<&Report>, obeyed: &Command, cut: &Cut) -> Account {
        let (prepared, (name, device)) = (&self.world.in_force, &self.output.port);
        let scope = self.world.scope(self.output.plan);
        let Opened { live, mut readings, mut missing } =
            cut.open(self.world, scope, self.output.position, self.gateway.id);
        readings.sort_by_key(|reading| reading.device != **device);
        missing.sort_by_key(|missing| missing.device != **device);
        let (explanation, expected) = prepared.with_reference(|reference| {
            let run = reference.evaluate(&live.for_reference(prepared));
            (run.explain(name, device), run.command(name, device).map(as_planned))
        });
        let explained = explanation.and_then(|mut explanation| {
            if let Explanation::Rule { winner, others } = &mut explanation {
                if self.is_abstention(winner.value) {
                    return Some(Reason::Abstains);
                }
                others.retain(|other| !self.is_abstention(other.value));
            }
            reason(prepared.program(), explanation, &missing)
        });
        let untraced = || Reason::Untraced { why: "the reference run and the plan differ on its scope".into() };
        let (reason, disagreement) = match (expected.filter(|expected| expected != obeyed), cut.lost_parent) {
            // A part that cannot reach its parent does not guess, even where the readings above are optional.
            (Some(_), Some(parent)) if *obeyed == Command::Failsafe => {
                (Reason::Partitioned { parent: self.world.name(scope.nodes[&parent].site) }, None)
            }
            (other, _) => (explained.unwrap_or_else(untraced), other),
        };
        let account = self.account(report, reason);
        // A gateway that holds a command back may obey the fail-safe in its place.
        let disagreement = disagreement
            .filter(|_| account.held_back.is_none())
            .map(|it| format!("on these readings the reference run gives `{}`", command_text(&it)));
        Account { readings, missing, disagreement, ..account }
    }
}

fn as_planned(command: poletop_reference::Command) -> Command {
    match command {
        poletop_reference::Command::Failsafe => Command::Failsafe,
        poletop_reference::Command::Hold => Command::Hold,
        poletop_reference::Command::Set(value) => Command::Set(value),
        poletop_reference::Command::Numbered(value, number) => Command::Numbered(value, number),
        poletop_reference::Command::Next(values) => Command::Next(values.into()),
        poletop_reference::Command::Rate(values) => Command::Rate(values.into()),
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
    let ((line, text), is_named) = (program.quote(rule), !program.name.is_main());
    Rule {
        file: program.used_file(rule).or_else(|| Some(program.source.name.clone()).filter(|_| is_named)),
        line,
        text,
    }
}

fn variables(bound: Vec<(String, Value)>) -> Vec<Variable> {
    bound.into_iter().map(|(name, value)| Variable { name, value: (&value).into() }).collect()
}

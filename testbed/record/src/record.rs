//! The whole record of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use poletop_language::{Grid, Program};
use poletop_plan::Revision;
use poletop_scenario::{Action, Burst, Conditions, Network, NetworkChange, ProgramText, Request, Roster, Traffic};
use serde::{Deserialize, Serialize};

use crate::{Lag, OverrideRequest, PlantRecord, Share, Time, Traces};

#[derive(Clone, Debug, Default)]
pub struct Record {
    pub run: Run,
    pub plant: PlantRecord,
    /// In the order they were sent. The first deploys the scenario's own program.
    pub operator: Vec<Operation>,
    /// In order of time.
    pub faults: Vec<Fault>,
    /// Each revision that the keepers saved, whether or not its answer came back.
    pub revisions: BTreeMap<Revision, Saved>,
    pub traces: Vec<Traces>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub seed: u64,
    pub simulated: bool,
    /// Second 0 of the scenario.
    pub zero: Time,
    pub end: Time,
    /// Whether second 0 came because every device had had a computed setpoint, and not because time ran out.
    pub all_controlled: bool,
    /// Whether the scenario asks for a test of convergence.
    #[serde(default)]
    pub ends_frozen: bool,
    pub roster: Roster,
    /// The worst conditions on any link, from each of these times on.
    pub links: Vec<(Time, Conditions)>,
    /// The long runs of packets that those links lost.
    #[serde(default)]
    pub bursts: Vec<Burst>,
    /// The keepers' history after the end, when all faults had been lifted; `None` if they did not answer.
    pub history: Option<Vec<HistoryEntry>>,
    /// In the order they were sent.
    #[serde(default)]
    pub overrides: Vec<OverrideRequest>,
    #[serde(default)]
    pub schedules: Vec<crate::ScheduleRequest>,
    /// By controller.
    pub usage: BTreeMap<String, Usage>,
    /// What went wrong with the run itself, such as a controller that died unasked. Any of these makes it void.
    pub errors: Vec<String>,
    pub relay_lag: Lag,
    /// `None` for the record of a whole run.
    pub share: Option<Share>,
    /// In a simulation: of all that each board sent and that gateways sent to it, with the times.
    #[serde(default)]
    pub packets_digest: u64,
    /// Those that kept no traces, in a run in which others did.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub untraced_areas: BTreeSet<String>,
}

impl Record {
    /// Two simulations that have the same one went alike, packet for packet.
    pub fn digest(&self) -> u64 {
        let whole = (&self.run, &self.plant, &self.operator, &self.faults, &self.traces);
        BuildHasherDefault::<DefaultHasher>::new()
            .hash_one(postcard::to_stdvec(&whole).expect("a record always encodes"))
    }
}

/// The programs and the facts in force.
#[derive(Clone, Debug)]
pub struct Saved {
    /// The first in order of name, which is `main` if there is one.
    pub program: ProgramText,
    pub beside: Vec<ProgramText>,
    pub grid: Grid,
}

impl Saved {
    pub fn alone(program: ProgramText, grid: Grid) -> Saved {
        Saved { program, beside: Vec::new(), grid }
    }

    pub fn programs(&self) -> impl Iterator<Item = &ProgramText> {
        [&self.program].into_iter().chain(&self.beside)
    }

    pub fn halted(&self) -> impl Iterator<Item = &ProgramText> {
        self.programs().filter(|it| poletop_language::Halt::split(&it.text).1.is_some())
    }

    /// Those that are well formed.
    pub fn checked(&self) -> Vec<Program> {
        self.programs().filter_map(|it| poletop_language::check(&it.name, &it.text).ok()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    pub revision: Revision,
    /// As [`Operation::request`].
    pub request: String,
}

/// One request of an operator, retries included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub sent: Time,
    /// Or when the client gave up.
    pub answered: Time,
    /// As the `do` of a scenario.
    pub verb: String,
    pub what: String,
    /// The id under which the keepers' history lists it.
    pub request: String,
    pub answer: Answer,
}

impl Operation {
    /// Not yet answered.
    pub fn sent(at: Time, request: &Request, id: String) -> Operation {
        let (verb, what) = (request.verb().to_owned(), request.to_string());
        Operation { sent: at, answered: at, verb, what, request: id, answer: Answer::Unknown }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Saved(Revision),
    Refused,
    Unknown,
}

impl Answer {
    pub fn word(self) -> &'static str {
        match self {
            Answer::Saved(_) => "saved",
            Answer::Refused => "refused",
            Answer::Unknown => "unknown",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fault {
    pub at: Time,
    pub kind: FaultKind,
    /// Or a gateway, such as `bus/b7`.
    pub controller: String,
}

/// Each `Kill`, `Pause`, `Partition` and `PartitionDevices` of a controller lasts until its own opposite. A kill ends a pause, which
/// is noted as a `Resume` at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Restart,
    Pause,
    Resume,
    #[serde(rename = "cut")]
    Partition,
    Heal,
    #[serde(rename = "cut_devices")]
    PartitionDevices,
    HealDevices,
    FillDisk,
    FreeDisk,
    Links,
    Clock,
    /// A gateway's radio loses everything, until `Light`.
    Dark,
    Light,
    /// It holds everything back, until `Flow`.
    Stall,
    Flow,
}

/// What one controller cost from second 0 to the end, over all its starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub traffic: Traffic,
    /// In plus out, for each second since the plant started.
    #[serde(default)]
    pub packets_by_second: Vec<u32>,
    pub frames_in: u64,
    /// Answers that came back too old to act on.
    pub late_answers: u64,
    /// `None` in simulation.
    pub cpu_s: Option<f64>,
    /// Resident bytes, sampled at the same times for all controllers. Empty in simulation.
    pub resident: Vec<(Time, u64)>,
}

impl Fault {
    /// Adds a step of a timeline to the faults so far. Operators' requests are not faults.
    pub fn note(faults: &mut Vec<Fault>, at: Time, action: &Action, roster: &Roster) {
        let kind = match action {
            Action::Kill(_) => FaultKind::Kill,
            Action::Restart(..) => FaultKind::Restart,
            Action::Pause(_) => FaultKind::Pause,
            Action::Resume(_) => FaultKind::Resume,
            Action::CutOff(_, true) => FaultKind::Partition,
            Action::CutOff(_, false) => FaultKind::Heal,
            Action::DevicesCut(_, true) => FaultKind::PartitionDevices,
            Action::DevicesCut(_, false) => FaultKind::HealDevices,
            Action::DiskFull(_, true) => FaultKind::FillDisk,
            Action::DiskFull(_, false) => FaultKind::FreeDisk,
            Action::StepClock { .. } => FaultKind::Clock,
            Action::Network(_) => FaultKind::Links,
            Action::Operator(_) => return,
        };
        let controllers = match action {
            Action::Network(NetworkChange::Conditions { controllers, .. }) => controllers.clone(),
            _ => Vec::from_iter(action.controller()),
        };
        for controller in controllers {
            let controller = roster.0[controller].name.clone();
            if kind == FaultKind::Kill && is_paused(faults, &controller) {
                faults.push(Fault { at, kind: FaultKind::Resume, controller: controller.clone() });
            }
            faults.push(Fault { at, kind, controller });
        }
    }
}

fn is_paused(faults: &[Fault], controller: &str) -> bool {
    let mut kinds = faults.iter().rev().filter(|fault| fault.controller == controller).map(|fault| fault.kind);
    kinds.find(|kind| matches!(kind, FaultKind::Pause | FaultKind::Resume | FaultKind::Kill)) == Some(FaultKind::Pause)
}

impl Record {
    /// Notes a step of the timeline, once it has been carried out on `network`.
    pub fn note(&mut self, at: Time, action: &Action, network: &Network) {
        Fault::note(&mut self.faults, at, action, &self.run.roster);
        if let Action::Network(_) = action {
            let worst = network.worst_conditions();
            if self.run.links.last().is_none_or(|(_, before)| *before != worst) {
                self.run.links.push((at, worst));
            }
        }
    }

    /// Of controllers and gateways, in order of time.
    pub fn all_faults(&self) -> Vec<&Fault> {
        let mut all = Vec::from_iter(self.faults.iter().chain(&self.plant.faults));
        all.sort_by_key(|fault| fault.at);
        all
    }

    /// Of controllers and gateways.
    pub fn all_traces(&self) -> impl Iterator<Item = &Traces> {
        self.traces.iter().chain(&self.plant.traces)
    }

    /// When each controller or gateway was down, paused, cut off, dark or stalled: each stretch from its start to its end, or to the run's.
    pub fn outages(&self) -> BTreeMap<&str, Vec<(Time, Time)>> {
        self.outages_by(self.all_faults())
    }

    /// The same, without the spells in which a radio is dark or stalls.
    pub fn outages_but_spells(&self) -> BTreeMap<&str, Vec<(Time, Time)>> {
        let mut faults = self.all_faults();
        faults.retain(|fault| !matches!(fault.kind, FaultKind::Dark | FaultKind::Stall));
        self.outages_by(faults)
    }

    fn outages_by<'r>(&self, faults: Vec<&'r Fault>) -> BTreeMap<&'r str, Vec<(Time, Time)>> {
        let mut outages: BTreeMap<&str, Vec<(Time, Time)>> = BTreeMap::new();
        let mut open: BTreeMap<(&str, FaultKind), Time> = BTreeMap::new();
        for Fault { at, kind, controller } in faults {
            let ends = match kind {
                FaultKind::Restart => Some(FaultKind::Kill),
                FaultKind::Resume => Some(FaultKind::Pause),
                FaultKind::Heal => Some(FaultKind::Partition),
                FaultKind::HealDevices => Some(FaultKind::PartitionDevices),
                FaultKind::Light => Some(FaultKind::Dark),
                FaultKind::Flow => Some(FaultKind::Stall),
                _ => None,
            };
            if let Some(start) = ends.and_then(|ended| open.remove(&(controller.as_str(), ended))) {
                outages.entry(controller).or_default().push((start, *at));
            }
            if matches!(
                kind,
                FaultKind::Kill
                    | FaultKind::Pause
                    | FaultKind::Partition
                    | FaultKind::PartitionDevices
                    | FaultKind::Dark
                    | FaultKind::Stall
            ) {
                open.entry((controller, *kind)).or_insert(*at);
            }
        }
        for ((controller, _), start) in open {
            outages.entry(controller).or_default().push((start, self.run.end));
        }
        outages
    }
}

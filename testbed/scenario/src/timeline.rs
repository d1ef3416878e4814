//! What a driver must do to its controllers, and when. The plant's events are not here: it keeps its own time.
//!
//! Each `for` becomes a second step, which undoes the first for the same controllers, whoever leads by then. Faults may
//! overlap: a controller is killed or paused by the first of them, and comes back when the last has ended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::network::Lost;
use crate::{Disk, Event, Fault, Happening, NetworkChange, Request, Roster, Scenario, Who};

pub struct Timeline {
    roster: Roster,
    events: Vec<Event>,
    steps: VecDeque<Step>,
    /// By event: whom each fault that has not yet ended struck.
    struck: BTreeMap<usize, Vec<usize>>,
    /// Of those that any fault has struck.
    states: BTreeMap<usize, State>,
}

/// Controllers that only the running cluster can name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    Keepers,
    Leader,
}

/// Controllers are rows of `controller.csv`.
#[derive(Clone, Debug)]
pub enum Action {
    /// It is running, or paused.
    Kill(usize),
    Restart(usize, Disk),
    Pause(usize),
    Resume(usize),
    /// For [`crate::Network::change`].
    Network(NetworkChange),
    /// It has become part of a cut, or is no longer part of any. Only to be recorded: `Network` does the cutting.
    CutOff(usize, bool),
    /// Its device links fall silent both ways, or work again.
    DevicesCut(usize, bool),
    /// Its disk is full, or has room again.
    DiskFull(usize, bool),
    StepClock {
        controller: usize,
        offset_s: f64,
    },
    Operator(Request),
}

impl Action {
    /// Whom it befalls, if that is one controller.
    pub fn controller(&self) -> Option<usize> {
        match *self {
            Action::Kill(controller)
            | Action::Restart(controller, _)
            | Action::Pause(controller)
            | Action::Resume(controller)
            | Action::CutOff(controller, _)
            | Action::DevicesCut(controller, _)
            | Action::DiskFull(controller, _)
            | Action::StepClock { controller, .. } => Some(controller),
            Action::Network(_) | Action::Operator(_) => None,
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    at: Duration,
    event: usize,
    is_end: bool,
}

impl Step {
    fn of((event, Event { at, happening }): (usize, &Event)) -> Vec<Step> {
        // Drivers count whole microseconds, so a step between two of them would never come due.
        let step = |at: Duration, is_end| Step { at: Duration::from_micros(at.as_micros() as u64), event, is_end };
        match happening {
            Happening::Plant(_) => Vec::new(),
            Happening::Fault { lasting: Some(lasting), .. } => vec![step(*at, false), step(*at + *lasting, true)],
            _ => vec![step(*at, false)],
        }
    }
}

/// The events that hold a controller in each condition.
#[derive(Clone, Default)]
struct State {
    killed: Holds,
    paused: Holds,
    cut: Holds,
    devices_cut: Holds,
    disk_full: Holds,
    /// The last damage asked for while it has been down.
    damage: Option<Disk>,
}

#[derive(Clone, Default)]
struct Holds(BTreeSet<usize>);

impl Holds {
    /// Whether the step is the first to take hold, or the last to let go.
    fn turns(&mut self, step: &Step) -> bool {
        if step.is_end {
            self.0.remove(&step.event) && self.0.is_empty()
        } else {
            self.0.insert(step.event) && self.0.len() == 1
        }
    }
}

impl Timeline {
    pub fn new(scenario: &Scenario) -> Timeline {
        Timeline::among(Roster::of(&scenario.grid), scenario.events.clone())
    }

    /// For any nodes. The plant has one for its gateways.
    pub fn among(roster: Roster, events: Vec<Event>) -> Timeline {
        let mut steps = Vec::from_iter(events.iter().enumerate().flat_map(Step::of));
        steps.sort();
        Timeline { roster, events, steps: steps.into(), struck: BTreeMap::new(), states: BTreeMap::new() }
    }

    /// An event that the scenario did not foresee.
    pub fn add(&mut self, event: Event) {
        self.steps.extend(Step::of((self.events.len(), &event)));
        self.steps.make_contiguous().sort();
        self.events.push(event);
    }

    /// From second 0.
    pub fn next_at(&self) -> Option<Duration> {
        self.steps.front().map(|step| step.at)
    }

    /// All that is due by `now`, from second 0, in order. `members` says who is in a group at this moment.
    pub fn due(&mut self, now: Duration, mut members: impl FnMut(Group) -> Vec<usize>) -> Vec<Action> {
        let mut actions = Vec::new();
        while let Some(step) = self.steps.pop_front_if(|step| step.at <= now) {
            match self.events[step.event].happening.clone() {
                Happening::Plant(_) => {}
                Happening::Operator(request) => actions.push(Action::Operator(request)),
                Happening::Fault { who, fault, .. } => {
                    let controllers = self.victims(&step, &who, &mut members);
                    actions.extend(network_change(&step, fault, &controllers).map(Action::Network));
                    for controller in controllers {
                        self.states.entry(controller).or_default().undergo(controller, &step, fault, &mut actions);
                    }
                }
            }
        }
        actions
    }

    fn victims(&mut self, step: &Step, who: &Who, members: &mut impl FnMut(Group) -> Vec<usize>) -> Vec<usize> {
        if step.is_end {
            return self.struck.remove(&step.event).unwrap_or_default();
        }
        let controllers: Vec<usize> = match who {
            Who::All => (0..self.roster.0.len()).collect(),
            Who::Named(names) => self.roster.indexes_of(names),
            Who::Keepers => members(Group::Keepers),
            Who::Leader => members(Group::Leader),
        };
        self.struck.insert(step.event, controllers.clone());
        controllers
    }
}

fn network_change(step: &Step, fault: Fault, controllers: &[usize]) -> Option<NetworkChange> {
    let (event, controllers) = (step.event, controllers.to_vec());
    match fault {
        Fault::Partition { .. } | Fault::Deafness | Fault::Links(_) if step.is_end => {
            Some(NetworkChange::Undo { event })
        }
        Fault::Partition { one_way, .. } => {
            Some(NetworkChange::Partition { event, controllers, lost: if one_way { Lost::Sent } else { Lost::All } })
        }
        Fault::Deafness => Some(NetworkChange::Partition { event, controllers, lost: Lost::Received }),
        Fault::Links(change) => Some(NetworkChange::Conditions { event, controllers, change }),
        _ => None,
    }
}

impl State {
    fn undergo(&mut self, controller: usize, step: &Step, fault: Fault, actions: &mut Vec<Action>) {
        match fault {
            Fault::Kill { disk } => {
                self.damage = Some(disk).filter(|disk| *disk != Disk::Keep && !step.is_end).or(self.damage);
                if self.killed.turns(step) {
                    self.paused = Holds::default();
                    actions.push(match step.is_end {
                        true => Action::Restart(controller, self.damage.take().unwrap_or(Disk::Keep)),
                        false => Action::Kill(controller),
                    });
                }
            }
            Fault::Pause if self.killed.0.is_empty() && self.paused.turns(step) => {
                actions.push(if step.is_end { Action::Resume(controller) } else { Action::Pause(controller) });
            }
            Fault::Partition { devices, .. } => {
                if self.cut.turns(step) {
                    actions.push(Action::CutOff(controller, !step.is_end));
                }
                if devices && self.devices_cut.turns(step) {
                    actions.push(Action::DevicesCut(controller, !step.is_end));
                }
            }
            Fault::Deafness => {
                self.undergo(controller, step, Fault::Partition { one_way: true, devices: false }, actions)
            }
            Fault::Clock { offset_s } => {
                actions
                    .push(Action::StepClock { controller, offset_s: if step.is_end { -offset_s } else { offset_s } });
            }
            Fault::FullDisk if self.disk_full.turns(step) => actions.push(Action::DiskFull(controller, !step.is_end)),
            Fault::Pause | Fault::FullDisk | Fault::Links(_) => {}
        }
    }
}

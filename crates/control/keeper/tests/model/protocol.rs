//! Keeper recovery, with Raft reduced to what it promises among members that never forget.
//!
//! An election and a change of seats are single steps here, and a log is the set of changes in it. Pledges,
//! confirmations, acknowledgements and crashes happen one at a time, in every order. A keeper that is down or cut off
//! is one that takes no step.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "every save holds all earlier saves";
pub const RECOVERS: &str = "a new era can save, after a saved change and a lost disk";
const FOUNDINGS: usize = 2;

#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    /// A restarted keeper goes on as the member that it was.
    VotesWithAnEmptyDisk,
    MajorityFounds,
    /// The founder does not ask a second time.
    NoConfirmation,
    /// A pledge that comes during the second round gets a seat, and that round goes on.
    SeatsLatecomers,
    /// Not a flaw of the protocol, but more than it promises to survive.
    TwoDisksLost,
}

pub struct Recovery {
    pub keepers: usize,
    pub changes: u8,
    pub elections: u8,
    pub foundings: usize,
    /// Whether a majority may found an era if none of its disks has been lost since it last had a leader's log.
    pub vouches: bool,
    pub flaw: Option<Flaw>,
}

/// The greatest is the best. A change is a bit, and later changes are higher bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    era: u8,
    term: u8,
    changes: u8,
}

/// A Raft group: 0 is the one that the run begins with, and the others are foundings.
type Group = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Outside,
    Pledged(Group),
    Founder { group: Group, confirming: bool },
    Member { group: Group, term: u8, leads: bool },
}

/// What a founder has heard from a keeper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Heard {
    Nothing,
    Pledge,
    /// It gets a seat, but came after the second round began.
    LatePledge,
    /// From an incarnation that has ended since, which the founder does not know.
    StalePledge,
    Confirmation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Keeper {
    role: Role,
    log: Log,
    promised: u8,
    /// A leader remembers this whatever becomes of the keeper.
    acknowledged: Log,
    heard: [Heard; FOUNDINGS],
    /// Nobody could truly vouch for its disk: now, and as it made each of those pledges.
    is_damaged: bool,
    pledged_damaged: [bool; FOUNDINGS],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, since it makes no difference which is which.
    keepers: Vec<Keeper>,
    /// The era of each founding so far.
    eras: Vec<u8>,
    saved: Log,
    is_broken: bool,
    changes: u8,
    elections: u8,
    disks_lost: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    Replicate {
        to: usize,
    },
    Seat {
        outsider: usize,
    },
    /// By these keepers, as bits.
    Elect {
        voters: u8,
    },
    Restart,
    RestartWithOldDisk,
    RestartWithEmptyDisk,
    CallForPledges {
        era: u8,
    },
    AskAgain,
    Found,
    Pledge(Group),
    PledgeUnheard(Group),
    Confirm(Group),
}

const FIRST_LOG: Log = Log { era: 1, term: 1, changes: 0 };

impl Model for Recovery {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let keeper = |at| Keeper {
            role: Role::Member { group: 0, term: 1, leads: at == 0 },
            log: FIRST_LOG,
            promised: 1,
            acknowledged: Log::default(),
            heard: [Heard::Nothing; FOUNDINGS],
            is_damaged: false,
            pledged_damaged: [false; FOUNDINGS],
        };
        let (eras, saved, is_broken, changes, elections, disks_lost) = Default::default();
        let keepers = (0..self.keepers).map(keeper).collect();
        vec![State { keepers, eras, saved, is_broken, changes, elections, disks_lost }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let everyone = 0..self.keepers;
        for (at, keeper) in state.keepers.iter().enumerate() {
            let mut steps = vec![Step::Restart, Step::RestartWithOldDisk, Step::RestartWithEmptyDisk];
            steps.extend(
                (1..=state.eras.len() as Group)
                    .flat_map(|group| [Step::Pledge(group), Step::PledgeUnheard(group), Step::Confirm(group)]),
            );
            // A founder may or may not have heard of the last founding.
            let eras = keeper.promised.max(1) + 1..=state.eras.len() as u8 + 2;
            steps.extend(eras.filter(|_| state.eras.len() < self.foundings).map(|era| Step::CallForPledges { era }));
            match keeper.role {
                Role::Member { leads: true, .. } => {
                    steps.push(Step::Write);
                    steps.extend(everyone.clone().flat_map(|to| [Step::Replicate { to }, Step::Seat { outsider: to }]));
                }
                Role::Member { .. } => {
                    let is_majority =
                        |voters: &u8| voters >> at & 1 == 1 && voters.count_ones() as usize == self.majority();
                    steps.extend((0..1 << self.keepers).filter(is_majority).map(|voters| Step::Elect { voters }));
                }
                Role::Founder { .. } => steps.extend([Step::AskAgain, Step::Found]),
                Role::Outside | Role::Pledged(_) => {}
            }
            actions.extend(steps.into_iter().map(|step| (at, step)));
        }
    }

    fn next_state(&self, before: &State, (at, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Write | Step::Replicate { .. } | Step::Seat { .. } => self.lead(&mut state, at, step),
            Step::Elect { voters } => self.elect(&mut state, at, voters),
            Step::Restart | Step::RestartWithOldDisk | Step::RestartWithEmptyDisk => self.restart(&mut state, at, step),
            Step::CallForPledges { era } => call_for_pledges(&mut state, at, era),
            Step::AskAgain | Step::Found => self.found(&mut state, at, step),
            Step::Pledge(group) | Step::PledgeUnheard(group) | Step::Confirm(group) => {
                answer_founder(&mut state, at, group, step, self.flaw == Some(Flaw::SeatsLatecomers))
            }
        }?;
        self.save(&mut state);
        forget_what_is_over(&mut state);
        state.keepers.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| !state.is_broken),
            Property::sometimes(RECOVERS, |_, state: &State| {
                state.saved.era > 1 && state.saved.changes > 0 && state.disks_lost > 0
            }),
        ]
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn spend(used: &mut u8, allowed: u8) -> Option<()> {
    *used += 1;
    require(*used <= allowed)
}

impl Recovery {
    fn majority(&self) -> usize {
        self.keepers / 2 + 1
    }

    fn lead(&self, state: &mut State, at: usize, step: Step) -> Option<()> {
        let Keeper { role: Role::Member { group, term, .. }, log, .. } = state.keepers[at] else { return None };
        let follower = Role::Member { group, term, leads: false };
        let to = match step {
            Step::Write => {
                state.keepers[at].log.changes |= 1 << state.changes;
                return spend(&mut state.changes, self.changes);
            }
            Step::Replicate { to } => match state.keepers[to].role {
                Role::Member { group: its, term: own, .. } if to != at && its == group && own <= term => to,
                Role::Pledged(its) if its == group => to,
                _ => return None,
            },
            Step::Seat { outsider } if state.keepers[outsider].role == Role::Outside => {
                let level = state.keepers.iter().filter(|it| it.role == follower && it.log == log).count();
                require(level + 1 >= self.majority())?;
                outsider
            }
            _ => return None,
        };
        let keeper = &mut state.keepers[to];
        (keeper.role, keeper.log, keeper.acknowledged) = (follower, log, log);
        (keeper.promised, keeper.is_damaged) = (keeper.promised.max(log.era), false);
        Some(())
    }

    /// A leader counts its log as saved as soon as a majority has acknowledged it.
    fn save(&self, state: &mut State) {
        for log in leaders_logs(&state.keepers) {
            if state.keepers.iter().filter(|keeper| keeper.acknowledged == log).count() + 1 >= self.majority() {
                let (earlier, later) = (log.min(state.saved), log.max(state.saved));
                state.is_broken |= earlier.changes & !later.changes != 0;
                state.saved = later;
            }
        }
    }

    fn elect(&self, state: &mut State, at: usize, voters: u8) -> Option<()> {
        let Keeper { role: Role::Member { group, term, .. }, log, .. } = state.keepers[at] else { return None };
        for (other, voter) in state.keepers.iter_mut().enumerate().filter(|(other, _)| voters >> other & 1 == 1) {
            require(matches!(voter.role, Role::Member { group: its, term: own, .. } if its == group && own <= term))?;
            require(voter.log <= log)?;
            voter.role = Role::Member { group, term: term + 1, leads: other == at };
        }
        state.keepers[at].log.term = term + 1;
        spend(&mut state.elections, self.elections)
    }

    fn restart(&self, state: &mut State, at: usize, step: Step) -> Option<()> {
        let keeper = &mut state.keepers[at];
        keeper.begin(match keeper.role {
            Role::Member { group, term, .. } if self.flaw == Some(Flaw::VotesWithAnEmptyDisk) => {
                Role::Member { group, term, leads: false }
            }
            _ => Role::Outside,
        });
        (keeper.log, keeper.promised) = match step {
            Step::RestartWithOldDisk => (FIRST_LOG, 1),
            Step::RestartWithEmptyDisk => (Log::default(), 0),
            _ => return Some(()),
        };
        keeper.is_damaged = self.vouches;
        spend(&mut state.disks_lost, if self.flaw == Some(Flaw::TwoDisksLost) { 2 } else { 1 })
    }

    fn found(&self, state: &mut State, at: usize, step: Step) -> Option<()> {
        let Role::Founder { group, confirming } = state.keepers[at].role else { return None };
        let nth = usize::from(group - 1);
        let needed = self.majority() + usize::from(self.flaw != Some(Flaw::MajorityFounds));
        let counts = |heard| match step {
            Step::Found if self.flaw != Some(Flaw::NoConfirmation) => heard == Heard::Confirmation,
            _ => matches!(heard, Heard::Pledge | Heard::StalePledge),
        };
        require(confirming == (step == Step::Found))?;
        let counted = || state.keepers.iter().filter(|it| counts(it.heard[nth]));
        let intact =
            counted().filter(|it| !it.pledged_damaged[nth]).count() + usize::from(!state.keepers[at].is_damaged);
        require(counted().count() + 1 >= needed || self.vouches && intact >= self.majority())?;
        let founder = &mut state.keepers[at];
        founder.role = Role::Founder { group, confirming: true };
        if step == Step::Found {
            founder.role = Role::Member { group, term: 1, leads: true };
            (founder.log.era, founder.log.term) = (state.eras[nth], 1);
        }
        Some(())
    }
}

fn leaders_logs(keepers: &[Keeper]) -> impl Iterator<Item = Log> {
    keepers.iter().filter(|keeper| matches!(keeper.role, Role::Member { leads: true, .. })).map(|leader| leader.log)
}

/// So that states which differ only in their past are one state.
fn forget_what_is_over(state: &mut State) {
    let before = state.keepers.clone();
    for keeper in &mut state.keepers {
        if keeper.acknowledged == state.saved || leaders_logs(&before).all(|log| log != keeper.acknowledged) {
            keeper.acknowledged = Log::default();
        }
        for ((heard, was_damaged), group) in keeper.heard.iter_mut().zip(&mut keeper.pledged_damaged).zip(1..) {
            if !before.iter().any(|it| matches!(it.role, Role::Founder { group: its, .. } if its == group)) {
                (*heard, *was_damaged) = (Heard::Nothing, false);
            }
        }
    }
}

fn call_for_pledges(state: &mut State, at: usize, era: u8) -> Option<()> {
    state.eras.push(era);
    state.keepers[at].begin(Role::Founder { group: state.eras.len() as Group, confirming: false });
    state.keepers[at].promised = era;
    Some(())
}

fn answer_founder(state: &mut State, at: usize, group: Group, step: Step, seats_latecomers: bool) -> Option<()> {
    let nth = usize::from(group - 1);
    let founder = state.keepers.iter().find_map(|keeper| match keeper.role {
        Role::Founder { group: its, confirming } if its == group => Some((keeper.log, confirming)),
        _ => None,
    });
    let keeper = &mut state.keepers[at];
    if step == Step::Confirm(group) {
        require(founder?.1 && keeper.heard[nth] == Heard::Pledge)?;
        keeper.heard[nth] = Heard::Confirmation;
        return Some(());
    }
    require(state.eras[nth] > keeper.promised)?;
    keeper.begin(Role::Outside);
    keeper.promised = state.eras[nth];
    // A seat goes to the first of its keeper's incarnations that the founder hears, and to no other.
    if let Some((log, confirming)) = founder
        && (step, keeper.heard[nth]) == (Step::Pledge(group), Heard::Nothing)
        && keeper.log <= log
    {
        (keeper.role, keeper.pledged_damaged[nth]) = (Role::Pledged(group), keeper.is_damaged);
        keeper.heard[nth] = if confirming && seats_latecomers { Heard::LatePledge } else { Heard::Pledge };
        if confirming && !seats_latecomers {
            begin_the_second_round_again(state, group);
        }
    }
    Some(())
}

fn begin_the_second_round_again(state: &mut State, group: Group) {
    for Keeper { role, heard, .. } in &mut state.keepers {
        let heard = &mut heard[usize::from(group - 1)];
        if *heard == Heard::Confirmation {
            *heard = if *role == Role::Pledged(group) { Heard::Pledge } else { Heard::StalePledge };
        }
        if *role == (Role::Founder { group, confirming: true }) {
            *role = Role::Founder { group, confirming: false };
        }
    }
}

impl Keeper {
    /// As a new incarnation.
    fn begin(&mut self, role: Role) {
        self.role = role;
        self.heard = self.heard.map(|heard| if heard == Heard::Pledge { Heard::StalePledge } else { heard });
    }
}

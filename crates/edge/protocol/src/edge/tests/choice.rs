//! The whole choice of frame, in every state within small bounds. `--nocapture` shows how many states there are.
//!
//! Readings change, and gateways restart, at any step of time. Each host may at any moment make a frame of any past step that is
//! no earlier than its last, whole or not. Any frame may be lost, overtaken, heard again, or favoured.

use std::sync::Arc;

use poletop_plan::NodeId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::edge::{Favour, Heard};
use crate::order::Proof;
use crate::timing::TICK;
use crate::{Frame, Instant, Remote};

const NO_GOING_BACK: &str = "it never goes back to a frame from before a change that it has held";
const NO_LOSS: &str = "it gives up no gateway before its frame is late";
const SETTLES: &str = "with no new frames it settles";
const FRESHER_WINS: &str = "a late frame gives way to the freshest";
/// A frame is late at this many steps.
const LATE: u8 = 3;

type Rule = fn(&Heard, &Heard, Favour, Instant) -> bool;

struct Choosing {
    hosts: usize,
    steps: usize,
    frames: usize,
    changes: Changes,
    /// Whether a frame may have changes from after its oldest reading, as in a calm scope.
    is_calm: bool,
    rule: Rule,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Changes {
    News,
    Moves,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Made {
    rank: usize,
    id: u8,
    /// The steps of its oldest reading, and of its count.
    taken: u8,
    counted: u8,
    /// A bit for each gateway.
    lacks: u32,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    changes: Changes,
    /// The count of changes at each step so far.
    counts: Vec<u8>,
    made: Vec<Made>,
    /// With the step at which it came.
    held: Option<(Made, u8)>,
    has_gone_back: bool,
    has_lost: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Tick { count: u8 },
    Make(Made),
    Hear(Made, Favour),
}

/// One step is a little fresher, and two are much fresher.
fn time(step: u8) -> Instant {
    Instant(0) + TICK * step.into()
}

impl State {
    fn now(&self) -> u8 {
        self.counts.len() as u8 - 1
    }

    fn heard(&self, Made { rank, id, taken, counted, lacks }: Made, came: u8) -> Heard {
        let (count, missing) = (self.counts[usize::from(counted)], lacks.count_ones());
        let (news, moves) = match self.changes {
            Changes::News => (count.into(), count.into()),
            Changes::Moves => (0, u16::from(count).wrapping_sub(2)),
        };
        let proofs =
            [Proof::of_a_gateway(Remote { controller: NodeId(rank as u64), boot: 1, number: id.into() }, None)].into();
        let frame = Arc::new(Frame { news, moves, missing, lacks, proofs, ..Frame::empty(id.into(), time(taken)) });
        Heard { host: NodeId(rank as u64), rank, boot: 1, frame, came: time(came) }
    }

    /// Says whether it now holds the frame in place of another.
    fn hear(&mut self, new: Made, favour: Favour, now: u8, rule: Rule) -> bool {
        let late = time(now + 1) - TICK * LATE.into();
        let is_taken =
            self.held.is_none_or(|(held, came)| rule(&self.heard(held, came), &self.heard(new, now), favour, late));
        if let Some((old, _)) = self.held.filter(|_| is_taken) {
            let between = self.counts.get(usize::from(new.counted)..=usize::from(old.counted)).unwrap_or_default();
            let excuses = [
                old.lacks & !new.lacks != 0,
                // A restart has made the count meaningless.
                !between.is_sorted(),
                // A lease is worth more. This and the next can be so only in a calm scope.
                new.taken > old.taken && now - old.taken >= LATE
                    || self.changes == Changes::Moves && new.taken > old.taken + 1,
                favour == Favour::FirstHand && new.taken >= old.taken,
            ];
            self.has_gone_back |= between.first() != between.last() && !excuses.contains(&true);
            self.has_lost |= new.lacks & !old.lacks != 0 && now - old.taken < LATE;
        }
        self.held = if is_taken { Some((new, now)) } else { self.held };
        is_taken
    }

    /// Hears every frame again, and says how often that changed the one that is held.
    fn hear_all(&mut self, now: u8, rule: Rule) -> usize {
        self.made.clone().into_iter().map(|made| usize::from(self.hear(made, Favour::None, now, rule))).sum()
    }
}

impl Model for Choosing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            changes: self.changes,
            counts: vec![1],
            made: Vec::new(),
            held: None,
            has_gone_back: false,
            has_lost: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let count = state.counts[usize::from(state.now())];
        if state.counts.len() < self.steps {
            steps.extend([count, count + 1, 0].map(|count| Step::Tick { count }));
        }
        for rank in (0..self.hosts).filter(|_| state.made.len() < self.frames) {
            let last = state.made.iter().rfind(|made| made.rank == rank);
            let (id, earliest, known) = last.map_or((1, 0, 0), |last| (last.id + 1, last.taken, last.counted));
            for taken in earliest..=state.now() {
                for counted in taken.max(known)..=if self.is_calm { state.now() } else { taken } {
                    steps.extend([0, 0b001, 0b110].map(|lacks| Step::Make(Made { rank, id, taken, counted, lacks })));
                }
            }
        }
        for favour in [Favour::None, Favour::AtWork, Favour::Unserved, Favour::FirstHand] {
            steps.extend(state.made.iter().map(|&made| Step::Hear(made, favour)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::Tick { count } => state.counts.push(count),
            Step::Make(made) => state.made.insert(state.made.partition_point(|&other| other < made), made),
            Step::Hear(made, favour) => _ = state.hear(made, favour, last.now(), self.rule),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_GOING_BACK, |_, state| !state.has_gone_back),
            Property::<Self>::always(NO_LOSS, |_, state| !state.has_lost),
            Property::<Self>::always(SETTLES, |model, state| {
                // Just after a gateway's restart, a frame from before it seems to have more news. That ends when it is late.
                let fall = state.counts.windows(2).rposition(|pair| pair[0] > pair[1]);
                let (mut state, now) = (state.clone(), fall.map_or(0, |before| before as u8 + LATE).max(state.now()));
                (0..=model.hosts).any(|_| state.hear_all(now, model.rule) == 0)
            }),
            Property::<Self>::always(FRESHER_WINS, |model, state| {
                let mut state = state.clone();
                state.hear_all(state.now() + LATE, model.rule);
                state.held.map(|(held, _)| held.taken) == state.made.iter().map(|made| made.taken).max()
            }),
        ]
    }
}

const SMALL: Choosing =
    Choosing { hosts: 2, steps: 3, frames: 2, changes: Changes::News, is_calm: false, rule: Heard::yields_to };

fn assert_holds(choosing: Choosing) {
    let checker = choosing.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(choosing: Choosing, property: &'static str) {
    let checker = choosing.checker().finish_when(HasDiscoveries::AllOf([property].into()));
    println!("{property}: {:?}", checker.spawn_bfs().join().assert_any_discovery(property).into_actions());
}

#[test]
fn the_choice_holds_among_three_hosts() {
    assert_holds(Choosing { hosts: 3, steps: 4, frames: 3, ..SMALL });
}

#[test]
fn the_choice_holds_between_two_hosts_of_a_calm_scope() {
    for changes in [Changes::News, Changes::Moves] {
        assert_holds(Choosing { steps: 4, changes, is_calm: true, ..SMALL });
    }
}

#[test]
fn dates_alone_lose_a_move_in_a_calm_scope() {
    let rule: Rule = |held, new, favour, late| {
        let frame = Arc::new(Frame { moves: held.frame.moves, ..Frame::clone(&new.frame) });
        held.yields_to(&Heard { frame, ..new.clone() }, favour, late)
    };
    assert_breaks(Choosing { changes: Changes::Moves, is_calm: true, rule, ..SMALL }, NO_GOING_BACK);
}

#[test]
fn each_flaw_breaks_its_property() {
    let flaws: [(Rule, _); 6] = [
        // Whoever spoke last wins.
        (|held, new, _, _| new.frame != held.frame, NO_GOING_BACK),
        // A host's frames are never overtaken.
        (
            |held, new, favour, late| {
                new.host == held.host && new.frame != held.frame || held.yields_to(new, favour, late)
            },
            NO_GOING_BACK,
        ),
        // More news always wins.
        (|held, new, favour, late| new.frame.news > held.frame.news || held.yields_to(new, favour, late), NO_LOSS),
        // Gateways are only counted.
        (
            |held, new, favour, late| new.frame.missing < held.frame.missing || held.yields_to(new, favour, late),
            NO_LOSS,
        ),
        // Any other host wins a tie.
        (
            |held, new, favour, late| {
                let is_a_tie = Frame { proofs: held.frame.proofs.clone(), ..Frame::clone(&new.frame) } == *held.frame;
                new.host != held.host && is_a_tie || held.yields_to(new, favour, late)
            },
            SETTLES,
        ),
        // Nothing is ever late.
        (|held, new, favour, _| held.yields_to(new, favour, Instant::LONG_AGO), FRESHER_WINS),
    ];
    for (rule, property) in flaws {
        assert_breaks(Choosing { rule, ..SMALL }, property);
    }
}

//! The real rule of belief, in every state within small bounds. `--nocapture` shows how many states there are.
//!
//! News happens, and gateways restart, at any step of time. Each host may at any moment send a frame of any past step
//! that is no earlier than its last, whole or not. An edge weighs a host's frame again with each note from that host.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;
use crate::edge::{Belief, Heard};
use crate::timing::FRESHER;

const NO_GOING_BACK: &str = "it never goes back to a frame from before news that it has believed";
const SETTLES: &str = "with no new frames it settles";
const FRESHER_WINS: &str = "a stale frame gives way to the freshest";
/// A frame is stale at this many steps.
const STALE: u8 = 3;

type Rule = fn(&Belief, &Heard, Instant) -> bool;

struct Believing {
    hosts: usize,
    steps: usize,
    rule: Rule,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Said {
    rank: usize,
    id: u8,
    taken: u8,
    missing: u8,
    news_since: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// The count of news at each step so far.
    counts: Vec<u8>,
    said: Vec<Option<Said>>,
    held: Option<Said>,
    has_gone_back: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Tick {
        count: u8,
    },
    /// With a new frame, given as when it was taken and what it lacks, or with none.
    Note {
        rank: usize,
        frame: Option<(u8, u8)>,
        is_suspect: bool,
    },
}

/// Half of `FRESHER`, so that one step is a little fresher and two are much fresher.
fn time(step: u8) -> Instant {
    Instant(0) + FRESHER / 2 * step.into()
}

impl State {
    fn now(&self) -> u8 {
        self.counts.len() as u8 - 1
    }

    fn heard(&self, Said { rank, id, taken, missing, news_since }: Said) -> Heard {
        let frame = Arc::new(frame(id.into(), time(taken), self.counts[usize::from(taken)].into(), missing.into()));
        Heard { host: NodeId(rank as u64), rank, boot: 1, frame, news_since: time(news_since) }
    }

    /// Says whether its belief has changed.
    fn consider(&mut self, rank: usize, is_suspect: bool, now: u8, rule: Rule) -> bool {
        let Some(new) = self.said[rank] else { return false };
        let stale = time(STALE) - time(0);
        let yields = |held| {
            rule(&Belief { held: &self.heard(held), is_suspect, stale, given_up: stale }, &self.heard(new), time(now))
        };
        let has_changed = self.held.is_none_or(yields);
        self.held = if has_changed { Some(new) } else { self.held };
        has_changed
    }

    /// Only a frame that covers more may be from before the news, or one whose count a restart has made meaningless.
    fn goes_back(&self, old: Said, new: Said) -> bool {
        let between = self.counts.get(usize::from(new.taken)..=usize::from(old.taken)).unwrap_or_default();
        let had_been_heard = new.news_since < old.taken;
        let has_changed = between.first() != between.last();
        has_changed && (between.is_sorted() || had_been_heard) && new.missing >= old.missing
    }
}

impl Model for Believing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { counts: vec![1], said: vec![None; self.hosts], held: None, has_gone_back: false }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let count = state.counts[usize::from(state.now())];
        steps.extend(
            [count, count + 1, 0]
                .map(|count| Step::Tick { count })
                .into_iter()
                .filter(|_| state.counts.len() < self.steps),
        );
        for (rank, said) in state.said.iter().enumerate() {
            let times = said.map_or(0, |said| said.taken)..=state.now();
            let frames = times.flat_map(|taken| [(taken, 0), (taken, 1)]);
            let frames =
                frames.filter(|&frame| said.is_none_or(|said| said.id < 2 && frame != (said.taken, said.missing)));
            for frame in frames.map(Some).chain([None]) {
                steps.extend([false, true].map(|is_suspect| Step::Note { rank, frame, is_suspect }));
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let (mut state, now) = (last.clone(), last.now());
        match step {
            Step::Tick { count } => state.counts.push(count),
            Step::Note { rank, frame, is_suspect } => {
                if let Some((taken, missing)) = frame {
                    let before = state.said[rank];
                    let new = Said { rank, id: before.map_or(1, |it| it.id + 1), taken, missing, news_since: now };
                    let since =
                        Heard::date_news(before.map(|it| last.heard(it)).as_ref(), &last.heard(new).frame, time(now));
                    state.said[rank] = Some(Said { news_since: (0..=now).find(|&step| time(step) == since)?, ..new });
                }
                state.consider(rank, is_suspect, now, self.rule);
                state.has_gone_back |= last.held.zip(state.held).is_some_and(|(old, new)| last.goes_back(old, new));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_GOING_BACK, |_, state| !state.has_gone_back),
            Property::<Self>::always(SETTLES, |model, state| {
                // Just after a gateway's restart, three hosts' frames can beat each other in a circle. That ends when the
                // one from before the restart is stale.
                let fall = state.counts.windows(2).rposition(|pair| pair[0] > pair[1]).filter(|_| model.hosts > 2);
                let settled_by = fall.map_or(0, |before| before as u8 + STALE).max(state.now());
                [false, true].into_iter().all(|is_suspect| {
                    let (mut state, now) = (state.clone(), settled_by);
                    let mut round =
                        || (0..model.hosts).filter(|&rank| state.consider(rank, is_suspect, now, model.rule)).count();
                    (0..=model.hosts).any(|_| round() == 0)
                })
            }),
            Property::<Self>::always(FRESHER_WINS, |model, state| {
                let (mut state, later) = (state.clone(), state.now() + STALE);
                (0..model.hosts).for_each(|rank| _ = state.consider(rank, false, later, model.rule));
                state.held.map(|held| held.taken) == state.said.iter().flatten().map(|said| said.taken).max()
            }),
        ]
    }
}

fn check(hosts: usize, steps: usize) {
    let rule: Rule = |belief, new, now| belief.yields_to(new, now);
    let checker = Believing { hosts, steps, rule }.checker().threads(2).spawn_bfs().join();
    println!("{hosts} hosts: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_rule_holds_between_two_hosts() {
    check(2, 4);
}

#[test]
fn the_rule_holds_among_three() {
    check(3, 3);
}

#[test]
fn each_flaw_breaks_its_property() {
    let flaws: [(Rule, _); 4] = [
        // Whoever spoke last wins.
        (|belief, new, _| new != belief.held, NO_GOING_BACK),
        // A higher count always wins.
        (|belief, new, now| new.frame.news > belief.held.frame.news || belief.yields_to(new, now), NO_GOING_BACK),
        // Any other host wins a tie.
        (
            |belief, new, now| new != belief.held && new.frame == belief.held.frame || belief.yields_to(new, now),
            SETTLES,
        ),
        // Nothing is ever stale.
        (|belief, new, now| Belief { stale: Duration::MAX, ..*belief }.yields_to(new, now), FRESHER_WINS),
    ];
    for (rule, property) in flaws {
        let checker =
            Believing { hosts: 2, steps: 3, rule }.checker().finish_when(HasDiscoveries::AllOf([property].into()));
        println!("{property}: {:?}", checker.spawn_bfs().join().assert_any_discovery(property).into_actions());
    }
}

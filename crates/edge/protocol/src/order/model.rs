//! The product's own floors, marks and proofs, against the true readings. `--nocapture` shows how many states there are.
//!
//! A host may hold any frame of any child at any time, or none, whether that meets its floor or not. So no rule of timing is relied on.

use std::time::Duration;

use poletop_plan::{NodeId, Timing};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{Floor, LogicalClock, Mark, Proof, Route};
use crate::timing::TICK;
use crate::{Instant, Remote};

const NO_GOING_BACK: &str = "no frame that meets a floor has an older reading than one that raised it";
const TWINS_ARE_PROVED: &str = "a twin's frame that lacks a gateway meets a floor by its name";
const LEASE: Duration = Timing::USUAL.lease();
const START: Instant = Instant(1_000_000_000_000);

/// A frame, with the number of each gateway's reading in it. That is 0 if it has none.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Cut {
    proof: Proof,
    oldest: Instant,
    readings: Vec<u8>,
}

/// A gateway makes frame 1 at the first step of time, and so on.
fn of_a_gateway(gateway: usize, number: u8, step: Duration) -> Cut {
    let oldest = START + step * number.into();
    let remote = Remote { controller: NodeId(gateway as u64), boot: 1, number: number.into() };
    let proof = Proof::of_a_gateway(remote, LogicalClock::new(Instant(0)).stamp(LEASE, oldest));
    Cut { proof, oldest, readings: vec![number] }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Host {
    route: Route,
    held: Vec<Option<Cut>>,
}

impl Host {
    fn new(name: usize, children: usize) -> Host {
        Host { route: Route::new(name as u32 + 1, children, LEASE), held: vec![None; children] }
    }

    fn hold(&mut self, place: usize, frame: Option<Cut>, now: Instant) {
        match &frame {
            Some(frame) => self.route.hold(place, frame.proof.clone(), frame.oldest, now),
            None => self.route.release(place),
        }
        self.held[place] = frame;
    }

    /// Each child has this many gateways.
    fn frame(&mut self, width: usize, now: Instant) -> Cut {
        let readings = self.held.iter().flat_map(|it| it.as_ref().map_or(vec![0; width], |it| it.readings.clone()));
        let oldest = self.held.iter().flatten().map(|it| it.oldest).fold(now, Instant::min);
        Cut { readings: readings.collect(), proof: self.route.proof(0, now), oldest }
    }
}

/// It writes on each frame that it takes.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Output {
    floor: Floor,
    newest: Vec<u8>,
    has_gone_back: bool,
}

impl Output {
    fn admits(&self, frame: &Cut) -> bool {
        self.floor.doubts(&frame.proof, frame.oldest).is_none()
    }

    fn take(&mut self, frame: &Cut, now: Instant) {
        self.floor.raise(&frame.proof, frame.oldest, now);
        self.newest.resize(frame.readings.len(), 0);
        for (newest, &reading) in self.newest.iter_mut().zip(&frame.readings) {
            self.has_gone_back |= (1..*newest).contains(&reading);
            *newest = reading.max(*newest);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    SumsOrderCuts,
    AMissingChildHasNoFloor,
    ANewStartSpeaksForTheLast,
    NoHostIsBehind,
}

/// Three twins with two gateways, and one restart.
struct Twins {
    flaw: Option<Flaw>,
    /// Gateways may make a third frame, which dates and stamps show to be later.
    has_time: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    time: u8,
    /// The twins are alike, so each joins in only after the one before.
    hosts: Vec<Host>,
    has_restarted: bool,
    /// One may be held up for any time, and heard by any twin.
    delayed: Option<(usize, Mark)>,
    output: Output,
    last_route: u32,
    has_proved_a_twin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    /// A frame's number, or 0.
    Hold {
        place: usize,
        number: u8,
    },
    Mark {
        is_short: bool,
    },
    Hear,
    Restart,
}

impl Model for Twins {
    type State = State;
    /// With the host, and whether its frame then reaches the output.
    type Action = (Step, usize, bool);

    fn init_states(&self) -> Vec<State> {
        let (hosts, has_restarted, delayed, output, last_route, has_proved_a_twin) = Default::default();
        vec![State { time: 2, hosts, has_restarted, delayed, output, last_route, has_proved_a_twin }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        actions.extend((self.has_time && state.time == 2).then_some((Step::Tick, 0, false)));
        for host in 0..(state.hosts.len() + 1).min(3) {
            let holds = (0..2).flat_map(|place| (0..=state.time).map(move |number| Step::Hold { place, number }));
            let hear = state.delayed.as_ref().filter(|(from, _)| *from != host).map(|_| Step::Hear);
            let restart = (!state.has_restarted && host < state.hosts.len()).then_some(Step::Restart);
            let steps = holds.chain([false, true].map(|is_short| Step::Mark { is_short })).chain(hear).chain(restart);
            actions.extend(steps.flat_map(|step| [(step, host, false), (step, host, true)]));
        }
    }

    fn next_state(&self, state: &State, (step, rank, answers): Self::Action) -> Option<State> {
        let mut state = state.clone();
        state.time += u8::from(step == Step::Tick);
        let now = START + TICK * state.time.into();
        if rank == state.hosts.len() {
            state.hosts.push(Host::new(rank, 2));
        }
        let host = &mut state.hosts[rank];
        match step {
            Step::Tick => {}
            Step::Hold { place, number } => {
                host.hold(place, (number > 0).then(|| of_a_gateway(place, number, TICK)), now)
            }
            Step::Mark { is_short: true } => state.delayed = Some((rank, host.route.short_mark(now)?)),
            Step::Mark { is_short: false } => state.delayed = Some((rank, host.route.mark(now))),
            Step::Hear => {
                let (from, mut mark) = state.delayed.clone()?;
                for place in (0..2).filter(|_| self.flaw == Some(Flaw::AMissingChildHasNoFloor)) {
                    if host.held[place].is_none() {
                        mark.forget(place);
                    }
                }
                host.route.hear(from, mark, now);
            }
            Step::Restart => {
                *host = Host::new(if self.flaw == Some(Flaw::ANewStartSpeaksForTheLast) { rank } else { 3 }, 2);
                state.has_restarted = true;
            }
        }
        if answers {
            let mut frame = host.frame(1, now);
            frame.proof.is_behind &= self.flaw != Some(Flaw::NoHostIsBehind);
            let has_as_much = frame.readings.iter().sum::<u8>() >= state.output.newest.iter().sum::<u8>();
            if !(state.output.admits(&frame) || self.flaw == Some(Flaw::SumsOrderCuts) && has_as_much) {
                return None;
            }
            let last_route = std::mem::replace(&mut state.last_route, frame.proof.at.route);
            state.has_proved_a_twin |=
                state.time == 2 && frame.proof.digest.is_none() && ![0, state.last_route].contains(&last_route);
            state.output.take(&frame, now);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_GOING_BACK, |_, state| !state.output.has_gone_back),
            Property::<Self>::sometimes(TWINS_ARE_PROVED, |_, state| state.has_proved_a_twin),
        ]
    }
}

/// Each flaw shows within one step fewer.
const STEPS: usize = 5;

#[test]
fn no_output_goes_back_whatever_three_twins_hold_and_hear() {
    let checker =
        Twins { flaw: None, has_time: true }.checker().threads(2).target_max_depth(STEPS + 1).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_flaw_takes_an_output_back() {
    use Flaw::*;
    for flaw in [SumsOrderCuts, AMissingChildHasNoFloor, ANewStartSpeaksForTheLast, NoHostIsBehind] {
        let checker = Twins { flaw: Some(flaw), has_time: false }.checker().target_max_depth(STEPS + 1);
        let checker = checker.finish_when(HasDiscoveries::AllOf([NO_GOING_BACK].into())).spawn_bfs().join();
        println!("{:?}", checker.assert_any_discovery(NO_GOING_BACK).into_actions());
    }
}

const TURNS: usize = 40;

/// Three twins take turns. Each holds any recent frame of each child, or none, hears some recent marks, and may restart.
fn of_a_part(first_name: usize, children: &[Vec<Cut>], step: Duration, dice: &mut fastrand::Rng) -> Vec<Cut> {
    let mut hosts = [0, 1, 2].map(|rank| Host::new(first_name + rank, children.len()));
    let mut marks = Vec::<(usize, Mark)>::new();
    let make = |turn: usize| {
        let (rank, now) = (dice.usize(..3), START + step * (turn as u32 + 1));
        let host = &mut hosts[rank];
        if dice.u8(..12) == 0 {
            *host = Host::new(first_name + 3 + turn, children.len());
        }
        for (place, frames) in children.iter().enumerate() {
            let frame = (dice.u8(..5) > 0).then(|| frames[turn.saturating_sub(dice.usize(..4))].clone());
            if frame.as_ref().is_none_or(|it| host.route.admits(place, &it.proof, it.oldest)) || dice.u8(..6) == 0 {
                host.hold(place, frame, now);
            }
        }
        for (from, mark) in marks.iter().rev().take(8).rev().filter(|(from, _)| *from != rank && dice.bool()) {
            host.route.hear(*from, mark.clone(), now);
        }
        let frame = host.frame(children[0][0].readings.len(), now);
        marks.extend(
            host.route.short_mark(now).filter(|_| dice.bool()).or(Some(host.route.mark(now))).map(|it| (rank, it)),
        );
        frame
    };
    (0..TURNS).map(make).collect()
}

/// Fails if any is false.
fn count_proofs_between_twins(step: Duration) -> usize {
    let (mut dice, mut between_twins) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..400 {
        let mut of_a_site = |site: usize| {
            let gateway = |id| Vec::from_iter((1..=TURNS as u8).map(|number| of_a_gateway(id, number, step)));
            of_a_part(site, &[site, site + 1].map(gateway), step, &mut dice)
        };
        let sites = [of_a_site(100), of_a_site(200)];
        let frames = of_a_part(300, &sites, step, &mut dice);
        for first in 0..TURNS {
            let (mut output, mut last) = (Output::default(), None);
            for turn in first..TURNS {
                let frame = &frames[turn.saturating_sub(dice.usize(..3))];
                if output.admits(frame) {
                    output.take(frame, START + step * (turn as u32 + 1));
                    between_twins +=
                        usize::from(last.replace(frame.proof.at.route).is_some_and(|it| it != frame.proof.at.route));
                }
            }
            assert!(!output.has_gone_back);
        }
    }
    between_twins
}

#[test]
fn no_output_goes_back_under_a_tree_of_two_levels() {
    let proofs = count_proofs_between_twins(Duration::ZERO);
    assert!(proofs > 400 * TURNS / 2, "only {proofs} proofs");
    assert!(count_proofs_between_twins(Duration::from_millis(10)) > proofs, "dates prove nothing");
}

#[test]
fn a_floor_that_has_too_many_bars_to_name_forgets_none() {
    let mut floor = Floor::default();
    let frames = Vec::from_iter((0..40).map(|name| Host::new(name, 1).frame(1, START)));
    frames.iter().for_each(|frame| floor.raise(&frame.proof, START, START));
    assert!(floor.bars().len() <= 8);
    let passing =
        |frames: &[Cut]| Proof { passed: frames.iter().map(|it| it.proof.at).collect(), ..frames[0].proof.clone() };
    assert_eq!(floor.doubts(&passing(&frames[1..]), START), Some(START));
    assert_eq!(floor.doubts(&passing(&frames[1..]), START + TICK), None);
}

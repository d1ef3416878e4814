//! One output, within one start. Any answer may come at any time and any number of times, whichever host it is from.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{Command, DeviceName, Output, OutputKind, Revision};
use stateright::{Model, Property};

use super::{Printed, REVISIONS_NEVER_FALL, VERSIONS_RISE, assert_fails, assert_holds, offer, outside};
use crate::outputs::Outputs;
use crate::{Action, Instant, Saved, Source, Write};

const NEVER_TWICE: &str = "a value that is in force is not written again";
const NOTHING_OUTLIVES: &str = "no computed value outlives its readings";
const HOLD: OutputKind = OutputKind::Hold(poletop_plan::Repeats::AfterAGap { memory: 0 });
const SECONDS: i64 = 3;
const MOST_WRITES: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    ObeysWhatIsNotAdmitted,
    NeverEndsALease,
    ForgetsWhatIsInForce,
}

struct Answers(Option<Flaw>);

#[derive(Clone, Debug)]
struct State {
    outputs: Outputs,
    second: i64,
    /// The output's kind in each plan so far. `None` if the plan drops it.
    plans: Vec<Option<OutputKind>>,
    /// What the equipment holds, and until when the answers that gave that value allow it.
    held: Option<(Write, Instant)>,
    broken: Vec<&'static str>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Tick,
    Deploy(Option<OutputKind>),
    Answer { revision: u64, value: Option<i64>, age_s: u64 },
}

fn leased(failsafe: i64) -> Option<OutputKind> {
    Some(OutputKind::leased(Number::from_integer(failsafe).unwrap()))
}

impl State {
    fn now(&self) -> Instant {
        Instant(self.second * 1_000_000)
    }

    fn deploy(&mut self, kind: Option<OutputKind>) {
        self.plans.push(kind.clone());
        let (device, revision) = (DeviceName { table: "t".into(), id: "d".into() }, Revision(self.plans.len() as u64));
        let output = kind.map(|kind| Output { device, name: "o".into(), kind, awaits_reports: false });
        self.outputs.follow(output.iter().map(|output| (revision, output)), (revision, &[]), self.now());
        self.outputs.permit_all(1);
    }

    fn require(&mut self, property: &'static str, holds: bool) {
        self.broken.extend((!holds).then_some(property));
    }

    fn actuate(&mut self, write: Write) {
        if let Some((last, _)) = self.held.as_mut().filter(|(last, _)| write.cancels_lease_of(last)) {
            let is_in_order = write.revision >= last.revision;
            *last = write;
            return self.require(REVISIONS_NEVER_FALL, is_in_order);
        }
        if let Some((last, _)) = self.held.take() {
            let content = |it: &Write| (it.value, it.source, it.revision);
            self.require(VERSIONS_RISE, write.version > last.version || write.source == Source::Lapse);
            self.require(REVISIONS_NEVER_FALL, write.revision >= last.revision);
            self.require(NEVER_TWICE, content(&write) != content(&last) || write.lease.is_none());
        }
        self.held = Some((write, Instant::LONG_AGO));
    }
}

impl Model for Answers {
    type State = Printed<State>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let start = |kind| {
            let (outputs, second, plans, held, broken) = Default::default();
            let mut state = State { outputs, second, plans, held, broken };
            state.deploy(kind);
            Printed(state)
        };
        [leased(0), Some(HOLD)].map(start).into()
    }

    fn actions(&self, Printed(state): &Self::State, steps: &mut Vec<Step>) {
        steps.extend((state.second < SECONDS).then_some(Step::Tick));
        if state.plans.len() < 2 {
            steps.extend([leased(0), leased(1), Some(HOLD), None].map(Step::Deploy));
        }
        for revision in (1..).zip(&state.plans).filter(|(_, kind)| kind.is_some()).map(|(revision, _)| revision) {
            for value in [None, Some(1), Some(2)] {
                steps.extend([0, 1, 2].map(|age_s| Step::Answer { revision, value, age_s }));
            }
        }
    }

    fn next_state(&self, Printed(state): &Self::State, step: Step) -> Option<Self::State> {
        let mut state = state.clone();
        state.second += i64::from(step == Step::Tick);
        let (now, mut allowed) = (state.now(), None);
        let mut out = outside(now, Saved::default());
        match step {
            Step::Tick => {}
            Step::Deploy(kind) => state.deploy(kind),
            Step::Answer { revision, value, age_s } => {
                let kind = state.plans[revision as usize - 1].clone()?;
                if self.0 == Some(Flaw::ForgetsWhatIsInForce) && revision == 1 && state.plans.len() == 1 {
                    (state.outputs, state.plans) = Default::default();
                    state.deploy(Some(kind.clone()));
                }
                let value = value.map(|value| Number::from_integer(value).unwrap());
                let oldest = now - Duration::from_secs(age_s);
                let (command, expires) =
                    (value.map_or(Command::Failsafe, Command::Set), oldest + poletop_plan::Timing::USUAL.lease());
                let how = if self.0 == Some(Flaw::ObeysWhatIsNotAdmitted) { Outputs::force } else { Outputs::offer };
                if offer(&mut state.outputs, how, (&kind, command), (Revision(revision), oldest), &mut out) {
                    // Leaving a held value as it is is also an answer, and has its time like any other.
                    allowed = Some(expires).filter(|_| value.is_some() || kind == HOLD);
                }
            }
        }
        if self.0 != Some(Flaw::NeverEndsALease) {
            state.outputs.advance(&mut out);
        }
        for action in out.actions {
            if let Action::Write(write) = action {
                state.actuate(write);
            }
        }
        let has_failsafe = matches!(state.plans.last(), Some(Some(OutputKind::Leased { .. })));
        if let Some((write, until)) = &mut state.held {
            *until = allowed.unwrap_or(*until).max(*until);
            let may_stay = write.source != Source::Rule || write.lease.is_none() && !has_failsafe || now < *until;
            state.require(NOTHING_OUTLIVES, may_stay);
        }
        Some(Printed(state))
    }

    fn within_boundary(&self, Printed(state): &Self::State) -> bool {
        state.broken.len() < 4 && state.held.as_ref().is_none_or(|(write, _)| write.version % 100 <= MOST_WRITES)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(VERSIONS_RISE, |_, it| !it.0.broken.contains(&VERSIONS_RISE)),
            Property::<Self>::always(REVISIONS_NEVER_FALL, |_, it| !it.0.broken.contains(&REVISIONS_NEVER_FALL)),
            Property::<Self>::always(NEVER_TWICE, |_, it| !it.0.broken.contains(&NEVER_TWICE)),
            Property::<Self>::always(NOTHING_OUTLIVES, |_, it| !it.0.broken.contains(&NOTHING_OUTLIVES)),
            Property::<Self>::sometimes("the second plan's value lapses", |_, Printed(state)| {
                state.held.as_ref().is_some_and(|(it, _)| (it.source, it.revision) == (Source::Lapse, Revision(2)))
            }),
        ]
    }
}

#[test]
fn any_answers_in_any_order_keep_the_order_and_the_leases() {
    assert_holds(Answers(None));
}

#[test]
fn each_flaw_breaks_its_property() {
    assert_fails(Answers(Some(Flaw::ObeysWhatIsNotAdmitted)), REVISIONS_NEVER_FALL);
    assert_fails(Answers(Some(Flaw::NeverEndsALease)), NOTHING_OUTLIVES);
    assert_fails(Answers(Some(Flaw::ForgetsWhatIsInForce)), NEVER_TWICE);
    assert_fails(Answers(Some(Flaw::ForgetsWhatIsInForce)), VERSIONS_RISE);
}

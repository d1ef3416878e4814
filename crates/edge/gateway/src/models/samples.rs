//! One slow meter, two gateways that read it in turn, and one output. No value changes on an older report than the last.
//!
//! Each frame comes by a host of its own, so only dates and stamps can order them. A state is the steps that lead to it.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{DeviceName, Duty, Input, Revision, Timing, TreeName};
use poletop_protocol::order::{LogicalClock, Proof, Waypoint};
use poletop_protocol::timing::DATING_ERROR;
use poletop_protocol::{Frame, SlowSamples};
use stateright::{Model, Property};

use super::{assert_fails, assert_holds};
use crate::Instant;
use crate::sensors::Sensors;
use crate::shelf_life::ShelfLife;
use crate::trail::{self, Route, Trail};
use crate::wiring::Wiring;

const NO_GOING_BACK: &str = "no value changes on an older report";
const STEPS: usize = 7;
const STEP: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    KeepsASampleFromBeforeItsDeviceLeft,
    TrustsADeviceThatHasJustCome,
    DatesAFrameByItsComing,
}

struct Samples {
    flaw: Option<Flaw>,
    /// Whether the gateway that does not read the meter gets its reports too, a little later.
    are_both_wired: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Wait,
    Report,
    Move,
    /// Its driver then sends the last report that it had again, with its true time.
    Restart,
    /// A frame reaches the output at once, is held up, or comes at last.
    Send,
    HoldUp,
    Release,
}

struct Reader {
    sensors: Sensors,
    wiring: Wiring,
    clock: LogicalClock,
    last: Option<(Instant, i64)>,
}

struct World {
    flaw: Option<Flaw>,
    now: Instant,
    /// The gateway that reads the meter is the revision's last bit.
    revision: u64,
    readers: [Reader; 2],
    reports: i64,
    on_their_way: Vec<(Instant, usize, i64)>,
    held_up: Option<(Frame, i64)>,
    trail: Trail,
    /// The revision and the report of the last write.
    written: (Revision, i64),
    has_gone_back: bool,
    /// Whether a report from before a move or a restart has been written after it.
    has_used_an_old_report: bool,
    changed: Instant,
}

fn timing() -> Timing {
    Timing::promising_ms(60_000)
}

fn input() -> Input {
    Input {
        device: DeviceName { table: "t".into(), id: "d".into() },
        name: "i".into(),
        known_as: None,
        columns: ["n".into()].into(),
        lane: 0,
        is_optional: false,
        is_timed: false,
        is_scheduled: false,
        held_for: Duration::ZERO,
    }
}

impl Reader {
    fn new(now: Instant) -> Reader {
        let clock = LogicalClock::new(Instant(0));
        Reader { sensors: Sensors::new(now), wiring: Wiring::new(now), clock, last: None }
    }

    fn hear(&mut self, (taken, report): (Instant, i64), now: Instant) {
        let Input { device, name, columns, .. } = input();
        let sensor = self.sensors.find_or_add(&device, &name, &columns);
        self.sensors.set(sensor, taken..=taken, &[Number::from_integer(report).unwrap()], now);
        self.last = self.last.max(Some((taken, report)));
    }
}

impl World {
    fn reader(&self) -> usize {
        self.revision as usize % 2
    }

    fn assign(&mut self, gateway: usize) {
        let inputs = Vec::from_iter((gateway == self.reader()).then(input)).into();
        let duties = vec![Duty { revision: Revision(self.revision), timing: timing(), inputs, ..Duty::default() }];
        let Reader { sensors, wiring, .. } = &mut self.readers[gateway];
        sensors.follow(&duties, self.now);
        for (device, absence) in wiring.follow((&duties, &[]), &Default::default(), self.now) {
            if self.flaw != Some(Flaw::KeepsASampleFromBeforeItsDeviceLeft) {
                sensors.note_absence(&device, absence);
            }
        }
    }

    /// With its report. There is none while the reading is missing.
    fn frame(&self) -> Option<(Frame, i64)> {
        let (Reader { sensors, wiring, clock, .. }, input, now) = (&self.readers[self.reader()], input(), self.now);
        let (sensor, life) = (sensors.find(&input)?, ShelfLife::of(&input, timing()));
        let (taken, values) = sensors.read(sensor, (&input, timing()), now)?;
        let is_new = wiring.has_just_come(&input.device, now) && self.flaw != Some(Flaw::TrustsADeviceThatHasJustCome);
        let dates = life.dates(taken, sensors.slow_as_of(sensor, life, is_new, now).unwrap_or(taken));
        let (at, made) = (Waypoint { route: (now.0 / 1_000) as u32, id: 0 }, clock.stamp(timing().lease(), now));
        let frame = Frame {
            slow: SlowSamples::new(dates, std::iter::empty()),
            rewired_after: wiring.changed_after(now),
            proofs: [Proof { lane: 0, at, passed: Default::default(), is_behind: false, digest: None, made }].into(),
            ..Frame::empty(self.revision, dates.oldest)
        };
        Some((frame, values[0].to_f64() as i64))
    }

    fn offer(&mut self, (mut answer, report): (Frame, i64)) {
        if self.flaw == Some(Flaw::DatesAFrameByItsComing) {
            (answer.oldest, answer.slow) = (self.now, SlowSamples::default());
        }
        let (plan, step) = (Revision(answer.id), trail::Step::Value(Number::from_integer(report).unwrap()));
        let route = Route {
            plan,
            way: (TreeName(answer.id), 0),
            answer: &answer,
            came: self.now,
            lease: timing().lease(),
            proofs: &answer.proofs,
            earliest_own: 0,
            added: None,
            as_of: answer.as_of(),
            rewired_after: answer.rewired_after,
        };
        if plan >= self.written.0 && self.trail.doubts(step, route).is_none() {
            self.trail.follow(step, route, self.now);
            self.has_gone_back |= report < self.written.1;
            self.has_used_an_old_report |=
                self.written.1 > 0 && report > self.written.1 && answer.oldest < self.changed;
            self.written = (plan, report);
        }
    }

    fn take(&mut self, step: Step, are_both_wired: bool) {
        self.now = self.now + if step == Step::Wait { STEP * 12 } else { STEP };
        let (now, reader) = (self.now, self.reader());
        for (taken, to, report) in self.on_their_way.extract_if(.., |it| now - it.0 >= DATING_ERROR - STEP) {
            self.readers[to].hear((taken, report), now);
        }
        match step {
            Step::Wait => {}
            Step::Report => {
                self.reports += 1;
                self.readers[reader].hear((now, self.reports), now);
                self.on_their_way.extend(are_both_wired.then_some((now, 1 - reader, self.reports)));
            }
            Step::Move => {
                (self.revision, self.changed) = (self.revision + 1, now);
                (0..2).for_each(|gateway| self.assign(gateway));
            }
            Step::Restart => {
                // A driver sends a report again only if it is its meter's last.
                let last = self.readers[reader].last.filter(|last| last.1 == self.reports);
                (self.readers[reader], self.changed) = (Reader::new(now), now);
                self.assign(reader);
                last.into_iter().for_each(|last| self.readers[reader].hear(last, now));
            }
            Step::Send => self.frame().into_iter().for_each(|frame| self.offer(frame)),
            Step::HoldUp => self.held_up = self.frame(),
            Step::Release => self.held_up.take().into_iter().for_each(|frame| self.offer(frame)),
        }
    }
}

impl Samples {
    /// The meter has reported once, some seconds before.
    fn play(&self, steps: &[Step]) -> World {
        let now = Instant(1_000_000_000);
        let mut world = World {
            flaw: self.flaw,
            now,
            revision: 2,
            readers: [now; 2].map(Reader::new),
            reports: 0,
            on_their_way: Vec::new(),
            held_up: None,
            trail: Trail::default(),
            written: (Revision(0), 0),
            has_gone_back: false,
            has_used_an_old_report: false,
            changed: Instant::LONG_AGO,
        };
        (0..2).for_each(|gateway| world.assign(gateway));
        world.take(Step::Report, self.are_both_wired);
        world.now = world.now + Duration::from_secs(10);
        steps.iter().for_each(|&step| world.take(step, self.are_both_wired));
        world
    }
}

impl Model for Samples {
    type State = Vec<Step>;
    type Action = Step;

    fn init_states(&self) -> Vec<Vec<Step>> {
        vec![Vec::new()]
    }

    /// Only a frame that reaches the output can end a run.
    fn actions(&self, steps: &Vec<Step>, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([Wait, Report, Move, Restart, HoldUp].into_iter().filter(|_| steps.len() + 1 < STEPS));
        let is_held_up = steps.iter().rfind(|it| matches!(it, HoldUp | Release)) == Some(&HoldUp);
        actions.extend([Send].into_iter().chain(is_held_up.then_some(Release)).filter(|_| steps.len() < STEPS));
    }

    fn next_state(&self, steps: &Vec<Step>, step: Step) -> Option<Vec<Step>> {
        Some([steps, &[step][..]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_GOING_BACK, |model, steps| !model.play(steps).has_gone_back),
            Property::<Self>::sometimes(
                "a report from before a move or a restart changes the value",
                |model, steps| model.play(steps).has_used_an_old_report,
            ),
        ]
    }
}

#[test]
fn no_move_or_restart_takes_an_output_back_to_an_older_report() {
    for are_both_wired in [false, true] {
        assert_holds(Samples { flaw: None, are_both_wired });
    }
}

#[test]
fn each_flaw_takes_an_output_back() {
    use Flaw::*;
    let flaws = [
        (KeepsASampleFromBeforeItsDeviceLeft, false),
        (TrustsADeviceThatHasJustCome, true),
        (DatesAFrameByItsComing, false),
    ];
    for (flaw, are_both_wired) in flaws {
        assert_fails(Samples { flaw: Some(flaw), are_both_wired }, NO_GOING_BACK);
    }
}

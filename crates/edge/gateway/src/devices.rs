//! The devices behind a gateway, as its leaves see them: what can be read, and what can be written.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{Assignment, Input, Revision, Timing};
use poletop_protocol::Reading;
use poletop_protocol::leaf::Values;
use poletop_protocol::order::LogicalClock;
use poletop_protocol::report::is_clock;

use crate::Instant;
use crate::kept_rows::Rows;
use crate::memos::{Clocks, Topic};
use crate::outputs::Outputs;
use crate::outside::Outside;
use crate::recent::Stay;
use crate::sensors::{SensorId, Sensors};
use crate::states::States;
use crate::timetables::Timetables;
use crate::wiring::{Absence, Wiring};

/// How long a new plan waits for a state whose permit is on its way.
const PERMIT_WAIT: Duration = Duration::from_secs(1);

/// What all the leaves read and write.
pub struct Devices {
    pub sensors: Sensors,
    pub outputs: Outputs,
    pub states: States,
    pub timetables: Timetables,
    /// Nothing is known of the readings before this: the gateway's start, or a time that its clock has left out.
    pub watching_since: Instant,
    /// Stamps each frame of their readings.
    pub clock: LogicalClock,
    pub wiring: Wiring,
    /// That of the board.
    pub boot: Option<u32>,
    has_recalled_moves: bool,
}

impl Devices {
    pub fn new(rows: Rows, now: Instant) -> Devices {
        Devices {
            sensors: Sensors::new(now),
            outputs: Outputs::default(),
            states: States::new(rows),
            timetables: Timetables::default(),
            watching_since: now,
            clock: LogicalClock::new(now),
            wiring: Wiring::new(now),
            boot: None,
            has_recalled_moves: false,
        }
    }

    /// Takes up the outputs and states of a new assignment.
    pub fn follow(&mut self, assignment: &Assignment, deadline: Instant, out: &mut Outside) {
        let outputs = assignment.duties.iter().flat_map(|duty| duty.outputs.iter());
        self.outputs.follow_assignment(assignment, deadline, out.now);
        self.states.follow(assignment.revision, outputs, &assignment.drops, out);
        let work = (&assignment.duties[..], &assignment.dropped[..]);
        for (device, absence) in self.wiring.follow(work, &out.disk.saved().devices, out.now) {
            self.sensors.note_absence(&device, absence);
        }
        self.timetables.follow(assignment.duties.iter().flat_map(|duty| duty.inputs.iter()));
        self.sensors.follow(&assignment.duties, out.now);
        let clocks = self.clocks();
        let mut memos = self.states.memos(clocks);
        for (device, came) in self.sensors.newcomers_in_doubt(out.now) {
            memos.set(device, "", Topic::Came, memos.of_a_deed(came, None));
        }
    }

    /// Says whether an answer that was refused may now be taken.
    pub fn read_memos(&mut self, out: &mut Outside) -> bool {
        let clocks = self.clocks();
        if !std::mem::replace(&mut self.has_recalled_moves, true) {
            let memos = self.states.memos(clocks);
            for (device, .., memo) in memos.all().filter(|it| it.2 == Topic::Came) {
                self.sensors.note_absence(device, Absence { came: memos.time_of(memo, out.now), ..Absence::NONE });
            }
        }
        self.outputs.read_memos(&self.states.memos(clocks), out) | self.states.read_memos(clocks)
    }

    pub fn write_memos(&mut self, out: &mut Outside) {
        let clocks = self.clocks();
        self.outputs.write_memos(&mut self.states.memos(clocks));
        self.states.write_memos(clocks, out);
    }

    fn clocks(&self) -> Clocks {
        Clocks { calendar: self.sensors.calendar, boot: self.boot.and_then(|it| Number::from_integer(it.into()).ok()) }
    }

    /// From when a plan that was `taken_up` then may make frames of these inputs. None is to be reported as missing while it is on its way.
    pub fn readable_from(&self, inputs: &[Input], as_of: Revision, taken_up: Instant, out: &Outside) -> Instant {
        let (now, permitted_by) = (out.now, taken_up + PERMIT_WAIT);
        let may_speak = |input| !self.is_own(input, as_of) && !out.disk.saved().shows_silent(input);
        let awaited_until = |input| match now < permitted_by && self.states.awaits_a_permit(input, as_of) {
            true => Some(permitted_by),
            false => self.sensors.awaited_until(input, now).filter(|_| may_speak(input)),
        };
        inputs.iter().find_map(awaited_until).unwrap_or(now)
    }

    /// Whether the input is the equipment's to give, and has no reading.
    pub fn is_silent(&self, input: &Input, as_of: Revision, now: Instant) -> bool {
        self.sensors.lacks(input, now) && !self.is_own(input, as_of)
    }

    fn is_own(&self, input: &Input, as_of: Revision) -> bool {
        input.is_scheduled || self.states.has(input, as_of)
    }

    /// Reads an input of a plan from the assignment of revision `as_of`. A state comes from the gateway itself, and so
    /// does a clock that the equipment does not offer. `sensor` remembers where the equipment has the input.
    pub fn read(
        &self,
        (input, timing): (&Input, Timing),
        sensor: &mut Option<SensorId>,
        as_of: Revision,
        now: Instant,
    ) -> Option<(Reading, Values)> {
        *sensor = sensor.or_else(|| self.sensors.find(input));
        match sensor.filter(|&sensor| self.counts(sensor, input, as_of, now)) {
            Some(sensor) => {
                self.sensors.read(sensor, (input, timing), now).map(|(taken, it)| (Reading { taken, own: None }, it))
            }
            None if self.states.is_untended(input, as_of) => None,
            None => self.read_own(input, as_of, now).map(|it| (Reading { taken: now, own: Some(it.clone()) }, it)),
        }
    }

    /// The same over the last few seconds, newest first. It is missing from before the gateway was watching.
    pub fn read_recent(
        &self,
        (input, timing): (&Input, Timing),
        sensor: Option<SensorId>,
        as_of: Revision,
        now: Instant,
    ) -> Vec<Stay> {
        let mut stays = match sensor.filter(|&sensor| self.counts(sensor, input, as_of, now)) {
            Some(sensor) => self.sensors.read_recent(sensor, (input, timing), now),
            None if input.is_scheduled => self.timetables.read_recent(input, now),
            None if self.states.has(input, as_of) => self.states.read_recent(input, as_of, now),
            None => self.sensors.read_recent_clock(input, now),
        };
        let watched = stays.iter().take_while(|(since, _)| *since > self.watching_since).count();
        let first = stays.drain(watched..).next().and_then(|(_, values)| values);
        stays.extend(first.map(|values| (self.watching_since, Some(values))));
        stays.push((Instant::LONG_AGO, None));
        stays
    }

    /// The row of a schedule or a state that bounds fail-safes. A simulation may play a state back, as it does a reading.
    pub fn read_bound(&self, (input, timing): (&Input, Timing), as_of: Revision, now: Instant) -> Option<Values> {
        match self.sensors.find(input).filter(|&sensor| self.counts(sensor, input, as_of, now)) {
            _ if input.is_scheduled => self.timetables.read(input),
            Some(sensor) => self.sensors.read(sensor, (input, timing), now).map(|(_, values)| values),
            None => self.states.standing(input, as_of),
        }
    }

    /// Whether the input is to be read from this sensor. One that is silent hides no clock.
    fn counts(&self, sensor: SensorId, input: &Input, as_of: Revision, now: Instant) -> bool {
        let is_the_gateways =
            || self.is_own(input, as_of) || is_clock(input.known_name()) && self.sensors.lacks(input, now);
        self.sensors.is_offered(sensor) && (self.sensors.stands_in(sensor) || !is_the_gateways())
    }

    /// States and clocks have no samples, so they are noted whenever they may have changed.
    pub fn note_own_readings(&mut self, now: Instant) {
        self.states.note_rows(now);
        self.sensors.note_clock(now);
    }

    /// Reads a schedule, a state or a clock, which the gateway supplies itself.
    pub fn read_own(&self, input: &Input, as_of: Revision, now: Instant) -> Option<Values> {
        if input.is_scheduled {
            return self.timetables.read(input);
        }
        if self.states.has(input, as_of) { self.states.read(input, as_of) } else { self.sensors.read_clock(input, now) }
    }
}

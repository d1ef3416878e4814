//! The latest sample of each input that the equipment offers, and the calendar.
//!
//! A reading is missing only once the gateway has *listened* for it in vain, for as long as a reading lives. It was not listening before
//! its start, while it was paused, or while it had no room for the sensor. Until then the reading is *awaited*, and no frame is made.
//! That wait is the same under any program. How long a sample then counts is each duty's own [`ShelfLife`].

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::vocabulary::{AVAILABLE_KW, POWER, VOLTAGE};
use poletop_plan::{DeviceName, Duty, Input, Ranges, Snug, Timing};
use poletop_protocol::history::{Cause, InputName, InputSummary};
use poletop_protocol::leaf::Values;
use poletop_protocol::report::is_clock;
use poletop_protocol::timing::{DATING_ERROR, QUICK, READING_LIFE, REMEMBERED, SLOW_READING_LIFE, reading_life};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Instant;
use crate::recent::{Columns, Recent, Stay, hide};
use crate::shelf_life::ShelfLife;
use crate::tally::{Declared, InputTally};
use crate::wiring::Absence;
use crate::withheld::Limit;

/// Of those that the assignment does not read, which are for the history. Alarms rest on powers and voltages, so those have more room.
const MOST_SENSORS: usize = 1_024;
/// A sensor is too slow if two of its readings have run out within this long, or within three times the age that they reach.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(30);
/// A sensor is known to be quick once it has been so for this long, which no burst of a slow meter's reports is. A few gaps soon after do not undo that.
const QUICK_RUN: Duration = Duration::from_millis(700);
const QUICKNESS_MEMORY: Duration = Duration::from_secs(3);

/// One input of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SensorId(usize);

/// The local time: when the gateway's clock read `at`, it was this many milliseconds since 1970 began there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calendar {
    pub at: Instant,
    pub local_ms: i64,
    /// The same in UTC, which schedules go by.
    pub unix_ms: i64,
}

impl Calendar {
    pub(crate) fn unix_s(self, now: Instant) -> i64 {
        (self.unix_ms + (now.0 - self.at.0).div_euclid(1_000)).div_euclid(1_000)
    }

    pub(crate) fn instant_of(self, unix_s: i64) -> Instant {
        let ahead_ms = unix_s.saturating_mul(1_000).saturating_sub(self.unix_ms);
        Instant(self.at.0.saturating_add(ahead_ms.saturating_mul(1_000)))
    }
}

pub struct Sensors {
    sensors: Vec<Sensor>,
    /// [`MOST_SENSORS`], unless the driver needs no bound.
    pub room: usize,
    /// How many of the sensors the newest assignment does not read, and how many outputs it has.
    unread: usize,
    outputs: usize,
    ids: FxHashMap<(DeviceName, Arc<str>), SensorId>,
    /// The inputs of the newest assignment. One that has a range comes with its columns and their ranges.
    assigned: FxHashMap<(DeviceName, Arc<str>), Declared>,
    /// For each that any duty gives an unusual one.
    shelf_lives: FxHashMap<(DeviceName, Arc<str>), ShelfLives>,
    /// Until when the first sample of each of those is awaited.
    first_due: FxHashMap<(DeviceName, Arc<str>), Instant>,
    /// For each device that another gateway may have had.
    absences: FxHashMap<DeviceName, Absence>,
    started: Instant,
    /// No reading is awaited from then on.
    settled: Instant,
    /// Those that take the place of any state of their name.
    stand_ins: FxHashSet<SensorId>,
    pub calendar: Option<Calendar>,
    recent_clock: Recent,
    /// Counts samples, so that a leaf can tell whether there have been any.
    pub edition: u64,
    /// How many have ever said what their devices could make.
    pub assessed: usize,
}

/// Of the duties that read one sensor. Operators are shown a sample for as long as any counts it.
#[derive(Clone, Copy, Default, PartialEq)]
struct ShelfLives {
    shortest: ShelfLife,
    longest: ShelfLife,
}

struct Sensor {
    columns: Columns,
    sample: Option<(Instant, Values)>,
    /// When the last sample was taken, even if it had other columns.
    sampled: Instant,
    /// The latest that it can have been taken.
    arrived: Instant,
    absence: Absence,
    /// When the newest sample was taken that does not count because of that.
    discarded: Instant,
    /// How long it arrived after the one before.
    period: Duration,
    /// For how long that would count under the usual lease.
    life: Duration,
    /// When its first sample came, or the last that was slow to.
    last_slow: Instant,
    /// When it last ended a [`QUICK_RUN`].
    last_quick: Instant,
    shelf_lives: ShelfLives,
    /// What those are while no duty reads it.
    if_unread: ShelfLives,
    /// If that has run out, the next is awaited until then.
    awaited_until: Instant,
    /// The last two times that a sample came after the one before had run out, with that one's age. A quick sample clears them.
    lapses: [Option<(Instant, Duration)>; 2],
    recent: Recent,
    /// Those of the same time. Each duty judges by its own shelf life whether a reading was missing in them.
    gaps: Vec<Gap>,
    is_offered: bool,
    tally: InputTally,
}

/// All that says for how long one sample counts, but for the duty.
#[derive(Clone, Copy)]
struct Term {
    sampled: Instant,
    arrived: Instant,
    life: Duration,
    is_known_to_be_quick: bool,
}

impl Term {
    fn end(self, shelf_life: ShelfLife) -> Instant {
        self.sampled + shelf_life.length(self.life, self.is_known_to_be_quick)
    }
}

/// A wait between two samples.
struct Gap {
    last: Term,
    until: Instant,
    /// The last was missed only if it ran out by then.
    missed_by: Instant,
}

impl Sensors {
    pub fn new(now: Instant) -> Sensors {
        Sensors {
            sensors: Vec::new(),
            room: MOST_SENSORS,
            unread: 0,
            outputs: 0,
            ids: FxHashMap::default(),
            assigned: FxHashMap::default(),
            shelf_lives: FxHashMap::default(),
            first_due: FxHashMap::default(),
            absences: FxHashMap::default(),
            started: now,
            settled: now,
            stand_ins: FxHashSet::default(),
            calendar: None,
            recent_clock: Recent::default(),
            edition: 0,
            assessed: 0,
        }
    }

    pub fn follow(&mut self, duties: &[Duty], now: Instant) {
        self.follow_shelf_lives(duties);
        let inputs = duties.iter().flat_map(|duty| duty.inputs.iter());
        let listening_since = if self.unread < self.room { self.started } else { now };
        let until = listening_since + SLOW_READING_LIFE;
        let keys = inputs.map(|input| (input.device.clone(), input.known_name().clone()));
        self.first_due = keys.map(|key| (key.clone(), self.first_due.get(&key).copied().unwrap_or(until))).collect();
        self.settled = self.settled.max(until);
        self.absences.retain(|_, it| now - it.left.max(it.came) < Timing::LONGEST_FRESH);
        self.assigned = self.first_due.keys().map(|key| (key.clone(), None)).collect();
        self.unread = self.ids.keys().filter(|key| !self.assigned.contains_key(key)).count();
        self.outputs = duties.iter().map(|duty| duty.outputs.len()).sum();
        self.sensors.iter_mut().for_each(|sensor| sensor.tally.declare(None));
    }

    fn follow_shelf_lives(&mut self, duties: &[Duty]) {
        let mut all = FxHashMap::<_, ShelfLives>::default();
        for (input, timing) in duties.iter().flat_map(|duty| duty.inputs.iter().map(|input| (input, duty.timing))) {
            let (key, its) = ((input.device.clone(), input.known_name().clone()), ShelfLife::of(input, timing));
            let lives = all.entry(key).or_insert(ShelfLives { shortest: its, longest: its });
            lives.shortest = std::cmp::min_by_key(lives.shortest, its, ShelfLife::longest);
            lives.longest = std::cmp::max_by_key(lives.longest, its, ShelfLife::longest);
        }
        for (key, id) in &self.ids {
            self.sensors[id.0].shelf_lives = all.get(key).copied().unwrap_or(self.sensors[id.0].if_unread);
        }
        self.shelf_lives = all.into_iter().filter(|(_, lives)| *lives != ShelfLives::default()).collect();
    }

    /// The gateway may not have been running since `last_run`, so that time does not count against any sensor.
    pub fn note_pause(&mut self, last_run: Instant, now: Instant) {
        // One that is always late must still make frames.
        if self.sensors.iter().any(|sensor| sensor.is_awaited(last_run)) {
            return;
        }
        for sensor in self.sensors.iter_mut().filter(|sensor| last_run < sensor.overdue_from()) {
            sensor.awaited_until = sensor.awaited_until.max(now + (sensor.overdue_from() - last_run).min(sensor.life));
            self.settled = self.settled.max(sensor.awaited_until);
        }
    }

    /// Whether no reading is awaited.
    pub fn are_settled(&self, now: Instant) -> bool {
        now >= self.settled
    }

    pub fn lacks(&self, input: &Input, now: Instant) -> bool {
        let sensor = self.ids.get(&(input.device.clone(), input.known_name().clone()));
        sensor.map_or(!is_clock(input.known_name()), |id| self.sensors[id.0].fresh(now).is_none())
    }

    /// If the input has no reading, and cannot yet be said to be missing: from when it can.
    pub fn awaited_until(&self, input: &Input, now: Instant) -> Option<Instant> {
        if self.are_settled(now) {
            return None;
        }
        let key = (input.device.clone(), input.known_name().clone());
        match self.ids.get(&key).map(|id| &self.sensors[id.0]).filter(|it| it.sampled > Instant::LONG_AGO) {
            Some(sensor) => sensor.is_awaited(now).then_some(sensor.awaited_until),
            None => self.first_due.get(&key).copied().filter(|&until| now < until && !is_clock(input.known_name())),
        }
    }

    pub fn note_ranges(&mut self, input: &Input, ranges: &Ranges) {
        let (key, declared) =
            ((input.device.clone(), input.known_name().clone()), Some((input.columns.clone(), ranges.clone())));
        if let Some(id) = self.ids.get(&key) {
            self.sensors[id.0].tally.declare(declared.clone());
        }
        self.assigned.insert(key, declared);
    }

    pub fn readers_of_the_clock(&self) -> impl Iterator<Item = &DeviceName> {
        self.assigned.keys().filter(|key| is_clock(&key.1) && !self.ids.contains_key(key)).map(|(device, _)| device)
    }

    pub fn has_room_for(&self, device: &DeviceName, input: &Arc<str>) -> bool {
        let is_wanted = |key| self.ids.contains_key(&key) || self.assigned.contains_key(&key);
        let more = match &**input {
            VOLTAGE => 2 * self.outputs + 2 * MOST_SENSORS,
            POWER => self.outputs + MOST_SENSORS,
            _ => 0,
        };
        self.unread < self.room.saturating_add(more) || is_wanted((device.clone(), input.clone()))
    }

    pub fn let_stand_in(&mut self, id: SensorId) {
        self.stand_ins.insert(id);
    }

    pub fn stands_in(&self, id: SensorId) -> bool {
        self.stand_ins.contains(&id)
    }

    pub fn find_or_add(&mut self, device: &DeviceName, input: &Arc<str>, columns: &Arc<[Arc<str>]>) -> SensorId {
        let id = *self.ids.entry((device.clone(), input.clone())).or_insert(SensorId(self.sensors.len()));
        match self.sensors.get_mut(id.0) {
            Some(sensor) if sensor.is_offered && sensor.columns == *columns => return id,
            Some(sensor) => (sensor.columns, sensor.sample, sensor.is_offered) = (columns.clone(), None, true),
            None => {
                self.unread += usize::from(!self.assigned.contains_key(&(device.clone(), input.clone())));
                self.sensors.push_snug(Sensor {
                    columns: columns.clone(),
                    sample: None,
                    sampled: Instant::LONG_AGO,
                    arrived: Instant::LONG_AGO,
                    absence: self.absences.get(device).copied().unwrap_or(Absence::NONE),
                    discarded: Instant::LONG_AGO,
                    period: Duration::ZERO,
                    life: READING_LIFE,
                    last_slow: Instant::LONG_AGO,
                    last_quick: Instant::LONG_AGO,
                    shelf_lives: self.shelf_lives.get(&(device.clone(), input.clone())).copied().unwrap_or_default(),
                    if_unread: ShelfLives::default(),
                    awaited_until: Instant::LONG_AGO,
                    lapses: [None; 2],
                    recent: Recent::default(),
                    gaps: Vec::new(),
                    is_offered: true,
                    tally: InputTally::of(self.assigned.get(&(device.clone(), input.clone())).cloned().flatten()),
                });
            }
        }
        let withheld = &mut self.sensors[id.0].tally.withheld;
        if withheld.is_none() && **input == *POWER && columns.iter().any(|it| **it == *AVAILABLE_KW) {
            (*withheld, self.assessed) = (Some(Box::default()), self.assessed + 1);
        }
        id
    }

    /// Whether a sample with other columns than the last is older than that. [`Sensors::set`] puts any others in order.
    pub fn is_overtaken(
        &self,
        name: &(DeviceName, Arc<str>),
        columns: &Columns,
        span: &RangeInclusive<Instant>,
    ) -> bool {
        let Some(sensor) = self.ids.get(name).map(|id| &self.sensors[id.0]) else { return false };
        *span.start() < sensor.sampled && sensor.sampled <= *span.end() && sensor.columns != *columns
    }

    pub fn find(&self, input: &Input) -> Option<SensorId> {
        self.ids.get(&(input.device.clone(), input.known_name().clone())).copied()
    }

    pub fn expect_within(&mut self, id: SensorId, key: &(DeviceName, Arc<str>), age: Duration) {
        let (sensor, life) = (&mut self.sensors[id.0], ShelfLife::unread(age));
        sensor.if_unread = ShelfLives { shortest: life, longest: life };
        if !self.assigned.contains_key(key) {
            sensor.shelf_lives = sensor.if_unread;
        }
    }

    pub fn withdraw(&mut self, id: SensorId) {
        self.sensors[id.0].is_offered = false;
    }

    pub fn is_offered(&self, id: SensorId) -> bool {
        self.sensors[id.0].is_offered
    }

    /// It was taken at some time in that span. Its age counts from the start, and its place in the past from the end, so that neither
    /// a lease nor a timer has the benefit of the doubt. A sample that is dated far ahead is no reason to ignore those that follow it.
    pub fn set(&mut self, id: SensorId, span: RangeInclusive<Instant>, values: &[Number], now: Instant) {
        let (sensor, taken, arrived) = (&mut self.sensors[id.0], *span.start(), *span.start().max(span.end()));
        let is_newest = sensor.sample.as_ref().is_none_or(|(last, _)| *last <= taken || *last - now > READING_LIFE);
        if values.len() != sensor.columns.len() || !is_newest {
            return;
        }
        if taken < sensor.absence.left {
            (sensor.discarded, self.edition) = (sensor.discarded.max(taken), self.edition + 1);
            return;
        }
        let is_first = sensor.sampled == Instant::LONG_AGO;
        let age = arrived - if is_first { taken } else { sensor.sampled };
        sensor.tally.add(taken, sensor.recorded_until(), &sensor.columns, values);
        if !is_first && arrived - sensor.sampled > READING_LIFE {
            // Samples that have waited through a pause leave no gap, unless none was taken meanwhile, or the gateway has run and found one.
            let missed_by = if sensor.awaited_until <= now { now } else { taken };
            sensor.gaps.retain(|gap| arrived - gap.until < REMEMBERED);
            sensor.gaps.push_snug(Gap { last: sensor.term(), until: arrived, missed_by });
        }
        if age > sensor.shelf_lives.shortest.longest() && !values.is_empty() {
            sensor.lapses = [sensor.lapses[1], Some((arrived, age))];
        }
        sensor.period = if is_first { Duration::ZERO } else { arrived - sensor.arrived };
        (sensor.sampled, sensor.arrived, sensor.life) = (taken, arrived, reading_life(age));
        if sensor.life == READING_LIFE {
            sensor.lapses = [None; 2];
        }
        if is_first || sensor.life != READING_LIFE {
            sensor.last_slow = arrived;
        } else if arrived - sensor.last_slow >= QUICK_RUN {
            sensor.last_quick = arrived;
        }
        sensor.recent.note(arrived, &sensor.columns, Some(Values::from_slice(values)));
        // It has not been missed, and may be a slow sensor.
        if is_first && arrived < self.settled {
            sensor.awaited_until = taken + SLOW_READING_LIFE;
            self.settled = self.settled.max(sensor.awaited_until);
        }
        sensor.sample = Some((taken, Values::from_slice(values)));
        self.edition += 1;
    }

    /// When the reading was taken, and its columns. `None` if it is old, lacks a column, or claims to be from the future.
    pub fn read(&self, id: SensorId, (input, timing): (&Input, Timing), now: Instant) -> Option<(Instant, Values)> {
        let sensor = &self.sensors[id.0];
        let (columns, (taken, values)) = (&sensor.columns, sensor.within(ShelfLife::of(input, timing), now)?);
        let mut wanted = Values::new();
        for name in input.columns.iter() {
            wanted.push(values[columns.iter().position(|column| column == name)?]);
        }
        Some((*taken, wanted))
    }

    /// If its sample is a slow one: the latest time at which that is known to have been its newest. A quick sensor's next is on its way.
    ///
    /// The gateway that read the device until just now, if it `has_just_come`, may have had a later sample. One that is polled
    /// will soon give this gateway a later still, and a report that is sent to both is only a moment behind.
    pub fn slow_as_of(&self, id: SensorId, life: ShelfLife, has_just_come: bool, now: Instant) -> Option<Instant> {
        let sensor = &self.sensors[id.0];
        let stands = now - sensor.sampled > QUICK && sensor.end_of(life) - sensor.sampled > READING_LIFE;
        let is_polled = !sensor.period.is_zero() && sensor.period <= SLOW_READING_LIFE;
        let doubt = match has_just_come {
            true if is_polled => SLOW_READING_LIFE,
            true => DATING_ERROR,
            false => Duration::ZERO,
        };
        (stands || sensor.life != READING_LIFE).then(|| sensor.sampled.max(now - doubt))
    }

    /// The clock has lost this much since those that came `before` then. No lease rests for long on any other from that time.
    pub fn age_slow_samples(&mut self, before: Instant, lost: Duration) {
        let is_slow = |it: &&mut Sensor| it.arrived <= before && it.expires() - it.sampled > SLOW_READING_LIFE;
        for sensor in self.sensors.iter_mut().filter(|_| !lost.is_zero()).filter(is_slow) {
            sensor.sampled = sensor.sampled - lost;
            sensor.sample.iter_mut().for_each(|(taken, _)| *taken = *taken - lost);
            self.edition += 1;
        }
    }

    /// Another gateway may have had later samples of this device meanwhile.
    pub fn note_absence(&mut self, device: &DeviceName, absence: Absence) {
        self.absences.insert(device.clone(), absence);
        for (_, id) in self.ids.iter().filter(|((its, _), _)| its == device) {
            let sensor = &mut self.sensors[id.0];
            sensor.absence = absence;
            if sensor.sample.take_if(|_| sensor.sampled < absence.left).is_some() {
                (sensor.recent, sensor.discarded, self.edition) = (Recent::default(), sensor.sampled, self.edition + 1);
            }
        }
    }

    /// The devices that have just come, and of which it [doubts](Sensors::doubts) a sample.
    pub fn newcomers_in_doubt(&self, now: Instant) -> impl Iterator<Item = (&DeviceName, Instant)> {
        let is_one =
            move |id: SensorId, it: &Sensor| it.absence.came == now && self.doubts(id, it.shelf_lives.longest, now);
        let all = self.ids.iter().filter(move |&(_, &id)| is_one(id, &self.sensors[id.0]));
        BTreeSet::from_iter(all.map(|((device, _), _)| (device, now))).into_iter()
    }

    /// Whether it is a slow meter that is known to be alive, and may have given another gateway a later sample than any here.
    pub fn doubts(&self, id: SensorId, life: ShelfLife, now: Instant) -> bool {
        let Sensor { sampled, discarded, absence, .. } = self.sensors[id.0];
        let (newest, came) = (sampled.max(discarded), absence.came - SLOW_READING_LIFE);
        newest < absence.left.max(came) && now - newest < life.longest() && life != ShelfLife::default()
    }

    /// What [`read`](Sensors::read) has given over the last few seconds, newest first.
    pub fn read_recent(&self, id: SensorId, (input, timing): (&Input, Timing), now: Instant) -> Vec<Stay> {
        let (sensor, shelf_life) = (&self.sensors[id.0], ShelfLife::of(input, timing));
        let mut stays = sensor.recent.read(&input.columns, now);
        for &Gap { last, until, missed_by } in &sensor.gaps {
            let end = last.end(shelf_life);
            if end < until && end <= missed_by {
                hide(&mut stays, end.max(last.arrived), (until <= now).then_some(until));
            }
        }
        if sensor.within(shelf_life, now).is_none() {
            hide(&mut stays, now.min(sensor.end_of(shelf_life).max(sensor.arrived)), None);
        }
        stays
    }

    /// Each sample that would count as a reading now: its device, input and columns, when it was taken, and its values.
    pub fn fresh(&self, now: Instant) -> impl Iterator<Item = (&DeviceName, &Arc<str>, &Columns, Instant, &Values)> {
        self.ids.iter().filter_map(move |((device, input), id)| {
            let sensor = &self.sensors[id.0];
            sensor.fresh(now).map(|(taken, values)| (device, input, &sensor.columns, *taken, values))
        })
    }

    /// When its reading will be missing, if it has one.
    pub fn expires(&self, id: SensorId, shelf_life: ShelfLife, now: Instant) -> Option<Instant> {
        self.sensors[id.0].within(shelf_life, now).map(|_| self.sensors[id.0].end_of(shelf_life))
    }

    /// When the one of these with the oldest date is likely to measure again, unless it is quick or its reading is held.
    pub fn next_slow_measurement(
        &self,
        ids: impl Iterator<Item = (SensorId, ShelfLife)>,
        now: Instant,
    ) -> Option<Instant> {
        let read = ids
            .map(|(id, life)| (&self.sensors[id.0], life))
            .filter(|(sensor, life)| sensor.within(*life, now).is_some());
        let date = |(sensor, life): &(&Sensor, ShelfLife)| life.dates(sensor.sampled, Instant::NEVER).oldest;
        let (oldest, life) = read.min_by_key(date).filter(|it| it.0.life == SLOW_READING_LIFE && date(it) <= now)?;
        Some((oldest.arrived + oldest.period).min(oldest.end_of(life)))
    }

    /// Each device whose readings keep running out before the next come, how old they then are, and the age at which they do.
    pub fn too_slow(&self, now: Instant) -> impl Iterator<Item = (&DeviceName, Duration, Duration)> {
        self.ids.iter().filter_map(move |((device, _), id)| {
            let Sensor { lapses: [Some((before, _)), Some((_, age))], is_offered: true, shelf_lives, .. } =
                self.sensors[id.0]
            else {
                return None;
            };
            let life = shelf_lives.shortest.longest();
            (age > life && now - before < SLOWNESS_MEMORY.max(age * 3)).then_some((device, age, life))
        })
    }

    /// Ends a period of the history. A sensor that had no reading in all of it is left out.
    pub fn sum_up(&mut self, now: Instant) -> Vec<(InputName, InputSummary)> {
        let mut summaries = Vec::new();
        for ((device, name), id) in &self.ids {
            let sensor = &mut self.sensors[id.0];
            let until = sensor.recorded_until();
            let last = sensor.fresh(now).filter(|_| now < until).map(|(_, values)| values.clone());
            sensor.tally.count_until(now, (sensor.sampled, until));
            let named =
                |(columns, summary)| (InputName { device: device.clone(), name: name.clone(), columns }, summary);
            summaries.extend(sensor.tally.close(&sensor.columns, last).into_iter().map(named));
        }
        summaries
    }

    /// From now on, this output of the device has this limit.
    pub fn note_limit(&mut self, now: Instant, device: &DeviceName, output: u32, limit: Option<Limit>) {
        static NAME: LazyLock<Arc<str>> = LazyLock::new(|| POWER.into());
        if let Some(id) = self.ids.get(&(device.clone(), NAME.clone())) {
            self.sensors[id.0].tally.note_limit(now, output, limit);
        }
    }

    /// The kW s that each cause has withheld through each output, since this was last asked.
    pub fn take_withheld(&mut self) -> impl Iterator<Item = (Cause, u32, Number)> {
        self.sensors.iter_mut().filter_map(|it| it.tally.withheld.as_mut()).flat_map(|it| it.close())
    }

    /// For an input such as `clock(inverter; day, hour)`.
    pub fn read_clock(&self, input: &Input, now: Instant) -> Option<Values> {
        let [day, hour] = self.day_and_hour(now).filter(|_| is_clock(input.known_name()))?;
        let value = |column: &Arc<str>| match &**column {
            "day" => Some(day),
            "hour" => Some(hour),
            _ => None,
        };
        input.columns.iter().map(value).collect()
    }

    pub fn note_clock(&mut self, now: Instant) {
        static COLUMNS: LazyLock<Columns> = LazyLock::new(|| ["day".into(), "hour".into()].into());
        self.recent_clock.note(now, &COLUMNS, self.day_and_hour(now).map(Values::from));
    }

    /// What [`read_clock`](Sensors::read_clock) has given over the last few seconds, newest first.
    pub fn read_recent_clock(&self, input: &Input, now: Instant) -> Vec<Stay> {
        if is_clock(input.known_name()) { self.recent_clock.read(&input.columns, now) } else { Vec::new() }
    }

    /// In steps of a second.
    pub fn day_and_hour(&self, now: Instant) -> Option<[Number; 2]> {
        let Calendar { at, local_ms, .. } = self.calendar?;
        let seconds = (local_ms + (now.0 - at.0) / 1_000).div_euclid(1_000);
        let day = Number::from_integer(seconds.div_euclid(86_400)).ok()?;
        Some([day, Number::try_from(seconds.rem_euclid(86_400) * 1_000_000 / 3_600).ok()?])
    }

    /// Added to the gateway's clock, it gives milliseconds since 1970. `None` unless it trusts its time.
    pub fn to_unix_ms(&self) -> Option<i64> {
        self.calendar.map(|it| it.unix_ms - it.at.0.div_euclid(1_000))
    }
}

impl Sensor {
    /// When a sensor that reports as often as the usual lease needs would have done so again.
    fn overdue_from(&self) -> Instant {
        self.sampled + self.life
    }

    fn term(&self) -> Term {
        let Sensor { sampled, arrived, life, last_quick, .. } = *self;
        Term { sampled, arrived, life, is_known_to_be_quick: arrived - last_quick < QUICKNESS_MEMORY }
    }

    fn end_of(&self, shelf_life: ShelfLife) -> Instant {
        self.term().end(shelf_life)
    }

    /// When no duty counts its sample any longer.
    fn expires(&self) -> Instant {
        self.end_of(self.shelf_lives.longest)
    }

    /// For the history. A quick sensor that any duty misses has fallen silent, whatever another would make do with.
    fn recorded_until(&self) -> Instant {
        let ShelfLives { shortest, longest } = self.shelf_lives;
        self.end_of(if self.term().is_known_to_be_quick { shortest } else { longest })
    }

    fn is_awaited(&self, now: Instant) -> bool {
        self.is_offered && (self.overdue_from()..self.awaited_until).contains(&now)
    }

    fn fresh(&self, now: Instant) -> Option<&(Instant, Values)> {
        self.within(self.shelf_lives.longest, now)
    }

    fn within(&self, shelf_life: ShelfLife, now: Instant) -> Option<&(Instant, Values)> {
        self.sample.as_ref().filter(|(taken, _)| *taken <= now && now < self.end_of(shelf_life))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_withdrawal_makes_no_meter_look_slow() {
        let (now, device) = (Instant(86_400_000_000), DeviceName { table: "bus".into(), id: "b".into() });
        let is_slow_after = |first: &[&str]| {
            let mut sensors = Sensors::new(now);
            for (columns, taken) in [(first, Instant(0)), (&["pu"], now)] {
                let id =
                    sensors.find_or_add(&device, &"voltage".into(), &columns.iter().map(|&it| it.into()).collect());
                sensors.set(id, taken..=now, &vec![Number::default(); columns.len()], now);
            }
            sensors.too_slow(now).count() > 0
        };
        assert!(is_slow_after(&["pu"]) && !is_slow_after(&[]));
    }
}

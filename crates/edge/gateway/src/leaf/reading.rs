//! Makes frames of a duty's newest readings, and judges by their bands whether any is news.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Band, Duty, Input, Lane, Rows};
use poletop_protocol::edge::Post;
use poletop_protocol::leaf::{encode_readings, split_readings};
use poletop_protocol::message::encode;
use poletop_protocol::past::{Cut, Moment, Moments, Past, Since, line_up};
use poletop_protocol::report::GatewayStep;
use poletop_protocol::timing::{REMEMBERED, REPEAT, TICK};
use poletop_protocol::{Dates, Frame, Places, Reading, Remote, SlowSamples, Stir, Strays};
use smallvec::{SmallVec, smallvec};

use super::Charge;
use super::drift::{Drift, Motion};
use crate::devices::Devices;
use crate::outside::Outside;
use crate::sensors::SensorId;
use crate::shelf_life::ShelfLife;
use crate::{Instant, Trace};

/// Long enough for a keeper to follow a cut down to its gateways, over harsh links.
const RECALLED_FOR: Duration = Duration::from_secs(8);

pub struct Reader {
    inputs: Arc<[Input]>,
    /// The sensor of each input, once the equipment has offered it.
    sensors: Vec<Option<SensorId>>,
    shelf_lives: Vec<ShelfLife>,
    last: Option<Arc<Frame>>,
    /// Where each reading of the last frame came from.
    taken: Vec<Option<Reading>>,
    /// The choices and answers of the last few seconds, for `why`, each with its number and its time. No host has their readings.
    /// Few are ever asked for, so each is an encoded [`GatewayStep`].
    steps: VecDeque<(u64, Instant, Box<[u8]>)>,
    /// The editions of the sensors and of the states when it was made.
    editions: (u64, u64),
    /// When it must be made again even if they have not changed.
    expires: Option<Instant>,
    /// When it was made, if it has a slow sample.
    slow_at: Option<Instant>,
    /// Whether any of those was not in the frame before.
    pub has_a_new_report: bool,
    drift: Drift,
}

impl Reader {
    pub fn new(duty: &Duty) -> Reader {
        Reader {
            inputs: duty.inputs.clone(),
            sensors: vec![None; duty.inputs.len()],
            shelf_lives: duty.inputs.iter().map(|input| ShelfLife::of(input, duty.timing)).collect(),
            last: None,
            taken: Vec::new(),
            steps: VecDeque::new(),
            editions: (0, 0),
            expires: None,
            slow_at: None,
            has_a_new_report: false,
            drift: Drift::default(),
        }
    }

    /// Its counts go on from those of an older plan's. If that has the same inputs, its last frame stands until the next, which is due.
    pub fn go_on_from(&mut self, older: &Reader, duty: &Duty) {
        let Some(last) = &older.last else { return };
        let mut stirs = last.stirs.clone();
        stirs.resize(lanes_of(duty), Stir::default());
        let is_alike = older.inputs == duty.inputs;
        let rows = if is_alike { last.rows.clone() } else { Rows::default() };
        self.last = Some(Arc::new(Frame { stirs, rows, ..Frame::clone(last) }));
        if is_alike {
            self.taken.clone_from(&older.taken);
        }
    }

    /// Whether any reading of the last frame is a timer's.
    pub fn shows_a_timer(&self, charge: &Charge) -> bool {
        let timers = || charge.duty.outputs.iter().filter(|it| it.atom().is_some());
        let is_a_timer = |input: &Input| timers().any(|it| (&it.device, &it.name) == (&input.device, &input.name));
        self.inputs.iter().zip(&self.taken).any(|(input, taken)| taken.is_some() && is_a_timer(input))
    }

    pub fn last(&self) -> Option<&Arc<Frame>> {
        self.last.as_ref()
    }

    /// Whether the last frame is out of date.
    pub fn is_due(&self, devices: &Devices, now: Instant) -> bool {
        self.editions != editions(devices) || self.expires.is_none_or(|expires| expires <= now)
    }

    /// A frame as of a time after this is wanted. A slow meter's next sample need not be waited for.
    pub fn read_again_after(&mut self, time: Instant) {
        if self.slow_at.is_some_and(|made| made <= time) {
            self.expires = self.expires.min(Some(time + Duration::from_millis(1)));
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.expires.unwrap_or(Instant::NEVER)
    }

    /// When the oldest reading will be replaced, if its meter is slower than a tick.
    pub fn next_measurement(&self, devices: &Devices, now: Instant) -> Option<Instant> {
        devices.sensors.next_slow_measurement(self.found_sensors(), now)
    }

    fn found_sensors(&self) -> impl Iterator<Item = (SensorId, ShelfLife)> {
        self.sensors.iter().zip(&self.shelf_lives).filter_map(|(sensor, life)| Some(((*sensor)?, *life)))
    }

    /// The last frame's readings are those of the choice or the answer with this number. An answer may rest on the `parent`'s.
    pub fn record(&mut self, charge: &Charge, number: u64, parent: Option<Remote>, out: &mut Outside) {
        let Some(frame) = &self.last else { return };
        out.trace(|| Trace::Read { part: charge.number, choice: number, readings: self.taken.clone() });
        self.steps.drain(..self.steps.partition_point(|&(_, at, _)| out.now - at > RECALLED_FOR));
        let age_ms = |at: Instant| (out.now - at).as_millis() as u32;
        let may_differ = self.shelf_lives.iter().any(|&life| life != ShelfLife::default());
        let ages = self.taken.iter().filter(|_| may_differ).map(|it| it.as_ref().map_or(0, |it| age_ms(it.taken)));
        let (ages_ms, readings) = (ages.collect(), frame.rows.clone());
        let step = GatewayStep { parent, age_ms: age_ms(frame.oldest), ages_ms, readings };
        self.steps.push_back((number, out.now, encode(&step)[..].into()));
    }

    /// The last frame's readings have gone up.
    pub fn note_sent(&mut self) {
        if let Some(last) = &self.last {
            self.drift.note_told(&last.rows);
        }
    }

    pub fn recall(&self, number: u64) -> Option<GatewayStep> {
        self.steps.iter().find(|it| it.0 == number).and_then(|(.., step)| postcard::from_bytes(step).ok())
    }

    /// A frame of the newest readings, with counts of what has happened since the last one, whose words have these `bands`.
    pub fn read(&mut self, charge: &Charge, bands: &[Band], devices: &Devices, out: &mut Outside) -> Arc<Frame> {
        let now = out.now;
        let inputs = charge.duty.inputs.iter().zip(&mut self.sensors);
        let readings: SmallVec<[_; 8]> = inputs
            .map(|(input, sensor)| devices.read((input, charge.duty.timing), sensor, charge.as_of, now))
            .collect();
        let rows = encode_readings(readings.iter().map(|reading| reading.as_ref().map(|(_, values)| &values[..])));
        let taken: Vec<Option<Reading>> = readings.into_iter().map(|reading| Some(reading?.0)).collect();
        let (dates, slow) = self.date(&taken, devices, now);
        let oldest = dates.oldest;

        let (mut news, mut moves, mut stirs) = (0, 0, smallvec![Stir::default(); lanes_of(&charge.duty)]);
        if let Some(last) = &self.last {
            stirs.clone_from(&last.stirs);
            let may_wait = charge.has_rare_answers() || charge.duty.timing.pace() > TICK;
            let motions = if may_wait { self.drift.follow(&last.rows, &rows) } else { Vec::new() };
            let is_news = count_stirs(&charge.duty, (&last.rows, &rows), (bands, &motions), &mut stirs);
            news = last.news.wrapping_add(is_news.into());
            moves = last.moves.wrapping_add((stirs != last.stirs).into());
        }
        let ended = |input| devices.states.ended_as_of(input, charge.as_of, charge.started);
        let watched = charge.duty.inputs.iter().filter_map(ended).min();
        let strayed =
            || charge.duty.inputs.iter().map(|it| devices.states.strayed_without(it, charge.as_of, charge.duty.plan));
        let strays = Strays::new(strayed().max().unwrap_or(0), strayed().map(|unreached| unreached > 0).collect());
        let past = self.past(charge, devices, oldest, now);
        let restarted = Some(devices.watching_since).filter(|&at| now - at < REMEMBERED && past != Past::Untimed);
        let is_unknown = |(at, input): (usize, &Input)| {
            let is_in_doubt = self.sensors[at].is_some_and(|it| devices.sensors.doubts(it, self.shelf_lives[at], now));
            let is_lacked = taken[at].is_none() && input.is_optional;
            is_in_doubt && (is_lacked || taken[at].is_some())
                || is_lacked && devices.states.withholds(input, charge.as_of)
        };
        let partial: Places = charge.duty.inputs.iter().enumerate().map(is_unknown).collect();
        let lacks_the_living = partial != Places::default();
        let frame = Frame {
            missing: lacks_the_living.into(),
            lacks_the_living,
            partial,
            strays,
            made: devices.clock.stamp(charge.duty.timing.of_frames().lease(), now),
            watched: watched.map(|until| Since::new(until, oldest)),
            restarted: restarted.map(|at| Since::new(at, oldest)),
            slow,
            left_for: charge.left_for,
            rewired_after: devices.wiring.changed_after(now),
            shares_rows: charge.duty.inputs.iter().any(|it| it.is_scheduled && it.lane < charge.duty.depth),
            news,
            moves,
            stirs,
            rows,
            past,
            ..Frame::empty(out.links.next_number(), oldest)
        };
        // Samples come each tick, so this timer runs only when there are none: for states, clocks and silent equipment.
        let lives = self.found_sensors().filter_map(|(sensor, life)| devices.sensors.expires(sensor, life, now));
        self.expires = Some(lives.fold(now + TICK + REPEAT, Instant::min));
        (self.taken, self.editions) = (taken, editions(devices));
        self.last.insert(Arc::new(frame)).clone()
    }

    /// The times of a frame with these readings.
    fn date(&mut self, readings: &[Option<Reading>], devices: &Devices, now: Instant) -> (Dates, SlowSamples) {
        let (mut dates, mut slow) = (Dates::at(now), SmallVec::<[Instant; 8]>::new());
        (self.slow_at, self.has_a_new_report) = (None, false);
        for (at, reading) in readings.iter().enumerate() {
            let Some((&Reading { taken, .. }, sensor)) =
                reading.as_ref().filter(|it| it.own.is_none()).zip(self.sensors[at])
            else {
                continue;
            };
            let (life, has_just_come) =
                (self.shelf_lives[at], devices.wiring.has_just_come(&self.inputs[at].device, now));
            let as_of = devices.sensors.slow_as_of(sensor, life, has_just_come, now);
            dates = dates.and(life.dates(taken, as_of.unwrap_or(taken)));
            self.slow_at = self.slow_at.or(as_of.and(Some(now)));
            self.has_a_new_report |=
                as_of.is_some() && self.taken.get(at).and_then(|it| it.as_ref()).is_none_or(|it| it.taken < taken);
            if as_of.is_some() && life != ShelfLife::default() {
                slow.resize(at, Instant::NEVER);
                // Another gateway's clock may have counted half a percent more since then.
                slow.push(taken - (now - taken) / 200);
            }
        }
        (dates, SlowSamples::new(dates, slow.into_iter()))
    }

    /// The last few seconds of each reading that a timer could depend on, for a frame with this `oldest`.
    fn past(&self, charge: &Charge, devices: &Devices, oldest: Instant, now: Instant) -> Past {
        let inputs = &charge.duty.inputs;
        let of_lane = |lane: Lane| {
            let read = |(input, &sensor): (&Input, _)| match input.is_timed && input.lane == lane {
                true => devices.read_recent((input, charge.duty.timing), sensor, charge.as_of, now),
                false => Vec::new(),
            };
            let stays: Vec<_> = inputs.iter().zip(&self.sensors).map(read).collect();
            let times: Vec<_> = stays.iter().map(|stays| stays.iter().map(|stay| stay.0).collect()).collect();
            let moment = |Cut { since, picks }| {
                let readings = stays.iter().zip(picks).map(|(stays, pick)| stays.get(usize::from(pick))?.1.as_deref());
                Moment { since: Since::new(since, oldest), rows: encode_readings(readings) }
            };
            Moments(line_up(&times, now).into_iter().map(moment).collect())
        };
        let last_lane = inputs.iter().filter(|input| input.is_timed).map(|input| input.lane).max();
        last_lane.map_or(Past::Untimed, |last| Past::Choices((0..=last).map(of_lane).collect()))
    }
}

fn lanes_of(duty: &Duty) -> usize {
    duty.inputs.iter().map(|input| usize::from(input.lane) + 1).max().unwrap_or(0)
}

fn editions(devices: &Devices) -> (u64, u64) {
    (devices.sensors.edition + devices.timetables.edition, devices.states.edition)
}

/// Counts one for each lane in which a reading has come, gone, left its bands or drifted since the last frame. Says if there is any news.
/// A leap, or a schedule's next row, is news if it would otherwise wait for a pace.
fn count_stirs(
    duty: &Duty,
    (last, new): (&Rows, &Rows),
    (mut bands, motions): (&[Band], &[(usize, Motion)]),
    stirs: &mut [Stir],
) -> bool {
    let (inputs, is_paced, mut word) = (&duty.inputs, duty.timing.pace() > TICK, 0);
    let widths = || inputs.iter().map(|input| input.columns.len());
    let mut steps: SmallVec<[Stir; 1]> = smallvec![Stir::default(); stirs.len()];
    for (input, (was, is)) in inputs.iter().zip(split_readings(last, widths()).zip(split_readings(new, widths()))) {
        let own = bands.split_off(..was.map_or(0, <[_]>::len)).unwrap_or_default();
        let (mut is_news, mut has_moved) = (was.is_some() != is.is_some(), false);
        for (at, (&was, &is)) in was.into_iter().flatten().zip(is.into_iter().flatten()).enumerate() {
            let band = own.get(at).copied().unwrap_or(Band::busy(was));
            is_news |= band.firm.contains(was) != band.firm.contains(is);
            let is_a_move = is != was && !(band.calm.contains(is) && band.calm.contains(was));
            is_news |= is_a_move && is_paced && (input.is_scheduled || motions.contains(&(word, Motion::Leap)));
            has_moved |= is_a_move || input.lane < duty.depth && motions.contains(&(word, Motion::Drift));
            word += 1;
        }
        let step = &mut steps[usize::from(input.lane)];
        step.news |= u8::from(is_news);
        step.moves |= u8::from(has_moved);
    }
    for (stir, &step) in stirs.iter_mut().zip(&steps) {
        *stir = stir.plus(step);
    }
    steps.iter().any(|step| step.news > 0)
}

//! SunSpec inverters and meters, in the IEEE 1547 models (701, 702, 704) or the older ones (101 to 123, 201 to 214).

mod block;
mod common;
mod control;
mod controls;
mod forms;
mod functions;
mod layout;
mod leftover;
mod measurements;
pub mod probe;
mod quirks;
mod ratings;
mod reader;
mod sensor;
mod timer;

use std::time::Duration;

use anyhow::{Result, bail};
use common::Common;
use control::Control;
use controls::Controls;
use measurements::{Frame, KnownPhases};
use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::vocabulary::{LIMIT, POWER, REACTIVE, VOLTAGE};
use poletop_plan::write::OwnTimer;
use quirks::Quirks;
use ratings::{Ratings, read_available_kw};
use reader::Reader;
use sensor::Sensor;
pub use timer::Timer;

use crate::ledger::Ledger;
use crate::modbus::{Equipment, Poll, READ_BACK_PERIOD, ROUNDING, Turn, if_given};
use crate::witness::Sight;
use crate::{Sample, Write, now};

pub const OUTPUTS: [&str; 2] = [LIMIT, REACTIVE];
const NO_TIME: &str = "it answers too slowly for `available_kw` to be read as well";
/// How often the maximum power is read while it is known. It is a setting, which may be changed on the spot.
const RATINGS_PERIOD: Duration = Duration::from_secs(10);
/// For this long after one of its columns has first been refused, the last `power` stands. One without it would replace it.
const STUMBLE: Duration = Duration::from_millis(300);
/// If the measurements change after standing still for this long, the controls that were read before them are read again.
const THAW: Duration = Duration::from_millis(1_500);

#[derive(Clone, Debug, PartialEq)]
pub struct Options {
    pub nominal_v: Option<f64>,
    pub voltage_for: Option<DeviceName>,
    pub timer: Timer,
}

pub struct Inverter {
    device: DeviceName,
    options: Options,
    reader: Reader,
    common: Common,
    sensor: Sensor,
    ratings: Ratings,
    ratings_due: Duration,
    controls: Controls,
    /// It is so slow that a second read in each measurement would make its samples too old.
    is_pressed: bool,
    available_refused_since: Option<Duration>,
    /// The last measurements, and since when it has given them.
    standing: (Vec<u16>, Duration),
    phases: KnownPhases,
    claimed_kw: Option<Number>,
    /// Its last poll gave no measurements, as when it is off behind a logger.
    may_be_off: bool,
    logged: Quirks,
}

impl Inverter {
    pub fn new(device: DeviceName, options: Options) -> Inverter {
        Inverter {
            device,
            reader: Reader::default(),
            common: Common::default(),
            sensor: Sensor::default(),
            ratings: Ratings::default(),
            ratings_due: Duration::ZERO,
            controls: Controls::new(options.timer),
            is_pressed: false,
            available_refused_since: None,
            standing: Default::default(),
            phases: KnownPhases::default(),
            claimed_kw: None,
            may_be_off: false,
            logged: Quirks::new(),
            options,
        }
    }

    fn control(&self, output: &str) -> Option<&Control> {
        self.controls.get(output).ok()
    }

    /// The control, if the last poll could read it.
    fn read_back(&self, output: &str) -> Option<&Control> {
        self.control(output).filter(|control| control.unread_since().is_none())
    }

    /// Ratings that the device will not give stay as they were.
    async fn read_ratings(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        self.ratings.read(&mut self.reader, turn).await?;
        self.ratings_due = now() + RATINGS_PERIOD;
        Ok(())
    }

    /// The limit is always read, since it is a column of `power`.
    async fn read_controls(&mut self, turn: &mut Turn<'_>, ledger: &Ledger) -> Result<()> {
        let is_reactive_used = ledger.newest(&(self.device.clone(), REACTIVE.into())).is_some();
        let outputs = if is_reactive_used { &OUTPUTS[..] } else { &[LIMIT] };
        self.controls.read(&mut self.reader, turn, &self.ratings, outputs).await
    }

    fn log_quirks(&mut self) {
        for &quirk in &self.reader.quirks {
            if self.logged.insert(quirk) {
                tracing::info!(device = %self.device, "a device departs from SunSpec: {quirk}");
            }
        }
    }

    /// Reads what a write needs, as far as there is room. Returns true if that has included the controls.
    async fn check(&mut self, turn: &mut Turn<'_>, ledger: &Ledger) -> Result<bool> {
        let are_ratings_due = now() >= self.ratings_due || self.ratings.max_kw.is_none() && turn.room() > 1;
        if are_ratings_due && turn.room() > 0 {
            self.read_ratings(turn).await?;
        }
        let has_room = turn.room() > 0;
        if has_room {
            self.read_controls(turn, ledger).await?;
        }
        Ok(has_room)
    }

    async fn measure(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, is_watching: bool) -> Result<Poll> {
        turn.begin_measurement();
        let asked = turn.measurement_began();
        let frame = self.sensor.measure(&mut self.reader, turn).await?;
        self.claimed_kw = frame.kw().ok().flatten();
        // The gap keeps a device that is on the border from gaining and losing the column by turns.
        self.is_pressed = !turn.can_afford(frame.block.pieces.len() as u32 + if self.is_pressed { 2 } else { 1 });
        if let Some(why) = frame.why_void() {
            // Nor is it a sign of life, so the next frame is compared with the last that was.
            turn.end_measurement();
            return Ok(Poll { withheld: Some(why), ..Poll::default() });
        }
        let signs = frame.signs_of_life();
        if is_watching && signs.words == self.standing.0 {
            turn.end_measurement();
            return Ok(Poll { signs_of_life: Some(signs.late_if(true)), ..Poll::default() });
        }
        // What is read before the signs of life may be from before a frozen device came back. Some have it only by day.
        let available_kw =
            if self.is_pressed { Some(None) } else { if_given(read_available_kw(&mut self.reader, turn).await)? };
        turn.end_measurement();
        if signs.words != self.standing.0 {
            let (last, since) = std::mem::replace(&mut self.standing, (signs.words.clone(), asked));
            if !last.is_empty() && asked >= since + THAW {
                self.read_controls(turn, ledger).await?;
            }
        }

        self.available_refused_since = self.available_refused_since.or(Some(asked)).filter(|_| available_kw.is_none());
        let refused_since = [self.control(LIMIT).and_then(Control::unread_since), self.available_refused_since];
        let is_stumbling = refused_since.into_iter().flatten().any(|since| asked < since + STUMBLE);
        // A change that gives no `power` now is kept for the next poll.
        let mut poll = Poll { signs_of_life: Some(signs.late_if(is_stumbling)), ..Poll::default() };
        let kw = self.believable_kw(&frame)?;
        if let (Some(limit), Some(kw)) = (self.controls.get_mut(LIMIT), kw) {
            limit.note_power(kw);
        }
        if let Some(kw) = kw.filter(|_| !is_stumbling) {
            let write = ledger.newest(&(self.device.clone(), LIMIT.into()));
            let limit_kw = self.read_back(LIMIT).and_then(|limit| limit.in_force(write));
            // One that produces with nothing available does not fill that point in.
            let is_possible = |&it: &Number| {
                (it > Number::ZERO || kw <= Number::ZERO) && self.ratings.exceeded_twice_by(it).is_none()
            };
            let available_kw = available_kw.flatten().filter(is_possible);
            let columns = [("kw", Some(kw)), ("limit_kw", limit_kw), ("available_kw", available_kw)];
            poll.samples.push(sample(&self.device, POWER, &columns, asked));
        }
        poll.withheld = (self.is_pressed && self.reader.has(122)).then_some(NO_TIME);
        if kw.is_none() && !frame.form.is_a_meter {
            poll.withheld = Some("it gives no power");
        }
        match self.options.nominal_v.map(|nominal_v| frame.voltage(nominal_v, &mut self.phases)) {
            Some(Ok(voltage)) => {
                let [pu, lowest_pu] = [voltage.highest, voltage.lowest].map(|pu| Some(Number::from_f64(pu)));
                let devices = [&self.device].into_iter().chain(&self.options.voltage_for);
                poll.samples
                    .extend(devices.map(|it| sample(it, VOLTAGE, &[("pu", pu), ("lowest_pu", lowest_pu)], asked)));
            }
            Some(Err(why)) => poll.withheld = Some(why),
            None => {}
        }
        Ok(poll)
    }

    fn believable_kw(&self, frame: &Frame) -> Result<Option<Number>> {
        let kw = frame.kw()?;
        if let Some(most) = kw.and_then(|kw| self.ratings.exceeded_twice_by(kw)) {
            bail!("it claims over twice its maximum of {} kW", most.short());
        }
        Ok(kw)
    }
}

/// It has the columns that are known.
fn sample(device: &DeviceName, input: &str, columns: &[(&str, Option<Number>)], taken: Duration) -> Sample {
    let known = columns.iter().filter_map(|&(name, value)| Some((name.into(), value?)));
    let (columns, values): (Vec<_>, _) = known.unzip();
    Sample {
        device: device.clone(),
        input: input.into(),
        columns: columns.into(),
        values,
        taken,
        arrived: now(),
        before_boot: Duration::ZERO,
        shown_for: None,
    }
}

impl Equipment for Inverter {
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        if self.reader.discover(turn).await? {
            let reader = std::mem::take(&mut self.reader);
            *self = Inverter { reader, ..Inverter::new(self.device.clone(), self.options.clone()) };
        }
        self.read_ratings(turn).await?;
        self.controls.find(&mut self.reader, turn, &self.ratings).await
    }

    async fn recognise(&mut self, turn: &mut Turn<'_>) -> Result<bool> {
        self.controls.find_again(&self.reader, turn, &self.ratings).await
    }

    async fn identify(&mut self, turn: &mut Turn<'_>, before_a_write: bool) -> Result<String> {
        let written = self.controls.models().filter(|_| before_a_write);
        self.reader.check_headers(turn, written.collect()).await?;
        self.common.serial_number(&mut self.reader, turn).await
    }

    /// The controls come first, so that they are known even if the measurements fail.
    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, is_watching: bool) -> Result<Poll> {
        self.claimed_kw = None;
        let checked = if is_watching && self.unchecked_for() < READ_BACK_PERIOD {
            Ok(false)
        } else {
            self.check(turn, ledger).await
        };
        let poll = match checked {
            Ok(has_read_back) => self.measure(turn, ledger, is_watching).await.map(|it| Poll { has_read_back, ..it }),
            Err(error) => Err(error),
        };
        self.log_quirks();
        let is_measuring = poll.as_ref().is_ok_and(|poll| poll.signs_of_life.is_some());
        if std::mem::replace(&mut self.may_be_off, !is_measuring) && is_measuring {
            self.note_lost_contact();
        }
        // The device may be restarting, with other settings.
        poll.inspect_err(|_| self.ratings_due = Duration::ZERO)
    }

    fn claimed_kw(&self) -> Option<Number> {
        self.claimed_kw
    }

    fn unchecked_for(&self) -> Duration {
        now() - self.controls.last_read
    }

    fn note_lost_contact(&mut self) {
        self.controls.doubt_long_timers();
    }

    fn lacks(&self, output: &str) -> Option<String> {
        self.controls.get(output).err().map(String::from)
    }

    fn shows(&self, output: &str, value: Number) -> Option<bool> {
        Some(self.read_back(output)?.shows_value(value))
    }

    fn sight(&self, output: &str) -> Sight {
        self.read_back(output).map_or(Sight::Missed, Control::sight)
    }

    fn reverts_above(&self, failsafe: Number) -> Option<Number> {
        self.read_back(LIMIT)?.reverts_above(failsafe)
    }

    fn would_hold(&self, output: &str, value: Number) -> Option<Number> {
        Some(self.control(output)?.would_hold(value))
    }

    fn rated_kw(&self) -> Option<Number> {
        self.ratings.max_kw
    }

    fn shows_last_step(&self, output: &str) -> bool {
        self.read_back(output).is_some_and(Control::shows_last_step)
    }

    fn is_near(&self, output: &str, value: Number) -> bool {
        let is_near = |(control, max_kw): (&Control, Number)| {
            (control.value().to_f64() - value.to_f64()).abs() < ROUNDING * max_kw.to_f64()
        };
        self.read_back(output).zip(self.ratings.max_kw).is_some_and(is_near)
    }

    fn has_rounded(&self, output: &str, value: Number) -> bool {
        self.is_near(output, value) && self.read_back(output).is_some_and(|control| control.has_taken_value(value))
    }

    /// A limit that is beyond what the inverter can do means the same as the nearest.
    fn is_out_of_range(&self, output: &str, value: Number) -> bool {
        output == REACTIVE && self.control(output).is_some_and(|control| !control.has_room_for(value))
    }

    fn is_below(&self, output: &str, value: Number) -> bool {
        self.read_back(output).is_some_and(|control| control.stays_below(value))
    }

    fn own_timer(&self) -> Option<OwnTimer> {
        let timers =
            OUTPUTS.into_iter().filter_map(|output| Some((output, self.control(output)?.shortest_own_timer()?)));
        let outputs = Some(timers.clone().map(|(output, _)| output.into()).collect());
        Some(OwnTimer { outputs, shortest: timers.map(|(_, shortest)| shortest).max()? })
    }

    fn shows_a_timer(&self, output: &str) -> bool {
        self.read_back(output).is_some_and(Control::shows_a_timer)
    }

    fn has_no_lease(&self, output: &str) -> bool {
        self.read_back(output).is_some_and(Control::has_no_lease)
    }

    fn shown(&self, output: &str) -> Option<i64> {
        Some(self.read_back(output)?.shown())
    }

    fn last_sent(&self, output: &str) -> Option<Number> {
        self.control(output)?.last_sent()
    }

    fn is_vacant(&self, output: &str) -> bool {
        self.read_back(output).is_some_and(Control::is_vacant)
    }

    fn is_midway(&self, output: &str) -> bool {
        self.control(output).is_some_and(|control| control.awaits_switch(now()))
    }

    fn timer_ends(&self) -> Option<Duration> {
        OUTPUTS.into_iter().filter_map(|output| self.control(output)?.timer_ends()).min()
    }

    async fn write(&mut self, turn: &mut Turn<'_>, write: &Write) -> Result<bool> {
        self.controls.write(turn, write, &mut self.reader.quirks).await
    }
}

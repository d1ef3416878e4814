//! SunSpec inverters and their measurements, in the IEEE 1547 models (701, 702, 704) or the older ones (101 to 123).

mod control;
mod layout;
mod measurements;
mod models;
mod timer;

use std::time::Duration;

use anyhow::{Result, ensure};
use control::Control;
use measurements::{Frame, KnownPhases};
use models::{Block, Models};
use poletop_number::Number;
use poletop_plan::DeviceName;
pub use timer::Timer;

use crate::grid::is_blank;
use crate::ledger::Ledger;
use crate::modbus::{Equipment, Poll, READ_BACK_PERIOD, ROUNDING, Signs, Turn, if_given};
use crate::{Sample, Write, now};

const LIMIT: &str = "limit";
const REACTIVE: &str = "reactive";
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
    models: Models,
    ratings_due: Duration,
    controls_read: Duration,
    /// A blank block would then give them another scale, so it counts as refused.
    have_controls_a_scale: bool,
    /// It is so slow that a second read in each measurement would make its samples too old.
    is_pressed: bool,
    available_refused_since: Option<Duration>,
    /// The last measurements, and since when it has given them.
    standing: (Vec<u16>, Duration),
    /// Each control, or why the device has none.
    limit: Result<Control, &'static str>,
    reactive: Result<Control, &'static str>,
    phases: KnownPhases,
}

impl Inverter {
    pub fn new(device: DeviceName, options: Options) -> Inverter {
        let [limit, reactive] = ["it has not been read yet"; 2].map(Err);
        Inverter {
            device,
            options,
            models: Models::default(),
            ratings_due: Duration::ZERO,
            controls_read: Duration::ZERO,
            have_controls_a_scale: false,
            is_pressed: false,
            available_refused_since: None,
            standing: Default::default(),
            limit,
            reactive,
            phases: KnownPhases::default(),
        }
    }

    fn control(&self, output: &str) -> Option<&Control> {
        match output {
            LIMIT => self.limit.as_ref().ok(),
            REACTIVE => self.reactive.as_ref().ok(),
            _ => None,
        }
    }

    /// The control, if the last poll could read it.
    fn read_back(&self, output: &str) -> Option<&Control> {
        self.control(output).filter(|control| control.unread_since().is_none())
    }

    /// Ratings that the device will not give stay as they were.
    async fn read_ratings(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        self.models.read_ratings(turn).await?;
        self.ratings_due = now() + RATINGS_PERIOD;
        Ok(())
    }

    async fn read_controls(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        self.controls_read = now();
        match if_given(self.models.read_controls(turn).await)? {
            Some(block) if !(self.have_controls_a_scale && block.as_ref().is_some_and(|it| is_blank(&it.words))) => {
                self.take_controls(block);
            }
            _ => [&mut self.limit, &mut self.reactive].into_iter().flatten().for_each(|it| it.note_unread(now())),
        }
        Ok(())
    }

    fn take_controls(&mut self, block: Option<Block>) {
        self.have_controls_a_scale = block.as_ref().is_some_and(layout::has_a_scale_factor);
        let limit = layout::limit(block.as_ref(), self.models.max_kw);
        let reactive = layout::reactive(block.as_ref(), self.models.max_kw, self.models.max_kvar);
        for (control, layout) in [(&mut self.limit, limit), (&mut self.reactive, reactive)] {
            let last = std::mem::replace(control, Err("")).ok();
            *control = layout.map(|(layout, block)| Control::new(layout, block.clone(), self.options.timer, last));
        }
    }

    /// Reads what a write needs, as far as there is room. Returns true if that has included the controls.
    async fn check(&mut self, turn: &mut Turn<'_>) -> Result<bool> {
        let are_ratings_due = now() >= self.ratings_due || self.models.max_kw.is_none() && turn.room() > 1;
        if are_ratings_due && turn.room() > 0 {
            self.read_ratings(turn).await?;
        }
        let has_room = turn.room() > 0;
        if has_room {
            self.read_controls(turn).await?;
        }
        Ok(has_room)
    }

    async fn measure(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, is_watching: bool) -> Result<Poll> {
        // The gap keeps a device that is on the border from gaining and losing the column by turns.
        self.is_pressed = !turn.can_afford(if self.is_pressed { 3 } else { 2 });
        turn.begin_measurement();
        let asked = turn.measurement_began();
        let frame = self.models.measure(turn).await?;
        if let Some(why) = frame.why_void() {
            // Nor is it a sign of life, so the next frame is compared with the last that was.
            turn.end_measurement();
            return Ok(Poll { withheld: Some(why), ..Poll::default() });
        }
        let signs = frame.signs_of_life().to_vec();
        if is_watching && signs == self.standing.0 {
            turn.end_measurement();
            return Ok(Poll { signs_of_life: Some(Signs::of_one_read(signs, true)), ..Poll::default() });
        }
        // What is read before the signs of life may be from before a frozen device came back. Some have it only by day.
        let available_kw =
            if self.is_pressed { Some(None) } else { if_given(self.models.read_available_kw(turn).await)? };
        turn.end_measurement();
        if signs != self.standing.0 {
            let (last, since) = std::mem::replace(&mut self.standing, (signs.clone(), asked));
            if !last.is_empty() && asked >= since + THAW {
                self.read_controls(turn).await?;
            }
        }

        self.available_refused_since = self.available_refused_since.or(Some(asked)).filter(|_| available_kw.is_none());
        let refused_since = [self.control(LIMIT).and_then(Control::unread_since), self.available_refused_since];
        let is_stumbling = refused_since.into_iter().flatten().any(|since| asked < since + STUMBLE);
        // A change that gives no `power` now is kept for the next poll.
        let mut poll = Poll { signs_of_life: Some(Signs::of_one_read(signs, is_stumbling)), ..Poll::default() };
        let kw = self.believable_kw(&frame)?;
        if let (Ok(limit), Some(kw)) = (&mut self.limit, kw) {
            limit.note_power(kw);
        }
        if let Some(kw) = kw.filter(|_| !is_stumbling) {
            let write = ledger.newest(&(self.device.clone(), LIMIT.into()));
            let limit_kw = self.read_back(LIMIT).and_then(|limit| limit.in_force(write));
            let columns = [("kw", Some(kw)), ("limit_kw", limit_kw), ("available_kw", available_kw.flatten())];
            poll.samples.push(sample(&self.device, "power", &columns, asked));
        }
        poll.withheld = (self.is_pressed && self.models.has_available_kw()).then_some(NO_TIME);
        match self.options.nominal_v.map(|nominal_v| frame.voltage(nominal_v, &mut self.phases)) {
            Some(Ok(voltage)) => {
                let [pu, lowest_pu] = [voltage.highest, voltage.lowest].map(|pu| Some(Number::from_f64(pu)));
                let devices = [&self.device].into_iter().chain(&self.options.voltage_for);
                poll.samples
                    .extend(devices.map(|it| sample(it, "voltage", &[("pu", pu), ("lowest_pu", lowest_pu)], asked)));
            }
            Some(Err(why)) => poll.withheld = Some(why),
            None => {}
        }
        Ok(poll)
    }

    fn believable_kw(&self, frame: &Frame) -> Result<Option<Number>> {
        let kw = frame.kw()?;
        if let Some((kw, max_kw)) = kw.zip(self.models.max_kw) {
            ensure!(kw.abs().to_f64() <= 2.0 * max_kw.to_f64(), "it claims over twice its maximum of {max_kw} kW");
        }
        Ok(kw)
    }
}

/// It has the columns that are known.
fn sample(device: &DeviceName, input: &str, columns: &[(&str, Option<Number>)], taken: Duration) -> Sample {
    let known = columns.iter().filter_map(|&(name, value)| Some((name.into(), value?)));
    let (columns, values): (Vec<_>, _) = known.unzip();
    Sample { device: device.clone(), input: input.into(), columns: columns.into(), values, taken, arrived: now() }
}

impl Equipment for Inverter {
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        let models = Models::discover(turn).await?;
        if !models.is_laid_out_as(&self.models) {
            *self = Inverter { models, ..Inverter::new(self.device.clone(), self.options.clone()) };
        }
        self.have_controls_a_scale = false;
        self.read_ratings(turn).await?;
        self.read_controls(turn).await
    }

    async fn recognise(&mut self, turn: &mut Turn<'_>) -> Result<bool> {
        let Some(block) = self.models.find_controls_again(turn).await? else { return Ok(false) };
        self.take_controls(Some(block));
        Ok(true)
    }

    /// The controls come first, so that they are known even if the measurements fail.
    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, is_watching: bool) -> Result<Poll> {
        let checked =
            if is_watching && self.unchecked_for() < READ_BACK_PERIOD { Ok(false) } else { self.check(turn).await };
        let poll = match checked {
            Ok(has_read_back) => self.measure(turn, ledger, is_watching).await.map(|it| Poll { has_read_back, ..it }),
            Err(error) => Err(error),
        };
        // The device may be restarting, with other settings.
        poll.inspect_err(|_| self.ratings_due = Duration::ZERO)
    }

    fn unchecked_for(&self) -> Duration {
        now() - self.controls_read
    }

    fn lacks(&self, output: &str) -> Option<String> {
        let reason = match output {
            LIMIT => self.limit.as_ref().err()?,
            REACTIVE => self.reactive.as_ref().err()?,
            _ => "a SunSpec inverter has only the outputs `limit` and `reactive`",
        };
        Some(reason.into())
    }

    fn shows(&self, output: &str, value: Number) -> Option<bool> {
        Some(self.read_back(output)?.shows_value(value))
    }

    fn shows_last_step(&self, output: &str) -> bool {
        self.read_back(output).is_some_and(Control::shows_last_step)
    }

    fn is_near(&self, output: &str, value: Number) -> bool {
        let is_near = |(control, max_kw): (&Control, Number)| {
            (control.value().to_f64() - value.to_f64()).abs() < ROUNDING * max_kw.to_f64()
        };
        self.read_back(output).zip(self.models.max_kw).is_some_and(is_near)
    }

    fn is_below(&self, output: &str, value: Number) -> bool {
        self.read_back(output).is_some_and(|control| control.stays_below(value))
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
        [&self.limit, &self.reactive].into_iter().flatten().filter_map(Control::timer_ends).min()
    }

    async fn write(&mut self, turn: &mut Turn<'_>, write: &Write) -> Result<bool> {
        let control = if &*write.output == LIMIT { &mut self.limit } else { &mut self.reactive };
        let (Ok(control), now) = (control, now()) else { return Ok(false) };
        let Some(request) = control.next_request(write, turn.time_for_a_write(), now) else { return Ok(false) };
        match turn.write_registers(request.address, &request.words).await {
            Ok(()) => control.acknowledged(request, now),
            Err(error) if control.failed(&request, &error, now) => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

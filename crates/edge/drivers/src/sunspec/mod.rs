//! SunSpec inverters and their measurements, in the IEEE 1547 models (701, 702, 704) or the older ones (101 to 123).

mod control;
mod layout;
mod models;
mod timer;

use std::time::Duration;

use anyhow::{Result, ensure};
use control::Control;
use models::Models;
use poletop_number::Number;
use poletop_plan::DeviceName;
pub use timer::Timer;

use crate::ledger::Ledger;
use crate::modbus::{Equipment, Poll, ROUNDING, Signs, Turn, if_given};
use crate::{Sample, Write, now};

const LIMIT: &str = "limit";
const REACTIVE: &str = "reactive";
pub const OUTPUTS: [&str; 2] = [LIMIT, REACTIVE];
/// No grid runs at this. The nominal voltage is wrong, or the device is.
const HIGHEST_PU: f64 = 1.5;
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
    available_refused_since: Option<Duration>,
    /// The last measurements, and since when it has given them.
    standing: (Vec<u16>, Duration),
    /// Each control, or why the device has none.
    limit: Result<Control, &'static str>,
    reactive: Result<Control, &'static str>,
    /// Whether the log has been told of a voltage that cannot be right, since the device was reached.
    has_doubted_voltage: bool,
}

impl Inverter {
    pub fn new(device: DeviceName, options: Options) -> Inverter {
        let [limit, reactive] = ["it has not been read yet"; 2].map(Err);
        let (models, ratings_due, available_refused_since, standing, has_doubted_voltage) = Default::default();
        Inverter {
            device,
            options,
            models,
            ratings_due,
            available_refused_since,
            standing,
            limit,
            reactive,
            has_doubted_voltage,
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

    /// Reads all that a write needs. Ratings that the device will not give stay as they were.
    async fn read_controls(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        if now() >= self.ratings_due || self.models.max_kw.is_none() {
            self.models.read_ratings(turn).await?;
            self.ratings_due = now() + RATINGS_PERIOD;
        }
        let Some(block) = if_given(self.models.read_controls(turn).await)? else {
            [&mut self.limit, &mut self.reactive].into_iter().flatten().for_each(|it| it.note_unread(now()));
            return Ok(());
        };
        let limit = layout::limit(block.as_ref(), self.models.max_kw);
        let reactive = layout::reactive(block.as_ref(), self.models.max_kw, self.models.max_kvar);
        for (control, layout) in [(&mut self.limit, limit), (&mut self.reactive, reactive)] {
            let last = std::mem::replace(control, Err("")).ok();
            *control = layout.map(|(layout, block)| Control::new(layout, block.clone(), self.options.timer, last));
        }
        Ok(())
    }

    async fn measure(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, asked: Duration) -> Result<Poll> {
        let measured = self.models.measure(turn).await?;
        if measured.registers != self.standing.0 {
            let (last, since) = std::mem::replace(&mut self.standing, (measured.registers.clone(), asked));
            if !last.is_empty() && asked >= since + THAW {
                self.read_controls(turn).await?;
            }
        }
        if let Some((kw, max_kw)) = measured.kw.zip(self.models.max_kw) {
            ensure!(kw.abs().to_f64() <= 2.0 * max_kw.to_f64(), "it claims over twice its maximum of {max_kw} kW");
        }
        if let (Ok(limit), Some(kw)) = (&mut self.limit, measured.kw) {
            limit.note_power(kw);
        }
        let sample = |device: &DeviceName, input: &str, columns: &[(&str, Option<Number>)]| {
            let known = columns.iter().filter_map(|&(name, value)| Some((name.into(), value?)));
            let (columns, values): (Vec<_>, _) = known.unzip();
            Sample { device: device.clone(), input: input.into(), columns: columns.into(), values, taken: asked }
        };

        let mut samples = Vec::new();
        self.available_refused_since =
            self.available_refused_since.or(Some(asked)).filter(|_| measured.available_kw.is_none());
        let refused_since = [self.control(LIMIT).and_then(Control::unread_since), self.available_refused_since];
        let is_stumbling = refused_since.into_iter().flatten().any(|since| asked < since + STUMBLE);
        if measured.kw.is_some() && !is_stumbling {
            let write = ledger.newest(&(self.device.clone(), LIMIT.into()));
            let limit_kw = self.read_back(LIMIT).and_then(|limit| limit.in_force(write));
            let columns =
                [("kw", measured.kw), ("limit_kw", limit_kw), ("available_kw", measured.available_kw.flatten())];
            samples.push(sample(&self.device, "power", &columns));
        }
        let pu = measured.volts.zip(self.options.nominal_v).map(|(volts, nominal)| volts.to_f64() / nominal);
        if let Some(pu) = pu.filter(|&pu| pu < HIGHEST_PU) {
            let devices = [&self.device].into_iter().chain(&self.options.voltage_for);
            samples.extend(devices.map(|device| sample(device, "voltage", &[("pu", Some(Number::from_f64(pu)))])));
        } else if let Some(pu) = pu
            && !std::mem::replace(&mut self.has_doubted_voltage, true)
        {
            tracing::warn!(device = %self.device, "a voltage of {pu:.2} pu is not believed: is `nominal_v` right?");
        }
        // A change that gives no `power` now is kept for the next poll.
        Ok(Poll { samples, signs_of_life: Some(Signs::of_one_read(measured.registers, is_stumbling)), fault: None })
    }
}

impl Equipment for Inverter {
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        let models = Models::discover(turn).await?;
        if !models.is_laid_out_as(&self.models) {
            *self = Inverter { models, ..Inverter::new(self.device.clone(), self.options.clone()) };
        }
        self.ratings_due = Duration::ZERO;
        self.read_controls(turn).await
    }

    /// The controls come first, so that they are known even if the measurements fail.
    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, asked: Duration) -> Result<Poll> {
        let poll = match self.read_controls(turn).await {
            Ok(()) => self.measure(turn, ledger, asked).await,
            Err(error) => Err(error),
        };
        // The device may be restarting, with other settings.
        poll.inspect_err(|_| self.ratings_due = Duration::ZERO)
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
        let Some(request) = control.next_request(write, turn.slowest_answer(), now) else { return Ok(false) };
        match turn.write_registers(request.address, &request.words).await {
            Ok(()) => control.acknowledged(request, now),
            Err(error) if control.failed(&request, &error, now) => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

//! SunSpec inverters and their measurements, in the IEEE 1547 models (701, 702, 704) or the older ones (101 to 123).

mod control;
mod layout;
mod models;

use std::time::Duration;

use anyhow::{Result, ensure};
use control::Control;
use models::Models;
use poletop_number::Number;
use poletop_plan::DeviceName;

use crate::interface::OutputName;
use crate::ledger::Ledger;
use crate::modbus::{Equipment, Poll, Turn};
use crate::{Sample, now};

const LIMIT: &str = "limit";
const REACTIVE: &str = "reactive";
/// No grid runs at this. The nominal voltage is wrong, or the device is.
const HIGHEST_PU: f64 = 1.5;

#[derive(Clone, Debug, PartialEq)]
pub struct Options {
    pub nominal_v: Option<f64>,
    pub voltage_for: Option<DeviceName>,
    pub revert_s: u16,
}

pub struct Inverter {
    device: DeviceName,
    options: Options,
    models: Models,
    /// Each control, or why the device has none.
    limit: Result<Control, &'static str>,
    reactive: Result<Control, &'static str>,
    /// Whether the log has been told of a voltage that cannot be right, since the device was reached.
    has_doubted_voltage: bool,
}

impl Inverter {
    pub fn new(device: DeviceName, options: Options) -> Inverter {
        let [limit, reactive] = ["it has not been read yet"; 2].map(Err);
        Inverter { device, options, models: Models::default(), limit, reactive, has_doubted_voltage: false }
    }

    async fn read_controls(&mut self, turn: &mut Turn<'_>, ledger: &Ledger) -> Result<()> {
        let block = self.models.read_controls(turn).await?;
        let limit = layout::limit(block.as_ref(), self.models.max_kw);
        let reactive = layout::reactive(block.as_ref(), self.models.max_kw, self.models.max_kvar);
        for (name, control, layout) in [(LIMIT, &mut self.limit, limit), (REACTIVE, &mut self.reactive, reactive)] {
            let last = std::mem::replace(control, Err("")).ok();
            *control = layout.map(|(layout, block)| Control::new(layout, block.clone(), self.options.revert_s, last));
            let name = (self.device.clone(), name.into());
            if let (Ok(control), Some(write)) = (control, ledger.newest(&name))
                && let Some(status) = control.judge(&write, now())
            {
                ledger.set_status(&name, status);
            }
        }
        Ok(())
    }
}

impl Equipment for Inverter {
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        // The device may have restarted, or have been replaced, so nothing that was known about it is kept.
        *self = Inverter::new(self.device.clone(), self.options.clone());
        self.models = Models::discover(turn).await?;
        Ok(())
    }

    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, asked: Duration) -> Result<Poll> {
        let measured = self.models.measure(turn).await?;
        if let Some((kw, max_kw)) = measured.kw.zip(self.models.max_kw) {
            ensure!(kw.abs().to_f64() <= 2.0 * max_kw.to_f64(), "it claims over twice its maximum of {max_kw} kW");
        }
        self.read_controls(turn, ledger).await?;
        let sample = |device: &DeviceName, input: &str, columns: &[(&str, Option<Number>)]| {
            let known = columns.iter().filter_map(|&(name, value)| Some((name.into(), value?)));
            let (columns, values): (Vec<_>, _) = known.unzip();
            Sample { device: device.clone(), input: input.into(), columns: columns.into(), values, taken: asked }
        };

        let mut samples = Vec::new();
        if measured.kw.is_some() {
            let write = ledger.newest(&(self.device.clone(), LIMIT.into()));
            let limit_kw = self.limit.as_ref().ok().and_then(|limit| limit.in_force(write).or(self.models.max_kw));
            let columns = [("kw", measured.kw), ("limit_kw", limit_kw), ("available_kw", measured.available_kw)];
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
        Ok(Poll { samples, signs_of_life: Some(measured.registers) })
    }

    fn lacks(&self, output: &str) -> Option<String> {
        let reason = match output {
            LIMIT => self.limit.as_ref().err()?,
            REACTIVE => self.reactive.as_ref().err()?,
            _ => "a SunSpec inverter has only the outputs `limit` and `reactive`",
        };
        Some(reason.into())
    }

    async fn write(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, output: &OutputName) -> Result<bool> {
        let control = if &*output.1 == LIMIT { &mut self.limit } else { &mut self.reactive };
        let (Ok(control), Some(write), now) = (control, ledger.newest(output), now()) else { return Ok(false) };
        let Some(request) = control.next_request(&write, now) else { return Ok(false) };
        let outcome = turn.write_registers(request.address, &request.words).await;
        match &outcome {
            Ok(()) => control.acknowledged(request, now),
            Err(error) => control.failed(error),
        }
        outcome.map(|()| true)
    }
}

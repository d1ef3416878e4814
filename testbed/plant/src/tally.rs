//! Adds up, step by step from second 0, how well one feeder was controlled.

use std::time::Duration;

use poletop_record::{Customer, Moment, Peak, Quality, Totals};

use crate::feeder::{STEP, STEP_HOURS};
use crate::inverter::Inverter;

/// The true state of a feeder after one step.
pub struct Sample {
    pub highest_bus: usize,
    pub highest_pu: f64,
    pub buses_over_limit: usize,
    pub output_kw: f64,
    pub output_kvar: f64,
    /// The share of its rating that an inverter would produce if nothing held it back.
    pub sun: f64,
}

#[derive(Default)]
pub struct Tally {
    rated_kw: f64,
    steps: u64,
    over_limit_bus_s: f64,
    energy_kwh: f64,
    /// The energy that each kW of rating could have produced.
    sun_hours: f64,
    /// The voltage, the bus and the step.
    peak: Option<(f64, usize, u64)>,
    steps_in_a_moment: u64,
    course: Vec<Moment>,
    /// Of the moment under way: the highest voltage, and the sums of kW, available kW and kvar.
    open: (f64, [f64; 3]),
}

impl Tally {
    pub fn new(inverters: &[Inverter], length: Duration) -> Tally {
        let rated_kw = inverters.iter().map(|inverter| inverter.rated_kw.to_f64()).sum();
        let steps_in_a_moment = Quality::moment_for(length).div_duration_f64(STEP).round() as u64;
        Tally { rated_kw, steps_in_a_moment, ..Tally::default() }
    }

    pub fn add(&mut self, sample: Sample) {
        self.over_limit_bus_s += sample.buses_over_limit as f64 * STEP.as_secs_f64();
        self.energy_kwh += sample.output_kw * STEP.as_secs_f64() / 3600.0;
        self.sun_hours += sample.sun * STEP_HOURS;
        if self.peak.is_none_or(|(pu, ..)| sample.highest_pu > pu) {
            self.peak = Some((sample.highest_pu, sample.highest_bus, self.steps));
        }
        self.steps += 1;

        let (highest_pu, sums) = &mut self.open;
        *highest_pu = highest_pu.max(sample.highest_pu);
        let powers = [sample.output_kw, sample.sun * self.rated_kw, sample.output_kvar];
        sums.iter_mut().zip(powers).for_each(|(sum, power)| *sum += power);
        // A plant that runs past its scenario's end must not grow for ever.
        if self.steps.is_multiple_of(self.steps_in_a_moment) && self.course.len() < Quality::MOST_MOMENTS {
            let (highest_pu, sums) = std::mem::take(&mut self.open);
            let means = sums.map(|sum| (1000.0 * sum / self.steps_in_a_moment as f64).round() as i64);
            self.course.push(Moment { highest_pu, output_w: means[0], available_w: means[1], output_var: means[2] });
        }
    }

    pub fn totals(&self, inverters: &[Inverter], bus_name: impl Fn(usize) -> String) -> Totals {
        let customers = inverters.iter().filter_map(|inverter| {
            Customer::new(&inverter.name, self.sun_hours * inverter.rated_kw.to_f64(), inverter.produced_kwh)
        });
        let peak = |(pu, bus, step)| Peak { pu, bus: bus_name(bus), at_s: step as f64 * STEP.as_secs_f64() };
        let quality = Quality {
            available_kwh: self.sun_hours * self.rated_kw,
            peak: self.peak.map(peak),
            worst_customer: customers.reduce(Customer::worse),
            moment_s: self.steps_in_a_moment as f64 * STEP.as_secs_f64(),
            course: self.course.clone(),
        };
        let energies = |it: &Inverter| [it.produced_kwh, self.sun_hours * it.rated_kw.to_f64() - it.produced_kwh];
        let by_inverter = inverters.iter().map(|inverter| (inverter.name.to_string(), energies(inverter))).collect();
        let Tally { over_limit_bus_s, energy_kwh, .. } = *self;
        Totals { over_limit_bus_s, energy_kwh, quality, by_inverter, ..Totals::default() }
    }
}

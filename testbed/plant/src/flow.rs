//! Balanced AC power flow on a radial feeder, by backward and forward sweeps, in per unit on a base of 1 kVA.

use num_complex::Complex64;

const TOLERANCE_PU: f64 = 1e-7;
const MAX_SWEEPS: usize = 40;
/// Below this voltage, loads and inverters act as fixed impedances: no real one draws its power from a dead line.
const COLLAPSE_PU: f64 = 0.5;
/// Only a feeder with no solution gets here.
const MAX_PU: f64 = 3.0;

/// The root is bus 0, and each other bus comes after its parent.
pub struct Flow {
    buses: Vec<Bus>,
    has_open_switch: bool,
}

struct Bus {
    parent: usize,
    impedance: Complex64,
    /// Of an ideal transformer between the line and this bus. It is 1 without a regulator, and 0 behind an open switch.
    ratio: f64,
    voltage: Complex64,
    current: Complex64,
}

impl Flow {
    /// For each bus, its parent and the ohms of the line between them.
    pub fn new(base_kv: f64, lines: impl Iterator<Item = (usize, Complex64)>) -> Flow {
        let base_ohm = 1000.0 * base_kv * base_kv;
        let (voltage, current) = (Complex64::ONE, Complex64::ZERO);
        let bus = |(parent, ohms): (usize, Complex64)| Bus {
            parent,
            impedance: ohms / base_ohm,
            ratio: 1.0,
            voltage,
            current,
        };
        Flow { buses: lines.map(bus).collect(), has_open_switch: false }
    }

    /// Each bus that has a regulator or a switch, with its ratio. Several at one bus multiply.
    pub fn set_ratios(&mut self, ratios: impl Iterator<Item = (usize, f64)> + Clone) {
        ratios.clone().for_each(|(bus, _)| self.buses[bus].ratio = 1.0);
        self.has_open_switch = ratios.clone().any(|(_, ratio)| ratio == 0.0);
        ratios.for_each(|(bus, ratio)| self.buses[bus].ratio *= ratio);
    }

    /// Whether an open switch kept the source from this bus, in the last solution.
    pub fn is_dead(&self, bus: usize) -> bool {
        self.has_open_switch && self.buses[bus].voltage == Complex64::ZERO
    }

    /// `drawn` is the kW and kvar that each bus takes. It starts from the last solution, so a small change is cheap.
    pub fn solve(&mut self, source_pu: f64, drawn: &[Complex64]) {
        self.buses[0].voltage = (source_pu * self.buses[0].ratio).into();
        for _ in 0..MAX_SWEEPS {
            self.sum_currents(drawn);
            if self.drop_voltages() < TOLERANCE_PU {
                break;
            }
        }
    }

    pub fn voltage_pu(&self, bus: usize) -> f64 {
        self.buses[bus].voltage.norm_sqr().sqrt()
    }

    fn sum_currents(&mut self, drawn: &[Complex64]) {
        for (bus, power) in self.buses.iter_mut().zip(drawn) {
            bus.current = power.conj() * bus.voltage / bus.voltage.norm_sqr().max(COLLAPSE_PU * COLLAPSE_PU);
        }
        for index in (1..self.buses.len()).rev() {
            let Bus { parent, current, ratio, .. } = self.buses[index];
            self.buses[parent].current += current * ratio;
        }
    }

    /// Returns the largest change.
    fn drop_voltages(&mut self) -> f64 {
        let mut change: f64 = 0.0;
        for index in 1..self.buses.len() {
            let upstream = self.buses[self.buses[index].parent].voltage;
            let is_fed = !self.is_dead(self.buses[index].parent);
            let bus = &mut self.buses[index];
            let voltage = (upstream - bus.impedance * bus.current * bus.ratio) * bus.ratio;
            let voltage = if voltage.norm_sqr() < MAX_PU * MAX_PU { voltage } else { MAX_PU.into() };
            let voltage = if is_fed { voltage } else { Complex64::ZERO };
            change = change.max((voltage - bus.voltage).l1_norm());
            bus.voltage = voltage;
        }
        change
    }
}

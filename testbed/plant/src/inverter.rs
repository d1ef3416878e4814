//! A solar inverter: what it aims to produce, given the sun, its setpoints, its kVA limit and its own curves.

use std::sync::Arc;

use num_complex::Complex64;
use poletop_language::Number;
use poletop_scenario::{Curves, Devices};

use crate::feeder::share_of_a_step;
use crate::wiring::WiredInverter;

/// IEEE 1547 gives a response time as the time to go nine tenths of the way, which is ln 10 time constants.
const VOLT_VAR_S: f64 = 5.0 / std::f64::consts::LN_10;
const VOLT_WATT_S: f64 = 10.0 / std::f64::consts::LN_10;

pub struct Inverter {
    pub name: Arc<str>,
    pub bus: usize,
    pub rated_kw: Number,
    /// As last commanded, which is what it reads back.
    pub limit_kw: Number,
    /// The limit and the reactive power that it is acting on. A command gets here after the scenario's `delay_s`.
    pub setpoints: Complex64,
    /// kW and kvar. Positive kvar is injected, and raises the voltage.
    pub output: Complex64,
    /// Since second 0.
    pub produced_kwh: f64,
    /// What its own curves allow in kW and ask for in kvar, as shares of its rating.
    by_curves: Complex64,
}

/// How all the inverters of a scenario behave. Each `f64` is the share of the way to a target that one step covers.
pub struct Behaviour {
    pub response: f64,
    kva_per_kw: Option<f64>,
    /// For volt-watt and for volt-var, if they are on.
    curves: Option<(f64, f64)>,
}

impl Behaviour {
    pub fn of(devices: &Devices) -> Behaviour {
        let curves = (share_of_a_step(VOLT_WATT_S), share_of_a_step(VOLT_VAR_S));
        Behaviour {
            response: share_of_a_step(devices.response_s),
            kva_per_kw: devices.kva_per_kw,
            curves: (devices.curves == Curves::Ieee1547).then_some(curves),
        }
    }
}

impl Inverter {
    /// At rest under this sun.
    pub fn new(wired: &WiredInverter, sun: f64, behaviour: &Behaviour) -> Inverter {
        let mut inverter = Inverter {
            name: wired.name.clone(),
            bus: wired.bus,
            rated_kw: wired.rated_kw,
            limit_kw: wired.rated_kw,
            setpoints: wired.rated_kw.to_f64().into(),
            output: Complex64::ZERO,
            produced_kwh: 0.0,
            by_curves: Complex64::ONE,
        };
        inverter.output = inverter.target(sun, false, behaviour);
        inverter
    }

    /// Moves on by one step. Before second 0 it `obeys` neither its setpoints nor its curves.
    pub fn step(&mut self, sun: f64, obeys: bool, behaviour: &Behaviour, voltage_pu: impl FnOnce() -> f64) {
        if let Some((watt_response, var_response)) = behaviour.curves.filter(|_| obeys) {
            let pu = voltage_pu();
            self.by_curves.re = follow(self.by_curves.re.into(), volt_watt(pu).into(), watt_response).re;
            self.by_curves.im = follow(self.by_curves.im.into(), volt_var(pu).into(), var_response).re;
        }
        self.output = follow(self.output, self.target(sun, obeys, behaviour), behaviour.response);
    }

    fn target(&self, sun: f64, obeys: bool, behaviour: &Behaviour) -> Complex64 {
        let rated_kw = self.rated_kw.to_f64();
        let setpoints = if obeys { self.setpoints } else { rated_kw.into() };
        let kw = (sun.min(self.by_curves.re) * rated_kw).min(setpoints.re).max(0.0);
        // A fail-safe of 0 kvar hands the inverter back to its own curve.
        let kvar = if setpoints.im == 0.0 { self.by_curves.im * rated_kw } else { setpoints.im };
        let Some(kva_per_kw) = behaviour.kva_per_kw else { return Complex64::new(kw, kvar.clamp(-rated_kw, rated_kw)) };
        // Vars come first, and watts get what is left of the rating.
        let kva = kva_per_kw * rated_kw;
        let kvar = kvar.clamp(-kva, kva);
        Complex64::new(kw.min((kva * kva - kvar * kvar).sqrt()), kvar)
    }
}

/// One step of a first-order lag.
pub fn follow(from: Complex64, target: Complex64, response: f64) -> Complex64 {
    let gap = target - from;
    // The last sliver is closed at once, or a decay toward zero would reach the slow subnormal floats.
    from + if gap.l1_norm() < 1e-9 { gap } else { gap * response }
}

/// IEEE 1547-2018's default: all of the rating up to 1.06, falling to none at 1.10.
fn volt_watt(pu: f64) -> f64 {
    ((1.10 - pu) / 0.04).clamp(0.0, 1.0)
}

/// Its default for category B: nothing from 0.98 to 1.02, and 44% of the rating at 0.92 and at 1.08.
fn volt_var(pu: f64) -> f64 {
    0.44 * (((0.98 - pu) / 0.06).clamp(0.0, 1.0) - ((pu - 1.02) / 0.06).clamp(0.0, 1.0))
}

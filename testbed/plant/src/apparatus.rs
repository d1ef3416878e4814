//! Batteries, capacitors, regulators, switches, site meters and car chargers: how each is read from the grid, and how it moves.
//!
//! A grid may use these tables' names for devices that are only played back. So a table is wired into the physics
//! only if it has every column that the physics needs, such as a battery's `kwh`.

use std::sync::Arc;
use std::time::Duration;

use num_complex::Complex64;
use poletop_language::{Diagnostic, Grid};
use poletop_plan::vocabulary::{DeviceKind, INVERTER};

use crate::feeder::STEP;
use crate::inverter::follow;
use crate::kinds::Kinds;
use crate::wiring::{Places, Row, Wiring, rows};

/// The usual regulator has 16 steps each way, of 5/8% each.
const MOST_TAPS: f64 = 16.0;
const PU_FOR_A_TAP: f64 = 0.00625;
const TIME_FOR_A_TAP: Duration = Duration::from_secs(1);
/// The share of the energy that survives going into a battery, and again coming out.
const BATTERY_EFFICIENCY: f64 = 0.95;

type Read = fn(&Row, &Places, &[Wiring]) -> Result<Kind, Diagnostic>;

/// Each kind, with the columns that its table needs. The second is the bus that it stands at.
const TABLES: [(&str, &[&str], Read); 6] = [
    ("battery", &["id", "bus", "rated_kw", "kwh"], battery),
    ("capacitor", &["id", "bus", "kvar"], capacitor),
    ("regulator", &["id", "bus"], regulator),
    ("switch", &["id", "near", "far", "closed"], switch),
    ("meter", &["id", "bus"], |_, _, _| Ok(Kind::Meter)),
    ("charger", &["id", "bus", "rated_kw"], charger),
];

#[derive(Clone)]
pub struct Apparatus {
    pub table: Arc<str>,
    /// Its inputs and outputs.
    pub names: &'static DeviceKind,
    pub name: Arc<str>,
    /// Where it measures the voltage.
    pub bus: usize,
    pub kind: Kind,
    /// Its latest setpoint, if it has had one.
    order: Option<f64>,
}

#[derive(Clone)]
pub enum Kind {
    /// Positive `kw` is discharge. `soc`, the state of charge, runs from 0 to 1.
    Battery { rated_kw: f64, kwh: f64, soc: f64, kw: f64 },
    /// It gives `kvar` at 1 per unit.
    Capacitor { kvar: f64, closed: bool },
    /// It is at the end of the line that leads to its bus, or at the source if that bus is the feeder's root.
    Regulator { tap: f64, moving_for: Duration },
    /// `feeds` is the bus at the end of the line that it opens. A tie is on no line, and stays open.
    Switch { feeds: Option<usize>, closed: bool },
    /// It measures what its bus exports: all that its equipment gives, less the load.
    Meter,
    /// A car that is never full. `kw` is what it draws.
    Charger { rated_kw: f64, kw: f64 },
}

pub fn columns_needed(kind: &str) -> &'static [&'static str] {
    match kind {
        INVERTER => &["id", "bus", "rated_kw"],
        _ => TABLES.iter().find(|(name, ..)| *name == kind).map_or(&[], |(_, columns, _)| columns),
    }
}

/// Adds each wired table's rows to the feeders that they stand on.
pub fn install(grids: &[&Grid], kinds: &Kinds, places: &Places, wirings: &mut [Wiring]) -> Result<(), Diagnostic> {
    for (name, columns, read) in TABLES {
        let names = DeviceKind::named(name).expect("the plant has only the kinds that the tools know");
        for table in kinds.tables(name) {
            let grids: Vec<&Grid> = grids.iter().copied().filter(|grid| kinds.is_wired(table, grid)).collect();
            for row in rows(&grids, table, columns)?.values() {
                let ((feeder, bus), kind) = (place(row, 1, places)?, read(row, places, wirings)?);
                let (table, name) = (table.clone(), row.text(0).into());
                wirings[feeder].apparatus.push(Apparatus { table, names, name, bus, kind, order: None });
            }
        }
    }
    Ok(())
}

fn place(row: &Row, column: usize, places: &Places) -> Result<(usize, usize), Diagnostic> {
    places.get(row.text(column)).copied().ok_or_else(|| row.refuse(column, "there is no such bus"))
}

fn battery(row: &Row, _: &Places, _: &[Wiring]) -> Result<Kind, Diagnostic> {
    let (rated_kw, kwh) = (row.within("rated_kw", 0.0..=1e9, 0.0)?, row.within("kwh", 1e-6..=1e9, 0.0)?);
    Ok(Kind::Battery { rated_kw, kwh, soc: row.within("soc", 0.0..=1.0, 0.5)?, kw: 0.0 })
}

fn charger(row: &Row, _: &Places, _: &[Wiring]) -> Result<Kind, Diagnostic> {
    let rated_kw = row.within("rated_kw", 0.0..=1e9, 0.0)?;
    Ok(Kind::Charger { rated_kw, kw: rated_kw })
}

fn capacitor(row: &Row, _: &Places, _: &[Wiring]) -> Result<Kind, Diagnostic> {
    Ok(Kind::Capacitor { kvar: row.within("kvar", 0.0..=1e9, 0.0)?, closed: starts_closed(row)? })
}

fn regulator(row: &Row, _: &Places, _: &[Wiring]) -> Result<Kind, Diagnostic> {
    Ok(Kind::Regulator { tap: row.within("tap", -MOST_TAPS..=MOST_TAPS, 0.0)?.round(), moving_for: Duration::ZERO })
}

fn switch(row: &Row, places: &Places, wirings: &[Wiring]) -> Result<Kind, Diagnostic> {
    let ((feeder, near), (far_feeder, far)) = (place(row, 1, places)?, place(row, 2, places)?);
    // Each bus comes after its parent.
    let (upper, lower) = (near.min(far), near.max(far));
    let is_on_a_line = feeder == far_feeder && upper != lower && wirings[feeder].buses[lower].parent == upper;
    let closed = starts_closed(row)?;
    if closed && !is_on_a_line {
        return Err(row.refuse(3, "no line joins these buses, and the plant's feeders are radial, so a tie is open"));
    }
    Ok(Kind::Switch { feeds: is_on_a_line.then_some(lower), closed })
}

fn starts_closed(row: &Row) -> Result<bool, Diagnostic> {
    Ok(row.within("closed", 0.0..=1.0, 0.0)? >= 0.5)
}

impl Apparatus {
    pub fn order(&mut self, value: f64) {
        self.order = Some(value);
    }

    /// Moves on by one step. Before second 0 it `obeys` nothing.
    pub fn step(&mut self, obeys: bool, response: f64, voltage_pu: f64) {
        let unasked = if let Kind::Charger { rated_kw, .. } = self.kind { Some(rated_kw) } else { None };
        let Some(order) = self.order.filter(|_| obeys).or(unasked) else { return };
        match &mut self.kind {
            Kind::Battery { rated_kw, kwh, soc, kw } => {
                let hours = STEP.as_secs_f64() / 3600.0;
                let most_out = *soc * *kwh * BATTERY_EFFICIENCY / hours;
                let most_in = (1.0 - *soc) * *kwh / BATTERY_EFFICIENCY / hours;
                let wanted = follow((*kw).into(), order.clamp(-*rated_kw, *rated_kw).into(), response).re;
                *kw = if voltage_pu == 0.0 { 0.0 } else { wanted.clamp(-most_in, most_out) };
                let drained_kw = if *kw > 0.0 { *kw / BATTERY_EFFICIENCY } else { *kw * BATTERY_EFFICIENCY };
                *soc = (*soc - drained_kw * hours / *kwh).clamp(0.0, 1.0);
            }
            Kind::Capacitor { closed, .. } => *closed = order >= 0.5,
            Kind::Regulator { tap, moving_for } => {
                let gap = order.round().clamp(-MOST_TAPS, MOST_TAPS) - *tap;
                *moving_for = if gap == 0.0 { Duration::ZERO } else { *moving_for + STEP };
                if *moving_for >= TIME_FOR_A_TAP {
                    (*tap, *moving_for) = (*tap + gap.signum(), Duration::ZERO);
                }
            }
            Kind::Switch { feeds, closed } => *closed = feeds.is_some() && order >= 0.5,
            Kind::Charger { rated_kw, kw } => {
                let wanted = follow((*kw).into(), order.clamp(0.0, *rated_kw).into(), response).re;
                *kw = if voltage_pu == 0.0 { 0.0 } else { wanted };
            }
            Kind::Meter => {}
        }
    }

    /// The kW and kvar that it gives to its bus.
    pub fn injection(&self, voltage_pu: f64) -> Complex64 {
        match self.kind {
            Kind::Battery { kw, .. } => kw.into(),
            Kind::Charger { kw, .. } => (-kw).into(),
            Kind::Capacitor { kvar, closed: true } => Complex64::new(0.0, kvar * voltage_pu * voltage_pu),
            _ => Complex64::ZERO,
        }
    }

    /// The bus whose voltage it multiplies, and by how much. An open switch is a ratio of 0.
    pub fn ratio(&self) -> Option<(usize, f64)> {
        match self.kind {
            Kind::Regulator { tap, .. } => Some((self.bus, 1.0 + tap * PU_FOR_A_TAP)),
            Kind::Switch { feeds, closed } => Some((feeds?, closed.into())),
            _ => None,
        }
    }

    /// What it says of itself: a state of charge, a tap, or 1 for closed.
    pub fn position(&self) -> f64 {
        match self.kind {
            Kind::Battery { soc, .. } => soc,
            Kind::Regulator { tap, .. } => tap,
            Kind::Capacitor { closed, .. } | Kind::Switch { closed, .. } => closed.into(),
            Kind::Meter | Kind::Charger { .. } => 0.0,
        }
    }
}

//! What a reading says that it is, by the standard's codes.

use poletop_sep2::{Place, Reading};
use serde::{Deserialize, Serialize};

/// Of units.
pub const VOLTS: u8 = 29;
pub const HERTZ: u8 = 33;
pub const WATTS: u8 = 38;
pub const VARS: u8 = 63;
/// Of qualifiers.
pub const AVERAGE: u8 = 2;
pub const MAXIMUM: u8 = 8;
const UNQUALIFIED_AVERAGE_OR_NORMAL: [u8; 3] = [0, AVERAGE, 12];
/// Of flows. The net flow is forward less reverse.
pub const REVERSE: u8 = 19;
const UNSTATED_FORWARD_OR_NET: [u8; 3] = [0, 1, 4];
/// Of phases.
const ALL_PHASES: [u8; 3] = [0, 224, 225];
const BETWEEN_LINES: [u8; 3] = [132, 66, 40];
/// The bits of a reading's quality by which it is edited, estimated, interpolated, questionable or a forecast.
const NOT_MEASURED: u16 = 0x02 | 0x04 | 0x08 | 0x10 | 0x40;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Meter {
    pub unit: u8,
    pub is_of_the_site: bool,
    /// 0 for all of them together. Only a voltage can be of two.
    pub phase: u8,
    pub is_reverse: bool,
    pub is_a_maximum: bool,
    /// For the flows and voltages of a device's own inverters: the point that has it. Otherwise 0.
    pub point: u128,
}

/// Why no input is made of a reading.
#[derive(Clone, Copy)]
pub struct Unusable {
    pub why: &'static str,
    /// Clients post such readings beside those that count, and nothing is wrong then.
    pub may_be_extra: bool,
}

impl From<&'static str> for Unusable {
    fn from(why: &'static str) -> Unusable {
        Unusable { why, may_be_extra: false }
    }
}

pub fn is_a_unit_of_an_input(unit: u8) -> bool {
    [VOLTS, HERTZ, WATTS, VARS].contains(&unit)
}

impl Meter {
    pub fn of(reading: &Reading) -> Result<Meter, Unusable> {
        let (kind, extra) = (reading.kind, |why| Err(Unusable { why, may_be_extra: true }));
        let (is_a_flow, is_a_maximum) = ([WATTS, VARS].contains(&kind.unit), kind.qualifier == MAXIMUM);
        if !is_a_unit_of_an_input(kind.unit) {
            return extra("its readings are not in volts, hertz, watts or vars");
        }
        if !is_a_maximum && !UNQUALIFIED_AVERAGE_OR_NORMAL.contains(&kind.qualifier) {
            return extra("by their `dataQualifier`, its readings are minima or statistics");
        }
        let place = Place::of(reading.role_flags).ok_or(
            "by their `roleFlags`, some of its readings are of DC, of a car, or of neither the site nor the inverter",
        )?;
        let phase = match kind.single_phase() {
            Some(phase) => phase,
            None if ALL_PHASES.contains(&kind.phase) => 0,
            None if BETWEEN_LINES.contains(&kind.phase) && !is_a_flow => kind.phase,
            None => return Err("some of its readings have a `phase` that is neither one phase nor all".into()),
        };
        let is_reverse = is_a_flow && kind.flow == REVERSE;
        if is_a_flow && !is_reverse && !UNSTATED_FORWARD_OR_NET.contains(&kind.flow) {
            return Err("some of its readings have a `flowDirection` that is not forward, reverse or net".into());
        }
        if reading.quality_flags.unwrap_or(0) & NOT_MEASURED != 0 {
            return Err("by their `qualityFlags`, some of its readings are estimated or questionable".into());
        }
        let point = if place == Place::Device && kind.unit != HERTZ { reading.point } else { 0 };
        Ok(Meter { unit: kind.unit, is_of_the_site: place == Place::Site, phase, is_reverse, is_a_maximum, point })
    }

    /// Whether it is a part of a total, which needs each of its twins.
    pub fn adds_up(self) -> bool {
        !self.is_of_the_site && [WATTS, VARS].contains(&self.unit)
    }

    pub fn is_between_lines(self) -> bool {
        BETWEEN_LINES.contains(&self.phase)
    }

    /// Its bit among the phases, or 0 if it is not of one alone.
    pub fn single_phase(self) -> u8 {
        if self.is_between_lines() { 0 } else { self.phase }
    }

    /// Whether they are phases or parts of one measurement.
    pub fn is_beside(self, other: Meter) -> bool {
        (self.unit, self.is_of_the_site) == (other.unit, other.is_of_the_site)
            && (self.adds_up() || self.point == other.point)
    }

    /// Whether it measures the same of another inverter, or of the same one under another name.
    pub fn is_twin_of(self, other: Meter) -> bool {
        self.point != other.point && self.is_like(other)
    }

    /// Whether it is the register of the other direction.
    pub fn is_opposite(self, other: Meter) -> bool {
        self.is_like(Meter { is_reverse: !other.is_reverse, ..other })
    }

    pub fn is_like(self, other: Meter) -> bool {
        self == Meter { point: self.point, is_a_maximum: self.is_a_maximum, ..other }
    }

    /// The site, or one inverter.
    pub fn place(self) -> (bool, u128) {
        (self.is_of_the_site, self.point)
    }
}

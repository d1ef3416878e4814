//! What one frame of an inverter's measurements says, and whether to believe it. There is no I/O here.
//!
//! All that differs between models is in [`FORMS`].

use std::ops::Range;

use anyhow::Result;
use poletop_number::Number;
use sunspec::models::model101::Model101 as Older;
use sunspec::models::model701::Model701 as Newer;

use super::models::{kilo, scaled};
use crate::grid::{POSSIBLE_PU, is_blank};

/// A terminal that has never shown a sound voltage, and shows less than this, is not wired.
const STRAY_PU: f64 = 0.1;
const BLANK: &str = "its measurements are blank";
const OFF: &str = "it says that it is off";
const ASLEEP: &str = "it says that it is asleep";
const FAULTED: &str = "it says that it has a fault";
const NO_VOLTAGE: &str = "it gives no voltage";
const LOST_PHASE: &str = "it has stopped giving the voltage of one of its phases";
const TOO_LOW: &str = "its voltage is too far below `nominal_v` for any grid, so one of them is wrong";
const TOO_HIGH: &str = "its voltage is too far above `nominal_v` for any grid, so one of them is wrong";

/// Where one model keeps its points, as offsets.
pub struct Form {
    pub model: u16,
    /// How many registers are read, from the model's first.
    pub length: u16,
    /// Those that flicker while it measures.
    signs_of_life: Range<u16>,
    watts: u16,
    watts_factor: u16,
    hertz: Range<u16>,
    to_neutral: Voltages,
    between_lines: Voltages,
    volts_factor: u16,
    phases: Phases,
    /// Each point and value by which it says that it is not measuring. One that is starting, stopping or standing by is: it
    /// watches the grid, and a limit of zero may be all that keeps it idle.
    idle_states: &'static [(u16, u16, &'static str)],
    /// Where 0 means "off": the registers that are all 0 if the device merely does not fill them in.
    may_be_unfilled: Range<u16>,
}

struct Voltages {
    each: [u16; 3],
    mean: Option<u16>,
}

enum Phases {
    Fixed(u16),
    /// This point has one fewer than their number.
    At(u16),
}

const fn older(model: u16, phases: u16) -> Form {
    const STATE: u16 = Older::ST.offset;
    Form {
        model,
        length: STATE + 1,
        signs_of_life: Older::A.offset..Older::WH_SF.offset,
        watts: Older::W.offset,
        watts_factor: Older::W_SF.offset,
        hertz: Older::HZ.offset..Older::HZ_SF.offset,
        to_neutral: Voltages {
            each: [Older::PH_VPH_A.offset, Older::PH_VPH_B.offset, Older::PH_VPH_C.offset],
            mean: None,
        },
        between_lines: Voltages {
            each: [Older::PP_VPH_AB.offset, Older::PP_VPH_BC.offset, Older::PP_VPH_CA.offset],
            mean: None,
        },
        volts_factor: Older::V_SF.offset,
        phases: Phases::Fixed(phases),
        idle_states: &[(STATE, 1, OFF), (STATE, 2, ASLEEP), (STATE, 7, FAULTED)],
        may_be_unfilled: 0..0,
    }
}

/// The first that a device has is used.
pub static FORMS: [Form; 4] = [
    Form {
        model: 701,
        length: Newer::W_SF.offset + 1,
        signs_of_life: Newer::W.offset..Newer::W_SF.offset + 1,
        watts: Newer::W.offset,
        watts_factor: Newer::W_SF.offset,
        hertz: Newer::HZ.offset..Newer::HZ.offset + 2,
        to_neutral: Voltages {
            each: [Newer::VL1.offset, Newer::VL2.offset, Newer::VL3.offset],
            mean: Some(Newer::LNV.offset),
        },
        between_lines: Voltages {
            each: [Newer::VL1L2.offset, Newer::VL2L3.offset, Newer::VL3L1.offset],
            mean: Some(Newer::LLV.offset),
        },
        volts_factor: Newer::V_SF.offset,
        phases: Phases::At(Newer::AC_TYPE.offset),
        idle_states: &[
            (Newer::INV_ST.offset, 1, ASLEEP),
            (Newer::INV_ST.offset, 6, FAULTED),
            (Newer::INV_ST.offset, 0, OFF),
            (Newer::ST.offset, 0, OFF),
        ],
        may_be_unfilled: Newer::AC_TYPE.offset..Newer::CONN_ST.offset + 1,
    },
    older(101, 1),
    older(102, 2),
    older(103, 3),
];

/// The answer to one read.
pub struct Frame {
    pub form: &'static Form,
    pub words: Vec<u16>,
}

/// Of a device's phases, in per unit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Voltage {
    pub highest: f64,
    pub lowest: f64,
}

/// The points that have given a device's voltage. If one falls silent it may have been the highest, so the rest prove nothing.
#[derive(Default)]
pub struct KnownPhases(Vec<u16>);

impl Frame {
    fn span(&self, offsets: &Range<u16>) -> &[u16] {
        &self.words[offsets.start.into()..offsets.end.into()]
    }

    fn word(&self, offset: u16) -> u16 {
        self.words[usize::from(offset)]
    }

    fn signed(&self, offset: u16) -> Option<i16> {
        Some(self.word(offset) as i16).filter(|&value| value != i16::MIN)
    }

    /// Devices fill a phase that they do not have with 0 as often as with "not implemented".
    fn is_live(&self, voltage: u16) -> bool {
        !is_blank(&[self.word(voltage)])
    }

    pub fn signs_of_life(&self) -> &[u16] {
        self.span(&self.form.signs_of_life)
    }

    /// Why nothing in it is a measurement, if so.
    pub fn why_void(&self) -> Option<&'static str> {
        let Form { watts, hertz, to_neutral, between_lines, idle_states, may_be_unfilled, .. } = self.form;
        let has_power = !is_blank(&[self.word(*watts)]) && self.signed(*watts).is_some();
        let has_voltage = [to_neutral, between_lines].iter().any(|points| !self.live(points).is_empty());
        // One that measures only its power has "not implemented" for the rest, and may be making none.
        let is_dead_grid = self.word(to_neutral.each[0]) == 0 && !has_voltage && is_blank(self.span(hertz));
        if is_blank(self.signs_of_life()) || is_dead_grid && !has_power {
            return Some(BLANK);
        }
        let is_unfilled = !may_be_unfilled.is_empty() && is_blank(self.span(may_be_unfilled)) && has_power;
        let state = idle_states.iter().find(|&&(point, value, _)| self.word(point) == value);
        state.filter(|_| !is_unfilled).map(|&(_, _, why)| why)
    }

    pub fn kw(&self) -> Result<Option<Number>> {
        kilo(self.signed(self.form.watts), self.signed(self.form.watts_factor))
    }

    fn phases(&self) -> u16 {
        match self.form.phases {
            Phases::Fixed(phases) => phases,
            Phases::At(point) => self.word(point).wrapping_add(1),
        }
    }

    /// The mean counts only where it may tell of a phase that is not given.
    fn live(&self, voltages: &Voltages) -> Vec<u16> {
        let mut points = Vec::from_iter(voltages.each.into_iter().filter(|&point| self.is_live(point)));
        if points.is_empty() || points.len() < self.phases().into() {
            points.extend(voltages.mean.filter(|&point| self.is_live(point)));
        }
        points
    }

    /// From line to neutral, or why there is none.
    pub fn voltage(&self, nominal_v: f64, known: &mut KnownPhases) -> Result<Voltage, &'static str> {
        let (points, per_phase) = match (self.live(&self.form.to_neutral), self.phases()) {
            (points, _) if !points.is_empty() => (points, 1.0),
            (_, 3) => (self.live(&self.form.between_lines), 3f64.sqrt()),
            (_, 2) => (self.live(&self.form.between_lines), 2.0),
            _ => (self.live(&self.form.between_lines), 1.0),
        };
        let pu = |&point: &u16| {
            let volts = scaled(Some(self.word(point)), self.signed(self.form.volts_factor), 0).ok().flatten()?;
            Some(volts.to_f64() / per_phase / nominal_v)
        };
        let each: Vec<f64> = points.iter().map(pu).collect::<Option<_>>().ok_or(NO_VOLTAGE)?;
        let highest = each.iter().copied().reduce(f64::max).ok_or(NO_VOLTAGE)?;
        if !POSSIBLE_PU.contains(&highest) {
            return Err(if highest < POSSIBLE_PU.start { TOO_LOW } else { TOO_HIGH });
        }
        let is_a_phase =
            |point: &u16| ![self.form.to_neutral.mean, self.form.between_lines.mean].contains(&Some(*point));
        if !known.0.iter().all(|&point| self.is_live(point)) {
            return Err(LOST_PHASE);
        }
        let sound = points.iter().zip(&each).filter(|(point, pu)| is_a_phase(point) && POSSIBLE_PU.contains(pu));
        let new = Vec::from_iter(sound.map(|(&point, _)| point).filter(|point| !known.0.contains(point)));
        known.0.extend(new);
        let is_wired = |&(point, &pu): &(&u16, &f64)| pu >= STRAY_PU || known.0.contains(point);
        Ok(Voltage {
            highest,
            lowest: points.iter().zip(&each).filter(is_wired).map(|(_, &pu)| pu).fold(highest, f64::min),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ABSENT: u16 = 0xffff;

    /// It runs and makes 3 kW. Volts are whole, and the other points are not implemented.
    fn frame(model: u16, points: &[(u16, u16)]) -> Frame {
        let form = FORMS.iter().find(|form| form.model == model).unwrap();
        let mut words = vec![ABSENT; form.length.into()];
        let usual = [(form.watts, 3_000), (form.watts_factor, 0), (form.volts_factor, 0)];
        usual.iter().chain(points).for_each(|&(at, word)| words[usize::from(at)] = word);
        Frame { form, words }
    }

    /// In percent of 200 V.
    fn percent(frame: &Frame, known: &mut KnownPhases) -> Result<[f64; 2], &'static str> {
        frame.voltage(200.0, known).map(|it| [it.highest, it.lowest].map(|pu| (pu * 100.0).round()))
    }

    #[test]
    fn the_voltage_is_that_of_the_highest_phase_however_the_device_gives_it() {
        let cases: [(u16, &[_], _); 13] = [
            (103, &[(8, 210), (9, 1), (10, 0)], [105.0, 105.0]),
            (103, &[(8, 196), (9, 200), (10, 222)], [111.0, 98.0]),
            (103, &[(8, 200), (9, 100), (10, 202)], [101.0, 50.0]),
            (103, &[(8, 210), (9, 0), (10, 0)], [105.0, 105.0]),
            (102, &[(5, 420), (8, 200), (9, 220), (10, 0)], [110.0, 100.0]),
            (101, &[(8, 2_100), (11, -1i16 as u16)], [105.0, 105.0]),
            (103, &[(5, 346), (6, 381), (7, 346)], [110.0, 100.0]),
            (102, &[(5, 420)], [105.0, 105.0]),
            (101, &[(5, 210)], [105.0, 105.0]),
            (701, &[(0, 2), (14, 206), (45, 196), (68, 222), (91, 200)], [111.0, 98.0]),
            (701, &[(0, 2), (14, 206), (45, 196)], [103.0, 98.0]),
            (701, &[(14, 206)], [103.0, 103.0]),
            (701, &[(0, 2), (13, 381)], [110.0, 110.0]),
        ];
        for (model, points, expected) in cases {
            assert_eq!(percent(&frame(model, points), &mut KnownPhases::default()), Ok(expected), "{model} {points:?}");
        }
    }

    #[test]
    fn a_voltage_that_no_grid_has_is_none() {
        for (volts, why) in [(0, NO_VOLTAGE), (110, TOO_LOW), (127, TOO_LOW), (400, TOO_HIGH)] {
            assert_eq!(percent(&frame(101, &[(8, volts)]), &mut KnownPhases::default()), Err(why));
        }
    }

    #[test]
    fn there_is_no_voltage_while_a_phase_that_was_given_is_not() {
        for (model, [a, b]) in [(103, [8, 9]), (102, [8, 9]), (701, [45, 68])] {
            let known = &mut KnownPhases::default();
            let readings = [220, 0, ABSENT, 220].map(|volts| percent(&frame(model, &[(a, 200), (b, volts)]), known));
            assert_eq!(readings, [Ok([110.0, 100.0]), Err(LOST_PHASE), Err(LOST_PHASE), Ok([110.0, 100.0])]);
        }
    }

    #[test]
    fn only_a_device_that_is_off_asleep_or_faulted_is_not_believed() {
        let void = |model, point, states: Range<u16>| {
            Vec::from_iter(states.filter(|&state| frame(model, &[(point, state)]).why_void().is_some()))
        };
        assert_eq!(void(103, 36, 0..10), [1, 2, 7]);
        assert_eq!(void(701, 2, 0..9), [0, 1, 6]);
        assert_eq!(void(701, 1, 0..2), [0]);
        assert_eq!(frame(701, &[(0, 0), (1, 0), (2, 0), (3, 0)]).why_void(), None, "it only fills in no state");
    }

    #[test]
    fn a_blank_frame_is_void_whatever_its_state() {
        for (form, blank) in FORMS.iter().flat_map(|form| [(form, 0), (form, ABSENT)]) {
            let mut words = vec![blank; form.length.into()];
            words[usize::from(form.idle_states[0].0)] = 4;
            assert_eq!(Frame { form, words }.why_void(), Some(BLANK));
        }
        assert_eq!(frame(103, &[(8, 0), (9, 0), (10, 0), (12, 0), (14, 0)]).why_void(), Some(BLANK));
        assert_eq!(frame(103, &[(8, 230), (12, 0)]).why_void(), None);
        assert_eq!(frame(103, &[(12, 0)]).why_void(), None);
    }
}

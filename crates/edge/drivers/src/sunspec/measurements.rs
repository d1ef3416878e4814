//! What one frame of an inverter's measurements says, and whether to believe it. There is no I/O here.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use poletop_number::Number;

use super::block::{Block, is_a_sign, kilo, scaled};
use super::forms::{Form, Phases, Voltages};
use crate::grid::{POSSIBLE_PU, is_blank};
use crate::modbus::Signs;

/// No float that is larger is a measurement, in volts or in watts.
const LARGEST_FLOAT: f64 = 1e10;
/// A terminal that has never shown a sound voltage, and shows less than this, is not wired.
const STRAY_PU: f64 = 0.1;
const BLANK: &str = "its measurements are blank";
const NO_VOLTAGE: &str = "it gives no voltage";
const LOST_PHASE: &str = "it has stopped giving the voltage of one of its phases";
const TOO_LOW: &str = "its voltage is too far below `nominal_v` for any grid, so one of them is wrong";
const TOO_HIGH: &str = "its voltage is too far above `nominal_v` for any grid, so one of them is wrong";

/// One measurement.
pub struct Frame {
    pub form: &'static Form,
    pub block: Block,
}

/// How much a frame gives. The greater is the better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fullness {
    has_power: bool,
    has_a_voltage: bool,
    has_every_phase: bool,
}

impl Fullness {
    pub fn is_whole(self) -> bool {
        self.has_power && self.has_every_phase
    }
}

/// Of a device's phases, in per unit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Voltage {
    pub highest: f64,
    pub lowest: f64,
}

/// The points that have given a device's voltage. If one falls silent it may have been the highest, so the rest prove nothing.
#[derive(Default)]
pub struct KnownPhases {
    /// By model, since an offset in one means nothing in another.
    points: BTreeMap<u16, Vec<u16>>,
}

impl Frame {
    /// Those of these registers that were read.
    fn span(&self, offsets: &Range<u16>) -> Vec<u16> {
        self.block.given().filter(|(offset, _)| offsets.contains(offset)).map(|(_, word)| word).collect()
    }

    fn word(&self, offset: u16) -> u16 {
        self.block.words[usize::from(offset)]
    }

    fn signed(&self, offset: u16) -> Option<i16> {
        Some(self.word(offset) as i16)
            .filter(|value| !matches!(*value, i16::MIN | i16::MAX) && !self.block.unread.contains(&offset))
    }

    fn float(&self, offset: u16) -> Option<f64> {
        let value = f32::from_bits(u32::from(self.word(offset)) << 16 | u32::from(self.word(offset + 1)));
        value.is_finite().then_some(value.into())
    }

    /// A meter's voltage is signed by the standard, but some meters let it run over, so it is read as an inverter's is.
    fn volts(&self, point: u16) -> Option<f64> {
        let Some(factors) = self.form.factors else { return self.float(point) };
        let word = Some(self.word(point)).filter(|&word| !is_a_sign(word));
        scaled(word, self.signed(factors.volts), 0).ok().flatten().map(Number::to_f64)
    }

    /// Devices fill a phase that they do not have with 0 as often as with "not implemented".
    fn is_live(&self, voltage: u16) -> bool {
        self.volts(voltage).is_some_and(|volts| volts > 0.0)
    }

    /// Those that came in a later request than the first value vouch only for the next frame.
    pub fn signs_of_life(&self) -> Signs {
        let Form { watts, to_neutral, between_lines, signs_of_life, .. } = self.form;
        let values = [to_neutral, between_lines].into_iter().flat_map(|it| it.each.into_iter().chain(it.mean));
        let first_value = values.fold(*watts, u16::min);
        let late_from = self.block.pieces.iter().map(|piece| piece.end).find(|&end| end > first_value);
        let signs = self.block.given().filter(|(offset, _)| signs_of_life.contains(offset));
        let (words, are_late) = signs.map(|(offset, word)| (word, late_from.is_some_and(|it| offset >= it))).unzip();
        let address = self.block.address;
        Signs {
            words,
            are_late,
            origin: self.block.pieces.iter().map(|it| address + it.start..address + it.end).collect(),
            others: Vec::new(),
        }
    }

    /// Why nothing in it is a measurement, if so.
    pub fn why_void(&self) -> Option<&'static str> {
        let Form { watts, hertz, to_neutral, idle_states, may_be_unfilled, signs_of_life, .. } = self.form;
        let has_power = match self.form.factors {
            Some(_) => !is_blank(&[self.word(*watts)]) && self.signed(*watts).is_some(),
            None => self.float(*watts).is_some_and(|watts| watts != 0.0),
        };
        // One that measures only its power has "not implemented" for the rest, and may be making none.
        let is_dead_grid = self.word(to_neutral.each[0]) == 0 && !self.has_a_voltage() && is_blank(&self.span(hertz));
        let are_all_nan = self.form.factors.is_none() && self.float(*watts).is_none() && !self.has_a_voltage();
        if is_blank(&self.span(signs_of_life)) || are_all_nan || is_dead_grid && !has_power {
            return Some(BLANK);
        }
        let is_unfilled = !may_be_unfilled.is_empty() && is_blank(&self.span(may_be_unfilled)) && has_power;
        let state = idle_states.iter().find(|&&(point, value, _)| self.word(point) == value);
        state.filter(|_| !is_unfilled).map(|&(_, _, why)| why)
    }

    fn has_a_voltage(&self) -> bool {
        [&self.form.to_neutral, &self.form.between_lines].iter().any(|points| !self.live(points).is_empty())
    }

    pub fn fullness(&self) -> Fullness {
        if self.why_void().is_some() {
            return Fullness::default();
        }
        let phases = self.form.to_neutral.each.iter().filter(|&&point| self.is_live(point)).count();
        let has_power = self.kw().is_ok_and(|kw| kw.is_some());
        Fullness { has_power, has_a_voltage: self.has_a_voltage(), has_every_phase: phases >= self.phases() }
    }

    pub fn kw(&self) -> Result<Option<Number>> {
        if let Some(factors) = self.form.factors {
            return kilo(self.signed(self.form.watts), self.signed(factors.watts));
        }
        let watts = self.float(self.form.watts);
        ensure!(watts.is_none_or(|watts| watts.abs() < LARGEST_FLOAT), "a value is out of range");
        Ok(watts.map(|watts| Number::from_f64(watts / 1_000.0)))
    }

    /// One that does not say has three if it gives a third, or two voltages between lines.
    fn phases(&self) -> usize {
        let Form { to_neutral, between_lines, .. } = self.form;
        let gives_three = self.is_live(to_neutral.each[2]) || self.is_live(between_lines.each[1]);
        if gives_three && matches!(self.form.phases, Phases::At(_)) { 3 } else { self.declared_phases() }
    }

    fn declared_phases(&self) -> usize {
        match self.form.phases {
            Phases::Fixed(phases) => phases.into(),
            Phases::At(point) if self.word(point) < 3 => usize::from(self.word(point)) + 1,
            Phases::At(_) => 1,
        }
    }

    /// The mean counts only where it may tell of a phase that is not given.
    fn live(&self, voltages: &Voltages) -> Vec<u16> {
        let mut points = Vec::from_iter(voltages.each.into_iter().filter(|&point| self.is_live(point)));
        if points.len() < self.phases() {
            points.extend(voltages.mean.filter(|&point| self.is_live(point)));
        }
        points
    }

    /// The points that give a voltage, each with what it means from line to neutral. Those to neutral come first.
    fn phase_volts(&self) -> [Vec<(u16, f64)>; 2] {
        let between_lines = [1.0, 2.0, 3f64.sqrt()][self.phases() - 1];
        [(&self.form.to_neutral, 1.0), (&self.form.between_lines, between_lines)].map(|(points, ratio)| {
            self.live(points).into_iter().filter_map(|point| Some((point, self.volts(point)? / ratio))).collect()
        })
    }

    /// From line to neutral, for someone who has yet to choose a `nominal_v`.
    pub fn highest_volts(&self) -> Option<f64> {
        self.phase_volts().into_iter().find_map(|points| points.into_iter().map(|(_, volts)| volts).reduce(f64::max))
    }

    /// From line to neutral, or why there is none.
    pub fn voltage(&self, nominal_v: f64, known: &mut KnownPhases) -> Result<Voltage, &'static str> {
        let [mut given, between_lines] = self.phase_volts();
        let is_a_wired_phase =
            |(point, volts): &&(u16, f64)| self.form.to_neutral.each.contains(point) && volts / nominal_v >= STRAY_PU;
        // The voltages between lines tell of the phases that are not given.
        if given.is_empty() {
            given = between_lines;
        } else if given.iter().filter(is_a_wired_phase).count() < self.phases() {
            given.extend(between_lines.into_iter().filter(|(_, volts)| POSSIBLE_PU.contains(&(volts / nominal_v))));
        }
        let (points, each): (Vec<u16>, Vec<f64>) = given.into_iter().map(|(at, volts)| (at, volts / nominal_v)).unzip();
        let highest = each.iter().copied().reduce(f64::max).ok_or(NO_VOLTAGE)?;
        if !POSSIBLE_PU.contains(&highest) {
            return Err(if highest < POSSIBLE_PU.start { TOO_LOW } else { TOO_HIGH });
        }
        let is_a_phase =
            |point: &u16| ![self.form.to_neutral.mean, self.form.between_lines.mean].contains(&Some(*point));
        let known = known.points.entry(self.form.model).or_default();
        if !known.iter().all(|&point| self.is_live(point)) {
            return Err(LOST_PHASE);
        }
        let sound = points.iter().zip(&each).filter(|(point, pu)| is_a_phase(point) && POSSIBLE_PU.contains(pu));
        let new = Vec::from_iter(sound.map(|(&point, _)| point).filter(|point| !known.contains(point)));
        known.extend(new);
        // Two phases of three vouch for the other. But a meter may be on a split supply, with its last terminal spare.
        let terminals = &self.form.to_neutral.each;
        let has_two_of_three =
            self.declared_phases() == 3 && terminals.iter().filter(|it| known.contains(it)).count() == 2;
        let vouched = if has_two_of_three { &terminals[..3 - usize::from(self.form.is_a_meter)] } else { &[] };
        let is_wired =
            |&(point, &pu): &(&u16, &f64)| pu >= STRAY_PU || known.contains(point) || vouched.contains(point);
        Ok(Voltage {
            highest,
            lowest: points.iter().zip(&each).filter(is_wired).map(|(_, &pu)| pu).fold(highest, f64::min),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::forms::FORMS;
    use super::*;

    const ABSENT: u16 = 0xffff;

    /// It runs and makes 3 kW. Volts are whole, and the other points are not implemented.
    fn frame(model: u16, points: &[(u16, u16)]) -> Frame {
        let form = FORMS.iter().find(|form| form.model == model).unwrap();
        let mut frame = filled(form, ABSENT);
        let usual = form.factors.map(|it| [(form.watts, 3_000), (it.watts, 0), (it.volts, 0)]);
        usual.iter().flatten().chain(points).for_each(|&(at, word)| frame.block.words[usize::from(at)] = word);
        frame
    }

    fn filled(form: &'static Form, word: u16) -> Frame {
        let whole = form.wanted().whole();
        Frame { form, block: Block { words: vec![word; whole.end.into()], pieces: vec![whole], ..Block::default() } }
    }

    /// In percent of 200 V.
    fn percent(frame: &Frame, known: &mut KnownPhases) -> Result<[f64; 2], &'static str> {
        frame.voltage(200.0, known).map(|it| [it.highest, it.lowest].map(|pu| (pu * 100.0).round()))
    }

    #[test]
    fn the_voltage_is_that_of_the_highest_phase_however_the_device_gives_it() {
        let cases: [(u16, &[_], _); 21] = [
            (103, &[(8, 200), (5, 346), (6, 381), (7, 346)], [110.0, 100.0]),
            (103, &[(8, 210), (5, 210)], [105.0, 105.0]),
            (103, &[(8, 210), (9, 0x8000), (10, 0x8000)], [105.0, 105.0]),
            (701, &[(44, 346), (67, 381)], [110.0, 100.0]),
            (201, &[(5, 210), (6, 0x8000)], [105.0, 105.0]),
            (204, &[(6, 1), (7, 2), (10, 38_100), (13, -2i16 as u16)], [110.0, 110.0]),
            // As floats, 0x4352 and 0x435c begin 210 and 220.
            (113, &[(14, 0x4352), (15, 0), (18, 0x435c), (19, 0)], [110.0, 105.0]),
            (211, &[(8, 0x4352), (9, 0)], [105.0, 105.0]),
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
    fn a_phase_that_was_lost_before_the_start_is_told_from_a_spare_terminal() {
        let cases: [(u16, &[_], _); 5] = [
            (103, &[(8, 200), (9, 18), (10, 200)], 9.0),
            (103, &[(8, 200), (9, 200), (10, 2)], 1.0),
            (701, &[(0, 2), (45, 18), (68, 200), (91, 200)], 9.0),
            (701, &[(0, 1), (45, 200), (68, 200), (91, 2)], 100.0),
            (203, &[(6, 200), (7, 200), (8, 2)], 100.0),
        ];
        for (model, points, lowest) in cases {
            assert_eq!(percent(&frame(model, points), &mut KnownPhases::default()), Ok([100.0, lowest]), "{points:?}");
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
            let mut frame = filled(form, blank);
            if let Some(&(state, ..)) = form.idle_states.first() {
                frame.block.words[usize::from(state)] = 4;
            }
            assert_eq!(frame.why_void(), Some(BLANK));
        }
        assert_eq!(frame(103, &[(8, 0), (9, 0), (10, 0), (12, 0), (14, 0)]).why_void(), Some(BLANK));
        assert_eq!(frame(103, &[(8, 230), (12, 0)]).why_void(), None);
        assert_eq!(frame(103, &[(12, 0)]).why_void(), None);
    }
}

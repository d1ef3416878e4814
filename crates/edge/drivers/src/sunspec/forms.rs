//! Where each model of measurements keeps its points. All that differs between those models is in [`FORMS`].

use std::ops::Range;

use sunspec::models::model101::Model101 as Older;
use sunspec::models::model111::Model111 as OlderInFloats;
use sunspec::models::model201::Model201 as Meter;
use sunspec::models::model211::Model211 as MeterInFloats;
use sunspec::models::model701::Model701 as Newer;

use super::block::Wanted;

const OFF: &str = "it says that it is off";
const ASLEEP: &str = "it says that it is asleep";
const FAULTED: &str = "it says that it has a fault";

/// Its points, as offsets.
pub struct Form {
    pub model: u16,
    pub is_a_meter: bool,
    /// The registers that flicker while it measures.
    pub signs_of_life: Range<u16>,
    pub amps: u16,
    pub watts: u16,
    pub hertz: Range<u16>,
    pub to_neutral: Voltages,
    pub between_lines: Voltages,
    /// `None` if its values are floats, of two registers each.
    pub factors: Option<Factors>,
    pub phases: Phases,
    /// Each point and value by which it says that it is not measuring. One that is starting, stopping or standing by is: it
    /// watches the grid, and a limit of zero may be all that keeps it idle.
    pub idle_states: &'static [(u16, u16, &'static str)],
    /// Where 0 means "off": the registers that are all 0 if the device merely does not fill them in.
    pub may_be_unfilled: Range<u16>,
}

pub struct Voltages {
    pub each: [u16; 3],
    pub mean: Option<u16>,
}

#[derive(Clone, Copy)]
pub struct Factors {
    pub watts: u16,
    pub volts: u16,
}

pub enum Phases {
    Fixed(u16),
    /// This point has one fewer than their number.
    At(u16),
}

impl Form {
    pub fn wanted(&self) -> Wanted {
        let volts =
            [&self.to_neutral, &self.between_lines].into_iter().flat_map(|it| it.each.into_iter().chain(it.mean));
        let first_volts = volts.clone().fold(u16::MAX, u16::min);
        let factors = self.factors.map_or(Vec::new(), |it| vec![(first_volts, it.volts), (self.watts, it.watts)]);
        let width = if self.factors.is_some() { 1 } else { 2 };
        let values = volts.chain([self.amps, self.watts]).map(|at| at..at + width).chain([self.hertz.clone()]);
        let states = self.idle_states.iter().map(|&(at, ..)| at).chain(self.may_be_unfilled.clone());
        let words = states.chain(factors.iter().map(|&(_, factor)| factor)).map(|at| at..at + 1);
        let points = values.chain(words).collect();
        Wanted { factors, ..Wanted::new(self.model, points) }
    }
}

/// The models before 701 all give their points the same names.
macro_rules! form {
    ($points:ident, $model:expr, $phases:expr) => {
        Form {
            model: $model,
            is_a_meter: false,
            signs_of_life: $points::A.offset..$points::W.offset + $points::W.length,
            amps: $points::A.offset,
            watts: $points::W.offset,
            hertz: $points::HZ.offset..$points::HZ.offset + $points::HZ.length,
            to_neutral: Voltages {
                each: [$points::PH_VPH_A.offset, $points::PH_VPH_B.offset, $points::PH_VPH_C.offset],
                mean: None,
            },
            between_lines: Voltages {
                each: [$points::PP_VPH_AB.offset, $points::PP_VPH_BC.offset, $points::PP_VPH_CA.offset],
                mean: None,
            },
            factors: None,
            phases: Phases::Fixed($phases),
            idle_states: &[],
            may_be_unfilled: 0..0,
        }
    };
}

const fn idle_states(state: u16) -> [(u16, u16, &'static str); 3] {
    [(state, 1, OFF), (state, 2, ASLEEP), (state, 7, FAULTED)]
}

const fn older(model: u16, phases: u16) -> Form {
    Form {
        signs_of_life: Older::A.offset..Older::WH_SF.offset,
        factors: Some(Factors { watts: Older::W_SF.offset, volts: Older::V_SF.offset }),
        idle_states: &const { idle_states(Older::ST.offset) },
        ..form!(Older, model, phases)
    }
}

const fn older_in_floats(model: u16, phases: u16) -> Form {
    Form {
        signs_of_life: OlderInFloats::A.offset..OlderInFloats::DCA.offset,
        idle_states: &const { idle_states(OlderInFloats::ST.offset) },
        ..form!(OlderInFloats, model, phases)
    }
}

const fn meter(model: u16, phases: u16) -> Form {
    let mut form = Form { is_a_meter: true, ..form!(Meter, model, phases) };
    (form.to_neutral.mean, form.between_lines.mean) = (Some(Meter::PH_V.offset), Some(Meter::PPV.offset));
    Form { factors: Some(Factors { watts: Meter::W_SF.offset, volts: Meter::V_SF.offset }), ..form }
}

const fn meter_in_floats(model: u16, phases: u16) -> Form {
    let mut form = Form { is_a_meter: true, ..form!(MeterInFloats, model, phases) };
    (form.to_neutral.mean, form.between_lines.mean) =
        (Some(MeterInFloats::PH_V.offset), Some(MeterInFloats::PPV.offset));
    form
}

/// The best come first.
pub static FORMS: [Form; 15] = [
    Form {
        model: 701,
        is_a_meter: false,
        signs_of_life: Newer::W.offset..Newer::W_SF.offset + 1,
        amps: Newer::A.offset,
        watts: Newer::W.offset,
        hertz: Newer::HZ.offset..Newer::HZ.offset + 2,
        to_neutral: Voltages {
            each: [Newer::VL1.offset, Newer::VL2.offset, Newer::VL3.offset],
            mean: Some(Newer::LNV.offset),
        },
        between_lines: Voltages {
            each: [Newer::VL1L2.offset, Newer::VL2L3.offset, Newer::VL3L1.offset],
            mean: Some(Newer::LLV.offset),
        },
        factors: Some(Factors { watts: Newer::W_SF.offset, volts: Newer::V_SF.offset }),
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
    older_in_floats(111, 1),
    older_in_floats(112, 2),
    older_in_floats(113, 3),
    meter(201, 1),
    meter(202, 2),
    meter(203, 3),
    meter(204, 3),
    meter_in_floats(211, 1),
    meter_in_floats(212, 2),
    meter_in_floats(213, 3),
    meter_in_floats(214, 3),
];

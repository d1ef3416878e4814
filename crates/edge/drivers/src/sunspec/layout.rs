//! Where models 704 and 123 keep the active and the reactive control, and which of their optional points a device has.

use std::ops::{Range, RangeInclusive};

use poletop_number::Number;
use sunspec::models::model123::Model123;
use sunspec::models::model704::Model704;
use sunspec::{Model, Point, Value};

use super::block::{Block, NOT_IMPLEMENTED, Wanted, spans};
use super::ratings::Ratings;

const NO_LIMIT: &str = "it does not implement WMaxLimPct with its switch, a usable scale factor and a maximum power";
const NO_REACTIVE: &str = "it does not implement a reactive setpoint with its switch, its mode and a usable scale";

/// A point of one or two registers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Field {
    pub offset: usize,
    pub length: usize,
}

impl Field {
    pub fn span(self) -> Range<usize> {
        self.offset..self.offset + self.length
    }
}

/// How a setpoint in kW or kvar maps to the device's integers: `steps` of them make `amount`.
#[derive(Clone, Debug, PartialEq)]
pub struct Scale {
    pub amount: Number,
    /// What takes its place below 0.
    pub amount_below_zero: Number,
    pub steps: i64,
    pub range: RangeInclusive<i64>,
}

impl Scale {
    /// Rounded towards zero, so that the device is never asked for more than the program said.
    pub fn to_steps(&self, value: Number) -> i64 {
        self.unbounded_steps(value).clamp((*self.range.start()).into(), (*self.range.end()).into()) as i64
    }

    pub fn has_room_for(&self, value: Number) -> bool {
        self.unbounded_steps(value) == i128::from(self.to_steps(value))
    }

    fn unbounded_steps(&self, value: Number) -> i128 {
        i128::from(value.millionths()) * i128::from(self.steps)
            / i128::from(self.amount_for(value < Number::ZERO).millionths())
    }

    fn amount_for(&self, is_negative: bool) -> Number {
        if is_negative { self.amount_below_zero } else { self.amount }
    }

    pub fn to_value(&self, steps: i64) -> Number {
        Number::from_f64(self.amount_for(steps < 0).to_f64() * steps.min(*self.range.end()) as f64 / self.steps as f64)
    }

    fn percent_of(amount: Option<Number>, factor: Option<i16>, is_signed: bool) -> Option<Scale> {
        let steps = 10i64.pow((2 - factor.filter(|factor| (-2..=1).contains(factor))?) as u32);
        Some(Scale {
            amount: amount?,
            amount_below_zero: amount?,
            steps,
            range: if is_signed { -steps..=steps } else { 0..=steps },
        })
    }

    /// It is kept within the inverter's size.
    fn vars(factor: Option<i16>, size: Option<Number>) -> Option<Scale> {
        let factor = factor.filter(|factor| (-3..=6).contains(factor))?;
        let amount = Number::from_millionths(10i128.pow((3 + factor) as u32)).ok()?;
        let most = size.map_or(i64::MAX, |size| size.millionths() / amount.millionths()).min(i32::MAX.into());
        Some(Scale { amount, amount_below_zero: amount, steps: 1, range: -most..=most })
    }
}

/// One control's points. Those that the device does not implement are `None`, and are never written.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub switch: Field,
    pub value: Field,
    pub scale: Scale,
    /// The point that says what the value is a share of, and what it must hold.
    pub mode: Option<(Field, i64)>,
    pub timer: Option<Field>,
    /// The window within which the device picks a moment to act, and the time that it then ramps for.
    pub delays: [Option<Field>; 2],
    /// The value that the device goes to when the timer ends, and the point that says whether it stays switched on.
    pub reversion: Option<(Field, Option<Field>)>,
    /// Many devices with model 123 act on nothing until the switch is written again.
    pub needs_commit: bool,
    /// Those of all these that do not show what they hold.
    pub write_only: Vec<Field>,
}

impl Layout {
    fn with_the_write_only(mut self, block: &Block) -> Layout {
        let (then, stays_on) = self.reversion.unzip();
        let optional = [self.mode.map(|(field, _)| field), self.timer, then, stays_on.flatten()];
        let all = optional.into_iter().chain(self.delays).flatten().chain([self.switch, self.value]);
        self.write_only = all.filter(|field| block.write_only.contains(&(field.offset as u16))).collect();
        self.needs_commit |= self.write_only.contains(&self.switch);
        self
    }

    /// Returns true if the control may do without that point. A reactive one may then be found to have another for its value.
    pub fn leave_out(&mut self, field: Field) -> bool {
        if field == self.value || field == self.switch {
            return field == self.value && *self.scale.range.start() < 0;
        }
        self.timer.take_if(|timer| *timer == field);
        self.mode.take_if(|(mode, _)| *mode == field);
        self.delays = self.delays.map(|delay| delay.filter(|&delay| delay != field));
        let reversion = self.reversion.filter(|&(value, _)| value != field);
        self.reversion = reversion.map(|(value, switch)| (value, switch.filter(|&switch| switch != field)));
        self.write_only.retain(|&other| other != field);
        true
    }
}

/// The points of both controls, in model 704 or 123.
pub fn wanted(model: u16) -> Wanted {
    let points = match model {
        704 => spans!(Model704:
            W_MAX_LIM_PCT_ENA, W_MAX_LIM_PCT, W_MAX_LIM_PCT_RVRT, W_MAX_LIM_PCT_ENA_RVRT, W_MAX_LIM_PCT_RVRT_TMS,
            VAR_SET_ENA, VAR_SET_MOD, VAR_SET, VAR_SET_RVRT, VAR_SET_PCT, VAR_SET_PCT_RVRT, VAR_SET_ENA_RVRT,
            VAR_SET_RVRT_TMS, W_MAX_LIM_PCT_SF, VAR_SET_SF, VAR_SET_PCT_SF),
        _ => spans!(Model123:
            W_MAX_LIM_PCT, W_MAX_LIM_PCT_WIN_TMS, W_MAX_LIM_PCT_RVRT_TMS, W_MAX_LIM_PCT_RMP_TMS, W_MAX_LIM_ENA,
            V_AR_W_MAX_PCT, V_AR_MAX_PCT, V_AR_PCT_WIN_TMS, V_AR_PCT_RVRT_TMS, V_AR_PCT_RMP_TMS, V_AR_PCT_MOD,
            V_AR_PCT_ENA, W_MAX_LIM_PCT_SF, V_AR_PCT_SF),
    };
    Wanted::new(model, points)
}

/// The offsets of the points that may be write-only: those that the device does not give, and those that a limit cannot do
/// without if they read as "not implemented". In model 704 that is how the switch says that there is no limit.
pub fn unshown(block: &Block) -> impl Iterator<Item = u16> {
    let needed: &[u16] = match block.model {
        704 => &[Model704::W_MAX_LIM_PCT.offset],
        _ => &[Model123::W_MAX_LIM_PCT.offset, Model123::W_MAX_LIM_ENA.offset],
    };
    let is_hidden = |&at: &u16| block.words[usize::from(at)] == NOT_IMPLEMENTED && !block.is_blank();
    needed.iter().copied().filter(is_hidden).chain(block.unread.iter().copied())
}

/// The point, if the device implements it.
fn field<M: Model, T>(block: &Block, point: Point<M, Option<T>>) -> Option<Field>
where
    Option<T>: Value,
{
    let field = Field { offset: point.offset.into(), length: point.length.into() };
    (block.write_only.contains(&point.offset) || block.optional(point).is_some()).then_some(field)
}

/// The same for a required point of one unsigned register.
fn required_field<M: Model, T: Value>(block: &Block, point: Point<M, T>) -> Option<Field> {
    let field = Field { offset: point.offset.into(), length: 1 };
    (block.write_only.contains(&point.offset) || block.words[field.offset] != NOT_IMPLEMENTED).then_some(field)
}

/// Whether the scale factor of its limit is anything but 0.
pub fn has_a_scale_factor(block: &Block) -> bool {
    let factor = match block.model {
        704 => block.optional(Model704::W_MAX_LIM_PCT_SF),
        _ => block.required(Model123::W_MAX_LIM_PCT_SF),
    };
    factor.is_some_and(|factor| factor != 0)
}

pub fn limit(block: &Block, max_kw: Option<Number>) -> Result<Layout, &'static str> {
    let layout = if block.model == 704 { limit_704(block, max_kw) } else { limit_123(block, max_kw) };
    Ok(layout.ok_or(NO_LIMIT)?.with_the_write_only(block))
}

pub fn reactive(block: &Block, ratings: &Ratings) -> Result<Layout, &'static str> {
    let layout = if block.model == 704 {
        reactive_704(block, ratings.max_kw, ratings.size)
    } else {
        reactive_123(block, ratings)
    };
    Ok(layout.ok_or(NO_REACTIVE)?.with_the_write_only(block))
}

fn limit_704(block: &Block, max_kw: Option<Number>) -> Option<Layout> {
    Some(Layout {
        switch: field(block, Model704::W_MAX_LIM_PCT_ENA)?,
        value: field(block, Model704::W_MAX_LIM_PCT)?,
        scale: Scale::percent_of(max_kw, block.optional(Model704::W_MAX_LIM_PCT_SF), false)?,
        mode: None,
        timer: field(block, Model704::W_MAX_LIM_PCT_RVRT_TMS),
        delays: [None; 2],
        reversion: field(block, Model704::W_MAX_LIM_PCT_RVRT).zip(Some(field(block, Model704::W_MAX_LIM_PCT_ENA_RVRT))),
        needs_commit: false,
        write_only: Vec::new(),
    })
}

fn limit_123(block: &Block, max_kw: Option<Number>) -> Option<Layout> {
    Some(Layout {
        switch: required_field(block, Model123::W_MAX_LIM_ENA)?,
        value: required_field(block, Model123::W_MAX_LIM_PCT)?,
        scale: Scale::percent_of(max_kw, block.required(Model123::W_MAX_LIM_PCT_SF), false)?,
        mode: None,
        timer: field(block, Model123::W_MAX_LIM_PCT_RVRT_TMS),
        delays: [Model123::W_MAX_LIM_PCT_WIN_TMS, Model123::W_MAX_LIM_PCT_RMP_TMS].map(|point| field(block, point)),
        reversion: None,
        needs_commit: true,
        write_only: Vec::new(),
    })
}

/// In vars if the device takes them, and otherwise as a percentage of its maximum active power.
fn reactive_704(block: &Block, max_kw: Option<Number>, size: Option<Number>) -> Option<Layout> {
    const W_MAX_PCT: i64 = 0;
    const VARS: i64 = 4;
    let in_vars = field(block, Model704::VAR_SET).zip(Scale::vars(block.optional(Model704::VAR_SET_SF), size));
    let ((value, scale), mode, then) = match in_vars {
        Some(found) => (found, VARS, field(block, Model704::VAR_SET_RVRT)),
        None => {
            let scale = Scale::percent_of(max_kw, block.optional(Model704::VAR_SET_PCT_SF), true);
            (field(block, Model704::VAR_SET_PCT).zip(scale)?, W_MAX_PCT, field(block, Model704::VAR_SET_PCT_RVRT))
        }
    };
    Some(Layout {
        switch: field(block, Model704::VAR_SET_ENA)?,
        value,
        scale,
        mode: Some((field(block, Model704::VAR_SET_MOD)?, mode)),
        timer: field(block, Model704::VAR_SET_RVRT_TMS),
        delays: [None; 2],
        reversion: then.zip(Some(field(block, Model704::VAR_SET_ENA_RVRT))),
        needs_commit: false,
        write_only: Vec::new(),
    })
}

/// As a percentage of the maximum active power if the device takes that, and otherwise of the maximum reactive power
/// in that direction. A device that gives only one such maximum is taken to have it for both.
fn reactive_123(block: &Block, &Ratings { max_kw, max_kvar, max_absorbed_kvar, .. }: &Ratings) -> Option<Layout> {
    const W_MAX: i64 = 1;
    const VAR_MAX: i64 = 2;
    let percent_of = |amount| Scale::percent_of(amount, block.optional(Model123::V_AR_PCT_SF), true);
    let ((value, scale), mode) = match field(block, Model123::V_AR_W_MAX_PCT).zip(percent_of(max_kw)) {
        Some(found) => (found, W_MAX),
        None => {
            let scale = percent_of(max_kvar)?;
            let scale = Scale { amount_below_zero: max_absorbed_kvar.unwrap_or(scale.amount), ..scale };
            ((field(block, Model123::V_AR_MAX_PCT)?, scale), VAR_MAX)
        }
    };
    Some(Layout {
        switch: required_field(block, Model123::V_AR_PCT_ENA)?,
        value,
        scale,
        mode: field(block, Model123::V_AR_PCT_MOD).map(|field| (field, mode)),
        timer: field(block, Model123::V_AR_PCT_RVRT_TMS),
        delays: [Model123::V_AR_PCT_WIN_TMS, Model123::V_AR_PCT_RMP_TMS].map(|point| field(block, point)),
        reversion: None,
        needs_commit: true,
        write_only: Vec::new(),
    })
}

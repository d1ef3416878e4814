//! One value in a register map: where it is, and how its registers turn into a number and back.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Result, ensure};
use poletop_number::Number;
use poletop_plan::overrides::Allowed;
use serde::Deserialize;

use crate::modbus::{Table, Turn};

/// A device can restart between two polls, or load its settings only after it has taken a write. Neither shows.
const REFRESH_S: u32 = 10;

/// SMA's sign for a state that is not known.
const NO_STATE: u64 = 0x00ff_fffd;
/// Some meters give the largest float, or one nearly as large, in place of a value.
const LARGEST_FLOAT: f64 = 1e18;

pub type Registers = BTreeMap<(Table, u16), u16>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WordOrder {
    #[default]
    HighFirst,
    LowFirst,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Type {
    #[default]
    U16,
    I16,
    U32,
    I32,
    U64,
    I64,
    F32,
    F64,
}

/// Its value is what the registers hold, times `scale`, plus `offset`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Point {
    #[serde(default)]
    pub table: Table,
    /// As on the wire, counting from 0.
    pub address: u16,
    #[serde(default, rename = "type")]
    kind: Type,
    scale: Option<f64>,
    offset: Option<f64>,
    /// Takes one bit of a status register. Bit 0 is the lowest.
    bit: Option<u8>,
    /// A reading outside these is dropped, and a setpoint is brought within them.
    min: Option<f64>,
    max: Option<f64>,
    /// What the registers hold while the device has no value, before `scale` and `offset`, if that is not as usual.
    no_value: Option<Vec<f64>>,
    /// False for an output whose register does not show what was written.
    read_back: Option<bool>,
    /// How often a leased value is written again while it cannot be read back.
    refresh_s: Option<u32>,
    /// The function code that writes a single register: 6 or 16.
    function: Option<u8>,
}

impl Point {
    pub fn check(&self, is_output: bool) -> Result<()> {
        let is_bit = matches!(self.table, Table::Coil | Table::Discrete);
        let is_plain = self.kind == Type::U16 && self.scale.or(self.offset).is_none() && self.bit.is_none();
        ensure!(
            !is_bit || is_plain,
            "a coil or discrete input is 0 or 1, and has no `type`, `scale`, `offset` or `bit`"
        );
        ensure!(self.address.checked_add(self.length() - 1).is_some(), "it runs past address 65535");
        let mut numbers = [self.scale, self.offset, self.min, self.max].into_iter().flatten();
        ensure!(numbers.all(f64::is_finite), "`scale`, `offset`, `min` and `max` must be finite");
        ensure!(self.scale != Some(0.0), "`scale` cannot be 0");
        ensure!(!self.bounds().is_empty(), "`min` is above `max`");
        let bits = 16 * self.length();
        ensure!(self.bit.is_none_or(|bit| u16::from(bit) < bits), "`bit` must be below {bits}");
        if !is_output {
            ensure!(
                self.read_back.is_none() && self.refresh_s.is_none() && self.function.is_none(),
                "only outputs have `read_back`, `refresh_s` and `function`"
            );
            return Ok(());
        }
        ensure!(matches!(self.table, Table::Holding | Table::Coil), "only `holding` and `coil` can be written");
        ensure!(self.refresh_s != Some(0), "`refresh_s` must be above 0");
        ensure!(self.bit.is_none(), "an output cannot be one `bit` of a register");
        let is_one_register = !is_bit && self.length() == 1;
        let is_possible = |function| is_one_register && matches!(function, 6 | 16);
        ensure!(self.function.is_none_or(is_possible), "`function` is 6 or 16, and only for a single holding register");
        Ok(())
    }

    pub fn length(&self) -> u16 {
        match self.kind {
            Type::U16 | Type::I16 => 1,
            Type::U32 | Type::I32 | Type::F32 => 2,
            Type::U64 | Type::I64 | Type::F64 => 4,
        }
    }

    pub fn addresses(&self) -> RangeInclusive<u16> {
        self.address..=self.address + (self.length() - 1)
    }

    pub fn reads_back(&self) -> bool {
        self.read_back.unwrap_or(true)
    }

    pub fn refresh(&self) -> Duration {
        Duration::from_secs(self.refresh_s.unwrap_or(REFRESH_S).into())
    }

    /// Gives it whichever of these bounds it has none in place of.
    pub fn bound_by_default(&mut self, usual: Range<f64>) {
        (self.min, self.max) = (self.min.or(Some(usual.start)), self.max.or(Some(usual.end)));
    }

    fn bounds(&self) -> RangeInclusive<f64> {
        self.min.unwrap_or(f64::MIN)..=self.max.unwrap_or(f64::MAX)
    }

    /// `None` if any of its registers could not be read.
    pub fn words(&self, registers: &Registers) -> Option<Vec<u16>> {
        self.addresses().map(|address| registers.get(&(self.table, address)).copied()).collect()
    }

    /// `None` if the value is out of bounds, or there is none.
    pub fn decode(&self, registers: &Registers, order: WordOrder) -> Option<Number> {
        self.decode_within(
            self.words(registers).filter(|words| !self.has_no_value(words, order))?,
            order,
            self.bounds(),
        )
    }

    /// Whether these registers are the device's sign that it has no value. The usual ones are at the ends of each type.
    pub fn has_no_value(&self, words: &[u16], order: WordOrder) -> bool {
        let (bits, all) = (bits_of(words.to_vec(), order), u64::MAX >> (64 - 16 * self.length()));
        let (number, sign) = (self.number(bits), all / 2 + 1);
        if let Some(signs) = &self.no_value {
            // A manual may give the bits of a signed value, as in 0x8000.
            let is_it = |&it: &f64| {
                it == number || it == bits as f64 || self.kind == Type::F32 && f64::from(it as f32) == number
            };
            return !number.is_finite() || signs.iter().any(is_it);
        }
        match self.kind {
            _ if self.bit.is_some() => bits == all,
            Type::F32 | Type::F64 => number.is_nan() || number.abs() >= LARGEST_FLOAT,
            Type::I16 | Type::I32 | Type::I64 => (sign - 1..=sign + 1).contains(&bits),
            Type::U16 => bits >= all - 1,
            Type::U32 | Type::U64 => bits >= all - 1 || [sign - 1, sign, NO_STATE].contains(&bits),
        }
    }

    fn number(&self, bits: u64) -> f64 {
        match self.kind {
            Type::U16 | Type::U32 | Type::U64 => bits as f64,
            Type::I16 => (bits as i16).into(),
            Type::I32 => (bits as i32).into(),
            Type::I64 => bits as i64 as f64,
            Type::F32 => f32::from_bits(bits as u32).into(),
            Type::F64 => f64::from_bits(bits),
        }
    }

    /// What these registers mean, even if that is out of bounds.
    pub fn meaning(&self, words: Vec<u16>, order: WordOrder) -> Option<Number> {
        self.decode_within(words, order, f64::MIN..=f64::MAX)
    }

    fn decode_within(&self, words: Vec<u16>, order: WordOrder, bounds: RangeInclusive<f64>) -> Option<Number> {
        let bits = bits_of(words, order);
        let raw = self.bit.map_or(self.number(bits), |bit| (bits >> bit & 1) as f64);
        let value = raw * self.scale.unwrap_or(1.0) + self.offset.unwrap_or(0.0);
        // As floats, 76 times 0.1 is above 7.6.
        let [least, most] = [bounds.start(), bounds.end()].map(|bound| Number::from_f64(bound.clamp(-1e12, 1e12)));
        (value.abs() < 1e12).then(|| Number::from_f64(value)).filter(|value| (least..=most).contains(value))
    }

    /// A setpoint within `min` and `max`, and what the registers would hold for that if they could hold anything.
    fn bounded(&self, value: Number) -> (f64, f64) {
        let value = value.to_f64().clamp(*self.bounds().start(), *self.bounds().end());
        (value, (value - self.offset.unwrap_or(0.0)) / self.scale.unwrap_or(1.0))
    }

    pub fn clamp(&self) -> Allowed {
        Allowed { at_least: self.min.map(Number::from_f64), at_most: self.max.map(Number::from_f64) }
    }

    /// Whether its type has room for this setpoint.
    pub fn fits(&self, value: Number) -> bool {
        let (count, raw) = (2f64.powi(16 * i32::from(self.length())), self.bounded(value).1);
        match self.kind {
            _ if self.table == Table::Coil => true,
            Type::U16 | Type::U32 | Type::U64 => (0.0..count).contains(&raw.round()),
            Type::I16 | Type::I32 | Type::I64 => (-count / 2.0..count / 2.0).contains(&raw.round()),
            Type::F32 => (raw as f32).is_finite(),
            Type::F64 => raw.is_finite(),
        }
    }

    /// The nearest value that the point can hold. A coil is on for anything but 0.
    pub fn encode(&self, value: Number, order: WordOrder) -> Vec<u16> {
        let (value, raw) = self.bounded(value);
        // A cast from a float saturates, so a value that is too large never wraps round.
        let bits = match self.kind {
            _ if self.table == Table::Coil => u64::from(value != 0.0),
            Type::U16 => (raw.round() as u16).into(),
            Type::I16 => raw.round() as i16 as u64,
            Type::U32 => (raw.round() as u32).into(),
            Type::I32 => raw.round() as i32 as u64,
            Type::U64 => raw.round() as u64,
            Type::I64 => raw.round() as i64 as u64,
            Type::F32 => (raw as f32).to_bits().into(),
            Type::F64 => raw.to_bits(),
        };
        ordered((0..self.length()).rev().map(|word| (bits >> (16 * word)) as u16).collect(), order)
    }

    pub async fn write(&self, turn: &mut Turn<'_>, words: &[u16]) -> Result<()> {
        match *words {
            [word] if self.table == Table::Coil => turn.write_coil(self.address, word != 0).await,
            [word] if self.function != Some(16) => turn.write_register(self.address, word).await,
            _ => turn.write_registers(self.address, words).await,
        }
    }
}

fn bits_of(words: Vec<u16>, order: WordOrder) -> u64 {
    ordered(words, order).iter().fold(0, |bits, &word| bits << 16 | u64::from(word))
}

/// Turns the device's order into high word first, or back.
fn ordered(mut words: Vec<u16>, order: WordOrder) -> Vec<u16> {
    if order == WordOrder::LowFirst {
        words.reverse();
    }
    words
}

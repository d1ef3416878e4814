//! How each kind of point is written in a response. Every group and variation that is served is in [`group_of`].

use super::link::LONGEST_FRAGMENT;
use crate::image::Value;
use crate::points::{Kind, Point};

// A value's flags. One that is not online is not to be believed.
const ONLINE: u8 = 0x01;
const RESTART: u8 = 0x02;
const COMM_LOST: u8 = 0x04;
const OVER_RANGE: u8 = 0x20;
const ON: u8 = 0x80;

// Qualifiers, with numbers of two bytes.
const FIRST_AND_LAST: u8 = 0x01;
const EACH_WITH_ITS_INDEX: u8 = 0x28;
/// The header of a response, and the longest object with a header of its own.
const RESERVE: usize = 4 + 22;

#[derive(Clone, Copy, PartialEq)]
pub enum Number {
    Bit,
    I16,
    I32,
    F32,
    F64,
}

#[derive(Clone, Copy, PartialEq)]
enum With {
    /// Only a value that is plainly online can go so. Any other goes in this variation, which has flags.
    NothingOr(u8),
    Flags,
    FlagsAndTime,
}

pub struct Group {
    pub number: u8,
    /// Each of them, from the first.
    variations: &'static [(Number, With)],
    /// The variation for a master that names none, and the same for a point that has a scale.
    usual: [u8; 2],
}

pub fn group_of(kind: Kind, is_event: bool) -> Group {
    use {Number::*, With::*};
    const BITS: &[(Number, With)] = &[(Bit, NothingOr(2)), (Bit, Flags)];
    const BIT_EVENTS: &[(Number, With)] = &[(Bit, Flags), (Bit, FlagsAndTime)];
    const INPUTS: &[(Number, With)] =
        &[(I32, Flags), (I16, Flags), (I32, NothingOr(1)), (I16, NothingOr(2)), (F32, Flags), (F64, Flags)];
    const OUTPUTS: &[(Number, With)] = &[(I32, Flags), (I16, Flags), (F32, Flags), (F64, Flags)];
    #[rustfmt::skip]
    const EVENTS: &[(Number, With)] = &[
        (I32, Flags), (I16, Flags), (I32, FlagsAndTime), (I16, FlagsAndTime),
        (F32, Flags), (F64, Flags), (F32, FlagsAndTime), (F64, FlagsAndTime),
    ];
    let (number, variations, usual) = match (kind, is_event) {
        (Kind::Indication, false) => (1, BITS, [2, 2]),
        (Kind::Indication, true) => (2, BIT_EVENTS, [2, 2]),
        (Kind::Toggle, false) => (10, BITS, [2, 2]),
        (Kind::Toggle, true) => (11, BIT_EVENTS, [2, 2]),
        (Kind::Measurement, false) => (30, INPUTS, [5, 1]),
        (Kind::Measurement, true) => (32, EVENTS, [7, 3]),
        (Kind::Command, false) => (40, OUTPUTS, [3, 1]),
        (Kind::Command, true) => (42, EVENTS, [7, 3]),
    };
    Group { number, variations, usual }
}

impl Group {
    /// 0 stands for any.
    pub fn has(&self, variation: u8) -> bool {
        usize::from(variation) <= self.variations.len()
    }
}

/// The objects of one response. Neighbours of one variation share a header.
#[derive(Default)]
pub struct Objects {
    pub bytes: Vec<u8>,
    /// Where the last header begins, and the index of the last object.
    last: Option<(usize, u16)>,
}

impl Objects {
    pub fn has_room(&self) -> bool {
        self.bytes.len() + RESERVE <= LONGEST_FRAGMENT
    }

    /// It is an event if it has a time, in milliseconds since 1970. The point's group must have the variation.
    pub fn push(&mut self, point: &Point, variation: u8, value: Value, unix_ms: Option<u64>) {
        let (group, index) = (group_of(point.kind, unix_ms.is_some()), point.dnp3.expect("it is served in DNP3"));
        let variation = if variation == 0 { group.usual[usize::from(point.dnp3_scale.is_some())] } else { variation };
        let number = value.number * point.dnp3_scale.unwrap_or(1.0);
        let (variation, object) = encode(&group, variation, Value { number, ..value }, unix_ms.unwrap_or(0));
        let header = [group.number, variation, if unix_ms.is_some() { EACH_WITH_ITS_INDEX } else { FIRST_AND_LAST }];
        // Bits with no flags would have to be packed, so each keeps a header of its own.
        let is_packed = matches!(group.variations[usize::from(variation) - 1], (Number::Bit, With::NothingOr(_)));
        let follows = |last: u16| unix_ms.is_some() || last.checked_add(1) == Some(index) && !is_packed;
        let shared = self.last.filter(|&(at, last)| self.bytes[at..].starts_with(&header) && follows(last));
        let at = shared.map_or(self.bytes.len(), |(at, _)| at);
        if unix_ms.is_some() {
            self.bytes.extend(header.iter().chain(&[0, 0]).filter(|_| shared.is_none()));
            let count = u16::from_le_bytes([self.bytes[at + 3], self.bytes[at + 4]]) + 1;
            self.bytes[at + 3..at + 5].copy_from_slice(&count.to_le_bytes());
            self.bytes.extend(index.to_le_bytes());
        } else {
            self.bytes.extend(header.iter().chain(&index.to_le_bytes()).chain(&[0, 0]).filter(|_| shared.is_none()));
            self.bytes[at + 5..at + 7].copy_from_slice(&index.to_le_bytes());
        }
        self.bytes.extend(object);
        self.last = Some((at, index));
    }
}

/// Gives the variation that it took, and the object.
fn encode(group: &Group, variation: u8, value: Value, unix_ms: u64) -> (u8, Vec<u8>) {
    let ((form, with), number) = (group.variations[usize::from(variation) - 1], value.number);
    let beyond = |most: f64| if number.round().abs() > most { OVER_RANGE } else { 0 };
    let (bytes, flags) = match form {
        Number::Bit => (Vec::new(), if number == 0.0 { 0 } else { ON }),
        Number::I16 => ((number.round() as i16).to_le_bytes().into(), beyond(i16::MAX.into())),
        Number::I32 => ((number.round() as i32).to_le_bytes().into(), beyond(i32::MAX.into())),
        Number::F32 => ((number as f32).to_le_bytes().into(), beyond(f32::MAX.into())),
        Number::F64 => (number.to_le_bytes().into(), 0),
    };
    let quality = match value.as_of {
        _ if value.is_valid => ONLINE,
        Some(_) => COMM_LOST,
        None => RESTART,
    };
    let object = match with {
        With::NothingOr(other) if (flags | quality) & !ON != ONLINE => return encode(group, other, value, unix_ms),
        With::NothingOr(_) if form == Number::Bit => vec![u8::from(flags == ON)],
        With::NothingOr(_) => bytes,
        With::Flags => [&[flags | quality], &bytes[..]].concat(),
        With::FlagsAndTime => [&[flags | quality], &bytes[..], &unix_ms.to_le_bytes()[..6]].concat(),
    };
    (variation, object)
}

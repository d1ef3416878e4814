//! Reads the objects of a request. It knows nothing of the points.

use std::ops::RangeInclusive;

use super::objects::Number;

/// Why a request cannot be carried out, as the flag that says so in a response's second byte of indications.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    UnknownFunction = 1,
    UnknownObject = 2,
    BadParameter = 4,
}

pub struct Header {
    pub group: u8,
    pub variation: u8,
    pub range: Range,
}

#[derive(PartialEq)]
pub enum Range {
    All,
    Between(RangeInclusive<u16>),
    AtMost(u16),
    /// So many objects follow, each after an index, which has two bytes if it is wide.
    Listed {
        count: u16,
        is_wide: bool,
    },
}

/// One object of a select or an operate.
pub struct Control {
    pub index: u16,
    pub is_binary: bool,
    /// `None` if it says neither on nor off, as a pulse does.
    pub value: Option<f64>,
    /// Where its status is, among the objects' bytes.
    pub status_at: usize,
}

/// What is left to read.
pub struct Cursor<'a>(pub &'a [u8]);

impl Cursor<'_> {
    pub fn take<const N: usize>(&mut self) -> Result<[u8; N], Fault> {
        let (&bytes, rest) = self.0.split_first_chunk().ok_or(Fault::BadParameter)?;
        self.0 = rest;
        Ok(bytes)
    }

    pub fn index(&mut self, is_wide: bool) -> Result<u16, Fault> {
        Ok(if is_wide { u16::from_le_bytes(self.take()?) } else { u8::from_le_bytes(self.take()?).into() })
    }

    /// `None` at the end.
    pub fn header(&mut self) -> Result<Option<Header>, Fault> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let [group, variation, qualifier] = self.take()?;
        let is_wide = matches!(qualifier, 0x01 | 0x08 | 0x28);
        let range = match qualifier {
            0x00 | 0x01 => {
                let range = self.index(is_wide)?..=self.index(is_wide)?;
                Range::Between(Some(range).filter(|it| !it.is_empty()).ok_or(Fault::BadParameter)?)
            }
            0x06 => Range::All,
            0x07 | 0x08 => Range::AtMost(self.index(is_wide)?),
            0x17 | 0x28 => Range::Listed { count: self.index(is_wide)?, is_wide },
            _ => return Err(Fault::BadParameter),
        };
        Ok(Some(Header { group, variation, range }))
    }

    /// As in a command.
    fn value(&mut self, form: Number) -> Result<Option<f64>, Fault> {
        const LATCH_ON: u8 = 0x03;
        const LATCH_OFF: u8 = 0x04;
        const CLOSE: u8 = 0x41;
        const TRIP: u8 = 0x81;
        Ok(Some(match form {
            // A relay's code and count, and two times that only a pulse needs.
            Number::Bit => match self.take::<10>()? {
                [LATCH_ON | CLOSE, 1, ..] => 1.0,
                [LATCH_OFF | TRIP, 1, ..] => 0.0,
                _ => return Ok(None),
            },
            Number::I16 => i16::from_le_bytes(self.take()?).into(),
            Number::I32 => i32::from_le_bytes(self.take()?).into(),
            Number::F32 => crate::commands::as_typed(f32::from_le_bytes(self.take()?)),
            Number::F64 => f64::from_le_bytes(self.take()?),
        }))
    }
}

pub fn controls(objects: &[u8]) -> Result<Vec<Control>, Fault> {
    let (mut cursor, mut controls) = (Cursor(objects), Vec::new());
    while let Some(Header { group, variation, range }) = cursor.header()? {
        let form = match (group, variation) {
            (12, 1) => Number::Bit,
            (41, 1..=4) => [Number::I32, Number::I16, Number::F32, Number::F64][usize::from(variation) - 1],
            _ => return Err(Fault::UnknownObject),
        };
        let Range::Listed { count, is_wide } = range else { return Err(Fault::BadParameter) };
        for _ in 0..count {
            let (index, value, [_status]) = (cursor.index(is_wide)?, cursor.value(form)?, cursor.take()?);
            let status_at = objects.len() - cursor.0.len() - 1;
            controls.push(Control { index, is_binary: form == Number::Bit, value, status_at });
        }
    }
    if controls.is_empty() { Err(Fault::BadParameter) } else { Ok(controls) }
}

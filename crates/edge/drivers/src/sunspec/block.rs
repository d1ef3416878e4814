//! The registers of one model: which are wanted, and what was given.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use poletop_number::Number;
use sunspec::{FixedSize, Model, Point, Value};

use crate::grid::is_blank;

pub const NOT_IMPLEMENTED: u16 = 0xffff;

/// The offsets of each of these points.
macro_rules! spans {
    ($model:ident: $($point:ident),*) => {
        vec![$($model::$point.offset..$model::$point.offset + $model::$point.length),*]
    };
}
pub(super) use spans;

pub struct Wanted {
    pub model: u16,
    /// The offsets of each point, in order. A request never ends inside one.
    pub points: Vec<Range<u16>>,
    /// For each scale factor that may move with its values: the offset of the first of those, and its own.
    pub factors: Vec<(u16, u16)>,
}

impl Wanted {
    pub fn new(model: u16, mut points: Vec<Range<u16>>) -> Wanted {
        points.sort_by_key(|point| point.start);
        points.dedup();
        Wanted { model, points, factors: Vec::new() }
    }

    pub fn whole(&self) -> Range<u16> {
        span_of(&self.points)
    }
}

/// From the first of these points to the last.
pub fn span_of(points: &[Range<u16>]) -> Range<u16> {
    points[0].start..points[points.len() - 1].end
}

#[derive(Clone, Debug, Default)]
pub struct Block {
    pub model: u16,
    /// The address of offset 0.
    pub address: u16,
    /// By offset. Those that are in none of the `pieces` are [`NOT_IMPLEMENTED`].
    pub words: Vec<u16>,
    /// The offsets of each request, in their order.
    pub pieces: Vec<Range<u16>>,
    /// Whether the registers before the first wanted point were read too, and any is not blank.
    pub has_other_points: bool,
    /// The offsets of the wanted points that the device does not give.
    pub unread: BTreeSet<u16>,
    /// The offsets of the points that do not show what they hold, and may be written all the same.
    pub write_only: BTreeSet<u16>,
}

impl Block {
    /// A point that the standard makes optional.
    pub fn optional<M: Model, T>(&self, point: Point<M, Option<T>>) -> Option<T>
    where
        Option<T>: Value,
    {
        point.from_data(&self.words).ok().flatten().filter(|_| !self.unread.contains(&point.offset))
    }

    /// A point that the standard requires, and a device may still leave out.
    pub fn required<M: Model, T: FixedSize>(&self, point: Point<M, T>) -> Option<T> {
        point.from_data(&self.words).ok().filter(|value| !value.is_invalid() && !self.unread.contains(&point.offset))
    }

    /// Each register that was read, after its offset.
    pub fn given(&self) -> impl Iterator<Item = (u16, u16)> {
        self.pieces.iter().cloned().flatten().map(|offset| (offset, self.words[usize::from(offset)]))
    }

    /// The few points that are given of a write-only control may well be all 0.
    pub fn is_blank(&self) -> bool {
        self.unread.is_empty() && is_blank(&Vec::from_iter(self.given().map(|(_, word)| word)))
    }
}

pub fn kilo(value: Option<impl Into<i128>>, scale: Option<i16>) -> Result<Option<Number>> {
    scaled(value, scale, 3)
}

/// `value` times ten to the `scale`, in units of ten to the `unit`.
pub fn scaled(value: Option<impl Into<i128>>, scale: Option<i16>, unit: i16) -> Result<Option<Number>> {
    let Some((value, scale)) = value.zip(scale) else { return Ok(None) };
    ensure!((-10..=10).contains(&scale), "{scale} is not a scale factor");
    let exponent = scale - unit + 6;
    let power = 10i128.pow(exponent.unsigned_abs().into());
    let millionths = if exponent < 0 { value.into() / power } else { value.into() * power };
    Number::from_millionths(millionths).ok().context("a value is out of range").map(Some)
}

/// Whether a register that is read as unsigned has any type's sign for "no value". Devices mix those up.
pub fn is_a_sign(word: u16) -> bool {
    matches!(word, 0x7fff..=0x8001 | 0xfffe..=NOT_IMPLEMENTED)
}

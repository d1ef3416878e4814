//! One device's readings of one input, packed: Lakeshore takes 14 million a minute.

use poletop_language::Number;
use poletop_plan::Snug;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Time;

/// Readings in a block. Each is stored as its difference from the one before, so a look-up unpacks up to this many.
const BLOCK: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// When it was taken.
    pub at: Time,
    pub values: SmallVec<[Number; 2]>,
}

/// In order of time, each with the same number of values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// Each block's first time, and where it begins in `bytes`.
    blocks: Vec<(Time, usize)>,
    bytes: Vec<u8>,
    count: usize,
    last: Cursor,
}

/// What the next reading is compared with: the one before, and the time between that and its own predecessor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Cursor {
    sample: Sample,
    period: i64,
}

impl Cursor {
    fn start_of_block(at: Time, width: usize) -> Cursor {
        Cursor { sample: Sample { at, values: SmallVec::from_elem(Number::ZERO, width) }, period: 0 }
    }

    /// Goes on to the next reading, unless that was taken after `limit`.
    fn advance(&mut self, bytes: &mut &[u8], limit: Time) -> Option<()> {
        self.period = self.period.checked_add(take(bytes)?)?;
        self.sample.at = Some(Time(self.sample.at.0.checked_add_signed(self.period)?)).filter(|&at| at <= limit)?;
        for value in &mut self.sample.values {
            *value = Number::try_from(value.millionths().checked_add(take(bytes)?)?).ok()?;
        }
        Some(())
    }
}

impl Series {
    /// Adds a reading no earlier than the last.
    pub fn push(&mut self, at: Time, values: &[Number]) {
        if self.count.is_multiple_of(BLOCK) {
            self.blocks.push_snug((at, self.bytes.len()));
            self.last = Cursor::start_of_block(at, values.len());
        }
        let period = at.0 as i64 - self.last.sample.at.0 as i64;
        put(&mut self.bytes, period - self.last.period);
        for (last, value) in self.last.sample.values.iter_mut().zip(values) {
            put(&mut self.bytes, value.millionths() - last.millionths());
            *last = *value;
        }
        (self.last.sample.at, self.last.period) = (at, period);
        self.count += 1;
    }

    /// The readings of both, which must have the same columns.
    pub fn merged(&self, other: &Series) -> Series {
        let (mut all, mut merged) = (Vec::from_iter(self.iter().chain(other.iter())), Series::default());
        all.sort_by_key(|sample| sample.at);
        all.iter().for_each(|sample| merged.push(sample.at, &sample.values));
        merged
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn last_at(&self) -> Option<Time> {
        (self.count > 0).then_some(self.last.sample.at)
    }

    pub fn iter(&self) -> impl Iterator<Item = Sample> {
        (0..self.blocks.len()).flat_map(|block| self.block(block))
    }

    /// Those taken at or after `from`.
    pub fn since(&self, from: Time) -> impl Iterator<Item = Sample> {
        let first = self.blocks.partition_point(|(start, _)| *start < from).saturating_sub(1);
        (first..self.blocks.len()).flat_map(|block| self.block(block)).skip_while(move |sample| sample.at < from)
    }

    /// The last one taken at or before `at`.
    pub fn latest(&self, at: Time) -> Option<Sample> {
        let block = self.blocks.partition_point(|(start, _)| *start <= at).checked_sub(1)?;
        let (mut cursor, mut bytes) = self.open(block);
        let passed = (0..BLOCK).map_while(|_| cursor.advance(&mut bytes, at)).count();
        (passed > 0).then_some(cursor.sample)
    }

    /// The one taken at exactly this time.
    pub fn taken_at(&self, at: Time) -> Option<Sample> {
        self.latest(at).filter(|sample| sample.at == at)
    }

    fn block(&self, block: usize) -> impl Iterator<Item = Sample> {
        let (mut cursor, mut bytes) = self.open(block);
        (0..BLOCK).map_while(move |_| cursor.advance(&mut bytes, Time(u64::MAX)).map(|()| cursor.sample.clone()))
    }

    fn open(&self, block: usize) -> (Cursor, &[u8]) {
        let (start, offset) = self.blocks[block];
        (Cursor::start_of_block(start, self.last.sample.values.len()), self.bytes.get(offset..).unwrap_or_default())
    }
}

/// Postcard writes a small number, of either sign, in few bytes.
fn put(bytes: &mut Vec<u8>, number: i64) {
    bytes.make_room(10);
    bytes.extend_from_slice(postcard::to_slice(&number, &mut [0; 10]).expect("ten bytes hold any i64"));
}

fn take(bytes: &mut &[u8]) -> Option<i64> {
    let (number, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(number)
}

//! The rows that cross one edge of a tree, and the bands within which their values do not matter.

use std::ops::Range;

use poletop_number::Bounds;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{Array, SmallVec};

use crate::Word;
use crate::packing::{FEWEST_PACKED, most_words, pack, put, take, unpack};
use crate::repeats::{lengthen, shorten};

type Bytes = SmallVec<[u8; 64]>;

/// Begins rows on the wire whose shape and tables have their lengths.
const LONG_HEADING: u8 = u8::MAX;

/// The whole present content of one edge, in one direction. Both ends know the plan, so no keys travel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// Which cells are empty, filled or marked. A change here is always news.
    pub shape: SmallVec<[u8; 8]>,
    /// The values, in the order of the cells.
    pub words: SmallVec<[Word; 4]>,
    /// The long runs of words that are one cell's rows. Each is packed by itself, which makes it much smaller.
    tables: Vec<Range<usize>>,
}

impl Rows {
    /// The compiler refuses a plan whose frames it expects to be longer than this.
    pub const MOST_BYTES: usize = 1_000_000;
    /// No more are decoded, however well they are packed.
    pub const MOST_WORDS: usize = 1 << 20;

    /// With no words yet.
    pub fn of_shape(bytes: usize) -> Rows {
        Rows { shape: smallvec::smallvec![0; bytes], ..Rows::default() }
    }

    /// Adds the words of one cell.
    pub fn push(&mut self, words: impl IntoIterator<Item = Word>) {
        let start = self.words.len();
        words.into_iter().for_each(|word| self.words.push(word));
        if self.words.len() - start >= FEWEST_PACKED {
            self.tables.push(start..self.words.len());
        }
    }

    /// Has all the words travel as one table, if they are in none and that takes fewer bytes.
    pub fn pack_if_shorter(&mut self) {
        if self.tables.is_empty() && self.words.iter().filter(|&&word| word != 0).count() >= FEWEST_PACKED {
            let (mut loose, mut packed) = (Bytes::new(), Bytes::new());
            self.words.iter().for_each(|&word| put(&mut loose, word));
            pack(&self.words, &mut packed);
            self.tables.extend((packed.len() < shorten(&loose).len()).then_some(0..self.words.len()));
        }
    }

    /// The most words that the cells of these fields can have, with the unread columns that did not travel.
    pub fn most_words_of_cells(&self, fields: &[crate::Field]) -> usize {
        let unread = fields.iter().map(|field| field.unread.count_ones() as usize).max().unwrap_or(0);
        self.words.len().saturating_mul(1 + unread).saturating_add(fields.len().saturating_mul(unread))
    }

    /// The shape comes first, and then each table, with its place and its length. A shape of one small byte with no tables
    /// is only that byte. The words that are in no table take up the rest, as variable-length integers.
    pub fn write(&self, bytes: &mut SmallVec<impl Array<Item = u8>>) {
        let (mut loose, mut tables, mut done) = (Bytes::new(), Bytes::new(), 0);
        for table in &self.tables {
            self.words[done..table.start].iter().for_each(|&word| put(&mut loose, word));
            [table.start - done, table.len()].into_iter().for_each(|count| put(&mut tables, count as Word));
            pack(&self.words[table.clone()], &mut tables);
            done = table.end;
        }
        self.words[done..].iter().for_each(|&word| put(&mut loose, word));
        match self.shape[..] {
            [small] if small != LONG_HEADING && tables.is_empty() => bytes.push(small),
            _ => {
                let heading = (LONG_HEADING, shorten(&self.shape), tables);
                bytes.extend(postcard::to_extend(&heading, Bytes::new()).expect("bytes always encode"));
            }
        }
        bytes.extend_from_slice(&shorten(&loose));
    }

    /// Takes all of what [`Rows::write`] gave. `None` if that is damaged.
    pub fn read(bytes: &[u8]) -> Option<Rows> {
        let ((shape, mut tables), loose): ((&[u8], &[u8]), _) = match bytes.split_at_checked(1)? {
            ([LONG_HEADING], rest) => postcard::take_from_bytes(rest).ok()?,
            (small, rest) => ((small, &[]), rest),
        };
        let (mut rows, loose) = (Rows { shape: lengthen(shape)?, ..Rows::default() }, lengthen::<[u8; 64]>(loose)?);
        let mut loose = &loose[..];
        while !tables.is_empty() {
            (0..take(&mut tables)?).try_for_each(|_| rows.read_word(&mut loose))?;
            rows.read_table(&mut tables)?;
        }
        while !loose.is_empty() {
            rows.read_word(&mut loose)?;
        }
        Some(rows)
    }

    fn read_word(&mut self, bytes: &mut &[u8]) -> Option<()> {
        take(bytes).filter(|_| self.words.len() < Rows::MOST_WORDS).map(|word| self.words.push(word))
    }

    fn read_table(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let (start, count) = (self.words.len(), usize::try_from(take(bytes)?).ok()?);
        if !(FEWEST_PACKED..=most_words(bytes.len()).min(Rows::MOST_WORDS - start)).contains(&count) {
            return None;
        }
        self.words.resize(start + count, 0);
        self.tables.push(start..start + count);
        unpack(bytes, &mut self.words[start..])
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Bytes::new();
        self.write(&mut bytes);
        bytes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Rows, D::Error> {
        Rows::read(&Bytes::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("damaged rows"))
    }
}

/// How far one word of a frame may move before its reader should be told.
///
/// For example, under the rule `over(F) if voltage(B, V), V > 1.05`, a reading of 1.02 has a `firm` band that ends at
/// 1.05. Bands are a matter of time and never of safety: renewals carry exact values, whatever the bands say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Band {
    /// Within this, no setpoint moves by more than a little. It lies inside `firm`.
    pub calm: Interval,
    /// Within this, no row comes or goes.
    pub firm: Interval,
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub low: Word,
    pub high: Word,
}

impl Interval {
    pub const ALL: Interval = Interval { low: Word::MIN, high: Word::MAX };

    /// A distance of [`u64::MAX`] leaves that side open.
    pub fn around(word: Word, below: u64, above: u64) -> Interval {
        Interval { low: word.saturating_sub_unsigned(below), high: word.saturating_add_unsigned(above) }
    }

    pub fn contains(self, word: Word) -> bool {
        self.low <= word && word <= self.high
    }
}

impl From<Bounds> for Interval {
    fn from(Bounds { low, high }: Bounds) -> Interval {
        Interval { low: low.millionths(), high: high.millionths() }
    }
}

impl Band {
    /// A setpoint's move of less than one part in this many can wait for a renewal.
    pub const SETPOINT_PARTS: u64 = 100;

    /// A neighbour keeps the band that it was told until that has this many times the room that it should.
    pub const TOLERANCE: u64 = 2;

    /// For a value of which nothing is known: every change is passed on, and none is news.
    pub fn busy(word: Word) -> Band {
        Band { calm: Interval::around(word, 0, 0), firm: Interval::ALL }
    }

    pub fn of_setpoint(word: Word) -> Band {
        let little = word.unsigned_abs() / Band::SETPOINT_PARTS;
        Band { calm: Interval::around(word, little, little), firm: Interval::ALL }
    }
}

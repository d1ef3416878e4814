//! Bands on the wire, and when a neighbour must be told new ones.
//!
//! They travel as distances from the words of one of the neighbour's own frames. Each word has a byte that says, for
//! each of its four sides, whether it is closed, open, the same as the firm band's, or given in two more bytes.

use poletop_plan::{Band, Interval, Rows, Word};
use smallvec::SmallVec;

const CLOSED: u8 = 0;
const OPEN: u8 = 1;
const GIVEN: u8 = 2;
const AS_FIRM: u8 = 3;
/// No firm band, and no room in the calm one. Words at the end that are like this are left out.
const BUSY: u8 = OPEN | OPEN << 2;

/// The bands around the words of rows of one shape.
#[derive(Clone, Debug, Default)]
pub struct Banded {
    shape: SmallVec<[u8; 8]>,
    bands: Vec<Band>,
}

impl Banded {
    /// One for each word, or none at all if the rows have another shape.
    pub fn of(&self, rows: &Rows) -> &[Band] {
        if self.shape == rows.shape && self.bands.len() == rows.words.len() { &self.bands } else { &[] }
    }

    /// What is left out, or damaged, is busy.
    pub fn decode(rows: &Rows, mut bytes: &[u8]) -> Banded {
        let bands = rows.words.iter().map(|&word| take_band(word, &mut bytes).unwrap_or(Band::busy(word))).collect();
        Banded { shape: rows.shape.clone(), bands }
    }
}

/// Firm below and above, then calm below and above. A word outside its band is busy until it is given another.
fn sides(band: Band, word: Word) -> [u64; 4] {
    let room = |interval: Interval, otherwise: u64| {
        let side = |end: Word, open: Word| if end == open { u64::MAX } else { end.abs_diff(word) };
        if interval.contains(word) {
            [side(interval.low, Word::MIN), side(interval.high, Word::MAX)]
        } else {
            [otherwise; 2]
        }
    };
    let ([firm_below, firm_above], [below, above]) = (room(band.firm, u64::MAX), room(band.calm, 0));
    [firm_below, firm_above, below, above]
}

pub fn encode(rows: &Rows, bands: &[Band]) -> Vec<u8> {
    let (mut bytes, mut needed) = (Vec::new(), 0);
    for (&word, &band) in rows.words.iter().zip(bands) {
        let (sides, at) = (sides(band, word), bytes.len());
        bytes.push(0);
        for (index, &side) in sides.iter().enumerate() {
            let kind = match side {
                0 => CLOSED,
                u64::MAX => OPEN,
                _ if index >= 2 && side == sides[index - 2] => AS_FIRM,
                _ => GIVEN,
            };
            bytes[at] |= kind << (index * 2);
            bytes.extend((kind == GIVEN).then(|| shorten(side).to_le_bytes()).into_iter().flatten());
        }
        needed = if bytes[at] == BUSY { needed } else { bytes.len() };
    }
    bytes.truncate(needed);
    bytes
}

fn take_band(word: Word, bytes: &mut &[u8]) -> Option<Band> {
    let (kinds, mut sides) = (*bytes.split_off_first()?, [0; 4]);
    for index in 0..4 {
        sides[index] = match kinds >> (index * 2) & 3 {
            CLOSED => 0,
            OPEN => u64::MAX,
            GIVEN => lengthen(u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?)),
            _ => sides[index % 2],
        };
    }
    Some(Band { firm: Interval::around(word, sides[0], sides[1]), calm: Interval::around(word, sides[2], sides[3]) })
}

/// Six bits of exponent and the ten leading bits, rounded toward zero.
fn shorten(distance: u64) -> u16 {
    let shift = (u64::BITS - distance.leading_zeros()).saturating_sub(10);
    (shift << 10) as u16 | (distance >> shift) as u16
}

fn lengthen(short: u16) -> u64 {
    u64::from(short & 1_023).saturating_mul(1 << (short >> 10))
}

/// How the bands that a neighbour was told compare with those that would be worked out for it now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    Good,
    /// It could be given much more room. That can ride on the next frame.
    Cramped,
    /// It has left them, or has over twice the room that it should.
    Wrong,
}

pub fn fit(told: &Banded, rows: &Rows, bands: &[Band]) -> Fit {
    let told = told.of(rows);
    let of_word = |(at, (&word, &band)): (usize, (&Word, &Band))| {
        let told = told.get(at).copied().unwrap_or(Band::busy(word));
        let (had, should) = (sides(told, word), sides(band, word));
        let is_too_wide = |(had, should): (u64, u64)| should != u64::MAX && had / Band::TOLERANCE > should;
        let is_cramped = |(had, should): (u64, u64)| had != u64::MAX && had < should / 4;
        let has_no_room = had[2..] == [0, 0] || !told.calm.contains(word);
        if had.into_iter().zip(should).any(is_too_wide) || has_no_room && should[2..] != [0, 0] && had != should {
            Fit::Wrong
        } else if had.into_iter().zip(should).any(is_cramped) {
            Fit::Cramped
        } else {
            Fit::Good
        }
    };
    rows.words.iter().zip(bands).enumerate().map(of_word).max().unwrap_or(Fit::Good)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn under(word: Word, limit: Word) -> (Rows, [Band; 2]) {
        let interval = Interval { high: limit, ..Interval::ALL };
        let mut rows = Rows::default();
        rows.push([word, 7]);
        (rows, [Band { calm: interval, firm: interval }, Band::busy(7)])
    }

    #[test]
    fn a_threshold_takes_three_bytes_and_is_rounded_inward() {
        let (rows, bands) = under(1_020_001, 1_050_000);
        let bytes = encode(&rows, &bands);
        let decoded = Banded::decode(&rows, &bytes);
        assert_eq!(bytes.len(), 3);
        assert!((1_049_950..=1_050_000).contains(&decoded.of(&rows)[0].firm.high));
        assert_eq!((decoded.of(&rows)[0].calm.low, decoded.of(&rows)[1]), (Word::MIN, Band::busy(7)));
    }

    #[test]
    fn bands_are_told_again_only_when_they_are_left_or_much_too_wide() {
        let (rows, bands) = under(1_020_000, 1_050_000);
        let told = Banded::decode(&rows, &encode(&rows, &bands));
        let fits = |(word, limit)| {
            let (rows, bands) = under(word, limit);
            fit(&told, &rows, &bands)
        };
        let cases = [(1_040_000, 1_050_000), (1_040_000, 1_042_000), (1_060_000, 1_090_000), (1_040_000, 1_200_000)];
        assert_eq!(cases.map(fits), [Fit::Good, Fit::Wrong, Fit::Wrong, Fit::Cramped]);
    }
}

//! Bands on the wire, and when a neighbour must be told new ones.
//!
//! Each word has a byte that says, for each of its four ends, whether it is open, the same as the firm band's, the same as the
//! last that was given, or given as a difference from that. They refer to no frame, so any host of the neighbour can use them.

use std::sync::Arc;

use poletop_plan::repeats::{lengthen, shorten};
use poletop_plan::{Band, Interval, Rows, Word};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Note;

const AS_LAST: u8 = 0;
const OPEN: u8 = 1;
const GIVEN: u8 = 2;
const AS_FIRM: u8 = 3;
/// No firm band, and no room in the calm one. Words at the end that are like this are left out.
const BUSY: u8 = u8::MAX;
/// The firm band's low and high, and then the calm one's.
const OPEN_ENDS: [Word; 4] = [Word::MIN, Word::MAX, Word::MIN, Word::MAX];

/// What a frame is to the node that gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    None,
    Move,
    News,
}

impl Change {
    /// From the `old` rows, for a node that has put these bands on them. A word with none is busy.
    pub fn between(old: &Rows, new: &Rows, bands: Option<&Bands>) -> Change {
        if old.shape != new.shape || old.words.len() != new.words.len() {
            return Change::News;
        }
        let bands = bands.filter(|_| old.words != new.words).map(|bands| bands.of(old)).unwrap_or_default();
        let of_word = |(at, (&was, &is)): (usize, (&Word, &Word))| {
            let Band { firm, calm } = bands.get(at).copied().unwrap_or(Band::busy(was));
            if firm.contains(was) != firm.contains(is) {
                Change::News
            } else if was == is || calm.contains(was) && calm.contains(is) {
                Change::None
            } else {
                Change::Move
            }
        };
        old.words.iter().zip(&new.words).enumerate().map(of_word).max().unwrap_or(Change::None)
    }
}

/// The bands that each end of an edge has put on the other's rows.
#[derive(Clone, Debug, Default)]
pub struct Banding {
    ours: Option<Bands>,
    /// The digest of those that the neighbour last said it works to.
    acknowledged: u8,
    theirs: Option<Bands>,
}

impl Banding {
    /// Puts these bands on the neighbour's rows. Says what that is to it: unless it is nothing, it should be told before the next note.
    pub fn wish(&mut self, rows: &Rows, bands: &[Band]) -> Change {
        let told = self.ours.as_ref().map(|ours| ours.of(rows)).unwrap_or_default();
        let fit = fit(&told, rows, bands);
        if fit != Fit::Good || told.len() < bands.len() {
            let new = Bands::new(rows, bands);
            let last = self.ours.as_ref().filter(|&last| *last != new);
            let digests = last.map_or([0; 2], |last| [last.digest, self.acknowledged]);
            self.ours = Some(new.told_apart_from(digests, rows));
        }
        match fit {
            Fit::Good | Fit::Cramped => Change::None,
            Fit::Wrong => Change::Move,
            Fit::Blind => Change::News,
        }
    }

    /// Whether we have put any on rows of this shape.
    pub fn has_wished_for(&self, rows: &Rows) -> bool {
        rows.words.is_empty() || self.ours.as_ref().is_some_and(|ours| ours.ends_for(rows).is_some())
    }

    /// The neighbour's band on each of these words of ours. There are none if they were for another shape.
    pub fn allowed(&self, rows: &Rows) -> Vec<Band> {
        self.theirs.as_ref().map(|theirs| theirs.of(rows)).unwrap_or_default()
    }

    /// Whether any word has moved, and is outside one `kind` of band. A word with none is busy.
    pub fn has_left(&self, old: &Rows, new: &Rows, kind: fn(Band) -> Interval) -> bool {
        if old.shape != new.shape || old.words.len() != new.words.len() {
            return true;
        }
        let allowed = if old.words == new.words { Vec::new() } else { self.allowed(new) };
        let has_left = |(at, (&was, &is)): (usize, (&Word, &Word))| {
            is != was && !kind(allowed.get(at).copied().unwrap_or(Band::busy(was))).contains(is)
        };
        old.words.iter().zip(&new.words).enumerate().any(has_left)
    }

    pub fn ours(&self) -> Option<&Bands> {
        self.ours.as_ref()
    }

    pub fn theirs(&self) -> Option<&Bands> {
        self.theirs.as_ref()
    }

    pub fn forget_ours(&mut self) {
        self.ours = None;
    }

    pub fn hear(&mut self, note: &Note) {
        self.acknowledged = note.banded;
        if note.bands.is_some() {
            self.theirs.clone_from(&note.bands);
        }
    }

    /// Whether the neighbour has yet to say that it works to ours.
    pub fn is_untold(&self) -> bool {
        self.ours.as_ref().is_some_and(|ours| ours.digest != self.acknowledged)
    }

    pub fn write(&self, note: &mut Note) {
        note.banded = self.theirs.as_ref().map_or(0, |theirs| theirs.digest);
        note.bands = self.ours.clone().filter(|_| self.is_untold());
    }
}

/// The bands on rows of one shape.
#[derive(Clone, Debug, PartialEq)]
pub struct Bands {
    /// They begin with a digest of the shape.
    bytes: Arc<[u8]>,
    /// Never 0.
    digest: u8,
}

fn digest_of_shape(rows: &Rows) -> [u8; 2] {
    let digest = rows.shape.iter().fold(rows.words.len() as u16, |sum, &byte| sum.wrapping_mul(257) ^ u16::from(byte));
    digest.to_le_bytes()
}

impl Bands {
    /// A word that is outside a band is as if it had none.
    pub fn new(rows: &Rows, bands: &[Band]) -> Bands {
        let mut bytes = Vec::from(digest_of_shape(rows));
        let (mut needed, mut last): (_, Word) = (bytes.len(), 0);
        for (&word, &band) in rows.words.iter().zip(bands) {
            let [firm_below, firm_above, below, above] = room(band, word);
            let (firm, calm) = (Interval::around(word, firm_below, firm_above), Interval::around(word, below, above));
            if (Band { firm, calm }) == Band::busy(word) {
                bytes.push(BUSY);
                continue;
            }
            let (ends, at) = ([firm.low, firm.high, calm.low, calm.high], bytes.len());
            bytes.push(0);
            for (index, &end) in ends.iter().enumerate() {
                let kind = match end {
                    _ if end == OPEN_ENDS[index] => OPEN,
                    _ if index >= 2 && end == ends[index - 2] => AS_FIRM,
                    _ if end == last => AS_LAST,
                    _ => GIVEN,
                };
                bytes[at] |= kind << (index * 2);
                if kind == GIVEN {
                    bytes = postcard::to_extend(&end.wrapping_sub(last), bytes).expect("a word always encodes");
                    last = end;
                }
            }
            needed = bytes.len();
        }
        Bands::from_bytes(&bytes[..needed])
    }

    fn from_bytes(bytes: &[u8]) -> Bands {
        let sum = bytes.iter().fold(0, |sum: u32, &byte| (sum * 6 + u32::from(byte) + 1) % 251);
        Bands { bytes: bytes.into(), digest: sum as u8 + 1 }
    }

    /// The same bands, with neither of these digests. A neighbour that has others with their digest would never be sent them.
    fn told_apart_from(self, digests: [u8; 2], rows: &Rows) -> Bands {
        let padded = |last| [&self.bytes[..], &vec![BUSY; rows.words.len()], &[last]].concat();
        let mut all = std::iter::once(self.clone()).chain((0..3).map(|last| Bands::from_bytes(&padded(last))));
        all.find(|bands| !digests.contains(&bands.digest)).expect("each last byte gives another digest")
    }

    pub fn digest(&self) -> u8 {
        self.digest
    }

    /// In bytes, unpacked.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    fn ends_for(&self, rows: &Rows) -> Option<&[u8]> {
        self.bytes.strip_prefix(&digest_of_shape(rows))
    }

    /// One for each word, or none at all if the rows have another shape. What is left out, or damaged, is busy.
    pub fn of(&self, rows: &Rows) -> Vec<Band> {
        let Some(mut bytes) = self.ends_for(rows) else { return Vec::new() };
        let mut last = 0;
        rows.words.iter().map(|&word| take_band(&mut bytes, &mut last).unwrap_or(Band::busy(word))).collect()
    }

    /// What these rows are to the node that gave the bands. All that is known of the rows that it holds is that they are inside.
    pub fn judge(&self, rows: &Rows) -> Change {
        let Some(mut bytes) = self.ends_for(rows) else { return Change::News };
        let mut last = 0;
        let of_word = |&word: &Word| match take_band(&mut bytes, &mut last) {
            Some(band) if !band.firm.contains(word) => Change::News,
            Some(band) if band.calm.contains(word) => Change::None,
            _ => Change::Move,
        };
        rows.words.iter().map(of_word).max().unwrap_or(Change::None)
    }
}

/// Neighbouring words mostly have the same kind of band.
impl Serialize for Bands {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&shorten(&self.bytes))
    }
}

impl<'de> Deserialize<'de> for Bands {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Bands, D::Error> {
        let bytes = lengthen::<[u8; 128]>(&Vec::deserialize(deserializer)?);
        Ok(Bands::from_bytes(&bytes.ok_or_else(|| de::Error::custom("damaged bands"))?))
    }
}

fn take_band(bytes: &mut &[u8], last: &mut Word) -> Option<Band> {
    let (kinds, mut ends) = (*bytes.split_off_first().filter(|&&kinds| kinds != BUSY)?, OPEN_ENDS);
    for index in 0..4 {
        ends[index] = match kinds >> (index * 2) & 3 {
            OPEN => OPEN_ENDS[index],
            AS_FIRM => ends[index % 2],
            AS_LAST => *last,
            _ => {
                let (difference, rest) = postcard::take_from_bytes(bytes).ok()?;
                (*last, *bytes) = (last.wrapping_add(difference), rest);
                *last
            }
        };
    }
    Some(Band { firm: Interval { low: ends[0], high: ends[1] }, calm: Interval { low: ends[2], high: ends[3] } })
}

/// From a word to each end of its band. One that is outside its band is busy until it is given another.
fn room(band: Band, word: Word) -> [u64; 4] {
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

/// How the bands that a neighbour was told compare with those that would be worked out for it now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    Good,
    /// It could be given much more room. That can ride on the next frame.
    Cramped,
    /// It has left them, or has over twice the room that it should.
    Wrong,
    /// The same, of a firm band. A comparison could change its outcome unseen.
    Blind,
}

fn fit(told: &[Band], rows: &Rows, bands: &[Band]) -> Fit {
    let of_word = |(at, (&word, &band)): (usize, (&Word, &Band))| {
        let told = told.get(at).copied().unwrap_or(Band::busy(word));
        let (had, should) = (room(told, word), room(band, word));
        let is_too_wide = |(had, should): (u64, u64)| should != u64::MAX && had / Band::TOLERANCE > should;
        let is_cramped = |(had, should): (u64, u64)| had != u64::MAX && had < should / 4;
        let has_no_room = had[2..] == [0, 0] || !told.calm.contains(word);
        if had.into_iter().zip(should).take(2).any(is_too_wide) {
            Fit::Blind
        } else if had.into_iter().zip(should).any(is_too_wide) || has_no_room && should[2..] != [0, 0] && had != should
        {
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
    fn new_bands_are_sent_though_the_last_had_their_digest() {
        let (rows, narrow) = under(1_020_001, 1_050_000);
        let digest = Bands::new(&rows, &narrow).digest();
        let mut wider = (2_000_000..).map(|limit| under(1_020_001, limit).1);
        let wide = wider.find(|wide| Bands::new(&rows, wide).digest() == digest).unwrap();
        let (mut host, mut gateway) = (Banding::default(), Banding::default());
        let channel = crate::edge::Channel { tree: poletop_plan::TreeName(1), child: 1 };
        for bands in [wide, narrow] {
            let mut note = Note::new(channel, crate::edge::Header::Down(Default::default()), None);
            host.wish(&rows, &bands);
            host.write(&mut note);
            gateway.hear(&note);
            gateway.write(&mut note);
            host.hear(&note);
            assert_eq!(gateway.allowed(&rows), bands);
        }
    }

    #[test]
    fn a_threshold_takes_five_bytes_and_holds_only_for_its_own_shape() {
        let (mut rows, bands) = under(1_020_001, 1_050_000);
        let told = Bands::new(&rows, &bands);
        assert_eq!(told.ends_for(&rows).map(<[_]>::len), Some(5));
        assert_eq!(told.of(&rows), bands);
        rows.shape.push(1);
        assert_eq!(told.of(&rows), []);
    }

    #[test]
    fn no_band_is_rounded_on_the_wire() {
        let rooms = [0, 1, 127, 128, 29_999, (1 << 24) + 1, (1 << 53) + 1];
        for word in [0, -1, 1_020_001, -(1 << 60)] {
            for (below, above) in rooms.into_iter().flat_map(|below| rooms.map(|above| (below, above))) {
                let calm = Interval::around(word, below, above);
                let bands =
                    [Band { calm, firm: calm }, Band { calm, firm: Interval::around(word, below * 3, above + 1) }];
                let mut rows = Rows::default();
                rows.push([word; 2]);
                let heard: Bands = postcard::from_bytes(&crate::message::encode(&Bands::new(&rows, &bands))).unwrap();
                assert_eq!(heard.of(&rows), bands);
            }
        }
    }

    #[test]
    fn bands_are_told_again_only_when_they_are_left_or_much_too_wide() {
        let (rows, bands) = under(1_020_000, 1_050_000);
        let told = Bands::new(&rows, &bands);
        let fits = |(word, limit)| {
            let (rows, bands) = under(word, limit);
            fit(&told.of(&rows), &rows, &bands)
        };
        let cases = [(1_040_000, 1_050_000), (1_040_000, 1_042_000), (1_060_000, 1_090_000), (1_040_000, 1_200_000)];
        assert_eq!(cases.map(fits), [Fit::Good, Fit::Blind, Fit::Blind, Fit::Cramped]);
    }
}

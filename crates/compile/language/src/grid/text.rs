//! The text of a CSV file, in chunks that its editions share.
//!
//! A file of a million rows is some 25 MB, and most edits to it are a row or two. An edition copies only the chunks that
//! differ, and each chunk is read only once. So editing, reading and comparing editions cost about as much as the edit.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::block::Block;
use crate::{Diagnostics, Source};

/// Reading one takes about 0.2 ms, and a million rows are under a thousand of them.
const CHUNK_BYTES: usize = if cfg!(test) { 8 } else { 32 << 10 };

/// Some bytes of a text, and what replaces them.
pub type Splice = (Range<usize>, String);

/// Cheap to clone. It is serialized as one string.
#[derive(Clone, Debug, Default)]
pub struct CsvText(Arc<[Arc<Chunk>]>);

#[derive(Debug)]
struct Chunk {
    source: Arc<Source>,
    /// `None` if it is not well-formed by itself.
    block: OnceLock<(Opening, Option<Arc<Block>>)>,
}

/// The separator that a chunk was read with, and the byte at which that began.
type Opening = (u8, usize);

impl CsvText {
    pub fn new(text: &str) -> CsvText {
        CsvText(chunks(text).collect())
    }

    /// One after another.
    pub fn concat<'a>(texts: impl IntoIterator<Item = &'a CsvText>) -> CsvText {
        CsvText(texts.into_iter().flat_map(|text| text.0.iter().cloned()).collect())
    }

    pub fn bytes(&self) -> usize {
        self.texts().map(str::len).sum()
    }

    pub(super) fn texts(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.0.iter().map(|chunk| chunk.text())
    }

    /// `None` unless the splices are in order, apart, and within the text.
    pub fn spliced(&self, splices: &[Splice]) -> Option<CsvText> {
        let (mut made, mut splices) = (Vec::with_capacity(self.0.len()), splices.iter().peekable());
        // The new text that is in no chunk yet, and how much of the old has been copied or replaced.
        let (mut loose, mut done, mut start) = (String::new(), 0, 0);
        for (place, chunk) in self.0.iter().enumerate() {
            let (text, is_last) = (chunk.text(), place + 1 == self.0.len());
            let end = start + text.len();
            while let Some((replaced, new)) = splices.next_if(|(replaced, _)| replaced.start < end || is_last) {
                loose.extend([text.get(done - start..replaced.start.checked_sub(start)?)?, new]);
                done = Some(replaced.end).filter(|&end| end >= replaced.start)?;
            }
            if done == start && loose.is_empty() {
                made.push(chunk.clone());
            } else if done < end {
                loose += text.get(done - start..)?;
                made.extend(chunks(&std::mem::take(&mut loose)));
            }
            (done, start) = (done.max(end), end);
        }
        // Only an empty text leaves any.
        for (replaced, new) in splices {
            loose += Some(new).filter(|_| *replaced == (0..0))?;
        }
        made.extend(chunks(&loose));
        (done == start).then(|| CsvText(made.into()))
    }

    /// For each stretch in which the two share no chunk: where it starts in this text, and what each has there.
    pub fn unshared_with(&self, new: &CsvText) -> Vec<(usize, [String; 2])> {
        if Arc::ptr_eq(&self.0, &new.0) {
            return Vec::new();
        }
        let places: FxHashMap<_, usize> = new.0.iter().map(Arc::as_ptr).zip(0..).collect();
        let joined = |chunks: &[Arc<Chunk>]| chunks.iter().map(|chunk| chunk.text()).collect::<String>();
        let (mut stretches, mut start, mut old_from, mut new_from) = (Vec::new(), 0, 0, 0);
        for (old_at, chunk) in self.0.iter().enumerate() {
            if let Some(&new_at) = places.get(&Arc::as_ptr(chunk)).filter(|&&at| at >= new_from) {
                let texts = [joined(&self.0[old_from..old_at]), joined(&new.0[new_from..new_at])];
                let after = start + texts[0].len() + chunk.text().len();
                stretches.push((start, texts));
                (start, old_from, new_from) = (after, old_at + 1, new_at + 1);
            }
        }
        stretches.push((start, [joined(&self.0[old_from..]), joined(&new.0[new_from..])]));
        stretches.retain(|(_, [old, new])| old != new);
        stretches
    }

    /// The records of each chunk, from byte `start` of the first. `None` unless each chunk is well-formed by itself.
    pub(super) fn blocks(&self, separator: u8, start: usize) -> Option<Vec<Arc<Block>>> {
        let read = |(place, chunk): (usize, &Arc<Chunk>)| {
            let wanted = (separator, if place == 0 { start } else { 0 });
            let (found, block) = chunk.block.get_or_init(|| {
                let mut errors = Diagnostics::default();
                // The reader would take that character for the mark of a file's start.
                if chunk.text()[wanted.1..].starts_with('\u{feff}') {
                    return (wanted, None);
                }
                let block = Block::read(&chunk.source, separator, wanted.1, &mut errors).ok();
                (wanted, block.filter(|_| errors.is_empty()).map(Arc::new))
            });
            block.clone().filter(|block| *found == wanted && (block.ends_a_line || place + 1 == self.0.len()))
        };
        let unread = Vec::from_iter(self.0.iter().enumerate().filter(|(_, chunk)| chunk.block.get().is_none()));
        unread.into_par_iter().for_each(|chunk| drop(read(chunk)));
        self.0.iter().enumerate().map(read).collect()
    }
}

impl Chunk {
    fn text(&self) -> &str {
        &self.source.text
    }
}

/// Each ends with a line, and has an even number of quotes, so that it does not end inside a cell.
fn chunks(mut rest: &str) -> impl Iterator<Item = Arc<Chunk>> {
    std::iter::from_fn(move || {
        let least = rest.ceil_char_boundary(if rest.len() < 2 * CHUNK_BYTES { rest.len() } else { CHUNK_BYTES });
        let (mut end, mut quotes) = (least, rest[..least].matches('"').count());
        for line in rest[least..].split_inclusive('\n') {
            (end, quotes) = (end + line.len(), quotes + line.matches('"').count());
            if quotes % 2 == 0 {
                break;
            }
        }
        let text;
        (text, rest) = rest.split_at(end);
        let source = Arc::new(Source { name: String::new(), text: text.to_owned() });
        (end > 0).then(|| Arc::new(Chunk { source, block: OnceLock::new() }))
    })
}

impl fmt::Display for CsvText {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.texts().try_for_each(|text| f.write_str(text))
    }
}

impl Serialize for CsvText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for CsvText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<CsvText, D::Error> {
        Ok(CsvText::new(&String::deserialize(deserializer)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sheet;

    fn lines(dice: &mut fastrand::Rng) -> String {
        let usual = ["a,b\n", "é,1\r\n", "c,d\n", "\"x\ny\",z\n", ",\n", "\n", "e,\"\"\"\"\n"];
        let odd = ["5\",b\n", "\u{feff}a,b\n", "a\n", "\"", "f,g", "sep=;\n"];
        let count = dice.usize(..9);
        let line = |_| if dice.u8(..25) == 0 { odd[dice.usize(..odd.len())] } else { usual[dice.usize(..usual.len())] };
        (0..count).map(line).collect()
    }

    fn rows(sheet: &Sheet, rows: impl IntoIterator<Item = usize>) -> Vec<Vec<&str>> {
        rows.into_iter().map(|row| sheet.row(row).collect()).collect()
    }

    #[test]
    fn editions_in_chunks_read_and_differ_as_their_whole_texts_do() {
        let (mut dice, mut compared) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..20_000 {
            let whole = format!("id,x\n{}{}", lines(&mut dice), lines(&mut dice));
            let ends = Vec::from_iter(whole.match_indices('\n').map(|(at, _)| at + 1).chain([0, 1, whole.len()]));
            let mut cuts = [0; 4].map(|_| *dice.choice(&ends).unwrap());
            cuts.sort_unstable();
            let splices = [(cuts[0]..cuts[1], lines(&mut dice)), (cuts[2]..cuts[3], lines(&mut dice))];
            let mut edited = whole.clone();
            splices.iter().rev().for_each(|(range, text)| edited.replace_range(range.clone(), text));

            let old = CsvText::new(&whole);
            let (before, new) = (Sheet::of_text("t".into(), &old), old.spliced(&splices).unwrap());
            assert_eq!(new.to_string(), edited);
            let back = old.unshared_with(&new).into_iter().map(|(at, [old, new])| (at..at + old.len(), new));
            assert_eq!(old.spliced(&Vec::from_iter(back)).unwrap().to_string(), edited);

            let both = [Sheet::of_text("t".into(), &new), Sheet::parse("t".into(), edited.clone())];
            let show = |sheet: &Sheet| {
                let all = 0..sheet.row_count();
                format!("{:?}", (rows(sheet, all.clone()), Vec::from_iter(all.map(|row| sheet.row_span(row)))))
            };
            let [chunked, plain] = both.each_ref().map(|it| it.as_ref().map(show).map_err(|it| it.to_string()));
            assert_eq!(chunked, plain, "{edited:?}");

            if let (Ok(before), Ok(after)) = (&before, &both[0]) {
                let [gone, come] = before.difference(after);
                let mut sums = [(before, after, come), (after, before, gone)]
                    .map(|(one, other, more)| [rows(one, 0..one.row_count()), rows(other, more)].concat());
                sums.iter_mut().for_each(|rows| rows.sort());
                assert_eq!(sums[0], sums[1]);
                let scanned = (0..after.row_count()).filter(|&row| after.cell(row, 0) == "c");
                assert!(after.rows_with(0, "c").eq(scanned));
                compared += 1;
            }
        }
        assert!(compared > 5_000);
    }

    #[test]
    fn splices_that_do_not_fit_are_refused() {
        let text = CsvText::new("id,x\né,1\nb,2\nc,3\nd,4\ne,5\n");
        for ranges in [[0..1, 20..99], [0..1, 99..99], [0..1, 6..7], [12..20, 3..4], [0..15, 12..20]] {
            assert!(text.spliced(&ranges.clone().map(|range| (range, String::new()))).is_none(), "{ranges:?}");
        }
    }
}

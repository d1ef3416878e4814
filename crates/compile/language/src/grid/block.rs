//! The records of some lines of a CSV file.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::spaces::is_padded;
use crate::diagnostic::words::counted;
use crate::{Diagnostic, Diagnostics, Source, Span};

/// A filter then wrongly passes about one cell in 3,000.
const RECORDS_PER_WORD: usize = 2;

/// Where a filter has a cell.
pub struct Sought {
    /// As a share of the filter's length.
    place: u32,
    bits: u64,
}

impl Sought {
    pub fn of(cell: &str) -> Sought {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(cell);
        Sought { place: (hash >> 32) as u32, bits: (0..5).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)) }
    }

    fn word(&self, words: usize) -> usize {
        ((u64::from(self.place) * words as u64) >> 32) as usize
    }
}

#[derive(Debug, Default)]
pub struct Block {
    pub width: usize,
    /// Of its text.
    pub bytes: usize,
    pub ends_a_line: bool,
    /// Every cell without its quoting, end to end.
    cells: String,
    /// Where each cell starts in `cells`, and then where the last one ends.
    cell_starts: Vec<u32>,
    /// Where each record starts in the text.
    record_starts: Vec<u32>,
    /// The records that have a cell with spaces around it.
    pub padded: Vec<u32>,
    /// A Bloom filter of each column that has been searched.
    filters: Vec<OnceLock<Box<[u64]>>>,
}

impl Block {
    /// From byte `start` on. Stops at broken quoting, since nothing after it can be trusted to be in its column.
    pub fn read(
        source: &Arc<Source>,
        separator: u8,
        start: usize,
        errors: &mut Diagnostics,
    ) -> Result<Block, Box<Diagnostic>> {
        let (body, bytes) = (&source.text[start..], source.text.len());
        let mut block = Block { bytes, ends_a_line: body.ends_with('\n'), cell_starts: vec![0], ..Block::default() };
        let has_quotes = body.contains('"');
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .from_reader(body.as_bytes());
        let mut record = csv::StringRecord::new();
        let unreadable = |error| Diagnostic::error(format!("cannot read {}: {error}", source.name));
        while reader.read_record(&mut record).map_err(unreadable)? {
            let rest = &body[record.position().map_or(0, |position| position.byte() as usize)..];
            let start = source.text.len() - rest.trim_start_matches(['\r', '\n']).len();
            if has_quotes {
                check_quoting(source, start, &record)?;
            }
            if is_blank(&source.text, start, &record) {
                continue;
            }
            if block.record_starts.is_empty() {
                block.width = record.len();
            }
            if record.len() == block.width {
                block.push_record(start, &record);
            } else {
                errors.add(|| block.wrong_width(source, start, &record));
            }
        }
        block.filters.resize(block.width, OnceLock::new());
        Ok(block)
    }

    pub fn records(&self) -> usize {
        self.record_starts.len()
    }

    pub fn cell(&self, record: usize, column: usize) -> &str {
        let index = record * self.width + column;
        &self.cells[self.cell_starts[index] as usize..self.cell_starts[index + 1] as usize]
    }

    pub fn record(&self, record: usize) -> impl Iterator<Item = &str> {
        (0..self.width).map(move |column| self.cell(record, column))
    }

    /// With the end of its line, and any blank ones after that.
    pub fn bytes_of(&self, record: usize) -> Range<usize> {
        self.record_starts[record] as usize..self.record_starts.get(record + 1).map_or(self.bytes, |&it| it as usize)
    }

    /// False only if no record has any of these cells.
    pub fn may_have_any(&self, column: usize, cells: &[Sought]) -> bool {
        let words = self.records() / RECORDS_PER_WORD + 1;
        let fill = || {
            let mut filter = vec![0; words];
            for cell in (0..self.records()).map(|record| Sought::of(self.cell(record, column))) {
                filter[cell.word(words)] |= cell.bits;
            }
            filter.into()
        };
        let filter = self.filters.get(column).filter(|_| !cells.is_empty()).map(|filter| filter.get_or_init(fill));
        filter.is_some_and(|filter| cells.iter().any(|cell| filter[cell.word(words)] & cell.bits == cell.bits))
    }

    fn push_record(&mut self, start: usize, record: &csv::StringRecord) {
        if record.iter().any(is_padded) {
            self.padded.push(self.records() as u32);
        }
        self.record_starts.push(start as u32);
        for cell in record {
            self.cells.push_str(cell);
            self.cell_starts.push(self.cells.len() as u32);
        }
    }

    fn wrong_width(&self, source: &Arc<Source>, start: usize, record: &csv::StringRecord) -> Diagnostic {
        let header = spans(&source.text, self.record_starts[0] as usize, self.record(0)).reduce(Span::to);
        let spans: Vec<_> = spans(&source.text, start, record).collect();
        let end = spans.last().map_or(start, |span| span.end);
        let (span, label, help) = match spans.get(self.width) {
            Some(extra) => {
                ((extra.start..end).into(), "in no column", "put a cell that holds a comma in double quotes")
            }
            None => (Span::point(end), "the row ends here", "give every column a cell, even if it is empty"),
        };
        let (cells, columns) = (counted(record.len(), "cell"), counted(self.width, "column"));
        Diagnostic::error(format!("this row has {cells}, but the header names {columns}"))
            .at(source, span, label)
            .at(source, header.unwrap_or_default(), "the header")
            .help(help)
    }
}

/// A spreadsheet saves a row that was once used as `,,`. With quotes, it is a row of empty texts.
fn is_blank(text: &str, start: usize, record: &csv::StringRecord) -> bool {
    spans(text, start, record).all(|span| text[span.range()].trim().is_empty())
}

/// Where the cells of a record that starts at `start` are, if they are quoted properly.
pub fn spans<'a>(text: &str, mut start: usize, cells: impl IntoIterator<Item = &'a str>) -> impl Iterator<Item = Span> {
    cells.into_iter().map(move |cell| {
        let quoted = text.as_bytes().get(start) == Some(&b'"');
        let end = start + cell.len() + if quoted { 2 + cell.matches('"').count() } else { 0 };
        Span { start: std::mem::replace(&mut start, end + 1), end }
    })
}

/// The `csv` crate accepts any quoting, so that one stray quote would silently swallow the rest of a file.
/// A cell was quoted properly if quoting it again gives what was written.
fn check_quoting(source: &Arc<Source>, start: usize, record: &csv::StringRecord) -> Result<(), Box<Diagnostic>> {
    for (cell, span) in record.iter().zip(spans(&source.text, start, record)) {
        let quoted = span.range().len() > cell.len();
        if quoted && source.text.get(span.range()) != Some(&format!("\"{}\"", cell.replace('"', "\"\""))) {
            let error = Diagnostic::error("this quoted cell does not end with a quote")
                .at(source, (span.start..span.start + 1).into(), "the quote opens here")
                .help("close it just before the comma or the end of the line, and write a quote inside it as `\"\"`");
            return Err(Box::new(error));
        }
    }
    Ok(())
}

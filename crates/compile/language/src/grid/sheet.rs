//! One CSV file, as RFC 4180 has it or a spreadsheet saves it, with a way back from each cell to its place in the file.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use rustc_hash::{FxHashMap, FxHashSet};

use super::block::{Block, Sought, spans};
use super::spaces::is_padded;
use super::{CsvText, NamedRow, names};
use crate::{Diagnostic, Diagnostics, Relation, Source, Span};

/// With more cells to look for than this, it is quicker to look at every row once.
const MOST_SEARCHES: usize = 1_000;

/// One well-formed CSV file, not yet typed.
#[derive(Debug)]
pub struct Sheet {
    name: String,
    /// `None` if it was read from one string.
    chunks: Option<CsvText>,
    /// Chunks are joined only when a diagnostic or a caller needs the whole text.
    source: OnceLock<Arc<Source>>,
    width: usize,
    pub(super) separator: u8,
    /// The header in [plain](names::plain) form. Names that only their spelling tells apart are as they were written.
    names: Vec<String>,
    /// The first record is the header.
    blocks: Vec<Arc<Block>>,
    /// How many records and bytes come before each block, and then how many there are.
    starts: Vec<(usize, usize)>,
}

impl Sheet {
    /// The largest file, in bytes. Offsets into it fit 32 bits.
    pub const MAX_BYTES: usize = 1 << 30;

    /// `name` is the file name that diagnostics show.
    pub fn parse(name: String, text: String) -> Result<Sheet, Diagnostics> {
        if text.len() > Self::MAX_BYTES {
            return Err(Diagnostic::error(format!("{name} is larger than 1 GiB")).into());
        }
        let (separator, start) = opening(&text);
        let (source, mut errors) = (Arc::new(Source { name: name.clone(), text }), Diagnostics::default());
        let block = Block::read(&source, separator, start, &mut errors).map_err(|error| Diagnostics(vec![*error]))?;
        Sheet { source: source.into(), ..Sheet::of_blocks(name, separator, vec![Arc::new(block)]) }.named(errors)
    }

    /// As [`Sheet::parse`], but it reads only the chunks that have not been read for another edition.
    pub fn of_text(name: String, text: &CsvText) -> Result<Sheet, Diagnostics> {
        let (separator, start) = opening(text.texts().next().unwrap_or_default());
        let fit_together = |blocks: &Vec<Arc<Block>>| {
            blocks.first().is_some_and(|first| first.records() > 0)
                && blocks.iter().all(|block| block.width == blocks[0].width || block.records() == 0)
                && blocks.iter().map(|block| block.bytes).sum::<usize>() <= Self::MAX_BYTES
        };
        let Some(blocks) = text.blocks(separator, start).filter(fit_together) else {
            return Sheet::parse(name, text.to_string());
        };
        Sheet { chunks: Some(text.clone()), ..Sheet::of_blocks(name, separator, blocks) }.named(Diagnostics::default())
    }

    fn of_blocks(name: String, separator: u8, blocks: Vec<Arc<Block>>) -> Sheet {
        let mut starts = vec![(0, 0)];
        for (place, block) in blocks.iter().enumerate() {
            starts.push((starts[place].0 + block.records(), starts[place].1 + block.bytes));
        }
        let (source, width) = (OnceLock::new(), blocks[0].width);
        Sheet { name, chunks: None, source, width, separator, names: Vec::new(), blocks, starts }
    }

    /// From a header and rows of as many cells.
    pub fn from_records<'a>(
        name: String,
        records: impl IntoIterator<Item = impl IntoIterator<Item = &'a str>>,
    ) -> Result<Sheet, Diagnostics> {
        Sheet::parse(name, Sheet::lines(b',', records))
    }

    /// Another edition of this file. It keeps the separator, by which a point in a number may be in doubt.
    pub fn with_records<'a>(
        &self,
        records: impl IntoIterator<Item = impl IntoIterator<Item = &'a str>>,
    ) -> Result<Sheet, Diagnostics> {
        Sheet::parse(self.name.clone(), Sheet::lines(if self.has_semicolons() { b';' } else { b',' }, records))
    }

    /// The text of these records.
    pub fn lines<'a>(separator: u8, records: impl IntoIterator<Item = impl IntoIterator<Item = &'a str>>) -> String {
        let records = Vec::from_iter(records.into_iter().map(Vec::from_iter));
        // Only quotes keep a row of blank cells from being skipped.
        let has_blank_row = records.iter().any(|cells| cells.iter().all(|cell| cell.trim().is_empty()));
        let quotes = if has_blank_row { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
        let mut writer =
            csv::WriterBuilder::new().delimiter(separator).flexible(true).quote_style(quotes).from_writer(Vec::new());
        for record in records {
            writer.write_record(record).expect("memory can always be written to");
        }
        String::from_utf8(writer.into_inner().expect("memory can always be written to")).expect("the cells are text")
    }

    /// A sheet of its header and these rows.
    pub fn with_only(&self, rows: impl IntoIterator<Item = usize>) -> Sheet {
        let records = std::iter::once(0).chain(rows.into_iter().map(|row| row + 1)).map(|it| self.record(it));
        Sheet::parse(self.name.clone(), format!("sep=,\n{}", Sheet::lines(b',', records))).expect("it was well-formed")
    }

    pub fn text(&self) -> &str {
        &self.source().text
    }

    pub fn source(&self) -> &Arc<Source> {
        self.source.get_or_init(|| {
            let text = self.chunks.iter().flat_map(CsvText::texts).collect();
            Arc::new(Source { name: self.name.clone(), text })
        })
    }

    /// In lower case, with an underscore between words.
    pub fn header(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(String::as_str)
    }

    /// With each column of the relation spelt as the program has it, and the others as the file has them.
    pub fn header_for<'a>(&'a self, relation: &'a Relation) -> Vec<&'a str> {
        let mut header = Vec::from_iter(self.record(0));
        for column in &relation.columns {
            if let Some(at) = self.column(&column.name) {
                header[at] = &column.name;
            }
        }
        header
    }

    /// Letter case and spaces count only if they are all that tells two columns apart.
    pub fn column(&self, name: &str) -> Option<usize> {
        self.header().position(|column| column == name).or_else(|| {
            let mut alike = (0..self.width).filter(|&column| names::are_alike(&self.names[column], name));
            alike.next().filter(|_| alike.next().is_none())
        })
    }

    /// Spreadsheets save so where a comma is the decimal sign, and a point may group thousands.
    pub fn has_semicolons(&self) -> bool {
        self.separator == b';'
    }

    pub fn row_count(&self) -> usize {
        self.starts[self.blocks.len()].0 - 1
    }

    pub fn row(&self, row: usize) -> impl Iterator<Item = &str> {
        self.record(row + 1)
    }

    pub fn named_row(&self, row: usize) -> NamedRow {
        self.header().map(str::to_owned).zip(self.row(row).map(str::to_owned)).collect()
    }

    pub fn cell(&self, row: usize, column: usize) -> &str {
        let (block, record) = self.place(row + 1);
        self.blocks[block].cell(record, column)
    }

    /// The first row whose cell has spaces around it.
    pub(super) fn first_padded(&self, column: usize) -> Option<usize> {
        let blocks = self.blocks.iter().zip(&self.starts);
        let records = blocks.flat_map(|(block, &(first, _))| block.padded.iter().map(move |&it| first + it as usize));
        records.filter_map(|record| record.checked_sub(1)).find(|&row| is_padded(self.cell(row, column)))
    }

    /// The rows that have this cell, in order.
    pub fn rows_with(&self, column: usize, cell: &str) -> impl Iterator<Item = usize> + use<> {
        self.rows_among(column, [cell]).into_iter()
    }

    /// The rows that have any of these cells, in order. It looks only into the chunks that may have one.
    pub fn rows_among<'a>(&self, column: usize, cells: impl IntoIterator<Item = &'a str>) -> Vec<usize> {
        let cells = FxHashSet::from_iter(cells);
        let uses_filters = cells.is_empty() || cells.len() <= MOST_SEARCHES && self.blocks.len() > 1;
        let sought = uses_filters.then(|| Vec::from_iter(cells.iter().map(|cell| Sought::of(cell))));
        let mut rows = Vec::new();
        for (place, block) in self.blocks.iter().enumerate() {
            if sought.as_ref().is_none_or(|sought| block.may_have_any(column, sought)) {
                let cell = |row: usize| block.cell(row + 1 - self.starts[place].0, column);
                rows.extend(self.rows_of(place).filter(|&row| cells.contains(cell(row))));
            }
        }
        rows
    }

    /// Some rows of this sheet and some of the new one, without which the two have the same rows in the same order. It does not
    /// look into the chunks that they share.
    pub fn out_of_step_with(&self, new: &Sheet) -> [Vec<usize>; 2] {
        if self.names != new.names {
            return [self, new].map(|sheet| (0..sheet.row_count()).collect());
        }
        if std::ptr::eq(self, new) {
            return [Vec::new(), Vec::new()];
        }
        let [gone, come] = [(self, new), (new, self)].map(|(one, other)| {
            let shared = FxHashSet::from_iter(other.blocks.iter().skip(1).map(Arc::as_ptr));
            let is_its_own = |&block: &usize| match block {
                0 => !Arc::ptr_eq(&one.blocks[0], &other.blocks[0]),
                _ => !shared.contains(&Arc::as_ptr(&one.blocks[block])),
            };
            Vec::from_iter((0..one.blocks.len()).filter(is_its_own).flat_map(|block| one.rows_of(block)))
        });
        let is_same = |&(&old, &row): &(&usize, &usize)| self.row(old).eq(new.row(row));
        let start = gone.iter().zip(&come).take_while(is_same).count();
        let end = gone[start..].iter().rev().zip(come[start..].iter().rev()).take_while(is_same).count();
        [gone, come].map(|rows| rows[start..rows.len() - end].to_vec())
    }

    /// The rows that only this sheet has, and those that only the new one has. Two rows are the same if they have the same cells
    /// under the same names, so neither the order of rows nor that of columns counts.
    pub fn difference(&self, new: &Sheet) -> [Vec<usize>; 2] {
        let [gone, come] = self.out_of_step_with(new);
        let [(old_names, old_columns), (new_names, new_columns)] = [self, new]
            .map(|sheet| BTreeSet::from_iter(sheet.header().zip(0..)).into_iter().collect::<(Vec<&str>, Vec<usize>)>());
        if old_names != new_names {
            return [gone, come];
        }
        let mut unmatched = FxHashMap::<Vec<&str>, Vec<usize>>::default();
        for row in gone {
            unmatched.entry(old_columns.iter().map(|&column| self.cell(row, column)).collect()).or_default().push(row);
        }
        let mut added = Vec::new();
        for row in come {
            let cells = Vec::from_iter(new_columns.iter().map(|&column| new.cell(row, column)));
            if unmatched.get_mut(&cells).and_then(Vec::pop).is_none() {
                added.push(row);
            }
        }
        [unmatched.into_values().flatten().collect(), added]
    }

    /// The same for an old and a new file, either of which may be missing.
    pub fn difference_of(sheets: [Option<&Sheet>; 2]) -> [Vec<usize>; 2] {
        match sheets {
            [Some(old), Some(new)] => old.difference(new),
            _ => sheets.map(|sheet| Vec::from_iter(0..sheet.map_or(0, Sheet::row_count))),
        }
    }

    /// Where a row's lines are in the text.
    pub(super) fn bytes_of(&self, row: usize) -> Range<usize> {
        self.bytes_of_record(row + 1)
    }

    /// The length of the text, and whether its last line is ended.
    pub(super) fn end(&self) -> (usize, bool) {
        (self.starts[self.blocks.len()].1, self.blocks.last().is_some_and(|last| last.ends_a_line))
    }

    /// Where a cell is in [`Sheet::source`], with its quotes.
    pub fn cell_span(&self, row: usize, column: usize) -> Span {
        self.span(row + 1, column..column + 1)
    }

    pub fn row_span(&self, row: usize) -> Span {
        self.span(row + 1, 0..self.width)
    }

    pub fn header_span(&self) -> Span {
        self.span(0, 0..self.width)
    }

    pub fn column_span(&self, column: usize) -> Span {
        self.span(0, column..column + 1)
    }

    /// Which block has a record, and where in it.
    fn place(&self, record: usize) -> (usize, usize) {
        let block = self.starts[1..self.blocks.len()].partition_point(|&(first, _)| first <= record);
        (block, record - self.starts[block].0)
    }

    fn rows_of(&self, block: usize) -> Range<usize> {
        self.starts[block].0.saturating_sub(1)..self.starts[block + 1].0 - 1
    }

    fn record(&self, record: usize) -> impl Iterator<Item = &str> {
        let (block, record) = self.place(record);
        self.blocks[block].record(record)
    }

    fn bytes_of_record(&self, record: usize) -> Range<usize> {
        let (block, record) = self.place(record);
        let (start, within) = (self.starts[block].1, self.blocks[block].bytes_of(record));
        start + within.start..start + within.end
    }

    /// Only diagnostics need spans, so they are worked out again and not stored.
    fn span(&self, record: usize, columns: Range<usize>) -> Span {
        let spans: Vec<_> = spans(self.text(), self.bytes_of_record(record).start, self.record(record)).collect();
        Span { start: spans[columns.start].start, end: spans[columns.end - 1].end }
    }

    fn named(mut self, mut errors: Diagnostics) -> Result<Sheet, Diagnostics> {
        let mut spellings = FxHashMap::<String, usize>::default();
        for name in self.record(0) {
            *spellings.entry(names::plain(name)).or_default() += 1;
        }
        let name =
            |written: &str| Some(names::plain(written)).filter(|it| spellings[it] == 1).unwrap_or(written.into());
        self.names = self.record(0).map(name).collect();
        if self.blocks[0].records() == 0 {
            errors.push(
                Diagnostic::error(format!("{} is empty", self.name))
                    .at(self.source(), Span::point(0), "")
                    .help("start it with a header row that names the columns, even if it has no other rows"),
            );
        }
        let mut seen = FxHashMap::default();
        // Spreadsheets often leave nameless columns at the end; nothing can ask for those.
        for (column, name) in self.header().enumerate().filter(|(_, name)| !name.is_empty()) {
            if let Some(first) = seen.insert(name, column) {
                errors.add(|| {
                    Diagnostic::error(format!("two columns are called `{name}`"))
                        .at(self.source(), self.column_span(column), "named again here")
                        .at(self.source(), self.column_span(first), "")
                        .help("rename or remove one of them")
                });
            }
        }
        errors.or_accept(self)
    }
}

/// The separator, and the byte at which the header starts.
pub fn opening(text: &str) -> (u8, usize) {
    let (separator, body) = separator(text.trim_start_matches('\u{feff}'));
    (separator, text.len() - body.len())
}

/// What separates the cells, and the text from the header on. A spreadsheet may say so in a line such as `sep=;`.
/// Otherwise it is the first of these that the header has.
fn separator(text: &str) -> (u8, &str) {
    let (first, rest) = text.split_once(['\r', '\n']).unwrap_or((text, ""));
    if let Some(&[separator, ..]) = first.trim_start_matches('"').strip_prefix("sep=").map(str::as_bytes)
        && separator.is_ascii()
    {
        return (separator, rest);
    }
    let header = text.split(['\r', '\n']).find(|line| !line.trim().is_empty()).unwrap_or_default();
    let is_outside_quotes = |separator: &char| header.split('"').step_by(2).any(|it| it.contains(*separator));
    ([',', ';', '\t'].into_iter().find(is_outside_quotes).unwrap_or(',') as u8, text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_the_same_only_if_each_named_column_has_the_same_cell() {
        let sheet = |text: &str| Sheet::parse("t".into(), text.replace(' ', "\n")).unwrap();
        let changed = |new| sheet("giver,taker a,b c,d").difference(&sheet(new)).map(|rows| rows.len());
        assert_eq!(changed("taker,giver a,b c,d"), [2, 2]);
        assert_eq!(changed("giver,other a,b c,d"), [2, 2]);
        assert_eq!(changed("Taker;GIVER d;c b;a"), [0, 0]);
        assert_eq!(sheet("giver,taker a,b b,a").difference(&sheet("taker,giver a,b")), [vec![0], vec![]]);
    }
}

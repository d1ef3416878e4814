//! One CSV file, as RFC 4180 has it or a spreadsheet saves it, with a way back from each cell to its place in the file.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::names;
use crate::diagnostic::words::counted;
use crate::{Diagnostic, Diagnostics, Relation, Source, Span};

/// One well-formed CSV file, not yet typed.
#[derive(Debug)]
pub struct Sheet {
    source: Arc<Source>,
    width: usize,
    separator: u8,
    /// The header in [plain](names::plain) form. Names that only their spelling tells apart are as they were written.
    names: Vec<String>,
    /// Every cell without its quoting, end to end, the header first.
    cells: String,
    /// Where each cell starts in `cells`, and then where the last one ends.
    cell_starts: Vec<u32>,
    /// Where each record starts in the source.
    record_starts: Vec<u32>,
}

impl Sheet {
    /// The largest file, in bytes. Offsets into it fit 32 bits.
    pub const MAX_BYTES: usize = 1 << 30;

    /// `name` is the file name that diagnostics show.
    pub fn parse(name: String, text: String) -> Result<Sheet, Diagnostics> {
        if text.len() > Self::MAX_BYTES {
            return Err(Diagnostic::error(format!("{name} is larger than 1 GiB")).into());
        }
        let source = Arc::new(Source { name, text });
        let (names, cells, record_starts) = Default::default();
        let mut sheet = Sheet { source, width: 0, separator: b',', names, cells, cell_starts: vec![0], record_starts };
        let mut errors = Diagnostics::default();
        sheet.read_records(&mut errors).map_err(|error| Diagnostics(vec![*error]))?;
        sheet.name_columns(&mut errors);
        errors.or_accept(sheet)
    }

    /// From a header and rows of as many cells.
    pub fn from_records<'a>(
        name: String,
        records: impl IntoIterator<Item = impl IntoIterator<Item = &'a str>>,
    ) -> Result<Sheet, Diagnostics> {
        let unwritable = |error: &dyn std::error::Error| Diagnostic::error(format!("cannot write {name}: {error}"));
        let records = Vec::from_iter(records.into_iter().map(Vec::from_iter));
        // Only quotes keep a row of blank cells from being skipped.
        let has_blank_row = records.iter().any(|cells| cells.iter().all(|cell| cell.trim().is_empty()));
        let quotes = if has_blank_row { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
        let mut writer = csv::WriterBuilder::new().quote_style(quotes).from_writer(Vec::new());
        for record in records {
            writer.write_record(record).map_err(|error| unwritable(&error))?;
        }
        let bytes = writer.into_inner().map_err(|error| unwritable(&error))?;
        let text = String::from_utf8(bytes).map_err(|error| unwritable(&error))?;
        Sheet::parse(name, text)
    }

    pub fn text(&self) -> &str {
        &self.source.text
    }

    pub fn source(&self) -> &Arc<Source> {
        &self.source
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
        self.record_starts.len() - 1
    }

    pub fn row(&self, row: usize) -> impl Iterator<Item = &str> {
        self.record(row + 1)
    }

    pub fn cell(&self, row: usize, column: usize) -> &str {
        self.cell_at((row + 1) * self.width + column)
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

    fn cell_at(&self, index: usize) -> &str {
        &self.cells[self.cell_starts[index] as usize..self.cell_starts[index + 1] as usize]
    }

    fn record(&self, record: usize) -> impl Iterator<Item = &str> {
        (record * self.width..(record + 1) * self.width).map(|index| self.cell_at(index))
    }

    /// Only diagnostics need spans, so they are worked out again and not stored.
    fn span(&self, record: usize, columns: std::ops::Range<usize>) -> Span {
        let spans: Vec<_> = spans(self.text(), self.record_starts[record] as usize, self.record(record)).collect();
        Span { start: spans[columns.start].start, end: spans[columns.end - 1].end }
    }

    /// Stops at broken quoting, since nothing after it can be trusted to be in its column.
    fn read_records(&mut self, errors: &mut Diagnostics) -> Result<(), Box<Diagnostic>> {
        let source = self.source.clone();
        let (separator, body) = separator(source.text.trim_start_matches('\u{feff}'));
        self.separator = separator;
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
                check_quoting(&source, start, &record)?;
            }
            if is_blank(&source.text, start, &record) {
                continue;
            }
            if self.record_starts.is_empty() {
                self.width = record.len();
            }
            if record.len() == self.width {
                self.push_record(start, &record);
            } else {
                errors.add(|| self.wrong_width(start, &record));
            }
        }
        Ok(())
    }

    fn push_record(&mut self, start: usize, record: &csv::StringRecord) {
        self.record_starts.push(start as u32);
        for cell in record {
            self.cells.push_str(cell);
            self.cell_starts.push(self.cells.len() as u32);
        }
    }

    fn wrong_width(&self, start: usize, record: &csv::StringRecord) -> Diagnostic {
        let spans: Vec<_> = spans(self.text(), start, record).collect();
        let end = spans.last().map_or(start, |span| span.end);
        let (span, label, help) = match spans.get(self.width) {
            Some(extra) => {
                ((extra.start..end).into(), "in no column", "put a cell that holds a comma in double quotes")
            }
            None => (Span::point(end), "the row ends here", "give every column a cell, even if it is empty"),
        };
        let (cells, columns) = (counted(record.len(), "cell"), counted(self.width, "column"));
        Diagnostic::error(format!("this row has {cells}, but the header names {columns}"))
            .at(&self.source, span, label)
            .at(&self.source, self.header_span(), "the header")
            .help(help)
    }

    fn name_columns(&mut self, errors: &mut Diagnostics) {
        let mut spellings = FxHashMap::<String, usize>::default();
        for name in self.record(0) {
            *spellings.entry(names::plain(name)).or_default() += 1;
        }
        let name =
            |written: &str| Some(names::plain(written)).filter(|it| spellings[it] == 1).unwrap_or(written.into());
        self.names = self.record(0).map(name).collect();
        if self.record_starts.is_empty() {
            errors.push(
                Diagnostic::error(format!("{} is empty", self.source.name))
                    .at(&self.source, Span::point(0), "")
                    .help("start it with a header row that names the columns, even if it has no other rows"),
            );
        }
        let mut seen = FxHashMap::default();
        // Spreadsheets often leave nameless columns at the end; nothing can ask for those.
        for (column, name) in self.header().enumerate().filter(|(_, name)| !name.is_empty()) {
            if let Some(first) = seen.insert(name, column) {
                errors.add(|| {
                    Diagnostic::error(format!("two columns are called `{name}`"))
                        .at(&self.source, self.column_span(column), "named again here")
                        .at(&self.source, self.column_span(first), "")
                        .help("rename or remove one of them")
                });
            }
        }
    }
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

/// A spreadsheet saves a row that was once used as `,,`. With quotes, it is a row of empty texts.
fn is_blank(text: &str, start: usize, record: &csv::StringRecord) -> bool {
    spans(text, start, record).all(|span| text[span.range()].trim().is_empty())
}

/// Where the cells of a record that starts at `start` are, if they are quoted properly.
fn spans<'a>(text: &str, mut start: usize, cells: impl IntoIterator<Item = &'a str>) -> impl Iterator<Item = Span> {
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

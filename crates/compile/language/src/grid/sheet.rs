//! One CSV file, as RFC 4180 has it, with a way back from each cell to its place in the file.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::diagnostic::words::counted;
use crate::{Diagnostic, Diagnostics, Source, Span};

/// One well-formed CSV file, not yet typed.
#[derive(Debug)]
pub struct Sheet {
    source: Arc<Source>,
    width: usize,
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
        let mut sheet =
            Sheet { source, width: 0, cells: String::new(), cell_starts: vec![0], record_starts: Vec::new() };
        let mut errors = Diagnostics::default();
        sheet.read_records(&mut errors).map_err(|error| Diagnostics(vec![*error]))?;
        sheet.check_header(&mut errors);
        errors.or_accept(sheet)
    }

    /// From a header and rows of as many cells.
    pub fn from_records<'a>(
        name: String,
        records: impl IntoIterator<Item = impl IntoIterator<Item = &'a str>>,
    ) -> Result<Sheet, Diagnostics> {
        let unwritable = |error: &dyn std::error::Error| Diagnostic::error(format!("cannot write {name}: {error}"));
        let mut writer = csv::Writer::from_writer(Vec::new());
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

    pub fn header(&self) -> impl Iterator<Item = &str> {
        self.record(0)
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        self.header().position(|column| column == name)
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
        let body = source.text.trim_start_matches('\u{feff}');
        let has_quotes = body.contains('"');
        let mut reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(body.as_bytes());
        let mut record = csv::StringRecord::new();
        let unreadable = |error| Diagnostic::error(format!("cannot read {}: {error}", source.name));
        while reader.read_record(&mut record).map_err(unreadable)? {
            let rest = &body[record.position().map_or(0, |position| position.byte() as usize)..];
            let start = source.text.len() - rest.trim_start_matches(['\r', '\n']).len();
            if has_quotes {
                check_quoting(&source, start, &record)?;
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

    fn check_header(&self, errors: &mut Diagnostics) {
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

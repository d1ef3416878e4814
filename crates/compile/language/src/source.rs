//! Text files, and places in them.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use crate::{Diagnostic, Diagnostics};

/// A program or CSV file that diagnostics point into.
#[derive(Debug, PartialEq, Eq)]
pub struct Source {
    pub name: String,
    pub text: String,
}

impl Source {
    /// Reads a UTF-8 file of at most `max_bytes`.
    pub fn read(path: &Path, max_bytes: usize) -> Result<Source, Diagnostics> {
        let name = path.display().to_string();
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut bytes))
            .map_err(|error| Diagnostic::error(format!("cannot read {name}: {error}")))?;
        if bytes.len() > max_bytes {
            return Err(Diagnostic::error(format!("{name} is larger than {max_bytes} bytes")).into());
        }
        match String::from_utf8(bytes) {
            Ok(text) => Ok(Source { name, text }),
            Err(error) => {
                let at = error.utf8_error().valid_up_to();
                let source = Arc::new(Source { name, text: String::from_utf8_lossy(error.as_bytes()).into_owned() });
                let error = Diagnostic::error(format!("{} is not UTF-8 text", source.name));
                Err(error.at(&source, (at..at + 1).into(), "").help("save it again with the encoding UTF-8").into())
            }
        }
    }

    /// The line and column of a byte offset in its file, both counted from 1; columns are counted in characters.
    pub fn line_and_column(&self, offset: usize) -> (usize, usize) {
        let before = &self.text[self.file_at(offset).1..self.text.floor_char_boundary(offset)];
        let line_start = before.rfind('\n').map_or(0, |newline| newline + 1);
        (before.bytes().filter(|byte| *byte == b'\n').count() + 1, before[line_start..].chars().count() + 1)
    }
}

/// Byte offsets into a [`Source`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub start: usize,
    pub end: usize,
}

impl Span {
    /// The empty span at an offset: where something is missing.
    pub fn point(offset: usize) -> Span {
        Span { start: offset, end: offset }
    }

    /// From the start of this to the end of `last`.
    pub fn to(self, last: Span) -> Span {
        Span { start: self.start, end: last.end }
    }

    pub fn range(self) -> Range<usize> {
        self.start..self.end
    }
}

impl From<Range<usize>> for Span {
    fn from(range: Range<usize>) -> Span {
        Span { start: range.start, end: range.end }
    }
}

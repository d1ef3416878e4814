//! Diagnostics as data, with lines and columns in place of the source.

use serde::{Deserialize, Serialize};

use super::{Diagnostic, Source, Span};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// `error` or `warning`.
    pub severity: String,
    pub title: String,
    /// The first is the primary one.
    pub labels: Vec<Location>,
    pub help: Vec<String>,
    /// Each with its replacement as its text.
    pub fixes: Vec<Location>,
}

/// Lines and columns count from 1. The end is just past the last character.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub file: String,
    pub line: usize,
    pub column: usize,
    pub end_line: usize,
    pub end_column: usize,
    pub text: String,
}

impl Location {
    fn new(source: &Source, span: Span, text: &str) -> Location {
        let (line, column) = source.line_and_column(span.start);
        let (end_line, end_column) = source.line_and_column(span.end);
        Location { file: source.file_at(span.start).0, line, column, end_line, end_column, text: text.to_owned() }
    }
}

impl From<&Diagnostic> for Report {
    fn from(diagnostic: &Diagnostic) -> Report {
        let Diagnostic { is_error, title, labels, help, fixes } = diagnostic;
        let edits = labels
            .first()
            .into_iter()
            .flat_map(|(source, ..)| fixes.iter().map(|fix| Location::new(source, fix.span, &fix.replacement)));
        Report {
            severity: if *is_error { "error" } else { "warning" }.to_owned(),
            title: title.clone(),
            labels: labels.iter().map(|(source, span, label)| Location::new(source, *span, label)).collect(),
            help: help.iter().chain(fixes.iter().map(|fix| &fix.message)).cloned().collect(),
            fixes: edits.collect(),
        }
    }
}

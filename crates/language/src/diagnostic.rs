//! What is wrong, where, and how to mend it.

use std::fmt;
use std::sync::Arc;

/// A program or CSV file that diagnostics point into.
#[derive(Debug, PartialEq, Eq)]
pub struct Source {
    pub name: String,
    pub text: String,
}

/// Byte offsets into a [`Source`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub start: usize,
    pub end: usize,
}

#[derive(Clone, Debug)]
pub struct Diagnostic {
    pub is_error: bool,
    pub title: String,
    /// The first is the primary one.
    pub labels: Vec<(Arc<Source>, Span, String)>,
    pub help: Vec<String>,
}

impl Diagnostic {
    pub fn error(title: impl Into<String>) -> Self {
        Diagnostic { is_error: true, title: title.into(), labels: Vec::new(), help: Vec::new() }
    }

    pub fn warning(title: impl Into<String>) -> Self {
        Diagnostic { is_error: false, ..Diagnostic::error(title) }
    }

    pub fn at(mut self, source: &Arc<Source>, span: Span, label: impl Into<String>) -> Self {
        self.labels.push((source.clone(), span, label.into()));
        self
    }

    pub fn help(mut self, help: impl Into<String>) -> Self {
        self.help.push(help.into());
        self
    }
}

/// Why something was refused. Displays as a person should see it.
#[derive(Clone, Debug, Default)]
pub struct Diagnostics(pub Vec<Diagnostic>);

impl From<Diagnostic> for Diagnostics {
    fn from(diagnostic: Diagnostic) -> Self {
        Diagnostics(vec![diagnostic])
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|diagnostic| writeln!(f, "{}", diagnostic.title))
    }
}

impl std::error::Error for Diagnostics {}

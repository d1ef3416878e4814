//! What is wrong, where, and how to mend it.

use std::fmt;
use std::sync::Arc;

use crate::{Source, Span};

mod render;
mod report;
pub(crate) mod words;

pub use report::{Location, Report};

#[derive(Clone, Debug)]
pub struct Diagnostic {
    pub is_error: bool,
    pub title: String,
    /// The first is the primary one.
    pub labels: Vec<(Arc<Source>, Span, String)>,
    pub help: Vec<String>,
    pub fixes: Vec<Fix>,
}

/// An edit that probably mends the source of the primary label.
#[derive(Clone, Debug)]
pub struct Fix {
    pub message: String,
    pub span: Span,
    pub replacement: String,
}

impl Diagnostic {
    pub fn error(title: impl Into<String>) -> Self {
        let title = words::shortened(title.into());
        Diagnostic { is_error: true, title, labels: Vec::new(), help: Vec::new(), fixes: Vec::new() }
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

    pub fn fix(mut self, message: impl Into<String>, span: Span, replacement: impl Into<String>) -> Self {
        self.fixes.push(Fix { message: message.into(), span, replacement: replacement.into() });
        self
    }
}

/// Why something was refused. Displays as a person should see it.
#[derive(Clone, Debug, Default)]
pub struct Diagnostics(pub Vec<Diagnostic>);

impl Diagnostics {
    /// More than anyone reads. A pass may stop looking once it has this many.
    pub const MAX: usize = 20;

    pub fn push(&mut self, diagnostic: Diagnostic) {
        self.0.push(diagnostic);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_errors(&self) -> bool {
        self.0.iter().any(|diagnostic| diagnostic.is_error)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.len() >= Self::MAX
    }

    pub(crate) fn in_source_order(mut self) -> Diagnostics {
        self.0.sort_by_key(|diagnostic| diagnostic.labels.first().map(|(_, span, _)| span.start));
        self
    }

    /// Builds the diagnostic only while there is room, since looking for a suggestion can be slow.
    pub(crate) fn add(&mut self, build: impl FnOnce() -> Diagnostic) {
        if !self.is_full() {
            self.push(build());
        }
    }

    /// The value if nothing was found wrong.
    pub(crate) fn or_accept<T>(self, value: T) -> Result<T, Diagnostics> {
        if self.is_empty() { Ok(value) } else { Err(self) }
    }

    /// "2 errors and 1 warning".
    pub fn tally(&self) -> String {
        let errors = self.0.iter().filter(|diagnostic| diagnostic.is_error).count();
        let counts =
            [(errors, "error"), (self.0.len() - errors, "warning")].into_iter().filter(|(count, _)| *count > 0);
        let parts: Vec<_> = counts.map(|(count, noun)| words::counted(count, noun)).collect();
        if parts.is_empty() { "no warnings".to_owned() } else { parts.join(" and ") }
    }

    /// For a terminal.
    pub fn coloured(&self) -> String {
        render::render(self, &annotate_snippets::Renderer::styled())
    }

    /// For the API and `--json`.
    pub fn reports(&self) -> Vec<Report> {
        self.0.iter().map(Report::from).collect()
    }
}

impl From<Diagnostic> for Diagnostics {
    fn from(diagnostic: Diagnostic) -> Self {
        Diagnostics(vec![diagnostic])
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&render::render(self, &annotate_snippets::Renderer::plain()))
    }
}

impl std::error::Error for Diagnostics {}

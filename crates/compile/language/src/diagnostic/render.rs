//! Diagnostics as text, with the source lines they point at.

use std::ops::Range;
use std::sync::Arc;

use annotate_snippets::{AnnotationKind, Group, Level, Patch, Renderer, Snippet};

use crate::{Diagnostic, Diagnostics, Fix, Source, Span};

/// Labels further apart than this many bytes are shown in separate excerpts.
const NEAR: usize = 1 << 16;
/// The renderer shortens the lines that it labels, but prints those that it patches whole, and twice.
const LONGEST_PATCHED: usize = 1_000;

pub(super) fn render(diagnostics: &Diagnostics, renderer: &Renderer) -> String {
    let mut rendered: Vec<_> =
        diagnostics.0.iter().map(|diagnostic| renderer.render(&groups(diagnostic)) + "\n").collect();
    if diagnostics.is_full() {
        rendered.push(format!("Checking stopped after {}, so there may be more.\n", diagnostics.tally()));
    }
    rendered.join("\n")
}

fn groups(diagnostic: &Diagnostic) -> Vec<Group<'_>> {
    let level = if diagnostic.is_error { Level::ERROR } else { Level::WARNING };
    let mut main = Group::with_title(level.primary_title(&diagnostic.title));
    let mut kinds = std::iter::once(AnnotationKind::Primary).chain(std::iter::repeat(AnnotationKind::Context));
    let are_near = |(source, a, _): &(Arc<Source>, Span, _), (other, b, _): &(_, Span, _)| {
        Arc::ptr_eq(source, other)
            && a.start.abs_diff(b.start) < NEAR
            && source.file_at(a.start) == source.file_at(b.start)
    };
    for labels in diagnostic.labels.chunk_by(are_near) {
        let excerpt = Excerpt::around(&labels[0].0, labels.iter().map(|(_, span, _)| *span));
        let annotations = labels.iter().zip(&mut kinds).map(|((_, span, label), kind)| {
            kind.span(excerpt.range(*span)).label((!label.is_empty()).then_some(label))
        });
        main = main.element(excerpt.snippet().annotations(annotations));
    }
    let mut groups = vec![main.elements(diagnostic.help.iter().map(|help| Level::HELP.message(help)))];
    if let Some((source, ..)) = diagnostic.labels.first() {
        groups.extend(diagnostic.fixes.iter().map(|fix| show_fix(source, fix)));
    }
    groups
}

fn show_fix<'a>(source: &'a Source, fix: &'a Fix) -> Group<'a> {
    let title = Level::HELP.secondary_title(&fix.message);
    let excerpt = Excerpt::around(source, [fix.span].into_iter());
    if excerpt.text.len() > LONGEST_PATCHED {
        return Group::with_title(title);
    }
    title.element(excerpt.snippet().patch(Patch::new(excerpt.range(fix.span), &fix.replacement)))
}

/// The whole lines around some spans. The renderer indexes all the text that it is given, for each diagnostic.
struct Excerpt<'a> {
    source: &'a Source,
    start: usize,
    text: &'a str,
}

impl<'a> Excerpt<'a> {
    fn around(source: &'a Source, spans: impl Iterator<Item = Span> + Clone) -> Excerpt<'a> {
        let text = &source.text;
        let first = text.floor_char_boundary(spans.clone().map(|span| span.start).min().unwrap_or(0));
        let last = text.ceil_char_boundary(spans.map(|span| span.end).fold(first, usize::max));
        let start = text[..first].rfind('\n').map_or(0, |newline| newline + 1);
        let end = text[last..].find('\n').map_or(text.len(), |newline| last + newline + 1);
        Excerpt { source, start, text: &text[start..end] }
    }

    fn snippet<T: Clone>(&self) -> Snippet<'a, T> {
        Snippet::source(self.text)
            .path(self.source.file_at(self.start).0)
            .line_start(self.source.line_and_column(self.start).0)
    }

    /// The renderer panics on a range that is not within its text.
    fn range(&self, span: Span) -> Range<usize> {
        let end = self.text.ceil_char_boundary(span.end.saturating_sub(self.start));
        self.text.floor_char_boundary(span.start.saturating_sub(self.start)).min(end)..end
    }
}

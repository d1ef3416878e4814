//! Diagnostics as text, with the source lines they point at.

use std::ops::Range;
use std::sync::Arc;

use annotate_snippets::{AnnotationKind, Group, Level, Patch, Renderer, Snippet};

use super::{Diagnostic, Diagnostics, Source, Span};

pub(super) fn render(diagnostics: &Diagnostics, renderer: &Renderer) -> String {
    let rendered: Vec<_> = diagnostics.0.iter().map(|diagnostic| renderer.render(&groups(diagnostic)) + "\n").collect();
    rendered.join("\n")
}

fn groups(diagnostic: &Diagnostic) -> Vec<Group<'_>> {
    let level = if diagnostic.is_error { Level::ERROR } else { Level::WARNING };
    let mut main = Group::with_title(level.primary_title(&diagnostic.title));
    let mut kinds = std::iter::once(AnnotationKind::Primary).chain(std::iter::repeat(AnnotationKind::Context));
    for labels in diagnostic.labels.chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0)) {
        let source = &labels[0].0;
        let annotations = labels.iter().zip(&mut kinds).map(|((_, span, label), kind)| {
            kind.span(within(source, *span)).label((!label.is_empty()).then_some(label))
        });
        main = main.element(Snippet::source(&source.text).path(&source.name).annotations(annotations));
    }
    let mut groups = vec![main.elements(diagnostic.help.iter().map(|help| Level::HELP.message(help)))];
    if let Some((source, ..)) = diagnostic.labels.first() {
        groups.extend(diagnostic.fixes.iter().map(|fix| {
            let patch = Patch::new(within(source, fix.span), &fix.replacement);
            let snippet = Snippet::source(&source.text).path(&source.name).patch(patch);
            Level::HELP.secondary_title(&fix.message).element(snippet)
        }));
    }
    groups
}

/// The renderer panics on a span that is not within its text.
fn within(source: &Source, span: Span) -> Range<usize> {
    let end = source.text.ceil_char_boundary(span.end);
    source.text.floor_char_boundary(span.start).min(end)..end
}

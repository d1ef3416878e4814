//! Small help with the wording of messages.

use std::fmt::Display;

use crate::{Diagnostic, Span};

/// Longer names get no suggestion: an edit distance costs the product of two lengths.
const MAX_COMPARED: usize = 64;

/// The candidate that `name` is most likely a slip for, if any is close.
pub fn closest<'a>(name: &str, candidates: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let wanted = name.trim().to_lowercase();
    let allowed = (wanted.len() / 3).max(1);
    candidates
        .into_iter()
        .filter(|candidate| *candidate != name && candidate.len().max(name.len()) <= MAX_COMPARED)
        .map(|candidate| (strsim::osa_distance(&wanted, &candidate.trim().to_lowercase()), candidate))
        .filter(|(distance, _)| *distance <= allowed && *distance < wanted.len())
        .min()
        .map(|(_, candidate)| candidate)
}

/// Titles quote names and cells, and a broken file can make those megabytes long.
pub(crate) fn shortened(mut text: String) -> String {
    const MAX_BYTES: usize = 1_000;
    if text.len() > MAX_BYTES {
        text.truncate(text.floor_char_boundary(MAX_BYTES));
        text.push_str("...");
    }
    text
}

/// "a bus", "an inverter".
pub(crate) fn with_article(noun: &str) -> String {
    format!("{} {noun}", if noun.starts_with(['a', 'e', 'i', 'o']) { "an" } else { "a" })
}

/// "1 column", "2 columns".
pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// "`a`, `b` and `c`", cut short if long.
pub(crate) fn listed(names: impl IntoIterator<Item = impl Display>) -> String {
    const SHOWN: usize = 10;
    let mut names = names.into_iter();
    let mut shown: Vec<_> = names.by_ref().take(SHOWN).map(|name| format!("`{name}`")).collect();
    match names.count() {
        0 => {}
        more => shown.push(format!("{more} more")),
    }
    joined(shown, "and")
}

/// "a, b or c".
pub(crate) fn joined(mut parts: Vec<String>, conjunction: &str) -> String {
    match parts.pop() {
        None => "none".to_owned(),
        Some(last) if parts.is_empty() => last,
        Some(last) => format!("{} {conjunction} {last}", parts.join(", ")),
    }
}

impl Diagnostic {
    /// Offers `suggestion` in place of `span`, or else gives `help`.
    pub(crate) fn suggest_or(self, span: Span, suggestion: Option<&str>, help: impl Into<String>) -> Diagnostic {
        match suggestion {
            Some(name) => self.fix(format!("did you mean `{name}`?"), span, name),
            None => self.help(help),
        }
    }
}

/// As a program would write it, in the largest unit that divides it: `500 ms`, `90 s` or `10 min`.
pub fn length_of_time(length: std::time::Duration) -> String {
    let ms = length.as_millis();
    let units = [(3_600_000, "h"), (60_000, "min"), (1_000, "s")];
    let (size, unit) = units.into_iter().find(|(size, _)| ms.is_multiple_of(*size) && ms > 0).unwrap_or((1, "ms"));
    format!("{} {unit}", ms / size)
}

//! Takes typed values out of one TOML table, and complains of all that is missing, malformed or left over.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use poletop_language::{Diagnostic, NamedRow, Number, Source, Span, closest};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// About four months. Times are bounded so that no sum of them overflows.
const LONGEST_S: f64 = 1e7;

/// The scenario's text, and the mistakes found in it so far.
pub struct Mistakes {
    pub source: Arc<Source>,
    pub found: RefCell<Vec<Diagnostic>>,
}

impl Mistakes {
    pub fn add(&self, span: Range<usize>, title: String, help: String) {
        let span = Span { start: span.start, end: span.end };
        self.found.borrow_mut().push(Diagnostic::error(title).at(&self.source, span, "").help(help));
    }
}

/// A value that is wrong is reported, and then treated as left out, so that one pass finds every mistake.
pub struct Fields<'a> {
    mistakes: &'a Mistakes,
    table: &'a DeTable<'a>,
    span: Range<usize>,
    asked: Vec<&'static str>,
}

type Value<'a> = &'a Spanned<DeValue<'a>>;

impl<'a> Fields<'a> {
    pub fn new(mistakes: &'a Mistakes, table: &'a DeTable<'a>, span: Range<usize>) -> Self {
        Fields { mistakes, table, span, asked: Vec::new() }
    }

    /// Points at the key's value, or at the table if it has none.
    pub fn complain(&self, key: &str, title: String, help: String) {
        self.mistakes.add(self.table.get(key).map_or(self.span.clone(), Spanned::span), title, help);
    }

    pub fn require(&self, keys: &[&str]) {
        for key in keys.iter().filter(|key| !self.has(key)) {
            self.complain(key, format!("`{key}` is missing"), format!("add a line `{key} = ...`"));
        }
    }

    pub fn has(&self, key: &str) -> bool {
        self.table.contains_key(key)
    }

    pub fn is_text(&self, key: &str) -> bool {
        self.table.get(key).is_some_and(|value| value.get_ref().is_str())
    }

    /// Complains of each key that nobody asked for.
    pub fn finish(self) {
        for key in self.table.keys().filter(|key| !self.asked.contains(&key.get_ref().as_ref())) {
            let help = suggest(key.get_ref(), self.asked.iter().copied());
            self.mistakes.add(key.span(), format!("`{}` means nothing here", key.get_ref()), help);
        }
    }

    fn take<T>(&mut self, key: &'static str, wanted: &str, read: impl FnOnce(Value<'a>) -> Option<T>) -> Option<T> {
        self.asked.push(key);
        let value = read(self.table.get(key)?);
        if value.is_none() {
            self.complain(key, format!("`{key}` cannot have this value"), format!("it must be {wanted}"));
        }
        value
    }

    pub fn number(&mut self, key: &'static str, range: RangeInclusive<f64>) -> Option<f64> {
        let wanted = format!("a number from {} to {}", range.start(), range.end());
        self.take(key, &wanted, |value| number(value).filter(|number| range.contains(number)))
    }

    pub fn exact(&mut self, key: &'static str) -> Option<Number> {
        self.take(key, "a number with at most six decimal places", |value| cell(value)?.parse().ok())
    }

    pub fn share(&mut self, key: &'static str) -> Option<f64> {
        self.number(key, 0.0..=1.0)
    }

    pub fn seconds(&mut self, key: &'static str) -> Option<Duration> {
        self.number(key, 0.0..=LONGEST_S).map(Duration::from_secs_f64)
    }

    pub fn whole(&mut self, key: &'static str) -> Option<u64> {
        self.take(key, "a whole number, 0 or more", |value| integer(value)?.try_into().ok())
    }

    pub fn flag(&mut self, key: &'static str) -> Option<bool> {
        self.take(key, "`true` or `false`", |value| value.get_ref().as_bool())
    }

    pub fn text(&mut self, key: &'static str) -> Option<&'a str> {
        self.take(key, "text in quotes", |value| value.get_ref().as_str())
    }

    pub fn choice<T: Clone>(&mut self, key: &'static str, choices: &[(&str, T)]) -> Option<T> {
        let text = self.text(key)?;
        let chosen = choices.iter().find(|(name, _)| *name == text);
        if chosen.is_none() {
            let help = suggest(text, choices.iter().map(|(name, _)| *name));
            self.complain(key, format!("`{key}` cannot be \"{text}\""), help);
        }
        chosen.map(|(_, value)| value.clone())
    }

    /// A list of ids of one table. `known` is sorted, or is `None` if the grid could not be read.
    pub fn ids(&mut self, key: &'static str, table: &str, known: Option<&[String]>) -> Option<Vec<String>> {
        let list: Vec<(&str, Range<usize>)> =
            self.take(key, "a list of ids in quotes, such as [\"a\", \"b\"]", |value| {
                value.get_ref().as_array()?.iter().map(|id| Some((id.get_ref().as_str()?, id.span()))).collect()
            })?;
        for (id, span) in &list {
            if let Some(known) = known.filter(|known| known.binary_search_by(|other| other.as_str().cmp(id)).is_err()) {
                let help = suggest(id, known.iter().map(String::as_str));
                self.mistakes.add(span.clone(), format!("the grid has no {table} \"{id}\""), help);
            }
        }
        Some(list.into_iter().map(|(id, _)| id.to_owned()).collect())
    }

    pub fn texts(&mut self, key: &'static str) -> Option<Vec<&'a str>> {
        self.take(key, "a list of texts in quotes, such as [\"a.rules\"]", |value| {
            value.get_ref().as_array()?.iter().map(|text| text.get_ref().as_str()).collect()
        })
    }

    pub fn row(&mut self, key: &'static str) -> Option<NamedRow> {
        self.take(key, "texts and numbers by column, such as { feeder = \"f1\", pu = 1.04 }", |value| {
            let cells = value.get_ref().as_table()?.iter();
            cells.map(|(column, value)| Some((column.get_ref().to_string(), cell(value)?))).collect()
        })
    }

    pub fn section(&mut self, key: &'static str) -> Option<Fields<'a>> {
        let mistakes = self.mistakes;
        self.take(key, &format!("a section, [{key}]"), |value| section(mistakes, value))
    }

    pub fn sections(&mut self, key: &'static str) -> Vec<Fields<'a>> {
        let mistakes = self.mistakes;
        let read = |value: Value<'a>| value.get_ref().as_array()?.iter().map(|one| section(mistakes, one)).collect();
        self.take(key, &format!("a list of sections, each headed [[{key}]]"), read).unwrap_or_default()
    }
}

fn section<'a>(mistakes: &'a Mistakes, value: Value<'a>) -> Option<Fields<'a>> {
    Some(Fields::new(mistakes, value.get_ref().as_table()?, value.span()))
}

fn integer(value: Value<'_>) -> Option<i128> {
    let integer = value.get_ref().as_integer()?;
    i128::from_str_radix(integer.as_str(), integer.radix()).ok()
}

fn number(value: Value<'_>) -> Option<f64> {
    integer(value).map(|integer| integer as f64).or_else(|| value.get_ref().as_float()?.as_str().parse().ok())
}

fn cell(value: Value<'_>) -> Option<String> {
    match value.get_ref() {
        DeValue::String(text) => Some(text.to_string()),
        DeValue::Integer(_) => integer(value).map(|integer| integer.to_string()),
        // As written, where it can be: a float would lose the last places of a large number.
        DeValue::Float(float) if !float.as_str().contains(['e', 'E']) => Some(float.as_str().to_owned()),
        _ => number(value).map(|number| number.to_string()),
    }
}

fn suggest<'a>(wrong: &str, known: impl Iterator<Item = &'a str> + Clone) -> String {
    const MOST_LISTED: usize = 16;
    if let Some(name) = closest(wrong, known.clone()) {
        return format!("did you mean `{name}`?");
    }
    let listed: Vec<String> = known.clone().take(MOST_LISTED).map(|name| format!("`{name}`")).collect();
    format!("choose from {}{}", listed.join(", "), if known.count() > MOST_LISTED { ", ..." } else { "" })
}

//! Columns that nothing reads, though they change what a row means: `enabled`, `unit` or `until`, for example.
//!
//! No list can have every such name, in every language. So a file that is to be saved may have only columns that are understood.

use super::names::{are_alike, letters, plain};
use super::{Grid, Sheet, cells};
use crate::{Diagnostic, Diagnostics, Kind, Number, Program, Relation};

const NO: &[&str] = &["0", "false", "f", "no", "n", "off"];
const YES: &[&str] = &["1", "true", "t", "yes", "y", "x", "on"];
const VOID: &[&str] = &[
    "cancelled",
    "canceled",
    "deleted",
    "disabled",
    "draft",
    "expired",
    "inactive",
    "outofservice",
    "planned",
    "proposed",
    "rejected",
    "removed",
    "retired",
    "revoked",
    "superseded",
    "void",
    "withdrawn",
];
const SOUND: &[&str] = &["ok", "active", "approved", "confirmed", "enabled", "final", "firm", "published", "valid"];
const INWARDS: &[&str] = &["import", "consumption", "charge", "load"];
const OUTWARDS: &[&str] = &["export", "generation", "discharge"];
/// Words in the names of columns that are ignored whatever they hold.
const REMARKS: &[&str] = &["note", "comment", "remark"];
/// The last words of columns that only tell whose or what a row is, as in `Site Name` and `issued_by`.
const LABELS: &str = "name id label description reason ticket reference ref source author by crew owner operator customer \
    site address location latitude longitude serial nmi mpan feeder bus substation transformer price";
/// The parts of a unit, each as it may be written and as its symbol.
const PREFIXES: &[(&str, &str)] =
    &[("", ""), ("k", "k"), ("kilo", "k"), ("m", "m"), ("ma", "m"), ("mega", "m"), ("g", "g"), ("giga", "g")];
const UNITS: &[(&str, &str)] = &[
    ("w", "w"),
    ("watt", "w"),
    ("var", "var"),
    ("va", "va"),
    ("v", "v"),
    ("volt", "v"),
    ("a", "a"),
    ("amp", "a"),
    ("ampere", "a"),
    ("pu", "pu"),
    ("perunit", "pu"),
    ("%", "percent"),
    ("pct", "percent"),
    ("percent", "percent"),
];
const AFTER_A_UNIT: &[(&str, &str)] = &[("", ""), ("s", ""), ("h", "h"), ("hour", "h"), ("hours", "h")];
const BOUNDS: &[&str] = &["from", "until", "to", "start", "end"];
const BEFORE_A_BOUND: &[&str] =
    &["", "valid", "effective", "interval", "period", "slot", "delivery", "date", "time", "datetime"];
const AFTER_A_BOUND: &[&str] = &["", "s", "datetime", "timestamp", "date", "time", "at", "sat", "ing"];

/// The help for such a column.
pub const IF_A_REMARK: &str =
    "make the row say that in the columns that are read, and remove this one. If it is only a remark, call it `note`";

/// What a column may say of its row, going by its name.
#[derive(Clone, Copy, PartialEq)]
pub enum Qualifier {
    Counts,
    DoesNotCount,
    Status,
    Unit,
    Factor,
    Direction,
    /// When it begins or ends.
    Bound,
}

impl Qualifier {
    pub fn named(column: &str) -> Option<Qualifier> {
        let words = words(column);
        // The last word of `Event Status` says what it is, and the first of `Unit of Measurement`.
        let head = words.split(|word| word == "of").next().and_then(<[String]>::last);
        let by_its_head = head.and_then(|head| Qualifier::called(head)).filter(|it| it.is_told_by_its_cell());
        Qualifier::called(column).or(by_its_head)
    }

    /// Whether only a few cells make it say anything, so that a column which is taken for it by mistake comes to no harm.
    fn is_told_by_its_cell(self) -> bool {
        matches!(self, Qualifier::Status | Qualifier::Unit | Qualifier::Direction)
    }

    fn called(column: &str) -> Option<Qualifier> {
        let name = String::from_iter(letters(column));
        Some(match name.strip_prefix("is").unwrap_or(&name) {
            "enabled" | "active" | "inservice" | "valid" | "approved" => Qualifier::Counts,
            name if VOID.contains(&name) => Qualifier::DoesNotCount,
            "status" | "state" => Qualifier::Status,
            "unit" | "units" | "uom" | "unitofmeasure" | "measureunit" => Qualifier::Unit,
            "scale" | "scalefactor" | "multiplier" | "factor" | "sign" => Qualifier::Factor,
            "direction" | "flowdirection" => Qualifier::Direction,
            "expires" | "expiresat" | "expiry" | "expiration" => Qualifier::Bound,
            _ if rank_as_a_bound(column, BOUNDS).is_some() => Qualifier::Bound,
            _ => return None,
        })
    }

    /// Whether [`Qualifier::verdict`] can tell what the cell means.
    pub fn understands(self, cell: &str) -> bool {
        let word = String::from_iter(letters(cell));
        match self {
            Qualifier::Status => SOUND.contains(&&*word) || VOID.contains(&&*word),
            Qualifier::Unit => symbol_of(&word).is_some(),
            Qualifier::Factor => cells::number(cell).is_ok(),
            Qualifier::Direction => INWARDS.contains(&&*word) || OUTWARDS.contains(&&*word),
            Qualifier::Counts | Qualifier::DoesNotCount | Qualifier::Bound => true,
        }
    }

    /// What this cell says of a row of the relation, if that is not what its other cells say by themselves.
    pub fn verdict(self, cell: &str, relation: &Relation) -> Option<&'static str> {
        let word = String::from_iter(letters(cell));
        let names = || relation.columns.iter().map(|column| &column.name).chain([&relation.name]);
        let is_named =
            |word: &str| names().any(|name| plain(name).split('_').any(|it| it.trim_end_matches('s') == word));
        let number = || cells::number(cell).ok();
        let is = |any: &[&str], as_a_number| word.is_empty() || any.contains(&&*word) || number() == Some(as_a_number);
        let (applies, verdict) = match self {
            Qualifier::Counts => {
                (!is(YES, Number::ONE) && Qualifier::called(cell) != Some(self), "that the row does not count")
            }
            Qualifier::DoesNotCount => (!is(NO, Number::ZERO), "that the row does not count"),
            Qualifier::Status => (VOID.contains(&&*word), "that the row does not count"),
            Qualifier::Unit => {
                let is_another = |unit: String| !is_named(&unit) && !is_named(word.trim_end_matches('s'));
                (symbol_of(&word).is_some_and(is_another), "that its value is in another unit")
            }
            Qualifier::Factor => (number().is_some_and(|it| it != Number::ONE), "that its value is scaled"),
            Qualifier::Direction => {
                (INWARDS.contains(&&*word) && !is_named(&word), "that its value is for the other direction")
            }
            Qualifier::Bound => {
                let is_a_time =
                    cell.contains(|it: char| it.is_ascii_digit()) && !cell.trim().starts_with(char::is_alphabetic);
                (is_a_time && relation.kind == Kind::Fact, "when the row holds")
            }
        };
        applies.then_some(verdict)
    }
}

pub fn is_a_remark(column: &str) -> bool {
    words(column).iter().any(|word| REMARKS.contains(&word.trim_end_matches('s')))
}

/// Whether it only describes its row: by its last word, or since it is named like one of the program's tables or their columns.
pub fn is_a_label(column: &str, program: &Program) -> bool {
    let tables = program.relations.iter().filter(|it| it.kind == Kind::Table);
    let mut names = tables.flat_map(|it| it.columns.iter().map(|column| &column.name).chain([&it.name]));
    let words = words(column.split(['(', '[']).next().unwrap_or_default());
    let is_a_label = words.last().is_some_and(|it| LABELS.split(' ').any(|label| label == it));
    names.any(|name| are_alike(name, column)) || is_a_label && words.iter().all(|it| Qualifier::called(it).is_none())
}

/// In lower case. `EventStatus`, `event_status` and `Event Status` all have two.
pub fn words(name: &str) -> Vec<String> {
    let spaced = name.chars().zip([' '].into_iter().chain(name.chars())).flat_map(|(letter, before)| {
        (letter.is_uppercase() && before.is_lowercase()).then_some(' ').into_iter().chain([letter])
    });
    let name = String::from_iter(spaced).to_lowercase();
    name.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty()).map(Into::into).collect()
}

/// `kw` for `kilowatts`, and so on. `None` if it is no unit.
fn symbol_of(word: &str) -> Option<String> {
    let mut rests = PREFIXES.iter().filter_map(|(written, prefix)| Some((prefix, word.strip_prefix(written)?)));
    rests.find_map(|(prefix, rest)| {
        UNITS.iter().find_map(|(written, unit)| {
            let rest = rest.strip_prefix(written)?;
            AFTER_A_UNIT.iter().find(|(written, _)| *written == rest).map(|(_, after)| format!("{prefix}{unit}{after}"))
        })
    })
}

/// How plainly a column's name, such as `Start Time` or `valid_from`, has one of these words for a bound. The lowest is the plainest.
pub fn rank_as_a_bound(column: &str, words: &[&str]) -> Option<(usize, usize)> {
    let name = String::from_iter(letters(column));
    BEFORE_A_BOUND.iter().enumerate().find_map(|(before, prefix)| {
        let rests = words
            .iter()
            .enumerate()
            .filter_map(|(at, word)| Some((at, name.strip_prefix(prefix)?.strip_prefix(word)?)));
        rests.filter_map(|(at, rest)| Some((before + AFTER_A_BOUND.iter().position(|it| *it == rest)?, at))).min()
    })
}

impl Sheet {
    /// For each column that the relation does not read, the first cell that would change the meaning of its row. `finding` makes
    /// a warning or an error.
    pub(super) fn find_qualifiers(
        &self,
        relation: &Relation,
        finding: fn(String) -> Diagnostic,
        found: &mut Diagnostics,
    ) {
        let read = Vec::from_iter(relation.columns.iter().filter_map(|column| self.column(&column.name)));
        for (column, name) in self.header().enumerate().filter(|(column, _)| !read.contains(column)) {
            let Some(qualifier) = Qualifier::named(name) else { continue };
            let verdict = |row| Some((row, qualifier.verdict(self.cell(row, column), relation)?));
            if let Some((row, verdict)) = (0..self.row_count()).find_map(verdict) {
                let title = format!("the column `{name}` is not read, and seems to say {verdict}");
                found.add(|| finding(title).at(self.source(), self.cell_span(row, column), "").help(IF_A_REMARK));
            }
        }
    }
}

impl Grid {
    /// Refuses each column of a file to put that is not read, unless all its cells are understood or the saved fact has it too.
    pub(super) fn refuse_unknown_columns(
        &self,
        program: &Program,
        fact: &Relation,
        file: &Sheet,
        errors: &mut Diagnostics,
    ) {
        let is_saved =
            |name: &str| self.sheets.get(&fact.name).is_some_and(|it| it.header().any(|own| are_alike(own, name)));
        let read = Vec::from_iter(fact.columns.iter().filter_map(|column| file.column(&column.name)));
        let is_a_second = |name: &str| fact.columns.iter().any(|column| are_alike(&column.name, name));
        let is_unknown = |name: &str| is_a_second(name) || !is_saved(name) && !is_a_remark(name);
        for (column, name) in file.header().enumerate().filter(|(at, it)| !read.contains(at) && is_unknown(it)) {
            let (qualifier, is_a_label) = (Qualifier::named(name), is_a_label(name, program) && !is_a_second(name));
            let is_understood = |cell: &str| cell.is_empty() || qualifier.map_or(is_a_label, |it| it.understands(cell));
            if let Some(row) = (0..file.row_count()).find(|&row| !is_understood(file.cell(row, column).trim())) {
                let title = format!("the column `{name}` is not read, and may change what this row means");
                errors.add(|| {
                    Diagnostic::error(title).at(file.source(), file.cell_span(row, column), "").help(IF_A_REMARK)
                });
            }
        }
    }

    pub(super) fn warn_of_qualifiers(&self, program: &Program, warnings: &mut Diagnostics) {
        for relation in program.relations.iter().filter(|it| matches!(it.kind, Kind::Table | Kind::Fact)) {
            if let Some(sheet) = self.sheets.get(&relation.name) {
                sheet.find_qualifiers(relation, Diagnostic::warning, warnings);
            }
        }
    }
}

//! Columns that nothing reads, though they change what a row means: `enabled`, `unit` or `until`, for example.

use super::names::{letters, plain};
use super::{Grid, Sheet, cells};
use crate::{Diagnostic, Diagnostics, Kind, Number, Program, Relation};

const NO: &[&str] = &["0", "false", "no", "n", "off"];
const YES: &[&str] = &["1", "true", "yes", "y", "x"];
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
const UNITS: &[&str] = &[
    "w", "kw", "mw", "maw", "wh", "kwh", "mwh", "var", "kvar", "mvar", "va", "kva", "mva", "v", "kv", "pu", "a", "ka",
    "%", "percent", "watts",
];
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

    /// What this cell says of a row of the relation, if that is not what its other cells say by themselves.
    pub fn verdict(self, cell: &str, relation: &Relation) -> Option<&'static str> {
        let word = String::from_iter(letters(cell));
        let names = || relation.columns.iter().map(|column| &column.name).chain([&relation.name]);
        let is_named = || names().any(|name| plain(name).split('_').any(|it| it.trim_end_matches('s') == word));
        let (applies, verdict) = match self {
            Qualifier::Counts => (NO.contains(&&*word), "that the row does not count"),
            Qualifier::DoesNotCount => (YES.contains(&&*word), "that the row does not count"),
            Qualifier::Status => (VOID.contains(&&*word), "that the row does not count"),
            Qualifier::Unit => (UNITS.contains(&&*word) && !is_named(), "that its value is in another unit"),
            Qualifier::Factor => (cells::number(cell).is_ok_and(|it| it != Number::ONE), "that its value is scaled"),
            Qualifier::Direction => {
                let is_inwards = ["import", "consumption", "charge", "load"].contains(&&*word);
                (is_inwards && !is_named(), "that its value is for the other direction")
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
    pub(super) fn warn_of_qualifiers(&self, program: &Program, warnings: &mut Diagnostics) {
        for relation in program.relations.iter().filter(|it| matches!(it.kind, Kind::Table | Kind::Fact)) {
            if let Some(sheet) = self.sheets.get(&relation.name) {
                sheet.find_qualifiers(relation, Diagnostic::warning, warnings);
            }
        }
    }
}

//! The columns of a device that is reached by IEEE 2030.5. `docs/ieee-2030-5.md` describes each.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::{Grid, Sheet, cells};
use crate::{Diagnostic, Number};

/// One row whose `sep2` cell is filled in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sep2Row {
    pub lfdi: [u8; 20],
    /// The LFDI of the certificate that speaks for it, if that is not its own.
    pub aggregator: Option<[u8; 20]>,
    pub poll_s: u32,
    pub post_s: u32,
    pub clock_error_s: u32,
    pub pin: u32,
    /// The only connection point that it may claim.
    pub nmi: Option<String>,
    pub nominal_v: Option<Number>,
    /// In hundredths of a second.
    pub ramp_cs: Option<u16>,
    /// In hundredths of a percent of its rating each second.
    pub gradient: Option<u16>,
    pub stagger_s: u16,
    /// Whether the power that it calls forward comes out of it. `None` for a device that only ever generates.
    pub is_forward_out: Option<bool>,
}

/// A table, and the id of one of its rows.
type Device<'a> = (&'a str, &'a str);

struct Cells<'a> {
    sheet: &'a Sheet,
    row: usize,
    id: &'a str,
    /// Where each of [`Sep2Row::COLUMNS`] is.
    columns: [Option<usize>; Sep2Row::COLUMNS.len()],
}

impl Sep2Row {
    /// The first has the device's LFDI, and the others mean nothing without it.
    pub const COLUMNS: [&'static str; 12] = [
        "sep2",
        "aggregator",
        "poll_s",
        "post_s",
        "clock_error_s",
        "pin",
        "nmi",
        "nominal_v",
        "ramp_s",
        "gradient",
        "stagger_s",
        "forward",
    ];

    /// Whether any of its rows could be one.
    pub fn may_be_in(sheet: &Sheet) -> bool {
        sheet.column("sep2").is_some() && sheet.column("id").is_some()
    }

    /// Each with its id, and its place in the sheet.
    pub fn each_in(sheet: &Sheet) -> Result<Vec<(&str, usize, Sep2Row)>, Diagnostic> {
        let Some(id) = sheet.column("id").filter(|_| Sep2Row::may_be_in(sheet)) else { return Ok(Vec::new()) };
        let (columns, mut found) = (Sep2Row::COLUMNS.map(|name| sheet.column(name)), Vec::new());
        for cells in (0..sheet.row_count()).map(|row| Cells { sheet, row, id: sheet.cell(row, id), columns }) {
            found.extend(Sep2Row::read(&cells)?.map(|read| (cells.id, cells.row, read)));
        }
        Ok(found)
    }

    /// Those of every table. No two may have one LFDI, and one with no `nominal_v` has its bus's.
    pub fn all(grid: &Grid) -> Result<Vec<(Device<'_>, Sep2Row)>, Diagnostic> {
        let (mut all, mut named, mut volts) = (Vec::new(), FxHashMap::default(), None);
        for (table, sheet) in grid.sheets.iter().filter(|(_, sheet)| Sep2Row::may_be_in(sheet)) {
            let (volts, bus) = (volts.get_or_insert_with(|| volts_of_buses(grid)), sheet.column("bus"));
            for (id, row, mut read) in Sep2Row::each_in(sheet)? {
                if let Some((other_table, other)) = named.insert(read.lfdi, (table, id)) {
                    let title = format!("`{other_table}/{other}` and `{table}/{id}` have the same LFDI");
                    let span = sheet.cell_span(row, sheet.column("sep2").expect("it was read"));
                    return Err(Diagnostic::error(title).at(sheet.source(), span, ""));
                }
                read.nominal_v = read.nominal_v.or_else(|| volts.get(sheet.cell(row, bus?)).copied());
                all.push(((table.as_str(), id), read));
            }
        }
        Ok(all)
    }

    /// Refuses what [`Sep2Row::all`] would, given any earlier grid that passed.
    pub fn check(old: Option<&Grid>, new: &Grid) -> Result<(), Diagnostic> {
        let is_as_it_was =
            |table, sheet| old.and_then(|old| old.sheets.get(table)).is_some_and(|it| Arc::ptr_eq(it, sheet));
        let has_news = new.sheets.iter().any(|(table, sheet)| !is_as_it_was(table, sheet) && Sep2Row::may_be_in(sheet));
        if has_news { Sep2Row::all(new).map(drop) } else { Ok(()) }
    }

    /// `None` for a device that is reached in another way.
    fn read(cells: &Cells) -> Result<Option<Sep2Row>, Diagnostic> {
        let Some(lfdi) = cells.lfdi("sep2")? else { return Ok(None) };
        let is_an_nmi = |text: &str| text.chars().count() <= 32 && !text.contains(char::is_control);
        let is_out = |text| ["in", "out"].contains(&text).then_some(text == "out");
        Ok(Some(Sep2Row {
            lfdi,
            aggregator: cells.lfdi("aggregator")?,
            poll_s: cells.whole("poll_s", 1..=1_500)?.unwrap_or(60),
            post_s: cells.whole("post_s", 1..=86_400)?.unwrap_or(300),
            clock_error_s: cells.whole("clock_error_s", 0..=290)?.unwrap_or(5),
            pin: cells.whole("pin", 0..=999_999)?.unwrap_or(111_115),
            nmi: cells.read("nmi", "32 printable characters at most", |it| is_an_nmi(it).then(|| it.to_owned()))?,
            nominal_v: cells.read("nominal_v", "a number of volts", volts)?,
            ramp_cs: cells.hundredths("ramp_s")?,
            gradient: cells.hundredths("gradient")?,
            stagger_s: cells.whole("stagger_s", 0..=3_600)?.unwrap_or(0) as u16,
            is_forward_out: cells.read("forward", "`in` or `out`", is_out)?,
        }))
    }

    /// Two polls, the clock's error at both ends, and two roundings to whole seconds. It leaves no gap if a lease is
    /// never more than half a poll old, and no poll is more than half a poll late.
    pub fn least_lease_s(&self) -> u32 {
        2 * (self.poll_s + self.clock_error_s + 1)
    }
}

fn volts(text: &str) -> Option<Number> {
    cells::number(text).ok().filter(|volts| *volts >= Number::ONE)
}

fn volts_of_buses(grid: &Grid) -> FxHashMap<&str, Number> {
    let found = grid.sheets.get("bus").and_then(|sheet| Some((sheet, sheet.column("id")?, sheet.column("nominal_v")?)));
    let Some((sheet, id, nominal)) = found else { return FxHashMap::default() };
    (0..sheet.row_count()).filter_map(|row| Some((sheet.cell(row, id), volts(sheet.cell(row, nominal))?))).collect()
}

impl<'a> Cells<'a> {
    /// `None` if it is empty, or there is no such column.
    fn read<T>(
        &self,
        name: &str,
        due: impl std::fmt::Display,
        parse: impl Fn(&'a str) -> Option<T>,
    ) -> Result<Option<T>, Diagnostic> {
        let (&Cells { sheet, row, id, columns }, place) = (self, Sep2Row::COLUMNS.iter().position(|it| *it == name));
        let Some(column) = columns[place.expect("it is listed")] else { return Ok(None) };
        let text = sheet.cell(row, column).trim();
        let refusal = || {
            let title = format!("the `{name}` of `{id}` must be {due}");
            Diagnostic::error(title).at(sheet.source(), sheet.cell_span(row, column), "")
        };
        (!text.is_empty()).then(|| parse(text).ok_or_else(refusal)).transpose()
    }

    fn lfdi(&self, name: &str) -> Result<Option<[u8; 20]>, Diagnostic> {
        self.read(name, "an LFDI, which is 40 hex digits", |text| hex::FromHex::from_hex(text).ok())
    }

    fn whole(&self, name: &str, range: RangeInclusive<u32>) -> Result<Option<u32>, Diagnostic> {
        let due = std::fmt::from_fn(|f| write!(f, "a whole number from {} to {}", range.start(), range.end()));
        self.read(name, due, |text| cells::number(text).ok()?.short().parse().ok().filter(|it| range.contains(it)))
    }

    fn hundredths(&self, name: &str) -> Result<Option<u16>, Diagnostic> {
        self.read(name, "a number from 0 to 655, with two decimals at most", |text| {
            let millionths = cells::number(text).ok()?.millionths();
            u16::try_from(millionths / 10_000).ok().filter(|_| millionths % 10_000 == 0)
        })
    }
}

//! Reads the physical grid from its sheets, and refuses one that is not radial.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use num_complex::Complex64;
use poletop_language::{Diagnostic, Grid, Number, Sheet};
use poletop_plan::vocabulary::INVERTER;
use rustc_hash::FxHashMap;

use crate::apparatus::{self, Apparatus};
use crate::kinds::Kinds;

/// By name, each bus's feeder and its place there.
pub type Places = FxHashMap<Arc<str>, (usize, usize)>;

/// One feeder, as built.
pub struct Wiring {
    pub name: Arc<str>,
    pub base_kv: f64,
    pub source_pu: f64,
    /// The root first, and each other bus after its parent.
    pub buses: Vec<WiredBus>,
    pub inverters: Vec<WiredInverter>,
    pub apparatus: Vec<Apparatus>,
}

pub struct WiredBus {
    pub name: Arc<str>,
    pub controller: String,
    pub parent: usize,
    pub line_ohm: Complex64,
    pub load_kva: Complex64,
}

pub struct WiredInverter {
    pub table: Arc<str>,
    pub name: Arc<str>,
    pub bus: usize,
    pub rated_kw: Number,
}

/// The feeders that have buses. Deploying a grid changes the model and not the wires: all equipment that any of these
/// grids has is there from the start, where the first to mention it puts it.
pub fn survey(grids: &[&Grid], kinds: &Kinds) -> Result<Vec<Wiring>, Diagnostic> {
    let feeders = rows(grids, "feeder", &["id", "base_kv", "source_pu"])?;
    let buses = rows(grids, "bus", &["id", "feeder", "controller", "load_kw", "load_kvar"])?;
    let lines = rows(grids, "line", &["to_bus", "from_bus", "r_ohm", "x_ohm"])?;
    let mut branches: FxHashMap<&str, Vec<&Row>> = FxHashMap::default();
    for line in lines.values() {
        line.names(0, &buses, "bus")?;
        line.names(1, &buses, "bus")?;
        branches.entry(line.text(1)).or_default().push(line);
    }

    let mut wirings: Vec<Wiring> = Vec::new();
    let mut rooted = FxHashMap::default();
    for root in buses.values().filter(|bus| !lines.contains_key(bus.text(0))) {
        if let Some(other) = rooted.insert(root.text(1), root.text(0)) {
            return Err(root.refuse(0, format!("no line leads here, but this feeder's root is `{other}`")));
        }
        wirings.push(trace(root.names(1, &feeders, "feeder")?, root, &buses, &branches)?);
    }

    let mut places = Places::default();
    for (feeder, wiring) in wirings.iter().enumerate() {
        places.extend(wiring.buses.iter().enumerate().map(|(index, bus)| (bus.name.clone(), (feeder, index))));
    }
    if let Some(stray) = buses.values().find(|bus| !places.contains_key(bus.text(0))) {
        return Err(stray.refuse(0, "the lines that lead here form a loop, and the plant's feeders are radial"));
    }
    for table in kinds.tables(INVERTER) {
        for inverter in rows(grids, table, apparatus::columns_needed(INVERTER))?.values() {
            let (feeder, bus) = places[inverter.names(1, &buses, "bus")?.text(0)];
            let rated_kw = inverter.number(2)?;
            if rated_kw.to_f64() < 0.0 {
                return Err(inverter.refuse(2, "a rating cannot be below 0"));
            }
            wirings[feeder].inverters.push(WiredInverter {
                table: table.clone(),
                name: inverter.text(0).into(),
                bus,
                rated_kw,
            });
        }
    }
    apparatus::install(grids, kinds, &places, &mut wirings)?;
    Ok(wirings)
}

/// Follows the lines out from a feeder's root.
fn trace(feeder: &Row, root: &Row, buses: &Rows, branches: &FxHashMap<&str, Vec<&Row>>) -> Result<Wiring, Diagnostic> {
    let (base_kv, source_pu) = (feeder.number(1)?.to_f64(), feeder.number(2)?.to_f64());
    if base_kv <= 0.0 {
        return Err(feeder.refuse(1, "this must be above 0"));
    }
    if !(0.0..=2.0).contains(&source_pu) {
        return Err(feeder.refuse(2, "this is a share of `base_kv`, such as 1.02"));
    }
    let mut wired = Vec::new();
    let mut reached = VecDeque::from([(root, 0, Complex64::ZERO)]);
    while let Some((bus, parent, line_ohm)) = reached.pop_front() {
        if bus.text(1) != feeder.text(0) {
            return Err(bus.refuse(1, format!("the line that leads here is on feeder `{}`", feeder.text(0))));
        }
        for line in branches.get(bus.text(0)).into_iter().flatten() {
            reached.push_back((&buses[line.text(0)], wired.len(), line.complex(2)?));
        }
        let (name, controller) = (bus.text(0).into(), bus.text(2).into());
        wired.push(WiredBus { name, controller, parent, line_ohm, load_kva: bus.complex(3)? });
    }
    Ok(Wiring {
        name: feeder.text(0).into(),
        base_kv,
        source_pu,
        buses: wired,
        inverters: Vec::new(),
        apparatus: Vec::new(),
    })
}

/// By their first column.
pub type Rows<'a> = BTreeMap<&'a str, Row<'a>>;

/// Some columns of one row, which are counted as they were asked for.
pub struct Row<'a> {
    sheet: &'a Sheet,
    index: usize,
    columns: Arc<[usize]>,
}

/// The rows of the sheets with this name. Where several grids have a row, the first counts.
pub fn rows<'a>(grids: &[&'a Grid], name: &str, columns: &[&str]) -> Result<Rows<'a>, Diagnostic> {
    let mut all = Rows::new();
    for sheet in grids.iter().filter_map(|grid| grid.sheets.get(name)) {
        let find = |column: &&str| {
            let missing = || Diagnostic::error(format!("the plant needs a column `{column}` in {name}.csv"));
            sheet.column(column).ok_or_else(|| missing().at(sheet.source(), sheet.header_span(), "not among these"))
        };
        let columns: Arc<[usize]> = columns.iter().map(find).collect::<Result<_, _>>()?;
        for index in 0..sheet.row_count() {
            let row = || Row { sheet, index, columns: columns.clone() };
            let first = all.entry(sheet.cell(index, columns[0])).or_insert_with(row);
            if std::ptr::eq(first.sheet, &**sheet) && first.index != index {
                let again = format!("a second row with this `{}`", sheet.header().nth(columns[0]).unwrap_or_default());
                let earlier = sheet.cell_span(first.index, columns[0]);
                return Err(row().refuse(0, again).at(sheet.source(), earlier, "the first"));
            }
        }
    }
    Ok(all)
}

impl<'a> Row<'a> {
    pub fn text(&self, column: usize) -> &'a str {
        self.sheet.cell(self.index, self.columns[column])
    }

    pub fn number(&self, column: usize) -> Result<Number, Diagnostic> {
        self.text(column).trim().parse().map_err(|problem| self.refuse(column, problem))
    }

    /// The number in any column of the sheet, or `otherwise` if the sheet has no such column.
    pub fn within(&self, name: &str, range: RangeInclusive<f64>, otherwise: f64) -> Result<f64, Diagnostic> {
        let Some(column) = self.sheet.column(name) else { return Ok(otherwise) };
        let cell = Row { columns: [column].into(), ..*self };
        let outside = || cell.refuse(0, format!("this must be from {} to {}", range.start(), range.end()));
        Some(cell.number(0)?.to_f64()).filter(|number| range.contains(number)).ok_or_else(outside)
    }

    /// From this column and the next.
    fn complex(&self, column: usize) -> Result<Complex64, Diagnostic> {
        Ok(Complex64::new(self.number(column)?.to_f64(), self.number(column + 1)?.to_f64()))
    }

    fn names<'r>(&self, column: usize, table: &'r Rows, kind: &str) -> Result<&'r Row<'r>, Diagnostic> {
        table.get(self.text(column)).ok_or_else(|| self.refuse(column, format!("there is no such {kind}")))
    }

    pub fn refuse(&self, column: usize, why: impl Into<String>) -> Diagnostic {
        let span = self.sheet.cell_span(self.index, self.columns[column]);
        Diagnostic::error(format!("the plant cannot use `{}` here", self.text(column))).at(
            self.sheet.source(),
            span,
            why,
        )
    }
}

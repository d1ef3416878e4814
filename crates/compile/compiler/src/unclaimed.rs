//! Finds the devices that every program leaves out.

use poletop_language::{
    Declared, Diagnostic, Diagnostics, Grid, LIMIT, Number, Program, Programs, Relation, Role, Stop,
};
use poletop_plan::{Dropped, NodeId};
use rustc_hash::FxHashSet;

use crate::{DroppedOutput, LeftDevice, Plan};

/// In kW. It is for a device whose rating is not known.
const NO_LIMIT: f64 = 1e6;

/// An output that a stop holds at one value, and that only named programs set.
#[derive(Clone, Debug, PartialEq)]
pub struct OpenOutput {
    name: String,
    pub table: String,
    stop: Stop,
    /// The top of its range, in the program that allows the most.
    most: Option<Number>,
}

impl OpenOutput {
    pub fn all(programs: &[&Program]) -> Vec<OpenOutput> {
        let is_held = |it: &&Relation| it.name == LIMIT || matches!(it.stop, Stop::At(_));
        let mut all = Vec::<OpenOutput>::new();
        for program in programs {
            for output in
                program.relations.iter().filter(|it| it.has_setpoints() && it.role == Role::Plain).filter(is_held)
            {
                let most = output.columns[1].range.map(|range| range.high);
                match (all.iter_mut().find(|it| it.name == output.name), program.table_of(output)) {
                    (Some(known), _) => known.most = known.most.zip(most).map(|(one, other)| one.max(other)),
                    (None, table) => all.extend(table.map(|table| OpenOutput {
                        name: output.name.clone(),
                        table: table.into(),
                        stop: output.stop,
                        most,
                    })),
                }
            }
        }
        all.retain(|it| !programs.iter().any(|program| program.name.is_main() && program.output(&it.name).is_some()));
        all
    }

    /// All its devices but those that it has `left`. Each has the value that it is to have when an override of it ends: a
    /// limit is taken off, and any other output stays stopped.
    pub fn where_never_set(&self, grid: &Grid, left: &[&DroppedOutput]) -> DroppedOutput {
        let (name, table, stop, since) = (self.name.clone(), self.table.clone(), self.stop, Dropped::NEVER_SET);
        let left = left.iter().filter(|it| (&it.name, &it.table) == (&name, &table)).flat_map(|it| &it.devices);
        let (left, mut devices) = (FxHashSet::from_iter(left.map(|it| &*it.id)), Vec::new());
        if let Some((sheet, id)) = grid.sheets.get(&table).and_then(|it| Some((it, it.column("id")?))) {
            let rating = |row| sheet.cell(row, sheet.column("rated_kw")?).parse::<Number>().ok();
            for row in (0..sheet.row_count()).filter(|&row| !left.contains(sheet.cell(row, id))) {
                let unlimited = rating(row).unwrap_or(Number::from_f64(NO_LIMIT));
                let unlimited = self.most.map_or(unlimited, |most| most.min(unlimited));
                let failsafe = stop.value(None).filter(|_| name != LIMIT).unwrap_or(unlimited);
                devices.push(LeftDevice {
                    id: sheet.cell(row, id).into(),
                    site: NodeId::of("").home_site(),
                    failsafe,
                    since,
                });
            }
        }
        DroppedOutput { name, table, columns: Vec::new(), since, stop, devices }
    }
}

impl Plan {
    /// A warning for each leased output that some devices have from no program. It reads the whole plan.
    pub fn unclaimed(&self, programs: &Programs, grid: &Grid) -> Diagnostics {
        let is_leased = |it: &Declared| it.relation.has_setpoints() && it.relation.role == Role::Plain;
        let warning = |Declared { program, relation }: Declared| {
            let (name, sheet) = (&relation.name, grid.sheets.get(program.table_of(relation)?)?);
            let planned = self.slices.iter().flat_map(|slice| &slice.parts).flat_map(|part| part.outputs());
            let claimed = FxHashSet::from_iter(planned.filter(|it| *it.name == *name).map(|it| &*it.device.id));
            let id = sheet.column("id")?;
            let mut others = (0..sheet.row_count()).map(|row| sheet.cell(row, id)).filter(|id| !claimed.contains(id));
            let (first, more) = (others.next()?, others.count());
            let devices = if more == 0 { format!("`{first}`") } else { format!("`{first}` and {more} more") };
            let warning = Diagnostic::warning(format!("no program claims `{name}` for {devices}"))
                .at(&program.source, relation.span, "a named program claims only what its `failsafe` rules cover")
                .help("no rule and no fail-safe sets such a device");
            Some(warning)
        };
        // The first is `main` if there is one, and that claims every device.
        Diagnostics(
            programs.declared().filter(|it| is_leased(it) && !it.program.name.is_main()).filter_map(warning).collect(),
        )
    }
}

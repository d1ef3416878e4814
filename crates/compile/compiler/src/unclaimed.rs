//! Finds the devices that every program leaves out.

use poletop_language::{Declared, Diagnostic, Diagnostics, Grid, Programs, Role};
use rustc_hash::FxHashSet;

use crate::Plan;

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
                .help("nothing writes such a device, and neither an override nor the stop reaches it");
            Some(warning)
        };
        // The first is `main` if there is one, and that claims every device.
        Diagnostics(
            programs.declared().filter(|it| is_leased(it) && !it.program.name.is_main()).filter_map(warning).collect(),
        )
    }
}

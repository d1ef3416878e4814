//! A run that is too large to trace has traces of only some areas. It is judged in two parts, as if two machines had shared it.
//!
//! Both parts have every reading, so the reference still runs on the whole grid. A cut that leaves the traced areas is unchecked.

use std::sync::Arc;

use poletop_language::Gateways;
use poletop_record::{PlantRecord, Record, Share};
use rustc_hash::FxHashSet;

/// The devices with traces, and then the rest. `None` unless it is such a run.
pub fn parts(record: &Record) -> Option<[Record; 2]> {
    let untraced = Some(&record.run.untraced_areas).filter(|areas| !areas.is_empty())?;
    let is_traced = |areas: &Vec<Arc<str>>| !areas.iter().any(|area| untraced.contains(&**area));
    let (mut inside, mut outside) = (FxHashSet::default(), FxHashSet::default());
    let mut grids = Vec::from_iter(record.revisions.values().map(|saved| &saved.grid));
    grids.dedup_by(|one, other| Gateways::changes(one, other).is_empty());
    for grid in grids {
        let gateways = Gateways::of(grid);
        for table in grid.sheets.keys() {
            for [id] in poletop_scenario::cells(grid, table, ["id"]) {
                let areas = record.plant.field.areas.get(&gateways.name(table, id));
                areas.map(|areas| if is_traced(areas) { &mut inside } else { &mut outside }.insert(id));
            }
        }
    }
    inside.retain(|id| !outside.contains(id));
    let (traced, rest) =
        rayon::join(|| part(record, |id| inside.contains(id)), || part(record, |id| !inside.contains(id)));
    let plant = PlantRecord { traces: Vec::new(), ..rest.plant };
    Some([traced, Record { plant, traces: Vec::new(), ..rest }])
}

fn part(record: &Record, has: impl Fn(&str) -> bool) -> Record {
    let mut part = record.clone();
    part.run.share.get_or_insert(Share { machine: 0, machines: 2, start: 0 });
    part.plant.writes.values_mut().for_each(|devices| devices.retain(|id, _| has(id)));
    part.plant.commands.retain(|spell| has(&spell.line.1));
    part
}

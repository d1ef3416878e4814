//! Which devices an answer needs, and which of its rows are in doubt because some of them were not heard.

use poletop_language::{Kind, Relation, RelationId};
use poletop_reference::Outline;
use rustc_hash::FxHashSet;

use crate::api::Cell;
use crate::readings::{Device, Live};
use crate::selection::Keys;
use crate::survey::Picture;
use crate::world::Prepared;

/// The first cells of each row that is in doubt. `None` is a cell that only readings can tell.
pub type Doubtful = Vec<Vec<Option<Cell>>>;

/// A state's candidates are never sent anywhere, so `ramp.command` is worked out as a view is.
pub fn kind_to_show(relation: &Relation) -> Kind {
    if relation.kind.is_output() && !relation.has_setpoints() { Kind::View } else { relation.kind }
}

/// The devices that the wanted rows of a relation could depend on. For `peak("f1", _)`, the sensors of that feeder.
pub fn devices_behind<'w>(prepared: &'w Prepared, id: RelationId, keys: &Keys) -> Vec<Device<'w>> {
    let relation = &prepared.program().relations[id];
    if kind_to_show(relation) != Kind::View || !relation.live {
        let is_wanted = |it: &Device| it.relation == id && keys.matches(&[Cell::Text(it.id.to_string())]);
        return prepared.all_devices().filter(is_wanted).collect();
    }
    prepared.with_reference(|reference| {
        let behind = FxHashSet::from_iter(reference.readings_behind(id, |row| keys.could_match(&cells(row))));
        prepared.all_devices().filter(|it| behind.contains(&(it.relation, &**it.id))).collect()
    })
}

/// The start of each row that could depend on a reading, with the age of the oldest such.
pub fn ages(prepared: &Prepared, id: RelationId, live: &Live) -> Vec<(Vec<Option<Cell>>, u32)> {
    let mut readings = Vec::from_iter(live.readings.iter().flat_map(|(&id, all)| all.iter().map(move |it| (id, it))));
    if kind_to_show(&prepared.program().relations[id]) != Kind::View || readings.is_empty() {
        return readings.iter().map(|(_, it)| (vec![Some(Cell::Text(it.device.to_string()))], it.age_ms)).collect();
    }
    readings.sort_by_key(|(_, it)| std::cmp::Reverse(it.age_ms));
    let oldest_first = Vec::from_iter(readings.iter().map(|(id, it)| (*id, &*it.device)));
    let rows = prepared.with_reference(|reference| reference.first_affecting(id, &oldest_first));
    rows.iter().map(|(row, first)| (cells(row), readings[*first].1.age_ms)).collect()
}

/// The readings of `devices` that cannot be done without: their site or their living gateway was not heard, or they are
/// required.
pub fn lacking<'w>(
    prepared: &Prepared,
    devices: &[Device<'w>],
    picture: &Picture,
    live: &Live,
) -> Vec<(RelationId, &'w str)> {
    let (relations, unheard) = (&prepared.program().relations, FxHashSet::from_iter(picture.unheard()));
    let read: FxHashSet<_> =
        live.readings.iter().flat_map(|(&id, all)| all.iter().map(move |it| (id, &*it.device))).collect();
    let is_lacking = |it: &&Device| {
        let Kind::Input { optional } = relations[it.relation].kind else { return false };
        let is_unknown = || unheard.contains(&it.site) || live.unknown.contains(&it.gateway);
        !read.contains(&(it.relation, &**it.id)) && (!optional || is_unknown())
    };
    devices.iter().filter(is_lacking).map(|it| (it.relation, &**it.id)).collect()
}

pub fn doubtful_readings(lacking: &[(RelationId, &str)]) -> Doubtful {
    lacking.iter().map(|&(_, device)| vec![Some(Cell::Text(device.to_owned()))]).collect()
}

pub fn cells(row: &Outline) -> Vec<Option<Cell>> {
    row.iter().map(|cell| cell.as_ref().map(Cell::from)).collect()
}

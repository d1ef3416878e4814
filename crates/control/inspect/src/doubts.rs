//! Which devices an answer needs, and which of its rows are in doubt because some of them were not heard.

use poletop_language::{Kind, Relation, RelationId};
use poletop_reference::Outline;
use rustc_hash::FxHashSet;

use crate::api::Cell;
use crate::readings::{Device, Live};
use crate::selection::Keys;
use crate::survey::Picture;
use crate::world::Prepared;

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

/// The rows that could depend on one of `devices` whose site was not heard, or whose required reading is missing.
pub fn doubtful_rows(
    prepared: &Prepared,
    id: RelationId,
    devices: &[Device],
    picture: &Picture,
    live: &Live,
) -> Vec<Vec<Option<Cell>>> {
    let (relations, unheard) = (&prepared.program().relations, FxHashSet::from_iter(picture.unheard()));
    let read: FxHashSet<_> = live.0.iter().flat_map(|(&id, all)| all.iter().map(move |it| (id, &*it.device))).collect();
    let is_lacking = |it: &&Device| {
        let is_required = relations[it.relation].kind == Kind::Input { optional: false };
        (is_required || unheard.contains(&it.site)) && !read.contains(&(it.relation, &**it.id))
    };
    let lacking: Vec<_> = devices.iter().filter(is_lacking).map(|it| (it.relation, &**it.id)).collect();
    if kind_to_show(&relations[id]) != Kind::View || lacking.is_empty() {
        return lacking.iter().map(|&(_, device)| vec![Some(Cell::Text(device.to_owned()))]).collect();
    }
    prepared.with_reference(|reference| reference.rows_affected_by(id, &lacking)).iter().map(cells).collect()
}

fn cells(row: &Outline) -> Vec<Option<Cell>> {
    row.iter().map(|cell| cell.as_ref().map(Cell::from)).collect()
}

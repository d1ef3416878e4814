//! Live readings for a program, whether or not it is the one that the controllers run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use poletop_controller::inspect::Wanted;
use poletop_controller::inspect::{InputReadings, Question, Reading, Reply};
use poletop_language::{Readings, Relation, RelationId};
use poletop_plan::{ControllerId, DeviceName};
use rustc_hash::FxHashMap;

use crate::Inspector;
use crate::api::Freshness;
use crate::survey::Picture;
use crate::world::{Prepared, SiteIndex};

/// One input or output of one device.
#[derive(Clone, Copy)]
pub struct Device<'w> {
    pub relation: RelationId,
    pub id: &'w Arc<str>,
    pub site: SiteIndex,
}

impl Prepared {
    pub fn all_devices(&self) -> impl Iterator<Item = Device<'_>> {
        let of = |relation| self.devices(relation).map(move |(id, site)| Device { relation, id, site });
        (0..self.program().relations.len()).flat_map(of)
    }
}

/// What controllers have told of readings. Each is looked up by who should have it, so none can speak for another's.
#[derive(Default)]
pub struct Told<'r>(FxHashMap<(ControllerId, &'r str, &'r str), Vec<Telling<'r>>>);

struct Telling<'r> {
    input: &'r Wanted,
    reading: &'r Reading,
    since_ms: u32,
}

impl<'r> Told<'r> {
    /// They have aged by `since_ms` since they were told.
    pub fn add(&mut self, by: ControllerId, all: &'r [InputReadings], since_ms: u32) {
        for InputReadings { input, readings } in all {
            for reading in readings {
                self.0.entry((by, &input.name, &reading.device)).or_default().push(Telling {
                    input,
                    reading,
                    since_ms,
                });
            }
        }
    }

    /// With the relation's columns, in its order.
    pub fn find(&self, by: ControllerId, relation: &'r Relation, device: &'r str) -> Option<Reading> {
        self.0.get(&(by, relation.name.as_str(), device))?.iter().find_map(|&Telling { input, reading, since_ms }| {
            let value = |name: &str| reading.values.get(input.columns.iter().position(|it| **it == *name)?).copied();
            let values = relation.columns[1..].iter().map(|column| value(&column.name)).collect::<Option<_>>()?;
            Some(Reading { device: reading.device.clone(), age_ms: reading.age_ms.saturating_add(since_ms), values })
        })
    }
}

/// By input, in the order of its devices.
#[derive(Default)]
pub struct Live(pub BTreeMap<RelationId, Vec<Reading>>);

impl Live {
    pub fn for_reference(&self, prepared: &Prepared) -> Readings {
        let by_device =
            |readings: &[Reading]| readings.iter().map(|it| (it.device.clone(), it.values.to_vec())).collect();
        let name = |input: RelationId| prepared.program().relations[input].name.clone();
        Readings { inputs: self.0.iter().map(|(&input, readings)| (name(input), by_device(readings))).collect() }
    }

    pub fn freshness(&self, picture: &Picture) -> Freshness {
        Freshness {
            oldest_ms: self.0.values().flatten().map(|reading| reading.age_ms).max(),
            unheard: picture.unheard().map(|site| picture.world.name(site)).collect(),
            refresh_ms: picture.refresh.as_millis() as u32,
        }
    }
}

impl Inspector {
    /// From the surveys. What the controllers do not read for the program in force, they are asked to peek at.
    pub(crate) fn read(&self, picture: &Picture, prepared: &Prepared, devices: &[Device]) -> Live {
        let relations = &prepared.program().relations;
        let speakers: FxHashMap<_, _> =
            picture.sites.iter().filter_map(|&it| Some((it, speaker(picture, it)?))).collect();
        let inputs = || {
            let inputs = devices.iter().filter(|device| relations[device.relation].kind.is_input());
            inputs.filter_map(|device| Some((device, *speakers.get(&device.site)?)))
        };
        let mut peeks: BTreeMap<ControllerId, Vec<_>> = BTreeMap::new();
        for (device, speaker) in inputs() {
            if let Some(peek) = peek(picture, prepared, device) {
                peeks.entry(speaker).or_default().push(peek);
            }
        }
        let peeked = self.post.ask_all(picture.world, peeks.into_iter().map(|(to, all)| (to, Question::Peek(all))));

        // Counted from the question, so that an age errs old.
        let since = |asked: Instant| asked.elapsed().as_millis() as u32;
        let (mut told, mut live) = (Told::default(), Live::default());
        for holder in picture.sites.iter().filter_map(|&site| picture.holder(site)) {
            told.add(holder.controller, &holder.held.readings, since(holder.asked));
        }
        for inquiry in &peeked {
            if let Some(Reply::Peeked(readings)) = inquiry.reply() {
                told.add(inquiry.controller, readings, since(inquiry.asked));
            }
        }
        for (device, speaker) in inputs() {
            let reading = told.find(speaker, &relations[device.relation], device.id);
            live.0.entry(device.relation).or_default().extend(reading);
        }
        live
    }
}

/// The holder. A site with no work has none, but its home may have a link to the gateway for another site's sake.
fn speaker(picture: &Picture, site: SiteIndex) -> Option<ControllerId> {
    let mut hosts = picture.world.sites[site].label.hosts.iter().copied();
    picture.holder(site).map(|holder| holder.controller).or_else(|| hosts.find(|&it| picture.surveys_by(it).is_some()))
}

fn peek(picture: &Picture, prepared: &Prepared, device: &Device) -> Option<(DeviceName, Wanted)> {
    let relations = &prepared.program().relations;
    let relation = &relations[device.relation];
    let (name, columns) = (Arc::<str>::from(&*relation.name), relation.columns[1..].iter().map(|it| it.name.as_str()));
    let read = picture.world.inputs.get(&(name.clone(), device.id.clone()));
    if read.is_some_and(|read| columns.clone().all(|column| read.iter().any(|it| **it == *column))) {
        return None;
    }
    let table = relations[relation.device_table()?].name.as_str().into();
    Some((DeviceName { table, id: device.id.clone() }, Wanted { name, columns: columns.map(Arc::from).collect() }))
}

//! Reads the `[[event]]` sections.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use poletop_language::{Grid, NamedRow};

use super::Files;
use super::fields::Fields;
use super::measurements::Measurements;
use crate::{Disk, Event, Fault, Happening, Override, Overriding, PlantEvent, Quantity, Request, Who, cells};

type Read = fn(&mut Reader, &mut Fields) -> Option<Happening>;

const EVENTS: [(&str, Read); 25] = [
    ("sun", |reader, fields| reader.ramp(fields, "sun", Quantity::Sun, 0.0..=1.0)),
    ("load", |reader, fields| reader.ramp(fields, "load", Quantity::Load, 0.0..=100.0)),
    ("source", |reader, fields| reader.ramp(fields, "source", Quantity::Source, 0.1..=2.0)),
    ("oscillate", |reader, fields| reader.oscillate(fields)),
    ("freeze", |_, fields| Some(Happening::Plant(PlantEvent::Freeze { lasting: fields.seconds("for") }))),
    ("mute", |reader, fields| reader.mute(fields)),
    ("switch", |reader, fields| reader.switch(fields)),
    ("readings", |reader, fields| reader.readings(fields)),
    ("kill", |reader, fields| reader.fault(fields, kill)),
    ("pause", |reader, fields| reader.fault(fields, |_| Some(Fault::Pause))),
    ("cut", |reader, fields| reader.fault(fields, cut)),
    ("links", |reader, fields| reader.fault(fields, |fields| Some(Fault::Links(super::links(fields))))),
    ("device_links", |reader, fields| reader.device_links(fields)),
    ("leave_out", |reader, fields| Some(reader.leave_out(fields))),
    ("deafen", |reader, fields| reader.fault(fields, |_| Some(Fault::Deafness))),
    ("fill", |reader, fields| reader.fault(fields, |_| Some(Fault::FullDisk))),
    ("clock", |reader, fields| reader.fault(fields, clock)),
    ("deploy", |reader, fields| reader.deploy(fields)),
    ("remove", |_, fields| remove(fields)),
    ("put", |reader, fields| reader.put(fields).map(Happening::Operator)),
    ("delete", |_, fields| fact(fields).map(|(relation, row)| Happening::Operator(Request::Delete { relation, row }))),
    ("override", |_, fields| super::overrides::read(fields)),
    ("stop", |_, _| Some(Overriding::Override(Override::stop()).into())),
    ("lift", |_, fields| super::overrides::read_lift(fields)),
    ("schedule", |reader, fields| reader.schedule(fields).map(Happening::Operator)),
];

pub fn read(sections: Vec<Fields>, files: &Files, grid: Option<&Grid>) -> Vec<Event> {
    let mut reader = Reader { files, ids: BTreeMap::new(), measured: Vec::new() };
    if let Some(grid) = grid {
        reader.learn(grid, &["controller", "feeder", "bus", "inverter", "switch"]);
    }
    let mut events: Vec<Event> = sections.into_iter().flat_map(|fields| reader.events(fields)).collect();
    events.sort_by_key(|event| event.at);
    events
}

struct Reader<'a> {
    files: &'a Files<'a>,
    /// By table, sorted: those of the first grid, and the devices of each grid deployed further up the file.
    ids: BTreeMap<&'static str, Vec<String>>,
    /// The ramps that the section being read takes from a file of measurements, timed from its own `at`.
    measured: Vec<Event>,
}

impl Reader<'_> {
    fn learn(&mut self, grid: &Grid, tables: &[&'static str]) {
        for table in tables {
            let ids = self.ids.entry(table).or_default();
            ids.extend(cells(grid, table, ["id"]).into_iter().map(|[id]| id.to_owned()));
            ids.sort();
            ids.dedup();
        }
    }

    fn ids(&self, fields: &mut Fields, key: &'static str, table: &str) -> Option<Vec<String>> {
        fields.ids(key, table, self.ids.get(table).map(Vec::as_slice))
    }

    fn events(&mut self, mut fields: Fields) -> Vec<Event> {
        fields.require(&["at", "do"]);
        let at = fields.seconds("at").unwrap_or_default();
        let Some(read) = fields.choice("do", &EVENTS) else { return Vec::new() };
        let single = read(self, &mut fields).map(|happening| Event { at, happening });
        fields.finish();
        self.measured.drain(..).map(|ramp| Event { at: at + ramp.at, ..ramp }).chain(single).collect()
    }

    fn ramp(
        &mut self,
        fields: &mut Fields,
        verb: &str,
        quantity: Quantity,
        range: RangeInclusive<f64>,
    ) -> Option<Happening> {
        let feeders = self.ids(fields, "feeders", "feeder");
        if fields.has("from") {
            let (column, scale) = (fields.text("column").unwrap_or(verb), fields.number("scale", 0.0..=1e6));
            let (sheet, known) = (self.files.sheet(fields, "from")?, self.ids.get("feeder").map(Vec::as_slice));
            match (Measurements { quantity, column, range, scale, feeders, known }).ramps(&sheet) {
                Ok(ramps) => self.measured = ramps,
                Err(mistake) => self.files.mistakes.found.borrow_mut().push(mistake),
            }
            return None;
        }
        fields.require(&["to"]);
        let over = fields.seconds("over").unwrap_or_default();
        Some(Happening::Plant(PlantEvent::Ramp { quantity, feeders, to: fields.number("to", range)?, over }))
    }

    fn oscillate(&self, fields: &mut Fields) -> Option<Happening> {
        fields.require(&["buses", "centre_pu"]);
        let buses = self.ids(fields, "buses", "bus");
        let centre_pu = fields.number("centre_pu", 0.0..=10.0);
        let amplitude_pu = fields.number("amplitude_pu", 0.0..=10.0).unwrap_or(0.0);
        let period = fields.seconds("period").filter(|period| period.as_micros() >= 2);
        if period.is_none() && amplitude_pu > 0.0 {
            fields.complain(
                "period",
                "a wave needs a period".into(),
                "give it in seconds, such as `period = 0.4`".into(),
            );
        }
        // With no amplitude, any period gives the same readings.
        let period = period.unwrap_or(std::time::Duration::from_secs(1));
        let lasting = fields.seconds("for");
        Some(Happening::Plant(PlantEvent::Oscillate {
            buses: buses?,
            centre_pu: centre_pu?,
            amplitude_pu,
            period,
            lasting,
        }))
    }

    fn mute(&self, fields: &mut Fields) -> Option<Happening> {
        if !fields.has("buses") && !fields.has("inverters") {
            fields.complain("do", "this mutes nothing".into(), "add a list of `buses` or of `inverters`".into());
        }
        let buses = self.ids(fields, "buses", "bus").unwrap_or_default();
        let inverters = self.ids(fields, "inverters", "inverter").unwrap_or_default();
        Some(Happening::Plant(PlantEvent::Mute { buses, inverters, lasting: fields.seconds("for") }))
    }

    fn switch(&self, fields: &mut Fields) -> Option<Happening> {
        fields.require(&["switches", "closed"]);
        let (switches, closed) = (self.ids(fields, "switches", "switch"), fields.flag("closed"));
        Some(Happening::Plant(PlantEvent::Switch { switches: switches?, closed: closed? }))
    }

    fn readings(&self, fields: &mut Fields) -> Option<Happening> {
        fields.require(&["from"]);
        Some(Happening::Plant(PlantEvent::Readings(self.files.sheets(fields, "from")?)))
    }

    fn fault(&self, fields: &mut Fields, read: fn(&mut Fields) -> Option<Fault>) -> Option<Happening> {
        let fault = read(fields);
        if fields.has("gateways") && !matches!(fault, Some(Fault::Links(_) | Fault::Clock { .. })) {
            let (buses, lasting) = (self.gateways(fields), fields.seconds("for"));
            return Some(Happening::Plant(PlantEvent::Field {
                buses,
                controllers: Vec::new(),
                fault: fault?,
                lasting,
            }));
        }
        if !matches!(fault, Some(Fault::Links(_))) {
            fields.require(&["controllers"]);
        }
        let who = match fields.is_text("controllers") {
            true => group(fields),
            false => self.ids(fields, "controllers", "controller").map(Who::Named),
        };
        let lasting = fields.seconds("for");
        Some(Happening::Fault { who: who.unwrap_or(Who::All), fault: fault?, lasting })
    }

    fn device_links(&self, fields: &mut Fields) -> Option<Happening> {
        let (fault, buses) = (Fault::Links(super::links(fields)), self.gateways(fields));
        let controllers = match fields.is_text("controllers") {
            true => fields.choice("controllers", &[("all", Vec::new())]),
            false => self.ids(fields, "controllers", "controller"),
        };
        let (controllers, lasting) = (controllers.unwrap_or_default(), fields.seconds("for"));
        Some(Happening::Plant(PlantEvent::Field { buses, controllers, fault, lasting }))
    }

    fn leave_out(&self, fields: &mut Fields) -> Happening {
        fields.require(&["gateways"]);
        Happening::Plant(PlantEvent::LeaveOut { buses: self.gateways(fields), lasting: fields.seconds("for") })
    }

    /// None stands for all.
    fn gateways(&self, fields: &mut Fields) -> Vec<String> {
        if fields.is_text("gateways") {
            return fields.choice("gateways", &[("all", Vec::new())]).unwrap_or_default();
        }
        let buses = self.ids(fields, "gateways", "bus");
        if buses.as_ref().is_some_and(Vec::is_empty) {
            fields.complain("gateways", "this list is empty".into(), "name some buses, or write \"all\"".into());
        }
        buses.unwrap_or_default()
    }

    fn put(&self, fields: &mut Fields) -> Option<Request> {
        if !fields.has("from") {
            return fact(fields).map(|(relation, row)| Request::Put { relation, row });
        }
        fields.require(&["relation"]);
        let (relation, file) = (fields.text("relation"), self.files.sheet(fields, "from"));
        Some(Request::PutFile { relation: relation?.to_owned(), file: file? })
    }

    fn schedule(&self, fields: &mut Fields) -> Option<Request> {
        fields.require(&["relation", "from"]);
        let (relation, file) = (fields.text("relation"), self.files.sheet(fields, "from"));
        Some(Request::Schedule { relation: relation?.to_owned(), file: file? })
    }

    fn deploy(&mut self, fields: &mut Fields) -> Option<Happening> {
        fields.require(&["program"]);
        let grid = self.files.sheets(fields, "grid");
        if let Some(grid) = &grid {
            self.learn(grid, &["feeder", "bus", "inverter", "switch"]);
        }
        let leave = fields.row("leave").unwrap_or_default();
        Some(Happening::Operator(Request::Deploy { program: self.files.program(fields)?, grid, leave }))
    }
}

fn remove(fields: &mut Fields) -> Option<Happening> {
    fields.require(&["program"]);
    let name = fields.text("program")?.parse().map_err(|why| {
        fields.complain("program", format!("{why}"), "give the name after `program`, and not a file".to_owned());
    });
    Some(Happening::Operator(Request::Remove(name.ok()?)))
}

fn group(fields: &mut Fields) -> Option<Who> {
    match fields.text("controllers")? {
        "keepers" => Some(Who::Keepers),
        "leader" => Some(Who::Leader),
        "all" => Some(Who::All),
        other => {
            let help = format!("write \"keepers\", \"leader\" or \"all\", or a list of ids such as [\"{other}\"]");
            fields.complain("controllers", format!("`controllers` cannot be \"{other}\""), help);
            None
        }
    }
}

fn kill(fields: &mut Fields) -> Option<Fault> {
    Some(Fault::Kill { disk: fields.choice("disk", &Disk::NAMED).unwrap_or(Disk::Keep) })
}

fn cut(fields: &mut Fields) -> Option<Fault> {
    Some(Fault::Partition {
        one_way: fields.flag("one_way").unwrap_or(false),
        devices: fields.flag("devices").unwrap_or(false),
    })
}

fn clock(fields: &mut Fields) -> Option<Fault> {
    fields.require(&["offset"]);
    Some(Fault::Clock { offset_s: fields.number("offset", -1e9..=1e9)? })
}

fn fact(fields: &mut Fields) -> Option<(String, NamedRow)> {
    fields.require(&["relation", "row"]);
    let (relation, row) = (fields.text("relation"), fields.row("row"));
    Some((relation?.to_owned(), row?))
}

//! Writes a scenario that was made in memory, with the files that it names.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use poletop_language::{Grid, NamedRow, Number};
use toml::{Table, Value};

use crate::{
    Conditions, ConditionsChange, Curves, Devices, Disk, Event, Fault, GatewayLinks, Happening, Override, Overriding,
    PlantEvent, ProgramText, Quantity, Request, Scenario, Spells, Who,
};

impl Scenario {
    /// Gives the path of the TOML file, from which [`Scenario::load`] makes this scenario again.
    pub fn save(&self, folder: &Path) -> io::Result<PathBuf> {
        let devices = Fields::default()
            .with("noise_pu", self.devices.noise_pu)
            .with("noise_kw", self.devices.noise_kw)
            .with("loss", self.devices.loss)
            .with("response_s", self.devices.response_s)
            .with("delay_s", self.devices.delay_s)
            .maybe("kva_per_kw", self.devices.kva_per_kw)
            .maybe("read_back", (!self.devices.read_back).then_some(false))
            .maybe("measure_every_s", Some(self.devices.measure_every).filter(|it| *it != Devices::POLL).map(seconds))
            .maybe("curves", (self.devices.curves == Curves::Ieee1547).then_some("ieee1547"));
        let meter = |(input, every): (&String, &Duration)| {
            Fields::default().with("input", &**input).with("every_s", seconds(*every)).0
        };
        let clocks = Fields::default()
            .with("drift_ppm", self.drift_ppm)
            .maybe("stop_in_pauses", self.clocks_stop_in_pauses.then_some(true));
        let event = |(number, event)| Files { folder, prefix: format!("event-{number}/") }.event(event);
        let events: Vec<_> = self.events.iter().enumerate().map(event).collect::<io::Result<_>>()?;
        let beside = |(number, program)| Files { folder, prefix: format!("beside-{number}/") }.program(program);
        let beside: Vec<_> = self.beside.iter().enumerate().map(beside).collect::<io::Result<_>>()?;
        let files = Files { folder, prefix: String::new() };
        let scenario = Fields::default()
            .with("grid", files.sheets("grid", &self.grid)?)
            .with("program", files.program(&self.program)?)
            .maybe("beside", Some(beside).filter(|beside| !beside.is_empty()))
            .with("seconds", self.length.as_secs_f64())
            .with("seed", i64::try_from(self.seed).map_err(io::Error::other)?)
            .with("sun", self.sun)
            .with("trace", self.trace)
            .maybe("new_addresses", self.new_addresses.then_some(true))
            .maybe("readings_only", self.readings_only.then_some(true))
            .maybe("readings", self.readings.as_ref().map(|readings| files.sheets("readings", readings)).transpose()?)
            .maybe(
                "plant",
                self.opendss.as_ref().map(|model| Fields::default().with("opendss", &*model.to_string_lossy()).0),
            )
            .with("board_cores", self.board_cores)
            .maybe("start_over_s", self.start_over.map(|it| it.as_secs_f64()))
            .maybe(
                "wrong_bands",
                crate::WrongBands::NAMED.iter().find(|it| Some(it.1) == self.wrong_bands).map(|it| it.0),
            )
            .with("links", Fields::of_links(self.links).0)
            .with("device_links", Fields::of_links(self.device_links).0)
            .maybe("gateways", Some(Fields::of_gateways(self.gateways).0).filter(|table| !table.is_empty()))
            .with("devices", devices.0)
            .maybe("meter", Some(Vec::from_iter(self.meters.iter().map(meter))).filter(|meters| !meters.is_empty()))
            .with("clocks", clocks.0)
            .maybe("event", Some(events).filter(|events| !events.is_empty()));
        let path = folder.join("scenario.toml");
        fs::write(&path, scenario.0.to_string())?;
        Ok(path)
    }
}

#[derive(Default)]
struct Fields(Table);

impl Fields {
    fn doing(verb: &str) -> Fields {
        Fields::default().with("do", verb)
    }

    fn with(self, key: &str, value: impl Into<Value>) -> Fields {
        self.maybe(key, Some(value))
    }

    fn maybe(mut self, key: &str, value: Option<impl Into<Value>>) -> Fields {
        self.0.extend(value.map(|value| (key.to_owned(), value.into())));
        self
    }

    fn lasting(self, lasting: Option<Duration>) -> Fields {
        self.maybe("for", lasting.map(|lasting| lasting.as_secs_f64()))
    }

    fn of_links(
        Conditions { delay_ms, jitter_ms, loss, duplicate, reorder, burst, pole_kbit_s, mtu }: Conditions,
    ) -> Fields {
        Fields::default().links([delay_ms, jitter_ms, loss, duplicate, reorder, burst].map(Some), pole_kbit_s, mtu)
    }

    fn of_gateways(
        GatewayLinks { is_wired, has_one_radio, nat, keepalive, weak, dark, stalls, until }: GatewayLinks,
    ) -> Fields {
        let spells = |Spells { every, shortest, longest }| {
            let fields = Fields::default().with("every_s", seconds(every));
            fields.with("shortest_s", seconds(shortest)).with("longest_s", seconds(longest)).0
        };
        Fields::default()
            .maybe("wired", is_wired.then_some(true))
            .maybe("one_radio", has_one_radio.then_some(true))
            .maybe("nat_s", nat.map(seconds))
            .maybe("keepalive_s", keepalive.map(seconds))
            .maybe("weak", weak.map(|(share, change)| Fields::default().with("share", share).change(change).0))
            .maybe("dark", dark.map(spells))
            .maybe("stalls", stalls.map(spells))
            .maybe("until", until.map(seconds))
    }

    fn change(self, change: ConditionsChange) -> Fields {
        let ConditionsChange { delay_ms, extra_delay_ms, jitter_ms, loss, duplicate, reorder, burst, pole_kbit_s, mtu } =
            change;
        self.links([delay_ms, jitter_ms, loss, duplicate, reorder, burst], pole_kbit_s, mtu)
            .maybe("extra_delay_ms", extra_delay_ms)
    }

    fn links(self, values: [Option<f64>; 6], pole_kbit_s: Option<f64>, mtu: Option<f64>) -> Fields {
        let keys = ["delay_ms", "jitter_ms", "loss", "duplicate", "reorder", "burst"];
        let fields = keys.into_iter().zip(values).fold(self, |fields, (key, value)| fields.maybe(key, value));
        fields.maybe("pole_kbit_s", pole_kbit_s).maybe("mtu", mtu)
    }

    fn fact(self, relation: &str, row: &NamedRow) -> Fields {
        self.with("relation", relation).with("row", row.clone())
    }
}

/// Each event has a folder of its own, since two programs may have one name.
struct Files<'a> {
    folder: &'a Path,
    prefix: String,
}

impl Files<'_> {
    fn sheets(&self, name: &str, sheets: &Grid) -> io::Result<String> {
        let name = format!("{}{name}", self.prefix);
        sheets.save(&self.folder.join(&name)).map(|()| name)
    }

    fn program(&self, program: &ProgramText) -> io::Result<String> {
        let name = format!("{}{}", self.prefix, program.name);
        fs::create_dir_all(self.folder.join(&self.prefix))?;
        fs::write(self.folder.join(&name), &program.text).map(|()| name)
    }

    fn event(&self, Event { at, happening }: &Event) -> io::Result<Table> {
        let fields = match happening {
            Happening::Plant(event) => self.plant_event(event)?,
            Happening::Fault { who, fault, lasting } => {
                fault_fields(*fault).with("controllers", controllers(who)).lasting(*lasting)
            }
            Happening::Operator(Request::Deploy { program, grid, leave }) => Fields::doing("deploy")
                .with("program", self.program(program)?)
                .maybe("leave", Some(leave.clone()).filter(|leave| !leave.is_empty()))
                .maybe("grid", grid.as_ref().map(|grid| self.sheets("grid", grid)).transpose()?),
            Happening::Operator(Request::Remove(program)) => Fields::doing("remove").with("program", program.as_str()),
            Happening::Operator(Request::Put { relation, row }) => Fields::doing("put").fact(relation, row),
            Happening::Operator(
                request @ (Request::PutFile { relation, file } | Request::Schedule { relation, file }),
            ) => {
                let folder =
                    self.sheets(request.verb(), &Grid { sheets: [("rows".to_owned(), file.clone())].into() })?;
                Fields::doing(request.verb()).with("relation", &**relation).with("from", format!("{folder}/rows.csv"))
            }
            Happening::Operator(Request::Delete { relation, row }) => Fields::doing("delete").fact(relation, row),
            Happening::Operator(Request::Overriding(overriding)) => override_fields(overriding),
        };
        Ok(fields.with("at", at.as_secs_f64()).0)
    }

    fn plant_event(&self, event: &PlantEvent) -> io::Result<Fields> {
        Ok(match event.clone() {
            PlantEvent::Ramp { quantity, feeders, to, over } => {
                let verb = match quantity {
                    Quantity::Sun => "sun",
                    Quantity::Load => "load",
                    Quantity::Source => "source",
                };
                Fields::doing(verb).maybe("feeders", feeders).with("to", to).with("over", over.as_secs_f64())
            }
            PlantEvent::Oscillate { buses, centre_pu, amplitude_pu, period, lasting } => Fields::doing("oscillate")
                .with("buses", buses)
                .with("centre_pu", centre_pu)
                .with("amplitude_pu", amplitude_pu)
                .with("period", period.as_secs_f64())
                .lasting(lasting),
            PlantEvent::Freeze { lasting } => Fields::doing("freeze").lasting(lasting),
            PlantEvent::Mute { buses, inverters, lasting } => {
                Fields::doing("mute").with("buses", buses).with("inverters", inverters).lasting(lasting)
            }
            PlantEvent::Switch { switches, closed } => {
                Fields::doing("switch").with("switches", switches).with("closed", closed)
            }
            PlantEvent::Readings(files) => Fields::doing("readings").with("from", self.sheets("readings", &files)?),
            PlantEvent::Field { buses, controllers, fault, lasting } => {
                let is_for_all = buses.is_empty() && controllers.is_empty();
                fault_fields(fault)
                    .maybe("do", matches!(fault, Fault::Links(_)).then_some("device_links"))
                    .maybe("gateways", is_for_all.then_some("all"))
                    .maybe("gateways", Some(buses).filter(|buses| !buses.is_empty()))
                    .maybe("controllers", Some(controllers).filter(|controllers| !controllers.is_empty()))
                    .lasting(lasting)
            }
            PlantEvent::LeaveOut { buses, lasting } => {
                let gateways = if buses.is_empty() { Value::from("all") } else { buses.into() };
                Fields::doing("leave_out").with("gateways", gateways).lasting(lasting)
            }
        })
    }
}

fn seconds(time: Duration) -> f64 {
    time.as_secs_f64()
}

fn override_fields(overriding: &Overriding) -> Fields {
    let fields = Fields::doing(overriding.verb());
    match overriding.clone() {
        Overriding::Override(it) if it.is_a_stop() => fields,
        Overriding::Override(Override { name, output, allowed, on, for_s }) => fields
            .with("name", name)
            .with("output", output)
            .maybe("at_least", allowed.at_least.map(Number::short))
            .maybe("at_most", allowed.at_most.map(Number::short))
            .with("on", on)
            .maybe("for", for_s),
        Overriding::Lift { name } => fields.with("name", name),
    }
}

fn fault_fields(fault: Fault) -> Fields {
    match fault {
        Fault::Kill { disk } => {
            let name = Disk::NAMED.iter().find(|(_, named)| *named == disk).map(|(name, _)| *name);
            Fields::doing("kill").maybe("disk", name)
        }
        Fault::Pause => Fields::doing("pause"),
        Fault::Partition { one_way, devices } => Fields::doing("cut").with("one_way", one_way).with("devices", devices),
        Fault::Links(change) => Fields::doing("links").change(change),
        Fault::Deafness => Fields::doing("deafen"),
        Fault::FullDisk => Fields::doing("fill"),
        Fault::Clock { offset_s } => Fields::doing("clock").with("offset", offset_s),
    }
}

fn controllers(who: &Who) -> Value {
    match who {
        Who::All => "all".into(),
        Who::Named(names) => names.clone().into(),
        Who::Keepers => "keepers".into(),
        Who::Leader => "leader".into(),
    }
}

//! Reads a scenario's TOML file, and the files that it names.

mod events;
mod fields;
mod measurements;
mod overrides;
mod save;

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fields::{Fields, Mistakes};
use poletop_language::{Attachment, Diagnostic, Diagnostics, Grid, Sheet, Source};
use toml::de::DeTable;

use crate::{Conditions, ConditionsChange, Curves, Devices, GatewayLinks, ProgramText, Roster, Scenario, Spells};

impl Scenario {
    pub fn load(path: &Path) -> Result<Scenario, Diagnostics> {
        let name = path.display().to_string();
        let text =
            std::fs::read_to_string(path).map_err(|error| Diagnostic::error(format!("cannot read {name}: {error}")))?;
        let mistakes = Mistakes { source: Arc::new(Source { name, text }), found: RefCell::default() };
        let scenario = match DeTable::parse(&mistakes.source.text) {
            Ok(table) => {
                let files = Files { folder: path.parent().unwrap_or(path), mistakes: &mistakes };
                scenario(Fields::new(&mistakes, table.get_ref(), 0..0), &files)
            }
            Err(error) => {
                mistakes.add(error.span().unwrap_or(0..0), error.message().into(), "a scenario is a TOML file".into());
                None
            }
        };
        let found = mistakes.found.into_inner();
        scenario.filter(|_| found.is_empty()).ok_or(Diagnostics(found))
    }
}

impl ProgramText {
    /// With every file that it uses.
    pub fn read(path: &Path) -> Result<ProgramText, Diagnostics> {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(ProgramText { name, text: Source::read_program(path)?.text })
    }
}

/// Reads the files that a scenario names, from the scenario's own folder.
struct Files<'a> {
    folder: &'a Path,
    mistakes: &'a Mistakes,
}

impl Files<'_> {
    fn read<T>(&self, fields: &mut Fields, key: &'static str, read: impl Fn(&Path) -> std::io::Result<T>) -> Option<T> {
        let path = self.folder.join(fields.text(key)?);
        let help = || "a path is taken from the folder that the scenario is in".to_owned();
        read(&path)
            .map_err(|error| fields.complain(key, format!("cannot read {}: {error}", path.display()), help()))
            .ok()
    }

    fn program(&self, fields: &mut Fields) -> Option<ProgramText> {
        let loaded = self.read(fields, "program", |path| std::fs::File::open(path).map(|_| ProgramText::read(path)))?;
        loaded.map_err(|refusal| self.mistakes.found.borrow_mut().extend(refusal.0)).ok()
    }

    fn beside(&self, fields: &mut Fields) -> Vec<ProgramText> {
        let read = |path: &str| ProgramText::read(&self.folder.join(path));
        let loaded = fields.texts("beside").unwrap_or_default().into_iter().map(read);
        loaded.filter_map(|it| it.map_err(|refusal| self.mistakes.found.borrow_mut().extend(refusal.0)).ok()).collect()
    }

    /// One CSV file.
    fn sheet(&self, fields: &mut Fields, key: &'static str) -> Option<Arc<Sheet>> {
        let name = |path: &Path| path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let file = self.read(fields, key, |path| Ok((name(path), std::fs::read_to_string(path)?)))?;
        let parsed = Grid::parse([file]).map_err(|refusal| self.mistakes.found.borrow_mut().extend(refusal.0));
        parsed.ok()?.sheets.into_values().next()
    }

    fn sheets(&self, fields: &mut Fields, key: &'static str) -> Option<Grid> {
        let loaded = self.read(fields, key, |path| path.read_dir().map(|_| Grid::load(path)))?;
        loaded.map_err(|refusal| self.mistakes.found.borrow_mut().extend(refusal.0)).ok()
    }
}

fn scenario(mut fields: Fields, files: &Files) -> Option<Scenario> {
    fields.require(&["grid", "program", "seconds"]);
    let grid = files.sheets(&mut fields, "grid");
    if grid.as_ref().is_some_and(|grid| Roster::of(grid).0.is_empty()) {
        let help = "it needs a controller.csv with the columns id, substation and kind".to_owned();
        fields.complain("grid", "this grid has no controllers".to_owned(), help);
    }
    let (program, beside) = (files.program(&mut fields), files.beside(&mut fields));
    let length = fields.seconds("seconds");
    let seed = fields.whole("seed").unwrap_or(0);
    let sun = fields.share("sun").unwrap_or(0.0);
    let readings = files.sheets(&mut fields, "readings");
    let readings_only = fields.flag("readings_only").unwrap_or(false);
    if readings_only && !fields.has("readings") {
        let help = "add `readings = \"DIR\"`, the folder to play back".to_owned();
        fields.complain("readings_only", "with no readings, every input would be missing".to_owned(), help);
    }
    let opendss = section(&mut fields, "plant", |plant| files.read(plant, "opendss", Path::canonicalize));
    let trace = fields.flag("trace").unwrap_or(true);
    let device_links = Conditions::default().changed(&section(&mut fields, "device_links", links));
    let gateways = section(&mut fields, "gateways", gateways);
    let attachment = fields.choice(Attachment::COLUMN, &Attachment::ALL.map(|it| (it.name(), it)));
    let board_cores = fields.number("board_cores", 0.001..=1000.0).unwrap_or(1.0);
    let start_over = fields.number("start_over_s", 0.0..=3_600.0).map(Duration::from_secs_f64);
    let wrong_bands = fields.choice("wrong_bands", &crate::WrongBands::NAMED);
    let links = Conditions::default().changed(&section(&mut fields, "links", links));
    let devices = section(&mut fields, "devices", devices);
    let meters = fields.sections("meter").into_iter().filter_map(meter).collect();
    let (drift_ppm, clocks_stop_in_pauses) = section(&mut fields, "clocks", |clocks| {
        (clocks.number("drift_ppm", 0.0..=1e5).unwrap_or(0.0), clocks.flag("stop_in_pauses").unwrap_or(false))
    });
    let new_addresses = fields.flag("new_addresses").unwrap_or(false);
    let events = events::read(fields.sections("event"), files, grid.as_ref());
    fields.finish();
    let mut scenario = Scenario {
        grid: grid?,
        program: program?,
        beside,
        length: length?,
        seed,
        sun,
        readings,
        readings_only,
        opendss,
        links,
        device_links,
        gateways,
        devices,
        meters,
        board_cores,
        start_over,
        wrong_bands,
        drift_ppm,
        clocks_stop_in_pauses,
        new_addresses,
        trace,
        events,
    };
    if let Some(attachment) = attachment {
        scenario.declare_gateways(attachment);
    }
    scenario.declare_network();
    Some(scenario)
}

fn section<T: Default>(fields: &mut Fields, key: &'static str, read: impl FnOnce(&mut Fields) -> T) -> T {
    let Some(mut section) = fields.section(key) else { return T::default() };
    let value = read(&mut section);
    section.finish();
    value
}

fn links(fields: &mut Fields) -> ConditionsChange {
    ConditionsChange {
        delay_ms: fields.number("delay_ms", 0.0..=60_000.0),
        extra_delay_ms: fields.number("extra_delay_ms", 0.0..=60_000.0),
        jitter_ms: fields.number("jitter_ms", 0.0..=60_000.0),
        loss: fields.share("loss"),
        duplicate: fields.share("duplicate"),
        reorder: fields.share("reorder"),
        burst: fields.number("burst", 1.0..=10_000.0),
        pole_kbit_s: fields.number("pole_kbit_s", 0.1..=f64::INFINITY),
        mtu: fields.number("mtu", 68.0..=65_535.0),
    }
}

fn gateways(fields: &mut Fields) -> GatewayLinks {
    GatewayLinks {
        is_wired: fields.flag("wired").unwrap_or(false),
        has_one_radio: fields.flag("one_radio").unwrap_or(false),
        nat: fields.seconds("nat_s"),
        keepalive: fields.number("keepalive_s", 0.0..=255.0).map(|seconds| Duration::from_secs(seconds as u64)),
        weak: section(fields, "weak", |weak| {
            weak.require(&["share"]);
            weak.share("share").zip(Some(links(weak)))
        }),
        dark: section(fields, "dark", spells),
        stalls: section(fields, "stalls", spells),
        until: fields.seconds("until"),
    }
}

fn spells(fields: &mut Fields) -> Option<Spells> {
    const KEYS: [&str; 3] = ["every_s", "shortest_s", "longest_s"];
    fields.require(&KEYS);
    let [every, shortest, longest] = KEYS.map(|key| fields.number(key, 0.001..=1e7).map(Duration::from_secs_f64));
    let spells = Spells { every: every?, shortest: shortest?, longest: longest? };
    if spells.longest < spells.shortest || spells.every <= spells.longest {
        let help = "`longest_s` must be at least `shortest_s`, and less than `every_s`".to_owned();
        fields.complain("longest_s", "no spell can be this long".to_owned(), help);
    }
    Some(spells)
}

fn measure_every(fields: &mut Fields) -> Option<Duration> {
    let every = Duration::from_millis((fields.number("measure_every_s", 0.2..=1.0)? * 1000.0).round() as u64);
    if !every.as_millis().is_multiple_of(Devices::POLL.as_millis()) {
        let help = "a gateway polls every 0.2 s, so choose from 0.2, 0.4, 0.6, 0.8 and 1".to_owned();
        fields.complain("measure_every_s", "`measure_every_s` cannot have this value".to_owned(), help);
    }
    Some(every)
}

fn meter(mut fields: Fields) -> Option<(String, Duration)> {
    fields.require(&["input", "every_s"]);
    let (input, every_s) = (fields.text("input"), fields.number("every_s", 0.2..=86_400.0));
    fields.finish();
    Some((input?.to_owned(), Duration::from_millis((every_s? * 1000.0).round() as u64)))
}

fn devices(fields: &mut Fields) -> Devices {
    let default = Devices::default();
    Devices {
        noise_pu: fields.number("noise_pu", 0.0..=1.0).unwrap_or(default.noise_pu),
        noise_kw: fields.number("noise_kw", 0.0..=1000.0).unwrap_or(default.noise_kw),
        loss: fields.share("loss").unwrap_or(default.loss),
        response_s: fields.number("response_s", 0.0..=3600.0).unwrap_or(default.response_s),
        delay_s: fields.number("delay_s", 0.0..=3600.0).unwrap_or(default.delay_s),
        kva_per_kw: fields.number("kva_per_kw", 0.1..=10.0),
        curves: fields
            .choice("curves", &[("none", Curves::None), ("ieee1547", Curves::Ieee1547)])
            .unwrap_or(default.curves),
        read_back: fields.flag("read_back").unwrap_or(default.read_back),
        measure_every: measure_every(fields).unwrap_or(default.measure_every),
    }
}

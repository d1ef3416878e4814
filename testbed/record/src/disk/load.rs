//! Reads a record's folder.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use poletop_language::{Grid, Number, Sheet};
use poletop_plan::{NodeId, Revision};
use poletop_scenario::ProgramText;
use rayon::prelude::*;

use super::{FaultRow, OperatorRow, RevisionFiles, RunFile, WriteRow};
use crate::{Answer, ByDevice, Fault, InputRecord, Operation, PlantRecord, Record, Saved, Time, Traces, Write};

impl Record {
    pub fn load(folder: &Path) -> Result<Record> {
        let mut record = Record::load_outline(folder)?;
        let inputs = files(&folder.join("readings"))?.into_par_iter();
        let read_inputs = || inputs.map(|(name, path)| Ok((name, input(&path)?))).collect::<Result<_>>();
        let (readings, writes) = rayon::join(read_inputs, || writes(&folder.join("writes.csv")));
        (record.plant.readings, record.plant.writes) = (readings?, writes?);
        record.add_traces(folder, |_| true)?;
        // The claims of several programs are looked for only in the traces of gateways.
        let controllers = BTreeSet::from_iter(record.run.roster.0.iter().map(|member| NodeId::of(&member.name)));
        record.plant.traces = record.traces.extract_if(.., |it| !controllers.contains(&it.controller)).collect();
        Ok(record)
    }

    /// Adds the traces that another machine's record has of the controllers in this one's areas. It need have no others.
    pub fn add_traces_of_its_areas(&mut self, folder: &Path) -> Result<()> {
        let own = BTreeSet::from_iter(self.controllers_of_its_areas().iter().map(|name| NodeId::of(name)));
        if folder.join("traces").exists() { self.add_traces(folder, |node| own.contains(&node)) } else { Ok(()) }
    }

    fn add_traces(&mut self, folder: &Path, is_wanted: impl Fn(NodeId) -> bool) -> Result<()> {
        for (name, path) in files(&folder.join("traces"))? {
            self.traces.extend(traces(folder, &name, &path, &is_wanted)?);
        }
        Ok(())
    }

    /// All but the readings, the writes and the traces, which are nearly all of its size and need not be there.
    pub fn load_outline(folder: &Path) -> Result<Record> {
        let path = folder.join("run.json");
        let file: RunFile =
            serde_json::from_str(&read(&path)?).with_context(|| format!("{} is damaged", path.display()))?;
        let RunFile {
            run,
            commands,
            commands_in_doubt,
            obedience,
            field,
            episodes,
            offers,
            frozen,
            totals,
            revisions,
            ..
        } = file;
        Ok(Record {
            run,
            plant: PlantRecord {
                commands,
                commands_in_doubt,
                obedience,
                field,
                episodes,
                offers,
                frozen,
                totals,
                ..PlantRecord::default()
            },
            operator: operator(&folder.join("operator.csv"))?,
            faults: faults(&folder.join("faults.csv"))?,
            revisions: saved(&folder.join("revisions"), revisions)?,
            traces: Vec::new(),
        })
    }
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// By name, without the ending.
fn files(folder: &Path) -> Result<BTreeMap<String, PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let named = |path: PathBuf| (path.file_stem().unwrap_or_default().to_string_lossy().into_owned(), path);
    entries.map(|entry| Ok(named(entry?.path()))).collect()
}

fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T> {
    text.parse().map_err(|error| anyhow!("\"{text}\" is {error}"))
}

/// Hands over each row, and returns the header.
fn each_row(path: &Path, mut take: impl FnMut(&StringRecord) -> Result<()>) -> Result<StringRecord> {
    let cannot_read = || format!("cannot read {}", path.display());
    let mut file = csv::Reader::from_path(path).with_context(cannot_read)?;
    let mut row = StringRecord::new();
    while file.read_record(&mut row).with_context(cannot_read)? {
        take(&row)
            .with_context(|| format!("{}, line {}", path.display(), row.position().map_or(0, csv::Position::line)))?;
    }
    file.headers().cloned().with_context(cannot_read)
}

/// As `entry().or_default()`, but with no allocation for the millions of rows whose key is there.
fn entry<'a, K, V: Default>(map: &'a mut BTreeMap<K, V>, key: &str) -> &'a mut V
where
    K: Ord + std::borrow::Borrow<str> + for<'k> From<&'k str>,
{
    if !map.contains_key(key) {
        map.insert(key.into(), V::default());
    }
    map.get_mut(key).expect("it was just put there")
}

fn input(path: &Path) -> Result<InputRecord> {
    let mut devices: HashMap<Arc<str>, crate::Series> = HashMap::new();
    let mut values = Vec::new();
    let header = each_row(path, |row| {
        ensure!(row.len() >= 2, "a reading needs a time and a device");
        values.clear();
        row.iter().skip(2).try_for_each(|cell| parse::<Number>(cell).map(|value| values.push(value)))?;
        let series = match devices.get_mut(&row[1]) {
            Some(series) => series,
            None => devices.entry(row[1].into()).or_default(),
        };
        let at = parse::<Time>(&row[0])?;
        ensure!(series.last_at() <= Some(at), "a device's readings must be in order of time");
        series.push(at, &values);
        Ok(())
    })?;
    let key = header.get(1).unwrap_or_default().to_owned();
    let columns = header.iter().skip(2).map(str::to_owned).collect();
    Ok(InputRecord { key, columns, devices: devices.into_iter().collect() })
}

fn writes(path: &Path) -> Result<BTreeMap<String, ByDevice<Vec<Write>>>> {
    let mut all: BTreeMap<String, ByDevice<Vec<Write>>> = BTreeMap::new();
    each_row(path, |row| {
        let (at, output, device, by, revision, version, value, source, outcome, expires): WriteRow =
            row.deserialize(None)?;
        match outcome {
            super::APPLIED => {}
            "expired" => return Ok(()),
            _ => bail!("a write's outcome is `applied`"),
        }
        let (at, value, expires, controller) = (parse(at)?, parse(value)?, expiry(expires)?, NodeId::of(by));
        entry(entry(&mut all, output), device).push(Write {
            at,
            controller,
            revision,
            version,
            value,
            source,
            expires,
        });
        Ok(())
    })?;
    Ok(all)
}

/// An output that is declared `hold` has none.
fn expiry(text: &str) -> Result<Time> {
    if text.is_empty() { Ok(Time::NEVER) } else { parse(text) }
}

fn operator(path: &Path) -> Result<Vec<Operation>> {
    let mut all = Vec::new();
    each_row(path, |row| {
        let (sent, answered, verb, what, outcome, revision, request): OperatorRow = row.deserialize(None)?;
        let answer = match (outcome, revision) {
            ("saved", Some(revision)) => Answer::Saved(revision),
            ("refused", _) => Answer::Refused,
            ("unknown", _) => Answer::Unknown,
            _ => bail!("an outcome is `refused`, `unknown`, or `saved` with a revision"),
        };
        let (verb, what, request) = (verb.to_owned(), what.to_owned(), request.to_owned());
        all.push(Operation { sent: parse(sent)?, answered: parse(answered)?, verb, what, request, answer });
        Ok(())
    })?;
    Ok(all)
}

fn faults(path: &Path) -> Result<Vec<Fault>> {
    let mut all = Vec::new();
    each_row(path, |row| {
        let (at, kind, controller): FaultRow = row.deserialize(None)?;
        all.push(Fault { at: parse(at)?, kind, controller: controller.to_owned() });
        Ok(())
    })?;
    Ok(all)
}

fn saved(folder: &Path, revisions: Vec<RevisionFiles>) -> Result<BTreeMap<Revision, Saved>> {
    let mut parsed: BTreeMap<PathBuf, Arc<Sheet>> = BTreeMap::new();
    let mut all = BTreeMap::new();
    for RevisionFiles { revision, program, beside, sheets } in revisions {
        let mut grid = Grid::default();
        for (name, holder) in sheets {
            let path = folder.join(format!("{holder}/{name}.csv"));
            if !parsed.contains_key(&path) {
                parsed.insert(path.clone(), Arc::new(Sheet::parse(path.display().to_string(), read(&path)?)?));
            }
            grid.sheets.insert(name, parsed[&path].clone());
        }
        let program = ProgramText { name: program, text: read(&folder.join(format!("{revision}/program.rules")))? };
        all.insert(revision, Saved { program, beside, grid });
    }
    Ok(all)
}

fn traces(folder: &Path, name: &str, path: &Path, is_wanted: impl Fn(NodeId) -> bool) -> Result<Option<Traces>> {
    let hex = |digits| u64::from_str_radix(digits, 16).ok();
    let named = name.split_once('-').and_then(|(controller, boot)| Some((hex(controller)?, hex(boot)?)));
    let (controller, boot) = named.with_context(|| format!("{} is not named as a trace is", path.display()))?;
    if !is_wanted(NodeId(controller)) {
        return Ok(None);
    }
    let times = folder.join("served").join(name);
    let served_at = if times.exists() { postcard::from_bytes(&fs::read(times)?)? } else { Vec::new() };
    Ok(Some(Traces { controller: NodeId(controller), boot, bytes: fs::read(path)?, served_at }))
}

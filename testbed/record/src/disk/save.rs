//! Writes a record's folder.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use poletop_plan::{NodeId, Revision};

use super::spans::Extent;
use super::{FAULTS, FaultRow, OPERATOR, OperatorRow, RevisionFiles, RunFile, WRITES, WriteRow};
use crate::{Answer, InputRecord, Record, Time, Write};

const FOLDERS: [&str; 4] = ["readings", "revisions", "served", "traces"];

impl Record {
    /// Fails unless the folder is new, empty, or holds a record that may be replaced.
    pub fn check_folder(folder: &Path) -> Result<()> {
        let is_free =
            folder.join("run.json").exists() || fs::read_dir(folder).map_or(true, |mut all| all.next().is_none());
        ensure!(is_free, "{} holds other files; a record needs a folder of its own", folder.display());
        fs::create_dir_all(folder).with_context(|| format!("cannot make the folder {}", folder.display()))
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        Record::check_folder(folder)?;
        self.save_files(folder).with_context(|| format!("cannot write the record to {}", folder.display()))
    }

    fn save_files(&self, folder: &Path) -> Result<()> {
        for inner in FOLDERS.map(|name| folder.join(name)) {
            if inner.exists() {
                fs::remove_dir_all(&inner)?;
            }
            fs::create_dir(inner)?;
        }
        self.save_run(folder)?;
        self.save_operator(folder)?;
        self.save_faults(folder)?;
        self.save_final(folder)?;
        for traces in self.all_traces() {
            let name = format!("{:016x}-{:016x}", traces.controller.0, traces.boot);
            fs::write(folder.join(format!("traces/{name}.trace")), &traces.bytes)?;
            if !traces.served_at.is_empty() {
                fs::write(folder.join("served").join(name), postcard::to_stdvec(&traces.served_at)?)?;
            }
        }
        for (name, input) in &self.plant.readings {
            save_input(&folder.join(format!("readings/{name}.csv")), input)?;
        }
        self.save_writes(folder)
    }

    fn save_run(&self, folder: &Path) -> Result<()> {
        let file = RunFile {
            second_0_at_s: self.run.zero.seconds(),
            run: self.run.clone(),
            commands: self.plant.commands.clone(),
            commands_in_doubt: self.plant.commands_in_doubt.clone(),
            obedience: self.plant.obedience.clone(),
            field: self.plant.field.clone(),
            episodes: self.plant.episodes.clone(),
            offers: self.plant.offers.clone(),
            frozen: self.plant.frozen.clone(),
            totals: self.plant.totals.clone(),
            revisions: self.save_revisions(&folder.join("revisions"))?,
        };
        Ok(fs::write(folder.join("run.json"), serde_json::to_vec(&file)?)?)
    }

    fn save_revisions(&self, folder: &Path) -> Result<Vec<RevisionFiles>> {
        let mut stored: BTreeMap<&str, (&str, Revision)> = BTreeMap::new();
        let mut all = Vec::new();
        for (&revision, saved) in &self.revisions {
            let folder = folder.join(revision.to_string());
            fs::create_dir(&folder)?;
            fs::write(folder.join("program.rules"), &saved.program.text)?;
            for (name, sheet) in &saved.grid.sheets {
                if stored.get(name.as_str()).is_none_or(|(text, _)| *text != sheet.text()) {
                    fs::write(folder.join(format!("{name}.csv")), sheet.text())?;
                    stored.insert(name, (sheet.text(), revision));
                }
            }
            let sheets = saved.grid.sheets.keys().map(|name| (name.clone(), stored[name.as_str()].1)).collect();
            all.push(RevisionFiles {
                revision,
                program: saved.program.name.clone(),
                beside: saved.beside.clone(),
                sheets,
            });
        }
        Ok(all)
    }

    fn save_writes(&self, folder: &Path) -> Result<()> {
        let members = self.run.roster.0.iter();
        let names: BTreeMap<_, _> = members.map(|member| (NodeId::of(&member.name), member.name.as_str())).collect();
        let logs = self.plant.writes.iter().flat_map(|(output, devices)| devices.iter().map(move |log| (output, log)));
        let logs = Vec::from_iter(logs.map(|(output, (device, writes))| (output, device, writes)));
        let extent = Extent::of(logs.iter().map(|(.., writes)| (writes.len(), writes.last().map(|write| write.at))));
        extent.save(create(&folder.join("writes.csv"), WRITES)?, |span, file| {
            let mut rows = Vec::new();
            for &(output, device, writes) in &logs {
                let later = writes[writes.partition_point(|write| write.at < *span.start())..].iter();
                rows.extend(later.take_while(|write| write.at <= *span.end()).map(|write| (output, device, *write)));
            }
            rows.sort_by_key(|(.., write)| write.at);
            rows.into_iter().try_for_each(|(output, device, write)| {
                let Write { at, controller, revision, version, value, source, expires } = write;
                let (at, value) = (at.to_string(), value.to_string());
                let expires = if expires == Time::NEVER { String::new() } else { expires.to_string() };
                let by = names.get(&controller).copied().unwrap_or_default();
                file.serialize::<WriteRow>((
                    &at,
                    output,
                    device,
                    by,
                    revision,
                    version,
                    &value,
                    source,
                    super::APPLIED,
                    &expires,
                ))
            })
        })
    }

    fn save_operator(&self, folder: &Path) -> Result<()> {
        let mut file = create(&folder.join("operator.csv"), OPERATOR)?;
        for operation in &self.operator {
            let (sent, answered) = (operation.sent.to_string(), operation.answered.to_string());
            let revision = if let Answer::Saved(revision) = operation.answer { Some(revision) } else { None };
            let outcome = operation.answer.word();
            file.serialize::<OperatorRow>((
                &sent,
                &answered,
                &operation.verb,
                &operation.what,
                outcome,
                revision,
                &operation.request,
            ))?;
        }
        Ok(file.flush()?)
    }

    fn save_faults(&self, folder: &Path) -> Result<()> {
        let mut file = create(&folder.join("faults.csv"), FAULTS)?;
        for fault in self.all_faults() {
            file.serialize::<FaultRow>((&fault.at.to_string(), fault.kind, &fault.controller))?;
        }
        Ok(file.flush()?)
    }

    fn save_final(&self, folder: &Path) -> Result<()> {
        let mut file = create(&folder.join("final.csv"), ["output", "device", "value", "source"])?;
        for (output, device, value, source) in self.plant.final_lines() {
            file.serialize((output, device, value.map(|value| value.to_string()), source))?;
        }
        Ok(file.flush()?)
    }
}

fn save_input(path: &Path, input: &InputRecord) -> Result<()> {
    let file = create(path, ["at_s", &input.key].into_iter().chain(input.columns.iter().map(String::as_str)))?;
    Extent::of(input.devices.values().map(|series| (series.len(), series.last_at()))).save(file, |span, file| {
        let mut rows = Vec::new();
        for (device, series) in &input.devices {
            let samples = series.since(*span.start()).take_while(|sample| sample.at <= *span.end());
            rows.extend(samples.map(|sample| (device, sample)));
        }
        rows.sort_by_key(|(_, sample)| sample.at);
        rows.into_iter().try_for_each(|(device, sample)| {
            file.write_field(sample.at.to_string())?;
            file.write_field(&**device)?;
            file.write_record(sample.values.iter().map(ToString::to_string))
        })
    })
}

fn create<'a>(path: &Path, header: impl IntoIterator<Item = &'a str>) -> Result<csv::Writer<File>> {
    let mut file = csv::WriterBuilder::new().buffer_capacity(1 << 16).from_path(path)?;
    file.write_record(header)?;
    Ok(file)
}

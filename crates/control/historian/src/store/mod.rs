//! The history's folder. A file appears whole, and is only ever replaced whole, so other programs can read at any time.
//!
//! ```text
//! devices/2027-01-05/1799161200-0.parquet     one period, named for its start; `-1` has gateways that came late
//! setpoints/..., feeders/...                  the same names
//! totals/2027-01-05.parquet                   each customer's day, and a note of the files that it covers
//! pages/1799161200-0                          what a batch was made from, for as long as other gateways may come late
//! ```

mod causes;
pub(crate) mod checked;
mod columns;
mod format;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
pub use causes::Causes;
use columns::Row;
pub use columns::Time;
use itertools::Itertools;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use rayon::prelude::*;
pub use rows::*;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::lock;

const PAGES: &str = "pages";
/// What the file `timezone` last held. That one may be written by hand, so it has no checksum.
const LAST_ZONE: &str = "timezone.json";
/// `ENFILE` and `EMFILE`.
const TOO_MANY_OPEN_FILES: [i32; 2] = [23, 24];

pub struct Store {
    folder: PathBuf,
    /// It says where one date ends and the next begins, so it is chosen once.
    pub zone: TimeZone,
    pub zone_name: String,
    damaged: Mutex<BTreeSet<PathBuf>>,
    /// Damaged files that may be replaced before anyone has been told.
    untold: Mutex<BTreeSet<PathBuf>>,
    _lock: File,
}

/// The rows of one period.
#[derive(Default)]
pub struct Batch {
    pub devices: Vec<DeviceRow>,
    pub setpoints: Vec<SetpointRow>,
    pub feeders: BTreeMap<String, FeederRow>,
}

impl Batch {
    pub fn append(&mut self, mut other: Batch) {
        self.devices.append(&mut other.devices);
        self.setpoints.append(&mut other.setpoints);
        for (feeder, row) in other.feeders {
            self.feeders.entry(feeder).and_modify(|sums| sums.add(&row)).or_insert(row);
        }
    }
}

/// The files that hold one batch, one in each table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub time: Time,
    part: u32,
}

impl Name {
    /// From the start of a file's name, as in `1799161200-0`.
    fn parse(stem: &str) -> Option<Name> {
        let (seconds, part) = stem.split_once('-')?;
        Some(Name { time: Time(seconds.parse::<i64>().ok()?.checked_mul(1_000)?), part: part.parse().ok()? })
    }

    fn stem(self) -> String {
        format!("{}-{}", self.time.0 / 1_000, self.part)
    }
}

/// Rows of totals, by customer and feeder.
#[derive(Default)]
pub struct Totals(pub FxHashMap<(String, Option<String>), TotalRow>);

impl Totals {
    pub fn add(&mut self, mut row: TotalRow) {
        let key = (std::mem::take(&mut row.device), row.feeder.take());
        let first = |(device, feeder): &(String, Option<String>)| TotalRow {
            device: device.clone(),
            feeder: feeder.clone(),
            ..TotalRow::default()
        };
        self.0.entry(key).or_insert_with_key(first).add(&row);
    }
}

impl Store {
    pub fn open(folder: &Path) -> Result<Store> {
        fs::create_dir_all(folder)?;
        let lock = File::create(folder.join("lock"))?;
        lock.try_lock().map_err(|_| anyhow!("another historian is using it"))?;
        format::check(folder)?;
        let path = folder.join("timezone");
        if !path.exists() {
            let (system, now) = (TimeZone::system(), Timestamp::now());
            let is_utc = system.to_offset(now).is_zero() && system.following(now).next().is_none();
            let name = system.iana_name().or(is_utc.then_some("UTC")).ok_or_else(|| {
                anyhow!(
                    "this machine's time zone has no name: write one, such as America/Chicago, in {}",
                    path.display()
                )
            })?;
            columns::replace(&path, |mut file| Ok(writeln!(file, "{name}")?))?;
        }
        let (damaged, untold, zone_name) = Default::default();
        let store = Store { folder: folder.to_owned(), zone: TimeZone::UTC, zone_name, damaged, untold, _lock: lock };
        let named = |name: String| -> Result<_> {
            Ok((if name == "UTC" { TimeZone::UTC } else { TimeZone::get(&name)? }, name))
        };
        let last: Option<String> = store.recall(LAST_ZONE);
        let read = fs::read_to_string(&path).map_err(Into::into).and_then(|text| named(text.trim().to_owned()));
        let (zone, zone_name) = read.or_else(|error| {
            store.note_damage(&path);
            last.clone().map_or(Err(error), named)
        })?;
        if last.as_ref() != Some(&zone_name) {
            store.remember(LAST_ZONE, &zone_name).ok();
        }
        Ok(Store { zone, zone_name, ..store })
    }

    pub fn date_of(&self, time: Time) -> Result<Date> {
        Ok(self.zone.to_datetime(Timestamp::from_millisecond(time.0)?).date())
    }

    /// The file of devices comes last and makes the batch count. After a crash, the others are written over.
    pub fn append(&self, time: Time, batch: Batch, pages: &(impl Serialize + Sync)) -> Result<()> {
        let name = Name { time, part: self.names_at(time)?.last().map_or(0, |last| last.part + 1) };
        let (pages, setpoints) =
            rayon::join(|| self.write_pages(name, pages), || self.write_setpoints(name, &batch.setpoints));
        pages.and(setpoints)?;
        columns::write(&self.path::<FeederRow>(name)?, &batch.feeders.into_values().collect_vec(), String::new())?;
        columns::write(&self.path::<DeviceRow>(name)?, &batch.devices, String::new())
    }

    fn write_pages(&self, name: Name, pages: &impl Serialize) -> Result<()> {
        let mut pages = postcard::to_stdvec(pages)?;
        pages.extend(*blake3::hash(&pages).as_bytes());
        columns::replace(&self.pages_path(name), |mut file| Ok(file.write_all(&pages)?))
    }

    /// They are written again when a late gateway has more to say of their reasons.
    pub fn write_setpoints(&self, name: Name, rows: &[SetpointRow]) -> Result<()> {
        columns::write(&self.path::<SetpointRow>(name)?, rows, String::new())
    }

    pub fn read<R: Row>(&self, name: Name) -> Result<Vec<R>> {
        Ok(self.read_file(&self.path::<R>(name)?)?.map_or(Vec::new(), |(rows, _)| rows))
    }

    /// With its note. A damaged file counts as absent, so it is a gap and stops nothing.
    fn read_file<R: Row>(&self, path: &Path) -> Result<Option<(Vec<R>, String)>> {
        let read = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) if is_the_machines(&error) => {
                return Err(error).context(format!("cannot read {}", path.display()));
            }
            bytes => bytes.map_err(Into::into).and_then(columns::read),
        };
        let mut damaged = lock(&self.damaged);
        match &read {
            Ok(_) => _ = damaged.remove(path),
            Err(error) if damaged.insert(path.to_owned()) => tracing::warn!("{} is damaged: {error:#}", path.display()),
            Err(_) => {}
        }
        Ok(read.ok())
    }

    /// The files that were damaged when they were last read, and that are still there. And once, any that was only noted.
    pub fn damaged(&self) -> Vec<PathBuf> {
        let mut damaged = lock(&self.damaged);
        damaged.retain(|path| path.exists());
        damaged.union(&std::mem::take(&mut lock(&self.untold))).cloned().collect()
    }

    /// What a batch was made from, unless that has been forgotten or is damaged.
    pub fn pages<T: DeserializeOwned>(&self, name: Name) -> Option<T> {
        let bytes = fs::read(self.pages_path(name)).ok()?;
        let (pages, checksum) = postcard::take_from_bytes(&bytes).ok()?;
        // Earlier builds wrote none.
        (checksum.is_empty() || blake3::hash(&bytes[..bytes.len() - checksum.len()]) == *checksum).then_some(pages)
    }

    pub fn forget_pages(&self, before: Time) -> Result<()> {
        let names = list(&self.folder.join(PAGES))?.into_iter().filter_map(|file| Name::parse(&file));
        Ok(names.filter(|name| name.time < before).try_for_each(|name| fs::remove_file(self.pages_path(name)))?)
    }

    fn pages_path(&self, name: Name) -> PathBuf {
        self.folder.join(PAGES).join(name.stem())
    }

    fn path<R: Row>(&self, name: Name) -> Result<PathBuf> {
        Ok(self.folder.join(format!("{}/{}/{}.parquet", R::TABLE, self.date_of(name.time)?, name.stem())))
    }

    /// The batches of one date, in order.
    pub fn names(&self, date: Date) -> Result<Vec<Name>> {
        let files = list(&self.folder.join(format!("{}/{date}", DeviceRow::TABLE)))?;
        Ok(files.iter().filter_map(|file| Name::parse(file.strip_suffix(".parquet")?)).sorted().collect())
    }

    pub fn names_at(&self, time: Time) -> Result<Vec<Name>> {
        Ok(self.names(self.date_of(time)?)?.into_iter().filter(|name| name.time == time).collect())
    }

    /// Those that have minutes, or totals.
    pub fn dates(&self) -> Result<BTreeSet<Date>> {
        let names = [list(&self.folder.join(DeviceRow::TABLE))?, list(&self.folder.join(TotalRow::TABLE))?].concat();
        Ok(names.iter().filter_map(|name| name.trim_end_matches(".parquet").parse().ok()).collect())
    }

    /// Adds a whole date to `totals`: its saved totals, and the batches that they do not cover. Gives all that it added.
    pub fn add_totals(&self, date: Date, totals: &mut Totals) -> Result<BTreeSet<String>> {
        let (path, mut covered) = (self.totals_path(date), BTreeSet::new());
        if let Some((rows, note)) = self.read_file::<TotalRow>(&path)? {
            rows.into_iter().for_each(|row| totals.add(row));
            covered.extend(note.split_whitespace().map(str::to_owned));
        }
        for name in self.names(date)? {
            let label = format!("{}-{}", name.time.0, name.part);
            // A damaged file is not covered, in case it is restored.
            let read = if covered.contains(&label) { None } else { self.read_file(&self.path::<DeviceRow>(name)?)? };
            let Some((rows, _)): Option<(Vec<DeviceRow>, _)> = read else { continue };
            covered.insert(label);
            for row in rows.into_iter().filter(DeviceRow::is_a_customers) {
                let DeviceRow { device, feeder, metered_s, energy_kwh, lost_kwh, unassessed_kwh, failsafe_s, .. } = row;
                totals.add(TotalRow {
                    device,
                    feeder,
                    metered_s,
                    energy_kwh: energy_kwh.unwrap_or(0.0),
                    lost_kwh,
                    unassessed_kwh,
                    drawn_kwh: row.drawn_kwh,
                    causes: row.causes,
                    failsafe_s,
                });
            }
        }
        Ok(covered)
    }

    /// Brings a date's saved totals up to date, so that a report need not read its minutes.
    pub fn fold(&self, date: Date) -> Result<()> {
        self.enrol(date, [])
    }

    /// The same, and gives each of these customers a row, by id and feeder, so that one with no record is still counted.
    pub fn enrol<'a>(&self, date: Date, customers: impl IntoIterator<Item = (&'a str, Option<&'a str>)>) -> Result<()> {
        let mut totals = Totals::default();
        for (device, feeder) in customers {
            totals.add(TotalRow {
                device: device.to_owned(),
                feeder: feeder.map(str::to_owned),
                ..TotalRow::default()
            });
        }
        let covered = self.add_totals(date, &mut totals)?;
        self.save_totals(date, totals, &covered)
    }

    pub fn save_totals(&self, date: Date, totals: Totals, covered: &BTreeSet<String>) -> Result<()> {
        let mut rows = Vec::from_iter(totals.0.into_values());
        rows.par_sort_unstable_by(|a, b| (&a.feeder, &a.device).cmp(&(&b.feeder, &b.device)));
        columns::write(&self.totals_path(date), &rows, covered.iter().join(" "))
    }

    fn totals_path(&self, date: Date) -> PathBuf {
        self.folder.join(format!("{}/{date}.parquet", TotalRow::TABLE))
    }

    /// Removes the minutes of the dates before one time, once they are in the totals, and the totals before another.
    pub fn expire(&self, minutes_before: Time, totals_before: Time) -> Result<()> {
        let (first_minutes, first_totals) = (self.date_of(minutes_before)?, self.date_of(totals_before)?);
        for date in self.dates()?.into_iter().filter(|&date| date < first_minutes) {
            let folders = [SetpointRow::TABLE, FeederRow::TABLE, DeviceRow::TABLE]
                .map(|it| self.folder.join(format!("{it}/{date}")));
            if folders[2].exists() {
                self.fold(date)?;
                folders.iter().filter(|folder| folder.exists()).try_for_each(fs::remove_dir_all)?;
            }
            if date < first_totals {
                fs::remove_file(self.totals_path(date))?;
            }
        }
        Ok(())
    }

    /// A small file, or its copy if it is damaged. With neither it gives the default, which must be safe to go on with.
    pub fn recall<T: DeserializeOwned + Default>(&self, name: &str) -> T {
        for path in self.both_copies(name) {
            match fs::read(&path).map(|bytes| checked::decode(&bytes)) {
                Ok(Some(value)) => return value,
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                _ => self.note_damage(&path),
            }
        }
        T::default()
    }

    pub fn forget(&self, name: &str) {
        self.both_copies(name).iter().for_each(|path| _ = fs::remove_file(path));
    }

    pub fn remember(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let bytes = checked::encode(value)?;
        self.both_copies(name)
            .iter()
            .try_for_each(|path| columns::replace(path, |mut file| Ok(file.write_all(&bytes)?)))
    }

    fn both_copies(&self, name: &str) -> [PathBuf; 2] {
        [name.to_owned(), format!("{name}.copy")].map(|name| self.folder.join(name))
    }

    /// It is among the next [`Store::damaged`], whatever becomes of it.
    pub fn note_damage(&self, path: &Path) {
        tracing::warn!("{} is damaged", path.display());
        lock(&self.untold).insert(path.to_owned());
    }

    /// The time before which nothing need be kept. The calendar may be far ahead, so as many of the newest dates stay as
    /// that span would have.
    pub fn end_of_keeping(&self, now: Time, span: Duration) -> Result<Time> {
        let oldest = self.dates()?.into_iter().nth_back((span.as_secs() / 86_400) as usize);
        let began = oldest.map(|date| self.zone.to_timestamp(date.into())).transpose()?;
        let began_ms = began.map_or(0, |it| it.as_millisecond());
        Ok(Time((now.0 - span.as_millis() as i64).min(began_ms).max(0)))
    }
}

/// Whether it is no fault of the file's, so that the file must not be taken for a gap.
fn is_the_machines(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::OutOfMemory | ErrorKind::PermissionDenied)
        || error.raw_os_error().is_some_and(|code| TOO_MANY_OPEN_FILES.contains(&code))
}

/// The names in a folder, which need not exist.
fn list(folder: &Path) -> Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries
            .and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect())
            .with_context(|| format!("cannot list {}", folder.display())),
    }
}

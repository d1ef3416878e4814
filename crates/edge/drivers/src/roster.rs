//! The entries of the equipment that may have a setpoint, kept on disk with their register maps.
//!
//! Only its entry says where a device is. So if that is taken out of the configuration while the gateway is down, the next
//! start needs this copy to write the fail-safe. It also needs to know whose timers cannot show whether a lease was left running.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use poletop_plan::DeviceName;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::config::{Entry, Unit};

const FILE: &str = "equipment.toml";
const FORMAT: u32 = 1;
const SAVE_AGAIN: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Stored {
    format: u32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    shows_its_timer: BTreeMap<String, bool>,
    #[serde(default)]
    equipment: Vec<Entry>,
}

#[derive(Default)]
pub struct Roster {
    /// `None` if the file there cannot be read. It is then left as it is.
    path: Option<PathBuf>,
    units: RefCell<Vec<Unit>>,
    /// For each device that has been sent a computed value: whether it has been read to have that with a timer.
    shows_its_timer: RefCell<BTreeMap<String, bool>>,
    /// Whether the file lacks a change, and has not yet been tried with it.
    is_behind: Cell<bool>,
    changed: Notify,
}

impl Roster {
    /// The entries' paths are relative to `folder`.
    pub fn open(data: &Path, folder: &Path) -> Roster {
        let path = data.join(FILE);
        match read(&path, folder) {
            Ok(roster) => Roster { path: Some(path), ..roster },
            Err(error) => {
                let outcome =
                    "so equipment that is removed while the gateway is down gets no fail-safe until it is deleted";
                tracing::error!("cannot read {}, {outcome}: {error:#}", path.display());
                Roster::default()
            }
        }
    }

    pub fn units(&self) -> Vec<Unit> {
        self.units.borrow().clone()
    }

    pub fn has(&self, unit: &Unit) -> bool {
        self.units.borrow().iter().any(|listed| listed.succeeds(unit))
    }

    pub fn has_device(&self, device: &DeviceName) -> bool {
        self.units.borrow().iter().any(|listed| listed.device == *device)
    }

    /// It takes the place of any entry that it succeeds.
    pub fn add(&self, unit: &Unit) {
        if !unit.outputs().is_empty() && !self.units.borrow().contains(unit) {
            self.remove(|listed| unit.succeeds(listed));
            self.units.borrow_mut().push(unit.clone());
            self.note_change();
        }
    }

    pub fn remove(&self, is_done_with: impl Fn(&Unit) -> bool) {
        if self.units.borrow_mut().extract_if(.., |unit| is_done_with(unit)).count() > 0 {
            self.note_change();
        }
    }

    pub fn hides_its_timer(&self, device: &DeviceName) -> bool {
        self.shows_its_timer.borrow().get(&device.to_string()) == Some(&false)
    }

    /// `is_shown` is `None` until the device has been read with its computed value.
    pub fn note_a_timer(&self, device: &DeviceName, is_shown: Option<bool>) {
        let known = self.shows_its_timer.borrow().get(&device.to_string()).copied();
        let is_shown = is_shown.or(known).unwrap_or(false);
        if self.shows_its_timer.borrow_mut().insert(device.to_string(), is_shown) != Some(is_shown) {
            self.note_change();
        }
    }

    fn note_change(&self) {
        self.is_behind.set(self.path.is_some());
        self.changed.notify_one();
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.get()
    }

    /// Saves each change on another thread, so that no device waits for the disk.
    pub async fn keep_saved(&self) {
        let (Some(path), mut has_failed) = (&self.path, false) else { return };
        loop {
            self.changed.notified().await;
            let (units, theirs) = (self.units(), path.clone());
            let shows_its_timer = self.shows_its_timer.borrow().clone();
            let stored = Stored {
                format: FORMAT,
                shows_its_timer,
                equipment: units.iter().map(|unit| unit.entry.clone()).collect(),
            };
            let outcome =
                tokio::task::spawn_blocking(move || write(&theirs, &stored)).await.expect("it does not panic");
            self.is_behind.set(units != *self.units.borrow());
            let had_failed = std::mem::replace(&mut has_failed, outcome.is_err());
            if let Err(error) = outcome {
                if !had_failed {
                    tracing::warn!("cannot save {}: {error:#}", path.display());
                }
                tokio::time::sleep(SAVE_AGAIN).await;
                self.changed.notify_one();
            }
        }
    }
}

fn read(path: &Path, folder: &Path) -> Result<Roster> {
    let stored: Stored = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Roster::default()),
        text => toml::from_str(&text?)?,
    };
    ensure!(stored.format == FORMAT, "it is of format {}, which this build does not know", stored.format);
    let units: Vec<_> = stored.equipment.iter().map(|entry| entry.unit(folder)).collect::<Result<_>>()?;
    Ok(Roster { units: units.into(), shows_its_timer: stored.shows_its_timer.into(), ..Roster::default() })
}

/// After a power cut the file is the old one or the new one.
fn write(path: &Path, stored: &Stored) -> Result<()> {
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(toml::to_string(stored)?.as_bytes())?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    Ok(File::open(path.with_file_name("."))?.sync_all()?)
}

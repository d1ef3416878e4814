//! The entries of the equipment that may have a setpoint, kept on disk with their register maps.
//!
//! Only its entry says where a device is. So if that is taken out of the configuration while the gateway is down, the next
//! start needs this copy to write the fail-safe. It also needs to know whose timers cannot show whether a lease was left running,
//! what was left at equipment whose fail-safes are late, and the [identity](crate::identity) that each device has given.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use poletop_plan::DeviceName;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::config::{Entry, Unit};
use crate::identity::{Accepted, Stranger};
use crate::interface::OutputName;

const FILE: &str = "equipment.toml";
const FORMAT: u32 = 1;
const SAVE_AGAIN: Duration = Duration::from_secs(2);

/// For each output that has had a long lease: about its value, and by how much that may be off.
type Leases = BTreeMap<String, (f64, f64)>;

#[derive(PartialEq, Serialize, Deserialize)]
struct Stored {
    format: u32,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    shows_its_timer: BTreeMap<String, bool>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    left: BTreeMap<String, Vec<f64>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    identities: BTreeMap<String, String>,
    /// Those of the socket's devices.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    offered: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    leases: Leases,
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
    /// For each output of a unit whose fail-safes are late, by [`key`]: the values that it may have been left with, if known.
    left: RefCell<BTreeMap<String, Vec<f64>>>,
    /// By [`Unit::identity_key`], and by the name of a device of the socket.
    identities: RefCell<BTreeMap<String, String>>,
    offered: RefCell<BTreeMap<String, String>>,
    accepted: RefCell<Accepted>,
    leases: RefCell<Leases>,
    /// Those of the last start, until this one has written their outputs.
    bequests: RefCell<Leases>,
    lease_changed: Notify,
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
        let gone = Vec::from_iter(self.units.borrow_mut().extract_if(.., |unit| is_done_with(unit)));
        for unit in gone {
            self.forget_what_was_left(&unit);
            self.note_change();
        }
    }

    pub fn accept(&self, accepted: Accepted) {
        self.accepted.replace(accepted);
    }

    /// The identity that a unit must give. What has been accepted for its device is not for one that `is_leaving`.
    pub fn identity_of(&self, unit: &Unit, is_leaving: bool) -> Option<String> {
        let accepted = self.accepted.borrow().get(&unit.device).filter(|_| !is_leaving).cloned();
        accepted.or_else(|| self.identities.borrow().get(&unit.identity_key()).cloned())
    }

    pub fn note_identity(&self, unit: &Unit, identity: &str) {
        self.remember(&self.identities, unit.identity_key(), identity);
    }

    /// For a device of the socket.
    pub fn stranger_at(&self, device: &DeviceName, identity: &str) -> Option<Stranger> {
        let accepted = self.accepted.borrow().get(device).cloned();
        Stranger::among(device, accepted.or_else(|| self.offered.borrow().get(&device.to_string()).cloned()), identity)
    }

    pub fn note_offered_identity(&self, device: &DeviceName, identity: &str) {
        self.remember(&self.offered, device.to_string(), identity);
    }

    fn remember(&self, all: &RefCell<BTreeMap<String, String>>, key: String, identity: &str) {
        let last = match identity {
            "" => all.borrow_mut().remove(&key),
            _ => all.borrow_mut().insert(key, identity.into()),
        };
        if last.unwrap_or_default() != identity {
            self.note_change();
        }
    }

    /// Drops what is known of the timers and identities of devices that are neither among these nor listed.
    pub fn forget_all_but(&self, present: &[Unit]) {
        let known = BTreeSet::from_iter(present.iter().chain(&*self.units.borrow()).map(|it| it.device.to_string()));
        if self.shows_its_timer.borrow_mut().extract_if(.., |device, _| !known.contains(device)).count() > 0 {
            self.note_change();
        }
        let known = BTreeSet::from_iter(present.iter().chain(&*self.units.borrow()).map(Unit::identity_key));
        if self.identities.borrow_mut().extract_if(.., |key, _| !known.contains(key)).count() > 0 {
            self.note_change();
        }
    }

    /// Only the first call counts, since what answers later may be other equipment.
    pub fn note_late(&self, unit: &Unit, left: impl Fn(&str) -> Vec<f64>) {
        if self.has(unit) && !self.is_late(unit) {
            self.left.borrow_mut().extend(unit.outputs().iter().map(|output| (key(unit, output), left(output))));
            self.note_change();
        }
    }

    pub fn is_late(&self, unit: &Unit) -> bool {
        unit.outputs().iter().any(|output| self.left_at(unit, output).is_some())
    }

    /// `None` unless its fail-safe is late.
    pub fn left_at(&self, unit: &Unit, output: &str) -> Option<Vec<f64>> {
        Some(self.left.borrow()).filter(|left| !left.is_empty())?.get(&key(unit, output)).cloned()
    }

    pub fn forget_what_was_left(&self, unit: &Unit) {
        for output in unit.outputs() {
            if self.left.borrow_mut().remove(&key(unit, &output)).is_some() {
                self.note_change();
            }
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

    /// The output has been written this value, with that slack, under a long lease or else under a short one.
    pub fn note_lease(&self, (device, output): &OutputName, lease: Option<(f64, f64)>) {
        if lease.is_none() && self.bequests.borrow().is_empty() {
            return;
        }
        let (key, mut leases) = (format!("{device} {output}"), self.leases.borrow_mut());
        self.bequests.borrow_mut().remove(&key);
        let is_near = |value: f64| leases.get(&key).is_some_and(|(noted, slack)| (value - noted).abs() <= slack / 2.0);
        if let Some(lease) = lease.filter(|&(value, _)| !is_near(value)) {
            leases.insert(key, lease);
            self.is_behind.set(self.path.is_some());
            self.lease_changed.notify_one();
        }
    }

    pub fn was_left_another(&self, (device, output): &OutputName, held: f64) -> bool {
        let bequests = Some(self.bequests.borrow()).filter(|all| !all.is_empty());
        let left = bequests.and_then(|all| all.get(&format!("{device} {output}")).copied());
        left.is_some_and(|(value, slack)| (held - value).abs() > slack)
    }

    /// Values may change all the time, so those are saved only now and then.
    pub async fn pace_the_leases(&self) {
        loop {
            self.lease_changed.notified().await;
            self.note_change();
            tokio::time::sleep(SAVE_AGAIN).await;
        }
    }

    /// Saves even those now.
    pub fn hurry(&self) {
        if self.is_behind() {
            self.changed.notify_one();
        }
    }

    fn note_change(&self) {
        self.is_behind.set(self.path.is_some());
        self.changed.notify_one();
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.get()
    }

    fn stored(&self) -> Stored {
        let (shows_its_timer, left) = (self.shows_its_timer.borrow().clone(), self.left.borrow().clone());
        let equipment = self.units.borrow().iter().map(|unit| unit.entry.clone()).collect();
        let (identities, offered) = (self.identities.borrow().clone(), self.offered.borrow().clone());
        Stored {
            format: FORMAT,
            shows_its_timer,
            left,
            identities,
            offered,
            leases: self.leases.borrow().clone(),
            equipment,
        }
    }

    /// Saves each change on another thread, so that no device waits for the disk.
    pub async fn keep_saved(&self) {
        let (Some(path), mut has_failed) = (&self.path, false) else { return };
        loop {
            self.changed.notified().await;
            let (stored, theirs) = (self.stored(), path.clone());
            let writing = tokio::task::spawn_blocking(move || (write(&theirs, &stored), stored));
            let (outcome, stored) = writing.await.expect("it does not panic");
            self.is_behind.set(stored != self.stored());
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

/// A device that has been given another address has two units.
fn key(unit: &Unit, output: &str) -> String {
    format!("{} {output} {:x}", unit.device, unit.place_of(output))
}

fn read(path: &Path, folder: &Path) -> Result<Roster> {
    let stored: Stored = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Roster::default()),
        text => toml::from_str(&text?)?,
    };
    ensure!(stored.format == FORMAT, "it is of format {}, which this build does not know", stored.format);
    let units: Vec<_> = stored.equipment.iter().map(|entry| entry.unit(folder)).collect::<Result<_>>()?;
    let (shows_its_timer, left) = (stored.shows_its_timer.into(), stored.left.into());
    let (identities, offered) = (stored.identities.into(), stored.offered.into());
    let (leases, bequests) = (stored.leases.clone().into(), stored.leases.into());
    Ok(Roster {
        units: units.into(),
        shows_its_timer,
        left,
        identities,
        offered,
        leases,
        bequests,
        ..Roster::default()
    })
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

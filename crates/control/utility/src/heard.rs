//! The newest that each device has posted. A client posts every few minutes, and never again what it has posted.
//!
//! So a post is taken in, and kept, before it is answered. No client's posts can crowd out another's.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};

use poletop_sep2::{Clock, Left, Lfdi, Store};

use crate::directory::{Directory, Listed};
use crate::driver::Moment;
use crate::shared::locked;
use crate::telemetry::{Stored, Telemetry};

/// The kind of its records.
pub const READINGS: &str = "readings";

pub struct Heard {
    store: Store,
    clock: Clock,
    all: Mutex<HashMap<Lfdi, Arc<Telemetry>>>,
    /// What the last start left, until the grid model has been read.
    left: Mutex<Vec<(Lfdi, Telemetry, Vec<Stored>)>>,
}

impl Heard {
    pub fn new(store: Store, left: &mut Left, clock: Clock) -> Heard {
        Heard { store, clock, all: Mutex::default(), left: Mutex::new(left.take(READINGS)) }
    }

    pub fn of(&self, device: Lfdi) -> Arc<Telemetry> {
        locked(&self.all).get(&device).cloned().unwrap_or_default()
    }

    /// `pass_on` is given the outcome under the lock, so that it has one device's in order.
    pub fn note(
        &self,
        device: &Listed,
        hear: impl FnOnce(&mut Telemetry, Moment),
        pass_on: impl FnOnce(&Arc<Telemetry>),
    ) {
        let (mut all, lfdi) = (locked(&self.all), device.lfdi());
        let telemetry = all.entry(lfdi).or_default();
        hear(Arc::make_mut(telemetry), Moment::now(self.clock));
        self.store.put(READINGS, lfdi, &(lfdi, &**telemetry, telemetry.to_store()));
        pass_on(telemetry);
    }

    /// A device may have posted since.
    pub fn forget_what_was_left(&self) {
        locked(&self.left).drain(..).for_each(|(device, ..)| self.store.delete(READINGS, device));
    }

    /// Call it before any gateway is given this directory.
    pub fn follow(&self, directory: &Directory) {
        let (mut all, moment) = (locked(&self.all), Moment::now(self.clock));
        for (device, mut telemetry, samples) in std::mem::take(&mut *locked(&self.left)) {
            directory.by_lfdi.get(&device).inspect(|listed| telemetry.recall(samples, &listed.row, moment));
            all.insert(device, Arc::new(telemetry));
        }
        for (gone, _) in all.extract_if(|device, _| !directory.by_lfdi.contains_key(device)) {
            self.store.delete(READINGS, gone);
        }
    }

    /// Release 0.6.0 kept the samples in each gateway's folder.
    pub fn migrate(&self, gateways_data: &Path, directory: &Directory) {
        let file = gateways_data.join("readings.json");
        let Ok(bytes) = fs::read(&file) else { return };
        for (device, samples) in serde_json::from_slice::<HashMap<Lfdi, Vec<Stored>>>(&bytes).unwrap_or_default() {
            if let Some(listed) = directory.by_lfdi.get(&device) {
                self.note(listed, |telemetry, moment| telemetry.recall(samples, &listed.row, moment), |_| {});
            }
        }
        if let Err(error) = fs::rename(&file, file.with_extension("json.format-1")) {
            tracing::warn!(file = %file.display(), %error, "cannot set the earlier readings aside");
        }
    }
}

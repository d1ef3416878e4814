//! Keeps the last samples on the disk. A client posts every few minutes, and never again what it has posted, so a restart would
//! otherwise leave the programs without readings for that long. Each sample has its own date, so an old file does no harm.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use poletop_edge::gateway::RunDiskWork;
use poletop_gateway::Instant;
use poletop_sep2::Lfdi;

use super::telemetry::Stored;

const SAVE_EVERY: Duration = Duration::from_secs(60);

pub struct Memory {
    file: PathBuf,
    disk: RunDiskWork,
    /// What the last start left, until its devices have taken it.
    pub left: HashMap<Lfdi, Vec<Stored>>,
    saved: Instant,
}

impl Memory {
    pub fn open(data: &Path, disk: RunDiskWork, now: Instant) -> Memory {
        let file = data.join("readings.json");
        let left = fs::read(&file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default();
        Memory { file, disk, left, saved: now }
    }

    pub fn save_if_due(&mut self, now: Instant, samples: impl FnOnce() -> HashMap<Lfdi, Vec<Stored>>) {
        if now - self.saved >= SAVE_EVERY {
            let (file, samples) = (self.file.clone(), samples());
            (self.disk)(Box::new(move || write(&file, "draft", &samples)));
            self.saved = now;
        }
    }

    pub fn save_at_the_end(&self, samples: &HashMap<Lfdi, Vec<Stored>>) {
        write(&self.file, "last", samples);
    }
}

/// It is not synced, since its loss costs only a wait.
fn write(file: &Path, draft: &str, samples: &HashMap<Lfdi, Vec<Stored>>) {
    let (draft, text) = (file.with_extension(draft), serde_json::to_vec(samples).expect("samples always encode"));
    if let Err(error) = fs::write(&draft, text).and_then(|()| fs::rename(&draft, file)) {
        tracing::warn!(file = %file.display(), %error, "cannot save the last readings");
    }
}

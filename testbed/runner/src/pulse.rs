//! A runner that is cut off with its machine cannot record that. So it keeps writing down the time, and the runner that
//! is started in its place reads when the machine was last alive.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use poletop_record::Time;

/// The file has two times for each start of the runner: its first sign of life and its last.
pub struct Pulse {
    file: File,
    /// Where this start's last sign of life goes.
    position: u64,
    /// Each from one start's last sign of life to the next one's first.
    pub outages: Vec<(Time, Time)>,
}

impl Pulse {
    pub fn start(folder: &Path, now: Time) -> io::Result<Pulse> {
        let path = folder.join("pulse");
        let file = File::options().create(true).write(true).truncate(false).open(&path)?;
        let position = file.metadata()?.len() / 16 * 16;
        file.write_all_at(&[now.0.to_le_bytes(); 2].concat(), position)?;
        let times: Vec<Time> =
            fs::read(path)?.as_chunks().0.iter().map(|bytes| Time(u64::from_le_bytes(*bytes))).collect();
        let outages = times[1..].as_chunks().0.iter().map(|[last, next]| (*last, *next)).collect();
        Ok(Pulse { file, position: position + 8, outages })
    }

    pub fn beat(&self, now: Time) -> io::Result<()> {
        self.file.write_all_at(&now.0.to_le_bytes(), self.position)
    }
}

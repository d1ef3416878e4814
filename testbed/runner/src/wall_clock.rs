//! Steps one process's wall clock, by a preloaded library that adds an offset to what `clock_gettime` returns.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/wall_clock.so"));

pub struct WallClock {
    library: PathBuf,
    /// The process has this file mapped, so it sees a step at once.
    offset_file: PathBuf,
    offset_ns: i64,
}

impl WallClock {
    /// Its files go in `folder`, which all controllers share.
    pub fn new(folder: &Path, controller: usize) -> io::Result<WallClock> {
        let library = folder.join("wall_clock.so");
        if !library.exists() {
            fs::write(&library, LIBRARY)?;
        }
        let offset_file = folder.join(format!("{controller}.offset"));
        fs::write(&offset_file, 0i64.to_ne_bytes())?;
        Ok(WallClock { library, offset_file, offset_ns: 0 })
    }

    pub fn govern(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("POLETOP_WALL_OFFSET", &self.offset_file);
    }

    pub fn step(&mut self, seconds: f64) -> io::Result<()> {
        self.offset_ns = self.offset_ns.saturating_add((seconds * 1e9) as i64);
        File::options().write(true).open(&self.offset_file)?.write_all_at(&self.offset_ns.to_ne_bytes(), 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_governed_process_sees_the_steps() {
        let folder = tempfile::tempdir().unwrap();
        let mut clock = WallClock::new(folder.path(), 0).unwrap();
        let seconds = |clock: &WallClock| -> i64 {
            let mut date = Command::new("date");
            clock.govern(&mut date);
            String::from_utf8(date.arg("+%s").output().unwrap().stdout).unwrap().trim().parse().unwrap()
        };
        let before = seconds(&clock);
        clock.step(-5_000.0).unwrap();
        clock.step(1_000.0).unwrap();
        assert!((-4_000..-3_900).contains(&(seconds(&clock) - before)));
    }
}

//! What one controller uses from second 0 to the end, over all its starts.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use poletop_node::Totals;
use poletop_record::{Time, Usage};

use crate::process::Process;

pub struct Meter {
    /// The controller rewrites this each second.
    counters: PathBuf,
    /// Of the present start, at second 0. `None` if it began after that.
    at_zero: Option<Reading>,
    usage: Usage,
}

struct Reading {
    taken: Instant,
    cpu: Duration,
    totals: Totals,
}

impl Meter {
    pub fn new(counters: PathBuf) -> Meter {
        Meter { counters, at_zero: None, usage: Usage::default() }
    }

    pub fn begin(&mut self, process: Option<&Process>) {
        self.at_zero = process.map(|process| self.read(process));
    }

    pub fn sample_memory(&mut self, at: Time, process: &Process) {
        self.usage.resident.extend(process.resident_bytes().map(|bytes| (at, bytes)));
    }

    /// Adds up a start that is about to end.
    pub fn close(&mut self, process: &Process) {
        let last = self.read(process);
        let (cpu, frames_in) = match self.at_zero.take() {
            None => (last.cpu, last.totals.controller.frames_in),
            Some(first) => (last.cpu.saturating_sub(first.cpu), frames_between(&first, &last)),
        };
        *self.usage.cpu_s.get_or_insert(0.0) += cpu.as_secs_f64();
        self.usage.frames_in += frames_in;
        // The next start must not be charged with this one's frames. There is no file if it never got that far.
        let _ = std::fs::remove_file(&self.counters);
    }

    pub fn end(&mut self, process: Option<&Process>) -> Usage {
        process.into_iter().for_each(|process| self.close(process));
        std::mem::take(&mut self.usage)
    }

    fn read(&self, process: &Process) -> Reading {
        let (cpu, totals) = (process.cpu().unwrap_or_default(), Totals::read(&self.counters).unwrap_or_default());
        Reading { taken: Instant::now(), cpu, totals }
    }
}

/// Both counts are up to a second old, so they span a little more or less than the readings do. Their rate is right.
fn frames_between(first: &Reading, last: &Reading) -> u64 {
    let frames = last.totals.controller.frames_in.saturating_sub(first.totals.controller.frames_in);
    let spanned_s = last.totals.uptime_s - first.totals.uptime_s;
    if spanned_s > 0.0 { (frames as f64 / spanned_s * (last.taken - first.taken).as_secs_f64()) as u64 } else { 0 }
}

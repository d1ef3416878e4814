//! What one controller uses from second 0 to the end, over all its starts.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use poletop_edge::Totals;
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
        let first = self.at_zero.take();
        let (cpu_before, before) = first.as_ref().map(|first| (first.cpu, first.totals.controller)).unwrap_or_default();
        let stretch = first.map_or(1.0, |first| stretch(&first, &last));
        let (usage, counters) = (&mut self.usage, last.totals.controller);
        *usage.cpu_s.get_or_insert(0.0) += last.cpu.saturating_sub(cpu_before).as_secs_f64();
        usage.frames_in += (counters.frames_in.saturating_sub(before.frames_in) as f64 * stretch) as u64;
        usage.late_answers += counters.late_answers.saturating_sub(before.late_answers);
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

/// Each reading's totals are up to a second old, so they span a little more or less than the readings do. This factor
/// keeps a rate right.
fn stretch(first: &Reading, last: &Reading) -> f64 {
    let spanned_s = last.totals.uptime_s - first.totals.uptime_s;
    if spanned_s > 0.0 { (last.taken - first.taken).as_secs_f64() / spanned_s } else { 1.0 }
}

//! What has reached one device's outputs.

use std::sync::Arc;

use poletop_language::Number;
use poletop_plan::Snug;
use poletop_record::{Source, Spans, Time, Write};

#[derive(Default)]
pub struct Writes {
    /// Whether second 0 still waits for it.
    pub awaits_control: bool,
    /// When an inverter was in fail-safe, or had yet to have a computed setpoint.
    pub unserved: Spans,
    outputs: Vec<OutputLog>,
}

struct OutputLog {
    name: Arc<str>,
    writes: Vec<Write>,
    /// What the equipment goes to by itself when the last write expires.
    failsafe: Option<Number>,
    /// The gateway that made the last write. Another may have written to the device's other outputs since.
    writer: usize,
    in_failsafe: bool,
}

impl Writes {
    pub fn new(awaits_control: bool) -> Writes {
        let mut unserved = Spans::default();
        if awaits_control {
            unserved.add(Time(0), Time::NEVER);
        }
        Writes { awaits_control, unserved, outputs: Vec::new() }
    }

    /// Whether the first program gives it a setpoint, or a later one has.
    pub fn is_driven(&self) -> bool {
        self.awaits_control || !self.outputs.is_empty()
    }

    /// The last write or lapse.
    pub fn held(&mut self, output: &str) -> Option<&mut Write> {
        self.outputs.iter_mut().find(|log| &*log.name == output)?.writes.last_mut()
    }

    /// Without `keep`, a write takes the place of all before it.
    pub fn add(&mut self, output: &Arc<str>, write: Write, failsafe: Option<Number>, writer: usize, keep: bool) {
        let log = self.log(output);
        (log.failsafe, log.writer) = (failsafe, writer);
        if !keep {
            log.writes.clear();
        }
        log.writes.push_snug(write);
    }

    pub fn set_failsafe(&mut self, output: &Arc<str>, in_failsafe: bool) {
        self.log(output).in_failsafe = in_failsafe;
    }

    /// Whether any output is, or it has yet to be controlled at all.
    pub fn in_failsafe(&self) -> bool {
        self.awaits_control || self.outputs.iter().any(|log| log.in_failsafe)
    }

    /// Each output whose lease is still running, with its last write and the value that it would fall back to.
    pub fn leases(&self) -> impl Iterator<Item = (&Arc<str>, &Write, Number)> {
        self.outputs.iter().filter_map(|log| {
            Some((&log.name, log.writes.last().filter(|last| last.source != Source::Lapse)?, log.failsafe?))
        })
    }

    pub fn was_last_written_by(&self, output: &str, gateway: usize) -> bool {
        self.outputs.iter().any(|log| &*log.name == output && log.writer == gateway)
    }

    /// By output.
    pub fn finish(self) -> impl Iterator<Item = (Arc<str>, Vec<Write>)> {
        self.outputs.into_iter().map(|log| (log.name, log.writes))
    }

    fn log(&mut self, output: &Arc<str>) -> &mut OutputLog {
        let index = self.outputs.iter().position(|log| log.name == *output).unwrap_or_else(|| {
            self.outputs.push_snug(OutputLog {
                name: output.clone(),
                writes: Vec::new(),
                failsafe: None,
                writer: 0,
                in_failsafe: false,
            });
            self.outputs.len() - 1
        });
        &mut self.outputs[index]
    }
}

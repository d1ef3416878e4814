//! What has reached one device's outputs.

use std::sync::Arc;

use poletop_record::{Outcome, Time, Write};

#[derive(Default)]
pub struct Writes {
    /// Whether second 0 still waits for it.
    pub awaits_control: bool,
    outputs: Vec<OutputLog>,
}

struct OutputLog {
    name: Arc<str>,
    writes: Vec<Write>,
    in_failsafe: bool,
}

impl Writes {
    pub fn new(awaits_control: bool) -> Writes {
        Writes { awaits_control, outputs: Vec::new() }
    }

    /// The last applied write or lapse.
    pub fn held(&mut self, output: &str) -> Option<&mut Write> {
        let log = self.outputs.iter_mut().find(|log| &*log.name == output)?;
        log.writes.iter_mut().rfind(|write| write.outcome == Outcome::Applied)
    }

    /// Without `keep`, an applied write takes the place of all before it.
    pub fn add(&mut self, output: &Arc<str>, write: Write, keep: bool) {
        let log = self.log(output);
        if !keep && write.outcome == Outcome::Applied {
            log.writes.clear();
        }
        log.writes.push(write);
    }

    pub fn set_failsafe(&mut self, output: &Arc<str>, in_failsafe: bool) {
        self.log(output).in_failsafe = in_failsafe;
    }

    /// Whether any output is.
    pub fn in_failsafe(&self) -> bool {
        self.outputs.iter().any(|log| log.in_failsafe)
    }

    /// By output. `expiry` says how far each lease that is still running has been renewed.
    pub fn finish(mut self, expiry: impl Fn(&str) -> Option<Time>) -> impl Iterator<Item = (Arc<str>, Vec<Write>)> {
        for name in self.outputs.iter().map(|log| log.name.clone()).collect::<Vec<_>>() {
            if let Some((held, expiry)) = self.held(&name).zip(expiry(&name)) {
                held.expires = expiry;
            }
        }
        self.outputs.into_iter().map(|log| (log.name, log.writes))
    }

    fn log(&mut self, output: &Arc<str>) -> &mut OutputLog {
        let index = self.outputs.iter().position(|log| log.name == *output).unwrap_or_else(|| {
            self.outputs.reserve_exact(1);
            self.outputs.push(OutputLog { name: output.clone(), writes: Vec::new(), in_failsafe: false });
            self.outputs.len() - 1
        });
        &mut self.outputs[index]
    }
}

//! One scenario in a folder of its own.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use poletop_record::{Record, Time, Write};
use tempfile::TempDir;

pub const STANDARD_LINKS: &str = "links = { delay_ms = 20, jitter_ms = 10, loss = 0.01 }";

/// The status of a run that is void, but broke no promise.
pub const VOID: i32 = 3;

static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// Making one waits its turn: a run is up to 20 processes, and a laptop can take only a few runs at once.
pub struct Trial(TempDir);

pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// A run on a busy machine is void as a measurement, and says so by its status. Its promises have still been judged, and a
/// test that needs a lull asks the report for one.
pub fn has_succeeded(output: &Output) -> bool {
    let says_void = String::from_utf8_lossy(&output.stdout).contains("This run is void");
    output.status.success() || output.status.code() == Some(VOID) && says_void
}

#[track_caller]
pub fn succeeded(output: Output) -> String {
    let [said, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes).into_owned());
    assert!(has_succeeded(&output), "{}\n{errors}{said}", output.status);
    said
}

impl Trial {
    /// `rest` is the scenario without its grid and program, which are paths in the repository.
    pub fn new(grid: &str, program: &str, rest: &str) -> Trial {
        let trial = Trial::empty();
        let text = format!("grid = {:?}\nprogram = {:?}\n{rest}", repository(grid), repository(program));
        fs::write(trial.path("scenario.toml"), text).unwrap();
        trial
    }

    pub fn empty() -> Trial {
        let most = (2 * std::thread::available_parallelism().unwrap().get()).min(10);
        *RUNNING.1.wait_while(RUNNING.0.lock().unwrap(), |running| *running >= most).unwrap() += 1;
        Trial(tempfile::tempdir().unwrap())
    }

    pub fn village(program: &str, rest: &str) -> Trial {
        Trial::new("examples/grids/village", &format!("examples/programs/{program}"), rest)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = self.other_command(env!("CARGO_BIN_EXE_poletop"));
        command.args(arguments);
        command
    }

    pub fn other_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.0.path()).env("TMPDIR", self.0.path());
        command.env("POLETOP_CACHE", env!("CARGO_TARGET_TMPDIR"));
        command
    }

    /// To the end, with no promise broken.
    pub fn run(&self) -> Record {
        self.conclude(&["run", "scenario.toml"])
    }

    pub fn conclude(&self, arguments: &[&str]) -> Record {
        succeeded(self.command(arguments).args(["--record", "record", "--report", "report.json"]).output().unwrap());
        Record::load(&self.path("record")).unwrap()
    }

    /// A number in the report, by its JSON pointer.
    pub fn figure(&self, pointer: &str) -> f64 {
        let report: serde_json::Value = serde_json::from_slice(&fs::read(self.path("report.json")).unwrap()).unwrap();
        report
            .pointer(pointer)
            .and_then(serde_json::Value::as_f64)
            .unwrap_or_else(|| panic!("no {pointer} in {report}"))
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        *RUNNING.0.lock().unwrap() -= 1;
        RUNNING.1.notify_one();
    }
}

/// On the plant's clock.
pub fn second(record: &Record, seconds: f64) -> Time {
    record.run.zero + Duration::from_secs_f64(seconds)
}

/// What each output and device held at this time.
pub fn held(record: &Record, at: Time) -> BTreeMap<(&str, &str), &Write> {
    let mut held = BTreeMap::new();
    for (output, devices) in &record.plant.writes {
        for (device, writes) in devices {
            let last = writes.iter().rfind(|write| write.at <= at);
            held.extend(last.map(|write| ((output.as_str(), &**device), write)));
        }
    }
    held
}

//! A stand-in for the gateway, and a handle to the equipment in `devices.py`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write as _};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use poletop_drivers::{Drivers, Event, Hold, Lease, Sample, Source, Status, Trouble, Write, now};
use poletop_number::Number;
use poletop_plan::evidence::Evidence;
use poletop_plan::write::Delivery;
use poletop_plan::{DeviceName, Revision};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const CRATE: &str = env!("CARGO_MANIFEST_DIR");
pub const LONG: Duration = Duration::from_secs(600);

#[track_caller]
pub fn until(mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed().as_secs() < 40, "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn name(id: &str) -> DeviceName {
    DeviceName { table: "d".into(), id: id.into() }
}

/// A computed value for the device `d/ID`, with a fail-safe of 1.5.
pub fn rule(id: &str, output: &str, value: f64, lease: Duration) -> Write {
    Write {
        device: name(id),
        output: output.into(),
        value: Number::from_f64(value),
        source: Source::Rule,
        revision: Revision(3),
        version: 1,
        host: "p1".into(),
        lease: Some(Lease::new(Number::from_f64(1.5), now() + lease)),
        hold: None,
    }
}

/// The end of its lease.
pub fn lapse(id: &str) -> Write {
    Write { source: Source::Lapse, ..rule(id, "limit", 1.5, LONG) }
}

/// A command to an output that is declared `hold`, which the rules give for so long.
pub fn command(id: &str, output: &str, value: f64, asked_for: Duration, may_be_in_force: bool) -> Write {
    let hold = Some(Hold {
        asked_until: now() + asked_for,
        taken: (now() + asked_for).saturating_sub(poletop_plan::Timing::USUAL.lease()),
        may_be_in_force,
        earlier: None,
        number: None,
    });
    Write { lease: None, hold, ..rule(id, output, value, LONG) }
}

/// The fail-safe of a gateway that has no permit yet.
pub fn unnumbered(id: &str) -> Write {
    Write { source: Source::Lapse, version: 0, ..rule(id, "limit", 1.5, Duration::ZERO) }
}

pub fn with_failsafe_of_zero(write: Write) -> Write {
    Write { lease: write.lease.map(|lease| Lease { failsafe: Number::default(), ..lease }), ..write }
}

pub struct Gateway {
    pub drivers: Drivers,
    pub samples: Vec<Sample>,
    statuses: BTreeMap<String, Status>,
    troubles: BTreeMap<String, Option<Trouble>>,
    pub last_sending: Option<poletop_plan::write::Sending>,
    pub deliveries: Vec<String>,
    pub own_timers: std::collections::BTreeSet<String>,
    pub let_go: Vec<DeviceName>,
    pub late_renewals: Vec<u64>,
    pub evidence: Vec<Evidence>,
    /// It then records no command.
    pub is_disk_full: bool,
    data: TempDir,
}

impl Gateway {
    pub fn start(config: &str) -> Gateway {
        let gateway = Gateway::start_with(config, TempDir::new().unwrap());
        gateway.drivers.note_start_is_over();
        gateway
    }

    /// Crashes, and starts again with this configuration.
    pub fn restart(self, config: &str) -> Gateway {
        drop(self.drivers);
        Gateway::start_with(config, self.data)
    }

    /// Whether its disk has an entry for any equipment.
    pub fn lists_equipment(&self) -> bool {
        std::fs::read_to_string(self.roster()).is_ok_and(|text| text.contains("device"))
    }

    /// What it keeps on its disk of its equipment.
    pub fn roster(&self) -> std::path::PathBuf {
        self.data.path().join("equipment.toml")
    }

    fn start_with(config: &str, data: TempDir) -> Gateway {
        let drivers = Drivers::start(&toml::from_str(config).unwrap(), Path::new(CRATE), data.path(), || ()).unwrap();
        Gateway {
            data,
            is_disk_full: false,
            drivers,
            samples: Vec::new(),
            statuses: BTreeMap::new(),
            troubles: BTreeMap::new(),
            let_go: Vec::new(),
            late_renewals: Vec::new(),
            evidence: Vec::new(),
            deliveries: Vec::new(),
            own_timers: Default::default(),
            last_sending: None,
        }
    }

    pub fn reconfigure(&mut self, config: &str) {
        self.drivers.reconfigure(&toml::from_str(config).unwrap(), Path::new(CRATE)).unwrap();
    }

    pub fn drain(&mut self) -> &mut Gateway {
        while let Some(event) = self.drivers.poll_event() {
            match event {
                Event::Samples(samples) => self.samples.extend(samples),
                Event::WriteOnly(_) | Event::Clamps(_) => {}
                Event::OwnTimer(device, timer) => self.own_timers.extend(timer.map(|_| device.id.to_string())),
                Event::Evidence { evidence, .. } => self.evidence.push(evidence),
                Event::Delivery { device, output, version, sending } => {
                    if sending.delivery == Delivery::Pending && !self.is_disk_full {
                        self.drivers.note_recorded(device, output.clone(), version, sending);
                    }
                    self.deliveries.push(format!("{output} {:?}", sending.delivery));
                    self.last_sending = Some(sending);
                }
                Event::Trouble(device, trouble) => _ = self.troubles.insert(device.id.to_string(), trouble),
                Event::LateRenewal { version, .. } => self.late_renewals.push(version),
                Event::Moved { .. } | Event::Found { .. } => {}
                Event::LetGo(device) => self.let_go.push(device),
                Event::Status { device, output, status } => {
                    self.statuses.insert(format!("{} {output}", device.id), status);
                }
            }
        }
        self
    }

    /// Records commands meanwhile.
    #[track_caller]
    pub fn until(&mut self, mut is_done: impl FnMut() -> bool) {
        until(|| {
            self.drain();
            is_done()
        });
    }

    /// As `Drivers::flush`, in the same way.
    pub fn flush(&mut self) {
        until(|| self.drain().drivers.flush(Duration::from_millis(50)));
    }

    pub fn count(&mut self, id: &str) -> usize {
        self.drain().samples.iter().filter(|sample| &*sample.device.id == id).count()
    }

    /// Waits for this many more samples of a device. Tests use it to let time pass at the drivers' own pace.
    #[track_caller]
    pub fn await_more(&mut self, id: &str, more: usize) {
        let wanted = self.count(id) + more;
        until(|| self.count(id) >= wanted);
    }

    /// Waits for a sample that begins like `i1 voltage pu=1.05`.
    #[track_caller]
    pub fn await_sample(&mut self, wanted: &str) {
        let describe = |sample: &Sample| {
            let values =
                sample.columns.iter().zip(&sample.values).map(|(name, value)| format!(" {name}={}", value.to_f64()));
            format!("{} {}{}", sample.device.id, sample.input, values.collect::<String>())
        };
        until(|| self.drain().samples.iter().any(|sample| describe(sample).starts_with(wanted)));
    }

    /// Waits until a device is said not to be read, for a reason that has these words.
    #[track_caller]
    pub fn await_trouble(&mut self, id: &str, words: &str) {
        until(|| self.drain().troubles.get(id).into_iter().flatten().any(|trouble| trouble.why.contains(words)));
    }

    /// Waits until the status of an output, named like `i1 limit`, begins with `wanted`.
    #[track_caller]
    pub fn await_status(&mut self, output: &str, wanted: &str) {
        until(|| self.drain().statuses.get(output).is_some_and(|status| status.to_string().starts_with(wanted)));
    }
}

/// A child process that ends with its test.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Equipment {
    process: Process,
    answers: BufReader<ChildStdout>,
    /// The lines of an entry in the configuration that say where it is.
    place: String,
}

impl Equipment {
    pub fn start(rtu: bool, units: &[&str]) -> Equipment {
        // The first run installs the libraries, which two must not do at once.
        static INSTALLING: Mutex<()> = Mutex::new(());
        let python = || Command::new(format!("{CRATE}/../../../scripts/sunspec-python"));
        assert!(INSTALLING.lock().map(|_held| python().args(["-c", ""]).status().unwrap().success()).unwrap());
        let arguments =
            [format!("{CRATE}/tests/equipment/devices.py"), json!({"rtu": rtu, "units": units}).to_string()];
        let mut child = python().args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut answers, mut place) = (BufReader::new(child.stdout.take().unwrap()), String::new());
        answers.read_line(&mut place).unwrap();
        let place = if rtu { format!("serial = {place}baud = 115200\n") } else { format!("address = {place}") };
        Equipment { process: Process(child), answers, place }
    }

    /// An entry of the configuration, for the device `d/ID`.
    pub fn entry(&self, section: &str, id: &str, unit: u8, more: &str) -> String {
        format!("[[{section}]]\ndevice = 'd/{id}'\nunit = {unit}\n{}{more}\n", self.place)
    }

    fn ask(&mut self, line: Value) -> Value {
        writeln!(self.process.0.stdin.as_ref().unwrap(), "{line}").unwrap();
        let mut answer = String::new();
        self.answers.read_line(&mut answer).unwrap();
        serde_json::from_str(&answer).unwrap()
    }

    pub fn set(&mut self, unit: usize, setting: &str, value: Value) {
        self.ask(json!([unit, setting, value]));
    }

    pub fn state(&mut self, unit: usize) -> Value {
        self.ask(json!([]))[unit - 1].take()
    }

    /// Every write request that the unit has accepted.
    pub fn log(&mut self, unit: usize) -> Vec<Value> {
        serde_json::from_value(self.state(unit)["log"].take()).unwrap()
    }

    pub fn holds(&mut self, unit: usize, points: &Value) -> bool {
        let state = self.state(unit);
        points.as_object().unwrap().iter().all(|(point, value)| state[point] == *value)
    }

    #[track_caller]
    pub fn await_points(&mut self, unit: usize, points: Value) {
        until(|| self.holds(unit, &points));
    }
}

//! The fixtures' inverters and their breaker, with no fault present.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::fixture::{Fixture, eventually};

const INVERTERS: [&str; 6] = ["i1", "i2", "i3", "i4", "i5", "i6"];

#[derive(Default)]
pub struct Inverters(Arc<Mutex<Vec<Value>>>);

impl Inverters {
    /// Offers them all to the gateway of this bus, until that stops.
    pub fn connect(&self, fixture: &Fixture, bus: &'static str) {
        let socket = fixture.path(&format!("cluster/gateways/bus/{bus}/data/equipment.sock"));
        let link = eventually("the gateway's socket", || UnixStream::connect(&socket).ok());
        let (lines, writes) = (BufReader::new(link.try_clone().unwrap()).lines(), self.0.clone());
        thread::spawn(move || measure(link, bus));
        thread::spawn(move || {
            for line in lines.map_while(Result::ok).filter_map(|line| serde_json::from_str::<Value>(&line).ok()) {
                writes.lock().unwrap().extend((line["type"] == "write" && line["output"] == "limit").then_some(line));
            }
        });
    }

    /// The write by which the rules give an inverter this limit.
    pub fn await_limit(&self, inverter: &str, kw: f64) -> Value {
        self.first_write(inverter, |write| write["value"] == kw)
    }

    /// The first limit that the rules give an inverter.
    pub fn first_limit(&self, inverter: &str) -> Value {
        self.first_write(inverter, |_| true)
    }

    fn first_write(&self, inverter: &str, fits: impl Fn(&Value) -> bool) -> Value {
        let device = format!("inverter/{inverter}");
        let is_it = |write: &&Value| write["device"] == device && write["source"] == "rule" && fits(write);
        eventually(&format!("a limit for {inverter}"), || self.0.lock().unwrap().iter().find(is_it).cloned())
    }
}

fn measure(mut link: UnixStream, bus: &str) -> io::Result<()> {
    let (bus, inverters) = (format!("bus/{bus}"), INVERTERS.map(|name| format!("inverter/{name}")));
    writeln!(link, "{}", json!({"type": "offer", "devices": Vec::from_iter(inverters.iter().chain([&bus]))}))?;
    let faults = inverters.iter().map(|device| json!({"device": device, "input": "fault", "values": {"on": 0}}));
    let readings = Vec::from_iter(faults.chain([json!({"device": bus, "input": "voltage", "values": {"pu": 1.02}})]));
    loop {
        let taken = Duration::from(clock_gettime(ClockId::CLOCK_BOOTTIME)?).as_secs_f64();
        writeln!(link, "{}", json!({"type": "readings", "taken": taken, "readings": readings}))?;
        thread::sleep(Duration::from_millis(200));
    }
}

/// A Modbus device that counts the commands it is sent. It listens until the tests end.
pub fn breaker(fixture: &Fixture) -> Arc<AtomicUsize> {
    // Another run of these tests keeps the port after its turn.
    let listener = eventually("the breaker's port", || TcpListener::bind((&*fixture.address, 7502)).ok());
    let commands = Arc::<AtomicUsize>::default();
    let count = commands.clone();
    thread::spawn(move || listener.incoming().flatten().for_each(|link| drop(answer(link, &count))));
    commands
}

fn answer(mut link: TcpStream, commands: &AtomicUsize) -> io::Result<()> {
    loop {
        let mut request = [0; 12];
        link.read_exact(&mut request)?;
        if request[7] == 6 {
            commands.fetch_add(1, Ordering::SeqCst);
            link.write_all(&request)?;
        } else {
            link.write_all(&[request[0], request[1], 0, 0, 0, 3, request[6], request[7] | 128, 2])?;
        }
    }
}

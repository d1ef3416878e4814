//! A local socket of JSON lines, for equipment, simulators and checkers. `docs/driver-socket.md` is its specification.

mod address;
mod client;
mod holding;
mod protocol;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use address::Address;
use anyhow::{Result, ensure};
use client::Client;
use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::overrides::LIMIT;
use protocol::{FromClient, ToClient};
use socket2::Socket;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::hub::Task;
use crate::interface::{OutputName, parse_device};
use crate::ledger::Ledger;
use crate::now;
use crate::witness::Sight;

const MOST_CLIENTS: usize = 256;
const LONGEST_LINE: usize = 4 << 20;

#[allow(deprecated, reason = "`new` is unsound only for a type that does not own its descriptor, and a `Socket` does")]
fn register(socket: Socket) -> std::io::Result<AsyncFd<Socket>> {
    AsyncFd::new(socket)
}

pub struct Server {
    ledger: Rc<Ledger>,
    /// Each client, with the tasks that read from it and write to it.
    clients: RefCell<Vec<(Rc<Client>, [Task; 3])>>,
    /// The client that offers each device.
    offers: RefCell<BTreeMap<DeviceName, Rc<Client>>>,
    /// The devices that Modbus drivers have, which no client may offer.
    reserved: RefCell<BTreeSet<DeviceName>>,
}

/// For the fuzz target `control_room`: reads a line as far as its samples.
pub fn read_for_fuzzing(line: &[u8]) -> Result<()> {
    if let FromClient::Readings { taken, readings } = serde_json::from_slice(line)? {
        for reading in readings {
            let device = parse_device(&reading.device)?;
            reading.into_sample(device, protocol::past_time(taken)?)?;
        }
    }
    Ok(())
}

impl Server {
    pub fn new(ledger: Rc<Ledger>) -> Server {
        Server { ledger, clients: RefCell::default(), offers: RefCell::default(), reserved: RefCell::default() }
    }

    pub fn is_offered(&self, device: &DeviceName) -> bool {
        self.offers.borrow().contains_key(device)
    }

    pub fn announce(&self, output: &OutputName) {
        self.clients.borrow().iter().for_each(|(client, _)| client.announce(output));
    }

    pub fn reserve(&self, devices: BTreeSet<DeviceName>) {
        for device in &devices {
            if let Some(client) = self.offers.borrow_mut().remove(device) {
                client.withdraw(device, "the gateway's configuration now lists it");
            }
        }
        *self.reserved.borrow_mut() = devices;
    }

    pub fn disconnect_all(&self) {
        self.clients.take().iter().for_each(|(client, _)| self.disconnect(client));
    }

    fn disconnect(&self, client: &Rc<Client>) {
        self.clients.borrow_mut().retain(|(other, _)| !Rc::ptr_eq(other, client));
        for (device, _) in self.offers.borrow_mut().extract_if(.., |_, other| Rc::ptr_eq(other, client)) {
            self.ledger.set_unreachable(&device, "the client that offered it has disconnected");
        }
    }

    pub async fn accept(self: Rc<Self>, listener: Socket) {
        let listener = match register(listener) {
            Ok(listener) => listener,
            Err(error) => return tracing::error!(%error, "cannot listen on the drivers' socket"),
        };
        loop {
            let accepted = listener.async_io(Interest::READABLE, Socket::accept).await;
            match accepted.and_then(|(socket, _)| Client::new(socket, self.ledger.clone())) {
                Ok(client) if self.clients.borrow().len() >= MOST_CLIENTS => {
                    client.say(&ToClient::Error { line: None, message: "there are too many clients" });
                }
                Ok(client) => {
                    client.say(&ToClient::Hello { protocol: protocol::VERSION, now: now().as_secs_f64() });
                    let client = Rc::new(client);
                    let tasks = [
                        Task::spawn(self.clone().read(client.clone())),
                        Task::spawn(client.clone().catch_up()),
                        Task::spawn(client.clone().end_leases()),
                    ];
                    self.clients.borrow_mut().push((client, tasks));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client of the drivers' socket");
                    // The usual cause is a lack of file descriptors, which trying again at once would not cure.
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            }
        }
    }

    async fn read(self: Rc<Self>, client: Rc<Client>) {
        let (mut chunk, mut line, mut number) = (vec![0; 16 << 10], Vec::new(), 0);
        while let Ok(count @ 1..) = client.socket.async_io(Interest::READABLE, |mut from| from.read(&mut chunk)).await {
            for piece in chunk[..count].split_inclusive(|&byte| byte == b'\n') {
                if line.len() <= LONGEST_LINE {
                    line.extend_from_slice(piece);
                }
                if piece.ends_with(b"\n") {
                    number += 1;
                    if let Err(error) = self.handle(&client, &std::mem::take(&mut line)) {
                        let message: String = format!("{error:#}").chars().take(500).collect();
                        client.say(&ToClient::Error { line: Some(number), message: &message });
                    }
                }
            }
            // A client that never stops sending must not keep the other drivers waiting.
            tokio::task::yield_now().await;
        }
        self.disconnect(&client);
    }

    /// A line is checked whole before any of it takes effect.
    fn handle(&self, client: &Rc<Client>, line: &[u8]) -> Result<()> {
        ensure!(line.len() <= LONGEST_LINE, "a line may have {LONGEST_LINE} bytes at most");
        if line.trim_ascii().is_empty() {
            return Ok(());
        }
        let offered = |text: &str| {
            let device = parse_device(text)?;
            ensure!(client.offers(&device), "this client does not offer {device}");
            Ok(device)
        };
        match serde_json::from_slice(line)? {
            FromClient::Offer { devices, outputs } => self.offer(client, &devices, outputs)?,
            FromClient::Watch {} => client.watch(),
            FromClient::Readings { taken, readings } => {
                let taken = protocol::past_time(taken)?;
                let samples = readings.into_iter().map(|reading| {
                    let device = offered(&reading.device)?;
                    reading.into_sample(device, taken)
                });
                let samples = samples.collect::<Result<Vec<_>>>()?;
                for (device, kw) in samples.iter().filter_map(|it| Some((&it.device, it.power("kw")?))) {
                    self.ledger.note_power(device, kw, None);
                }
                for sample in samples.iter().filter(|it| it.power("kw").or(it.power("limit_kw")).is_some()) {
                    let limit = (sample.device.clone(), LIMIT.into());
                    match sample.power("limit_kw") {
                        Some(kw) => client.note_sight(limit, Sight::Holds(kw), taken, false),
                        None => self.ledger.tell(&limit),
                    }
                }
                self.ledger.deliver(samples);
            }
            FromClient::Status { device, output, status, reason, value } => {
                ensure!(value.is_none_or(|value| value.abs() < 1e12), "`value` must be below 10^12 in size");
                client.set_status((offered(&device)?, output), status.with(reason), value.map(Number::from_f64));
            }
        }
        Ok(())
    }

    /// The newest offer wins, so that a client that restarts need not wait for its old connection to be noticed dead.
    fn offer(&self, client: &Rc<Client>, devices: &[String], outputs: Option<Arc<[Arc<str>]>>) -> Result<()> {
        let devices = devices.iter().map(|text| parse_device(text)).collect::<Result<Vec<_>>>()?;
        for device in &devices {
            ensure!(!self.reserved.borrow().contains(device), "{device} is a Modbus device of this gateway");
        }
        for device in devices {
            let last = self.offers.borrow_mut().insert(device.clone(), client.clone());
            if let Some(last) = last.filter(|last| !Rc::ptr_eq(last, client)) {
                last.withdraw(&device, "another client has offered it");
            }
            client.offer(device, outputs.clone());
        }
        Ok(())
    }
}

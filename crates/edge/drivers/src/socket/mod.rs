//! A local socket of JSON lines, for equipment, simulators and checkers. `docs/driver-socket.md` is its specification.

mod address;
mod backlog;
mod client;
mod commands;
mod holding;
mod protocol;
mod unread;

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
use poletop_plan::vocabulary::{BOUNDS_OF_POWER, LIMIT, POWER};
use poletop_plan::write::OwnTimer;
use protocol::{FromClient, Observation, ToClient};
use socket2::Socket;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::hub::Task;
use crate::identity::{LONGEST_IDENTITY, Stranger, printable};
use crate::interface::{OutputName, parse_device};
use crate::ledger::Ledger;
use crate::witness::Sight;
use crate::{Event, Trouble, TroubleKind, now};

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
    /// The newest of each device.
    offers: RefCell<BTreeMap<DeviceName, Offer>>,
    /// The devices that Modbus drivers have, which no client may offer.
    reserved: RefCell<BTreeSet<DeviceName>>,
}

#[derive(Clone)]
struct Offer {
    client: Rc<Client>,
    outputs: Option<Arc<[Arc<str>]>>,
    identity: String,
    /// If its identity is not the device's, the offer waits for an operator to accept that.
    stranger: Option<Stranger>,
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
        self.offers.borrow().get(device).is_some_and(|offer| offer.stranger.is_none())
    }

    pub fn stranger_at(&self, device: &DeviceName) -> Option<Stranger> {
        self.offers.borrow().get(device)?.stranger.clone()
    }

    /// After operators have said which identities they accept.
    pub fn review_strangers(&self) {
        let is_outdated = |(device, offer): &(&DeviceName, &Offer)| {
            self.ledger.roster.stranger_at(device, &offer.identity) != offer.stranger
        };
        let outdated = Vec::from_iter(
            self.offers.borrow().iter().filter(is_outdated).map(|(device, it)| (device.clone(), it.clone())),
        );
        for (device, offer) in outdated {
            self.take_offer(device, offer);
        }
    }

    pub fn announce(&self, output: &OutputName) {
        self.clients.borrow().iter().for_each(|(client, _)| client.announce(output));
    }

    pub fn reserve(&self, devices: BTreeSet<DeviceName>) {
        for device in &devices {
            if let Some(offer) = self.offers.borrow_mut().remove(device) {
                offer.client.withdraw(device, "the gateway's configuration now lists it");
                self.end_offer(device, &offer, "the gateway's configuration has just listed it");
            }
        }
        *self.reserved.borrow_mut() = devices;
    }

    pub fn disconnect_all(&self) {
        self.clients.take().iter().for_each(|(client, _)| self.disconnect(client));
    }

    fn disconnect(&self, client: &Rc<Client>) {
        self.clients.borrow_mut().retain(|(other, _)| !Rc::ptr_eq(other, client));
        for (device, offer) in self.offers.borrow_mut().extract_if(.., |_, it| Rc::ptr_eq(&it.client, client)) {
            self.end_offer(&device, &offer, "the client that offered it has disconnected");
        }
    }

    /// Nothing that its client has said confirms a value any longer.
    fn end_offer(&self, device: &DeviceName, offer: &Offer, why: &str) {
        self.ledger.set_unreachable(device, why);
        if offer.stranger.is_some() {
            self.ledger.report(Event::Trouble(device.clone(), None));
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
                    self.ledger.samples.wait_for_room().await;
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
            let is_offered = self.offers.borrow().get(&device).is_some_and(|offer| Rc::ptr_eq(&offer.client, client));
            ensure!(is_offered, "this client does not offer {device}");
            Ok(device)
        };
        match serde_json::from_slice(line)? {
            FromClient::Offer { devices, outputs, identities, own_timer, ended } => {
                client.note_ended(ended);
                self.offer(client, &devices, (outputs, own_timer), &identities)?
            }
            FromClient::Watch {} => client.watch(),
            FromClient::Readings { taken, readings } => {
                let taken = protocol::past_time(taken)?;
                let samples = readings.into_iter().map(|reading| {
                    let device = offered(&reading.device)?;
                    reading.into_sample(device, taken)
                });
                let mut samples = samples.collect::<Result<Vec<_>>>()?;
                samples.retain(|sample| client.offers(&sample.device));
                for (sample, kw) in samples.iter().filter_map(|it| Some((it, it.power("kw")?))) {
                    self.ledger.note_power(&sample.device, kw, None, sample.taken);
                }
                for sample in samples.iter().filter(|it| it.power("kw").or(it.power("limit_kw")).is_some()) {
                    let limit = (sample.device.clone(), LIMIT.into());
                    match sample.power("limit_kw") {
                        Some(kw) => client.note_sight(limit, Sight::Holds(kw), sample.taken, false),
                        None => self.ledger.tell(&limit),
                    }
                    for output in BOUNDS_OF_POWER.into_iter().filter(|&output| output != LIMIT) {
                        self.ledger.tell(&(sample.device.clone(), output.into()));
                    }
                }
                self.ledger.deliver(samples);
            }
            FromClient::Observed { readings } => {
                let samples = readings.into_iter().map(Observation::into_sample).collect::<Result<Vec<_>>>()?;
                for sample in samples.iter().filter(|it| *it.input == *POWER) {
                    self.ledger.note_metered_power(&sample.device, sample.power("kw"), sample.taken);
                }
                self.ledger.deliver(samples);
            }
            FromClient::Status { device, output, status, reason, value } => {
                ensure!(value.is_none_or(|value| value.abs() < 1e12), "`value` must be below 10^12 in size");
                let device = offered(&device)?;
                if client.offers(&device) {
                    client.set_status((device, output), status.with(reason), value.map(Number::from_f64));
                }
            }
        }
        Ok(())
    }

    /// The newest offer wins, so that a client that restarts need not wait for its old connection to be noticed dead.
    fn offer(
        &self,
        client: &Rc<Client>,
        devices: &[String],
        (outputs, has_own_timer): (Option<Arc<[Arc<str>]>>, bool),
        identities: &BTreeMap<String, String>,
    ) -> Result<()> {
        let named = BTreeSet::from_iter(devices);
        for (device, identity) in identities {
            ensure!(named.contains(device), "{device} has an identity, and is not among the `devices`");
            ensure!(identity.len() <= LONGEST_IDENTITY, "an identity may have {LONGEST_IDENTITY} bytes at most");
        }
        let devices = devices.iter().map(|text| parse_device(text)).collect::<Result<Vec<_>>>()?;
        for device in &devices {
            ensure!(!self.reserved.borrow().contains(device), "{device} is a Modbus device of this gateway");
        }
        for device in devices {
            let own = self.offers.borrow().get(&device).filter(|it| Rc::ptr_eq(&it.client, client)).cloned();
            let given = identities.get(&device.to_string()).map(|identity| printable(identity.as_bytes()));
            let identity = given.or(own.as_ref().map(|own| own.identity.clone())).unwrap_or_default();
            // It adds to any earlier offer of the device.
            let outputs = match own {
                Some(own) => own.outputs.zip(outputs.as_ref()).map(|(earlier, more)| {
                    BTreeSet::from_iter(earlier.iter().chain(more.iter()).cloned()).into_iter().collect()
                }),
                None => outputs.clone(),
            };
            let timer = has_own_timer.then(|| OwnTimer { outputs: outputs.clone(), ..OwnTimer::default() });
            self.ledger.note_own_timer(&device, timer);
            self.take_offer(device, Offer { client: client.clone(), outputs, identity, stranger: None });
        }
        Ok(())
    }

    fn take_offer(&self, device: DeviceName, offer: Offer) {
        let offer = Offer { stranger: self.ledger.roster.stranger_at(&device, &offer.identity), ..offer };
        if let Some(last) = self.offers.borrow_mut().insert(device.clone(), offer.clone()) {
            if !Rc::ptr_eq(&last.client, &offer.client) {
                last.client.withdraw(&device, "another client has offered it");
                self.end_offer(&device, &last, "another client has offered it");
            } else if (&last.identity, &last.stranger) != (&offer.identity, &offer.stranger) {
                last.client.forget(&device);
                self.end_offer(&device, &last, "its client has given it another identity");
            }
        }
        let Some(why) = offer.stranger.map(|stranger| stranger.to_string()) else {
            self.ledger.roster.note_offered_identity(&device, &offer.identity);
            return offer.client.offer(device, offer.outputs);
        };
        self.ledger.set_unreachable(&device, &why);
        offer
            .client
            .say(&ToClient::Error { line: None, message: &format!("{device} is neither read nor written: {why}") });
        self.ledger.report(Event::Trouble(device, Some(Trouble { why: why.into(), kind: TroubleKind::Stranger })));
    }
}

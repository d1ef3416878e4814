//! Measures the plant's lag under the heaviest traffic that controllers can make: a write for each reading of each
//! inverter. One copy starts one shard and loads it. `journal/plant.md` has the commands and the figures.

use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use poletop_device::{Claimant, Decoder, DeviceTime, Epoch, FromDevice, Setpoint, Source, ToDevice, Wanted, encode};
use poletop_language::Number;
use poletop_plan::{ControllerId, DeviceName, Revision};
use poletop_plant::process::{Command, Setup, Shard};
use poletop_record::Time;
use poletop_scenario::{DeviceLink, Roster, Scenario, cells};
use poletop_trust::{Authority, Identity, Role, server_name};
use rustc_hash::FxHashMap;
use rustls::{ClientConfig, ClientConnection};

/// Lag counts from second 0, which in a real run comes once every controller has connected.
const CONNECTING: Duration = Duration::from_secs(10);

struct Link {
    stream: TcpStream,
    tls: ClientConnection,
    decoder: Decoder,
    /// By channel: whether the device takes limits.
    writable: Vec<bool>,
}

fn main() -> Result<()> {
    let [_, poletop, path, index, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: load POLETOP SCENARIO SHARD SHARDS");
    };
    let scenario = Scenario::load(path.as_ref())?;
    let Some(areas) = poletop_plant::shards(&scenario, count.parse()?)?.into_iter().nth(index.parse()?) else {
        bail!("there is no such shard");
    };
    let (folder, authority) = (tempfile::tempdir()?, Authority::generate()?);
    let (credentials, record) = (folder.path().join("gateway.pem"), Some(folder.path().join("record")));
    authority.issue(&Identity::gateway("plant"))?.save(&credentials)?;
    let listen = areas.into_iter().map(|area| (area, SocketAddr::from(([127, 0, 0, 1], 0)))).collect();
    let setup = Setup { scenario: PathBuf::from(path), seed: None, credentials, listen, record };
    let mut shard = Shard::spawn(poletop.as_ref(), &setup)?;
    let addresses = shard.ready()?;

    shard.send(&Command::Start { origin: SystemTime::now() })?;
    shard.send(&Command::Begin { zero: CONNECTING.into() })?;
    let (start, mut links) = (Instant::now(), Vec::new());
    let mut devices = devices_by_controller(&scenario);
    for member in Roster::of(&scenario.grid).0 {
        let Some((&address, devices)) = addresses.get(&member.area).zip(devices.remove(&*member.name)) else {
            continue;
        };
        let credentials = authority.issue(&Identity::controller(&member.name, Role::Pole, &member.area))?;
        let config = Arc::new(credentials.client_config(|_| true));
        let per_link = if scenario.devices.link == DeviceLink::PerDevice { 1 } else { devices.len() };
        for devices in devices.chunks(per_link) {
            links.push(Link::open(address, config.clone(), devices)?);
        }
    }
    serve(&mut links, start + CONNECTING + scenario.length)?;

    shard.send(&Command::Stop { end: Time(0) })?;
    let record = shard.finish()?;
    let writes: usize = record.writes["limit"].values().map(Vec::len).sum();
    println!("{} connections, {writes} writes, lag {} ms at p99", links.len(), record.totals.lag.p99_ms());
    Ok(())
}

fn devices_by_controller(scenario: &Scenario) -> FxHashMap<&str, Vec<DeviceName>> {
    let buses = cells(&scenario.grid, "bus", ["id", "controller"]);
    let owners: FxHashMap<_, _> = buses.iter().map(|&[bus, controller]| (bus, controller)).collect();
    let inverters = cells(&scenario.grid, "inverter", ["id", "bus"]).into_iter().map(|[id, bus]| ("inverter", id, bus));
    let mut devices: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for (table, id, bus) in buses.iter().map(|&[id, _]| ("bus", id, id)).chain(inverters) {
        devices.entry(owners[bus]).or_default().push(DeviceName { table: table.into(), id: id.into() });
    }
    devices
}

fn serve(links: &mut [Link], until: Instant) -> Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    for (index, link) in links.iter_mut().enumerate() {
        poll.registry().register(&mut link.stream, Token(index), Interest::READABLE | Interest::WRITABLE)?;
    }
    while Instant::now() < until {
        poll.poll(&mut events, Some(Duration::from_millis(100)))?;
        events.iter().try_for_each(|event| links[event.token().0].answer())?;
    }
    Ok(())
}

impl Link {
    fn open(address: SocketAddr, config: Arc<ClientConfig>, devices: &[DeviceName]) -> Result<Link> {
        let (stream, mut tls) = (TcpStream::connect(address)?, ClientConnection::new(config, server_name())?);
        stream.set_nodelay(true)?;
        tls.set_buffer_limit(None);
        let writable = devices.iter().map(|device| &*device.table == "inverter").collect();
        let mut link = Link { stream, tls, decoder: Decoder::default(), writable };
        let claimant = Claimant { epoch: Epoch(1), site: ControllerId(0).home_site(), revision: Revision(1) };
        let inputs = [("voltage", "pu"), ("power", "kw")]
            .map(|(name, column)| Wanted { name: name.into(), columns: [column.into()].into() });
        for (channel, device) in (0..).zip(devices.iter().cloned()) {
            link.send(&ToDevice::Claim {
                channel,
                device,
                claimant,
                inputs: inputs.to_vec(),
                outputs: vec!["limit".into()],
            })?;
        }
        Ok(link)
    }

    fn send(&mut self, message: &ToDevice) -> Result<()> {
        let mut bytes = Vec::new();
        encode(message, &mut bytes)?;
        Ok(self.tls.writer().write_all(&bytes)?)
    }

    fn answer(&mut self) -> Result<()> {
        while let Some(length) = unless_blocked(self.tls.read_tls(&mut self.stream))? {
            ensure!(length > 0, "the plant hung up");
            let mut bytes = vec![0; self.tls.process_new_packets()?.plaintext_bytes_to_read()];
            self.tls.reader().read_exact(&mut bytes)?;
            self.decoder.push(&bytes);
        }
        while let Some(message) = self.decoder.pop()? {
            if let FromDevice::Reading { channel, reading } = message
                && self.writable[channel as usize]
            {
                let (version, value) = (reading.taken.0, Number::from_f64(20.0));
                let expires = DeviceTime(reading.taken.0 + 2_000_000);
                let setpoint =
                    Setpoint { revision: Revision(1), version, value, source: Source::Rule, failsafe: value, expires };
                self.send(&ToDevice::Write { channel, output: 0, setpoint })?;
            }
        }
        while self.tls.wants_write() && unless_blocked(self.tls.write_tls(&mut self.stream))?.is_some() {}
        Ok(())
    }
}

fn unless_blocked(result: std::io::Result<usize>) -> std::io::Result<Option<usize>> {
    result.map(Some).or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(None) } else { Err(error) })
}

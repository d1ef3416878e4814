//! The forwarder and the centre as processes. Both end when their standard input closes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use async_nats::{Client, ConnectOptions};
use futures_util::stream::select_all;
use futures_util::{FutureExt, StreamExt};
use poletop_edge::Config;
use poletop_plan::NodeId;
use poletop_trust::{Credentials, Role};
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Direct;
use super::centre::Centre;
use super::forwarder::Forwarder;
use super::wire::{self, Batch, Orders};
use crate::curtail::{Model, Part};
use crate::devices::Devices;
use crate::field::Readings;

/// Lies beside the `node.toml` that names the forwarder's key and address.
pub const FORWARDER_FILE: &str = "forwarder.json";
const LONGEST_DATAGRAM: usize = 2_048;
const RECEIVE_BUFFER: usize = 4 << 20;
const RECONNECT: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub struct ForwarderConfig {
    pub site: usize,
    pub area: String,
    pub parts: Vec<Part>,
    pub broker: SocketAddr,
    pub batch_every: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct CentreConfig {
    pub model: Model,
    pub credentials: PathBuf,
    pub broker: SocketAddr,
    pub batch_every: Duration,
    /// The sites of each worker: whole areas, so that workers have nothing to exchange.
    pub workers: Vec<Vec<usize>>,
    /// If gateways send straight to the centre: where each worker listens.
    pub straight: Option<Vec<SocketAddr>>,
}

pub fn serve_forwarder(node_config: &Path) -> Result<()> {
    exit_with_parent();
    let config = serde_json::from_slice(&std::fs::read(node_config.with_file_name(FORWARDER_FILE))?)?;
    block_on(forward(Config::load(node_config)?, config))
}

pub fn serve_centre(config: &Path) -> Result<()> {
    exit_with_parent();
    let config: Arc<CentreConfig> = Arc::new(serde_json::from_slice(&std::fs::read(config)?)?);
    let (ended, first_end) = std::sync::mpsc::channel();
    for worker in 0..config.workers.len() {
        let (config, ended) = (config.clone(), ended.clone());
        std::thread::spawn(move || {
            ended.send(match &config.straight {
                Some(addresses) => block_on(decide_directly(&config, &config.workers[worker], addresses[worker])),
                None => block_on(decide(&config, &config.workers[worker])),
            })
        });
    }
    first_end.recv()?
}

async fn forward(node: Config, config: ForwarderConfig) -> Result<()> {
    let nats = connect(&Credentials::load(&node.credentials)?, config.broker).await?;
    let mut orders = nats.subscribe(wire::down(config.site)).await?;
    let (socket, mut buffer) = (UdpSocket::bind(node.listen).await?, [0; LONGEST_DATAGRAM]);
    let (mut forwarder, mut next_batch) = (Forwarder::new(Devices::new(config.parts.clone())), config.next_batch()?);
    loop {
        for (gateway, bytes) in forwarder.devices.flush() {
            socket.send_to(&bytes, gateway).await?;
        }
        let mut batches = Vec::new();
        tokio::select! {
            received = socket.recv_from(&mut buffer) => {
                let (length, gateway) = received?;
                batches.extend(forwarder.handle_datagram(gateway, &buffer[..length]));
            }
            message = orders.next() => {
                let orders: Vec<Orders> = postcard::from_bytes(&message.context("NATS has gone")?.payload)?;
                orders.into_iter().for_each(|orders| forwarder.handle_orders(orders));
            }
            () = sleep_until(next_batch) => (batches, next_batch) = (forwarder.batches(), config.next_batch()?),
        }
        if !batches.is_empty() {
            publish(&nats, wire::up(config.site), &batches).await?;
        }
    }
}

impl ForwarderConfig {
    /// An area's forwarders send together, by their wall clocks, so that the centre need not wait for any of them.
    fn next_batch(&self) -> Result<Instant> {
        let since = UNIX_EPOCH.elapsed()?.as_micros() + u128::from(NodeId::of(&self.area).0);
        Ok(Instant::now() + self.batch_every - Duration::from_micros((since % self.batch_every.as_micros()) as u64))
    }
}

async fn decide(config: &CentreConfig, sites: &[usize]) -> Result<()> {
    let nats = connect(&Credentials::load(&config.credentials)?, config.broker).await?;
    let mut subscriptions = Vec::new();
    for &site in sites {
        subscriptions.push(nats.subscribe(wire::up(site)).await?.map(move |message| (site, message)));
    }
    let (mut messages, start) = (select_all(subscriptions), Instant::now());
    let mut centre = Centre::new(config.model.clone(), config.batch_every);
    loop {
        let wait = centre.next_due().map_or(config.batch_every, |due| due.saturating_sub(start.elapsed()));
        let mut next = tokio::select! { message = messages.next() => message, () = sleep(wait) => None };
        while let Some((site, message)) = next {
            let batches: Vec<Batch> = postcard::from_bytes(&message.payload)?;
            batches.into_iter().for_each(|batch| centre.handle(start.elapsed(), site, batch));
            next = messages.next().now_or_never().flatten();
        }
        for (site, orders) in centre.advance(start.elapsed()) {
            publish(&nats, wire::down(site), &orders).await?;
        }
        // The connection runs on this thread too, and must send before the next evaluation.
        tokio::task::yield_now().await;
    }
}

async fn decide_directly(config: &CentreConfig, sites: &[usize], address: SocketAddr) -> Result<()> {
    let (socket, mut buffer) = (UdpSocket::bind(address).await?, [0; LONGEST_DATAGRAM]);
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER)?;
    let (mut centre, start) = (Direct::new(&config.model, sites, config.batch_every), Instant::now());
    loop {
        let wait = centre.next_due().map_or(config.batch_every, |due| due.saturating_sub(start.elapsed()));
        let mut next = timeout(wait, socket.recv_from(&mut buffer)).await.ok().transpose()?;
        while let Some((length, gateway)) = next {
            let Readings { site, .. } = postcard::from_bytes(&buffer[..length])?;
            centre.handle_datagram(start.elapsed(), site, gateway, &buffer[..length]);
            next = socket.try_recv_from(&mut buffer).ok();
        }
        for (_, gateway, bytes) in centre.advance(start.elapsed()) {
            socket.send_to(&bytes, gateway).await?;
        }
    }
}

async fn connect(credentials: &Credentials, broker: SocketAddr) -> Result<Client> {
    let options = ConnectOptions::new()
        .tls_client_config(credentials.client_config(|who| who.role == Role::Gateway))
        .require_tls(true)
        .ignore_discovered_servers()
        .retry_on_initial_connect()
        .reconnect_delay_callback(|attempt| if attempt > 1 { RECONNECT } else { Duration::ZERO });
    Ok(options.connect(broker.to_string()).await?)
}

/// What cannot be sent now is dropped: the next round replaces it.
async fn publish(nats: &Client, subject: String, message: &impl Serialize) -> Result<()> {
    if nats.connection_state() == async_nats::connection::State::Connected {
        nats.publish(subject, postcard::to_stdvec(message)?.into()).await?;
    }
    Ok(())
}

fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn exit_with_parent() {
    std::thread::spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(0)
    });
}

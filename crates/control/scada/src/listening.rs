//! Accepting masters. Each connection has a thread, so a slow or broken one holds up no other.
//!
//! A caller is a stranger until it has spoken the protocol, and over TLS has shown its certificate. Strangers take no master's
//! place, and when there are too many, one of them makes way for the newcomer.

use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use itertools::Itertools;

use crate::Station;
use crate::incoming::LOOK_EVERY;
use crate::points::Port;

/// For each protocol. A control room has a few masters, and their standbys.
const MOST_MASTERS: usize = 32;
const MOST_STRANGERS: usize = 64;
/// After a stranger has had to make way. So those that call again at once use little of the processor, and a master that shares
/// their address has a third of a second for its handshake.
const PAUSE: Duration = Duration::from_millis(5);
/// A master that reads nothing for this long is cut off.
const WRITE_WITHIN: Duration = Duration::from_secs(15);

pub struct Call {
    pub stream: TcpStream,
    /// The connection did not exist before this.
    pub opened: Instant,
    is_a_masters: AtomicBool,
}

impl Call {
    pub fn new(stream: TcpStream, opened: Instant) -> Call {
        Call { stream, opened, is_a_masters: AtomicBool::new(false) }
    }

    pub fn note_a_master(&self) {
        self.is_a_masters.store(true, Relaxed);
    }
}

/// The open connections of one port, oldest first.
#[derive(Default)]
struct Calls(Vec<(IpAddr, Weak<Call>)>);

impl Calls {
    /// How many masters there are, and the place of the stranger that must make way, if one must. That is the oldest from the
    /// address that has the most.
    fn review(&mut self) -> (usize, Option<usize>) {
        self.0.retain(|(_, call)| call.strong_count() > 0);
        let is_a_stranger = |&at: &usize| self.0[at].1.upgrade().is_none_or(|call| !call.is_a_masters.load(Relaxed));
        let strangers = (0..self.0.len()).filter(is_a_stranger).collect_vec();
        let counts = strangers.iter().counts_by(|&at| self.0[at].0);
        let least_wanted = strangers.iter().rev().max_by_key(|&&at| counts[&self.0[at].0]).copied();
        (self.0.len() - strangers.len(), least_wanted.filter(|_| strangers.len() >= MOST_STRANGERS))
    }

    fn hang_up_on(&mut self, place: usize) {
        if let Some(call) = self.0.remove(place).1.upgrade() {
            // It fails if the caller has gone already.
            call.stream.shutdown(Shutdown::Both).ok();
        }
    }
}

/// `serve` serves one connection to its end.
pub fn listen(
    protocol: &'static str,
    port: &Port,
    station: &Arc<Station>,
    serve: impl Fn(&Station, &Call) -> io::Result<()> + Send + Sync + 'static,
) -> anyhow::Result<(&'static str, SocketAddr)> {
    let serve = Arc::new(serve);
    let (mut emptied, listener) = (Instant::now(), TcpListener::bind(port.listen));
    let listener = listener.with_context(|| format!("cannot listen for {protocol} on {}", port.listen))?;
    let (address, port, station) = (listener.local_addr()?, port.clone(), station.clone());
    listener.set_nonblocking(true)?;
    thread::spawn(move || {
        let (mut calls, mut was_crowded) = (Calls::default(), false);
        loop {
            let began = Instant::now();
            let (stream, master) = match listener.accept() {
                Ok(accepted) => accepted,
                // With any other error, as when the process has no file descriptor left, a connection may be waiting.
                Err(error) => {
                    emptied = if error.kind() == io::ErrorKind::WouldBlock { began } else { emptied };
                    thread::sleep(LOOK_EVERY / 5);
                    continue;
                }
            };
            let (masters, stranger) = calls.review();
            if !port.admits(master.ip()) {
                tracing::warn!("{protocol}: {master} is not among the masters");
                continue;
            }
            if masters >= MOST_MASTERS {
                tracing::warn!("{protocol}: {master} is turned away, since {MOST_MASTERS} masters are connected");
                continue;
            }
            let (station, serve, call) = (station.clone(), serve.clone(), Arc::new(Call::new(stream, emptied)));
            calls.0.push((master.ip(), Arc::downgrade(&call)));
            let work = move || {
                let prepared = (call.stream.set_nonblocking(false))
                    .and(call.stream.set_nodelay(true))
                    .and(call.stream.set_write_timeout(Some(WRITE_WITHIN)));
                if let Err(error) = prepared.and_then(|()| station.image.while_serving(|| serve(&station, &call))) {
                    tracing::warn!("{protocol}: closed the connection of {master}: {error}");
                }
            };
            thread::Builder::new().spawn(work).ok();
            if let Some(place) = stranger {
                if !was_crowded {
                    tracing::warn!("{protocol}: hanging up on {}, which has too many idle calls", calls.0[place].0);
                }
                calls.hang_up_on(place);
                thread::sleep(PAUSE);
            }
            was_crowded = stranger.is_some();
        }
    });
    Ok((protocol, address))
}

/// The error that ends a connection whose master has broken the protocol.
pub fn violation(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

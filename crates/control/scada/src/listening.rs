//! Accepting masters. Each connection has a thread, so a slow or broken one holds up no other.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Context;

use crate::Station;
use crate::incoming::LOOK_EVERY;
use crate::points::Port;

/// For each protocol. A control room has a few masters, and their standbys.
const MOST_CONNECTIONS: usize = 32;
/// A master that reads nothing for this long is cut off.
const WRITE_WITHIN: Duration = Duration::from_secs(15);

/// `serve` serves one connection to its end. The connection did not exist before the time that it is given.
pub fn listen(
    protocol: &'static str,
    port: &Port,
    station: &Arc<Station>,
    serve: impl Fn(&Station, TcpStream, Instant) -> io::Result<()> + Send + Sync + 'static,
) -> anyhow::Result<(&'static str, SocketAddr)> {
    let serve = Arc::new(serve);
    let (mut emptied, listener) = (Instant::now(), TcpListener::bind(port.listen));
    let listener = listener.with_context(|| format!("cannot listen for {protocol} on {}", port.listen))?;
    let (address, port, station) = (listener.local_addr()?, port.clone(), station.clone());
    listener.set_nonblocking(true)?;
    thread::spawn(move || {
        let mut open: Vec<JoinHandle<()>> = Vec::new();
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
            open.retain(|thread| !thread.is_finished());
            if !port.admits(master.ip()) {
                tracing::warn!("{protocol}: {master} is not among the masters");
            } else if open.len() >= MOST_CONNECTIONS {
                tracing::warn!("{protocol}: {master} is turned away, since {MOST_CONNECTIONS} connections are open");
            } else {
                let (station, serve) = (station.clone(), serve.clone());
                let work = move || {
                    let prepared = stream
                        .set_nonblocking(false)
                        .and(stream.set_nodelay(true))
                        .and(stream.set_write_timeout(Some(WRITE_WITHIN)));
                    if let Err(error) =
                        prepared.and_then(|()| station.image.while_serving(|| serve(&station, stream, emptied)))
                    {
                        tracing::warn!("{protocol}: closed the connection of {master}: {error}");
                    }
                };
                open.extend(thread::Builder::new().spawn(work));
            }
        }
    });
    Ok((protocol, address))
}

/// The error that ends a connection whose master has broken the protocol.
pub fn violation(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

//! The connection to one gateway's socket. One that is slow or dead holds up no other, and is owed only the newest readings.

use std::cell::{Cell, RefCell};
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use poletop_drivers::SocketAddress;
use poletop_edge::gateway::Config;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Notify;

use crate::meters::Meters;

/// A gateway that has started waits 1.5 s for its first readings.
const RETRY: Duration = Duration::from_millis(500);

pub struct Feed {
    gateway: String,
    address: SocketAddress,
    has_news: Notify,
    /// `None` until it has been tried.
    is_up: Cell<Option<bool>>,
}

impl Feed {
    pub fn new(gateway: &str, config_file: &Path) -> Result<Feed> {
        let file = config_file.display();
        let socket = Config::read(config_file)?.socket.with_context(|| {
            format!("the gateway {gateway} has no socket. Add `socket = \"data/equipment.sock\"` at the top of {file}")
        })?;
        let address = SocketAddress::parse(&socket, config_file.parent().unwrap_or(Path::new("")));
        let address = address.with_context(|| format!("in {file}"))?;
        Ok(Feed { gateway: gateway.into(), address, has_news: Notify::new(), is_up: Cell::new(None) })
    }

    pub fn wake(&self) {
        self.has_news.notify_one();
    }

    pub fn is_up(&self) -> bool {
        self.is_up.get() == Some(true)
    }

    pub async fn run(self: Rc<Self>, index: usize, meters: Rc<RefCell<Meters>>) {
        loop {
            let Err(error) = self.connect(index, &meters).await;
            if self.is_up.replace(Some(false)) != Some(false) {
                tracing::warn!("cannot reach the gateway {}: {error}", self.gateway);
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    async fn connect(&self, index: usize, meters: &RefCell<Meters>) -> io::Result<std::convert::Infallible> {
        match &self.address {
            SocketAddress::Unix(path) => self.serve(UnixStream::connect(path).await?, index, meters).await,
            SocketAddress::Tcp(address) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                self.serve(stream, index, meters).await
            }
        }
    }

    async fn serve(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        index: usize,
        meters: &RefCell<Meters>,
    ) -> io::Result<std::convert::Infallible> {
        if self.is_up.replace(Some(true)).is_some() {
            tracing::info!("reached the gateway {}", self.gateway);
        }
        meters.borrow_mut().tell_again(index);
        let (mut lines, mut has_complained) = (BufReader::with_capacity(256, stream).lines(), false);
        loop {
            let next = meters.borrow_mut().next_line(index);
            if let Some(line) = next {
                lines.get_mut().write_all(&line).await?;
                continue;
            }
            let line = tokio::select! {
                () = self.has_news.notified() => continue,
                line = lines.next_line() => line?.ok_or(io::Error::other("it has closed its socket"))?,
            };
            let line: Value = serde_json::from_str(&line)?;
            if line["type"] == "error" && !std::mem::replace(&mut has_complained, true) {
                tracing::error!("the gateway {} refuses readings: {}", self.gateway, line["message"]);
            }
        }
    }
}

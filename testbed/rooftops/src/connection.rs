//! One connection of the fleet's, with a whole handshake of its own.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use poletop_rooftops::{Answer, request, settings};
use poletop_sep2::tls::{Identity, provider};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::{Fleet, seconds};

/// Longer than the server lets a connection be idle.
const LINGER: Duration = Duration::from_secs(10);

pub struct Connection {
    fleet: Arc<Fleet>,
    pub server: SocketAddr,
    stream: TlsStream<TcpStream>,
    /// When the connection was due, until its first answer. So a fleet that falls behind cannot hide a slow server.
    due: Option<Instant>,
}

impl Connection {
    pub async fn open(
        fleet: Arc<Fleet>,
        server: SocketAddr,
        (number, identity): (u32, &Identity),
        due: Instant,
    ) -> Result<Connection> {
        let socket = TcpSocket::new_v4()?;
        // One address would run out of ports.
        if server.ip().is_loopback() {
            socket.bind((Ipv4Addr::from_bits(0x7f80_0001 + number), 0).into())?;
        }
        let shake = async {
            let stream = socket.connect(server).await?;
            stream.set_nodelay(true)?;
            TlsConnector::from(settings(Some(identity), provider())).connect(server.ip().into(), stream).await
        };
        let stream = timeout(seconds(fleet.options.patience_s), shake).await.context("no handshake")??;
        Ok(Connection { fleet, server, stream, due: Some(due) })
    }

    pub async fn ask(&mut self, method: &str, path: &str, body: &str) -> Result<Answer> {
        let (began, patience) = (Instant::now(), seconds(self.fleet.options.patience_s));
        let exchange = async {
            self.stream.write_all(request(method, path, body).as_bytes()).await?;
            self.stream.flush().await?;
            let mut received = Vec::with_capacity(4096);
            loop {
                ensure!(self.stream.read_buf(&mut received).await? > 0, "the server has hung up");
                if let Some(answer) = Answer::take_from(&mut received)? {
                    return Ok(answer);
                }
            }
        };
        let answer = timeout(patience, exchange).await.context("no answer")??;
        let (what, began) = self.due.take().map_or(("later request", began), |due| ("handshake and request", due));
        self.fleet.tally.lock().unwrap().time(what, began.elapsed());
        Ok(answer)
    }

    /// Most clients keep a connection until the server ends it, which costs that more than if they left.
    pub fn linger(mut self) {
        tokio::spawn(async move {
            let _ = timeout(LINGER, self.stream.read_u8()).await;
        });
    }

    pub async fn get(&mut self, path: &str) -> Result<String> {
        Ok(self.ask("GET", path, "").await?.success()?.body)
    }

    pub async fn post(&mut self, path: &str, body: String) -> Result<Answer> {
        Ok(self.ask("POST", path, &body).await?.success()?)
    }
}

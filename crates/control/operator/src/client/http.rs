//! HTTPS exchanges with one keeper, or with the historian.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use poletop_plan::KeyId;
use poletop_trust::{Access, Credentials, Identity, KeeperApi, Role, key_of_peer, server_name};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;

use super::narrow;
use super::request_id::dated;
use crate::api::{AGE_MS, DATED, WITHIN_MS};

/// Two round trips and a lost packet on a harsh link. A paused keeper accepts the connection, and fails here.
const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const MAX_REPLY_BYTES: usize = 1 << 30;

type AnyError = Box<dyn Error + Send + Sync>;

#[derive(Clone)]
pub struct Call {
    pub method: Method,
    pub path: String,
    pub body: Bytes,
    /// After which the keeper must not begin to save it.
    pub deadline: Option<Instant>,
    /// Before its first attempt.
    pub began: Instant,
}

pub struct Connection {
    /// Who answered, and by which key.
    pub peer: (Identity, KeyId),
    keeper: KeeperApi,
    /// Before its first packet.
    opened: Instant,
    sender: SendRequest<Full<Bytes>>,
}

pub struct Failure {
    pub reason: String,
    /// Whether the keeper may have got the request.
    pub was_sent: bool,
}

impl Call {
    pub fn new(method: Method, path: impl Into<String>, body: Bytes) -> Call {
        Call { method, path: path.into(), body, deadline: None, began: Instant::now() }
    }

    pub fn get(path: impl Into<String>) -> Call {
        Call::new(Method::GET, path, Bytes::new())
    }

    pub fn mib(&self) -> u32 {
        (self.body.len() >> 20) as u32
    }

    pub async fn make(
        self,
        keeper: &KeeperApi,
        me: &Credentials,
        wait: Duration,
    ) -> Result<(StatusCode, Bytes), Failure> {
        let failure = |was_sent| move |reason| Failure { reason, was_sent };
        let mut connection = Connection::open(keeper, me, wait).await.map_err(failure(false))?;
        connection.send(self, wait).await.map_err(failure(true))
    }
}

impl Connection {
    pub async fn open(keeper: &KeeperApi, me: &Credentials, wait: Duration) -> Result<Connection, String> {
        let (name, opened) = (keeper.name.clone(), Instant::now());
        let connecting = connect(&keeper.address, me, move |it| it.role == Role::Substation && it.name == name);
        let (sender, peer) = within(keeper, CONNECT_WITHIN.min(wait), connecting).await?;
        Ok(Connection { keeper: keeper.clone(), opened, sender, peer })
    }

    /// A historian shows the certificate of an operator who may operate.
    pub async fn to_historian(address: &str, me: &Credentials) -> Result<Connection, String> {
        let server = KeeperApi { name: format!("no historian answers at {address}"), address: address.to_owned() };
        let connecting = connect(address, me, |it| it.has_in_full(Access::Operate));
        let (sender, peer) = within(&server, CONNECT_WITHIN, connecting).await?;
        Ok(Connection { keeper: server, opened: Instant::now(), sender, peer })
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub async fn send(&mut self, call: Call, wait: Duration) -> Result<(StatusCode, Bytes), String> {
        let Connection { keeper, opened, sender, .. } = self;
        within(keeper, wait, async {
            let mut request =
                Request::builder().method(&call.method).uri(call.path).header(header::HOST, &keeper.address);
            if let Some(age) = opened.checked_duration_since(call.began) {
                request = request.header(AGE_MS, age.as_millis().to_string());
            }
            if call.method == Method::POST {
                request = request.header(DATED, dated(call.began.elapsed()));
            }
            if let Some(deadline) = call.deadline {
                request = request.header(WITHIN_MS, (deadline - Instant::now()).as_millis().to_string());
            }
            let request = request.header(header::CONTENT_TYPE, "application/json").body(Full::new(call.body))?;
            sender.ready().await?;
            let (head, body) = sender.send_request(request).await?.into_parts();
            Ok((head.status, Limited::new(body, MAX_REPLY_BYTES).collect().await?.to_bytes()))
        })
        .await
    }
}

async fn connect(
    address: &str,
    me: &Credentials,
    accept: impl Fn(&Identity) -> bool + Send + Sync + 'static,
) -> Result<(SendRequest<Full<Bytes>>, (Identity, KeyId)), AnyError> {
    // A historian, a console or a SCADA link runs for longer than a key lasts.
    if let Err(error) = me.renew() {
        tracing::error!("keeps the key that it has: {error}");
    }
    let config = me.client_config(accept);
    let stream = narrow::connect(address).await?;
    stream.set_nodelay(true)?;
    let stream = TlsConnector::from(Arc::new(config)).connect(server_name(), stream).await?;
    let certificates = stream.get_ref().1.peer_certificates();
    let peer = Identity::of_peer(certificates).zip(key_of_peer(certificates)).ok_or("it has shown no certificate")?;
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok((sender, peer))
}

async fn within<T>(
    keeper: &KeeperApi,
    wait: Duration,
    work: impl Future<Output = Result<T, AnyError>>,
) -> Result<T, String> {
    let ended = timeout(wait, work).await.unwrap_or_else(|_| {
        narrow::note_unanswered(&keeper.address);
        Err("no answer in time".into())
    });
    ended.map_err(|why| format!("{}: {why}", keeper.name))
}

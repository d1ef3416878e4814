//! One connection, with a whole handshake of its own.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{ACCEPT, CONTENT_TYPE, HOST, LOCATION};
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, SignatureScheme};
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep, timeout};

use crate::{Fleet, seconds};

const XML: &str = "application/sep+xml";
/// Longer than the server lets a connection be idle.
const LINGER: Duration = Duration::from_secs(10);

pub struct Connection {
    fleet: Arc<Fleet>,
    pub server: SocketAddr,
    sender: SendRequest<Full<Bytes>>,
    /// When the connection was due, until its first answer. So a fleet that falls behind cannot hide a slow server.
    due: Option<Instant>,
}

pub struct Answer {
    pub status: StatusCode,
    pub location: Option<String>,
    pub body: String,
}

/// For any client.
pub fn settings() -> Result<ClientConfig> {
    let config = ClientConfig::builder_with_provider(poletop_sep2::tls::provider());
    let config = config.with_protocol_versions(&[&rustls::version::TLS12])?.dangerous();
    let mut config = config.with_custom_certificate_verifier(Arc::new(AnyServer)).with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(config)
}

impl Connection {
    pub async fn open(
        fleet: Arc<Fleet>,
        server: SocketAddr,
        (number, identity): (u32, Arc<dyn ResolvesClientCert>),
        due: Instant,
    ) -> Result<Connection> {
        let (socket, mut config) = (TcpSocket::new_v4()?, fleet.tls.clone());
        config.client_auth_cert_resolver = identity;
        // One address would run out of ports.
        if server.ip().is_loopback() {
            socket.bind((Ipv4Addr::from_bits(0x7f80_0001 + number), 0).into())?;
        }
        let shake = async {
            let stream = socket.connect(server).await?;
            stream.set_nodelay(true)?;
            tokio_rustls::TlsConnector::from(Arc::new(config)).connect(server.ip().into(), stream).await
        };
        let stream = timeout(seconds(fleet.options.patience_s), shake).await.context("no handshake")??;
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Connection { fleet, server, sender, due: Some(due) })
    }

    pub async fn ask(&mut self, method: Method, path: &str, body: String) -> Result<Answer> {
        let request = Request::builder().method(method).uri(path).header(HOST, self.server.to_string());
        let request = request.header(ACCEPT, XML).header(CONTENT_TYPE, XML).body(Full::from(body))?;
        let (began, patience) = (Instant::now(), seconds(self.fleet.options.patience_s));
        let exchange = async {
            self.sender.ready().await?;
            let (head, body) = self.sender.send_request(request).await?.into_parts();
            let location = head.headers.get(LOCATION).map(|it| it.to_str().map(str::to_owned)).transpose()?;
            let body = String::from_utf8(body.collect().await?.to_bytes().into())?;
            anyhow::Ok(Answer { status: head.status, location, body })
        };
        let answer = timeout(patience, exchange).await.context("no answer")??;
        let (what, began) = self.due.take().map_or(("later request", began), |due| ("handshake and request", due));
        self.fleet.tally.lock().unwrap().time(what, began.elapsed());
        Ok(answer)
    }

    /// Most clients keep a connection until the server ends it, which costs that more than if they left.
    pub fn linger(self) {
        tokio::spawn(async move {
            sleep(LINGER).await;
            drop(self.sender);
        });
    }

    pub async fn get(&mut self, path: &str) -> Result<String> {
        Ok(self.ask(Method::GET, path, String::new()).await?.success()?.body)
    }

    pub async fn post(&mut self, path: &str, body: String) -> Result<Answer> {
        self.ask(Method::POST, path, body).await?.success()
    }
}

impl Answer {
    pub fn success(self) -> Result<Answer> {
        if self.status.is_success() { Ok(self) } else { Err(anyhow!("status {}", self.status.as_u16())) }
    }
}

/// That saves the fleet's own cores, and none of the server's. `cactus-client` and `py20305` check its certificate.
#[derive(Debug)]
struct AnyServer;

type Checked = Result<HandshakeSignatureValid, rustls::Error>;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

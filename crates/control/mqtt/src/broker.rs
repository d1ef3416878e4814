//! The connection to the broker.
//!
//! Only the newest reading matters, so it keeps no session and subscribes at QoS 0. A backlog would only delay that reading.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rumqttc::tokio_rustls::TlsConnector;
use rumqttc::{
    Connect, ConnectReturnCode, Login, Packet, Publish, QoS, Subscribe, SubscribeFilter, SubscribeReasonCode,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use crate::link::{Incoming, KEEPALIVE, Link};

const RETRY: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BrokerConfig {
    address: String,
    /// The authorities that may sign the broker's certificate. The default is the system's.
    trust: Option<PathBuf>,
    certificate: Option<PathBuf>,
    key: Option<PathBuf>,
    user: Option<String>,
    password_file: Option<PathBuf>,
    client_id: Option<String>,
}

pub struct Broker {
    address: String,
    place: (String, u16),
    tls: Option<(TlsConnector, ServerName<'static>)>,
    greeting: Connect,
    filters: BTreeSet<String>,
    link: Option<Link>,
    /// The filters that this connection has yet to be granted, and when they are next asked for.
    ungranted: Vec<String>,
    next_request: Option<Instant>,
    /// What was last logged, while it lasts.
    trouble: Option<String>,
}

pub enum Heard {
    Subscribed,
    /// The other filters are read meanwhile, and this one is asked for again. A broker that is starting may refuse any.
    Refused(String),
    Message(Publish),
    /// With its topic and its length.
    TooLong(String, usize),
    Other,
}

impl Broker {
    pub fn new(config: BrokerConfig, folder: &Path, filters: BTreeSet<String>) -> Result<Broker> {
        let (is_tls, host, port) = parse_address(&config.address).with_context(
            || "the `address` must be like mqtts://broker.example.org:8883, or mqtt://127.0.0.1:1883 for no TLS",
        )?;
        let id = config.client_id.clone().unwrap_or_else(|| format!("poletop{:010x}", fastrand::u64(..1 << 40)));
        let mut greeting = Connect { keep_alive: KEEPALIVE.as_secs() as u16, ..Connect::new(id) };
        let tls = match is_tls {
            true => Some((Arc::new(config.tls(folder)?).into(), host.to_owned().try_into()?)),
            false if config.trust.is_none() && config.certificate.is_none() && config.key.is_none() => None,
            false => bail!("`trust`, `certificate` and `key` are for TLS, so the `address` must begin with mqtts://"),
        };
        ensure!(config.user.is_some() || config.password_file.is_none(), "a `password_file` needs a `user`");
        if let Some(user) = &config.user {
            let read =
                |path: PathBuf| std::fs::read_to_string(&path).context(format!("cannot read {}", path.display()));
            let password = config.password_file.map(|file| read(folder.join(file))).transpose()?.unwrap_or_default();
            greeting.login = Some(Login::new(user, password.trim_end_matches(['\r', '\n'])));
        }
        let (place, (link, ungranted, next_request, trouble)) = ((host.to_owned(), port), Default::default());
        Ok(Broker { address: config.address, place, tls, greeting, filters, link, ungranted, next_request, trouble })
    }

    /// A broker drops a client when another comes with its id, so one that only looks must not have the running driver's.
    pub fn add_to_its_id(&mut self, suffix: &str) {
        self.greeting.client_id.push_str(suffix);
    }

    /// After an error, the next call connects again.
    pub async fn next(&mut self) -> Result<Heard> {
        let heard = self.listen().await.inspect_err(|_| self.link = None);
        heard.with_context(|| format!("cannot use the broker {}", self.address))
    }

    async fn connect(&self) -> Result<Link> {
        let stream = TcpStream::connect(&self.place).await?;
        let mut link = match &self.tls {
            Some((tls, name)) => Link::new(Box::new(tls.connect(name.clone(), stream).await?)),
            None => Link::new(Box::new(stream)),
        };
        link.send(Packet::Connect(self.greeting.clone())).await?;
        let Incoming::Packet(Packet::ConnAck(answer)) = link.next(None).await? else { bail!("it does not answer") };
        match answer.code {
            ConnectReturnCode::Success => Ok(link),
            ConnectReturnCode::BadUserNamePassword
            | ConnectReturnCode::NotAuthorized
            | ConnectReturnCode::BadClientId => bail!(
                "it does not accept this client. Check `user`, `password_file` and `certificate`, and that it allows the id {:?}",
                self.greeting.client_id
            ),
            code => bail!("it refuses the connection: {code:?}"),
        }
    }

    async fn listen(&mut self) -> Result<Heard> {
        let Some(link) = &mut self.link else {
            self.link = Some(timeout(KEEPALIVE, self.connect()).await.ok().context("it does not answer")??);
            (self.ungranted, self.next_request) = (self.filters.iter().cloned().collect(), Some(Instant::now()));
            return Ok(Heard::Other);
        };
        if self.next_request.take_if(|due| *due <= Instant::now()).is_some() {
            let filters = self.ungranted.iter().map(|path| SubscribeFilter::new(path.clone(), QoS::AtMostOnce));
            link.send(Packet::Subscribe(Subscribe { pkid: 1, filters: filters.collect() })).await?;
        }
        Ok(match link.next(self.next_request).await? {
            Incoming::Packet(Packet::Publish(message)) => Heard::Message(message),
            Incoming::TooLong(topic, length) => Heard::TooLong(topic, length),
            Incoming::Packet(Packet::SubAck(answer)) => {
                let mut codes = answer.return_codes.into_iter();
                self.ungranted.retain(|_| !matches!(codes.next(), Some(SubscribeReasonCode::Success(_))));
                let Some(filter) = self.ungranted.first() else { return Ok(Heard::Subscribed) };
                self.next_request = Some(Instant::now() + 2 * RETRY);
                Heard::Refused(format!("the broker {} does not let this client read {filter}", self.address))
            }
            _ => Heard::Other,
        })
    }

    /// Connects for as long as it takes, and logs each new trouble. The error is a message that is too long: its topic and length.
    pub async fn next_message(&mut self) -> Result<Publish, (String, usize)> {
        loop {
            match self.next().await {
                Ok(Heard::Message(message)) => return Ok(message),
                Ok(Heard::TooLong(topic, length)) => return Err((topic, length)),
                Ok(Heard::Subscribed) => {
                    self.trouble = None;
                    tracing::info!("subscribed at {}", self.address);
                }
                Ok(Heard::Refused(why)) => self.log(why),
                Ok(Heard::Other) => {}
                Err(error) => {
                    self.log(format!("{error:#}"));
                    tokio::time::sleep(RETRY).await;
                }
            }
        }
    }

    fn log(&mut self, trouble: String) {
        if self.trouble.replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::error!("{trouble}");
        }
    }
}

impl BrokerConfig {
    fn tls(&self, folder: &Path) -> Result<ClientConfig> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match &self.trust {
            Some(file) => certificates(&folder.join(file))?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        ensure!(!roots.is_empty(), "no authority is trusted. Give the certificate of the broker's as `trust`");
        #[allow(deprecated, reason = "ring has no post-quantum exchange, but it is the provider that poletop links")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = config.with_root_certificates(roots);
        match [&self.certificate, &self.key].map(|file| file.as_ref().map(|file| folder.join(file))) {
            [None, None] => Ok(config.with_no_client_auth()),
            [Some(own), Some(key)] => {
                let key =
                    PrivateKeyDer::from_pem_file(&key).context(format!("cannot read a key in {}", key.display()))?;
                let config = config.with_client_auth_cert(certificates(&own)?, key);
                config.with_context(|| format!("cannot use {} with its key", own.display()))
            }
            _ => bail!("give both `certificate` and `key`, or neither"),
        }
    }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!all.is_empty(), "{} has no certificate in PEM", path.display());
    Ok(all)
}

/// Whether it has TLS, its host and its port.
fn parse_address(address: &str) -> Option<(bool, &str, u16)> {
    let (is_tls, usual_port, place) = match address.split_once("://")? {
        ("mqtts", place) => (true, 8883, place),
        ("mqtt", place) => (false, 1883, place),
        _ => return None,
    };
    let (host, port) = match place.rsplit_once(':').filter(|_| !place.ends_with(']')) {
        Some((host, port)) => (host, port.parse().ok()?),
        None => (place, usual_port),
    };
    let host = host.trim_start_matches('[').trim_end_matches(']');
    (!host.is_empty() && !host.contains(['/', '@', ' '])).then_some((is_tls, host, port))
}

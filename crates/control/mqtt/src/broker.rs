//! The connection to the broker.
//!
//! Only the newest reading matters, so it keeps no session and subscribes at QoS 0. A backlog would only delay that reading.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rumqttc::{
    AsyncClient, ConnectReturnCode, ConnectionError, Event, EventLoop, MqttOptions, Packet, Publish, QoS,
    SubscribeFilter, SubscribeReasonCode, TlsConfiguration, Transport,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use serde::Deserialize;

const RETRY: Duration = Duration::from_millis(500);
/// A broker that falls silent is given up within two of these.
const KEEPALIVE: Duration = Duration::from_secs(5);
/// All that MQTT allows. A longer packet ends the connection, and one that is retained would end each new one too.
const LONGEST_PACKET: usize = 256 << 20;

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
    filters: BTreeSet<String>,
    client: AsyncClient,
    events: EventLoop,
    /// What was last logged, while it lasts.
    trouble: Option<String>,
}

pub enum Heard {
    Subscribed,
    Message(Publish),
    Other,
}

impl Broker {
    pub fn new(config: BrokerConfig, folder: &Path, filters: BTreeSet<String>) -> Result<Broker> {
        let (is_tls, host, port) = parse_address(&config.address).with_context(
            || "the `address` must be like mqtts://broker.example.org:8883, or mqtt://127.0.0.1:1883 for no TLS",
        )?;
        // A broker drops a client when another comes with its id.
        let id = config.client_id.clone().unwrap_or_else(|| format!("poletop{:016x}", fastrand::u64(..)));
        let mut options = MqttOptions::new(id, host, port);
        options.set_keep_alive(KEEPALIVE).set_max_packet_size(LONGEST_PACKET, LONGEST_PACKET);
        if is_tls {
            options.set_transport(Transport::Tls(TlsConfiguration::Rustls(Arc::new(config.tls(folder)?))));
        } else if config.trust.is_some() || config.certificate.is_some() || config.key.is_some() {
            bail!("`trust`, `certificate` and `key` are for TLS, so the `address` must begin with mqtts://");
        }
        ensure!(config.user.is_some() || config.password_file.is_none(), "a `password_file` needs a `user`");
        if let Some(user) = &config.user {
            let read =
                |path: PathBuf| std::fs::read_to_string(&path).context(format!("cannot read {}", path.display()));
            let password = config.password_file.map(|file| read(folder.join(file))).transpose()?.unwrap_or_default();
            options.set_credentials(user, password.trim_end_matches(['\r', '\n']));
        }
        let (client, events) = AsyncClient::new(options, 1);
        Ok(Broker { address: config.address, filters, client, events, trouble: None })
    }

    /// After an error, the next call connects again.
    pub async fn next(&mut self) -> Result<Heard> {
        let event = self.events.poll().await.map_err(explain);
        Ok(match event.with_context(|| format!("cannot use the broker {}", self.address))? {
            Event::Incoming(Packet::Publish(message)) => Heard::Message(message),
            Event::Incoming(Packet::ConnAck(_)) => {
                let filter = |path: &String| SubscribeFilter::new(path.clone(), QoS::AtMostOnce);
                self.client.try_subscribe_many(self.filters.iter().map(filter))?;
                Heard::Other
            }
            Event::Incoming(Packet::SubAck(answer)) => {
                let mut codes = self.filters.iter().zip(answer.return_codes);
                match codes.find(|(_, code)| *code == SubscribeReasonCode::Failure) {
                    Some((filter, _)) => bail!("the broker {} does not let this client read {filter}", self.address),
                    None => Heard::Subscribed,
                }
            }
            _ => Heard::Other,
        })
    }

    /// Connects for as long as it takes, and logs each new trouble.
    pub async fn next_message(&mut self) -> Publish {
        loop {
            match self.next().await {
                Ok(Heard::Message(message)) => return message,
                Ok(Heard::Subscribed) => {
                    self.trouble = None;
                    tracing::info!("subscribed at {}", self.address);
                }
                Ok(Heard::Other) => {}
                Err(error) => {
                    let trouble = format!("{error:#}");
                    if self.trouble.replace(trouble.clone()).as_ref() != Some(&trouble) {
                        tracing::error!("{trouble}");
                    }
                    tokio::time::sleep(RETRY).await;
                }
            }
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

fn explain(error: ConnectionError) -> anyhow::Error {
    match error {
        ConnectionError::ConnectionRefused(
            ConnectReturnCode::BadUserNamePassword | ConnectReturnCode::NotAuthorized,
        ) => {
            anyhow!("it does not accept this client. Check `user`, `password_file` and `certificate`")
        }
        // Its text already has that of its causes.
        error => anyhow!("{error}"),
    }
}

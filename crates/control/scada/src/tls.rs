//! TLS 1.2 or 1.3 around another protocol. The master must show a certificate.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig, ServerConnection, SignatureScheme,
};
use serde::Deserialize;

use crate::commands::Verdict;
use crate::conversation::{Order, Protocol};

/// In PEM.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Files {
    certificate: PathBuf,
    key: PathBuf,
    /// The masters' own certificates, or those of the authorities that sign them.
    trust: PathBuf,
}

impl Files {
    pub fn load(&self, folder: &Path) -> anyhow::Result<Arc<ServerConfig>> {
        let [own, key, trust] = [&self.certificate, &self.key, &self.trust].map(|path| folder.join(path));
        let key =
            PrivateKeyDer::from_pem_file(&key).with_context(|| format!("cannot read a key in {}", key.display()))?;
        #[allow(deprecated, reason = "ring has no post-quantum exchange, but it is the provider that poletop links")]
        let (provider, mut roots) = (Arc::new(rustls::crypto::ring::default_provider()), RootCertStore::empty());
        let listed = certificates(&trust)?;
        listed.iter().try_for_each(|it| roots.add(it.clone())).with_context(|| format!("in {}", trust.display()))?;
        let signed = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let config = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = config.with_client_cert_verifier(Arc::new(ListedOrSigned { listed, signed }));
        let config = config.with_single_cert(certificates(&own)?, key);
        Ok(Arc::new(config.with_context(|| format!("cannot use {} with its key", own.display()))?))
    }
}

fn certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!all.is_empty(), "{} has no certificate in PEM", path.display());
    Ok(all)
}

/// Many masters sign their own certificates. Those are marked as an authority's, which webpki does not accept from a client.
#[derive(Debug)]
struct ListedOrSigned {
    listed: Vec<CertificateDer<'static>>,
    signed: Arc<dyn ClientCertVerifier>,
}

type Checked = Result<HandshakeSignatureValid, rustls::Error>;

impl ClientCertVerifier for ListedOrSigned {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        if self.listed.iter().any(|listed| listed == own) {
            return Ok(ClientCertVerified::assertion());
        }
        self.signed.verify_client_cert(own, chain, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_tls12_signature(&self, message: &[u8], own: &CertificateDer<'_>, it: &DigitallySignedStruct) -> Checked {
        self.signed.verify_tls12_signature(message, own, it)
    }

    fn verify_tls13_signature(&self, message: &[u8], own: &CertificateDer<'_>, it: &DigitallySignedStruct) -> Checked {
        self.signed.verify_tls13_signature(message, own, it)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signed.supported_verify_schemes()
    }
}

pub struct Tls<P> {
    connection: ServerConnection,
    inner: P,
    /// It ends the connection once the master has been sent the alert.
    failure: Option<rustls::Error>,
}

impl<P> Tls<P> {
    pub fn new(config: Arc<ServerConfig>, inner: P) -> io::Result<Tls<P>> {
        let mut connection = ServerConnection::new(config).map_err(io::Error::other)?;
        connection.set_buffer_limit(None);
        Ok(Tls { connection, inner, failure: None })
    }
}

impl<P: Protocol> Protocol for Tls<P> {
    type Ticket = P::Ticket;

    fn receive(&mut self, now: Instant, mut bytes: &[u8]) -> io::Result<Vec<Order<P::Ticket>>> {
        let mut plain = Vec::new();
        while self.failure.is_none() && !bytes.is_empty() && self.connection.read_tls(&mut bytes)? > 0 {
            match self.connection.process_new_packets() {
                Ok(state) => {
                    self.connection.reader().take(state.plaintext_bytes_to_read() as u64).read_to_end(&mut plain)?;
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        self.inner.receive(now, &plain)
    }

    fn conclude(&mut self, order: &Order<P::Ticket>, verdict: Verdict) {
        self.inner.conclude(order, verdict);
    }

    fn send(&mut self, now: Instant) -> io::Result<Vec<u8>> {
        match &self.failure {
            Some(failure) if !self.connection.wants_write() => return Err(io::Error::other(failure.clone())),
            Some(_) => {}
            None => self.connection.writer().write_all(&self.inner.send(now)?)?,
        }
        let mut bytes = Vec::new();
        while self.connection.wants_write() {
            self.connection.write_tls(&mut bytes)?;
        }
        Ok(bytes)
    }
}

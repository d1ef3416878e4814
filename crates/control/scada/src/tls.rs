//! TLS 1.2 or 1.3 around another protocol. The master must show a certificate.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig, ServerConnection,
    SignatureScheme,
};
use serde::Deserialize;
use x509_parser::prelude::{FromDer, X509Certificate, X509Version};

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
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let masters =
            ListedOrSigned::new(certificates(&trust)?, &provider).with_context(|| format!("in {}", trust.display()))?;
        let config = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let config = config.with_client_cert_verifier(Arc::new(masters));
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
    /// `None` if no listed certificate is an authority's.
    signed: Option<Arc<dyn ClientCertVerifier>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ListedOrSigned {
    fn new(listed: Vec<CertificateDer<'static>>, provider: &Arc<CryptoProvider>) -> anyhow::Result<ListedOrSigned> {
        let mut roots = RootCertStore::empty();
        for certificate in &listed {
            let (_, parsed) = X509Certificate::from_der(certificate)?;
            // Version 1 cannot say what it is, and is accepted from no master.
            if parsed.is_ca() || parsed.version() == X509Version::V1 {
                roots.add(certificate.clone())?;
            }
        }
        let signed = (!roots.is_empty())
            .then(|| WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build())
            .transpose()?;
        Ok(ListedOrSigned { listed, signed, algorithms: provider.signature_verification_algorithms })
    }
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
        self.signed.as_ref().ok_or(CertificateError::UnknownIssuer)?.verify_client_cert(own, chain, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_tls12_signature(&self, message: &[u8], own: &CertificateDer<'_>, it: &DigitallySignedStruct) -> Checked {
        rustls::crypto::verify_tls12_signature(message, own, it, &self.algorithms)
    }

    fn verify_tls13_signature(&self, message: &[u8], own: &CertificateDer<'_>, it: &DigitallySignedStruct) -> Checked {
        rustls::crypto::verify_tls13_signature(message, own, it, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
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

    fn trusts_its_caller(&self) -> bool {
        self.failure.is_none() && !self.connection.is_handshaking()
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

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

    use super::*;

    #[test]
    fn a_listed_certificate_vouches_for_others_only_if_it_is_an_authoritys() {
        #[allow(deprecated, reason = "it is the provider that poletop links")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let kinds = [IsCa::Ca(BasicConstraints::Unconstrained), IsCa::ExplicitNoCa, IsCa::NoCa];
        let admitted = kinds.map(|is_ca| {
            let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::default());
            params.distinguished_name.push(DnType::CommonName, "listed");
            params.is_ca = is_ca;
            let listed = params.self_signed(&key).unwrap();
            let other =
                CertificateParams::default().signed_by(&KeyPair::generate().unwrap(), &Issuer::new(params, key));
            let masters = ListedOrSigned::new(vec![listed.der().clone()], &provider).unwrap();
            [listed, other.unwrap()].map(|it| masters.verify_client_cert(it.der(), &[], UnixTime::now()).is_ok())
        });
        assert_eq!(admitted, [[true, true], [true, false], [true, false]]);
    }
}

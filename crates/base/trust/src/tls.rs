//! Mutual TLS 1.3, in which each end is judged by its certificate's identity and not by a host name.

use std::fmt;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    SignatureScheme,
};

use crate::credentials::NOW;
use crate::{Credentials, Identity, Trust};

/// For rustls's `ClientConnection::new`. It is neither sent nor checked, so any other would do.
pub fn server_name() -> ServerName<'static> {
    ServerName::try_from("poletop").expect("a valid name")
}

impl Credentials {
    /// For calling a server whose identity `accept` approves.
    pub fn client_config(&self, accept: impl Fn(&Identity) -> bool + Send + Sync + 'static) -> ClientConfig {
        let mut config = ClientConfig::builder_with_details(provider(), Arc::new(Timeless))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.verifier(accept))
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.key())));
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        config
    }

    /// For serving clients whose identity `accept` approves. [`Identity::of_peer`] then says who called.
    pub fn server_config(&self, accept: impl Fn(&Identity) -> bool + Send + Sync + 'static) -> ServerConfig {
        let mut config = ServerConfig::builder_with_details(provider(), Arc::new(Timeless))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(self.verifier(accept))
            .with_cert_resolver(Arc::new(self.clone()));
        // A resumed session would skip the verifier, and tickets cost bytes.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config
    }

    fn verifier(&self, accept: impl Fn(&Identity) -> bool + Send + Sync + 'static) -> Arc<Verifier> {
        Arc::new(Verifier { trust: self.trust().clone(), accept: Box::new(accept) })
    }
}

/// So that a server shows its new certificate as soon as it has one.
impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.key())
    }
}

#[allow(deprecated, reason = "ring has no post-quantum exchange, whose keys would double a handshake on a radio link")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![kx_group::X25519],
        ..rustls::crypto::ring::default_provider()
    })
}

#[derive(Debug)]
struct Timeless;

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(NOW)
    }
}

static ED25519_ONLY: WebPkiSupportedAlgorithms = WebPkiSupportedAlgorithms {
    all: &[webpki::ring::ED25519],
    mapping: &[(SignatureScheme::ED25519, &[webpki::ring::ED25519])],
};

struct Verifier {
    trust: Trust,
    accept: Box<dyn Fn(&Identity) -> bool + Send + Sync>,
}

impl Verifier {
    fn judge(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let identity = self.trust.identify(certificate).map_err(|_| CertificateError::UnknownIssuer)?;
        if (self.accept)(&identity) { Ok(()) } else { Err(CertificateError::ApplicationVerificationFailure.into()) }
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}

/// rustls asks the same of a client's verifier as of a server's, through two traits.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &ED25519_ONLY)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            ED25519_ONLY.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.judge(certificate).map(|()| ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.judge(certificate).map(|()| ClientCertVerified::assertion())
    }

    handshake_signatures!();
}

//! TLS 1.2 with the standard's one suite and one curve, and a certificate at each end.
//!
//! A client is trusted because its LFDI, a hash of its whole certificate, has been admitted. Who signed it is not asked. The
//! standard's certificates mark their policies as critical, which webpki refuses, so both ends' are read with `x509-parser`.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, ensure};
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, ServerConfig,
    SignatureScheme, SupportedCipherSuite,
};
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::{Lfdi, ccm};

const SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;

/// It offers nothing but what the standard requires.
pub fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring has no post-quantum exchange, and nor has TLS 1.2")]
    let ring = rustls::crypto::ring::default_provider();
    let kx_groups = vec![rustls::crypto::ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites: vec![SupportedCipherSuite::Tls12(&ccm::SUITE)], kx_groups, ..ring })
}

/// A certificate, those that lead from it towards the root, and its key.
#[derive(Clone)]
pub struct Identity(pub Arc<CertifiedKey>);

impl Identity {
    pub fn from_pem(chain: &[u8], key: &[u8]) -> anyhow::Result<Identity> {
        let chain: Vec<_> =
            CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>().context("in the certificates")?;
        let key = PrivateKeyDer::from_pem_slice(key).context("there is no key in PEM")?;
        let key = provider().key_provider.load_private_key(key)?;
        let signer = key.choose_scheme(&[SCHEME]).context("IEEE 2030.5 needs a key on the curve P-256")?;
        let own = chain.first().context("there is no certificate in PEM")?;
        ensure!(verify(own, b"", &signer.sign(b"")?).is_ok(), "the first certificate is not for this key");
        Ok(Identity(Arc::new(CertifiedKey::new(chain, key))))
    }
}

fn verify(certificate: &[u8], message: &[u8], signature: &[u8]) -> Result<(), CertificateError> {
    let (_, certificate) = X509Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?;
    let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &certificate.public_key().subject_public_key.data);
    key.verify(message, signature).map_err(|_| CertificateError::BadSignature)
}

pub(crate) fn config(
    identity: Identity,
    is_admitted: impl Fn(Lfdi) -> bool + Send + Sync + 'static,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS12])
        .expect("the suite is of TLS 1.2")
        .with_client_cert_verifier(Arc::new(Admitted(Box::new(is_admitted))))
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity.0)));
    // A cache of 256 sessions would never be hit, and its lock would be taken by all.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config)
}

struct Admitted(Box<dyn Fn(Lfdi) -> bool + Send + Sync>);

impl fmt::Debug for Admitted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Admitted")
    }
}

type Checked = Result<HandshakeSignatureValid, Error>;

impl ClientCertVerifier for Admitted {
    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let client = Lfdi::of_certificate(own);
        if self.0(client) {
            return Ok(ClientCertVerified::assertion());
        }
        tracing::debug!(%client, "a certificate that has not been admitted");
        Err(CertificateError::ApplicationVerificationFailure.into())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Checked {
        check(message, own, signed)
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer<'_>, _: &DigitallySignedStruct) -> Checked {
        Err(Error::General("only TLS 1.2 is offered".into()))
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SCHEME]
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}

/// The authorities that may vouch for a receiver of notifications.
#[derive(Clone, Debug, Default)]
pub struct Roots(Option<Arc<WebPkiServerVerifier>>);

impl Roots {
    pub fn from_pem(certificates: &[u8]) -> anyhow::Result<Roots> {
        let mut store = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(certificates) {
            store.add(certificate?)?;
        }
        Ok(Roots(Some(WebPkiServerVerifier::builder_with_provider(store.into(), any_suite()).build()?)))
    }
}

/// A receiver may be an ordinary web server.
fn any_suite() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring has no post-quantum exchange")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.push(SupportedCipherSuite::Tls12(&ccm::SUITE));
    Arc::new(provider)
}

/// For the receiver of this client's notifications.
pub(crate) fn towards(client: Lfdi, identity: &Identity, roots: &Roots) -> Arc<ClientConfig> {
    let config = ClientConfig::builder_with_provider(any_suite()).with_safe_default_protocol_versions();
    let verifier = Arc::new(OwnOrVouchedFor(client, roots.clone()));
    let config = config.expect("it has suites of both").dangerous().with_custom_certificate_verifier(verifier);
    Arc::new(config.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity.0.clone()))))
}

/// A receiver shows the client's own certificate, or one for its host name that leads to the roots.
#[derive(Debug)]
struct OwnOrVouchedFor(Lfdi, Roots);

impl OwnOrVouchedFor {
    /// `None` for the client's own.
    fn voucher(&self, certificate: &[u8]) -> Result<Option<&WebPkiServerVerifier>, Error> {
        let roots = || self.1.0.as_deref().ok_or(CertificateError::UnknownIssuer.into());
        (Lfdi::of_certificate(certificate) != self.0).then(roots).transpose()
    }
}

impl ServerCertVerifier for OwnOrVouchedFor {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        others: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let vouched = |roots: &WebPkiServerVerifier| roots.verify_server_cert(own, others, name, ocsp, now);
        self.voucher(own)?.map_or(Ok(ServerCertVerified::assertion()), vouched)
    }

    fn verify_tls12_signature(&self, message: &[u8], own: &CertificateDer, signed: &DigitallySignedStruct) -> Checked {
        self.voucher(own)?
            .map_or_else(|| check(message, own, signed), |it| it.verify_tls12_signature(message, own, signed))
    }

    fn verify_tls13_signature(&self, message: &[u8], own: &CertificateDer, signed: &DigitallySignedStruct) -> Checked {
        self.voucher(own)?
            .map_or_else(|| check(message, own, signed), |it| it.verify_tls13_signature(message, own, signed))
    }

    /// A receiver with a P-256 key then signs by the one scheme that [`check`] knows.
    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        let others = self.1.0.iter().flat_map(|roots| roots.supported_verify_schemes());
        [SCHEME].into_iter().chain(others.filter(|scheme| *scheme != SCHEME)).collect()
    }
}

fn check(message: &[u8], own: &CertificateDer, signed: &DigitallySignedStruct) -> Checked {
    verify(own, message, signed.signature())?;
    Ok(HandshakeSignatureValid::assertion())
}

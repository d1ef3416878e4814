//! What one holder has: its key, its certificate, and the authority's certificate, in one PEM file in that order.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, TrustAnchor, UnixTime};
use rustls::sign::CertifiedKey;
use webpki::{EndEntityCert, KeyUsage};

use crate::{Certificate, Error, Identity, files};

/// Certificates are judged at this fixed moment, in 2001, and never by the clock.
pub(crate) const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000));

/// Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    pem: Arc<str>,
    certificate: Arc<Certificate>,
    secret: Arc<PrivatePkcs8KeyDer<'static>>,
    pub(crate) key: Arc<CertifiedKey>,
}

/// The authority's public half: enough to check others. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Trust {
    anchor: Arc<[TrustAnchor<'static>; 1]>,
}

impl Credentials {
    pub fn load(path: &Path) -> Result<Credentials, Error> {
        files::read(path, Credentials::parse)
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write_secret(path, &self.pem)
    }

    pub fn parse(pem: &str) -> Result<Credentials, Error> {
        let no_key = || Error::Malformed("an Ed25519 private key in PEM");
        let secret = PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| no_key())?;
        let signer = any_eddsa_type(&secret).map_err(|_| no_key())?;

        let certificate = Certificate::parse(pem)?;
        let key = CertifiedKey::new(vec![certificate.der.clone()], signer);
        key.keys_match().map_err(|_| Error::Malformed("the key that belongs to the certificate"))?;
        Ok(Credentials { pem: pem.into(), certificate: certificate.into(), secret: secret.into(), key: key.into() })
    }

    /// With the private key in it.
    pub fn pem(&self) -> &str {
        &self.pem
    }

    pub fn identity(&self) -> &Identity {
        &self.certificate.identity
    }

    pub fn trust(&self) -> &Trust {
        &self.certificate.trust
    }

    pub fn certificate(&self) -> Certificate {
        Certificate::clone(&self.certificate)
    }

    /// A secret that is the same at every start, and says nothing about the key or about other labels' secrets.
    pub fn derive_secret(&self, label: &'static str) -> [u8; 32] {
        blake3::derive_key(label, self.secret.secret_pkcs8_der())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "credentials of {}", self.identity())
    }
}

impl Trust {
    pub(crate) fn in_authority(certificate: &CertificateDer<'_>) -> Result<Trust, Error> {
        let anchor = webpki::anchor_from_trusted_cert(certificate).map_err(Error::Untrusted)?.to_owned();
        Ok(Trust { anchor: Arc::new([anchor]) })
    }

    /// Names the authority, and so the cluster: a hash of its public key, in hex.
    pub fn fingerprint(&self) -> String {
        blake3::hash(&self.anchor[0].subject_public_key_info).to_string()
    }

    /// Whom the authority issued this certificate to.
    pub fn identify(&self, certificate: &CertificateDer<'_>) -> Result<Identity, Error> {
        let parsed = EndEntityCert::try_from(certificate).map_err(Error::Untrusted)?;
        parsed
            .verify_for_usage(&[webpki::ring::ED25519], &*self.anchor, &[], NOW, KeyUsage::client_auth(), None, None)
            .map_err(Error::Untrusted)?;
        Identity::claimed_by(certificate)
    }
}

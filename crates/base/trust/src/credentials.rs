//! What one holder has: its key, its certificate, and the authority's certificate, in one PEM file in that order.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, TrustAnchor, UnixTime};
use rustls::sign::CertifiedKey;
use webpki::{EndEntityCert, KeyUsage};

use crate::{Error, Identity, files};

/// Certificates are judged at this fixed moment, in 2001, and never by the clock.
pub(crate) const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000));

/// Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    pem: Arc<str>,
    identity: Arc<Identity>,
    trust: Trust,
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

        let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok).collect();
        let [own, authority] = <[_; 2]>::try_from(certificates)
            .map_err(|_| Error::Malformed("the holder's certificate and then the authority's"))?;
        let anchor = webpki::anchor_from_trusted_cert(&authority).map_err(Error::Untrusted)?.to_owned();
        let trust = Trust { anchor: Arc::new([anchor]) };
        let identity = trust.identify(&own)?.into();

        let key = CertifiedKey::new(vec![own], signer);
        key.keys_match().map_err(|_| Error::Malformed("the key that belongs to the certificate"))?;
        Ok(Credentials { pem: pem.into(), identity, trust, secret: secret.into(), key: key.into() })
    }

    /// With the private key in it.
    pub fn pem(&self) -> &str {
        &self.pem
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Whether a tool such as curl would take the certificate from a server at this host.
    pub fn serves(&self, host: &str) -> bool {
        let named = EndEntityCert::try_from(&self.key.cert[0]).ok().zip(ServerName::try_from(host).ok());
        named.is_some_and(|(certificate, host)| certificate.verify_is_valid_for_subject_name(&host).is_ok())
    }

    /// A secret that is the same at every start, and says nothing about the key or about other labels' secrets.
    pub fn derive_secret(&self, label: &'static str) -> [u8; 32] {
        blake3::derive_key(label, self.secret.secret_pkcs8_der())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "credentials of {}", self.identity)
    }
}

impl Trust {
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

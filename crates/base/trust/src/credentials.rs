//! What one holder has: its key, its certificate, and the authority's certificate, in one PEM file in that order.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustls::crypto::ring::sign::any_eddsa_type;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, TrustAnchor, UnixTime};
use rustls::sign::CertifiedKey;
use webpki::{EndEntityCert, KeyUsage};

use crate::{Certificate, Error, Identity, files};

/// Certificates are judged at this fixed moment, in 2001, and never by the clock.
pub(crate) const NOW: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000));

/// Cheap to clone. All clones have one key between them, so when one is [renewed](Credentials::renew) they all are.
#[derive(Clone)]
pub struct Credentials {
    identity: Arc<Identity>,
    trust: Trust,
    current: Arc<Mutex<Arc<Contents>>>,
    source: Option<Arc<Source>>,
}

struct Contents {
    pem: String,
    certificate: Certificate,
    secret: PrivatePkcs8KeyDer<'static>,
    key: Arc<CertifiedKey>,
}

type Load = fn(&Path) -> Result<Credentials, Error>;

/// The file that they came from.
struct Source {
    path: PathBuf,
    load: Load,
    /// As it was when it was last read for a renewal.
    stamp: Mutex<Option<files::Stamp>>,
}

/// The authority's public half: enough to check others. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Trust {
    anchor: Arc<[TrustAnchor<'static>; 1]>,
}

impl Credentials {
    pub fn load(path: &Path) -> Result<Credentials, Error> {
        Ok(files::read(path, Credentials::parse)?.kept_in(path, Credentials::load))
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write_secret(path, &self.pem())
    }

    pub fn parse(pem: &str) -> Result<Credentials, Error> {
        let no_key = || Error::Malformed("an Ed25519 private key in PEM");
        let secret = PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| no_key())?;
        let signer = any_eddsa_type(&secret).map_err(|_| no_key())?;

        let certificate = Certificate::parse(pem)?;
        let key = CertifiedKey::new(vec![certificate.der.clone()], signer);
        key.keys_match().map_err(|_| Error::Malformed("the key that belongs to the certificate"))?;
        let (identity, trust) = (certificate.identity.clone().into(), certificate.trust.clone());
        let contents = Arc::new(Contents { pem: pem.into(), certificate, secret, key: key.into() });
        Ok(Credentials { identity, trust, current: Arc::new(Mutex::new(contents)), source: None })
    }

    pub(crate) fn kept_in(self, path: &Path, load: Load) -> Credentials {
        Credentials { source: Some(Arc::new(Source { path: path.to_owned(), load, stamp: Mutex::default() })), ..self }
    }

    pub(crate) fn path(&self) -> Option<&Path> {
        Some(&self.source.as_ref()?.path)
    }

    /// Changes to what their file now has, and says whether that is new. A file that will not do is reported once.
    pub fn renew(&self) -> Result<bool, Error> {
        let Some(Source { path, load, stamp }) = self.source.as_deref() else { return Ok(false) };
        let now = files::stamp(path);
        if std::mem::replace(&mut *lock(stamp), now) == now {
            return Ok(false);
        }
        let (held, new) = (self.contents(), load(path)?.contents());
        let needs_a_restart = new.certificate.identity != *self.identity;
        let objection = new.certificate.objection_to_replacing(&held.certificate);
        if let Some(problem) = objection.or(needs_a_restart.then(|| "a new role or area needs a restart".to_owned())) {
            return Err(Error::File { path: path.clone(), problem });
        }
        let is_new = new.pem != held.pem;
        *lock(&self.current) = new;
        Ok(is_new)
    }

    fn contents(&self) -> Arc<Contents> {
        lock(&self.current).clone()
    }

    pub(crate) fn key(&self) -> Arc<CertifiedKey> {
        self.contents().key.clone()
    }

    /// With the private key in it.
    pub fn pem(&self) -> String {
        self.contents().pem.clone()
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    pub fn certificate(&self) -> Certificate {
        self.contents().certificate.clone()
    }

    /// A secret that is the same at every start, and says nothing about the key or about other labels' secrets.
    pub fn derive_secret(&self, label: &'static str) -> [u8; 32] {
        blake3::derive_key(label, self.contents().secret.secret_pkcs8_der())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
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

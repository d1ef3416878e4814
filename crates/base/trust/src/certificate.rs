//! The public part of a holder's credentials: its certificate and then the authority's, in PEM.

use std::fmt;
use std::path::Path;

use poletop_plan::{KeyGeneration, KeyId, NodeId};
use rcgen::{PKCS_ED25519, PublicKeyData, SignatureAlgorithm};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use webpki::EndEntityCert;
use x509_parser::oid_registry::{OID_SIG_ED25519, OID_X509_GENERATION_QUALIFIER};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo, X509Certificate};

use crate::{Error, Identity, Trust, files};

#[derive(Clone, Debug)]
pub struct Certificate {
    pub identity: Identity,
    pub generation: KeyGeneration,
    pub key: PublicKey,
    pub trust: Trust,
    pub(crate) der: CertificateDer<'static>,
}

/// Of Ed25519. It is shown as a fingerprint that two people can read to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey(pub(crate) [u8; 32]);

impl Certificate {
    /// The file may have a private key too, which is not read.
    pub fn load(path: &Path) -> Result<Certificate, Error> {
        files::read(path, Certificate::parse)
    }

    pub fn parse(pem: &str) -> Result<Certificate, Error> {
        let malformed = || Error::Malformed("the holder's certificate and then the authority's");
        let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok).collect();
        let [der, authority] = <[_; 2]>::try_from(certificates).map_err(|_| malformed())?;
        let trust = Trust::in_authority(&authority)?;
        let identity = trust.identify(&der)?;
        let (_, parsed) = X509Certificate::from_der(&der).map_err(|_| malformed())?;
        let (key, generation) = PublicKey::of(parsed.public_key()).zip(generation_of(&parsed)).ok_or_else(malformed)?;
        Ok(Certificate { identity, generation, key, trust, der })
    }

    /// Whether a tool such as curl would take it from a server at this host.
    pub fn serves(&self, host: &str) -> bool {
        let named = EndEntityCert::try_from(&self.der).ok().zip(ServerName::try_from(host).ok());
        named.is_some_and(|(certificate, host)| certificate.verify_is_valid_for_subject_name(&host).is_ok())
    }

    /// Why the holder of `held` must not change to this one, if so.
    pub fn objection_to_replacing(&self, held: &Certificate) -> Option<String> {
        if self.trust.fingerprint() != held.trust.fingerprint() {
            Some("it is from another grid's authority".to_owned())
        } else if self.identity.name != held.identity.name {
            Some(format!("it is for {}, and this is {}", self.identity, held.identity))
        } else {
            let older = || format!("its key is of generation {}, and {} is in use", self.generation, held.generation);
            (self.generation < held.generation).then(older)
        }
    }
}

/// The key at the other end of a connection, as for [`Identity::of_peer`].
pub fn key_of_peer(certificates: Option<&[CertificateDer<'_>]>) -> Option<KeyId> {
    key_claimed_by(certificates?.first()?)
}

pub(crate) fn key_claimed_by(certificate: &[u8]) -> Option<KeyId> {
    let generation = generation_of(&X509Certificate::from_der(certificate).ok()?.1)?;
    Some(KeyId { holder: NodeId::of(&Identity::claimed_by(certificate).ok()?.name), generation })
}

fn generation_of(certificate: &X509Certificate) -> Option<KeyGeneration> {
    match certificate.subject().iter_by_oid(&OID_X509_GENERATION_QUALIFIER).next() {
        Some(number) => number.as_str().ok()?.parse().ok().map(KeyGeneration),
        None => Some(KeyGeneration::FIRST),
    }
}

impl PublicKey {
    pub(crate) fn of(info: &SubjectPublicKeyInfo) -> Option<PublicKey> {
        let bytes = <[u8; 32]>::try_from(&*info.subject_public_key.data).ok()?;
        (info.algorithm.algorithm == OID_SIG_ED25519).then_some(PublicKey(bytes))
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hash = blake3::hash(&self.0).to_hex();
        f.write_str(&Vec::from_iter((0..8).map(|group| &hash[4 * group..][..4])).join("-"))
    }
}

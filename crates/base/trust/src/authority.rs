//! The grid's one certificate authority. Its key stays with whoever runs `poletop init`, and never goes on a board.

use std::path::Path;

use poletop_plan::KeyGeneration;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ED25519, SanType, date_time_ymd,
};

use crate::{Certificate, Credentials, Error, Identity, PrivateKey, PublicKey, Trust, files};

/// X.520's generation qualifier.
const GENERATION: [u64; 4] = [2, 5, 4, 44];

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
    trust: Trust,
    /// Of the keys that it issues.
    pub generation: KeyGeneration,
}

impl Authority {
    pub fn generate() -> Result<Authority, Error> {
        Authority::with_key(KeyPair::generate_for(&PKCS_ED25519)?)
    }

    pub fn load(path: &Path) -> Result<Authority, Error> {
        files::read(path, |pem| Authority::with_key(KeyPair::from_pem(pem)?))
    }

    /// Only the key is kept: Ed25519 is deterministic, so the same key makes the same certificate again.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::install(path, &self.issuer.key().serialize_pem())
    }

    fn with_key(key: KeyPair) -> Result<Authority, Error> {
        let mut subject = DistinguishedName::new();
        subject.push(DnType::CommonName, "poletop authority");
        let mut params = timeless(subject);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key)?;
        let (certificate_pem, trust) = (certificate.pem(), Trust::in_authority(certificate.der())?);
        Ok(Authority { issuer: Issuer::new(params, key), certificate_pem, trust, generation: KeyGeneration::FIRST })
    }

    /// The public half, for other people's tools.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    pub fn has_issued(&self, certificate: &Certificate) -> bool {
        certificate.trust.fingerprint() == self.trust.fingerprint()
    }

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// A new key and its certificate.
    pub fn issue(&self, identity: &Identity) -> Result<Credentials, Error> {
        self.issue_at(identity, None)
    }

    /// The same for a server. Poletop goes by the identity alone, but tools such as curl want to see the host.
    pub fn issue_at(&self, identity: &Identity, host: Option<&str>) -> Result<Credentials, Error> {
        let key = PrivateKey::generate()?;
        key.with(&self.certify(key.public(), self.generation, identity, host)?)
    }

    /// A certificate for a key that is held elsewhere, and then the authority's own, in PEM.
    pub fn certify(
        &self,
        key: PublicKey,
        generation: KeyGeneration,
        identity: &Identity,
        host: Option<&str>,
    ) -> Result<String, Error> {
        let mut subject = identity.subject();
        if generation != KeyGeneration::FIRST {
            subject.push(DnType::from_oid(&GENERATION), generation.to_string());
        }
        let mut params = timeless(subject);
        params.use_authority_key_identifier_extension = true;
        if let Some(host) = host {
            params.subject_alt_names.push(match host.parse() {
                Ok(address) => SanType::IpAddress(address),
                Err(_) => SanType::DnsName(host.try_into()?),
            });
        }
        Ok(params.signed_by(&key, &self.issuer)?.pem() + self.certificate_pem())
    }
}

/// Valid from 1970 until the date that RFC 5280 sets aside for "never".
fn timeless(subject: DistinguishedName) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = subject;
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}

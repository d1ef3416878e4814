//! The grid's one certificate authority. Its key stays with whoever runs `poletop init`, and never goes on a board.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ED25519, SanType, date_time_ymd,
};

use crate::{Credentials, Error, Identity, files};

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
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
        files::write_secret(path, &self.issuer.key().serialize_pem())
    }

    fn with_key(key: KeyPair) -> Result<Authority, Error> {
        let mut subject = DistinguishedName::new();
        subject.push(DnType::CommonName, "poletop authority");
        let mut params = timeless(subject);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate_pem = params.self_signed(&key)?.pem();
        Ok(Authority { issuer: Issuer::new(params, key), certificate_pem })
    }

    /// The public half, for other people's tools.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// A new key and its certificate.
    pub fn issue(&self, identity: &Identity) -> Result<Credentials, Error> {
        self.issue_at(identity, None)
    }

    /// The same for a server. Poletop goes by the identity alone, but tools such as curl want to see the host.
    pub fn issue_at(&self, identity: &Identity, host: Option<&str>) -> Result<Credentials, Error> {
        let key = portable_key()?;
        let mut params = timeless(identity.subject());
        params.use_authority_key_identifier_extension = true;
        if let Some(host) = host {
            params.subject_alt_names.push(match host.parse() {
                Ok(address) => SanType::IpAddress(address),
                Err(_) => SanType::DnsName(host.try_into()?),
            });
        }
        let certificate = params.signed_by(&key, &self.issuer)?;
        Credentials::parse(&[&key.serialize_pem(), &certificate.pem(), self.certificate_pem()].concat())
    }
}

/// In version 1 of PKCS #8. ring writes version 2, which OpenSSL 3.0 cannot read, and so neither can curl or Python.
fn portable_key() -> Result<KeyPair, Error> {
    /// All that comes before the 32 secret bytes (RFC 8410, section 7). Version 2 has as many.
    const HEADER: &[u8; 16] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let version_2 = KeyPair::generate_for(&PKCS_ED25519)?.serialize_der();
    Ok(KeyPair::try_from([HEADER, &version_2[HEADER.len()..][..32]].concat())?)
}

/// Valid from 1970 until the date that RFC 5280 sets aside for "never".
fn timeless(subject: DistinguishedName) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = subject;
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}

//! A key that is made where it will be used, and the request for its certificate, in PKCS #10.

use std::path::Path;

use rcgen::{CertificateParams, DistinguishedName, DnType, KeyPair, PKCS_ED25519};
use rustls::pki_types::CertificateSigningRequestDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{FromDer, X509CertificationRequest};

use crate::{Credentials, Error, PublicKey, files};

pub struct PrivateKey(KeyPair);

/// All that is taken from a request. Its maker has shown that it holds the key, and nothing shows that the name is its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub name: String,
    pub key: PublicKey,
}

impl PrivateKey {
    /// In version 1 of PKCS #8. ring writes version 2, which OpenSSL 3.0 cannot read, and so neither can curl or Python.
    pub fn generate() -> Result<PrivateKey, Error> {
        /// All that comes before the 32 secret bytes (RFC 8410, section 7). Version 2 has as many.
        const HEADER: &[u8; 16] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let version_2 = KeyPair::generate_for(&PKCS_ED25519)?.serialize_der();
        Ok(PrivateKey(KeyPair::try_from([HEADER, &version_2[HEADER.len()..][..32]].concat())?))
    }

    /// The file may go on with certificates, which are not read.
    pub fn load(path: &Path) -> Result<PrivateKey, Error> {
        files::read(path, |pem| KeyPair::from_pkcs8_pem_and_sign_algo(pem, &PKCS_ED25519)).map(PrivateKey)
    }

    pub fn pem(&self) -> String {
        self.0.serialize_pem()
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key_raw().try_into().expect("the key is Ed25519"))
    }

    /// In PEM.
    pub fn request(&self, name: &str) -> Result<String, Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::CommonName, name);
        Ok(params.serialize_request(&self.0)?.pem()?)
    }

    /// `certificate` is as [`Authority::certify`](crate::Authority::certify) gives it.
    pub fn with(&self, certificate: &str) -> Result<Credentials, Error> {
        Credentials::parse(&(self.pem() + certificate))
    }
}

impl Request {
    pub fn load(path: &Path) -> Result<Request, Error> {
        files::read(path, Request::parse)
    }

    pub fn parse(pem: &str) -> Result<Request, Error> {
        let der = CertificateSigningRequestDer::from_pem_slice(pem.as_bytes()).map_err(|_| Error::NoRequest)?;
        let (_, request) = X509CertificationRequest::from_der(&der).map_err(|_| Error::NoRequest)?;
        let asked = &request.certification_request_info;
        let name = asked.subject.iter_common_name().next().and_then(|name| name.as_str().ok());
        let (name, key) = name.zip(PublicKey::of(&asked.subject_pki)).ok_or(Error::NoRequest)?;
        let checked = webpki::ring::ED25519.verify_signature(&key.0, asked.raw, &request.signature_value.data);
        checked.map(|()| Request { name: name.to_owned(), key }).map_err(|_| Error::BadSignature)
    }
}

//! Who is who. One [`Authority`] issues each holder its [`Credentials`], which give it mutual TLS and signatures.
//!
//! Nothing here reads the wall clock: boards boot in 1970, and clocks get stepped. So certificates do not expire, and
//! a lost one is revoked by name, or retired by its generation. `docs/threat-model.md` says what follows from that.

mod authority;
mod certificate;
mod credentials;
mod enrolment;
mod files;
mod identity;
mod profile;
mod signature;
mod tls;

use std::path::PathBuf;

pub use authority::Authority;
pub use certificate::{Certificate, PublicKey, key_of_peer};
pub use credentials::{Credentials, Trust};
pub use enrolment::{PrivateKey, Request};
pub use files::install;
pub use identity::{Access, Identity, Role};
pub use profile::{KeeperApi, Profile};
pub use signature::{Purpose, key_behind};
pub use tls::server_name;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("expected {0}, as `poletop init` writes it")]
    Malformed(&'static str),
    #[error("the certificate is not from this grid's authority ({0})")]
    Untrusted(webpki::Error),
    #[error("the signature does not match what was signed")]
    BadSignature,
    #[error("this is not a request as `poletop enrol request` writes it")]
    NoRequest,
    #[error("cannot issue a certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

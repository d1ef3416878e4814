//! Signatures that anyone in the grid can check: 64 bytes of Ed25519, then the signer's certificate.

use poletop_plan::{KeyGeneration, KeyId, NodeId, Signatures};
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;

use crate::{Access, Credentials, Error, Identity, Role, Trust};

const ED25519_BYTES: usize = 64;

/// A signature made for one purpose is worthless for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A keeper's, on a slice or on permits.
    Seal,
    /// An operator's, on a change to the program, the grid or the facts.
    Change,
    /// A controller's or a gateway's, on the key that it opens sessions with.
    SessionKey,
    /// A gateway's, on its word that it has let go of devices.
    LetGo,
}

impl Purpose {
    fn digest(self, message: &[u8]) -> [u8; 32] {
        let context = match self {
            Purpose::Seal => "poletop 1 seal",
            Purpose::Change => "poletop 1 change",
            Purpose::SessionKey => "poletop 1 session key",
            Purpose::LetGo => "poletop 1 let go",
        };
        blake3::derive_key(context, message)
    }
}

impl Credentials {
    pub fn sign(&self, purpose: Purpose, message: &[u8]) -> Vec<u8> {
        let key = self.key();
        let signer = key.key.choose_scheme(&[SignatureScheme::ED25519]).expect("the key is Ed25519");
        let mut signature = signer.sign(&purpose.digest(message)).expect("Ed25519 signs anything");
        signature.extend_from_slice(&key.cert[0]);
        signature
    }
}

/// The key that a signature says has made it. This checks nothing.
pub fn key_behind(signature: &[u8]) -> Option<KeyId> {
    crate::certificate::key_claimed_by(signature.get(ED25519_BYTES..)?)
}

impl Trust {
    /// The name of the operator with the role `administer` and no remit who signed this statement of a change, if one did.
    pub fn administrator_who_signed(&self, statement: &str, signature: &[u8]) -> Option<String> {
        let signer = self.signer(Purpose::Change, statement.as_bytes(), signature).ok()?;
        signer.has_in_full(Access::Administer).then_some(signer.name)
    }

    /// Who signed. Whether they had the right to is the caller's question.
    pub fn signer(&self, purpose: Purpose, message: &[u8], signature: &[u8]) -> Result<Identity, Error> {
        let (signature, certificate) = signature.split_at_checked(ED25519_BYTES).ok_or(Error::BadSignature)?;
        let certificate = CertificateDer::from(certificate);
        let identity = self.identify(&certificate)?;
        EndEntityCert::try_from(&certificate)
            .and_then(|parsed| parsed.verify_signature(webpki::ring::ED25519, &purpose.digest(message), signature))
            .map_err(|_| Error::BadSignature)?;
        Ok(identity)
    }

    /// The substation controller that sealed a slice, if one did.
    pub fn sealer(&self, body: &[u8], seal: &[u8]) -> Option<Identity> {
        self.signer(Purpose::Seal, body, seal).ok().filter(|signer| signer.role == Role::Substation)
    }

    /// The gateway that signed its word that it has let go, if one did.
    pub fn gateway_that_let_go(&self, text: &[u8], signature: &[u8]) -> Option<NodeId> {
        let signer = self.signer(Purpose::LetGo, text, signature).ok()?;
        (signer.role == Role::Gateway).then(|| NodeId::of(&signer.name))
    }
}

impl Signatures for Trust {
    fn sealed_by(&self, body: &[u8], seal: &[u8]) -> Option<NodeId> {
        self.sealer(body, seal).map(|sealer| NodeId::of(&sealer.name))
    }

    fn generation_in(&self, seal: &[u8]) -> KeyGeneration {
        key_behind(seal).map(|key| key.generation).unwrap_or_default()
    }

    fn gateways_key(&self, text: &[u8], signature: &[u8]) -> Option<KeyId> {
        Some(KeyId { holder: self.gateway_that_let_go(text, signature)?, generation: self.generation_in(signature) })
    }

    fn is_an_administrators(&self, statement: &str, signature: &[u8]) -> bool {
        self.administrator_who_signed(statement, signature).is_some()
    }
}

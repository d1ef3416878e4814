//! `TLS_ECDHE_ECDSA_WITH_AES_128_CCM_8` (RFC 7251), which rustls lacks. The cipher is RustCrypto's, and this frames its records.

use std::sync::LazyLock;

use aes::Aes128;
use ccm::Ccm;
use ccm::aead::{AeadInOut, KeyInit};
use ccm::consts::{U8, U12};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, KeyBlockShape, MessageDecrypter, MessageEncrypter,
    OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls12AeadAlgorithm, UnsupportedOperationError,
    make_tls12_aad,
};
use rustls::{CipherSuite, ConnectionTrafficSecrets, Error, SupportedCipherSuite, Tls12CipherSuite};

/// A nonce is a salt from the handshake, and then a part that begins each record.
const SALT: usize = 4;
const EXPLICIT: usize = 8;
const TAG: usize = 8;
const MOST_PLAINTEXT: usize = 1 << 14;

pub(crate) static SUITE: LazyLock<Tls12CipherSuite> = LazyLock::new(|| {
    // It differs from this one only in how records are sealed.
    let SupportedCipherSuite::Tls12(gcm) = rustls::crypto::ring::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
    else {
        unreachable!("it is a suite of TLS 1.2")
    };
    let common = CipherSuiteCommon {
        suite: CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_CCM_8,
        // CCM uses the block cipher twice as often as GCM.
        confidentiality_limit: gcm.common.confidentiality_limit / 2,
        ..gcm.common
    };
    Tls12CipherSuite { common, aead_alg: &Ccm8, ..*gcm }
});

struct Ccm8;

impl Tls12AeadAlgorithm for Ccm8 {
    fn encrypter(&self, key: AeadKey, salt: &[u8], _: &[u8]) -> Box<dyn MessageEncrypter> {
        Direction::new(&key, salt)
    }

    fn decrypter(&self, key: AeadKey, salt: &[u8]) -> Box<dyn MessageDecrypter> {
        Direction::new(&key, salt)
    }

    fn key_block_shape(&self) -> KeyBlockShape {
        // The record's number is its explicit nonce, as RFC 6655 allows, so the key block has none.
        KeyBlockShape { enc_key_len: 16, fixed_iv_len: SALT, explicit_nonce_len: 0 }
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: &[u8],
        _: &[u8],
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

struct Direction {
    cipher: Ccm<Aes128, U8, U12>,
    salt: [u8; SALT],
}

impl Direction {
    fn new(key: &AeadKey, salt: &[u8]) -> Box<Direction> {
        let cipher = Ccm::new_from_slice(key.as_ref()).expect("the key block has its shape");
        Box::new(Direction { cipher, salt: salt.try_into().expect("the key block has its shape") })
    }

    fn nonce(&self, explicit: [u8; EXPLICIT]) -> ccm::Nonce<U12> {
        self.salt.into_iter().chain(explicit).collect()
    }
}

impl MessageEncrypter for Direction {
    fn encrypt(&mut self, plain: OutboundPlainMessage<'_>, number: u64) -> Result<OutboundOpaqueMessage, Error> {
        let header = make_tls12_aad(number, plain.typ, plain.version, plain.payload.len());
        let mut record = PrefixedPayload::with_capacity(self.encrypted_payload_len(plain.payload.len()));
        record.extend_from_slice(&number.to_be_bytes());
        record.extend_from_chunks(&plain.payload);
        let text = &mut record.as_mut()[EXPLICIT..];
        let tag = self.cipher.encrypt_inout_detached(&self.nonce(number.to_be_bytes()), &header, text.into());
        record.extend_from_slice(&tag.map_err(|_| Error::EncryptError)?);
        Ok(OutboundOpaqueMessage::new(plain.typ, plain.version, record))
    }

    fn encrypted_payload_len(&self, plain: usize) -> usize {
        EXPLICIT + plain + TAG
    }
}

impl MessageDecrypter for Direction {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let (explicit, rest) = record.payload.split_first_chunk_mut::<EXPLICIT>().ok_or(Error::DecryptError)?;
        let (text, tag) = rest.split_last_chunk_mut::<TAG>().ok_or(Error::DecryptError)?;
        let length = text.len();
        if length > MOST_PLAINTEXT {
            return Err(Error::PeerSentOversizedRecord);
        }
        let header = make_tls12_aad(number, record.typ, record.version, length);
        let opened = self.cipher.decrypt_inout_detached(&self.nonce(*explicit), &header, text.into(), &(*tag).into());
        opened.map_err(|_| Error::DecryptError)?;
        Ok(record.into_plain_message_range(EXPLICIT..EXPLICIT + length))
    }
}

//! Messages on a byte stream: each is postcard, after its length as four little-endian bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// No message is longer, not counting its length.
pub const MAX_MESSAGE: usize = 65_536;
const HEADER: usize = 4;

/// After any of these the stream cannot be trusted, and must be closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodecError {
    #[error("a message of {0} bytes, where the most is {MAX_MESSAGE}")]
    TooLong(usize),
    #[error("a malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} bytes left over at the end of a message")]
    LeftOver(usize),
}

/// Appends one message to `out`, or nothing if it fails.
pub fn encode<T: Serialize>(message: &T, out: &mut Vec<u8>) -> Result<(), CodecError> {
    let start = out.len();
    out.extend([0; HEADER]);
    let written = postcard::to_io(message, &mut *out).map(drop).map_err(CodecError::from);
    let length = out.len() - start - HEADER;
    let result = written.and(if length > MAX_MESSAGE { Err(CodecError::TooLong(length)) } else { Ok(()) });
    match result {
        Ok(()) => out[start..start + HEADER].copy_from_slice(&(length as u32).to_le_bytes()),
        Err(_) => out.truncate(start),
    }
    result
}

/// Takes a stream in pieces of any size. Drained after each piece, it holds at most that piece and one message.
#[derive(Debug, Default)]
pub struct Decoder {
    buffer: Vec<u8>,
    decoded: usize,
}

impl Decoder {
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.drain(..self.decoded);
        self.decoded = 0;
        self.buffer.extend_from_slice(bytes);
    }

    /// The next message, if all of it has come. A length that is too great is refused before its body arrives.
    pub fn pop<T: DeserializeOwned>(&mut self) -> Result<Option<T>, CodecError> {
        let Some((header, rest)) = self.buffer[self.decoded..].split_first_chunk::<HEADER>() else { return Ok(None) };
        let length = u32::from_le_bytes(*header) as usize;
        if length > MAX_MESSAGE {
            return Err(CodecError::TooLong(length));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        let (message, left_over) = postcard::take_from_bytes(body)?;
        if !left_over.is_empty() {
            return Err(CodecError::LeftOver(left_over.len()));
        }
        self.decoded += HEADER + length;
        Ok(Some(message))
    }
}

//! JSON with a checksum. That follows it as 32 spaces and tabs, one for each bit, so any other reader of JSON ignores it.

use serde::Serialize;
use serde::de::DeserializeOwned;

fn checksum(json: &[u8]) -> Vec<u8> {
    let hash = blake3::hash(json);
    (0..32).map(|bit| if hash.as_bytes()[bit / 8] >> (bit % 8) & 1 == 0 { b' ' } else { b'\t' }).collect()
}

pub fn encode(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(value).map(|json| [&json[..], &checksum(&json)].concat())
}

/// `None` if it is damaged. What an earlier build wrote has no checksum.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let bytes = bytes.strip_suffix(b"\n").unwrap_or(bytes);
    let (json, rest) = bytes.split_at(bytes.trim_ascii_end().len());
    (rest.is_empty() || rest == checksum(json)).then(|| serde_json::from_slice(json).ok())?
}

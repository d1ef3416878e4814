//! Reads what earlier releases stored. **Frozen:** an entry must keep the meaning that it was saved with.
//!
//! This crate knows none of today's types, so no change to those can alter what an old disk means. Each format is read as the
//! one after it, and each reader gives the last earlier format. The crate that owns the data then makes today's values from that.
//!
//! Postcard encodes a field by its place and a variant by its number, so the order of everything here is the format.

pub mod assignment;
pub mod format3;
pub mod format4;
pub mod format5;
pub mod gateway;
pub mod keeper;

use serde::Deserialize;

/// Bytes that are left over would mean another format.
pub fn whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

pub fn node_id(name: &str) -> format3::NodeId {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

//! Formats 1 to 3 of a gateway's disk, which commits 88f3375 to ca7f9eb1 wrote.

use crate::format3::{Command, Device, Millionths, Revocation, State};
use crate::whole;
use serde::Deserialize;

#[derive(Default, Deserialize)]
pub struct Saved {
    pub since_format2: Format2,
    pub owed: Vec<Owed>,
    pub earlier: Vec<SealedAssignment>,
    pub commands: Vec<Command>,
}

#[derive(Default, Deserialize)]
pub struct Format2 {
    pub assignment: Option<SealedAssignment>,
    pub revocations: Vec<Revocation>,
    pub states: Vec<State>,
    pub number: u64,
    pub devices: Vec<Device>,
    pub dropped_states: Vec<State>,
}

/// From before there were permits, when a gateway counted its own starts.
#[derive(Deserialize)]
struct Format1 {
    /// That count, and what vouched for it.
    boot: Option<(u32, u64, [u8; 24])>,
    /// It is of another protocol, whose plans this build would misread.
    _assignment: Option<SealedAssignment>,
    revocations: Vec<Revocation>,
    states: Vec<State>,
}

#[derive(Deserialize)]
pub struct Owed {
    pub device: Device,
    pub name: String,
    pub revision: u64,
    pub failsafe: Millionths,
}

#[derive(Deserialize)]
pub struct SealedAssignment {
    pub bytes: Vec<u8>,
    pub path: Vec<[u8; 32]>,
    pub slice: [u8; 32],
    pub seal: Vec<u8>,
}

/// With any bytes that follow it.
pub fn read(format: u32, bytes: &[u8]) -> Option<(Saved, &[u8])> {
    let (since_format2, rest) = match format {
        1 => {
            let (Format1 { boot, revocations, states, .. }, rest) = postcard::take_from_bytes(bytes).ok()?;
            let number = boot.map_or(0, |(starts, ..)| starts.into());
            (Format2 { revocations, states, number, ..Format2::default() }, rest)
        }
        2 => (whole(bytes)?, &[][..]),
        3 => return postcard::take_from_bytes(bytes).ok(),
        _ => return None,
    };
    Some((Saved { since_format2, ..Saved::default() }, rest))
}

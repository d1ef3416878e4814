//! What a gateway has its hosts and its pole remember, and how it reads that back. It is signed, since a pole can be stolen.

use poletop_plan::kept::SavedState;
use poletop_plan::{Contact, KeyId, Signatures};

use super::{LONGEST, Record};
use crate::message::encode;

/// The places of the pieces. Only the first bytes of a signature change with what is signed, and the rest is its certificate.
const SIGNATURE: u32 = 0;
const CERTIFICATE: u32 = 1;
const HOSTS: u32 = 2;
const LAST_COMMAND: u32 = 3;
const ROWS: u32 = 4;
const SIGNATURE_BYTES: usize = 64;
const LONGEST_SIGNATURE: usize = 8 << 10;

#[derive(Clone, Debug, Default)]
pub struct Memory {
    /// So that an empty disk can find them by way of its pole.
    pub hosts: Vec<Contact>,
    /// The newest stamp of a command that cannot be read back, or 0. See the gateway's `sent`.
    pub last_command: u64,
    /// Those that have been set.
    pub rows: Vec<SavedState>,
}

/// With no signature. Each row has a place of its own, so that a patch has only those that have changed.
pub fn unsigned(hosts: &[Contact], last_command: u64, rows: &[SavedState]) -> Record {
    let mut record = Record::default();
    record.put(HOSTS, encode(&hosts));
    record.put(LAST_COMMAND, encode(&last_command));
    for (place, row) in (ROWS..).zip(rows).filter(|(_, row)| row.stamp.is_set()) {
        record.put(place, encode(row));
    }
    record
}

pub fn has_room_for_a_signature(record: &Record) -> bool {
    record.bytes() + LONGEST_SIGNATURE <= LONGEST
}

pub fn sign(record: &mut Record, sign: &dyn Fn(&[u8]) -> Vec<u8>) {
    let mut signature = sign(&text(record));
    record.put(CERTIFICATE, signature.split_off(signature.len().min(SIGNATURE_BYTES)));
    record.put(SIGNATURE, signature);
}

/// With the key that signed it. `None` if it is forged or damaged.
pub fn open(record: &Record, signatures: &dyn Signatures) -> Option<(Memory, KeyId)> {
    let key = signatures.gateways_key(&text(record), &[record.piece(SIGNATURE), record.piece(CERTIFICATE)].concat())?;
    let memory = Memory {
        hosts: postcard::from_bytes(record.piece(HOSTS)).ok()?,
        last_command: last_command(record)?,
        rows: record.pieces_from(ROWS).map(postcard::from_bytes).collect::<Result<_, _>>().ok()?,
    };
    Some((memory, key))
}

pub fn last_command(record: &Record) -> Option<u64> {
    postcard::from_bytes(record.piece(LAST_COMMAND)).ok()
}

pub fn says_the_same(one: &Record, other: &Record) -> bool {
    one.pieces_from(HOSTS).eq(other.pieces_from(HOSTS))
}

pub fn has_the_same_hosts(one: &Record, other: &Record) -> bool {
    one.piece(HOSTS) == other.piece(HOSTS)
}

/// Whether it has anything that a host is needed for.
pub fn has_more_than_hosts(record: &Record) -> bool {
    record.piece(LAST_COMMAND) != encode(&0_u64) || record.pieces_from(ROWS).next().is_some()
}

fn text(record: &Record) -> [u8; 32] {
    blake3::derive_key("poletop 1 record", &encode(&Vec::from_iter(record.pieces_from(HOSTS))))
}

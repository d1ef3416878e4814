//! Format 4 of a gateway's disk, which commits a79917ef to 1dd232bf wrote.

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::format3::{self as old, Owed, SealedAssignment};
use crate::format4::{Command, Device, KeyId, OperatorRevocation, Piece, Revision, Revocation, State, Subject};
use crate::whole;

#[derive(Default, Deserialize)]
pub struct Saved {
    pub assignment: Option<SealedAssignment>,
    pub revocations: Vec<Revocation>,
    pub states: Vec<State>,
    /// What its latest versions began with.
    pub number: u64,
    /// Those that its latest permit names.
    pub devices: Vec<Device>,
    /// The last row of each `kept` state that an assignment has dropped. It has no columns if the program did.
    pub dropped_states: Vec<State>,
    /// Outputs that may still have a computed value under a lease, though the assignment no longer leases them.
    pub owed: Vec<Owed>,
    pub commands: Vec<Command>,
    pub directives: Vec<Directive>,
    pub schedules: Option<Schedules>,
    /// Hashes of the inputs whose sensors are silent.
    #[serde(skip)]
    pub silent: Vec<u32>,
    /// Dropped outputs that have had their fail-safes, which an override must still reach.
    #[serde(skip)]
    pub left: Vec<Owed>,
    /// Those of `owed` whose fail-safes are from a disk that a host has shown to be old.
    #[serde(skip)]
    pub doubted: Vec<Owed>,
    #[serde(skip)]
    pub revoked_operators: Vec<OperatorRevocation>,
}

/// A piece of an override, or its lift. Its seal was checked before it was stored.
#[derive(Deserialize)]
pub struct Directive {
    pub subject: Subject,
    /// How many revocations its sealer knew of.
    pub generation: u64,
    /// `None` for the lift.
    pub piece: Option<Piece>,
    pub seal: Vec<u8>,
    pub sealer: KeyId,
}

#[derive(Deserialize)]
pub struct Schedules {
    pub generation: u64,
    pub save: u64,
    pub planned: Revision,
    /// Each device with its named timetables, and then perhaps where those are from.
    pub booklet: Vec<u8>,
}

impl Saved {
    /// Adds the parts that had files of their own.
    pub(super) fn with_those(self, beside: impl Fn(&str, &[u8]) -> Option<Vec<u8>>) -> Saved {
        fn list<T: DeserializeOwned>(bytes: Option<Vec<u8>>) -> Vec<T> {
            bytes.and_then(|bytes| whole(&bytes)).unwrap_or_default()
        }
        Saved {
            silent: list(beside("silent", b"poletop silent 1\n")),
            left: list(beside("dropped", b"poletop dropped 1\n")),
            doubted: list(beside("doubted", b"poletop doubted 1\n")),
            revoked_operators: list(beside("revoked", b"poletop revoked 1\n")),
            ..self
        }
    }
}

impl From<old::Saved> for Saved {
    fn from(old::Saved { since_format2: first, owed, earlier: _old_plans, commands }: old::Saved) -> Saved {
        let old::Format2 { assignment, revocations, states, number, devices, dropped_states } = first;
        let revocations = revocations.into_iter().map(Revocation::from).collect();
        let commands = commands.into_iter().map(Command::from).collect();
        Saved { assignment, revocations, states, number, devices, dropped_states, owed, commands, ..Saved::default() }
    }
}

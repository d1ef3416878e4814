//! What a keeper does about retired keys. A floor is saved as a revocation, so the rest is as for those.

use std::fmt;

use poletop_plan::{Floor, KeyGeneration, KeyId, SignedRevocation};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Keeper;
use crate::ledger::Content;

/// Reads which key has made a signature. It is given only those that have been checked.
pub type KeyReader = fn(&[u8]) -> Option<KeyId>;

/// The keys of earlier generations than `below`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct RetiredKeys {
    /// Whose they are, unless they are everyone's.
    pub name: Option<String>,
    pub below: u32,
}

impl RetiredKeys {
    pub(crate) fn by(revocation: &SignedRevocation) -> Option<RetiredKeys> {
        Some(RetiredKeys { name: revocation.holder().map(str::to_owned), below: revocation.below?.0 })
    }

    pub fn floor(&self) -> Floor {
        Floor::new(self.name.as_deref(), KeyGeneration(self.below))
    }

    /// What an operator who shows one is told.
    pub fn refusal(operator: &str) -> String {
        format!("this key of the operator {operator} is retired: use the profile that has replaced it")
    }
}

impl fmt::Display for RetiredKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            Some(name) => write!(f, "the keys of {name} below generation {}", self.below),
            None => write!(f, "all keys below generation {}", self.below),
        }
    }
}

impl Content {
    pub fn has_retired(&self, key: KeyId) -> bool {
        self.revoked.iter().filter_map(SignedRevocation::floor).any(|floor| floor.retires(key))
    }
}

impl Keeper {
    /// Until this is called, no signature is taken for a retired key's.
    pub fn read_keys_with(&mut self, reader: KeyReader) {
        self.key_behind = reader;
    }

    /// As far as this keeper knows.
    pub fn has_retired(&self, key: KeyId) -> bool {
        self.ledger().content.has_retired(key)
    }

    pub(crate) fn is_by_a_retired_key(&self, signature: &[u8], content: &Content) -> bool {
        (self.key_behind)(signature).is_some_and(|key| content.has_retired(key))
    }

    /// Someone must be left to administer, and to seal the slices that carry the floor.
    pub(crate) fn objection_to_retiring(&self, keys: &RetiredKeys, signature: &[u8]) -> Option<String> {
        let is_among_them = |signature| (self.key_behind)(signature).is_some_and(|key| keys.floor().retires(key));
        let own_seal = (self.desk.seal)(&[]);
        if is_among_them(signature) {
            Some(
                "that would retire the key of this very profile: use a new one, from `poletop rotate issue`".to_owned(),
            )
        } else {
            is_among_them(&own_seal)
                .then(|| "the keepers' leader still uses such a key: give it its new one".to_owned())
        }
    }
}

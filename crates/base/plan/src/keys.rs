//! A name outlasts its keys, so each certificate says which generation of key it is for.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The authority counts these for the whole grid, so a key that it certifies later never has a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyGeneration(pub u32);

impl KeyGeneration {
    /// That of a certificate which names none.
    pub const FIRST: KeyGeneration = KeyGeneration(1);
}

impl Default for KeyGeneration {
    fn default() -> KeyGeneration {
        KeyGeneration::FIRST
    }
}

impl fmt::Display for KeyGeneration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

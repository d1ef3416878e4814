//! The programs, facts and schedules to which an operator's key is limited.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// It is written as `program:market,fact:dispatch,schedule:envelope`, in a certificate and on the command line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remit(Arc<BTreeSet<(Owned, String)>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owned {
    Program,
    Fact,
    Schedule,
}

impl Owned {
    pub fn word(self) -> &'static str {
        match self {
            Owned::Program => "program",
            Owned::Fact => "fact",
            Owned::Schedule => "schedule",
        }
    }
}

impl Remit {
    /// A certificate travels with every signature, and the history keeps it.
    pub const LONGEST: usize = 2_000;

    pub fn covers(&self, kind: Owned, name: &str) -> bool {
        self.names(kind).any(|own| own == name)
    }

    pub fn names(&self, kind: Owned) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(own, _)| *own == kind).map(|(_, name)| name.as_str())
    }

    pub fn is_within(&self, other: &Remit) -> bool {
        self.0.is_subset(&other.0)
    }
}

impl FromStr for Remit {
    type Err = String;

    fn from_str(text: &str) -> Result<Remit, String> {
        if text.len() > Remit::LONGEST {
            return Err(format!("a key's limits may have {} bytes", Remit::LONGEST));
        }
        let parse = |item: &str| {
            let (word, name) = item.split_once(':')?;
            let kind = [Owned::Program, Owned::Fact, Owned::Schedule].into_iter().find(|it| it.word() == word)?;
            let is_a_name = !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || it == '_');
            is_a_name.then(|| (kind, name.to_owned()))
        };
        let explain = |item: &str| format!("{item:?} is none of program:NAME, fact:NAME and schedule:NAME");
        text.split(',')
            .map(|item| parse(item).ok_or_else(|| explain(item)))
            .collect::<Result<_, _>>()
            .map(Arc::new)
            .map(Remit)
    }
}

impl fmt::Display for Remit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(|(kind, name)| format!("{}:{name}", kind.word()))).join(","))
    }
}

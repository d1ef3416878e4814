//! How controllers, sites, devices, programs and plans are named.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A hash of a controller's or a gateway's name, so that a board with an empty disk needs no list to know who is calling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(#[serde(with = "postcard::fixint::le")] pub u64);

impl NodeId {
    pub fn of(name: &str) -> NodeId {
        let hash = blake3::hash(name.as_bytes());
        NodeId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    pub fn home_site(self) -> SiteId {
        SiteId(self)
    }
}

/// One controller's share of the partitioning, wherever it is hosted now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(NodeId);

impl SiteId {
    pub fn home(self) -> NodeId {
        self.0
    }
}

/// A program version with the facts in force: a position in the keepers' log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revision(pub u64);

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A hash of the shape of one scope's tree: its sites, its gateways and its timing. Plans that have the same share their edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeName(#[serde(with = "postcard::fixint::le")] pub u64);

/// A hash of all that decides what one node sends up, in its own circuit and in all below. Its frame is good under every plan
/// that expects the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SharesName(#[serde(with = "postcard::fixint::le")] pub u64);

/// A hash of one scope's whole plan and the revision that brought it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PlanName(#[serde(with = "postcard::fixint::le")] pub u64);

/// Ids are unique only within their table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceName {
    pub table: Arc<str>,
    pub id: Arc<str>,
}

impl fmt::Display for DeviceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.table, self.id)
    }
}

/// How to reach a controller.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Contact {
    pub name: Arc<str>,
    /// `host:port`; empty in simulation.
    pub address: Arc<str>,
}

impl Contact {
    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }

    /// The name of the *hub* that this controller is the first host of. A hub is a site with no devices and no home,
    /// whose hosts are in several areas. It holds the nodes of a tree that are above those areas.
    pub fn hub(&self) -> Contact {
        Contact { name: format!("hub/{}", self.name).into(), address: "".into() }
    }
}

/// The name after `program`. A text with no such line is `main`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProgramName(Option<Arc<str>>);

impl ProgramName {
    pub const MAIN: ProgramName = ProgramName(None);
    const LONGEST: usize = 32;

    /// For what programs have in common. No text can give itself this name.
    pub fn nobodys() -> ProgramName {
        ProgramName(Some("*".into()))
    }

    pub fn is_main(&self) -> bool {
        self.0.is_none()
    }

    pub fn as_str(&self) -> &str {
        self.0.as_deref().unwrap_or("main")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotAProgramName;

impl fmt::Display for NotAProgramName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let most = ProgramName::LONGEST;
        write!(f, "a program's name has up to {most} letters, digits and underscores, and begins with a small letter")
    }
}

impl std::error::Error for NotAProgramName {}

impl FromStr for ProgramName {
    type Err = NotAProgramName;

    fn from_str(name: &str) -> Result<ProgramName, NotAProgramName> {
        let is_a_word = name.starts_with(|first: char| first.is_ascii_lowercase())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if !is_a_word || name.len() > ProgramName::LONGEST {
            return Err(NotAProgramName);
        }
        Ok(ProgramName((name != ProgramName::MAIN.as_str()).then(|| name.into())))
    }
}

/// In a plan, `main` is the empty text.
impl Serialize for ProgramName {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_left_out = self.is_main() && !serializer.is_human_readable();
        serializer.serialize_str(if is_left_out { "" } else { self.as_str() })
    }
}

impl<'de> Deserialize<'de> for ProgramName {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<ProgramName, D::Error> {
        let may_be_left_out = !deserializer.is_human_readable();
        match String::deserialize(deserializer)? {
            name if name.is_empty() && may_be_left_out => Ok(ProgramName::MAIN),
            name => name.parse().map_err(serde::de::Error::custom),
        }
    }
}

impl fmt::Display for ProgramName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

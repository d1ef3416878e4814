//! How controllers, sites, devices and plans are named.

use std::fmt;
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

/// A hash of one scope's whole plan and the revision that brought it. Frames carry it, and nothing else keeps two plans
/// apart, so it is too long for any two to share by chance.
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

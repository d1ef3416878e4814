//! What the controller asks of whoever drives it: the daemon or the simulator.

use std::net::SocketAddr;

use poletop_plan::directive::FromTheField;
use poletop_plan::manifest::CheckedManifest;
use poletop_plan::permit::PermitRequests;
use poletop_plan::{Contact, Memory, NodeId, SealedSlice, Signatures, SiteId};
use poletop_protocol::directives::Held;
use poletop_protocol::link::{self, Datagram, Security};
use poletop_protocol::record::Record;

use crate::inspect::Letter;
use crate::{Parcel, Trace};

pub struct Config {
    pub id: NodeId,
    /// Random, and new at each start.
    pub boot: u64,
    /// Whom to ask for slices when the disk has none: a pole's depots.
    pub contacts: Vec<Contact>,
    /// Whom to ask if there are no contacts, or they do not answer.
    pub keepers: Vec<Contact>,
    /// Whether to emit [`Action::Trace`].
    pub trace: bool,
    pub check_seal: SealCheck,
    pub security: Box<dyn Security>,
    /// It takes no slice, and computes nothing, that there is no room for.
    pub memory: Memory,
}

/// Tells who sealed a slice, and whether an administrator signed each revocation in it.
pub type SealCheck = Box<dyn Signatures + Send>;

/// What the disk held at the start. Any of it may be old or gone.
#[derive(Default)]
pub struct Stored {
    /// With those of [`Action::StoreEvidence`], in any order.
    pub slices: Vec<SealedSlice>,
    /// As in [`Action::StoreShelf`].
    pub shelf: Vec<Parcel>,
    pub directives: StoredDirectives,
    pub doorbells: Vec<link::Doorbell>,
    pub records: Vec<(NodeId, Record)>,
}

/// The overrides and the manifests of the sites that a controller keeps.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct StoredDirectives {
    pub pieces: Vec<Held>,
    pub manifests: Vec<CheckedManifest>,
}

#[derive(Debug)]
pub enum Action {
    /// Send at once or not at all. It may be lost, repeated or overtaken.
    Datagram(Datagram),
    /// A message of any size, in a stream of its own. It arrives whole or not at all.
    Bulk {
        to: NodeId,
        bytes: Vec<u8>,
    },
    /// Sent like `Bulk`, but for the other controller's `handle_inspection`.
    Inspection {
        to: NodeId,
        bytes: Vec<u8>,
    },
    /// For the keeper on this board, which may have asked through `inquire`.
    Inspected {
        relay: NodeId,
        replies: Vec<Letter<Vec<u8>>>,
    },
    /// Where a controller is. Comes before anything is sent to it by name.
    Contact(Contact),
    /// A session with this controller has begun at this address. Streams to it try there first.
    Met {
        peer: NodeId,
        origin: SocketAddr,
    },
    /// All who are revoked now. Close their streams and take no new ones.
    Revoked(Vec<NodeId>),
    /// Keep for the next start, in place of the site's last. Nothing waits for it, and it may fail.
    Store(SealedSlice),
    Forget(SiteId),
    /// The pending slices and the spares, in place of the last such list. Sync it, and then call
    /// [`handle_stored`](crate::Controller::handle_stored) with the edition. If that fails, say nothing.
    StoreShelf {
        edition: u64,
        parcels: Vec<Parcel>,
    },
    /// Older slices that may have the last copy of a revocation, in place of the last such list. No later `Store` or `Forget`
    /// may take effect unless this has.
    StoreEvidence(Vec<SealedSlice>),
    /// In place of the last. Nothing waits for it, and it may fail.
    StoreDirectives(StoredDirectives),
    /// The same.
    StoreDoorbells(Vec<link::Doorbell>),
    /// The same, for this gateway. Sync it at once, since it may have a trip that only one other disk has.
    StoreRecord(NodeId, Record),
    /// For the keeper on this board, if it has one. `relay` is the controller that the gateways asked.
    PermitRequests {
        relay: NodeId,
        requests: PermitRequests,
    },
    /// For the keeper on this board, if it has one.
    FromTheField(FromTheField),
    Trace(Trace),
    /// For the log: something that an operator may want to know of, such as a failover.
    Notice(String),
}

/// Totals since the start, but for the last two.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Counters {
    /// Every note from another controller, whether or not it has a frame in it.
    pub frames_in: u64,
    /// The same, from gateways.
    pub gateway_frames_in: u64,
    /// How often children have turned to a part here that is another controller's when all is well.
    pub failovers: u64,
    /// Answers that were too old to act on when they arrived: the links are too slow for the plan.
    pub late_answers: u64,
    /// How many cells the parts have read in computing.
    pub cells: u64,
    pub malformed: u64,
    /// Spoke for a site that the sender may not host, came from the revoked, or had a bad seal.
    pub forged: u64,
    pub links: link::Counters,
    pub sessions: u64,
    pub parts_awake: u64,
}

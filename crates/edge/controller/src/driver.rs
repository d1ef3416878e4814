//! What the controller asks of whoever drives it: the daemon or the simulator.

use std::collections::BTreeMap;

use poletop_device::ToDevice;
use poletop_plan::{Contact, ControllerId, DeviceName, SealedSlice, Signatures, SiteId};

use crate::Trace;
use crate::inspect::Letter;

/// No packet is longer. It leaves room for QUIC, UDP and IPv6 within an MTU of 1,280.
pub const MAX_PACKET: usize = 1_120;

pub struct Config {
    pub id: ControllerId,
    /// Random, and new at each start.
    pub boot: u64,
    /// Whom to ask for slices when the disk has none: a pole's depots.
    pub contacts: Vec<Contact>,
    /// Whom to ask if there are no contacts, or they do not answer.
    pub keepers: Vec<Contact>,
    pub routes: Routes,
    /// Whether to emit [`Action::Trace`].
    pub trace: bool,
    pub check_seal: SealCheck,
}

/// Tells who sealed a slice, and whether an administrator signed each revocation in it.
pub type SealCheck = Box<dyn Signatures + Send>;

/// Which gateway stands in front of each device.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    /// All others are behind route 0.
    pub devices: BTreeMap<DeviceName, Route>,
    /// A connection for each device, where there would be one for each site and gateway.
    pub link_per_device: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    /// The driver's own number for the gateway.
    pub gateway: u32,
    /// Whether all controllers meet the same gateway there. A driver inside this process does not see the others.
    pub shared: bool,
}

/// One attempt at one connection to a gateway. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Debug)]
pub enum Action {
    /// Send at once or not at all. It may be lost, repeated or overtaken. Never join it with another: a second copy is
    /// there to be lost separately.
    Packet {
        to: ControllerId,
        bytes: Vec<u8>,
    },
    /// A message of any size, in a stream of its own. It arrives whole or not at all.
    Bulk {
        to: ControllerId,
        bytes: Vec<u8>,
    },
    /// Sent like `Bulk`, but for the other controller's `handle_inspection`.
    Inspection {
        to: ControllerId,
        bytes: Vec<u8>,
    },
    /// For the keeper on this board, which may have asked through `inquire`.
    Inspected {
        relay: ControllerId,
        replies: Vec<Letter<Vec<u8>>>,
    },
    /// Where a controller is. Comes before the first packet to it, unless it called first.
    Contact(Contact),
    /// All who are revoked now. Close their connections and take no new ones.
    Revoked(Vec<ControllerId>),
    /// Connect, and answer with `handle_link_opened` or `handle_link_closed`.
    OpenLink {
        link: LinkId,
        gateway: u32,
    },
    /// In order. If they cannot all be sent, close the link.
    SendLink {
        link: LinkId,
        messages: Vec<ToDevice>,
    },
    /// Unless `promptly`, what comes on the link may wait some tens of milliseconds, but no longer than the time that
    /// `advance` returned. A new link is prompt.
    Attend {
        link: LinkId,
        promptly: bool,
    },
    CloseLink {
        link: LinkId,
    },
    /// Keep for the next start, in place of the site's last. Nothing waits for it, and it may fail.
    Store(SealedSlice),
    Forget(SiteId),
    Trace(Trace),
    /// For the log: something that an operator may want to know of, such as a takeover.
    Notice(String),
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Counters {
    /// Every copy of every frame, and every packet of heartbeats that has no frame in it.
    pub frames_in: u64,
    /// Every copy of every frame.
    pub frames_out: u64,
    pub readings: u64,
    pub writes: u64,
    pub renewals: u64,
    pub takeovers: u64,
    /// Answers that were too old to act on when they arrived: the links are too slow for the plan.
    pub late_answers: u64,
    pub malformed: u64,
    /// Spoke for a site that the sender may not host, came from the revoked, or had a bad seal.
    pub forged: u64,
    /// Came twice, or was meant for an earlier start of either end.
    pub replayed: u64,
}

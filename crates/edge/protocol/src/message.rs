//! Everything that nodes say to each other in datagrams. A datagram holds any number of messages.

use std::time::Duration;

use poletop_plan::permit::{PermitRequest, PermitRequests, SealedPermits};
use poletop_plan::schedule::ScheduleTalk;
use poletop_plan::{NodeId, OperatorRevocation, Revision, SealedAssignment, SignedRevocation, SiteId};
use serde::{Deserialize, Serialize};

use crate::directives::{DirectiveTalk, HeadcountTalk};
use crate::edge::Unaddressed;
pub use crate::edge::{Channel, Note, Span};
use crate::host::Mirror;
use crate::link::Doorbell;
use crate::link::{Fragment, Lacking, Proof, Taken};
use crate::record::{self, RecordTalk};

/// A change that could have made the atoms of some of a gateway's timers false.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Narrowing {
    pub revision: Revision,
    /// Under that revision they were false whatever the readings.
    pub is_certain: bool,
    /// Their places among the assignment's [timers](poletop_plan::Output::timers).
    pub timers: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Along an edge of a tree. All control is in these.
    Note(Note),
    /// Between the hosts of one part.
    Mirror(Mirror),
    /// The same, with an alias for its channel. Only [`link`](crate::link) sees this.
    Aliased(u8, Unaddressed),
    /// Between controllers.
    Slices(SliceTalk),

    /// From a gateway to a controller, which answers with `Receipt`, and first with `Assignment` if it has a newer one.
    CheckIn(CheckIn),
    Receipt(Receipt),
    /// With the revocations that the gateway lacks, and the ages of its change and of those just before, which it may have missed.
    /// Last comes what earlier changes did to its timers.
    Assignment(Box<SealedAssignment>, Vec<SignedRevocation>, Vec<(Revision, Age)>, Vec<Narrowing>),

    /// For an operator who is looking. See [`report`](crate::report). Neither is ever on the control path.
    Question(Vec<u8>),
    Reply(Vec<u8>),

    /// Keeps an idle session's clocks fresh. Answered by `Pong`.
    Ping,
    Pong,
    /// A piece of a message that is too long for a datagram.
    Fragment(Fragment),
    /// Answered with those pieces.
    Lacking(Lacking),
    /// To a gateway: a slice of this revision has it, or has dropped it. It is repeated until it is `Noted`.
    Reminder(Revision),
    Noted(Revision),

    /// From a controller to each keeper's board.
    PermitRequests(PermitRequests),
    /// From the leader's board to that controller, and from there to each of the gateways.
    Permits(SealedPermits),
    /// These gateways hold devices that are no longer theirs. From the leader's board to every depot, and on to each.
    Summons(Vec<NodeId>),

    /// Between controllers, in reply to a note that asks: the sender has no part for it. `was_up` is the note's direction.
    NoSuchPart {
        channel: Channel,
        was_up: bool,
    },
    /// From a gateway, in reply to a call: it has no leaf for it, and is being served under another plan.
    NoSuchDuty(Channel),
    /// Between a gateway and a controller that keeps its record, and on to the keepers.
    Record(RecordTalk),

    /// Overrides, between any two nodes.
    Directives(DirectiveTalk),
    /// Whether they are in force.
    Headcount(HeadcountTalk),
    Schedules(ScheduleTalk),

    /// From a site's first host to its first gateway, which answers with an empty one. After a loss, from there to any
    /// controller, and on to the keepers' boards.
    RevokedOperators(Vec<OperatorRevocation>),

    /// From a gateway, which will be heard again within so many seconds, unless that is 0.
    Keepalive(u8),
    /// To a gateway: these hosts are waiting to hear from it. From a host to a twin: it has not met these gateways.
    Wanted(Vec<NodeId>),
    /// For a note that [asks](Note::receipt) for one. The receiver's [`link`](crate::link) sends it.
    NoteReceipt(Channel, u8),
    /// From a controller to its depots, or from a depot to the keepers' boards, in case it loses its disk.
    KeepDoorbells(Vec<Doorbell>),
    /// The other way, once it has restarted.
    YourDoorbells(Vec<Doorbell>),

    /// From a gateway to the controller that gave it, with a proof for each of its other hosts.
    Taken(Taken, Vec<(NodeId, Proof)>),
    /// From there to one of those, with the proof of each gateway.
    TakenBy(Taken, Vec<(NodeId, Proof)>),
    /// The sender is short of time, and [rests](crate::link::Links::rest) for this long. Only [`link`](crate::link) sees this.
    Rest(Age),
}

/// How slices spread. See the controller's `stock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SliceTalk {
    /// The slices that the sender has. Answered by `Stocked`.
    Have(Vec<(SiteId, Revision)>),
    /// `Have` in short, for when nothing is thought to be amiss. Answered only if the receiver's slices differ.
    HaveStill {
        digest: [u8; 4],
        newest: (SiteId, Revision),
    },
    /// `is_empty` if the sender has no slice at all for the receiver, and so knows nothing.
    Stocked {
        is_empty: bool,
        newer: Vec<Offer>,
    },
    /// The sender has just got these.
    Offers(Vec<Offer>),
    /// Answered with the slices.
    Want(Vec<SiteId>),
    /// The same, for those that were offered as pending.
    WantPending(Vec<SiteId>),
    /// `Offers`, which are each to be sent back in `Confirmed` once the slice has arrived.
    Confirm(Vec<Offer>),
    Confirmed(Vec<Offer>),
    /// A gateway has shown the sender that this revision has begun.
    Begun(Revision),
    /// Encoded slices that are too small to be worth a stream.
    Sent(Vec<u8>),
    /// From a keeper's board that has no slice at all. Answered by `Have`.
    WhatHaveYou,
    /// From a depot to the keepers' boards, once: most of the gateways that it hosts have taken this revision.
    Taken(Revision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offer {
    pub site: SiteId,
    pub revision: Revision,
    pub bytes: u32,
    /// It is being sent without being asked for.
    pub is_coming: bool,
    /// Its revision has yet to begin.
    pub is_pending: bool,
    pub age: Age,
}

/// How long ago a change was published, at least. Beyond about 6 s that is of no use, and is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(u8);

impl Age {
    pub const UNKNOWN: Age = Age(u8::MAX);
    const UNIT: Duration = Duration::from_millis(25);

    pub fn known(self) -> Option<Duration> {
        (self != Age::UNKNOWN).then(|| Age::UNIT * self.0.into())
    }

    pub fn after(self, time: Duration) -> Age {
        self.known().map_or(Age::UNKNOWN, |age| (age + time).into())
    }
}

impl From<Duration> for Age {
    fn from(age: Duration) -> Age {
        (age.as_millis() / Age::UNIT.as_millis()).try_into().map_or(Age::UNKNOWN, Age)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIn {
    /// Of the gateway's assignment, if that has any duties, and so is from a slice.
    pub site: Option<SiteId>,
    /// Of its assignment, or 0.
    pub revision: Revision,
    /// How many revocations it knows.
    pub revocations: u32,
    /// For the keepers, while the gateway needs a permit.
    pub request: Option<PermitRequest>,
    /// No depot answers the gateway, or none has brought it a permit, so any controller is to pass the request on.
    pub lacks_a_depot: bool,
    /// Once it has a permit.
    pub remit: Option<Remit>,
}

/// What a gateway may write to. Its hosts remember this for it, in case it loses its disk while there is no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remit {
    /// A digest of the devices that both its assignment and its permit have.
    pub devices: u64,
    /// Of its newest plan, or of its assignment if that has none.
    pub revision: Revision,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// Of the newest slice that has the gateway, or that has dropped it. A revocation counts as
    /// dropping every gateway that the controller has no slice for. 0 if it knows of none.
    pub revision: Revision,
    /// Whether that slice has it.
    pub is_assigned: bool,
    /// Whether the controller is a depot, or in an area that has none. It then passes every request on to the keepers.
    pub is_depot: bool,
    /// Whether the controller has lately been overloaded. The gateway then asks it seldom.
    pub is_strained: bool,
    /// The last [`CheckIn::remit`] that it has had from any start of the gateway.
    pub remit: Option<Remit>,
    /// Of the record that it keeps for the gateway.
    pub record: record::Name,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    // Most fit in this, and would otherwise be moved three times as they grow.
    postcard::to_extend(value, Vec::with_capacity(64)).expect("messages always encode")
}

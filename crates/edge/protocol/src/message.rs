//! Everything that nodes say to each other in datagrams. A datagram holds any number of messages.

use std::sync::Arc;

use poletop_plan::permit::{PermitRequest, PermitRequests, SealedPermits};
use poletop_plan::{NodeId, PlanName, Revision, SealedAssignment, SignedRevocation, SiteId};
use serde::{Deserialize, Serialize};

use crate::Frame;
use crate::directives::{DirectiveTalk, HeadcountTalk};
use crate::link::{Fragment, Lacking};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Along an edge of a tree. All control is in these.
    Note(Note),
    /// Between controllers.
    Slices(SliceTalk),

    /// From a gateway to a controller, which answers with `Receipt`, and first with `Assignment` if it has a newer one.
    CheckIn(CheckIn),
    Receipt(Receipt),
    /// With the revocations that the gateway lacks.
    Assignment(Box<SealedAssignment>, Vec<SignedRevocation>),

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
    /// To the other hosts of a site: this part of an old plan is still being computed, so they are to keep it.
    InUse(Channel),
    /// From a gateway, in reply to a note that asks: it has no leaf for it, and its assignment is of this revision.
    NoSuchDuty(Channel, Revision),
    /// With the receipt to a gateway that has no permit: the newest stamp in the last word of its commands that the sender has seen.
    LastStamp(u64),

    /// Overrides, between any two nodes.
    Directives(DirectiveTalk),
    /// Whether they are in force.
    Headcount(HeadcountTalk),
}

/// An edge of a scope's tree, named by its lower end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Channel {
    pub plan: PlanName,
    pub child: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub channel: Channel,
    pub flags: Flags,
    /// Rises throughout one start of the sender. A note that a later one has overtaken is dropped.
    pub number: u64,
    /// The newest number that the sender has had from the receiver on this edge.
    pub echo: u64,
    /// The age of the sender's frame in milliseconds, and the frame. It is left out once the receiver has echoed it.
    pub frame: Option<(u16, Arc<Frame>)>,
    /// The id of one of the receiver's frames, and the sender's bands around its words. Left out in the same way.
    #[serde(with = "shortened")]
    pub bands: Option<(u64, Arc<[u8]>)>,
    /// The sender is waiting for a frame whose readings were all taken after this many milliseconds from now.
    pub awaits_ms: Option<i16>,
}

/// Neighbouring words mostly have the same kind of band.
mod shortened {
    use poletop_plan::repeats::{lengthen, shorten};
    use serde::{Deserializer, Serializer, de};

    use super::{Arc, Deserialize, Serialize};

    type Bands = Option<(u64, Arc<[u8]>)>;

    pub fn serialize<S: Serializer>(bands: &Bands, serializer: S) -> Result<S::Ok, S::Error> {
        bands.as_ref().map(|(id, bytes)| (id, shorten::<Vec<u8>>(bytes))).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bands, D::Error> {
        let Some((id, short)) = Option::<(u64, Vec<u8>)>::deserialize(deserializer)? else { return Ok(None) };
        let bytes: Vec<u8> = lengthen(&short).ok_or_else(|| de::Error::custom("damaged bands"))?;
        Ok(Some((id, bytes.into())))
    }
}

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
    pub struct Flags: u8 {
        /// It goes from a child to its parent.
        const UP = 1;
        /// Reply at once.
        const ASK = 2;
        /// Wake this part, and keep it awake.
        const WANT = 4;
        /// The sender cannot hear another of its neighbours, and the fault may be its own. So ask its standby as well.
        /// From a gateway it means that none of its hosts replies.
        const STUCK = 8;
        /// The sender has been overloaded lately, so its silence is slowness, and repeats would only add to that.
        const STRAINED = 16;
        /// The sender has few neighbours below it, so its link has room for more packets to and from each.
        const ROOMY = 32;
        /// The sender serves so many gateways that a narrow link has room for little more than a packet a tick from each.
        const CROWDED = 64;
        /// The sender is one of those, and is never calm. It asks with each sample, so it need not be asked, or told between.
        const POLLING = 128;
    }
}

/// How slices spread. See the controller's `stock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SliceTalk {
    /// The slices that the sender has. Answered by `Stocked`.
    Have(Vec<(SiteId, Revision)>),
    /// `Have` in short, for when nothing is thought to be amiss. Answered only if the receiver's slices differ.
    HaveStill { digest: [u8; 4], newest: (SiteId, Revision) },
    /// `is_empty` if the sender has no slice at all for the receiver, and so knows nothing.
    Stocked { is_empty: bool, newer: Vec<Offer> },
    /// The sender has just got these.
    Offers(Vec<Offer>),
    /// Answered with the slices.
    Want(Vec<SiteId>),
    /// Encoded slices that are too small to be worth a stream.
    Sent(Vec<u8>),
    /// From a keeper's board that has no slice at all. Answered by `Have`.
    WhatHaveYou,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub site: SiteId,
    pub revision: Revision,
    pub bytes: u32,
    /// It is being sent without being asked for.
    pub is_coming: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIn {
    /// Of the gateway's assignment, if it has one.
    pub site: Option<SiteId>,
    /// Of that assignment, or 0.
    pub revision: Revision,
    /// How many revocations it knows.
    pub revocations: u32,
    /// For the keepers, while the gateway needs a permit.
    pub request: Option<PermitRequest>,
    /// No depot answers the gateway, or none has brought it a permit, so any controller is to pass the request on.
    pub lacks_a_depot: bool,
    /// Once it has a permit.
    pub claim: Option<Claim>,
}

impl CheckIn {
    /// Of the commands that it has word of for the keepers.
    pub fn newest_stamp(&self) -> Option<u64> {
        self.request.as_ref()?.sent.as_ref()?.commands.iter().map(|command| command.stamp).max()
    }
}

/// What a gateway may write to. Its hosts remember this for it, in case it loses its disk while there is no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// A digest of the devices that both its assignment and its permit have.
    pub devices: u64,
    /// Of its newest plan.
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
    /// Whether it has already passed on the keepers' answer to the search in this check-in. That is longer, and may be lost.
    pub is_answered: bool,
    /// As [`Flags::STRAINED`]. The gateway then asks it seldom.
    pub is_strained: bool,
    /// The last [`CheckIn::claim`] that it has had from any start of the gateway.
    pub claim: Option<Claim>,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages always encode")
}

//! What controllers say to each other. A packet is a greeting, or a session's tag and then any number of messages.

use std::sync::Arc;
use std::time::Duration;

use poletop_device::Epoch;
use poletop_plan::{PlanName, Revision, SiteId};
use serde::{Deserialize, Serialize};

use crate::time::Stamp;

/// Stands where a tag would. Tags are odd; a later version of this protocol takes another even number.
pub const GREETING: u32 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub boot: u64,
    pub clock: i64,
    /// The receiver's boot, as far as the sender knows.
    pub knows: Option<u64>,
}

/// Binds a packet to one start of its sender and one of its receiver, so that numbers and stamps mean what they say.
pub fn tag(sender_boot: u64, receiver_boot: u64) -> u32 {
    let mixed = (sender_boot ^ receiver_boot.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed >> 32) as u32 | 1
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Up(Frame),
    /// With the number of the child's choice that it answers.
    Down(Frame, u64),
    /// An urgent `Down` arrived. Nothing else needs this: a `Down` acknowledges an `Up`, and is resent when that is.
    Ack(Channel, u64),
    /// A parent that has just started asks a child for its frame.
    Call {
        channel: Channel,
        site: SiteId,
        epoch: Epoch,
    },
    /// Answers `Call`: the site is alive, so it must not be counted as silent.
    ChildNotReady(Channel),
    /// Answers `Up`, likewise.
    ParentNotReady(Channel),

    /// From the holder of a site to its other hosts. `None` is the sender's own site.
    Heartbeat {
        site: Option<SiteId>,
        epoch: Epoch,
        health: Health,
        next_in: Hundredths,
    },
    /// Answered at once by `Pong` with the same stamp, and by any heartbeats that the sender is owed.
    Ping(Stamp),
    Pong(Stamp),
    /// The sender's clock in milliseconds, and the least that the receiver's can read as it is sent.
    Clock(i64, Stamp),

    /// The slices that the sender has. Answered by `Stocked`.
    Have(Vec<(SiteId, Revision)>),
    /// `is_empty` if the sender has no slice at all for the receiver, and so knows nothing.
    Stocked {
        is_empty: bool,
        newer: Vec<Offer>,
    },
    /// The sender has just got these.
    Offers(Vec<Offer>),
    /// Answered with the slices, in bulk.
    Want(Vec<SiteId>),

    /// A piece of a message too long for a packet. A resend has the same `id`, so it fills the gaps.
    Fragment {
        id: u32,
        index: u16,
        count: u16,
        bytes: Vec<u8>,
    },

    /// Answered by `Found` with the same stamp, and only by the site's holder.
    Seek(SiteId, Stamp),
    Found {
        site: SiteId,
        stamp: Stamp,
        /// It is not about to lose the site, so its neighbours may move to be with it.
        is_staying: bool,
    },

    /// `Have` in short, for when nothing is thought to be amiss. Answered only if the receiver's slices differ.
    HaveStill {
        digest: [u8; 4],
        newest: (SiteId, Revision),
    },

    /// To each host of a site, at every tick: a neighbour in this plan does not hear the holder, and would take a stand-in.
    Missed(SiteId, PlanName, MissedBy),
    /// The commonest `Heartbeat` in short: for the sender's own site, and well.
    Pulse(Epoch, Hundredths),
    /// Answers `Up`: the sender has given the site up, so the child need not wait to miss it.
    ParentMoved(Channel),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissedBy {
    Parent,
    Child,
}

/// Of one who speaks for a site. The greater is believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Authority {
    /// Or else a stand-in.
    pub is_holder: bool,
    pub epoch: Epoch,
}

impl Authority {
    pub fn holder(epoch: Epoch) -> Authority {
        Authority { is_holder: true, epoch }
    }
}

impl Message {
    pub fn heartbeat(site: Option<SiteId>, epoch: Epoch, health: Health, next_in: Hundredths) -> Message {
        match (site, health) {
            (None, Health::Well) => Message::Pulse(epoch, next_in),
            _ => Message::Heartbeat { site, epoch, health, next_in },
        }
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(self, Message::Heartbeat { .. } | Message::Pulse(..))
    }

    pub fn is_frame(&self) -> bool {
        matches!(self, Message::Up(_) | Message::Down(..))
    }
}

/// A short time, in one byte.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hundredths(u8);

impl Hundredths {
    pub fn at_least(time: Duration) -> Hundredths {
        Hundredths(time.as_millis().div_ceil(10).try_into().unwrap_or(u8::MAX))
    }

    pub fn duration(self) -> Duration {
        Duration::from_millis(10) * self.0.into()
    }
}

/// What a holder says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    Well,
    /// It does not hear its devices.
    Blind,
    /// It hears its devices, but has long been out of touch with its tree.
    Stranded,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub site: SiteId,
    pub revision: Revision,
    pub bytes: u32,
    /// It is being sent without being asked for.
    pub is_coming: bool,
}

/// An edge of a scope's tree, named by its lower end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Channel {
    pub plan: PlanName,
    pub child: u32,
}

/// The whole present content of a channel. It replaces the one before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub channel: Channel,
    /// Of the sender's hold on its site.
    pub epoch: Epoch,
    /// Of the choice or answer; rises throughout the sender's boot.
    pub number: u64,
    /// When the oldest reading behind these rows was taken.
    pub oldest: Stamp,
    pub flags: Flags,
    pub rows: Arc<[u8]>,
}

impl Frame {
    pub fn authority(&self) -> Authority {
        Authority { is_holder: !self.flags.contains(Flags::STAND_IN), epoch: self.epoch }
    }
}

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
    pub struct Flags: u8 {
        /// Sent out of turn; pass it on at once.
        const URGENT = 1;
        /// Going up, some site below still needs this plan. Going down, some site anywhere does.
        const NEEDED = 2;
        /// Going up: the child has not been hearing its parent.
        const UNANSWERED = 4;
        /// Going down: the root was not heard, so marks here mean "unknown", and running leases may stand.
        const PARTIAL = 8;
        /// A reading behind it has stepped: pass it on soon. Unlike an urgent frame it is not acknowledged.
        const STEP = 16;
        /// Going down: the parent has many children, and asks for fewer frames if the leases allow.
        const CROWDED = 32;
        /// The sender does not hold its site.
        const STAND_IN = 64;
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("messages always encode")
}

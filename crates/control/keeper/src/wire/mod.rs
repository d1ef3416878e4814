//! What keepers say to each other.

mod packing;
mod parcels;
mod raft_message;

use std::time::Duration;

pub use parcels::{Contents, Parcels, Piece, Receipt};
use poletop_plan::{AnyRevocation, Memory, NodeId, Revision};
pub use raft_message::{Entry, Load, RaftMessage};
use serde::{Deserialize, Serialize};

use crate::clock::Source;
use crate::divergence::LastSaved;
use crate::ledger::{Incarnation, ModelHash, Tip};

const VERSION: u8 = 7;

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub route: Route,
    /// Whether its author has lately had anything on the direct link from the keeper that it is for.
    pub hears_you: bool,
    /// Whether its author is a member, and lacks no archived record that it could still get.
    pub has_archive: bool,
    /// The highest revision that the sender knows a controller to have seen.
    pub seen: Revision,
    pub body: Body,
    /// See `recalling`. There are nearly always none, and then not even their number is sent.
    pub lost_revocations: Vec<AnyRevocation>,
}

/// Which leg of its way an envelope is on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Route {
    Direct,
    /// To be passed on to this keeper...
    For(NodeId),
    /// ...and passed on from this one.
    From(NodeId),
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Raft(RaftMessage),
    /// Wants a report in return. From a founder, it also asks for a pledge.
    Ask {
        question: Question,
        report: Report,
    },
    /// A leader also reports unasked.
    Report {
        question: Option<Question>,
        report: Report,
    },
    Apply(Application),
    Piece(Piece),
    Receipt(Receipt),
    /// From a follower to its leader, with a number for the answer.
    WhatIsSaved(u64),
    /// Nothing later than this revision had been saved when that question came.
    Saved {
        number: u64,
        revision: Revision,
        overrides: crate::overrides::LeadersWord,
    },
    /// To a leader: its author had no memory for an entry or a snapshot.
    NoRoom,
    /// To a leader: the bytes of memory that its author has to spare.
    Spare(usize),
    /// To a leader: its author's own.
    Alarms(Vec<String>),
    /// The history's line for a stop that its author has passed on.
    UnsavedStop(crate::Record),
    /// To a leader: lines that its history lacks. See `set_aside`.
    SetAside(Vec<String>),
    /// From a leader, with a number for the answer: has the receiver passed on a stop that is not saved?
    AnyStops(u64),
    NoStops(u64),
}

/// Comes back with the answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Question {
    /// Of a founding.
    pub round: u64,
}

/// How a keeper stands, for those who have no leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub tip: Tip,
    /// It follows the envelope, where a build that does not know it takes no notice of it.
    #[serde(skip)]
    pub last_saved: Option<LastSaved>,
    pub promised: u64,
    /// Whether it has an administrator's word that its disk is no copy. See `intact`.
    pub is_vouched: bool,
    /// See [`Ledger::kept`](crate::ledger::Ledger::kept).
    pub kept: Revision,
    /// The keepers, by the slice of the controller on its board.
    pub rumoured: Vec<NodeId>,
    pub clock: (Source, Duration),
    /// Those that a snapshot need not bring.
    pub models: Vec<ModelHash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// `wanted` is whether the receiver has a seat or is to have one, and `holder` is who is in it.
    Leading {
        founder: Incarnation,
        wanted: bool,
        holder: Option<Incarnation>,
    },
    Following,
    /// A member with no leader. It is `stuck` once that has lasted longer than elections do.
    Electing {
        stuck: bool,
    },
    Outside,
    /// To the era that the report has as `promised`. A founder is pledged to itself.
    Pledged {
        founder: Incarnation,
    },
    DiskFailed,
}

/// A new incarnation asks for its keeper's seat.
#[derive(Serialize, Deserialize)]
pub struct Application {
    pub founder: Incarnation,
    pub applicant: Incarnation,
    /// Whom it means to replace. So a late application from a dead incarnation cannot unseat a live one.
    pub holder: Option<Incarnation>,
    /// As in a report.
    #[serde(skip)]
    pub last_saved: Option<LastSaved>,
}

impl Standing {
    /// Whether it could pledge itself to a founder.
    pub fn is_free(&self) -> bool {
        matches!(self, Standing::Outside | Standing::Electing { .. })
    }
}

impl Envelope {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![VERSION]).expect("a message always encodes");
        let last_saved = match &self.body {
            Body::Ask { report, .. } | Body::Report { report, .. } => report.last_saved,
            Body::Apply(application) => application.last_saved,
            _ => None,
        };
        if last_saved.is_some() {
            return postcard::to_extend(&last_saved, bytes).expect("a message always encodes");
        }
        bytes.pop_if(|_| self.lost_revocations.is_empty());
        bytes
    }

    pub fn decode(bytes: &[u8], memory: Memory) -> Option<Envelope> {
        let padded = [bytes.strip_prefix(&[VERSION])?, &[0, 0]].concat();
        let (mut envelope, last_saved): (Envelope, _) = memory.decode(&padded).ok()?;
        match &mut envelope.body {
            Body::Ask { report, .. } | Body::Report { report, .. } => report.last_saved = last_saved,
            Body::Apply(application) => application.last_saved = last_saved,
            _ => {}
        }
        Some(envelope)
    }
}

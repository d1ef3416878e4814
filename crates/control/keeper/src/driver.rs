//! What the keeper asks of whoever drives it: the daemon or the simulator.

use std::sync::Arc;

use poletop_plan::permit::ForGateways;
use poletop_plan::{Contact, NodeId, Revision, SealedSlice};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Chore, CoverJob, Job, Record, Snapshot};

/// Signs the body of a slice, or permits.
pub type Seal = Arc<dyn Fn(&[u8]) -> Vec<u8> + Send + Sync>;

/// Given a gateway's word that it has let go and the signature on that, tells which gateway signed it, if any did.
pub type Signer = Box<dyn Fn(&[u8], &[u8]) -> Option<NodeId> + Send>;

/// Given the statement of a change and a signature, names the administrator who signed it, if any did.
pub type Administrator = Box<dyn Fn(&str, &[u8]) -> Option<String> + Send>;

pub struct Config {
    /// Of the controller on this board.
    pub name: String,
    /// Random, and new at each start. It seeds all that the keeper draws.
    pub boot: u64,
    /// Those that the cluster began with. They matter only while the disk is empty.
    pub keepers: Vec<Contact>,
    pub seal: Seal,
    pub signer: Signer,
}

/// The driver's own number for one change or read. Each gets exactly one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

pub enum Action {
    /// A bulk message for the keeper on another board, of at most some 256 kB. It may be lost, repeated or overtaken.
    Send { to: NodeId, bytes: Vec<u8> },
    /// Where a keeper is. Comes before the first message to it, unless it called first.
    Contact(Contact),
    /// A disk is a list of records. Append this one, or with `replace` make it the only one; sync; and answer with
    /// `handle_written`. A crash may lose or tear an append, but must leave a replacement done or not done.
    Write { record: Vec<u8>, replace: bool },
    /// The oldest records of the history, which the keeper no longer has. They must be synced before any later
    /// [`Action::Write`], since that may take them off the disk. After a restart some may come again.
    Archive(Vec<Record>),
    /// Run it where it holds nothing up, and answer with `handle_compiled`. There are two at a time at most: one
    /// that judges a shadow program, and one other.
    Compile(Job),
    /// Run it on another thread, without waiting for any compile, and answer with `handle_covered`. There is one at a time.
    Cover(CoverJob),
    /// Run it on another thread, behind no other, and answer with `handle_done`.
    Chore(Chore),
    /// For `Controller::publish`: every slice of a saved revision.
    Publish { revision: Revision, slices: poletop_controller::Publication, push: bool },
    /// For `Controller::begin_canvass`: some slices of a first plan or a restore, which is not saved. They must not be handed out.
    Canvass(Vec<SealedSlice>),
    /// For `Controller::send_to_gateways`. It may be lost.
    SendToGateways(ForGateways),
    /// To `submit`.
    Answer { ticket: Ticket, answer: Answer },
    /// To `read`.
    Read { ticket: Ticket, result: Result<Snapshot, Unavailable> },
    /// Something that a person should hear of.
    Alarm(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Answer {
    /// Synced at a majority of the keepers, and at two or more.
    Saved { revision: u64, warnings: String },
    /// Nothing changed.
    Refused { reason: String },
    /// This attempt has had no effect and will have none. Try again, elsewhere or later.
    Unavailable(Unavailable),
    /// It may yet be saved. Send it again with the same id to find out.
    Unknown { reason: String },
}

impl Answer {
    pub(crate) fn revision(&self) -> Option<Revision> {
        if let Answer::Saved { revision, .. } = *self { Some(Revision(revision)) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unavailable {
    pub reason: String,
    /// Whom to ask, if this keeper knows.
    pub leader: Option<String>,
}

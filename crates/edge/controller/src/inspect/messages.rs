//! What a keeper may ask of a controller, and what it is told.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_plan::{KeyGeneration, NodeId, PlanName, Revision, SiteId};
use poletop_protocol::history::{Cursor, Pace};
use poletop_protocol::report::Report;
use serde::{Deserialize, Serialize};

use super::{Checkup, Tally};
use crate::Remote;

/// One bulk message. A depot relays for its area, so that a keeper needs no connection to any pole.
#[derive(Debug, Serialize, Deserialize)]
pub enum Inspection {
    /// From a keeper to its relay.
    Errand(Vec<Letter<Question>>),
    Ask(u64, Question),
    Reply(u64, Vec<u8>),
    /// Each is a packed [`Reply`], which is opened away from the control thread.
    Replies(Vec<Letter<Vec<u8>>>),
    /// The reply to a checkup of a host that has nothing to tell, with a tally for each group.
    Well(u64, Builds, Vec<Tally>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter<T> {
    /// Who is asked, or who replies.
    pub controller: NodeId,
    /// The keeper's number for the question.
    pub id: u64,
    pub content: T,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// About every site that the controller may host. It asks the gateways of those that it is the first host of, or is
    /// computing.
    Survey,
    /// For the reports of these gateways, each naming the answers that it has obeyed. The program need not use them.
    Gateways(Vec<NodeId>),
    /// Remember this plan's steps for a few seconds from now, and tell these, which were remembered earlier.
    Recall(PlanName, Vec<Remote>),
    /// For the reports of the gateways that made these steps, each with the readings that it took for them.
    Readings(Vec<Remote>),
    /// For what these gateways remember of the periods after these.
    History(Pace, Vec<(NodeId, Cursor)>),
    /// As `Survey`, but each site that is well is only said to be so.
    Checkup(Checkup),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// To all but `Recall`.
    Surveyed(Survey),
    /// Without those that are not remembered.
    Recalled(Vec<(Remote, Step)>),
    Summed(Sum),
    /// The relay says so for a controller that it cannot ask.
    SpeaksAnotherProtocol,
}

/// A relay's reply for several hosts that are well.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sum {
    /// Of the questions that they were asked, by what they run.
    pub ids: BTreeMap<Builds, Vec<u64>>,
    /// By group.
    pub tallies: BTreeMap<u32, Tally>,
}

impl Sum {
    /// Its letter has this in place of a controller.
    pub const SENDER: NodeId = NodeId(0);
}

/// What one host runs, and the gateways whose reports it has left out. Those all run the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Builds {
    pub controller: Arc<str>,
    pub gateways: Arc<str>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    pub builds: Builds,
    pub sites: Vec<SiteSurvey>,
    /// For each gateway that was asked. A silent one has none.
    pub reports: BTreeMap<NodeId, Option<Report>>,
    /// How long ago each of the silent last sent anything, if it ever has.
    pub silences_s: BTreeMap<NodeId, u32>,
    /// Of the controller's own key.
    pub key_generation: KeyGeneration,
}

/// Of one site that the controller may host.
#[derive(Debug, Serialize, Deserialize)]
pub struct SiteSurvey {
    pub site: SiteId,
    pub revision: Revision,
    /// Whether any of the site's parts is in use here.
    pub is_computing: bool,
    /// The parents and children that those parts do not hear.
    pub silent: Vec<SiteId>,
    /// The gateways whose shares they refuse, as more than their devices could have read.
    pub refused: Vec<NodeId>,
    /// The gateways that are heard, and have not taken a plan in the time that a change should take.
    pub behind: Vec<NodeId>,
    /// A checkup found nothing amiss, so its gateways' reports are left out.
    pub is_well: bool,
}

/// A choice or an answer of one part. The cut behind an answer is found as in [`Trace`](crate::Trace).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    /// Of the part in its tree.
    pub position: u32,
    /// For an answer, the parent's answer that it was made from.
    pub parent: Option<Remote>,
    /// The choice of each child that was heard.
    pub children: Vec<Option<Remote>>,
    /// For each gateway that was heard: the age in milliseconds of its oldest reading, and its choice.
    pub gateways: Vec<Option<(u32, Remote)>>,
}

impl Question {
    pub fn checkup(&self) -> Option<&Checkup> {
        if let Question::Checkup(checkup) = self { Some(checkup) } else { None }
    }
}

impl Reply {
    /// Anything shorter is only wrapped, which is far quicker to open.
    const SHORT: usize = 128;
    const LARGEST: usize = 16 << 20;

    /// Deflated, at the fastest level: a survey says much the same of each device.
    pub fn pack(&self) -> Vec<u8> {
        let plain = poletop_protocol::message::encode(self);
        miniz_oxide::deflate::compress_to_vec(&plain, u8::from(plain.len() > Reply::SHORT))
    }

    pub fn unpack(bytes: &[u8]) -> Option<Reply> {
        postcard::from_bytes(&miniz_oxide::inflate::decompress_to_vec_with_limit(bytes, Reply::LARGEST).ok()?).ok()
    }
}

/// For `Controller::inquire`, once the transport has been given the contacts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Errand {
    pub relay: NodeId,
    pub contacts: Vec<poletop_plan::Contact>,
    pub questions: Vec<Letter<Question>>,
}

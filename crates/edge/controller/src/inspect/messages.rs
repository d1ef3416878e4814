//! What a keeper may ask of a controller, and what it is told.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{ControllerId, DeviceName, PlanName, Revision, SiteId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Remote;

/// The name of an output, and a device's id.
pub type OutputOfDevice = (Arc<str>, Arc<str>);

/// One bulk message. A depot relays for its area, so that a keeper needs no connection to any pole.
#[derive(Debug, Serialize, Deserialize)]
pub enum Inspection {
    /// From a keeper to its relay.
    Errand(Vec<Letter<Question>>),
    Ask(u64, Question),
    Reply(u64, Vec<u8>),
    /// Each is a packed [`Reply`], which is opened away from the control thread.
    Replies(Vec<Letter<Vec<u8>>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter<T> {
    /// Who is asked, or who replies.
    pub controller: ControllerId,
    /// The keeper's number for the question.
    pub id: u64,
    pub content: T,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Survey,
    /// For readings that the program in force does not use.
    Peek(Vec<(DeviceName, Wanted)>),
    /// Remember this plan's steps for a few seconds, and tell the latest that was served to this output and device.
    Capture(PlanName, Option<OutputOfDevice>),
    /// These captured steps, and those here that they lead to.
    Recall(Vec<Remote>),
}

/// In the order of [`Question`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Surveyed(Vec<SiteSurvey>),
    Peeked(Vec<InputReadings>),
    Captured(Option<Served>),
    Recalled(Vec<(Remote, Step)>),
}

/// Of one site that the controller may host.
#[derive(Debug, Serialize, Deserialize)]
pub struct SiteSurvey {
    pub site: SiteId,
    pub revision: Revision,
    pub held: Option<Held>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Held {
    pub epoch: Epoch,
    /// Parents and children.
    pub silent: Vec<SiteId>,
    /// Without those that are old enough to count as missing.
    pub readings: Vec<InputReadings>,
    pub missing: usize,
    pub setpoints: Vec<OutputSetpoints>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputReadings {
    pub input: Wanted,
    pub readings: Vec<Reading>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub device: Arc<str>,
    pub age_ms: u32,
    pub values: SmallVec<[Number; 2]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct OutputSetpoints {
    pub output: Arc<str>,
    /// By device.
    pub setpoints: Vec<(Arc<str>, InForce)>,
}

/// A setpoint that an answer wrote, renewed or found in force.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Served {
    pub answer: Remote,
    pub in_force: InForce,
}

/// The cut behind an answer is found as in [`Trace`](crate::Trace).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Chose { site: SiteId, readings: Vec<InputReadings>, children: Vec<Remote> },
    Answered { choice: Remote, parent: Option<Remote> },
}

impl Reply {
    const LARGEST: usize = 16 << 20;

    /// Deflated, at the fastest level: a survey says much the same of each device.
    pub(crate) fn pack(&self) -> Vec<u8> {
        miniz_oxide::deflate::compress_to_vec(&poletop_protocol::message::encode(self), 1)
    }

    pub fn unpack(bytes: &[u8]) -> Option<Reply> {
        postcard::from_bytes(&miniz_oxide::inflate::decompress_to_vec_with_limit(bytes, Reply::LARGEST).ok()?).ok()
    }
}

impl Step {
    /// Where the search for the cut goes from here.
    pub fn leads_to(&self) -> &[Remote] {
        match self {
            Step::Chose { children, .. } => children,
            Step::Answered { parent: Some(next), .. } | Step::Answered { choice: next, .. } => {
                std::slice::from_ref(next)
            }
        }
    }
}

impl InputReadings {
    pub(crate) fn add(all: &mut Vec<InputReadings>, input: &Wanted, reading: Reading) {
        match all.iter_mut().find(|known| known.input == *input) {
            Some(known) => known.readings.push(reading),
            None => all.push(InputReadings { input: input.clone(), readings: vec![reading] }),
        }
    }
}

/// For `Controller::inquire`, once the transport has been given the contacts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Errand {
    pub relay: ControllerId,
    pub contacts: Vec<poletop_plan::Contact>,
    pub questions: Vec<Letter<Question>>,
}

/// An input, and which of its columns to report, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Rule,
    Failsafe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setpoint {
    pub revision: Revision,
    pub version: u64,
    pub value: Number,
    pub source: Source,
    pub failsafe: Number,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InForce {
    pub setpoint: Setpoint,
    pub lapsed: bool,
}

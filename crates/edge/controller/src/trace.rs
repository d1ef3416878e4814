//! Which readings were behind each setpoint, for a checker to confirm against the plant's record.
//!
//! To find the cut behind a write: from `Served`, follow `Answered::parent` up until there is none, take that answer's
//! choice, and expand it through `Chose::children`. All other readings count as missing.

use poletop_device::DeviceTime;
use poletop_number::Number;
use poletop_plan::{ControllerId, Input, Output, PlanName, Revision, SiteId};
use serde::{Deserialize, Serialize};

/// Numbers are unique within one start of one controller, and each is traced before it is used there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trace {
    /// A part began to run.
    Started {
        part: u64,
        site: SiteId,
        plan: PlanName,
        revision: Revision,
        inputs: Vec<Input>,
        outputs: Vec<Output>,
    },
    /// One entry for each of the part's inputs, and each of its children.
    Chose {
        part: u64,
        choice: u64,
        readings: Vec<Option<DeviceTime>>,
        children: Vec<Option<Remote>>,
    },
    Answered {
        answer: u64,
        choice: u64,
        parent: Option<Remote>,
    },
    /// Computed setpoints were written or renewed until `expires`: each output's index in the part, its version
    /// and its value. The value tells a write that landed from one of the same version that a lost link swallowed.
    Served {
        answer: u64,
        expires: DeviceTime,
        outputs: Vec<(u32, u64, Number)>,
    },
}

/// A child's choice, or a parent's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Remote {
    pub controller: ControllerId,
    pub boot: u64,
    pub number: u64,
}

//! Why a gateway holds back a command that the rules have given.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    OldPlan,
    TooLate,
    CatchingUp,
    NewerPlan,
    LacksAnOverride,
    LacksRows,
    PermitInDoubt,
    JustHandedOver,
}

/// A phrase for an operator, to follow "because".
impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Reason::OldPlan => "it is from a plan that the output has left",
            Reason::TooLate => "its readings were too old by the time it came",
            Reason::CatchingUp => "the gateway is asking what was saved while the output had lapsed",
            Reason::NewerPlan => "a newer plan is on its way to the gateway",
            Reason::LacksAnOverride => "an override is on its way to the gateway",
            Reason::LacksRows => "it may rest on rows of a schedule that have been replaced",
            Reason::PermitInDoubt => "the device may have been another gateway's, so a new permit is awaited",
            Reason::JustHandedOver => "its readings are from before the device came to this gateway",
        })
    }
}

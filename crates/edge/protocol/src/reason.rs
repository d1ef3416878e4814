//! Why a gateway holds back a command that the rules have given.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    Starting,
    NoPermit,
    PermitInDoubt,
    JustHandedOver,
    OldPlan,
    NewerPlan,
    PlanBeingDelivered,
    FullerPlan,
    EarlierPlansTurn,
    MakingWay,
    TooLate,
    OutOfOrder,
    TimerRestarting,
    AwaitsAGateway,
    LacksTheLiving,
    CatchingUp,
    LacksAnOverride,
    LacksAPart,
    LacksRows,
    Forbidden,
    Paced,
}

/// A phrase for an operator, to follow "because".
impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Reason::Starting => "the gateway has just started, and writes nothing for 2 s",
            Reason::NoPermit => "the keepers' leader has given the gateway no permit for the device",
            Reason::PermitInDoubt => "the device may have been another gateway's, so a new permit is awaited",
            Reason::JustHandedOver => "its readings are from before the device came to this gateway",
            Reason::OldPlan => "it is from a plan that the output has left",
            Reason::NewerPlan => "a newer plan is on its way to the gateway",
            Reason::PlanBeingDelivered => "its plan has yet to reach some of the other gateways",
            Reason::FullerPlan => "an older plan still hears more gateways than its own does",
            Reason::EarlierPlansTurn => "an earlier change has yet to take effect",
            Reason::MakingWay => "a newer plan is about to take the output over",
            Reason::TooLate => "its readings were too old by the time it reached the gateway",
            Reason::OutOfOrder => "its readings may be older than those of the last change",
            Reason::TimerRestarting => "it rests on a timer that is about to start again",
            Reason::AwaitsAGateway => "it lacks a gateway that may yet be heard before the lease ends",
            Reason::LacksTheLiving => "it lacks the readings of a gateway that is still alive",
            Reason::CatchingUp => "the gateway is asking what was saved while the output had lapsed",
            Reason::LacksAnOverride => "an override or a lift is on its way to the gateway",
            Reason::LacksAPart => "the gateway lacks an override or a schedule that was saved before its plan",
            Reason::LacksRows => "it may rest on rows of a schedule that have been replaced",
            Reason::Forbidden => "an override forbids it",
            Reason::Paced => "the output has moved within the program's `pace`",
        })
    }
}

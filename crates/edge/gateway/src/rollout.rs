//! How long outputs may stay on older plans once a new one has come.
//!
//! A saved change is in force within 5 s, so each plan has one deadline. Whatever is still on an older plan is then moved:
//! to the new plan's answer, or else to its fail-safe. Until then each output moves when it loses nothing by it.
//!
//! The one exception is a plan that has reached only part of its scope, while the keepers have no leader to deliver the rest.
//! Control then goes on under the old plan. A gateway cannot see whether there is a leader, so it asks for a permit.

use std::time::Duration;

use poletop_protocol::Frame;
use poletop_protocol::timing::{HANDOVER, LEASE};

use crate::Instant;
use crate::outside::Outside;

/// From the assignment to the deadline. The rest of the 5 s is for the assignment to come, past a dead depot and a dead host.
pub const ROLLOUT: Duration = Duration::from_millis(3_500);
/// How long a site that lacked the plan, and has fallen silent, is taken to lack it still. It may have died.
const UNHEARD: Duration = Duration::from_secs(30);

/// The coming of one plan to one gateway.
pub struct Rollout {
    started: Instant,
    /// When an answer last said that some living site or gateway lacks the plan.
    half_delivered: Instant,
    /// The fewest gateways that have been behind unheard sites in any such answer.
    undelivered: u32,
    /// The oldest reading of the last answer, if that gave no reason to think that anyone lacks the plan.
    delivered: Option<Instant>,
    leader: Leader,
}

/// Whether the keepers have one.
#[derive(Clone, Copy)]
enum Leader {
    NotAsked,
    /// Any permit but this one is the answer.
    Asked {
        permit: Option<u64>,
    },
    Answered {
        deadline: Instant,
    },
}

impl Rollout {
    pub fn new(now: Instant) -> Rollout {
        let (half_delivered, leader) = (Instant::LONG_AGO, Leader::NotAsked);
        Rollout { started: now, half_delivered, undelivered: u32::MAX, delivered: None, leader }
    }

    /// Notes an answer of the new plan.
    pub fn hear(&mut self, answer: &Frame, now: Instant) {
        if answer.is_half_delivered {
            (self.half_delivered, self.undelivered) = (now, self.undelivered.min(answer.unreached));
        }
        // A site that is cut off can no longer say that it lacks the plan. Only its being heard shows that the plan has come.
        let may_be_undelivered = now - self.half_delivered < UNHEARD && answer.unreached >= self.undelivered.max(1);
        self.delivered = (!answer.is_half_delivered && !may_be_undelivered).then_some(answer.oldest);
    }

    /// Whether, by the last answer, every living site and gateway has the plan.
    pub fn is_delivered(&self) -> bool {
        self.delivered.is_some()
    }

    /// Called while some output is on an older plan. `straggler` is when that last told of a gateway which has yet to get its
    /// assignment. Asks for the leader if that is what the deadline depends on, and gives the deadline as it now stands.
    pub fn advance(&mut self, straggler: Instant, out: &mut Outside) -> Instant {
        let usual = self.started + ROLLOUT;
        let with_no_leader = match self.delivered.filter(|&oldest| out.now - oldest < LEASE) {
            // Those who were late get the usual time to join.
            Some(_) => usual.max(self.half_delivered.max(straggler) + HANDOVER),
            None => Instant::NEVER,
        };
        self.leader = match self.leader {
            Leader::NotAsked if with_no_leader > usual && out.has_come(self.started + HANDOVER) => {
                Leader::Asked { permit: out.permit_number }
            }
            // A leader that answers after the deadline may only just be back, and needs time to deliver the rest.
            Leader::Asked { permit } if permit != out.permit_number => {
                Leader::Answered { deadline: usual.max(out.now + (out.now - usual).min(ROLLOUT)) }
            }
            unchanged => unchanged,
        };
        out.awaits_the_leader |= matches!(self.leader, Leader::Asked { .. });
        match self.leader {
            Leader::Answered { deadline } => deadline.min(with_no_leader),
            _ => with_no_leader,
        }
    }
}

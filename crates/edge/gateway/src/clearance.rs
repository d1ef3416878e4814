//! After a long lapse, the hosts that answer again may have missed a change too. So before an output or a state returns to
//! service, or a lift is obeyed, they are asked to catch up. Their reply brings a warning of whatever the gateway lacks.

use std::time::Duration;

use poletop_plan::{Contact, NodeId};
use poletop_protocol::Message;
use poletop_protocol::directives::{ASKING_GAP, DirectiveTalk};
use poletop_protocol::timing::LEASE;

use crate::Instant;
use crate::outside::Outside;

/// A shorter one comes of lost packets, and would be twice as long if it had to wait.
pub const LONG_LAPSE: Duration = Duration::from_millis(700);
/// No host takes longer to reply.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
pub enum Clearance {
    #[default]
    None,
    /// For an answer of this host's.
    Wanted(NodeId),
    Asked {
        first: Instant,
        last: Instant,
    },
    Given(Instant),
}

impl Clearance {
    pub fn is_given(self, now: Instant) -> bool {
        matches!(self, Clearance::Given(at) if now < at + LEASE)
    }

    pub fn want(&mut self, host: NodeId) {
        if !matches!(self, Clearance::Asked { .. }) {
            *self = Clearance::Wanted(host);
        }
    }

    /// Returns true if it was being waited for.
    pub fn give(&mut self, now: Instant) -> bool {
        let was_asked = matches!(self, Clearance::Asked { .. });
        if was_asked {
            *self = Clearance::Given(now);
        }
        was_asked
    }

    /// A question that is repeated goes to every host.
    pub fn advance(&mut self, hosts: &[Contact], out: &mut Outside) {
        let (first, asked) = match *self {
            Clearance::Wanted(host) => (out.now, vec![host]),
            Clearance::Asked { first, .. } if out.has_come(first + LONGEST_WAIT) => {
                *self = Clearance::Given(out.now);
                return;
            }
            Clearance::Asked { first, last } if out.has_come(last + ASKING_GAP) => {
                (first, hosts.iter().map(Contact::id).collect())
            }
            _ => return,
        };
        for host in asked {
            out.links.send(host, Message::Directives(DirectiveTalk::MayBeBehind));
        }
        *self = Clearance::Asked { first, last: out.now };
        out.wake_by(out.now + ASKING_GAP);
    }
}

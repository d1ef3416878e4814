//! Shows the gateway's assignment to controllers that all lack it.
//!
//! Keepers learn from a slice what they have lost. But if every controller that had one has lost its disk too, the gateways have
//! the only evidence, and would refuse all that the keepers seal below it.

use std::time::Duration;

use poletop_protocol::Message;

use crate::{Gateway, Instant};

/// For a host that does not answer, and may have it. Each later wait is twice the last.
const FIRST_WAIT: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 3;

pub struct Showing {
    due: Instant,
    times: u32,
}

impl Gateway {
    pub(crate) fn show_a_lost_assignment(&mut self) {
        let Gateway { assignment, hosts, showing, showings, out, .. } = self;
        let Some(answering) = assignment.as_ref().and_then(|own| hosts.all_lacking(own.revision)) else {
            *showing = None;
            return;
        };
        let Showing { due, times } = showing.get_or_insert(Showing { due: out.now + FIRST_WAIT, times: 0 });
        // Keepers with empty disks may be about to take a deploy for the cluster's first.
        let is_certain = *times == 0 && hosts.ids().all(|host| answering.contains(&host));
        if is_certain || out.has_come(*due) {
            showings.begin();
            let saved = out.disk.saved();
            if let Some(sealed) = saved.assignment.clone() {
                let message = Message::Assignment(Box::new(sealed), saved.revocations.clone(), Vec::new(), Vec::new());
                out.links.send(answering[*times as usize % answering.len()], message);
            }
            (*due, *times) = (out.now + FIRST_WAIT * 2_u32.pow(MOST_DOUBLINGS.min(*times)), *times + 1);
        }
    }
}

//! Shows the gateway's assignment to controllers that all lack it.
//!
//! Keepers learn from a slice what they have lost. But if every controller that had one has lost its disk too, the gateways have
//! the only evidence, and would refuse all that the keepers seal below it.

use std::time::Duration;

use poletop_protocol::Message;

use crate::{Gateway, Instant};

/// A controller that is only behind has caught up by then. Each later wait is twice the last.
const FIRST_WAIT: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 3;

pub struct Showing {
    due: Instant,
    times: u32,
}

impl Gateway {
    pub(crate) fn show_a_lost_assignment(&mut self) {
        let Gateway { assignment, hosts, showing, out, .. } = self;
        if !assignment.as_ref().is_some_and(|own| hosts.are_all_before(own.revision)) {
            *showing = None;
            return;
        }
        let Showing { due, times } = showing.get_or_insert(Showing { due: out.now + FIRST_WAIT, times: 0 });
        if out.has_come(*due) {
            let (saved, answering) = (out.disk.saved(), Vec::from_iter(hosts.receipts().map(|(id, _)| id)));
            if let Some(sealed) = saved.assignment.clone() {
                let message = Message::Assignment(Box::new(sealed), saved.revocations.clone(), Vec::new());
                out.links.send(answering[*times as usize % answering.len()], message);
            }
            (*due, *times) = (out.now + FIRST_WAIT * 2_u32.pow(MOST_DOUBLINGS.min(*times)), *times + 1);
        }
    }
}

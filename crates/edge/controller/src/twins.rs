//! Passes on the gateways' word that they have [taken](poletop_protocol::link::Taken) a change, so that the other hosts need not ask them.
//! It is sent once. A host that misses it asks the gateways, as it does if this one is dead.

use std::collections::BTreeMap;

use poletop_plan::NodeId;
use poletop_protocol::Message;
use poletop_protocol::directives::{MOST_OFFERED, TURN};
use poletop_protocol::link::{Proof, Taken};

use crate::Instant;
use crate::outside::Outside;

#[derive(Default)]
pub struct Twins {
    /// For each twin: the gateways, with their proofs.
    untold: BTreeMap<(NodeId, Taken), Vec<(NodeId, Proof)>>,
    since: Option<Instant>,
}

impl Twins {
    pub fn hear(&mut self, gateway: NodeId, taken: Taken, proofs: Vec<(NodeId, Proof)>, out: &Outside) {
        for (twin, proof) in proofs {
            if out.links.heard(twin).is_some() && !out.links.is_a_gateway(twin) {
                self.untold.entry((twin, taken)).or_default().push((gateway, proof));
                self.since.get_or_insert(out.now);
            }
        }
    }

    /// A site's gateways answer at much the same time. The first waits for the rest, but leaves time to arrive before the next host's turn.
    pub fn advance(&mut self, out: &mut Outside) {
        let Some(due) = self.since.map(|since| since + TURN / 4) else { return };
        if out.now < due {
            return out.wake_by(due);
        }
        for ((twin, taken), gateways) in std::mem::take(self).untold {
            for some in gateways.chunks(MOST_OFFERED) {
                out.links.send(twin, Message::TakenBy(taken, some.to_vec()));
            }
        }
    }
}

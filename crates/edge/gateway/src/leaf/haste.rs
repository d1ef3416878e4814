//! Under a long lease, a change of plan cannot wait for the next beat to show who has failed.
//!
//! A host that is cut off, or the last frame of a dead gateway, would keep the new plan from answering until long after its
//! deadline. So while an output is held up, its gateway does what a lease of 2 s would have had it do: it keeps asking for younger
//! readings, and asks every host once its answer is nearly as old as such a lease.

use poletop_plan::Revision;
use poletop_protocol::timing::{PATIENCE, RETRY};

use super::Leaf;
use crate::outputs::{Outputs, Port};
use crate::outside::Outside;
use crate::rollout::ROLLOUT;

impl Leaf {
    pub(super) fn hasten_a_change(&mut self, outputs: &Outputs, out: &mut Outside) {
        // With no fault, the change is over by then.
        let from = self.newest().superseded.unwrap_or(self.newest().charge.started) + RETRY;
        if !self.is_held_up(outputs, out) || !out.has_come(from.max(self.hastened + RETRY)) {
            return;
        }
        self.hastened = out.now;
        out.wake_by(out.now + RETRY);
        self.edge.await_readings(out.now, &out.links);
        if out.now - self.edge.answer().map_or(from, |it| it.frame.as_of().max(from)) >= PATIENCE - RETRY {
            self.edge.ask_all();
        }
    }

    /// It goes on for a while after the deadline, so that a fail-safe which that has brought soon ends.
    fn is_held_up(&self, outputs: &Outputs, out: &Outside) -> bool {
        let newest = self.newest();
        if let Some(superseded) = newest.superseded {
            // Only the old tree can show that none of its gateways has gone dark.
            let is_on_it = |port: &Port| (Revision(1)..=newest.revision()).contains(&port.basis.revision);
            return newest.charge.has_rare_answers()
                && out.now - superseded <= ROLLOUT
                && newest.ports(outputs).any(is_on_it);
        }
        let is_behind = |port: &Port| (Revision(1)..newest.revision()).contains(&port.basis.revision);
        // Its outputs may have been moved on already, to their fail-safes.
        let lacks_the_plan = || self.edge.answer().is_some_and(|it| it.frame.under(newest.charge.edition()).is_none());
        newest.charge.has_rare_answers()
            && out.now - newest.charge.started <= ROLLOUT + PATIENCE
            && (lacks_the_plan() || newest.ports(outputs).any(is_behind))
    }
}

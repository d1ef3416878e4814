//! What a part's first host has from the parent, its twins have too. A twin uses that only for a pass that it must make anyway.

use poletop_plan::{Band, Revision};
use poletop_protocol::Frame;
use poletop_protocol::edge::{Change, Heard};

use super::{Computations, Running};
use crate::Instant;
use crate::outside::Outside;

impl Running {
    /// A twin can add its news to an answer only if some readings stop at this part.
    pub(super) fn relay(&mut self, now: Instant) {
        if let Some((parent, computation)) = self.parent.as_ref().zip(self.computation.as_ref()) {
            let answer = parent.answer().filter(|_| computation.has_own_lane());
            self.host.relay(answer, parent.bands(), parent.echoed_by(now), now);
        }
    }

    /// The parent's answer to pass down. A twin's is never held, so it cannot keep a direct one out.
    pub(super) fn best_answer(&self, computation: &mut Computations, out: &Outside) -> Option<Heard> {
        let parent = self.parent.as_ref()?;
        if let Some(answer) = self.host.relayed().cloned()
            && let Some(answer) = parent.rank_of(answer.host).map(|rank| Heard { rank, ..answer })
            && parent.prefers(&answer, &out.links)
            && answer.frame.latest() >= parent.answer().map_or(Revision(0), |held| held.frame.latest())
            && computation.adopt(&answer.frame, &self.host, out.now)
        {
            return Some(answer);
        }
        parent.answer().cloned()
    }

    /// A host that has just taken over goes on with its twin's bands. Its children would otherwise forget what is news.
    pub(super) fn allowed_by_parent(&self) -> Option<Vec<Band>> {
        let parent = self.parent.as_ref()?;
        Some(parent.bands().or(self.host.parents_bands())?.of(&parent.offered()?.rows))
    }

    /// Whether it is a twin that nobody needs, whose news would be none to the parent.
    pub(super) fn keeps_to_itself(&self, frame: &Frame, now: Instant) -> bool {
        let is_idle = !self.is_in_use(now) && self.parent.as_ref().is_some_and(|parent| parent.offered().is_none());
        is_idle && self.host.judge_for_parent(&frame.rows, now) < Change::News
    }
}

//! When a gateway could have been served by a perfect system. Only the scenario and its faults decide that.

use poletop_record::{GRACE, Spans, Time};
use rustc_hash::FxHashSet;

use super::Field;

#[derive(Default)]
pub struct Service {
    /// Whether no controller that it could reach is running.
    lacks_controller: bool,
    out_of_reach_since: Option<Time>,
    out: Spans,
}

impl Service {
    /// When it came back into service, or will. `None` if it has never been out.
    pub fn back_at(&self) -> Option<Time> {
        self.out_of_reach_since.map_or(self.out.last_end(), |_| Some(Time::NEVER))
    }

    pub fn leave_out(&mut self, from: Time, to: Time) {
        self.out.add(from, to);
    }

    /// All the time that it has been out.
    pub fn spans(&self) -> Spans {
        let mut spans = self.out.clone();
        if let Some(since) = self.out_of_reach_since {
            spans.add(since, Time::NEVER);
        }
        spans
    }
}

impl Field {
    /// Call it after a fault that may have befallen any node.
    pub(super) fn find_reachable(&mut self, now: Time) {
        let working = self.controllers.iter().filter(|it| it.is_working());
        let areas: FxHashSet<usize> = working.filter_map(|it| it.area).collect();
        for node in &mut self.nodes {
            node.service.lacks_controller = match node.wired_to {
                Some(row) => !self.controllers[row].is_working(),
                None => !areas.contains(&node.area),
            };
        }
        (0..self.nodes.len()).for_each(|gateway| self.review_reach(now, gateway));
    }

    pub(super) fn review_reach(&mut self, now: Time, gateway: usize) {
        let node = &mut self.nodes[gateway];
        let is_in_reach = node.is_heard(now) && !node.service.lacks_controller;
        self.reachable[gateway] = is_in_reach && !node.radio.is_recovering(now);
        if !is_in_reach {
            node.service.out_of_reach_since.get_or_insert(now);
        } else if let Some(since) = node.service.out_of_reach_since.take().filter(|_| self.keeps_record) {
            node.service.out.add(since, now + GRACE);
        }
    }
}

//! Which children a host has, which it waits for, and when it gives one up.

use std::time::Duration;

use poletop_plan::NodeId;

use super::{Gist, Host, Place};
use crate::Instant;
use crate::edge::{Heard, Rhythm};
use crate::timing::{LACK_LIFE, LEASE, LEAST_LIMIT, TICK};

impl Host {
    /// This node is alive, and does not have the plan.
    pub fn hear_no_such_part(&mut self, place: usize, from: NodeId, now: Instant) {
        if self.caller(place, from).is_some() {
            self.places[place].lacked_plan = now;
        }
    }

    /// Whether any child is missing that has lately said so. It looks at every child.
    pub fn is_half_delivered(&self, now: Instant) -> bool {
        self.places.iter().zip(self.frames()).any(|(place, held)| held.is_none() && now - place.lacked_plan < LACK_LIFE)
    }

    /// Somebody needs what this host computes, so it calls each child whose frame is overdue.
    pub fn need_until(&mut self, until: Instant, now: Instant) {
        let was_needed = now < self.needed_until;
        // A gateway that nobody has called, or mirrored, has had no reason to send.
        if now < until && self.twins_heard.iter().chain([&self.needed_until]).all(|&time| now - time > LEASE) {
            self.expire(now);
            self.table.wait_for_missing(now + LEAST_LIMIT, |place| self.places[place].is_gateway);
        }
        self.needed_until = self.needed_until.max(until);
        if !was_needed && now < until {
            self.arm(0..self.callers.len(), now);
        }
    }

    pub fn is_needed(&self, now: Instant) -> bool {
        now < self.needed_until
    }

    /// Gives up each child whose frame is too old.
    pub fn expire(&mut self, now: Instant) {
        // A gateway may be sound, and is given time, if the twin that carried its frames has fallen silent too. So is a part, if
        // another of its own hosts is taking over.
        let excuse = |place: usize, carrier: Option<NodeId>| {
            let Place { due, carrier: last_carrier, is_gateway, had_no_frame, .. } = self.places[place];
            if !is_gateway && now - had_no_frame < 2 * TICK {
                return Some(had_no_frame + LEAST_LIMIT);
            }
            let twin = self.twins.iter().position(|&twin| Some(twin) == carrier.or(last_carrier))?;
            (is_gateway && self.twins_heard[twin] < due).then_some(due + LEAST_LIMIT)
        };
        self.table.expire(now, self.rhythm.limit, excuse);
    }

    /// `None` while it has listened too briefly to know whether a child that it has not heard is missing.
    pub fn gist(&self, now: Instant) -> Option<Gist> {
        (now >= self.table.complete_at()).then(|| self.table.gist(now))
    }

    /// By place.
    pub fn frames(&self) -> impl Iterator<Item = Option<&Heard>> + Clone {
        self.table.frames()
    }

    /// By place: the last frame that was given up, or replaced by another start's, and when. Timers need those.
    pub fn departures(&self) -> impl Iterator<Item = Option<&(Heard, Instant)>> {
        self.table.departures()
    }

    /// For each child that is not missing: the hop to it, and the sum of those from it to its farthest gateway.
    pub fn ways(&self) -> impl Iterator<Item = (Duration, Duration)> + Clone {
        let way = |(place, held): (usize, Option<&Heard>)| {
            // A child's twin may be on this very node, and yet have its frames from the first host.
            let first = self.callers[self.places[place].callers.clone()].first()?.hop.min(2 * TICK);
            Some((self.callers[self.caller(place, held?.host)?].hop.max(first), held?.frame.descent()))
        };
        self.frames().enumerate().filter_map(way)
    }

    pub fn rhythm(&self) -> Rhythm {
        self.rhythm
    }

    /// A much lower limit takes effect only once the children have had time to hear of it.
    pub fn set_rhythm(&mut self, rhythm: Rhythm, now: Instant) {
        let is_lower = rhythm.limit + TICK / 4 < self.rhythm.limit;
        self.lower_since = if is_lower { self.lower_since.min(now) } else { Instant::NEVER };
        let is_early = is_lower && now - self.lower_since < self.rhythm.linger + rhythm.depth * 2;
        self.rhythm = Rhythm { limit: if is_early { self.rhythm.limit } else { rhythm.limit }, ..rhythm };
    }
}

//! Edges between a controller and very many gateways, which all share its link.
//!
//! A harsh link carries about 250 packets a second, and gateways behind one are never calm. With 27 of them there is room
//! for a packet a tick each way, and for a few more where one has been lost. So each gateway *polls*: it asks with every
//! sample, and the reply is all that it gets. Only when the replies stop does either end insist.

use std::time::Duration;

use super::hedge::Stage;
use super::{Edge, Facing, Urgency};
use crate::Instant;
use crate::timing::{CALM, HURRIED, POLL_OVERDUE, REPEAT, TICK};

/// By then the next sample should have gone, with an ask of its own.
const NEXT_SAMPLE: Duration = TICK.saturating_add(Duration::from_millis(35));

impl Edge {
    /// For an edge to a gateway. Says whether this node serves very many just now, for any sites.
    pub fn set_crowded(&mut self, is_crowded: bool) {
        self.is_crowded = is_crowded;
    }

    /// Whether either end is crowded.
    pub(super) fn is_in_a_crowd(&self) -> bool {
        let asked = || self.hosts.iter().take(self.hedge.reach + 1);
        self.is_crowded || self.facing == Facing::Site && asked().any(|host| host.is_crowded)
    }

    pub(super) fn is_polling(&self) -> bool {
        self.facing == Facing::Site && self.renewal < HURRIED && self.is_in_a_crowd()
    }

    /// Until when a gateway that polls is left to do the asking.
    pub(super) fn polled_until(&self) -> Instant {
        let gateway = self.hosts.first().filter(|host| self.facing == Facing::Gateway && host.is_polling);
        gateway.map_or(Instant::LONG_AGO, |host| host.heard + POLL_OVERDUE + TICK / 2)
    }

    /// Until when a regular frame waits to go as the reply to such a gateway.
    pub(super) fn held_until(&self) -> Instant {
        let is_held = self.facing == Facing::Gateway && self.urgency == Urgency::Regular;
        let gateway = self.hosts.first().filter(|host| is_held && host.is_polling);
        gateway.map_or(Instant::LONG_AGO, |host| host.told + POLL_OVERDUE)
    }

    /// The least gap before a renewal is asked for, after any other ask.
    pub(super) fn renewal_gap(&self) -> Duration {
        if self.is_polling() { NEXT_SAMPLE } else { TICK }
    }

    /// How long after the last ask to repeat it. In a crowd a reply is more often in the queue than lost.
    pub(super) fn gap_to_repeat(&self, stage: Stage) -> Duration {
        if stage == Stage::Vain || !self.is_in_a_crowd() {
            self.repeat_gap
        } else if self.is_polling() && stage == Stage::Quiet {
            let replied = self.within_reach().map(|host| host.replied).max().unwrap_or(Instant::LONG_AGO);
            ((replied + POLL_OVERDUE) - self.asked).clamp(REPEAT, NEXT_SAMPLE)
        } else if stage == Stage::Quiet {
            NEXT_SAMPLE
        } else {
            self.repeat_gap
        }
    }

    /// Whether to leave this host out of a poll. One that a standby has had to relieve may have a full link, which would never empty.
    pub(super) fn is_spared(&self, rank: usize, now: Instant) -> bool {
        let host = &self.hosts[rank];
        let is_relieved =
            self.fresh(now).is_some_and(|heard| heard.rank > rank) && self.hedge.stage() < Some(Stage::Loud);
        let gap = match is_relieved && now - host.heard > CALM {
            true => CALM,
            false if host.is_passed_over || host.is_strained && rank < self.hedge.reach => POLL_OVERDUE,
            false => Duration::ZERO,
        };
        self.is_polling() && now - host.told < gap
    }
}

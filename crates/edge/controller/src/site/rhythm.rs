//! When a holder sends heartbeats to each of its site's other hosts.
//!
//! A heartbeat is three bytes, and a packet of its own some seventy. So one goes with every frame or answer that is
//! going to that host anyway, and otherwise as seldom as the site's importance allows.

use std::time::Duration;

use poletop_plan::{ControllerId, Slice};

use super::standby::overloaded_pole;
use super::{Holding, RESERVE};
use crate::outside::Outside;
use crate::pace::Pace;
use crate::timing::{SUSPICION, TICK, TICKS_PER_HEARTBEAT};

#[derive(Clone, Copy)]
pub enum Rhythm {
    /// The host holds a child, and so is answered at each of its own ticks.
    WithAnswers,
    Ticks(u8),
    /// The host is the reserve, and gets one only if it asks, or is needed to relieve a pole.
    Never,
}

impl Holding {
    pub(super) fn rhythm(&self, host: ControllerId, slice: &Slice, out: &Outside) -> Rhythm {
        if let Some(rhythm) = self.riding_to(host, out) {
            return rhythm;
        }
        let hosts = &slice.label.hosts;
        if hosts.get(RESERVE) == Some(&host) && overloaded_pole(slice) != Some(out.me) {
            return Rhythm::Never;
        }
        let mut children = self.nodes.iter().flat_map(|node| &node.part.children);
        let has_dependants = children.any(|child| !hosts.contains(&child.site.home()));
        // Somebody must always be quick to miss the holder.
        let is_lookout = hosts.iter().find(|&&other| other != out.me) == Some(&host)
            && hosts.iter().all(|&other| self.riding_to(other, out).is_none());
        Rhythm::Ticks(if has_dependants || is_lookout || out.pace.period > TICK { 1 } else { TICKS_PER_HEARTBEAT })
    }

    fn riding_to(&self, host: ControllerId, out: &Outside) -> Option<Rhythm> {
        if host == out.me {
            None
        } else if self.nodes.iter().any(|node| node.reports_to(host)) {
            Some(Rhythm::Ticks(1))
        } else {
            self.nodes.iter().any(|node| node.answers(host, out)).then_some(Rhythm::WithAnswers)
        }
    }
}

impl Rhythm {
    pub fn is_due(self, host: ControllerId, out: &Outside) -> bool {
        match self {
            Rhythm::WithAnswers => out.peers.has_packet_for(host),
            Rhythm::Ticks(ticks) => out.tick.is_some_and(|tick| tick.is_multiple_of(ticks.into())),
            Rhythm::Never => false,
        }
    }

    /// Until the next heartbeat.
    pub fn gap(self, pace: Pace) -> Duration {
        match self {
            Rhythm::WithAnswers => pace.between_frames(),
            Rhythm::Ticks(ticks) => pace.period * ticks.into(),
            Rhythm::Never => SUSPICION,
        }
    }
}

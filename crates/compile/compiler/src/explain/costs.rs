//! Predicts delay from a plan's layout.

use std::collections::BTreeMap;

use poletop_language::RuleId;
use serde::Serialize;

use super::traffic::{TICK_MS, Traffic};
use crate::layout::{ScopeLayout, Send};

const RESEND_MS: f64 = 40.0;

pub const DEADLINE_MS: f64 = 1_000.0;
pub const OLDEST_INPUT_MS: f64 = 2_000.0;
pub const MOST_FRAMES_IN_PER_S: f64 = 400.0;

/// One way, between controllers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Links {
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss: f64,
    /// Mean packets lost in a row.
    pub burst: f64,
    pub pole_kbit_s: Option<f64>,
}

impl Links {
    /// Fibre, or good private LTE.
    pub const STANDARD: Links = Links { delay_ms: 20.0, jitter_ms: 10.0, loss: 0.01, burst: 1.0, pole_kbit_s: None };
    /// Poor LTE.
    pub const HARSH: Links =
        Links { delay_ms: 100.0, jitter_ms: 100.0, loss: 0.05, burst: 3.0, pole_kbit_s: Some(256.0) };
    pub const MESH: Links =
        Links { delay_ms: 300.0, jitter_ms: 300.0, loss: 0.05, burst: 1.0, pole_kbit_s: Some(50.0) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    InTime,
    /// Setpoints are computed, but can miss the deadline.
    Late,
    /// Readings are too old by the time that they have gone round.
    FailsSafe,
}

/// From a reading to the last setpoint of a scope, at worst, with one burst of loss on the way.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Delay {
    pub hops: usize,
    /// When rows come or go, which is sent at once.
    pub urgent_ms: f64,
    /// When only values change: they wait for a tick at each level going up, and for one answer.
    pub paced_ms: f64,
    /// With no common clock, a reading must be taken to be older than it is, by the least delay of each hop.
    pub doubt_ms: f64,
}

impl Delay {
    pub fn of(scope: &ScopeLayout, traffic: &[Traffic], links: Links) -> Delay {
        let levels = scope.tree.height();
        let link_share =
            scope.tree.sites.iter().map(|&site| traffic[site as usize].link_share(links)).fold(0.0, f64::max);
        // A frame may queue behind a whole tick's worth, and on an overfull link the queue has no end.
        let queue_ms = if link_share < 1.0 { link_share * TICK_MS } else { OLDEST_INPUT_MS };
        let resend_ms = if links.loss > 0.0 { links.burst * RESEND_MS } else { 0.0 };
        let urgent_ms = (2 * levels) as f64 * (links.delay_ms + links.jitter_ms) + queue_ms + resend_ms;
        let paced_ms = urgent_ms + (levels + 1) as f64 * TICK_MS;
        Delay { hops: 2 * levels, urgent_ms, paced_ms, doubt_ms: (2 * levels) as f64 * links.delay_ms }
    }

    /// A reading can be a tick old when it is chosen, and its setpoint must last until the next answer.
    pub fn verdict(self) -> Verdict {
        if self.paced_ms + self.doubt_ms + 2.0 * TICK_MS > OLDEST_INPUT_MS {
            Verdict::FailsSafe
        } else if self.paced_ms > DEADLINE_MS {
            Verdict::Late
        } else {
            Verdict::InTime
        }
    }
}

/// The rule for whose sake most is sent.
pub fn blame<'a>(sends: impl Iterator<Item = &'a Send>) -> Option<RuleId> {
    let mut bytes = BTreeMap::<RuleId, usize>::new();
    sends.for_each(|send| *bytes.entry(send.rule).or_default() += send.cells + send.value_bytes);
    bytes.into_iter().max_by_key(|&(_, bytes)| bytes).map(|(rule, _)| rule)
}

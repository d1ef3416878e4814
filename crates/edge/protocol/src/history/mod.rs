//! What a gateway remembers of each minute, and how the historian collects it. Control never depends on any of this.
//!
//! A *period* is normally a minute. Its summary names nothing: it points into the lists of the [`Page`] that carries it.

mod earlier;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{DeviceName, ProgramName, Revision};
use serde::{Deserialize, Serialize};

use crate::leaf::Values;

pub const USUAL_PERIOD: Duration = Duration::from_secs(60);
/// An hour of minutes, and a little more so that there is time to collect them.
pub const PERIODS_KEPT: usize = 70;

/// A gateway need not know the time, so each question tells it. All gateways then end their periods together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pace {
    /// When this was sent.
    pub unix_ms: i64,
    pub period_s: u16,
}

/// Names one period of one gateway. As a question, it asks for all that came after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Random, and new at each start of the gateway.
    pub boot: u32,
    /// Counts from 1 at each start.
    pub number: u32,
}

/// The oldest periods that were asked for: as many as fit in about one datagram, and at least one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub boot: u32,
    /// Added to a time on the gateway's clock, it gives milliseconds since 1970.
    pub to_unix_ms: i64,
    /// Inputs and states.
    pub inputs: Vec<InputName>,
    pub outputs: Vec<(DeviceName, Arc<str>)>,
    /// Each is an encoded [`Period`].
    pub periods: Vec<Vec<u8>>,
    pub has_more: bool,
}

impl Page {
    /// What a host gives for a page that is still on its way from the gateway. The same question is to be asked again.
    pub fn under_way() -> Page {
        Page { has_more: true, ..Page::default() }
    }

    pub fn is_under_way(&self) -> bool {
        self.has_more && self.periods.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InputName {
    pub device: DeviceName,
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub number: u32,
    /// On the gateway's clock.
    pub began_ms: i64,
    pub length_ms: u32,
    pub inputs: Vec<InputSummary>,
    pub outputs: Vec<OutputSummary>,
    /// The day and the hour at its end, if the gateway trusted its time.
    pub calendar: Option<[Number; 2]>,
    /// Whether at any moment no host served the gateway, so that its readings may have reached no controller.
    pub was_cut_off: bool,
    /// That of the gateway's assignment at the end. It is 0 if there was none, or if a value in force came from another plan.
    pub revision: Revision,
    /// For each output that an override held at a bound, its place in [`Page::outputs`] and for how long.
    pub overridden_ms: Vec<(u32, u32)>,
    /// The first few that held any.
    pub overrides: Vec<OverrideSummary>,
    /// Why outputs were in fail-safe though the rules gave them commands.
    pub held_back: Vec<HeldBackSummary>,
    /// Each that decided any leased output, or withheld anything.
    pub causes: Vec<CauseSummary>,
}

/// What has decided the value of a leased output.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// The claim of this program has won, with a value that its rules gave.
    Rules(ProgramName),
    /// The same, with its fail-safe.
    Failsafe(ProgramName),
    /// The override of this name holds it at a bound.
    Override(Arc<str>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CauseSummary {
    pub cause: Cause,
    /// The outputs that it decided at any moment, by their places in [`Page::outputs`], each with whether it did at the end.
    pub outputs: Vec<(u32, bool)>,
    /// The kW s that its limits have withheld, by the output's place, in order. That includes the climb back from an earlier period's cut.
    pub withheld: Vec<(u32, Number)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldBackSummary {
    /// A [`Reason`](crate::Reason) in words, so that any later release can show it.
    pub because: String,
    /// The outputs for which that explains most of the time in fail-safe, by their places in [`Page::outputs`].
    pub outputs: BTreeSet<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OverrideSummary {
    pub name: String,
    pub owner: String,
    pub reason: String,
    /// Those that it held at a bound, by their places in [`Page::outputs`].
    pub outputs: BTreeSet<u32>,
}

impl Period {
    /// Of this release or an earlier one.
    pub fn decode(bytes: &[u8]) -> Option<Period> {
        // The last two lists are empty if it lacks them.
        let with_no_reasons = |bytes: &[u8]| postcard::from_bytes(&[bytes, &[0, 0]].concat()).ok();
        let earlier = || with_no_reasons(bytes).or_else(|| with_no_reasons(&earlier::migrate(bytes)?));
        postcard::from_bytes(bytes).ok().or_else(earlier)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InputSummary {
    /// A place in [`Page::inputs`].
    pub input: u32,
    /// For how long there was a reading.
    pub covered_ms: u32,
    /// Whether the reading was missing at any moment.
    pub has_gap: bool,
    /// By column, over the time covered. A state has none.
    pub spreads: Vec<Spread>,
    /// The reading as the period ended, unless it was missing.
    pub last: Option<Values>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    pub least: Number,
    /// Weighted by time.
    pub mean: Number,
    pub most: Number,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputSummary {
    /// A place in [`Page::outputs`].
    pub output: u32,
    /// Over the time that was not [`Control::Unwritten`]. With no such time it means nothing.
    pub values: Spread,
    /// As the period ended.
    pub last: (Number, Control),
    /// The milliseconds under each [`Control`], by its [place](Control::place).
    pub ms: [u32; 5],
}

/// What was deciding an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    Rule,
    /// It is declared `hold`, and no rule gave it a value.
    Hold,
    /// The rules gave no value that could be trusted.
    Failsafe,
    /// No fresh answer reached the gateway.
    Lapsed,
    /// The driver could not get the value to the equipment.
    Unwritten,
    /// The rules gave a value, and an override held it at a bound.
    Override,
}

impl Control {
    /// In [`OutputSummary::ms`]. Time under an override counts as the rules', since they are being computed.
    pub fn place(self) -> usize {
        (if self == Control::Override { Control::Rule } else { self }) as usize
    }
}

//! How long outputs may stay on older plans once a new one has come.
//!
//! A saved change is in force within 5 s, so each plan has one deadline. Whatever is still on an older plan is then moved:
//! to the new plan's answer, or else to its fail-safe. Until then each output moves when it loses nothing by it.
//!
//! The time runs from the save, and not from the assignment, which may come late or bring several changes at once.

use std::time::Duration;

use poletop_plan::Revision;
use poletop_protocol::message::Age;
use poletop_protocol::timing::TICK;

use crate::Instant;

/// From the assignment to the deadline, unless the change has been long on its way.
pub const ROLLOUT: Duration = Duration::from_millis(3_500);
/// How long the leaf of an old plan is kept after it was last used. It is wanted beyond this only by outputs that are on it.
pub const OVERLAP: Duration = Duration::from_secs(30);
/// For that way and the rollout together, if that leaves the rollout its [`SHORTEST`].
const USUAL: Duration = Duration::from_secs(4);
/// A new plan waits almost 2 s for a dead gateway before it first answers.
const SHORTEST: Duration = Duration::from_millis(2_500);
const PROMISED: Duration = Duration::from_secs(5);
/// What an [`Age`] may leave out: a round trip for each hop.
const ON_LINKS: Duration = Duration::from_millis(400);
/// For both together, even at the cost of a fail-safe.
const LATEST: Duration = PROMISED.saturating_sub(ON_LINKS);

/// For a change of this age. `round_trip` is to the host whose answers hold the leases, if any does.
pub fn time_left(age: Age, round_trip: Option<Duration>) -> Duration {
    let Some(age) = age.known().filter(|&age| age < LATEST) else {
        // An outage was in its way, so the time starts again. But with no lease there is nothing to stay for.
        return if round_trip.is_some() { SHORTEST } else { Duration::ZERO };
    };
    let wanted = USUAL.saturating_sub(age).clamp(SHORTEST, ROLLOUT);
    // The 5 s are promised only on good links.
    if round_trip > Some(TICK) { wanted } else { wanted.min(LATEST - age) }
}

/// The plans that have lately come for one output, each with the end of its turn.
///
/// An output takes a plan that lacks a dead gateway only at its deadline, and the next may overtake it. What is only brief would then never reach a state or a
/// `hold` output, on which it should have a lasting effect. So those take each plan in turn, while their leases allow.
#[derive(Clone, Debug, Default)]
pub struct Turns(Vec<(Revision, Instant)>);

impl Turns {
    pub fn add(&mut self, revision: Revision, until: Instant, now: Instant) {
        self.0.retain(|&(_, until)| now < until);
        self.0.push((revision, until));
    }

    /// When the last turn ends of those that a step from one plan to the other would pass over.
    pub fn between(&self, from: Revision, to: Revision) -> Option<Instant> {
        self.0.iter().filter(|&&(revision, _)| from < revision && revision < to).map(|&(_, until)| until).max()
    }
}

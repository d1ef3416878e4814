//! How long outputs may stay on older plans once a new one has come.
//!
//! A saved change is in force within 5 s, so each plan has one deadline. Whatever is still on an older plan is then moved:
//! to the new plan's answer, or else to its fail-safe. Until then each output moves when it loses nothing by it.

use std::time::Duration;

/// From the assignment to the deadline, unless the change has waited long to begin.
pub const ROLLOUT: Duration = Duration::from_millis(3_500);
/// For that wait and the rollout together. The rest of the 5 s is for the assignment to come, past dead hosts.
const WITH_THE_WAIT: Duration = Duration::from_secs(4);
/// A new plan waits almost 2 s for a dead gateway before it first answers.
const SHORTEST: Duration = Duration::from_millis(2_500);

/// For a change that has waited so long to begin.
pub fn time_left(waited: Duration) -> Duration {
    WITH_THE_WAIT.saturating_sub(waited).clamp(SHORTEST, ROLLOUT)
}

//! How often an edge sends under a declared lease and pace, beside how often it does under the usual ones.

use poletop_plan::Timing;

use super::constants::{BEAT_PER_LEASE, CALM_SHARE, NEWS_SHARE, SENDS_PER_S};

/// Each is 1 for a program that declares nothing.
#[derive(Clone, Copy, Debug)]
pub struct Cadence {
    /// While every reading keeps changing.
    pub busy: f64,
    /// While no reading could change a setpoint.
    pub calm: f64,
}

impl Cadence {
    pub fn of(timing: Timing) -> Cadence {
        let longer_s = (timing.of_frames().promised_age() - Timing::USUAL.promised_age()).as_secs_f64();
        let usual_beat_s = 1.0 / (CALM_SHARE * SENDS_PER_S);
        let calm = usual_beat_s / (usual_beat_s + BEAT_PER_LEASE * longer_s);
        let moves = Timing::USUAL.pace().div_duration_f64(timing.pace()).max(CALM_SHARE * calm);
        Cadence { busy: moves + NEWS_SHARE * (1.0 - moves), calm }
    }
}

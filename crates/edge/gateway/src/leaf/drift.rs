//! Notices a reading that has wandered far from the one that the hosts have, though within its bands.
//!
//! Suppose that a cloud halves an inverter's power while nothing is being cut. No setpoint depends on that, so under a long lease
//! the hosts may keep the old power for a minute. An over-voltage would then be answered with a limit that cuts nothing.

use poletop_plan::{Rows, Word};

/// A reading has drifted once it has changed by one part in this many,
const SHARE: u64 = 25;
/// and by this many times what it usually does from one sample to the next. Noise about 0 is then no drift.
const STEPS: f32 = 6.0;
/// The usual step is a mean over about this many samples.
const SAMPLES: f32 = 128.0;

#[derive(Default)]
pub struct Drift {
    /// The readings when the hosts were last sent any, or were to be.
    told: Rows,
    /// By word.
    usual_steps: Vec<f32>,
    samples: f32,
}

impl Drift {
    pub fn note_told(&mut self, readings: &Rows) {
        self.told.clone_from(readings);
    }

    /// Takes the `new` readings. Gives the place of each word that has drifted, once.
    pub fn follow(&mut self, last: &Rows, new: &Rows) -> Vec<usize> {
        if last.shape != new.shape || self.told.shape != new.shape || self.usual_steps.len() != new.words.len() {
            *self = Drift { told: new.clone(), usual_steps: vec![0.0; new.words.len()], samples: 0.0 };
            return Vec::new();
        }
        self.samples = (self.samples + 1.0).min(SAMPLES);
        let mut drifted = Vec::new();
        for (at, (usual, told)) in self.usual_steps.iter_mut().zip(&mut self.told.words).enumerate() {
            let (was, is): (Word, Word) = (last.words[at], new.words[at]);
            *usual += (is.abs_diff(was) as f32 - *usual) / self.samples;
            let change = is.abs_diff(*told);
            if change > told.unsigned_abs() / SHARE && change as f32 > *usual * STEPS {
                drifted.push(at);
                *told = is;
            }
        }
        drifted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drifts(readings: impl Iterator<Item = Word>) -> Vec<usize> {
        let rows = Vec::from_iter(readings.map(|word| {
            let mut rows = Rows::default();
            rows.push([word]);
            rows
        }));
        let mut drift = Drift::default();
        (1..rows.len()).filter(|&at| !drift.follow(&rows[at - 1], &rows[at]).is_empty()).collect()
    }

    #[test]
    fn a_cloud_is_drift_and_noise_is_not() {
        let noise = |sample: i64| sample * sample % 23 - 11;
        assert!(drifts((0..5_000).map(noise)).is_empty(), "at night");
        let cloud = |sample: i64| 5_000 - 150 * (sample - 300).clamp(0, 15) + noise(sample);
        let found = drifts((0..600).map(cloud));
        assert!(found.len() >= 5 && found[0] <= 302 && found[found.len() - 1] <= 320, "{found:?}");
    }
}

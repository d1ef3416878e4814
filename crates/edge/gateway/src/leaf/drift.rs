//! Notices a reading that has wandered far from the one that the hosts have, though within its bands.
//!
//! Suppose that a cloud halves an inverter's power while nothing is being cut. No setpoint depends on that, so under a long lease
//! the hosts may keep the old power for a minute. An over-voltage would then be answered with a limit that cuts nothing.
//!
//! It also notices one that leaps. A droop has no comparison to make a swell news, and a slow pace would hold its cut back.

use poletop_plan::{Rows, Word};

/// A reading has drifted once it has changed by one part in this many,
const SHARE: u64 = 25;
/// and by this many times what it usually does from one sample to the next. Noise about 0 is then no drift.
const STEPS: f32 = 6.0;
/// The usual step is a mean over about this many samples.
const SAMPLES: f32 = 128.0;
/// A leap is this many usual steps, and this many times any that has been common of late. Those fade by half in about 30 s.
const LEAP: (f32, f32) = (12.0, 4.0);
/// A step is common once there have been this many as large. So a few steps hide no later one, and a slow meter's noise is no leap.
const COMMON: usize = 4;
const FADING: f32 = 0.995;
/// Too little is known of a reading with fewer samples.
const FEWEST_SAMPLES: f32 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motion {
    Drift,
    Leap,
}

#[derive(Clone, Copy, Default)]
struct Steps {
    usual: f32,
    /// In falling order.
    largest: [f32; COMMON],
}

#[derive(Default)]
pub struct Drift {
    /// The readings when the hosts were last sent any, or were to be.
    told: Rows,
    /// By word.
    steps: Vec<Steps>,
    samples: f32,
}

impl Drift {
    pub fn note_told(&mut self, readings: &Rows) {
        if !self.steps.is_empty() {
            self.told.clone_from(readings);
        }
    }

    /// Takes the `new` readings. Gives the place of each word that has drifted or leapt, once.
    pub fn follow(&mut self, last: &Rows, new: &Rows) -> Vec<(usize, Motion)> {
        if last.shape != new.shape || self.told.shape != new.shape || self.steps.len() != new.words.len() {
            *self = Drift { told: new.clone(), steps: vec![Steps::default(); new.words.len()], samples: 0.0 };
            return Vec::new();
        }
        self.samples = (self.samples + 1.0).min(SAMPLES);
        let mut found = Vec::new();
        for (at, (Steps { usual, largest }, told)) in self.steps.iter_mut().zip(&mut self.told.words).enumerate() {
            let (was, is): (Word, Word) = (last.words[at], new.words[at]);
            let step = is.abs_diff(was) as f32;
            if self.samples > FEWEST_SAMPLES && step > (*usual * LEAP.0).max(largest[COMMON - 1] * LEAP.1) {
                found.push((at, Motion::Leap));
            }
            *usual += (step - *usual) / self.samples;
            let mut carried = step;
            for kept in largest {
                (*kept, carried) = (carried.max(*kept * FADING), carried.min(*kept * FADING));
            }
            let change = is.abs_diff(*told);
            if change > told.unsigned_abs() / SHARE && change as f32 > *usual * STEPS {
                found.push((at, Motion::Drift));
                *told = is;
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(motion: Motion, readings: impl Iterator<Item = Word>) -> Vec<usize> {
        let rows = Vec::from_iter(readings.map(|word| {
            let mut rows = Rows::default();
            rows.push([word]);
            rows
        }));
        let mut drift = Drift::default();
        (1..rows.len()).filter(|&at| drift.follow(&rows[at - 1], &rows[at]).contains(&(0, motion))).collect()
    }

    #[test]
    fn a_cloud_is_drift_and_noise_is_not() {
        let noise = |sample: i64| sample * sample % 23 - 11;
        assert!(find(Motion::Drift, (0..5_000).map(noise)).is_empty(), "at night");
        let cloud = |sample: i64| 5_000 - 150 * (sample - 300).clamp(0, 15) + noise(sample);
        let found = find(Motion::Drift, (0..600).map(cloud));
        assert!(found.len() >= 5 && found[0] <= 302 && found[found.len() - 1] <= 320, "{found:?}");
    }

    #[test]
    fn a_step_is_a_leap_until_such_steps_are_common() {
        let noise = |sample: i64| sample * sample % 23 - 11;
        let steps = |sample: i64| match sample {
            ..100 => 0,
            100..300 => 300 * (sample / 20 % 2),
            _ => 5_000,
        };
        assert_eq!(find(Motion::Leap, (0..600).map(|sample| steps(sample) + noise(sample))), [100, 120, 140, 160, 300]);
    }
}

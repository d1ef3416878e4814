//! Tells a step in a reading from its usual noise and drift, knowing nothing of what it measures.
//!
//! Rows that come and go are news in any program. But many programs, such as a limit on a sum, have the same rows
//! whatever the readings, and would otherwise learn of a step only at the next tick of each site on the way.

use poletop_number::Number;
use smallvec::SmallVec;

/// For normal noise this is six standard deviations of the difference between two readings.
const STEP: f32 = 8.0;
/// The usual change is a mean over about this many readings.
const MEMORY: u8 = 16;
const LEAST_HISTORY: u8 = 5;

/// One for each input.
#[derive(Clone, Default)]
pub struct Surprise {
    /// For each column, its last value and the size of its usual change.
    columns: SmallVec<[(Number, f32); 2]>,
    history: u8,
}

impl Surprise {
    /// A signal that keeps stepping soon has steps as its usual change, so oscillation is no surprise.
    pub fn is_step(&mut self, values: &[Number]) -> bool {
        if self.columns.is_empty() {
            self.columns = values.iter().map(|&value| (value, 0.0)).collect();
            return false;
        }
        let has_history = self.history >= LEAST_HISTORY;
        self.history = (self.history + 1).min(MEMORY);
        let mut is_step = false;
        for ((last, usual), &value) in self.columns.iter_mut().zip(values) {
            let change = value.millionths().abs_diff(last.millionths()) as f32;
            is_step |= change > STEP * *usual;
            // One large step must not deafen it to the next, so it learns no more than a step's worth at a time.
            let lesson = if has_history && *usual > 0.0 { change.min(2.0 * STEP * *usual) } else { change };
            *usual += (lesson - *usual) / f32::from(self.history);
            *last = value;
        }
        is_step && has_history
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(values: impl Iterator<Item = f64>) -> Vec<usize> {
        let mut surprise = Surprise::default();
        values
            .enumerate()
            .filter(|&(_, value)| surprise.is_step(&[Number::from_f64(value)]))
            .map(|(at, _)| at)
            .collect()
    }

    #[test]
    fn steps_stand_out_from_noise_and_oscillation_soon_does_not() {
        let noise = |at: usize| (at * 7 % 5) as f64 * 0.01;
        assert_eq!(steps((0..60).map(|at| noise(at) + if (20..40).contains(&at) { 3.0 } else { 0.0 })), [20, 40]);
        let oscillating = steps((0..200).map(|at| noise(at) + if at >= 20 && at % 2 == 0 { 3.0 } else { 0.0 }));
        assert!(oscillating.first() == Some(&20) && oscillating.last() < Some(&30), "{oscillating:?}");
    }
}

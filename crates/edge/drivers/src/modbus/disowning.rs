//! A device that answers, and says that it has no good value of an input, disowns its last sample too.
//!
//! That would otherwise count for all of its input's `fresh`. A moment's stumble costs nothing, as with no `fresh`.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::DeviceName;

use crate::Sample;

const STUMBLE: Duration = Duration::from_secs(1);

/// Each input that has had a sample, and since when it has been withheld.
#[derive(Default)]
pub struct Disowning {
    inputs: Vec<(DeviceName, Arc<str>, Option<Duration>)>,
    /// The date of the last samples. A withdrawal bears it, since the next may be dated by a poll from before the withdrawal.
    pub last_taken: Duration,
}

impl Disowning {
    /// Takes the samples of a poll, and whether the device withheld any. Gives one with no columns for each input that is withdrawn.
    pub fn follow(&mut self, samples: &[Sample], is_any_withheld: bool, now: Duration) -> Vec<Sample> {
        for (.., withheld) in self.inputs.iter_mut().filter(|_| is_any_withheld) {
            withheld.get_or_insert(now);
        }
        for Sample { device, input, .. } in samples {
            match self.inputs.iter_mut().find(|it| (&it.0, &it.1) == (device, input)) {
                Some((.., withheld)) => *withheld = None,
                None => self.inputs.push((device.clone(), input.clone(), None)),
            }
        }
        let disowned =
            self.inputs.extract_if(.., |(.., withheld)| withheld.is_some_and(|since| since + STUMBLE <= now));
        disowned.map(|(device, input, _)| Sample::withdrawal(device, input, self.last_taken)).collect()
    }
}

//! A command to a state has the same promises as a setpoint, though it is written to no device.
//!
//! A case is a command that a gateway says it obeyed. It counts under `stale` and `mixed_revision`, and is unchecked if
//! its cut is not known. `phantom` judges the command itself.

use poletop_plan::OutputKind;

use crate::cuts::{Cuts, Gap};
use crate::history::History;
use crate::tally::Tallies;

pub fn check(cuts: &Cuts) -> Tallies {
    let mut tallies = Tallies::default();
    for (duty, serving) in cuts.duties().flat_map(|duty| duty.servings.iter().map(move |serving| (duty, serving))) {
        let outputs = serving.outputs.iter().map(|&(index, ..)| &duty.outputs[index as usize]);
        for state in outputs.filter(|output| matches!(output.kind, OutputKind::State(_))) {
            let (history, until) = (History::of(cuts.record, &state.name, &state.device.id), serving.expires);
            match cuts.origin(duty, serving) {
                Ok(origin) => {
                    let oldest =
                        origin.summary.taken.map(|(oldest, _)| oldest).filter(|_| until > origin.summary.good_until);
                    let stale = oldest.map(|at| format!("had a command until {until}, from a reading at {at}"));
                    let too_long = || format!("had a command until {until}, for longer than its program's lease");
                    let stale = stale.or_else(|| serving.outlasts(duty).then(too_long));
                    let mixed = origin.summary.is_mixed().then(|| "had a command that two plans computed".to_owned());
                    tallies.stale.case(&history, until, stale);
                    tallies.mixed_revision.case(&history, until, mixed);
                }
                Err(Gap::False(why)) => {
                    tallies.phantom.case(&history, until, Some(format!("had a command from no real cut: {why}")));
                }
                Err(Gap::Lost) => {
                    tallies.stale.unchecked += 1;
                    tallies.mixed_revision.unchecked += 1;
                }
            }
        }
    }
    tallies
}

//! What was acknowledged as saved is in the keepers' history at the end, under its revision and in its order, and
//! what was refused is not.
//!
//! A case is a request that was answered. If the keepers gave no history, it is unchecked.

use poletop_record::{Answer, HistoryEntry, Operation, Record};

use crate::tally::{Finding, Tally};

pub fn check(record: &Record, tally: &mut Tally) {
    let requests = record.operator.iter().chain(record.run.overrides.iter().map(|it| &it.operation));
    for operation in requests.filter(|operation| operation.answer != Answer::Unknown) {
        let Some(history) = &record.run.history else {
            tally.unchecked += 1;
            continue;
        };
        tally.checked += 1;
        if let Some(wrong) = judge(operation, history, &record.operator) {
            let what = format!("`{} {}` {wrong}", operation.verb, operation.what);
            tally.violated(operation.answered, || Finding::new(operation.answered, what));
        }
    }
}

fn judge(operation: &Operation, history: &[HistoryEntry], all: &[Operation]) -> Option<String> {
    let kept = history.iter().filter(|entry| entry.request == operation.request);
    let kept: Vec<_> = kept.map(|entry| entry.revision).collect();
    match (operation.answer, kept.as_slice()) {
        (Answer::Saved(revision), []) => {
            Some(format!("was saved as revision {revision}, and is gone from the history"))
        }
        // An override is given its line of the history after it has been answered.
        (Answer::Saved(_), [_]) if !all.contains(operation) => None,
        (Answer::Saved(revision), &[only]) if only == revision => {
            let overtook = |earlier: &&Operation| {
                earlier.answered < operation.sent && matches!(earlier.answer, Answer::Saved(its) if its >= revision)
            };
            let earlier = all.iter().find(overtook)?;
            Some(format!(
                "was saved as revision {revision}, no higher than the earlier `{} {}`",
                earlier.verb, earlier.what
            ))
        }
        (Answer::Saved(revision), _) => Some(format!("was saved as revision {revision}, but the history has {kept:?}")),
        (_, []) => None,
        (_, [revision, ..]) => Some(format!("was refused, yet is in the history as revision {revision}")),
    }
}

//! Excuses the one step back that promise 4 allows, when faults have destroyed every copy of a gateway's boot record.

use poletop_record::{Record, Write};

/// The record as it would be if each such gateway had gone on from where it was. `None` if there was none.
///
/// Its later versions are raised if its number was lost, and its later revisions if its revision was. So they must still
/// rise among themselves. Only `order` and `duplicate` can be judged on the result.
pub fn within_promise_4(record: &Record) -> Option<Record> {
    let log = &record.plant.boots;
    let mut within = None;
    for choice in &log.choices {
        let (is_number_lost, is_revision_lost) = (log.has_lost_number(choice), log.has_lost_revision(choice));
        if !is_number_lost && !is_revision_lost {
            continue;
        }
        let writes = &mut within.get_or_insert_with(|| record.clone()).plant.writes;
        for (output, device) in &choice.outputs {
            let Some(writes) = writes.get_mut(&**output).and_then(|devices| devices.get_mut(device)) else { continue };
            let first_after = writes.partition_point(|write| write.at < choice.at);
            let (before, after) = writes.split_at_mut(first_after);
            let highest = |of: fn(&Write) -> u64| before.iter().map(of).max().unwrap_or(0);
            let (version, revision) = (highest(|write| write.version), highest(|write| write.revision.0));
            for write in after {
                write.version += if is_number_lost { version } else { 0 };
                write.revision.0 += if is_revision_lost { revision } else { 0 };
            }
        }
    }
    within
}

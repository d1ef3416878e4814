//! Each device receives setpoints in increasing order of version, and its revision never goes down.
//!
//! A case is a write that reached a device. A repeated version is left to `duplicate`.

use crate::history::History;
use crate::tally::{Finding, Tally};

pub fn check(history: &History, tally: &mut Tally) {
    let (mut version, mut revision) = Default::default();
    for write in history.sent() {
        let wrong = if write.version < version {
            Some(format!("got version {} after version {version}", write.version))
        } else if write.revision < revision {
            Some(format!("got revision {} after revision {revision}", write.revision))
        } else {
            None
        };
        tally.checked += 1;
        if let Some(what) = wrong {
            tally.found(Finding::new(write.at, what).about(history.output, history.device));
        }
        (version, revision) = (write.version.max(version), write.revision.max(revision));
    }
}

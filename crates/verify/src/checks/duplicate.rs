//! No device is actuated twice: no version comes again, and a setpoint still in force is renewed, not written anew.
//!
//! A case is a write that reached a device. A controller that sends A, B and A cannot know that B will come too late,
//! so its second A is a change. Nobody else has that excuse.

use poletop_record::{Outcome, Source, Write};
use rustc_hash::FxHashSet;

use crate::history::History;
use crate::tally::Tally;

pub fn check(history: &History, tally: &mut Tally) {
    let mut versions = FxHashSet::default();
    let (mut held, mut previous): (Option<&Write>, Option<&Write>) = (None, None);
    for write in history.writes {
        let applied = write.outcome == Outcome::Applied;
        if write.source != Source::Lapse {
            let undoes = previous.is_some_and(|it| it.controller == write.controller && !same(it, write));
            let wrong = if !versions.insert(write.version) {
                Some(format!("got version {} twice", write.version))
            } else {
                let held = held.filter(|held| applied && same(held, write) && !undoes);
                held.map(|held| format!("was set to {} again while version {} held it", write.value, held.version))
            };
            tally.case(history, write.at, wrong);
            previous = Some(write);
        }
        if applied {
            held = Some(write);
        }
    }
}

fn same(a: &Write, b: &Write) -> bool {
    (a.revision, a.value, a.source) == (b.revision, b.value, b.source)
}

//! No device is actuated twice: no version comes again, and a setpoint still in force is renewed, not written anew.
//!
//! A case is a write that reached a device. An output that is declared `hold` is written whenever the rules ask anew.

use poletop_record::{Source, Time, Write};
use rustc_hash::FxHashSet;

use crate::history::History;
use crate::tally::Tally;

pub fn check(history: &History, tally: &mut Tally) {
    let mut versions = FxHashSet::default();
    let mut held: Option<&Write> = None;
    for write in history.writes {
        if write.source != Source::Lapse {
            let content = |write: &Write| (write.revision, write.value, write.source);
            let same = held.filter(|held| write.expires != Time::NEVER && content(held) == content(write));
            let wrong = match versions.insert(write.version) {
                false => Some(format!("got version {} twice", write.version)),
                true => {
                    same.map(|held| format!("was set to {} again while version {} held it", write.value, held.version))
                }
            };
            tally.case(history, write.at, wrong);
        }
        held = Some(write);
    }
}

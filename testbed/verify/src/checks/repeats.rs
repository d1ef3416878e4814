//! When a `hold` output may be given the value that it has, and when it must be.
//!
//! Either needs a higher number, or an answer with no value at an output that is sure. Which outputs are sure is read from the
//! program, and not from the plan. `phantom` judges the answers themselves.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_language::Role;
use poletop_plan::{Command, Revision};
use poletop_record::{Record, Write};

use crate::grants::Grants;
use crate::history::History;
use crate::tally::Tally;

/// A command that has stood for less may not have left a gateway that must first record it.
const LONG_ENOUGH: Duration = Duration::from_secs(3);

/// The outputs that are sure and have no numbers, by revision.
pub struct Sure(BTreeSet<(Revision, String)>);

impl Sure {
    pub fn new(record: &Record) -> Sure {
        let (mut sure, mut last) = (BTreeSet::new(), (None, Vec::new()));
        for (&revision, saved) in &record.revisions {
            if last.0.replace(&saved.program) != Some(&saved.program) {
                let program = poletop_language::check(&saved.program.name, &saved.program.text);
                let of_program = program.iter().flat_map(|program| {
                    let holds = program.relations.iter().enumerate().filter(|(_, it)| it.role == Role::Hold);
                    holds.filter(|(id, it)| !it.is_numbered() && program.frailty_behind(*id).is_none())
                });
                last.1 = of_program.map(|(_, output)| output.name.clone()).collect();
            }
            sure.extend(last.1.iter().map(|name| (revision, name.clone())));
        }
        Sure(sure)
    }

    pub fn has(&self, revision: Revision, output: &str) -> bool {
        self.0.contains(&(revision, output.to_owned()))
    }
}

/// Whether the rules gave the value of `write` with a lower number, from `held` on.
pub fn follows_a_lower_number<'c>(history: &History<'c>, grants: &Grants<'c, '_>, held: &Write, write: &Write) -> bool {
    let numbers = |is_meant: &dyn Fn(u64) -> bool| {
        let number = |command: &Command| if let Command::Numbered(_, number) = *command { Some(number) } else { None };
        grants.served(history).filter(|it| is_meant(it.2)).filter_map(|it| number(it.3)).min()
    };
    let before = numbers(&|version| (held.version..write.version).contains(&version));
    before.zip(numbers(&|version| version == write.version)).is_some_and(|(before, own)| before < own)
}

/// A case is a new command with the last one's value, which one start of a gateway heard begin and stand. It counts under `convergence`.
pub fn check_that_they_arrive<'c>(history: &History<'c>, grants: &Grants<'c, '_>, sure: &Sure, tally: &mut Tally) {
    if !grants.is_ever_held(history) {
        return;
    }
    let mut served = Vec::from_iter(grants.served(history));
    served.sort_by_key(|(_, serving, ..)| serving.order);
    for start in served.chunk_by(|one, next| one.1.order.0 == next.1.order.0) {
        let runs = Vec::from_iter(start.chunk_by(|one, next| one.3 == next.3));
        for (at, run) in runs.iter().enumerate() {
            let mut before = runs[..at].iter().rev().map(|run| &run[run.len() - 1]);
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let is_new = match (first.3, before.next(), before.next()) {
                (Command::Set(_), Some(gap), Some(old)) => {
                    (gap.3, old.3) == (&Command::Hold, first.3)
                        && old.0.revision == first.0.revision
                        && sure.has(first.0.revision, history.output)
                }
                (&Command::Numbered(value, number), last, earlier) => {
                    let old = last.filter(|it| *it.3 != Command::Hold).or(earlier);
                    old.is_some_and(
                        |old| matches!(*old.3, Command::Numbered(same, lower) if same == value && lower < number),
                    )
                }
                _ => false,
            };
            if is_new && last.1.expires - first.1.expires >= LONG_ENOUGH {
                let has_arrived = history.writes.iter().any(|write| write.version == first.2);
                let is_renewed = runs[..at].iter().rev().take(2).any(|run| run[0].2 == first.2);
                tally.case(
                    history,
                    first.1.expires,
                    (is_renewed || !has_arrived)
                        .then(|| "was not sent a new command with the value that it had".to_owned()),
                );
            }
        }
    }
}

//! Ends the facts whose time is up.

use std::time::Duration;

use poletop_plan::Revision;

use super::Purpose;
use crate::Keeper;
use crate::change::spell;
use crate::job::{Product, Task};
use crate::ledger::Step;

/// While a fact has a lifetime, this much of it at most is forgotten when boards with no calendar all lose power.
const MARK_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Lifetimes {
    /// The revision at which the program could not do without the facts that should have ended.
    stuck_at: Option<Revision>,
}

impl Keeper {
    pub(super) fn end_facts(&mut self) -> bool {
        let ledger = self.ahead();
        let mut mortal = ledger.content.facts.iter().filter_map(|fact| Some((fact.ends?, fact))).peekable();
        if mortal.peek().is_none() || ledger.loss.is_some() || self.desk.lifetimes.stuck_at == Some(ledger.revision) {
            return false;
        }
        let over: Vec<_> = mortal.filter(|(ends, _)| *ends <= self.clock.time).map(|(_, fact)| fact).collect();
        // The rows of one file have one revision, and lie together.
        let puts = over.chunk_by(|a, b| a.revision == b.revision).map(|rows| match rows {
            [row] => (row.revision, spell(&row.relation, &row.key)),
            _ => (rows[0].revision, format!("{} rows of {}", rows.len(), rows[0].relation)),
        });
        let (revisions, rows): (Vec<_>, Vec<_>) = puts.unzip();
        if revisions.is_empty() {
            let is_marked = self.is_within(self.desk.proposals.latest_at, MARK_EVERY);
            return !is_marked && self.propose_for(Vec::new(), Step::Mark, None);
        }
        self.start_job(Task::End(revisions), Purpose::End(format!("end of {}", rows.join(", "))));
        true
    }

    pub(super) fn finish_ending(&mut self, what: String, result: Result<Product, String>) {
        match result {
            Ok(product) => self.save(vec![(None, self.record(what))], product),
            Err(reason) => {
                self.desk.lifetimes.stuck_at = Some(self.ahead().revision);
                self.alarm(format!("the {what} is put off, because the program would be refused:\n{reason}"));
            }
        }
    }
}

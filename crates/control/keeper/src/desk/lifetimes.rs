//! Ends the facts whose time is up.
//!
//! They are tried all together first. If the program would be refused without them, each half is tried, and so on. So
//! one fact that cannot end yet, which is called *overdue*, does not keep the others in force.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use poletop_plan::Revision;

use super::Purpose;
use super::turns::LONGEST_WAIT;
use crate::Keeper;
use crate::change::spell;
use crate::job::{Product, Task};
use crate::ledger::Step;

/// While a fact or an override has a lifetime, this much of it at most is forgotten when boards with no calendar all lose power.
const MARK_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Lifetimes {
    /// The plan's revision, and the facts whose time was up, when `untried` was begun. Facts go by their revisions.
    case: (Revision, Vec<Revision>),
    /// The groups of those facts that are still to be tried, the next one last.
    untried: Vec<Vec<Revision>>,
    /// The last job was of an end, so an operator's change comes next.
    has_had_its_turn: bool,
    /// Each with its alarm.
    overdue: BTreeMap<Revision, String>,
}

impl Lifetimes {
    /// Has all the facts whose time is up tried afresh.
    pub fn try_again(&mut self) {
        self.case = Default::default();
    }
}

impl Keeper {
    /// These last for as long as their facts do, however many alarms come after them.
    pub(crate) fn alarms_of_overdue_facts(&self) -> impl Iterator<Item = &String> {
        self.desk.lifetimes.overdue.values().filter(|_| self.is_leader())
    }

    /// Takes turns with operators' changes, since there may always be another fact to end.
    pub(super) fn end_facts(&mut self) -> bool {
        let ledger = self.ahead();
        let mortal = ledger.content.facts.lifetimes().map(|(ends, fact)| (ends, fact.revision)).collect::<Vec<_>>();
        if mortal.is_empty() || ledger.loss.is_some() {
            self.desk.lifetimes = Lifetimes::default();
            return false;
        }
        let is_spared = |ends: Duration, put| self.clock.time - ends < LONGEST_WAIT && self.awaits_its_turn(put);
        let is_over = |&(ends, put): &(Duration, Revision)| ends <= self.clock.time && !is_spared(ends, put);
        let (over, running): (Vec<_>, Vec<_>) = mortal.into_iter().partition(is_over);
        let over: Vec<_> = over.into_iter().map(|(_, revision)| revision).collect();
        let case = (ledger.content.planned, over);
        let lifetimes = &mut self.desk.lifetimes;
        if lifetimes.case != case {
            lifetimes.overdue.retain(|fact, _| case.1.contains(fact));
            lifetimes.untried = Vec::from_iter((!case.1.is_empty()).then(|| case.1.clone()));
            lifetimes.case = case;
        }
        let has_news = |group: &Vec<Revision>| group.iter().any(|fact| !lifetimes.overdue.contains_key(fact));
        let gives_way = std::mem::take(&mut lifetimes.has_had_its_turn) && !self.desk.requests.waiting.is_empty();
        if let Some(next) = lifetimes.untried.iter().rposition(has_news).filter(|_| !gives_way) {
            let facts = lifetimes.untried.remove(next);
            lifetimes.has_had_its_turn = true;
            self.start_job(Task::End(facts.clone()), Purpose::End(facts));
            return true;
        }
        !running.is_empty() && self.mark_the_time_if_due()
    }

    pub(crate) fn mark_the_time_if_due(&mut self) -> bool {
        !self.is_within(self.desk.proposals.latest_at, MARK_EVERY) && self.propose_for(Vec::new(), Step::Mark, None)
    }

    /// Goes after operators' changes, since it is tried again after each of them and most likely fails again.
    pub(super) fn end_overdue_facts(&mut self) -> bool {
        let Some(facts) = self.desk.lifetimes.untried.pop() else { return false };
        self.start_job(Task::End(facts.clone()), Purpose::End(facts));
        true
    }

    pub(super) fn finish_ending(&mut self, facts: Vec<Revision>, result: Result<Product, String>) {
        let ending = facts.iter().map(|&put| Vec::from_iter(self.ahead().content.facts.timed_rows(put)));
        let puts = ending.filter(|rows| !rows.is_empty()).map(|rows| match rows[..] {
            [row] => spell(&row.relation, &row.key),
            _ => format!("{} rows of {}", rows.len(), rows[0].relation),
        });
        let what = format!("end of {}", puts.collect::<Vec<_>>().join(", "));
        match (result, &facts[..]) {
            (Ok(product), _) => self.save(vec![(None, self.record(what))], product),
            (Err(reason), &[fact]) => {
                if let Entry::Vacant(overdue) = self.desk.lifetimes.overdue.entry(fact) {
                    let alarm =
                        format!("the {what} is put off, because the program was not compiled without it:\n{reason}");
                    overdue.insert(alarm.clone());
                    self.alarm(alarm);
                }
            }
            (Err(_), _) => {
                let (first, second) = facts.split_at(facts.len() / 2);
                self.desk.lifetimes.untried.extend([second.to_vec(), first.to_vec()]);
            }
        }
    }
}

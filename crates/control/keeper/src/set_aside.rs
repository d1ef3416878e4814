//! Has the history list the saved changes of a log that the keepers went on without, so that operators can save them again.
//!
//! The keeper that founds the next era may never have had that log, so the others tell its leader what they have set aside.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Contact, Revision};

use crate::ledger::{Ledger, OverrideStep, Step};
use crate::wire::Body;
use crate::{Keeper, Record};

const TELL_EVERY: Duration = Duration::from_secs(1);
const MOST_TOLD: usize = 32;

/// The lines of what this keeper has set aside that the history may lack.
#[derive(Default)]
pub struct Unlisted {
    /// Those of each log, oldest first.
    logs: Vec<Vec<String>>,
    told_at: Option<Instant>,
}

impl Unlisted {
    pub fn add(&mut self, lines: Vec<String>) {
        self.logs.extend(Some(lines).filter(|it| !it.is_empty()));
    }

    /// There are none unless its log ends in them.
    pub fn of(disk: &Ledger) -> Unlisted {
        let mut lines = Vec::from_iter(disk.lines().rev().take_while(|it| it.is_set_aside()).map(|it| it.what.clone()));
        lines.reverse();
        let mut unlisted = Unlisted::default();
        unlisted.add(lines);
        unlisted
    }
}

impl Keeper {
    pub(crate) fn tell_what_is_set_aside(&mut self) {
        let is_due = !self.unlisted.logs.is_empty() && !self.is_within(self.unlisted.told_at, TELL_EVERY);
        let Some(leader) = is_due.then(|| self.leader().map(Contact::id)).flatten().filter(|_| self.outside.is_none())
        else {
            return;
        };
        let mut logs = std::mem::take(&mut self.unlisted.logs);
        let listed = BTreeSet::from_iter(self.ledger().lines().map(|line| &line.what));
        logs.retain_mut(|lines| {
            // Whoever has one line of a log has had all those before it.
            lines.drain(..lines.iter().rposition(|line| listed.contains(line)).map_or(0, |last| last + 1));
            !lines.is_empty()
        });
        let lines = Vec::from_iter(logs.first().into_iter().flatten().take(MOST_TOLD).cloned());
        self.unlisted = Unlisted { logs, told_at: Some(self.now) };
        if leader == self.me {
            self.list_as_set_aside(lines);
        } else if !lines.is_empty() {
            self.send(leader, Body::SetAside(lines));
        }
    }

    pub(crate) fn list_as_set_aside(&mut self, mut lines: Vec<String>) {
        if !self.is_in_office() || self.ahead().overrides.has_unnumbered_lines() {
            return;
        }
        lines.truncate(MOST_TOLD);
        lines.retain(|line| self.ledger().lines().chain(self.ahead().lines()).all(|it| it.what != *line));
        let unix_s = self.clock.wall.as_secs();
        for line in lines.into_iter().map(|it| Record::by_keepers(Revision(0), unix_s, it)).filter(Record::is_set_aside)
        {
            // A lift of nothing only adds its line to the history.
            self.propose_for(Vec::new(), Step::Override(Box::new(OverrideStep::Lift(Vec::new(), Some(line)))), None);
        }
    }
}

//! A disk has an earlier release's log beside today's. If operators have gone back to that release, it may have grown.
//!
//! Each keeper joins its own two logs. The one that founds the next era may have missed some of today's, so the others tell its
//! leader what they have set aside too.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Contact, NodeId, Revision};

use crate::disk::{Found, load, record_of};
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

pub struct TwoLogs {
    earlier: Found,
    todays: Found,
}

/// The one record of a disk with no archive, whose log takes the place of the `other` disk's.
pub fn setting_aside(own: &[Vec<u8>], other: &[Vec<u8>], keeper: &str) -> Vec<u8> {
    TwoLogs::read(own, other, keeper).go_on_from_the_earlier(&[])
}

impl TwoLogs {
    /// Both are in today's format.
    pub fn read(earlier: &[Vec<u8>], todays: &[Vec<u8>], keeper: &str) -> TwoLogs {
        let [earlier, todays] = [earlier, todays].map(|records| load(records, Vec::new(), NodeId::of(keeper)));
        TwoLogs { earlier, todays }
    }

    /// Where the earlier log's history begins, and where today's does.
    pub fn histories_begin(&self) -> [Revision; 2] {
        [&self.earlier, &self.todays].map(|found| found.remnant.history_begins())
    }

    /// The disk's one record. `archived` goes back to where the first of the histories begins, and is oldest first.
    pub fn go_on_from_the_earlier(self, archived: &[Record]) -> Vec<u8> {
        let TwoLogs { earlier: Found { mut remnant, promised, mark, .. }, todays } = self;
        remnant.set_aside(&todays.remnant, archived);
        record_of(&remnant, promised.max(todays.promised).max(remnant.tip.era), mark)
    }

    /// The earlier log's last record, if the keepers made that by themselves, as when a timed row ends, and today's log could use
    /// its revision again. It may only have been archived.
    pub fn unshared_record(&self) -> Option<&Record> {
        let (last, todays) = (self.earlier.remnant.lines().next_back()?, &self.todays.remnant);
        let has_leapt = todays.revision > Revision(last.revision).last_before_a_leap();
        (last.operator.is_empty() && !has_leapt && todays.lines().all(|line| line != last)).then_some(last)
    }

    /// The disk's one record.
    pub fn go_on_from_todays(self) -> Vec<u8> {
        let Found { mut remnant, promised, mark, .. } = self.todays;
        let line = "going on above the revisions that an earlier release has used".to_owned();
        remnant.go_on_above(&self.earlier.remnant, vec![line]);
        record_of(&remnant, promised, mark)
    }
}

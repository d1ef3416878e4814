//! Joins two logs that parted when operators went back to an earlier release.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_plan::Revision;

use super::{Ledger, Record};

const HEADING: &str = "going on from what an earlier release has saved, with the revocations of both";
const SET_ASIDE: &str = "SET ASIDE, ";
/// Each keeper joins its own two logs. Adding the same to all their eras keeps them in order, and puts them ahead of a keeper
/// that missed what the earlier release saved.
const ERAS_AHEAD: u64 = 1 << 20;

impl Record {
    /// Whether the revisions that it leaps over were those of a log that has been set aside.
    pub fn sets_a_log_aside(&self) -> bool {
        self.operator.is_empty() && self.what == HEADING
    }

    fn cited(&self) -> String {
        format!("revision {}, by {}: {}", self.revision, self.operator, self.what)
    }

    /// Whether it lists one change of that log.
    pub(crate) fn is_set_aside(&self) -> bool {
        self.operator.is_empty() && self.what.starts_with(SET_ASIDE)
    }
}

impl Ledger {
    /// This one stays in force. It takes the other's revocations, goes on above its revisions and permits, and has a
    /// record for each change that only the other has, so that operators can save it again.
    ///
    /// `archived` is what both have put in the archive, from where the earlier of their histories begins.
    pub fn set_aside(&mut self, other: &Ledger, archived: &[Record]) {
        let (older, theirs) = archived.split_at(archived.partition_point(|it| it.revision < self.history_begins().0));
        let mut known = BTreeSet::from_iter(older.iter().chain(self.lines()).map(|it| &it.statement));
        let lacked =
            theirs.iter().chain(other.lines()).filter(|it| !it.operator.is_empty() && known.insert(&it.statement));
        let told = lacked.map(|it| format!("{SET_ASIDE}by going back a release: {}", it.cited()));
        let lines = [HEADING.to_owned()].into_iter().chain(told).collect();
        self.go_on_above(other, lines);
        self.tip.era = self.tip.era.saturating_add(ERAS_AHEAD);
        Arc::make_mut(&mut self.content).add_what_lasts_of(&other.content);
        super::recovery::add_operator_revocations(&mut self.operator_revocations, &other.operator_revocations);
        self.call_the_roll_afresh(0);
    }

    /// A line for each saved change of a log that this one takes the place of, unless this has it or lists it. What this one may
    /// have archived is left out. That log may itself have replaced others, and be the only one to list their changes.
    pub(crate) fn lines_for_those_of(&self, other: &Ledger) -> Vec<String> {
        let known = BTreeSet::from_iter(self.lines().map(|it| &it.statement));
        let is_listed = |cited: &str| self.lines().any(|it| it.is_set_aside() && it.what.ends_with(cited));
        let is_lacked = |it: &&Record| {
            (self.history_begins().0..=other.confirmed.0).contains(&it.revision)
                && !known.contains(&it.statement)
                && it.request_id().is_some_and(|id| self.unnumbered_line(&id).is_none())
        };
        let lacked = other.lines().filter(is_lacked).map(Record::cited).filter(|it| !is_listed(it));
        let lines = lacked.map(|cited| format!("{SET_ASIDE}with a log that the keepers went on without: {cited}"));
        let is_news = |cited: &str| !is_listed(cited) && self.lines().all(|it| it.cited() != cited);
        let listed = other.lines().filter(|it| it.revision >= self.history_begins().0 && it.is_set_aside());
        let listed = listed.filter(|it| it.what.split_once(": ").is_some_and(|(_, cited)| is_news(cited)));
        lines.chain(listed.map(|it| it.what.clone())).collect()
    }

    /// Records these lines above the revisions of both, so that its next plan and permits replace any of the other's.
    pub fn go_on_above(&mut self, other: &Ledger, lines: Vec<String>) {
        let unix_s = self.lines().next_back().map_or(0, |last| last.unix_s);
        let first = self.revision.max(other.revision).last_before_a_leap().0 + 1;
        for (what, revision) in lines.into_iter().zip(first..) {
            let previous = std::mem::replace(&mut self.revision, Revision(revision)).0;
            self.record(Record { previous, ..Record::by_keepers(self.revision, unix_s, what) });
        }
        let content = Arc::make_mut(&mut self.content);
        (content.planned, content.lineage) = (self.revision, Arc::default());
        self.raise_permits_to(other.permit_number(other.tip.index));
    }
}

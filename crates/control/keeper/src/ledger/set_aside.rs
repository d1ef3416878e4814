//! The lines of the history that tell of a log which has been set aside.

use std::collections::BTreeSet;

use super::{Ledger, Record};

/// A migration has written it, on finding that two releases had each saved changes.
const HEADING: &str = "going on from what an earlier release has saved, with the revocations of both";
const SET_ASIDE: &str = "SET ASIDE, ";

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
}

//! Whether a unit on a serial line may be one answer behind, where no marker can show that it is not.
//!
//! An answer that is the same as the one before it may be a repeat of that. If it is, each later answer belongs to an earlier
//! question. The same may be so once a marker has been ignored. It stays possible, from poll to poll, until the unit answers a
//! marker or is silent for its whole timeout.
//!
//! Until then **each read is asked twice, and the second answer is taken**. If the unit is one answer behind, that is the answer to the
//! first, which is of the same registers however slow any answer was. In case it is further behind, a reading that has changed
//! also waits for that silence.

use std::collections::BTreeMap;

use super::Table;

/// `None` if the read was refused.
pub type Words = Option<Vec<u16>>;

#[derive(Default)]
pub struct Repeats {
    may_be_behind: bool,
    /// The newest answer, whatever it was to.
    last: Option<Words>,
    newest: BTreeMap<(Table, u16), Words>,
    /// What `newest` was when the unit was last known not to be behind.
    proven: BTreeMap<(Table, u16), Words>,
}

impl Repeats {
    /// `could_be_the_last` if the answer before it would have fitted this question too.
    pub fn note_answer(&mut self, register: (Table, u16), words: Words, could_be_the_last: bool) {
        let is_the_same = self.last.replace(words.clone()).as_ref() == Some(&words);
        self.newest.insert(register, words);
        self.may_be_behind |= could_be_the_last && is_the_same;
    }

    pub fn last(&self) -> Option<&Words> {
        self.last.as_ref()
    }

    pub fn note_ignored_marker(&mut self) {
        self.may_be_behind = true;
    }

    pub fn note_in_step(&mut self) {
        self.may_be_behind = false;
        self.proven.clone_from(&self.newest);
    }

    /// A unit with only one read has no other reading to mistake it for.
    pub fn may_be_behind(&self) -> bool {
        self.may_be_behind && self.newest.len() > 1
    }

    pub fn has_unproven_news(&self) -> bool {
        self.newest != self.proven
    }
}

//! Whether a unit on a serial line may be one answer behind, where no marker can show that it is not.
//!
//! An answer that is the same as the one before it may be a repeat of that. If it is, each later answer belongs to an earlier
//! question. That stays possible, from poll to poll, until the unit answers a marker or is silent for its whole timeout.
//! Until then no reading that has changed is believed.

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
        // A unit with only one read has no other reading to mistake it for.
        self.may_be_behind |= could_be_the_last && is_the_same && self.newest.len() > 1;
    }

    pub fn note_in_step(&mut self) {
        self.may_be_behind = false;
        self.proven.clone_from(&self.newest);
    }

    pub fn may_be_behind(&self) -> bool {
        self.may_be_behind
    }

    pub fn has_unproven_news(&self) -> bool {
        self.newest != self.proven
    }
}

//! The overrides that are in force, and every one that has been lifted.
//!
//! They are no part of the content, so no deploy, rollback or restore touches them. An entry takes effect with no revision,
//! since a compile that is running has the next. Its line of the history gets one as soon as none is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::Revision;
use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Override, Piece};
use serde::{Deserialize, Serialize};

use super::{Ledger, Record};

pub type Pieces = BTreeSet<Arc<Piece>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Overrides {
    pub in_force: BTreeMap<Subject, Arc<SavedOverride>>,
    /// Any gateway may come back with one, however long it has been off.
    pub lifted: BTreeSet<Subject>,
    /// Lines of the history that have yet to be given revisions.
    pub(super) unnumbered: Vec<Record>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedOverride {
    pub terms: Arc<Override>,
    pub since_unix_s: u64,
    /// On the keepers' clock.
    pub ends: Option<Duration>,
    /// They are only ever added to.
    pub pieces: Pieces,
    /// The deploy whose devices they are known to cover.
    pub as_of: Revision,
}

#[derive(Serialize, Deserialize)]
pub enum OverrideStep {
    /// One that is in force already gains the pieces.
    Add(Subject, SavedOverride, Option<Record>),
    Lift(Vec<Subject>, Option<Record>),
    /// Moves the lines into the history.
    Number,
}

/// An override has at least one piece.
pub fn terms_of(pieces: &Pieces) -> Arc<Override> {
    pieces.first().expect("there is a piece").of.clone()
}

impl Overrides {
    pub fn has_unnumbered_lines(&self) -> bool {
        !self.unnumbered.is_empty()
    }

    pub fn named<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (Subject, &'a Override)> {
        self.in_force.iter().map(|(&subject, it)| (subject, &*it.terms)).filter(move |(_, it)| it.name == name)
    }

    fn add(&mut self, subject: Subject, new: &SavedOverride) {
        if let Some(known) = self.in_force.get_mut(&subject).map(Arc::make_mut) {
            known.pieces.extend(new.pieces.iter().cloned());
            known.as_of = new.as_of;
        } else if !self.lifted.contains(&subject) {
            self.in_force.insert(subject, Arc::new(new.clone()));
        }
    }

    fn lift(&mut self, subject: Subject) {
        self.in_force.remove(&subject);
        self.lifted.insert(subject);
    }

    /// Those of a backup, for keepers on whose clock the time `then` of that backup's is `now`.
    pub fn restored(&self, then: Duration, now: Duration) -> Overrides {
        let moved = |(&subject, saved): (&Subject, &Arc<SavedOverride>)| {
            let ends = saved.ends.map(|ends| now.saturating_add(ends.saturating_sub(then)));
            (subject, Arc::new(SavedOverride { ends, as_of: Revision(0), ..SavedOverride::clone(saved) }))
        };
        Overrides {
            in_force: self.in_force.iter().map(moved).collect(),
            lifted: self.lifted.clone(),
            unnumbered: Vec::new(),
        }
    }

    /// Whatever either has lifted stays lifted, and all the rest is in force.
    pub(super) fn merge(&mut self, other: &Overrides) {
        other.lifted.iter().for_each(|&subject| self.lift(subject));
        other.in_force.iter().for_each(|(&subject, saved)| self.add(subject, saved));
    }
}

impl Ledger {
    pub(super) fn apply_to_overrides(&mut self, step: OverrideStep) {
        let overrides = Arc::make_mut(&mut self.overrides);
        match step {
            OverrideStep::Add(subject, saved, line) => {
                overrides.add(subject, &saved);
                overrides.unnumbered.extend(line);
            }
            OverrideStep::Lift(subjects, line) => {
                subjects.into_iter().for_each(|subject| overrides.lift(subject));
                overrides.unnumbered.extend(line);
            }
            OverrideStep::Number => {
                for line in std::mem::take(&mut overrides.unnumbered) {
                    self.number(line);
                }
            }
        }
    }

    /// Puts a line in the history as the next revision, which has the plan of the last.
    pub(super) fn number(&mut self, line: Record) {
        let previous = self.revision.0;
        self.revision = self.next_revision();
        self.saved.extend(line.request_id().map(|id| (id, self.history.len())));
        self.record(Record { revision: self.revision.0, previous, ..line });
    }

    /// Until it has a revision of its own, it bears the one that was in force.
    pub(super) fn unnumbered_line(&self, id: &str) -> Option<&Record> {
        self.overrides.unnumbered.iter().find(|line| line.request_id().is_some_and(|its| its == id))
    }
}

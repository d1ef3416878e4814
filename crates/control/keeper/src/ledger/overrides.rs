//! The overrides that are in force, and every one that has been lifted.
//!
//! They are no part of the content, so no deploy, rollback or restore touches them. An entry takes effect with no revision,
//! since a compile that is running has the next. Its line of the history gets one as soon as none is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdSet;
use poletop_plan::Revision;
use poletop_plan::directive::{Directive, Subject};
use poletop_plan::manifest::{Coverage, Era, Position};
use poletop_plan::overrides::{Override, Piece};
use serde::{Deserialize, Serialize};

use super::{Ledger, Record};

/// Each is in every later manifest. A gateway that misses more shows the keepers what it has, and they list that again.
pub const MOST_LIFTED_BY_NAME: usize = 64;

pub type Pieces = BTreeSet<Arc<Piece>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Overrides {
    pub in_force: BTreeMap<Subject, Arc<SavedOverride>>,
    /// Any gateway may come back with one, however long it has been off. Copies share it, so a save does not slow as it grows.
    pub lifted: OrdSet<Subject>,
    /// It has each override that was saved by then, in force or lifted.
    pub coverage: Coverage,
    /// The latest lifts that the coverage does not show, oldest first.
    pub lifted_by_name: Vec<Subject>,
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
    /// Where it last gained a piece, as the ledger notes. `None` if any went out before it was saved.
    pub saved: Option<Position>,
}

/// Of [manifests](poletop_plan::manifest::Manifest::number).
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Numbering {
    /// It rises with each change to the overrides or the bundles.
    pub number: u64,
    /// What that was when an override last gained a piece, and when every site last needed a new manifest.
    pub grown: u64,
    pub reissued: u64,
}

#[derive(Serialize, Deserialize)]
pub enum OverrideStep {
    /// One that is in force already gains the pieces.
    Add(Subject, SavedOverride, Option<Record>),
    Lift(Vec<Subject>, Option<Record>),
    /// Moves the lines into the history.
    Number,
    /// As `Add`, for pieces that are in the field already.
    Adopt(Subject, SavedOverride, Option<Record>),
    /// Every site is to have a new manifest, which names these lifts, and has a higher number than this.
    Reissue(Vec<Subject>, u64),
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

    /// Those that are in force here and not there.
    pub fn pieces_since<'a>(
        &'a self,
        before: &'a Overrides,
    ) -> impl Iterator<Item = (Subject, &'a SavedOverride, &'a Arc<Piece>)> {
        let with_known = self.in_force.iter().map(|(&subject, saved)| (subject, saved, before.in_force.get(&subject)));
        with_known.filter(|(_, saved, known)| known.is_none_or(|known| !Arc::ptr_eq(known, saved))).flat_map(
            |(subject, saved, known)| {
                let new =
                    saved.pieces.iter().filter(move |&piece| known.is_none_or(|known| !known.pieces.contains(piece)));
                new.map(move |piece| (subject, &**saved, piece))
            },
        )
    }

    /// Whether the manifests that are made from now on show its lift to a node that has this piece.
    pub fn shows_the_lift_of(&self, piece: &Directive) -> bool {
        piece.saved.is_some_and(|save| self.coverage.covers(save)) || self.lifted_by_name.contains(&piece.subject)
    }

    /// `at` is as [`SavedOverride::saved`] is to be, if any piece is new.
    fn add(&mut self, subject: Subject, new: &SavedOverride, at: Option<Position>) {
        if let Some(known) = self.in_force.get_mut(&subject).map(Arc::make_mut) {
            if !new.pieces.is_subset(&known.pieces) {
                known.pieces.extend(new.pieces.iter().cloned());
                known.saved = known.saved.and(at);
            }
            (known.as_of, known.ends) = (new.as_of, known.ends.or(new.ends));
        } else if !self.lifted.contains(&subject) {
            self.in_force.insert(subject, Arc::new(SavedOverride { saved: at, ..new.clone() }));
        }
    }

    fn lift(&mut self, subject: Subject) {
        let saved = self.in_force.remove(&subject).and_then(|it| it.saved);
        if self.lifted.insert(subject).is_none() && saved.is_none_or(|save| !self.coverage.covers(save)) {
            self.list_by_name(subject);
        }
    }

    fn list_by_name(&mut self, subject: Subject) {
        self.lifted_by_name.retain(|&other| other != subject);
        self.lifted_by_name.push(subject);
        self.lifted_by_name.drain(..self.lifted_by_name.len().saturating_sub(MOST_LIFTED_BY_NAME));
    }

    /// Those of a backup, for keepers on whose clock the time `then` of that backup's is `now`.
    pub fn restored(&self, then: Duration, now: Duration) -> Overrides {
        let moved = |(&subject, saved): (&Subject, &Arc<SavedOverride>)| {
            let ends = saved.ends.map(|ends| now.saturating_add(ends.saturating_sub(then)));
            (subject, Arc::new(SavedOverride { ends, as_of: Revision(0), ..SavedOverride::clone(saved) }))
        };
        Overrides { in_force: self.in_force.iter().map(moved).collect(), unnumbered: Vec::new(), ..self.clone() }
    }

    /// Whatever either has lifted stays lifted, and all the rest is in force.
    pub(super) fn merge(&mut self, other: &Overrides) {
        self.coverage.add_all(&other.coverage);
        let ended = Vec::from_iter(self.in_force.keys().copied().filter(|subject| other.lifted.contains(subject)));
        other.lifted_by_name.iter().chain(&ended).for_each(|&subject| self.lift(subject));
        self.lifted.extend(other.lifted.iter().copied());
        for (&subject, saved) in &other.in_force {
            // No entry of either log need have had the pieces of both.
            self.add(subject, saved, saved.saved.filter(|_| !self.in_force.contains_key(&subject)));
        }
    }
}

impl Ledger {
    pub(super) fn apply_to_overrides(&mut self, step: OverrideStep) {
        let here = Position { era: Era(self.founder.0), term: self.tip.term, index: self.tip.index };
        let at = matches!(step, OverrideStep::Add(..)).then_some(here);
        let overrides = Arc::make_mut(&mut self.overrides);
        // A lift counts too, or the manifests of keepers who had lost it would seem to know all that its own does.
        if !matches!(step, OverrideStep::Number) {
            overrides.coverage.add(here);
        }
        match step {
            OverrideStep::Add(subject, saved, line) | OverrideStep::Adopt(subject, saved, line) => {
                overrides.add(subject, &saved, at);
                overrides.unnumbered.extend(line);
                if !saved.pieces.is_empty() {
                    self.numbering.grown = self.renumber_manifests(0);
                }
            }
            OverrideStep::Lift(subjects, line) => {
                // One that was never saved here is in no manifest, and may be at any site.
                let was_unsaved = subjects.iter().any(|subject| !overrides.in_force.contains_key(subject));
                subjects.into_iter().for_each(|subject| overrides.lift(subject));
                overrides.unnumbered.extend(line);
                let number = self.renumber_manifests(0);
                self.numbering.reissued = if was_unsaved { number } else { self.numbering.reissued };
            }
            OverrideStep::Reissue(subjects, above) => {
                subjects.into_iter().for_each(|subject| overrides.list_by_name(subject));
                self.numbering.reissued = self.renumber_manifests(above);
            }
            OverrideStep::Number => {
                for line in std::mem::take(&mut overrides.unnumbered) {
                    self.number(line);
                }
            }
        }
    }

    /// Indexes leap between eras, so keepers that have lost some saves seldom use a number again.
    pub(super) fn renumber_manifests(&mut self, above: u64) -> u64 {
        self.numbering.number = self.numbering.number.max(above).saturating_add(1).max(self.tip.index);
        self.numbering.number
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

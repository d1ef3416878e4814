//! What the steps of format 5 did to the overrides, and to the numbers of manifests.

use super::*;

const MOST_ERAS: usize = 8;
const MOST_LIFTED_BY_NAME: usize = 64;

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Overrides {
    pub in_force: BTreeMap<Subject, SavedOverride>,
    pub lifted: BTreeSet<Subject>,
    /// The last save in each of the latest eras, oldest era first.
    pub coverage: Vec<Position>,
    /// The latest lifts that the coverage does not show, oldest first.
    pub lifted_by_name: Vec<Subject>,
    pub unnumbered: Vec<Record>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct SavedOverride {
    pub rest: format4::SavedOverride,
    /// Where it last gained a piece. `None` if any went out before it was saved.
    pub saved: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Position {
    pub era: Incarnation,
    pub term: u64,
    pub index: u64,
}

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Numbering {
    pub number: u64,
    pub grown: u64,
    pub reissued: u64,
}

#[derive(Deserialize)]
pub(in crate::keeper) enum OverrideStep {
    Add(Subject, SavedOverride, Option<Record>),
    Lift(Vec<Subject>, Option<Record>),
    Number,
    Adopt(Subject, SavedOverride, Option<Record>),
    Reissue(Vec<Subject>, u64),
}

impl Overrides {
    pub(super) fn list_by_name(&mut self, subject: Subject) {
        self.lifted_by_name.retain(|&other| other != subject);
        self.lifted_by_name.push(subject);
        self.lifted_by_name.drain(..self.lifted_by_name.len().saturating_sub(MOST_LIFTED_BY_NAME));
    }

    /// Whatever either has lifted stays lifted, and all the rest is in force.
    pub(super) fn merge(&mut self, other: &Overrides) {
        other.coverage.iter().for_each(|&save| self.cover(save));
        let ended = Vec::from_iter(self.in_force.keys().copied().filter(|subject| other.lifted.contains(subject)));
        other.lifted_by_name.iter().chain(&by_number(ended)).for_each(|&subject| self.lift(subject));
        self.lifted.extend(&other.lifted);
        for (&subject, it) in &other.in_force {
            self.add(subject, &it.rest, it.saved.filter(|_| !self.in_force.contains_key(&subject)));
        }
    }

    fn covers(&self, save: Position) -> bool {
        self.coverage.iter().any(|last| last.era == save.era && (save.term, save.index) <= (last.term, last.index))
    }

    fn cover(&mut self, save: Position) {
        if !self.covers(save) {
            self.coverage.retain(|last| last.era != save.era);
            self.coverage.push(save);
            self.coverage.drain(..self.coverage.len().saturating_sub(MOST_ERAS));
        }
    }

    fn add(&mut self, subject: Subject, new: &format4::SavedOverride, at: Option<Position>) {
        if let Some(SavedOverride { rest: known, saved }) = self.in_force.get_mut(&subject) {
            if !new.pieces.is_subset(&known.pieces) {
                known.pieces.extend(new.pieces.iter().cloned());
                *saved = saved.and(at);
            }
            known.as_of = new.as_of;
        } else if !self.lifted.contains(&subject) {
            self.in_force.insert(subject, SavedOverride { rest: new.clone(), saved: at });
        }
    }

    fn lift(&mut self, subject: Subject) {
        let saved = self.in_force.remove(&subject).and_then(|it| it.saved);
        if self.lifted.insert(subject) && saved.is_none_or(|save| !self.covers(save)) {
            self.list_by_name(subject);
        }
    }
}

/// The keepers had subjects in the order of their numbers.
pub(super) fn by_number(mut subjects: Vec<Subject>) -> Vec<Subject> {
    subjects.sort_by_key(|&subject| u64::from_le_bytes(subject));
    subjects
}

impl Ledger {
    pub(super) fn apply_to_overrides(&mut self, step: OverrideStep) {
        let here = Position { era: self.founder, term: self.term, index: self.index };
        let at = matches!(step, OverrideStep::Add(..)).then_some(here);
        if !matches!(step, OverrideStep::Number) {
            self.overrides.cover(here);
        }
        match step {
            OverrideStep::Add(subject, new, line) | OverrideStep::Adopt(subject, new, line) => {
                self.overrides.add(subject, &new.rest, at);
                self.overrides.unnumbered.extend(line);
                if !new.rest.pieces.is_empty() {
                    self.numbering.grown = self.renumber_manifests(0);
                }
            }
            OverrideStep::Lift(subjects, line) => {
                let was_unsaved = subjects.iter().any(|subject| !self.overrides.in_force.contains_key(subject));
                subjects.into_iter().for_each(|subject| self.overrides.lift(subject));
                self.overrides.unnumbered.extend(line);
                let number = self.renumber_manifests(0);
                if was_unsaved {
                    self.numbering.reissued = number;
                }
            }
            OverrideStep::Reissue(subjects, above) => {
                subjects.into_iter().for_each(|subject| self.overrides.list_by_name(subject));
                self.numbering.reissued = self.renumber_manifests(above);
            }
            OverrideStep::Number => {
                std::mem::take(&mut self.overrides.unnumbered).into_iter().for_each(|line| self.number(line));
            }
        }
    }

    pub(super) fn renumber_manifests(&mut self, above: u64) -> u64 {
        self.numbering.number = self.numbering.number.max(above).saturating_add(1).max(self.index);
        self.numbering.number
    }
}

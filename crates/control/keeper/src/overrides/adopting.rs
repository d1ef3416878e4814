//! Saves the overrides and lifts that the field has and the ledger lacks: a stop that was given with no leader, or whatever
//! came after the backup that the keepers were restored from.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::Revision;
use poletop_plan::directive::{Directive, Subject};
use poletop_plan::overrides::Override;

use crate::ledger::{OverrideStep, Overrides, Pieces, SavedOverride, terms_of};
use crate::{Keeper, Record, printable};

impl Overrides {
    pub(super) fn knows(&self, directive: &Directive) -> bool {
        let saved = self.in_force.get(&directive.subject).zip(directive.piece());
        self.lifted.contains(&directive.subject) || saved.is_some_and(|(saved, piece)| saved.pieces.contains(piece))
    }
}

impl Keeper {
    /// The controller on this board has these, and has checked their seals.
    pub fn handle_found(&mut self, found: Vec<Directive>) {
        if !self.is_dormant() {
            self.overrides.found.extend(found.into_iter().map(|directive| (directive.id(), directive)));
        }
    }

    pub(super) fn review_found(&mut self) -> bool {
        if !std::mem::take(&mut self.overrides.must_review_found) || self.outside.is_some() {
            return false;
        }
        let saved = self.ledger().overrides.clone();
        // The controller reports each until it is given it back.
        for (_, directive) in self.overrides.found.extract_if(.., |_, it| saved.knows(it)) {
            if saved.lifted.contains(&directive.subject) {
                self.overrides.spreading.give_lift(directive.subject);
            } else {
                self.overrides.spreading.give_once(directive.id(), directive);
            }
        }
        let (logged, mut pieces) = (self.ahead().overrides.clone(), BTreeMap::<_, Pieces>::new());
        let unknown = self.overrides.found.values().filter(|it| self.is_in_office() && !logged.knows(it));
        for directive in Vec::from_iter(unknown.cloned()) {
            match directive.piece() {
                Some(piece) => _ = pieces.entry(directive.subject).or_default().insert(piece.clone()),
                None => self.adopt_lift(directive.subject),
            }
        }
        pieces.retain(|subject, _| !self.ahead().overrides.lifted.contains(subject));
        pieces.into_iter().for_each(|(subject, pieces)| self.adopt(subject, pieces));
        true
    }

    pub(super) fn adopt(&mut self, subject: Subject, pieces: Pieces) {
        if !self.ahead().overrides.in_force.contains_key(&subject) {
            self.overrides.first_sent.note(subject, self.now);
        }
        let terms = terms_of(&pieces);
        let Override { name, owner, reason, output, allowed, until_unix_s } = &*terms;
        let what =
            printable(&format!("{owner}'s override {name}, as found in the field: {output} {allowed} ({reason})"));
        let is_unused = |line: &Record| line.request_id().is_some_and(|id| !self.ahead().knows(&id));
        let line = self.overrides.unsaved.first_line_of(subject).filter(is_unused).unwrap_or_else(|| self.record(what));
        let since_unix_s = line.unix_s;
        let line = (!self.ahead().overrides.in_force.contains_key(&subject)).then_some(line);
        let left = until_unix_s.map(|until| Duration::from_secs(until).saturating_sub(self.clock.wall));
        let ends = left.map(|left| self.clock.time.saturating_add(left));
        let saved = SavedOverride { terms, since_unix_s, ends, pieces, as_of: Revision(0) };
        self.log_override(Vec::new(), OverrideStep::Add(subject, saved, line));
    }

    /// The gateways have obeyed it, so to list the override as in force would mislead.
    fn adopt_lift(&mut self, subject: Subject) {
        let terms = self.ahead().overrides.in_force.get(&subject).map(|saved| &saved.terms);
        let which = terms.map(|it| printable(&format!("{}'s override {}", it.owner, it.name)));
        let line = which.as_ref().map(|which| self.record(format!("lift {which}, as found in the field")));
        self.log_override(Vec::new(), OverrideStep::Lift(vec![subject], line));
        if let Some(which) = which {
            self.alarm(format!(
                "{which} has been lifted in the field, by a lift that the keepers had lost or never saved"
            ));
        }
    }
}

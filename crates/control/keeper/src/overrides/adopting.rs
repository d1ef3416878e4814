//! Saves the overrides and lifts that the field has and the ledger lacks: a stop that was given with no leader, or whatever
//! came after the backup that the keepers were restored from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::Revision;
use poletop_plan::directive::{Directive, Subject};
use poletop_plan::overrides::Override;
use poletop_plan::permit::ForGateways;

use crate::ledger::{MOST_LIFTED_BY_NAME, OverrideStep, Overrides, Pieces, SavedOverride, terms_of};
use crate::{Action, Keeper, Record, Request, printable};

/// A higher one can only be a thief's, and would leave later manifests no numbers.
const HIGHEST_NUMBER: u64 = u64::MAX / 2;

impl Overrides {
    pub(super) fn knows(&self, directive: &Directive) -> bool {
        let saved = self.in_force.get(&directive.subject);
        self.lifted.contains(&directive.subject) || saved.is_some_and(|saved| saved.pieces.contains(&directive.piece))
    }
}

impl Keeper {
    /// The controller on this board has these, and has checked their seals.
    pub fn handle_found(&mut self, found: Vec<Directive>) {
        if !self.is_dormant() {
            self.overrides.found.extend(found.into_iter().map(|directive| (directive.id(), directive)));
        }
    }

    /// Manifests at the controller on this board have ended these.
    pub fn handle_lifted(&mut self, subjects: Vec<Subject>) {
        let (saved, others): (Vec<_>, Vec<_>) =
            subjects.into_iter().partition(|it| self.ledger().overrides.lifted.contains(it));
        self.actions.extend((!saved.is_empty()).then(|| Action::SendToGateways(ForGateways::Lifted(saved))));
        self.overrides.found_lifts.extend(others);
    }

    /// That controller has a manifest with this number, of a slice that this keeper has given it.
    pub fn handle_numbered(&mut self, number: u64) {
        self.overrides.number_seen = self.overrides.number_seen.max(number.min(HIGHEST_NUMBER));
    }

    pub(super) fn review_found(&mut self) -> bool {
        if !std::mem::take(&mut self.overrides.must_review_found) || self.outside.is_some() {
            return false;
        }
        let (saved, mut unshown) = (self.ledger().overrides.clone(), BTreeSet::new());
        self.overrides.found_lifts.retain(|subject| !saved.lifted.contains(subject));
        // The controller reports each until it is given it back, or a manifest ends it.
        for (id, directive) in Vec::from_iter(self.overrides.found.extract_if(.., |_, it| saved.knows(it))) {
            if let Some(in_force) = saved.in_force.get(&directive.subject) {
                self.overrides.spreading.give_back(id, Directive { saved: in_force.saved, ..directive });
            } else if !self.ahead().overrides.shows_the_lift_of(&directive) && self.is_for_some_site(&directive) {
                unshown.insert(directive.subject);
            }
        }
        if self.is_in_office() {
            self.adopt_found();
            self.reissue_if_due(unshown);
        }
        true
    }

    fn is_for_some_site(&self, piece: &Directive) -> bool {
        piece.gateways().is_none_or(|mut gateways| gateways.any(|it| self.ledger().roster.post_of(it).is_some()))
    }

    fn adopt_found(&mut self) {
        let unsaved =
            self.overrides.found_lifts.iter().copied().filter(|it| !self.ahead().overrides.lifted.contains(it));
        for subject in Vec::from_iter(unsaved) {
            self.adopt_lift(subject);
        }
        let mut pieces = BTreeMap::<_, Pieces>::new();
        for directive in self.overrides.found.values().filter(|it| !self.ahead().overrides.knows(it)) {
            pieces.entry(directive.subject).or_default().insert(directive.piece.clone());
        }
        pieces.into_iter().for_each(|(subject, pieces)| self.adopt(subject, pieces));
    }

    /// The field may have lifted overrides that no manifest would end, or manifests from a log that is lost.
    fn reissue_if_due(&mut self, unshown: BTreeSet<Subject>) {
        let (number, seen) = (self.ahead().numbering.number, self.overrides.number_seen);
        if (!unshown.is_empty() || seen > number) && self.has_issued(number) {
            self.log_override(
                Vec::new(),
                OverrideStep::Reissue(unshown.into_iter().take(MOST_LIFTED_BY_NAME).collect(), seen),
            );
        }
    }

    pub(super) fn adopt(&mut self, subject: Subject, pieces: Pieces) {
        if !self.ahead().overrides.in_force.contains_key(&subject) {
            self.overrides.first_sent.note(subject, self.now, None);
        }
        let terms = terms_of(&pieces);
        let Override { name, owner, reason, output, allowed, .. } = &*terms;
        let what =
            printable(&format!("{owner}'s override {name}, as found in the field: {output} {allowed} ({reason})"));
        let is_unused = |line: &Record| line.request_id().is_some_and(|id| !self.ahead().knows(&id));
        let line = self.overrides.unsaved.first_line_of(subject).filter(is_unused).unwrap_or_else(|| self.record(what));
        let since_unix_s = line.unix_s;
        let line = (!self.ahead().overrides.in_force.contains_key(&subject)).then_some(line);
        let saved = SavedOverride { terms, since_unix_s, ends: None, pieces, as_of: Revision(0), saved: None };
        self.log_override(Vec::new(), OverrideStep::Adopt(subject, saved, line));
    }

    /// A limited key could keep anyone's override in force by a false date.
    pub(crate) fn note_calendar(&mut self, request: &Request) {
        let own_s = self.clock.wall.as_secs();
        if request.remit.is_none() {
            self.overrides.operators_time = Some((request.present_s(own_s), self.now));
        }
    }

    /// A timed override that was found in the field has only a date for its end. While a loss stands, that is not read until an
    /// operator's calendar is known too.
    pub(super) fn time_the_adopted(&mut self) {
        let (ahead, wall) = (self.ahead(), self.clock.wall);
        let operators =
            self.overrides.operators_time.map(|(then_s, then)| Duration::from_secs(then_s) + (self.now - then));
        let may_never_be_told = ahead.loss.is_none() && !ahead.content.deploys.is_empty();
        let present = operators.or(may_never_be_told.then_some(wall)).filter(|_| self.is_in_office());
        let Some(present) = present.map(|it| it.min(wall)) else { return };
        let untimed = self.ahead().overrides.in_force.iter().filter(|(_, it)| it.ends.is_none());
        let timed = untimed.filter_map(|(&subject, saved)| {
            let left = Duration::from_secs(saved.terms.until_unix_s?).saturating_sub(present);
            let (terms, ends) = (saved.terms.clone(), Some(self.clock.time.saturating_add(left)));
            Some(OverrideStep::Add(subject, SavedOverride { terms, ends, pieces: Pieces::new(), ..**saved }, None))
        });
        for step in Vec::from_iter(timed) {
            self.log_override(Vec::new(), step);
        }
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

//! A stop that is passed on with no leader bears neither its time nor its operator's signature, since it must be the same from
//! every keeper. So the keeper that took it tells the others its line of the history, for whichever of them comes to save it.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::NodeId;
use poletop_plan::directive::Subject;

use crate::standing::SILENCE;
use crate::wire::Body;
use crate::{Keeper, Record};

const TELL_EVERY: Duration = Duration::from_millis(200);
/// Any more are saved without their lines.
const MOST: usize = 8;
const KEPT_UNTOLD: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct UnsavedStops {
    own: BTreeMap<Subject, Record>,
    /// With when each was last heard of.
    others: BTreeMap<Subject, (Record, Instant)>,
    told: Option<Instant>,
}

impl UnsavedStops {
    pub fn note_own(&mut self, subject: Subject, line: Record) {
        if self.own.len() < MOST {
            self.own.entry(subject).or_insert(line);
        }
    }

    /// Whether another keeper still tells of one.
    pub fn is_told_of_one(&self, now: Instant) -> bool {
        self.others.values().any(|(_, heard)| now - *heard < SILENCE)
    }

    pub fn first_line_of(&self, subject: Subject) -> Option<Record> {
        let others = self.others.get(&subject).map(|(line, _)| line);
        self.own.get(&subject).into_iter().chain(others).min_by_key(|line| line.unix_s).cloned()
    }
}

impl Keeper {
    pub(crate) fn hear_of_a_stop(&mut self, line: Record) {
        let (others, subject) = (&mut self.overrides.unsaved.others, Subject::of(&line.operator, &line.statement));
        if others.len() < MOST || others.contains_key(&subject) {
            others.insert(subject, (line, self.now));
        }
    }

    pub(super) fn tell_of_unsaved_stops(&mut self) {
        let (saved, desk) = (self.ledger().overrides.clone(), &mut self.overrides);
        let is_unsaved = |subject: &Subject| !saved.in_force.contains_key(subject) && !saved.lifted.contains(subject);
        let UnsavedStops { own, others, told } = &mut desk.unsaved;
        own.retain(|subject, _| desk.found.range(subject.pieces()).next().is_some());
        others.retain(|subject, (_, heard)| is_unsaved(subject) && self.now - *heard < KEPT_UNTOLD);
        if own.is_empty() || told.is_some_and(|at| self.now - at < TELL_EVERY) {
            return;
        }
        *told = Some(self.now);
        let keepers = self.ledger().content.keepers.iter().map(|keeper| keeper.id());
        for keeper in Vec::from_iter(keepers.filter(|&keeper| keeper != self.me)) {
            self.tell_of_own_stops(keeper);
        }
    }

    /// A keeper that has just started may be leading within a few round trips, so it is told as soon as it asks anything.
    pub(crate) fn tell_of_own_stops(&mut self, keeper: NodeId) {
        for line in Vec::from_iter(self.overrides.unsaved.own.values().cloned()) {
            self.send(keeper, Body::UnsavedStop(line));
        }
    }
}

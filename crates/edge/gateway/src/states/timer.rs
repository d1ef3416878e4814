//! The hidden state of a `for`.
//!
//! A timer has no rate of its own. Each answer says since when its atom has held, and on how young readings, and the timer
//! shows the whole seconds between those. So it counts nothing that has not been seen.
//!
//! A change that could have made a timer's atom false starts it again, unless it has ended. It then stays so while the new atom holds.
//!
//! A fault never takes an end back. A timer that may have ended, and cannot show that its atom has held since, is *blind*: it counts
//! again, and is missing until it has ended or has seen a dip. One that is `afresh` is blind only if it is about to end again.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{Input, Output, OutputKind, Revision, StateSpec, TimedAtom};
use poletop_protocol::timing::{DATING_ERROR, PATIENCE, REMEMBERED, TICK, UNWATCHED};

use super::{Evidence, FINE, State, States, fine, within};
use crate::Instant;
use crate::outside::Outside;
use crate::rollout::OVERLAP;

/// What a state has besides if it is a timer.
pub(super) struct Timer {
    pub(super) is_afresh: bool,
    pub(super) blind: Option<Blind>,
    /// While it is counting: its atom has held on every reading until this.
    pub(super) held_until: Option<Instant>,
    /// How much later than `jumped` its spell may really have begun.
    dating_error: Duration,
    /// How many gateways the last answer that it counted on lacked.
    missing: u32,
    /// When that number last rose.
    lost_a_gateway: Instant,
    /// When the plan of that answer came.
    planned: Instant,
    /// The atom that it counts on.
    atom: Option<TimedAtom>,
    /// The plans that could have made that false and have yet to command it: when each came, and its atom if that is known.
    narrowings: Vec<(Instant, Option<TimedAtom>)>,
    /// Until when the old atom was seen to hold, before the last plan that could have made it false.
    atom_narrowed: Instant,
    /// When an answer first showed that atom to hold, if it has had another. `NEVER` until then.
    atom_seen: Instant,
    /// The spell that a dip has just broken off.
    broken: Option<Broken>,
}

/// What a timer last knew of itself.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Blind {
    HadEnded,
    /// An earlier start or another gateway had it.
    MayHaveEnded,
}

/// An answer joins readings of different ages, so it can show a dip that never was: one reading has fallen, and a calm
/// gateway has yet to say that another had risen before. Once every reading is younger than the dip, the past tells.
#[derive(Clone, Copy)]
struct Broken {
    /// These are as the timer had them.
    jumped: Instant,
    held_until: Instant,
    dating_error: Duration,
    planned: Instant,
    blind: Option<Blind>,
    /// When the latest dip was first heard of.
    at: Instant,
}

impl Timer {
    pub(super) fn new(spec: &StateSpec) -> Timer {
        Timer {
            is_afresh: spec.is_afresh(),
            blind: None,
            held_until: None,
            dating_error: Duration::ZERO,
            missing: 0,
            lost_a_gateway: Instant::LONG_AGO,
            planned: Instant::LONG_AGO,
            atom: spec.atom().cloned(),
            narrowings: Vec::new(),
            atom_narrowed: Instant::LONG_AGO,
            atom_seen: Instant::LONG_AGO,
            broken: None,
        }
    }

    /// An assignment that declares it so has come. Commands may go on coming from older plans for a while.
    pub(super) fn expect(&mut self, spec: &StateSpec, now: Instant) {
        let Some((old, new)) = self.atom.as_ref().zip(spec.atom()) else { return };
        if !old.implies(new) && self.narrowings.last().is_none_or(|(_, last)| last.as_ref() != Some(new)) {
            self.narrowings.push((now, Some(new.clone())));
        }
        // No plan that old can command it any more.
        let unknown = self.narrowings.partition_point(|&(came, _)| now - came > OVERLAP);
        if unknown > 1 {
            let came = self.narrowings[0].0;
            self.narrowings.splice(..unknown, [(came, None)]);
        }
        self.is_afresh = spec.is_afresh();
    }

    /// Whether it is missing, also in the past that other timers read.
    pub(super) fn is_missing(&self) -> bool {
        self.blind.is_some() && !self.is_afresh
    }

    /// Whether it is `afresh`, and to show less than its end would lift its cut only for a moment.
    pub(super) fn is_catching_up(&self) -> bool {
        self.blind.is_some() && self.is_afresh
    }

    /// It will not end while states stand still. Returns true if it was catching up.
    pub(super) fn freeze(&mut self) -> bool {
        self.blind.take_if(|_| self.is_afresh).is_some()
    }

    /// Returns true if it was blind.
    pub(super) fn see_a_dip(&mut self) -> bool {
        self.blind.take().is_some()
    }
}

impl States {
    /// This timer has missed a change that could have made its atom false, or that `was_false` for certain.
    pub fn doubt_atom(&mut self, Output { device, name, .. }: &Output, was_false: bool, before: Instant) {
        self.edition += u64::from(was_false);
        match self.states.find_mut(device, |state| state.is_timer() && state.name == *name) {
            Some(state) if was_false => {
                state.start_again(before);
                state.timer.blind.take_if(|blind| *blind == Blind::HadEnded);
            }
            Some(state) => state.timer.narrowings.insert(0, (before, None)),
            None => {}
        }
    }

    /// Whether this output is a timer that has ended, and has seen no dip since.
    pub fn had_ended(&self, Output { device, name, .. }: &Output) -> bool {
        let state = self.states.find(device, |state| state.name == *name);
        state.is_some_and(|state| state.has_ended() || state.timer.blind == Some(Blind::HadEnded))
    }

    /// If this input is a timer that shows its end: until when its atom has been seen to hold, by a plan that came no
    /// earlier than `planned`.
    pub fn ended_as_of(&self, input: &Input, as_of: Revision, planned: Instant) -> Option<Instant> {
        let state = self.find(input, as_of).filter(|state| state.has_ended())?;
        state.timer.held_until.map(|until| if state.timer.planned < planned { until - REMEMBERED } else { until })
    }
}

impl State {
    /// If it is a timer that cannot go on until it has an answer from younger readings: how young.
    pub(super) fn timer_awaits(&self) -> Option<Instant> {
        let last_needed = self.ends() - TICK;
        let to_end = self.timer.held_until.filter(|&until| until < last_needed).map(|_| last_needed);
        let to_mend = self.timer.held_until.and(self.timer.broken).map(|broken| broken.at);
        to_mend.or(to_end)
    }

    /// No answer so far vouches for anything any longer.
    pub(super) fn void_spell(&mut self, now: Instant) {
        if self.is_timer() {
            self.lose_sight();
            (self.jumped, self.timer.held_until) = (now, self.timer.held_until.and(Some(Instant::LONG_AGO)));
            self.timer.broken = None;
        }
    }

    /// Commands now come from the plan of this output, which came at that time. Returns true if it has started again.
    pub(super) fn follow_atom(&mut self, output: &Output, planned: Instant) -> bool {
        let OutputKind::State(spec) = &output.kind else { return false };
        let passed = Vec::from_iter(self.timer.narrowings.extract_if(.., |&mut (came, _)| came <= planned));
        let was_narrowed = !passed.is_empty();
        if spec.atom() == self.timer.atom.as_ref() && !was_narrowed {
            return false;
        }
        let old = std::mem::replace(&mut self.timer.atom, spec.atom().cloned());
        self.timer.atom_seen = Instant::NEVER;
        if old.zip(spec.atom()).is_some_and(|(old, new)| old.implies(new)) && !was_narrowed {
            return false;
        }
        (self.timer.atom_narrowed, self.timer.broken) =
            (self.timer.held_until.map_or(planned, |until| planned.min(until)), None);
        // The past that answers bring is of the new atom alone.
        let is_shown = |(_, atom): &(_, Option<TimedAtom>)| {
            spec.atom().zip(atom.as_ref()).is_some_and(|(new, it)| new.implies(it))
        };
        if self.has_ended() && (self.timer.is_afresh || passed.iter().all(is_shown)) {
            return false;
        }
        self.lose_sight();
        self.start_again(planned);
        true
    }

    /// For a timer that is missing, and had ended. Its cut goes on bounding fail-safes.
    pub(super) fn lost_end(&self) -> Option<Number> {
        let has_lost_it = self.timer.is_missing() && self.timer.blind == Some(Blind::HadEnded);
        self.spec.columns.first().filter(|_| has_lost_it).map(|column| column.high)
    }

    /// Nobody can say that its atom has held all along.
    fn lose_sight(&mut self) {
        if self.has_ended() {
            self.timer.blind = Some(Blind::HadEnded);
            self.set(&self.starts());
        }
    }

    /// A timer counts nothing from before then.
    fn start_again(&mut self, from: Instant) {
        self.set(&self.starts());
        (self.jumped, self.timer.held_until, self.timer.broken) = (self.jumped.max(from), None, None);
    }

    pub(super) fn has_ended(&self) -> bool {
        self.is_timer() && self.row().next() == self.spec.columns.first().map(|column| column.high)
    }

    /// A timer starts again from the first moment that the answer shows, unless earlier answers have covered that. They
    /// have not covered what a gateway that they lacked now tells, nor what a new plan makes of the past.
    pub(super) fn lengthen_spell(&mut self, evidence: Evidence, now: Instant) {
        let Evidence { held_until, held_since: Some(since), follows_a_dip, planned, restarted, missing, .. } = evidence
        else {
            return;
        };
        // What a new atom makes of the time before it takes no end back. Nor does a reading that a plan adds or moves, for having no past.
        self.timer.atom_seen = if planned > self.timer.planned { now } else { self.timer.atom_seen.min(now) };
        let is_from_before =
            since <= self.timer.atom_narrowed || !follows_a_dip && since <= self.timer.atom_seen + DATING_ERROR;
        let since = if self.has_ended() && is_from_before { since.min(self.jumped) } else { since };
        self.mend_spell(evidence.begun_by(since, now).max(since + DATING_ERROR), evidence);
        if missing > self.timer.missing {
            self.timer.lost_a_gateway = now;
        }
        // A new plan has not heard what a gateway read before it died or restarted, so its dips from then are no news.
        let unheard = restarted.max(Some(self.timer.lost_a_gateway).filter(|_| missing > 0));
        let is_found_anew = planned > self.timer.planned && Some(since) > unheard;
        // A gateway that is back from a restart has nothing to tell of the time before, so that takes no end back.
        let has_returned = missing < self.timer.missing && (!self.has_ended() || Some(since) > restarted);
        let is_told_late = follows_a_dip && (has_returned || is_found_anew);
        let start = match self.timer.held_until {
            // To a host that never heard it, a gateway is silent in all the past, though another may have heard it until now.
            None if missing > 0 => now,
            None => since.max(planned).max(restarted.unwrap_or(since)),
            Some(until) if since + DATING_ERROR > until || is_told_late => since,
            Some(_) => self.jumped,
        };
        // Another answer may date the dip that the spell began with a little later, which is no reason to take an end back.
        let start = if self.has_ended() && start <= self.jumped + DATING_ERROR { self.jumped } else { start };
        // A gateway that has restarted shows its readings as missing until then. And before its plan came, another atom counted.
        let is_of_another_atom = since <= planned && planned - self.timer.atom_narrowed <= UNWATCHED;
        let has_seen_a_dip = follows_a_dip && restarted.is_none() && !is_of_another_atom;
        if start > self.jumped + DATING_ERROR && follows_a_dip {
            self.break_spell(now);
            self.timer.blind.take_if(|_| has_seen_a_dip && self.timer.held_until.is_some());
        }
        (self.timer.missing, self.timer.planned) = (missing, planned);
        let dating_error = evidence.begun_by(since, now) - start.max(self.jumped);
        // Each answer dates the same start a little differently, and a later answer is no reason to doubt it more.
        if start > self.jumped + self.timer.dating_error.min(DATING_ERROR) || self.timer.held_until.is_none() {
            self.timer.dating_error = dating_error;
        } else if missing == 0 && self.timer.held_until <= Some(held_until) {
            self.timer.dating_error = self.timer.dating_error.min(dating_error);
        }
        if start > self.jumped && !has_seen_a_dip && !self.timer.is_afresh {
            self.lose_sight();
        }
        (self.jumped, self.timer.held_until) = (self.jumped.max(start), self.timer.held_until.max(Some(held_until)));
    }

    /// A timer has heard of a dip. A spell that lacked a gateway is not kept, since that one may tell of an earlier dip.
    pub(super) fn break_spell(&mut self, at: Instant) {
        // The same dip is told in each answer until it ends. To ask anew each time would use up the budget for asking.
        if self.timer.held_until.is_none() {
            return;
        }
        let State { jumped, timer: Timer { dating_error, planned, blind, .. }, .. } = *self;
        let whole = self.timer.held_until.filter(|_| self.timer.missing == 0);
        let spell = self.timer.broken.or(whole.map(|held_until| Broken {
            jumped,
            held_until,
            dating_error,
            planned,
            blind,
            at,
        }));
        self.timer.broken = spell.map(|spell| Broken { at, ..spell });
    }

    /// Goes on with the broken spell if the atom has held all along, once an answer is young enough to say. A gateway
    /// that has restarted has forgotten the readings that may have broken it.
    fn mend_spell(&mut self, begun_by: Instant, Evidence { as_of, missing, planned, restarted, .. }: Evidence) {
        let Some(broken) = self.timer.broken.take_if(|broken| as_of > broken.at) else { return };
        if missing == 0 && planned == broken.planned && restarted.max(Some(begun_by)) <= Some(broken.held_until) {
            (self.jumped, self.timer.held_until, self.timer.dating_error) =
                (broken.jumped, Some(as_of), broken.dating_error);
            self.timer.blind = broken.blind;
        }
    }

    /// When a timer will have counted to its end.
    fn ends(&self) -> Instant {
        let micros = self.spec.columns.first().map_or(0, |it| it.high.millionths() - it.start.millionths());
        Instant(self.jumped.0.saturating_add(micros))
    }

    /// Has a timer show the whole seconds of its spell, in which the last readings stand for their tick. Nobody can say
    /// that the atom has held while nobody watched. Returns true if its row has changed.
    pub(super) fn follow_spell(&mut self, out: &mut Outside) -> bool {
        let Some(until) = self.timer.held_until else { return false };
        let before = (self.fine.clone(), self.tended.is_some(), self.timer.blind);
        // A count is kept for as long as the next answer's past could join up with it.
        if out.has_come(until + if self.has_ended() { UNWATCHED } else { REMEMBERED - DATING_ERROR }) {
            self.lose_sight();
            self.set(&self.starts());
            (self.timer.held_until, self.tended) = (None, None);
        } else if let Some(column) = self.spec.columns.first() {
            let whole = |end: Instant| Duration::from_secs((end - self.jumped).as_secs());
            let has_passed = out.has_come(self.jumped + self.timer.dating_error + whole(until + TICK));
            let counted = if has_passed { until + TICK } else { out.now - self.timer.dating_error };
            self.fine[0] = within(column, fine(column.start) + whole(counted).as_micros() as i128 * FINE);
            if self.has_ended() || self.timer.is_afresh && self.ends() > out.now + PATIENCE {
                self.timer.blind = None;
            }
        }
        (&self.fine, self.tended.is_some(), self.timer.blind) != (&before.0, before.1, before.2)
    }
}

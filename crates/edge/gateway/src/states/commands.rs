//! How a state takes a command.
//!
//! A state whose commands do not reach it is *untended*: its row may no longer be what the rules would make it. It is then missing for
//! any rule that requires it. One that is `optional` keeps its row, since no rule is to do without a reading that is alive.
//! A `failsafe` tends no timer, since its host may be the only one that cannot see the atom. While a timer is missing it has no other command,
//! so it goes by the answer's past, which still has its row.

use poletop_number::Number;
use poletop_plan::{Command, Input, Output, PlanName, Revision, StateColumn, Timing};
use poletop_protocol::timing::{PATIENCE, UNWATCHED};

use super::{State, States, within};
use crate::Instant;
use crate::outside::Outside;

/// What an answer says of the readings behind a command.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    /// These two are as in their [`Dates`](poletop_protocol::Dates).
    pub oldest: Instant,
    pub as_of: Instant,
    /// See [`Grant::taken`](crate::grant::Grant::taken).
    pub taken: Instant,
    /// When the answer's lease ends.
    pub expires: Instant,
    pub timing: Timing,
    /// For a timer: since when its atom has held, as far back as the answer could see.
    pub held_since: Option<Instant>,
    /// And until when. That is later than `as_of` if the youngest readings prove it by themselves.
    pub held_until: Instant,
    /// Whether it was seen to be false just before.
    pub follows_a_dip: bool,
    /// When the answer's plan came. Other rules or facts applied before then.
    pub planned: Instant,
    /// When a gateway that the command could depend on has just started. Its readings may be unknown until then.
    pub restarted: Option<Instant>,
    /// How many gateways the answer lacks that the command could depend on.
    pub missing: u32,
    /// False for a fail-safe that stands in for a command which was withheld, or could not come.
    pub is_the_rules_own: bool,
    /// Whether it lacks no living gateway that the command could depend on.
    pub is_whole: bool,
    /// If the command could depend on sites that the answer lacks: its plan, and how many gateways those have.
    pub unreached: Option<(PlanName, u32)>,
    /// For a timer: its command in the newest moment of the answer's past, unless that lacks the living.
    pub latest: Option<&'a Command>,
}

/// The rules would move a state, but only with a reading from before its last jump. Under a long lease a dark gateway's may count for minutes.
#[derive(Clone, Copy)]
pub(super) struct Denial {
    since: Instant,
    is_overdue: bool,
}

impl Evidence<'_> {
    /// That is a second after its answer has lapsed.
    fn tends_until(&self) -> Instant {
        self.oldest + UNWATCHED + self.timing.of_frames().beyond_usual()
    }

    /// The latest that a spell can really have begun, which this answer dates from `since`. No reading was taken after now, so
    /// none is dated too early by more than the answer's age.
    pub(super) fn begun_by(&self, since: Instant, now: Instant) -> Instant {
        now.min(since + (now - self.as_of))
    }
}

impl States {
    /// Whether this input is a state that rules require, and must not have.
    pub fn is_untended(&self, input: &Input, as_of: Revision) -> bool {
        !input.is_optional && self.find(input, as_of).is_some_and(State::is_untended)
    }

    /// If this output is a state that cannot go on until it has an answer from younger readings: how young.
    pub fn awaits(&self, Output { device, name, .. }: &Output) -> Option<Instant> {
        let state = self.states.find(device, |state| state.name == *name).filter(|_| !self.is_frozen)?;
        if state.is_waiting { Some(state.jumped) } else { state.timer_awaits() }
    }

    /// A state loses nothing by a command that would not move it, even if that is withheld. While it is missing, none shows that.
    pub fn tend_if_at_rest(&mut self, output: &Output, command: &Command, evidence: Evidence) {
        let is_at_rest = |it: &State| it.is_commanded_by(output) && it.would_move(command) == Some(false);
        if let Some(state) = self.states.find_mut(&output.device, is_at_rest) {
            state.tended = state.tended.map(|tended| tended.max(evidence.tends_until()));
        }
    }
}

impl State {
    pub(super) fn is_untended(&self) -> bool {
        self.tended.is_none() || self.timer.is_catching_up() || self.denial.is_some_and(|it| it.is_overdue)
    }

    /// The answer's own command, unless that can have failed for want of this very timer.
    pub(super) fn heeded<'a>(&self, command: &'a Command, evidence: Evidence<'a>) -> &'a Command {
        evidence.latest.filter(|_| self.is_untended() && *command == Command::Failsafe).unwrap_or(command)
    }

    /// A command has reached it. Returns true if it was untended until then.
    pub(super) fn tend(&mut self, command: &Command, evidence: Evidence, now: Instant) -> bool {
        let tends = if self.is_timer() { *command != Command::Failsafe } else { evidence.is_the_rules_own };
        let was_untended = self.is_untended();
        self.tended = self.tended.max(tends.then_some(evidence.tends_until()));
        if evidence.is_whole && evidence.timing.is_long() && !self.is_timer() {
            let would_jump = match command {
                Command::Next(row) => !self.has_row(row),
                other => *other == Command::Failsafe && self.denial.is_some(),
            };
            let is_denied = would_jump && evidence.as_of <= self.jumped;
            self.denial = self.denial.or(Some(Denial { since: now, is_overdue: false })).filter(|_| is_denied);
        }
        was_untended && !self.is_untended()
    }

    /// Returns true if it has just become untended.
    pub(super) fn follow_denial(&mut self, out: &mut Outside) -> bool {
        let Some(denial) = self.denial.as_mut().filter(|it| !it.is_overdue) else { return false };
        denial.is_overdue = out.has_come(denial.since + PATIENCE);
        denial.is_overdue
    }

    /// Whether the readings behind a command are young enough. Any are for a timer, unless it would jump.
    pub(super) fn admits(&mut self, command: &Command, Evidence { as_of, taken, .. }: Evidence) -> bool {
        let would_move = match command {
            Command::Next(row) => !self.has_row(row),
            Command::Rate(_) => !self.is_timer(),
            _ => false,
        };
        self.is_waiting = (would_move || self.is_waiting && !self.is_timer()) && as_of <= self.jumped;
        let is_admitted = as_of > self.jumped || self.is_timer() && !would_move;
        // A meter that seldom reports has yet to show what the last jump did.
        if is_admitted && would_move && matches!(command, Command::Next(_)) && !self.is_timer() && taken <= self.acted {
            self.rate = None;
            return false;
        }
        self.has_been_commanded |= is_admitted && *command != Command::Failsafe;
        is_admitted
    }

    /// Returns true if it has jumped, or what frames say of it has changed.
    pub(super) fn obey(&mut self, command: &Command, evidence: Evidence, now: Instant) -> bool {
        let jumps = matches!(command, Command::Next(row) if !self.has_row(row));
        self.rate = None;
        if matches!(command, Command::Next(_)) && self.is_timer() {
            self.break_spell(now);
        }
        let was_blind = matches!(command, Command::Next(_)) && self.timer.see_a_dip();
        match command {
            Command::Next(row) if jumps => self.jump(row, now),
            Command::Next(_) if self.is_timer() => {
                (self.jumped, self.timer.held_until) = (self.jumped.max(evidence.as_of), None);
            }
            Command::Next(row) => self.set(row),
            Command::Rate(_) if self.is_timer() => {}
            Command::Rate(rate) => self.rate = Some((rate.clone(), evidence.expires)),
            _ => {}
        }
        if matches!(command, Command::Rate(_)) && self.is_timer() {
            self.lengthen_spell(evidence, now);
        }
        self.is_waiting |= jumps && !self.is_timer();
        let unreached_before = std::mem::replace(&mut self.unreached, evidence.unreached);
        jumps || was_blind || self.unreached != unreached_before
    }

    /// `None` if the rules could not say.
    pub(super) fn would_move(&self, command: &Command) -> Option<bool> {
        let moves = |((value, rate), column): ((&i128, &Number), &StateColumn)| {
            within(column, value + i128::from(rate.millionths())) != *value
        };
        match command {
            Command::Next(row) => Some(!self.has_row(row)),
            Command::Rate(rate) => Some(self.fine.iter().zip(rate).zip(&self.spec.columns).any(moves)),
            Command::Hold => Some(false),
            _ => None,
        }
    }
}

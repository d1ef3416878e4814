//! An output that has long lapsed may have missed a save, so it returns to service only once the gateway has caught up.

use poletop_plan::Command;
use poletop_protocol::Reason;
use poletop_protocol::timing::PATIENCE;

use super::{Grant, Offer, Outputs, Port, Right};
use crate::Instant;
use crate::clearance::{Clearance, LONG_LAPSE, Return, Returner};
use crate::saves::Saves;

#[derive(Clone, Debug)]
pub struct Returning {
    /// The end of its last answer, not counting any that gave it the fail-safe for want of a gateway or a reading.
    in_touch_until: Instant,
    /// If it has lacked only a reading since then, while its hosts have gone on answering: the end of their last answer.
    unread_until: Option<Instant>,
    wait: Option<Return>,
    /// [`Saves::earliest_first_reading`] as it was when the gateway had caught up, and when that was. Later saves do not keep it out.
    first_reading: Option<(Instant, Instant)>,
}

/// Where an output stands, as an answer finds it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Standing {
    is_in_service: bool,
    /// The answer gives it the fail-safe for want of a gateway or a reading.
    is_cut_off: bool,
    /// It need not wait for the gateway to catch up.
    is_cleared: bool,
}

impl Returning {
    pub fn new(in_touch_until: Instant) -> Returning {
        Returning { in_touch_until, unread_until: None, wait: None, first_reading: None }
    }

    /// The output has taken the answer.
    pub fn note_taken(&mut self, standing: Standing, grant: &Grant, now: Instant) {
        if standing.is_cut_off {
            self.in_touch_until = self.in_touch_until.min(now);
        } else if standing.is_cleared {
            (self.in_touch_until, self.wait) = (grant.expires, self.wait.and_then(|it| it.ended(now)));
            self.unread_until = None;
        }
        self.first_reading = None;
    }
}

impl Outputs {
    /// The leader has just said what is saved, which does for a while in place of a first answer.
    pub fn note_permit(&mut self, now: Instant) {
        self.ports.each(|Port { has_had_an_answer, right, returning, .. }| {
            if !*has_had_an_answer || *right != Right::Write {
                returning.in_touch_until = returning.in_touch_until.max(now + PATIENCE);
            }
        });
    }

    /// Whether that while has run out for an output whose first answers have now come.
    pub fn has_outlasted_its_permit(&self, now: Instant) -> bool {
        let waits = |port: &Port| port.returning.wait.is_some_and(|it| !it.is_cleared) && port.has_long_lapsed(now);
        self.ports.iter().any(|port| !port.has_had_an_answer && waits(port))
    }
}

impl Port {
    /// An output that has never been in service here goes by the age of its permit.
    pub(super) fn has_long_lapsed(&self, now: Instant) -> bool {
        let could_have = self.has_had_an_answer || self.right == Right::Write && (self.is_leased() || self.is_hold());
        could_have && self.returning.in_touch_until + LONG_LAPSE < now
    }

    /// Whether its hosts answer, and it has no cause to think that it has missed a save.
    pub(super) fn is_in_touch(&self, now: Instant) -> bool {
        !self.has_long_lapsed(now) || self.returning.unread_until > Some(now)
    }

    /// Notes that hosts answer. If the output has long lapsed, that begins or carries on its wait.
    pub(super) fn catch_up(
        &mut self,
        (command, grant): (&Command, &Grant),
        saves: &Saves,
        clearance: &mut Clearance,
        now: Instant,
    ) -> Standing {
        let is_unread = self.returning.unread_until.is_some_and(|until| now <= until + LONG_LAPSE);
        let kind = match (self.is_leased(), self.is_hold()) {
            _ if is_unread => Returner::Unread,
            (true, _) => Returner::Leased,
            (_, true) => Returner::Hold,
            _ => Returner::State,
        };
        // A state that waited would miss the very reading that has returned.
        let lacks_something = grant.missing > 0 || grant.is_marked && kind != Returner::State;
        let is_cut_off = lacks_something && *command == Command::Failsafe;
        let is_returning = self.has_long_lapsed(now) && !is_cut_off;
        let lacks_a_gateway = is_cut_off && grant.missing > 0;
        let is_unread = is_unread || is_cut_off && !self.has_long_lapsed(now);
        self.returning.unread_until = Some(grant.expires).filter(|_| is_unread && !lacks_a_gateway);
        let is_usable = self.unusable(grant, now).is_none();
        if is_usable && is_returning && clearance.follow(&mut self.returning.wait, grant, kind, now) {
            self.floor = self.newest_plan().map_or(self.floor, |newest| newest.max(self.floor));
        }
        let is_in_service = self.has_had_an_answer && now <= self.basis.expires && !is_returning;
        let is_cleared = !is_returning || self.returning.wait.is_some_and(|it| it.is_cleared);
        let present = saves.earliest_first_reading.filter(|&it| it < Instant::NEVER).map(|it| (it, now));
        let lately = self.returning.first_reading.filter(|&(_, at)| now < at + 2 * PATIENCE);
        self.returning.first_reading = lately.or(present).filter(|_| is_cleared && !is_in_service);
        Standing { is_in_service, is_cut_off, is_cleared }
    }

    /// What the gateway may lack, that must come before this command.
    pub(super) fn lacks_a_save(
        &self,
        offer @ Offer { command, grant, .. }: &Offer,
        standing: Standing,
        saves: &Saves,
        now: Instant,
    ) -> Option<Reason> {
        // That a command has ended actuates nothing, and to miss it would swallow the next.
        let is_idle = self.is_hold() && *command == Command::Hold;
        if !standing.is_cleared && !is_idle {
            return Some(Reason::CatchingUp);
        }
        let is_the_newest = self.newest_plan() == Some(grant.revision);
        let first_reading = self.returning.first_reading.map(|(it, _)| it).or(saves.earliest_first_reading);
        let has_old_rows = (Some(grant.answered) < first_reading).then_some(Reason::LacksRows);
        let entry = saves.bars_entry(is_the_newest, now).or(has_old_rows).filter(|_| !standing.is_in_service);
        let raise = saves.bars_a_raise(grant.revision, is_the_newest).filter(|_| self.would_be_raised_by(offer, now));
        let is_too_early = saves.is_early(grant.revision) && self.would_be_loosened_by(offer, now);
        entry.or(raise).or(is_too_early.then_some(Reason::LacksAPart))
    }
}

impl Standing {
    pub const OUT_OF_SERVICE: Standing = Standing { is_in_service: false, is_cut_off: false, is_cleared: true };

    pub fn is_in_service(self) -> bool {
        self.is_in_service
    }
}

//! A control with points that can be written and not read. Each is taken to hold what it last acknowledged.

use std::time::Duration;

use super::{Control, ON, RESEND, Request, STEPS, Step, Target, read};
use crate::sunspec::block::{Block, NOT_IMPLEMENTED};
use crate::sunspec::layout::Field;

impl Control {
    /// Whether what is in force cannot be read back.
    pub fn is_write_only(&self) -> bool {
        self.hides(self.layout.value) || self.hides(self.layout.switch)
    }

    pub(super) fn hides(&self, field: Field) -> bool {
        self.layout.write_only.contains(&field)
    }

    /// Gives the next poll's block what those points were sent. Returns true if the device may hold anything all the same.
    pub(super) fn hand_on(&self, block: &mut Block) -> bool {
        for field in &self.layout.write_only {
            block.words[field.span()].copy_from_slice(&self.block.words[field.span()]);
        }
        let has_gone_off = self.holds(self.layout.switch, ON) && read(block, self.layout.switch) != ON;
        self.is_write_only() && (self.is_unsure || has_gone_off && !self.memory.switch.never_shows())
    }

    /// The device may have restarted unseen, so a leased value is sent again now and then.
    pub(super) fn doubt_what_is_unshown(&mut self, target: Target, now: Duration) {
        let sent = self.memory.taken.get(&self.layout.value.offset).map(|taken| taken.at);
        if self.is_write_only() && sent.is_none_or(|at| now >= at + RESEND.max(self.round(target))) {
            if !self.is_unsure {
                let guards =
                    [Step::Mode, Step::ReversionValue, Step::ReversionSwitch].map(|it| self.setting(it, target));
                for (field, _) in guards.into_iter().flatten().filter(|(it, _)| self.layout.write_only.contains(it)) {
                    self.block.words[field.span()].fill(NOT_IMPLEMENTED);
                }
            }
            self.is_unsure = true;
        }
    }

    /// Whether the request was for a switch that has never taken a write, and is not seen to be off.
    pub fn may_have_a_fixed_switch(&self, request: &Request) -> bool {
        let is_for_it = request.step.is_some_and(|at| STEPS[at] == Step::SwitchOn);
        let may_be_on = self.holds(self.layout.switch, ON) || self.hides(self.layout.switch);
        is_for_it && may_be_on && !self.memory.has_switched
    }

    pub fn note_fixed_switch(&mut self, request: Request, sent: Duration) {
        self.acknowledged(request, sent);
        self.memory.has_switched = false;
    }

    /// The request has been refused. Returns true if it was for an optional point that cannot be read either, which is now left out.
    pub fn do_without(&mut self, request: &Request) -> bool {
        let field = request.step.and_then(|at| self.setting(STEPS[at], request.target)).map(|(field, _)| field);
        let is_absent = |field: &Field| self.hides(*field) && !self.memory.taken.contains_key(&field.offset);
        field.filter(is_absent).is_some_and(|field| self.layout.leave_out(field))
    }
}

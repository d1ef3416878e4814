//! Carries out a [`Decision`], and remembers it for an operator who asks.

use poletop_plan::{Command, OutputKind, Revision};
use poletop_protocol::report::{HeldBack, Obeyed};
use poletop_protocol::{Reason, Remote};

use super::decision::{Decision, Offer, Wait};
use super::returning::Standing;
use super::{Basis, Outputs, Port, PortId};
use crate::outside::Outside;
use crate::{Instant, Source};

/// What has come of a command.
pub enum Taken {
    Not(Wait),
    /// With the version of the computed value that it has set, renewed or let go.
    ByAnOutput(Option<u64>),
    /// The state itself has yet to obey it.
    ForAState,
}

impl Outputs {
    /// Decides what to do with a command, and does that.
    pub fn offer(&mut self, port: PortId, offer: &Offer, out: &mut Outside) -> Taken {
        let standing = self.hear(port, offer, out.now);
        let decision = self.decide(port, offer, standing, out.now);
        self.ports[port].carry_out(decision, offer, standing, out)
    }

    /// The same with no decision, to show that a model would notice.
    #[cfg(test)]
    pub fn force(&mut self, port: PortId, offer: &Offer, out: &mut Outside) -> Taken {
        let decision = self.ports[port].acceptance(offer, out.now);
        self.ports[port].carry_out(decision, offer, Standing::OUT_OF_SERVICE, out)
    }

    /// So that a model has fewer states. Its answers are all in order.
    #[cfg(test)]
    pub fn forget_what_decides_nothing(&mut self) {
        self.ports.iter_mut().for_each(|port| {
            (port.held_back, port.trail) = (None, crate::trail::Trail::default());
            (port.waiting_since, port.moved) = (None, (Instant::LONG_AGO, 0));
        });
    }

    /// Notes that hosts answer for the output, whatever becomes of this answer.
    fn hear(&mut self, port: PortId, offer @ Offer { kind, command, grant, .. }: &Offer, now: Instant) -> Standing {
        self.ports[port.own()].note_an_answer(now);
        let port = &mut self.ports[port];
        if !port.right.covers(kind) || grant.revision < port.floor {
            return Standing::OUT_OF_SERVICE;
        }
        if port.writer.unmerged.is_some() && port.is_loosened_by(offer, now) {
            port.loosens_under = port.loosens_under.max(grant.revision);
        }
        port.waiting_since.get_or_insert(now);
        port.catch_up((command, grant), &self.saves, &mut self.clearance, now)
    }

    /// The command is now the one in force. Its cut can be traced from `answer`.
    pub fn note_obeyed(&mut self, port: PortId, offer: &Offer, answer: Remote) {
        let port = &mut self.ports[port];
        let command = port.within_bounds(offer).clone();
        port.obeyed = Some(Obeyed { command, revision: offer.grant.revision, answer: Some(answer) });
    }

    /// Under this plan the output is offered nothing, for a reason that will soon be out of date.
    pub fn note_no_offer(
        &mut self,
        port: PortId,
        reason: Reason,
        revision: Revision,
        (now, until): (Instant, Instant),
    ) {
        let port = &mut self.ports[port];
        if port.takes(revision) && port.basis.expires <= now && port.held_back(now).is_none() {
            port.held_back = Some((HeldBack { command: None, revision, reason }, until));
        }
    }
}

impl Port {
    fn carry_out(&mut self, decision: Decision, offer: &Offer, standing: Standing, out: &mut Outside) -> Taken {
        let (grant, step, before) = (&offer.grant, self.step(offer), self.last().map(|last| last.version));
        let is_a_change = self.is_changed_by(offer.kind, &offer.command, out.now);
        let version = match decision {
            Decision::Wait(wait) => return self.wait(wait, offer, is_a_change),
            Decision::Command if matches!(offer.kind, OutputKind::State(_)) => {
                self.note_taken(offer, standing, out);
                return Taken::ForAState;
            }
            Decision::Command => {
                self.note_taken(offer, standing, out);
                let version = self.held.obey(offer.kind, self.within_bounds(offer), grant, &mut self.writer, out);
                if self.within_bounds(offer) != &offer.command {
                    self.hold_back(offer, Reason::Forbidden);
                } else if self.held.awaits().is_some() {
                    self.hold_back(offer, Reason::OutOfOrder);
                }
                version
            }
            Decision::Claim(claim, change) => {
                self.note_taken(offer, standing, out);
                self.claim = Some(claim);
                self.change(change, out);
                self.writer.note_backer(grant);
                self.last().filter(|last| last.source == Source::Rule).map(|last| last.version)
            }
        };
        let has_moved = is_a_change || self.last().map(|last| last.version) != before;
        if is_a_change {
            self.moved = (out.now, offer.news);
        }
        if let Some(step) = step.filter(|_| has_moved && (offer.kind.failsafe().is_some() || version.is_some())) {
            self.trail.follow(step, offer.route, out.now);
        }
        Taken::ByAnOutput(version)
    }

    fn wait(&mut self, wait: Wait, offer: &Offer, is_a_change: bool) -> Taken {
        if let Some(until) = wait.stills_older_plans_until {
            self.trail.make_way_for(offer.grant.revision, until);
        }
        if wait.reason != Reason::OldPlan && (is_a_change || offer.distrusted.is_some()) {
            self.hold_back(offer, wait.reason);
        }
        Taken::Not(wait)
    }

    fn note_taken(&mut self, offer: &Offer, standing: Standing, out: &mut Outside) {
        let Offer { grant, command, .. } = offer;
        self.writer.lapse_if_due(out);
        self.returning.note_taken(standing, grant, out.now);
        (self.has_had_an_answer, self.shares_rows, self.floor) = (true, grant.shares_rows, grant.revision);
        self.shares_far_rows = grant.shares_far_rows;
        let lacked = if offer.is_partial { grant.missing } else { 0 };
        let missing_when_whole = if offer.is_whole { lacked } else { self.basis.missing_when_whole };
        self.basis = Basis {
            revision: grant.revision,
            missing: grant.missing,
            missing_when_whole,
            expires: grant.expires,
            answered: grant.answered,
        };
        self.waiting_since = None;
        // The answer in force is offered again after each that is refused, and must not hide why that was.
        self.held_back.take_if(|(held, until)| {
            let is_later = held.revision <= grant.revision && *until < grant.expires;
            is_later || held.command.as_ref().is_none_or(|held| held == command)
        });
        if offer.distrusted.is_some() {
            self.hold_back(offer, Reason::LacksTheLiving);
        }
    }

    fn hold_back(&mut self, Offer { command, distrusted, grant, .. }: &Offer, reason: Reason) {
        let command = Some(distrusted.as_ref().unwrap_or(command).clone());
        self.held_back = Some((HeldBack { command, revision: grant.revision, reason }, grant.expires));
    }

    /// What the rules give that is not in force, and why not.
    pub fn held_back(&self, now: Instant) -> Option<&HeldBack> {
        self.held_back.as_ref().filter(|&&(_, until)| now < until).map(|(held_back, _)| held_back)
    }

    /// An override never actuates an output that is declared `hold`. But a program must not escape one by declaring it so.
    pub fn within_bounds<'a>(&self, Offer { kind, command, .. }: &'a Offer) -> &'a Command {
        match (kind, command) {
            (OutputKind::Hold { .. }, &(Command::Set(value) | Command::Numbered(value, _)))
                if !self.bounding.allowed.includes(value) =>
            {
                &Command::Failsafe
            }
            _ => command,
        }
    }
}

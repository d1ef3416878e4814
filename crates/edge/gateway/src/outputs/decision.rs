//! What an output makes of a command: it takes it, or waits for a reason that an operator can be told.
//!
//! [`Outputs::decide`] is the whole decision, and has no effect. Its reasons are asked in order, and the first that applies is given.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{Command, OutputKind, Revision};
use poletop_protocol::Reason;
use poletop_protocol::timing::{PATIENCE, REPEAT, TICK};

use super::claim::{self, Change, Claim};
use super::claimants::Claimant;
use super::returning::Standing;
use super::{Outputs, Port, PortId, Right};
use crate::grant::Grant;
use crate::trail::{Route, Step};
use crate::whole::Tightness;
use crate::{Instant, Source, Write};

/// An output with no lease is not given one so short that it would lapse before the next answer.
const SHORTEST_NEW_LEASE: Duration = Duration::from_millis(300);
/// A fail-safe that is written this long before a lease ends takes the place of its lapse.
pub(super) const BLINK: Duration = Duration::from_millis(2);
/// For this long before a plan's deadline no older one changes a value, so that it has time to show younger readings.
const LAST_CALL: Duration = TICK.saturating_mul(3);

/// One answer's command to one output or state.
pub struct Offer<'a> {
    /// As the answer's plan declares it.
    pub kind: &'a OutputKind,
    pub command: Command,
    /// What the rules gave, if the answer lacks a living gateway and so cannot be trusted to give that.
    pub distrusted: Option<Command>,
    pub grant: Grant<'a>,
    pub route: Route<'a>,
    /// Whether it could depend on any schedule.
    pub rests_on_rows: bool,
    /// Whether it could depend on an optional reading of a gateway that it lacks.
    pub is_partial: bool,
    /// Whether no gateway that it could depend on, and lacks, is known to be alive.
    pub is_whole: bool,
    /// If it is partial: the latest that its want of those gateways could be why the command has changed.
    pub short_until: Instant,
    /// Whether it is a change that rests on a timer which is about to start again.
    pub is_premature: bool,
    /// When outputs leave older plans for this one, whatever they lose by it.
    pub deadline: Instant,
    /// Whether the site lacks gateways that are alive, and so may have yet to get this plan.
    pub is_being_delivered: bool,
    /// The count of news among its readings.
    pub news: u32,
}

pub enum Decision {
    Wait(Wait),
    /// A leased output has a new claim.
    Claim(Claim, Change),
    /// A `hold` output or a state is to hear the command.
    Command,
}

#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub reason: Reason,
    /// When the same answer may be taken after all.
    pub until: Option<Instant>,
    /// An answer whose readings are all from after this would be in order.
    pub needs_readings_after: Option<Instant>,
    /// Until when older plans must leave the value alone, since each of their writes would put this one out of order again.
    pub stills_older_plans_until: Option<Instant>,
}

impl Wait {
    fn because(reason: Reason) -> Wait {
        Wait { reason, until: None, needs_readings_after: None, stills_older_plans_until: None }
    }

    fn until(time: Instant, reason: Reason, now: Instant) -> Option<Wait> {
        (now < time).then_some(Wait { until: Some(time), ..Wait::because(reason) })
    }
}

impl Outputs {
    /// `standing` is as [`Outputs::hear`] has just found it.
    pub(super) fn decide(&self, port: PortId, offer: &Offer, standing: Standing, now: Instant) -> Decision {
        let (output, port, grant) = (&self.ports[port.own()], &self.ports[port], &offer.grant);
        let wait = (port.awaits_a_timer(offer, now))
            .or_else(|| self.has_no_authority(port, offer).map(Wait::because))
            .or_else(|| port.stays_with_an_older_plan(offer, now))
            .or_else(|| port.is_out_of_order(offer))
            .or_else(|| port.hopes_for_a_gateway(offer, now))
            .or_else(|| port.lets_plans_take_turns(offer, now))
            .or_else(|| port.waits_for_other_programs(output, offer, now))
            .or_else(|| port.unusable(grant, now).map(Wait::because))
            .or_else(|| port.lacks_a_save(offer, standing, &self.saves, now).map(Wait::because))
            .or_else(|| self.rests_on_replaced_rows(port, offer, now))
            .or_else(|| self.is_from_before_a_handover(port, grant, standing))
            .or_else(|| port.keeps_its_pace(offer, now));
        wait.map_or_else(|| port.acceptance(offer, now), Decision::Wait)
    }

    fn has_no_authority(&self, port: &Port, Offer { kind, grant, .. }: &Offer) -> Option<Reason> {
        match port.right {
            _ if grant.revision < port.floor => Some(Reason::OldPlan),
            right if right.covers(kind) => None,
            Right::NotYet => Some(Reason::Starting),
            _ if self.saves.lacks_an_override => Some(Reason::LacksAnOverride),
            _ => Some(Reason::NoPermit),
        }
    }

    fn rests_on_replaced_rows(&self, port: &Port, offer: &Offer, now: Instant) -> Option<Wait> {
        let replaced = self.saves.rows_missed_by(offer.grant.revision, offer.grant.as_of)?;
        let wait = Wait { needs_readings_after: Some(replaced), ..Wait::because(Reason::LacksRows) };
        (port.would_be_raised_by(offer, now) || port.would_have_a_looser_value(&offer.command, now)).then_some(wait)
    }

    /// Such an answer could lack the states that came with the device, or have older readings than another gateway's last write.
    fn is_from_before_a_handover(&self, port: &Port, grant: &Grant, standing: Standing) -> Option<Wait> {
        let is_entering = (port.is_leased() || port.is_hold()) && !standing.is_in_service();
        let wait = Wait { needs_readings_after: self.handed_over, ..Wait::because(Reason::JustHandedOver) };
        (is_entering && Some(grant.as_of) < self.handed_over).then_some(wait)
    }
}

impl Port {
    /// Whether this is another command than the one in force.
    pub fn is_changed_by(&self, kind: &OutputKind, command: &Command, now: Instant) -> bool {
        let has_lapsed = kind.failsafe().is_some() && self.basis.expires <= now;
        has_lapsed || self.obeyed.as_ref().is_none_or(|last| last.command != *command)
    }

    /// Of a command under this revision. Overrides do not count, since they may be lifted.
    pub fn tightness(&self, (revision, kind): (Revision, &OutputKind), command: &Command, now: Instant) -> Tightness {
        let failsafe = self.scheduled.failsafe(revision, kind.failsafe());
        let (Some(take), Some(failsafe), &Command::Set(value)) = (kind.take(), failsafe, command) else {
            return Tightness::Looser;
        };
        let claimed = self.claim.as_ref().map_or(failsafe, |claim| claim.value_at(now));
        if take.prefers(self.value_under_an_older_plan(revision, now).unwrap_or(claimed), value) {
            Tightness::Looser
        } else if take.prefers(value, failsafe) {
            Tightness::WithinItsFailsafe
        } else {
            Tightness::WithinItsClaim
        }
    }

    /// With no `take`, nothing moves the fail-safe, so the plan has already compared the two.
    pub fn is_tighter_than_its_failsafe(&self, (revision, kind): (Revision, &OutputKind), value: Number) -> bool {
        let failsafe = self.scheduled.failsafe(revision, kind.failsafe());
        failsafe.is_some_and(|failsafe| kind.take().is_none_or(|take| take.prefers(value, failsafe)))
    }

    /// What a plan before this one has computed, while that is still leased. A deadline ends its claim just before the next is made.
    pub fn value_under_an_older_plan(&self, revision: Revision, now: Instant) -> Option<Number> {
        let is_leased = |it: &Write| it.source == Source::Rule && it.lease.is_some_and(|lease| now < lease.expires);
        match self.obeyed.as_ref().filter(|it| it.revision < revision && self.last().is_some_and(is_leased))?.command {
            Command::Set(value) => Some(value),
            _ => None,
        }
    }

    /// Whether the answer lacks more gateways than the one in force.
    pub fn is_short(&self, grant: &Grant) -> bool {
        self.basis.missing < grant.missing
    }

    /// Where the command would take it. A fail-safe goes nowhere if it is only for want of a gateway, or keeps one in force. No
    /// reading has caused that, and the first host that can is to end it.
    pub(super) fn step(&self, offer: &Offer) -> Option<Step> {
        let has_a_value = offer.kind.failsafe().is_some() && self.last().is_some_and(|it| it.source == Source::Rule);
        match offer.command {
            Command::Set(value) | Command::Numbered(value, _) => Some(Step::Value(value)),
            _ => (has_a_value && offer.is_whole && !self.is_short(&offer.grant)).then_some(Step::Failsafe),
        }
    }

    /// The same, if the trail must vouch for it. States, and `hold` outputs between their commands, have stricter guards of their own.
    fn guarded_step(&self, offer: &Offer) -> Option<Step> {
        let was_leased = self.last().is_some_and(|last| last.lease.is_some());
        self.step(offer).filter(|_| offer.kind.failsafe().is_some() || was_leased)
    }

    /// The last time at which an answer can take over without a lapse.
    fn last_moment(&self) -> Instant {
        self.served_until() - REPEAT
    }

    fn awaits_a_timer(&self, offer: &Offer, now: Instant) -> Option<Wait> {
        offer.is_premature.then_some(Wait { needs_readings_after: Some(now), ..Wait::because(Reason::TimerRestarting) })
    }

    /// Whether its plan abstains, and a newer one gives a value that lacks no living gateway. Nothing is then worth waiting for.
    /// Nor is it if a newer one tightens under a long lease, where a dark gateway counts as alive for long after the deadline.
    fn only_gains_by(&self, Offer { kind, command, grant, is_whole, .. }: &Offer, now: Instant) -> bool {
        let tightens = |value| {
            let claimed = self.claim.as_ref().map(|claim| claim.value_at(now));
            kind.take().zip(claimed).is_some_and(|(take, claimed)| take.prefers(value, claimed))
        };
        let gains = |value| if *is_whole { self.abstains() } else { grant.timing.is_long() && tightens(value) };
        self.basis.revision < grant.revision && command.setpoint().is_some_and(gains)
    }

    /// An output stays with an older plan that covers more gateways, for as long as its lease allows. If the new
    /// command lacks their readings it waits even beyond that, since they may only be on another plan.
    fn stays_with_an_older_plan(&self, offer: &Offer, now: Instant) -> Option<Wait> {
        let Offer { grant, deadline, .. } = *offer;
        if self.only_gains_by(offer, now) {
            return None;
        }
        let last_call = deadline - LAST_CALL;
        let is_early = now < if offer.distrusted.is_some() { deadline } else { last_call };
        if offer.is_being_delivered && self.basis.revision < grant.revision && is_early {
            return Some(Wait::because(Reason::PlanBeingDelivered));
        }
        if self.floor == grant.revision || !self.is_short(&grant) {
            return None;
        }
        // But just before the deadline, one more write of the old plan would leave the new no time to show younger readings.
        let is_its_last_lease = offer.is_whole && (last_call..self.served_until()).contains(&now);
        let until = if offer.is_partial && !is_its_last_lease { Instant::NEVER } else { self.last_moment() };
        let wait = Wait::until(until, Reason::FullerPlan, now)?;
        Some(match self.guarded_step(offer) {
            None => wait,
            Some(_) if now < last_call => Wait { until: Some(until.min(last_call)), ..wait },
            Some(step) => Wait {
                needs_readings_after: self.trail.doubts(step, offer.route),
                stills_older_plans_until: Some(deadline),
                ..wait
            },
        })
    }

    /// No value changes on readings that may be older than those of its last change. An equal value is renewed whatever its order.
    fn is_out_of_order(&self, offer: &Offer) -> Option<Wait> {
        let written = self.trail.doubts(self.guarded_step(offer)?, offer.route)?;
        Some(Wait {
            needs_readings_after: Some(written),
            stills_older_plans_until: (self.floor < offer.grant.revision).then(|| self.last_moment()),
            ..Wait::because(Reason::OutOfOrder)
        })
    }

    /// A gateway that has just been given up may yet be heard, so what changes for want of it waits while the lease lasts.
    /// No news moves the output meanwhile, so that is for 2 s at most, unless the rules would only loosen it.
    fn hopes_for_a_gateway(&self, offer: &Offer, now: Instant) -> Option<Wait> {
        let is_short = self.is_short(&offer.grant) && !self.only_gains_by(offer, now);
        let until = if offer.command == Command::Failsafe && (is_short || !offer.is_whole) {
            self.served_until() - BLINK
        } else if is_short && offer.is_partial && self.is_changed_by(offer.kind, &offer.command, now) {
            self.last_moment().min(offer.short_until)
        } else {
            return None;
        };
        let only_loosens = match (offer.kind.take(), &offer.distrusted, &self.claim) {
            (Some(take), &Some(Command::Set(value)), Some(claim)) => take.prefers(claim.value_at(now), value),
            _ => false,
        };
        let patience = (self.waiting_since.unwrap_or(now) + PATIENCE).max(offer.deadline);
        let until = if only_loosens { until } else { until.min(patience) };
        Wait::until(until, if offer.is_whole { Reason::AwaitsAGateway } else { Reason::LacksTheLiving }, now)
    }

    /// While the lease lasts, a state or a `hold` output skips no plan, and no output is changed by a plan that is about to be replaced.
    fn lets_plans_take_turns(&self, offer: &Offer, now: Instant) -> Option<Wait> {
        let revision = offer.grant.revision;
        let skipped = self.turns.between(self.basis.revision, revision).filter(|_| offer.kind.failsafe().is_none());
        let awaited = self.guarded_step(offer).and_then(|step| self.trail.makes_way_until(step, revision));
        let for_an_earlier = |until: Instant| Wait::until(until.min(self.last_moment()), Reason::EarlierPlansTurn, now);
        let for_a_later = |until: Instant| Wait::until(until.min(self.last_moment() + BLINK), Reason::MakingWay, now);
        skipped.and_then(for_an_earlier).or(awaited.and_then(for_a_later))
    }

    /// One program's new plan loosens nothing until the others have had their turn at all that was saved by then. The output would
    /// otherwise have, for a moment, a value that no revision gives.
    fn waits_for_other_programs(&self, output: &Port, offer: &Offer, now: Instant) -> Option<Wait> {
        let is_behind =
            |other: &Claimant| !std::ptr::eq(&other.port, self) && other.is_behind(offer.grant.revision, now);
        let must_wait = output.claimants.iter().any(is_behind) && self.is_loosened_by(offer, now);
        Wait::until(offer.deadline.min(now + TICK), Reason::EarlierPlansTurn, now).filter(|_| must_wait)
    }

    /// Under a slow pace, one leased value follows another no sooner than that, but for news. It is allowed a tenth, as answers are not evenly spaced.
    fn keeps_its_pace(&self, Offer { kind, command, grant, news, .. }: &Offer, now: Instant) -> Option<Wait> {
        let ((moved, last_news), pace) = (self.moved, grant.timing.pace());
        let has_a_value = self.last().is_some_and(|last| last.deadline() > Some(now));
        let is_a_move = has_a_value && command.setpoint().is_some() && self.is_changed_by(kind, command, now);
        let is_news = (last_news, self.basis.revision) != (*news, grant.revision);
        let until = (pace > TICK && is_a_move && !is_news).then(|| moved + pace * 9 / 10)?;
        Wait::until(until.min(self.last_moment()), Reason::Paced, now)
    }

    /// Why the answer is of no use to it, whatever that gives.
    pub(super) fn unusable(&self, grant: &Grant, now: Instant) -> Option<Reason> {
        let is_running = self.last().and_then(|last| last.lease).map_or(!self.is_leased(), |lease| now < lease.expires);
        let shortest = if is_running { Duration::ZERO } else { SHORTEST_NEW_LEASE };
        if !self.takes(grant.revision) {
            return Some(Reason::OldPlan);
        }
        (grant.expires <= now + shortest).then_some(Reason::TooLate)
    }

    /// What it would make of the command, if nothing stood in the way.
    pub(super) fn acceptance(&self, Offer { kind, command, grant, .. }: &Offer, now: Instant) -> Decision {
        let Some(failsafe) = self.scheduled.failsafe(grant.revision, kind.failsafe()) else { return Decision::Command };
        let value = if let Command::Set(value) = *command { Some(value) } else { None };
        let claim =
            Claim { value, failsafe, expires: grant.expires, revision: grant.revision, host: grant.host.clone() };
        let change = claim::merge(std::slice::from_ref(&claim), (kind.take(), self.bounding.allowed), self.last(), now);
        Decision::Claim(claim, change)
    }
}

//! Which of the children that a host has no frame of may be alive.
//!
//! A child is *dead* once its last frame no longer counts, at any host or under any plan, and it has left calls unanswered while this host
//! had `witnesses`. Any other is given up just the same, so that setpoints which do not need it keep their leases. But the host's frames then
//! say that they [lack the living](crate::Frame::lacks_the_living), and no value loosens for want of it. What one host knows, it tells its twins.

use poletop_plan::NodeId;

use super::{Host, Place};
use crate::Instant;
use crate::edge::{Span, Stranger};
use crate::link::Sender;
use crate::timing::{LACK_LIFE, LEAST_LIMIT, PATIENCE, TICK};

/// A child's signs of life since its last frame.
#[derive(Clone, Copy)]
pub struct Life {
    /// The first and the last of the latest run of them.
    first: Instant,
    last: Instant,
    /// It counts as alive until then.
    until: Instant,
    /// It has been given up, and has yet to be shown dead. That takes a witness since it was first called.
    is_in_doubt: bool,
    called: Instant,
    /// It was given up before it could be called silent, and that is still to be done.
    is_untried: bool,
}

impl Life {
    pub const NONE: Life = Life {
        first: Instant::LONG_AGO,
        last: Instant::LONG_AGO,
        until: Instant::LONG_AGO,
        is_in_doubt: false,
        called: Instant::LONG_AGO,
        is_untried: false,
    };

    /// The longer that it has been talking, the longer a silence is put down to lost packets. One that the rules already
    /// do without has a while in which to come back, or to fall silent again, at no cost to the others.
    fn note_sign(&mut self, is_done_without: bool, now: Instant) {
        if now - std::mem::replace(&mut self.last, now) > PATIENCE {
            self.first = now;
        }
        if !is_done_without || now < self.until || now - self.first >= PATIENCE {
            self.until = self.until.max(now + (now - self.first).clamp(LEAST_LIMIT, LACK_LIFE));
        }
    }
}

impl Host {
    /// This node is at work under some other plan, and does not have this one.
    pub fn hear_no_such_part(&mut self, place: usize, from: NodeId, now: Instant) {
        if self.caller(place, from).is_some() {
            self.count_as_alive(place, now + LACK_LIFE, now);
            self.tell_of_life(place, now);
        }
    }

    /// This gateway has sent readings under some other plan. If it has yet to reply to a call, that was lost.
    ///
    /// One that gets answers is not urgent for long, and says itself if it lacks this plan.
    pub fn hear_under_another_plan(&mut self, gateway: Sender, is_urgent: bool, now: Instant) {
        if now - self.last_call >= PATIENCE && self.table.gist(now).missing == 0
            || now - gateway.sent >= self.slowest_note()
        {
            return;
        }
        let Some(place) = self.place_of(gateway.id) else { return };
        match self.table.held(place) {
            Some(_) if self.places[place].called < now => self.places[place].had_no_frame = now,
            None if is_urgent => self.hear_sign_of_life(place, gateway, now),
            _ => {}
        }
    }

    pub fn place_of(&self, gateway: NodeId) -> Option<usize> {
        self.callers.iter().find(|it| it.node == gateway).map(|it| it.place)
    }

    /// This gateway has sent something, but no frame of this plan.
    pub fn hear_sign_of_life(&mut self, place: usize, gateway: Sender, now: Instant) {
        if now - gateway.sent < self.slowest_note() {
            let is_done_without = self.table.is_done_without(place, self.lease(), now);
            self.change_life(place, now, |life| life.note_sign(is_done_without, now));
            self.tell_of_life(place, now);
        }
    }

    /// Each gateway, with the time until which its frame counts.
    pub fn gateways_that_count(&self) -> impl Iterator<Item = (NodeId, Instant)> {
        let gateways = self.places.iter().enumerate().filter(|(_, it)| it.is_gateway);
        gateways.map(|(place, it)| (self.callers[it.callers.start].node, self.counts_until(place)))
    }

    /// This gateway's last frame is of another tree, and counts until then.
    pub fn hear_of_a_frame(&mut self, gateway: NodeId, until: Instant, now: Instant) {
        if let Some(place) = self.place_of(gateway) {
            self.count_as_alive(place, until, now);
        }
    }

    /// By its frame, or else by what has been heard of it.
    pub(super) fn counts_until(&self, place: usize) -> Instant {
        self.table.held(place).map_or(self.places[place].life.until, |held| held.frame.oldest + self.rhythm.limit)
    }

    /// Whether it has nothing to show that the child is alive.
    pub(super) fn knows_nothing_of(&self, place: usize, now: Instant) -> bool {
        self.table.held(place).is_none() && now >= self.places[place].life.until
    }

    /// For a twin that knows nothing of it, as after a restart. That will not do without it for some time in any case.
    pub(super) fn vouch_for(&mut self, place: usize, now: Instant) {
        if self.counts_until(place) - now > LEAST_LIMIT {
            self.outbox.living.insert(place as u32);
            self.outbox.hurry(now + TICK / 2);
        }
    }

    /// It is about to be given up, and counts as alive at least `until` then.
    pub(super) fn doubt_its_death(&mut self, place: usize, until: Instant, now: Instant) {
        // One that is too far for any lease is heard, so nothing hangs on calls or witnesses.
        let is_tested = self.table.has_readings(place) && now < self.too_far_from(place);
        let is_untried = now < self.lost_from(place, Instant::LONG_AGO);
        let graced = self.table.last(place).filter(|_| !self.grace.is_zero());
        let until = graced.map_or(until, |last| last.frame.oldest + self.rhythm.limit + self.grace);
        let Place { life, called, .. } = &mut self.places[place];
        if is_tested {
            (life.until, life.called, life.is_untried) = (life.until.max(until), now.min(*called), is_untried);
        }
        self.places[place].life.is_in_doubt = now < self.doubted_until(place, now);
    }

    /// Of a child that has been given up. Says when to look at it again.
    pub(super) fn review_life(&mut self, place: usize, now: Instant) -> Instant {
        let until = self.doubted_until(place, now);
        let life = &mut self.places[place].life;
        if life.is_in_doubt && now >= until {
            (life.is_in_doubt, life.is_untried) = (false, false);
            // Outputs are waiting for that, on what is left of their leases.
            self.table.count_news();
        }
        if life.is_in_doubt { until } else { Instant::NEVER }
    }

    /// Nothing tells it when a witness has been heard, so it looks again soon.
    fn doubted_until(&self, place: usize, now: Instant) -> Instant {
        let has_a_witness = self.has_witnesses_since(self.places[place].life.called);
        let until = self.places[place].life.until.max(if has_a_witness { Instant::LONG_AGO } else { now + TICK / 2 });
        if self.places[place].life.is_untried { self.lost_from(place, until) } else { until }
    }

    pub(super) fn hear_that_a_twin_hears(&mut self, place: usize, time: Span, now: Instant) -> Result<(), Stranger> {
        self.places.get(place).ok_or(Stranger)?;
        let has_been_away =
            self.table.given_up(place).is_some() && self.table.is_done_without(place, self.lease(), now);
        if self.places[place].is_gateway && has_been_away {
            // That twin may have only just started, and so not know for how long the gateway has been away.
            self.change_life(place, now, |life| life.note_sign(true, now));
        } else if now >= self.places[place].due || self.table.held(place).is_none() {
            // Otherwise a frame has overtaken that word.
            let until = now + time.under(self.rhythm.timing).min(LACK_LIFE.max(self.rhythm.limit));
            self.count_as_alive(place, until, now);
        }
        Ok(())
    }

    pub(super) fn count_as_alive(&mut self, place: usize, until: Instant, now: Instant) {
        self.change_life(place, now, |life| life.until = life.until.max(until));
    }

    /// Outputs may be about to take the answer that does without it, so a sign of life does not wait for a renewal.
    fn change_life(&mut self, place: usize, now: Instant, change: impl FnOnce(&mut Life)) {
        let life = &mut self.places[place].life;
        change(life);
        if now < life.until && self.table.has_given_up(place) && !std::mem::replace(&mut life.is_in_doubt, true) {
            self.table.count_move();
            self.review(place, now);
        }
    }

    fn tell_of_life(&mut self, place: usize, now: Instant) {
        if now < self.places[place].life.until && self.places[place].called < now {
            self.outbox.living.insert(place as u32);
            self.outbox.hurry(now + TICK);
        }
    }

    /// For [`Mirror::living`](super::Mirror::living).
    pub(super) fn take_the_living(&mut self, now: Instant) -> Vec<(u32, Span)> {
        let places = std::mem::take(&mut self.outbox.living).into_iter();
        let until = |place: usize| self.places[place].life.until.max(self.counts_until(place));
        let with_time = places.map(|place| (place, Span::from(until(place as usize) - now)));
        with_time.filter(|&(_, time)| time != Span::default()).collect()
    }

    /// The owner has something new to make of the same frames.
    pub fn count_a_move(&mut self) {
        self.table.count_move();
    }

    /// It looks at every child.
    pub fn lacks_the_living(&self) -> bool {
        self.places.iter().zip(self.frames()).any(|(place, held)| held.is_none() && place.life.is_in_doubt)
    }
}

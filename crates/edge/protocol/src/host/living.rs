//! Which of the children that a host has no frame of are known to be alive.
//!
//! Such a child is given up like any other, so that setpoints which do not need it keep their leases. But the host's frames then say that they
//! [lack the living](crate::Frame::lacks_the_living), and no value changes for want of it. What one host knows, it tells its twins.

use std::time::Duration;

use poletop_plan::NodeId;

use super::Host;
use super::waiting::SLOWEST_NOTE;
use crate::edge::Stranger;
use crate::link::Sender;
use crate::timing::{LACK_LIFE, LEAST_LIMIT, PATIENCE, TICK};
use crate::{Frame, Instant};

/// A child's signs of life since its last frame.
#[derive(Clone, Copy)]
pub struct Life {
    /// The first and the last of the latest run of them.
    first: Instant,
    last: Instant,
    /// It counts as alive until then.
    until: Instant,
}

impl Life {
    pub const NONE: Life = Life { first: Instant::LONG_AGO, last: Instant::LONG_AGO, until: Instant::LONG_AGO };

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
            self.change_life(place, now, |life| life.until = now + LACK_LIFE);
            self.tell_of_life(place, now);
        }
    }

    /// This gateway has sent readings under some other plan. If it has yet to reply to a call, that was lost.
    ///
    /// One that gets answers is not urgent for long, and says itself if it lacks this plan.
    pub fn hear_under_another_plan(&mut self, gateway: Sender, is_urgent: bool, now: Instant) {
        if now - self.last_call >= PATIENCE && self.table.gist(now).missing == 0 || now - gateway.sent >= SLOWEST_NOTE {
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
        if now - gateway.sent < SLOWEST_NOTE {
            let is_done_without = self.table.is_done_without(place, self.lease(), now);
            self.change_life(place, now, |life| life.note_sign(is_done_without, now));
            self.tell_of_life(place, now);
        }
    }

    pub(super) fn hear_that_a_twin_hears(&mut self, place: usize, for_ms: u16, now: Instant) -> Result<(), Stranger> {
        self.places.get(place).ok_or(Stranger)?;
        // A frame may have overtaken that word.
        if now >= self.places[place].due || self.table.held(place).is_none() {
            let until = now + Duration::from_millis(for_ms.into()).min(LACK_LIFE);
            self.change_life(place, now, |life| life.until = life.until.max(until));
        }
        Ok(())
    }

    /// Outputs may be about to take the answer that does without it, so a sign of life does not wait for a renewal.
    fn change_life(&mut self, place: usize, now: Instant, change: impl FnOnce(&mut Life)) {
        let life = &mut self.places[place].life;
        let was_alive = now < life.until;
        change(life);
        if !was_alive && now < life.until && self.table.has_given_up(place) {
            self.table.count_move();
        }
    }

    fn tell_of_life(&mut self, place: usize, now: Instant) {
        if now < self.places[place].life.until && self.places[place].called < now {
            self.outbox.living.insert(place as u32);
            self.outbox.hurry(now + TICK);
        }
    }

    /// For [`Mirror::living`](super::Mirror::living).
    pub(super) fn take_the_living(&mut self, now: Instant) -> Vec<(u32, u16)> {
        let places = std::mem::take(&mut self.outbox.living).into_iter();
        let with_time = places.map(|place| (place, Frame::timing(self.places[place as usize].life.until - now)));
        with_time.filter(|&(_, for_ms)| for_ms > 0).collect()
    }

    /// The owner has something new to make of the same frames.
    pub fn count_a_move(&mut self) {
        self.table.count_move();
    }

    /// It looks at every child.
    pub fn lacks_the_living(&self, now: Instant) -> bool {
        self.places.iter().zip(self.frames()).any(|(place, held)| held.is_none() && now < place.life.until)
    }
}

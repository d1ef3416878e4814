//! Which children a host has, which it waits for, and when it gives one up.
//!
//! The whole tree has one budget of time, its [`Rhythm`]. A child's last frame counts until the `limit`. An old frame does not show that
//! its readings are missing, since they may only be slow on their way. So the child is given up then only if it is also *silent*: it is
//! overdue, and has had time to reply to this host's calls. But no reply keeps the frame beyond the `last` age at which this host's own
//! could still save the others' leases. Whether a child that is given up is *dead* is for `living` to say.
//!
//! Under a long lease a silent child's frame counts for many seconds, and no answer is any younger. So while some output
//! waits for younger readings, that frame is *set aside* for a moment.

use std::time::Duration;

use super::caller::Caller;
use super::{Gist, Host, Life, Place, Post};
use crate::Instant;
use crate::edge::{Heard, Rhythm, Stranger};
use crate::link::Sender;
use crate::timing::{LATE, LEAST_LIMIT, PATIENCE, RESERVE, RETRY, TICK};

/// The usual lease could not be served over a link that is slower than this.
const SLOWEST_NOTE: Duration = LATE.saturating_mul(2);
/// Frames are set aside for no longer at a time. No output fails safe for want of them so soon.
const ASIDE: Duration = Duration::from_millis(1_500);
/// A gateway tries every host by itself, and is silent this long after the first call, if it has had time to reply to a second.
const GATEWAYS_SILENCE: Duration = Duration::from_millis(500);

impl Place {
    /// When its next frame should have come. The one that is `held` can be dated seconds earlier here than the child knows, as when the
    /// child suspects that its clock has lost time. Under a long lease the child then promises the next for after the leases have ended.
    pub(super) fn due_beside(&self, held: Option<&Heard>, rhythm: &Rhythm) -> Instant {
        let held = held.filter(|_| rhythm.timing.is_long());
        held.map_or(self.due, |held| self.due.min(held.frame.oldest + rhythm.limit - TICK))
    }
}

impl Host {
    /// Somebody needs what this host computes, so it calls each child whose frame is overdue.
    pub fn need_until(&mut self, until: Instant, now: Instant) {
        let was_needed = now < self.needed_until;
        // A gateway that nobody has called, or mirrored, has had no reason to send.
        if now < until && self.twins_heard.iter().chain([&self.needed_until]).all(|&time| now - time > self.lease()) {
            self.expire(now);
            self.table.wait_for_missing(now, |place| self.places[place].is_gateway);
        }
        self.needed_until = self.needed_until.max(until);
        if !was_needed && now < until {
            self.needed_since = now;
            self.arm(0..self.callers.len(), now);
            (0..self.places.len()).for_each(|place| self.review(place, now));
        }
    }

    pub fn is_needed(&self, now: Instant) -> bool {
        now < self.needed_until
    }

    /// A child whose notes take longer counts as silent.
    pub(super) fn slowest_note(&self) -> Duration {
        SLOWEST_NOTE + self.rhythm.timing.beyond_usual() / 8
    }

    /// A note of this child has come, or a twin has mirrored a new frame of it.
    pub(super) fn hear_of(&mut self, place: usize, sender: Sender, age_ms: Option<u32>, now: Instant) {
        let (slowest, place, transit) = (self.slowest_note(), &mut self.places[place], now - sender.sent);
        match age_ms.map(|millis| transit + Duration::from_millis(millis.into())) {
            _ if transit >= slowest => {}
            Some(age) if age < self.rhythm.timing.lease() => {
                (place.called, place.twin_called) = (Instant::NEVER, Instant::NEVER)
            }
            _ => place.had_no_frame = now,
        }
    }

    /// A twin has called this child in vain. A host that nobody needs calls no child, and takes its twin's word.
    pub(super) fn hear_that_a_twin_lacks(&mut self, place: usize, now: Instant) -> Result<(), Stranger> {
        if now < self.places.get(place).ok_or(Stranger)?.due {
            self.outbox.add(place, now);
            self.outbox.hurry(now + TICK / 2);
        } else if self.table.awaited_since(place).is_some() {
            self.note_no_reply(place, now);
        } else {
            self.places[place].twin_called = self.places[place].twin_called.min(now);
        }
        Ok(())
    }

    /// That one host does not hear a child shows nothing, so the twins are asked too.
    pub(super) fn note_call(&mut self, place: usize, now: Instant) {
        if now < self.places[place].due_beside(self.table.held(place), &self.rhythm) {
            return;
        }
        self.note_no_reply(place, now);
        self.last_call = now;
        self.outbox.called.insert(place as u32);
        // One that is already missing is worth no mirror of its own.
        if !self.table.has_given_up(place) {
            self.outbox.hurry(now + TICK / 2);
        }
    }

    /// Some host has just called it. If it is well overdue, this host may be the one that is cut off.
    fn note_no_reply(&mut self, place: usize, now: Instant) {
        let called = self.places[place].called.min(now);
        if called < now || self.table.held(place).is_none() {
            self.witnesses.need_one_since(called);
        }
        self.places[place].called = called;
        self.review(place, now);
    }

    /// Readings from after this have been asked for, and the next beat may be far off. Each child's frame is then due.
    pub(super) fn hurry(&mut self, after: Instant, now: Instant) {
        // The time that was asked for is the same at every site, so they all set their frames aside together.
        if after >= self.aside.end {
            let from = after.max(self.aside.end + RETRY);
            self.aside = from..from + ASIDE;
        }
        for place in 0..self.places.len() {
            if let Some(held) = self.table.held(place).filter(|held| held.frame.as_of() < after) {
                let due = after.max(now) + 2 * TICK + held.frame.descent() * 2;
                self.places[place].due = self.places[place].due.min(due);
                self.table.review_at(place, now);
            }
        }
    }

    /// Whether this note is from a silent gateway, and too slow to bring it back. It would only be given up again, and each
    /// time the others' leases would run low. A link that is merely long, and keeps several notes in flight, is allowed its length.
    pub(super) fn is_too_slow_to_wait_for(&self, place: usize, sender: Sender, post: &impl Post) -> bool {
        let (now, hop) = (post.now(), post.hop(sender.id));
        let is_merely_long = hop < self.rhythm.of_child(hop, Duration::ZERO).too_slow;
        let slowest = if is_merely_long { self.slowest_note().max(hop + TICK) } else { self.slowest_note() };
        now - sender.sent >= slowest && self.places[place].is_gateway && now >= self.silent_from(place)
    }

    /// Of a frame that is taken from this child.
    pub(super) fn greatest_age(&self, place: usize) -> Duration {
        if self.table.has_given_up(place) && self.places[place].called < Instant::NEVER {
            self.rhythm.limit
        } else {
            self.lease()
        }
    }

    /// From when the child is silent, unless it is heard of first.
    fn silent_from(&self, place: usize) -> Instant {
        let Place { ref callers, is_gateway, due, called, carrier, .. } = self.places[place];
        let hop = self.callers[callers.clone()].iter().map(|it| it.hop).max().unwrap_or_default().min(2 * TICK);
        // In a queue calls are far apart, and one lost call must not be enough.
        let called =
            called + self.callers[callers.clone()].iter().map(Caller::delay_of_calls).max().unwrap_or_default();
        if !is_gateway {
            return called + hop.max(TICK / 2) * 3;
        }
        // If a better twin that carried its frames has fallen silent too, it may have yet to find this host.
        let twin = self.twins.iter().take(self.rank).position(|&twin| Some(twin) == carrier);
        let has_lost_its_host = twin.is_some_and(|twin| self.twins_heard[twin] < due);
        let schedule = self.rhythm.of_child(hop, Duration::ZERO);
        let silence = GATEWAYS_SILENCE.max(schedule.retry() + schedule.trip);
        (called + silence).max(if has_lost_its_host { due + LEAST_LIMIT } else { Instant::LONG_AGO })
    }

    /// From when the child is missing, unless it is heard of first.
    fn missing_from(&self, place: usize, now: Instant) -> Instant {
        match self.table.held(place) {
            // It ages no lease, and no answer has to wait for its next frame.
            Some(held) if !self.table.has_readings(place) => held.frame.oldest + self.lease(),
            Some(held) => {
                let too_old = held.frame.oldest + self.rhythm.limit;
                self.lost_from(place, too_old).min(self.too_far_from(place)).min(self.spent_from(place, held, now))
            }
            None => {
                let since = self.table.awaited_since(place).unwrap_or(Instant::LONG_AGO);
                self.lost_from(place, since + self.rhythm.first_wait())
            }
        }
    }

    /// From when nothing more is to be hoped for from a child whose frame is `too_old` from then.
    pub(super) fn lost_from(&self, place: usize, too_old: Instant) -> Instant {
        let silent_from = self.silent_from(place).max(too_old);
        // It may have just started, or another of its hosts may be taking over. But it may never have a frame to give.
        (self.places[place].had_no_frame + LEAST_LIMIT).clamp(silent_from, silent_from + PATIENCE)
    }

    /// From when the frame would cost the others their leases. A twin that has only just been needed may merely have lost mirrors.
    /// In a queue every frame is late, and answers that did without them would only lengthen that.
    fn spent_from(&self, place: usize, held: &Heard, now: Instant) -> Instant {
        let from = (held.frame.oldest + self.rhythm.last).max(self.needed_since + TICK);
        let callers = &self.callers[self.places[place].callers.clone()];
        let is_queued = callers.iter().any(Caller::is_overloaded);
        // On links that are slow for the lease a few lost packets make a frame this old, and the next is just in time.
        let is_far = match self.places[place].is_gateway {
            true => callers.iter().any(|it| it.hop > self.lease() / 8),
            false => held.frame.descent() > self.lease() / 6,
        };
        if self.rhythm.last < self.lease() && now < self.needed_until && !is_queued && !is_far {
            from
        } else {
            Instant::NEVER
        }
    }

    /// A gateway whose round trip is too long for any lease keeps one note in flight, so its next frame may be a whole lease off.
    /// It is not waited for once the others have only their reserve left, unless the delay is a queue that they share.
    pub(super) fn too_far_from(&self, place: usize) -> Instant {
        let Place { ref callers, is_gateway, .. } = self.places[place];
        let is_too_far = |it: &Caller| it.hop >= 2 * self.slowest_note() && it.delay_of_calls().is_zero();
        let held =
            self.table.held(place).filter(|_| is_gateway && self.callers[callers.clone()].iter().any(is_too_far));
        held.map_or(Instant::NEVER, |held| held.frame.oldest + self.lease() - RESERVE)
    }

    /// From when its frame stands in the way of the readings that are awaited.
    fn aside_from(&self, place: usize, now: Instant) -> Instant {
        let (until, from) = (self.aside.end, self.silent_from(place).max(self.aside.start).max(now));
        let is_in_the_way = |held: &Heard| {
            (held.frame.as_of() < self.awaits && until < held.frame.oldest + self.rhythm.limit)
                && self.table.has_readings(place)
        };
        if from < until && self.table.held(place).is_some_and(is_in_the_way) { from } else { Instant::NEVER }
    }

    /// Has the child looked at again when anything is next to become of it.
    pub(super) fn review(&mut self, place: usize, now: Instant) {
        let next = if self.table.has_given_up(place) {
            let back = if self.table.is_aside(place) { self.aside.end } else { Instant::NEVER };
            self.review_life(place, now).min(back)
        } else {
            let lapses = self.table.held(place).map_or(Instant::NEVER, |held| held.frame.oldest + self.lease());
            self.missing_from(place, now).min(self.aside_from(place, now)).min(lapses)
        };
        self.table.review_at(place, next.max(now));
    }

    /// Gives up each child that is missing, sets frames aside and takes them back, and drops each that is older than a lease.
    pub fn expire(&mut self, now: Instant) {
        self.table.take_what_was_put_off(&self.rhythm, now);
        while let Some(place) = self.table.due_for_review(now) {
            if self.table.has_given_up(place) {
                if !self.aside.contains(&now) && self.table.take_back(place, &self.rhythm, now) {
                    self.places[place].life = Life::NONE;
                }
            } else if now >= self.missing_from(place, now) {
                // A standby may have been needed too late for calls of its own.
                self.places[place].called = self.places[place].called.min(self.places[place].twin_called);
                self.doubt_its_death(place, Instant::LONG_AGO, now);
                self.table.give_up(place, now);
                self.arm(self.places[place].callers.clone(), now);
            } else if now >= self.aside_from(place, now) {
                self.doubt_its_death(place, self.counts_until(place), now);
                self.table.set_aside(place, now);
            } else if self.table.held(place).is_some_and(|held| now - held.frame.oldest >= self.lease()) {
                self.table.drop_frame(place, now);
            }
            self.review(place, now);
        }
    }

    /// `None` while it has listened too briefly to know whether a child that it has not heard is missing.
    pub fn gist(&self, now: Instant) -> Option<Gist> {
        self.table.is_complete().then(|| self.table.gist(now))
    }

    /// By place.
    pub fn frames(&self) -> impl Iterator<Item = Option<&Heard>> + Clone {
        self.table.frames()
    }

    /// By place: the last frame that was given up, or replaced by another start's, and when. Timers need those.
    pub fn departures(&self) -> impl Iterator<Item = Option<&(Heard, Instant)>> {
        self.table.departures()
    }

    /// For each child that is not missing: the hop to it, and the sum of those from it to its farthest gateway.
    pub fn ways(&self) -> impl Iterator<Item = (Duration, Duration)> + Clone {
        let way = |(place, held): (usize, Option<&Heard>)| {
            // A child's twin may be on this very node, and yet have its frames from the first host.
            let first = self.callers[self.places[place].callers.clone()].first()?.hop.min(2 * TICK);
            let caller = &self.callers[self.caller(place, held?.host)?];
            // The round trip to a gateway that counts on another host may be from a queue that has gone.
            let is_current = !self.places[place].is_gateway || caller.takes_our_bands(held?.came);
            let hop = match caller.hop {
                hop if is_current => hop.max(first),
                hop if hop < self.slowest_note() || held?.came - caller.heard < self.lease() => first,
                _ => TICK / 4,
            };
            Some((hop, held?.frame.descent()))
        };
        self.frames().enumerate().filter_map(way)
    }

    pub fn rhythm(&self) -> Rhythm {
        self.rhythm
    }

    pub fn set_rhythm(&mut self, rhythm: Rhythm) {
        self.rhythm = Rhythm { is_crowded: self.is_crowded(), ..rhythm };
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.places.iter().filter(|place| !place.is_gateway).count() > Rhythm::CROWD
    }
}

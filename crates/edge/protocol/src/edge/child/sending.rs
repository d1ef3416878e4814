//! Sending the frame on offer, once a timer has rung.

use std::sync::Arc;
use std::time::Duration;

use super::timers::Timer;
use super::{Change, Child, Ranks, Role, Sent, Unechoed};
use crate::edge::schedule::COPY_GAP;
use crate::edge::{Dated, Header, Kind, Note, Post, Schedule, Span, Up};
use crate::timing::{CALL_LIFE, PACE, PATIENCE, SOONEST, TICK};
use crate::{Frame, Instant};

impl Child {
    /// Sends the frame on offer, if that is due. Says whether it went to anyone.
    pub fn send(&mut self, post: &mut impl Post) -> bool {
        if self.sent.is_none() {
            self.leave_a_slow_host(0..self.hosts.len(), post);
        }
        let (now, schedule) = (post.now(), self.schedule(post));
        let is_stirred = self.change != Change::None || self.owed() < Instant::NEVER;
        self.stirred = if is_stirred { self.stirred.min(now) } else { Instant::NEVER };
        let Some(frame) = self.sendable(now).cloned() else {
            // A caller is shown that it is alive, and so will soon have a frame.
            let up = Header::Up(Up {
                number: self.number,
                kind: Kind::Reply,
                is_chosen: false,
                is_unserved: false,
                due_in: Span::default(),
            });
            for rank in std::mem::take(&mut self.callers) {
                post.post(self.hosts[rank], Note::new(self.channel, up, None));
            }
            return false;
        };
        let is_due = |&timer: &Timer| self.time_of(timer, &frame, &schedule).is_some_and(|time| time <= now);
        let Some(timer) = Timer::ALL.into_iter().find(is_due) else { return false };

        let kind = match timer {
            Timer::Call | Timer::Copy => Kind::Reply,
            _ if self.asks_in_vain() || schedule.rest > TICK => Kind::Urgent,
            Timer::News => Kind::News,
            Timer::Echo | Timer::Alarm => Kind::Urgent,
            _ if self.takes_the_alarms_place(&schedule, now) => Kind::Urgent,
            Timer::Renewal | Timer::Move | Timer::Awaited => Kind::Plain,
        };
        self.flying.retain(|&sent| now - sent < schedule.hop);
        let mut ranks = Ranks::new();
        if kind != Kind::Reply {
            self.pay(timer, now);
            if schedule.rest > TICK && !self.is_retiring {
                ranks = self.hosts_while_resting(now);
            } else if self.asks_in_vain() && !schedule.is_overloaded() {
                ranks.extend(0..self.hosts.len());
            } else if !self.is_retiring {
                ranks = self.choose_hosts(kind, &schedule, post);
                self.put_off_copies(&mut ranks, kind, &schedule, now);
            }
            self.note_sent(&frame, kind, &schedule, now);
            ranks.iter().for_each(|&rank| self.write(rank, &frame, kind, post));
            // Those before its host are tried too, so that it goes back to the first when that returns.
            let tries_better = now - self.tried_better >= 3 * TICK || now - self.heard_better < PATIENCE;
            let (all, before) =
                (0..self.hosts.len(), 0..if tries_better && !self.is_retiring { self.chosen } else { 0 });
            if !before.is_empty() {
                self.tried_better = now;
            }
            let mut has_called = Ranks::from_iter(all.filter(|&rank| {
                (self.is_retiring || self.called[rank].is_again) && now - self.called[rank].at < CALL_LIFE
            }));
            has_called.sort_by_key(|&rank| self.answer.as_ref().is_none_or(|answer| answer.rank != rank));
            has_called.retain(|rank| !self.copies.contains(rank));
            let free = has_called.iter().copied().find(|rank| !ranks.contains(rank));
            for rank in has_called.into_iter().chain(before.clone()) {
                let may_be_spared = !schedule.is_overloaded() || rank == 0;
                if !ranks.contains(&rank)
                    && !self.copies.contains(&rank)
                    && (free == Some(rank) || may_be_spared && self.repairs.take_spare(now))
                {
                    self.write(rank, &frame, if before.contains(&rank) { kind } else { Kind::Reply }, post);
                    ranks.push(rank);
                }
            }
        }
        if !self.copies.is_empty() && self.copy_due <= now {
            let rank = self.copies.remove(0);
            self.copy_due = now + COPY_GAP;
            self.write(rank, &frame, self.copy_kind, post);
            ranks.push(rank);
        }
        // The caller has paid for the reply.
        for rank in std::mem::take(&mut self.callers) {
            if !ranks.contains(&rank) {
                self.write(rank, &frame, Kind::Reply, post);
                ranks.push(rank);
            }
        }
        !ranks.is_empty()
    }

    /// Each regular frame puts a gateway's alarm off. So where those are closer together than its tries, one takes the alarm's place.
    fn takes_the_alarms_place(&self, schedule: &Schedule, now: Instant) -> bool {
        if self.role != Role::Gateway || self.answer.is_none() {
            return false;
        }
        let age = now - self.answers_oldest();
        match schedule.repeat_gap() {
            // The next frame would leave no time for a reply. Each host repeats its answer to an urgent one.
            Some(_) => self.measurement.is_none() && now - self.heard >= SOONEST && age + TICK >= schedule.alarm,
            None => {
                (schedule.trip <= TICK && schedule.retry() >= TICK && !schedule.is_full())
                    && (schedule.alarm..schedule.lease).contains(&age)
                    && now - self.tried >= schedule.retry()
            }
        }
    }

    /// A radio loses together all that it is given at once. So where a gateway's leases hang on its copies, they go one by one.
    /// News cannot wait, and is sent at once as well.
    fn put_off_copies(&mut self, ranks: &mut Ranks, kind: Kind, schedule: &Schedule, now: Instant) {
        if self.role != Role::Gateway || schedule.reach() == 1 || schedule.repeat_gap().is_none() {
            return;
        }
        // Those that are still waiting keep their turn.
        self.copies.retain(|rank| ranks.first() != Some(rank));
        for &rank in ranks.iter().skip(1) {
            if !self.copies.contains(&rank) {
                self.copies.push(rank);
            }
        }
        self.copy_due = now + COPY_GAP;
        if kind == Kind::News {
            self.copy_kind = Kind::Plain;
        } else {
            self.copy_kind = kind;
            ranks.truncate(1);
        }
    }

    /// For the first packet. A renewal needs no token, since readings age only so fast.
    fn pay(&mut self, timer: Timer, now: Instant) {
        match timer {
            Timer::News => self.news.take(now),
            Timer::Echo | Timer::Alarm | Timer::Awaited if now < self.ticks.ready_at() => self.repairs.take(now),
            _ => self.ticks.take(now),
        };
    }

    fn note_sent(&mut self, frame: &Arc<Frame>, kind: Kind, schedule: &Schedule, now: Instant) {
        let echo_due = now + if kind == Kind::Plain { schedule.patience } else { schedule.trip };
        self.unechoed = Some(match (self.unechoed, kind) {
            (Some(unechoed), Kind::Plain) => unechoed,
            (Some(unechoed), _) => Unechoed { next_try: now + schedule.retry(), ..unechoed },
            (None, _) => Unechoed { since: now, next_try: echo_due },
        });
        self.unechoed.take_if(|_| self.is_retiring);
        if kind == Kind::Urgent || self.tried == Instant::LONG_AGO {
            self.tried = now;
        }
        // The next beat that is a tick away, unless that is too late for this frame or would bring no fresher one.
        let beat = self.rhythm.map_or(Instant::NEVER, |rhythm| rhythm.beat_after(now + PACE));
        let renewal = frame.oldest + schedule.renewal;
        let gain = self.sent.as_ref().map_or(Duration::ZERO, |sent| frame.oldest - sent.oldest).min(PATIENCE / 2);
        self.repeats = self.repeats.max((gain.as_millis() / PACE.as_millis()) as u32).saturating_sub(1);
        let promised = self.due;
        self.due = match self.role {
            Role::Aggregator => (beat + frame.descent() + schedule.trip).min(renewal + schedule.trip),
            Role::Gateway => self.measurement.unwrap_or(beat.min(renewal)),
        }
        .max(now + schedule.soonest());
        // While values keep moving, a host must soon see that it has lost sight of them.
        if self.change != Change::None && now - std::mem::replace(&mut self.moved, now) < 2 * TICK {
            self.due = self.due.min(now + SOONEST);
        } else if now < promised && self.sent.as_ref().is_some_and(|sent| frame.oldest - sent.oldest < PACE) {
            // This is not yet the frame that was promised.
            self.due = self.due.min(promised);
        }
        // A twin that was idle since its last answer has not been asking in vain.
        let was_idle = self.role == Role::Aggregator
            && now - self.sent_at() >= PATIENCE
            && now - self.answers_oldest() >= self.timing.lease();
        self.notes.retain(|note| now - note.at < PATIENCE);
        self.notes.push_front(Sent {
            at: now,
            chosen: self.chosen,
            echo_due: if kind == Kind::Urgent { now } else { echo_due },
        });
        (self.sent, self.number) = (Some(frame.clone()), self.number.wrapping_add(1));
        (self.change, self.owed, self.stirred) = (Change::None, Instant::NEVER, Instant::NEVER);
        self.owes_firm_bands = false;
        self.answered = if self.is_retiring || was_idle { now } else { self.answered.min(now) };
    }

    fn write(&mut self, rank: usize, frame: &Arc<Frame>, kind: Kind, post: &mut impl Post) {
        let (now, host) = (post.now(), self.hosts[rank]);
        let frame = Dated::new(frame, self.timing.lease(), host, post);
        // An echo would be taken to mean that the host has the frame.
        let kind = if frame.is_some() { kind } else { Kind::Reply };
        let (is_chosen, due_in) =
            (rank == self.chosen && !self.is_retiring && !self.is_passing_news_on, (self.due - now).into());
        let up = Up { number: self.number, kind, is_chosen, is_unserved: self.is_unserved(), due_in };
        let mut note = Note::new(self.channel, Header::Up(up), frame);
        self.banding.write(&mut note);
        let asks = u8::from(self.role == Role::Gateway && self.awaiting.is_untold());
        self.awaiting.write(&mut note, self.answers_as_of(), now);
        self.flying.extend((kind != Kind::Reply).then_some(now));
        let copies = if kind == Kind::Reply { 1 } else { self.schedule(post).copies(self.hosts.len()).max(1 + asks) };
        post.post_copies(host, note, copies);
    }
}

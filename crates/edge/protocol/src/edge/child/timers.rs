//! When a child next sends.

use std::time::Duration;

use super::{Change, Child, Role};
use crate::edge::{Awaiting, Heard, Peers, Post, Queue, Rhythm, Schedule};
use crate::timing::{HANDOVER, PACE, PATIENCE, RETRY, SECOND_OPINION, SOONEST, TICK};
use crate::{Frame, Instant, Places};

/// Every reason to send. Of those that are due, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    News,
    /// No host has echoed a frame in time.
    Echo,
    /// The answer is about to lapse.
    Alarm,
    /// The beat, for a gateway. For an aggregator or a slow meter, a frame that is fresher or fuller.
    Renewal,
    Move,
    /// Younger readings are to be asked for, or have come.
    Awaited,
    Call,
    /// Another host is to have the last note too.
    Copy,
}

impl Timer {
    pub(super) const ALL: [Timer; 8] =
        [Timer::News, Timer::Echo, Timer::Alarm, Timer::Renewal, Timer::Move, Timer::Awaited, Timer::Call, Timer::Copy];
}

impl Child {
    /// The hop to its host, and the sum of those to its own farthest gateway.
    pub(super) fn way(&self, post: &impl Post) -> (Duration, Duration) {
        let descent = self.offered.as_ref().map(|frame| frame.descent());
        let hop_to = |rank: usize| self.hosts.get(rank).map(|&host| post.hop(host)).unwrap_or_default();
        // It may be a host of its parent itself, but its frames must be in time for the next host too.
        let next = if self.role == Role::Aggregator {
            hop_to(usize::from(self.chosen == 0)).min(2 * TICK)
        } else {
            Duration::ZERO
        };
        (hop_to(self.chosen).max(next), descent.unwrap_or_default())
    }

    /// Its hosts'. Until one has told it, it takes them for the root.
    pub fn rhythm(&self, post: &impl Post) -> Rhythm {
        self.rhythm.unwrap_or_else(|| Rhythm::at_root(self.timing, [self.way(post)].into_iter(), None, post.now()))
    }

    /// What an aggregator works to, as a host of its own children, once a host has told it.
    pub fn rhythm_below(&self, post: &impl Post) -> Option<Rhythm> {
        let (hop, descent) = self.way(post);
        Some(self.rhythm?.below(hop, descent))
    }

    pub fn schedule(&self, post: &impl Post) -> Schedule {
        let (hop, descent) = self.way(post);
        let (queue, lag) = post.congestion((self.role == Role::Gateway).then_some(Peers::Hosts));
        let usual = self.rhythm(post).of_child(hop, descent);
        let rest = if self.has_no_lease_to_save(post.now()) { post.rest() } else { Duration::ZERO };
        let schedule = Schedule { queue, lag, rest, patience: usual.patience + lag, ..usual };
        self.host().map_or(schedule, |host| Schedule { full_from: post.full_from(host), ..schedule })
    }

    /// The leases of the tree before may hang on a new one's first answer.
    fn has_no_lease_to_save(&self, now: Instant) -> bool {
        let is_awaited = self.is_taking_over && self.answer.is_none() && now - self.answered < HANDOVER * 3;
        self.role == Role::Gateway && now - self.answers_oldest() >= self.timing.lease() && !is_awaited
    }

    /// For a gateway whose oldest reading is from a meter that is slower than a tick: when that will measure again.
    /// It then sends each measurement, and not on the beat.
    pub fn expect_measurement(&mut self, at: Option<Instant>) {
        self.measurement = at;
    }

    /// When a timer rings, which may be in the past. One packet a tick is free, and any other waits for a token.
    pub(super) fn time_of(&self, timer: Timer, frame: &Frame, schedule: &Schedule) -> Option<Instant> {
        let free = self.ticks.ready_at();
        // A try that reached only the same host again would gain little.
        let affordable = free.min(self.repairs.ready_for(2));
        let time = match timer {
            Timer::News => (self.change == Change::News).then(|| self.news.ready_at()),
            Timer::Echo => self.unechoed.map(|unechoed| unechoed.next_try.max(affordable)),
            Timer::Alarm => (!self.is_retiring).then(|| {
                let alarm = (self.answers_oldest() + schedule.alarm).max(self.answered + TICK);
                let next_try = affordable.max(self.sent_at() + schedule.retry());
                let partial = self.answer.as_ref().filter(|it| it.frame.partial != Places::default());
                let is_disputed = partial.is_some_and(|it| self.is_disputed(it, next_try));
                let is_in_doubt = is_disputed || self.fuller.as_ref().is_some_and(|&(_, until)| next_try < until);
                // Every gateway of the scope asks at once.
                let gap = if self.role == Role::Gateway { SECOND_OPINION } else { Duration::ZERO };
                let second_opinion = if is_in_doubt { self.tried + gap } else { Instant::NEVER };
                alarm.min(second_opinion).max(next_try)
            }),
            Timer::Renewal => self.renewal(frame, self.sent.as_ref()?, schedule),
            // News that has no token is left to the first host.
            Timer::Move if self.is_passing_news_on && !self.is_retiring && self.sent.is_none() => None,
            // Until it has bands every sample seems to have moved.
            Timer::Move if self.has_just_begun() && self.sent.is_some() && schedule.is_full() => None,
            Timer::Move if self.change != Change::None => Some(free.max(self.wave())),
            Timer::Move => Some(self.owed().max(free).max(self.moved + SOONEST).max(self.wave())),
            Timer::Awaited => {
                let has_come = Awaiting::is_served_by(self.awaited(), self.sent.as_ref()?.as_of(), frame.as_of());
                // While values move, a frame that is only nearly young enough goes within a tick anyway.
                let is_busy =
                    self.role == Role::Aggregator && self.sent_at() == self.moved && self.due - self.moved <= SOONEST;
                let has_come = has_come && (!is_busy || self.awaited() <= frame.as_of());
                let has_come = has_come || frame.is_first_to_witness(self.awaited(), self.sent.as_ref()?);
                let can_ride = self.role == Role::Aggregator && self.awaiting.can_ride(self.sent.as_ref()?.as_of());
                (has_come || self.awaiting.is_untold() && !can_ride).then_some(affordable)
            }
            Timer::Call => (!self.callers.is_empty()).then_some(Instant::LONG_AGO),
            Timer::Copy => (!self.copies.is_empty()).then_some(self.copy_due),
        }?;
        // On slow links a lease has no time to spare for that.
        let spares_a_crowd =
            self.role == Role::Aggregator && self.rhythm.is_some_and(|it| it.is_crowded && it.depth < SOONEST);
        let gap = match timer {
            Timer::Call | Timer::News => Duration::ZERO,
            _ if self.asks_in_vain() => RETRY,
            Timer::Renewal | Timer::Move | Timer::Awaited if spares_a_crowd => SOONEST,
            _ => Duration::ZERO,
        };
        // A round trip is measured only by replies. So one that is long may be out of date, once none has come for two of them.
        let is_unheard = self.sent_at() - self.heard > PATIENCE.max(schedule.hop * 2);
        let hold_off = if is_unheard { schedule.hold_off().min(RETRY) } else { schedule.hold_off() };
        // A call is its turn.
        let rest = if timer == Timer::Call { Duration::ZERO } else { schedule.rest };
        let time = time.max(self.sent_at() + hold_off.max(gap).max(rest));
        Some(if matches!(timer, Timer::Echo | Timer::Alarm) { time.max(self.may_try_from(schedule)) } else { time })
    }

    /// No move goes sooner. A part's moves are its gateways', and so come in waves already.
    fn wave(&self) -> Instant {
        let (Some(rhythm), Some(old), Some(new)) = (self.rhythm, &self.sent, &self.offered) else {
            return Instant::LONG_AGO;
        };
        let is_the_first = self.change != Change::None && rhythm.has_rested(self.stirred, self.moved);
        let waits =
            self.is_paced() && self.stirred < Instant::NEVER && !is_the_first && new.differs_only_in_values(old);
        let waits = waits && self.change != Change::News && !self.owes_firm_bands;
        if waits { rhythm.wave_from(self.stirred) } else { Instant::LONG_AGO }
    }

    pub(super) fn is_paced(&self) -> bool {
        self.role == Role::Gateway && self.rhythm.is_some_and(|it| it.step().is_some())
    }

    /// While other gateways move, the scope is not at rest, and its own moves go in the waves.
    pub(super) fn note_moves_in(&mut self, answer: &Heard) {
        if self.is_paced() && self.answer.as_ref().is_some_and(|held| held.frame.moves != answer.frame.moves) {
            self.moved = answer.came;
        }
    }

    fn has_just_begun(&self) -> bool {
        self.role == Role::Gateway && self.answer.is_none()
    }

    /// A gateway that has only begun a plan has no lease to save, and its host is waiting for the slowest of its siblings.
    fn may_try_from(&self, schedule: &Schedule) -> Instant {
        let has_just_begun = self.has_just_begun() && schedule.repeat_gap().is_none();
        // Each echo that comes late shows a later frame to be unechoed too.
        let gap = if schedule.queue == Queue::None { Duration::ZERO } else { schedule.retry() };
        self.tried + if has_just_begun { gap.max(RETRY * (1 + u32::from(self.is_its_host_alive))) } else { gap }
    }

    /// Whether it has gone unanswered for so long that haste would save no lease. It then asks every host, but seldom, unless it has news.
    pub(super) fn asks_in_vain(&self) -> bool {
        let asked_from = self.unechoed_since().unwrap_or(Instant::NEVER).max(self.answered);
        let has_no_lease = self.sent_at() - self.answers_oldest() >= self.timing.lease();
        let asked_from = if has_no_lease { self.answered } else { asked_from };
        self.sent_at() - asked_from >= PATIENCE && !self.is_retiring
    }

    fn renewal(&self, frame: &Frame, sent: &Frame, schedule: &Schedule) -> Option<Instant> {
        let worth_from = match self.role {
            Role::Gateway if self.measurement.is_some() => {
                let gap = match frame.oldest - sent.oldest {
                    gain if gain >= PACE => Duration::ZERO,
                    gain => schedule.repeat_gap().filter(|_| self.repeats > 0).or((!gain.is_zero()).then_some(PACE))?,
                };
                return Some(self.sent_at() + gap);
            }
            // Where every sample is sent, each goes as soon as it has been taken.
            Role::Gateway if self.due - self.sent_at() <= SOONEST && frame.oldest - sent.oldest >= PACE => {
                return Some(self.ticks.ready_at().min(self.due));
            }
            Role::Gateway => return Some(self.due),
            Role::Aggregator if frame.missing < sent.missing => Instant::LONG_AGO,
            Role::Aggregator => {
                let age = schedule.worth_from(frame.oldest - sent.oldest);
                age.map_or(self.due, |age| self.due.min(sent.oldest + age - schedule.trip * 2))
            }
        };
        Some(worth_from.max(self.sent_at() + TICK / 4))
    }

    /// When to call [`Child::send`] again, if nothing is heard or offered first.
    pub fn next_timer(&self, post: &impl Post) -> Instant {
        let Some(frame) = self.sendable(post.now()) else { return Instant::NEVER };
        let schedule = self.schedule(post);
        Timer::ALL.into_iter().filter_map(|timer| self.time_of(timer, frame, &schedule)).min().unwrap_or(Instant::NEVER)
    }
}

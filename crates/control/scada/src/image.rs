//! The latest value of each point. Masters read only this, so however often they ask, the cluster is asked no more.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use crate::lock;
use crate::points::{PointId, Points};

/// Polling goes on for this long after a master has left, for those that connect anew for each request.
const LINGER: Duration = Duration::from_secs(60);
/// How long after polling has begun again a read may wait for its first value.
const FIRST_POLL_WITHIN: Duration = Duration::from_secs(3);

pub struct Image {
    stale_after: Duration,
    slots: Mutex<Vec<Slot>>,
    /// How many masters are connected, and when one last left.
    masters: Mutex<(usize, Option<Instant>)>,
    /// When a master last came while nothing was being polled.
    woken: Mutex<Option<Instant>>,
    polled: Condvar,
}

/// A value as a poll found it. On is 1, and off is 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    pub value: f64,
    /// No reading behind it is older than this.
    pub as_of: Instant,
}

/// A value as a master gets it. One that is invalid is the last that was known, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Value {
    pub number: f64,
    pub is_valid: bool,
    /// As in its sample, if there has been one.
    pub as_of: Option<Instant>,
}

impl Value {
    /// Whether it has turned valid or invalid since a master was told of it, or has moved by more than the deadband.
    pub fn is_news(self, told: Value, deadband: f64) -> bool {
        self.is_valid != told.is_valid || (self.number - told.number).abs() > deadband
    }
}

#[derive(Clone, Default)]
struct Slot {
    last: Option<Sample>,
    /// Why the last poll found no value, if it found none.
    problem: Option<String>,
    /// When a command last changed the point, or may have.
    overruled: Option<Instant>,
    polled: Option<Instant>,
}

impl Image {
    pub fn new(points: &Points) -> Image {
        let slots = Mutex::new(vec![Slot::default(); points.all.len()]);
        Image {
            stale_after: points.stale_after,
            slots,
            masters: Mutex::default(),
            woken: Mutex::default(),
            polled: Condvar::new(),
        }
    }

    /// Says whether the point's problem is new, or has just ended.
    pub fn update(&self, point: PointId, found: &Result<Sample, String>) -> bool {
        let slot = &mut lock(&self.slots)[point];
        slot.polled = Some(Instant::now());
        self.polled.notify_all();
        if found.as_ref().is_ok_and(|sample| Some(sample.as_of) < slot.overruled) {
            return false;
        }
        slot.last = found.as_ref().ok().copied().or(slot.last);
        std::mem::replace(&mut slot.problem, found.clone().err()) != slot.problem
    }

    /// A command has saved this value, or with `None`, may yet save one. What polls found before now no longer counts.
    pub fn overrule(&self, point: PointId, value: Option<f64>, now: Instant) {
        let slot = &mut lock(&self.slots)[point];
        slot.last = value.map(|value| Sample { value, as_of: now }).or(slot.last);
        slot.problem = value.is_none().then(|| "the outcome of its last command is not known".to_owned());
        slot.overruled = Some(now);
    }

    /// Staleness is judged here, so that a value turns invalid on time even while a poll hangs.
    pub fn read(&self, point: PointId, now: Instant) -> Value {
        let Slot { last, problem, .. } = &lock(&self.slots)[point];
        let is_fresh = last.is_some_and(|it| now.saturating_duration_since(it.as_of) <= self.stale_after);
        Value {
            number: last.map_or(0.0, |it| it.value),
            is_valid: is_fresh && problem.is_none(),
            as_of: last.map(|it| it.as_of),
        }
    }

    /// Has the values polled for as long as a master's connection is served, however seldom it asks.
    pub fn while_serving<T>(&self, serve: impl FnOnce() -> T) -> T {
        if !self.is_wanted(Instant::now()) {
            *lock(&self.woken) = Some(Instant::now());
        }
        lock(&self.masters).0 += 1;
        let outcome = serve();
        let mut masters = lock(&self.masters);
        *masters = (masters.0 - 1, Some(Instant::now()));
        outcome
    }

    /// A master that connects for each request, and seldom, would otherwise never find a fresh value.
    pub fn wait_for_a_first_poll(&self, point: PointId) {
        let Some(woken) = *lock(&self.woken) else { return };
        let patience = FIRST_POLL_WITHIN.saturating_sub(woken.elapsed());
        drop(self.polled.wait_timeout_while(lock(&self.slots), patience, |slots| slots[point].polled < Some(woken)));
    }

    pub fn is_wanted(&self, now: Instant) -> bool {
        let (connected, left) = *lock(&self.masters);
        connected > 0 || left.is_some_and(|at| now.saturating_duration_since(at) < LINGER)
    }
}

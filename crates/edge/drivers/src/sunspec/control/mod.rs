//! Decides which registers to write next, to bring one control to the newest write. There is no I/O here.
//!
//! Where the device implements every register between a control's points, one request sets them all. Otherwise it takes
//! several, and the link may be lost, or the write replaced, after any of them. So each [`Step`] has a condition that
//! keeps one invariant: **a computed value is never in the device without a running timer.** The exception is a limit whose timer would
//! only lift it. That is left off unless the operator has asked for it, since the last limit is never looser than full power.
//!
//! Those requests can take a slow device many seconds, and each computed value only lasts for two. So a control that is off is
//! first switched on with its fail-safe, which needs neither a timer nor a lease.

mod long_timer;
mod switch;
mod unshown;

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_number::Number;
use switch::Switch;
use tokio_modbus::ExceptionCode;

use super::block::Block;
use super::layout::{Field, Layout};
use super::timer::{Busy, Pace, SHORT_S, Timer};
use crate::Write;
use crate::modbus::{ROUNDING, as_one_number, refusal};
use crate::witness::Sight;

const ON: i64 = 1;
/// A control that cannot be read, or reads back otherwise, is sent its value this often, in case it has lost it.
const RESEND: Duration = Duration::from_secs(2);
/// A delay that still stands after this many writes is one that the device insists on.
const MOST_CLEARINGS: u8 = 2;
/// A device that is still off after this many requests will not take its fail-safe, and is tried with a computed value.
const MOST_STOPGAPS: u8 = 6;
/// A device that has refused a timer of 0 this often, and nothing else meanwhile, is not asked for that again for a while.
const MOST_TIMER_REFUSALS: u8 = 2;
const TIMER_REFUSAL_LASTS: Duration = Duration::from_secs(10);
/// For so many polls after a write, a point that has not moved may only be slow to show it.
const MOST_POLLS_TO_SHOW: u8 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// By its place among the layout's.
    ClearDelay(usize),
    ReversionValue,
    ReversionSwitch,
    StartTimer,
    Mode,
    Value,
    StopTimer,
    SwitchOn,
}

/// Steps are tried in a ring, starting after the last one sent. On a device that takes one write a second, a value that
/// keeps changing then cannot starve the timer, nor the timer the value.
const STEPS: [Step; 9] = {
    use Step::*;
    [ClearDelay(0), ClearDelay(1), ReversionValue, ReversionSwitch, StartTimer, Mode, Value, StopTimer, SwitchOn]
};

/// What becomes of a limit if its gateway dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reversion {
    None,
    ToFullPower,
    ToFailsafe,
}

/// What the device should hold, in its own steps.
#[derive(Clone, Copy)]
struct Target {
    /// `value`, as the gateway gave it.
    asked: Number,
    value: i64,
    failsafe: i64,
    /// `None` for a value that may stay for ever, and so needs no timer.
    lease: Option<Duration>,
    /// Whether its timer is to run.
    is_timed: bool,
    /// What the timer is set to, if it is started now.
    timer_s: u16,
    /// Whether the value must be written even if its register shows it.
    is_unsent: bool,
}

pub struct Request {
    pub address: u16,
    pub words: Vec<u16>,
    target: Target,
    /// The place in [`STEPS`], or `None` for a request that sets everything.
    step: Option<usize>,
    /// It is towards the fail-safe with which the control is first switched on.
    is_stopgap: bool,
}

impl Request {
    pub fn is_whole(&self) -> bool {
        self.step.is_none()
    }
}

pub struct Control {
    layout: Layout,
    /// The registers as last read, with the writes since.
    block: Block,
    /// Whether there have been any.
    is_written: bool,
    /// Whether the next value is to be written even if its register shows it.
    pub must_send: bool,
    /// A write has got no answer since `block` was read, so the device may hold anything.
    is_unsure: bool,
    /// If the device has refused a read since then: when it first did, and when it is next taken to have lost its value.
    unread: Option<(Duration, Duration)>,
    timer: Timer,
    memory: Memory,
}

/// What the registers do not show.
#[derive(Default)]
struct Memory {
    next_step: usize,
    /// When the timer was last started, and for how many seconds.
    timer_started: Option<(Duration, u16)>,
    busy: Busy,
    /// As of the last request.
    pace: Pace,
    /// Whether the switch has been written since anything else was.
    is_committed: bool,
    last_written: Option<Target>,
    /// The device has refused a request that sets everything, so it is sent one point at a time.
    wants_single_points: bool,
    /// The point of the last request and what it was sent, if that was a single step.
    last_step: Option<(Field, i64)>,
    /// By the offset of their point.
    taken: BTreeMap<usize, Taken>,
    switch: Switch,
    /// Whether the switch has ever taken a write.
    has_switched: bool,
    /// For each delay: how often it has been written since it was last read as 0.
    clearings: [u8; 2],
    /// How many requests have gone towards that fail-safe since the control was last switched on.
    stopgaps: u8,
    /// How often it has refused a timer of 0 since it last took one or refused anything else, and when it last did.
    timer_refusals: (u8, Duration),
    /// Whether it has refused a reversion setting for a value that may stay, since the value last changed.
    refuses_reversion: bool,
}

/// The last number that a point acknowledged. A device may round it, or bring it within limits of its own.
struct Taken {
    field: Field,
    value: i64,
    at: Duration,
    /// Whether the write before it was the same.
    is_repeat: bool,
    /// What the point held when it was first read with something new, or else when it was next read.
    read_as: Option<i64>,
    polls: u8,
    /// What it would hold if it had ignored the number. `None` if that is as good, or it is known not to have.
    if_ignored: Option<i64>,
}

impl Control {
    /// `last` is the same control at the previous poll.
    pub fn new(layout: Layout, mut block: Block, timer: Timer, last: Option<Control>) -> Control {
        let last = last.filter(|last| last.layout == layout);
        let is_unsure = last.as_ref().is_some_and(|last| last.hand_on(&mut block));
        let mut memory = last.map(|last| last.memory).unwrap_or_default();
        for taken in memory.taken.values_mut() {
            if taken.read_as.is_none() || taken.read_as == taken.if_ignored && taken.polls < MOST_POLLS_TO_SHOW {
                taken.read_as = Some(read(&block, taken.field));
            }
            taken.polls = taken.polls.saturating_add(1);
        }
        memory.switch.note_read(read(&block, layout.switch) == ON);
        for (delay, clearings) in layout.delays.iter().zip(&mut memory.clearings) {
            *clearings *= u8::from(delay.is_some_and(|field| read(&block, field) != 0));
        }
        Control { layout, block, is_written: false, must_send: false, is_unsure, unread: None, timer, memory }
    }

    pub fn model(&self) -> u16 {
        self.block.model
    }

    pub fn wants_single_points(&self) -> bool {
        self.memory.wants_single_points
    }

    pub fn send_single_points(&mut self) {
        self.memory.wants_single_points = true;
    }

    /// The address and word of its last register, if to write only that does the same. Half of a longer change would be a wild value.
    pub fn as_one_register(&self, request: &Request) -> Option<(u16, u16)> {
        let (&last, others) = request.words.split_last().filter(|_| !request.is_whole())?;
        let is_the_same = self.block.words[usize::from(request.address - self.block.address)..].starts_with(others);
        is_the_same.then_some((request.address + others.len() as u16, last))
    }

    /// The device has refused to say what it holds.
    pub fn note_unread(&mut self, now: Duration) {
        let (_, due) = self.unread.get_or_insert((now, now + RESEND));
        if *due <= now {
            (*due, self.is_unsure, self.block.words[self.layout.switch.offset]) = (now + RESEND, true, 0);
        }
    }

    pub fn unread_since(&self) -> Option<Duration> {
        self.unread.map(|(since, _)| since)
    }

    /// What the registers of its value mean, whether or not it is switched on.
    pub fn value(&self) -> Number {
        self.layout.scale.to_value(self.steps())
    }

    pub fn would_hold(&self, value: Number) -> Number {
        self.layout.scale.to_value(self.layout.scale.to_steps(value))
    }

    pub fn has_room_for(&self, value: Number) -> bool {
        self.layout.scale.has_room_for(value)
    }

    /// The value with which it does nothing.
    pub fn neutral(&self) -> Number {
        self.layout.scale.to_value(self.when_off())
    }

    /// The device may hold anything, so the next write is sent in full.
    pub fn doubt(&mut self) {
        self.is_unsure = true;
    }

    fn steps(&self) -> i64 {
        let (is_signed, unused_bits) = (*self.layout.scale.range.start() < 0, 64 - 16 * self.layout.value.length);
        if is_signed { self.shown() << unused_bits >> unused_bits } else { self.shown() }
    }

    /// A control that is switched off gives no vars, or full power.
    fn when_off(&self) -> i64 {
        let range = &self.layout.scale.range;
        if *range.start() < 0 { 0 } else { *range.end() }
    }

    /// Whether it stays switched on when its timer ends.
    fn stays_on(&self) -> bool {
        self.layout.reversion.is_some_and(|(_, switch)| switch.is_some())
    }

    /// Whether its timer runs only for a fail-safe of full power. It has no other value to revert to, and no `revert_s` says that
    /// the operator has given it a fallback.
    fn shuns_its_timer(&self) -> bool {
        self.when_off() != 0 && self.layout.reversion.is_none() && !matches!(self.timer, Timer::Fixed(_))
    }

    /// The write of this value, if the device acknowledged it and did not move, and yet is nearer to it than if it were
    /// switched off. It may be at a limit of its own. Even if it has ignored the value, it is better on than off.
    fn short_of(&self, value: i64) -> Option<&Taken> {
        let is_unmoved = |it: &&Taken| it.value == value && [it.read_as, it.if_ignored] == [Some(self.shown()); 2];
        self.memory.taken.get(&self.layout.value.offset).filter(is_unmoved).filter(|_| self.is_better_on(value))
    }

    fn is_better_on(&self, value: i64) -> bool {
        (self.steps() - value).abs() < (self.when_off() - value).abs()
    }

    /// The inverter produces this much, which may show that its limit is off.
    pub fn note_power(&mut self, kw: Number) {
        if kw.to_f64() > self.value().to_f64() + ROUNDING * self.layout.scale.amount.to_f64() {
            self.memory.switch.note_limit_exceeded();
        }
    }

    /// Whether it reads as switched off, and is not known to read so whatever it is sent.
    pub fn is_vacant(&self) -> bool {
        !self.holds(self.layout.switch, ON) && !self.memory.switch.never_shows() && !self.hides(self.layout.switch)
    }

    /// The value in force, which is full power or no vars while the control is switched off. `None` if its switch does not tell.
    ///
    /// While that is the step of what was asked, this is exactly what was asked. Otherwise a program that raises a limit
    /// by less than a step at a time would never raise it.
    pub fn in_force(&self, write: Option<Write>) -> Option<Number> {
        if self.is_write_only() {
            return None;
        }
        let Layout { value, switch, scale, .. } = &self.layout;
        let mut asked = write.into_iter().flat_map(|write| [Some(write.value), write.failsafe()]).flatten();
        let exact = asked.find(|&asked| self.holds(*value, scale.to_steps(asked)));
        let steps = self.block.words[value.offset].into();
        if self.holds(*switch, ON) {
            return Some(exact.unwrap_or(scale.to_value(steps)));
        }
        let is_off = self.memory.switch.is_credible() || steps >= self.when_off() && !self.memory.switch.is_awaited();
        is_off.then(|| self.neutral())
    }

    /// The address and the words of each point that a write may change. The switch comes first, since the rest do nothing once it is off.
    pub fn points(&self) -> Vec<(u16, Vec<u16>)> {
        let Layout { switch, value, timer, delays, reversion, .. } = self.layout;
        let (then, stays_on) = reversion.unzip();
        let fields = [Some(switch), Some(value), then, stays_on.flatten(), timer].into_iter().chain(delays).flatten();
        fields.map(|it| (self.block.address + it.offset as u16, self.block.words[it.span()].to_vec())).collect()
    }

    /// Why it could not be put back as it is, once it had been written.
    pub fn why_it_cannot_be_restored(&self) -> Option<&'static str> {
        if !self.layout.write_only.is_empty() || self.in_force(None).is_none() {
            return Some("it does not show what limit it has");
        }
        (self.shows_a_timer() && self.holds(self.layout.switch, ON))
            .then_some("its limit has a timer that may be running")
    }

    pub fn shows_a_timer(&self) -> bool {
        self.layout.timer.is_some_and(|timer| !self.holds(timer, 0))
    }

    /// The limit that its timer would give it, if that is read to be higher than this one.
    pub fn reverts_above(&self, failsafe: Number) -> Option<Number> {
        let (then, _) = self.layout.reversion.filter(|&(then, _)| !self.hides(then) && self.shows_a_timer())?;
        let kw = self.layout.scale.to_value(read(&self.block, then));
        (kw.to_f64() > self.would_hold(failsafe).to_f64() + ROUNDING * self.layout.scale.amount.to_f64()).then_some(kw)
    }

    pub fn sight(&self) -> Sight {
        if self.is_write_only() || self.memory.switch.never_shows() {
            Sight::Hidden
        } else if self.is_written || !self.is_surely_in_its_mode() {
            Sight::Missed
        } else if self.holds(self.layout.switch, ON) {
            Sight::Holds(self.value())
        } else {
            Sight::Holds(self.neutral())
        }
    }

    /// Whether a lower value is in force, with no timer that would end it.
    pub fn stays_below(&self, value: Number) -> bool {
        let stays = self.layout.timer.is_none_or(|timer| self.holds(timer, 0)) || self.has_no_lease();
        !self.is_vacant() && self.value() < value && stays
    }

    /// Whether a value is in force that needs no timer. No computed one is without that, and one whose timer has ended is at its
    /// reversion value, or else does nothing. A control that shuns its timer cannot tell.
    pub fn has_no_lease(&self) -> bool {
        let shows = |field, value| !self.hides(field) && self.holds(field, value);
        let has_reverted = self.layout.reversion.is_some_and(|(then, _)| shows(then, self.shown()));
        let is_meant_to_stay = |timer| (has_reverted || shows(timer, 0)) && self.steps() != self.when_off();
        let can_tell = !self.is_write_only() && !self.shuns_its_timer();
        self.shows(self.shown()) && can_tell && self.layout.timer.is_some_and(is_meant_to_stay)
    }

    pub fn shows_value(&self, value: Number) -> bool {
        self.shows(self.layout.scale.to_steps(value))
    }

    /// Whether it is switched on, with this value or with what it made of that.
    pub fn has_taken_value(&self, value: Number) -> bool {
        self.shows(self.shown()) && self.has_taken(self.layout.value, self.layout.scale.to_steps(value))
    }

    pub fn shows_last_step(&self) -> bool {
        self.memory.last_step.is_some_and(|(field, value)| self.holds(field, value))
    }

    /// The registers of its value, as one number.
    pub fn shown(&self) -> i64 {
        read(&self.block, self.layout.value)
    }

    pub fn last_sent(&self) -> Option<Number> {
        self.memory.last_written.map(|target| target.asked)
    }

    pub fn reversion(&self) -> Reversion {
        match (self.layout.timer, self.layout.reversion) {
            (None, _) => Reversion::None,
            (Some(_), None) => Reversion::ToFullPower,
            (Some(_), Some(_)) => Reversion::ToFailsafe,
        }
    }

    pub fn timer_ends(&self) -> Option<Duration> {
        let (started, seconds) = self.memory.timer_started.filter(|_| self.layout.timer.is_some())?;
        Some(started + Duration::from_secs(seconds.into()))
    }

    /// Whether the last request was a value that does not act until the switch is written. For a computed one that must be
    /// done within its lease.
    pub fn awaits_switch(&self, now: Duration) -> bool {
        let was_value = self.memory.next_step.checked_sub(1).is_some_and(|last| STEPS[last] == Step::Value);
        let is_off = !self.is_on(now);
        was_value && (is_off || self.layout.needs_commit && self.has_leased_value(now))
    }

    /// Whether the register has the computed value that was last written, and that is still in its lease.
    fn has_leased_value(&self, now: Duration) -> bool {
        let is_had = |value| self.has_taken(self.layout.value, value) || self.short_of(value).is_some();
        self.memory.last_written.is_some_and(|last| is_had(last.value) && last.lease.is_some_and(|end| now < end))
    }

    pub fn next_request(&mut self, write: &Write, slowest_answer: Duration, now: Duration) -> Option<Request> {
        let is_leased = write.deadline().is_some_and(|end| now < end);
        if let Some(((started, _), ends)) = self.memory.timer_started.zip(self.timer_ends()).filter(|_| is_leased) {
            self.memory.busy.note_timer(started, ends, now);
        }
        self.memory.pace.slowest_answer = slowest_answer;
        self.look_at_a_long_timer(now);
        let target = self.target(write, now);
        if write.hold.is_none() || self.memory.last_written.is_none() {
            self.doubt_what_is_unshown(target, now);
        }
        let request = (self.whole(target, now))
            .or_else(|| self.stopgap(write, target, now))
            .or_else(|| self.single_point(target, now));
        match &request {
            Some(it) => self.memory.last_step = it.step.and_then(|at| self.setting(STEPS[at], it.target)),
            None => self.memory.next_step = 0,
        }
        request
    }

    /// `sent` is a time from before the request left.
    pub fn acknowledged(&mut self, request: Request, sent: Duration) {
        let includes = |step| request.step.is_none_or(|at| STEPS[at] == step);
        for step in [Step::ReversionValue, Step::StartTimer, Step::Value, Step::StopTimer] {
            if let Some((field, value)) = self.setting(step, request.target).filter(|_| includes(step)) {
                let is_repeat = self.memory.taken.get(&field.offset).is_some_and(|last| last.value == value);
                // A timer is started by being written, whatever it then shows.
                let is_as_good = step == Step::StartTimer || self.has_taken(field, value) || self.is_near(field, value);
                let if_ignored = (!is_as_good).then(|| read(&self.block, field));
                let taken = Taken { field, value, at: sent, is_repeat, read_as: None, polls: 0, if_ignored };
                self.memory.taken.insert(field.offset, taken);
            }
        }
        for delay in [0, 1] {
            let is_cleared = includes(Step::ClearDelay(delay)) && self.delay_to_clear(delay).is_some();
            self.memory.clearings[delay] += u8::from(is_cleared);
        }
        let start = usize::from(request.address - self.block.address);
        self.block.words[start..start + request.words.len()].copy_from_slice(&request.words);
        self.is_written = true;
        let memory = &mut self.memory;
        if includes(Step::StartTimer) || includes(Step::StopTimer) {
            memory.timer_started = request.target.is_timed.then_some((sent, request.target.timer_s));
        }
        if request.step.is_some() && includes(Step::StopTimer) {
            memory.timer_refusals.0 = 0;
        }
        if includes(Step::Value) {
            memory.refuses_reversion &= memory.last_written.is_some_and(|last| last.value == request.target.value);
            (memory.last_written, self.is_unsure) = (Some(request.target), false);
        }
        memory.stopgaps += u8::from(request.is_stopgap);
        if includes(Step::SwitchOn) {
            memory.switch.note_written(sent);
            (memory.stopgaps, memory.has_switched) = (0, true);
        }
        memory.is_committed = includes(Step::SwitchOn);
        memory.next_step = request.step.map_or(0, |at| at + 1);
    }

    /// Returns true if the device may yet take the same write, by other requests.
    pub fn failed(&mut self, request: &Request, error: &anyhow::Error, now: Duration) -> bool {
        match refusal(error) {
            Some(ExceptionCode::ServerDeviceBusy) => self.memory.busy.note_answer(now),
            Some(_) if request.step.is_none() => {
                self.memory.wants_single_points = true;
                return true;
            }
            Some(_) => {
                let timer_refusals = std::mem::take(&mut self.memory.timer_refusals.0);
                match request.step.map(|at| STEPS[at]) {
                    Some(Step::ClearDelay(delay)) => self.memory.clearings[delay] = MOST_CLEARINGS,
                    _ if request.is_stopgap => self.memory.stopgaps = MOST_STOPGAPS,
                    Some(Step::StopTimer) => self.memory.timer_refusals = (timer_refusals.saturating_add(1), now),
                    Some(Step::ReversionValue | Step::ReversionSwitch) if request.target.lease.is_none() => {
                        self.memory.refuses_reversion = true;
                    }
                    _ => return false,
                }
                return true;
            }
            None => {
                (self.is_unsure, self.memory.is_committed, self.memory.timer_started) = (true, false, None);
                self.memory.taken.clear();
            }
        }
        false
    }

    fn insists_on_a_timer(&self, now: Duration) -> bool {
        let (refusals, last) = self.memory.timer_refusals;
        refusals >= MOST_TIMER_REFUSALS && now < last + TIMER_REFUSAL_LASTS
    }

    /// Whether it has been asked to stop its timer, and has not.
    fn keeps_its_timer(&self, now: Duration) -> bool {
        let taken = self.layout.timer.and_then(|timer| self.memory.taken.get(&timer.offset));
        self.insists_on_a_timer(now) || taken.is_some_and(|it| it.value == 0 && it.read_as.is_some_and(|it| it != 0))
    }

    fn target(&self, write: &Write, now: Duration) -> Target {
        let (asked, scale) = (write.value_at(now), &self.layout.scale);
        let value = scale.to_steps(asked);
        let failsafe = write.failsafe().map_or(value, |failsafe| scale.to_steps(failsafe));
        // A timer that cannot be stopped, and that would end a value which is to stay, is kept going.
        let would_end_it = self.insists_on_a_timer(now) && !self.stays_on() && value != self.when_off();
        let lease = write.deadline().filter(|_| value != failsafe).or(would_end_it.then_some(now + RESEND));
        let longest =
            write.lease.map(|lease| lease.longest).unwrap_or_default().max(Duration::from_secs(SHORT_S.into()));
        let left = lease.unwrap_or_default().saturating_sub(now).min(longest);
        let leads_to_failsafe = self.stays_on() || failsafe == self.when_off();
        let pace = Pace { is_busy: self.memory.busy.needs_a_longer_timer(leads_to_failsafe, now), ..self.memory.pace };
        let timer_s = self.timer.seconds(left, leads_to_failsafe, pace);
        let is_timed =
            lease.is_some() && (leads_to_failsafe || !self.shuns_its_timer() || self.insists_on_a_timer(now));
        Target { asked, value, failsafe, lease, is_timed, timer_s, is_unsent: self.must_send }
    }

    fn holds(&self, field: Field, value: i64) -> bool {
        self.block.words[field.span()] == encode(field, value)
    }

    /// Whether the point holds the value, or still holds what it made of it.
    fn has_taken(&self, field: Field, value: i64) -> bool {
        let stands = |taken: &Taken| {
            taken.value == value && taken.read_as == Some(read(&self.block, field)) && taken.read_as != taken.if_ignored
        };
        self.holds(field, value) || self.memory.taken.get(&field.offset).is_some_and(stands)
    }

    /// Whether a setpoint's registers are so near to the value that they may only have rounded it.
    fn is_near(&self, field: Field, value: i64) -> bool {
        let distance = (read(&self.block, field) - as_one_number(&encode(field, value))).abs();
        let most = (*self.layout.scale.range.end()).min(i16::MAX.into());
        Some(field) != self.layout.timer && (distance as f64) < ROUNDING * most as f64
    }

    /// A point that has made something else of a value is sent it once more, and after that only now and then.
    fn needs(&self, field: Field, value: i64, target: Target, now: Duration) -> bool {
        let rest = RESEND.max(self.round(target));
        let is_resting = self.memory.taken.get(&field.offset).is_some_and(|it| it.is_repeat && now < it.at + rest);
        !(self.holds(field, value) || is_resting && self.has_taken(field, value))
            || field == self.layout.value && target.is_unsent
    }

    /// A timer that follows the lease is as long as a round of requests may take.
    fn round(&self, target: Target) -> Duration {
        Duration::from_secs(if matches!(self.timer, Timer::Fixed(_)) { 0 } else { target.timer_s.into() })
    }

    fn is_on(&self, now: Duration) -> bool {
        self.holds(self.layout.switch, ON) || self.memory.switch.is_presumed_on(now)
    }

    fn is_surely_in_its_mode(&self) -> bool {
        self.layout.mode.is_none_or(|(at, mode)| self.holds(at, mode)) && !self.is_unsure
    }

    fn is_surely_on(&self, now: Duration) -> bool {
        self.is_on(now) && self.is_surely_in_its_mode()
    }

    fn shows(&self, steps: i64) -> bool {
        self.holds(self.layout.switch, ON) && self.is_surely_in_its_mode() && self.holds(self.layout.value, steps)
    }

    /// A window or a ramp that someone has left would hold back every value, perhaps for longer than its timer runs.
    fn delay_to_clear(&self, delay: usize) -> Option<Field> {
        self.layout.delays[delay].filter(|&it| !self.holds(it, 0) && self.memory.clearings[delay] < MOST_CLEARINGS)
    }

    /// The point that a step writes and what it writes there, if the device and the target call for that step.
    fn setting(&self, step: Step, target: Target) -> Option<(Field, i64)> {
        let layout = &self.layout;
        match step {
            Step::ClearDelay(delay) => self.delay_to_clear(delay).zip(Some(0)),
            Step::ReversionValue => layout.reversion.map(|(value, _)| (value, target.failsafe)),
            Step::ReversionSwitch => layout.reversion.and_then(|(_, switch)| switch).zip(Some(ON)),
            Step::StartTimer => layout.timer.filter(|_| target.is_timed).zip(Some(target.timer_s.into())),
            Step::Mode => layout.mode,
            Step::Value => Some((layout.value, target.value)),
            Step::StopTimer => layout.timer.filter(|_| !target.is_timed).zip(Some(0)),
            Step::SwitchOn => Some((layout.switch, ON)),
        }
    }

    /// One request for the whole control, which gives the registers between its points what they already hold.
    fn whole(&self, target: Target, now: Duration) -> Option<Request> {
        let is_in_force = self.is_surely_on(now) && !self.needs(self.layout.value, target.value, target, now);
        let is_delayed = [0, 1].into_iter().any(|delay| self.delay_to_clear(delay).is_some());
        if is_in_force && !is_delayed || self.memory.wants_single_points {
            return None;
        }
        let settings: Vec<_> = STEPS.into_iter().filter_map(|step| self.setting(step, target)).collect();
        let start = settings.iter().map(|(field, _)| field.offset).min()?;
        let end = settings.iter().map(|(field, _)| field.offset + field.length).max()?;
        let is_implemented = |word: &u16| !matches!(word, 0xffff | 0x8000);
        let mut words: Vec<_> =
            self.block.words[start..end].iter().map(|&word| Some(word).filter(is_implemented)).collect();
        for (field, value) in settings {
            let at = field.offset - start;
            words.splice(at..at + field.length, encode(field, value).into_iter().map(Some));
        }
        let words = words.into_iter().collect::<Option<_>>()?;
        Some(Request { address: self.block.address + start as u16, words, target, step: None, is_stopgap: false })
    }

    /// A step towards the fail-safe, if the control is off and a computed value is wanted.
    fn stopgap(&self, write: &Write, target: Target, now: Duration) -> Option<Request> {
        let is_off = !self.holds(self.layout.switch, ON) && !self.memory.switch.is_awaited();
        if !is_off || target.lease.is_none() || self.memory.stopgaps >= MOST_STOPGAPS {
            return None;
        }
        let failsafe = Target {
            asked: write.failsafe()?,
            value: target.failsafe,
            lease: None,
            is_timed: false,
            is_unsent: false,
            ..target
        };
        let request = self.single_point(failsafe, now)?;
        // One that has not taken the fail-safe must not be switched on with a value that serves the rules worse than none.
        let may_be_on = self.has_taken(self.layout.value, target.failsafe) || self.is_better_on(target.value);
        let switches_on = request.step.is_some_and(|at| STEPS[at] == Step::SwitchOn);
        (may_be_on || !switches_on).then_some(Request { is_stopgap: true, ..request })
    }

    fn single_point(&self, target: Target, now: Duration) -> Option<Request> {
        (0..STEPS.len()).map(|ahead| (self.memory.next_step + ahead) % STEPS.len()).find_map(|at| {
            let (field, value) = self.setting(STEPS[at], target)?;
            let address = self.block.address + field.offset as u16;
            let request = Request { address, words: encode(field, value), target, step: Some(at), is_stopgap: false };
            self.is_due(STEPS[at], target, now).then_some(request)
        })
    }

    fn is_due(&self, step: Step, target: Target, now: Duration) -> bool {
        let is_set = |step| self.setting(step, target).is_none_or(|(field, value)| self.has_taken(field, value));
        let needs =
            |step| self.setting(step, target).is_some_and(|(field, value)| self.needs(field, value, target, now));
        // Whether the timer is running, and has used less than one part in so many of its time.
        let is_timer_within = |parts: u32| {
            self.layout.timer.zip(self.memory.timer_started).is_some_and(|(field, (started, seconds))| {
                // Some read back as the time that is left.
                let is_counting = (1..=seconds.into()).contains(&read(&self.block, field));
                let is_kept = self.has_taken(field, seconds.into());
                let is_young = now < started + Duration::from_secs(seconds.into()) / parts;
                (is_counting || is_kept) && self.long_timer_serves(target, parts, now).unwrap_or(is_young)
            })
        };
        let is_guarded = self.setting(Step::StartTimer, target).is_none() || is_timer_within(1);
        let is_uncommitted = self.layout.needs_commit && !self.memory.is_committed;
        let short = self.short_of(target.value);
        // A timer that leads to the fail-safe is left to run, in case the device has ignored that.
        let is_at_its_limit = short.is_some_and(|it| it.is_repeat) && !self.stays_on();
        let must_stop_timer =
            needs(Step::StopTimer) && self.is_surely_on(now) && !is_uncommitted && !self.insists_on_a_timer(now);
        match step {
            Step::ClearDelay(_) => true,
            // A value that may stay needs neither, unless its timer runs on. So a device that refuses them still gets its fail-safe.
            Step::ReversionValue | Step::ReversionSwitch => {
                needs(step) && (target.lease.is_some() || self.keeps_its_timer(now) && !self.memory.refuses_reversion)
            }
            // The device must know where to revert to before its timer can end.
            Step::StartTimer => is_set(Step::ReversionValue) && is_set(Step::ReversionSwitch) && !is_timer_within(3),
            Step::Mode => !is_set(step) && is_guarded,
            // It is sent without end to a device that does not move, so it must let that have its turn.
            Step::Value if is_at_its_limit && must_stop_timer => false,
            Step::Value => (needs(step) || self.is_unsure) && is_guarded && is_set(Step::Mode),
            // A computed value may never stand still, and its timer would only lift it.
            Step::StopTimer if target.lease.is_some() => needs(step),
            // The timer stops last, once the value that may stay is in force.
            Step::StopTimer => must_stop_timer && (is_set(Step::Value) || is_at_its_limit),
            Step::SwitchOn => {
                // The value in the register may have been replaced since it was written, but must still be in its lease.
                let is_sound =
                    is_set(Step::Value) || short.is_some() || self.has_leased_value(now) && target.lease.is_some();
                let is_needed = !self.is_on(now) || is_uncommitted;
                is_needed && is_sound && is_guarded && is_set(Step::Mode)
            }
        }
    }
}

fn read(block: &Block, field: Field) -> i64 {
    as_one_number(&block.words[field.span()])
}

/// In two's complement, with the high word first.
fn encode(field: Field, value: i64) -> Vec<u16> {
    (0..field.length).rev().map(|word| (value >> (16 * word)) as u16).collect()
}

#[cfg(test)]
mod tests;

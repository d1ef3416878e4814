//! A node's channel to its parent.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_engine::Rows;
use poletop_plan::ControllerId;

use super::neighbour::{Neighbour, Verdict};
use super::pacing::{AnswerTime, Bucket};
use crate::outside::Outside;
use crate::timing::{
    AGED_UP, EASY_TICK, FIRST_URGENT_RESEND, LEASE, RESEND, SLOW_ROUND_TRIP, TWIN, VOLLEY, VOLLEY_GAP, YOUNG,
};
use crate::wire::{Authority, Channel, Flags, Frame, Message, MissedBy};
use crate::{Instant, Remote};

pub struct Uplink {
    pub parent: Neighbour,
    pub channel: Channel,
    pub urgent_frames: Bucket,
    /// When the parent last answered; at first, when the part started.
    pub answered: Instant,
    answerer: Option<ControllerId>,
    /// When it last showed that it hears us. A parent that does not may still send news for an old choice.
    confirmed: Instant,
    /// Its latest answer was young, and asked for fewer frames.
    is_asked_to_ease: bool,
    latest: Option<Outgoing>,
    /// Each choice's number and when it was first sent, oldest first.
    unanswered: VecDeque<(u64, Instant)>,
    /// The urgent choice that is not answered yet.
    pressing: Option<u64>,
    resend_at: Option<Instant>,
    /// Since the last answer.
    resent: u8,
    resends: Bucket,
    twins: Bucket,
    answer_time: AnswerTime,
    acknowledged: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Copies {
    One,
    Two,
    Again,
}

/// A frame before it is addressed.
pub struct Outgoing {
    pub authority: Authority,
    pub number: u64,
    pub oldest: Instant,
    pub flags: Flags,
    pub rows: Rows,
}

impl Outgoing {
    pub fn frame(&self, channel: Channel, to: ControllerId, out: &Outside) -> Frame {
        let (epoch, number, mut flags) = (self.authority.epoch, self.number, self.flags);
        flags.set(Flags::STAND_IN, !self.authority.is_holder);
        Frame { channel, epoch, number, flags, oldest: out.peers.stamp(to, self.oldest), rows: self.rows.bytes.clone() }
    }
}

impl Uplink {
    pub fn new(now: Instant, parent: Neighbour, channel: Channel) -> Uplink {
        Uplink {
            answer_time: AnswerTime::new(parent.round_trip),
            parent,
            channel,
            urgent_frames: Bucket::for_urgent_frames(),
            answered: now,
            answerer: None,
            confirmed: now,
            is_asked_to_ease: false,
            latest: None,
            unanswered: VecDeque::new(),
            pressing: None,
            resend_at: None,
            resent: 0,
            resends: Bucket::for_resends(),
            twins: Bucket::for_twins(),
            acknowledged: now - TWIN,
        }
    }

    pub fn is_in_touch(&self, out: &mut Outside) -> bool {
        self.parent.is_in_touch(self.confirmed, out)
    }

    pub fn may_ease(&self, now: Instant) -> bool {
        self.is_asked_to_ease && now - self.answered < EASY_TICK
    }

    pub fn is_news(&self, rows: &Rows) -> bool {
        self.latest.as_ref().is_none_or(|latest| latest.rows.shape != rows.shape)
    }

    pub fn send(&mut self, mut frame: Outgoing, out: &mut Outside) {
        let urgent = frame.flags.contains(Flags::URGENT);
        let twice = urgent
            || self.parent.is_worth_two_copies(frame.oldest, AGED_UP, out.now)
            || frame.flags.contains(Flags::STEP) && self.twins.take(out.now, 1);
        let mut wait = self.answer_time.overdue_after();
        if urgent {
            self.pressing = Some(frame.number);
            wait = wait.min(FIRST_URGENT_RESEND);
        }
        // If the urgent frame was lost, this one carries its news.
        frame.flags.set(Flags::URGENT, self.pressing.is_some());
        self.resend_at = Some(self.resend_at.map_or(out.now + wait, |at| at.min(out.now + wait)));
        self.unanswered.retain(|&(_, sent)| out.now - sent < LEASE);
        self.unanswered.push_back((frame.number, out.now));
        self.latest = Some(frame);
        self.transmit(if twice { Copies::Two } else { Copies::One }, out);
    }

    /// A parent that is not heard may have been rehomed, so then each new frame goes to all its hosts. Resends do not:
    /// the silence may be an overloaded network.
    fn transmit(&self, copies: Copies, out: &mut Outside) {
        let Some(latest) = &self.latest else { return };
        let is_heard = self.parent.is_holder_heard(out);
        let holder =
            self.parent.holder.filter(|_| is_heard || copies == Copies::Again).map(|(holder, _)| holder.controller);
        for &host in self.parent.hosts.iter().filter(|&&host| holder.is_none_or(|holder| holder == host)) {
            let mut frame = latest.frame(self.channel, host, out);
            frame.flags.set(Flags::UNANSWERED, !is_heard);
            out.send_copies(host, Message::Up(frame), copies == Copies::Two);
        }
    }

    pub fn call_for_stand_in(&mut self, out: &mut Outside) {
        let is_missed = !self.parent.is_holder_heard(out);
        self.parent.call_for_stand_in(self.channel.plan, MissedBy::Child, is_missed, out);
    }

    pub fn resend_if_overdue(&mut self, out: &mut Outside) {
        let (Some(at), Some(latest)) = (self.resend_at, &self.latest) else { return };
        if !out.due(at) {
            return;
        }
        let answerable = self.unanswered.front().map_or(out.now, |&(_, sent)| sent + self.answer_time.overdue_after());
        if !self.parent.is_near(out) && !self.resends.can_spare(out.now) && !out.due(answerable) {
            self.resend_at = Some(answerable);
            return;
        }
        self.resent = self.resent.saturating_add(1);
        let next = out.now + self.resend_gap();
        self.resend_at = self.resends.take_for(out.now, &latest.rows.bytes).then_some(next);
        if let Some(next) = self.resend_at {
            self.transmit(Copies::Again, out);
            out.due(next);
        }
    }

    /// On a quick link it pays to wait for the resend's answer. On a slow one there is no time for that, and only many
    /// copies get through a burst of loss before the whole tree's leases run out.
    fn resend_gap(&self) -> Duration {
        match self.pressing {
            None if self.parent.round_trip < SLOW_ROUND_TRIP => FIRST_URGENT_RESEND,
            None if self.resent <= VOLLEY => VOLLEY_GAP,
            _ => RESEND,
        }
    }

    /// Whether the frame is to be acted on.
    pub fn hear_answer(&mut self, sender: Remote, frame: &Frame, choice: u64, out: &mut Outside) -> bool {
        let verdict = self.parent.judge(sender, frame.authority(), out);
        if verdict != Verdict::Ignored && frame.flags.contains(Flags::URGENT) && out.now - self.acknowledged >= TWIN {
            self.acknowledged = out.now;
            out.send(sender.controller, Message::Ack(self.channel, frame.number));
        }
        if verdict != Verdict::New {
            return false;
        }
        self.parent.take(sender, frame.authority(), out);
        // The budget went on a parent that was away, or on the move. The next burst of loss must not find it empty.
        let has_moved = self.answerer.replace(sender.controller).is_some_and(|last| last != sender.controller);
        if out.now - self.answered > LEASE || has_moved && !self.parent.is_near(out) {
            self.resends = Bucket::for_resends();
        }
        (self.answered, self.resent) = (out.now, 0);
        self.is_asked_to_ease = frame.flags.contains(Flags::CROWDED) && out.now - frame.oldest.before(out.now) < YOUNG;
        if let Some(&(_, sent)) = self.unanswered.iter().find(|&&(number, _)| number == choice) {
            // An answer that was held back says nothing of the time since it was due.
            let due = if self.parent.is_near(out) { sent + self.answer_time.overdue_after() } else { out.now };
            self.confirmed = self.confirmed.max(due.min(out.now));
            self.answer_time.observe(out.now - sent);
        }
        self.unanswered.retain(|&(number, _)| number > choice);
        self.pressing = self.pressing.filter(|&number| number > choice);
        if self.pressing.is_none() {
            self.resend_at = self.unanswered.front().map(|&(_, sent)| sent + self.answer_time.overdue_after());
        }
        true
    }

    /// Whether there was a frame to give the caller.
    pub fn hear_call(&mut self, caller: Remote, authority: Authority, out: &mut Outside) -> bool {
        let is_holder = self
            .parent
            .holder
            .is_some_and(|(last, _)| (last.controller, last.boot) == (caller.controller, caller.boot));
        if is_holder || self.parent.judge(caller, authority, out) == Verdict::New {
            if !is_holder {
                self.parent.take(caller, authority, out);
            }
            self.transmit(Copies::Again, out);
        }
        self.latest.is_some()
    }

    /// It has the frame, and will answer when it can.
    pub fn hear_not_ready(&mut self, from: ControllerId, out: &mut Outside) {
        if self.parent.may_speak(from, out) {
            (self.parent.heard, self.confirmed) = (out.now, out.now);
            self.unanswered.clear();
            (self.pressing, self.resend_at) = (None, None);
        }
    }
}

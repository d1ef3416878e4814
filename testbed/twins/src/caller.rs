//! The upper end of an edge: when a host sends its answer to one node below it.

use crate::frame::{Frame, Kind, Message};
use crate::schedule::{LONG_AGO, Ms, Schedule, TICK, Tokens};

#[derive(Clone)]
pub struct Caller {
    /// The child's.
    schedule: Schedule,
    linger: Ms,
    heard: Ms,
    /// This is its host until then, unless it says so again.
    chosen: Ms,
    /// When its next frame should have come.
    due: Ms,
    echo: Ms,
    /// When it must have that echo.
    owed: Option<Ms>,
    sent: Frame,
    sent_at: Ms,
    calls: Tokens,
    called: Ms,
}

impl Caller {
    pub fn new(schedule: Schedule, linger: Ms) -> Caller {
        let [heard, chosen, due, echo, sent_at, called] = [LONG_AGO; 6];
        let (sent, calls) = (Frame::NONE, Tokens::for_calls());
        Caller { schedule, linger, heard, chosen, due, echo, owed: None, sent, sent_at, calls, called }
    }

    pub fn hear(&mut self, now: Ms, kind: Kind, sent: Ms, due_in: Ms, is_chosen: bool) {
        (self.heard, self.due) = (now, now + due_in + self.schedule.trip / 4);
        if is_chosen {
            self.chosen = self.due + self.schedule.patience;
        }
        let by = match kind {
            Kind::Plain => now + self.linger,
            Kind::Urgent => now,
            Kind::News if is_chosen => now,
            Kind::News | Kind::Reply => return,
        };
        (self.owed, self.echo) = (Some(self.owed.map_or(by, |owed| owed.min(by))), self.echo.max(sent));
    }

    /// `held` is the child's frame that the answer used.
    pub fn offer(&mut self, now: Ms, answer: Frame, held: &Frame, is_news: bool, may_call: bool) -> Option<Message> {
        let is_call = may_call && self.is_late(now) && self.calls.spend(now, 1) == 1;
        if !(is_news || is_call || self.owed.is_some_and(|due| now >= due) || self.is_worth(now, &answer)) {
            return None;
        }
        if is_call {
            self.called = now;
        }
        (self.owed, self.sent, self.sent_at) = (None, answer, now);
        Some(Message::Down { answer, choice: held.number, echo: self.echo, is_call })
    }

    fn is_ours(&self, now: Ms) -> bool {
        now < self.chosen
    }

    fn is_late(&self, now: Ms) -> bool {
        self.is_ours(now) && now > self.due && now - self.called >= self.schedule.retry()
    }

    fn is_worth(&self, now: Ms, answer: &Frame) -> bool {
        let (ago, age) = (now - self.sent_at, now - self.sent.oldest + self.schedule.trip);
        let has_asked = now - self.heard < self.linger + TICK;
        let has_moved = self.is_ours(now) && answer.has_moved_from(&self.sent);
        let is_waiting = self.owed.is_some() || age >= self.schedule.renewal && (has_asked || self.is_ours(now));
        let is_fresher = is_waiting && answer.oldest - self.sent.oldest >= self.schedule.gain(age);
        let is_fuller = has_asked && answer.missing < self.sent.missing;
        has_moved && ago >= TICK || (is_fresher || is_fuller) && ago >= TICK / 4
    }
}

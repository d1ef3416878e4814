//! The lower end of an edge: when a frame goes up, and to which hosts. Gateways and aggregators use it alike.

use crate::frame::{Frame, Kind};
use crate::schedule::{LONG_AGO, Ms, Schedule, TICK, Tokens};
use crate::world::Rules;

pub struct Child {
    rules: Rules,
    schedule: Schedule,
    pub answer: Frame,
    /// When its answer last got fresher.
    answered: Ms,
    /// The best host that has echoed its latest frames.
    pub host: usize,
    /// When it will send again, at the latest.
    pub due: Ms,
    sent: Frame,
    sent_at: Ms,
    /// When the first frame that no host has echoed was sent, and when the next try is due.
    unechoed: Option<(Ms, Ms)>,
    /// The ranks of the hosts that have called it.
    pub called_by: Vec<usize>,
    news: Tokens,
    repairs: Tokens,
    /// Which of the other hosts is next to get a frame, when tokens are short.
    turn: usize,
}

impl Child {
    pub fn new(rules: Rules, schedule: Schedule) -> Child {
        Child {
            rules,
            schedule,
            answer: Frame::NONE,
            answered: LONG_AGO,
            host: 0,
            due: 0,
            sent: Frame::NONE,
            sent_at: LONG_AGO,
            unechoed: None,
            called_by: Vec::new(),
            news: Tokens::for_news(),
            repairs: Tokens::for_repairs(),
            turn: 0,
        }
    }

    pub fn hear_echo(&mut self, rank: usize, echo: Ms) {
        if self.unechoed.is_some_and(|(since, _)| echo >= since) {
            (self.host, self.unechoed) = (rank, None);
        } else if echo + self.schedule.patience >= self.sent_at {
            self.host = self.host.min(rank);
        }
    }

    pub fn take(&mut self, now: Ms, answer: Frame) {
        if answer.oldest >= self.answer.oldest + TICK / 4 {
            self.answered = now;
        }
        self.answer = answer;
    }

    /// Gives the ranks of the hosts that are to get this frame now. `next` is when a gateway will have a fresher one.
    /// An aggregator has none, since its frames get fresher when its children's do.
    pub fn offer(&mut self, now: Ms, frame: Frame, next: Option<Ms>) -> Option<(Vec<usize>, Kind)> {
        let mut callers = std::mem::take(&mut self.called_by);
        let Some(kind) = self.kind_due(now, &frame, next) else {
            callers.truncate(self.repairs.spend(now, callers.len()));
            return (!callers.is_empty()).then_some((callers, Kind::Reply));
        };
        let hosts = self.hosts(now, kind, next.is_some());
        let Schedule { trip, patience, .. } = self.schedule;
        self.unechoed = Some(match (self.unechoed, kind) {
            (Some(waiting), Kind::Plain) => waiting,
            (Some((since, _)), _) => (since, now + self.schedule.retry()),
            (None, Kind::Plain) => (now, now + patience),
            (None, _) => (now, now + trip),
        });
        (self.sent, self.sent_at, self.due) = (frame, now, self.next_due(now, &frame, next));
        Some((hosts, kind))
    }

    /// Rules 1 and 3. One frame a tick is free, and any other costs a token.
    fn kind_due(&mut self, now: Ms, frame: &Frame, next: Option<Ms>) -> Option<Kind> {
        let ago = now - self.sent_at;
        if frame.news > self.sent.news && self.news.spend(now, 1) == 1 {
            return Some(Kind::News);
        }
        let is_alarmed = now - self.answer.oldest >= self.schedule.alarm && now - self.answered >= TICK;
        let is_overdue = self.unechoed.is_some_and(|(_, due)| now >= due) || is_alarmed && ago >= self.schedule.retry();
        if is_overdue && (ago >= TICK || self.repairs.spend(now, 1) == 1) {
            return Some(Kind::Urgent);
        }
        let gain = frame.oldest - self.sent.oldest;
        let is_due = match next {
            Some(_) => now >= self.due || ago >= TICK && frame.has_moved_from(&self.sent),
            None => {
                let is_better = gain >= self.schedule.gain(now - self.sent.oldest + 2 * self.schedule.trip)
                    || frame.missing < self.sent.missing;
                ago >= TICK && frame.has_moved_from(&self.sent) || ago >= TICK / 4 && is_better
            }
        };
        is_due.then_some(Kind::Plain)
    }

    /// The next beat that is a tick away, unless that is too late for this frame or would bring no fresher one.
    fn next_due(&self, now: Ms, frame: &Frame, next: Option<Ms>) -> Ms {
        let Schedule { renewal, descent, trip, .. } = self.schedule;
        let beat = self.schedule.beat_after(now + TICK - 1);
        match next {
            Some(next) if next > now + TICK => next,
            Some(_) => beat.min(frame.oldest + renewal).max(now + TICK),
            None => beat + descent + trip,
        }
    }

    /// Rules 2 and 3.
    fn hosts(&mut self, now: Ms, kind: Kind, is_gateway: bool) -> Vec<usize> {
        let (all, Schedule { deadline, patience, renewal, .. }) = (self.rules.hosts, self.schedule);
        let has_no_second_try = is_gateway && now - self.sent.oldest + patience + self.schedule.retry() > deadline;
        let reach = if renewal < patience { self.rules.poor_reach } else { 1 + usize::from(has_no_second_try) };
        let reach = reach.max(self.rules.least_reach).min(all);
        let mut hosts = Vec::from_iter((self.host..self.host + reach).map(|rank| rank % all));
        // Those before its host are tried too, so that it goes back to the first when that returns.
        let wanted = 0..if kind == Kind::Plain { self.host } else { all };
        let mut others = Vec::from_iter(wanted.filter(|rank| !hosts.contains(rank)));
        if kind != Kind::News && !others.is_empty() {
            let (paid, first) = (self.repairs.spend(now, others.len()), self.turn % others.len());
            others.rotate_left(first);
            others.truncate(paid);
            self.turn += paid;
        }
        hosts.extend(others);
        hosts
    }
}

//! The lower end of an edge: when a frame goes up, and to which hosts. Gateways and aggregators use it alike.

use crate::frame::{Frame, Kind};
use crate::schedule::{LONG_AGO, Ms, Schedule, TICK, Tokens};
use crate::world::Rules;

pub struct Child {
    rules: Rules,
    schedule: Schedule,
    pub answer: Frame,
    /// The best host that has echoed its latest frames.
    host: usize,
    sent: Frame,
    sent_at: Ms,
    /// When the first frame that no host has echoed was sent, and when the next try is due.
    unechoed: Option<(Ms, Ms)>,
    /// The `oldest` of the last answer that it has sent a frame to renew.
    renewed: Ms,
    /// When its answer last got fresher.
    answered: Ms,
    /// The ranks of the hosts that have called it.
    pub called_by: Vec<usize>,
    /// It owes a frame whose readings are later than this, since the lineage of its answer has changed.
    unsettled: Option<Ms>,
    news: Tokens,
    repairs: Tokens,
    /// The host that is next to get a frame when tokens are short.
    turn: usize,
}

/// A frame's way up.
pub struct Sending {
    pub hosts: Vec<usize>,
    pub kind: Kind,
}

impl Child {
    pub fn new(rules: Rules, schedule: Schedule) -> Child {
        Child {
            rules,
            schedule,
            answer: Frame::NONE,
            host: 0,
            sent: Frame::NONE,
            sent_at: LONG_AGO,
            unechoed: None,
            renewed: LONG_AGO,
            answered: LONG_AGO,
            called_by: Vec::new(),
            unsettled: None,
            news: Tokens::for_news(),
            repairs: Tokens::for_repairs(),
            turn: 0,
        }
    }

    pub fn hear_echo(&mut self, rank: usize, echo: Ms) {
        if self.unechoed.is_some_and(|(since, _)| echo >= since) {
            (self.host, self.unechoed) = (rank, None);
        } else if echo + self.schedule.patience >= self.sent_at && echo > LONG_AGO {
            self.host = self.host.min(rank);
        }
    }

    pub fn take(&mut self, now: Ms, answer: Frame) {
        if self.rules.settles && answer.lineage != self.answer.lineage {
            self.unsettled.get_or_insert(now + self.schedule.depth);
        }
        if answer.oldest > self.answer.oldest {
            self.answered = now;
        }
        self.answer = answer;
    }

    /// Rules 1 to 3. `next_in` is how long it will be before a fresher frame can be made, or `None` for an aggregator, whose
    /// frames get fresher when its children's do.
    pub fn offer(&mut self, now: Ms, frame: Frame, next_in: Option<Ms>) -> Option<Sending> {
        let Schedule { trip, patience, renewal, alarm, deadline, .. } = self.schedule;
        let (ago, age, gain) = (now - self.sent_at, now - self.answer.oldest, frame.oldest - self.sent.oldest);
        let is_settling = self.unsettled.is_some_and(|since| frame.oldest >= since);
        let is_due = match next_in {
            Some(next_in) => {
                let is_in_the_wave = age >= renewal && self.answer.oldest > self.renewed;
                let is_last_chance = now + next_in - self.sent.oldest > renewal + TICK;
                ago >= TICK && gain > 0 && (is_in_the_wave || is_last_chance || is_settling)
            }
            None => gain >= self.schedule.gain(now - self.sent.oldest + 2 * trip) && ago >= TICK / 4,
        };
        let has_moved =
            frame.has_moved_from(&self.sent) && ago >= TICK || frame.missing < self.sent.missing && ago >= TICK / 4;
        let is_overdue = self.unechoed.is_some_and(|(_, next)| now >= next)
            || age >= alarm && ago >= TICK && now - self.answered >= TICK;
        let is_news = frame.news > self.sent.news && self.news.spend(now, 1) == 1;
        let callers = std::mem::take(&mut self.called_by);
        // One frame a tick is free.
        if !(is_news || is_due || has_moved || is_overdue && (ago >= TICK || self.repairs.spend(now, 1) == 1)) {
            return (!callers.is_empty()).then_some(Sending { hosts: callers, kind: Kind::Reply });
        }

        let (all, is_urgent) = (self.rules.hosts, is_news || is_overdue);
        // A frame that has too little time left to be tried again goes to more hosts at once.
        let left = deadline - (now - self.sent.oldest);
        let is_tight = next_in.is_some() && left < patience || renewal < 3 * TICK;
        let reach = (1 + usize::from(is_tight) + usize::from(renewal < 2 * TICK)).max(self.rules.least_reach).min(all);
        // It keeps to its host. Those before it are tried too, so that it goes back to the first when that returns.
        let mut hosts = Vec::from_iter((self.host..self.host + reach).map(|rank| rank % all));
        let mut others = Vec::from_iter((0..if is_urgent { all } else { self.host }).filter(|it| !hosts.contains(it)));
        if !is_news && !others.is_empty() {
            let (paid, first) = (self.repairs.spend(now, others.len()), self.turn % others.len());
            others.rotate_left(first);
            others.truncate(paid);
            self.turn += paid;
        }
        hosts.extend(others);
        if age >= renewal {
            self.renewed = self.answer.oldest;
        }
        self.unsettled = self.unsettled.filter(|_| !is_settling);
        let next = now + if is_urgent { trip.min(TICK) + 10 } else { patience };
        self.unechoed = Some(match self.unechoed {
            Some((since, earlier)) if !is_urgent => (since, earlier),
            Some((since, _)) => (since, next),
            None => (now, now + if is_urgent { trip + 10 } else { patience }),
        });
        (self.sent, self.sent_at) = (frame, now);
        hosts.extend(Vec::from_iter(callers.into_iter().filter(|it| !hosts.contains(it))));
        Some(Sending { hosts, kind: if is_urgent { Kind::Urgent } else { Kind::Plain } })
    }
}

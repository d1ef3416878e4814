//! One host of a part: a table of its children's newest frames, which it answers and mirrors. Nothing sleeps or wakes.

use std::collections::{BTreeSet, VecDeque};

use crate::frame::{Frame, Message};
use crate::schedule::{LEASE, LONG_AGO, Ms, Schedule, TICK, Tokens};
use crate::world::Part;

pub struct Host {
    rank: usize,
    schedule: Schedule,
    started: Ms,
    lineage: u64,
    table: Vec<Frame>,
    /// By child, and then by the rank of that child's host.
    callers: Vec<Vec<Caller>>,
    /// The frames that it or a twin has sent up lately. It can use an answer only to one of those.
    choices: VecDeque<u64>,
    unmirrored: BTreeSet<usize>,
    unmirrored_since: Ms,
    /// The `oldest` of its table when it last mirrored.
    mirrored: Ms,
    heard: Ms,
    news_told: u32,
    news: Tokens,
}

/// What a host knows of one node below it.
#[derive(Clone)]
struct Caller {
    /// Until then it is sent each answer that has moved.
    listens_until: Ms,
    heard: Ms,
    called: Ms,
    calls: Tokens,
    echo: Ms,
    /// When it must have an echo.
    owed: Option<Ms>,
    sent: Frame,
    sent_at: Ms,
}

impl Host {
    pub fn new(now: Ms, rank: usize, part: &Part, parts: &[Part], lineage: u64) -> Host {
        let caller = Caller {
            listens_until: LONG_AGO,
            heard: LONG_AGO,
            called: LONG_AGO,
            calls: Tokens::for_calls(),
            echo: LONG_AGO,
            owed: None,
            sent: Frame::NONE,
            sent_at: LONG_AGO,
        };
        Host {
            rank,
            schedule: part.schedule,
            started: now,
            lineage,
            table: vec![Frame::NONE; part.children.len()],
            callers: part.children.iter().map(|&child| vec![caller.clone(); parts[child].nodes.len()]).collect(),
            choices: VecDeque::new(),
            unmirrored: BTreeSet::new(),
            unmirrored_since: now,
            mirrored: LONG_AGO,
            heard: LONG_AGO,
            news_told: 0,
            news: Tokens::for_news(),
        }
    }

    /// Gives whether the frame was kept. `fresh` is a number that nothing else has, in case the lineage must change.
    pub fn merge(&mut self, place: usize, frame: Frame, late: Ms, fresh: u64) -> bool {
        let held = &mut self.table[place];
        let is_kept = held.yields_to(&frame, late);
        if is_kept {
            if frame.lineage != held.lineage {
                self.lineage = fresh;
            }
            *held = frame;
        }
        is_kept
    }

    pub fn note_for_twins(&mut self, now: Ms, place: usize) {
        if self.unmirrored.is_empty() {
            self.unmirrored_since = now;
        }
        self.unmirrored.insert(place);
    }

    pub fn hear_from(&mut self, now: Ms, (place, rank): (usize, usize), sent: Ms, is_urgent: bool) {
        let caller = &mut self.callers[place][rank];
        caller.owed =
            Some(caller.owed.unwrap_or(Ms::MAX).min(if is_urgent { now } else { now + self.schedule.linger }));
        if !is_urgent {
            caller.listens_until = now + LEASE;
        }
        (caller.echo, caller.heard, self.heard) = (caller.echo.max(sent), now, now);
    }

    /// Only a host that children send to sends up.
    pub fn is_in_use(&self, now: Ms) -> bool {
        now - self.heard < LEASE / 2
    }

    pub fn remember(&mut self, choice: u64) {
        self.choices.push_back(choice);
        if self.choices.len() > 128 {
            self.choices.pop_front();
        }
    }

    pub fn knows(&self, choice: u64) -> bool {
        self.choices.contains(&choice)
    }

    /// Rule 4. `None` while it has run too briefly to know whether a child that it has not heard is missing.
    pub fn sum(&self, now: Ms, number: u64, gateways: impl Iterator<Item = u32>) -> Option<Frame> {
        let too_old = now - self.schedule.limit;
        let mut sum = Frame { number, author: self.rank, lineage: self.lineage, oldest: now, ..Frame::NONE };
        for (frame, gateways) in self.table.iter().zip(gateways) {
            if frame.number == 0 && self.started >= too_old {
                return None;
            }
            let is_there = frame.oldest >= too_old;
            sum.oldest = sum.oldest.min(if is_there { frame.oldest } else { now });
            sum.missing += if is_there { frame.missing } else { gateways };
            (sum.news, sum.moves) = (sum.news + frame.news, sum.moves + frame.moves);
            sum.throws = [0, 1].map(|switch| sum.throws[switch] + frame.throws[switch]);
        }
        Some(sum)
    }

    /// Rule 6. Gives each message with the place and rank of the node that it is for.
    pub fn answer(
        &mut self,
        now: Ms,
        answer: Frame,
        may_call: bool,
        children: impl Iterator<Item = Schedule>,
    ) -> Vec<(usize, usize, Message)> {
        let is_news = answer.news > std::mem::replace(&mut self.news_told, answer.news) && self.news.spend(now, 1) == 1;
        let mut messages = Vec::new();
        for ((place, callers), child) in self.callers.iter_mut().enumerate().zip(children) {
            let waited = now - self.table[place].oldest;
            for (rank, caller) in callers.iter_mut().enumerate() {
                let is_late = waited > child.renewal + child.trip / 2 && waited <= self.schedule.limit;
                let is_ours = now - caller.heard < LEASE && now - self.heard < self.schedule.linger;
                let is_call = may_call
                    && is_late
                    && is_ours
                    && now - caller.called >= child.trip.min(TICK)
                    && caller.calls.spend(now, 1) == 1;
                if is_call {
                    caller.called = now;
                }
                let (ago, gain) = (now - caller.sent_at, answer.oldest - caller.sent.oldest);
                let age = now - caller.sent.oldest + child.trip;
                let (is_listening, has_asked) =
                    (now < caller.listens_until, now - caller.heard < self.schedule.linger + TICK);
                let has_moved = is_listening && answer.has_moved_from(&caller.sent) && ago >= TICK;
                let is_waiting = caller.owed.is_some() || age >= child.renewal && (is_listening || has_asked);
                let is_fresher = is_waiting && gain >= child.gain(age) && ago >= TICK / 4;
                let is_fuller =
                    has_asked && answer.missing < caller.sent.missing && (answer.missing == 0 || ago >= TICK / 4);
                if is_news
                    || is_call
                    || has_moved
                    || is_fresher
                    || is_fuller
                    || caller.owed.is_some_and(|due| now >= due)
                {
                    messages.push((
                        place,
                        rank,
                        Message::Down { answer, choice: self.table[place].number, echo: caller.echo, is_call },
                    ));
                    (caller.owed, caller.sent, caller.sent_at) = (None, answer, now);
                }
            }
        }
        messages
    }

    /// Rule 5: with each choice, and otherwise in batches.
    pub fn mirror(&mut self, now: Ms, choice: Option<u64>, oldest: Ms) -> Option<Message> {
        let has_gained = oldest - self.mirrored >= 2 * TICK;
        let is_due =
            choice.is_some() || !self.unmirrored.is_empty() && (has_gained || now - self.unmirrored_since >= TICK / 2);
        if is_due {
            self.mirrored = oldest;
        }
        let frames = is_due.then(|| std::mem::take(&mut self.unmirrored))?;
        Some(Message::Mirror { frames: frames.into_iter().map(|place| (place, self.table[place])).collect(), choice })
    }
}

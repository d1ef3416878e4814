//! One host of a part: a table of its children's newest frames, which it answers and mirrors. Nothing sleeps or wakes.

use std::collections::{BTreeSet, VecDeque};

use crate::caller::Caller;
use crate::frame::{Frame, Message};
use crate::schedule::{LEASE, LONG_AGO, Ms, Schedule, TICK, Tokens};
use crate::world::{Part, Rules};

/// More than a part sends up, from all its hosts, in a lease.
const CHOICES_KEPT: usize = 128;

pub struct Host {
    rules: Rules,
    rank: usize,
    schedule: Schedule,
    started: Ms,
    lineage: u64,
    table: Vec<Frame>,
    /// By child, and then by the rank of that child's host.
    pub callers: Vec<Vec<Caller>>,
    /// The frames that it or a twin has sent up lately. It can use an answer only to one of those.
    choices: VecDeque<u64>,
    unmirrored: BTreeSet<usize>,
    mirror_at: Option<Ms>,
    /// The `oldest` of each child's frame when it was last mirrored.
    mirrored: Vec<Ms>,
    /// When a child last sent to it unasked.
    pub heard: Ms,
    news_told: u32,
    news: Tokens,
    /// When it will tell its news again, unless two twins have shown by then that they are telling it too.
    repeat_at: Option<Ms>,
    pub twins_heard: BTreeSet<usize>,
}

impl Host {
    pub fn new(rules: Rules, now: Ms, rank: usize, part: &Part, parts: &[Part], lineage: u64) -> Host {
        let callers =
            |&child: &usize| vec![Caller::new(parts[child].schedule, part.schedule.linger); parts[child].nodes.len()];
        Host {
            rules,
            rank,
            schedule: part.schedule,
            started: now,
            lineage,
            table: vec![Frame::NONE; part.children.len()],
            callers: part.children.iter().map(callers).collect(),
            choices: VecDeque::new(),
            unmirrored: BTreeSet::new(),
            mirror_at: None,
            mirrored: vec![LONG_AGO; part.children.len()],
            heard: LONG_AGO,
            news_told: 0,
            repeat_at: None,
            twins_heard: BTreeSet::new(),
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
        self.mirror_at.get_or_insert(now + TICK / 2);
        self.unmirrored.insert(place);
    }

    /// Only a host that children send to sends up.
    pub fn is_in_use(&self, now: Ms) -> bool {
        now - self.heard < LEASE / 2
    }

    pub fn remember(&mut self, choice: u64) {
        self.choices.push_back(choice);
        if self.choices.len() > CHOICES_KEPT {
            self.choices.pop_front();
        }
    }

    pub fn knows(&self, choice: u64) -> bool {
        self.choices.contains(&choice)
    }

    /// Rule 4. `None` while it has run too briefly to know whether a child that it has not heard is missing.
    pub fn sum(&self, now: Ms, number: u64, gateways: impl Iterator<Item = u32>) -> Option<Frame> {
        let too_old = now - if self.rules.gives_up { self.schedule.limit } else { LEASE };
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
    pub fn answer(&mut self, now: Ms, answer: Frame) -> Vec<(usize, usize, Message)> {
        let is_news = answer.news > std::mem::replace(&mut self.news_told, answer.news) && self.news.spend(now, 1) == 1;
        if is_news {
            (self.repeat_at, self.twins_heard, self.mirror_at) = (Some(now + TICK / 2), BTreeSet::new(), Some(now));
        }
        let is_repeat =
            self.repeat_at.take_if(|due| now >= *due).is_some() && self.twins_heard.len() < 2 && self.rules.repeats;
        let is_news = is_news || is_repeat;
        let mut messages = Vec::new();
        for (place, (callers, held)) in self.callers.iter_mut().zip(&self.table).enumerate() {
            let may_call = self.rules.calls && now - held.oldest <= self.schedule.limit;
            for (rank, caller) in callers.iter_mut().enumerate() {
                messages
                    .extend(caller.offer(now, answer, held, is_news, may_call).map(|message| (place, rank, message)));
            }
        }
        // A child that has its echo will not send that frame to a twin.
        if messages.iter().any(|&(place, ..)| self.unmirrored.contains(&place) && self.is_ahead(place)) {
            self.mirror_at = Some(now);
        }
        messages
    }

    /// Whether its twins could give this child up before its next frame, if they lacked the one that it holds.
    fn is_ahead(&self, place: usize) -> bool {
        self.table[place].oldest - self.mirrored[place] > 2 * TICK
    }

    /// Rule 5.
    pub fn mirror(&mut self, now: Ms, choice: Option<u64>) -> Option<Message> {
        let is_due = self.mirror_at.take_if(|due| now >= *due || choice.is_some()).is_some() || choice.is_some();
        if !is_due || !self.rules.mirrors {
            return None;
        }
        let frames =
            Vec::from_iter(std::mem::take(&mut self.unmirrored).into_iter().map(|place| (place, self.table[place])));
        for &(place, frame) in &frames {
            if self.is_ahead(place) {
                self.note_for_twins(now, place);
            }
            self.mirrored[place] = frame.oldest;
        }
        Some(Message::Mirror { frames, choice })
    }
}

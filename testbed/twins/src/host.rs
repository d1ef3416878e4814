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
    unmirrored_since: Ms,
    /// The `oldest` of each child's frame when it was last mirrored.
    mirrored: Vec<Ms>,
    /// When a child last sent to it unasked.
    pub heard: Ms,
    news_told: u32,
    news: Tokens,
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
            unmirrored_since: now,
            mirrored: vec![LONG_AGO; part.children.len()],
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
    pub fn answer(&mut self, now: Ms, answer: Frame) -> Vec<(usize, usize, Message)> {
        let is_news = answer.news > std::mem::replace(&mut self.news_told, answer.news) && self.news.spend(now, 1) == 1;
        let mut messages = Vec::new();
        for (place, (callers, held)) in self.callers.iter_mut().zip(&self.table).enumerate() {
            let may_call = self.rules.calls && now - held.oldest <= self.schedule.limit;
            for (rank, caller) in callers.iter_mut().enumerate() {
                messages
                    .extend(caller.offer(now, answer, held, is_news, may_call).map(|message| (place, rank, message)));
            }
        }
        // A child that has its echo will not send that frame to a twin.
        let is_ahead = |place: &usize| {
            self.unmirrored.contains(place) && self.table[*place].oldest - self.mirrored[*place] > 2 * TICK
        };
        if messages.iter().any(|(place, ..)| is_ahead(place)) {
            self.unmirrored_since = LONG_AGO;
        }
        messages
    }

    /// Rule 5: with each choice, and otherwise in batches.
    pub fn mirror(&mut self, now: Ms, choice: Option<u64>) -> Option<Message> {
        let is_ripe = !self.unmirrored.is_empty() && now - self.unmirrored_since >= TICK / 2;
        if !self.rules.mirrors || choice.is_none() && !is_ripe {
            return None;
        }
        let frames =
            Vec::from_iter(std::mem::take(&mut self.unmirrored).into_iter().map(|place| (place, self.table[place])));
        for (place, frame) in &frames {
            self.mirrored[*place] = frame.oldest;
        }
        Some(Message::Mirror { frames, choice })
    }
}

//! The rules of one edge, against four stub hosts. Times are asserted through the named constants, since those are tuned.

mod believing;
mod harsh;
mod hedging;
mod model;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, PlanName, Rows};
use smallvec::smallvec;

use super::{Edge, Facing, Post, Speed, Stance};
use crate::link::Sender;
use crate::message::{Channel, Flags, Note};
use crate::timing::{AWAKE, LEASE};
use crate::{Frame, Instant, Stir};

const HOSTS: usize = 4;
const CHANNEL: Channel = Channel { plan: PlanName(1), child: 1 };
const ROUND_TRIP: Duration = ms(40);
const TIMEOUT: Duration = ms(60);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn frame(id: u64, oldest: Instant, news: u32, missing: u32) -> Frame {
    let stirs = smallvec![Stir { news: news as u8, moves: 0 }];
    Frame {
        id,
        oldest,
        younger_ms: Default::default(),
        past: Default::default(),
        missing,
        unread: Default::default(),
        is_half_delivered: false,
        has_a_straggler: false,
        unreached: 0,
        is_frail: false,
        is_recovering: false,
        silence: Default::default(),
        partial: Default::default(),
        ramping: Default::default(),
        premature: Default::default(),
        watched: None,
        restarted: None,
        news,
        route: 0,
        timing_ms: 0,
        stirs,
        answers: smallvec![],
        rows: Rows::default(),
    }
}

/// A note that the edge has posted.
#[derive(Clone, Debug)]
struct Sent {
    at: Instant,
    rank: usize,
    note: Note,
    twice: bool,
    copies: u8,
}

struct Outbox {
    now: Instant,
    is_overloaded: bool,
    is_strained: bool,
    queueing: Duration,
    speeds: [Speed; HOSTS],
    timeout: Duration,
    is_lossy: bool,
    numbered: u64,
    sent: Vec<Sent>,
}

impl Post for Outbox {
    fn now(&self) -> Instant {
        self.now
    }

    fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    fn is_strained(&self) -> bool {
        self.is_strained || self.is_overloaded
    }

    fn queueing(&self) -> Duration {
        self.queueing
    }

    fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }

    fn timeout(&self, _: NodeId) -> Duration {
        self.timeout
    }

    fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    fn speed(&self, host: NodeId) -> Speed {
        self.speeds[host.0 as usize]
    }

    fn measure(&mut self, _: NodeId) {}

    fn post(&mut self, to: NodeId, note: Note, copies: u8) {
        self.sent.push(Sent { at: self.now, rank: to.0 as usize, note, twice: copies > 1, copies });
    }
}

/// A part's edge to its parent. A host's id is its rank.
struct Rig {
    edge: Edge,
    out: Outbox,
    /// Those that reply to each ask while they are wanted, with a frame of this age that lacks this many gateways.
    alive: [bool; HOSTS],
    replies: (Duration, u32),
    /// Those that say in each note that they are stuck.
    stuck: [bool; HOSTS],
    asks: VecDeque<Sent>,
    echoes: [u64; HOSTS],
    /// Our own count of news.
    news: u32,
}

impl Rig {
    /// The edge has just begun, and its hosts are all dead.
    fn new() -> Rig {
        let out = Outbox {
            now: Instant(0),
            is_overloaded: false,
            is_strained: false,
            queueing: Duration::ZERO,
            speeds: [Speed::Unknown; HOSTS],
            timeout: TIMEOUT,
            is_lossy: false,
            numbered: 0,
            sent: Vec::new(),
        };
        let edge = Edge::new(CHANNEL, Facing::Parent, (0..HOSTS as u64).map(NodeId));
        let (alive, replies, stuck, asks, echoes, news) = Default::default();
        Rig { edge, out, alive, replies, stuck, asks, echoes, news }
    }

    /// All is well, and an answer has just come.
    fn settled() -> Rig {
        let mut rig = Rig { alive: [true; HOSTS], ..Rig::new() };
        rig.offer();
        rig.run(LEASE * 4);
        rig.run_until(LEASE, |rig| rig.out.now - rig.edge.believed().unwrap().frame.oldest < ms(1));
        rig
    }

    fn offer(&mut self) {
        let id = self.out.next_number();
        self.edge.offer(self.out.now, Arc::new(frame(id, self.out.now, self.news, 0)));
        self.turn();
    }

    fn offer_news(&mut self) -> Vec<Sent> {
        let before = self.out.sent.len();
        self.news += 1;
        self.offer();
        self.out.sent[before..].to_vec()
    }

    /// A note from a host. Its frame is given by its age, news and missing gateways.
    fn note(&mut self, rank: usize, content: Option<(Duration, u32, u32)>) -> Note {
        let number = self.out.next_number();
        let flags = if self.stuck[rank] { Flags::STUCK } else { Flags::empty() };
        let frame = content.map(|(age, news, missing)| {
            (age.as_millis() as u16, Arc::new(frame(number, Instant::LONG_AGO, news, missing)))
        });
        Note { channel: CHANNEL, flags, number, echo: self.echoes[rank], frame, bands: None, awaits_ms: None }
    }

    fn deliver(&mut self, rank: usize, boot: u64, note: Note) -> bool {
        let sender = Sender { id: NodeId(rank as u64), is_gateway: false, boot, sent: self.out.now };
        let is_heard = self.edge.hear(sender, note, &mut self.out);
        self.turn();
        is_heard
    }

    /// Gives the rank of the host that is then believed.
    fn say(&mut self, rank: usize, content: Option<(Duration, u32, u32)>) -> usize {
        let note = self.note(rank, content);
        self.deliver(rank, 1, note);
        self.believed()
    }

    fn is_awake(&self, rank: usize) -> bool {
        let mut lately = self.out.sent.iter().rev().take_while(|sent| self.out.now - sent.at < AWAKE);
        self.alive[rank] && lately.any(|sent| sent.rank == rank && sent.note.flags.contains(Flags::WANT))
    }

    fn believed(&self) -> usize {
        self.edge.believed().unwrap().rank
    }

    fn turn(&mut self) {
        let before = self.out.sent.len();
        self.edge.review(&mut self.out);
        self.edge.send(Stance { wants: true, is_stuck: false }, &mut self.out);
        self.asks.extend(self.out.sent[before..].iter().filter(|sent| sent.note.flags.contains(Flags::ASK)).cloned());
    }

    /// Gives all that the edge sends meanwhile. It is woken only when it has asked to be.
    fn run(&mut self, time: Duration) -> Vec<Sent> {
        let before = self.out.sent.len();
        for _ in 0..time.as_millis() {
            let due = self.edge.next_timer(self.out.now);
            self.out.now = self.out.now + ms(1);
            while self.asks.front().is_some_and(|ask| ask.at + ROUND_TRIP <= self.out.now) {
                if let Some(Sent { rank, note, .. }) = self.asks.pop_front().filter(|ask| self.is_awake(ask.rank)) {
                    self.echoes[rank] = note.number;
                    self.say(rank, Some((self.replies.0, 0, self.replies.1)));
                }
            }
            if due <= self.out.now {
                self.turn();
            }
        }
        self.out.sent[before..].to_vec()
    }

    #[track_caller]
    fn run_until(&mut self, limit: Duration, holds: impl Fn(&Rig) -> bool) {
        let end = self.out.now + limit;
        while !holds(self) {
            assert!(self.out.now < end, "not within {limit:?}");
            self.run(ms(1));
        }
    }
}

/// The ranks that any of these notes would wake.
fn wanted(sent: &[Sent]) -> Vec<usize> {
    (0..HOSTS).filter(|&rank| sent.iter().any(|it| it.rank == rank && it.note.flags.contains(Flags::WANT))).collect()
}

fn packets(sent: &[Sent]) -> u32 {
    sent.iter().map(|sent| 1 + u32::from(sent.twice)).sum()
}

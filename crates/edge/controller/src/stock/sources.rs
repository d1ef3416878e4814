//! Whom a controller asks whether there are newer slices, and when.

use std::time::Duration;

use poletop_plan::{ControllerId, Slice};

use crate::Instant;
use crate::outside::Outside;
use crate::timing::{CATCH_UP, TICK, TICKS_PER_POLL};

/// With its usual sources silent this long, a controller asks the keepers too. If all did so at every start, a
/// thousand handshakes would land on five boards.
const FORSAKEN: Duration = Duration::from_secs(4);

/// A depot that is well may still be cut off from the keepers, so now and then the others are asked too.
const TURNS_PER_DETOUR: usize = 5;

pub struct Sources {
    usual: Vec<ControllerId>,
    /// Those of the usual sources that are this area's depots.
    depots: Vec<ControllerId>,
    keepers: Vec<ControllerId>,
    has_own_slice: bool,
    turn: usize,
    polled: Instant,
    started: Instant,
    replied: Instant,
    /// A source has had nothing newer, or has sent what it had.
    caught_up: bool,
}

pub enum Poll {
    None,
    /// Nothing suggests that there is a newer slice.
    Routine(ControllerId),
    Earnest([Option<ControllerId>; 2]),
}

impl Sources {
    /// `first_turn` spreads the controllers over their sources.
    pub fn new(now: Instant, usual: Vec<ControllerId>, keepers: Vec<ControllerId>, first_turn: usize) -> Sources {
        Sources {
            usual: if usual.is_empty() { keepers.clone() } else { usual },
            depots: Vec::new(),
            keepers,
            has_own_slice: false,
            turn: first_turn,
            polled: now - TICK,
            started: now,
            replied: now,
            caught_up: false,
        }
    }

    pub fn follow(&mut self, own: &Slice, me: ControllerId) {
        let others = |peers: &[ControllerId]| peers.iter().copied().filter(|&peer| peer != me).collect::<Vec<_>>();
        let depots = &own.label.depots;
        self.has_own_slice = true;
        self.keepers = others(&own.keepers);
        self.depots = if depots.contains(&me) { Vec::new() } else { depots.clone() };
        self.usual = if self.depots.is_empty() { &self.keepers } else { &self.depots }.clone();
        // Between those, the other hosts: they may have had a slice from a source that is gone.
        for (turn, host) in others(&own.label.hosts).into_iter().enumerate() {
            self.usual.insert((turn * 3 + 1).min(self.usual.len()), host);
        }
    }

    /// An empty disk does not say who the standbys are, but their heartbeats do.
    pub fn hear_of_host(&mut self, host: ControllerId) {
        if !self.has_own_slice && !self.usual.contains(&host) && self.usual.len() < 16 {
            self.usual.push(host);
        }
    }

    pub fn includes(&self, peer: ControllerId) -> bool {
        self.usual.contains(&peer) || self.keepers.contains(&peer)
    }

    /// Of a peer with which a session has just begun. It may have begun with a poll, which then went nowhere.
    pub fn is_worth_asking_at_once(&self, peer: ControllerId) -> bool {
        self.usual.contains(&peer) || !self.caught_up && self.includes(peer)
    }

    pub fn hear_reply(&mut self, now: Instant, has_caught_up: bool) {
        self.replied = now;
        self.caught_up |= has_caught_up;
    }

    /// A controller cannot tell that its disk is old, so it asks before it acts. If nobody answers it goes ahead, and
    /// the revisions in force at its devices keep it from doing harm.
    pub fn has_caught_up(&self, out: &mut Outside) -> bool {
        self.caught_up || out.due(self.started + CATCH_UP)
    }

    /// One depot is as good as another, so a pole asks the one that its frames go to, as long as that one answers them.
    fn cheaper_than(&self, source: ControllerId, out: &Outside) -> ControllerId {
        let is_handy = |&depot: &ControllerId| {
            out.peers.has_packet_for(depot) && out.peers.heard(depot).is_some_and(|at| out.now - at < TICK * 2)
        };
        let handy = self.depots.iter().copied().find(is_handy);
        handy.filter(|_| self.depots.contains(&source) && !self.turn.is_multiple_of(TURNS_PER_DETOUR)).unwrap_or(source)
    }

    pub fn due(&mut self, out: &mut Outside) -> Poll {
        let Some(tick) = out.tick else { return Poll::None };
        let is_eager = std::mem::take(&mut out.behind) || !self.caught_up || !self.has_own_slice;
        if !(tick % TICKS_PER_POLL == 0 || is_eager && out.now - self.polled > TICK * 3 / 2) {
            return Poll::None;
        }
        (self.polled, self.turn) = (out.now, self.turn.wrapping_add(1));
        // A routine poll draws no reply, so any packet will do as a sign of life.
        let heard = self.usual.iter().filter_map(|&source| out.peers.heard(source)).fold(self.replied, Instant::max);
        let is_forsaken = out.now - heard > FORSAKEN;
        let next_of = |peers: &[ControllerId]| peers.get(self.turn % peers.len().max(1)).copied();
        match next_of(&self.usual) {
            Some(source) if !is_eager && !is_forsaken => Poll::Routine(self.cheaper_than(source, out)),
            source => Poll::Earnest([source, next_of(&self.keepers).filter(|_| is_forsaken)]),
        }
    }
}

//! Whom a controller asks whether there are newer slices, and when.

use std::time::Duration;

use poletop_plan::{NodeId, Slice};
use poletop_protocol::Message;

use super::copies::Keepers;
use crate::Instant;
use crate::outside::Outside;

/// How often a controller polls when nothing suggests that there is a newer slice, in rounds of chores.
const ROUNDS_PER_POLL: u64 = 4;
/// How often it polls when something does.
const EAGER_GAP: Duration = Duration::from_millis(300);

/// With its usual sources silent this long, a controller asks the keepers too. If all did so at every start, a
/// thousand handshakes would land on five boards.
const FORSAKEN: Duration = Duration::from_secs(4);
/// The other hosts of its site keep a pole company, but only depots bring it news. One is pinged when all have been
/// silent this long...
const QUIET_DEPOTS: Duration = Duration::from_secs(3);
/// ...and the keepers are asked instead once two such pings have gone unanswered.
const LOST_DEPOTS: Duration = Duration::from_secs(7);
/// A controller that knows of a newer slice cannot wait so long. It asks the keepers once its depots have ignored this many polls.
const MOST_IGNORED: u32 = 2;

pub struct Sources {
    usual: Vec<NodeId>,
    /// Those of `usual` that bring news, unless the keepers do.
    depots: Vec<NodeId>,
    started: Instant,
    keepers: Vec<NodeId>,
    /// With this controller, if it is one.
    all_keepers: Vec<NodeId>,
    has_own_slice: bool,
    turn: usize,
    polled: Instant,
    replied: Instant,
    /// How many polls for such a slice it has made since a depot was last heard.
    ignored: u32,
    /// A source has had nothing newer, or has sent what it had.
    caught_up: bool,
}

pub enum Poll {
    None,
    /// Nothing suggests that there is a newer slice.
    Routine(NodeId),
    Earnest([Option<NodeId>; 2]),
}

impl Sources {
    /// `first_turn` spreads the controllers over their sources.
    pub fn new(now: Instant, usual: Vec<NodeId>, keepers: Vec<NodeId>, first_turn: usize) -> Sources {
        Sources {
            depots: usual.clone(),
            usual: if usual.is_empty() { keepers.clone() } else { usual },
            started: now,
            all_keepers: keepers.clone(),
            keepers,
            has_own_slice: false,
            turn: first_turn,
            polled: Instant::LONG_AGO,
            replied: now,
            ignored: 0,
            caught_up: false,
        }
    }

    pub fn follow(&mut self, own: &Slice, me: NodeId) {
        let others = |peers: &[NodeId]| peers.iter().copied().filter(|&peer| peer != me).collect::<Vec<_>>();
        let depots = &own.label.depots;
        self.has_own_slice = true;
        (self.keepers, self.all_keepers) = (others(&own.keepers), own.keepers.clone());
        self.depots = if depots.contains(&me) { Vec::new() } else { depots.clone() };
        self.usual = if self.depots.is_empty() { &self.keepers } else { &self.depots }.clone();
        // Between those, the other hosts: they may have had a slice from a source that is gone.
        for (turn, host) in others(&own.label.hosts).into_iter().enumerate() {
            self.usual.insert((turn * 3 + 1).min(self.usual.len()), host);
        }
    }

    /// Whether it has no depot above it: it is one, or its area has none.
    pub fn is_depot(&self) -> bool {
        self.depots.is_empty()
    }

    /// Those on other boards.
    pub fn keepers(&self) -> &[NodeId] {
        &self.keepers
    }

    pub fn all_keepers(&self) -> Keepers<'_> {
        Keepers(&self.all_keepers)
    }

    /// Its configuration says so, or it has published slices, whatever its own says.
    pub fn note_keeper_here(&mut self, me: NodeId) {
        if !self.all_keepers.contains(&me) {
            self.all_keepers.push(me);
        }
    }

    /// Its depots, or the keepers if it has none.
    pub fn upstream(&self) -> &[NodeId] {
        if self.depots.is_empty() { &self.keepers } else { &self.depots }
    }

    pub fn includes(&self, peer: NodeId) -> bool {
        self.usual.contains(&peer) || self.keepers.contains(&peer)
    }

    /// Of a peer with which a session has just begun. It may have begun with a poll, which then went nowhere.
    pub fn is_worth_asking_at_once(&self, peer: NodeId) -> bool {
        self.usual.contains(&peer) || !self.caught_up && self.includes(peer)
    }

    pub fn hear_reply(&mut self, now: Instant, has_caught_up: bool) {
        self.replied = now;
        self.caught_up |= has_caught_up;
    }

    pub fn due(&mut self, out: &mut Outside) -> Poll {
        let is_eager = out.behind || !self.caught_up || !self.has_own_slice;
        let is_routine = out.round.is_some_and(|round| round % ROUNDS_PER_POLL == 0);
        if !(is_routine || is_eager && out.now - self.polled > EAGER_GAP) {
            return Poll::None;
        }
        let (is_behind, since_last_poll) = (std::mem::take(&mut out.behind), out.now - self.polled);
        (self.polled, self.turn) = (out.now, self.turn.wrapping_add(1));
        // A routine poll draws no reply, so any packet will do as a sign of life.
        let silence = |peers: &[NodeId], since| {
            out.now - peers.iter().filter_map(|&it| out.links.heard(it)).fold(since, Instant::max)
        };
        let of_depots = if self.depots.is_empty() { Duration::ZERO } else { silence(&self.depots, self.started) };
        self.ignored = if of_depots > since_last_poll { self.ignored + u32::from(is_behind) } else { 0 };
        let has_lost_its_depots = of_depots > LOST_DEPOTS || self.ignored > MOST_IGNORED;
        let is_forsaken = silence(&self.usual, self.replied) > FORSAKEN || has_lost_its_depots;
        let next_of = |peers: &[NodeId]| peers.get(self.turn % peers.len().max(1)).copied();
        if let Some(depot) = next_of(&self.depots).filter(|_| is_routine && of_depots > QUIET_DEPOTS) {
            out.links.send(depot, Message::Ping);
        }
        match next_of(&self.usual) {
            Some(source) if !is_eager && !is_forsaken => Poll::Routine(source),
            source => Poll::Earnest([source, next_of(&self.keepers).filter(|_| is_forsaken)]),
        }
    }
}

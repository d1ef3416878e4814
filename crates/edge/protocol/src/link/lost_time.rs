//! Time that our own clock has lost, going by all the peers together.
//!
//! One peer's clock shows too little of it if that has stood still too, and was not heard in between. But one peer may be a
//! thief, who could make everything look old. So it takes two.

use std::time::Duration;

use poletop_plan::NodeId;

use super::{Connection, Links};
use crate::Instant;
use crate::timing::{PATIENCE, TICK};

const MOST_LEAPERS: usize = 8;

/// A controller's new start, which knows nothing of our clock and so can contradict nothing.
pub struct Restart {
    pub peer: NodeId,
    /// When its last start was heard, and when this one was met.
    pub last_heard: Instant,
    pub met: Instant,
    /// How much longer it has been running than our clock leaves room for.
    pub unseen: Duration,
    /// How far its clock is ahead of its last start's. That means nothing if its board has restarted too.
    pub gain: Duration,
}

impl Links {
    /// What our clock has lost, by those of these peers that were `last_heard` after some time and have just been met in a new start.
    /// Clocks that have begun afresh do not agree on a gain.
    pub fn lost_across_restarts(&self, is_trusted: impl Fn(NodeId) -> bool, last_heard: Instant) -> Duration {
        let is_recent = |it: &&Restart| it.last_heard > last_heard && self.now - it.met < PATIENCE;
        let all = || self.restarts.iter().filter(is_recent).filter(|it| is_trusted(it.peer));
        let is_agreed = |one: &Restart| all().any(|it| it.peer != one.peer && it.gain.abs_diff(one.gain) < PATIENCE);
        all().map(|it| if is_agreed(it) { it.gain.max(it.unseen) } else { it.unseen }).max().unwrap_or_default()
    }

    /// From now on, frames may be as old as this.
    pub fn date_frames_for(&mut self, lease: Duration) {
        self.lease = self.lease.max(lease);
    }

    /// The age to give a peer for something from `then`. `None` if our clock may have lost time that nobody can show.
    pub(super) fn age_at(&self, peer: NodeId, then: Instant) -> Option<Duration> {
        let (Connection { clock, is_gateway, .. }, now) = (self.connection(peer)?, self.now);
        clock.age(then, now).or_else(|| {
            // A younger frame would soon replace it, if it were not for a long lease.
            let met = Some(clock.known_from()).filter(|_| (PATIENCE..self.lease).contains(&(now - then)))?;
            let others = self.peers.values().filter_map(|peer| peer.connection.as_deref());
            // Controllers may all be paused together, so on the last hop only a clock in the field counts.
            let others = others.filter(|it| it.is_gateway || !is_gateway);
            let witnesses = others.filter(|it| it.dated >= met && !it.clock.is_ours(now));
            let before = witnesses.filter_map(|it| it.clock.rise_since(then, now)).take(2).max()?;
            Some(now - then + before + clock.rise_seen_since(met, now))
        })
    }

    /// Whether it has lately leapt ahead. A small leap counts only if it came with a date in our future, since links often become a little quicker.
    fn has_leapt(&self, peer: NodeId) -> bool {
        let was_wrong = self.connection(peer).is_some_and(|it| self.now - it.clock.was_wrong < self.lease);
        was_wrong || self.rise_of(peer, self.now - self.lease) >= TICK + (self.lease - PATIENCE) / 256
    }

    /// This peer has just been heard.
    pub(super) fn note_leap(&mut self, peer: NodeId) {
        if self.has_leapt(peer) && !self.leapers.contains(&peer) {
            self.leapers = self.leapers.iter().copied().filter(|&it| self.has_leapt(it)).collect();
            if self.leapers.len() < MOST_LEAPERS {
                self.leapers.push(peer);
            }
        } else if !self.has_leapt(peer) {
            self.leapers.retain(|it| *it != peer);
        }
    }

    /// A peer whose datagrams are held up meanwhile does not show the loss, and goes on dating them too late.
    /// This is called only after a contradiction, since links that have merely become quicker make peers leap too.
    pub(super) fn allow_for_loss(&mut self) {
        let now = self.now;
        if self.lost_since(now - PATIENCE).is_zero() {
            return;
        }
        // A peer knows of no time from before its handshake.
        let clocks = self.peers.values().filter_map(|peer| Some(&peer.connection.as_ref()?.clock));
        let starts = clocks.map(|clock| (clock.known_from() - clock.round_trip()).max(now - PATIENCE));
        let losses = Vec::from_iter(starts.map(|then| (self.lost_since(then), then)));
        let connections = self.peers.values_mut().filter_map(|peer| peer.connection.as_mut());
        for (connection, (lost, then)) in connections.zip(losses) {
            connection.clock.allow_for_loss(lost, then, now);
        }
    }

    /// The most that two peers have each gained on our clock.
    pub(super) fn lost_since(&self, then: Instant) -> Duration {
        let rises = self.leapers.iter().map(|&peer| self.rise_of(peer, then));
        rises.fold([Duration::ZERO; 2], |[most, next], rise| [most.max(rise), next.max(most.min(rise))])[1]
    }

    /// How far this peer's clock has been seen to gain on ours.
    pub fn rise_of(&self, peer: NodeId, since: Instant) -> Duration {
        self.connection(peer).map(|connection| connection.clock.rise_seen_since(since, self.now)).unwrap_or_default()
    }
}

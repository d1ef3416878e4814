//! Which host a child counts on, and which others get its frames.

use poletop_plan::NodeId;

use super::{Called, Child, Ranks, Role, Sent, Unechoed};
use crate::Instant;
use crate::edge::{Heard, Kind, Peers, Post, Queue, RepairTokens, Schedule, Unproved};
use crate::timing::{LATE, PATIENCE, TICK};

impl Child {
    /// If the hosts have changed, it asks them all. It keeps the answer of a host that stays.
    pub fn set_hosts(&mut self, hosts: Vec<NodeId>) {
        if hosts != self.hosts {
            let keep = |heard: Heard| Some(Heard { rank: hosts.iter().position(|&id| id == heard.host)?, ..heard });
            (self.answer, self.unproved) = (self.answer.take().and_then(keep), Unproved::NONE);
            (self.called, self.repairs) = (vec![Called::NEVER; hosts.len()], RepairTokens::FULL);
            (self.hosts, self.chosen, self.callers) = (hosts, 0, Ranks::new());
            self.copies.clear();
            self.ask_all();
        }
    }

    /// Drops the answer of a revoked host.
    pub fn forget(&mut self, revoked: NodeId) {
        self.answer.take_if(|answer| answer.host == revoked);
        (self.unproved, self.in_order) = (Unproved::NONE, None);
        self.handle_connected(revoked);
    }

    /// A session with this node has just begun, so it has nothing that it was sent. Says whether that matters.
    pub fn handle_connected(&mut self, peer: NodeId) -> bool {
        let is_chosen = self.host() == Some(peer);
        if is_chosen {
            self.ask_all();
        }
        // Any call to a gateway that has just started was lost, and it may be about to be done without.
        let has_no_frame = self.role == Role::Gateway && self.offered.is_none() && !self.is_retiring;
        self.callers.extend(self.rank_of(peer).filter(|rank| has_no_frame && !self.callers.contains(rank)));
        is_chosen
    }

    /// Its next note is urgent, and goes to every host.
    pub fn ask_all(&mut self) {
        (self.answered, self.tried) = (Instant::NEVER, Instant::LONG_AGO);
        self.unechoed = self.sent.as_ref().map(|_| Unechoed { since: self.sent_at(), next_try: Instant::LONG_AGO });
    }

    /// It turns to a better host that echoes in time. Once its own has failed to, it turns to the first that echoes at all.
    pub(super) fn hear_echo(&mut self, rank: usize, echo: u8, schedule: &Schedule, post: &impl Post) {
        let (now, later_notes) = (post.now(), usize::from(self.number.wrapping_sub(echo)));
        let Some(&Sent { at: sent, .. }) = self.notes.get(later_notes) else { return };
        let is_first = self.unechoed.take_if(|unechoed| sent >= unechoed.since).is_some();
        if is_first && later_notes > 0 {
            let since = self.notes[later_notes - 1].at;
            self.unechoed = Some(Unechoed { since, next_try: since + schedule.patience });
        }
        let has_failed = self.notes.iter().any(|note| note.at > self.echoed && note.echo_due <= now);
        let [hop, chosen_hop] = [rank, self.chosen].map(|rank| post.hop(self.hosts[rank]));
        let is_better = if hop.abs_diff(chosen_hop) > TICK { hop < chosen_hop } else { rank < self.chosen };
        // In a queue every echo is late, and which comes first is chance.
        let is_no_later =
            rank < self.chosen && now - sent <= self.chosen_after + TICK && self.chosen_after > schedule.patience;
        if rank == self.chosen {
            self.echoed = self.echoed.max(sent);
        } else if is_first && has_failed || is_better && now <= sent + schedule.patience || is_no_later {
            self.chosen_after = now - sent;
            // A better one may yet echo too.
            self.choose(rank, now + schedule.trip / 2);
        }
    }

    /// Its times follow the round trip to its host, so one that is very slow would keep it from turning to any other. It takes
    /// the best of these that is much quicker, and waits for no echo.
    pub(super) fn leave_a_slow_host(&mut self, mut ranks: impl Iterator<Item = usize>, post: &impl Post) {
        let Some(slow) = self.host().map(|host| post.hop(host)).filter(|&hop| hop > LATE) else { return };
        if let Some(rank) = ranks.find(|&rank| post.hop(self.hosts[rank]) + LATE < slow) {
            self.choose(rank, post.now());
        }
    }

    /// The new host is to be told by then. It may not have been sent the last notes, so it owes no echo.
    pub(super) fn choose(&mut self, rank: usize, told_by: Instant) {
        (self.chosen, self.echoed, self.told_by) = (rank, self.sent_at(), told_by);
    }

    /// When its host must be sent a note, to learn of new bands or that it is chosen.
    pub(super) fn owed(&self) -> Instant {
        let has_changed = self.notes.front().is_some_and(|last| last.chosen != self.chosen);
        if has_changed { self.owed.min(self.told_by) } else { self.owed }
    }

    /// The host that it counts on.
    pub fn host(&self) -> Option<NodeId> {
        self.hosts.get(self.chosen).copied()
    }

    /// Since when no host has echoed it.
    pub fn unechoed_since(&self) -> Option<Instant> {
        self.unechoed.map(|unechoed| unechoed.since)
    }

    /// A host that has no room is as silent as a dead one. So every other try goes to each host in turn.
    pub(super) fn hosts_while_resting(&mut self, now: Instant) -> Ranks {
        let tries_another = now - self.heard > PATIENCE && self.number % 2 == 1;
        self.turn = self.turn.wrapping_add(tries_another.into());
        Ranks::from_iter([if tries_another { self.turn % self.hosts.len() } else { self.chosen }])
    }

    /// Pays for those that are not free. A link that is filling grows longer, and so has room for fewer copies.
    pub(super) fn choose_hosts(&mut self, kind: Kind, schedule: &Schedule, post: &impl Post) -> Ranks {
        let now = post.now();
        // The lag is in both of those times, and is no reason for a copy.
        let (all, second_try) = (self.hosts.len(), now + schedule.patience + schedule.retry() - schedule.lag * 2);
        let last = self.sent.as_ref().filter(|_| self.role == Role::Gateway);
        let has_no_second_try = last.is_some_and(|last| second_try > last.oldest + schedule.deadline);
        let reach = match kind {
            Kind::News => all,
            _ => schedule.reach().max(1 + usize::from(has_no_second_try)).min(all),
        };
        let window = schedule.window();
        // Each host that a part sends to will answer it, along the same link.
        let is_short_of_room = self.role == Role::Aggregator && (post.is_narrow() || schedule.queue != Queue::None);
        let room = match kind {
            Kind::Plain | Kind::Urgent if schedule.is_full() || is_short_of_room => 0,
            Kind::Plain => window,
            _ => 2 * window,
        };
        let room = room.saturating_sub(self.flying.len()).max(1);
        let mut ranks = Ranks::from_iter((self.chosen..self.chosen + reach.min(room)).map(|rank| rank % all));
        ranks.retain(|rank| kind != Kind::Plain || post.hop(self.hosts[*rank]) <= schedule.hop + TICK);
        let others = Ranks::from_iter((0..all).filter(|rank| kind == Kind::Urgent && !ranks.contains(rank)));
        // In a long queue every host is late, so an overloaded child tries another only if it hears none.
        let is_swamped = schedule.is_overloaded() && post.was_swamped(Peers::Hosts);
        let fewest = if is_swamped && now - self.heard < PATIENCE { 1 } else { 2 };
        for _ in 0..others.len() {
            if ranks.len() < room.max(fewest) && self.repairs.take(now) {
                ranks.push(others[self.turn % others.len()]);
                self.turn = self.turn.wrapping_add(1);
            }
        }
        ranks
    }
}

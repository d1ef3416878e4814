//! Keeps open the sessions that a failover would need, and ends those that have fallen silent.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::NodeId;

use super::Links;
use crate::Message;

/// A session that a failover would need is pinged when it has been idle this long, since clocks drift apart.
const KEEP_WARM: Duration = Duration::from_secs(60);
/// How often such a peer is called while there is no session.
const REWARM: Duration = Duration::from_secs(5);
/// Any other session ends when it has been silent this long.
pub(super) const FORGET: Duration = Duration::from_secs(180);

impl Links {
    /// Keeps sessions with these nodes open, and only these, so that a failover waits for no handshake.
    pub fn keep_warm(&mut self, warm: &BTreeSet<NodeId>) {
        self.peers.iter_mut().for_each(|(id, peer)| peer.is_warm = warm.contains(id));
    }

    /// Keeps warm sessions warm, ends silent ones, and counts what has been lost. Call it every second or so.
    pub fn upkeep(&mut self) {
        let now = self.now;
        self.admission.upkeep(now);
        self.unproven.retain(|call| now - call.session.opened < REWARM);
        let connections = self.peers.values_mut().filter_map(|peer| peer.connection.as_mut());
        connections.flat_map(|it| &mut it.sessions).for_each(|session| self.loss.note(session.tally()));
        let (mut to_ping, mut to_end) = (Vec::new(), Vec::new());
        for (&id, peer) in &self.peers {
            let silence = peer.connection.as_ref().map(|connection| now - connection.heard);
            to_ping.extend((peer.is_warm && silence.is_none_or(|it| it >= KEEP_WARM)).then_some(id));
            to_end.extend(silence.filter(|&silence| silence >= FORGET).map(|_| id));
        }
        to_end.into_iter().for_each(|id| self.hang_up(id));
        to_ping.into_iter().for_each(|id| self.ping_now_and_then(id));
        self.chase_keepalives();
        self.replace_sessions_of_our_old_key();
        self.peers.retain(|_, peer| peer.has_address || peer.connection.is_some() || peer.ration.has_edges());
    }

    /// Pings or calls a peer, unless that has been done lately.
    pub(super) fn ping_now_and_then(&mut self, id: NodeId) {
        let now = self.now;
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.tended.is_none_or(|at| now - at >= REWARM)) {
            peer.tended = Some(now);
            self.send(id, Message::Ping);
        }
    }
}

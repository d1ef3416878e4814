//! Keeps a gateway within reach of its controllers while it has nothing to say.
//!
//! A NAT lets a controller in only for a while after the gateway last sent to it. So the gateway sends a keepalive, which says
//! when the next will come. A controller that misses one asks for it, before the NAT forgets. An outage outlasts that. So a gateway that has
//! heard no host for most of a period asks for a reply, and if none comes it tries all its hosts until one is heard.
//!
//! What the gateway knows of a controller's clock fades by a thousandth of the time since it last heard it, and its frames then look
//! that much older. So a controller that has long been unheard is pinged too.

use std::net::SocketAddr;
use std::time::Duration;

use poletop_plan::NodeId;
use serde::{Deserialize, Serialize};

use super::header::{Index, RESET};
use super::{Datagram, Links, Peer, Route};
use crate::timing::{PATIENCE, RETRY};
use crate::{Instant, Message};

/// The period for a NAT that forgets in 30 s, which is the least that is common.
pub const KEEPALIVE: Duration = Duration::from_secs(26);
/// A ping is never due later than this. With a [`KEEPALIVE`] to wait for, a clock's fading still does not look like a leap, and a lost
/// ping can be made good before the session is forgotten.
pub const LONGEST_UNHEARD: Duration = Duration::from_secs(120);
/// A keepalive that is overdue is asked for at these gaps, so many times.
const CHASE: Duration = Duration::from_millis(900);
const CHASES: u32 = 3;

/// How a gateway keeps in touch with one controller.
#[derive(Clone, Copy, Debug)]
pub struct InTouch {
    /// The longest that the gateway stays silent. It is zero if the controller need not be able to speak first.
    pub keepalive: Duration,
    /// The controller is pinged once it has been unheard for this long.
    pub unheard: Duration,
    /// See [`Links::is_out_of_touch`].
    pub is_in_doubt: bool,
}

impl InTouch {
    /// After this long unheard, a controller has been pinged in vain.
    pub fn longest_silence(self) -> Duration {
        self.unheard + KEEPALIVE + CHASE * 2
    }

    /// It goes with any message whose arrival is certain, too, so that even the first keepalive is missed.
    pub fn message(self) -> Message {
        Message::Keepalive(self.keepalive.as_secs().try_into().unwrap_or(u8::MAX))
    }
}

/// What a later start of a controller needs, to tell a gateway that their session has ended. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doorbell {
    pub gateway: NodeId,
    origin: SocketAddr,
    index: Index,
}

impl Links {
    /// There are none under the usual lease, since a gateway then speaks within a second anyway.
    pub fn doorbells(&self) -> impl Iterator<Item = Doorbell> {
        self.peers.iter().take_while(|_| self.lease > PATIENCE).filter_map(|(&gateway, peer)| {
            let connection = peer.connection.as_ref().filter(|it| it.is_gateway)?;
            Some(Doorbell { gateway, origin: connection.origin, index: connection.sessions[0].ours })
        })
    }

    /// The gateway calls, if it still has that session.
    pub fn ring(&mut self, Doorbell { origin, index, .. }: Doorbell) {
        self.datagrams.push_back(Datagram { to: Route::Origin(origin), bytes: [&[RESET][..], &index].concat() });
    }

    /// When it last showed that it no longer has our session: it has restarted, or has taken another start of ours.
    pub fn refused(&self, peer: NodeId) -> Option<Instant> {
        self.peers.get(&peer)?.reset
    }

    /// Sends a keepalive or a ping if one is due, and says when to call again. With no session it does nothing.
    pub fn keep_in_touch(&mut self, peer: NodeId, terms: InTouch) -> Instant {
        // Gateways that started together must not go on sending together.
        let early = |period: Duration| period - period / 16 * (self.boot % 1_024) as u32 / 1_024;
        let (keepalive, unheard, now) = (early(terms.keepalive), early(terms.unheard), self.now);
        let Some(connection) = self.connection(peer) else { return Instant::NEVER };
        let (heard, sent) = (connection.heard, if connection.outbox.is_empty() { connection.sent } else { now });
        let due = |sent: Instant| {
            let ping = (heard.min(sent) + unheard).max(sent + KEEPALIVE);
            if keepalive.is_zero() { ping } else { ping.min(sent + keepalive) }
        };
        if now < due(sent) {
            return due(sent);
        }
        self.send(peer, terms.message());
        let asks = !keepalive.is_zero() && terms.is_in_doubt && self.lease > PATIENCE && self.unanswered.is_none();
        if asks {
            self.unanswered = Some((now, now));
        }
        if asks || now - heard.min(sent) >= unheard {
            self.send(peer, Message::Ping);
        }
        due(now)
    }

    /// Whether none of these hosts has been both sent to and heard for most of a `keepalive`. If one has, its NAT is still open, and
    /// its own next keepalive will ask for the reply.
    pub fn is_out_of_touch(&self, hosts: &[NodeId], keepalive: Duration) -> bool {
        let mut connections = hosts.iter().filter_map(|&host| self.connection(host));
        connections.all(|it| self.now - it.heard.min(it.sent) >= keepalive * 3 / 4)
    }

    /// Tries each of these hosts again if a keepalive has gone unanswered, and says when to call again.
    pub fn insist(&mut self, hosts: &[NodeId], terms: InTouch) -> Instant {
        let Some((first, last)) = self.unanswered else { return Instant::NEVER };
        if hosts.is_empty() || hosts.iter().any(|&host| self.heard(host) > Some(first)) {
            self.unanswered = None;
            return Instant::NEVER;
        }
        let gap = hosts.iter().map(|&host| self.round_trip(host) * 2).min().unwrap_or_default().max(RETRY);
        if self.now < last + gap {
            return last + gap;
        }
        self.unanswered = Some((first, self.now));
        for &host in hosts {
            self.send(host, terms.message());
            self.send(host, Message::Ping);
        }
        self.now + gap
    }

    /// Asks for each keepalive that is overdue.
    pub(super) fn chase_keepalives(&mut self) {
        let now = self.now;
        let is_overdue = |peer: &Peer| {
            let promised = peer.connection.as_ref().filter(|it| !it.keepalive.is_zero());
            promised.is_some_and(|it| (CHASE..CHASE * (CHASES + 1)).contains(&(now - (it.heard + it.keepalive))))
                && peer.tended.is_none_or(|at| now - at >= CHASE)
        };
        for id in Vec::from_iter(self.peers.iter().filter(|(_, peer)| is_overdue(peer)).map(|(&id, _)| id)) {
            self.peer(id).tended = Some(now);
            self.send(id, Message::Wanted(vec![self.me]));
        }
    }
}

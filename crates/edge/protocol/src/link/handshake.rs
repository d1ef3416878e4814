//! How sessions begin: a `HELLO`, a `WELCOME`, and the caller's first data, which proves that it is no replay.

use std::net::SocketAddr;
use std::time::Duration;

use poletop_plan::{NodeId, Snug};

use super::clock::PeerClock;
use super::header::{CHALLENGE, HELLO, Index, PROVEN_HELLO, SHORT_INDEXES, WELCOME, index_of};
use super::lost_time::Restart;
use super::security::{Agreed, Handshake, Token};
use super::session::Session;
use super::{Connection, Datagram, Event, Links, Route};
use crate::budget::Budget;
use crate::message::encode;
use crate::timing::PATIENCE;
use crate::{Instant, Message};

/// A `HELLO` is repeated after this long, and then less and less often.
const FIRST_REDIAL: Duration = Duration::from_millis(150);
const LONGEST_REDIAL: Duration = Duration::from_millis(800);
/// A `HELLO` has a reading of our clock in it, so one that is this old is made afresh, and its answer is not taken.
const HELLO_LIFE: Duration = Duration::from_secs(60);
/// Callers that have not yet used their keys. With more, the oldest makes way.
const MOST_UNPROVEN: usize = 512;
/// The two ends may call each other at once, and then each sends on a different session.
const MOST_SESSIONS: usize = 3;
/// A `CHALLENGE` repeats this much of its call's random key, so only one who has seen the call can make one.
const QUOTED: usize = 8;

/// A call of ours that has not been answered.
pub struct Dial {
    pub index: Index,
    hello: Vec<u8>,
    handshake: Box<dyn Handshake>,
    made: Instant,
    sent: Instant,
    gap: Duration,
    /// Whoever overhears a call can forge answers to it. This keeps them from using up [`Links::answers`].
    answers: Budget<16, 10>,
    /// Each sending is followed by one with a token at most.
    was_challenged: bool,
}

/// What a peer's clock read, and for how long it had then been running.
type TheirTime = (Instant, Duration);

/// A call that we have answered.
pub struct Unproven {
    pub session: Session,
    peer: NodeId,
    is_gateway: bool,
    time: TheirTime,
    /// It was admitted from the reserve, so the others make way first.
    has_a_place: bool,
    /// The `welcome` is sent again only if all of this comes again, so that a short packet cannot draw a long one.
    hello: Vec<u8>,
    welcome: Vec<u8>,
}

impl Links {
    /// What each end tells the other in the handshake.
    fn introduction(&self) -> Vec<u8> {
        encode(&(self.boot, self.now, (self.now - self.started).as_secs()))
    }

    /// It fits a short header, unless most of those are taken.
    fn new_index(&mut self) -> Index {
        let is_crowded = self.owners.len() + self.unproven.len() > SHORT_INDEXES as usize * 7 / 8;
        loop {
            let index = index_of(self.random.u32(..if is_crowded { u32::MAX } else { SHORT_INDEXES }));
            if !self.owners.contains_key(&index) && self.unproven.iter().all(|call| call.session.ours != index) {
                return index;
            }
        }
    }

    /// Calls a peer whose address is known, unless it is too soon. A peer that is known to be there `is_alive`.
    pub(super) fn dial(&mut self, to: NodeId, is_alive: bool) {
        if !self.peers.get(&to).is_some_and(|peer| peer.has_address) || self.revoked.contains(&to) {
            return;
        }
        let (now, rest) = (self.now, self.rest());
        if self.peers[&to].dial.as_ref().is_none_or(|dial| now - dial.made >= HELLO_LIFE) {
            if !self.take_turn_to_dial(to) {
                return;
            }
            let (index, introduction) = (self.new_index(), self.introduction());
            let (first, handshake) = self.security.initiate(&introduction);
            let hello = [&[HELLO][..], &index, &first].concat();
            self.owners.insert(index, to);
            let (sent, gap, answers) = (Instant::LONG_AGO, FIRST_REDIAL / 2, Budget::FULL);
            let dial = Dial { index, hello, handshake, made: now, sent, gap, answers, was_challenged: false };
            if let Some(stale) = self.peer(to).dial.replace(Box::new(dial)) {
                self.owners.remove(&stale.index);
            }
        }
        let Some(dial) = &mut self.peer(to).dial else { return };
        if now - dial.sent >= rest.max(if is_alive { FIRST_REDIAL } else { dial.gap }) {
            (dial.sent, dial.gap) = (now, (dial.gap * 2).min(LONGEST_REDIAL));
            dial.was_challenged = false;
            let bytes = dial.hello.clone();
            self.datagrams.push_back(Datagram { to: Route::Contact(to), bytes });
            self.counters.dials += 1;
        }
    }

    /// It is good until the end of the minute. A caller that is too late with it is given another.
    fn token_for(&self, origin: SocketAddr) -> Token {
        self.security.token(&encode(&(origin.ip(), self.now.0 / HELLO_LIFE.as_micros() as i64)))
    }

    fn challenge(&mut self, origin: SocketAddr, theirs: Index, first: &[u8]) {
        if let Some(quoted) = first.get(..QUOTED) {
            let bytes = [&[CHALLENGE][..], &theirs, &self.token_for(origin), quoted].concat();
            self.datagrams.push_back(Datagram { to: Route::Origin(origin), bytes });
        }
    }

    pub(super) fn hear_challenge(&mut self, ours: Index, rest: &[u8]) {
        let dialled: Option<(_, (&Token, _))> = self.owners.get(&ours).copied().zip(rest.split_first_chunk());
        let Some((id, (token, quoted))) = dialled else { return self.counters.stray += 1 };
        let Some(dial) = self.peer(id).dial.as_mut().filter(|dial| !dial.was_challenged) else { return };
        let first = &dial.hello[1 + ours.len()..];
        if first.get(..QUOTED) == Some(quoted) {
            dial.was_challenged = true;
            let bytes = [&[PROVEN_HELLO][..], &dial.index, token, first].concat();
            self.datagrams.push_back(Datagram { to: Route::Contact(id), bytes });
        }
    }

    pub(super) fn hear_hello(&mut self, origin: SocketAddr, theirs: Index, token: Option<Token>, first: &[u8]) {
        if let Some(call) = self.unproven.iter().find(|call| call.session.theirs == theirs && call.hello == first) {
            return self.datagrams.push_back(Datagram { to: Route::Origin(origin), bytes: call.welcome.clone() });
        }
        let has_proved_its_address = token.is_some_and(|token| token == self.token_for(origin));
        let has_a_place = has_proved_its_address && self.admission.admits_proven(self.now, origin);
        if !(has_a_place || self.admission.admits_anyone(self.now)) {
            if !has_proved_its_address {
                self.challenge(origin, theirs, first);
            }
            return self.counters.deferred += 1;
        }
        let (ours, introduction) = (self.new_index(), self.introduction());
        let answered = self.security.respond(first, &introduction);
        let Some((second, agreed)) = answered else { return self.counters.refused += 1 };
        let (peer, is_gateway) = (agreed.peer, agreed.is_gateway);
        if self.peers.get(&peer).is_some_and(|peer| !peer.ration.admits_session(self.now)) {
            return self.counters.excessive += 1;
        }
        let Some((session, time)) = self.admit(agreed, ours, theirs) else { return };
        let welcome = [&[WELCOME][..], &theirs, &ours, &second].concat();
        self.datagrams.push_back(Datagram { to: Route::Origin(origin), bytes: welcome.clone() });
        if self.unproven.len() == MOST_UNPROVEN {
            let oldest = self.unproven.iter().position(|call| !call.has_a_place);
            self.unproven.remove(oldest.unwrap_or(0));
        }
        self.unproven.push_back(Unproven {
            session,
            peer,
            is_gateway,
            time,
            has_a_place,
            hello: first.to_vec(),
            welcome,
        });
    }

    pub(super) fn hear_welcome(&mut self, origin: SocketAddr, ours: Index, rest: &[u8]) {
        let dialled = self.owners.get(&ours).copied().zip(rest.split_first_chunk());
        let Some((id, (&theirs, second))) = dialled else { return self.counters.stray += 1 };
        let dial = self.peers.get_mut(&id).and_then(|peer| peer.dial.as_mut());
        let Some(dial) = dial.filter(|dial| dial.index == ours && self.now - dial.made < HELLO_LIFE) else { return };
        if !(dial.answers.take(self.now) && self.answers.take(self.now)) {
            return self.counters.deferred += 1;
        }
        // Another node may live at one of the peer's addresses, and the peer may yet answer at the other.
        let agreed = dial.handshake.finish(second).filter(|agreed| agreed.peer == id);
        let Some(agreed) = agreed else { return self.counters.refused += 1 };
        let was_repeated = dial.gap > FIRST_REDIAL;
        self.peer(id).dial = None;
        self.owners.remove(&ours);
        let is_gateway = agreed.is_gateway;
        if let Some((session, time)) = self.admit(agreed, ours, theirs) {
            let mut clock = PeerClock::new(self.now, time.0);
            // It may be the welcome to an earlier hello. An idle session would take that delay for its round trip for minutes.
            clock.is_lag_told = was_repeated;
            self.install(id, is_gateway, session, (clock, time), origin);
            // The peer believes in the session only once it has had data.
            self.send(id, Message::Pong);
        }
    }

    /// The session and the peer's clock, unless the peer is shut out.
    fn admit(&mut self, agreed: Agreed, ours: Index, theirs: Index) -> Option<(Session, TheirTime)> {
        if self.bars(agreed.peer, agreed.key_generation) || agreed.peer == self.me {
            self.counters.revoked += 1;
            return None;
        }
        let (boot, clock, up_s) = postcard::from_bytes(&agreed.payload).ok()?;
        Some((
            Session::new(ours, theirs, boot, self.now, agreed),
            (clock, Duration::from_secs(u64::min(up_s, u32::MAX.into()))),
        ))
    }

    /// The caller has used its keys.
    pub(super) fn believe(&mut self, call: Unproven, origin: SocketAddr) -> Option<NodeId> {
        let Unproven { session, peer, is_gateway, time, .. } = call;
        let clock = PeerClock::new(session.opened, time.0);
        self.peers.entry(peer).or_default().ration.charge_for_session(self.now);
        (!self.bars(peer, session.key_generation)).then(|| {
            self.install(peer, is_gateway, session, (clock, time), origin);
            peer
        })
    }

    /// Makes the session the one that we send on. If it is with another start of the peer, all the others end.
    fn install(
        &mut self,
        id: NodeId,
        is_gateway: bool,
        session: Session,
        (clock, (reading, uptime)): (PeerClock, TheirTime),
        origin: SocketAddr,
    ) {
        self.owners.insert(session.ours, id);
        self.counters.connected += 1;
        let peer = self.peers.entry(id).or_default();
        let ended = peer.connection.take_if(|connection| connection.boot() != session.boot);
        let is_new_start = peer.connection.is_none();
        if let Some(ended) = ended.as_ref().filter(|it| !it.is_gateway && it.dated > Instant::LONG_AGO) {
            let unseen = uptime.saturating_sub(self.now - ended.dated);
            let gain = ended.clock.gain_of(reading, self.now);
            self.restarts.retain(|it| it.peer != id && self.now - it.met < PATIENCE);
            self.restarts.push(Restart { peer: id, last_heard: ended.heard, met: self.now, unseen, gain });
        }
        let connection =
            peer.connection.get_or_insert_with(|| Box::new(Connection::new(clock, origin, is_gateway, self.now)));
        connection.sessions.make_room(1);
        connection.sessions.insert(0, session);
        connection.aliases.doubt();
        (connection.origin, connection.unanswered) = (origin, 0);
        let surplus = connection.sessions.drain(MOST_SESSIONS.min(connection.sessions.len())..);
        for session in ended.into_iter().flat_map(|ended| ended.sessions).chain(surplus) {
            self.owners.remove(&session.ours);
        }
        if is_new_start {
            self.events.push_back(Event::Connected { peer: id, is_gateway, origin });
        }
    }

    /// Ends all that we have with a peer.
    pub(super) fn hang_up(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let sessions = peer.connection.take().into_iter().flat_map(|connection| connection.sessions);
        for index in sessions.map(|session| session.ours).chain(peer.dial.take().map(|dial| dial.index)) {
            self.owners.remove(&index);
        }
    }
}

//! Moves sessions to a new key while the old ones still carry traffic, and ends those of keys that are retired.

use poletop_plan::{Floors, KeyGeneration, KeyId, NodeId};

use super::header::RESET;
use super::session::Session;
use super::{Datagram, Links, Route, Security};

impl Links {
    /// Of this node's own key.
    pub fn key_generation(&self) -> KeyGeneration {
        self.security.key_generation()
    }

    /// Each session goes on until one with the new key is open, so nothing is lost.
    pub fn change_key(&mut self, security: Box<dyn Security>) {
        self.security = security;
        self.unproven.iter_mut().for_each(|call| call.session.has_our_old_key = true);
        for peer in self.peers.values_mut() {
            peer.connection.iter_mut().flat_map(|it| &mut it.sessions).for_each(|it| it.has_our_old_key = true);
            if let Some(dial) = peer.dial.take() {
                self.owners.remove(&dial.index);
            }
        }
        self.replace_sessions_of_our_old_key();
    }

    /// A gateway cannot be called. It is sent a reset, which makes it call and ends nothing.
    pub(super) fn replace_sessions_of_our_old_key(&mut self) {
        let mut to_call = Vec::new();
        for (&id, peer) in &self.peers {
            let Some(connection) = peer.connection.as_ref().filter(|it| it.sessions[0].has_our_old_key) else {
                continue;
            };
            if peer.has_address {
                to_call.push(id);
            } else {
                let bytes = [&[RESET][..], &connection.sessions[0].ours].concat();
                self.datagrams.push_back(Datagram { to: Route::Origin(connection.origin), bytes });
            }
        }
        to_call.into_iter().for_each(|id| self.dial(id, false));
    }

    /// Ends every session with a key below these, and gives the peers that have no other.
    pub fn raise_floors(&mut self, floors: &Floors) -> Vec<NodeId> {
        self.floors = floors.clone();
        let mut cut_off = Vec::new();
        for (&holder, peer) in &mut self.peers {
            let Some(connection) = &mut peer.connection else { continue };
            let is_retired = |it: &mut Session| floors.have_retired(KeyId { holder, generation: it.key_generation });
            for session in connection.sessions.extract_if(.., is_retired) {
                self.owners.remove(&session.ours);
            }
            cut_off.extend(connection.sessions.is_empty().then_some(holder));
        }
        cut_off.iter().for_each(|&id| self.hang_up(id));
        cut_off
    }

    pub(super) fn bars(&self, holder: NodeId, generation: KeyGeneration) -> bool {
        self.revoked.contains(&holder) || self.floors.have_retired(KeyId { holder, generation })
    }
}

//! How Raft's messages leave: at once if they fit a packet, and else as a parcel, one to a follower at a time.
//!
//! Messages overtake each other. A follower rejects one that is early, and Raft then sends all that follows again. That
//! costs little while they are small, but programs sent so fill a slow link with copies. So large entries wait for the
//! parcel before them, and then go together, which also compresses them best.

use poletop_plan::NodeId;
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use crate::Keeper;
use crate::ledger::Incarnation;
use crate::wire::{Body, RaftMessage};

/// About what one packet holds.
const PACKET_BYTES: usize = 1_100;

impl Keeper {
    pub(crate) fn send_raft(&mut self, message: &Message) {
        let Some(to) = self.address_of(Incarnation(message.to)) else { return };
        let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
        let ledger = if is_snapshot { self.snapshot_for(to, Incarnation(message.to)) } else { Vec::new() };
        let bytes = message.entries.iter().map(|entry| entry.context.len()).sum::<usize>() + ledger.len();
        let is_large = bytes > PACKET_BYTES;
        if is_large {
            self.tick_parcels();
        }
        if is_large && self.parcels.is_carrying_to(to) {
            self.ask_if_it_has(message);
            return self.hold_back(Incarnation(message.to));
        }
        let Some(encoded) = RaftMessage::new(message, self.clock.time, ledger) else { return };
        if is_large {
            let last = message.entries.last().map_or(self.ledger().tip.index, |entry| entry.index);
            self.parcels.send(self.now, to, self.random.u64(..), &encoded, last);
            self.send_pieces();
        } else {
            self.send(to, Body::Raft(encoded));
        }
    }

    /// Sends an append with no entries that follows on from these. A follower that has them acknowledges it, so an
    /// acknowledgement that was lost does not cost the whole parcel again.
    fn ask_if_it_has(&mut self, append: &Message) {
        let Message { msg_type, from, to, term, commit, .. } = *append;
        if let Some(last) = append.entries.last() {
            let (index, log_term) = (last.index, last.term);
            self.send_raft(&Message { msg_type, from, to, term, commit, index, log_term, ..Message::default() });
        }
    }

    /// Has Raft send all that the follower lacks as soon as it answers. Otherwise Raft would take the entries for sent,
    /// and need a round trip more to learn that they were not.
    fn hold_back(&mut self, follower: Incarnation) {
        let progress = self.raft.raft.mut_prs().get_mut(follower.0);
        if let Some(progress) = progress.filter(|progress| progress.state == ProgressState::Replicate) {
            progress.become_probe();
            progress.pause();
        }
    }

    fn snapshot_for(&self, keeper: NodeId, holder: Incarnation) -> Vec<u8> {
        // What an incarnation reported from outside holds only until it comes in.
        let is_outside = self.raft.raft.prs().get(holder.0).is_some_and(|progress| progress.matched == 0);
        let report = self.peers.get(&keeper).and_then(|peer| peer.report.as_ref()).map(|(_, report)| report);
        let report = report.filter(|report| is_outside && report.incarnation == holder);
        self.ledger().encode_without(report.map_or(&[], |report| &report.models))
    }

    /// A keeper that lags may have to answer an incarnation that its own seats do not yet show.
    fn address_of(&self, incarnation: Incarnation) -> Option<NodeId> {
        let seated = self.raft.store().ledger.seats.keeper_of(incarnation).map(|keeper| keeper.id());
        seated.or_else(|| self.peers.iter().find(|(_, peer)| peer.speaks_as == Some(incarnation)).map(|(&id, _)| id))
    }
}

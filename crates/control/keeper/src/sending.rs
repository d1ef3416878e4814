//! How Raft's messages leave: at once if they fit a packet, and else as a parcel, one to a follower at a time.
//!
//! Messages overtake each other. A follower rejects one that is early, and Raft then sends all that follows again. That
//! costs little while they are small, but programs sent so fill a slow link with copies. So large entries wait for the
//! parcel before them, and then go together, which also compresses them best.

use poletop_plan::NodeId;
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use crate::Keeper;
use crate::chores::cost;
use crate::ledger::{Incarnation, ModelHash, Tip};
use crate::wire::{Body, Contents, Entry, Load, RaftMessage};

/// About what one packet holds.
const PACKET_BYTES: usize = 1_100;

impl Keeper {
    pub(crate) fn send_raft(&mut self, message: &Message) {
        let Some(to) = self.address_of(Incarnation(message.to)) else { return };
        let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
        let (receiver, mut load) = (Incarnation(message.to), Load::default());
        let with_entries =
            is_snapshot.then(|| Message { entries: self.entries_after_a_snapshot().into(), ..message.clone() });
        let message = with_entries.as_ref().unwrap_or(message);
        let mut bytes = message.entries.iter().map(|entry| entry.context.len()).sum();
        if is_snapshot && self.ledger().content.model().is_none() {
            load.ledger = self.ledger().encode();
            bytes += load.ledger.len();
        } else if is_snapshot {
            bytes = PACKET_BYTES + self.disk.bytes.max(1);
        }
        if bytes <= PACKET_BYTES {
            load.entries = message.entries.iter().map(Entry::from).collect();
            if let Some(encoded) = RaftMessage::new(message, self.clock.time, load) {
                self.send(to, Body::Raft(encoded));
            }
            return;
        }
        self.tick_parcels();
        if self.parcels.is_carrying_to(to) {
            if !is_snapshot {
                self.ask_if_it_has(message);
            }
            self.hold_back(receiver);
        } else {
            self.send_parcel(to, message, bytes);
        }
    }

    /// Raft would send these a round trip later, and an era can save nothing until its first entry is committed.
    fn entries_after_a_snapshot(&self) -> Vec<raft::eraftpb::Entry> {
        let mut bytes = 0;
        let fits = |entry: &&raft::eraftpb::Entry| {
            bytes += entry.context.len();
            bytes <= PACKET_BYTES
        };
        self.raft.store().unapplied().take_while(fits).cloned().collect()
    }

    fn send_parcel(&mut self, to: NodeId, message: &Message, bytes: usize) {
        let Some(head) = RaftMessage::new(message, self.clock.time, Load::default()) else { return };
        let (entries, tip, parcel) = (message.entries.to_vec(), self.ledger().tip, self.random.u64(..));
        let ledger = (message.msg_type == MessageType::MsgSnapshot).then(|| self.ledger().clone());
        let models = if ledger.is_some() { self.models_of(to, head.to) } else { Vec::new() };
        let last = entries.last().map_or(tip, |last| Tip { term: last.term, index: last.index, ..tip });
        let first_index = entries.first().filter(|_| ledger.is_none()).map(|first| first.index);
        let contents = Contents { last, first_index, models: models.clone() };
        let packed = self.parcels.begin(to, parcel, head.to, contents);
        let load = move || Load {
            entries: entries.iter().map(Entry::from).collect(),
            ledger: ledger.map(|ledger| ledger.encode_without(&models)).unwrap_or_default(),
        };
        let pack = move || head.pack(packed.get_or_init(|| load().pack()));
        self.chore(cost::of(bytes, cost::DEFLATING), pack, move |keeper, bytes| {
            keeper.parcels.fill(keeper.now, to, parcel, bytes);
            keeper.send_pieces();
        });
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

    /// Those that a snapshot need not bring it.
    fn models_of(&self, keeper: NodeId, holder: Incarnation) -> Vec<ModelHash> {
        // What an incarnation reported from outside holds only until it comes in.
        let is_outside = self.raft.raft.prs().get(holder.0).is_some_and(|progress| progress.matched == 0);
        let report = self.peers.get(&keeper).and_then(|peer| peer.report.as_ref()).map(|(_, report)| report);
        let report = report.filter(|report| is_outside && report.incarnation == holder);
        report.map(|report| report.models.clone()).unwrap_or_default()
    }

    /// A keeper that lags may have to answer an incarnation that its own seats do not yet show.
    pub(crate) fn address_of(&self, incarnation: Incarnation) -> Option<NodeId> {
        let seated = self.raft.store().ledger.seats.keeper_of(incarnation).map(|keeper| keeper.id());
        seated.or_else(|| self.peers.iter().find(|(_, peer)| peer.speaks_as == Some(incarnation)).map(|(&id, _)| id))
    }
}

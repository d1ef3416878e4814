//! What the keepers do about a change that they have no memory for.
//!
//! An entry that too few followers can take is never committed, and all later changes would wait behind it. So a leader
//! refuses what it could not take itself. The followers may have less memory than it has. If so they say so, and if they
//! are so many that nothing can be saved, the leader gives up its place. They then go on without that entry.

use std::time::Duration;

use poletop_plan::NodeId;
use serde::Serialize;

use crate::Keeper;
use crate::ledger::Edit;
use crate::wire::Body;

/// A follower has this many copies of an entry or a snapshot at once, as it inflates, checks and writes it.
const COPIES: usize = 4;
/// A keeper with no room for this much could do nothing at all.
const SMALL_BYTES: usize = 64 << 10;
/// Long enough for a large entry to be sent to each follower over a slow link.
const REMEMBERED: Duration = Duration::from_secs(60);

fn size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a ledger and its edits always encode")
}

impl Keeper {
    /// Why a keeper with this one's memory could not be sent the edit, or could not be sent all that it leads to once it had
    /// lost its disk. An edit that may be what an emergency calls for is never too large.
    pub(crate) fn lack_of_room_for(&self, edit: &Edit) -> Option<String> {
        if edit.is_rollback() || !(edit.is_deploy() || matches!(edit, Edit::Shadow(_) | Edit::Facts(_))) {
            return None;
        }
        let (spare, ahead) = (self.memory.spare(), self.ahead());
        let mut content = (*ahead.content).clone();
        content.edit(edit.clone(), ahead.next_revision());
        let (entry, before, after) = (size(edit), size(&ahead.content), size(&content));
        // With an empty disk it would not hold what this one does.
        let of_a_snapshot = if after > before + SMALL_BYTES { COPIES * after - before } else { 0 };
        let needs = of_a_snapshot.max(if entry > SMALL_BYTES { COPIES * entry } else { 0 });
        (needs > spare).then(|| {
            let [needs, spare] = [needs, spare].map(|bytes| bytes as f64 / 1e6);
            format!(
                "error: the keepers have no memory for this change: each would need {needs:.1} MB more, and {} has \
                 {spare:.1} MB to spare\nhelp: raise `memory_mb` in each keeper's node.toml, or give their boards more\n",
                self.name
            )
        })
    }

    pub(crate) fn lack_room(&mut self, leader: NodeId) {
        self.alarm_once("it has no memory for what the leader sends it. Raise `memory_mb` in its node.toml".to_owned());
        self.send(leader, Body::NoRoom);
    }

    pub(crate) fn hear_no_room(&mut self, from: NodeId) {
        let Some(keeper) = self.contact_of(from).filter(|_| self.is_leader()).map(|it| it.name.clone()) else { return };
        self.alarm_once(format!("{keeper} has no memory for what it must be sent. Raise `memory_mb` in its node.toml"));
        self.peers.entry(from).or_default().lacked_room_at = Some(self.now);
        let (raft, last) = (&self.raft.raft, self.raft.raft.raft_log.last_index());
        let can_follow = |keeper: NodeId, holder: u64| {
            let lacked_room = self.peers.get(&keeper).is_some_and(|it| self.is_within(it.lacked_room_at, REMEMBERED));
            !lacked_room || raft.prs().get(holder).is_some_and(|it| it.matched == last)
        };
        if !self.ledger().seats.can_elect(|seat| can_follow(seat.keeper.id(), seat.holder.0)) {
            self.peers.values_mut().for_each(|peer| peer.lacked_room_at = None);
            self.step_out();
        }
    }
}

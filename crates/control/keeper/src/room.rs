//! What the keepers do about a change that they have no memory for.
//!
//! An entry that too few followers can take is never committed, and all later changes would wait behind it. So a leader
//! refuses what it could not take itself, or what too few followers have said that they have room for. If they are wrong,
//! they say so, and if they are so many that nothing can be saved, the leader gives up its place.
//! They then go on without that entry.
//!
//! A margin is left for single rows and small overrides, as in an emergency. A limited key has a share, and none of that margin
//! unless it holds only a few rows, as a crew's key does.

use std::time::Duration;

use poletop_plan::{Contact, NodeId};

use crate::footprint::{COPIES, Footprint, Size};
use crate::ledger::{Edit, Pieces, Schedules, encoded_size};
use crate::wire::Body;
use crate::{Change, Keeper, Request};

const PLENTY_BYTES: usize = 2 << 30;
const TELL_EVERY: Duration = Duration::from_secs(1);
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// A keeper with no room for this much could do nothing at all.
const SMALL_BYTES: usize = 64 << 10;
/// An override of this size, such as a crew's on a few devices, counts as a single row.
const ROW_BYTES: usize = 1 << 10;
/// What the rows of a limited key that is no burden may need. It is about fifty short ones.
const FEW_ROWS_BYTES: usize = 256 << 10;
/// Long enough for a large entry to be sent to each follower over a slow link.
const REMEMBERED: Duration = Duration::from_secs(60);

fn needs_of_an_entry(bytes: usize) -> usize {
    if bytes > SMALL_BYTES { COPIES * bytes } else { 0 }
}

/// Any other change must leave some room for single rows.
fn with_a_margin(needs: usize) -> usize {
    needs + needs / 4
}

/// At most, if it is a put or a delete.
pub(crate) fn needs_of_a_row(change: &Change) -> usize {
    let (Change::Put { row, .. } | Change::Delete { row, .. }) = change else { return 0 };
    with_a_margin(Size::of_a_row(row).needs())
}

impl Keeper {
    /// Why too few keepers could be sent the edit, or could be sent all that it leads to after a restart. An edit that may be
    /// what an emergency calls for is never too large, unless it adds a row, or overrides have `gained` devices by it.
    pub(crate) fn lack_of_room_for(&self, request: &Request, edit: &Edit, gained: Size) -> Option<String> {
        let is_one_row = match edit {
            Edit::Put(rows) => rows.len() == 1,
            // Only so many are remembered.
            Edit::Delete { delete, .. } => encoded_size(&delete.key) > ROW_BYTES,
            _ => false,
        };
        let is_exempt =
            edit.is_rollback() || !(edit.is_deploy() || is_one_row || matches!(edit, Edit::Shadow(..) | Edit::Put(_)));
        if is_exempt && gained.encoded == 0 {
            return None;
        }
        let ahead = self.ahead();
        let mut content = (*ahead.content).clone();
        content.edit(edit.clone(), ahead.next_revision());
        let [old, new] = [&ahead.content.facts, &content.facts].map(|facts| facts.totals);
        let slack = if request.remit.is_some() { 0 } else { ROW_BYTES };
        let adds_rows = new.count > old.count || new.encoded_bytes > old.encoded_bytes + slack;
        if is_one_row && !adds_rows {
            return None;
        }
        let held =
            request.remit.as_ref().map_or(0, |_| Size::of_rows(content.facts.totals_of(&request.operator)).needs());
        let is_urgent = is_exempt || is_one_row && held <= FEW_ROWS_BYTES;
        let before = self.footprint();
        let after = Footprint { content: Size::of_content(&content), overrides: before.overrides + gained, ..before };
        let grows = adds_rows || gained.encoded > 0 || after.content.encoded > before.content.encoded + SMALL_BYTES;
        let needs = needs_of_an_entry(encoded_size(edit)).max(if grows { after.needs_beyond(before) } else { 0 });
        if let Change::Restore { text, .. } = &request.change {
            // It was accepted with its margin once. Two of the copies that a follower needs, the leader has already.
            return self.lack_beyond(needs, text.len() + after.content.decoded());
        }
        let Some(lack) = self.lack_of(if is_urgent { needs } else { with_a_margin(needs) }) else {
            return self.beyond_its_share(held).filter(|_| adds_rows);
        };
        Some(if gained.encoded > 0 {
            lack + "help: or lift some of the overrides that it gives more devices\n"
        } else {
            lack
        })
    }

    /// `held` is what the rows of a limited key would need.
    fn beyond_its_share(&self, held: usize) -> Option<String> {
        let share = FEW_ROWS_BYTES.max(self.spare_at_a_majority(0).0 / 2);
        (held > share).then(|| {
            format!(
                "error: this key is limited, and its rows would need more than half of the keepers' spare memory, or {:.1} MB\n\
                 help: delete some of them, or raise `memory_mb` in each keeper's node.toml\n",
                share as f64 / 1e6
            )
        })
    }

    /// For rows that are not judged one by one, and so must leave the margin alone.
    pub(crate) fn room_beside_the_margin(&self) -> usize {
        let footprint = self.footprint();
        self.spare_at_a_majority(0).0.saturating_sub(with_a_margin(footprint.needs_beyond(footprint)))
    }

    /// As for an edit, for an entry of so many bytes, which leads to these schedules.
    pub(crate) fn lack_of_room_for_schedules(&self, entry: usize, next: &Schedules) -> Option<String> {
        let before = self.footprint();
        let after = Footprint { schedules: Size::of_schedules(next), ..before };
        let grows = after.schedules.encoded > before.schedules.encoded;
        self.lack_of(with_a_margin(needs_of_an_entry(entry).max(if grows { after.needs_beyond(before) } else { 0 })))
    }

    /// The same for a new override. A stop or a lift is never too large.
    pub(crate) fn lack_of_room_for_an_override(&self, pieces: &Pieces) -> Option<String> {
        let (before, size) = (self.footprint(), Size::of_an_override(pieces));
        let needs = Footprint { overrides: before.overrides + size, ..before }.needs_beyond(before);
        self.lack_of(if size.encoded <= ROW_BYTES { needs } else { with_a_margin(needs) })
    }

    pub(crate) fn lack_of_room_for_an_entry(&self, bytes: usize) -> Option<String> {
        self.lack_of(with_a_margin(needs_of_an_entry(bytes)))
    }

    fn footprint(&self) -> Footprint {
        Footprint::of(self.ahead(), &self.sizes)
    }

    fn lack_of(&self, needs: usize) -> Option<String> {
        self.lack_beyond(needs, 0)
    }

    /// This leader `holds` so much of that already.
    fn lack_beyond(&self, needs: usize, holds: usize) -> Option<String> {
        let (spare, keeper) = self.spare_at_a_majority(holds);
        (needs > spare).then(|| {
            let [needs, spare] = [needs, spare].map(|bytes| bytes as f64 / 1e6);
            format!(
                "error: the keepers have no memory for this change: each would need {needs:.1} MB more, and {keeper} has \
                 {spare:.1} MB to spare\nhelp: raise `memory_mb` in each keeper's node.toml, or give their boards more\n"
            )
        })
    }

    /// What this leader has to spare, or less if a majority of the keepers that answer it have not. With who has that little.
    fn spare_at_a_majority(&self, holds: usize) -> (usize, &str) {
        let (own, voters) = ((self.memory.spare().saturating_add(holds), &*self.name), &self.ledger().seats.voters);
        let others = voters.iter().map(|seat| &seat.keeper).filter(|it| it.id() != self.me && self.is_active(it.id()));
        let said = |keeper: NodeId| self.peers.get(&keeper).and_then(|peer| peer.spare);
        // One that has restarted with plenty says no more.
        let said = |keeper| said(keeper).filter(|&(at, _)| self.now - at < BELIEVED_FOR).map_or(usize::MAX, |it| it.1);
        let mut all = Vec::from_iter(others.map(|it| (said(it.id()), &*it.name)).chain([own]));
        all.sort_by_key(|&(spare, _)| std::cmp::Reverse(spare));
        all.get(voters.len() / 2).map_or(own, |&least| own.min(least))
    }

    /// A follower tells its leader how much it has to spare, unless that is plenty.
    pub(crate) fn tick_room(&mut self) {
        let Some(leader) = self.leader().map(Contact::id).filter(|&leader| leader != self.me) else { return };
        let (spare, told) = (self.memory.spare(), self.told_spare);
        let is_due = told.is_none_or(|(to, at, _)| to != leader || self.now - at >= TELL_EVERY);
        if is_due && told.map_or(spare, |(.., before)| spare.min(before)) < PLENTY_BYTES {
            self.told_spare = Some((leader, self.now, spare));
            self.send(leader, Body::Spare(spare));
        }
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
            let has_it = raft.prs().get(holder).is_some_and(|it| it.matched == last);
            // One that has restarted gets its seat only by a later entry.
            has_it || keeper == self.me || !lacked_room && self.is_active(keeper)
        };
        if !self.ledger().seats.can_elect(|seat| can_follow(seat.keeper.id(), seat.holder.0)) {
            self.peers.values_mut().for_each(|peer| peer.lacked_room_at = None);
            self.step_out();
        }
    }
}

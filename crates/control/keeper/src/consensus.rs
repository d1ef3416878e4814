//! Drives raft-rs: its ticks, its messages, and the writing and applying that it asks for.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{NodeId, Unread};
use raft::eraftpb::{ConfChangeV2, Entry, Message, MessageType};
use raft::{ProgressState, RawNode, ReadState, Ready, SnapshotStatus, StateRole};

use crate::chores::cost;
use crate::ledger::{Incarnation, Ledger, Seats, Step};
use crate::log::Log;
use crate::wire::{Body, Piece, RaftMessage, Standing};
use crate::{Action, Keeper, TICK};

const HEARTBEAT_TICKS: usize = 5;
/// Long enough for a heartbeat to be lost and sent again twice on a link with a round trip of 400 ms.
const ELECTION_TICKS: Range<usize> = 20..35;
const SNAPSHOT_WAIT: Duration = Duration::from_secs(2);
/// Of entries in one message, before it is compressed: a queue of programs, but not a grid model too.
const BATCH_BYTES: u64 = 64 * 1024;

pub fn member(incarnation: Incarnation, log: Log) -> RawNode<Log> {
    let config = raft::Config {
        id: incarnation.0,
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: ELECTION_TICKS.start,
        max_election_tick: ELECTION_TICKS.end,
        check_quorum: true,
        pre_vote: true,
        max_size_per_msg: BATCH_BYTES,
        max_inflight_msgs: 16,
        ..raft::Config::default()
    };
    RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("the settings are valid")
}

impl Keeper {
    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Whether it leads, and has applied all that earlier leaders committed.
    pub(crate) fn is_in_office(&self) -> bool {
        self.is_leader() && self.ledger().tip.term == self.raft.raft.term
    }

    pub(crate) fn tick_raft(&mut self) {
        self.raft.raft.set_randomized_election_timeout(self.election_ticks());
        self.raft.tick();
        self.hasten_election();
        // Raft would take two timeouts to miss a majority that has restarted, and nobody founds an era while it leads.
        if self.is_leader() && !self.could_be_elected() {
            self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
            self.led_at = None;
        }
        // A member of a second cluster may be needed by the first.
        let is_stuck = self.standing(self.me) == Standing::Electing { stuck: true };
        let is_idle = self.outside.is_none() && !self.has_leader() && (self.ledger().loss.is_some() || is_stuck);
        if (self.is_leader() || is_idle) && self.is_superseded() {
            self.step_out();
        }
        if self.is_leader() {
            self.led_at = Some(self.now);
            self.retry_snapshots();
        }
    }

    /// Raft may not be driven during a pause, so these are sent for it. Neither a heartbeat nor its answer promises anything
    /// that is not yet on disk. Says when to call again.
    pub(crate) fn beat_while_paused(&mut self) -> Option<Instant> {
        if !self.keeps_beating() || self.outside.is_some() {
            return None;
        }
        let gap = TICK * HEARTBEAT_TICKS as u32;
        if self.now >= self.next_tick + TICK && self.now - self.beat_at >= gap {
            self.beat_at = self.now;
            for message in self.beats() {
                self.send_raft(&message);
            }
        }
        Some(self.now + TICK)
    }

    fn beats(&self) -> Vec<Message> {
        let raft = &self.raft.raft;
        let beat = |msg_type, to, commit| Message {
            msg_type,
            to,
            from: raft.id,
            term: raft.term,
            commit,
            ..Message::default()
        };
        if self.is_leader() {
            let followers = raft.prs().iter().filter(|&(&id, _)| id != raft.id);
            followers
                .map(|(&to, it)| beat(MessageType::MsgHeartbeat, to, it.matched.min(raft.raft_log.committed)))
                .collect()
        } else {
            // Only while it is hearing its leader, or one that it cannot hear would go on leading.
            let is_heard = self
                .address_of(Incarnation(raft.leader_id))
                .is_some_and(|leader| self.inbox.iter().any(|it| it.0 == leader));
            Vec::from_iter(is_heard.then(|| beat(MessageType::MsgHeartbeatResponse, raft.leader_id, 0)))
        }
    }

    /// Once enough members are heard to have no leader, the one with the best log stands at once, and the others give it
    /// a whole timeout. After a partition their timers are in no order, and would often split the vote.
    pub(crate) fn hasten_election(&mut self) {
        if self.awaits_a_winner() {
            return;
        }
        let (favourite, state) = (self.favourite(), self.raft.raft.state);
        let is_new = std::mem::replace(&mut self.favourite, favourite) != favourite && state != StateRole::Candidate;
        // A member may have heard the old leader a little later than it said, and so have ignored the first request.
        let is_ignored = state == StateRole::PreCandidate && self.raft.raft.election_elapsed >= HEARTBEAT_TICKS;
        if favourite == Some(self.me) && (is_new || is_ignored) {
            self.raft.campaign().ok();
            self.raft.raft.election_elapsed = 0;
        } else if favourite.is_some() && is_new {
            self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        }
    }

    /// Whether it has just voted for another. That one may have won, though the last reports still say that nobody leads.
    pub(crate) fn awaits_a_winner(&self) -> bool {
        let raft = &self.raft.raft;
        let has_voted = raft.state == StateRole::Follower && ![raft::INVALID_ID, raft.id].contains(&raft.vote);
        has_voted && raft.term > raft.raft_log.last_term() && raft.election_elapsed < ELECTION_TICKS.start
    }

    /// Of the members that have no leader, the one with the best log, if they are enough to elect it.
    fn favourite(&self) -> Option<NodeId> {
        let seats = &self.ledger().seats;
        if self.outside.is_some() || self.knows_of_a_leader() {
            return None;
        }
        let electing = self.reports().filter(|(_, report)| matches!(report.standing, Standing::Electing { .. }));
        let voters = electing.map(|(keeper, report)| (report.tip, keeper, report.incarnation));
        let voters = voters.chain([(self.tip(), self.me, self.incarnation())]);
        let voters: Vec<_> = voters.filter(|&(_, _, holder)| seats.keeper_of(holder).is_some()).collect();
        let are_enough = seats.can_elect(|seat| voters.iter().any(|&(_, _, holder)| holder == seat.holder));
        voters.into_iter().max().filter(|_| are_enough).map(|(_, keeper, _)| keeper)
    }

    /// Those who might stand take turns, as far apart as can be. On slow links, random timeouts often split the vote.
    fn election_ticks(&self) -> usize {
        let (me, leader) = (self.incarnation(), Incarnation(self.raft.raft.leader_id));
        let seats = self.ledger().seats.voters.iter();
        let rivals = seats.filter(|seat| ![me, leader].contains(&seat.holder) && !self.is_vacant(seat));
        let turn = rivals.clone().filter(|rival| rival.holder < me).count();
        // At the very first tick, the others may still be loyal to the leader.
        let (first, last) = (ELECTION_TICKS.start + 1, ELECTION_TICKS.end - 1);
        first + (last - first) * turn / rivals.count().max(1)
    }

    pub(crate) fn tick_parcels(&mut self) {
        let (leading, progress) = (self.is_leader(), self.raft.raft.prs());
        let lacks = |receiver: Incarnation, index| progress.get(receiver.0).is_some_and(|it| it.matched < index);
        self.parcels.tick(self.now, |receiver, index| leading && lacks(receiver, index));
        self.send_pieces();
    }

    /// Raft waits for ever to hear what became of a snapshot. A keeper that is leaving still votes, so it needs one too.
    fn retry_snapshots(&mut self) {
        for seat in self.ledger().seats.newest().cloned().collect::<Vec<_>>() {
            let keeper = seat.keeper.id();
            let waits = self.raft.raft.prs().get(seat.holder.0).is_some_and(|it| it.state == ProgressState::Snapshot);
            let overdue = &mut self.peers.entry(keeper).or_default().snapshot_overdue;
            if !waits || self.parcels.is_carrying_to(keeper) {
                *overdue = None;
            } else if self.now - *overdue.get_or_insert(self.now) >= SNAPSHOT_WAIT {
                *overdue = None;
                self.raft.report_snapshot(seat.holder.0, SnapshotStatus::Failure);
            }
        }
    }

    pub(crate) fn receive_raft(&mut self, from: NodeId, message: RaftMessage) {
        let (sender, time) = (message.from, message.time);
        let keeper = self.raft.store().ledger.seats.keeper_of(sender).map(|keeper| keeper.id());
        if message.to != self.incarnation() || keeper.is_some_and(|keeper| keeper != from) {
            return;
        }
        let (memory, last_index, own) =
            (self.memory, self.raft.raft.raft_log.last_index(), self.ledger().content.clone());
        let cost = cost::of(message.load.bytes(), cost::DECODING);
        let check = move || message.load.fits(memory).then(|| message.check(last_index, &own));
        self.pause_for(cost, check, move |keeper, checked| match checked {
            Some(Some(message)) => keeper.step_raft(from, time, message),
            Some(None) => {}
            None => keeper.lack_room(from),
        });
    }

    pub(crate) fn receive_piece(&mut self, from: NodeId, piece: Piece) {
        let memory = self.memory;
        let (receipt, parcel) = self.parcels.handle_piece(self.now, from, piece, memory);
        self.send(from, Body::Receipt(receipt));
        let Some(parcel) = parcel.transpose() else { return };
        let cost = cost::of(parcel.as_ref().map_or(0, Vec::len), cost::INFLATING);
        self.pause_for(
            cost,
            move || RaftMessage::unpack(&parcel?, memory),
            move |keeper, message| match message {
                Ok(message) => keeper.receive_raft(from, message),
                Err(Unread::NoRoom) => keeper.lack_room(from),
                Err(Unread::Damaged) => {}
            },
        );
    }

    /// `time` is the sender's.
    fn step_raft(&mut self, from: NodeId, time: Duration, mut message: Message) {
        if let Some(append) = take_append(&mut message) {
            self.step_raft(from, time, message);
            // Without the snapshot it would only be rejected.
            return if self.raft.raft.raft_log.last_index() >= append.index {
                self.step_raft(from, time, append)
            };
        }
        let sender = Incarnation(message.from);
        skip_committed(&mut message, self.raft.raft.raft_log.committed);
        let from_leader =
            matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot);
        // An incarnation does not vote before it has caught up.
        if (self.outside.is_some() && !from_leader) || self.raft.step(message).is_err() {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        (peer.speaks_as, peer.active_at) = (Some(sender), Some(self.now));
        if from_leader && self.raft.raft.leader_id == sender.0 {
            self.led_at = Some(self.now);
            if self.outside.is_none() { self.clock.follow(self.raft.raft.term, time) } else { self.clock.set(time) }
        }
    }

    /// Returns the step's index, if Raft took it.
    pub(crate) fn propose(&mut self, step: &Step) -> Option<u64> {
        match conf_change(&self.ledger().seats, step) {
            Some(change) => self.raft.propose_conf_change(step.encode(), change).ok()?,
            None => self.raft.propose(step.encode(), Vec::new()).ok()?,
        }
        Some(self.raft.raft.raft_log.last_index())
    }

    pub(crate) fn begin_ready(&mut self) {
        let ready = self.raft.ready();
        if ready.entries().is_empty() && ready.snapshot().is_empty() {
            self.finish_ready(ready);
        } else {
            self.write_ready(ready);
        }
    }

    /// All that `ready` asked to have written is synced.
    pub(crate) fn finish_ready(&mut self, ready: Ready) {
        if ready.snapshot().is_empty() {
            return self.append_and_apply(ready);
        }
        let data = ready.snapshot().data.clone();
        let cost = cost::of(data.len(), cost::DECODING);
        let decode = move || Ledger::decode(&data).expect("it was decoded when it arrived");
        self.pause_for(cost, decode, |keeper, ledger| {
            keeper.come_in(&ledger);
            *keeper.raft.mut_store() = Log::new(ledger);
            keeper.append_and_apply(ready);
        });
    }

    fn append_and_apply(&mut self, mut ready: Ready) {
        for entry in ready.take_entries() {
            assert!(self.raft.mut_store().append(entry), "Raft left a gap in the log");
        }
        let mut messages = [ready.take_messages(), ready.take_persisted_messages()].concat();
        let (mut committed, reads) = (ready.take_committed_entries(), ready.take_read_states());
        let mut rest = self.raft.advance_append(ready);
        messages.append(&mut rest.take_messages());
        committed.append(&mut rest.take_committed_entries());

        messages.iter().for_each(|message| self.send_raft(message));
        self.apply_all(committed.into(), reads);
    }

    /// A large entry is applied to a copy of the ledger, on another thread.
    fn apply_all(&mut self, mut committed: VecDeque<Entry>, reads: Vec<ReadState>) {
        while let Some(entry) = committed.pop_front() {
            let merging = if Step::is_of_a_schedule(&entry.context) { crate::Chore::BRIEF } else { Default::default() };
            let cost = merging + cost::of(entry.context.len(), cost::DECODING);
            if !self.is_brief(cost) {
                let mut ledger = self.ledger().clone();
                return self.pause_for(
                    cost,
                    move || (apply(&mut ledger, &entry), ledger),
                    |keeper, (applied, ledger)| {
                        keeper.raft.mut_store().ledger = ledger;
                        if keeper.follow(applied) { keeper.apply_all(committed, reads) } else { keeper.step_out() }
                    },
                );
            }
            let applied = apply(&mut self.raft.mut_store().ledger, &entry);
            if !self.follow(applied) {
                return self.step_out();
            }
        }
        self.raft.advance_apply();
        self.raft.mut_store().trim();
        reads.iter().for_each(|read| self.finish_read(&read.request_ctx));
    }

    fn archive_old_records(&mut self) {
        let had_archive = self.has_archive();
        let trimmed = self.raft.mut_store().ledger.trim_history();
        if !trimmed.is_empty() {
            self.actions.push_back(Action::Archive(trimmed));
            if had_archive {
                self.archived = self.archived.max(self.history_begins());
            }
        }
    }

    /// False if the entry leaves this incarnation without a seat.
    fn follow(&mut self, Applied { change, is_loss }: Applied) -> bool {
        self.note_applied(self.ledger().tip.index);
        self.archive_old_records();
        if let Some(loss) = self.ledger().loss.filter(|_| is_loss) {
            self.actions.push_back(Action::Alarm(loss.to_string()));
        }
        let Some(change) = change else { return true };
        let seats = &self.ledger().seats;
        let is_seated = seats.are_valid() && seats.keeper_of(self.incarnation()).is_some();
        is_seated && self.raft.apply_conf_change(&change).is_ok()
    }
}

/// What follows from an entry, beyond the ledger.
struct Applied {
    change: Option<ConfChangeV2>,
    is_loss: bool,
}

fn apply(ledger: &mut Ledger, entry: &Entry) -> Applied {
    let step = Step::decode(&entry.context);
    let applied = Applied { change: conf_change(&ledger.seats, &step), is_loss: matches!(step, Step::Lose { .. }) };
    ledger.apply(entry.term, entry.index, step);
    applied
}

/// The entries that came with a snapshot, as the message that Raft would have sent next.
fn take_append(message: &mut Message) -> Option<Message> {
    let is_both = message.msg_type == MessageType::MsgSnapshot && !message.entries.is_empty();
    let snapshot = message.snapshot.as_ref().filter(|_| is_both)?.get_metadata();
    let (index, log_term, Message { from, to, term, .. }) = (snapshot.index, snapshot.term, &*message);
    let append = Message { from: *from, to: *to, term: *term, index, log_term, commit: index, ..Message::default() };
    Some(Message { msg_type: MessageType::MsgAppend, entries: message.take_entries(), ..append })
}

/// Raft ignores a whole message that begins before what is committed, as a batch does if copies of its first entries
/// overtook it. What is left is a message that the same leader could have sent, and Raft checks it as any other.
fn skip_committed(message: &mut Message, committed: u64) {
    if let Some(at) = message.entries.iter().position(|entry| entry.index == committed) {
        (message.index, message.log_term) = (committed, message.entries[at].term);
        message.entries = message.entries.as_slice()[at + 1..].into();
    }
}

fn conf_change(seats: &Seats, step: &Step) -> Option<ConfChangeV2> {
    match step {
        Step::Seat(voters) => Some(seats.change_to(voters)),
        Step::Unseat => Some(ConfChangeV2::default()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_taken_though_its_first_entries_were_committed_while_it_was_on_its_way() {
        let append = |last, commit| {
            let entries = (1..=last).map(|index| Entry { term: 1, index, ..Entry::default() }).collect();
            Message { msg_type: MessageType::MsgAppend, from: 2, to: 1, term: 1, entries, commit, ..Message::default() }
        };
        let mut follower = member(Incarnation(1), Log::default());
        follower.step(append(2, 2)).unwrap();
        let mut batch = append(5, 0);
        follower.step(batch.clone()).unwrap();
        assert_eq!(follower.raft.raft_log.last_index(), 2, "Raft no longer needs the help");
        skip_committed(&mut batch, 2);
        follower.step(batch).unwrap();
        assert_eq!(follower.raft.raft_log.last_index(), 5);
    }
}

//! Bulk messages: segments sent in rounds, under a window, until all have arrived or the connection is given up.
//!
//! Acknowledgements are sent so that they are counted, but the sender simply knows what is missing.

use std::time::Duration;

use poletop_record::Time;

use super::{Content, Crossing, Message, Transport};
use crate::agenda::{Agenda, Event};
use crate::board::Incarnation;

const SEGMENT_BYTES: usize = 1_160;
const FIRST_WINDOW: usize = 10;
const LARGEST_WINDOW: usize = 256;
/// Beyond the round trip, before a segment is taken to be lost.
const ACK_DELAY: Duration = Duration::from_millis(10);
/// How long a message waits for a peer that has not been heard lately, and for one that has.
const GIVE_UP: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a peer that does not answer is tried, however many messages wait for it.
const STALL_PING: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId(u64);

#[derive(Clone, Copy)]
pub struct Segment {
    transfer: TransferId,
    index: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Addressee {
    Controller,
    Keeper,
}

pub struct Transfer {
    pub from: usize,
    to: usize,
    /// Known once the connection is up. The message dies with that start of the receiver.
    receiver: Option<Incarnation>,
    addressee: Addressee,
    bytes: Vec<u8>,
    /// By segment.
    arrived: Vec<bool>,
    missing: usize,
    window: usize,
    /// Of the last round's segments.
    in_flight: usize,
    progressed: Time,
}

impl Transfer {
    /// The segments for the next round, each with its length.
    fn next_window(&mut self) -> Vec<(usize, usize)> {
        self.window = match self.in_flight {
            0 => (self.window * 2).min(LARGEST_WINDOW),
            _ => (self.window * 7 / 10).max(2),
        };
        let length = |index: usize| (self.bytes.len() - index * SEGMENT_BYTES).min(SEGMENT_BYTES);
        let missing = (0..self.arrived.len()).filter(|&index| !self.arrived[index]);
        let segments: Vec<_> = missing.take(self.window).map(|index| (index, length(index))).collect();
        self.in_flight = segments.len();
        segments
    }
}

impl Transport {
    pub fn send_bulk(&mut self, from: usize, to: usize, addressee: Addressee, bytes: Vec<u8>, agenda: &mut Agenda) {
        // As in the daemon, a sender that grows impatient and repeats itself adds nothing to what waits for a dial.
        let is_waiting = |it: &&Transfer| (it.from, it.to, it.receiver.is_none()) == (from, to, true);
        if self.transfers.values().filter(is_waiting).any(|it| it.addressee == addressee && it.bytes == bytes) {
            return;
        }
        self.transfers_begun += 1;
        let (id, segments) = (TransferId(self.transfers_begun), bytes.len().div_ceil(SEGMENT_BYTES).max(1));
        let transfer = Transfer {
            from,
            to,
            receiver: None,
            addressee,
            bytes,
            arrived: vec![false; segments],
            missing: segments,
            window: FIRST_WINDOW / 2,
            in_flight: 0,
            progressed: agenda.now,
        };
        self.transfers.insert(id, transfer);
        self.next_round(id, agenda);
    }

    pub fn next_round(&mut self, id: TransferId, agenda: &mut Agenda) {
        let Some(mut transfer) = self.transfers.remove(&id) else { return };
        let (from, to, stalled) = (transfer.from, transfer.to, agenda.now - transfer.progressed);
        let link = self.network.conditions(from, to);
        let round = Duration::from_secs_f64((2.0 * link.delay_ms + link.jitter_ms) / 1000.0) + ACK_DELAY;
        let peer = self.endpoints[from].peers.entry(to).or_default();
        let is_within = |time: Option<Time>, span| time.is_some_and(|time| agenda.now - time < span);
        if stalled > if is_within(peer.heard, IDLE_TIMEOUT) { IDLE_TIMEOUT } else { GIVE_UP } {
            return;
        }
        let is_stuck = stalled > STALL_PING + round && !is_within(peer.answered, STALL_PING + round);
        let must_wait = is_stuck && is_within(peer.probed, STALL_PING);
        if is_stuck && !must_wait {
            peer.probed = Some(agenda.now);
        }
        if !must_wait
            && !self.endpoints[from].is_paused
            && let Some(receiver) = self.connect(from, to, agenda)
        {
            if *transfer.receiver.get_or_insert(receiver) != receiver {
                return;
            }
            for (index, length) in transfer.next_window() {
                self.emit(from, receiver, length, Content::Segment(Segment { transfer: id, index }), agenda);
            }
        }
        agenda.after(round.max(stalled.min(STALL_PING) / 2), Event::Round(id));
        self.transfers.insert(id, transfer);
    }

    pub(super) fn hear_segment(
        &mut self,
        board: usize,
        from: Incarnation,
        segment: Segment,
        agenda: &mut Agenda,
    ) -> Option<Message> {
        if segment.index.is_multiple_of(2) {
            self.emit(board, from, 0, Content::Ack, agenda);
        }
        if self.is_here(from.board) {
            return self.note_arrival(segment, agenda.now);
        }
        let to = Incarnation { board, start: self.endpoints[board].start };
        self.outbox.push(Crossing::Heard { from: from.board, to, segment });
        None
    }

    /// At the sender. Gives the message if that was the last of it.
    pub fn note_arrival(&mut self, Segment { transfer: id, index }: Segment, now: Time) -> Option<Message> {
        let transfer = self.transfers.get_mut(&id).filter(|transfer| !transfer.arrived[index])?;
        transfer.arrived[index] = true;
        transfer.missing -= 1;
        transfer.in_flight = transfer.in_flight.saturating_sub(1);
        transfer.progressed = now;
        if transfer.missing > 0 {
            return None;
        }
        self.transfers.remove(&id).map(|whole| Message::Bulk(whole.addressee, whole.bytes))
    }
}

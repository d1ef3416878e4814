//! Messages that are longer than a datagram.
//!
//! The sender sends the first few pieces, and keeps the message for a while. The receiver asks for those that it lacks, a
//! *window* at a time. So only what was lost is sent again, and no faster than it arrives. Nothing is acknowledged: a
//! message of a few pieces, none of them lost, draws no reply.
//!
//! A note is *urgent*. All its pieces go at once, and it is soon given up, since a newer one will have replaced it.
//! A gateway's reply begins in the same way, so that it takes one round trip on a good link. But a narrow link drops the
//! end of that burst every time, so what a reply lacks is asked for a window at a time, as with any other message.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock::PeerClock;
use crate::Instant;
use crate::budget::Budget;
use crate::message::{Message, encode};
use crate::timing::{PATIENCE, TICK};

/// Leaves room in a datagram for its stamp and the fragment's own header.
pub const PIECE: usize = super::MAX_PLAIN - 32;
const MOST_PIECES: usize = 2_048;
/// No longer message can be sent. The compiler refuses a plan that would need one.
pub const LONGEST_MESSAGE: usize = MOST_PIECES * PIECE;
/// What is held for one peer, in each direction.
const MOST_MESSAGES: usize = 8;
const MOST_HELD_PIECES: usize = 2 * MOST_PIECES;

/// A quarter of a second at 256 kbit/s.
const FIRST_WINDOW: usize = 8;
const LEAST_WINDOW: usize = 4;
const MOST_WINDOW: usize = 64;
/// However it is asked for, a message is sent no more often than this, unless its owner sends it again.
const MOST_COPIES: usize = 4;
/// How often a receiver asks in vain, before it waits for the message to be sent again.
const MOST_ASKS: u8 = 6;
const MOST_URGENT_ASKS: u8 = 2;
/// How long either end keeps a message that the other has said nothing of.
const LIFE: Duration = Duration::from_secs(5);
/// For this long after a piece was asked for, sending the message again adds nothing. And for this long after the message
/// is whole, a piece of it is taken for a second copy.
const UNDER_WAY: Duration = Duration::from_millis(500);
/// The pieces of a reply come this far apart on a link of 64 kbit/s, whatever its round trip.
const PIECES_APART: Duration = Duration::from_millis(150);
/// A reply of which nothing has come for this long is not worth waiting for.
const REPLY_STALLED: Duration = Duration::from_millis(600);

const _: () = assert!(poletop_plan::Assignment::LONGEST < LONGEST_MESSAGE / 2, "revocations need room beside it");
const _: () = assert!(poletop_plan::permit::Terms::LONGEST < LONGEST_MESSAGE - 50_000, "a permit has more than names");
const _: () = assert!(poletop_plan::Rows::MOST_BYTES < LONGEST_MESSAGE / 2, "bands need room beside them");

/// Of a whole message, or of its first piece.
fn is_a_reply(bytes: &[u8]) -> bool {
    bytes.first() == encode(&Message::Reply(Vec::new())).first()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    id: u32,
    index: u16,
    count: u16,
    /// For an urgent message, how many milliseconds ago it was made. The ages in it are as of then.
    urgent_for_ms: Option<u16>,
    bytes: Vec<u8>,
}

/// Asks for some pieces of a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lacking {
    id: u32,
    indexes: Vec<u16>,
}

/// The long messages that have lately been sent to one peer.
pub struct Outgoing {
    messages: Vec<Kept>,
    /// Of pieces that are asked for.
    pace: Budget<128, 2>,
}

struct Kept {
    id: u32,
    bytes: Vec<u8>,
    /// When it was made, if it is urgent.
    urgent_since: Option<Instant>,
    asked_for: Instant,
    /// How often its owner has sent it before.
    repeats: usize,
    pieces_left: usize,
    expires: Instant,
}

impl Default for Outgoing {
    fn default() -> Outgoing {
        Outgoing { messages: Vec::new(), pace: Budget::FULL }
    }
}

impl Outgoing {
    /// Gives the pieces to send now. A message that is still kept goes under its old id, and so fills the same gaps.
    /// A full queue drops the end of every burst, so each time it begins with another piece.
    pub fn begin(&mut self, now: Instant, id: u32, bytes: Vec<u8>, is_urgent: bool) -> Vec<Fragment> {
        let before = self.messages.extract_if(.., |kept| kept.bytes == bytes).next();
        let (id, asked_for, repeats) =
            before.map_or((id, Instant::LONG_AGO, 0), |before| (before.id, before.asked_for, before.repeats + 1));
        let count = bytes.len().div_ceil(PIECE);
        let (life, first) = match is_urgent {
            true => (TICK * 2, count),
            false if now - asked_for < UNDER_WAY => (LIFE, 0),
            false => (LIFE, count.min(FIRST_WINDOW)),
        };
        let (urgent_since, pieces_left) = (is_urgent.then_some(now), count * MOST_COPIES);
        let mut kept = Kept { id, bytes, urgent_since, asked_for, repeats, pieces_left, expires: now + life };
        let indexes = (0..first).map(|turn| ((turn + repeats) % first) as u16);
        let pieces = indexes.filter_map(|index| kept.piece(is_urgent.then_some(Duration::ZERO), index)).collect();
        if is_urgent && is_a_reply(&kept.bytes) {
            // A host asks one question at a time, and old replies must not crowd the notes out.
            self.messages.retain(|earlier| !is_a_reply(&earlier.bytes));
            (kept.urgent_since, kept.expires) = (None, now + LIFE);
        }
        make_room(&mut self.messages, count, |kept| (kept.expires, kept.bytes.len().div_ceil(PIECE)));
        self.messages.push(kept);
        pieces
    }

    /// A strained node does not repair its notes, since they may have been lost to a full link.
    pub fn answer(&mut self, now: Instant, lacking: &Lacking, clock: &PeerClock, is_strained: bool) -> Vec<Fragment> {
        let kept = self.messages.iter_mut().find(|kept| kept.id == lacking.id && now < kept.expires);
        let Some(kept) = kept.filter(|kept| kept.urgent_since.is_none() || !is_strained) else { return Vec::new() };
        let age = kept.urgent_since.map(|since| clock.age(since, now).unwrap_or(Duration::MAX));
        let indexes = lacking.indexes.iter().take(MOST_WINDOW.min(kept.pieces_left));
        let pieces: Vec<_> =
            indexes.map_while(|&index| kept.piece(age, index).filter(|_| self.pace.take(now))).collect();
        kept.pieces_left -= pieces.len();
        if kept.urgent_since.is_none() && !pieces.is_empty() {
            (kept.asked_for, kept.expires) = (now, now + LIFE);
        }
        pieces
    }

    /// Says whether any is left.
    pub fn forget_the_old(&mut self, now: Instant) -> bool {
        self.messages.retain(|kept| now < kept.expires);
        !self.messages.is_empty()
    }
}

impl Kept {
    /// `age` is that of an urgent message.
    fn piece(&self, age: Option<Duration>, index: u16) -> Option<Fragment> {
        Some(Fragment {
            id: self.id,
            index,
            count: self.bytes.len().div_ceil(PIECE) as u16,
            urgent_for_ms: age.map(|age| age.as_micros().div_ceil(1_000).try_into().unwrap_or(u16::MAX)),
            bytes: self.bytes.chunks(PIECE).nth(index.into())?.to_vec(),
        })
    }
}

/// Drops those that would expire first. `measure` gives when one expires, and its pieces.
fn make_room<T>(held: &mut Vec<T>, pieces: usize, measure: impl Fn(&T) -> (Instant, usize)) {
    held.sort_by_key(|it| std::cmp::Reverse(measure(it).0));
    while held.len() >= MOST_MESSAGES || held.iter().map(|it| measure(it).1).sum::<usize>() + pieces > MOST_HELD_PIECES
    {
        held.pop();
    }
}

/// What one peer has partly sent.
#[derive(Default)]
pub struct Incoming {
    partial: Vec<Partial>,
    /// The last few messages to be whole, and when. A second copy of one is not worth completing.
    finished: Vec<(u32, Instant)>,
}

struct Partial {
    id: u32,
    /// No later than the message was made.
    made: Instant,
    pieces: Vec<Option<Vec<u8>>>,
    lacking: usize,
    is_urgent: bool,
    /// It is known to be, once its first piece has come.
    is_a_reply: bool,
    window: Window,
    heard: Instant,
    /// Since then.
    asks: u8,
    is_second_copy: bool,
}

/// The pieces that are on their way. They are the first of those that are lacking.
struct Window {
    size: usize,
    opened: Instant,
    /// The index after its last piece.
    end: usize,
    awaited: usize,
}

impl Incoming {
    /// The whole message once its last piece is here, with a time no later than it was made.
    pub fn add(&mut self, now: Instant, sent: Instant, fragment: Fragment) -> Option<(Instant, Vec<u8>)> {
        let Fragment { id, index, count, urgent_for_ms, bytes } = fragment;
        let (index, count) = (usize::from(index), usize::from(count));
        if index >= count || count > MOST_PIECES {
            return None;
        }
        let known = self.partial.iter().position(|partial| partial.id == id && partial.pieces.len() == count);
        let at = known.unwrap_or_else(|| self.begin(now, id, count, urgent_for_ms.is_some()));
        let is_second_copy = self.finished.iter().any(|&(it, when)| it == id && now - when < UNDER_WAY);
        let partial = &mut self.partial[at];
        // The sender's clock may run a little slow.
        partial.made = partial.made.min(sent - Duration::from_micros(u64::from(urgent_for_ms.unwrap_or(0)) * 1_001));
        (partial.heard, partial.asks, partial.is_second_copy) = (now, 0, is_second_copy);
        if index == 0 && partial.is_urgent && is_a_reply(&bytes) {
            (partial.is_urgent, partial.is_a_reply) = (false, true);
            partial.window.size = partial.window.size.min(FIRST_WINDOW);
        }
        if partial.pieces[index].replace(bytes).is_none() {
            partial.lacking -= 1;
            partial.window.awaited -= usize::from(index < partial.window.end);
        }
        let whole = (partial.lacking == 0).then(|| self.partial.swap_remove(at))?;
        self.finished.truncate(MOST_MESSAGES - 1);
        self.finished.insert(0, (id, now));
        Some((whole.made, whole.pieces.into_iter().flatten().flatten().collect()))
    }

    fn begin(&mut self, now: Instant, id: u32, count: usize, is_urgent: bool) -> usize {
        make_room(&mut self.partial, count, |partial| (partial.expires(), partial.pieces.len()));
        let size = if is_urgent { count } else { count.min(FIRST_WINDOW) };
        self.partial.push(Partial {
            id,
            made: Instant::NEVER,
            pieces: vec![None; count],
            lacking: count,
            is_urgent,
            is_a_reply: false,
            window: Window { size, opened: now, end: size, awaited: size },
            heard: now,
            asks: 0,
            is_second_copy: false,
        });
        self.partial.len() - 1
    }

    /// When something must next be asked for. `timeout` is how long a reply may take.
    pub fn next_ask(&self, timeout: Duration) -> Instant {
        self.partial.iter().map(|partial| partial.next_ask(timeout)).min().unwrap_or(Instant::NEVER)
    }

    pub fn has_a_reply_under_way(&self, now: Instant) -> bool {
        self.partial.iter().any(|it| it.is_a_reply && !it.is_second_copy && now - it.heard < REPLY_STALLED)
    }

    /// Those that are due.
    pub fn asks(&mut self, now: Instant, timeout: Duration) -> impl Iterator<Item = Lacking> {
        self.partial.iter_mut().filter(move |it| it.next_ask(timeout) <= now).map(move |it| it.ask(now, timeout))
    }

    /// Says whether any is left.
    pub fn forget_the_old(&mut self, now: Instant) -> bool {
        self.partial.retain(|partial| now < partial.expires());
        !self.partial.is_empty()
    }
}

impl Partial {
    fn expires(&self) -> Instant {
        self.heard + if self.is_urgent { PATIENCE } else { LIFE }
    }

    fn next_ask(&self, timeout: Duration) -> Instant {
        if self.is_second_copy || self.asks >= if self.is_urgent { MOST_URGENT_ASKS } else { MOST_ASKS } {
            Instant::NEVER
        } else if self.window.awaited == 0 {
            self.heard
        } else {
            let timeout = if self.is_a_reply { timeout.max(PIECES_APART) } else { timeout };
            self.heard.max(self.window.opened) + timeout * u32::from(self.asks.max(1))
        }
    }

    /// The window doubles while nearly all of it comes as soon as one reply would. A stray loss says nothing of a full
    /// link, but a queue does, and so do many losses.
    fn ask(&mut self, now: Instant, timeout: Duration) -> Lacking {
        let Window { size, opened, awaited, .. } = self.window;
        let size = match self.is_urgent {
            true => MOST_WINDOW,
            false if awaited <= size / 8 && self.heard - opened <= timeout => (size * 2).min(MOST_WINDOW),
            false => (size / 2).max(LEAST_WINDOW),
        };
        let lacking = (0..).zip(&self.pieces).filter(|(_, piece)| piece.is_none());
        let indexes: Vec<u16> = lacking.map(|(index, _)| index).take(size).collect();
        let end = indexes.last().map_or(0, |&last| usize::from(last) + 1);
        (self.window, self.asks) = (Window { size, opened: now, end, awaited: indexes.len() }, self.asks + 1);
        Lacking { id: self.id, indexes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_is_sent_again_gets_through_a_queue_that_has_room_for_one_piece() {
        let (mut outgoing, mut incoming, message) = (Outgoing::default(), Incoming::default(), vec![7; 3 * PIECE]);
        let arrived = [1, 2, 3].map(|second| {
            let now = Instant(second * 1_000_000);
            incoming.add(now, now, outgoing.begin(now, second as u32, message.clone(), false).remove(0)).is_some()
        });
        assert_eq!(arrived, [false, false, true]);
    }
}

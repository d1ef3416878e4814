//! One handshake's keys, and the layout of datagrams.

use std::time::Duration;

use super::security::Cipher;
use crate::Instant;

/// Names a session at its receiver. Each end chooses its own, at random.
pub type Index = [u8; 3];

/// A datagram's first byte. All are below 0x40, where QUIC's begin, so the two can share a socket.
pub const HELLO: u8 = 0x21;
pub const WELCOME: u8 = 0x22;
pub const DATA: u8 = 0x23;
/// The receiver of a datagram has no such session. Anyone could say that, so it only prompts a new handshake.
pub const RESET: u8 = 0x24;

/// The kind, the receiver's index and a counter.
pub const HEADER_BYTES: usize = 8;

/// Nothing is taken on a session that is this old, so no datagram can be held back until its stamp has wrapped round.
pub const LONGEST_SESSION: Duration = Duration::from_secs(2 * 86_400);

pub struct Session {
    pub ours: Index,
    pub theirs: Index,
    /// Of the peer's start that made it.
    pub boot: u64,
    pub opened: Instant,
    cipher: Box<dyn Cipher>,
    sent: u32,
    /// The highest counter received, and a bit for it and each of the 127 before.
    highest: u32,
    seen: u128,
    /// The highest counter at the last [tally](Session::tally), and at the one before.
    tallied: [u32; 2],
}

pub enum Refusal {
    Forged,
    Replayed,
}

impl Session {
    pub fn new(ours: Index, theirs: Index, boot: u64, opened: Instant, cipher: Box<dyn Cipher>) -> Session {
        Session { ours, theirs, boot, opened, cipher, sent: 0, highest: 0, seen: 1, tallied: [0; 2] }
    }

    /// Whether it is time for new keys. There are as many counters again, and as much time again, to use meanwhile.
    pub fn is_worn(&self, now: Instant) -> bool {
        self.sent > u32::MAX / 2 || now - self.opened > LONGEST_SESSION / 2
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now - self.opened > LONGEST_SESSION
    }

    pub fn seal(&mut self, plain: &[u8]) -> Option<Vec<u8>> {
        self.sent = self.sent.checked_add(1)?;
        let mut datagram = Vec::with_capacity(HEADER_BYTES + plain.len() + super::security::TAG_BYTES);
        datagram.push(DATA);
        datagram.extend(self.theirs.into_iter().chain(self.sent.to_le_bytes()));
        self.cipher.encrypt(self.sent, plain, &mut datagram);
        Some(datagram)
    }

    /// Says of each datagram whether it came, for those that were sent before the last tally and have not been told of.
    /// Any that was only held back has come by now.
    pub fn tally(&mut self) -> impl Iterator<Item = bool> + use<> {
        let ([last, before], highest, seen) = (self.tallied, self.highest, self.seen);
        self.tallied = [highest, last];
        (highest - last..(highest - before).min(u128::BITS)).rev().map(move |behind| seen >> behind & 1 == 1)
    }

    /// `rest` is what follows the index.
    pub fn open(&mut self, rest: &[u8], plain: &mut Vec<u8>) -> Result<(), Refusal> {
        let (counter, sealed) = rest.split_first_chunk().ok_or(Refusal::Forged)?;
        let counter = u32::from_le_bytes(*counter);
        if self.highest.checked_sub(counter).is_some_and(|behind| behind >= u128::BITS || self.seen >> behind & 1 == 1)
        {
            return Err(Refusal::Replayed);
        }
        if !self.cipher.decrypt(counter, sealed, plain) {
            return Err(Refusal::Forged);
        }
        self.seen = self.seen.unbounded_shl(counter.saturating_sub(self.highest));
        self.highest = self.highest.max(counter);
        self.seen |= 1 << (self.highest - counter);
        Ok(())
    }
}

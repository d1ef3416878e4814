//! One handshake's keys, and the datagrams that have been made and taken with them.

use std::time::Duration;

use poletop_plan::KeyGeneration;

use super::clock::{Stamp, millis};
use super::header::{Header, Index};
use super::security::{Agreed, Cipher, TAG_BYTES};
use crate::Instant;

/// Nothing is taken on a session that is this old, so no datagram can be held back until its stamp has wrapped round.
pub const LONGEST_SESSION: Duration = Duration::from_secs(2 * 86_400);

/// Most datagrams fit in this.
const USUAL_BYTES: usize = 64;

pub struct Session {
    pub ours: Index,
    pub theirs: Index,
    /// Of the peer's start that made it.
    pub boot: u64,
    pub opened: Instant,
    /// Of the peer's key.
    pub key_generation: KeyGeneration,
    /// This node has changed its key since.
    pub has_our_old_key: bool,
    cipher: Box<dyn Cipher>,
    pub secret: [u8; 32],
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
    pub fn new(ours: Index, theirs: Index, boot: u64, opened: Instant, agreed: Agreed) -> Session {
        let Agreed { key_generation, cipher, secret, .. } = agreed;
        Session {
            ours,
            theirs,
            boot,
            opened,
            key_generation,
            has_our_old_key: false,
            cipher,
            secret,
            sent: 0,
            highest: 0,
            seen: 1,
            tallied: [0; 2],
        }
    }

    /// Whether it is time for new keys. There are as many counters again, and as much time again, to use meanwhile.
    pub fn is_worn(&self, now: Instant) -> bool {
        self.has_our_old_key || self.sent > u32::MAX / 2 || now - self.opened > LONGEST_SESSION / 2
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now - self.opened > LONGEST_SESSION
    }

    /// For the next datagram. Its receiver `can_guess` the time if it has been heard lately.
    pub fn next_header(&mut self, stamp: &Stamp, can_guess: bool) -> Option<Header> {
        self.sent = Some(self.sent + 1).filter(|&sent| sent < u32::MAX)?;
        Some(Header::new(self.theirs, self.sent, stamp, can_guess && self.highest > 0))
    }

    /// `fill` adds the messages to `plain`.
    pub fn seal(&self, header: Header, stamp: &Stamp, plain: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(USUAL_BYTES);
        plain.clear();
        header.write(stamp, &mut datagram, plain);
        fill(plain);
        datagram.reserve_exact(plain.len() + TAG_BYTES);
        self.cipher.encrypt(header.nonce(), plain, &mut datagram);
        datagram
    }

    /// Says of each datagram whether it came, for those that were sent before the last tally and have not been told of.
    /// Any that was only held back has come by now.
    pub fn tally(&mut self) -> impl Iterator<Item = bool> + use<> {
        let ([last, before], highest, seen) = (self.tallied, self.highest, self.seen);
        self.tallied = [highest, last];
        (highest - last..(highest - before).min(u128::BITS)).rev().map(move |behind| seen >> behind & 1 == 1)
    }

    /// Gives the header with its numbers whole. A datagram of another session with this index is never taken for a replay.
    pub fn open(
        &mut self,
        header: Header,
        sealed: &[u8],
        now: Instant,
        plain: &mut Vec<u8>,
    ) -> Result<Header, Refusal> {
        let header = header.widened(self.highest.saturating_sub(2 * u128::BITS), millis(now.0));
        if !self.cipher.decrypt(header.nonce(), sealed, plain) {
            return Err(Refusal::Forged);
        }
        let counter = header.counter();
        if self.highest.checked_sub(counter).is_some_and(|behind| behind >= u128::BITS || self.seen >> behind & 1 == 1)
        {
            return Err(Refusal::Replayed);
        }
        self.seen = self.seen.unbounded_shl(counter.saturating_sub(self.highest));
        self.highest = self.highest.max(counter);
        self.seen |= 1 << (self.highest - counter);
        Ok(header)
    }
}

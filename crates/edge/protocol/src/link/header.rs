//! What comes before the messages of a datagram, in its two forms.
//!
//! | bits | in the clear: kind, index, counter, receiver's clock | encrypted: sender's clock, lag |
//! | --- | --- | --- |
//! | long | 8, 24, 32, 32 | 32, 8 to 32 |
//! | short | 3, 11, 10, 16 | 16, 8 |
//!
//! The short form has only the low bits of each number, and its receiver guesses the rest. The whole counter and the whole of the
//! receiver's clock are the cipher's nonce. So a wrong guess fails as a forgery does, and no datagram can be held back until it looks young.

use super::clock::Stamp;

/// Names a session at its receiver. Each end chooses its own, at random.
pub type Index = [u8; 3];

/// A datagram's first byte. All are below 0x40, where QUIC's begin, so the two can share a socket. Any below these is short.
pub const HELLO: u8 = 0x21;
pub const WELCOME: u8 = 0x22;
const LONG: u8 = 0x23;
/// The receiver of a datagram has no such session. Anyone could say that, so it only prompts a new handshake.
pub const RESET: u8 = 0x24;
/// The receiver of a `HELLO` has too many, and asks for proof of the caller's address. Earlier releases ignore this.
pub const CHALLENGE: u8 = 0x25;
/// A `HELLO` with the token of a `CHALLENGE`.
pub const PROVEN_HELLO: u8 = 0x26;

/// The most that is in the clear.
pub const HEADER_BYTES: usize = 12;
/// How many indexes fit the short form.
pub const SHORT_INDEXES: u32 = 1 << 11;
const COUNTER_BITS: u32 = 10;
const CLOCK_BITS: u32 = 16;
/// What a short lag of zero stands for. The allowance for drift can make a lag a little less than nothing.
const LEAST_LAG_MS: i16 = -8;
const NO_LAG: u8 = u8::MAX;

#[derive(Clone, Copy)]
pub struct Header {
    pub index: Index,
    counter: u32,
    receivers: u32,
    is_short: bool,
}

pub fn index_of(number: u32) -> Index {
    let [a, b, c, _] = number.to_le_bytes();
    [a, b, c]
}

/// The first number from `least` on whose low `bits` are those of `low`.
fn widen(low: u32, bits: u32, least: u32) -> u32 {
    least.wrapping_add(low.wrapping_sub(least) % (1 << bits))
}

fn nearest_time(low: u32, guess: u32) -> u32 {
    widen(low, CLOCK_BITS, guess.wrapping_sub(1 << (CLOCK_BITS - 1)))
}

fn short_lag(lag_ms: Option<i16>) -> Option<u8> {
    let Some(lag_ms) = lag_ms else { return Some(NO_LAG) };
    u8::try_from(lag_ms.checked_sub(LEAST_LAG_MS)?).ok().filter(|&lag| lag != NO_LAG)
}

impl Header {
    /// It is short if the receiver `can_guess`, and its numbers fit.
    pub fn new(index @ [a, b, c]: Index, counter: u32, stamp: &Stamp, can_guess: bool) -> Header {
        let fits = u32::from_le_bytes([a, b, c, 0]) < SHORT_INDEXES && short_lag(stamp.lag_ms).is_some();
        Header { index, counter, receivers: stamp.receivers, is_short: can_guess && fits }
    }

    /// Adds each part to its buffer.
    pub fn write(&self, stamp: &Stamp, clear: &mut Vec<u8>, secret: &mut Vec<u8>) {
        let Header { index: [a, b, c], counter, receivers, is_short } = *self;
        if is_short {
            let index = u64::from(u16::from_le_bytes([a, b]));
            let low = |number: u32, bits: u32| u64::from(number % (1 << bits));
            let bits = (index << COUNTER_BITS | low(counter, COUNTER_BITS)) << CLOCK_BITS | low(receivers, CLOCK_BITS);
            clear.extend(&bits.to_be_bytes()[3..]);
            secret.extend((stamp.senders as u16).to_le_bytes().into_iter().chain(short_lag(stamp.lag_ms)));
        } else {
            clear.extend([[LONG, a, b, c], counter.to_le_bytes(), receivers.to_le_bytes()].as_flattened());
            secret.extend(crate::message::encode(&(stamp.senders.to_le_bytes(), stamp.lag_ms)));
        }
    }

    /// With what is encrypted. `None` unless the datagram is of a session.
    pub fn read(datagram: &[u8]) -> Option<(Header, &[u8])> {
        match *datagram {
            [a @ ..0x20, b, c, d, e, ref sealed @ ..] => {
                let (numbers, receivers) = (u32::from_be_bytes([0, a, b, c]), u16::from_be_bytes([d, e]).into());
                Some((
                    Header { index: index_of(numbers >> COUNTER_BITS), counter: numbers, receivers, is_short: true },
                    sealed,
                ))
            }
            [LONG, a, b, c, ref rest @ ..] => {
                let (numbers, sealed): ([[u8; 4]; 2], _) = postcard::take_from_bytes(rest).ok()?;
                let [counter, receivers] = numbers.map(u32::from_le_bytes);
                Some((Header { index: [a, b, c], counter, receivers, is_short: false }, sealed))
            }
            _ => None,
        }
    }

    /// With its numbers whole, if the counter is no less than this, and our clock reads so many milliseconds.
    pub fn widened(self, least_counter: u32, now_ms: u32) -> Header {
        if !self.is_short {
            return self;
        }
        Header {
            counter: widen(self.counter, COUNTER_BITS, least_counter),
            receivers: nearest_time(self.receivers, now_ms),
            ..self
        }
    }

    pub fn counter(&self) -> u32 {
        self.counter
    }

    pub fn nonce(&self) -> u64 {
        u64::from(self.receivers) << 32 | u64::from(self.counter)
    }

    /// With the messages. The sender's clock is thought to be so many milliseconds ahead of ours.
    pub fn read_stamp<'a>(&self, secret: &'a [u8], lead_ms: u32) -> Option<(Stamp, &'a [u8])> {
        let receivers = self.receivers;
        if self.is_short {
            let (&[a, b, lag], rest) = secret.split_first_chunk()?;
            let senders = nearest_time(u16::from_le_bytes([a, b]).into(), receivers.wrapping_add(lead_ms));
            Some((Stamp { senders, receivers, lag_ms: (lag != NO_LAG).then(|| i16::from(lag) + LEAST_LAG_MS) }, rest))
        } else {
            let ((senders, lag_ms), rest) = postcard::take_from_bytes(secret).ok()?;
            Some((Stamp { senders: u32::from_le_bytes(senders), receivers, lag_ms }, rest))
        }
    }
}

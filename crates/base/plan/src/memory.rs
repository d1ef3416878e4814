//! How much memory the process has left, for those who take in what a thief may have sealed.
//!
//! What a slice or a snapshot will need cannot be told from its size, so the memory in use is measured as the work goes on.

use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec_with_limit};
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

/// One part in this many is kept for taking in a revocation, and for all that is not measured first.
const RESERVE: usize = 4;
/// Bytes that are decoded between two looks at the memory. They cannot give more than a frame's rows.
const STRETCH: usize = 256;

#[derive(Clone, Copy)]
pub struct Memory {
    limit: usize,
    reserve: usize,
    in_use: fn() -> usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    Damaged,
    /// It may do another time.
    NoRoom,
}

impl Memory {
    pub const UNLIMITED: Memory = Memory { limit: usize::MAX, reserve: 0, in_use: || 0 };

    /// In bytes. `in_use` must be cheap.
    pub fn new(limit: usize, in_use: fn() -> usize) -> Memory {
        Memory { limit, reserve: limit / RESERVE, in_use }
    }

    pub fn with_its_reserve(self) -> Memory {
        Memory { reserve: 0, ..self }
    }

    pub fn spare(self) -> usize {
        (self.limit - self.reserve).saturating_sub((self.in_use)())
    }

    /// Whether so little is spare that hardly any slice could be taken.
    pub fn is_short(self) -> bool {
        self.spare() <= self.reserve / RESERVE
    }

    /// To no more than `longest` bytes, nor half of what is spare.
    pub fn inflate(self, bytes: &[u8], longest: usize) -> Result<Vec<u8>, Unread> {
        let room = self.spare() / 2;
        decompress_to_vec_with_limit(bytes, longest.min(room)).map_err(|error| match error.status {
            TINFLStatus::HasMoreOutput if room < longest => Unread::NoRoom,
            _ => Unread::Damaged,
        })
    }

    /// Gives up while a list still has room to double. That may be into the reserve, since it is then given up at once.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unread> {
        let (floor, is_out) = (self.spare().saturating_sub(self.reserve) / 2, std::cell::Cell::new(false));
        let watched = Watched { bytes: Slice::new(bytes), unwatched: 0, memory: self, floor, is_out: &is_out };
        let value = T::deserialize(&mut postcard::Deserializer::from_flavor(watched));
        value.map_err(|_| if is_out.get() { Unread::NoRoom } else { Unread::Damaged })
    }
}

/// At the fastest level, for [`Memory::inflate`].
pub fn deflate(bytes: &[u8]) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec(bytes, 1)
}

/// Bytes that come to an end when the spare memory is down to `floor`.
struct Watched<'de> {
    bytes: Slice<'de>,
    unwatched: usize,
    memory: Memory,
    floor: usize,
    is_out: &'de std::cell::Cell<bool>,
}

impl Watched<'_> {
    fn admit(&mut self, bytes: usize) -> postcard::Result<()> {
        self.unwatched = self.unwatched.saturating_add(bytes.max(1));
        if self.unwatched >= STRETCH {
            self.unwatched = 0;
            self.is_out.set(self.memory.spare() <= self.floor);
        }
        if self.is_out.get() { Err(postcard::Error::DeserializeUnexpectedEnd) } else { Ok(()) }
    }
}

impl<'de> Flavor<'de> for Watched<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.admit(1)?;
        self.bytes.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'de [u8]> {
        self.admit(count)?;
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.bytes.finalize()
    }
}

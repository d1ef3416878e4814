//! The link and transport layers of one connection: frames with their checksums, and the fragments that they carry. It does no I/O.

use std::io;
use std::time::Instant;

use crc::{CRC_16_DNP, Crc};

use crate::conversation::{ANSWER_WITHIN, TEST_AFTER};
use crate::listening::violation;

/// Of a request or a response. Every master can take so many bytes.
pub const LONGEST_FRAGMENT: usize = 2_048;

static CRC: Crc<u16> = Crc::<u16>::new(&CRC_16_DNP);
const START: [u8; 2] = [0x05, 0x64];
/// The start, the length, the control byte and two addresses. The length counts the last five of those bytes, and the data.
const HEADER: usize = 8;
/// A checksum follows the header, and so many bytes of data.
const BLOCK: usize = 16;
/// Of a fragment, in one frame.
const LONGEST_SEGMENT: usize = 249;

// A frame's control byte has these flags, and a function.
const FROM_MASTER: u8 = 0x80;
const PRIMARY: u8 = 0x40;
const COUNT_BIT: u8 = 0x20;

const RESET: u8 = 0;
const TEST: u8 = 2;
const CONFIRMED_DATA: u8 = 3;
const DATA: u8 = 4;
const REQUEST_STATUS: u8 = 9;
// The functions of replies.
const ACK: u8 = 0;
const NACK: u8 = 1;
const STATUS: u8 = 11;
const NOT_SUPPORTED: u8 = 15;

// A segment's first byte has these flags, and its number.
const FINAL: u8 = 0x80;
const FIRST: u8 = 0x40;
const NUMBERS: u8 = 64;

pub struct LinkLayer {
    address: u16,
    /// That of the first master that called. No other is heard on this connection.
    pub master: Option<u16>,
    /// Bytes that are not yet a whole frame.
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    /// The count bit of the next frame that is to be acknowledged, once the master has reset the link.
    count_bit: Option<bool>,
    /// The start of a fragment, and the number of its next segment.
    partial: Option<(Vec<u8>, u8)>,
    next_segment: u8,
    last_heard: Instant,
    is_testing: bool,
}

impl LinkLayer {
    pub fn new(address: u16, now: Instant) -> LinkLayer {
        LinkLayer {
            address,
            master: None,
            incoming: Vec::new(),
            outgoing: Vec::new(),
            count_bit: None,
            partial: None,
            next_segment: 0,
            last_heard: now,
            is_testing: false,
        }
    }

    /// Takes bytes from the master, and gives the fragments that they complete.
    pub fn receive(&mut self, now: Instant, bytes: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        self.incoming.extend(bytes);
        let mut fragments = Vec::new();
        while let Some((header, rest)) = self.incoming.split_at_checked(HEADER + 2) {
            let &[0x05, 0x64, length @ 5..=255, control, a, b, c, d] = checked(header)? else {
                return Err(violation("not a DNP3 frame"));
            };
            let length = usize::from(length - 5);
            let Some(blocks) = rest.get(..length + 2 * length.div_ceil(BLOCK)) else { break };
            let data = blocks.chunks(BLOCK + 2).map(checked).collect::<io::Result<Vec<_>>>()?.concat();
            self.incoming.drain(..HEADER + 2 + blocks.len());
            let (to, from) = (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]));
            if to == self.address && control & FROM_MASTER != 0 && self.master.is_none_or(|master| master == from) {
                (self.master, self.last_heard, self.is_testing) = (Some(from), now, false);
                fragments.extend(self.handle(control, &data)?);
            }
        }
        Ok(fragments)
    }

    fn handle(&mut self, control: u8, data: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match (control & 0x0f, self.count_bit) {
            _ if control & PRIMARY == 0 => {}
            (DATA, _) => return self.assemble(data),
            (RESET, _) => {
                self.count_bit = Some(true);
                self.write(ACK, &[]);
            }
            (TEST | CONFIRMED_DATA, None) => self.write(NACK, &[]),
            (TEST | CONFIRMED_DATA, Some(expected)) => {
                self.write(ACK, &[]);
                // With the other bit it is a repeat.
                if (control & COUNT_BIT != 0) == expected {
                    self.count_bit = Some(!expected);
                    return self.assemble(data);
                }
            }
            (REQUEST_STATUS, _) => self.write(STATUS, &[]),
            _ => self.write(NOT_SUPPORTED, &[]),
        }
        Ok(None)
    }

    /// A segment that is out of sequence is dropped, with the rest of its fragment.
    fn assemble(&mut self, segment: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let Some((&header, part)) = segment.split_first() else { return Ok(None) };
        let mut fragment = match self.partial.take() {
            _ if header & FIRST != 0 => Vec::new(),
            Some((start, next)) if next == header % NUMBERS => start,
            _ => return Ok(None),
        };
        fragment.extend(part);
        if fragment.len() > LONGEST_FRAGMENT {
            return Err(violation("a request of over 2,048 bytes"));
        }
        if header & FINAL != 0 {
            return Ok(Some(fragment));
        }
        self.partial = Some((fragment, (header % NUMBERS + 1) % NUMBERS));
        Ok(None)
    }

    /// Gives all the bytes that are now to be sent, these fragments among them.
    pub fn send(&mut self, now: Instant, fragments: Vec<Vec<u8>>) -> io::Result<Vec<u8>> {
        if now - self.last_heard > TEST_AFTER + ANSWER_WITHIN {
            let why = self.master.map_or("nothing was addressed to this `station`", |_| "the master does not answer");
            return Err(violation(why));
        }
        for segment in fragments.iter().flat_map(|fragment| segments(fragment)) {
            self.write(PRIMARY | DATA, &[&[segment.0 | self.next_segment], segment.1].concat());
            self.next_segment = (self.next_segment + 1) % NUMBERS;
        }
        if now - self.last_heard > TEST_AFTER && !self.is_testing {
            self.is_testing = true;
            self.write(PRIMARY | REQUEST_STATUS, &[]);
        }
        Ok(std::mem::take(&mut self.outgoing))
    }

    fn write(&mut self, control: u8, data: &[u8]) {
        if let Some(master) = self.master {
            self.outgoing.extend(frame(control, master, self.address, data));
        }
    }
}

/// Each with its flags.
fn segments(fragment: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    let count = fragment.len().div_ceil(LONGEST_SEGMENT);
    let flags = move |at| (FIRST * u8::from(at == 0)) | (FINAL * u8::from(at + 1 == count));
    fragment.chunks(LONGEST_SEGMENT).enumerate().map(move |(at, part)| (flags(at), part))
}

pub fn frame(control: u8, to: u16, from: u16, data: &[u8]) -> Vec<u8> {
    let header = [START, [5 + data.len() as u8, control], to.to_le_bytes(), from.to_le_bytes()].concat();
    let blocks = [&header[..]].into_iter().chain(data.chunks(BLOCK));
    blocks.flat_map(|block| [block, &CRC.checksum(block).to_le_bytes()].concat()).collect()
}

/// Takes the checksum off a block.
fn checked(block: &[u8]) -> io::Result<&[u8]> {
    let sound = block.split_last_chunk().filter(|(data, sum)| CRC.checksum(data).to_le_bytes() == **sum);
    sound.map(|(data, _)| data).ok_or_else(|| violation("a frame with a wrong checksum"))
}

//! Messages longer than a packet.

use std::collections::VecDeque;

use crate::MAX_PACKET;
use crate::wire::Message;

/// Leaves room for the tag, a clock and the fragment's own header.
pub const PIECE: usize = MAX_PACKET - 40;
const MOST_PIECES: usize = 4_096;
const MOST_PARTIAL_MESSAGES: usize = 16;

fn id_of(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub fn split(bytes: &[u8]) -> impl Iterator<Item = Message> + '_ {
    let id = id_of(bytes);
    let count = u16::try_from(bytes.len().div_ceil(PIECE)).unwrap_or(0);
    (0..count).zip(bytes.chunks(PIECE)).map(move |(index, piece)| Message::Fragment {
        id,
        index,
        count,
        bytes: piece.to_vec(),
    })
}

#[derive(Default)]
pub struct Reassembly {
    partial: VecDeque<Partial>,
}

struct Partial {
    id: u32,
    pieces: Vec<Option<Vec<u8>>>,
}

impl Reassembly {
    /// The whole message, once its last piece is here.
    pub fn add(&mut self, id: u32, index: u16, count: u16, bytes: Vec<u8>) -> Option<Vec<u8>> {
        let (index, count) = (usize::from(index), usize::from(count));
        if index >= count || count > MOST_PIECES {
            return None;
        }
        let known = self.partial.iter().position(|partial| partial.id == id && partial.pieces.len() == count);
        let at = known.unwrap_or_else(|| self.begin(id, count));
        self.partial[at].pieces[index] = Some(bytes);
        if self.partial[at].pieces.contains(&None) {
            return None;
        }
        let whole: Vec<u8> = self.partial.remove(at)?.pieces.into_iter().flatten().flatten().collect();
        // Two messages may share an id by chance, and a mixture of their pieces must not pass for either.
        (id_of(&whole) == id).then_some(whole)
    }

    fn begin(&mut self, id: u32, count: usize) -> usize {
        while self.partial.len() == MOST_PARTIAL_MESSAGES
            || self.partial.iter().map(|partial| partial.pieces.len()).sum::<usize>() + count > 2 * MOST_PIECES
        {
            self.partial.pop_front();
        }
        self.partial.push_back(Partial { id, pieces: vec![None; count] });
        self.partial.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resend_fills_the_gaps_of_the_first_attempt() {
        let whole: Vec<u8> = (0..5 * PIECE - 7).map(|n| (n % 251) as u8).collect();
        let mut reassembly = Reassembly::default();
        let mut deliver = |kept: fn(u16) -> bool| {
            split(&whole).find_map(|message| match message {
                Message::Fragment { id, index, count, bytes } if kept(index) => reassembly.add(id, index, count, bytes),
                _ => None,
            })
        };
        assert_eq!(deliver(|index| index != 1), None);
        assert_eq!(deliver(|index| index < 2).as_ref(), Some(&whole));
    }
}

//! Messages that are longer than a datagram. Nothing is sent again: a second copy fills the gaps of the first.

use std::collections::VecDeque;

use crate::{Instant, Message};

/// Leaves room in a datagram for its stamp and the fragment's own header.
pub const PIECE: usize = super::MAX_PLAIN - 32;
const MOST_PIECES: usize = 1_024;
const MOST_PARTIAL_MESSAGES: usize = 8;

pub fn split(id: u32, bytes: &[u8]) -> impl Iterator<Item = Message> + '_ {
    let count = Some(bytes.len().div_ceil(PIECE)).filter(|&count| count <= MOST_PIECES).unwrap_or(0) as u16;
    let fragment = move |(index, piece): (u16, &[u8])| Message::Fragment { id, index, count, bytes: piece.to_vec() };
    (0..count).zip(bytes.chunks(PIECE)).map(fragment)
}

/// What one peer has partly sent.
#[derive(Default)]
pub struct Reassembly {
    partial: VecDeque<Partial>,
}

struct Partial {
    id: u32,
    sent: Instant,
    pieces: Vec<Option<Vec<u8>>>,
}

impl Reassembly {
    /// The whole message once its last piece is here, with the earliest time at which any piece may have been sent.
    pub fn add(
        &mut self,
        sent: Instant,
        id: u32,
        index: u16,
        count: u16,
        bytes: Vec<u8>,
    ) -> Option<(Instant, Vec<u8>)> {
        let (index, count) = (usize::from(index), usize::from(count));
        if index >= count || count > MOST_PIECES {
            return None;
        }
        let known = self.partial.iter().position(|partial| partial.id == id && partial.pieces.len() == count);
        let at = known.unwrap_or_else(|| self.begin(Partial { id, sent, pieces: vec![None; count] }));
        let partial = &mut self.partial[at];
        (partial.pieces[index], partial.sent) = (Some(bytes), partial.sent.min(sent));
        if partial.pieces.contains(&None) {
            return None;
        }
        self.partial.remove(at).map(|whole| (whole.sent, whole.pieces.into_iter().flatten().flatten().collect()))
    }

    fn begin(&mut self, partial: Partial) -> usize {
        let held = |all: &VecDeque<Partial>| all.iter().map(|partial| partial.pieces.len()).sum::<usize>();
        while self.partial.len() == MOST_PARTIAL_MESSAGES
            || held(&self.partial) + partial.pieces.len() > 2 * MOST_PIECES
        {
            self.partial.pop_front();
        }
        self.partial.push_back(partial);
        self.partial.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_copy_fills_the_gaps_of_the_first() {
        let whole: Vec<u8> = (0..5 * PIECE - 7).map(|n| (n % 251) as u8).collect();
        let mut reassembly = Reassembly::default();
        let mut deliver = |sent, kept: fn(u16) -> bool| {
            split(9, &whole).find_map(|message| match message {
                Message::Fragment { id, index, count, bytes } if kept(index) => {
                    reassembly.add(Instant(sent), id, index, count, bytes)
                }
                _ => None,
            })
        };
        assert_eq!(deliver(1, |index| index != 1), None);
        assert_eq!(deliver(2, |index| index < 2), Some((Instant(1), whole.clone())));
    }
}

//! A gateway's *record*: what its hosts and its pole keep for it, in case its disk turns out to be old or empty, or it dies for good.
//!
//! To a host it is only numbered pieces. A [`Patch`] names the record that it changes, so a gateway cannot replace
//! one that it has not read, and a patch that comes late or twice does nothing.

pub mod contents;

use std::collections::BTreeMap;

use poletop_plan::NodeId;
use serde::{Deserialize, Serialize};

use crate::message::encode;

/// With its patch's own fields, a record of this many bytes fits one message.
pub const LONGEST: usize = poletop_plan::permit::Terms::LONGEST;
/// What a piece counts for besides its bytes: its place and its length.
const PIECE_BYTES: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordTalk {
    /// From a gateway. It is answered with `Has`, whether or not it applied.
    Patch(Patch),
    /// A [`Receipt`](crate::message::Receipt) says this too.
    Has(Name),
    /// From a gateway that does not know the record of that name.
    Show,
    Shown(Record),
    /// The keepers want these gateways' records. It goes from the leader's board to each depot, which is to pass it on to its poles.
    Wanted {
        gateways: Vec<NodeId>,
        is_to_pass_on: bool,
    },
    /// In reply, to each keeper's board.
    Of(NodeId, Record),
}

/// No piece is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record(BTreeMap<u32, Vec<u8>>);

/// A hash of a record. That of an empty one takes one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name(Option<[u8; 8]>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Patch {
    pub of: Name,
    /// An empty one removes the piece at its place.
    pieces: Vec<(u32, Vec<u8>)>,
}

impl Name {
    pub const NONE: Name = Name(None);
}

impl Record {
    pub fn name(&self) -> Name {
        Name(blake3::hash(&encode(self)).as_bytes().first_chunk().copied().filter(|_| !self.0.is_empty()))
    }

    /// What it counts for against [`LONGEST`].
    pub fn bytes(&self) -> usize {
        self.0.values().map(|piece| piece.len() + PIECE_BYTES).sum()
    }

    pub fn piece(&self, place: u32) -> &[u8] {
        self.0.get(&place).map_or(&[], Vec::as_slice)
    }

    pub fn pieces_from(&self, place: u32) -> impl Iterator<Item = &[u8]> {
        self.0.range(place..).map(|(_, piece)| piece.as_slice())
    }

    pub fn put(&mut self, place: u32, piece: Vec<u8>) {
        match piece.is_empty() {
            true => self.0.remove(&place),
            false => self.0.insert(place, piece),
        };
    }

    /// What makes this record, whose name is `of`, into the other.
    pub fn patch_to(&self, of: Name, other: &Record) -> Patch {
        let gone = self.0.keys().filter(|place| !other.0.contains_key(place)).map(|&place| (place, Vec::new()));
        let new = other.0.iter().filter(|&(&place, piece)| self.piece(place) != piece);
        Patch { of, pieces: gone.chain(new.map(|(&place, piece)| (place, piece.clone()))).collect() }
    }
}

/// A record as a controller has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Kept {
    record: Record,
    name: Name,
}

impl From<Record> for Kept {
    fn from(record: Record) -> Kept {
        Kept { name: record.name(), record }
    }
}

impl Kept {
    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn name(&self) -> Name {
        self.name
    }

    /// The reply to what its gateway has said, if that needs one.
    pub fn answer(&mut self, talk: RecordTalk) -> Option<RecordTalk> {
        match talk {
            RecordTalk::Patch(patch) => {
                if patch.of == self.name {
                    patch.pieces.into_iter().for_each(|(place, piece)| self.record.put(place, piece));
                    // Only a thief sends one that is too long.
                    if self.record.bytes() > LONGEST {
                        self.record = Record::default();
                    }
                    self.name = self.record.name();
                }
                Some(RecordTalk::Has(self.name))
            }
            RecordTalk::Show => Some(RecordTalk::Shown(self.record.clone())),
            _ => None,
        }
    }
}

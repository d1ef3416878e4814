//! Makes a parcel of a large message: the message without its load, and then the load in compressed blocks.
//!
//! So a load is compressed once for all the followers, and on every core.

use poletop_plan::{Memory, Unread, deflate};
use rayon::prelude::*;
use serde_bytes::ByteBuf;

use super::{Load, RaftMessage};

const BLOCK_BYTES: usize = 1 << 20;

impl Load {
    pub fn pack(&self) -> Vec<u8> {
        let plain = postcard::to_stdvec(self).expect("a load always encodes");
        let blocks = in_parallel(&Vec::from_iter(plain.chunks(BLOCK_BYTES)), |block| ByteBuf::from(deflate(block)));
        postcard::to_stdvec(&blocks).expect("bytes always encode")
    }
}

impl RaftMessage {
    /// `load` is from [`Load::pack`], and takes the place of its own.
    pub fn pack(&self, load: &[u8]) -> Vec<u8> {
        [&postcard::to_stdvec(self).expect("a message always encodes"), load].concat()
    }

    pub fn unpack(parcel: &[u8], memory: Memory) -> Result<RaftMessage, Unread> {
        let (mut message, blocks): (RaftMessage, Vec<ByteBuf>) = memory.decode(parcel)?;
        if blocks.len().saturating_sub(1).saturating_mul(BLOCK_BYTES) > memory.spare() / 2 {
            return Err(Unread::NoRoom);
        }
        let blocks: Result<Vec<_>, _> =
            in_parallel(&blocks, |it| memory.inflate(it, BLOCK_BYTES)).into_iter().collect();
        let plain = blocks?.concat();
        message.load = memory.decode(&plain)?;
        Ok(message)
    }
}

/// One block does not wait for the pool, which may be busy with a snapshot.
fn in_parallel<T: Sync, U: Send>(blocks: &[T], each: impl Fn(&T) -> U + Sync + Send) -> Vec<U> {
    if let [block] = blocks { vec![each(block)] } else { blocks.par_iter().map(each).collect() }
}

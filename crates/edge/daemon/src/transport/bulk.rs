//! Messages of any size, each in a stream of its own.

use std::time::Instant;

use bytes::Bytes;
use poletop_trust::Role;
use quinn_proto::{Connection, Dir, ReadError, StreamId, VarInt, WriteError};
use rustc_hash::FxHashMap;

use super::window::Window;

/// What one connection may use.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The [`Window`] to start with, and the smallest.
    pub window: u64,
    /// Bytes of unfinished messages, in each direction, and so also the largest message.
    pub held: usize,
}

impl Limits {
    /// Between substations, for the keepers' log and whole areas' slices.
    const WIDE: Limits = Limits { window: 32 << 10, held: 64 << 20 };
    /// To or from a pole. The window is a quarter of a second at 256 kbit/s.
    const NARROW: Limits = Limits { window: 8 << 10, held: poletop_plan::SealedSlice::LONGEST_MESSAGE };

    pub fn between(ours: Role, theirs: Role) -> Limits {
        if ours == Role::Substation && theirs == Role::Substation { Limits::WIDE } else { Limits::NARROW }
    }
}

/// Holds each message until the peer has acknowledged all of it.
#[derive(Default)]
pub struct Outbox {
    /// Shortest first, so that a keeper's heartbeat never waits behind a whole grid.
    messages: Vec<Outgoing>,
    bytes: usize,
    /// Starts afresh whenever the outbox has been empty.
    window: Option<Window>,
}

struct Outgoing {
    whole: Bytes,
    written: usize,
    stream: Option<StreamId>,
}

impl Outbox {
    const MAX_MESSAGES: usize = 4_096;

    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn into_messages(self) -> impl Iterator<Item = Bytes> {
        self.messages.into_iter().map(|message| message.whole)
    }

    /// Says whether there was room. A sender that grows impatient and repeats itself adds nothing to the queue.
    pub fn push(&mut self, message: Bytes, limits: Limits) -> bool {
        let end = self.messages.partition_point(|queued| queued.whole.len() <= message.len());
        let mut as_long = self.messages[..end].iter().rev().take_while(|queued| queued.whole.len() == message.len());
        // Once all of it is written it may have been read already, and then a repeat may be a new question.
        if as_long.any(|queued| queued.written < message.len() && queued.whole == message) {
            return true;
        }
        if self.messages.len() >= Self::MAX_MESSAGES || self.bytes + message.len() > limits.held {
            return false;
        }
        self.bytes += message.len();
        self.messages.insert(end, Outgoing { whole: message, written: 0, stream: None });
        true
    }

    /// Gives QUIC as much as the window has room for.
    pub fn write(&mut self, now: Instant, quic: &mut Connection, limits: Limits) {
        if self.is_empty() {
            return self.window = None;
        }
        let mut window = self.window.take().unwrap_or_else(|| Window::new(now, limits.window));
        quic.set_send_window(window.size());
        let written = self.fill(quic);
        window.wrote(now, written, quic.min_rtt());
        self.window = Some(window);
    }

    fn fill(&mut self, quic: &mut Connection) -> usize {
        let mut total = 0;
        for message in &mut self.messages {
            if message.stream.is_some() && message.written == message.whole.len() {
                continue;
            }
            // With no stream free, a longer message that has one may still go on.
            let Some(id) = message.stream.or_else(|| quic.streams().open(Dir::Uni)) else { continue };
            message.stream = Some(id);
            let mut stream = quic.send_stream(id);
            let written = match stream.write_chunks(&mut [message.whole.slice(message.written..)]) {
                Ok(written) => written.bytes,
                Err(WriteError::Blocked) => break,
                // The peer has stopped the stream, and an event will say so.
                Err(_) => continue,
            };
            message.written += written;
            total += written;
            if message.written < message.whole.len() {
                break;
            }
            let _ = stream.finish();
        }
        total
    }

    /// The peer has all of this stream, or wants no more of it.
    pub fn remove(&mut self, stream: StreamId) {
        if let Some(at) = self.messages.iter().position(|message| message.stream == Some(stream)) {
            self.bytes -= self.messages.remove(at).whole.len();
        }
    }
}

/// The messages of which a part has come.
#[derive(Default)]
pub struct Inbox {
    partial: FxHashMap<StreamId, Vec<u8>>,
    bytes: usize,
}

pub enum Read {
    Unfinished,
    Whole(Vec<u8>),
    /// Too long, or abandoned by its sender.
    Dropped,
}

impl Inbox {
    pub fn read(&mut self, quic: &mut Connection, id: StreamId, limits: Limits) -> Read {
        let mut stream = quic.recv_stream(id);
        let Ok(mut chunks) = stream.read(true) else { return Read::Unfinished };
        let mut message = self.partial.remove(&id).unwrap_or_default();
        self.bytes -= message.len();
        let read = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) if self.bytes + message.len() + chunk.bytes.len() <= limits.held => {
                    message.extend_from_slice(&chunk.bytes);
                }
                Ok(None) => break Read::Whole(message),
                Ok(Some(_)) | Err(ReadError::Reset(_)) => break Read::Dropped,
                Err(ReadError::Blocked) => {
                    self.bytes += message.len();
                    self.partial.insert(id, message);
                    break Read::Unfinished;
                }
            }
        };
        // Whether to transmit: every connection that has had a packet is flushed anyway.
        let _ = chunks.finalize();
        if matches!(read, Read::Dropped) {
            let _ = stream.stop(VarInt::from_u32(0));
        }
        read
    }
}

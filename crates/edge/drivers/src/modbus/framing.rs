//! Picks the answer to a question out of whatever arrives on a serial line.
//!
//! An answer is a run of bytes that has the unit of the question, the length that its function calls for, and a right checksum.
//! Stray bytes and other units' answers are passed over. So is an answer of another function, if the question is a write. A read
//! must hear of that, since it shows that the reads before it may have been given each other's answers.
//!
//! Many RS-485 adapters hear their own requests, and that of function 5 or 6 is byte for byte its own answer. The other requests
//! show whether the line does, and if so the first copy of each is passed over.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{self, Poll, Waker, ready};

use crc::{CRC_16_MODBUS, Crc};
use serial2_tokio::SerialPort;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// That of a refusal. Fewer bytes are noise.
const SHORTEST_ANSWER: usize = 5;
const LONGEST_ANSWER: usize = 256;
const CHECKSUM: Crc<u16> = Crc::<u16>::new(&CRC_16_MODBUS);
/// The functions up to this one read.
const LAST_READ: u8 = 4;
const REFUSED: u8 = 0x80;

/// Whether a line echoes. It is kept while the port is opened again, since the first request may then be a write.
pub type Echoes = Arc<AtomicBool>;

/// The Modbus client has one handle, and the line another.
#[derive(Clone, Debug)]
pub struct Port(Arc<Mutex<Inner>>);

#[derive(Debug)]
struct Inner {
    port: SerialPort,
    /// How the answer should begin, until it is whole.
    awaited: Option<[u8; 3]>,
    /// The whole of that request, until its echo has come.
    unechoed: Vec<u8>,
    echoes: Echoes,
    /// Since the last answer.
    heard: Vec<u8>,
    answer: VecDeque<u8>,
}

impl Port {
    pub fn new(port: SerialPort, echoes: Echoes) -> Port {
        let (unechoed, heard, answer) = (Vec::new(), Vec::new(), VecDeque::new());
        Port(Arc::new(Mutex::new(Inner { port, awaited: None, unechoed, echoes, heard, answer })))
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("only the drivers' thread has it")
    }

    /// Ends once as much as an answer has come since the last, or the port has failed.
    pub async fn hear_an_answer(&self) {
        poll_fn(|task| {
            let mut inner = self.lock();
            while !inner.may_have_an_answer() && ready!(inner.poll_byte(task)).is_ok() {}
            Poll::Ready(())
        })
        .await
    }

    /// Less than an answer is kept, since it may be the start of one.
    pub fn drain(&self) -> bool {
        let mut inner = self.lock();
        while let Poll::Ready(Ok(())) = inner.poll_byte(&mut task::Context::from_waker(Waker::noop())) {}
        let is_surprise = inner.may_have_an_answer();
        if is_surprise {
            inner.heard.clear();
        }
        is_surprise
    }
}

impl Inner {
    /// One at a time, so that whatever follows an answer is not taken with it. The client would throw that away unseen.
    fn poll_byte(&mut self, task: &mut task::Context) -> Poll<io::Result<()>> {
        if self.heard.len() >= 2 * LONGEST_ANSWER {
            // Endless noise must not keep the other lines, or a timeout, from their turn.
            self.heard.drain(..LONGEST_ANSWER);
            task.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut byte = [0];
        let mut one = ReadBuf::new(&mut byte);
        ready!(Pin::new(&mut self.port).poll_read(task, &mut one))?;
        self.heard.push(*one.filled().first().ok_or(io::ErrorKind::UnexpectedEof)?);
        Poll::Ready(Ok(()))
    }

    /// After each byte: takes the echo or the answer that ends with it.
    fn sift(&mut self, question: [u8; 3]) {
        let is_its_own_answer = matches!(question[1], 5 | 6);
        let may_echo = !self.unechoed.is_empty() && (!is_its_own_answer || self.echoes.load(Relaxed));
        let before_an_echo = self.heard.strip_suffix(&self.unechoed[..]).filter(|_| may_echo);
        if before_an_echo.is_some_and(|before| before.len() <= unfinished_from(&self.heard, question)) {
            self.echoes.store(true, Relaxed);
            self.unechoed.clear();
            self.heard.clear();
        } else if let Some(answer) = answer_at_the_end(&self.heard, question) {
            self.echoes.store(self.unechoed.is_empty(), Relaxed);
            (self.answer, self.awaited) = (answer.to_vec().into(), None);
            self.unechoed.clear();
            self.heard.clear();
        }
    }

    /// A line that floats between answers may give any number of 0 and 0xff.
    fn may_have_an_answer(&self) -> bool {
        self.heard.iter().skip_while(|byte| matches!(byte, 0 | 0xff)).count() >= SHORTEST_ANSWER
    }
}

/// Of an answer that begins with these two bytes, without its unit and its checksum.
pub fn body_length(function: u8, next: u8) -> usize {
    match function {
        ..=LAST_READ => 2 + usize::from(next),
        REFUSED.. => 2,
        _ => 5,
    }
}

/// The unit, the function, and then the count of bytes for a read, or else the first byte of the address.
fn start_of_the_answer(&[unit, function, address, _, high, low]: &[u8; 6]) -> [u8; 3] {
    let count = u16::from_be_bytes([high, low]);
    match function {
        1 | 2 => [unit, function, count.div_ceil(8) as u8],
        ..=LAST_READ => [unit, function, 2_u16.wrapping_mul(count) as u8],
        _ => [unit, function, address],
    }
}

/// Where an answer has begun as it should and is not yet whole, or else the end. What follows that is data, whatever it looks like.
fn unfinished_from(heard: &[u8], start: [u8; 3]) -> usize {
    let length = 1 + body_length(start[1], start[2]) + size_of::<u16>();
    (heard.len().saturating_sub(length - 1)..heard.len())
        .find(|&at| heard[at..].starts_with(&start))
        .unwrap_or(heard.len())
}

/// The answer that ends with the last of these bytes.
fn answer_at_the_end(heard: &[u8], question @ [unit, function, _]: [u8; 3]) -> Option<&[u8]> {
    let is_answer = |frame: &&[u8]| {
        let [from, kind, bytes, ..] = **frame else { return false };
        let length = 1 + body_length(kind, bytes) + size_of::<u16>();
        let is_wanted = from == unit && (function <= LAST_READ || kind & !REFUSED == function);
        // The checksum of a frame together with its own is 0.
        is_wanted && frame.len() == length && CHECKSUM.checksum(frame) == 0
    };
    (0..unfinished_from(heard, question)).map(|start| &heard[start..]).find(is_answer)
}

impl AsyncRead for Port {
    fn poll_read(self: Pin<&mut Self>, task: &mut task::Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let inner = &mut *self.lock();
        while let Some(question) = inner.awaited {
            ready!(inner.poll_byte(task))?;
            inner.sift(question);
        }
        let length = inner.answer.len().min(buffer.remaining());
        buffer.put_slice(&Vec::from_iter(inner.answer.drain(..length)));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Port {
    fn poll_write(self: Pin<&mut Self>, task: &mut task::Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut inner = self.lock();
        inner.awaited = inner.awaited.or(bytes.first_chunk().map(start_of_the_answer));
        let written = ready!(Pin::new(&mut inner.port).poll_write(task, bytes))?;
        inner.unechoed.extend(&bytes[..written]);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, task: &mut task::Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.lock().port).poll_flush(task)
    }

    fn poll_shutdown(self: Pin<&mut Self>, task: &mut task::Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.lock().port).poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn framed(body: &[u8]) -> Vec<u8> {
        [body, &CHECKSUM.checksum(body).to_le_bytes()].concat()
    }

    #[test]
    fn an_answer_is_found_after_any_stray_byte_and_after_another_units_answer() {
        let answers = [&[1, 1, 1, 1][..], &[1, 3, 2, 1, 3], &[1, 0x83, 2], &[1, 6, 0, 14, 0, 1]].map(framed);
        let noises = (0..=255).map(|byte| vec![byte]).chain([framed(&[2, 3, 2, 0, 0])]);
        for (noise, answer) in noises.flat_map(|noise| answers.iter().map(move |answer| (noise.clone(), answer))) {
            let (heard, question) = ([noise, answer.clone()].concat(), [1, answer[1] & !REFUSED, answer[2]]);
            let first = (0..=heard.len()).find_map(|end| answer_at_the_end(&heard[..end], question));
            assert_eq!(first, Some(&answer[..]), "{heard:?}");
        }
    }

    #[test]
    fn data_that_looks_like_an_answer_does_not_end_the_real_one() {
        for inner in [&[1, 0x23, 0x85, 7, 0xd0, 0][..], &[1, 0x83, 2], &[1, 3, 2, 0, 7]].map(framed) {
            let mut data = [&[1, 3, 12, 0][..], &inner].concat();
            data.resize(3 + 12, 9);
            let (heard, question) = (framed(&data), start_of_the_answer(&[1, 3, 0, 0, 0, 6]));
            assert_eq!((0..=heard.len()).find_map(|end| answer_at_the_end(&heard[..end], question)), Some(&heard[..]));
        }
    }
}

//! Picks the answer to a question out of whatever arrives on a TCP connection.
//!
//! An answer has the number of its question, and the length that its function calls for. The length in its header is not used,
//! since some makers get that wrong. Answers to earlier questions are passed over, so a connection can outlive a timeout.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::framing::body_length;

/// The question's number, the protocol, the length and the unit.
const HEADER: usize = 7;
/// No bridge still has the answer to a question that so many others have followed.
const MOST_BEHIND: u16 = 64;

#[derive(Debug)]
pub struct Stream {
    socket: TcpStream,
    /// The number of the newest question.
    awaited: u16,
    heard: VecDeque<u8>,
    answer: VecDeque<u8>,
}

impl Stream {
    pub fn new(socket: TcpStream) -> Stream {
        Stream { socket, awaited: 0, heard: VecDeque::new(), answer: VecDeque::new() }
    }
}

/// Takes all up to the end of the awaited answer, and gives that with a right length in its header.
fn take_answer(heard: &mut VecDeque<u8>, awaited: u16) -> Option<VecDeque<u8>> {
    while let [high, low, protocol_high, protocol_low, _, _, _, function, next, ..] = *heard.make_contiguous() {
        let behind = awaited.wrapping_sub(u16::from_be_bytes([high, low]));
        if behind > MOST_BEHIND || [protocol_high, protocol_low] != [0; 2] || function == 0 {
            heard.pop_front();
            continue;
        }
        let length = body_length(function, next);
        if heard.len() < HEADER + length {
            break;
        }
        let mut answer = VecDeque::from_iter(heard.drain(..HEADER + length));
        if behind == 0 {
            [answer[4], answer[5]] = (1 + length as u16).to_be_bytes();
            return Some(answer);
        }
    }
    None
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Stream { socket, awaited, heard, answer } = self.get_mut();
        while answer.is_empty() {
            let mut bytes = [0; 512];
            let mut more = ReadBuf::new(&mut bytes);
            ready!(Pin::new(&mut *socket).poll_read(task, &mut more))?;
            if more.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            heard.extend(more.filled());
            *answer = take_answer(heard, *awaited).unwrap_or_default();
        }
        buffer.put_slice(&Vec::from_iter(answer.drain(..answer.len().min(buffer.remaining()))));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    /// It is given one whole request at a time.
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // What came before the question cannot answer it, and may be padding or the stump of an answer.
        self.heard.clear();
        self.answer.clear();
        self.awaited = bytes.first_chunk().copied().map_or(self.awaited, u16::from_be_bytes);
        Pin::new(&mut self.socket).poll_write(task, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_found_by_its_number_whatever_its_header_says_of_its_length() {
        let answer = |number: u8, length: u8| vec![0, number, 0, 0, 0, length, 1, 3, 2, 0, number];
        for length in [0, 5, 6, 255] {
            for before in [Vec::new(), answer(6, length), vec![0xab, 0xcd]] {
                let mut heard = VecDeque::from([before, answer(7, length)].concat());
                assert_eq!(take_answer(&mut heard, 7), Some(answer(7, 5).into()));
            }
        }
        assert_eq!(take_answer(&mut answer(6, 5).into(), 7), None);
        assert_eq!(take_answer(&mut answer(7, 4)[..10].to_vec().into(), 7), None);
    }
}

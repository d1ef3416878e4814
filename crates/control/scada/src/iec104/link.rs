//! The link layer of one connection: frames, their numbers, and the standard's timers. It does no I/O.
//!
//! An I frame carries a message, an S frame only acknowledges, and a U frame starts, stops or tests the link.

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use crate::conversation::{ANSWER_WITHIN, TEST_AFTER};
use crate::listening::violation;

const START_BYTE: u8 = 0x68;
/// Frames are numbered modulo this.
const NUMBERS: u16 = 1 << 15;
/// The standard's k: so many frames may be sent and not yet acknowledged.
const WINDOW: usize = 12;
/// Of messages that wait for the window. It is far more than any one interrogation needs.
const MOST_QUEUED: usize = 20_000;

const START: u8 = 0x07;
const START_CONFIRMED: u8 = 0x0B;
const STOP: u8 = 0x13;
const STOP_CONFIRMED: u8 = 0x23;
const TEST: u8 = 0x43;
const TEST_CONFIRMED: u8 = 0x83;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Stopped,
    Started,
    /// The stop is confirmed once all that was sent has been acknowledged.
    Stopping,
}

pub struct LinkLayer {
    state: State,
    /// Bytes that are not yet a whole frame.
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    queued: VecDeque<Vec<u8>>,
    next_to_send: u16,
    next_to_receive: u16,
    owes_acknowledgement: bool,
    /// When each frame that is not yet acknowledged was sent, oldest first.
    in_flight: VecDeque<Instant>,
    last_heard: Instant,
    is_testing: bool,
}

impl LinkLayer {
    pub fn new(now: Instant) -> LinkLayer {
        LinkLayer {
            state: State::Stopped,
            incoming: Vec::new(),
            outgoing: Vec::new(),
            queued: VecDeque::new(),
            next_to_send: 0,
            next_to_receive: 0,
            owes_acknowledgement: false,
            in_flight: VecDeque::new(),
            last_heard: now,
            is_testing: false,
        }
    }

    /// Whether a message could go out at once.
    pub fn has_caught_up(&self) -> bool {
        self.state == State::Started && self.queued.is_empty() && self.in_flight.len() < WINDOW
    }

    /// Takes bytes from the master, and gives the messages that they complete. After an error, close the connection.
    pub fn receive(&mut self, now: Instant, bytes: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        self.incoming.extend(bytes);
        let mut messages = Vec::new();
        while let [start, length, ref rest @ ..] = self.incoming[..] {
            if start != START_BYTE || !(4..=253).contains(&length) {
                return Err(violation("not an IEC 104 frame"));
            }
            let Some(frame) = rest.get(..length.into()).map(<[u8]>::to_vec) else { break };
            self.incoming.drain(..2 + frame.len());
            (self.last_heard, self.is_testing) = (now, false);
            messages.extend(self.handle(&frame)?.map(<[u8]>::to_vec));
        }
        Ok(messages)
    }

    fn handle<'f>(&mut self, frame: &'f [u8]) -> io::Result<Option<&'f [u8]>> {
        let number = |low, high| u16::from_le_bytes([low, high]) >> 1;
        match *frame {
            [START, 0, 0, 0] => {
                self.state = State::Started;
                self.write([START_CONFIRMED, 0, 0, 0], &[]);
            }
            [STOP, 0, 0, 0] => self.state = State::Stopping,
            [TEST, 0, 0, 0] => self.write([TEST_CONFIRMED, 0, 0, 0], &[]),
            [TEST_CONFIRMED, 0, 0, 0] => {}
            [1, 0, low, high] => self.acknowledge(number(low, high))?,
            [a, b, low, high, ref message @ ..] if a & 1 == 0 && !message.is_empty() => {
                if self.state != State::Started {
                    return Err(violation("a message while data transfer is stopped"));
                }
                if number(a, b) != self.next_to_receive {
                    return Err(violation("a frame out of sequence"));
                }
                self.acknowledge(number(low, high))?;
                self.next_to_receive = (self.next_to_receive + 1) % NUMBERS;
                self.owes_acknowledgement = true;
                return Ok(Some(message));
            }
            _ => return Err(violation("a frame of no known form")),
        }
        Ok(None)
    }

    /// The master has received every frame before `next`.
    fn acknowledge(&mut self, next: u16) -> io::Result<()> {
        let still_in_flight = usize::from(self.next_to_send.wrapping_sub(next) % NUMBERS);
        let newly = self.in_flight.len().checked_sub(still_in_flight);
        self.in_flight.drain(..newly.ok_or_else(|| violation("an acknowledgement of a frame that was not sent"))?);
        Ok(())
    }

    /// Queues these messages, and gives all the bytes that are now to be sent. Call it often, since it keeps the timers.
    pub fn send(&mut self, now: Instant, messages: Vec<Vec<u8>>) -> io::Result<Vec<u8>> {
        self.queued.extend(messages);
        let is_overdue = self.in_flight.front().is_some_and(|&sent| now - sent > ANSWER_WITHIN);
        if is_overdue || now - self.last_heard > TEST_AFTER + ANSWER_WITHIN || self.queued.len() > MOST_QUEUED {
            return Err(violation("the master does not answer"));
        }
        let [low, high] = (self.next_to_receive << 1).to_le_bytes();
        while self.state == State::Started
            && self.in_flight.len() < WINDOW
            && let Some(message) = self.queued.pop_front()
        {
            let [a, b] = (self.next_to_send << 1).to_le_bytes();
            self.write([a, b, low, high], &message);
            self.next_to_send = (self.next_to_send + 1) % NUMBERS;
            self.in_flight.push_back(now);
            self.owes_acknowledgement = false;
        }
        if std::mem::take(&mut self.owes_acknowledgement) {
            self.write([1, 0, low, high], &[]);
        }
        if self.state == State::Stopping && self.in_flight.is_empty() {
            self.state = State::Stopped;
            self.write([STOP_CONFIRMED, 0, 0, 0], &[]);
        }
        if now - self.last_heard > TEST_AFTER && !std::mem::replace(&mut self.is_testing, true) {
            self.write([TEST, 0, 0, 0], &[]);
        }
        Ok(std::mem::take(&mut self.outgoing))
    }

    fn write(&mut self, control: [u8; 4], message: &[u8]) {
        self.outgoing.extend([START_BYTE, 4 + message.len() as u8].iter().chain(&control).chain(message));
    }
}

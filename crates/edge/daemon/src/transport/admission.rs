//! Bounds what callers can cost before they have shown a certificate.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use poletop_protocol::link::source_of;
use quinn_proto::ConnectionHandle;

const PERIOD: Duration = Duration::from_millis(100);
/// Handshakes begun in each period. Half are kept for callers that have proved their address.
const PER_PERIOD: u32 = 64;
/// So many more, for addresses that have had none in the period.
const FOR_NEWCOMERS: u32 = 16;
/// With more handshakes than this unfinished, a caller must first prove its address.
const CROWDED: usize = 32;
/// With more than this, the caller's own oldest makes way, or else the oldest of all.
const FULL: usize = 128;

pub struct Admission {
    /// Oldest first.
    unfinished: VecDeque<(ConnectionHandle, IpAddr)>,
    period_end: Instant,
    begun: u32,
    /// Whose those were, if they proved it.
    proven: Vec<IpAddr>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Accept,
    /// Answer with a token to send back, and remember nothing.
    Retry,
    Ignore,
}

impl Admission {
    pub fn new(now: Instant) -> Admission {
        Admission { unfinished: VecDeque::new(), period_end: now, begun: 0, proven: Vec::new() }
    }

    pub fn judge(&mut self, now: Instant, address: SocketAddr, address_proved: bool) -> Verdict {
        if now >= self.period_end {
            (self.period_end, self.begun) = (now + PERIOD, 0);
            self.proven.clear();
        }
        if !address_proved && (self.begun >= PER_PERIOD / 2 || self.unfinished.len() >= CROWDED) {
            return Verdict::Retry;
        }
        let source = source_of(address);
        if self.begun >= PER_PERIOD + if self.proven.contains(&source) { 0 } else { FOR_NEWCOMERS } {
            return Verdict::Ignore;
        }
        self.begun += 1;
        self.proven.extend(address_proved.then_some(source));
        Verdict::Accept
    }

    /// Returns the handshake that must make way for this one.
    pub fn begin(&mut self, connection: ConnectionHandle, address: SocketAddr) -> Option<ConnectionHandle> {
        let source = source_of(address);
        let oldest = self.unfinished.iter().position(|&(_, other)| other == source).unwrap_or(0);
        self.unfinished.push_back((connection, source));
        if self.unfinished.len() > FULL { self.unfinished.remove(oldest).map(|(it, _)| it) } else { None }
    }

    pub fn end(&mut self, connection: ConnectionHandle) {
        self.unfinished.retain(|&(unfinished, _)| unfinished != connection);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_proves_its_address_without_end_neither_keeps_another_out_nor_displaces_it() {
        let (start, mut handles) = (Instant::now(), (1..).map(ConnectionHandle));
        let (mut admission, other) = (Admission::new(start), SocketAddr::from(([10, 0, 0, 2], 1)));
        for now in (0..10).map(|periods| start + PERIOD * periods) {
            for address in (1..1_000).map(|port| SocketAddr::from(([10, 0, 0, 1], port))) {
                if admission.judge(now, address, true) == Verdict::Accept {
                    assert_ne!(admission.begin(handles.next().unwrap(), address), Some(ConnectionHandle(0)));
                }
            }
            assert_eq!([false, true].map(|it| admission.judge(now, other, it)), [Verdict::Retry, Verdict::Accept]);
            if now == start {
                admission.begin(ConnectionHandle(0), other);
            }
        }
        assert_eq!(handles.next(), Some(ConnectionHandle(641)));
    }
}

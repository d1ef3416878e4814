//! Addresses for tests to listen on, which nothing else has or can take.
//!
//! A port that is found by binding it and letting it go is not free. The kernel may give it to another socket, and a
//! child that any thread starts meanwhile holds a copy of the first socket until it runs its program.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU16, Ordering};

/// Below those that the kernel picks by itself, and above those that poletop uses unless it is told otherwise.
const PORTS: std::ops::Range<u16> = 20_000..32_000;
/// A node takes its own port and the next.
const STEP: u16 = 4;

/// An address that has not been given before, with a few unused ports after it.
/// All of 127.0.0.0/8 is loopback, so each process has a host address to itself.
pub fn unused() -> SocketAddr {
    static NEXT: AtomicU16 = AtomicU16::new(PORTS.start);
    let port = NEXT.fetch_add(STEP, Ordering::Relaxed);
    assert!(PORTS.contains(&port), "this process has used all its ports");
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    (Ipv4Addr::new(127, high + 1, middle, low), port).into()
}

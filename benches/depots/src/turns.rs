//! Gives thousands of stand-ins their turns on a few threads. Each has a socket and a timer.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::{io, thread, time};

use mio::net::UdpSocket;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use poletop_protocol::Instant;
use std::os::fd::AsRawFd;

pub trait StandIn: Send + 'static {
    fn socket(&self) -> &Socket;
    fn hear(&mut self, from: SocketAddr, bytes: &[u8]);
    /// Does all that is due, and says when to call again.
    fn advance(&mut self) -> Instant;
}

#[derive(Clone)]
pub struct Socket(Arc<UdpSocket>);

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Socket> {
        Ok(Socket(Arc::new(UdpSocket::bind(address)?)))
    }

    pub fn send(&self, to: SocketAddr, bytes: &[u8]) {
        // A full buffer is one more way to lose a packet.
        self.0.send_to(bytes, to).ok();
    }
}

pub fn now() -> Instant {
    static ORIGIN: LazyLock<time::Instant> = LazyLock::new(time::Instant::now);
    Instant(0) + ORIGIN.elapsed()
}

/// Deals them among a thread for each core, which run until the process ends.
pub fn start<S: StandIn>(stand_ins: Vec<S>) -> io::Result<()> {
    let threads = thread::available_parallelism()?.get();
    let mut hands = Vec::from_iter((0..threads).map(|_| Vec::new()));
    stand_ins.into_iter().zip(0..).for_each(|(stand_in, turn)| hands[turn % threads].push(stand_in));
    for hand in hands {
        let poll = Poll::new()?;
        for (place, stand_in) in hand.iter().enumerate() {
            let socket = stand_in.socket().0.as_raw_fd();
            poll.registry().register(&mut SourceFd(&socket), Token(place), Interest::READABLE)?;
        }
        thread::spawn(move || run(poll, hand));
    }
    Ok(())
}

fn run<S: StandIn>(mut poll: Poll, mut stand_ins: Vec<S>) {
    let (mut events, mut buffer) = (Events::with_capacity(1_024), [0; 1_500]);
    let mut due = vec![now(); stand_ins.len()];
    let mut timers = BTreeSet::from_iter(due.iter().copied().zip(0..));
    while let Some(&(first, _)) = timers.first() {
        match poll.poll(&mut events, Some(first - now())) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            waited => waited.expect("a thread can wait for its sockets"),
        }
        let ringing = timers.range(..=(now(), usize::MAX)).map(|&(_, place)| place);
        for place in BTreeSet::from_iter(events.iter().map(|event| event.token().0).chain(ringing)) {
            let stand_in = &mut stand_ins[place];
            while let Ok((length, from)) = stand_in.socket().0.recv_from(&mut buffer) {
                stand_in.hear(from, &buffer[..length]);
            }
            timers.remove(&(due[place], place));
            due[place] = stand_in.advance();
            timers.insert((due[place], place));
        }
    }
}

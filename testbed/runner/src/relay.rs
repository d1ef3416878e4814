//! Carries every packet between controllers, and lets the [`Network`] lose, repeat, delay and count them.
//!
//! The relay has a socket for each controller. What A sends to B's socket is passed on to B from A's socket, so B's
//! answer comes back the same way. Across machines a connection goes through the relay on the machine that was called,
//! which therefore has sockets for the other machines' controllers too.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::socket::{setsockopt, sockopt};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use poletop_record::Lag;
use poletop_scenario::Network;

use crate::placement::Placement;

const SOCKETS_FOR_A_THREAD: usize = 125;
/// A keeper sends out a whole revision at once, and the kernel must not add losses of its own.
const RECEIVE_BUFFER: usize = 4 << 20;
/// How soon an idle thread notices that it should stop.
const IDLE_MS: u8 = 100;
/// A busy thread sleeps this long at a time, and then does all that has gathered. Waking it for each packet cost more than the packet.
const GATHERING: Duration = Duration::from_millis(1);
const TIMER: u64 = u64::MAX;

pub struct Relay {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<io::Result<Lag>>>,
}

struct Shared {
    placement: Placement,
    /// By controller.
    sockets: Vec<UdpSocket>,
    network: Mutex<Network>,
    origin: Instant,
    stopping: AtomicBool,
}

/// Reads some of the sockets, and holds their packets until they are due.
struct Worker {
    shared: Arc<Shared>,
    epoll: Epoll,
    /// Epoll's own timeout counts whole milliseconds.
    timer: TimerFd,
    timer_at: Option<Duration>,
    held: BinaryHeap<Reverse<Packet>>,
    lag: Lag,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: Duration,
    /// It has crossed the link, and waits only for the receiver's cap.
    has_arrived: bool,
    from: usize,
    to: usize,
    bytes: Vec<u8>,
}

impl Relay {
    /// Unless `carries`, it has no sockets and does nothing. Its counts of packets are by the second from `origin`.
    pub fn start(placement: &Placement, network: Network, origin: Instant, carries: bool) -> Result<Relay> {
        let bind = |controller| {
            let address = (placement.here(), placement.public(controller).port());
            let socket = UdpSocket::bind(address).with_context(|| format!("the relay cannot listen on {address:?}"))?;
            socket.set_nonblocking(true)?;
            setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER)?;
            Ok(socket)
        };
        let sockets: Vec<_> = (0..placement.controllers()).filter(|_| carries).map(bind).collect::<Result<_>>()?;
        let threads = sockets.len().div_ceil(SOCKETS_FOR_A_THREAD).min(std::thread::available_parallelism()?.get());
        let (placement, network) = (placement.clone(), Mutex::new(network));
        let shared = Arc::new(Shared { placement, sockets, network, origin, stopping: AtomicBool::new(false) });
        let mut relay = Relay { shared, threads: Vec::new() };
        for first in 0..threads {
            let worker = Worker::new(relay.shared.clone(), first, threads)?;
            relay.threads.push(std::thread::Builder::new().name("relay".into()).spawn(|| worker.run())?);
        }
        Ok(relay)
    }

    pub fn network(&self) -> MutexGuard<'_, Network> {
        self.shared.network()
    }

    /// Says how late it was with its packets.
    pub fn stop(mut self) -> Result<Lag> {
        self.shared.stopping.store(true, Ordering::Relaxed);
        let mut lag = Lag::default();
        for thread in std::mem::take(&mut self.threads) {
            lag.merge(thread.join().expect("the relay does not panic").context("the relay failed")?);
        }
        Ok(lag)
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    fn network(&self) -> MutexGuard<'_, Network> {
        self.network.lock().expect("the link model does not panic")
    }
}

impl Worker {
    fn new(shared: Arc<Shared>, first: usize, step: usize) -> io::Result<Worker> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        epoll.add(&timer, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, TIMER))?;
        for (controller, socket) in shared.sockets.iter().enumerate().skip(first).step_by(step) {
            epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, controller as u64))?;
        }
        Ok(Worker { shared, epoll, timer, timer_at: None, held: BinaryHeap::new(), lag: Lag::default() })
    }

    fn run(mut self) -> io::Result<Lag> {
        let (mut events, mut buffer) = ([EpollEvent::empty(); 32], vec![0; usize::from(u16::MAX)]);
        let mut ready = 0;
        while !self.shared.stopping.load(Ordering::Relaxed) {
            let patience = if ready > 0 { 0 } else { self.rest()? };
            ready = match self.epoll.wait(&mut events, patience) {
                Err(Errno::EINTR) => 0,
                other => other?,
            };
            // One packet from each ready socket in turn, so that a flood at one delays nothing that is due.
            for event in events[..ready].iter().filter(|event| event.data() != TIMER) {
                self.receive(event.data() as usize, &mut buffer);
            }
            self.deliver();
        }
        Ok(self.lag)
    }

    /// Lets packets gather if one is about to be due, and otherwise sets the timer. Says how long to wait for a packet, in ms.
    fn rest(&mut self) -> io::Result<u8> {
        let Some(due) = self.held.peek().map(|packet| packet.0.due) else { return Ok(IDLE_MS) };
        let wait = due.saturating_sub(self.shared.origin.elapsed());
        if wait <= GATHERING {
            std::thread::sleep(GATHERING);
            return Ok(0);
        }
        if self.timer_at.replace(due) != Some(due) {
            self.timer.set(Expiration::OneShot(wait.into()), TimerSetTimeFlags::empty())?;
        }
        Ok(IDLE_MS)
    }

    fn receive(&mut self, to: usize, buffer: &mut [u8]) {
        let Ok((length, source)) = self.shared.sockets[to].recv_from(buffer) else { return };
        let Some(from) = self.shared.placement.sender(source) else { return };
        let now = self.shared.origin.elapsed();
        let copies = self.shared.network().send(now, from, to, length);
        let packet = |due| Reverse(Packet { due, has_arrived: false, from, to, bytes: buffer[..length].to_vec() });
        self.held.extend(copies.map(packet));
    }

    /// Sends on all that is due.
    fn deliver(&mut self) {
        while let Some(due) = self.held.peek().map(|packet| packet.0.due) {
            let now = self.shared.origin.elapsed();
            if due > now {
                break;
            }
            let Reverse(packet) = self.held.pop().expect("it was just seen");
            if packet.has_arrived {
                self.lag.add(now - due, 1);
                // A packet that the kernel will not take is lost, as it might be anywhere.
                let _ =
                    self.shared.sockets[packet.from].send_to(&packet.bytes, self.shared.placement.private(packet.to));
            } else if let Some(due) = self.shared.network().arrive(due, packet.to, packet.bytes.len()) {
                self.held.push(Reverse(Packet { due, has_arrived: true, ..packet }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use poletop_scenario::{Conditions, NetworkChange, Roster, Scenario};

    use super::*;
    use crate::placement::Claim;

    #[test]
    fn a_packet_comes_late_from_its_senders_public_address_unless_it_is_cut_off() {
        let scenario = Scenario::load("../../examples/scenarios/sunrise.toml".as_ref()).unwrap();
        let (roster, claim) = (Roster::of(&scenario.grid), Claim::any_loopback().unwrap());
        let placement = Placement::new(&scenario, vec![claim.address], 0, 0).unwrap();
        let network = Network::new(&roster, Conditions { delay_ms: 50.0, ..Conditions::default() }, 0);
        let relay = Relay::start(&placement, network, Instant::now(), true).unwrap();
        let [p, q] = [0, 1].map(|controller| UdpSocket::bind(placement.private(controller)).unwrap());
        relay.network().change(&NetworkChange::Partition {
            event: 0,
            controllers: vec![1],
            lost: poletop_scenario::Lost::Sent,
        });

        q.send_to(b"lost", placement.public(0)).unwrap();
        let sent = Instant::now();
        p.send_to(b"hello", placement.public(1)).unwrap();
        q.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        assert_eq!(q.recv_from(&mut [0; 9]).unwrap(), (5, placement.public(0)));
        assert!(sent.elapsed() >= Duration::from_millis(50));
        p.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert!(p.recv(&mut [0; 9]).is_err());
        assert_eq!(relay.network().traffic(1).bytes_in, 33);
    }
}

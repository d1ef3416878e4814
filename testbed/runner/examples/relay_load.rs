//! How late the relay is, seen from outside: `cargo run --release -p poletop-runner --example relay_load SCENARIO RATE`.
//!
//! The scenario gives only the controllers. Packets go between random pairs over links of exactly 20 ms.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use poletop_runner::{Claim, Placement, Relay};
use poletop_scenario::{Conditions, Network, Roster, Scenario};

const DELAY_MS: f64 = 20.0;
const SECONDS: u32 = 5;

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let scenario = Scenario::load(arguments.next().context("give a scenario")?.as_ref())?;
    let rate: u32 = arguments.next().context("give the packets a second")?.parse()?;
    let (roster, claim) = (Roster::of(&scenario.grid), Claim::any_loopback()?);
    let placement = Placement::new(&scenario, vec![claim.address], 0, 0)?;
    let network = Network::new(&roster, Conditions { delay_ms: DELAY_MS, ..Conditions::default() }, 0);
    let relay = Relay::start(&placement, network, std::time::Instant::now(), true)?;
    let sockets =
        (0..roster.0.len()).map(|end| UdpSocket::bind(placement.private(end))).collect::<Result<Vec<_>, _>>()?;

    let start = Instant::now();
    let mut late_ms = std::thread::scope(|scope| {
        let receiver = scope.spawn(|| receive(&sockets, start));
        for packet in 0..rate * SECONDS {
            std::thread::sleep((Duration::from_secs(1) * packet / rate).saturating_sub(start.elapsed()));
            let [from, to] = [(); 2].map(|()| fastrand::usize(..sockets.len()));
            sockets[from].send_to(&start.elapsed().as_secs_f64().to_le_bytes(), placement.public(to))?;
        }
        receiver.join().expect("it does not panic")
    })?;
    late_ms.sort_by(f64::total_cmp);
    let [p50, p90, p99] = [50, 90, 99].map(|percent| late_ms.get(late_ms.len() * percent / 100).unwrap_or(&f64::NAN));
    println!("{} of {} arrived, late by p50 {p50:.2}, p90 {p90:.2}, p99 {p99:.2} ms", late_ms.len(), rate * SECONDS);
    println!("by the relay's own account, p99 {} ms", relay.stop()?.p99_ms());
    Ok(())
}

/// Until a second passes with nothing.
fn receive(sockets: &[UdpSocket], start: Instant) -> Result<Vec<f64>> {
    let epoll = Epoll::new(EpollCreateFlags::empty())?;
    for (index, socket) in sockets.iter().enumerate() {
        epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, index as u64))?;
    }
    let (mut events, mut sent, mut late_ms) = ([EpollEvent::empty(); 64], [0; 8], Vec::new());
    while let ready @ 1.. = epoll.wait(&mut events, 1_000u16)? {
        for event in &events[..ready] {
            sockets[event.data() as usize].recv(&mut sent)?;
            late_ms.push((start.elapsed().as_secs_f64() - f64::from_le_bytes(sent)) * 1000.0 - DELAY_MS);
        }
    }
    Ok(late_ms)
}

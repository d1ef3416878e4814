//! The links to the centre: a TCP proxy for each forwarder, which delays and counts by Poletop's own link model.
//!
//! It cannot see or drop the kernel's packets. So it counts the segments and delayed acknowledgements that Linux would
//! send at an MTU of 1,500, and holds back a segment that the link model loses until TCP would have sent it again. That
//! favours Central: it never backs off or shrinks its window, and a lost acknowledgement costs nothing.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use poletop_scenario::{Conditions, HEADER_BYTES, Network, Roster};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, sleep, sleep_until};

const SEGMENT: usize = 1_448;
/// IPv4 and TCP with timestamps, beyond what the link model adds for UDP.
const EXTRA_HEADER: usize = 52 - HEADER_BYTES;
const DELAYED_ACK: Duration = Duration::from_millis(40);
/// Linux's shortest timeout. A lost segment is sent again after this, or sooner by a tail loss probe.
const RETRANSMIT: Duration = Duration::from_millis(200);
const SOONEST_PROBE: Duration = Duration::from_millis(10);
/// Tokio's timers ring up to 2 ms late, and this much on average.
const TIMER_LATENESS: Duration = Duration::from_millis(1);

pub struct Proxy {
    pub links: Arc<Mutex<ProxiedLinks>>,
    _runtime: Runtime,
}

pub struct ProxiedLinks {
    pub network: Network,
    /// By receiver, the centre last: segments with data in them.
    pub segments_in: Vec<u64>,
    origin: Instant,
    /// By forwarder, for each direction: when an acknowledgement must leave if no data has carried it.
    owed: Vec<[Option<Duration>; 2]>,
}

impl Proxy {
    /// The roster ends with the centre. Each forwarder calls its own address.
    pub fn start(
        (roster, links, seed): (&Roster, Conditions, u64),
        forwarders: impl Iterator<Item = (usize, SocketAddr)>,
        broker: SocketAddr,
    ) -> Result<Proxy> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let network = Network::new(roster, Conditions { duplicate: 0.0, reorder: 0.0, ..links }, seed);
        let (segments_in, owed) = (vec![0; roster.0.len()], vec![[None; 2]; roster.0.len()]);
        let links = Arc::new(Mutex::new(ProxiedLinks { network, segments_in, origin: Instant::now(), owed }));
        for (site, address) in forwarders {
            let (listener, links) = (runtime.block_on(TcpListener::bind(address))?, links.clone());
            runtime.spawn(async move {
                while let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(join(near, broker, site, links.clone()));
                }
            });
        }
        Ok(Proxy { links, _runtime: runtime })
    }
}

pub fn lock(links: &Mutex<ProxiedLinks>) -> MutexGuard<'_, ProxiedLinks> {
    links.lock().expect("the link model does not panic")
}

async fn join(mut near: TcpStream, broker: SocketAddr, site: usize, links: Arc<Mutex<ProxiedLinks>>) -> io::Result<()> {
    let mut far = TcpStream::connect(broker).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
    tokio::select! {
        ended = carry(near_in, far_out, &links, site, true) => ended,
        ended = carry(far_in, near_out, &links, site, false) => ended,
    }
}

async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    links: &Mutex<ProxiedLinks>,
    site: usize,
    up: bool,
) -> io::Result<()> {
    let (sender, mut in_flight) = unbounded_channel();
    let take = async move {
        let mut segment = [0; SEGMENT];
        while let Ok(length @ 1..) = from.read(&mut segment).await {
            let arrival = loop {
                let arrival = lock(links).send(site, up, length);
                match arrival {
                    Some(arrival) => break arrival,
                    None => {
                        let wait = lock(links).resend_after(site);
                        sleep(wait).await;
                    }
                }
            };
            let _ = sender.send((arrival, segment[..length].to_vec()));
        }
        Ok(())
    };
    let give = async {
        while let Some((arrival, segment)) = in_flight.recv().await {
            sleep_until(arrival - TIMER_LATENESS).await;
            to.write_all(&segment).await?;
        }
        Ok(())
    };
    tokio::try_join!(take, give).map(drop)
}

impl ProxiedLinks {
    /// Two round trips, which is the soonest that a tail loss probe leaves.
    fn resend_after(&self, site: usize) -> Duration {
        let link = self.network.conditions(site, self.owed.len() - 1);
        let round_trip = Duration::from_secs_f64((2.0 * link.delay_ms + link.jitter_ms) / 1000.0);
        (2 * round_trip).clamp(SOONEST_PROBE, RETRANSMIT)
    }

    /// When the segment arrives, if it does.
    fn send(&mut self, site: usize, up: bool, length: usize) -> Option<Instant> {
        let (now, centre) = (self.origin.elapsed(), self.owed.len() - 1);
        let (from, to) = if up { (site, centre) } else { (centre, site) };
        if self.owed[site][usize::from(up)].take().is_some_and(|latest| latest < now) {
            self.packet(now, from, to, 0);
        }
        let arrival = self.packet(now, from, to, length)?;
        self.segments_in[to] += 1;
        // A second segment in time is acknowledged at once, with the first. After a late one, the wait starts again.
        let earlier = self.owed[site][usize::from(!up)].take();
        if earlier.is_some() {
            self.packet(now, to, from, 0);
        }
        if earlier.is_none_or(|latest| latest < arrival) {
            self.owed[site][usize::from(!up)] = Some(arrival + DELAYED_ACK);
        }
        Some(self.origin + arrival)
    }

    fn packet(&mut self, now: Duration, from: usize, to: usize, length: usize) -> Option<Duration> {
        let reached = self.network.send(now, from, to, length + EXTRA_HEADER).next()?;
        self.network.arrive(reached, to, length + EXTRA_HEADER)
    }
}

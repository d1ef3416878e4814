//! DNP3 (IEEE 1815). `link` turns bytes into fragments, and `session` answers them: a read by `reading`, from the image
//! and the master's `events`, and a command by `controls`.

mod controls;
mod events;
pub mod link;
mod objects;
mod reading;
mod request;
mod session;

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rustls::ServerConfig;

use self::controls::Ticket;
use self::events::Events;
use self::link::LinkLayer;
use self::session::Session;
use crate::commands::Verdict;
use crate::conversation::{self, Order, Protocol};
use crate::incoming::LOOK_EVERY;
use crate::listening::Call;
use crate::tls::Tls;
use crate::{Station, lock};

/// Events are kept between connections for so many masters. The one that called longest ago is forgotten first.
const MOST_MASTERS: usize = 64;
/// The cluster is polled for so long on behalf of a master that is away. Each value then turns invalid, and that event marks the gap.
const AWAITED_FOR: Duration = Duration::from_secs(3_600);

/// Its IP address, and its address in DNP3.
type Master = (IpAddr, u16);

/// What outlasts a master's connections. A link can break with no close, so a new one may begin before the old one ends.
struct Kept {
    events: Arc<Mutex<Events>>,
    /// When a session of its last began or ended.
    since: Instant,
}

impl Kept {
    fn is_away(&self) -> bool {
        Arc::strong_count(&self.events) == 1
    }
}

/// All the connections to one port.
pub struct Outstation {
    address: u16,
    tls: Option<Arc<ServerConfig>>,
    masters: Mutex<HashMap<Master, Kept>>,
}

impl Outstation {
    pub fn new(address: u16, tls: Option<Arc<ServerConfig>>) -> Outstation {
        Outstation { address, tls, masters: Mutex::default() }
    }

    pub fn serve(&self, station: &Station, call: &Call) -> io::Result<()> {
        let connection = self.connection(station, call.stream.peer_addr()?.ip(), Instant::now());
        match &self.tls {
            Some(config) => conversation::serve(station, Tls::new(config.clone(), connection)?, call),
            None => conversation::serve(station, connection, call),
        }
    }

    /// Keeps events for the masters that are away, for as long as the process lasts.
    pub fn watch_for_those_away(&self, station: &Station) -> ! {
        loop {
            let now = Instant::now();
            self.note_changes_for_those_away(station, now);
            if self.awaits_a_master(now) {
                station.image.while_serving(|| thread::sleep(LOOK_EVERY));
            } else {
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    pub fn note_changes_for_those_away(&self, station: &Station, now: Instant) {
        for kept in lock(&self.masters).values() {
            lock(&kept.events).forget_a_reader_that_is_long_gone(now);
            if kept.is_away() {
                lock(&kept.events).note_changes(station, now);
            }
        }
    }

    pub fn awaits_a_master(&self, now: Instant) -> bool {
        lock(&self.masters).values().any(|it| it.is_away() && now < it.since + AWAITED_FOR)
    }

    pub fn connection<'s>(&'s self, station: &'s Station, from: IpAddr, now: Instant) -> Connection<'s> {
        Connection { outstation: self, station, from, link: LinkLayer::new(self.address, now), session: None }
    }
}

pub struct Connection<'s> {
    outstation: &'s Outstation,
    station: &'s Station,
    from: IpAddr,
    link: LinkLayer,
    /// It begins when its master first gives its address.
    session: Option<(Session<'s>, Master)>,
}

impl Connection<'_> {
    fn begin(&mut self, master: Master, now: Instant) {
        let mut masters = lock(&self.outstation.masters);
        let new = || Kept { events: Arc::new(Mutex::new(Events::new(self.station))), since: now };
        let events = masters.entry(master).and_modify(|kept| kept.since = now).or_insert_with(new).events.clone();
        if masters.len() > MOST_MASTERS {
            let oldest = masters.values().map(|kept| kept.since).min();
            masters.retain(|_, kept| Some(kept.since) != oldest);
        }
        self.session = Some((Session::new(self.station, events), master));
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        let Some((session, master)) = self.session.take() else { return };
        session.end(Instant::now());
        if let Some(kept) = lock(&self.outstation.masters).get_mut(&master) {
            kept.since = Instant::now();
        }
    }
}

impl Protocol for Connection<'_> {
    type Ticket = Ticket;

    fn receive(&mut self, now: Instant, bytes: &[u8]) -> io::Result<Vec<Order<Ticket>>> {
        let (fragments, mut orders) = (self.link.receive(now, bytes)?, Vec::new());
        if let (None, Some(address)) = (&self.session, self.link.master) {
            self.begin((self.from, address), now);
        }
        if let Some((session, ..)) = &mut self.session {
            if !bytes.is_empty() {
                session.note_life();
            }
            for fragment in fragments {
                orders.extend(session.handle(now, &fragment)?);
            }
        }
        Ok(orders)
    }

    fn conclude(&mut self, order: &Order<Ticket>, verdict: Verdict) {
        if let Some((session, ..)) = &mut self.session {
            session.conclude(order, verdict);
        }
    }

    fn send(&mut self, now: Instant) -> io::Result<Vec<u8>> {
        let fragments = self.session.as_mut().map(|(session, ..)| session.take_replies(now));
        self.link.send(now, fragments.unwrap_or_default())
    }
}

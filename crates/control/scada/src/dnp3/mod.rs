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
use std::net::{IpAddr, TcpStream};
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
use crate::tls::Tls;
use crate::{Station, lock};

/// Events are kept between connections for so many masters. The one that called longest ago is forgotten first.
const MOST_MASTERS: usize = 64;
/// The cluster is polled for so long on behalf of a master that is away. Each value then turns invalid, and that event marks the gap.
const AWAITED_FOR: Duration = Duration::from_secs(3_600);

/// Its IP address, and its address in DNP3.
type Master = (IpAddr, u16);

/// What is kept for a master whose session has ended.
struct Away {
    since: Instant,
    events: Events,
}

/// All the connections to one port.
pub struct Outstation {
    address: u16,
    tls: Option<Arc<ServerConfig>>,
    /// When each master's newest session began, and its events once that has ended.
    masters: Mutex<HashMap<Master, (Instant, Option<Away>)>>,
}

impl Outstation {
    pub fn new(address: u16, tls: Option<Arc<ServerConfig>>) -> Outstation {
        Outstation { address, tls, masters: Mutex::default() }
    }

    pub fn serve(&self, station: &Station, stream: TcpStream, opened: Instant) -> io::Result<()> {
        let connection = self.connection(station, stream.peer_addr()?.ip(), Instant::now());
        match &self.tls {
            Some(config) => conversation::serve(station, Tls::new(config.clone(), connection)?, stream, opened),
            None => conversation::serve(station, connection, stream, opened),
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
        for away in lock(&self.masters).values_mut().filter_map(|(_, away)| away.as_mut()) {
            away.events.note_changes(station, now);
        }
    }

    pub fn awaits_a_master(&self, now: Instant) -> bool {
        lock(&self.masters).values().filter_map(|(_, away)| away.as_ref()).any(|away| now < away.since + AWAITED_FOR)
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
    /// With its master and when it began, which is when that first gave its address.
    session: Option<(Session<'s>, Master, Instant)>,
}

impl Connection<'_> {
    fn begin(&mut self, master: Master, now: Instant) {
        let mut masters = lock(&self.outstation.masters);
        let kept = masters.insert(master, (now, None)).and_then(|(_, away)| away).map(|away| away.events);
        if masters.len() > MOST_MASTERS {
            let oldest = masters.values().map(|&(began, _)| began).min();
            masters.retain(|_, &mut (began, _)| Some(began) != oldest);
        }
        self.session =
            Some((Session::new(self.station, kept.unwrap_or_else(|| Events::new(self.station))), master, now));
    }
}

impl Drop for Connection<'_> {
    /// If the master has begun another session meanwhile, this one no longer knows what it has been told.
    fn drop(&mut self) {
        if let Some((session, master, began)) = self.session.take()
            && let Some((newest, kept)) = lock(&self.outstation.masters).get_mut(&master)
            && *newest == began
        {
            *kept = Some(Away { since: Instant::now(), events: session.events });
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

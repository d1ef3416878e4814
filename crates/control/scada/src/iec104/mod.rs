//! IEC 60870-5-104. `link` numbers and acknowledges frames, and `session` answers the messages (ASDUs) in them.
//!
//! The `iec104` crate encodes the values. Its server is not used: `journal/scada.md` says why.

pub mod link;
pub mod session;
mod time_tags;

use std::io;
use std::time::Instant;

use self::link::LinkLayer;
use self::session::Session;
use crate::Station;
use crate::commands::Verdict;
use crate::conversation::{Order, Protocol};

pub struct Connection<'s> {
    link: LinkLayer,
    session: Session<'s>,
}

impl Connection<'_> {
    pub fn new(station: &Station, common_address: u16) -> Connection<'_> {
        Connection { link: LinkLayer::new(Instant::now()), session: Session::new(station, common_address) }
    }
}

impl Protocol for Connection<'_> {
    /// The master's own message. Each reply to it is a copy with another cause.
    type Ticket = Vec<u8>;

    fn receive(&mut self, now: Instant, bytes: &[u8]) -> io::Result<Vec<Order<Vec<u8>>>> {
        let messages = self.link.receive(now, bytes)?;
        messages.iter().filter_map(|message| self.session.handle(now, message).transpose()).collect()
    }

    fn conclude(&mut self, order: &Order<Vec<u8>>, verdict: Verdict) {
        self.session.conclude(order, verdict);
    }

    fn send(&mut self, now: Instant) -> io::Result<Vec<u8>> {
        // A slow master gets the latest values once it has caught up, and no backlog of old ones.
        if self.link.has_caught_up() {
            self.session.report_changes(now);
        }
        self.link.send(now, self.session.take_replies())
    }
}

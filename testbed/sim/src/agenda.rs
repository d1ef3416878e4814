//! Simulated time, and all that is yet to happen in it.

use std::time::Duration;

use poletop_protocol::link::Datagram;
use poletop_record::Time;

use crate::board::{Incarnation, KeeperInput};
use crate::transport::{Arrival, Packet, TransferId};

pub enum Event {
    /// A board's timer. It may have been set for another time since.
    Wake(usize),
    /// At the receiver's modem, which may have a queue.
    Reached(Packet),
    Delivered(Packet),
    /// From a gateway, with its place in the region's plant, for a board.
    FromGateway(usize, usize, Vec<u8>),
    /// A datagram from this board has had its turn on a shared [`Machine`](crate::machine::Machine).
    Carried(usize, Datagram),
    /// A bulk message's sender looks at what is still missing.
    Round(TransferId),
    /// A bulk message from another region, whose last segment came in the window before.
    Whole(Incarnation, Arrival),
    Keeper(Incarnation, Box<KeeperInput>),
}

#[derive(Default)]
pub struct Agenda {
    pub now: Time,
    events: poletop_scenario::Agenda<Event>,
}

impl Agenda {
    pub fn at(&mut self, time: Time, event: Event) {
        self.events.add(time.max(self.now) - Time(0), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    pub fn next_time(&self) -> Option<Time> {
        self.events.next_time().map(Time::from)
    }

    pub fn pop_due(&mut self) -> Option<Event> {
        self.events.pop_by(self.elapsed()).map(|(_, event)| event)
    }

    /// The time as the link model takes it.
    pub fn elapsed(&self) -> Duration {
        self.now - Time(0)
    }
}

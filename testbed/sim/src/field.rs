//! The plant, and the device links to it: ordered streams with a small delay. The plant itself stalls those that are cut.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::LinkId;
use poletop_device::{ConnectionId, FromDevice, ToDevice};
use poletop_plan::ControllerId;
use poletop_plant::{Output, Plant};
use poletop_record::Time;
use poletop_scenario::Roster;

use crate::board::Incarnation;

/// One way. All links have the same, so one queue for each direction keeps every stream in order.
const DELAY: Duration = Duration::from_millis(1);

pub struct Field {
    pub plant: Plant,
    roster: Arc<Roster>,
    /// By `ConnectionId`.
    ends: Vec<(Incarnation, LinkId)>,
    inward: VecDeque<(Time, ConnectionId, Inward)>,
    outward: VecDeque<(Time, ConnectionId, LinkNews)>,
    plant_due: Time,
}

enum Inward {
    Open,
    Messages(Vec<ToDevice>),
    Close,
}

pub enum LinkNews {
    Opened,
    Message(FromDevice),
    Closed,
}

impl Field {
    pub fn new(plant: Plant, roster: Arc<Roster>) -> Field {
        let (ends, inward, outward, plant_due) = Default::default();
        Field { plant, roster, ends, inward, outward, plant_due }
    }

    pub fn open(&mut self, now: Time, from: Incarnation, link: LinkId) -> ConnectionId {
        let connection = ConnectionId(self.ends.len() as u64);
        self.ends.push((from, link));
        self.inward.push_back((now + DELAY, connection, Inward::Open));
        connection
    }

    pub fn send(&mut self, now: Time, connection: ConnectionId, messages: Vec<ToDevice>) {
        self.inward.push_back((now + DELAY, connection, Inward::Messages(messages)));
    }

    pub fn close(&mut self, now: Time, connection: ConnectionId) {
        self.inward.push_back((now + DELAY, connection, Inward::Close));
    }

    pub fn next_time(&self) -> Time {
        let queued = [self.inward.front().map(|next| next.0), self.outward.front().map(|next| next.0)];
        queued.into_iter().flatten().fold(self.plant_due, Time::min)
    }

    pub fn advance(&mut self, now: Time) {
        self.plant_due = self.plant.advance(now);
        while let Some((_, connection, inward)) = self.inward.pop_front_if(|next| next.0 <= now) {
            match inward {
                Inward::Open => {
                    let member = &self.roster.0[self.ends[connection.0 as usize].0.board];
                    self.plant.handle_opened(now, connection, ControllerId::of(&member.name), &member.area);
                    self.outward.push_back((now + DELAY, connection, LinkNews::Opened));
                }
                Inward::Messages(messages) => {
                    messages.into_iter().for_each(|message| self.plant.handle_message(now, connection, message));
                }
                Inward::Close => self.plant.handle_closed(now, connection),
            }
        }
        while let Some(output) = self.plant.poll_output() {
            self.outward.push_back(match output {
                Output::Send(connection, message) => (now + DELAY, connection, LinkNews::Message(message)),
                Output::Close(connection) => (now + DELAY, connection, LinkNews::Closed),
            });
        }
    }

    /// What has reached a controller by now.
    pub fn pop_due(&mut self, now: Time) -> Option<(Incarnation, LinkId, LinkNews)> {
        let (_, connection, news) = self.outward.pop_front_if(|next| next.0 <= now)?;
        let (to, link) = self.ends[connection.0 as usize];
        Some((to, link, news))
    }
}

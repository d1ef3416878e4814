//! A process's ends of its device links. As in the daemon, what comes on a lazy link waits to be read.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use poletop_controller::{Controller, Instant, LinkId};
use poletop_device::ConnectionId;
use poletop_record::Time;

use crate::field::LinkNews;

/// A process that wakes for something else reads its lazy links if it has not for this long.
const SOONEST: Duration = Duration::from_millis(25);
pub const LONGEST_UNREAD: Duration = Duration::from_millis(45);

#[derive(Default)]
pub struct Links {
    open: BTreeMap<LinkId, End>,
    unread: VecDeque<(LinkId, LinkNews)>,
    /// `None` if what is unread must not wait: a link has just been made prompt, and its order must be kept.
    looked: Option<Time>,
}

struct End {
    connection: ConnectionId,
    is_prompt: bool,
}

impl Links {
    pub fn open(&mut self, link: LinkId, connection: ConnectionId) {
        self.open.insert(link, End { connection, is_prompt: true });
    }

    pub fn connection(&self, link: LinkId) -> Option<ConnectionId> {
        self.open.get(&link).map(|end| end.connection)
    }

    pub fn close(&mut self, link: LinkId) -> Option<ConnectionId> {
        self.open.remove(&link).map(|end| end.connection)
    }

    pub fn into_connections(self) -> impl Iterator<Item = ConnectionId> {
        self.open.into_values().map(|end| end.connection)
    }

    pub fn attend(&mut self, link: LinkId, promptly: bool) {
        self.open.entry(link).and_modify(|end| end.is_prompt = promptly);
        self.looked = self.looked.filter(|_| !promptly);
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn must_look(&self) -> bool {
        self.looked.is_none() && self.has_unread()
    }

    /// Whether it wakes the process.
    pub fn receive(&mut self, now: Instant, link: LinkId, news: LinkNews, controller: &mut Controller) -> bool {
        let is_prompt = self.open.get(&link).is_some_and(|end| end.is_prompt);
        if is_prompt && !self.must_look() {
            self.hand_over(now, link, news, controller);
        } else {
            self.unread.push_back((link, news));
        }
        is_prompt
    }

    /// `is_due` says that the process's timer has rung.
    pub fn look(&mut self, time: Time, is_due: bool, now: Instant, controller: &mut Controller) {
        if is_due || self.looked.is_none_or(|looked| time - looked >= SOONEST) {
            self.looked = Some(time);
            while let Some((link, news)) = self.unread.pop_front() {
                self.hand_over(now, link, news, controller);
            }
        }
    }

    fn hand_over(&mut self, now: Instant, link: LinkId, news: LinkNews, controller: &mut Controller) {
        match news {
            _ if !self.open.contains_key(&link) => {}
            LinkNews::Opened => controller.handle_link_opened(now, link),
            LinkNews::Message(message) => controller.handle_link_message(now, link, message),
            LinkNews::Closed => {
                self.open.remove(&link);
                controller.handle_link_closed(now, link);
            }
        }
    }
}

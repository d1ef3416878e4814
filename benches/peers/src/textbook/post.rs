//! One packet for each row, over Poletop's link model. Each arrives exactly once, in any order.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_language::Number;
use poletop_scenario::{Network, Roster, Scenario, Traffic};

use crate::curtail::Power;

/// A relation, a sign, a sequence number, an id and one or two values.
const PAYLOAD: usize = 16;
const RESEND: Duration = Duration::from_millis(100);

/// A site, one of its parts, and one of that part's buses or inverters.
pub type Place = (usize, usize, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Row {
    Voltage(Place, Number),
    Power(Place, Power),
    Limit(Place, Number),
}

#[derive(Clone, Copy)]
pub struct Message {
    pub row: Row,
    /// 1 inserts it, and -1 retracts it.
    pub change: i32,
    pub marks: Marks,
}

/// For the tally alone.
#[derive(Clone, Copy, Default)]
pub struct Marks {
    pub derived: Duration,
    pub is_phantom: bool,
}

pub struct Post {
    pub network: Network,
    pub now: Duration,
    /// By time, and then in the order that they were added.
    agenda: BTreeMap<(Duration, u64), (Stage, usize, usize, Message)>,
    added: u64,
    received: Vec<u64>,
}

enum Stage {
    Leaving,
    AtModem,
    Delivered,
}

impl Post {
    pub fn new(scenario: &Scenario, roster: &Roster) -> Post {
        let network = Network::new(roster, scenario.links, scenario.seed);
        Post { network, now: Duration::ZERO, agenda: BTreeMap::new(), added: 0, received: vec![0; roster.0.len()] }
    }

    /// Retracts the old row and inserts the new, unless they are the same.
    pub fn replace(&mut self, (from, to): (usize, usize), old: Option<Row>, new: Option<Row>, is_phantom: bool) {
        let marks = Marks { derived: self.now, is_phantom };
        for (row, change) in [(new, 1), (old, -1)].into_iter().filter(|_| old != new) {
            let stage = if from == to { Stage::Delivered } else { Stage::Leaving };
            row.into_iter()
                .zip([stage])
                .for_each(|(row, stage)| self.add(self.now, stage, from, to, Message { row, change, marks }));
        }
    }

    fn add(&mut self, at: Duration, stage: Stage, from: usize, to: usize, message: Message) {
        self.added += 1;
        self.agenda.insert((at, self.added), (stage, from, to, message));
    }

    pub fn receive(&mut self) -> Option<(usize, Message)> {
        loop {
            let (stage, from, to, message) =
                self.agenda.first_entry().filter(|next| next.key().0 <= self.now)?.remove();
            let next = match stage {
                Stage::Leaving => self.network.send(self.now, from, to, PAYLOAD).next().zip(Some(Stage::AtModem)),
                Stage::AtModem => self.network.arrive(self.now, to, PAYLOAD).zip(Some(Stage::Delivered)),
                Stage::Delivered => {
                    self.received[to] += u64::from(from != to);
                    return Some((to, message));
                }
            };
            let (at, stage) = next.unwrap_or((self.now + RESEND, Stage::Leaving));
            self.add(at, stage, from, to, message);
        }
    }

    /// Each site's traffic, and the messages that it has received.
    pub fn counts(&self) -> Vec<(Traffic, u64)> {
        self.received.iter().enumerate().map(|(site, received)| (self.network.traffic(site), *received)).collect()
    }
}

/// Rows with counts. One is present while its count is above zero.
pub struct Table<T>(BTreeMap<T, i32>);

impl<T> Default for Table<T> {
    fn default() -> Self {
        Table(BTreeMap::new())
    }
}

impl<T: Ord + Copy> Table<T> {
    pub fn change(&mut self, row: T, change: i32) {
        let count = self.0.entry(row).or_default();
        *count += change;
        if *count == 0 {
            self.0.remove(&row);
        }
    }

    /// In order.
    pub fn rows(&self) -> impl DoubleEndedIterator<Item = T> {
        self.0.iter().filter(|(_, count)| **count > 0).map(|(row, _)| *row)
    }
}

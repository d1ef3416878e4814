//! The changes that the masters with one pair of addresses have yet to confirm.
//!
//! The halves of a redundant pair may share their addresses, and a master whose link broke may be back before its old connection
//! has ended. Nothing says which of them a new connection is, so it is owed every event that any of them is.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Instant, SystemTime};

use super::AWAITED_FOR;
use crate::Station;
use crate::image::Value;
use crate::points::PointId;

/// So many are kept, beyond one for each point.
const MOST_EVENTS: usize = 10_000;

pub struct Event {
    pub point: PointId,
    pub value: Value,
    pub unix_ms: u64,
}

/// It outlasts a connection.
pub struct Events {
    /// By their numbers, which give their order.
    waiting: BTreeMap<u64, Event>,
    count: u64,
    /// By point: the value and the time of its last event.
    last: Vec<(Value, u64)>,
    readers: BTreeMap<ReaderId, Reader>,
    /// One has been forgotten, and may yet be back.
    has_lost_a_reader: bool,
}

/// They rise.
pub type ReaderId = u64;

/// One master, through one connection after another.
#[derive(Default)]
pub struct Reader {
    owed: BTreeSet<u64>,
    /// Some have been lost, and the master has not yet had all the rest.
    pub has_overflowed: bool,
    /// The master has yet to clear the flag that says that nothing from before these is known.
    pub is_new: bool,
    /// A bit for each class that is sent unasked. Only that flag obliges a master to enable them again.
    pub reported_classes: u8,
    /// It has said nothing since one more reader came, which may be itself.
    pub may_be_replaced: bool,
    away_since: Option<Instant>,
}

impl Events {
    /// The master is taken to know nothing, so each valid value is an event.
    pub fn new(station: &Station) -> Events {
        let last = vec![(Value::default(), 0); station.points.all.len()];
        Events { waiting: BTreeMap::new(), count: 0, last, readers: BTreeMap::new(), has_lost_a_reader: false }
    }

    /// For a new connection. It takes the place of the reader that left last, if any is away.
    pub fn join(&mut self) -> ReaderId {
        let all = || self.readers.values();
        let mut reader = Reader {
            owed: self.waiting.keys().copied().collect(),
            has_overflowed: all().any(|it| it.has_overflowed),
            is_new: self.readers.is_empty() || all().any(|it| it.is_new),
            reported_classes: all().fold(0, |bits, it| bits | it.reported_classes),
            ..Reader::default()
        };
        let id = match self.readers.iter().filter_map(|(&id, it)| Some((it.away_since?, id))).max() {
            Some((_, away)) => away,
            None => {
                self.readers.values_mut().for_each(|it| it.may_be_replaced = true);
                reader.is_new |= std::mem::take(&mut self.has_lost_a_reader);
                self.readers.last_key_value().map_or(0, |(id, _)| id + 1)
            }
        };
        self.readers.insert(id, reader);
        id
    }

    pub fn leave(&mut self, id: ReaderId, now: Instant) {
        self.reader(id).away_since = Some(now);
        if self.reader(id).may_be_replaced && self.readers.len() > 1 {
            self.forget(id);
        }
    }

    /// One that has joined, and not left.
    pub fn reader(&mut self, id: ReaderId) -> &mut Reader {
        self.readers.get_mut(&id).expect("only a reader that has left is forgotten")
    }

    /// Otherwise every new connection would for ever be sent again what the others have confirmed.
    pub fn forget_a_reader_that_is_long_gone(&mut self, now: Instant) {
        let first = self.readers.iter().filter_map(|(&id, it)| Some((it.away_since?, id))).min();
        if let Some((_, id)) = first.filter(|&(since, _)| now >= since + AWAITED_FOR && self.readers.len() > 1) {
            self.forget(id);
        }
    }

    fn forget(&mut self, id: ReaderId) {
        let owed = Vec::from_iter(self.reader(id).owed.iter().copied());
        self.confirm(id, &owed);
        self.readers.remove(&id);
        self.has_lost_a_reader = true;
    }

    pub fn note_changes(&mut self, station: &Station, now: Instant) {
        for &point in station.points.by_dnp3.values() {
            self.look_at(station, point, now);
        }
    }

    /// Gives the point's value, and notes it if it is news. So no value is sent that an older event could later undo.
    pub fn look_at(&mut self, station: &Station, id: PointId, now: Instant) -> Value {
        let (point, value, (told, last_ms)) = (&station.points.all[id], station.image.read(id, now), self.last[id]);
        if point.dnp3_class() != 0 && value.is_news(told, point.deadband) {
            let age = value.as_of.filter(|_| value.is_valid).unwrap_or(now).elapsed();
            let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(age);
            // A master may sort a point's events by their times.
            let unix_ms = (since_1970.as_millis() as u64).max(last_ms + 1);
            (self.last[id], self.count) = ((value, unix_ms), self.count + 1);
            self.waiting.insert(self.count, Event { point: id, value, unix_ms });
            for reader in self.readers.values_mut() {
                reader.owed.insert(self.count);
            }
        }
        if self.waiting.len() > MOST_EVENTS + self.last.len() {
            self.keep_only_the_newest();
        }
        value
    }

    /// Each point's last event stays, so that even a master that reads nothing but events ends up right.
    fn keep_only_the_newest(&mut self) {
        let (mut seen, all) = (HashSet::new(), std::mem::take(&mut self.waiting));
        for (number, event) in all.into_iter().rev() {
            if seen.insert(event.point) {
                self.waiting.insert(number, event);
            }
        }
        for reader in self.readers.values_mut() {
            reader.has_overflowed |= reader.owed.extract_if(.., |it| !self.waiting.contains_key(it)).count() > 0;
        }
    }

    pub fn owed_to(&self, id: ReaderId) -> Owed<'_> {
        Owed { events: self, numbers: &self.readers[&id].owed }
    }

    pub fn get(&self, number: u64) -> Option<&Event> {
        self.waiting.get(&number)
    }

    pub fn confirm(&mut self, id: ReaderId, numbers: &[u64]) {
        for number in numbers {
            self.reader(id).owed.remove(number);
            if !self.readers.values().any(|it| it.owed.contains(number)) {
                self.waiting.remove(number);
            }
        }
        let reader = self.reader(id);
        reader.has_overflowed &= !reader.owed.is_empty();
    }
}

/// The events of one reader.
#[derive(Clone, Copy)]
pub struct Owed<'a> {
    events: &'a Events,
    numbers: &'a BTreeSet<u64>,
}

impl<'a> Owed<'a> {
    pub fn iter(self) -> impl Iterator<Item = (u64, &'a Event)> {
        self.numbers.iter().map(|number| (*number, &self.events.waiting[number]))
    }
}

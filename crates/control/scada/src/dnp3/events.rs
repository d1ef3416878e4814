//! The changes that one master has yet to confirm.

use std::collections::{BTreeMap, HashSet};
use std::time::{Instant, SystemTime};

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
    /// Some have been lost, and the master has not yet had all the rest.
    pub has_overflowed: bool,
    /// The master has yet to clear the flag that says that nothing from before these is known.
    pub is_new: bool,
    /// A bit for each class that is sent unasked. Only that flag obliges a master to enable them again.
    pub reported_classes: u8,
}

impl Events {
    /// The master is taken to know nothing, so each valid value is an event.
    pub fn new(station: &Station) -> Events {
        let last = vec![(Value::default(), 0); station.points.all.len()];
        Events { waiting: BTreeMap::new(), count: 0, last, has_overflowed: false, is_new: true, reported_classes: 0 }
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
        self.has_overflowed = true;
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Event)> {
        self.waiting.iter().map(|(&number, event)| (number, event))
    }

    pub fn get(&self, number: u64) -> Option<&Event> {
        self.waiting.get(&number)
    }

    pub fn confirm(&mut self, numbers: &[u64]) {
        for number in numbers {
            self.waiting.remove(number);
        }
        self.has_overflowed &= !self.waiting.is_empty();
    }
}

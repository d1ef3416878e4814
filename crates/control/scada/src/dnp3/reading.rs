//! What a read asks for, and the fragments that answer it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Instant;

use super::events::{Events, Owed};
use super::objects::{Objects, group_of};
use super::request::{Cursor, Fault, Header, Range};
use crate::Station;
use crate::points::{Kind, Point, PointId};

/// Its first variation stands for all static data, and the next three for the classes of events.
pub const CLASSES: u8 = 60;
/// Double bits, counters and frozen values. Masters poll them as a matter of course, and there are none.
const EMPTY_GROUPS: [u8; 8] = [3, 4, 20, 21, 22, 23, 31, 33];
/// Binary events with relative times. They are sent with whole ones.
const RELATIVE_TIMES: (u8, u8) = (2, 3);

/// All that has yet to be sent, each with its variation. What is asked for twice goes once.
#[derive(Default)]
pub struct Reading {
    events: BTreeMap<u64, u8>,
    points: BTreeMap<(Kind, u16), (PointId, u8)>,
    /// The rest of the request is answered all the same.
    pub fault: Option<Fault>,
}

impl Reading {
    pub fn of(station: &Station, events: Owed, request: &[u8]) -> Reading {
        let mut reading = Reading::default();
        reading.fault = reading.add_all(station, events, Cursor(request)).err().or(reading.fault);
        reading
    }

    pub fn of_events(station: &Station, events: Owed, is_wanted: impl Fn(&Point) -> bool) -> Reading {
        let mut reading = Reading::default();
        reading.fault = reading.add_events(station, events, 0, Range::All, is_wanted).err();
        reading
    }

    fn add_all(&mut self, station: &Station, events: Owed, mut cursor: Cursor) -> Result<(), Fault> {
        while let Some(Header { group, variation, range }) = cursor.header()? {
            let variation = if (group, variation) == RELATIVE_TIMES { 0 } else { variation };
            let served =
                Kind::ALL.into_iter().flat_map(|kind| [(kind, false), (kind, true)]).find(|&(kind, is_event)| {
                    group_of(kind, is_event).number == group && group_of(kind, is_event).has(variation)
                });
            match (served, (group, variation), range) {
                (Some((kind, true)), _, range) => {
                    self.add_events(station, events, variation, range, |point| point.kind == kind)?;
                }
                (Some((kind, false)), _, Range::Listed { count, is_wide }) => {
                    for _ in 0..count {
                        let index = cursor.index(is_wide)?;
                        self.add_points(station, kind, variation, Range::Between(index..=index));
                    }
                }
                (Some((kind, false)), _, range) => self.add_points(station, kind, variation, range),
                (_, (CLASSES, 1), Range::All) => {
                    Kind::ALL.into_iter().for_each(|kind| self.add_points(station, kind, 0, Range::All));
                }
                (_, (CLASSES, 2..=4), range) => {
                    self.add_events(station, events, 0, range, |point| point.dnp3_class() == variation - 1)?;
                }
                (_, _, Range::All | Range::AtMost(_)) if EMPTY_GROUPS.contains(&group) => {}
                (_, _, Range::Listed { .. }) => return Err(Fault::UnknownObject),
                _ => self.fault = Some(Fault::UnknownObject),
            }
        }
        Ok(())
    }

    fn add_events(
        &mut self,
        station: &Station,
        events: Owed,
        variation: u8,
        range: Range,
        is_wanted: impl Fn(&Point) -> bool,
    ) -> Result<(), Fault> {
        let most = match range {
            Range::All => usize::MAX,
            Range::AtMost(count) => count.into(),
            _ => return Err(Fault::BadParameter),
        };
        let wanted = events.iter().filter(|(_, event)| is_wanted(&station.points.all[event.point]));
        self.events.extend(wanted.take(most).map(|(number, _)| (number, variation)));
        Ok(())
    }

    fn add_points(&mut self, station: &Station, kind: Kind, variation: u8, range: Range) {
        let between = |it: &RangeInclusive<u16>| station.points.by_dnp3.range((kind, *it.start())..=(kind, *it.end()));
        let (found, most) = match &range {
            Range::Between(indices) => (between(indices), usize::MAX),
            Range::AtMost(count) => (between(&(0..=u16::MAX)), usize::from(*count)),
            _ => (between(&(0..=u16::MAX)), usize::MAX),
        };
        if matches!(&range, Range::Between(indices) if found.clone().count() < indices.len()) {
            self.fault = Some(Fault::BadParameter);
        }
        self.points.extend(found.take(most).map(|(&place, &point)| (place, (point, variation))));
    }

    pub fn is_done(&self) -> bool {
        self.events.is_empty() && self.points.is_empty()
    }

    /// The objects of the next fragment, and the numbers of the events among them. Events go first, since they are older.
    pub fn next_fragment(&mut self, station: &Station, events: &mut Events, now: Instant) -> (Vec<u8>, Vec<u64>) {
        let (mut objects, mut numbers) = (Objects::default(), Vec::new());
        while objects.has_room() {
            if let Some((number, variation)) = self.events.pop_first() {
                let Some(event) = events.get(number) else { continue };
                objects.push(&station.points.all[event.point], variation, event.value, Some(event.unix_ms));
                numbers.push(number);
            } else if let Some((_, (point, variation))) = self.points.pop_first() {
                objects.push(&station.points.all[point], variation, events.look_at(station, point, now), None);
            } else {
                break;
            }
        }
        (objects.bytes, numbers)
    }
}

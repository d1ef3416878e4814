//! Offers the present row of each timetable in the gateway's booklet, as a reading.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use poletop_plan::schedule::{Entry, Row};
use poletop_plan::{DeviceName, Input};
use poletop_protocol::leaf::Values;

use crate::outside::Outside;
use crate::recent::{Recent, Stay};
use crate::saves::LONGEST_DELIVERY;
use crate::{Calendar, Instant};

type Key = (DeviceName, Arc<str>);

#[derive(Default)]
pub struct Timetables {
    all: BTreeMap<Key, Followed>,
    /// The devices that the booklet speaks for.
    listed: BTreeSet<DeviceName>,
    /// Whether each input of the newest assignment is a schedule.
    assigned: BTreeMap<Key, bool>,
    /// The seconds in which the present rows stay so. `None` if there are none for want of a trusted clock.
    steady: Option<Range<i64>>,
    /// Counts changes of the present rows.
    pub edition: u64,
    pub currency: Currency,
}

/// Whether the rows are the latest that were saved, by the word of a host or of the leader.
#[derive(Clone, Copy, Default)]
pub enum Currency {
    #[default]
    Unknown,
    Behind,
    Current,
    /// The grid has had none saved.
    NoneSaved,
}

#[derive(Default)]
struct Followed {
    rows: Vec<Row>,
    present: Option<Row>,
    /// Whether there has been one ever since [`Timetables::take_gaps`].
    is_unbroken: bool,
    recent: Recent,
    /// If they have just come with their device: a second by which these rows had been saved.
    saved_by: Option<i64>,
}

fn key(input: &Input) -> Key {
    (input.device.clone(), input.name.clone())
}

impl Timetables {
    pub fn follow<'a>(&mut self, inputs: impl Iterator<Item = &'a Input>) {
        self.assigned = inputs.map(|input| (key(input), input.is_scheduled)).collect();
    }

    pub fn are_read(&self) -> bool {
        self.assigned.values().any(|&is_scheduled| is_scheduled)
    }

    /// From when a leaf that reads these inputs may first send anything. If nobody can say that its rows are current, they are
    /// the best that there are. Word of the booklet says nothing of a device that neither it nor a permit has named.
    pub fn ready_from(&self, inputs: &[Input], started: Instant, permitted: impl Fn(&DeviceName) -> bool) -> Instant {
        let mut devices = inputs.iter().filter(|input| input.is_scheduled).map(|input| &input.device).peekable();
        match self.currency {
            _ if devices.peek().is_none() => started,
            Currency::Behind => Instant::NEVER,
            Currency::NoneSaved => started,
            Currency::Current if devices.all(|device| self.listed.contains(device) || permitted(device)) => started,
            Currency::Current | Currency::Unknown => started + LONGEST_DELIVERY,
        }
    }

    /// The devices of which the program reads a schedule.
    pub fn devices(&self) -> impl Iterator<Item = &DeviceName> {
        self.assigned.iter().filter(|(_, is_scheduled)| **is_scheduled).map(|((device, _), _)| device)
    }

    /// Whether the program reads a schedule, and not the equipment, by this name.
    pub fn hides(&self, device: &DeviceName, name: &Arc<str>) -> bool {
        self.assigned.get(&(device.clone(), name.clone())) == Some(&true)
    }

    pub fn replace(&mut self, entries: Vec<Entry>, saved_by: i64) {
        // A device that has left keeps its rows while an old plan may read them. Timers need the last seconds of one that has none.
        self.all.retain(|key, followed| {
            !followed.rows.is_empty() && (self.listed.contains(&key.0) || self.assigned.contains_key(key))
        });
        let known = std::mem::replace(&mut self.listed, entries.iter().map(|entry| entry.device.clone()).collect());
        for ((device, _), followed) in &mut self.all {
            if self.listed.contains(device) {
                followed.rows = Vec::new();
            }
        }
        for Entry { device, timetables } in entries {
            for (name, timetable) in timetables {
                let followed = self.all.entry((device.clone(), name)).or_default();
                followed.rows = timetable.each_row().collect();
                followed.saved_by = (!known.contains(&device)).then_some(saved_by);
            }
        }
        self.steady = Some(0..0);
    }

    /// The calendar may have been set either way, or have lost its trust, since the last call.
    pub fn advance(&mut self, calendar: Option<Calendar>, out: &mut Outside) {
        let second = calendar.map(|calendar| calendar.unix_s(out.now));
        let is_steady = match (&self.steady, second) {
            (Some(steady), Some(second)) => steady.contains(&second),
            (steady, second) => steady.is_none() && second.is_none(),
        };
        if !is_steady {
            self.turn_to(calendar, out.now);
        }
        if let Some((calendar, steady)) = calendar.zip(self.steady.as_ref()) {
            out.wake_by(calendar.instant_of(steady.end));
        }
    }

    fn turn_to(&mut self, calendar: Option<Calendar>, now: Instant) {
        let second = calendar.map(|calendar| calendar.unix_s(now));
        for followed in self.all.values_mut() {
            followed.present = second.and_then(|second| Row::at(&followed.rows, second)).cloned();
            followed.is_unbroken &= followed.present.is_some();
            let (columns, values) = followed.present.clone().map(|row| (row.columns, row.values)).unzip();
            // Its last gateway has been giving that row, so its coming here is no dip in an atom that reads it.
            let began = followed.saved_by.take().zip(followed.present.as_ref()).map(|(saved, row)| row.from.max(saved));
            let since = calendar.zip(began).map_or(now, |(calendar, began)| calendar.instant_of(began).min(now));
            followed.recent.note(since, &columns.unwrap_or_default(), values);
            self.edition += 1;
        }
        self.steady = second.map(|second| {
            let next_change = |Followed { rows, .. }: &Followed| {
                let next = rows.get(rows.partition_point(|row| row.until <= second))?;
                Some(if next.from > second { next.from } else { next.until })
            };
            second..self.all.values().filter_map(next_change).min().unwrap_or(i64::MAX)
        });
    }

    /// Those that have lacked a row at any time since the last call.
    pub fn take_gaps(&mut self) -> BTreeSet<Key> {
        let take = |(key, it): (&Key, &mut Followed)| {
            (!std::mem::replace(&mut it.is_unbroken, it.present.is_some())).then(|| key.clone())
        };
        self.all.iter_mut().filter_map(take).collect()
    }

    /// Each timetable of a device that the booklet speaks for.
    pub fn all(&self) -> impl Iterator<Item = (&DeviceName, &str, &[Row])> {
        self.all.iter().filter(|(key, _)| self.listed.contains(&key.0)).map(|(key, it)| (&key.0, &*key.1, &it.rows[..]))
    }

    pub fn read(&self, input: &Input) -> Option<Values> {
        self.all.get(&key(input))?.present.as_ref()?.values_of(&input.columns)
    }

    /// What [`read`](Timetables::read) has given over the last few seconds, newest first.
    pub fn read_recent(&self, input: &Input, now: Instant) -> Vec<Stay> {
        self.all.get(&key(input)).map(|it| it.recent.read(&input.columns, now)).unwrap_or_default()
    }

    /// Apart from any whose name the program gives to something else.
    pub fn present_rows(&self) -> impl Iterator<Item = (&DeviceName, &Arc<str>, &Row)> {
        let shown =
            self.all.iter().filter(|(key, _)| self.assigned.get(key).copied().unwrap_or(self.listed.contains(&key.0)));
        shown.filter_map(|((device, name), followed)| Some((device, name, followed.present.as_ref()?)))
    }
}

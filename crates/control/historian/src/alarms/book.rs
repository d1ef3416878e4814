//! The alarms that are listed, and the event log from which that list is rebuilt after a restart.
//!
//! An alarm is listed from when it is raised until it has both cleared and been acknowledged, in either order. So one
//! that came and went in the night is still there in the morning.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;

use super::Findings;
use super::log::Log;
use crate::api::{Acknowledge, Alarm, Condition, Event, Happening, MOST_EVENTS, NumberedEvent};

type Key = Vec<String>;

pub struct Book {
    log: Log,
    alarms: Alarms,
    /// Conditions that have not yet lasted long enough: when each was first seen, and when it will have.
    pending: BTreeMap<Key, (i64, i64)>,
    /// Alarms that are active only because a reading is lost. If one is seen while that is so, it has another cause, and
    /// is raised again.
    held: BTreeSet<Key>,
    /// As [`Findings::devices`], for each active alarm as it is listed.
    devices: BTreeMap<Key, BTreeSet<String>>,
    /// Whether a line of the log could not be read.
    pub is_damaged: bool,
}

/// What the log adds up to.
#[derive(Default)]
struct Alarms {
    listed: BTreeMap<Key, Alarm>,
    /// For every alarm that there has been, by its id: the numbers of its events since it was last raised.
    events: BTreeMap<u64, Vec<usize>>,
    /// For each alarm that stands for many devices, those that its acknowledgement covers. One that recovers is no longer covered.
    acknowledged: BTreeMap<Key, BTreeSet<String>>,
    last_id: u64,
}

impl Book {
    pub fn open(path: &Path) -> Result<Book> {
        let (mut alarms, mut is_damaged) = (Alarms::default(), false);
        let log = Log::open(path, |number, event| match event {
            Some(event) => alarms.apply(number, &event),
            None => is_damaged = true,
        })?;
        Ok(Book { log, alarms, pending: BTreeMap::new(), held: BTreeSet::new(), devices: BTreeMap::new(), is_damaged })
    }

    /// Raises and clears. If the log cannot be written the list changes all the same, since a full disk must hide nothing.
    pub fn review(&mut self, now_ms: i64, findings: &Findings) -> Result<()> {
        let present: BTreeMap<&Key, _> = findings.present.iter().map(|it| (&it.0.key, it)).collect();
        let event = |event, id, condition: &Condition| Event {
            time_ms: now_ms,
            event,
            id,
            condition: condition.clone(),
            operator: None,
            note: None,
            devices: BTreeSet::new(),
        };
        let mut events = Vec::new();
        for (key, alarm) in self.alarms.listed.iter_mut().filter(|(_, alarm)| alarm.cleared_ms.is_none()) {
            let is_present = present.contains_key(key);
            alarm.is_unseen = !is_present && findings.is_unknown(alarm);
            if alarm.is_unseen && findings.has_lost_a_reading(alarm) {
                self.held.insert(key.clone());
            } else if self.held.contains(key) && !findings.is_unknown(alarm) {
                self.held.remove(key);
            }
            events.extend(
                (!is_present && !alarm.is_unseen).then(|| event(Happening::Cleared, alarm.id, &alarm.condition)),
            );
        }
        // A wait begins again only if the condition is seen to be gone, or the calendar has been put back.
        self.pending
            .retain(|key, (since, _)| (present.contains_key(key) || findings.has_missed(key)) && *since <= now_ms);
        for (&key, (condition, lasting_ms)) in &present {
            let listed = self.alarms.listed.get_mut(key);
            let id = listed.as_ref().map(|alarm| alarm.id);
            let (devices, mut has_spread) = (findings.devices.get(key), false);
            if let Some((devices, alarm)) = devices.zip(listed.as_ref().filter(|it| it.acknowledged_by.is_some())) {
                // An earlier release logged none.
                let covered = self.alarms.acknowledged.entry(key.clone()).or_insert_with(|| devices.clone());
                if !findings.is_unknown(alarm) {
                    covered.retain(|it| devices.contains(it));
                }
                has_spread = !devices.is_subset(covered);
            }
            if let Some(active) = listed.filter(|it| it.cleared_ms.is_none() && !self.held.contains(key) && !has_spread)
            {
                self.pending.remove(key);
                // One that has grown worse must be looked at again.
                if condition.priority < active.condition.priority {
                    events.push(event(Happening::Raised, active.id, condition));
                }
                active.condition = Condition { priority: active.condition.priority, ..condition.clone() };
            } else if self.pending.entry(key.clone()).or_insert((now_ms, now_ms + lasting_ms)).1 <= now_ms {
                self.pending.remove(key);
                self.held.remove(key);
                self.alarms.last_id += u64::from(id.is_none());
                events.push(event(Happening::Raised, id.unwrap_or(self.alarms.last_id), condition));
            }
            self.devices.extend(devices.map(|it| (key.clone(), it.clone())));
        }
        for event in events {
            tracing::info!("alarm {} {:?}: {:?}", event.id, event.event, event.condition.message);
            self.alarms.apply(self.log.next(), &event);
            self.log.add(&event);
        }
        self.devices.retain(|key, _| self.alarms.listed.get(key).is_some_and(|it| it.cleared_ms.is_none()));
        self.log.sync()
    }

    /// Now, or later if the calendar has been put back since an active alarm was raised.
    pub fn after_every_active_alarm(&self, now_ms: i64) -> i64 {
        let active = self.alarms.listed.values().filter(|alarm| alarm.cleared_ms.is_none());
        active.map(|alarm| alarm.active_since_ms.saturating_add(1)).fold(now_ms, i64::max)
    }

    /// When each condition that is not yet an alarm will have lasted long enough.
    pub fn due_times_ms(&self) -> BTreeSet<i64> {
        self.pending.values().map(|&(_, due)| due).collect()
    }

    /// It counts only once it is synced. Repeating it does no harm. If another was first, a note is logged all the same, even
    /// though the alarm may no longer be listed.
    pub fn acknowledge(&mut self, now_ms: i64, operator: &str, Acknowledge { ids, note }: &Acknowledge) -> Result<()> {
        let listed = BTreeMap::from_iter(self.alarms.listed.values().map(|alarm| (alarm.id, alarm)));
        let mut events = Vec::new();
        for &id in ids.iter().sorted().dedup() {
            let numbers = self.alarms.events.get(&id).with_context(|| format!("there is no alarm {id}"))?;
            let condition = match listed.get(&id) {
                Some(alarm) if alarm.acknowledged_by.is_none() => alarm.condition.clone(),
                _ if note.is_none() => continue,
                _ => {
                    let earlier: Vec<_> =
                        numbers.iter().map(|&it| self.log.read(it..it + 1)).flatten_ok().try_collect()?;
                    if earlier.iter().any(|it| it.event.operator.as_deref() == Some(operator) && it.event.note == *note)
                    {
                        continue;
                    }
                    earlier
                        .last()
                        .with_context(|| format!("the events of alarm {id} are damaged"))?
                        .event
                        .condition
                        .clone()
                }
            };
            let (event, operator) = (Happening::Acknowledged, Some(operator.to_owned()));
            let devices = self.devices.get(&condition.key).cloned().unwrap_or_default();
            events.push(Event { time_ms: now_ms, event, id, condition, operator, note: note.clone(), devices });
        }
        let first = self.log.next();
        self.log.add_synced(&events)?;
        (first..).zip(&events).for_each(|(number, event)| self.alarms.apply(number, event));
        Ok(())
    }

    /// Those that nobody has acknowledged come first, then the active, then by priority, and then the newest.
    pub fn alarms(&self) -> Vec<Alarm> {
        let rank = |it: &Alarm| {
            (it.acknowledged_by.is_some(), it.cleared_ms.is_some(), it.condition.priority, -it.raised_ms, it.id)
        };
        self.alarms.listed.values().cloned().sorted_by_key(rank).collect()
    }

    /// The `last` so many whose numbers are below `before`, oldest first, and never more than [`MOST_EVENTS`].
    pub fn events(&self, last: usize, before: usize) -> Result<Vec<NumberedEvent>> {
        let (last, mut end, mut events) = (last.min(MOST_EVENTS), before.clamp(1, self.log.next()), Vec::new());
        // Damaged lines must not make a page short, since that means that there are no more.
        while events.len() < last && end > 1 {
            let start = end.saturating_sub(last - events.len()).max(1);
            events.splice(..0, self.log.read(start..end)?);
            end = start;
        }
        Ok(events)
    }
}

impl Alarms {
    fn apply(&mut self, number: usize, event: &Event) {
        let Event { time_ms, id, condition, .. } = event;
        self.last_id = self.last_id.max(*id);
        let numbers = self.events.entry(*id).or_default();
        if event.event == Happening::Raised {
            numbers.clear();
            self.acknowledged.remove(&condition.key);
        }
        numbers.push(number);
        match (event.event, self.listed.get_mut(&condition.key)) {
            // With no alarm to clear, the line that raised it was damaged.
            (Happening::Raised, known) | (Happening::Cleared, known @ None) => {
                let active = known.as_ref().filter(|known| known.cleared_ms.is_none());
                let active_since_ms = active.map_or(*time_ms, |known| known.active_since_ms);
                let times = known.map_or(1, |known| known.times + u32::from(known.cleared_ms.is_some()));
                let (condition, raised_ms) = (condition.clone(), *time_ms);
                let alarm = Alarm {
                    id: *id,
                    condition,
                    raised_ms,
                    active_since_ms,
                    times,
                    cleared_ms: (event.event == Happening::Cleared).then_some(*time_ms),
                    is_unseen: false,
                    acknowledged_by: None,
                };
                self.listed.insert(alarm.condition.key.clone(), alarm);
            }
            (Happening::Cleared, Some(alarm)) => alarm.cleared_ms = Some(*time_ms),
            // A late note may be of an earlier alarm with the same key.
            (Happening::Acknowledged, Some(alarm)) if alarm.id == *id && alarm.acknowledged_by.is_none() => {
                alarm.acknowledged_by.clone_from(&event.operator);
                if !event.devices.is_empty() {
                    self.acknowledged.insert(condition.key.clone(), event.devices.clone());
                }
            }
            (Happening::Acknowledged, _) => {}
        }
        if self.listed.get(&condition.key).is_some_and(|it| it.cleared_ms.is_some() && it.acknowledged_by.is_some()) {
            self.listed.remove(&condition.key);
        }
    }
}

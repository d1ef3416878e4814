//! The alarms that are listed, and the event log from which that list is rebuilt after a restart.
//!
//! An alarm is listed from when it is raised until it has both cleared and been acknowledged, in either order. So one
//! that came and went in the night is still there in the morning.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;

use super::Findings;
use crate::api::{Acknowledge, Alarm, Condition, Event, Happening};
use crate::store::checked;

/// The log itself keeps them all.
const EVENTS_IN_MEMORY: usize = 10_000;

type Key = Vec<String>;

pub struct Book {
    log: File,
    /// How much of the log is whole lines.
    length: u64,
    /// Events that could not be written yet, as lines. They go before the next.
    unwritten: Vec<u8>,
    listed: BTreeMap<Key, Alarm>,
    /// Conditions that have not yet lasted long enough: when each was first seen, and when it will have.
    pending: BTreeMap<Key, (i64, i64)>,
    /// Alarms that are active only because a reading is lost. If one is seen while that is so, it has another cause, and
    /// is raised again.
    held: BTreeSet<Key>,
    last_id: u64,
    recent: VecDeque<Event>,
    /// Whether a line of the log could not be read.
    pub is_damaged: bool,
}

impl Book {
    pub fn open(path: &Path) -> Result<Book> {
        let log = OpenOptions::new().create(true).read(true).append(true).open(path)?;
        path.parent().filter(|it| it.is_dir()).map(|folder| File::open(folder)?.sync_all()).transpose()?;
        let (mut lines, mut line) = (BufReader::new(log.try_clone()?), Vec::new());
        let (length, unwritten, listed, pending, held, last_id, recent, is_damaged) = Default::default();
        let mut book = Book { log, length, unwritten, listed, pending, held, last_id, recent, is_damaged };
        // A last line with no end was being written at a crash, and nobody was told that it was saved.
        while lines.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            match checked::decode(&line) {
                Some(event) => book.apply(with_todays_key(event)),
                None => book.is_damaged = true,
            }
            book.length += std::mem::take(&mut line).len() as u64;
        }
        Ok(book)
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
        };
        let mut events = Vec::new();
        for (key, alarm) in self.listed.iter_mut().filter(|(_, alarm)| alarm.cleared_ms.is_none()) {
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
        // If the calendar has been put back, the wait begins again.
        self.pending.retain(|key, (since, _)| present.contains_key(key) && *since <= now_ms);
        for (&key, (condition, lasting_ms)) in &present {
            let listed = self.listed.get_mut(key);
            let id = listed.as_ref().map(|alarm| alarm.id);
            if let Some(active) = listed.filter(|alarm| alarm.cleared_ms.is_none() && !self.held.contains(key)) {
                // One that has grown worse must be looked at again.
                if condition.priority < active.condition.priority {
                    events.push(event(Happening::Raised, active.id, condition));
                }
                active.condition = Condition { priority: active.condition.priority, ..condition.clone() };
            } else if self.pending.entry(key.clone()).or_insert((now_ms, now_ms + lasting_ms)).1 <= now_ms {
                self.pending.remove(key);
                self.held.remove(key);
                self.last_id += u64::from(id.is_none());
                events.push(event(Happening::Raised, id.unwrap_or(self.last_id), condition));
            }
        }
        for event in events {
            tracing::info!("alarm {} {:?}: {:?}", event.id, event.event, event.condition.message);
            self.unwritten.extend(line(&event));
            self.apply(event);
        }
        self.write(&[])
    }

    /// Now, or later if the calendar has been put back since an active alarm was raised.
    pub fn after_every_active_alarm(&self, now_ms: i64) -> i64 {
        let active = self.listed.values().filter(|alarm| alarm.cleared_ms.is_none());
        active.map(|alarm| alarm.active_since_ms.saturating_add(1)).fold(now_ms, i64::max)
    }

    /// When a condition that was first seen at the last look will have lasted long enough.
    pub fn next_due_ms(&self, first_seen_ms: i64) -> Option<i64> {
        self.pending.values().filter(|(since, _)| *since == first_seen_ms).map(|&(_, due)| due).min()
    }

    /// It counts only once it is synced. Repeating it does no harm.
    pub fn acknowledge(&mut self, now_ms: i64, operator: &str, Acknowledge { ids, note }: &Acknowledge) -> Result<()> {
        for &id in ids {
            ensure!((1..=self.last_id).contains(&id), "there is no alarm {id}");
        }
        let ids = BTreeSet::from_iter(ids);
        let wanted = self.listed.values().filter(|alarm| alarm.acknowledged_by.is_none() && ids.contains(&alarm.id));
        let event = |alarm: &Alarm| Event {
            time_ms: now_ms,
            event: Happening::Acknowledged,
            id: alarm.id,
            condition: alarm.condition.clone(),
            operator: Some(operator.to_owned()),
            note: note.clone(),
        };
        let events = wanted.map(event).collect_vec();
        self.write(&events.iter().flat_map(line).collect_vec())?;
        events.into_iter().for_each(|event| self.apply(event));
        Ok(())
    }

    /// Those that nobody has acknowledged come first, then the active, then by priority, and then the newest.
    pub fn alarms(&self) -> Vec<Alarm> {
        let rank = |it: &Alarm| {
            (it.acknowledged_by.is_some(), it.cleared_ms.is_some(), it.condition.priority, -it.raised_ms, it.id)
        };
        self.listed.values().cloned().sorted_by_key(rank).collect()
    }

    pub fn events(&self, last: usize) -> Vec<Event> {
        self.recent.range(self.recent.len().saturating_sub(last)..).cloned().collect()
    }

    fn apply(&mut self, event: Event) {
        let Event { time_ms, id, condition, .. } = &event;
        self.last_id = self.last_id.max(*id);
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
            (Happening::Acknowledged, Some(alarm)) => alarm.acknowledged_by.clone_from(&event.operator),
            (Happening::Acknowledged, None) => {}
        }
        if self.listed.get(&condition.key).is_some_and(|it| it.cleared_ms.is_some() && it.acknowledged_by.is_some()) {
            self.listed.remove(&condition.key);
        }
        if self.recent.len() == EVENTS_IN_MEMORY {
            self.recent.pop_front();
        }
        self.recent.push_back(event);
    }

    /// Writes what is waiting and then `more`. Whatever a failed write left behind is cut off first.
    fn write(&mut self, more: &[u8]) -> Result<()> {
        let lines = [&self.unwritten, more].concat();
        if !lines.is_empty() {
            let written = self.log.set_len(self.length).and_then(|()| self.log.write_all(&lines));
            written.and_then(|()| self.log.sync_data()).context("cannot write the event log")?;
            (self.length, self.unwritten) = (self.length + lines.len() as u64, Vec::new());
        }
        Ok(())
    }
}

/// Earlier builds had a gateway's site in its key.
fn with_todays_key(mut event: Event) -> Event {
    if matches!(&event.condition.key[..], [kind, _, _] if kind == "gateway") {
        event.condition.key.remove(1);
    }
    event
}

fn line(event: &Event) -> Vec<u8> {
    let mut line = checked::encode(event).expect("an event always encodes");
    line.push(b'\n');
    line
}

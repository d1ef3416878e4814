//! Keeps the keepers' copies of the `kept` rows up to date, and takes those back if the disk turns out to be old or empty.
//!
//! The permits put the two in order. When a row has changed, the gateway asks for a permit, and then gives its word of the rows
//! as they were when it took that. A disk has its last permit's number beside its rows. So if that is the word's number or a later
//! one, its rows are at least as new as the copies, and otherwise they are no newer.
//!
//! No jump waits for any of this, since a running gateway needs no keeper. Each row is told whenever the disk has had another,
//! even if it is back at its copy, so that a disk from in between is the older. A start cannot know of that, and tells them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::permit::{KeptRows, Permit, SavedState};
use poletop_plan::{DeviceName, Revision};
use poletop_protocol::budget::Budget;

use crate::by_device::ByDevice;
use crate::outside::Outside;
use crate::states::States;
use crate::{Gateway, Instant, Saved};

/// A gateway asks after the devices that have [departed](Saved::departed) for the first second of each such period.
const FOLLOWING_PERIOD: Duration = Duration::from_secs(3);
/// A row that jumps all the time is told this often, once it has used up its budget.
const BUSY_MS: u64 = 10_000;
/// A start's rows wait this long if they are as their copies, so that after a blackout every first permit goes before them.
const UNHURRIED: Duration = Duration::from_secs(5);
/// With two round trips to a host, how long a gateway that has stopped waits for a sign of a leader. It sends no readings meanwhile,
/// and a plain restart must not have it given up.
const LAST_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Copies {
    /// What the keepers have, as of the last permit.
    theirs: Option<ByDevice<SavedState>>,
    /// The rows that they should have.
    rows: BTreeMap<(DeviceName, Arc<str>), Row>,
    /// The edition of the disk that those are from.
    edition: u64,
    /// From when some row that is due has a token.
    ready_at: Instant,
    /// Whether it wants a permit, to date its next word by or to see the copies.
    is_asking: bool,
    /// It has skipped to this revision, so an earlier permit will not do.
    skipped_to: Option<Revision>,
    /// When the gateway stopped, until a permit comes.
    stopped: Option<Instant>,
    /// It is signed when it is first sent.
    word: Option<KeptRows>,
    /// Bounds what all the rows together can cost the keepers.
    budget: Budget<30, 1_000>,
    /// A holder is summoned until it lets go, which it cannot do while permits keep its disk busy.
    summonses: Budget<1, 10_000>,
    /// The number of the newest copy that this start has seen of each departed device.
    followed: BTreeMap<DeviceName, u64>,
}

#[derive(Clone, Debug)]
struct Row {
    saved: SavedState,
    /// Whether the next word is to have it.
    is_due: bool,
    waits_until: Instant,
    /// Each has its own, so that a busy state holds no latch up.
    budget: Budget<30, BUSY_MS>,
}

fn same_state<'a>(rows: &'a ByDevice<SavedState>, row: &SavedState) -> Option<&'a SavedState> {
    rows.find(&row.device, |it| it.name == row.name)
}

fn rows_on(disk: &Saved) -> ByDevice<SavedState> {
    disk.states.iter().chain(&disk.dropped_states).cloned().collect()
}

/// The rows that the states are to have under this permit, which the disk does not have yet: each copy that is newer than the
/// disk, the newest row of each device that has just come, and an empty one for each state whose drop the gateway has missed.
pub fn rows_to_take(permit: &Permit, states: &States, disk: &Saved) -> Vec<SavedState> {
    let ([permitted, held], own) =
        ([&permit.terms.devices, &permit.terms.held].map(BTreeSet::from_iter), rows_on(disk));
    let in_use = ByDevice::from_iter(disk.states.iter().cloned());
    let choose = |(number, copy): &(u64, SavedState)| {
        let is_permitted = permitted.contains(&copy.device);
        let has_come = is_permitted && !disk.devices.contains(&copy.device);
        let dropped = copy.dropped_at();
        let row = || if dropped.is_some() { copy.emptied() } else { copy.clone() };
        if *number <= disk.number {
            return has_come.then(|| same_state(&own, copy).cloned().unwrap_or_else(row));
        }
        let is_news = match dropped {
            Some(at) => at <= permit.revision && states.has_missed_the_drop(copy, at),
            None => same_state(&in_use, copy) != Some(copy),
        };
        (has_come || is_news && (is_permitted || held.contains(&copy.device))).then(row)
    };
    permit.states.iter().filter_map(choose).collect()
}

impl Copies {
    pub const NEW: Copies = Copies {
        theirs: None,
        rows: BTreeMap::new(),
        edition: 0,
        ready_at: Instant::NEVER,
        is_asking: false,
        skipped_to: None,
        stopped: None,
        word: None,
        budget: Budget::FULL,
        summonses: Budget::FULL,
        followed: BTreeMap::new(),
    };

    /// The states and the disk have taken this permit.
    pub fn follow(&mut self, permit: &Permit, states: &States, out: &mut Outside) {
        self.theirs = Some(permit.states.iter().map(|(_, row)| row.clone()).collect());
        self.is_asking = self.skipped_to.take().is_some_and(|revision| permit.revision < revision);
        (self.word, self.stopped) = (None, None);
        self.follow_the_departed(permit, out);
        self.review(states, out);
        if self.ready_at.max(self.budget.ready_at()) <= out.now {
            self.budget.take(out.now);
            let tell = |row: &mut Row| {
                row.is_due = false;
                row.budget.spend(out.now, Duration::from_millis(BUSY_MS));
                row.saved.clone()
            };
            let rows = self.rows.values_mut().filter(|row| row.is_due).map(tell).collect();
            self.word = Some(KeptRows { number: permit.number, rows, signature: Vec::new() });
            self.ready_at = Instant::NEVER;
        }
    }

    fn follow_the_departed(&mut self, permit: &Permit, out: &mut Outside) {
        let mut rows = ByDevice::from_iter(out.disk.saved().departed.iter().cloned());
        for (number, copy) in &permit.states {
            if rows.find(&copy.device, |_| true).is_some() {
                let newest = self.followed.entry(copy.device.clone()).or_default();
                *newest = (*number).max(*newest);
            }
            if let Some(row) = rows.find_mut(&copy.device, |it| it.name == copy.name) {
                row.clone_from(copy);
            }
        }
        let own = BTreeSet::from_iter(permit.terms.devices.iter().chain(&permit.terms.held));
        rows.iter_mut().filter(|row| own.contains(&row.device)).for_each(|row| row.columns.clear());
        if out.disk.saved().departed != *rows {
            out.disk.hint(|saved| saved.departed = rows.take());
        }
    }

    pub fn advance(&mut self, states: &States, out: &mut Outside) {
        if self.edition != out.disk.edition() {
            self.review(states, out);
        }
        self.is_asking |= self.word.is_none() && out.has_come(self.ready_at.max(self.budget.ready_at()));
    }

    /// The keepers may have lost their newest copies.
    pub fn hear_summons(&mut self, out: &Outside) {
        self.is_asking |= !out.disk.saved().states.is_empty() && self.summonses.take(out.now);
    }

    /// One of the revisions that it has skipped may have dropped a state, which only the copy would show.
    pub fn note_skip(&mut self, to: Revision) {
        (self.is_asking, self.skipped_to) = (true, Some(to));
    }

    /// No row will move again, so none need wait.
    pub fn stop(&mut self, states: &States, out: &mut Outside) {
        self.rows.values_mut().for_each(|row| (row.budget, row.waits_until) = (Budget::FULL, out.now));
        (self.budget, self.is_asking, self.skipped_to) = (Budget::FULL, false, None);
        self.stopped = Some(out.now);
        self.review(states, out);
    }

    /// Finds which rows are due. Each copy of a state that is gone has an empty one.
    fn review(&mut self, states: &States, out: &mut Outside) {
        self.edition = out.disk.edition();
        let Some(theirs) = &self.theirs else { return };
        let (mut own, devices) = (rows_on(out.disk.saved()), &out.disk.saved().devices);
        for copy in theirs.iter() {
            if same_state(&own, copy).is_none() {
                own.push(copy.emptied());
            }
        }
        let has_a_copy = |row: &SavedState| same_state(theirs, row).is_some();
        own.retain(|row| devices.contains(&row.device) && (has_a_copy(row) || !row.columns.is_empty()));
        if !KeptRows::fit(devices, own.iter()) {
            own.retain(|row| has_a_copy(row) || !states.starts_at(row));
        }
        if !own.is_empty() && !KeptRows::fit(devices, own.iter()) {
            own.take();
            out.notice("its `kept` states are too long for the keepers to have a copy of them".into());
        }
        let mut before = std::mem::take(&mut self.rows);
        for saved in own.take() {
            let name = (saved.device.clone(), saved.name.clone());
            let old = before.remove(&name);
            let has_moved = old.as_ref().map_or(!saved.columns.is_empty(), |old| old.is_due || old.saved != saved);
            let differs = same_state(theirs, &saved) != Some(&saved);
            let is_due = has_moved || self.word.is_none() && differs;
            let waits_until =
                if differs { out.now } else { old.as_ref().map_or(out.now + UNHURRIED, |it| it.waits_until) };
            self.rows
                .insert(name, Row { saved, is_due, waits_until, budget: old.map_or(Budget::FULL, |old| old.budget) });
        }
        let due = self.rows.values().filter(|row| row.is_due);
        self.ready_at = due.map(|row| row.budget.ready_at().max(row.waits_until)).min().unwrap_or(Instant::NEVER);
    }

    pub fn needs_a_permit(&self) -> bool {
        self.is_asking || self.word.is_some()
    }

    pub fn word(&mut self, sign: &dyn Fn(&[u8]) -> Vec<u8>) -> Option<Box<KeptRows>> {
        let word = self.word.as_mut()?;
        if word.signature.is_empty() {
            word.signature = sign(&word.text());
        }
        Some(Box::new(word.clone()))
    }

    pub fn drop_signature(&mut self) {
        if let Some(word) = &mut self.word {
            word.signature.clear();
        }
    }

    /// See [`PermitRequest::follows`](poletop_plan::permit::PermitRequest::follows).
    pub fn follows(&self, started: Instant, out: &Outside) -> Vec<(DeviceName, u64)> {
        let Saved { departed, devices, .. } = out.disk.saved();
        if self.theirs.is_none() || !(out.now - started).as_secs().is_multiple_of(FOLLOWING_PERIOD.as_secs()) {
            return Vec::new();
        }
        let away = BTreeSet::from_iter(departed.iter().map(|row| &row.device).filter(|it| !devices.contains(it)));
        away.into_iter().map(|device| (device.clone(), self.followed.get(device).copied().unwrap_or(0))).collect()
    }
}

impl Gateway {
    /// After [`Gateway::stop`], has the keepers copy its last rows, since its board may be about to be replaced. Says when to call
    /// again, until they have them or seem to have no leader. The driver must still give up in time, since that may fall meanwhile.
    pub fn leave_copies(&mut self, now: Instant) -> Option<Instant> {
        self.set_time(now);
        self.out.wake = Instant::NEVER;
        self.permits.copies.advance(&self.devices.states, &mut self.out);
        self.out.disk.catch_up();
        self.out.save_if_due();
        if !self.permits.copies.needs_a_permit() {
            return None;
        }
        let round_trip = self.hosts.ids().map(|host| self.out.links.round_trip(host)).min().unwrap_or_default();
        if self.permits.copies.stopped.is_some_and(|at| self.out.has_come(at + LAST_PATIENCE + 2 * round_trip)) {
            self.out.notice("no leader answers, so its last `kept` rows are only in its data folder".into());
            return None;
        }
        self.check_in();
        self.out.links.flush();
        self.due = self.out.wake.min(self.out.links.next_timer());
        Some(self.due)
    }
}

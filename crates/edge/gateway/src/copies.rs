//! Keeps the keepers' copies of the `kept` rows up to date, and takes those back if the disk turns out to be old or empty.
//!
//! The permits put the two in order. When a row has changed, the gateway asks for a permit, and then gives its word of the rows
//! as they were when it took that. A disk has its last permit's number beside its rows. So if that is the word's number or a later
//! one, its rows are at least as new as the copies, and otherwise they are no newer.
//!
//! No jump waits for any of this, since a running gateway needs no keeper. A row that has never left its starts has no copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::DeviceName;
use poletop_plan::permit::{KeptRows, Permit, SavedState};
use poletop_protocol::budget::Budget;

use crate::by_device::ByDevice;
use crate::outside::Outside;
use crate::states::States;
use crate::{Instant, Saved};

/// A gateway asks after the devices that have [departed](Saved::departed) for the first second of each such period.
const FOLLOWING_PERIOD: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct Copies {
    /// What the keepers have, as of the last permit.
    theirs: Option<ByDevice<SavedState>>,
    /// Whether it wants a permit to date its next word by.
    is_asking: bool,
    /// It is signed when it is first sent.
    word: Option<KeptRows>,
    /// Bounds what a state that jumps all the time can cost the keepers.
    budget: Budget<30, 10_000>,
    /// A holder is summoned until it lets go, which it cannot do while permits keep its disk busy.
    summonses: Budget<1, 10_000>,
    /// The number of the newest copy that this start has seen of each departed device.
    followed: BTreeMap<DeviceName, u64>,
}

fn same_state<'a>(rows: &'a ByDevice<SavedState>, row: &SavedState) -> Option<&'a SavedState> {
    rows.find(&row.device, |it| it.name == row.name)
}

fn rows_on(disk: &Saved) -> ByDevice<SavedState> {
    disk.states.iter().chain(&disk.dropped_states).cloned().collect()
}

/// The rows that the states are to have under this permit, which the disk does not have yet: each copy that is newer than the
/// disk, and the newest row of each device that has just come.
pub fn rows_to_take(permit: &Permit, disk: &Saved) -> Vec<SavedState> {
    let ([permitted, held], own) =
        ([&permit.terms.devices, &permit.terms.held].map(BTreeSet::from_iter), rows_on(disk));
    let choose = |(number, copy): &(u64, SavedState)| {
        let is_permitted = permitted.contains(&copy.device);
        if *number > disk.number {
            (is_permitted || held.contains(&copy.device)).then(|| copy.clone())
        } else {
            (is_permitted && !disk.devices.contains(&copy.device))
                .then(|| same_state(&own, copy).unwrap_or(copy).clone())
        }
    };
    permit.states.iter().filter_map(choose).collect()
}

impl Copies {
    pub const NEW: Copies = Copies {
        theirs: None,
        is_asking: false,
        word: None,
        budget: Budget::FULL,
        summonses: Budget::FULL,
        followed: BTreeMap::new(),
    };

    /// The states and the disk have taken this permit.
    pub fn follow(&mut self, permit: &Permit, states: &mut States, out: &mut Outside) {
        let theirs = self.theirs.insert(permit.states.iter().map(|(_, row)| row.clone()).collect());
        self.is_asking = false;
        match self.word.take() {
            // A rate has moved its row again by now, which is no reason for another word.
            Some(word) => states.may_have_moved |= word.rows.iter().any(|row| same_state(theirs, row) != Some(row)),
            None => {
                let rows = self.news(states, out);
                self.word = (!rows.is_empty()).then(|| KeptRows { number: permit.number, rows, signature: Vec::new() });
            }
        }
        self.follow_the_departed(permit, out);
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
        out.disk.hint(|saved| saved.departed = rows.take());
    }

    pub fn advance(&mut self, states: &mut States, out: &mut Outside) {
        if states.may_have_moved && !self.needs_a_permit() && out.has_come(self.budget.ready_at()) {
            states.may_have_moved = false;
            self.is_asking = !self.news(states, out).is_empty() && self.budget.take(out.now);
        }
    }

    /// The keepers may have lost their newest copies.
    pub fn hear_summons(&mut self, out: &Outside) {
        self.is_asking |= !out.disk.saved().states.is_empty() && self.summonses.take(out.now);
    }

    /// The rows that differ from their copies, with an empty one for each copy of a state that is gone.
    fn news(&self, states: &States, out: &mut Outside) -> Vec<SavedState> {
        let Some(theirs) = &self.theirs else { return Vec::new() };
        let (mut own, devices) = (rows_on(out.disk.saved()), &out.disk.saved().devices);
        for copy in theirs.iter() {
            if same_state(&own, copy).is_none() {
                own.push(SavedState { columns: Vec::new(), ..copy.clone() });
            }
        }
        own.retain(|row| {
            devices.contains(&row.device) && (same_state(theirs, row).is_some() || !states.starts_at(row))
        });
        if !KeptRows::fit(devices, own.iter()) {
            out.notice("its `kept` states are too long for the keepers to have a copy of them".into());
            return Vec::new();
        }
        own.retain(|row| same_state(theirs, row) != Some(row));
        own.take()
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

//! Where each device is, and where it was in the last hour. A minute may be fetched long after the grid model has changed,
//! and by a historian that has restarted since.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::collect::LONGEST_DELAY;
use crate::store::{Store, Time};

const FILE: &str = "places.json";

/// By table and then id.
pub type Places = BTreeMap<String, FxHashMap<String, Place>>;

/// Where a device is, as far as the grid model says.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub gateway: Arc<str>,
    pub bus: Option<String>,
    pub feeder: Option<Arc<str>>,
    pub rated_kw: Option<f64>,
}

/// A deploy that changed the grid model, and what the keepers' records say of when.
pub struct NewGrid {
    pub revision: u64,
    pub not_before: Option<Time>,
    pub not_after: Option<Time>,
    /// It is the oldest deploy that the keepers have kept, and stands for any number of changes up to it.
    pub may_follow_others: bool,
}

/// The recent changes, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Changes(Vec<Change>);

#[derive(Clone, Serialize, Deserialize)]
struct Change {
    /// It came at some time between these.
    after: Time,
    by: Time,
    /// Where those that it changed were before. One that it added was nowhere.
    were: Places,
    /// The historian has not seen every grid model of that time.
    has_gap: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved<'p> {
    places: Cow<'p, Places>,
    /// When those were first seen, and in which revision.
    seen: Time,
    revision: u64,
    changes: Changes,
}

impl Place {
    /// Whether the grid model lacks its device.
    pub fn is_nowhere(&self) -> bool {
        self.gateway.is_empty()
    }

    /// What is true whichever of the two it was. A device that is recorded was somewhere.
    fn keep_what_is_shared(&mut self, other: &Place) {
        if other.is_nowhere() {
            return;
        }
        self.bus.take_if(|bus| other.bus.as_ref() != Some(bus));
        self.feeder.take_if(|feeder| other.feeder.as_ref() != Some(feeder));
        self.rated_kw.take_if(|kw| other.rated_kw != Some(*kw));
    }
}

impl Changes {
    /// Compares the places of a new revision with those that the store remembers. `grids` are oldest first.
    pub fn note(store: &Store, (revision, places): (u64, &Places), grids: &[NewGrid], now: Time) -> Changes {
        let Saved { places: before, seen, revision: seen_in, mut changes } = store.recall(FILE);
        let unseen: Vec<_> = grids.iter().filter(|grid| (seen_in + 1..=revision).contains(&grid.revision)).collect();
        if unseen.is_empty() && *before == *places {
            return changes;
        }
        changes.0.retain(|change| now.0 - change.by.0 < LONGEST_DELAY.as_millis() as i64);
        // Nothing checks the keepers' calendar, so it is believed only where it could be right.
        let is_possible = |time: &Time| (seen..=now).contains(time);
        let by = unseen.last().and_then(|grid| grid.not_after).filter(is_possible).unwrap_or(now);
        if !before.is_empty() {
            let first = unseen.first().filter(|grid| !grid.may_follow_others);
            let after = first.and_then(|grid| grid.not_before).filter(is_possible).unwrap_or(seen);
            let has_gap = unseen.len() > usize::from(first.is_some());
            changes.0.push(Change { after, by, were: differences(&before, places), has_gap });
        } else if !unseen.is_empty() {
            changes.0.push(Change { after: Time(0), by, were: Places::new(), has_gap: true });
        }
        let saved = Saved { places: Cow::Borrowed(places), seen: now, revision, changes };
        // A full disk must not stop the alarms, which need the new revision too.
        if let Err(error) = store.remember(FILE, &saved) {
            tracing::warn!("cannot note where the devices are: {error:#}");
        }
        saved.changes
    }

    /// Where a device was when it left the grid model. Its gateway goes on reading it for a moment.
    pub fn last_place(&self, table: &str, id: &str) -> Option<&Place> {
        self.0.iter().rev().take_while(|change| !change.has_gap).find_map(|change| change.were.get(table)?.get(id))
    }

    /// Takes the newest places back to a time. What is not known of that time is left out.
    pub fn undo<'p>(&self, newest: &'p Places, time: Time) -> Cow<'p, Places> {
        let mut places = Cow::Borrowed(newest);
        for change in self.0.iter().rev().take_while(|change| time < change.by) {
            let is_in_doubt = time > change.after;
            if is_in_doubt && change.has_gap {
                return Cow::Owned(Places::new());
            }
            for (table, id, was) in each(&change.were) {
                let place = places.to_mut().entry(table.clone()).or_default().entry(id.clone()).or_default();
                if is_in_doubt { place.keep_what_is_shared(was) } else { place.clone_from(was) }
            }
        }
        places
    }
}

fn each(places: &Places) -> impl Iterator<Item = (&String, &String, &Place)> {
    places.iter().flat_map(|(table, all)| all.iter().map(move |(id, place)| (table, id, place)))
}

pub fn find<'p>(places: &'p Places, table: &str, id: &str) -> &'p Place {
    static NOWHERE: std::sync::LazyLock<Place> = std::sync::LazyLock::new(Place::default);
    places.get(table).and_then(|places| places.get(id)).unwrap_or(&NOWHERE)
}

/// The old places of those whose new ones differ.
fn differences(old: &Places, new: &Places) -> Places {
    let mut were = Places::new();
    for (table, id, _) in each(old).chain(each(new)) {
        if find(old, table, id) != find(new, table, id) {
            were.entry(table.clone()).or_default().insert(id.clone(), find(old, table, id).clone());
        }
    }
    were
}

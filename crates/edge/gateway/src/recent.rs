//! What one reading has been over the last few seconds, for the [past](poletop_protocol::past) that timers need.

use std::collections::VecDeque;

use poletop_protocol::leaf::Values;
use poletop_protocol::past::TOGETHER;
use poletop_protocol::timing::REMEMBERED;

use crate::Instant;

/// Since when a reading had these values, or was missing.
pub type Stay = (Instant, Option<Values>);

/// Oldest first.
#[derive(Default)]
pub struct Recent(VecDeque<Stay>);

impl Recent {
    /// Of values that change more than twice in a tick, some are left out.
    pub fn note(&mut self, since: Instant, values: Option<Values>) {
        // Those were dated in the future.
        while self.0.back().is_some_and(|(later, _)| *later > since) {
            self.0.pop_back();
        }
        if self.0.back().is_some_and(|(_, last)| *last == values) {
            return;
        }
        if self.0.iter().nth_back(1).is_some_and(|(before_last, _)| since - *before_last < TOGETHER) {
            self.0.pop_back();
        }
        self.0.push_back((since, values));
        while self.0.get(1).is_some_and(|(next, _)| *next <= since - REMEMBERED) {
            self.0.pop_front();
        }
    }

    /// Newest first, and only the columns in these places. It is missing if any has no place.
    pub fn read(&self, places: impl Iterator<Item = Option<usize>>, now: Instant) -> Vec<Stay> {
        let places: Option<Vec<usize>> = places.collect();
        let project = |values: &Values| Some(places.as_ref()?.iter().map(|&place| values[place]).collect());
        let past = self.0.iter().filter(|(since, _)| *since <= now);
        let mut stays = Vec::from_iter(past.map(|(since, values)| (*since, values.as_ref().and_then(project))));
        stays.dedup_by(|later, earlier| later.1 == earlier.1);
        stays.reverse();
        stays
    }
}

//! The episodes of one feeder, as the grid model in force has it.

use std::sync::Arc;
use std::time::Duration;

use poletop_record::{Episode, Time};
use rustc_hash::FxHashSet;

use super::Place;
use super::offers::Offers;

/// A feeder must have had no over-limit reading for this long before an episode can start.
pub const CALM: Duration = Duration::from_secs(2);

pub struct Watch {
    pub feeder: Arc<str>,
    /// The inverters that the model puts on it, wherever they are wired.
    pub members: Vec<Place>,
    /// The buses whose latest reading was over the limit.
    over: FxHashSet<Place>,
    last_over: Option<Time>,
    /// An unanswered one may still be open when the next starts.
    open: Vec<Open>,
    closed: Vec<Episode>,
    pub offers: Offers,
}

struct Open {
    episode: Episode,
    awaited: FxHashSet<Place>,
    /// Those of `awaited` that have not even had a limit below their reading.
    unasked: FxHashSet<Place>,
}

/// What a computed limit is below. Noise can put a reading above the true output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Below {
    Output,
    ReadingOnly,
}

impl Watch {
    pub fn new(feeder: Arc<str>) -> Watch {
        let (members, over, last_over, open, closed) = Default::default();
        Watch { feeder, members, over, last_over, open, closed, offers: Offers::default() }
    }

    /// Returns whether it breaks a calm.
    pub fn note_voltage(&mut self, now: Time, bus: Place, is_over: bool) -> bool {
        if is_over {
            self.over.insert(bus);
        } else if self.over.remove(&bus) && self.over.is_empty() {
            for open in &mut self.open {
                open.episode.back_within_limit.get_or_insert(now);
            }
        }
        is_over && self.last_over.replace(now).is_none_or(|last| now - last >= CALM)
    }

    pub fn start(&mut self, now: Time, awaited: FxHashSet<Place>, left_out: usize, not_in_model: usize) {
        let episode = Episode {
            feeder: self.feeder.to_string(),
            start: now,
            end: None,
            back_within_limit: None,
            below_readings: None,
            inverters: awaited.len() as u32,
            left_out: left_out as u32,
            not_in_model: not_in_model as u32,
            remodelled: 0,
        };
        self.open.push(Open { episode, unasked: awaited.clone(), awaited });
        self.close(now);
    }

    pub fn note_cut(&mut self, now: Time, inverter: Place, below: Below) {
        if below == Below::Output {
            self.offers.note_cut(now, inverter);
        }
        for open in &mut self.open {
            open.unasked.remove(&inverter);
            if below == Below::Output {
                open.awaited.remove(&inverter);
            }
        }
        self.close(now);
    }

    /// Stops waiting for inverters that can no longer answer, and gives up on episodes that are too old.
    pub fn review(&mut self, now: Time, can_answer: impl Fn(Place) -> bool) {
        for open in &mut self.open {
            open.episode.left_out += open.keep_only(&can_answer);
        }
        self.close(now);
    }

    /// An inverter that joins was owed no curtailment when an open episode began, so it is only counted. One that leaves is
    /// let off only while it could still have been in time: a new model must not excuse a curtailment that is already late.
    pub fn remodel(&mut self, now: Time, members: Vec<Place>) {
        let before = std::mem::replace(&mut self.members, members);
        if self.open.is_empty() {
            return;
        }
        let [before, after] = [&before, &self.members].map(FxHashSet::from_iter);
        let joined = after.difference(&before).count() as u32;
        for open in &mut self.open {
            let is_late = now - open.episode.start > Episode::DEADLINE;
            open.episode.remodelled += joined + open.keep_only(|inverter| is_late || after.contains(&inverter));
        }
        self.close(now);
    }

    pub fn into_episodes(self) -> impl Iterator<Item = Episode> {
        self.closed.into_iter().chain(self.open.into_iter().map(|open| open.episode))
    }

    fn close(&mut self, now: Time) {
        for open in self.open.iter_mut().filter(|open| open.unasked.is_empty()) {
            open.episode.below_readings.get_or_insert(now);
        }
        let in_time = |episode: &Episode| now - episode.start <= Episode::LIMIT;
        for Open { episode, .. } in self.open.extract_if(.., |open| open.awaited.is_empty() || !in_time(&open.episode))
        {
            // With every inverter left out there was no reaction to time. If the model had a part in that, say so.
            if episode.inverters + episode.not_in_model + episode.remodelled > 0 {
                self.closed.push(Episode { end: in_time(&episode).then_some(now), ..episode });
            }
        }
    }
}

impl Open {
    /// Returns how many it stops waiting for.
    fn keep_only(&mut self, keep: impl Fn(Place) -> bool) -> u32 {
        let mut dropped = 0;
        for inverter in self.awaited.extract_if(|&inverter| !keep(inverter)) {
            self.unasked.remove(&inverter);
            dropped += 1;
        }
        self.episode.inverters -= dropped;
        dropped
    }
}

//! Times one feeder's reactions, as `docs/plant.md` defines them.

use std::time::Duration;

use poletop_language::Number;
use poletop_record::{Episode, Time};
use rustc_hash::FxHashSet;

use crate::feeder::Feeder;

/// A feeder must have had no over-limit reading for this long before an episode can start.
const CALM: Duration = Duration::from_secs(2);
/// A running system may count a reading as missing from this age on.
const SILENCE: Duration = Duration::from_secs(1);
/// Under a watt, an inverter is producing nothing.
const NOTHING_KW: f64 = 0.001;

pub struct Watch {
    /// By bus: whether its latest reading was over the limit.
    over: Vec<bool>,
    last_over: Option<Time>,
    inverters: Vec<Watched>,
    /// An unanswered one may still be open when the next starts.
    open: Vec<Open>,
    closed: Vec<Episode>,
}

struct Watched {
    area: usize,
    silent_from: Time,
}

struct Open {
    episode: Episode,
    awaited: FxHashSet<usize>,
}

impl Watch {
    pub fn new(feeder: &Feeder, inverter_areas: impl Iterator<Item = usize>) -> Watch {
        Watch {
            over: vec![false; feeder.bus_count()],
            last_over: None,
            inverters: inverter_areas.map(|area| Watched { area, silent_from: Time(0) }).collect(),
            open: Vec::new(),
            closed: Vec::new(),
        }
    }

    pub fn note_power(&mut self, now: Time, inverter: usize) {
        self.inverters[inverter].silent_from = now + SILENCE;
    }

    pub fn note_muted(&mut self, now: Time, inverter: usize) {
        self.inverters[inverter].silent_from = now;
    }

    /// A reading that was due, whether or not it was then lost. Returns whether it breaks a calm.
    pub fn note_voltage(&mut self, now: Time, bus: usize, is_over: bool) -> bool {
        let was_over = std::mem::replace(&mut self.over[bus], is_over);
        if was_over && !self.over.contains(&true) {
            for open in &mut self.open {
                open.episode.back_within_limit.get_or_insert(now);
            }
        }
        is_over && self.last_over.replace(now).is_none_or(|last| now - last >= CALM)
    }

    /// Starts an episode, unless some inverter that it would wait for is already held back. `reachable` is by area.
    pub fn start(&mut self, now: Time, feeder: &Feeder, reachable: &[bool]) {
        let sharing = (0..feeder.inverters.len()).filter(|&index| !feeder.inverters[index].exempt);
        let (awaited, left_out): (FxHashSet<_>, FxHashSet<_>) =
            sharing.partition(|&index| self.inverters[index].can_answer(now, feeder, index, reachable));
        let is_free = |&index: &usize| feeder.limit_in_force(index) >= feeder.inverters[index].rated_kw;
        if !awaited.is_empty() && awaited.iter().all(is_free) {
            let episode = Episode {
                feeder: feeder.name.to_string(),
                start: now,
                end: None,
                back_within_limit: None,
                inverters: awaited.len() as u32,
                left_out: left_out.len() as u32,
            };
            self.open.push(Open { episode, awaited });
        }
    }

    /// A limit that a rule computed, and that the inverter accepted.
    pub fn note_computed_limit(&mut self, now: Time, feeder: &Feeder, inverter: usize, kw: Number) {
        if !self.open.is_empty() && kw.to_f64() < feeder.inverters[inverter].output.re {
            for open in &mut self.open {
                open.awaited.remove(&inverter);
            }
            self.close(now);
        }
    }

    /// Stops waiting for inverters that can no longer answer, and gives up on episodes that are too old.
    pub fn review(&mut self, now: Time, feeder: &Feeder, reachable: &[bool]) {
        for Open { episode, awaited } in &mut self.open {
            let before = awaited.len();
            awaited.retain(|&index| self.inverters[index].can_answer(now, feeder, index, reachable));
            let dropped = (before - awaited.len()) as u32;
            episode.inverters -= dropped;
            episode.left_out += dropped;
        }
        self.close(now);
    }

    pub fn into_episodes(self) -> impl Iterator<Item = Episode> {
        self.closed.into_iter().chain(self.open.into_iter().map(|open| open.episode))
    }

    fn close(&mut self, now: Time) {
        let in_time = |episode: &Episode| now - episode.start <= Episode::LIMIT;
        for Open { episode, .. } in self.open.extract_if(.., |open| open.awaited.is_empty() || !in_time(&open.episode))
        {
            // With every inverter left out there was no reaction to time.
            if episode.inverters > 0 {
                self.closed.push(Episode { end: in_time(&episode).then_some(now), ..episode });
            }
        }
    }
}

impl Watched {
    fn can_answer(&self, now: Time, feeder: &Feeder, index: usize, reachable: &[bool]) -> bool {
        now < self.silent_from && feeder.inverters[index].output.re >= NOTHING_KW && reachable[self.area]
    }
}

//! Areas may share a network or a machine, so they are told one after another that a change has begun.
//!
//! The turns begin slowly. Each area whose gateways take the change with no sign of a queue brings the rest forward by twice its own turn,
//! so the pace trebles with each round trip for as long as there is room. No area waits for one that is slow or silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use poletop_plan::{NodeId, SealedSlice, SiteId};
use poletop_protocol::timing::REPEAT;

use crate::Instant;

/// At first. It is less if there would not be time for all.
const TURN_FOR_EACH_GATEWAY: Duration = Duration::from_micros(1_400);

#[derive(Default)]
pub struct Turns {
    /// The first has its turn at `due`.
    waiting: VecDeque<Area>,
    due: Option<Instant>,
    /// For each depot: when it was told, and its share of its area's turn.
    told: BTreeMap<NodeId, (Instant, Duration)>,
    /// The least time in which any area's gateways have taken the change.
    quickest: Option<Duration>,
}

#[derive(Default)]
struct Area {
    depots: Vec<NodeId>,
    sites: Vec<SiteId>,
    length: Duration,
}

impl Turns {
    /// The last comes `within` this time.
    pub fn new<'a>(slices: impl Iterator<Item = &'a SealedSlice>, within: Duration, now: Instant) -> Turns {
        let mut areas = BTreeMap::<_, Area>::new();
        for SealedSlice { label, gateways, .. } in slices {
            let area = areas.entry(label.depots.iter().min()).or_default();
            area.depots.clone_from(&label.depots);
            area.sites.push(label.site);
            area.length += TURN_FOR_EACH_GATEWAY * gateways.len() as u32;
        }
        let wanted: Duration = areas.values().map(|area| area.length).sum();
        let share = if wanted > within { within.div_duration_f64(wanted) } else { 1.0 };
        let waiting = areas.into_values().map(|area| Area { length: area.length.mul_f64(share), ..area }).collect();
        Turns { waiting, due: Some(now), ..Turns::default() }
    }

    /// Of the next area, if any is left.
    pub fn due(&self) -> Option<Instant> {
        self.due.filter(|_| !self.waiting.is_empty())
    }

    /// The sites of an area whose turn has come.
    pub fn next(&mut self, now: Instant) -> Option<Vec<SiteId>> {
        let due = self.due().filter(|&due| due <= now)?;
        let Area { depots, sites, length } = self.waiting.pop_front()?;
        self.due = Some(due + length);
        self.told.extend(depots.iter().map(|&depot| (depot, (now, length / depots.len() as u32))));
        Some(sites)
    }

    pub fn hear_taken(&mut self, depot: NodeId, now: Instant) {
        let Some((told, length)) = self.told.remove(&depot) else { return };
        let quickest = self.quickest.map_or(now - told, |quickest| quickest.min(now - told));
        self.quickest = Some(quickest);
        if now - told <= quickest + REPEAT {
            self.due = self.due.map(|due| due - length * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the last of 50 areas is told, in milliseconds, if the gateways of each take the change after so many.
    fn last_turn(takes_ms: fn(u64) -> u64) -> i64 {
        let area = |place| Area { depots: vec![NodeId(place)], sites: Vec::new(), length: Duration::from_millis(40) };
        let mut turns = Turns { waiting: (0..50).map(area).collect(), due: Some(Instant(0)), ..Turns::default() };
        let (mut now, mut taken) = (Instant(0), Vec::new());
        loop {
            (0..).zip(&taken).filter(|&(_, &at)| at == now).for_each(|(place, _)| turns.hear_taken(NodeId(place), now));
            while turns.next(now).is_some() {
                taken.push(now + Duration::from_millis(takes_ms(taken.len() as u64)));
            }
            if turns.due().is_none() {
                return now.0 / 1_000;
            }
            now = now + Duration::from_millis(1);
        }
    }

    #[test]
    fn turns_quicken_while_gateways_keep_up_and_not_once_they_fall_behind_or_are_silent() {
        assert_eq!(
            [last_turn(|_| 200), last_turn(|place| 200 + 40 * place), last_turn(|_| 9_000)],
            [560, 1_800, 1_960]
        );
    }
}

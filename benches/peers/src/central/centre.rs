//! The centre's decisions, with no I/O. A feeder is evaluated once all its parts have sent a batch, or at once when one
//! crosses its limit; evaluating on every batch would rewrite a large feeder's setpoints fifty times a round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use poletop_language::Number;

use super::dataflow::{Dataflow, PowerRow};
use super::wire::{Batch, Orders};
use crate::curtail::Model;
use crate::field::{Heard, LEASE, READING_LIFE};

pub struct Centre {
    model: Model,
    dataflow: Dataflow,
    /// As `model.sites`.
    parts: Vec<Vec<PartState>>,
    /// By feeder: the voltages that the dataflow has.
    voltages: Vec<Vec<Number>>,
    /// When to evaluate each feeder that has news.
    due: BTreeMap<usize, Duration>,
    /// How long a feeder's first batch waits for the others.
    patience: Duration,
}

#[derive(Default)]
struct PartState {
    /// With when its powers came.
    latest: Option<(Duration, Batch)>,
    has_news: bool,
    /// The rows that the dataflow has.
    rows: Vec<PowerRow>,
    limits: Vec<Option<Number>>,
    changed: BTreeSet<usize>,
    sequence: u64,
}

impl Centre {
    pub fn new(model: Model, batch_every: Duration) -> Centre {
        let state = |inverters| PartState { limits: vec![None; inverters], ..PartState::default() };
        Centre {
            dataflow: Dataflow::new(model.feeders.clone()),
            parts: (model.sites.iter().map(|parts| parts.iter().map(|part| state(part.inverters.len())).collect()))
                .collect(),
            voltages: vec![Vec::new(); model.feeders.len()],
            due: BTreeMap::new(),
            patience: batch_every * 3 / 4,
            model,
        }
    }

    pub fn handle(&mut self, now: Duration, site: usize, batch: Batch) {
        let (feeder, state) = (self.model.sites[site][batch.part].feeder, &mut self.parts[site][batch.part]);
        if batch.wants_all {
            state.sequence = 0;
        }
        let is_urgent = batch.powers.is_none();
        if !is_urgent {
            (state.latest, state.has_news) = (Some((now, batch)), true);
        } else if let Some((_, latest)) = &mut state.latest {
            (latest.voltages, latest.oldest) = (batch.voltages, latest.oldest.min(batch.oldest));
        }
        let is_whole = self.model.feeders[feeder].parts.iter().all(|&(site, part)| self.parts[site][part].has_news);
        let due = self.due.entry(feeder).or_insert(now + self.patience);
        if is_urgent || is_whole {
            *due = now;
        }
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.due.values().min().copied()
    }

    /// Evaluates all that is due, and gives each site's orders.
    pub fn advance(&mut self, now: Duration) -> BTreeMap<usize, Vec<Orders>> {
        let feeders: Vec<_> = self.due.extract_if(.., |_, due| *due <= now).map(|(feeder, _)| feeder).collect();
        let mut orders = BTreeMap::new();
        if !feeders.is_empty() {
            feeders.iter().for_each(|&feeder| self.feed(now, feeder));
            self.settle();
            feeders.iter().for_each(|&feeder| self.order(feeder, &mut orders));
        }
        orders
    }

    fn feed(&mut self, now: Duration, feeder: usize) {
        let (mut voltages, mut sensors) = (Vec::new(), 0);
        for &(site, part) in &self.model.feeders[feeder].parts {
            let state = &mut self.parts[site][part];
            state.has_news = false;
            state.latest.take_if(|(came, _)| now - *came > READING_LIFE);
            let batch = state.latest.as_ref().map(|(_, batch)| batch);
            sensors += self.model.sites[site][part].buses.len();
            voltages.extend(batch.iter().flat_map(|batch| &batch.voltages).flatten());
            let heard = batch.and_then(|batch| batch.powers.as_ref()).into_iter().flatten();
            let rows =
                (0..).zip(heard).zip(&self.model.sites[site][part].inverters).filter_map(|((index, heard), its)| {
                    let power = Heard::power(*heard, its.rated)?;
                    Some(PowerRow {
                        place: (site as u32, part as u32, index),
                        power,
                        rated: its.rated,
                        shares: its.shares,
                    })
                });
            replace(&mut state.rows, rows.collect(), |row, change| self.dataflow.power.update((feeder, row), change));
        }
        // With too few voltages the feeder has no peak, and its sharing inverters no limit.
        if voltages.len() < if self.model.is_tolerant { sensors.div_ceil(2) } else { sensors } {
            voltages.clear();
        }
        replace(&mut self.voltages[feeder], voltages, |pu, change| self.dataflow.voltage.update((feeder, pu), change));
    }

    fn settle(&mut self) {
        for (((site, part, index), limit), change) in self.dataflow.settle() {
            let state = &mut self.parts[site as usize][part as usize];
            let held = &mut state.limits[index as usize];
            *held = if change > 0 { Some(limit) } else { held.filter(|held| *held != limit) };
            state.changed.insert(index as usize);
        }
    }

    /// Gateways' clocks are taken to be synchronised, so their times can be compared.
    fn order(&mut self, feeder: usize, orders: &mut BTreeMap<usize, Vec<Orders>>) {
        let parts = &self.model.feeders[feeder].parts;
        let batches = parts.iter().filter_map(|&(site, part)| self.parts[site][part].latest.as_ref());
        let Some(oldest) = batches.map(|(_, batch)| batch.oldest).min() else { return };
        for &(site, part) in parts {
            let PartState { limits, changed, sequence, .. } = &mut self.parts[site][part];
            if limits.is_empty() {
                continue;
            }
            changed.extend((0..limits.len()).take_while(|_| *sequence == 0));
            let changes = std::mem::take(changed).into_iter().map(|index| (index, limits[index])).collect();
            let expires = oldest + LEASE;
            orders.entry(site).or_default().push(Orders { part, sequence: *sequence, expires, changes });
            *sequence += 1;
        }
    }
}

/// Tells `update` only of the rows that differ.
fn replace<T: Copy + PartialEq>(rows: &mut Vec<T>, new: Vec<T>, mut update: impl FnMut(T, isize)) {
    for (old, new) in rows.iter().zip_longest(&new).map(|pair| pair.left_and_right()).filter(|(old, new)| old != new) {
        old.into_iter().for_each(|row| update(*row, -1));
        new.into_iter().for_each(|row| update(*row, 1));
    }
    *rows = new;
}

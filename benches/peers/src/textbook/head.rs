//! The rules that run at a feeder's head: its aggregates, and their join with each inverter's power.

use std::collections::BTreeSet;

use itertools::Itertools;
use poletop_language::Number;

use super::post::{Place, Post, Row, Table};
use crate::curtail::{Model, Power, sum};

#[derive(Default)]
pub struct Head {
    pub voltages: Table<(Number, Place)>,
    pub powers: Table<(Place, Power)>,
    over: bool,
    limits: BTreeSet<(Place, Number)>,
}

impl Head {
    pub fn has_crossed(&self, top: Number) -> bool {
        self.peak().is_some_and(|peak| peak > top) != self.over
    }

    fn peak(&self) -> Option<Number> {
        self.voltages.rows().next_back().map(|(pu, _)| pu)
    }

    pub fn derive(&mut self, feeder: usize, model: &Model, post: &mut Post) {
        let (feeder, total) = (&model.feeders[feeder], sum(self.powers.rows().map(|(_, power)| power.kw)));
        self.over = self.peak().is_some_and(|peak| peak > feeder.top);
        let state = self.peak().and_then(|peak| feeder.state(self.over, peak, total));
        let limit = |(place @ (site, part, index), power): (Place, Power)| {
            Some((place, state?.limit(power, model.sites[site][part].inverters[index].rated)?))
        };
        let limits: BTreeSet<_> = self.powers.rows().filter_map(limit).collect();
        let is_phantom = self.over && self.powers.rows().tuple_windows().any(|(first, second)| first.0 == second.0);
        for &(place, kw) in limits.difference(&self.limits) {
            post.replace((feeder.head, place.0), None, Some(Row::Limit(place, kw)), is_phantom);
        }
        for &(place, kw) in self.limits.difference(&limits) {
            post.replace((feeder.head, place.0), Some(Row::Limit(place, kw)), None, false);
        }
        self.limits = limits;
    }
}

//! Grows one feeder: its buses, rooftops, loads, lines and ratings.

use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;

use crate::Random;
use crate::layout::{Kind, Outline, apportion};

const INVERTERS_PER_BUS: f64 = 4.12;
/// Common rooftop sizes; the commonest are there twice.
const ROOFTOP_KW: [f64; 10] = [3.0, 3.8, 5.0, 5.0, 6.0, 7.6, 7.6, 8.2, 10.0, 11.4];
const LOAD_KVAR_PER_KW: f64 = 0.3;
/// The share of its solar that each nested rating lets through, from the outermost in.
const RATING_SHARES: [Range<f64>; 3] = [0.85..0.92, 0.65..0.75, 0.45..0.55];

pub struct Feeder {
    pub base_kv: f64,
    pub source_pu: f64,
    /// The root first, and each bus after its parent.
    pub buses: Vec<Bus>,
}

#[derive(Default)]
pub struct Bus {
    pub parent: usize,
    /// Which of the feeder's connected stretches it is in. The root is in none.
    pub stretch: Option<usize>,
    pub rooftops_kw: Vec<f64>,
    pub load_kw: f64,
    pub load_kvar: f64,
    /// These three are of the line that feeds it.
    pub r_ohm: f64,
    pub x_ohm: f64,
    pub rating_kw: Option<f64>,
}

impl Feeder {
    pub fn grow(outline: Outline, stretches: usize, random: &mut Random) -> Feeder {
        let base_kv = match outline.inverters {
            0..120 => 4.16,
            120..2_000 => 12.47,
            _ => 34.5,
        };
        let buses = ((outline.inverters as f64 / INVERTERS_PER_BUS).ceil() as usize).max(stretches);
        let source_pu = f64::from(random.random_range(1_020..=1_035)) / 1000.0;
        let mut feeder = Feeder { base_kv, source_pu, buses: branch(buses, stretches, random) };
        feeder.add_customers(outline.inverters, random);
        // The gap around 1.05 is for what the linear estimate misses.
        let goes_over = outline.kind != Kind::Ordinary || random.random_bool(0.5);
        feeder.size_lines(random.random_range(if goes_over { 1.058..1.085 } else { 1.038..1.046 }), random);
        feeder.add_ratings(random);
        feeder
    }

    /// The load is that of a mild noon: a fifth to a third of the solar, and mostly where the solar is.
    fn add_customers(&mut self, inverters: usize, random: &mut Random) {
        let buses = &mut self.buses[1..];
        let weights: Vec<f64> = buses.iter().map(|_| 0.3 + random.sample::<f64, _>(Exp1)).collect();
        for (bus, count) in buses.iter_mut().zip(apportion(inverters, &weights, 0, usize::MAX)) {
            bus.rooftops_kw = (0..count).filter_map(|_| ROOFTOP_KW.choose(random).copied()).collect();
        }
        let mean_kw = buses.iter().map(Bus::solar_kw).sum::<f64>() / buses.len() as f64;
        let share = random.random_range(0.2..0.33);
        for bus in buses {
            bus.load_kw = share * (0.7 * bus.solar_kw() + 0.3 * mean_kw) * random.random_range(0.8..1.2);
            bus.load_kvar = LOAD_KVAR_PER_KW * bus.load_kw;
        }
    }

    /// Gives the lines uneven lengths, then stretches them all until the highest bus reaches `peak_pu` in full sun,
    /// by the linear estimate that a line raises the voltage by (RP + XQ) / V.
    fn size_lines(&mut self, peak_pu: f64, random: &mut Random) {
        let export_kw = self.carried(|bus| bus.solar_kw() - bus.load_kw);
        let import_kvar = self.carried(|bus| bus.load_kvar);
        let x_per_r = random.random_range(0.8..1.5);
        let mut rise = vec![0.0; self.buses.len()];
        for (index, bus) in self.buses.iter_mut().enumerate().skip(1) {
            bus.r_ohm = random.random_range(0.4..1.6);
            rise[index] = rise[bus.parent] + bus.r_ohm * (export_kw[index] - x_per_r * import_kvar[index]);
        }
        let peak_rise_pu = rise.into_iter().fold(1.0, f64::max) / (1000.0 * self.base_kv.powi(2) * peak_pu);
        for bus in &mut self.buses {
            bus.r_ohm *= (peak_pu - self.source_pu) / peak_rise_pu;
            bus.x_ohm = x_per_r * bus.r_ohm;
        }
    }

    /// Rates the head, and lines along the heaviest path wherever the solar behind has halved. All bind in full sun,
    /// since each is tighter than the one outside it, whose curtailment falls on the inverters behind both.
    fn add_ratings(&mut self, random: &mut Random) {
        let solar_kw = self.carried(Bus::solar_kw);
        let heaviest_child = |&parent: &usize| {
            let children = (parent + 1..self.buses.len()).filter(|&bus| self.buses[bus].parent == parent);
            children.max_by(|&a, &b| solar_kw[a].total_cmp(&solar_kw[b]))
        };
        let mut rated: Vec<usize> = Vec::new();
        for bus in std::iter::successors(Some(0), heaviest_child).filter(|&bus| solar_kw[bus] > 0.0) {
            if rated.len() < RATING_SHARES.len() && rated.last().is_none_or(|&up| 2.0 * solar_kw[bus] <= solar_kw[up]) {
                rated.push(bus);
            }
        }
        let (mut inner_solar_kw, mut rating_kw) = (0.0, 0.0);
        for (bus, share) in rated.into_iter().zip(RATING_SHARES).rev() {
            rating_kw += (solar_kw[bus] - inner_solar_kw) * random.random_range(share);
            self.buses[bus].rating_kw = Some(rating_kw);
            inner_solar_kw = solar_kw[bus];
        }
    }

    /// For each bus, the total over itself and all behind it.
    fn carried(&self, own: impl Fn(&Bus) -> f64) -> Vec<f64> {
        let mut totals: Vec<f64> = self.buses.iter().map(own).collect();
        for (index, bus) in self.buses.iter().enumerate().skip(1).rev() {
            totals[bus.parent] += totals[index];
        }
        totals
    }
}

impl Bus {
    fn solar_kw(&self) -> f64 {
        self.rooftops_kw.iter().sum()
    }
}

/// A root and `count` more buses. Most continue the line from the last; the rest start a lateral.
fn branch(count: usize, stretches: usize, random: &mut Random) -> Vec<Bus> {
    let mut buses = vec![Bus::default()];
    let weights: Vec<f64> = (0..stretches).map(|_| random.random_range(0.5..1.5)).collect();
    for (stretch, length) in apportion(count, &weights, 1, usize::MAX).into_iter().enumerate() {
        let start = buses.len();
        for index in start..start + length {
            // A stretch hangs from any earlier bus, and then stays within itself. Only one line leaves the root.
            let earliest = if index == start { 1.min(index - 1) } else { start };
            let parent = if random.random_bool(0.7) { index - 1 } else { random.random_range(earliest..index) };
            buses.push(Bus { parent, stretch: Some(stretch), ..Bus::default() });
        }
    }
    buses
}

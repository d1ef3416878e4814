//! Gives each bus a place on a map, in metres east and north. It draws on no chance, so a seed's grid does not depend on it.

use std::f64::consts::TAU;

use crate::feeder::Feeder;

const SUBSTATION_SPACING_M: f64 = 5_000.0;
const SUBSTATION_YARD_M: f64 = 200.0;
const LONGEST_FEEDER_M: f64 = 3_600.0;
const LONGEST_SPAN_M: f64 = 250.0;
/// Turning by this share of a circle each time packs points evenly, as a sunflower does its seeds.
const GOLDEN_TURN: f64 = 0.381_966;

/// The wedge around a substation that one of its feeders has to itself.
pub struct Sector {
    /// These three count from 0.
    pub area: usize,
    pub feeder: usize,
    pub feeders: usize,
}

impl Sector {
    /// Each line leads outward, and each branch has a part of the wedge in proportion to its ends.
    pub fn places(&self, feeder: &Feeder) -> Vec<(f64, f64)> {
        let count = feeder.buses.len();
        let parents = || feeder.buses.iter().map(|bus| bus.parent).enumerate().skip(1);
        let mut ends = vec![0.0_f64; count];
        for (bus, parent) in parents().rev() {
            ends[bus] = ends[bus].max(1.0);
            ends[parent] += ends[bus];
        }
        // For each bus, how many ends lie before its own, and how many of its own its branches have taken.
        let (mut before, mut taken, mut depths) = (vec![0.0; count], vec![0.0; count], vec![0.0_f64; count]);
        for (bus, parent) in parents() {
            (before[bus], depths[bus]) = (before[parent] + taken[parent], depths[parent] + 1.0);
            taken[parent] += ends[bus];
        }
        let span_m = LONGEST_SPAN_M.min(LONGEST_FEEDER_M / depths.iter().copied().fold(1.0, f64::max));
        let area = self.area as f64;
        let substation = step(
            (0.0, 0.0),
            SUBSTATION_SPACING_M * area.sqrt() + f64::from(area > 0.0) * LONGEST_FEEDER_M,
            area * GOLDEN_TURN,
        );
        let place = |bus: usize| {
            let across = (before[bus] + ends[bus] / 2.0) / ends[0].max(1.0);
            let turn = (self.feeder as f64 + across) / self.feeders.max(4) as f64;
            step(substation, SUBSTATION_YARD_M + span_m * depths[bus], turn)
        };
        (0..count).map(place).collect()
    }
}

fn step((x, y): (f64, f64), metres: f64, turn: f64) -> (f64, f64) {
    (x + metres * (TAU * turn).cos(), y + metres * (TAU * turn).sin())
}

//! Shares the inverters and controllers among feeders, and the feeders among substation areas.

use std::collections::BinaryHeap;

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_distr::StandardNormal;

use crate::Random;
use crate::size::{LAKESHORE_INVERTERS, LARGE_FEEDER, Totals};

pub struct Area {
    pub substation_controllers: usize,
    pub feeders: Vec<Outline>,
}

/// A feeder, before it has buses.
#[derive(Clone, Copy)]
pub struct Outline {
    pub kind: Kind,
    pub inverters: usize,
    /// Its own. It may borrow one more from its neighbour.
    pub poles: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// The largest, over a pole for each 13 to 16 inverters if there are that many poles.
    Spread,
    /// As large, up to 800 inverters, with every bus on one pole, which is also its head.
    SingleBoard,
    /// As large, with its share of the poles.
    Large,
    Ordinary,
}

pub fn areas(totals: &Totals, random: &mut Random) -> Vec<Area> {
    let mut spare = totals.controllers - 2 * totals.areas;
    // The first substation has three if it can, so that the smallest grid has keepers enough to survive a crash.
    let substation_controllers: Vec<usize> = (0..totals.areas)
        .map(|area| {
            let third = usize::from(spare > 0 && (area == 0 || random.random_bool(0.5)));
            spare -= third;
            2 + third
        })
        .collect();

    let mut feeders = share_inverters(totals, spare, random);
    share_poles(&mut feeders, spare, random);
    // The largest stays first, so that it is always `f1`.
    feeders[1..].shuffle(random);

    let weights: Vec<f64> = (0..totals.areas).map(|_| random.random_range(8.0..13.0)).collect();
    let mut feeders = feeders.into_iter();
    let counts = apportion(totals.feeders, &weights, 1, usize::MAX).into_iter().zip(substation_controllers);
    counts
        .map(|(count, substation_controllers)| Area {
            substation_controllers,
            feeders: feeders.by_ref().take(count).collect(),
        })
        .collect()
}

fn share_inverters(totals: &Totals, poles: usize, random: &mut Random) -> Vec<Outline> {
    let outline = |kind, inverters| Outline { kind, inverters, poles: 0 };
    let mut feeders = vec![outline(Kind::Spread, totals.largest)];
    let mut left = totals.inverters - totals.largest;

    let large = totals.largest.min(LARGE_FEEDER);
    let single_board = (poles >= 4).then_some(Kind::SingleBoard);
    for kind in single_board.into_iter().chain(vec![Kind::Large; 2 * totals.inverters / LAKESHORE_INVERTERS]) {
        // Only while most of the inverters are left for ordinary feeders, and they can hold them.
        let others = (totals.feeders - feeders.len()).saturating_sub(1);
        let after = left.saturating_sub(large);
        if 2 * after >= totals.inverters && (others..=others * totals.largest).contains(&after) {
            feeders.push(outline(kind, large));
            left = after;
        }
    }

    let sizes = (feeders.len()..totals.feeders).map(|_| (0.75 * random.sample::<f64, _>(StandardNormal)).exp());
    let sizes: Vec<f64> = sizes.collect();
    let most = (large * 3 / 4).max(left.div_ceil(sizes.len().max(1)));
    feeders.extend(apportion(left, &sizes, 1, most).into_iter().map(|inverters| outline(Kind::Ordinary, inverters)));
    feeders
}

fn share_poles(feeders: &mut [Outline], mut poles: usize, random: &mut Random) {
    let inverters: usize = feeders.iter().map(|feeder| feeder.inverters).sum();
    let (spread, others) = feeders.split_first_mut().expect("a grid has a feeder");
    let mut sharing = Vec::new();
    for feeder in others {
        if feeder.kind == Kind::SingleBoard {
            feeder.poles = 1;
            poles -= 1;
        } else {
            sharing.push(feeder);
        }
    }

    let wanted = (spread.inverters as f64 / random.random_range(13.4..16.0)).ceil() as usize;
    let least = (poles * spread.inverters).div_ceil(inverters);
    let most = poles.saturating_sub(sharing.len());
    spread.poles = if sharing.is_empty() { poles } else { wanted.min(most).max(least) };
    poles -= spread.poles;

    let weights: Vec<f64> = sharing.iter().map(|feeder| feeder.inverters as f64).collect();
    let counts = apportion(poles, &weights, usize::from(poles >= sharing.len()), usize::MAX);
    sharing.into_iter().zip(counts).for_each(|(feeder, count)| feeder.poles = count);
}

/// Whole shares of `total`, between `least` and `most`, as near to the weights as can be (Sainte-Laguë's method).
pub fn apportion(total: usize, weights: &[f64], least: usize, most: usize) -> Vec<usize> {
    // Positive floats order as their bits do.
    let claim = |index: usize, share: usize| ((weights[index] / (share as f64 + 0.5)).to_bits(), index);
    let mut shares = vec![least; weights.len()];
    let mut claims: BinaryHeap<_> = (0..weights.len()).map(|index| claim(index, least)).collect();
    for _ in least * weights.len()..total {
        let (_, index) = claims.pop().expect("the shares can hold the total");
        shares[index] += 1;
        if shares[index] < most {
            claims.push(claim(index, shares[index]));
        }
    }
    shares
}

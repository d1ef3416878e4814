//! Where each board is. A board is known by its row in `controller.csv`.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use poletop_plan::NodeId;
use poletop_plant::Plant;
use poletop_scenario::Roster;
use poletop_setup::{Member, Membership};
use rustc_hash::FxHashMap;

pub struct Directory {
    /// By row.
    pub places: Vec<Place>,
    rows: FxHashMap<NodeId, usize>,
}

#[derive(Clone, Copy)]
pub struct Place {
    pub id: NodeId,
    pub region: usize,
    /// Among that region's boards.
    pub seat: usize,
}

impl Directory {
    /// There is a region for each plant, and a board is in the one that has its area's devices.
    pub fn new(roster: &Roster, plants: &[Plant]) -> Directory {
        let areas = plants.iter().zip(0..).flat_map(|(plant, region)| plant.areas().map(move |area| (area, region)));
        let regions: FxHashMap<&str, usize> = areas.collect();
        let (mut places, mut seated) = (Vec::new(), vec![0; plants.len()]);
        for member in &roster.0 {
            let region = regions[&*member.area];
            places.push(Place { id: NodeId::of(&member.name), region, seat: seated[region] });
            seated[region] += 1;
        }
        Directory { rows: places.iter().map(|place| place.id).zip(0..).collect(), places }
    }

    pub fn row_of(&self, id: NodeId) -> Option<usize> {
        self.rows.get(&id).copied()
    }

    pub fn rows_in(&self, region: usize) -> impl Iterator<Item = usize> {
        (0..self.places.len()).filter(move |&row| self.places[row].region == region)
    }
}

/// The membership, by row and by name.
pub struct Areas {
    membership: Membership,
    rows: FxHashMap<String, usize>,
    /// Those that keep no traces, even if the scenario has them.
    pub untraced: BTreeSet<String>,
}

impl Areas {
    pub fn of(membership: Membership, roster: &Roster, trace_every: Option<NonZeroUsize>) -> Areas {
        let rows = membership.members.iter().map(|member| member.name.clone()).zip(0..).collect();
        let all = BTreeSet::from_iter(roster.0.iter().map(|member| &member.area));
        let untraced = all.into_iter().enumerate().filter(|&(place, _)| trace_every.is_some_and(|it| place % it != 0));
        Areas { membership, rows, untraced: untraced.map(|(_, area)| area.clone()).collect() }
    }

    /// With the membership, which knows its area.
    pub fn member(&self, row: usize) -> (&Member, &Membership) {
        (&self.membership.members[row], &self.membership)
    }

    pub fn named(&self, name: &str) -> Option<(&Member, &Membership)> {
        self.rows.get(name).map(|&row| self.member(row))
    }
}

//! Where each board is. A board is known by its row in `controller.csv`.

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

/// The membership, area by area. A node's contacts are all in its own area, so finding them need not search the grid.
pub struct Areas {
    areas: Vec<Membership>,
    /// By row: its area, and its place in that.
    places: Vec<(usize, usize)>,
    rows: FxHashMap<String, usize>,
}

impl Areas {
    pub fn of(Membership { members, keepers }: &Membership) -> Areas {
        let (mut areas, mut places, mut numbers) = (Vec::new(), Vec::new(), FxHashMap::default());
        for member in members {
            let area = *numbers.entry(&member.area).or_insert_with(|| {
                areas.push(Membership { members: Vec::new(), keepers: keepers.clone() });
                areas.len() - 1
            });
            places.push((area, areas[area].members.len()));
            areas[area].members.push(member.clone());
        }
        Areas { areas, places, rows: members.iter().map(|member| member.name.clone()).zip(0..).collect() }
    }

    /// With the members of its area.
    pub fn member(&self, row: usize) -> (&Member, &Membership) {
        let (area, place) = self.places[row];
        (&self.areas[area].members[place], &self.areas[area])
    }

    pub fn named(&self, name: &str) -> Option<(&Member, &Membership)> {
        self.rows.get(name).map(|&row| self.member(row))
    }
}

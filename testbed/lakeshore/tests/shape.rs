//! The shape of generated grids. The plant's tests run them in closed loop.

use std::collections::{BTreeMap, BTreeSet};

use poletop_lakeshore::{Size, SizeError, generate};
use poletop_language::Grid;
use poletop_scenario::cells;

fn grouped<'a>(pairs: impl IntoIterator<Item = [&'a str; 2]>) -> BTreeMap<&'a str, BTreeSet<&'a str>> {
    let mut groups: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for [key, member] in pairs {
        groups.entry(key).or_default().insert(member);
    }
    groups
}

fn lookup<'a>(grid: &'a Grid, sheet: &str, column: &str) -> BTreeMap<&'a str, &'a str> {
    cells(grid, sheet, ["id", column]).into_iter().map(|[id, value]| (id, value)).collect()
}

/// Each feeder's inverters and controllers, the largest first.
fn feeder_sizes(grid: &Grid) -> Vec<(usize, usize)> {
    let feeder_of = lookup(grid, "bus", "feeder");
    let inverters = grouped(cells(grid, "inverter", ["id", "bus"]).into_iter().map(|[id, bus]| [feeder_of[bus], id]));
    let hosts = grouped(cells(grid, "bus", ["feeder", "controller"]));
    let mut sizes: Vec<_> = hosts.iter().map(|(feeder, hosts)| (inverters[feeder].len(), hosts.len())).collect();
    sizes.sort_by(|a, b| b.cmp(a));
    sizes
}

fn counts(grid: &Grid) -> [usize; 3] {
    ["controller", "feeder", "inverter"].map(|sheet| grid.sheets[sheet].row_count())
}

#[test]
fn lakeshore_is_as_the_benchmark_describes_it() {
    for (controllers, seed) in [(1_000, 1), (1_000, 2), (2_400, 3)] {
        let grid = generate(Size::of(controllers), seed).unwrap();
        assert_eq!(counts(&grid), [controllers, 520, 38_000]);
        assert!((9_500..10_500).contains(&grid.sheets["bus"].row_count()));

        let sizes = feeder_sizes(&grid);
        assert!(matches!(sizes[..5], [(800, 51..=61), (800, _), (800, _), (800, 1), (..800, _)]), "{:?}", &sizes[..5]);
        assert!(sizes[260].0 < 60);
        let area_of = lookup(&grid, "controller", "substation");
        let heads = cells(&grid, "feeder", ["id", "controller"]);
        let areas = grouped(heads.into_iter().map(|[feeder, head]| [area_of[head], feeder]));
        assert!(areas.values().all(|feeders| (7..=14).contains(&feeders.len())));
    }
}

#[test]
fn a_pole_holds_one_connected_stretch_of_one_or_two_feeders() {
    let grid = generate(Size::of(1_000), 4).unwrap();
    let (kind, owner) = (lookup(&grid, "controller", "kind"), lookup(&grid, "bus", "controller"));
    let feeder_of = lookup(&grid, "bus", "feeder");
    let mut stretches = BTreeSet::new();
    for [from, to] in cells(&grid, "line", ["from_bus", "to_bus"]) {
        assert!(owner[from] == owner[to] || stretches.insert((owner[to], feeder_of[to])), "{to} is cut off");
    }
    let served = grouped(cells(&grid, "bus", ["controller", "feeder"]));
    let poles = kind.iter().filter(|(_, kind)| **kind == "pole");
    assert_eq!(poles.map(|(pole, _)| served[pole].len()).collect::<BTreeSet<_>>(), [1, 2].into());
}

#[test]
fn other_sizes_come_from_the_same_code() {
    assert_eq!(counts(&generate(Size::of(24_000), 1).unwrap()), [24_000, 5_200, 380_000]);
    let sizes = feeder_sizes(&generate(Size { largest: Some(8_000), ..Size::of(2_400) }, 1).unwrap());
    assert!(matches!(sizes[..2], [(8_000, 500..), (800, _)]));
}

#[test]
fn every_small_size_is_made_exactly_or_refused() {
    for controllers in 0..14 {
        for feeders in [1, 2, 3, 5, 17] {
            for (inverters, largest) in [(1, None), (5, None), (17, Some(1)), (40, None), (40, Some(9)), (40, Some(38))]
            {
                let size = Size { controllers, inverters: Some(inverters), feeders: Some(feeders), largest };
                if let Ok(grid) = generate(size, 1) {
                    assert_eq!(counts(&grid), [controllers, feeders, inverters], "{size:?}");
                    assert!(largest.is_none_or(|largest| feeder_sizes(&grid)[0].0 == largest), "{size:?}");
                }
            }
        }
    }
    let crowded = Size { feeders: Some(520), inverters: Some(38_000), ..Size::of(99) };
    assert_eq!(generate(crowded, 1).err(), Some(SizeError::TooFewControllers { feeders: 520, least: 100 }));
}

#[test]
fn each_bus_has_a_place_of_its_own_on_the_map() {
    let grid = generate(Size::of(100), 1).unwrap();
    let places: BTreeSet<_> = cells(&grid, "bus", ["x", "y"]).into_iter().collect();
    assert_eq!(places.len(), grid.sheets["bus"].row_count());
}

#[test]
fn one_seed_gives_one_grid() {
    let lines = |seed| generate(Size::of(30), seed).unwrap().sheets["line"].text().to_owned();
    assert_eq!(lines(1), lines(1));
    assert_ne!(lines(1), lines(2));
}

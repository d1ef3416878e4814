//! An episode follows the grid model in force, and no change of model hides a late curtailment.

use poletop_language::Grid;
use poletop_plant::{GridModel, Plant, shards};
use poletop_record::{Episode, Time};
use poletop_scenario::{Happening, Request, Scenario};

use crate::episodes::over;
use crate::rig::{Rig, at, files, tiny};

const BUSES: &str = "b0,f,head b1,f,pole c0,g,head";
const INVERTERS: &str = "i1,b1,10 i2,b1,10 j1,c0,10";

/// As `tiny`, with a second feeder `g`.
fn grid(buses: &str, inverters: &str) -> Grid {
    let feeders = "id,controller,base_kv,source_pu\nf,head,0.4,1.0\ng,head,0.4,1.0\nnew,head,0.4,1.0\n";
    let buses = format!("id,feeder,controller,load_kw,load_kvar\n{},0,0\n", buses.replace(' ', ",0,0\n"));
    let inverters = format!("id,bus,rated_kw\n{}\n", inverters.replace(' ', "\n"));
    let mut grid = tiny("curtail", 0.5).grid;
    grid.sheets.extend(files(&[("feeder", feeders), ("bus", &buses), ("inverter", &inverters)]).sheets);
    grid
}

/// `b1` reads over the limit from second 2 to second 5, and the scenario deploys `later` at some time.
fn scenario(first: Grid, later: &Grid) -> Scenario {
    let mut scenario = Scenario { grid: first, events: vec![over(2.0, 3.0)], ..tiny("curtail", 0.5) };
    let deploy =
        Request::Deploy { program: scenario.program.clone(), grid: Some(later.clone()), leave: Default::default() };
    scenario.add(at(9.0) - Time(0), Happening::Operator(deploy));
    scenario
}

/// The one episode, if `later` is in force from `saved` on and each of these inverters is curtailed at its time.
fn episode(later: &Grid, saved: f64, cuts: &[(&str, f64)]) -> Episode {
    let mut rig = Rig::new(&scenario(grid(BUSES, INVERTERS), later));

    let mut steps = Vec::from_iter(cuts.iter().map(|&(inverter, time)| (time, Some(inverter))).chain([(saved, None)]));
    steps.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (time, cut) in steps {
        rig.run_to(time);
        match cut {
            Some(inverter) => rig.limit(inverter, 4.0),
            None => rig.plant.handle_model(rig.now, &GridModel::of(later)),
        }
    }
    let [episode] = rig.finish(9.0).episodes.try_into().expect("there must be one episode");
    episode
}

/// The end, and how many inverters were awaited, not in the model, and remodelled in mid-episode.
fn outcome(later: &Grid, saved: f64, cuts: &[(&str, f64)]) -> (Option<Time>, u32, u32, u32) {
    let episode = episode(later, saved, cuts);
    (episode.end, episode.inverters, episode.not_in_model, episode.remodelled)
}

#[test]
fn an_added_inverter_is_awaited_once_its_model_is_in_force() {
    let later = grid(BUSES, &format!("{INVERTERS} i3,b1,10"));
    let cuts = [("i1", 2.3), ("i2", 2.4), ("i3", 4.0)];
    assert_eq!(outcome(&later, 8.0, &cuts), (Some(at(2.4)), 2, 1, 0));
    assert_eq!(outcome(&later, 2.35, &cuts), (Some(at(2.4)), 2, 1, 1));
    assert_eq!(outcome(&later, 1.0, &cuts), (Some(at(4.0)), 3, 0, 0));
}

#[test]
fn a_removed_inverter_is_counted_and_the_others_can_still_be_late() {
    let later = grid(BUSES, "i1,b1,10 j1,c0,10");
    assert_eq!(outcome(&later, 1.0, &[("i1", 2.3)]), (Some(at(2.3)), 1, 1, 0));
    assert_eq!(outcome(&later, 1.0, &[("i1", 4.0), ("i2", 2.3)]), (Some(at(4.0)), 1, 1, 0));
    assert_eq!(outcome(&later, 1.0, &[]), (None, 1, 1, 0));
}

#[test]
fn a_removed_inverter_that_is_held_back_does_not_stop_episodes() {
    let later = grid(BUSES, "i1,b1,10 j1,c0,10");
    assert_eq!(outcome(&later, 1.0, &[("i2", 1.5), ("i1", 4.0)]), (Some(at(4.0)), 1, 1, 0));
}

#[test]
fn nor_does_one_whose_limit_is_the_lower_rating_that_the_model_gives_it() {
    let later = grid(BUSES, "i1,b1,10 i2,b1,4 j1,c0,10");
    assert_eq!(outcome(&later, 1.0, &[("i2", 1.5)]), (None, 2, 0, 0));
}

#[test]
fn a_moved_inverter_is_awaited_by_its_new_feeder_alone() {
    let later = grid(BUSES, "i1,b1,10 i2,c0,10 j1,b1,10");
    assert_eq!(outcome(&later, 1.0, &[("i1", 2.3), ("j1", 2.4)]), (Some(at(2.4)), 2, 1, 0));
    assert_eq!(outcome(&later, 1.0, &[("i1", 2.3), ("i2", 2.4), ("j1", 4.0)]), (Some(at(4.0)), 2, 1, 0));
}

#[test]
fn a_bus_takes_its_readings_and_its_inverters_to_its_new_feeder() {
    for (feeder, awaited) in [("g", 3), ("new", 2)] {
        let later = grid(&BUSES.replace("b1,f", &format!("b1,{feeder}")), INVERTERS);
        let episode = episode(&later, 1.0, &[("j1", 2.3), ("i1", 2.3), ("i2", 4.0)]);
        assert_eq!((episode.feeder.as_str(), episode.end, episode.inverters), (feeder, Some(at(4.0)), awaited));
    }
}

#[test]
fn an_inverter_that_leaves_in_mid_episode_is_let_off_only_before_the_deadline() {
    for later in [grid(BUSES, "i1,b1,10 j1,c0,10"), grid(BUSES, "i1,b1,10 i2,c0,10 j1,c0,10")] {
        assert_eq!(outcome(&later, 2.6, &[("i1", 2.3)]), (Some(at(2.6)), 1, 0, 1));
        assert_eq!(outcome(&later, 3.5, &[("i1", 2.3)]), (None, 2, 0, 0));
        assert_eq!(outcome(&later, 3.5, &[("i1", 2.3), ("i2", 4.0)]), (Some(at(4.0)), 2, 0, 0));
    }
}

#[test]
fn an_episode_that_a_model_empties_stays_in_the_record() {
    let later = grid(BUSES, "j1,c0,10");
    for (saved, counts) in [(1.0, (0, 2, 0)), (2.6, (0, 0, 2))] {
        let (_, awaited, not_in_model, remodelled) = outcome(&later, saved, &[]);
        assert_eq!((awaited, not_in_model, remodelled), counts);
    }
}

#[test]
fn areas_that_a_later_model_joins_stay_in_one_shard() {
    let buses = BUSES.replace("c0,g,head", "c0,g,far");
    let apart = scenario(grid(&buses, INVERTERS), &grid(&buses, INVERTERS));
    assert_eq!(shards(&apart, 2).unwrap().len(), 2);
    let joined = scenario(grid(&buses, INVERTERS), &grid(&buses.replace("b1,f", "b1,g"), INVERTERS));
    assert_eq!(shards(&joined, 2).unwrap(), [["north", "south"]]);
    assert!(Plant::shard(&joined, |area| area == "north").is_err());
}

//! Random conditions and faults in the field: of gateways, of their links, and of what boards tell them.

use std::time::Duration;

use poletop_scenario::{Conditions, Disk, Fault, Happening, PlantEvent, Scenario, WrongBands, cells};

use crate::Temper;
use crate::draws::Draws;
use crate::faults::{BAD_DISKS, bad_links, spells};
use crate::ranges::spares_nothing;

const CELLULAR: Conditions = Conditions { delay_ms: 50.0, jitter_ms: 30.0, loss: 0.03, ..Conditions::STANDARD };

/// Those that last for the whole trial.
pub fn set_conditions(scenario: &mut Scenario, temper: Temper, draws: &mut Draws) {
    let standard = Conditions::STANDARD;
    scenario.wrong_bands = draws.percent(30).then(|| draws.pick(&WrongBands::NAMED).1);
    if temper == Temper::Gentle {
        return scenario.device_links = draws.pick(&[Conditions::default(), standard]);
    }
    let shuffling = Conditions { duplicate: 0.1, reorder: 0.2, ..standard };
    let is_spared = scenario.links == Conditions::HARSH && !spares_nothing(scenario.seed);
    let worst = if is_spared { standard } else { Conditions::HARSH };
    scenario.device_links = draws.pick(&[Conditions::default(), standard, standard, shuffling, CELLULAR, worst]);
    scenario.board_cores = draws.pick(&[1.0, 1.0, 0.25, 0.05]);
    if spares_nothing(scenario.seed) {
        (scenario.new_addresses, scenario.clocks_stop_in_pauses) = (draws.percent(30), draws.percent(20));
    }
}

/// Every gateway loses its disk.
pub fn add_amnesia(at: Duration, scenario: &mut Scenario, draws: &mut Draws) {
    let (fault, lasting) = (Fault::Kill { disk: draws.pick(&BAD_DISKS) }, Some(draws.ms(1..2_000)));
    scenario
        .add(at, Happening::Plant(PlantEvent::Field { buses: Vec::new(), controllers: Vec::new(), fault, lasting }));
}

pub fn add_fault(at: Duration, scenario: &mut Scenario, draws: &mut Draws) {
    let ids = |table| Vec::from_iter(cells(&scenario.grid, table, ["id"]).into_iter().map(|[id]| id.to_owned()));
    let (all_buses, all_controllers) = (ids("bus"), ids("controller"));
    let disk = draws.pick(&[Disk::Keep, Disk::Keep, Disk::Empty, Disk::Old, Disk::Corrupt]);
    let fault = match draws.0.u32(..100) {
        0..35 => Fault::Kill { disk },
        35..50 => Fault::Pause,
        50..70 => Fault::Partition { one_way: draws.percent(50), devices: false },
        70..75 => Fault::FullDisk,
        _ => bad_links(draws),
    };
    // With neither, it befalls every gateway.
    let (buses, controllers) = match draws.0.u32(..100) {
        0..30 if matches!(fault, Fault::Links(_)) => (Vec::new(), draws.some(&all_controllers, 3)),
        0..50 => (vec![draws.pick(&all_buses)], Vec::new()),
        50..85 => (draws.some(&all_buses, all_buses.len()), Vec::new()),
        _ => (Vec::new(), Vec::new()),
    };
    for (at, lasting) in spells(at, draws) {
        let (buses, controllers) = (buses.clone(), controllers.clone());
        scenario.add(at, Happening::Plant(PlantEvent::Field { buses, controllers, fault, lasting: Some(lasting) }));
    }
}

//! Gateways that stay out of service while programs, facts and grid models change. Every other fault ends too soon to show
//! whether a change is in force meanwhile.

use std::time::Duration;

use poletop_scenario::{Disk, Fault, Happening, PlantEvent, Request, Scenario};

use crate::draws::Draws;
use crate::faults::Faults;
use crate::subject::Subject;

/// After the last change. It is longer than the check `in_force` allows on any links.
const STILL_ABSENT: Duration = Duration::from_secs(12);

pub fn add(scenario: &mut Scenario, subject: &mut Subject, faults: &Faults, draws: &mut Draws) {
    let (began, mut program) = (scenario.length, subject.program(draws));
    if draws.percent(60) {
        subject.make_need_every_bus(&mut program);
    }
    let mut at = began + draws.ms(1_000..5_000);
    scenario.add(
        at,
        Happening::Operator(Request::Deploy { program: program.clone(), grid: None, leave: Default::default() }),
    );
    for _ in 0..draws.0.u32(..8) {
        let within_ms = draws.pick(&[300, 1_500, 5_000]);
        at += draws.ms(1..within_ms);
        let request = subject.request(&program, draws);
        if let Request::Deploy { program: deployed, .. } = &request {
            program = deployed.clone();
        }
        scenario.add(at, Happening::Operator(request));
    }

    let (all_buses, ends) = (subject.ids("bus"), at + STILL_ABSENT);
    for _ in 0..draws.0.u32(1..3) {
        let cut = Fault::Partition { one_way: draws.percent(50), devices: false };
        let kill = Fault::Kill { disk: draws.pick(&[Disk::Keep, Disk::Empty]) };
        let (fault, from) = (draws.pick(&[kill, kill, Fault::Pause, cut]), began + draws.ms(0..3_000));
        let (buses, controllers) = (draws.some(&all_buses, 2), Vec::new());
        scenario
            .add(from, Happening::Plant(PlantEvent::Field { buses, controllers, fault, lasting: Some(ends - from) }));
    }
    match draws.0.u32(..4) {
        0 => faults.add_long_single(began + draws.before(at - began), ends, scenario, draws),
        1 => faults.add_any(began + draws.before(at - began), scenario, draws),
        _ => {}
    }
}

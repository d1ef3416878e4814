//! Overrides, stops and lifts, amid deploys, moves of devices, faults of every kind and lost disks.

use std::time::Duration;

use poletop_language::{Number, Role, check};
use poletop_plan::overrides::Allowed;
use poletop_scenario::{Happening, Override, Overriding, ProgramText, Request, Scenario};

use crate::draws::Draws;
use crate::faults::Faults;
use crate::subject::Subject;
use crate::trial::{add_lull, add_trouble};

/// Two spells of trouble, each with its lull. The second finds the overrides of the first in force.
pub fn add(scenario: &mut Scenario, subject: &mut Subject, faults: &Faults, draws: &mut Draws) {
    let mut program = subject.program(draws);
    scenario.add(scenario.length, Happening::Operator(deploy(&program, None)));
    scenario.length += Duration::from_secs(2);
    let mut names: Vec<String> = Vec::new();
    for lifts in [1, 4] {
        let began = scenario.length;
        for step in 0..draws.0.u32(2..10) {
            let request = match if step == 0 && names.is_empty() { 0 } else { draws.0.u32(..8 + lifts) } {
                0..4 => {
                    let new = draw(format!("tag-{}", names.len()), &program, subject, draws);
                    names.push(new.name.clone());
                    Request::Overriding(Overriding::Override(new))
                }
                4..6 => deploy(&program, Some(subject.rewire(draws))),
                6..8 => subject.request(&program, draws),
                _ => Request::Overriding(Overriding::Lift { name: draws.pick(&names) }),
            };
            if let Request::Deploy { program: deployed, .. } = &request {
                program = deployed.clone();
            }
            scenario.add(scenario.length, Happening::Operator(request));
            let within_ms = draws.pick(&[300, 3_000]);
            scenario.length += draws.ms(1..within_ms);
        }
        add_trouble(began, scenario, faults, draws);
        add_lull(scenario);
    }
}

pub fn deploy(program: &ProgramText, grid: Option<poletop_language::Grid>) -> Request {
    Request::Deploy { program: program.clone(), grid, leave: Default::default() }
}

fn draw(name: String, program: &ProgramText, subject: &Subject, draws: &mut Draws) -> Override {
    let program = check(&program.name, &program.text).expect("a subject's programs are valid");
    let leased = Vec::from_iter(program.relations.iter().filter(|it| it.has_setpoints() && it.role != Role::Hold));
    if leased.is_empty() || draws.percent(25) {
        return Override::stop();
    }
    let output = draws.pick(&leased);
    let devices = output.device_table().map_or("bus", |table| &program.relations[table].name);
    let table = draws.pick(&[devices, "bus", "feeder"]);
    let on = draws.some(&subject.ids(table), 3).iter().map(|id| format!("{table}/{id}")).collect();
    let [low, high] = [["0", "1", "2.5"], ["2.5", "4", "50"]].map(|them| draws.pick(&them).parse::<Number>().ok());
    let (at_least, at_most) = draws.pick(&[(None, low), (None, low), (None, high), (high, None), (low, high)]);
    let for_s = draws.percent(25).then(|| draws.0.u32(1..12));
    Override { name, output: output.name.clone(), allowed: Allowed { at_least, at_most }, on, for_s }
}

//! Two poles that stand by for each other end up computing each other's sites.

use poletop_language::Grid;
use poletop_scenario::{Conditions, Happening, PlantEvent, ProgramText, Quantity};

use crate::stage::{SILENCE, Stage, named, seconds};

const AREAS: u32 = 10;
const LENGTH: f64 = 20.0;
const PROGRAM: &str = "table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    input power(inverter; kw: number) at inverter.
    output limit(inverter; kw: number) at inverter.
    failsafe limit(I, 100) if inverter(I, _).
    least(F, min P) if power(I, P), inverter(I, B), bus(B, F, _).
    limit(I, 100 + P) if least(F, P), inverter(I, B), bus(B, F, _).";

/// Each area has one feeder, with three buses at one pole and a fourth at another.
fn grid() -> Grid {
    let sheet = |name: &str, header: &str, rows: &str| {
        let rows = (0..AREAS).map(|area| rows.replace('#', &area.to_string()).replace(' ', "\n") + "\n");
        (name.to_owned(), format!("{header}\n{}", String::from_iter(rows)))
    };
    let sheets = [
        sheet("controller", "id,substation,kind", "s#,x#,substation a#,x#,pole b#,x#,pole"),
        sheet("feeder", "id,controller,base_kv,source_pu", "f#,s#,4.16,1"),
        sheet("bus", "id,feeder,controller,load_kw,load_kvar", "k#,f#,a#,1,0 l#,f#,a#,1,0 m#,f#,a#,1,0 n#,f#,b#,1,0"),
        sheet("line", "from_bus,to_bus,r_ohm,x_ohm", "k#,l#,0.01,0.01 l#,m#,0.01,0.01 m#,n#,0.01,0.01"),
        sheet("inverter", "id,bus,rated_kw", "ik#,k#,100 il#,l#,100 im#,m#,100 in#,n#,100"),
    ];
    Grid::parse(sheets).unwrap()
}

/// The readings only rise, and the first pole of each area loses its links for a moment, again and again. Delays vary by
/// more than half a tick, so that a host is often behind the one that it follows. A gateway that took all routes for one
/// goes back over twenty times in the first draw alone.
#[test]
fn no_setpoint_comes_back_when_two_hosts_swap_sites() {
    let mut stage = Stage::on(grid(), ProgramText { name: "least.rules".into(), text: PROGRAM.into() }, LENGTH);
    let uneven = Conditions { delay_ms: 30.0, jitter_ms: 150.0, ..Conditions::STANDARD };
    (stage.0.links, stage.0.device_links, stage.0.sun, stage.0.devices.noise_kw) = (uneven, uneven, 0.1, 0.0);
    let sunrise = PlantEvent::Ramp { quantity: Quantity::Sun, feeders: None, to: 1.0, over: seconds(LENGTH) };
    stage.0.add(seconds(0.0), Happening::Plant(sunrise));
    let poles = named(&Vec::from_iter((0..AREAS).map(|area| format!("a{area}"))));
    for (turn, lasting) in (0..9).zip([1.4, 0.6, 1.0].into_iter().cycle()) {
        stage = stage.fault(1.0 + 2.0 * f64::from(turn), SILENCE, poles.clone(), lasting);
    }
    for stage in stage.draws(4) {
        let verdict = stage.play().verdict;
        assert_eq!((verdict.violations.reversal, verdict.unchecked.reversal), (0, 0));
        assert!(verdict.checked.order > 2_000, "{verdict}");
    }
}

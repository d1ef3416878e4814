//! In a calm scope no gateway has yet missed a dead host, so news must reach each without its asking.

use poletop_lakeshore::Size;
use poletop_language::{Attachment, Grid};
use poletop_record::Report;
use poletop_scenario::{Fault, Happening, PlantEvent};

use crate::dead_link::with_dead_links;
use crate::outcome::Outcome;
use crate::stage::{KILL, SILENCE, Stage, named, program_at, repository, seconds};

pub const PROGRAM: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 1) if inverter(I, _).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
    limit(I, 50) if inverter(I, _).
    limit(I, 40) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.2.";

pub fn swell(bus: &str, centre_pu: f64, lasting: f64) -> Happening {
    let (buses, period, lasting) = (vec![bus.into()], seconds(1.0), Some(seconds(lasting)));
    Happening::Plant(PlantEvent::Oscillate { buses, centre_pu, amplitude_pu: 0.0, period, lasting })
}

/// Every four seconds a host fails for two, and just afterwards one voltage is high for 0.6 s.
#[test]
fn news_is_as_quick_just_after_a_host_has_failed() {
    let turns = || (0..21).map(|turn: u32| (turn as usize, 2.0 + 4.0 * f64::from(turn)));
    let mut stage = Stage::village("probe", 88.0);
    stage.0.program.text = PROGRAM.into();
    for (turn, at) in turns() {
        let (host, lead) = (["p1", "p2", "p3", "p4", "p5", "p6", "s1a"][turn % 7], 0.03 + 0.19 * (turn % 5) as f64);
        stage = stage.fault(at - lead, [KILL, SILENCE, Fault::Pause][turn % 3], named(&[host]), 2.0);
        stage.0.add(seconds(at), swell("f1b5", 1.3, 0.6));
    }
    for stage in stage.draws(3) {
        let outcome = stage.play();
        outcome.assert_no_failsafe();
        for inverter in outcome.inverters("feeder", "f1") {
            let cuts = outcome.writes("limit", inverter).filter(|write| write.value.to_f64() == 40.0);
            let cuts = Vec::from_iter(cuts.map(|write| outcome.seconds(write.at)));
            for (_, at) in turns() {
                // The first high reading is up to a tick after the voltage rose.
                let wait = cuts.iter().find(|&&cut| cut > at).map_or(f64::INFINITY, |cut| cut - at - 0.2);
                assert!(
                    wait < 0.25,
                    "seed {}: {inverter} waited {wait:.2} s from second {at}",
                    outcome.record.run.seed
                );
            }
        }
    }
}

/// Each feeder in turn is over its limit for three seconds. Gives the reactions in ms, quickest first.
fn reactions_under(program: &str) -> Vec<f64> {
    let size = Size { controllers: 24, inverters: Some(400), feeders: Some(20), largest: Some(40) };
    let mut grid = poletop_lakeshore::generate(size, 1).unwrap();
    grid.sheets.extend(Grid::parse([("ceiling_kw".to_owned(), "kw\n1000000\n".to_owned())]).unwrap().sheets);
    let program = program_at(&repository().join(format!("benches/suite/{program}.rules")));
    let mut stage = Stage::on(grid, program, 11.0).attached(Attachment::Standard);
    stage.0.sun = 0.1;
    for feeder in 1..=20 {
        stage.0.add(seconds(2.0 + 0.3 * f64::from(feeder)), swell(&format!("f{feeder}b1"), 1.06, 3.0));
    }
    let Outcome { record, verdict, .. } = stage.play();
    Report::new(&record, verdict.violations, verdict.checked).reaction_ms.healthy.all
}

/// The cap never binds, but it makes the whole grid one scope.
#[test]
fn other_feeders_news_delays_no_reaction_under_a_grid_wide_cap() {
    let [apart, together] = ["one-team", "two-teams"].map(reactions_under);
    assert!(apart.len() >= 15 && together.len() == apart.len());
    // A lost packet may delay the last two.
    let place = apart.len() - 3;
    assert!(together[place] < 1.25 * apart[place], "{together:?} against {apart:?}");
}

/// The feeder's first two hosts are cut off from each other, so each has a table of its own. Other feeders have news all the time, in the same scope.
#[test]
fn no_cut_comes_back_with_a_twins_answer_that_has_more_of_other_feeders_news() {
    let mut stage = Stage::village("probe", 24.0).attached(Attachment::Standard);
    stage.0.program.text = PROGRAM.replace("limit(I, 40) if", "limit(I, 20 * Own) if voltage(B, Own),")
        + "input power(inverter; kw: number, limit_kw: number) at inverter.
        solar(sum P) if power(_, P, _).
        limit(I, 0) if inverter(I, _), solar(Kw), Kw > 100000.";
    stage.0.devices.noise_pu = 0.001;
    let hosts = stage.hosts_of("bus/f1b5");
    let options = with_dead_links(hosts[1..].iter().map(|twin| [hosts[0].as_str(), twin]).take(1));
    for (bus, period) in [("f2b1", 0.46), ("f2b3", 0.62), ("f3b1", 0.74), ("f4b1", 0.54)] {
        let (buses, period, lasting) = (vec![bus.into()], seconds(period), Some(seconds(23.0)));
        let churn = PlantEvent::Oscillate { buses, centre_pu: 1.2, amplitude_pu: 0.05, period, lasting };
        stage.0.add(seconds(0.0), Happening::Plant(churn));
    }
    (0..10).for_each(|turn| stage.0.add(seconds(2.0 + 2.1 * f64::from(turn)), swell("f1b5", 1.3, 1.0)));
    for outcome in stage.draws(3).map(|stage| stage.play_with(options)) {
        for inverter in outcome.inverters("feeder", "f1") {
            let mut cuts = Vec::from_iter(outcome.writes("limit", inverter).map(|it| it.value.to_f64() < 50.0));
            cuts.dedup();
            let count = cuts.iter().filter(|&&is_cut| is_cut).count();
            assert_eq!(count, 10, "seed {}: {inverter}", outcome.record.run.seed);
        }
    }
}

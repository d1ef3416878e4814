//! While the readings move, every setpoint is the reference's on some cut of them.

use poletop_language::Attachment;
use poletop_random::{World, deployable};
use poletop_record::Source;
use poletop_scenario::{Happening, PlantEvent, ProgramText};

use crate::stage::{Stage, UNRELIABLE, second_probe, seconds};

#[test]
fn every_setpoint_of_a_random_program_matches_its_cut() {
    let checked = check_cuts(40, World::program, Attachment::Local);
    assert!(checked > 10_000, "only {checked} setpoints were checked");
}

#[test]
fn so_does_every_setpoint_of_a_program_with_inequalities_and_grid_wide_totals() {
    let checked = check_cuts(15, World::mixed_program, Attachment::Local);
    assert!(checked > 2_000, "only {checked} setpoints were checked");
}

#[test]
fn so_does_every_setpoint_on_flat_trees() {
    let checked = check_cuts(15, World::mixed_program, Attachment::Standard);
    assert!(checked > 2_000, "only {checked} setpoints were checked");
}

fn check_cuts(seeds: u64, write: fn(&World, u64) -> String, attachment: Attachment) -> u64 {
    let mut checked = 0;
    for seed in 0..seeds {
        let world = World::new(seed);
        let program = ProgramText { name: "random.rules".into(), text: deployable(write(&world, seed)) };
        let mut stage = Stage::on(world.grid().clone(), program, 4.0).attached(attachment);
        (stage.0.seed, stage.0.links, stage.0.readings) = (seed, UNRELIABLE, Some(world.complete_readings(seed)));
        for step in 0..25 {
            let readings = if step % 8 == 7 { world.readings(step) } else { world.complete_readings(step) };
            stage.0.add(seconds(0.15 * step as f64), Happening::Plant(PlantEvent::Readings(readings)));
        }
        let verdict = stage.play().verdict;
        assert_eq!(verdict.unchecked.phantom, 0, "seed {seed}");
        checked += verdict.checked.phantom;
    }
    checked
}

#[test]
fn the_probe_shows_no_drift_no_old_reading_and_no_mixed_edition_through_a_deploy() {
    let mut stage = Stage::village("probe", 8.0).deploy(3.0, second_probe());
    stage.0.links = UNRELIABLE;
    let outcome = stage.play();
    for device in outcome.record.plant.writes["edition"].keys() {
        let computed =
            |output| outcome.record.plant.writes[output][device].iter().filter(|it| it.source == Source::Rule);
        let mut editions: Vec<_> = computed("edition").map(|write| write.value.to_string()).collect();
        editions.dedup();
        assert_eq!(editions, ["111.000000", "222.000000"], "{device}");
        assert!(computed("drift").all(|write| write.value.millionths() == 0), "{device}");
        let moving: Vec<_> = computed("oldest").filter(|write| outcome.seconds(write.at) < 8.0).collect();
        assert!(moving.len() > 20, "{device}");
        assert!(moving.iter().all(|write| write.at.0 as i64 - write.value.millionths() <= 2_000_000), "{device}");
    }
}

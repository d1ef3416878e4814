//! NATs that forget, and paths that carry only short packets.

use std::time::Duration;

use poletop_language::Attachment;
use poletop_scenario::{ConditionsChange, Fault, Happening, PlantEvent, Roster, Who};

use crate::calm_news::{PROGRAM, swell};
use crate::outcome::simulate;
use crate::stage::{KILL, SILENCE, Stage, example, named, seconds};

fn behind_nats(length: f64) -> Stage {
    let mut stage = Stage::village("probe", length).attached(Attachment::Standard).with_no_loss();
    stage.0.program.text = PROGRAM.into();
    stage.0.gateways.nat = Some(seconds(30.0));
    stage
}

/// The first hosts of the feeder fall silent, and at once one of its voltages is high. Only a standby can tell the other gateways.
/// Gives the longest that any inverter waited after the first high reading.
fn wait_for_a_standby(stage: Stage, lost: usize, at: f64) -> f64 {
    let hosts = stage.hosts_of("bus/f1b5");
    let mut stage = stage.fault(at - 0.03, SILENCE, named(&hosts[..lost]), 3.0);
    stage.0.add(seconds(at), swell("f1b5", 1.3, 2.0));
    let outcome = stage.play();
    let wait = |inverter| {
        let cuts = outcome.writes("limit", inverter).filter(|write| write.value.to_f64() == 40.0);
        cuts.map(|write| outcome.seconds(write.at) - at - 0.2).fold(f64::INFINITY, f64::min)
    };
    outcome.inverters("feeder", "f1").into_iter().map(wait).fold(0.0, f64::max)
}

#[test]
fn a_standby_that_has_long_been_idle_reaches_its_gateways_through_their_nats_only_with_keepalives() {
    let [with, without] = [None, Some(Duration::ZERO)].map(|keepalive| {
        let mut stage = behind_nats(50.0);
        stage.0.gateways.keepalive = keepalive;
        wait_for_a_standby(stage, 1, 45.0)
    });
    assert!(with < 0.2 && without > 0.3, "{with} s with keepalives, and {without} s without");
}

#[test]
fn standbys_that_have_just_restarted_are_as_quick_as_any() {
    let stage = behind_nats(12.0);
    let hosts = stage.hosts_of("bus/f1b5");
    let wait = wait_for_a_standby(stage.fault(2.0, KILL, named(&hosts[1..]), 1.0), 1, 6.0);
    assert!(wait < 0.2, "{wait} s");
}

/// No fail-safe, and a deploy and a fact are saved and in force in time.
fn assert_undisturbed_by_changes(stage: Stage) {
    for stage in stage.deploy(4.0, example("curtail-tolerant")).put_ceiling(9.0, 1.04).draws(2) {
        let outcome = stage.play();
        outcome.assert_no_failsafe();
        outcome.assert_all_saved();
    }
}

#[test]
fn a_grid_starts_and_changes_with_an_mtu_of_576_on_every_link() {
    let mut stage = Stage::village("curtail", 12.0);
    (stage.0.links.mtu, stage.0.device_links.mtu) = (Some(576.0), Some(576.0));
    assert_undisturbed_by_changes(stage);
}

#[test]
fn an_mtu_that_falls_under_running_links_costs_no_failsafe_and_no_change() {
    for mtu in [1_000.0, 576.0].map(Some) {
        let narrow = Fault::Links(ConditionsChange { mtu, ..Default::default() });
        let mut stage = Stage::village("curtail", 12.0).fault(1.0, narrow, Who::All, 30.0);
        let controllers = Vec::from_iter(Roster::of(&stage.0.grid).0.into_iter().map(|member| member.name));
        let in_the_field = PlantEvent::Field { buses: Vec::new(), controllers, fault: narrow, lasting: None };
        stage.0.add(seconds(1.0), Happening::Plant(in_the_field));
        assert_undisturbed_by_changes(stage);
    }
}

#[test]
fn an_inverter_that_is_never_controlled_counts_as_in_failsafe_throughout() {
    let mut stage = Stage::village("curtail", 2.0);
    stage.0.device_links.mtu = Some(100.0);
    let record = simulate(&stage.0, Default::default()).unwrap();
    let inverters = stage.0.grid.sheets["inverter"].row_count() as f64;
    assert!(!record.run.all_controlled);
    let each = record.plant.totals.failsafe_inverter_s / inverters;
    assert!((1.99..=2.0).contains(&each), "{each} s");
}

//! What a stop does with outputs other than `limit`. The judges work each value out from the program.

use poletop_scenario::{Disk, Fault, Override, ProgramText};

use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::Stage;

fn output(name: &str, clause: &str, failsafe: i32) -> String {
    format!(
        "output {name}(inverter; x: number) at inverter {clause}.
        failsafe {name}(I, {failsafe}) if inverter(I, _, _). {name}(I, -5) if inverter(I, _, _).\n"
    )
}

fn with_other_outputs(length: f64) -> Stage {
    let mut stage = Stage::village("curtail", length);
    let outputs =
        [("plain", "", 0), ("given", "stop 1", 3), ("spared", "stop none", 0), ("floor", "", -2), ("other", "", 2)];
    stage.0.program.text.extend(outputs.map(|(name, clause, failsafe)| output(name, clause, failsafe)));
    stage
}

fn values(outcome: &Outcome, output: &str) -> Vec<f64> {
    let mut values = Vec::from_iter(outcome.writes(output, "f1i1").map(|write| write.value.to_f64()));
    values.dedup();
    values
}

#[test]
fn a_stop_holds_each_leased_output_as_it_is_declared_until_it_is_lifted() {
    let outcome = with_other_outputs(5.0).impose(1.0, Override::stop()).lift(3.0, "stop").play();
    let all = ["plain", "given", "spared", "floor", "other"].map(|output| values(&outcome, output));
    assert_eq!(all, [vec![0.0, -5.0], vec![1.0, -5.0], vec![], vec![-2.0, -5.0], vec![0.0, -5.0]]);
}

#[test]
fn a_stop_covers_an_output_that_a_later_deploy_adds_and_outlasts_a_restart() {
    let stage = with_other_outputs(12.0).impose(1.0, Override::stop());
    let text = stage.0.program.text.clone() + &output("added", "stop 0", 4);
    let stage = stage.deploy(3.0, ProgramText { name: "more.rules".into(), text });
    let outcome = with_fault(stage, 6.0, Fault::Kill { disk: Disk::Keep }, 1.0).play();
    assert_eq!(["given", "added"].map(|output| values(&outcome, output)), [[1.0], [0.0]]);
}

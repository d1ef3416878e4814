//! `poletop sim --compare` and `--plot`.

use std::fs;

use crate::trial::{Trial, repository, succeeded};

#[test]
fn two_programs_are_set_side_by_side_in_the_summary_the_report_and_the_plot() {
    let trial = Trial::village("curtail.rules", "seconds = 6\nsun = 1.0");
    let rival = repository("examples/programs/voltvar.rules");
    let mut command = trial.command(&["sim", "scenario.toml", "--report", "both.json", "--plot", "--compare"]);
    let said = succeeded(command.arg(rival).output().unwrap());
    assert!(said.contains("The worst-treated customer") && said.contains("voltvar.rules"), "{said}");

    let report: serde_json::Value = serde_json::from_slice(&fs::read(trial.path("both.json")).unwrap()).unwrap();
    let figure = |path: &str| report.pointer(path).unwrap().as_f64().unwrap();
    // Only the first program curtails, so only it loses energy.
    assert!(figure("/energy_lost_kwh") > 0.05 && figure("/compared/0/energy_lost_kwh") < 1e-6);
    assert!(figure("/worst_customer/lost_share") > figure("/energy_lost_kwh") / figure("/available_kwh"));
    assert!(figure("/peak_voltage/pu") > 1.05 && figure("/course/29/highest_pu") < 1.0505);

    let plot = fs::read_to_string(trial.path("plot.svg")).unwrap();
    assert!(["curtail.rules", "voltvar.rules", "limit, 1.05", "kvar"].iter().all(|label| plot.contains(label)));
}

//! A new grid model, deployed to a running village.

use std::fs;

use poletop_plan::{NodeId, Revision};
use poletop_record::Source;

use crate::trial::{STANDARD_LINKS, Trial, repository};

/// The run fails if any promise is broken, and so on any double actuation.
#[test]
fn an_inverter_is_added_and_a_bus_moves_to_another_controller() {
    let events = r#"{ at = 2, do = "deploy", program = "probe.rules", grid = "grid" }, { at = 4, do = "freeze" }"#;
    let trial = Trial::village("probe.rules", &format!("seconds = 11\n{STANDARD_LINKS}\nevent = [{events}]"));
    fs::copy(repository("examples/programs/probe.rules"), trial.path("probe.rules")).unwrap();
    fs::create_dir(trial.path("grid")).unwrap();
    for file in fs::read_dir(repository("examples/grids/village")).unwrap().map(Result::unwrap) {
        let text = fs::read_to_string(file.path()).unwrap();
        let text = text.replace("f1b5,f1,p2", "f1b5,f1,p5").replace("\nf1i0,f1b1,", "\nnew,f1b5,5\nf1i0,f1b1,");
        fs::write(trial.path("grid").join(file.file_name()), text).unwrap();
    }
    let record = trial.run();

    let computed = |inverter: &str| {
        let writes = record.plant.writes["oldest"][inverter].iter().filter(|write| write.source == Source::Rule);
        writes.map(|write| (write.controller, write.revision)).collect::<Vec<_>>()
    };
    let (before, after) = ((NodeId::of("p2"), Revision(1)), (NodeId::of("p5"), Revision(2)));
    assert!(computed("f1i11").contains(&before) && computed("f1i11").contains(&after), "{:?}", computed("f1i11"));
    assert!(computed("new").contains(&after), "{:?}", computed("new"));
    assert!(trial.figure("/checked/duplicate") > 0.0 && trial.figure("/checked/convergence") > 0.0);
}

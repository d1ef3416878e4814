//! `kept` rows in a whole cluster, through lost disks.

use poletop_record::Source;
use poletop_scenario::{Conditions, Disk, Fault};

use crate::field::with_fault;
use crate::stage::{KILL, Stage, named};
use crate::states::village;

/// The inverter f1i1 counts as fast as it may, and its neighbour f1i0 is given that count.
fn counting(length: f64) -> Stage {
    let rules = r#"
        state count(inverter; n: 0..99999 starts 0) at inverter kept.
        next count("f1i1", N + 1) if count("f1i1", N).
        limit("f1i0", N / 1000) if count("f1i1", N).
    "#;
    village(rules, length)
}

/// The row has long used up its budget with the keepers, or they are all down.
#[test]
fn a_busy_row_never_falls_when_its_gateway_loses_its_disk() {
    for (disk, has_keepers) in [(Disk::Empty, true), (Disk::Old, true), (Disk::Empty, false)] {
        let mut stage = counting(30.0);
        stage.0.device_links = Conditions { loss: 0.05, ..Conditions::STANDARD };
        if !has_keepers {
            let keepers = named(&stage.keepers());
            stage = stage.fault(8.0, KILL, keepers, 9.0);
        }
        let outcome = with_fault(stage, 15.0, Fault::Kill { disk }, 0.5).play();
        let computed = outcome.writes("limit", "f1i0").filter(|write| write.source == Source::Rule);
        let counts = Vec::from_iter(computed.map(|write| (outcome.seconds(write.at), write.value)));
        let fall = counts.windows(2).find(|pair| pair[1].1 < pair[0].1);
        assert_eq!(fall, None, "{disk:?}");
        assert!(counts.iter().filter(|(at, _)| (16.0..30.0).contains(at)).count() > 3, "{disk:?}: {counts:?}");
    }
}

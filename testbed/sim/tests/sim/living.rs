//! No value does without an `optional` reading that is known to be alive.

use poletop_language::Attachment;
use poletop_record::Source;
use poletop_scenario::{Fault, Happening, PlantEvent};

use crate::field::with_fault;
use crate::half_delivered::{BUSES_OF_F1, counting_village};
use crate::outcome::Outcome;
use crate::stage::{CUT, seconds};

#[track_caller]
fn assert_no_short_count(outcome: &Outcome, inverter: &str) {
    let mut computed = outcome.writes("edition", inverter).filter(|write| write.source == Source::Rule);
    assert_eq!(computed.find(|write| write.value.to_f64() < BUSES_OF_F1 as f64), None, "{inverter}");
}

/// The links come back at every stage of a host's giving its gateways up.
#[test]
fn no_count_is_short_just_after_an_outage_of_every_gateways_link() {
    let mut stage = counting_village(130.0).attached(Attachment::Standard);
    for turn in (0..30).map(f64::from) {
        let lasting = Some(seconds(1.0 + 0.03 * turn));
        let outage = PlantEvent::Field { buses: Vec::new(), controllers: Vec::new(), fault: CUT, lasting };
        stage.0.add(seconds(1.0 + 4.27 * turn), Happening::Plant(outage));
    }
    let outcome = stage.play();
    for inverter in outcome.inverters("feeder", "f1") {
        assert_no_short_count(&outcome, inverter);
    }
}

/// It still hears the answers that do without it.
#[test]
fn a_gateway_that_cannot_send_takes_no_count_that_lacks_its_own_reading() {
    let mut stage = counting_village(10.0).attached(Attachment::Standard);
    for at in [3.0, 6.0] {
        let (buses, lasting) = (vec!["f1b9".to_owned()], Some(seconds(1.5)));
        stage.0.add(seconds(at), Happening::Plant(PlantEvent::Mute { buses, inverters: Vec::new(), lasting }));
    }
    let outcome = with_fault(stage, 1.0, Fault::Partition { one_way: true, devices: false }, 8.0).play();
    assert_no_short_count(&outcome, "f1i1");
}

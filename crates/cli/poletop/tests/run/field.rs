//! A gateway for each bus, at the far end of links that delay and lose packets.

use poletop_record::Source;

use crate::trial::{STANDARD_LINKS, Trial, held, second};

#[test]
fn gateways_that_are_killed_paused_and_cut_cost_time_and_no_promise() {
    let rest = format!(
        r#"seconds = 20
        sun = 0.3
        {STANDARD_LINKS}
        device_{STANDARD_LINKS}
        devices = {{ noise_pu = 0.0002, noise_kw = 0.01 }}
        event = [
            {{ at = 1, do = "sun", to = 1.0 }},
            {{ at = 3, do = "kill", gateways = ["f1b2"], for = 3 }},
            {{ at = 3, do = "kill", gateways = ["f1b5"], disk = "empty", for = 1 }},
            {{ at = 4, do = "pause", gateways = ["f1b7"], for = 3 }},
            {{ at = 5, do = "cut", gateways = ["f1b9"], for = 3 }},
            {{ at = 6, do = "kill", controllers = ["p1"], for = 2 }},
            {{ at = 13, do = "freeze" }},
        ]"#
    );
    let trial = Trial::village("curtail.rules", &rest);
    let record = trial.run();

    // With a voltage missing the feeder has no peak, so the faults must have shown, and then passed.
    assert!(held(&record, second(&record, 7.5)).values().any(|write| write.source != Source::Rule));
    assert!(held(&record, record.run.end).values().all(|write| write.source == Source::Rule));
    assert_eq!(trial.figure("/checked/convergence"), trial.figure("/inverters"));
    assert!(trial.figure("/checked/phantom") > 0.0);
    assert!(trial.figure("/controller/device_bytes_per_s/median") > 0.0);
    assert!(trial.figure("/controller/peak_packets_per_s/max") > trial.figure("/controller/packets_per_s/max"));
}

//! A timer ends when the readings in hand prove its condition, and waits for any that could break it.

use poletop_language::Attachment;
use poletop_scenario::{Happening, PlantEvent};

use crate::field::with_fault_at;
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, seconds};
use crate::states::{cuts, swell, village};

/// With `optional` voltages.
fn tolerant(declarations: &str, rules: &str, length: f64) -> Stage {
    let mut stage = village(&format!("limit(I, 5) if inverter(I, _). {rules}"), length);
    stage.0.program.text =
        declarations.to_owned() + &stage.0.program.text.replace("at bus.\n    output", "at bus optional.\n    output");
    stage
}

/// These runs end long before a lease of 60 s would let anything converge.
fn cuts_in(stage: Stage) -> Vec<f64> {
    cuts(&Outcome::with_nothing_to_converge(&stage.0, Default::default()), "f1i1")
}

#[test]
fn a_dead_neighbour_holds_no_timer_up() {
    for lease in ["", "lease 60 s."] {
        for attachment in [Attachment::Standard, Attachment::Local] {
            for death in [0.5, 4.0, 6.6, 7.2, 7.7] {
                let mut stage =
                    tolerant(lease, "limit(I, 0) if hot(I) for 4 s.", 11.0).attached(attachment).with_no_loss();
                swell(&mut stage, 4.0, 99.0);
                let cuts = cuts_in(with_fault_at("f1b9", stage, death, KILL, 99.0));
                assert!(matches!(cuts[..], [8.0..8.7]), "{lease} {attachment:?}, dead from {death}: {cuts:?}");
            }
        }
    }
}

#[test]
fn a_timer_waits_for_a_neighbour_that_could_break_its_condition() {
    let rules = "least(F, min V) if voltage(B, V), bus(B, F, _).
        high(I) if hot(I), inverter(I, B), bus(B, F, _), least(F, V), V > 0.8. limit(I, 0) if high(I) for 4 s.";
    for lease in ["", "lease 60 s."] {
        let mut stage = tolerant(lease, rules, 14.0);
        swell(&mut stage, 4.0, 99.0);
        let (buses, period, lasting) = (vec!["f1b9".into()], seconds(1.0), Some(seconds(0.3)));
        let sag = PlantEvent::Oscillate { buses, centre_pu: 0.7, amplitude_pu: 0.0, period, lasting };
        stage.0.add(seconds(7.6), Happening::Plant(sag));
        let cuts = cuts_in(with_fault_at("f1b9", stage, 7.55, CUT, 0.75));
        assert!(matches!(cuts[..], [11.8..13.0]), "{lease} {cuts:?}");
    }
}

/// f1b9 is high until it is cut off, and then f1b5, after a gap.
#[test]
fn a_witness_vouches_for_no_time_before_its_own() {
    // The first rule has f1b9 send every sample, so that it is not given up.
    let rules = "limit(I, V * 3) if inverter(I, B), bus(B, F, _), peak(F, V). limit(I, 0) if hot(I) for 4 s.";
    for lease in ["", "lease 60 s."] {
        let mut stage = tolerant(lease, rules, 14.0).attached(Attachment::Standard).with_no_loss();
        let (buses, period, lasting) = (vec!["f1b9".into()], seconds(1.0), Some(seconds(3.5)));
        let first = PlantEvent::Oscillate { buses, centre_pu: 1.25, amplitude_pu: 0.03, period, lasting };
        stage.0.add(seconds(4.0), Happening::Plant(first));
        swell(&mut stage, 7.8, 99.0);
        let cuts = cuts_in(with_fault_at("f1b9", stage, 7.55, CUT, 0.8));
        assert!(matches!(cuts[..], [11.8..12.8]), "{lease} {cuts:?}");
    }
}

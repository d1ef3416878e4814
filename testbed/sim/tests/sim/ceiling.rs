//! No board's traffic passes the ceiling that `explain` gives for it.

use poletop_compiler::explain::{LinkModel, Report};
use poletop_language::Attachment;
use poletop_scenario::{ConditionsChange, Fault, Happening, PlantEvent, Who, cells};

use crate::stage::{CUT, KILL, Stage, named, seconds};
use crate::still::with_links_to_gateways;

/// Each trouble lasts for the whole run, so no quiet time can hide a peak.
const LENGTH: f64 = 4.0;

fn on_every_link(stage: Stage, change: ConditionsChange) -> Stage {
    with_links_to_gateways(stage, 0.0, change, &[], LENGTH).fault(0.0, Fault::Links(change), Who::All, LENGTH)
}

/// Every voltage crosses its limit at each sample.
fn oscillating(mut stage: Stage) -> Stage {
    let buses = cells(&stage.0.grid, "bus", ["id"]).into_iter().map(|[bus]| bus.into()).collect();
    let swing =
        PlantEvent::Oscillate { buses, centre_pu: 1.05, amplitude_pu: 0.02, period: seconds(0.4), lasting: None };
    stage.0.add(seconds(0.0), Happening::Plant(swing));
    stage
}

/// Each board's ceilings at `a79917ef`, in kbit/s: on flat trees, and with `local` gateways. Links have been sized by them, and
/// they do not rise with the model.
const RELEASED: [(&str, [f64; 2]); 13] = [
    ("s3b", [139.0, 92.0]),
    ("p1", [24.0, 380.0]),
    ("p2", [683.0, 227.0]),
    ("p3", [220.0, 236.0]),
    ("p4", [24.0, 212.0]),
    ("p5", [24.0, 380.0]),
    ("p6", [694.0, 230.0]),
    ("p7", [271.0, 219.0]),
    ("p8", [261.0, 243.0]),
    ("p9", [148.0, 99.0]),
    ("p10", [240.0, 234.0]),
    ("p11", [24.0, 170.0]),
    ("p12", [24.0, 24.0]),
];

/// One board's traffic in kbit/s, under one trouble, and its ceiling in that release.
struct Load {
    what: String,
    kbit_s: f64,
    released: f64,
}

#[test]
fn traffic_stays_under_the_ceiling_whatever_fails_slows_or_oscillates() {
    assert_each_is_as_released(&under_todays_ceilings(Attachment::Standard));
    under_todays_ceilings(Attachment::Local);
}

/// Sites now prove to each other that a cut has no older reading.
#[test]
fn known_issue_traffic_with_local_gateways_stays_under_the_last_releases_ceiling() {
    let loads = under_todays_ceilings(Attachment::Local).into_iter().map(|it| it.kbit_s / it.released);
    poletop_known::Issue { measure: "times the ceiling as released", right: 1.0, worst: 1.7 }
        .is(loads.fold(0.0, f64::max));
}

fn assert_each_is_as_released(loads: &[Load]) {
    for Load { what, kbit_s, released } in loads {
        assert!(kbit_s <= released, "{what} had {kbit_s:.0} kbit/s, of {released} as released");
    }
}

/// Fails if any is above the ceiling that `explain` gives now.
fn under_todays_ceilings(attachment: Attachment) -> Vec<Load> {
    let slow = |millis| ConditionsChange { extra_delay_ms: Some(millis), ..Default::default() };
    let lossy = ConditionsChange { loss: Some(0.4), ..Default::default() };
    let mute = Fault::Partition { one_way: true, devices: true };
    let stage = || oscillating(Stage::village("curtail", LENGTH).attached(attachment));
    let troubles = [
        ("oscillation alone", stage()),
        ("slow links", on_every_link(stage(), slow(150.0))),
        ("links that are too slow", on_every_link(stage(), slow(700.0))),
        ("loss", on_every_link(stage(), lossy)),
        ("deaths", stage().fault(0.0, KILL, named(&["s1a", "p1", "p2", "s2a"]), LENGTH / 2.0)),
        ("a split", stage().fault(0.0, CUT, named(&["s1a", "p1", "p3", "p5", "s3a"]), LENGTH)),
        ("mute hosts", stage().fault(0.0, mute, named(&["s1a", "s1b", "p1", "p2", "p3"]), LENGTH)),
    ];
    // An election has the new leader send plans, which no ceiling covers.
    let (Stage(scenario), keepers) = (stage(), stage().keepers());
    let program = poletop_language::check(&scenario.program.name, &scenario.program.text).unwrap();
    let plan = poletop_compiler::compile(&program, &scenario.grid, &Default::default()).unwrap();
    let mut loads = Vec::new();
    for (trouble, Stage(scenario)) in troubles {
        let record = crate::outcome::simulate(&scenario, Default::default()).unwrap();
        for (board, usage) in record.run.usage.iter().filter(|(board, _)| !keepers.contains(board)) {
            let report = Report::new(&program, &plan, Some(board), LinkModel::STANDARD).unwrap();
            // Local gateways are not on its link.
            let with_gateways = record.plant.field.traffic.get(board).filter(|_| attachment != Attachment::Local);
            let traffic = usage.traffic + with_gateways.copied().unwrap_or_default();
            let kbit_s = traffic.bytes_in.max(traffic.bytes_out) as f64 * 8.0 / 1000.0 / LENGTH;
            let (_, released) = RELEASED.iter().find(|(name, _)| name == board).unwrap();
            let released = released[usize::from(attachment == Attachment::Local)];
            let (what, ceiling) = (format!("{attachment:?}, {trouble}: {board}"), report.busiest[0].ceiling_kbit_s);
            assert!(kbit_s <= ceiling, "{what} had {kbit_s:.0} kbit/s of {ceiling:.0}");
            loads.push(Load { what, kbit_s, released });
        }
    }
    loads
}

//! No bytes upset the readers beside the control path: a SCADA master's frames, a gateway's page of history, the
//! archives' messages, and a line on the drivers' socket.

#![no_main]

use std::path::Path;

use poletop_fuzz::damaged;
use poletop_language::{Grid, Number};
use poletop_operator::ArchiveMessage;
use poletop_plan::DeviceName;
use poletop_protocol::history::{Control, InputName, InputSummary, OutputSummary, Page, Period, Spread};
use poletop_protocol::message::encode;

const POINTS: &str = include_str!("../../../examples/scada/village.toml");
const PROGRAM: &str = include_str!("../../../examples/programs/curtail.rules");

/// One minute of the bus f1b1 and its inverter f1i0.
fn page() -> Vec<u8> {
    let (one, device) = (Number::ONE, |table: &str, id: &str| DeviceName { table: table.into(), id: id.into() });
    let flat = Spread { least: one, mean: one, most: one };
    let summary = |input, width| InputSummary {
        input,
        covered_ms: 60_000,
        has_gap: false,
        spreads: vec![flat; width].into_iter().collect(),
        last: Some(vec![one; width].into_iter().collect()),
    };
    let outputs = vec![OutputSummary { output: 0, values: flat, last: (one, Control::Rule), ms: [50_000, 0, 10_000, 0, 0] }];
    let inputs = vec![summary(0, 1), summary(1, 3)];
    let period = Period { number: 1, began_ms: 0, length_ms: 60_000, inputs, outputs, revision: poletop_plan::Revision(1), ..Period::default() };
    let columns = ["kw".into(), "limit_kw".into(), "available_kw".into()].into();
    let inputs = vec![
        InputName { device: device("bus", "f1b1"), name: "voltage".into(), columns: ["pu".into()].into() },
        InputName { device: device("inverter", "f1i0"), name: "power".into(), columns },
    ];
    let (outputs, periods) = (vec![(device("inverter", "f1i0"), "limit".into())], vec![encode(&period)]);
    encode(&Page { boot: 9, to_unix_ms: 1_799_150_400_000, inputs, outputs, periods, has_more: false })
}

fn readers() -> Box<dyn Fn(&[u8])> {
    let master = poletop_scada::fuzzing::as_a_master(poletop_scada::Points::parse(POINTS).unwrap());
    let grid = Grid::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/grids/village")).unwrap();
    let program = poletop_language::check("curtail.rules", PROGRAM).unwrap();
    let (gateway, page) = (poletop_historian::fuzzing::as_a_gateway("bus/f1b1", program, &grid), page());
    Box::new(move |input| {
        master(input);
        gateway(input);
        // Explaining a minute is slow beside the rest.
        if let [b'p', blows @ ..] = input {
            gateway(&damaged(&page, blows));
        }
        ArchiveMessage::decode(input);
        _ = postcard::from_bytes::<ArchiveMessage>(input);
        _ = poletop_drivers::read_for_fuzzing(input);
    })
}

thread_local!(static READERS: Box<dyn Fn(&[u8])> = readers());

libfuzzer_sys::fuzz_target!(|input: &[u8]| READERS.with(|read| read(input)));

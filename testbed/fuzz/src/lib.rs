//! What the fuzz targets share: real slices, and a way to damage real messages.

use std::sync::{Arc, LazyLock};

use poletop_compiler::{Options, Plan, compile_with_fan_in};
use poletop_engine::{Allowances, Evaluator};
use poletop_language::{Grid, Number};
use poletop_plan::{NodeId, Part, Rows, SealedSlice, Signatures};

/// Its frames have shares of every aggregate, cells of many rows, and an unread column. Its gateways have a state.
const PROGRAM: &str = "
table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus optional.
output excess(bus; pu: number) at bus.
failsafe excess(B, 0) if bus(B, _).
state wear(bus; x: 0..9 starts 0) at bus kept.
rate wear(B, V) if voltage(B, V), V > 1.05.
next wear(B, 0) if wear(B, X), X > 1.

levels(V, sum V, avg V, min V, max V, count) if voltage(_, V).
excess(B, S / A + V * N) if voltage(B, V), levels(V, S, A, _, _, N), not levels(_, V, _, _, _, 1).
";

/// A tree of several levels over the controllers `c0` to `c4`, with the buses `b0` to `b59`.
pub static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let buses: String = (0..60).map(|bus| format!("b{bus},c{}\n", bus % 5)).collect();
    let files = [("controller", "id\nc0\nc1\nc2\nc3\nc4\n".to_owned()), ("bus", format!("id,controller\n{buses}"))];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
    let program = poletop_language::check("fuzz.rules", PROGRAM).unwrap();
    let options = Options { revision: poletop_plan::Revision(1), keepers: vec!["c0".into()], ..Options::default() };
    compile_with_fan_in(&program, &grid, &options, 2).unwrap()
});

pub static SLICES: LazyLock<Vec<SealedSlice>> =
    LazyLock::new(|| PLAN.slices.iter().map(|slice| slice.seal(|text| text.into())).collect());

/// The seal of permits. Damage that gets past it makes them a thief's.
pub const PERMIT_SEAL: &[u8] = b"permits";

/// Only the plan's own slices are sealed, and permits.
pub struct OnlyThePlan;

impl Signatures for OnlyThePlan {
    fn sealed_by(&self, text: &[u8], seal: &[u8]) -> Option<NodeId> {
        let is_of_permits = seal == PERMIT_SEAL && text.len() == 32;
        (is_of_permits || text == seal && SLICES.iter().any(|slice| *slice.seal == *seal)).then(|| NodeId::of("c0"))
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        false
    }
}

/// Asks a part for all that it can compute, with these rows from each of its neighbours.
pub fn evaluate(part: &Arc<Part>, rows: Option<&Rows>) {
    let mut evaluator = Evaluator::new(part.clone());
    for (place, input) in part.inputs.iter().enumerate() {
        evaluator.set_reading(place, Some(&vec![Number::ZERO; input.columns.len()]));
    }
    for child in 0..part.children.len() {
        (0..=part.depth).for_each(|lane| _ = evaluator.set_child(child, lane, rows));
    }
    for parent in [None, rows] {
        _ = evaluator.set_parent(parent);
        evaluator.rows_up();
        (0..part.children.len()).for_each(|child| _ = evaluator.rows_down(child));
        (0..part.outputs.len()).for_each(|output| _ = evaluator.command(output));
        let allowances = Allowances::default();
        let bands = evaluator.bands(&allowances);
        bands.of_parent();
        (0..part.children.len()).for_each(|child| _ = bands.of_child(child));
        (0..part.inputs.len()).for_each(|input| bands.of_reading(input).for_each(drop));
    }
}

/// Deals those blows of the input that are meant for the `nth` message. Each blow is five bytes.
pub fn damage(message: &mut Vec<u8>, nth: u16, input: &[u8]) {
    for &[low, high, place, byte, how] in input.as_chunks().0 {
        if u16::from_le_bytes([low, high % 4]) == nth && !message.is_empty() {
            let place = usize::from(place) % message.len();
            match how % 4 {
                // Makes a number huge.
                0 => drop(message.splice(place..place, vec![0xff; usize::from(byte % 10)])),
                _ => message[place] = byte,
            }
        }
    }
}

/// A blow reaches only a message's first 256 bytes, so each stretch of that length counts as one.
pub fn damaged(bytes: &[u8], input: &[u8]) -> Vec<u8> {
    let mut stretches: Vec<Vec<u8>> = bytes.chunks(256).map(Vec::from).collect();
    stretches.iter_mut().zip(0..).for_each(|(stretch, nth)| damage(stretch, nth, input));
    stretches.concat()
}

//! What the fuzz targets share: real slices, and a way to damage real messages.

use std::sync::LazyLock;

use poletop_compiler::{Options, Plan, compile_with_fan_in};
use poletop_language::Grid;

/// Its frames have shares of every aggregate, cells of many rows, and an unread column.
const PROGRAM: &str = "
table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus optional.
output excess(bus; pu: number) at bus.
failsafe excess(B, 0) if bus(B, _).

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

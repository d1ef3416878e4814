//! Which states could depend on no readings but those of their own gateway. They need not wait for any others.

use poletop_plan::{OutputKind, Part, Step};

/// Whose readings a cell could depend on.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Nobody,
    /// By its place in the part.
    Gateway(usize),
    /// Several gateways, or any that are not the part's own.
    Others,
}

impl Origin {
    fn join(self, other: Origin) -> Origin {
        match (self, other) {
            (Origin::Nobody, origin) | (origin, Origin::Nobody) => origin,
            _ if self == other => self,
            _ => Origin::Others,
        }
    }
}

/// For each of the part's outputs, whether it is such a state.
pub fn self_contained_states(part: &Part) -> Vec<bool> {
    let origins = origins(part);
    let mut found = vec![false; part.outputs.len()];
    for (place, gateway) in part.gateways.iter().enumerate() {
        for output in gateway.outputs.iter().map(|&output| output as usize) {
            found[output] = matches!(part.outputs[output].kind, OutputKind::State(_))
                && origins[part.circuit.setpoints[output] as usize] == Origin::Gateway(place);
        }
    }
    found
}

/// For each cell, in the order in which the circuit numbers them.
fn origins(part: &Part) -> Vec<Origin> {
    let circuit = &part.circuit;
    let mut origins = vec![Origin::Others; part.inputs.len()];
    for (place, gateway) in part.gateways.iter().enumerate() {
        gateway.inputs.iter().for_each(|&input| origins[input as usize] = Origin::Gateway(place));
    }
    origins.extend(circuit.constants.iter().map(|_| Origin::Nobody));
    origins.extend(circuit.children.iter().flat_map(|child| &child.up).map(|_| Origin::Others));
    add_steps(&circuit.up, &mut origins);
    origins.extend(circuit.from_parent.iter().map(|_| Origin::Others));
    add_steps(&circuit.down, &mut origins);
    origins
}

/// A step in a cycle may read a later cell, which is taken to depend on anything.
fn add_steps(steps: &[Step], origins: &mut Vec<Origin>) {
    for step in steps {
        let read = step.reads().map(|cell| origins.get(cell as usize).copied().unwrap_or(Origin::Others));
        origins.push(read.fold(Origin::Nobody, Origin::join));
    }
}

//! The piece of a circuit that timers depend on. It is run again on each moment of the last few seconds.

use poletop_plan::{Part, Step};

/// The part with every other step emptied, and its cells numbered as before. `None` if no timer depends on it.
pub fn timed_part(part: &Part) -> Option<Part> {
    let circuit = &part.circuit;
    let sent = circuit.to_parent.iter().chain(circuit.children.iter().flat_map(|child| &child.down));
    let timers = circuit.setpoints.iter().zip(&part.outputs).filter(|(_, output)| output.kind.is_timer());
    let mut pending: Vec<_> = sent.filter(|field| field.is_timed).map(|field| field.cell).collect();
    pending.extend(timers.map(|(&cell, _)| cell));
    pending.extend(circuit.timer_tests.iter().map(|test| test.atom));
    if pending.is_empty() {
        return None;
    }

    let received: usize = circuit.children.iter().map(|child| child.up.len()).sum();
    let first_up = circuit.optional.len() + circuit.constants.len() + received;
    let first_down = first_up + circuit.up.len() + circuit.from_parent.len();
    let mut is_needed = vec![false; first_down + circuit.down.len()];
    while let Some(cell) = pending.pop().map(|cell| cell as usize) {
        if !std::mem::replace(&mut is_needed[cell], true) {
            let step = match cell.checked_sub(first_down) {
                Some(at) => circuit.down.get(at),
                None => cell.checked_sub(first_up).and_then(|at| circuit.up.get(at)),
            };
            pending.extend(step.into_iter().flat_map(Step::reads));
        }
    }

    let mut timed = part.clone();
    for (steps, first) in [(&mut timed.circuit.up, first_up), (&mut timed.circuit.down, first_down)] {
        for (step, _) in steps.iter_mut().zip(&is_needed[first..]).filter(|(_, is_needed)| !**is_needed) {
            (step.shares, step.derivations) = Default::default();
        }
    }
    Some(timed)
}

//! Finds the cells in which it matters whether two rows are alike.
//!
//! Under `level(V) if voltage(_, V)` and `levels(count) if level(_)`, nothing reads a voltage, yet any move can change the count.

use poletop_plan::{Circuit, Fold};

use super::Run;

/// By cell. Two candidates for a setpoint may conflict, and a neighbour may count what it is sent.
pub fn find(circuit: &Circuit, cells: usize) -> Vec<bool> {
    let mut is_counted = vec![false; cells];
    let sent = circuit.to_parent.iter().chain(circuit.children.iter().flat_map(|child| &child.down));
    for cell in
        sent.filter(|field| field.most_rows > 1).map(|field| field.cell).chain(circuit.setpoints.iter().copied())
    {
        is_counted[cell as usize] = true;
    }
    for run in Run::of(circuit, cells).iter().rev() {
        let mut counts_its_reads = false;
        for (step, cell) in run.each() {
            let folds = &circuit.merges[step.merge as usize];
            // Each group has an aggregate of its own.
            is_counted[cell as usize] |= folds.iter().any(|fold| !fold.is_group());
            counts_its_reads |= folds.iter().any(|fold| matches!(fold, Fold::Count | Fold::Sum | Fold::Avg))
                || is_counted[cell as usize] && folds.contains(&Fold::Group);
        }
        for read in run.steps.iter().filter(|_| counts_its_reads).flat_map(|step| step.reads()) {
            is_counted[read as usize] = true;
        }
    }
    is_counted
}

//! The cost model: what a plan will ask of each board, worked out before any reading arrives.
//!
//! `sizes` bounds the rows of each cell and counts the operations of each derivation. The planner uses those to choose
//! a placement. `load` then adds up each board's `traffic`, CPU and memory, `delay` says how long a round takes, and
//! `boards` reads what each board can bear. `bills` has each gateway's traffic. All follow the `cadence` of the lease and pace.
//! Every measured number is in `constants`.

pub mod bills;
pub mod boards;
pub mod cadence;
pub mod constants;
pub mod delay;
pub mod duty;
pub mod effort;
pub mod load;
pub mod sizes;
pub mod traffic;

/// How often the cell of a scope is computed in one pass.
pub fn copies(ground: &crate::ground::Ground, scope: &crate::scope::Scope, cell: usize) -> f64 {
    if ground.is_timed(scope.cells[cell].id) { constants::TIMED_COPIES } else { 1.0 }
}

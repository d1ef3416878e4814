//! One file for each check. Each begins with its promise, and with what it counts as a case.

pub mod bystanders;
pub mod commands;
pub mod convergence;
pub mod duplicate;
pub mod failsafe;
pub mod in_force;
pub mod lost_save;
pub mod merging;
pub mod mixed_revision;
pub mod omission;
pub mod order;
pub mod overrides;
pub mod phantom;
pub mod probe;
pub mod repeats;
pub mod reversal;
pub mod schedules;
pub mod stale;

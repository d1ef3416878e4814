//! Whole clusters in the simulator. Every run here is also held to every promise.

mod areas;
mod capacitor;
mod cases;
mod changes;
mod dead_link;
mod false_alarms;
mod field;
mod keepers;
mod outcome;
mod pace;
mod programs;
mod rehoming;
mod shared_pole;
mod simulator;
mod splits;
mod stage;
mod switching;

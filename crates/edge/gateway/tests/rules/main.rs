//! The gateway's rules, from outside: stub hosts say whatever a test likes, and the test watches the equipment.

mod assignments;
mod booklets;
mod clocks;
mod copies;
mod doubts;
mod dropped;
mod holds;
mod host;
mod layers;
mod leases;
mod long_leases;
mod losses;
mod moves;
mod overload;
mod overrides;
mod programs;
mod questions;
mod reasons;
mod relay;
mod restarts;
mod rig;
mod rollouts;
mod sensors;
mod states;
mod tightening;
mod write_only;

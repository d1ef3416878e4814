//! The drivers against other people's implementations of their protocols, judged from the equipment's side.

mod babble;
mod belief;
mod bridges;
mod config;
mod failsafes;
mod hidden;
mod holds;
mod identity;
mod leaving;
mod map;
mod models;
mod overrides;
mod probe;
mod quirks;
mod readings;
mod rig;
mod scripted;
mod slow;
mod socket;
mod sunspec;

//! The drivers against other people's implementations of their protocols, judged from the equipment's side.

mod babble;
mod config;
mod map;
mod rig;
mod socket;
mod sunspec;

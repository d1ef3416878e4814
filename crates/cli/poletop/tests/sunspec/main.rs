//! Real controllers and gateways in front of SunSpec devices that other people's libraries serve.
//!
//! Everything is judged from the devices' registers, but for versions, which no register holds.

mod commands;
mod curtail;
mod failover;
mod feeder;
mod gateways;
mod keys;
mod overrides;
mod promises;
mod relay;
mod rig;
mod schedules;
mod serial;
mod thief;

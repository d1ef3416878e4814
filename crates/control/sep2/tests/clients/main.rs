//! What clients get from a real server, over TLS on loopback.

mod abuse;
mod access;
mod resources;
mod restarts;
mod rig;
mod subscriptions;

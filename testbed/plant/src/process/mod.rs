//! The plant as a process of its own: one shard, on real sockets and a real clock.
//!
//! One thread ([`Server`]) owns the plant and its gateways' sockets, and never waits for anything but its next tick.
//! The steering pipes have threads of their own, and the record is written after the end.

mod physics;
mod protocol;
mod server;
mod shard;
mod sockets;
mod steered;

pub use protocol::{Command, Notice, Setup};
pub use server::Server;
pub use shard::Shard;
pub use steered::serve_steered;

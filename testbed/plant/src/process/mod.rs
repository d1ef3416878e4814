//! The plant as a process of its own: one shard, on real sockets and a real clock.
//!
//! One thread ([`Server`]) owns the plant and the established connections, and never waits for anything but its next
//! tick. Handshakes and the steering pipes have threads of their own, and the record is written after the end.

mod connection;
mod doorman;
mod foreign;
mod protocol;
mod revocations;
mod server;
mod shard;
mod steered;

pub use foreign::Briefing;
pub use protocol::{Command, Notice, Setup};
pub use server::Server;
pub use shard::Shard;
pub use steered::serve_steered;

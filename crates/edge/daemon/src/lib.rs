//! The two daemons: a controller ([`Node`]) and a [`gateway`], each with its socket, disk and clock.
//!
//! In each, one thread does all of control, and waits for nothing but its socket. Whatever could block has a thread of
//! its own: the disk, name lookups, the metrics port, equipment, and a keeper. Control travels in datagrams that
//! [`noise`] secures. Long messages between controllers go through [`transport`], on the same socket.

mod clock;
pub mod command;
pub mod config;
mod disk;
pub mod enrol;
pub mod gateway;
mod host;
pub mod keeper;
pub mod memory;
mod metrics;
mod node;
pub mod noise;
mod socket;
mod stored;
mod totals;
mod traces;
pub mod transport;
mod watchdog;

pub use clock::now;
pub use config::Config;
pub use node::Node;
pub use poletop_plan::Address;
pub use socket::{Stopper, Traffic};
pub use totals::Totals;
pub use traces::TraceFile;
pub use watchdog::Watchdog;

/// As in `0.6.0+1a2b3c4d`. Only a release that was built from git has the commit.
pub const BUILD: &str = env!("POLETOP_BUILD");

/// Changes whenever nodes of two builds could no longer understand each other. Both kinds of handshake depend on it.
pub const PROTOCOL: &[u8] = b"poletop/10";

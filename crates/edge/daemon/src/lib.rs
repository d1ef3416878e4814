//! The daemon: one controller, with its sockets, disk and clock.
//!
//! One thread does all of control, and waits for nothing but its sockets. Whatever could block has a thread of its
//! own: the disk, name lookups, the metrics port, SunSpec devices, and a keeper.

mod address;
mod clock;
pub mod command;
pub mod config;
mod disk;
mod drivers;
mod host;
pub mod keeper;
mod links;
mod metrics;
mod node;
mod socket;
mod totals;
mod traces;
pub mod transport;
mod watchdog;

pub use address::Address;
pub use config::Config;
pub use node::{Node, Stopper};
pub use totals::Totals;
pub use traces::TraceFile;

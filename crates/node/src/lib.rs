//! The daemon: one controller, with its sockets, disk and clock.

pub mod config;
pub mod init;

pub use config::Config;

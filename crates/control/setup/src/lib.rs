//! Sets a cluster up: who is in it, and the certificates and configuration files that `poletop init` writes for them.

pub mod init;
mod membership;

pub use membership::{Member, Membership, controller_sheet, crowded_substation, shared_substations};

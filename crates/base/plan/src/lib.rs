//! The plan as data: all that a controller knows of the compiler.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod circuit;
mod command;
mod names;
pub mod packing;
mod part;
mod revocations;
mod rows;
mod slice;

pub use circuit::*;
pub use command::{Command, OutputKind, StateColumn, StateSpec};
pub use names::{Contact, ControllerId, DeviceName, PlanName, Revision, SiteId};
pub use part::{Input, Neighbour, Output, Part};
pub use revocations::{Revocations, Signatures, SignedRevocation};
pub use slice::{Label, Revocation, SealedSlice, Slice};

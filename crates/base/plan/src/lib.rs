//! The plan as data: all that a controller knows of the compiler.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod address;
mod assignment;
mod circuit;
mod command;
pub mod directive;
pub mod earlier;
pub mod evidence;
mod formula;
mod frame;
mod growth;
mod hash_tree;
pub mod kept;
mod keys;
mod limit;
pub mod manifest;
mod memory;
mod names;
pub mod overrides;
mod packing;
mod part;
pub mod permit;
mod remit;
pub mod repeats;
mod revocations;
mod rows;
pub mod schedule;
mod shape;
mod sharing;
mod slice;
mod timing;
pub mod vocabulary;
pub mod write;

pub use address::{Address, NotAnAddress};
pub use assignment::{Assignment, Assignments, Dropped, DroppedByGateway, Duty, SealedAssignment};
pub use circuit::*;
pub use command::{Command, OutputKind, Repeats, StateColumn, StateKind, StateSpec, Take, TimedAtom};
pub use formula::Formula;
pub use frame::{Band, Interval, Rows};
pub use growth::Snug;
pub use keys::{Floor, Floors, KeyGeneration, KeyId};
pub use limit::{ColumnLimit, Limit};
pub use memory::{Memory, Unread, deflate};
pub use names::{
    Contact, DeviceName, NodeId, NotAProgramName, PlanName, ProgramName, Revision, SharesName, SiteId, TreeName,
};
pub use packing::FEWEST_PACKED;
pub use part::{DEEPEST, Input, Lane, Leaf, Neighbour, Output, Part};
pub use remit::{Owned, Remit};
pub use revocations::{AnyRevocation, OperatorRevocation, Revocations, RevokedDigest, Signatures, SignedRevocation};
pub use shape::{Circuits, Shape};
pub use slice::{Label, SealedSlice, Slice};
pub use timing::{Timing, UnfitTiming};

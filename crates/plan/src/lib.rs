//! The plan as data: all that a controller knows of the compiler.

mod circuit;
mod names;
mod part;
mod slice;

pub use circuit::*;
pub use names::{Contact, ControllerId, DeviceName, PlanName, Revision, SiteId};
pub use part::{Input, Neighbour, Output, Part};
pub use slice::{Label, Revocation, SealedSlice, Slice};

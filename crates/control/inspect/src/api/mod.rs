//! Questions and answers, as they travel in JSON. `docs/inspecting.md` is the guide to them.

mod feeders;
mod periods;
mod preview;
mod programs;
mod rows;
mod sites;
mod why;

pub use feeders::*;
pub use periods::*;
pub use preview::*;
pub use programs::*;
pub use rows::*;
pub use sites::*;
pub use why::*;

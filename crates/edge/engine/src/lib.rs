//! Runs one part of a scope: one pass up and one pass down. It knows nothing of time, sockets or voltage.
//!
//! An [`Evaluator`] is told what has come in, and asked what goes out. It reruns only the steps that a change reaches.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod arithmetic;
mod bands;
mod command;
mod dependents;
mod derive;
mod evaluator;
mod frame;
mod fuel;
mod grounds;
mod limits;
mod merge;
mod pass;
mod search;
mod soundness;
mod timed;
mod witness;

pub use bands::{Allowances, Bands};
pub use command::is_within;
pub use dependents::dependents;
pub use derive::{bind, known_column};
pub use evaluator::Evaluator;
pub use grounds::{ON_NO_SLOW_SAMPLE, Taken};
pub use limits::is_credible;
pub use merge::Merger;
pub use soundness::{is_sound, is_sound_for};
pub use timed::timed_circuit;
pub use witness::{Known, Lean};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the rows in a frame do not fit the plan")]
pub struct Malformed;

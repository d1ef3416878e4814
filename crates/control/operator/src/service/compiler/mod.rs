//! Compiler processes: all compiling, and every run of the reference, happens outside the controller's own process.
//!
//! A program of a few lines can need any amount of time and memory, and the keeper's board also drives devices. So the
//! keeper starts `poletop compiler`, sends it work over a pipe, and ends it if a deadline passes. Running out of memory
//! ends only that process. Each kind of work has a process of its own, so that one kind neither delays nor ends another.
//!
//! `process` is the keeper's end of the pipe, `serving` is the other end, and `messages` is what passes between them.

mod limits;
mod messages;
mod pace;
mod process;
mod questions;
mod serving;

pub use limits::Limits;
pub use process::{Launcher, Process};
pub use questions::Question;
pub use serving::serve_as_compiler;

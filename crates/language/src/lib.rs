//! The rule language: from source text and CSV files to a checked [`Program`] and its [`Model`].
//!
//! Nothing here evaluates a rule. The reference and the compiler each do that in their own way.

mod diagnostic;
mod grid;
mod number;
mod program;
mod source;

pub use diagnostic::words::closest;
pub use diagnostic::{Diagnostic, Diagnostics, Fix, Location, Report};
pub use grid::{Grid, Model, NamedRow, Readings, Row, Sheet};
pub use number::{Fault, Number};
pub use program::*;
pub use source::{Source, Span};

/// Parses and checks a program. `name` is the file name that diagnostics show.
pub fn check(_name: &str, _text: &str) -> Result<Program, Diagnostics> {
    todo!()
}

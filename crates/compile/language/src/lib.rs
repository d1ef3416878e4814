//! The rule language: from source text and CSV files to a checked [`Program`] and its [`Model`].
//!
//! Nothing here evaluates a rule. The reference and the compiler each do that in their own way.

use std::path::Path;
use std::sync::Arc;

pub mod belonging;
mod bounding;
mod checks;
mod dependence;
mod diagnostic;
pub mod feeders;
mod files;
mod grid;
mod halting;
pub mod leave;
mod linking;
mod meaning;
mod program;
mod repeats;
mod shared;
mod source;
mod syntax;
mod unfolding;
mod vocabulary;

pub use bounding::OwnBounds;
pub use diagnostic::words::{closest, counted, length_of_time};
pub use diagnostic::{Diagnostic, Diagnostics, Fix, Location, Report};
pub use grid::{
    Attachment, CsvText, GatewayChange, Gateways, Grid, Model, NamedRow, Readings, Row, Sep2Row, Sheet, Splice,
    conventions,
};
pub use halting::{Culprit, Halt};
pub use linking::{BUILT_IN, Declared, Programs};
pub use poletop_number::{Bounds, Fault, Number};
pub use poletop_plan::ProgramName;
pub use poletop_plan::Timing;
pub use poletop_plan::overrides::Stop;
pub use poletop_plan::vocabulary::{FEEDER, LIMIT};
pub use program::*;
pub use repeats::Frailty;
pub use source::{Source, Span};

/// The longest program, in bytes.
pub const MAX_PROGRAM_BYTES: usize = 1 << 20;

/// Parses and checks a program. `name` is the file name that diagnostics show. A program of several files is one
/// text, as [`Source::read_program`] makes it.
pub fn check(name: &str, text: &str) -> Result<Program, Diagnostics> {
    let (written, halt) = Halt::split(text);
    if written.len() > MAX_PROGRAM_BYTES {
        return Err(Diagnostic::error(format!("{name} is larger than {MAX_PROGRAM_BYTES} bytes")).into());
    }
    let mut program = checks::check(&Arc::new(Source { name: name.to_owned(), text: text.to_owned() }))?;
    if let Some(halt) = halt {
        program.halt(&halt);
    }
    Ok(program)
}

/// The name that a text gives its program, however broken the rest of it is.
pub fn program_name(text: &str) -> ProgramName {
    syntax::heading(text).and_then(|name| name.parse().ok()).unwrap_or_default()
}

/// Reads, parses and checks a program, with the files that it names with `use`.
pub fn load(path: &Path) -> Result<Program, Diagnostics> {
    checks::check(&Arc::new(Source::read_program(path)?))
}

//! Alarms. `conditions` says what is wrong at one look, and the `book` remembers what operators have yet to deal with.

mod book;
mod conditions;
mod log;
mod unread;

pub use book::Book;
pub use conditions::Findings;
pub use unread::{Phases, Unread};

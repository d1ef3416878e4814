//! A schedule gives devices values for spans of time. It is data for gateways, and is never compiled.
//!
//! One device's rows of one schedule are its *timetable*. A gateway's timetables are its *booklet*, and a site's booklets are
//! a *bundle*, which a keeper seals once. A bundle or a booklet is only ever replaced whole, by one of a later *edition*.

mod bundle;
mod talk;
mod timetable;

pub use bundle::{Booklet, Bundle, Edition, Entry, Mark, SealedBooklet, SealedBundle, SentBundle};
pub use talk::{ScheduleTalk, Uptake};
pub use timetable::{Columns, Row, Timetable};

/// The start of 2025. A calendar that reads earlier has never been set.
pub const EARLIEST_CALENDAR_S: i64 = 1_735_689_600;

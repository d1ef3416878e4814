//! Why a message gives no reading, and a log of that which no flood can fill.

use std::collections::HashSet;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("no time service has synchronised this machine's clock, so nothing has an age. See `trust_clock`")]
    NoClock,
    #[error("it has {0} bytes, which is more than 1 MiB")]
    TooLong(usize),
    #[error("it is not JSON: {0}")]
    NotJson(String),
    #[error("it has no `{0}`")]
    Lacks(String),
    #[error("it has no `{0}`, which `valid` asks for, so its input is missing")]
    NoQuality(String),
    #[error("`{field}` is {found}, which is not {wanted}")]
    Unreadable { field: String, found: String, wanted: &'static str },
    #[error("no {table} in the grid model has {key}")]
    Stranger { table: String, key: String },
    #[error("it is dated {0:.3?} in the future. Put its meter's clock right, or see `clock_error_s`")]
    Future(Duration),
    #[error("it was dated in the future when it first came")]
    OnceFuture,
    #[error("it is no newer than one that came before")]
    Repeated,
    #[error("it is a retained one, which may have been withdrawn since. Its meter's next message will count")]
    Retained,
    #[error("it may have been measured before this driver started, and withdrawn since")]
    BeforeStart,
}

/// Of one period.
#[derive(Default)]
pub struct Refusals {
    readings: u64,
    ignored: u64,
    logged: HashSet<Discriminant<Refusal>>,
}

impl Refusals {
    pub fn note_reading(&mut self) {
        self.readings += 1;
    }

    /// Logs the first of each kind. Each new subscription brings repeats, so those are only counted.
    pub fn note(&mut self, topic: &str, refusal: &Refusal) {
        self.ignored += 1;
        if *refusal != Refusal::Repeated && self.logged.insert(discriminant(refusal)) {
            tracing::warn!("a message on {topic:?} is ignored: {refusal}");
        }
    }

    pub fn counts(&self) -> (u64, u64) {
        (self.readings, self.ignored)
    }
}

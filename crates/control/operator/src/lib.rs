//! The operator's HTTPS API: its types, a blocking [`Client`], and the keeper [`Service`] that a daemon runs behind it.

pub mod api;
mod client;
mod service;

pub use client::{Client, Error, Outcome, USUAL_HISTORIAN, age_of, default_profile, escape, new_request_id};
pub use poletop_keeper::{
    Backup, Change, HISTORY_RECORDS, HOW_TO_OVERRULE, ProgramText, RetiredKeys, Role, Status, UNDONE,
    check_central_run, is_of_a_loss, printable, spell,
};
pub use poletop_plan::overrides::spell_bounds;
#[doc(hidden)]
pub use service::ArchiveMessage;
pub use service::{
    Caller, ConsoleFile, Limits, Output, Server, Service, ServiceConfig, openapi, serve_anyone, serve_as_compiler,
    start_keeper,
};

/// Unpredictable enough for an id or a seed: the standard library keys each of these from the system.
fn random() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(())
}

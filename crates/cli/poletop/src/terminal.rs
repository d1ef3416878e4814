//! How refusals and warnings reach a person.
//!
//! Commands print their results with `anstream`'s macros, since the standard ones panic when piped into `head`.

use std::io::Write;

use anstream::eprintln;
use poletop_language::Diagnostics;
use poletop_operator::printable;

/// Writes to standard error, in colour only if that is a terminal.
pub fn show(diagnostics: &Diagnostics) {
    // If standard error is closed, there is nowhere left to say so.
    let _ = anstream::stderr().write_all(diagnostics.coloured().as_bytes());
}

/// Says why a command failed. Diagnostics bring their own `error:`.
pub fn show_error(error: &anyhow::Error) {
    let is_diagnostics = |cause: &(dyn std::error::Error + 'static)| cause.is::<Diagnostics>();
    let causes: Vec<_> = error.chain().take_while(|cause| !is_diagnostics(*cause)).map(ToString::to_string).collect();
    if !causes.is_empty() {
        // A keeper sends its diagnostics as text, with the word already there.
        let reason = causes.join(": ");
        let reason = reason.strip_prefix("error: ").unwrap_or(&reason);
        format!("error: {reason}").lines().for_each(|line| eprintln!("{}", printable(line)));
    }
    error.chain().filter_map(|cause| cause.downcast_ref()).for_each(show);
}

/// For a command that runs for good. A log that nobody reads must not stop it: lines beyond the limit are dropped.
pub fn start_log() -> tracing_appender::non_blocking::WorkerGuard {
    let log = tracing_appender::non_blocking::NonBlockingBuilder::default().buffered_lines_limit(4096);
    let (writer, flush_at_exit) = log.finish(std::io::stderr());
    tracing_subscriber::fmt().with_writer(writer).with_ansi(false).with_target(false).init();
    flush_at_exit
}

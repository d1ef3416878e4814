//! `poletop-edge`: all that a pole needs, with no compiler, keeper or test rig in it.

use std::process::ExitCode;

use clap::Parser;
use poletop_edge::command::Node;

/// The part of poletop that runs beside the equipment
#[derive(Parser)]
#[command(name = "poletop-edge", version)]
enum Command {
    /// Run a pole's controller
    Node(Node),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(node) => node.run(None),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

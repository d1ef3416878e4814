//! `poletop-edge`: all that a pole or a gateway needs, with no compiler, keeper or test rig in it.

use std::process::ExitCode;

use clap::Parser;
use poletop_edge::command::{Gateway, Node};

#[global_allocator]
static ALLOCATOR: poletop_edge::memory::Counting = poletop_edge::memory::Counting;

/// The part of poletop that runs beside the equipment
#[derive(Parser)]
#[command(name = "poletop-edge", version = poletop_edge::BUILD)]
enum Command {
    /// Run a pole's controller
    Node(Node),
    /// Run a gateway: the one writer to some equipment
    Gateway(Gateway),
    /// Give this board a key that never leaves it
    #[command(subcommand)]
    Enrol(poletop_edge::enrol::OnBoard),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(node) => node.run(None),
        Command::Gateway(gateway) => gateway.run(),
        Command::Enrol(step) => step.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

//! The command line. Each command is a small file in `commands/` that calls into one of the other crates.

use std::process::ExitCode;

use clap::Parser;

#[cfg(target_arch = "x86_64")]
mod allocator;
mod cluster;
mod columns;
mod commands;
mod first_tries;
mod grid_folder;
mod guard;
mod hosts;
mod plot;
mod programs;
mod reaching;
mod saving;
mod scenario_file;
mod terminal;

/// The other allocator was measured only on x86-64, and boards should not have to carry it.
#[cfg(not(target_arch = "x86_64"))]
mod allocator {
    #[global_allocator]
    static ALLOCATOR: poletop_edge::memory::Counting = poletop_edge::memory::Counting;

    pub fn prefer_speed() {}
}

/// One control program for a whole grid, run on the controllers beside the equipment.
#[derive(Parser)]
#[command(name = "poletop", version = poletop_edge::BUILD, help_template = help_template())]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn help_template() -> String {
    format!("{{about}}\n\n{{usage-heading}} {{usage}}\n\n{}Options:\n{{options}}", commands::listing())
}

fn main() -> ExitCode {
    // Keepers start this command, and people have no use for it. So it is not in the help or the completions.
    let is_compiler = std::env::args_os().skip(1).eq(["compiler"]);
    let result = if is_compiler {
        poletop_operator::serve_as_compiler().map(|()| ExitCode::SUCCESS)
    } else {
        Cli::parse().command.run()
    };
    match result {
        Ok(code) => code,
        Err(error) => {
            terminal::show_error(&error);
            ExitCode::FAILURE
        }
    }
}

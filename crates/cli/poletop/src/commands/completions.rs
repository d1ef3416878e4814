use std::process::ExitCode;

use anstream::print;
use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Completions {
    shell: clap_complete::Shell,
}

impl Completions {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        // Not straight to standard output: the generator panics on a closed pipe.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut crate::Cli::command(), "poletop", &mut script);
        print!("{}", String::from_utf8(script)?);
        Ok(ExitCode::SUCCESS)
    }
}

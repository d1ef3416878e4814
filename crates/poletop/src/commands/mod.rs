use std::process::ExitCode;

mod generate;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a grid to try programs on
    #[command(subcommand)]
    Generate(generate::Generate),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Generate(command) => command.run(),
        }
    }
}

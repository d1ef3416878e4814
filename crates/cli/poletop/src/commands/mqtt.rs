use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use poletop_mqtt::Driver;
use poletop_operator::printable;

#[derive(clap::Args)]
pub struct Mqtt {
    /// The file that names the broker, and maps its topics to inputs
    config: PathBuf,
    /// Only check the file, and that the broker accepts this client
    #[arg(long)]
    check: bool,
    /// Print each reading, or why a message gives none, and tell no gateway
    #[arg(long, conflicts_with = "check")]
    print: bool,
}

impl Mqtt {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let driver = Driver::load(&self.config).with_context(|| format!("cannot use {}", self.config.display()))?;
        driver.describe().for_each(|line| println!("{}", printable(&line)));
        if self.check {
            driver.check()?;
            println!("The broker accepts this client.");
            return Ok(ExitCode::SUCCESS);
        }
        let _flush_at_exit = crate::terminal::start_log();
        driver.run(self.print.then_some(&|line| println!("{}", printable(&line))))?;
        Ok(ExitCode::SUCCESS)
    }
}

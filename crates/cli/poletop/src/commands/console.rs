use std::process::ExitCode;

use anstream::eprintln;
use anyhow::Context;

use crate::cluster::Reach;

#[derive(clap::Args)]
pub struct Console {
    /// Listen on this port of 127.0.0.1 [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// Only print the login link
    #[arg(long)]
    no_open: bool,
    #[command(flatten)]
    cluster: Reach,
}

impl Console {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let client = self.cluster.client()?;
        client.status()?;
        eprintln!("The console acts as {} until Ctrl-C.", client.identity());
        let options = poletop_console::Options { port: self.port.unwrap_or(0), open: !self.no_open };
        let _console = poletop_console::Console::start(client, options, None, |line| eprintln!("{line}"))
            .context("cannot start the console")?;
        loop {
            std::thread::park();
        }
    }
}

use std::process::ExitCode;

#[derive(clap::Args)]
#[group(skip)]
pub struct Gateway {
    #[command(flatten)]
    gateway: poletop_edge::command::Gateway,
}

impl Gateway {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.gateway.run()
    }
}

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use poletop_edge::command::Flags;
use poletop_utility::{Replaced, Service};

/// A supervisor need not start it again.
const REPLACED: u8 = 4;

#[derive(clap::Args)]
pub struct Sep2 {
    /// The server's sep2.toml, from `poletop init`
    config: PathBuf,
    #[command(flatten)]
    flags: Flags,
}

impl Sep2 {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let service = Service::open(&self.config)?;
        if self.flags.check {
            let gateways = poletop_language::counted(service.check()?, "gateway");
            println!("{} is sound, and has {gateways}", self.config.display());
            return Ok(ExitCode::SUCCESS);
        }
        crate::allocator::prefer_speed();
        let _flush_at_exit = self.flags.start_log();
        self.flags.stop_when_told(service.stopper())?;
        match service.run(|address| println!("Serving IEEE 2030.5 at https://{address}/dcap")) {
            Err(error) if error.is::<Replaced>() => {
                crate::terminal::show_error(&error);
                Ok(ExitCode::from(REPLACED))
            }
            ended => ended.map(|()| ExitCode::SUCCESS),
        }
    }
}

//! The command `node`, which `poletop` and `poletop-edge` share.

use std::path::PathBuf;
use std::process::ExitCode;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::Config;
use crate::keeper::StartKeeper;

#[derive(clap::Args)]
pub struct Node {
    /// The controller's node.toml, from `poletop init`
    config: PathBuf,
    /// Only check the configuration and the credentials
    #[arg(long)]
    check: bool,
    /// Stop when standard input closes, as a pipe from the parent does when it dies
    #[arg(long)]
    exit_with_parent: bool,
    /// What to log to standard error, such as `warn` or `info,poletop_edge=debug`
    #[arg(long, env = "POLETOP_LOG", default_value = "warn,poletop=info", value_name = "LEVELS")]
    log: Targets,
    /// Log one JSON object on each line
    #[arg(long)]
    log_json: bool,
}

impl Node {
    pub fn run(self, start_keeper: Option<StartKeeper>) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        if self.check {
            println!("{} is sound, and is for {}", self.config.display(), config.load_credentials()?.identity());
            return Ok(ExitCode::SUCCESS);
        }
        // A log that nobody reads must not stop control: lines beyond the limit are dropped.
        let (writer, _flush_at_exit) = tracing_appender::non_blocking::NonBlockingBuilder::default()
            .buffered_lines_limit(256)
            .finish(std::io::stderr());
        let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(writer);
        let lines = if self.log_json { lines.json().boxed() } else { lines.with_target(false).boxed() };
        tracing_subscriber::registry().with(lines).with(self.log).init();

        let node = crate::Node::start(&config, start_keeper)?;
        let stopper = node.stopper();
        ctrlc::set_handler(move || stopper.stop())?;
        if self.exit_with_parent {
            let stopper = node.stopper();
            std::thread::Builder::new().name("parent".into()).spawn(move || {
                let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                stopper.stop();
            })?;
        }
        node.run()?;
        Ok(ExitCode::SUCCESS)
    }
}

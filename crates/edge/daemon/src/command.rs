//! The commands `node` and `gateway`, which `poletop` and `poletop-edge` share.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::keeper::StartKeeper;
use crate::{Config, gateway};

#[derive(clap::Args)]
pub struct Node {
    /// The controller's node.toml, from `poletop init`
    config: PathBuf,
    #[command(flatten)]
    flags: Flags,
}

#[derive(clap::Args)]
pub struct Gateway {
    /// The gateway's gateway.toml, from `poletop init`. Give several, or a folder that holds them, to run them all
    #[arg(required = true)]
    configs: Vec<PathBuf>,
    #[command(flatten)]
    flags: Flags,
}

#[derive(clap::Args)]
pub struct Flags {
    /// Only check the configuration and the credentials
    #[arg(long)]
    pub check: bool,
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
    pub fn run(self, start_keeper: Option<StartKeeper>) -> Result<ExitCode> {
        let config = Config::load(&self.config)?;
        if self.flags.check {
            let credentials = config.load_credentials()?;
            crate::keeper::needed(start_keeper, &config, &credentials)?;
            println!("{} is sound, and is for {}", self.config.display(), credentials.identity());
            return Ok(ExitCode::SUCCESS);
        }
        let _flush_at_exit = self.flags.start_log();
        let node = crate::Node::start(&config, start_keeper)?;
        let stopper = node.stopper();
        self.flags.stop_when_told(move || stopper.stop())?;
        node.run()?;
        Ok(ExitCode::SUCCESS)
    }
}

impl Gateway {
    pub fn run(self) -> Result<ExitCode> {
        let mut files = Vec::new();
        for path in &self.configs {
            let found = if path.is_dir() { configs_under(path, 3) } else { vec![path.clone()] };
            ensure!(!found.is_empty(), "there is no {} under {}", gateway::CONFIG_FILE, path.display());
            files.extend(found);
        }
        if self.flags.check {
            for file in &files {
                println!("{} is sound, and is for {}", file.display(), gateway::Config::check(file)?);
            }
            return Ok(ExitCode::SUCCESS);
        }
        let _flush_at_exit = self.flags.start_log();
        // Each gateway has about ten files open, and a shell often allows a thousand.
        let _ = rlimit::increase_nofile_limit(u64::MAX);
        let gateways = gateway::Together::start(&files)?;
        self.flags.stop_when_told(gateways.stopper())?;
        gateways.run()?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The files of the gateways in a folder, and in those up to `depth` below it.
pub fn configs_under(folder: &Path, depth: u32) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for path in folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.ends_with(gateway::CONFIG_FILE) {
            found.push(path);
        } else if depth > 0 && path.is_dir() {
            found.extend(configs_under(&path, depth - 1));
        }
    }
    // `cp -r`, given twice, puts a copy of the folder inside it.
    let own = folder.join(gateway::CONFIG_FILE);
    if found.len() > 1
        && let Some(name) = name_in(&own)
    {
        for copy in found.extract_if(.., |file| *file != own && name_in(file).as_ref() == Some(&name)) {
            eprintln!("warning: {} is not run, since it is a copy of the gateway {name}", copy.display());
        }
    }
    found.sort();
    found
}

fn name_in(config_file: &Path) -> Option<String> {
    let credentials = gateway::Config::read(config_file).ok()?.load_credentials(config_file.parent()?).ok()?;
    Some(credentials.identity().name.clone())
}

impl Flags {
    /// A log that nobody reads must not stop control: lines beyond the limit are dropped.
    pub fn start_log(&self) -> tracing_appender::non_blocking::WorkerGuard {
        let (writer, guard) = tracing_appender::non_blocking::NonBlockingBuilder::default()
            .buffered_lines_limit(256)
            .finish(std::io::stderr());
        let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(writer);
        let lines = if self.log_json { lines.json().boxed() } else { lines.with_target(false).boxed() };
        tracing_subscriber::registry().with(lines).with(self.log.clone()).init();
        guard
    }

    pub fn stop_when_told(&self, stop: impl Fn() + Clone + Send + 'static) -> Result<()> {
        ctrlc::set_handler(stop.clone())?;
        if self.exit_with_parent {
            std::thread::Builder::new().name("parent".into()).spawn(move || {
                let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                stop();
            })?;
        }
        Ok(())
    }
}

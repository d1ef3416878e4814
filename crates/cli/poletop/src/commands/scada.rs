use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::{eprintln, println};
use anyhow::Context;
use poletop_operator::{Client, printable};
use poletop_scada::{NO_ROW, Points};
use poletop_trust::Access;

use crate::cluster::Reach;
use crate::columns::align;

#[derive(clap::Args)]
pub struct Scada {
    /// The file of points, such as examples/scada/village.toml
    points: PathBuf,
    /// Only read each point once, and print its value or why it has none
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    cluster: Reach,
}

impl Scada {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let name = self.points.display();
        let text = std::fs::read_to_string(&self.points).with_context(|| format!("cannot read {name}"))?;
        let (points, client) = (Points::parse(&text).with_context(|| name.to_string())?, self.cluster.client()?);
        match client.identity().role.access() {
            Some(Access::View) if points.has_commands() => {
                eprintln!("warning: this profile may only view, so every command will be refused")
            }
            Some(Access::Administer) => {
                eprintln!("warning: this profile may administer; an outstation needs no more than the role operate")
            }
            _ => {}
        }
        if self.check {
            return Ok(check(&points, &client));
        }
        let _flush_at_exit = crate::terminal::start_log();
        for (protocol, address) in poletop_scada::start(points, self.points.parent().unwrap_or(Path::new("")), client)?
        {
            println!("Serving {protocol} on {address}");
        }
        loop {
            std::thread::park();
        }
    }
}

/// A row that is absent now is no failure, since a fact that nobody has put yet has none.
fn check(points: &Points, client: &Client) -> ExitCode {
    let values = poletop_scada::read_once(points, client);
    let row = |(name, value): &(String, Result<f64, String>)| match value {
        Ok(value) => vec![printable(name), value.to_string()],
        Err(problem) => vec![printable(name), format!("invalid: {}", printable(problem))],
    };
    align(values.iter().map(row)).iter().for_each(|line| println!("{line}"));
    let is_sound = values.iter().all(|(_, value)| value.as_ref().err().is_none_or(|problem| problem == NO_ROW));
    if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

use std::process::ExitCode;

use poletop_operator::Change;
use poletop_operator::api::Status;

use crate::cluster::Cluster;
use crate::saving::Saving;

#[derive(clap::Subcommand)]
pub enum Keeper {
    /// Give a keeper's seat to another substation controller. It moves as soon as that one answers
    Replace {
        /// A keeper, dead or alive
        old: String,
        /// A running substation controller
        new: String,
        #[command(flatten)]
        saving: Box<Saving>,
    },
    /// Get a leader from a bare majority of the keepers, such as three of five. `poletop status` says when that is needed
    Recover {
        /// The keepers that are up. You give your word that none of their disks was put back from a copy or an image.
        /// If one was, saved changes may be lost
        #[arg(long, value_name = "KEEPER,...", value_delimiter = ',', required = true)]
        disks_intact: Vec<String>,
        #[command(flatten)]
        cluster: Cluster,
    },
}

impl Keeper {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Keeper::Replace { old, new, saving } => saving.save(Change::ReplaceKeeper { old, new }),
            Keeper::Recover { disks_intact, cluster } => {
                cluster.print(&cluster.client()?.recover(&disks_intact.into_iter().collect())?, lines)?;
                Ok(ExitCode::SUCCESS)
            }
        }
    }
}

fn lines(leader: &Status) -> Vec<String> {
    let silent = Vec::from_iter(leader.keepers.iter().filter(|it| it.role.is_none()).map(|it| it.name.as_str()));
    let advice = format!(
        "Silent: {}. Until they return, or `poletop keeper replace` moves their seats, another restart may need this again.",
        silent.join(", ")
    );
    let leads = format!("{} is the leader, at revision {}.", leader.name, leader.revision);
    [leads].into_iter().chain((!silent.is_empty()).then_some(advice)).collect()
}

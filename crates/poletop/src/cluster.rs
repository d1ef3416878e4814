//! What the operator's commands share: how they find the cluster, and how they print its answers.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use poletop_language::NamedRow;
use poletop_operator::{Change, Client, Outcome, default_profile};
use poletop_trust::Profile;
use serde::Serialize;

const NO_CLUSTER: &str = "no cluster is known here. Start one with `scripts/demo` or `poletop run --live --profile`, \
                          or name one of `poletop init`'s profiles with --profile or POLETOP_PROFILE";

/// Apart from 1, which is a refusal, and 2, which is a mistake on the command line.
const UNKNOWN: u8 = 3;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Reach {
    /// An operator's profile, from `poletop init` [default: ~/.config/poletop/profile.toml]
    #[arg(long, value_name = "FILE", env = "POLETOP_PROFILE")]
    profile: Option<PathBuf>,
    /// How long to go on trying
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = span)]
    timeout: Duration,
}

/// For the commands that print an answer.
#[derive(clap::Args)]
pub struct Cluster {
    #[command(flatten)]
    reach: Reach,
    /// Print the answer as JSON
    #[arg(long)]
    pub json: bool,
}

/// For the commands that change something.
#[derive(clap::Args)]
pub struct Saving {
    #[command(flatten)]
    cluster: Cluster,
    /// Send it under this request id. The keepers apply one id once, so this is how to repeat an unknown outcome
    #[arg(long, value_name = "ID")]
    id: Option<String>,
}

#[derive(clap::Args)]
pub struct FactRow {
    /// A fact of the program in force
    #[arg(value_name = "FACT")]
    relation: String,
    /// As in feeder=f1
    #[arg(value_name = "COLUMN=VALUE", value_parser = cell)]
    cells: Vec<(String, String)>,
}

#[derive(Serialize)]
struct Shown<'a, T> {
    #[serde(flatten)]
    outcome: &'a Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    effect: Option<T>,
}

impl Reach {
    pub fn client(&self) -> anyhow::Result<Client> {
        let path = self.profile.clone().or_else(|| default_profile().filter(|path| path.exists()));
        let path = path.context(NO_CLUSTER)?;
        Ok(Client::new(Profile::load(&path)?).with_patience(self.timeout))
    }
}

impl Cluster {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.reach.client()
    }

    /// Says whether anyone is still reading.
    pub fn print<T: Serialize>(&self, answer: &T, lines: impl FnOnce(&T) -> Vec<String>) -> anyhow::Result<bool> {
        let lines = if self.json { vec![serde_json::to_string_pretty(answer)?] } else { lines(answer) };
        match lines.iter().try_for_each(|line| writeln!(io::stdout(), "{line}")) {
            // As when piped into `head`.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}

impl Saving {
    pub fn save(self, change: Change) -> anyhow::Result<ExitCode> {
        self.save_and_show(change, |_| None::<()>, |()| Vec::new())
    }

    /// Once it is saved, also prints what `look` finds. In JSON that is the outcome's `effect`.
    pub fn save_and_show<T: Serialize>(
        self,
        change: Change,
        look: impl FnOnce(&Client) -> Option<T>,
        lines: impl Fn(&T) -> Vec<String>,
    ) -> anyhow::Result<ExitCode> {
        let (client, what) = (self.cluster.client()?, change.to_string());
        let outcome = match self.id {
            Some(id) => client.change_as(id, change),
            None => client.change(change),
        };
        let effect = matches!(outcome, Outcome::Saved { .. }).then(|| look(&client)).flatten();
        self.cluster.print(&Shown { outcome: &outcome, effect }, |Shown { outcome, effect }| {
            let (news, remarks) = match outcome {
                Outcome::Saved { revision, warnings } => {
                    (Some(format!("Saved as revision {revision}: {what}")), warnings)
                }
                Outcome::Refused { reason } => (None, &format!("Refused, and nothing has changed: {what}\n{reason}")),
                Outcome::Unknown { id, reason } => (
                    None,
                    &format!("Unknown: this may yet take effect. To find out, repeat it with --id {id}\n{reason}"),
                ),
            };
            remarks.lines().for_each(|line| eprintln!("{line}"));
            news.into_iter().chain(effect.iter().flat_map(lines)).collect()
        })?;
        Ok(match outcome {
            Outcome::Saved { .. } => ExitCode::SUCCESS,
            Outcome::Refused { .. } => ExitCode::FAILURE,
            Outcome::Unknown { .. } => ExitCode::from(UNKNOWN),
        })
    }
}

impl FactRow {
    pub fn into_parts(self) -> anyhow::Result<(String, NamedRow)> {
        let mut row = NamedRow::new();
        for (column, value) in self.cells {
            if row.insert(column.clone(), value).is_some() {
                bail!("`{column}` is given twice");
            }
        }
        Ok((self.relation, row))
    }
}

fn cell(text: &str) -> Result<(String, String), &'static str> {
    let (column, value) = text.split_once('=').ok_or("name the column, as in feeder=f1")?;
    Ok((column.to_owned(), value.to_owned()))
}

/// Whole seconds, so few that no clock overflows.
pub fn span(text: &str) -> Result<Duration, String> {
    let span = humantime::parse_duration(text).map_err(|error| format!("{error}; write it as 90s, 15m or 2h"))?;
    let is_usable = span.subsec_nanos() == 0 && (1..=u32::MAX.into()).contains(&span.as_secs());
    if is_usable { Ok(span) } else { Err("give whole seconds, from 1s to 136 years".to_owned()) }
}

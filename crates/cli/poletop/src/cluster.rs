//! What the operator's commands share: how they find the cluster, and how they print its answers.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use poletop_operator::{Client, default_profile, printable};
use poletop_plan::{Owned, ProgramName};
use poletop_trust::Profile;
use serde::Serialize;

const NO_CLUSTER: &str = "no cluster is known here. Start one with `scripts/demo` or `poletop run --live --profile`, \
                          or name one of `poletop init`'s profiles with --profile or POLETOP_PROFILE";

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Reach {
    /// An operator's profile, from `poletop init` [default: ~/.config/poletop/profile.toml]
    #[arg(long, value_name = "FILE", env = "POLETOP_PROFILE")]
    profile: Option<PathBuf>,
    /// Where `poletop historian` listens [default: as in the profile, or else 127.0.0.1:7450]
    #[arg(long, value_name = "HOST:PORT", env = "POLETOP_HISTORIAN")]
    historian: Option<String>,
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

impl Reach {
    pub fn profile(&self) -> anyhow::Result<Profile> {
        let path =
            self.profile.clone().or_else(|| own_profile().or_else(|| runs_profile().filter(|path| path.exists())));
        let profile = Profile::load(&path.context(NO_CLUSTER)?)?;
        Ok(Profile { historian: self.historian.clone().or(profile.historian), ..profile })
    }

    pub fn client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.profile()?).with_patience(self.timeout))
    }
}

fn own_profile() -> Option<PathBuf> {
    std::env::var_os("POLETOP_PROFILE").map(PathBuf::from).or_else(default_profile).filter(|path| path.exists())
}

fn runs_profile() -> Option<PathBuf> {
    Some(default_profile()?.with_file_name("run.toml"))
}

/// Where a simulated grid's profile goes so that commands find it. They must not have a real grid to mistake it for.
pub fn place_for_a_runs_profile() -> anyhow::Result<PathBuf> {
    if let Some(own) = own_profile() {
        anyhow::bail!(
            "commands here go to the grid of the profile {}, and a simulation must not stand in for that. \
             Give this run, and each command that is meant for it, --profile with the name of a new file",
            own.display()
        );
    }
    runs_profile().context("there is no home folder: give --profile a file")
}

impl Cluster {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.reach.client()
    }

    /// The one program that the operator's key is limited to, if it is so.
    pub fn own_program(&self) -> Option<ProgramName> {
        let profile = self.reach.profile().ok()?;
        let names = Vec::from_iter(profile.credentials.identity().remit.as_ref()?.names(Owned::Program));
        if let [only] = names[..] { only.parse().ok() } else { None }
    }

    /// Says whether anyone is still reading.
    pub fn print<T: Serialize>(&self, answer: &T, lines: impl FnOnce(&T) -> Vec<String>) -> anyhow::Result<bool> {
        // Names and values come from other operators. None may start a line of its own or steer the terminal.
        let escaped = |lines: Vec<String>| lines.iter().map(|line| printable(line)).collect();
        let lines = if self.json { vec![json(answer)?] } else { escaped(lines(answer)) };
        match lines.iter().try_for_each(|line| writeln!(io::stdout(), "{line}")) {
            // As when piped into `head`.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}

/// JSON itself escapes only the first 32 characters, and others can steer a terminal too.
fn json(answer: &impl Serialize) -> serde_json::Result<String> {
    let mut text = String::new();
    for it in serde_json::to_string_pretty(answer)?.chars() {
        if it > '~' && !printable(it.encode_utf8(&mut [0; 4])).starts_with(it) {
            text += &format!("\\u{:04x}", u32::from(it));
        } else {
            text.push(it);
        }
    }
    Ok(text)
}

#[test]
fn no_text_in_json_steers_a_terminal() {
    assert_eq!(json(&"é\u{9b}\u{202e}").unwrap(), r#""é\u009b\u202e""#);
}

/// In this machine's time zone, which it names.
pub fn local_time(unix_ms: i64) -> String {
    let time = jiff::Timestamp::from_millisecond(unix_ms).unwrap_or_default();
    time.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%F %T %Z").to_string()
}

/// Whole seconds, so few that no clock overflows.
pub fn span(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("`M` could be minutes or months; write it as 15m or 15months".to_owned());
    }
    let span = humantime::parse_duration(text).map_err(|error| format!("{error}; write it as 90s, 15m or 2h"))?;
    let is_usable = span.subsec_nanos() == 0 && (1..=u32::MAX.into()).contains(&span.as_secs());
    if is_usable { Ok(span) } else { Err("give whole seconds, from 1s to 136 years".to_owned()) }
}

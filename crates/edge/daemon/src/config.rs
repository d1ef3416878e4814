//! One controller's configuration file. `docs/operations.md` describes each field.

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use poletop_plan::Contact;
use poletop_trust::Credentials;
use serde::{Deserialize, Serialize};

use crate::Address;

pub const CONFIG_FILE: &str = "node.toml";

/// Paths are relative to the file. The controller's name, role and area are in its certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub credentials: PathBuf,
    /// The folder for slices, and for a keeper's log.
    pub data: PathBuf,
    /// UDP. The others know this controller by its address in `controller.csv`, which may differ.
    pub listen: SocketAddr,
    /// TCP, for the operator's API. Without it this controller cannot be a keeper.
    pub api: Option<SocketAddr>,
    /// How much memory this process may have. By default, all that the board or its control group has.
    pub memory_mb: Option<u32>,
    /// How long a keeper lets a new program take to compile.
    pub compile_deadline_s: Option<u32>,
    /// How much memory a keeper lets each of its compiler processes have.
    pub compile_memory_mb: Option<u32>,
    // Off by default, since the port has no authentication. It lets Prometheus raise the alerts of `deploy/`, so turn
    // it on where the network is trusted. Neither gain nor cost was measured. See journal/first-use.md.
    /// TCP, for Prometheus.
    pub metrics: Option<SocketAddr>,
    // Off by default, since a write each second wears flash out. It gives the totals with no open port, so turn it on
    // for a test rig, or with a path in memory. Neither gain nor cost was measured, and no journal entry has it.
    /// A file to hold the [`Totals`](crate::Totals), rewritten each second.
    pub counters: Option<PathBuf>,
    // Off by default, since the files grow without end: 194 MB for a minute of Lakeshore. They let `poletop verify`
    // check each setpoint's readings and revision, so turn it on for a run that is to be checked. See journal/checks.md
    // and runner.md.
    /// A folder for a [`TraceFile`](crate::TraceFile) of each start.
    pub traces: Option<PathBuf>,
    /// The first keepers, the same in every file. Later changes are made in their log.
    #[serde(rename = "keeper")]
    pub keepers: Vec<Peer>,
    /// Whom to ask for slices when the disk has none, before the keepers.
    #[serde(rename = "contact", default, skip_serializing_if = "Vec::is_empty")]
    pub contacts: Vec<Peer>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub name: String,
    pub address: Address,
}

impl Config {
    /// With its paths made usable from the current folder.
    pub fn load(path: &Path) -> Result<Config> {
        let mut config = Config::read(path)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let optional = config.counters.iter_mut().chain(&mut config.traces);
        for path in [&mut config.credentials, &mut config.data].into_iter().chain(optional) {
            *path = folder.join(&path);
        }
        Ok(config)
    }

    /// With its paths as they are written.
    pub fn read(path: &Path) -> Result<Config> {
        let read = || -> Result<Config> {
            let config: Config = toml::from_str(&std::fs::read_to_string(path)?)?;
            ensure!(!config.keepers.is_empty(), "there must be a [[keeper]]");
            Ok(config)
        };
        read().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    /// With what the grid decides taken from `fresh`, and the board's own settings kept.
    pub fn renewed_by(self, fresh: Config) -> Config {
        let Config { listen, api, keepers, contacts, .. } = fresh;
        Config { listen, api, keepers, contacts, ..self }
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        save_whole(path, self)
    }

    pub fn load_credentials(&self) -> Result<Credentials> {
        let credentials = Credentials::load(&self.credentials)?;
        let holder = credentials.identity();
        ensure!(holder.role.is_controller(), "{} is for {holder}, not a controller", self.credentials.display());
        Ok(credentials)
    }
}

impl Peer {
    pub fn contact(&self) -> Contact {
        Contact { name: self.name.as_str().into(), address: self.address.as_str().into() }
    }
}

/// Neither a full disk nor a power cut leaves half a file in place of the old one. That may have settings which were made by
/// hand. A first file is not waited for, since `init` writes thousands.
pub(crate) fn save_whole(path: &Path, config: &impl Serialize) -> Result<()> {
    let (draft, text) = (path.with_extension("draft"), toml::to_string(config)?);
    let save = || {
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        if path.exists() {
            file.sync_data()?;
        }
        std::fs::rename(&draft, path)
    };
    save().with_context(|| format!("cannot write {}", path.display()))
}

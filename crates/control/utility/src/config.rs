//! The server's own file. What differs from device to device is in the grid model.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use poletop_sep2::{Fleet, Lfdi, Receiver, Settings};
use serde::Deserialize;

/// Paths are relative to the file. Those and the next three are read only at the start.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub profile: PathBuf,
    pub gateways: PathBuf,
    pub data: PathBuf,
    pub notify_trust: Option<PathBuf>,
    pub listen: SocketAddr,
    /// These two take the place of each gateway's own.
    pub time_zone: Option<String>,
    pub trust_clock: Option<bool>,
    pub registration: Registration,
    /// How far ahead a schedule's rows are published.
    pub ahead_s: u32,
    // It is empty by default, since the server then calls nobody. With its receiver here an aggregator hears of a change within a second,
    // and not at its next poll. List each that asks for it. See journal/sep2-subscriptions.md.
    pub notify: HashMap<Lfdi, Receiver>,
    enterprise: u32,
    capability_poll_s: u32,
    devices_poll_s: u32,
    assignments_poll_s: u32,
    ders_poll_s: u32,
    mirrors_poll_s: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Registration {
    /// A device of the grid model is served once its client has asked for that, or an operator has.
    InBand,
    /// Each is served from the start.
    OutOfBand,
}

impl Default for Config {
    fn default() -> Config {
        let usual = Settings::default();
        Config {
            certificate: "server.pem".into(),
            key: "server.key".into(),
            profile: "profile.toml".into(),
            gateways: "gateways".into(),
            data: "data".into(),
            listen: ([127, 0, 0, 1], 8443).into(),
            time_zone: None,
            trust_clock: None,
            registration: Registration::InBand,
            ahead_s: 3_600,
            notify: HashMap::new(),
            notify_trust: None,
            enterprise: usual.enterprise,
            capability_poll_s: usual.capability_poll_s,
            devices_poll_s: usual.devices_poll_s,
            assignments_poll_s: usual.assignments_poll_s,
            ders_poll_s: usual.ders_poll_s,
            mirrors_poll_s: usual.mirrors_poll_s,
        }
    }
}

impl Config {
    /// Its paths then need no folder.
    pub fn read(path: &Path) -> Result<Config> {
        let read = || -> Result<Config> {
            let text = std::fs::read_to_string(path)?;
            // An editor leaves it so for a moment.
            ensure!(!text.is_empty(), "it is empty");
            let mut config: Config = toml::from_str(&text)?;
            Fleet::default().configure(config.settings())?;
            let Config { certificate, key, profile, gateways, data, notify_trust, .. } = &mut config;
            for own in [certificate, key, profile, gateways, data].into_iter().chain(notify_trust) {
                *own = std::path::absolute(path)?.with_file_name("").join(&*own);
            }
            Ok(config)
        };
        read().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    pub fn settings(&self) -> Settings {
        let Config {
            enterprise,
            capability_poll_s,
            devices_poll_s,
            assignments_poll_s,
            ders_poll_s,
            mirrors_poll_s,
            ..
        } = *self;
        Settings { enterprise, capability_poll_s, devices_poll_s, assignments_poll_s, ders_poll_s, mirrors_poll_s }
    }
}

//! One gateway's configuration file. `docs/gateway.md` describes each field.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use poletop_drivers::{DriverConfig, EquipmentConfig};
use poletop_trust::{Credentials, Identity, Role};
use serde::{Deserialize, Serialize};

use super::calendar::WallClock;
use crate::config::Peer;

pub const CONFIG_FILE: &str = "gateway.toml";

/// Paths are relative to the file. The gateway's name is in its certificate.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub credentials: PathBuf,
    /// The folder for its state file.
    pub data: PathBuf,
    /// UDP. Controllers only ever answer a gateway, so any port will do, and that is the default.
    pub listen: Option<SocketAddr>,
    /// The longest that it stays silent to a host, in seconds. 0 is for a network with no NAT, and saves 7 B/s.
    pub keepalive_s: Option<u8>,
    // This and the next two are off by default. A controller's `Config` says what each gains, why, and when to turn it
    // on.
    /// TCP, for Prometheus.
    pub metrics: Option<SocketAddr>,
    /// A file to hold the [`Totals`](super::Totals), rewritten each second.
    pub counters: Option<PathBuf>,
    /// A folder for a [`TraceFile`](crate::TraceFile) of each start.
    pub traces: Option<PathBuf>,
    /// Such as `America/Chicago`. The default is the system's.
    pub time_zone: Option<String>,
    // `true` is off by default, since a board with no time service may boot with any date, and a timetable would then
    // run at the wrong hours. It keeps `clock` inputs from going missing, so set it on a board with a good
    // battery-backed clock. The gain was not measured. No journal entry has it: see docs/gateway.md.
    /// Whether programs are given the time of day. By default they are while the system says that it is synchronised.
    pub trust_clock: Option<bool>,
    /// Where to listen for equipment that speaks JSON lines.
    pub socket: Option<String>,
    /// Whom to ask for an assignment, besides the hosts in the last one.
    #[serde(rename = "contact")]
    pub contacts: Vec<Peer>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sunspec: Vec<EquipmentConfig>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub modbus: Vec<EquipmentConfig>,
    /// By device, the identity that an operator has accepted for its equipment.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub identities: BTreeMap<String, String>,
}

impl Config {
    /// With its paths as they are written.
    pub fn read(path: &Path) -> Result<Config> {
        let read = || -> Result<Config> {
            let config: Config = toml::from_str(&std::fs::read_to_string(path)?)?;
            ensure!(!config.contacts.is_empty(), "there must be a [[contact]]");
            Ok(config)
        };
        read().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    /// Replaces the file whole, since a gateway that is running reads it when it changes.
    pub fn save(&self, path: &Path) -> Result<()> {
        crate::config::save_whole(path, self)
    }

    /// Finds every mistake that can be found without opening a port, and says whom the file is for.
    pub fn check(path: &Path) -> Result<Identity> {
        let config = Config::read(path)?;
        let checked = config.equipment().check(folder_of(path)).and_then(|()| WallClock::new(&config));
        checked.with_context(|| format!("cannot use the configuration {}", path.display()))?;
        Ok(config.load_credentials(folder_of(path))?.identity().clone())
    }

    /// `folder` holds the configuration.
    pub fn load_credentials(&self, folder: &Path) -> Result<Credentials> {
        let path = folder.join(&self.credentials);
        let credentials = Credentials::load(&path)?;
        let holder = credentials.identity();
        ensure!(holder.role == Role::Gateway, "{} is for {holder}, not a gateway", path.display());
        Ok(credentials)
    }

    pub fn equipment(&self) -> DriverConfig {
        let Config { socket, sunspec, modbus, identities, .. } = self.clone();
        DriverConfig { socket, sunspec, modbus, identities }
    }

    /// The addresses to try in turn. An IPv6 socket reaches IPv4 too, but not every system has one.
    pub(super) fn listen_on(&self) -> Vec<SocketAddr> {
        let anywhere = || vec![(Ipv6Addr::UNSPECIFIED, 0).into(), (Ipv4Addr::UNSPECIFIED, 0).into()];
        self.listen.map_or_else(anywhere, |address| vec![address])
    }
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(Path::new(""))
}

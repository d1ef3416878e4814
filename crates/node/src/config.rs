//! One controller's configuration file. `docs/operations.md` describes each field.

use std::net::{Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use poletop_controller::{Route, Routes};
use poletop_plan::{Contact, DeviceName};
use poletop_trust::Credentials;
use serde::{Deserialize, Serialize};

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
    /// TCP, for Prometheus.
    pub metrics: Option<SocketAddr>,
    /// A file to hold the [`Totals`](crate::Totals), rewritten each second.
    pub counters: Option<PathBuf>,
    /// A folder for a [`TraceFile`](crate::TraceFile) of each start.
    pub traces: Option<PathBuf>,
    #[serde(default)]
    pub link: Link,
    /// The first is the default.
    #[serde(rename = "gateway")]
    pub gateways: Vec<Gateway>,
    /// The first keepers, the same in every file. Later changes are made in their log.
    #[serde(rename = "keeper")]
    pub keepers: Vec<Peer>,
    /// Whom to ask for slices when the disk has none, before the keepers.
    #[serde(rename = "contact", default, skip_serializing_if = "Vec::is_empty")]
    pub contacts: Vec<Peer>,
}

/// How many connections go to a gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Link {
    #[default]
    PerSite,
    PerDevice,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Gateway {
    /// As in its certificate.
    pub name: String,
    pub address: Address,
    #[serde(default)]
    pub driver: Driver,
    /// `table/id` of each device that is behind this gateway and not the default.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub devices: Vec<String>,
}

/// The protocol that a gateway speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Driver {
    /// The device link of `docs/device-link.md`.
    #[default]
    Native,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub name: String,
    pub address: Address,
}

/// `host:port`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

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

    pub(crate) fn read(path: &Path) -> Result<Config> {
        let read = || -> Result<Config> {
            let config: Config = toml::from_str(&std::fs::read_to_string(path)?)?;
            ensure!(!config.gateways.is_empty(), "there must be a [[gateway]]");
            ensure!(!config.keepers.is_empty(), "there must be a [[keeper]]");
            config.routes()?;
            Ok(config)
        };
        read().with_context(|| format!("cannot use the configuration {}", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, toml::to_string(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load_credentials(&self) -> Result<Credentials> {
        let credentials = Credentials::load(&self.credentials)?;
        let holder = credentials.identity();
        ensure!(holder.role.is_controller(), "{} is for {holder}, not a controller", self.credentials.display());
        Ok(credentials)
    }

    /// Gateways are numbered in the order of the file.
    pub fn routes(&self) -> Result<Routes> {
        let mut routes = Routes { link_per_device: self.link == Link::PerDevice, ..Routes::default() };
        for (number, gateway) in (0..).zip(&self.gateways) {
            let route = Route { gateway: number, shared: gateway.driver == Driver::Native };
            for device in &gateway.devices {
                let Some((table, id)) = device.split_once('/') else {
                    bail!("`{device}` does not name a device: write table/id, such as `inverter/{device}`");
                };
                let earlier = routes.devices.insert(DeviceName { table: table.into(), id: id.into() }, route);
                ensure!(earlier.is_none(), "`{device}` is listed twice");
            }
        }
        Ok(routes)
    }
}

impl Gateway {
    pub fn native(name: impl Into<String>, address: Address) -> Gateway {
        Gateway { name: name.into(), address, driver: Driver::Native, devices: Vec::new() }
    }
}

impl Peer {
    pub fn contact(&self) -> Contact {
        Contact { name: self.name.as_str().into(), address: self.address.as_str().into() }
    }
}

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn host(&self) -> &str {
        split(&self.0).expect("it was checked").0
    }

    pub fn port(&self) -> u16 {
        split(&self.0).expect("it was checked").1
    }
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name =
        |host: &&str| !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    let host = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.strip_suffix(']').filter(|host| host.parse::<Ipv6Addr>().is_ok()),
        None => Some(host).filter(is_name),
    };
    host.zip(port.parse().ok())
}

impl std::str::FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Address> {
        let usable = split(text).is_some_and(|(_, port)| port != 0);
        ensure!(usable, "`{text}` is not host:port, such as `10.1.2.3:7400` or `[fd00::7]:7400`");
        Ok(Address(text.to_owned()))
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Address> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Address {
        // Through `new`, which drops an IPv6 scope: it would mean nothing on another machine.
        Address(SocketAddr::new(address.ip(), address.port()).to_string())
    }
}

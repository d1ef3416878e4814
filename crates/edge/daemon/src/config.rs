//! One controller's configuration file. `docs/operations.md` describes each field.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use poletop_controller::{Route, Routes};
use poletop_plan::{Contact, DeviceName};
use poletop_sunspec::{Device, Place};
use poletop_trust::Credentials;
use serde::{Deserialize, Serialize};

use crate::Address;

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
    /// How long a keeper lets a new program take to compile.
    pub compile_deadline_s: Option<u32>,
    /// How much memory a keeper lets each of its compiler processes have.
    pub compile_memory_mb: Option<u32>,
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
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sunspec: Vec<SunSpec>,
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
    /// `table/id` of each device that is behind this gateway and not the default.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub devices: Vec<String>,
}

/// A device that is spoken to directly, by Modbus TCP. See `docs/sunspec.md`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SunSpec {
    /// `table/id`.
    pub device: String,
    pub address: Address,
    #[serde(default = "SunSpec::default_unit")]
    pub unit: u8,
    /// From line to neutral. Without it the device reports no voltage.
    pub nominal_v: Option<f64>,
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
            ensure!(!config.gateways.is_empty(), "there must be a [[gateway]]");
            ensure!(!config.keepers.is_empty(), "there must be a [[keeper]]");
            config.routes()?;
            config.sunspec_devices()?;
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

    /// Gateways are numbered in the order of the file, and the SunSpec driver comes after them.
    pub fn routes(&self) -> Result<Routes> {
        let mut routes = Routes { link_per_device: self.link == Link::PerDevice, ..Routes::default() };
        let behind_gateways = (0..).zip(&self.gateways).flat_map(|(gateway, listed)| {
            listed.devices.iter().map(move |device| (device, Route { gateway, shared: true }))
        });
        let direct = Route { gateway: self.sunspec_gateway(), shared: false };
        for (device, route) in behind_gateways.chain(self.sunspec.iter().map(|listed| (&listed.device, direct))) {
            ensure!(routes.devices.insert(device_name(device)?, route).is_none(), "`{device}` is listed twice");
        }
        Ok(routes)
    }

    pub(crate) fn sunspec_gateway(&self) -> u32 {
        self.gateways.len() as u32
    }

    pub fn sunspec_devices(&self) -> Result<Vec<Device>> {
        let mut taken = BTreeMap::new();
        let devices = self.sunspec.iter().map(|SunSpec { device, address, unit, nominal_v }| {
            ensure!(nominal_v.is_none_or(|volts| volts >= 1.0), "the `nominal_v` of `{device}` is not in volts");
            let (name, place) = (device_name(device)?, Place { address: address.as_str().to_owned(), unit: *unit });
            if let Some(other) = taken.insert((name.table.clone(), place.clone()), device) {
                bail!("`{other}` and `{device}` are both unit {unit} at {}", address.as_str());
            }
            Ok(Device { name, place, nominal_v: *nominal_v })
        });
        devices.collect()
    }
}

fn device_name(device: &str) -> Result<DeviceName> {
    let Some((table, id)) = device.split_once('/') else {
        bail!("`{device}` does not name a device: write table/id, such as `inverter/{device}`");
    };
    Ok(DeviceName { table: table.into(), id: id.into() })
}

impl SunSpec {
    pub fn default_unit() -> u8 {
        1
    }
}

impl Gateway {
    pub fn native(name: impl Into<String>, address: Address) -> Gateway {
        Gateway { name: name.into(), address, devices: Vec::new() }
    }
}

impl Peer {
    pub fn contact(&self) -> Contact {
        Contact { name: self.name.as_str().into(), address: self.address.as_str().into() }
    }
}

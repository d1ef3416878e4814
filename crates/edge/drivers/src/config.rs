//! The part of `gateway.toml` that lists equipment, and the checks on it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use poletop_plan::DeviceName;
use poletop_plan::overrides::Allowed;
use serde::{Deserialize, Serialize};

use crate::identity::Accepted;
use crate::interface::{OutputName, parse_device};
use crate::map::RegisterMap;
use crate::modbus::Medium;
use crate::{socket, sunspec};

/// No setpoint may rest on a reading that is older. A device that measures within it needs no `steady_ms`, which would only
/// hide a freeze.
const PROMISED_AGE_MS: u32 = 2_000;

/// ```toml
/// socket = "equipment.sock"
///
/// [[sunspec]]
/// device = "inverter/i7"
/// address = "10.0.3.7:502"
///
/// [[modbus]]
/// device = "bus/b3"
/// serial = "/dev/ttyUSB0"
/// map = "meter.toml"
/// ```
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DriverConfig {
    /// Where to listen for clients that speak JSON lines: the path of a Unix socket, or a loopback `address:port`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub socket: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sunspec: Vec<EquipmentConfig>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub modbus: Vec<EquipmentConfig>,
    /// By device, the identity that its equipment must give, where that is not to be the first that it gave.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub identities: BTreeMap<String, String>,
}

/// One Modbus unit. `docs/drivers.md` gives the defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquipmentConfig {
    /// The row that it stands for, as `table/id`.
    pub device: String,
    /// `host:port`, for Modbus TCP.
    pub address: Option<String>,
    /// The serial port, for Modbus RTU.
    pub serial: Option<PathBuf>,
    pub baud: Option<u32>,
    pub parity: Option<Parity>,
    pub stop_bits: Option<u8>,
    pub unit: Option<u8>,
    /// How long it may take to answer.
    pub timeout_ms: Option<u32>,
    /// The least time between two write requests.
    pub write_gap_ms: Option<u32>,
    /// For how long registers that have not changed still count as new measurements, if that is over 2,000.
    pub steady_ms: Option<u32>,
    /// The register map. Only for `[[modbus]]`.
    pub map: Option<PathBuf>,
    /// Line to neutral. Without it there is no `voltage`. Only for `[[sunspec]]`, as are the rest.
    pub nominal_v: Option<f64>,
    /// Another row that is given the same `voltage`, usually the inverter's bus.
    pub voltage_for: Option<String>,
    /// The reversion timer, if it is not to follow the lease.
    pub revert_s: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Parity {
    None,
    Even,
    Odd,
}

/// All that a [`Unit`] is made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// That of its register map. An inverter has none.
    map_text: Option<String>,
    config: EquipmentConfig,
}

/// An [`EquipmentConfig`] that has been checked, with its defaults filled in and its map read.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Unit {
    pub device: DeviceName,
    pub link: Medium,
    pub id: u8,
    pub timeout: Duration,
    /// If it shares a bridge, it gets the whole of `timeout` only when it may need that.
    pub may_be_hurried: bool,
    pub write_gap: Duration,
    pub steady: Duration,
    pub kind: Kind,
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Kind {
    SunSpec(sunspec::Options),
    Map(RegisterMap),
}

impl DriverConfig {
    /// Finds every mistake that can be found without opening a port or a socket. Paths are relative to `folder`.
    pub fn check(&self, folder: &Path) -> Result<()> {
        self.socket.as_deref().map(|text| socket::Address::parse(text, folder)).transpose()?;
        self.accepted()?;
        self.units(folder).map(drop)
    }

    pub(crate) fn accepted(&self) -> Result<Accepted> {
        let each = self.identities.iter().map(|(device, identity)| Ok((parse_device(device)?, identity.trim().into())));
        each.collect::<Result<_>>().context("in [identities]")
    }

    pub(crate) fn units(&self, folder: &Path) -> Result<Vec<Unit>> {
        let sunspec = self.sunspec.iter().map(|entry| ("sunspec", entry, Ok(None)));
        let mapped = self.modbus.iter().map(|entry| ("modbus", entry, entry.read_map(folder).map(Some)));
        let mut units: Vec<Unit> = Vec::new();
        for (section, entry, map_text) in sunspec.chain(mapped) {
            let unit = map_text.and_then(|map_text| Entry { map_text, config: entry.clone() }.unit(folder));
            let unit = unit.and_then(|unit| unit.check_that_it_is_read_safely(folder).map(|()| unit));
            let unit = unit.and_then(|unit| units.iter().try_for_each(|other| unit.fits_beside(other)).map(|()| unit));
            units.push(unit.with_context(|| format!("in the [[{section}]] entry for {}", entry.device))?);
        }
        Ok(units)
    }
}

impl Entry {
    pub fn unit(&self, folder: &Path) -> Result<Unit> {
        let Entry { map_text, config } = self;
        let kind = map_text.as_ref().map_or_else(|| config.sunspec(), |text| config.mapped(text, folder))?;
        config.checked(kind, self.clone(), folder)
    }
}

impl Unit {
    pub fn is_at_the_address_of(&self, other: &Unit) -> bool {
        self.id == other.id && self.link.resolved() == other.link.resolved()
    }

    /// The rows that it gives readings to.
    pub fn devices(&self) -> impl Iterator<Item = &DeviceName> {
        let also = if let Kind::SunSpec(options) = &self.kind { options.voltage_for.as_ref() } else { None };
        std::iter::once(&self.device).chain(also)
    }

    /// Whether it writes to the same registers of the same equipment.
    pub fn drives_the_same(&self, other: &Unit) -> bool {
        let has_its_outputs = match (&self.kind, &other.kind) {
            (Kind::SunSpec(_), Kind::SunSpec(_)) => true,
            (Kind::Map(map), Kind::Map(other)) => map.has_the_outputs_of(other),
            _ => false,
        };
        has_its_outputs && self.is_at_the_address_of(other)
    }

    /// Whether it can take the other's place with nothing written in between.
    pub fn succeeds(&self, other: &Unit) -> bool {
        self.device == other.device && self.drives_the_same(other)
    }

    pub fn outputs(&self) -> Vec<Arc<str>> {
        match &self.kind {
            Kind::SunSpec(_) => sunspec::OUTPUTS.map(Arc::from).into(),
            Kind::Map(map) => map.outputs().cloned().collect(),
        }
    }

    pub fn write_only_outputs(&self) -> Vec<Arc<str>> {
        let Kind::Map(map) = &self.kind else { return Vec::new() };
        map.outputs().filter(|output| !map.reads_back(output)).cloned().collect()
    }

    pub fn clamps(&self) -> Vec<(OutputName, Allowed)> {
        let Kind::Map(map) = &self.kind else { return Vec::new() };
        let all = map.outputs().map(|output| ((self.device.clone(), output.clone()), map.clamp_of(output)));
        all.filter(|&(_, clamp)| clamp != Allowed::ANYTHING).collect()
    }

    /// Between an inverter and a register map, only the outputs' names can tell.
    pub fn shares_a_register(&self, output: &str, other: &Unit, others_output: &str) -> bool {
        self.is_at_the_address_of(other)
            && match (&self.kind, &other.kind) {
                (Kind::Map(map), Kind::Map(others)) => map.register_of(output) == others.register_of(others_output),
                _ => output == others_output,
            }
    }

    pub fn clashes_on_its_port_with(&self, other: &Unit) -> bool {
        let links = [self, other].map(|unit| unit.link.resolved());
        matches!(&links, [Medium::Serial { path, .. }, Medium::Serial { path: others, .. }] if path == others)
            && links[0] != links[1]
    }

    /// A digest of where writes to that output go. It is saved, so it must not change from one build to the next.
    pub fn place_of(&self, output: &str) -> u64 {
        let register = if let Kind::Map(map) = &self.kind { map.register_of(output) } else { None };
        let (is_coil, address) = register.unwrap_or_default();
        poletop_plan::NodeId::of(&format!("{} {} {is_coil} {address}", self.link, self.id)).0
    }

    /// What its identity is kept under. Equipment that an operator has given another address is taken to be new.
    pub fn identity_key(&self) -> String {
        let labels = if let Kind::Map(map) = &self.kind { map.place_of_its_identity() } else { " sunspec".into() };
        format!("{} {:x}", self.device, poletop_plan::NodeId::of(&format!("{} {}{labels}", self.link, self.id)).0)
    }

    /// An entry that is kept only for its fail-safes need not pass this, since its readings go nowhere.
    fn check_that_it_is_read_safely(&self, folder: &Path) -> Result<()> {
        let Kind::Map(map) = &self.kind else { return Ok(()) };
        let path = self.entry.config.map_path(folder)?;
        map.check_its_signs_of_life().with_context(|| format!("in the register map {}", path.display()))
    }

    fn gives_voltage_of(&self) -> impl Iterator<Item = &DeviceName> {
        let gives_voltage = match &self.kind {
            Kind::SunSpec(options) => options.nominal_v.is_some(),
            Kind::Map(map) => map.gives("voltage"),
        };
        self.devices().filter(move |_| gives_voltage)
    }

    fn fits_beside(&self, other: &Unit) -> Result<()> {
        ensure!(self.device != other.device, "the device is listed twice");
        let agrees = !self.clashes_on_its_port_with(other);
        ensure!(agrees, "{} is on the same port with another baud, parity or stop_bits", other.device);
        if let (Kind::SunSpec(_), Kind::SunSpec(_)) = (&self.kind, &other.kind) {
            let is_same = self.is_at_the_address_of(other);
            ensure!(!is_same, "{} is the same unit; to share its voltage, use `voltage_for`", other.device);
        }
        if let (Kind::Map(map), Kind::Map(others)) = (&self.kind, &other.kind)
            && self.is_at_the_address_of(other)
            // An output is of one table, so rows of two may share a map.
            && let Some((own, its)) =
                map.overlapping_outputs(others).find(|(own, its)| own != its || self.device.table == other.device.table)
        {
            bail!("{} is the same unit, and its `{its}` writes to the same address as `{own}`", other.device);
        }
        if let Some(row) = self.gives_voltage_of().find(|&row| other.gives_voltage_of().any(|its| its == row)) {
            anyhow::bail!("{} gives the voltage of {row} too, and a row can have only one sensor", other.device);
        }
        Ok(())
    }
}

impl EquipmentConfig {
    fn sunspec(&self) -> Result<Kind> {
        ensure!(self.map.is_none(), "`map` belongs in a [[modbus]] entry");
        ensure!(self.nominal_v.is_none_or(|volts| volts.is_finite() && volts > 0.0), "`nominal_v` must be above 0");
        ensure!(self.voltage_for.is_none() || self.nominal_v.is_some(), "`voltage_for` needs `nominal_v`");
        let gap_ms = u64::from(self.write_gap_ms.unwrap_or(0));
        let timer = match self.revert_s {
            Some(seconds) => {
                ensure!(
                    u64::from(seconds) * 1_000 > 2 * gap_ms,
                    "`revert_s` must be above 0, and above two write gaps"
                );
                ensure!(seconds <= 3_600, "`revert_s` may be 3600 at most");
                sunspec::Timer::Fixed(seconds)
            }
            None => sunspec::Timer::FollowsLease { write_gap: Duration::from_millis(gap_ms) },
        };
        let voltage_for = self.voltage_for.as_deref().map(parse_device).transpose()?;
        Ok(Kind::SunSpec(sunspec::Options { nominal_v: self.nominal_v, voltage_for, timer }))
    }

    fn map_path(&self, folder: &Path) -> Result<PathBuf> {
        Ok(folder.join(self.map.as_ref().context("`map` must name a register map")?))
    }

    fn read_map(&self, folder: &Path) -> Result<String> {
        let is_plain = self.nominal_v.is_none() && self.voltage_for.is_none() && self.revert_s.is_none();
        ensure!(is_plain, "`nominal_v`, `voltage_for` and `revert_s` belong in a [[sunspec]] entry");
        let path = self.map_path(folder)?;
        std::fs::read_to_string(&path).with_context(|| format!("in the register map {}", path.display()))
    }

    fn mapped(&self, text: &str, folder: &Path) -> Result<Kind> {
        let path = self.map_path(folder)?;
        let map = RegisterMap::parse(text).with_context(|| format!("in the register map {}", path.display()))?;
        Ok(Kind::Map(map))
    }

    fn checked(&self, kind: Kind, entry: Entry, folder: &Path) -> Result<Unit> {
        let (link, id) = (self.link(folder)?, self.unit.unwrap_or(1));
        let is_serial = matches!(link, Medium::Serial { .. });
        ensure!(!is_serial || (1..=247).contains(&id), "on a serial line `unit` must be from 1 to 247");
        ensure!(self.timeout_ms != Some(0), "`timeout_ms` must be above 0");
        let millis = |setting: Option<u32>, default| Duration::from_millis(setting.unwrap_or(default).into());
        Ok(Unit {
            device: parse_device(&self.device)?,
            // Every unit on a line waits while one is silent, so patience there is shorter.
            timeout: millis(self.timeout_ms, if is_serial { 400 } else { 1_000 }),
            may_be_hurried: !is_serial && self.timeout_ms.is_none(),
            write_gap: millis(self.write_gap_ms, 0),
            steady: millis(self.steady_ms.filter(|&ms| ms > PROMISED_AGE_MS), 0),
            link,
            id,
            kind,
            entry,
        })
    }

    fn link(&self, folder: &Path) -> Result<Medium> {
        match (&self.address, &self.serial) {
            (Some(address), None) => {
                let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
                ensure!(has_port, "`address` must be host:port, as in 10.0.3.7:502");
                let is_plain = self.baud.is_none() && self.parity.is_none() && self.stop_bits.is_none();
                ensure!(is_plain, "`baud`, `parity` and `stop_bits` go with `serial`, not with `address`");
                Ok(Medium::Tcp(address.clone()))
            }
            (None, Some(path)) => {
                let (baud, stop_bits) = (self.baud.unwrap_or(9_600), self.stop_bits.unwrap_or(1));
                ensure!(baud >= 300, "`baud` must be at least 300");
                ensure!(matches!(stop_bits, 1 | 2), "`stop_bits` must be 1 or 2");
                let parity = self.parity.unwrap_or(Parity::None);
                Ok(Medium::Serial { path: folder.join(path), baud, parity, stop_bits })
            }
            _ => bail!("give either `address`, for Modbus TCP, or `serial`, for Modbus RTU"),
        }
    }
}

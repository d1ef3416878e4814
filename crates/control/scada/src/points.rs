//! The file of points, and the checks on it that need no cluster. `examples/scada/village.toml` is an example.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;

/// An information object address has three bytes, and 0 means "none".
const IOAS: RangeInclusive<u32> = 1..=0xFF_FFFF;

/// A place in [`Points::all`].
pub(crate) type PointId = usize;

/// A checked file of points.
pub struct Points {
    pub(crate) poll_every: Duration,
    pub(crate) stale_after: Duration,
    pub(crate) save_within: Duration,
    pub(crate) time_tags_within: Duration,
    pub(crate) iec104: Option<Port>,
    pub(crate) modbus: Option<Port>,
    pub(crate) dnp3: Vec<Port>,
    pub(crate) all: Vec<Point>,
    pub(crate) by_ioa: HashMap<u32, PointId>,
    /// Each Modbus address in use, with its point, and which word of the point it is.
    pub(crate) by_modbus: HashMap<(Bank, u16), (PointId, u16)>,
    /// DNP3 numbers each kind of point from 0.
    pub(crate) by_dnp3: BTreeMap<(Kind, u16), PointId>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Port {
    pub listen: SocketAddr,
    /// The common address in IEC 104, the unit id in Modbus, or the link address in DNP3.
    #[serde(default = "one")]
    pub station: u16,
    /// Who may connect. If there are none, only this machine may.
    #[serde(default)]
    pub masters: Vec<IpAddr>,
    // Off by default, since it needs certificates and many masters have no TLS. It keeps anyone else on the network from
    // reading points or sending commands, so turn it on wherever the master can. See journal/dnp3.md.
    pub tls: Option<crate::tls::Files>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// A number that masters read.
    #[default]
    Measurement,
    /// On or off, which masters read.
    Indication,
    /// A number that masters set.
    Command,
    /// On or off, which masters set.
    Toggle,
}

/// Modbus numbers each of these from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Bank {
    InputRegisters,
    HoldingRegisters,
    Coils,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Point {
    #[serde(skip)]
    pub kind: Kind,
    /// A toggle that has no fact.
    #[serde(skip)]
    pub is_the_stop: bool,
    pub name: String,
    /// Any relation, for a point that masters read. A fact, for one that they set.
    #[serde(alias = "fact", default)]
    pub relation: String,
    /// The first cells of the row that is read, as `watch` takes them.
    #[serde(default)]
    pub key: Vec<String>,
    /// The other cells of the row that is set, as `put` takes them.
    #[serde(default)]
    pub row: BTreeMap<String, String>,
    /// The column with the value. With none, the point is on while the row exists.
    pub column: Option<String>,
    pub ioa: Option<u32>,
    pub modbus: Option<u16>,
    pub dnp3: Option<u16>,
    dnp3_class: Option<u8>,
    /// In DNP3 the value is multiplied by this, and goes as an integer unless the master asks otherwise.
    pub dnp3_scale: Option<f64>,
    /// A change is sent unasked once it is larger than this.
    #[serde(default)]
    pub deadband: f64,
    pub range: Option<[f64; 2]>,
    /// The row that is set ends by itself after this many seconds.
    pub for_s: Option<u32>,
    // Off by default, since a master that only executes, as every Modbus master does, could not use the point. It keeps
    // one stray message from changing a fact, so turn it on where the master can select. The gain was not measured. See
    // journal/scada.md.
    /// Whether a master must select the point before it executes.
    #[serde(default)]
    pub select: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    poll_s: Option<f64>,
    stale_s: Option<f64>,
    save_within_s: Option<f64>,
    time_tags_within_s: Option<f64>,
    iec104: Option<Port>,
    modbus: Option<Port>,
    #[serde(default)]
    dnp3: Vec<Port>,
    #[serde(default)]
    measurement: Vec<Point>,
    #[serde(default)]
    indication: Vec<Point>,
    #[serde(default)]
    command: Vec<Point>,
    #[serde(default)]
    toggle: Vec<Point>,
    #[serde(default)]
    stop: Vec<Point>,
}

fn one() -> u16 {
    1
}

impl Points {
    pub fn parse(text: &str) -> anyhow::Result<Points> {
        let file: File = toml::from_str(text)?;
        let mut points = Points {
            poll_every: seconds("poll_s", file.poll_s.unwrap_or(4.0))?,
            stale_after: seconds("stale_s", file.stale_s.unwrap_or(15.0))?,
            save_within: seconds("save_within_s", file.save_within_s.unwrap_or(10.0))?,
            time_tags_within: seconds("time_tags_within_s", file.time_tags_within_s.unwrap_or(30.0))?,
            iec104: file.iec104,
            modbus: file.modbus,
            dnp3: file.dnp3,
            all: Vec::new(),
            by_ioa: HashMap::new(),
            by_modbus: HashMap::new(),
            by_dnp3: BTreeMap::new(),
        };
        ensure!(points.stale_after > points.poll_every, "`stale_s` must be longer than `poll_s`");
        ensure!(
            points.iec104.is_some() || points.modbus.is_some() || !points.dnp3.is_empty(),
            "give at least one of the sections [[dnp3]], [iec104] and [modbus]"
        );
        points.iec104.iter().try_for_each(|port| port.check(1..=65534)).context("in [iec104]")?;
        points.modbus.iter().try_for_each(|port| port.check(0..=255)).context("in [modbus]")?;
        points.dnp3.iter().try_for_each(|port| port.check(0..=65519)).context("in [[dnp3]]")?;
        ensure!(points.iec104.iter().chain(&points.modbus).all(|port| port.tls.is_none()), "only [[dnp3]] has `tls`");
        let sections = [
            (Kind::Measurement, file.measurement),
            (Kind::Indication, file.indication),
            (Kind::Command, file.command),
            (Kind::Toggle, file.toggle),
            (Kind::Toggle, file.stop.into_iter().map(|point| Point { is_the_stop: true, ..point }).collect()),
        ];
        for (kind, section) in sections {
            for point in section {
                let name = point.name.clone();
                points.add(Point { kind, ..point }).with_context(|| format!("the point `{name}`"))?;
            }
        }
        Ok(points)
    }

    pub fn has_commands(&self) -> bool {
        self.all.iter().any(Point::is_set_by_masters)
    }

    fn add(&mut self, point: Point) -> anyhow::Result<()> {
        point.check()?;
        ensure!(point.ioa.is_none() || self.iec104.is_some(), "it has an `ioa`, and there is no [iec104] section");
        ensure!(point.modbus.is_none() || self.modbus.is_some(), "it has a `modbus`, and there is no [modbus] section");
        ensure!(point.dnp3.is_none() || !self.dnp3.is_empty(), "it has a `dnp3`, and there is no [[dnp3]] section");
        let id = self.all.len();
        if let Some(other) = point.dnp3.and_then(|index| self.by_dnp3.insert((point.kind, index), id)) {
            bail!("it has the same `dnp3` index as `{}`", self.all[other].name);
        }
        if let Some(other) = point.ioa.and_then(|ioa| self.by_ioa.insert(ioa, id)) {
            bail!("it has the same `ioa` as `{}`", self.all[other].name);
        }
        if let Some(first) = point.modbus {
            let (bank, words) = point.kind.in_modbus();
            for word in 0..words {
                let address = first.checked_add(word).context("it needs two registers, and 65535 is the last")?;
                if let Some((other, _)) = self.by_modbus.insert((bank, address), (id, word)) {
                    bail!("it shares Modbus address {address} with `{}`; a number takes two", self.all[other].name);
                }
            }
        }
        self.all.push(point);
        Ok(())
    }
}

fn seconds(name: &str, seconds: f64) -> anyhow::Result<Duration> {
    ensure!((0.5..=3600.0).contains(&seconds), "`{name}` must be from 0.5 to 3600");
    Ok(Duration::from_secs_f64(seconds))
}

impl Port {
    fn check(&self, stations: RangeInclusive<u16>) -> anyhow::Result<()> {
        ensure!(stations.contains(&self.station), "`station` must be from {} to {}", stations.start(), stations.end());
        ensure!(
            self.listen.ip().is_loopback() || !self.masters.is_empty(),
            "list the addresses that may connect, as in masters = [\"10.0.0.5\"]"
        );
        Ok(())
    }

    pub fn admits(&self, caller: IpAddr) -> bool {
        let caller = caller.to_canonical();
        if self.masters.is_empty() { caller.is_loopback() } else { self.masters.contains(&caller) }
    }
}

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Measurement, Kind::Indication, Kind::Command, Kind::Toggle];

    /// Where it is, and how many addresses it takes.
    pub fn in_modbus(self) -> (Bank, u16) {
        match self {
            Kind::Measurement => (Bank::InputRegisters, 2),
            Kind::Indication => (Bank::InputRegisters, 1),
            Kind::Command => (Bank::HoldingRegisters, 2),
            Kind::Toggle => (Bank::Coils, 1),
        }
    }
}

impl Point {
    pub fn is_set_by_masters(&self) -> bool {
        matches!(self.kind, Kind::Command | Kind::Toggle)
    }

    /// The class of its events. With 0 it has none.
    pub fn dnp3_class(&self) -> u8 {
        self.dnp3_class.unwrap_or(match self.kind {
            Kind::Indication => 1,
            Kind::Measurement => 2,
            Kind::Command | Kind::Toggle => 3,
        })
    }

    fn check(&self) -> anyhow::Result<()> {
        let has_an_address = self.dnp3.is_some() || self.ioa.is_some() || self.modbus.is_some();
        ensure!(has_an_address, "give it a `dnp3` index, an `ioa` or a `modbus` address");
        let is_plain = self.dnp3_class.is_none() && self.dnp3_scale.is_none();
        ensure!(self.dnp3.is_some() || is_plain, "`dnp3_class` and `dnp3_scale` need a `dnp3` index");
        ensure!(self.dnp3_class() <= 3, "`dnp3_class` must be from 0 to 3");
        ensure!(self.ioa.is_none_or(|ioa| IOAS.contains(&ioa)), "an `ioa` must be from 1 to {}", IOAS.end());
        if self.is_the_stop {
            let is_plain =
                self.relation.is_empty() && self.row.is_empty() && self.column.is_none() && self.for_s.is_none();
            ensure!(is_plain, "a stop has no `fact`, `row`, `column` or `for_s`");
        } else {
            ensure!(
                !self.relation.is_empty(),
                "name its `{}`",
                if self.is_set_by_masters() { "fact" } else { "relation" }
            );
        }
        let is_number = matches!(self.kind, Kind::Measurement | Kind::Command);
        ensure!(self.column.is_some() || !is_number, "name the `column` that has its value");
        let is_a_scale = |scale: f64| is_number && scale.is_finite() && scale > 0.0;
        ensure!(self.dnp3_scale.is_none_or(is_a_scale), "only a number has a `dnp3_scale`, which must be above 0");
        ensure!(self.deadband >= 0.0, "`deadband` must not be negative");
        ensure!(self.deadband == 0.0 || self.kind == Kind::Measurement, "only a measurement has a `deadband`");
        ensure!(
            self.range.is_some() == (self.kind == Kind::Command),
            "each command needs a `range`, and no other point"
        );
        let is_ordered = |[low, high]: [f64; 2]| low.is_finite() && high.is_finite() && low <= high;
        ensure!(self.range.is_none_or(is_ordered), "write its range as [lowest, highest]");
        if self.is_set_by_masters() {
            ensure!(self.key.is_empty(), "name the cells of its row, as in row = {{ feeder = \"f1\" }}, with no `key`");
            ensure!(self.column.iter().all(|it| !self.row.contains_key(it)), "its `column` must not be in its `row`");
            ensure!(self.for_s != Some(0), "`for_s` must be at least 1");
            ensure!(!self.select || self.modbus.is_none(), "Modbus cannot select, so it would get round `select`");
        } else {
            let is_plain = self.row.is_empty() && self.for_s.is_none() && !self.select;
            ensure!(is_plain, "`row`, `for_s` and `select` are for commands and toggles; to pick a row, give a `key`");
        }
        Ok(())
    }
}

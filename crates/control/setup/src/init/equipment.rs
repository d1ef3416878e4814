//! The equipment that a grid's `sunspec` and `modbus` columns name. `docs/gateway.md` describes the columns.

use std::collections::HashMap;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use poletop_edge::Address;
use poletop_edge::gateway::{DriverConfig, EquipmentConfig};
use poletop_language::{Diagnostic, Diagnostics, conventions};

use super::gateways::Row;

/// The device and the gateway of each SunSpec unit so far, by its address and unit.
pub type Places = HashMap<(Option<String>, u8), (String, String)>;

/// One gateway's equipment.
#[derive(Default)]
pub struct Listed {
    sunspec: Vec<EquipmentConfig>,
    modbus: Vec<EquipmentConfig>,
    /// The buses that name a SunSpec device, as `bus/b3`.
    sensed: Vec<String>,
}

impl Listed {
    pub fn add(&mut self, row: Row, id: &str, gateway: &str, places: &mut Places) -> Result<(), Diagnostics> {
        if let Some(place) = cell(row, "sunspec") {
            let added = entry(row, id, place).and_then(|entry| self.add_sunspec(row, entry, gateway, places));
            added.map_err(|error| at(row, "sunspec", error.to_string()))?;
        }
        if let Some(place) = cell(row, "modbus") {
            let map = cell(row, "modbus_map").context("this row needs a `modbus_map`, which names its register map");
            let entry = map.and_then(|map| Ok(EquipmentConfig { map: Some(map.into()), ..entry(row, id, place)? }));
            self.modbus.push(entry.map_err(|error| at(row, "modbus", error.to_string()))?);
        }
        Ok(())
    }

    /// A bus may name the same unit as an inverter, which is then its voltage sensor too.
    fn add_sunspec(&mut self, row: Row, entry: EquipmentConfig, gateway: &str, places: &mut Places) -> Result<()> {
        let entry =
            EquipmentConfig { nominal_v: number(row, "nominal_v")?, revert_s: number(row, "revert_s")?, ..entry };
        self.sensed.extend((row.table == "bus").then(|| entry.device.clone()));
        let place = |entry: &EquipmentConfig| (entry.address.clone(), entry.unit.unwrap_or(1));
        let Some((other, others)) = places.insert(place(&entry), (entry.device.clone(), gateway.to_owned())) else {
            self.sunspec.push(entry);
            return Ok(());
        };
        let (address, unit) = place(&entry);
        let clash = format!("`{other}` and `{}` are both unit {unit} at {}", entry.device, address.unwrap_or_default());
        ensure!(others == gateway, "{clash}, so give them the same `gateway`");
        let known = self.sunspec.iter_mut().find(|known| place(known) == place(&entry)).expect("it is this gateway's");
        let (inverter, bus) = match [&*known, &entry].map(|it| it.device.starts_with("bus/")) {
            [true, false] => (entry, known.clone()),
            [false, true] if known.voltage_for.is_none() => (known.clone(), entry),
            _ => bail!(clash),
        };
        let nominal_v = bus.nominal_v.or(inverter.nominal_v);
        // Without a nominal voltage there is nothing to report for the bus.
        *known = EquipmentConfig { voltage_for: nominal_v.map(|_| bus.device), nominal_v, ..inverter };
        Ok(())
    }

    /// The buses that name a SunSpec device, and will get no voltage from it since they have no `nominal_v`.
    pub fn without_nominal_v(&self) -> Vec<String> {
        let measuring = || self.sunspec.iter().filter(|entry| entry.nominal_v.is_some());
        let is_measured =
            |bus: &String| measuring().any(|it| it.device == *bus || it.voltage_for.as_ref() == Some(bus));
        self.sensed.iter().filter(|&bus| !is_measured(bus)).cloned().collect()
    }

    /// The SunSpec entries and the others. Register maps are not read, since they need only be on the gateway.
    pub fn finish(self) -> Result<(Vec<EquipmentConfig>, Vec<EquipmentConfig>)> {
        let config = DriverConfig { sunspec: self.sunspec, ..DriverConfig::default() };
        config.check(Path::new(""))?;
        Ok((config.sunspec, self.modbus))
    }
}

/// For a row that can have no gateway.
pub fn refuse_any(row: Row, why: &str) -> Result<(), Diagnostics> {
    let filled = ["sunspec", "modbus", "sep2"].into_iter().find(|column| cell(row, column).is_some());
    filled.map_or(Ok(()), |column| Err(at(row, column, why.to_owned())))
}

fn at(row: Row, column: &str, title: String) -> Diagnostics {
    let span = row.sheet.cell_span(row.index, row.sheet.column(column).expect("its cell was read"));
    Diagnostic::error(title).at(row.sheet.source(), span, "").into()
}

/// `place` is `host:port` or `host:port/unit`.
fn entry(row: Row, id: &str, place: &str) -> Result<EquipmentConfig> {
    ensure!(!place.starts_with('/'), "a grid cannot name a serial port: leave this empty, and list it in gateway.toml");
    let (address, unit) = place.split_once('/').map_or((place, None), |(address, unit)| (address, Some(unit)));
    let address = address.parse::<Address>().ok();
    let address = address.with_context(|| format!("`{place}` is not host:port, such as `10.0.3.7:502`"))?;
    let unit = unit.map(|unit| unit.parse().with_context(|| format!("`{unit}` is not a unit from 0 to 255")));
    Ok(EquipmentConfig {
        device: format!("{}/{id}", row.table),
        address: Some(address.as_str().to_owned()),
        unit: unit.transpose()?,
        write_gap_ms: number(row, "write_gap_ms")?,
        steady_ms: number(row, "steady_ms")?,
        ..EquipmentConfig::default()
    })
}

fn cell<'a>(row: Row<'a>, column: &str) -> Option<&'a str> {
    row.cell(column).map(str::trim).filter(|cell| !cell.is_empty())
}

/// It is read as the file's other numbers are.
fn number<T: FromStr>(row: Row, column: &str) -> Result<Option<T>> {
    let parse = |cell: &str| {
        ensure!(
            !(row.sheet.has_semicolons() && conventions::may_group_thousands(cell)),
            "in a file with semicolons, the point in its `{column}`, `{cell}`, may group thousands: take it out, or add a zero"
        );
        let number =
            conventions::number(cell).ok().with_context(|| format!("its `{column}`, `{cell}`, is no number"))?;
        number
            .short()
            .parse()
            .ok()
            .with_context(|| format!("its `{column}`, `{cell}`, is not a whole number in its range"))
    };
    cell(row, column).map(parse).transpose()
}

/// By device, the entries that have left a gateway: as they were configured there, and as the grid gave them.
#[derive(Default)]
pub struct Departed(HashMap<String, [EquipmentConfig; 2]>);

impl Departed {
    /// The lists are one gateway's, as for [`update`].
    pub fn add(&mut self, configured: &[EquipmentConfig], before: &[EquipmentConfig], from_grid: &[EquipmentConfig]) {
        for given in before.iter().filter(|given| find(from_grid, &given.device).is_none()) {
            self.0.extend(find(configured, &given.device).map(|old| (given.device.clone(), [old, given.clone()])));
        }
    }
}

fn find(list: &[EquipmentConfig], device: &str) -> Option<EquipmentConfig> {
    list.iter().find(|it| it.device == device).cloned()
}

/// Brings a configuration's list up to date with the grid's. `before` is what the grid gave last time, so whatever
/// differs from that was set by hand. That stays, unless the grid now gives it, and it follows a device that moves.
///
/// `before` is `None` if that grid did not have this gateway. Its list is then out of date, and gives way to what a device brings.
pub fn update(
    configured: &mut Vec<EquipmentConfig>,
    before: Option<&[EquipmentConfig]>,
    from_grid: &[EquipmentConfig],
    departed: &Departed,
) {
    let (earlier, is_out_of_date, before) = (std::mem::take(configured), before.is_none(), before.unwrap_or_default());
    for new in from_grid.iter().cloned() {
        let brought = departed.0.get(&new.device).filter(|_| find(before, &new.device).is_none()).cloned();
        let here = [&earlier, before].map(|list| find(list, &new.device).unwrap_or_default());
        let here = Some(here).filter(|_| !(is_out_of_date && brought.is_some()));
        configured.push(here.into_iter().chain(brought).fold(new, with_settings_by_hand));
    }
    // A grid cannot name a serial port.
    let is_by_hand = |old: &EquipmentConfig| old.serial.is_some() || find(before, &old.device).is_none();
    configured.extend(earlier.into_iter().filter(|old| is_by_hand(old) && find(from_grid, &old.device).is_none()));
}

/// Fills in what `new` leaves open, from what was configured otherwise than the grid had given it.
fn with_settings_by_hand(new: EquipmentConfig, [old, given]: [EquipmentConfig; 2]) -> EquipmentConfig {
    EquipmentConfig {
        unit: merge(new.unit, old.unit, given.unit),
        timeout_ms: merge(new.timeout_ms, old.timeout_ms, given.timeout_ms),
        write_gap_ms: merge(new.write_gap_ms, old.write_gap_ms, given.write_gap_ms),
        steady_ms: merge(new.steady_ms, old.steady_ms, given.steady_ms),
        revert_s: merge(new.revert_s, old.revert_s, given.revert_s),
        nominal_v: merge(new.nominal_v, old.nominal_v, given.nominal_v),
        voltage_for: merge(new.voltage_for, old.voltage_for, given.voltage_for),
        ..new
    }
}

fn merge<T: PartialEq>(from_grid: Option<T>, configured: Option<T>, given_before: Option<T>) -> Option<T> {
    from_grid.or(if configured == given_before { None } else { configured })
}

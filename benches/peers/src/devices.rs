//! A peer's end of the device links: it keeps one site's readings, and sends its limits to its gateways.

use std::time::Duration;

use poletop_language::Number;
use poletop_record::Time;

use crate::curtail::{Part, Power};
use crate::field::{Limits, Readings, encode};

/// Limits that have not changed are sent again when their lease would gain this much, which is every second round.
const WORTH_RENEWING: Duration = Duration::from_millis(300);

/// `Origin` is how the driver names a gateway.
pub struct Devices<Origin = usize> {
    pub parts: Vec<Part>,
    /// These four are by part, and then as the part lists its buses or its inverters.
    pub voltages: Vec<Vec<Option<(Time, Number)>>>,
    pub powers: Vec<Vec<Option<(Time, Power)>>>,
    limits: Vec<Vec<Option<Number>>>,
    buses: Vec<Vec<Bus<Origin>>>,
    /// The time of the latest reading.
    pub now: Time,
    /// The buses that have been given a limit since the last flush, each with its lease.
    stirred: Vec<(usize, usize, Time)>,
    last_order: u64,
}

/// A part, and an index into its buses or inverters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Device {
    Bus(usize, usize),
    Inverter(usize, usize),
}

struct Bus<Origin> {
    inverters: Vec<usize>,
    /// Where its readings last came from.
    origin: Option<Origin>,
    /// What it was last sent.
    limits: Vec<Option<Number>>,
    expires: Time,
}

impl<Origin: Copy> Devices<Origin> {
    pub fn new(parts: Vec<Part>) -> Self {
        let buses = |part: &Part| {
            let bus = |bus| Bus { inverters: part.inverters_at(bus), origin: None, limits: vec![], expires: Time(0) };
            (0..part.buses.len()).map(bus).collect()
        };
        Devices {
            voltages: parts.iter().map(|part| vec![None; part.buses.len()]).collect(),
            powers: parts.iter().map(|part| vec![None; part.inverters.len()]).collect(),
            limits: parts.iter().map(|part| vec![None; part.inverters.len()]).collect(),
            buses: parts.iter().map(buses).collect(),
            parts,
            now: Time(0),
            stirred: Vec::new(),
            last_order: 0,
        }
    }

    /// Says which devices have a new reading.
    pub fn handle(&mut self, origin: Origin, datagram: &[u8]) -> Vec<Device> {
        let Ok(Readings { bus: (part, index), taken, voltage, powers, .. }) = postcard::from_bytes(datagram) else {
            return Vec::new();
        };
        let (bus, mut read) = (&mut self.buses[part][index], Vec::new());
        (bus.origin, self.now) = (Some(origin), self.now.max(taken));
        if keep_if_newer(&mut self.voltages[part][index], taken, voltage) {
            read.push(Device::Bus(part, index));
        }
        for (&inverter, heard) in bus.inverters.iter().zip(powers) {
            let power = heard.power(self.parts[part].inverters[inverter].rated);
            if keep_if_newer(&mut self.powers[part][inverter], taken, power) {
                read.push(Device::Inverter(part, inverter));
            }
        }
        read
    }

    /// `None` is the fail-safe.
    pub fn set(&mut self, part: usize, index: usize, limit: Option<Number>, expires: Time) {
        self.limits[part][index] = limit;
        self.stirred.push((part, self.parts[part].inverters[index].bus, expires));
    }

    /// A datagram for each bus whose limits have changed or need renewing. The first curtailment is the one that must not wait
    /// for the next round, so it goes twice.
    pub fn flush(&mut self) -> Vec<(Origin, Vec<u8>)> {
        let mut datagrams = Vec::new();
        // The latest lease comes first, since it is that of the limits as they now stand.
        for (part, index, expires) in self.stirred.drain(..).rev() {
            let bus = &mut self.buses[part][index];
            let limits: Vec<_> = bus.inverters.iter().map(|&inverter| self.limits[part][inverter]).collect();
            let is_due = limits != bus.limits || expires >= bus.expires + WORTH_RENEWING;
            let Some(origin) = bus.origin.filter(|_| is_due) else { continue };
            let ratings = bus.inverters.iter().map(|&inverter| Some(self.parts[part].inverters[inverter].rated));
            let is_first_cut = limits != bus.limits && ratings.eq(bus.limits.iter().copied());
            (bus.limits, bus.expires) = (limits.clone(), expires);
            self.last_order = self.now.0.max(self.last_order + 1);
            let bytes = encode(&Limits { order: self.last_order, expires, limits });
            datagrams.extend(std::iter::repeat_n((origin, bytes), 1 + usize::from(is_first_cut)));
        }
        datagrams
    }
}

fn keep_if_newer<T>(latest: &mut Option<(Time, T)>, taken: Time, value: Option<T>) -> bool {
    let is_newer = latest.as_ref().is_none_or(|(last, _)| *last < taken);
    value.filter(|_| is_newer).map(|value| *latest = Some((taken, value))).is_some()
}

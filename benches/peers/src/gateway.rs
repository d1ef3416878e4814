//! The peers' gateway, one for each bus. It runs inside the plant, on the same device links as Poletop's own.
//!
//! It sends its samples at once, and twice if the voltage has just crossed the limit. It applies the newest limits that
//! any centre has sent, and the fail-safe when their lease ends.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use anyhow::{Context, Result};
use poletop_gateway::{Action, Instant, Lease, Source, Write};
use poletop_language::Number;
use poletop_plan::{DeviceName, NodeId};
use poletop_plant::{GatewayInfo, Plant, Rival};
use poletop_protocol::link::{Datagram, Route};
use poletop_record::Time;
use serde::{Deserialize, Serialize};

use crate::curtail::{Inverter, Model, Part, Power};
use crate::field::{BusPlace, HEARTBEAT, Heard, Limits, REVISION, Readings, encode};

/// In the cluster's folder.
pub const REPORTING_FILE: &str = "reporting.json";

/// Where and when gateways send their readings.
#[derive(Default, Serialize, Deserialize)]
pub struct Reporting {
    /// By site: the controllers at whose addresses the centres listen. With none, each sends to its own controller.
    pub centres: Vec<Vec<String>>,
    /// Whether they send only heartbeats while the voltage stays under the limit and no inverter is held back.
    pub by_exception: bool,
}

pub fn install(plant: &mut Plant, model: &Model, reporting: &Reporting) -> Result<()> {
    let mut buses = HashMap::new();
    for (site, parts) in model.sites.iter().enumerate() {
        for (index, part) in parts.iter().enumerate() {
            let places = part.buses.iter().zip(0..);
            buses.extend(places.map(|(bus, place)| (format!("bus/{bus}"), (site, part, (index, place)))));
        }
    }
    let make = |info: &GatewayInfo| -> Result<Box<dyn Rival>> {
        let &(site, part, bus) =
            buses.get(&*info.name).context("the peers need one gateway for each bus, and no other")?;
        Ok(Box::new(Gateway::new(info, (site, part, bus), reporting)))
    };
    let gateways = plant.gateways().map(make).collect::<Result<_>>()?;
    plant.start_rivals(gateways);
    Ok(())
}

struct Gateway {
    host: Arc<str>,
    contacts: Vec<NodeId>,
    by_exception: bool,
    next_heartbeat: Time,
    site: usize,
    bus: BusPlace,
    top: Number,
    was_over: bool,
    /// Each with its last write.
    inverters: Vec<(Inverter, Option<Write>)>,
    /// The samples that have not been sent.
    voltage: Option<Number>,
    powers: Vec<Heard>,
    has_samples: bool,
    last_order: u64,
    /// `None` once the lease has ended.
    expires: Option<Time>,
    actions: VecDeque<Action>,
}

impl Gateway {
    fn new(info: &GatewayInfo, (site, part, bus): (usize, &Part, BusPlace), reporting: &Reporting) -> Gateway {
        let inverters: Vec<_> = part.inverters_at(bus.1).iter().map(|&it| (part.inverters[it].clone(), None)).collect();
        Gateway {
            host: info.controller.clone(),
            contacts: match reporting.centres.get(site) {
                Some(centres) => centres.iter().map(|name| NodeId::of(name)).collect(),
                None => vec![NodeId::of(&info.controller)],
            },
            by_exception: reporting.by_exception,
            next_heartbeat: Time(0),
            site,
            bus,
            top: part.top,
            was_over: false,
            voltage: None,
            powers: vec![Heard::Nothing; inverters.len()],
            inverters,
            has_samples: false,
            last_order: 0,
            expires: None,
            actions: VecDeque::new(),
        }
    }

    fn send_samples(&mut self, now: Time) {
        let is_over = self.voltage.map_or(self.was_over, |pu| pu > self.top);
        let copies = 1 + usize::from(std::mem::replace(&mut self.was_over, is_over) != is_over);
        let powers = std::mem::replace(&mut self.powers, vec![Heard::Nothing; self.inverters.len()]);
        let is_calm = copies == 1 && !is_over && !powers.iter().any(|it| matches!(it, Heard::Held(..)));
        let readings = Readings { site: self.site, bus: self.bus, taken: now, voltage: self.voltage.take(), powers };
        if self.by_exception && is_calm && now < self.next_heartbeat {
            return;
        }
        self.next_heartbeat = now + HEARTBEAT;
        let bytes = encode(&readings);
        for &contact in &self.contacts {
            let datagram = || Action::Datagram(Datagram { to: Route::Contact(contact), bytes: bytes.clone() });
            self.actions.extend(std::iter::repeat_with(datagram).take(copies));
        }
    }
}

impl Rival for Gateway {
    fn handle_sample(&mut self, device: &DeviceName, input: &str, values: &[Number]) {
        let place = self.inverters.iter().position(|(inverter, _)| *inverter.id == *device.id);
        match (&*device.table, input, values, place) {
            ("bus", "voltage", &[pu], _) => self.voltage = Some(pu),
            ("inverter", "power", &[kw, held, ..], Some(place)) => {
                self.powers[place] = Heard::of(Some(Power { kw, held }), self.inverters[place].0.rated);
            }
            _ => return,
        }
        self.has_samples = true;
    }

    fn handle_datagram(&mut self, now: Time, bytes: &[u8]) {
        let Ok(Limits { order, expires, limits }) = postcard::from_bytes(bytes) else { return };
        // A centre that lacks a reading may only have lost it. If the other has too, the lease ends.
        let can_wait = self.contacts.len() > 1 && self.expires.is_some() && limits.contains(&None);
        if order <= self.last_order || expires <= now || can_wait {
            return;
        }
        (self.last_order, self.expires) = (order, Some(expires));
        for ((inverter, last), limit) in self.inverters.iter_mut().zip(limits) {
            let lease = Lease::new(inverter.failsafe(), Instant(expires.0 as i64));
            let (value, source) = limit.map_or((lease.failsafe, Source::Failsafe), |limit| (limit, Source::Rule));
            if let Some(last) = last.as_mut().filter(|last| (last.value, last.source) == (value, source)) {
                last.lease = Some(lease);
                let (device, output) = (last.device.clone(), last.output.clone());
                self.actions.push_back(Action::Renew { device, output, expires: lease.expires, taken: None });
                continue;
            }
            let write = Write {
                device: DeviceName { table: "inverter".into(), id: inverter.id.as_str().into() },
                output: "limit".into(),
                value,
                source,
                revision: REVISION,
                version: last.as_ref().map_or(1, |last| last.version + 1),
                host: self.host.clone(),
                lease: Some(lease),
                hold: None,
            };
            self.actions.push_back(Action::Write(last.insert(write).clone()));
        }
    }

    fn advance(&mut self, now: Time) -> Time {
        if std::mem::take(&mut self.has_samples) {
            self.send_samples(now);
        }
        if self.expires.take_if(|expires| *expires <= now).is_some() {
            for (inverter, last) in &mut self.inverters {
                let Some(last) = last else { continue };
                (last.value, last.source) = (inverter.failsafe(), Source::Lapse);
                self.actions.push_back(Action::Write(last.clone()));
            }
        }
        self.expires.unwrap_or(Time::NEVER)
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}

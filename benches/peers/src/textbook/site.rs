//! One controller of the imitation: it ships its readings as rows, and gives each inverter the least of its limits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_language::Number;

use super::Tally;
use super::head::Head;
use super::post::{Marks, Message, Post, Row, Table};
use crate::curtail::Model;
use crate::devices::{Device, Devices};
use crate::field::LEASE;

pub struct Site {
    index: usize,
    pub devices: Devices,
    shipped: BTreeMap<Device, Row>,
    /// By feeder.
    heads: BTreeMap<usize, Head>,
    /// By part and inverter.
    limits: BTreeMap<(usize, usize), Limits>,
    stirred: BTreeSet<(usize, usize)>,
}

#[derive(Default)]
struct Limits {
    rows: Table<Number>,
    marks: BTreeMap<Number, Marks>,
    in_force: Option<Number>,
    /// When the newest row that has been in force was derived.
    newest: Duration,
}

impl Site {
    pub fn new(index: usize, model: &Model) -> Site {
        let devices = Devices::new(model.sites[index].clone());
        let (shipped, heads, limits, stirred) = Default::default();
        Site { index, devices, shipped, heads, limits, stirred }
    }

    pub fn handle_datagram(&mut self, gateway: usize, datagram: &[u8], model: &Model, post: &mut Post) {
        self.devices.handle(gateway, datagram).into_iter().for_each(|device| self.ship(device, model, post));
    }

    fn ship(&mut self, device: Device, model: &Model, post: &mut Post) {
        let (part, row) = match device {
            Device::Bus(part, bus) => {
                (part, self.devices.voltages[part][bus].map(|(_, pu)| Row::Voltage((self.index, part, bus), pu)))
            }
            Device::Inverter(part, index) => {
                self.stirred.insert((part, index));
                let power =
                    self.devices.powers[part][index].filter(|_| self.devices.parts[part].inverters[index].shares);
                (part, power.map(|(_, power)| Row::Power((self.index, part, index), power)))
            }
        };
        let head = model.feeders[self.devices.parts[part].feeder].head;
        post.replace((self.index, head), row.and_then(|row| self.shipped.insert(device, row)), row, false);
    }

    pub fn handle_message(&mut self, Message { row, change, marks }: Message, model: &Model, post: &mut Post) {
        match row {
            Row::Voltage(place @ (site, part, _), pu) => {
                let feeder = model.sites[site][part].feeder;
                let head = self.heads.entry(feeder).or_default();
                head.voltages.change((pu, place), change);
                if head.has_crossed(model.feeders[feeder].top) {
                    head.derive(feeder, model, post);
                }
            }
            Row::Power(place @ (site, part, _), power) => {
                self.heads.entry(model.sites[site][part].feeder).or_default().powers.change((place, power), change);
            }
            Row::Limit((_, part, index), kw) => {
                let limits = self.limits.entry((part, index)).or_default();
                limits.rows.change(kw, change);
                limits.marks.extend((change > 0).then_some((kw, marks)));
                limits.marks.retain(|kw, _| limits.rows.rows().any(|row| row == *kw));
                self.stirred.insert((part, index));
            }
        }
    }

    pub fn tick(&mut self, model: &Model, post: &mut Post) {
        self.heads.iter_mut().for_each(|(feeder, head)| head.derive(*feeder, model, post));
    }

    /// Rows have no age, so each lease runs from now.
    pub fn actuate(&mut self, tally: &mut Tally) {
        for (part, index) in std::mem::take(&mut self.stirred) {
            let (limits, rated) =
                (self.limits.entry((part, index)).or_default(), self.devices.parts[part].inverters[index].rated);
            let least = limits.rows.rows().next().filter(|kw| *kw < rated);
            if let Some(marks) = least.filter(|_| least != limits.in_force).and_then(|kw| limits.marks.get(&kw)) {
                tally.setpoints += 1;
                tally.phantom += u64::from(marks.is_phantom);
                tally.backwards += u64::from(marks.derived < limits.newest);
                limits.newest = limits.newest.max(marks.derived);
            }
            limits.in_force = least;
            self.devices.set(part, index, Some(least.unwrap_or(rated)), self.devices.now + LEASE);
        }
    }
}

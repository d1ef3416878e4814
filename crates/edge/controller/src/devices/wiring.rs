//! Joins the inputs and outputs of a site's parts to its devices, keeping every claim that still fits.

use std::collections::BTreeMap;

use poletop_device::{ToDevice, Wanted};
use poletop_engine::watched_inputs;
use poletop_plan::{DeviceName, Part, Revision};

use super::link::{Destination, Link};
use super::{Claim, Device, Devices, InputState, OutputState};
use crate::Route;
use crate::outside::Outside;

/// One input, or one output, of one device.
#[derive(Clone, Copy)]
pub struct Port {
    pub(super) device: usize,
    pub(super) index: usize,
}

/// For each input and output of a part.
#[derive(Default)]
pub struct Wiring {
    pub inputs: Vec<Port>,
    pub outputs: Vec<Port>,
}

/// A part that uses the devices.
pub struct User<'a> {
    pub part: &'a Part,
    /// The revision of the slice that holds it, unless it has been superseded.
    pub current_in: Option<Revision>,
}

impl Devices {
    pub fn rewire<'a>(&mut self, users: impl Iterator<Item = User<'a>>, out: &mut Outside) -> Vec<Wiring> {
        let mut table = Table::default();
        let wirings = users.enumerate().map(|(node, user)| table.add(node as u32, &user)).collect();
        let old_links = std::mem::take(&mut self.links);
        for old in std::mem::take(&mut self.devices) {
            table.inherit(old, &old_links);
        }
        self.devices = table.devices;
        self.reconnect(old_links, table.released, out);

        let channels = self.devices.iter().enumerate().filter_map(|(at, device)| Some((device.claim.channel()?, at)));
        self.by_channel = channels.collect();
        self.peeks.clear();
        self.by_link_id = self.links.iter().enumerate().filter_map(|(at, link)| Some((link.id?, at))).collect();
        self.witness = self.devices.iter().position(|device| self.is_shared(device)).unwrap_or(0);
        self.has_unclaimed = true;
        wirings
    }

    fn reconnect(&mut self, old_links: Vec<Link>, released: Vec<(Destination, ToDevice)>, out: &mut Outside) {
        let mut old: BTreeMap<_, _> = old_links.into_iter().map(|link| (link.destination.clone(), link)).collect();
        for (destination, release) in released {
            old.entry(destination).and_modify(|link| link.send(release));
        }
        let mut numbers = BTreeMap::new();
        for device in &mut self.devices {
            let route = self.routes.devices.get(&device.name).copied().unwrap_or(Route { gateway: 0, shared: true });
            let alone = self.routes.link_per_device.then(|| device.name.clone());
            let destination = Destination { route, device: alone, is_watched: device.is_watched || !route.shared };
            device.link = *numbers.entry(destination).or_insert_with_key(|destination| {
                self.links.push(old.remove(destination).unwrap_or_else(|| Link::new(out.now, destination.clone())));
                self.links.len() - 1
            });
        }
        old.values_mut().for_each(|unused| unused.close(out));
    }

    pub(super) fn is_shared(&self, device: &Device) -> bool {
        self.links[device.link].destination.route.shared
    }
}

#[derive(Default)]
struct Table {
    devices: Vec<Device>,
    by_name: BTreeMap<DeviceName, usize>,
    released: Vec<(Destination, ToDevice)>,
}

impl Table {
    fn add(&mut self, node: u32, user: &User) -> Wiring {
        let mut wiring = Wiring::default();
        for (number, (input, is_watched)) in user.part.inputs.iter().zip(watched_inputs(user.part)).enumerate() {
            let device = self.device(&input.device, user);
            self.devices[device].is_watched |= is_watched;
            let wanted = Wanted { name: input.name.clone(), columns: input.columns.clone() };
            let inputs = &mut self.devices[device].inputs;
            let index = inputs.iter().position(|known| known.wanted == wanted).unwrap_or_else(|| {
                inputs.push(InputState { wanted, latest: None, feeds: Default::default() });
                inputs.len() - 1
            });
            inputs[index].feeds.push((node, number as u32));
            wiring.inputs.push(Port { device, index });
        }
        for output in &user.part.outputs {
            let device = self.device(&output.device, user);
            let outputs = &mut self.devices[device].outputs;
            let index = outputs.iter().position(|known| known.name == output.name).unwrap_or_else(|| {
                outputs.push(OutputState {
                    name: output.name.clone(),
                    in_force: None,
                    served: Default::default(),
                    is_current: false,
                });
                outputs.len() - 1
            });
            outputs[index].is_current |= user.current_in.is_some();
            wiring.outputs.push(Port { device, index });
        }
        wiring
    }

    fn device(&mut self, name: &DeviceName, user: &User) -> usize {
        let revision = user.current_in.unwrap_or(user.part.revision);
        let at = *self.by_name.entry(name.clone()).or_insert(self.devices.len());
        if at == self.devices.len() {
            let (inputs, outputs) = Default::default();
            self.devices.push(Device {
                name: name.clone(),
                link: 0,
                is_watched: false,
                is_leaving: true,
                revision,
                claim: Claim::None,
                peeked: None,
                inputs,
                outputs,
            });
        }
        self.devices[at].is_leaving &= user.current_in.is_none();
        self.devices[at].revision = self.devices[at].revision.max(revision);
        at
    }

    /// A claim lists its inputs and outputs in order, so it is made again if either list is different.
    fn inherit(&mut self, old: Device, old_links: &[Link]) {
        let Some(&at) = self.by_name.get(&old.name) else {
            let release = |channel| (old_links[old.link].destination.clone(), ToDevice::Release { channel });
            return self.released.extend(old.claim.channel().map(release));
        };
        let new = &mut self.devices[at];
        // Moving to the other connection takes a new epoch, which is not worth it only to be read less often.
        new.is_watched |= old.is_watched;
        new.peeked = old.peeked;
        let asks_the_same = new.is_watched == old.is_watched
            && new.inputs.iter().map(|input| &input.wanted).eq(old.inputs.iter().map(|input| &input.wanted))
            && new.outputs.iter().map(|output| &output.name).eq(old.outputs.iter().map(|output| &output.name));
        let still_stands = if old.claim.is_denied() { new.revision <= old.revision } else { asks_the_same };
        if still_stands {
            new.claim = old.claim;
        }
        for input in &mut new.inputs {
            input.latest = old.inputs.iter().find(|old| old.wanted == input.wanted).and_then(|old| old.latest.clone());
        }
        for output in &mut new.outputs {
            if let Some(old) = old.outputs.iter().find(|old| old.name == output.name) {
                (output.in_force, output.served) = (old.in_force, old.served);
            }
        }
    }
}

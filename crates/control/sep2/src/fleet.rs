//! Which clients and devices exist, whose they are, and all that the server holds for each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};

use imbl::Vector;

use crate::controls::Controls;
use crate::mirror::{self, Meter, Point, Posted};
use crate::request::Refusal;
use crate::subscriptions::Subscriber;
use crate::xml::{Fragment, Hex, Parsed};
use crate::{Device, FormKind, Lfdi, Output, Period, Reading, Refused, Role, Setpoint, Settings, Time};

/// For each device. The one that was posted to longest ago makes room, since some clients choose new mRIDs at each start.
const MOST_MIRRORS: usize = 8;

/// All of the server's state, with no I/O and no clock.
///
/// A client takes an empty list to mean that its controls are cancelled, and an empty default control to mean no limit. So
/// [expect](Fleet::expect) a device first, or write its setpoints before letting go of the lock under which it was put.
#[derive(Debug, Default)]
pub struct Fleet {
    pub(crate) settings: Settings,
    pub(crate) clients: HashMap<Lfdi, Client>,
    pub(crate) devices: HashMap<Lfdi, Served>,
    pub(crate) subscribers: HashMap<Lfdi, Subscriber>,
    /// Of the devices that are expected, and have not registered.
    pub(crate) unregistered: HashMap<Lfdi, Controls>,
    /// The point that each meter's mRID belongs to. The standard makes them unique across all clients.
    meters: HashMap<u128, (Lfdi, Hex)>,
}

#[derive(Debug)]
pub(crate) struct Client {
    pub(crate) role: Role,
    /// Both are in the order of their lists, and find any page of 100,000 without walking to it.
    pub(crate) devices: Vector<(Reverse<Time>, Lfdi)>,
    pub(crate) mirrors: Vector<(Reverse<Hex>, Lfdi)>,
    /// The requests that it has made lately, and the second of the last.
    pub(crate) spent: (u64, Time),
}

#[derive(Debug)]
pub(crate) struct Served {
    pub(crate) device: Device,
    pub(crate) controls: Controls,
    pub(crate) forms: BTreeMap<FormKind, Fragment>,
    /// The latest few, with the newest first.
    pub(crate) log: VecDeque<Logged>,
    pub(crate) mirrors: Vec<(Point, Vec<Meter>)>,
}

#[derive(Debug)]
pub(crate) struct Logged {
    pub(crate) id: u64,
    pub(crate) created: Time,
    pub(crate) children: Fragment,
}

impl Served {
    pub(crate) fn mirror(&self, mrid: Hex) -> Parsed<&(Point, Vec<Meter>)> {
        self.mirrors.iter().find(|(point, _)| point.mrid == mrid).ok_or(Refusal::NotFound)
    }
}

fn remove_sorted<T: Ord + Clone>(list: &mut Vector<T>, item: &T) {
    list.remove(list.binary_search(item).expect("its owner lists it"));
}

impl Fleet {
    pub fn configure(&mut self, settings: Settings) -> Result<(), Refused> {
        let Settings { capability_poll_s, devices_poll_s, assignments_poll_s, ders_poll_s, mirrors_poll_s, .. } =
            settings;
        if [capability_poll_s, devices_poll_s, assignments_poll_s, ders_poll_s, mirrors_poll_s].contains(&0) {
            return Err(Refused::Invalid("polls are a second apart at least"));
        }
        if settings.enterprise > 99_999_999 {
            return Err(Refused::Invalid("an enterprise number has eight digits at most"));
        }
        if std::mem::replace(&mut self.settings, settings) != settings {
            self.stir_all();
        }
        Ok(())
    }

    /// Lets the certificate with this LFDI connect. No other can, whoever signed it.
    pub fn admit(&mut self, client: Lfdi, role: Role) -> Result<(), Refused> {
        let new = Client { role, devices: Vector::new(), mirrors: Vector::new(), spent: (0, 0) };
        let held = self.clients.entry(client).or_insert(new);
        if role == Role::Direct && held.devices.iter().any(|(_, device)| *device != client) {
            return Err(Refused::NoAggregator(client));
        }
        held.role = role;
        Ok(())
    }

    /// Removes a client, and the devices that are still its own. Its open connections get nothing more.
    pub fn expel(&mut self, client: Lfdi) {
        for (_, device) in self.clients.get(&client).map(|client| client.devices.clone()).unwrap_or_default() {
            self.remove(device);
        }
        self.clients.remove(&client);
        self.end_subscriptions_of(client);
    }

    /// Adds a device or changes one. It keeps its setpoints and controls, but with a new owner it loses what the old one posted.
    pub fn put(&mut self, device: Device) -> Result<(), Refused> {
        self.check(&device)?;
        let (lfdi, owner) = (device.lfdi, device.owner);
        let entry = (Reverse(device.registered), lfdi);
        if let Ok(served) = self.owned(owner, lfdi) {
            let old = std::mem::replace(&mut served.device, device);
            remove_sorted(&mut self.client(owner).devices, &(Reverse(old.registered), lfdi));
        } else {
            let controls = self.take(lfdi).map(|served| served.controls);
            let controls = controls.or_else(|| self.unregistered.remove(&lfdi)).unwrap_or_default();
            let served = Served { device, controls, forms: BTreeMap::new(), log: VecDeque::new(), mirrors: Vec::new() };
            self.devices.insert(lfdi, served);
        }
        self.client(owner).devices.insert_ord(entry);
        self.stir(lfdi, true);
        Ok(())
    }

    /// A control that the device has read runs to its end.
    pub fn remove(&mut self, device: Lfdi) {
        self.take(device);
        self.unregistered.remove(&device);
    }

    /// From now on the device can be written, though no client sees it until it is put. One that was put is hidden again, and keeps its
    /// setpoints. The controls of a new one are withheld until [`Fleet::publish`].
    pub fn expect(&mut self, device: Lfdi) {
        let known = self.take(device).map(|served| served.controls);
        self.unregistered.entry(device).or_insert_with(|| known.unwrap_or_else(Controls::withheld));
    }

    /// All of its setpoints have been written, so the device may read its controls.
    pub fn publish(&mut self, device: Lfdi) -> Result<(), Refused> {
        self.controls(device).map(|controls| controls.is_withheld = false)
    }

    /// When a device that has been put last read its controls.
    pub fn last_poll(&self, device: Lfdi) -> Result<Option<Time>, Refused> {
        self.devices.get(&device).map(|served| served.controls.polled).ok_or(Refused::NoDevice(device))
    }

    /// In order to change them.
    fn controls(&mut self, device: Lfdi) -> Result<&mut Controls, Refused> {
        self.stir(device, false);
        let registered = self.devices.get_mut(&device).map(|served| &mut served.controls);
        registered.or_else(|| self.unregistered.get_mut(&device)).ok_or(Refused::NoDevice(device))
    }

    pub fn device(&self, device: Lfdi) -> Option<&Device> {
        self.devices.get(&device).map(|served| &served.device)
    }

    /// Sets, renews or withdraws an output's value. The device learns of it at its next poll.
    pub fn write(&mut self, device: Lfdi, output: Output, setpoint: Setpoint) -> Result<(), Refused> {
        self.controls(device)?.write(output, setpoint)
    }

    /// Replaces the device's schedule. A period that is unchanged keeps its control.
    pub fn schedule(&mut self, device: Lfdi, periods: Vec<Period>) -> Result<(), Refused> {
        self.controls(device)?.set_schedule(periods)
    }

    fn check(&self, device: &Device) -> Result<(), Refused> {
        let Device { lfdi, owner, terms, .. } = *device;
        let is_sound = |id: &String| id.chars().count() <= 32 && !id.contains(char::is_control);
        if self.clients.get(&owner).ok_or(Refused::NoClient(owner))?.role == Role::Direct && lfdi != owner {
            Err(Refused::NoAggregator(owner))
        } else if terms.poll_s == 0 || terms.post_s == 0 {
            Err(Refused::Invalid("polls and posts are a second apart at least"))
        } else if u64::from(terms.lease_s) < terms.least_lease_s() {
            Err(Refused::ShortLease { lease_s: terms.lease_s, least_s: terms.least_lease_s() })
        } else if !device.connection_point.iter().all(is_sound) {
            Err(Refused::Invalid("a connection point has 32 printable characters at most"))
        } else {
            Ok(())
        }
    }

    pub(crate) fn client(&mut self, client: Lfdi) -> &mut Client {
        self.clients.get_mut(&client).expect("it has been admitted")
    }

    fn take(&mut self, device: Lfdi) -> Option<Served> {
        self.stir(device, true);
        while let Some((point, _)) = self.devices.get(&device)?.mirrors.last() {
            self.remove_mirror(device, point.mrid);
        }
        let served = self.devices.remove(&device)?;
        remove_sorted(&mut self.client(served.device.owner).devices, &(Reverse(served.device.registered), device));
        Some(served)
    }

    /// The one way from a client to a device.
    pub(crate) fn owned(&mut self, client: Lfdi, device: Lfdi) -> Parsed<&mut Served> {
        self.devices.get_mut(&device).filter(|served| served.device.owner == client).ok_or(Refusal::NotFound)
    }

    /// Adds or replaces a point of a device that exists, with all of the post or none of it.
    pub(crate) fn post_mirror(&mut self, point: Point, post: &[Posted]) -> Parsed<Vec<Reading>> {
        let (device, mrid) = (point.device, point.mrid);
        if post.iter().any(|posted| self.meters.get(&posted.mrid).is_some_and(|(owner, _)| *owner != device)) {
            return Err(Refusal::Conflict);
        }
        let served = &self.devices[&device];
        let (meters, mut readings) = point.take(served.mirror(mrid).map_or(&[], |(_, meters)| meters), post)?;
        let is_full = served.mirror(mrid).is_err() && served.mirrors.len() == MOST_MIRRORS;
        self.remove_mirror(device, if is_full { served.mirrors[0].0.mrid } else { mrid });

        self.meters.extend(meters.iter().map(|meter| (meter.mrid, (device, mrid))));
        let served = self.devices.get_mut(&device).expect("it was found above");
        served.mirrors.push((point, meters));
        readings.iter_mut().for_each(|it| mirror::note_declarations(&served.mirrors, it));
        let owner = served.device.owner;
        self.client(owner).mirrors.insert_ord((Reverse(mrid), device));
        Ok(readings)
    }

    pub(crate) fn remove_mirror(&mut self, device: Lfdi, mrid: Hex) {
        let Some(served) = self.devices.get_mut(&device) else { return };
        let Some(place) = served.mirrors.iter().position(|(point, _)| point.mrid == mrid) else { return };
        let (owner, (_, meters)) = (served.device.owner, served.mirrors.remove(place));
        for meter in meters {
            if self.meters.get(&meter.mrid) == Some(&(device, mrid)) {
                self.meters.remove(&meter.mrid);
            }
        }
        remove_sorted(&mut self.client(owner).mirrors, &(Reverse(mrid), device));
    }
}

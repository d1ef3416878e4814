//! Which clients and devices exist, whose they are, and all that the server holds for each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::controls::{Controls, Told};
use crate::mirror::{self, Meter, Point, Posted};
use crate::request::Refusal;
use crate::subscriptions::Subscriber;
use crate::xml::{Fragment, Hex, Parsed};
use crate::{Device, FormKind, Lfdi, Output, Period, Reading, Refused, Role, Setpoint, Settings, Store, Time};

/// For each device. The one that was posted to longest ago makes room, since some clients choose new mRIDs at each start.
const MOST_MIRRORS: usize = 64;
/// A client is kept waiting for controls that are withheld at most once in this long.
const WAITS_APART_S: Time = 60;

/// All of the server's state, with no I/O and no clock.
///
/// A client takes an empty list to mean that its controls are cancelled, and an empty default control to mean no limit. So
/// [expect](Fleet::expect) a device first, or write its setpoints before letting go of the lock under which it was put.
/// One that cannot find a device forgets its default, so a device that it has read stays on its list for as long as it is admitted.
#[derive(Debug, Default)]
pub struct Fleet {
    pub(crate) settings: Settings,
    pub(crate) clients: HashMap<Lfdi, Client>,
    pub(crate) devices: HashMap<Lfdi, Served>,
    pub(crate) subscribers: HashMap<Lfdi, Subscriber>,
    /// Of the devices that are expected, and have not registered.
    pub(crate) unregistered: HashMap<Lfdi, Controls>,
    /// Those among them that are put as soon as they are published.
    put_off: HashMap<Lfdi, Device>,
    /// By device, for each client that has been shut out of it. Such a client gets only its default.
    pub(crate) former: HashMap<Lfdi, Vec<Served>>,
    /// The device that first declared each meter's mRID.
    meters: HashMap<u128, Lfdi>,
    pub(crate) store: Store,
}

#[derive(Debug)]
pub(crate) struct Client {
    pub(crate) role: Role,
    /// Both are in the order of their lists, and find any page of 100,000 without walking to it.
    pub(crate) devices: Vector<(Reverse<Time>, Lfdi)>,
    pub(crate) mirrors: Vector<(Reverse<Hex>, Lfdi)>,
    /// The requests that it has made lately, and the second of the last.
    pub(crate) spent: (u64, Time),
    /// When it last began to wait for controls that were withheld.
    waited: Time,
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

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Logged {
    pub(crate) id: u64,
    pub(crate) created: Time,
    pub(crate) children: Fragment,
}

impl Served {
    fn new(device: Device, controls: Controls) -> Served {
        Served { device, controls, forms: BTreeMap::new(), log: VecDeque::new(), mirrors: Vec::new() }
    }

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
        let new = Client { role, devices: Vector::new(), mirrors: Vector::new(), spent: (0, 0), waited: 0 };
        let held = self.clients.entry(client).or_insert(new);
        let is_its_own = |device| self.devices.get(device).is_some_and(|it| it.device.owner == client);
        if role == Role::Direct && held.devices.iter().any(|(_, device)| *device != client && is_its_own(device)) {
            return Err(Refused::NoAggregator(client));
        }
        held.role = role;
        Ok(())
    }

    /// Removes a client, and the devices that are still its own. Its open connections get nothing more.
    pub fn expel(&mut self, client: Lfdi) {
        for (_, device) in self.clients.get(&client).map(|client| client.devices.clone()).unwrap_or_default() {
            if self.owned(client, device).is_ok() {
                self.remove(device);
            }
            self.take_former(client, device);
        }
        self.clients.remove(&client);
        self.end_subscriptions_of(client);
    }

    pub fn expel_all_but(&mut self, stays: impl Fn(&Lfdi) -> bool) {
        Vec::from_iter(self.clients.keys().copied().filter(|it| !stays(it))).into_iter().for_each(|it| self.expel(it));
    }

    /// Adds a device or changes one. It keeps its setpoints, but with a new owner it loses what the old one posted.
    pub fn put(&mut self, device: Device) -> Result<(), Refused> {
        self.check(&device)?;
        let (lfdi, owner, store) = (device.lfdi, device.owner, self.store.clone());
        match self.owned(owner, lfdi) {
            Ok(served) if served.device == device => return Ok(()),
            Ok(served) => {
                let entry = (Reverse(device.registered), lfdi);
                let old = std::mem::replace(&mut served.device, device);
                remove_sorted(&mut self.client(owner).devices, &(Reverse(old.registered), lfdi));
                self.client(owner).devices.insert_ord(entry);
            }
            Err(_) => {
                let mut controls = self.take(lfdi).or_else(|| self.unregistered.remove(&lfdi)).unwrap_or_default();
                if let Some(former) = self.take_former(owner, lfdi) {
                    controls.take_over(former);
                }
                self.list(Served::new(device, controls), false);
            }
        }
        self.devices.get_mut(&lfdi).expect("it has been listed").keep_the_device(&store, false);
        self.stir(lfdi, true);
        Ok(())
    }

    /// The same for one that is expected. An aggregator that is refused one device's controls goes on to no other's. So if it is at
    /// work already, it is not shown a new device until that has been published.
    pub fn put_once_known(&mut self, device: Device) -> Result<(), Refused> {
        self.check(&device)?;
        let is_new = self.unregistered.get(&device.lfdi).is_some_and(Controls::is_unknown);
        let has_others = self.clients.get(&device.owner).is_some_and(|it| it.spent.1 > 0 && !it.devices.is_empty());
        if is_new && has_others && !self.former.contains_key(&device.lfdi) {
            self.put_off.insert(device.lfdi, device);
            return Ok(());
        }
        self.put(device)
    }

    /// If its client has read its controls, they are cancelled and it keeps the default.
    pub fn remove(&mut self, device: Lfdi) {
        self.take(device);
        self.unregistered.remove(&device);
    }

    pub fn remove_all_but(&mut self, stays: impl Fn(&Lfdi) -> bool) {
        let all = self.devices.keys().chain(self.unregistered.keys());
        Vec::from_iter(all.copied().filter(|it| !stays(it))).into_iter().for_each(|it| self.remove(it));
    }

    /// From now on the device can be written, though no client sees it until it is put. One that was put is removed, and keeps its
    /// setpoints. The controls of a new one are withheld until [`Fleet::publish`].
    pub fn expect(&mut self, device: Lfdi) {
        let known = self.take(device);
        self.unregistered.entry(device).or_insert_with(|| known.unwrap_or(Controls::withheld(device, Told::default())));
    }

    /// Forgets its setpoints. Until [`Fleet::publish`], its client is told what it was last told.
    pub fn withhold(&mut self, device: Lfdi) -> Result<(), Refused> {
        self.change_controls(device, Controls::withhold)
    }

    /// All of its setpoints have been written, so its controls follow them.
    pub fn publish(&mut self, device: Lfdi) -> Result<(), Refused> {
        self.change_controls(device, Controls::publish)?;
        self.put_off.remove(&device).map_or(Ok(()), |device| self.put(device))
    }

    /// When a device that has been put last read its controls.
    pub fn last_poll(&self, device: Lfdi) -> Result<Option<Time>, Refused> {
        self.devices.get(&device).map(|served| served.controls.polled).ok_or(Refused::NoDevice(device))
    }

    /// The device as it was put, if its client has ever read its controls or its default.
    pub fn served(&self, device: Lfdi) -> Option<&Device> {
        self.devices.get(&device).filter(|served| served.controls.is_read()).map(|served| &served.device)
    }

    fn change_controls<T>(&mut self, device: Lfdi, change: impl FnOnce(&mut Controls) -> T) -> Result<T, Refused> {
        self.stir(device, false);
        let Some(served) = self.devices.get_mut(&device) else {
            return self.unregistered.get_mut(&device).map(change).ok_or(Refused::NoDevice(device));
        };
        let outcome = change(&mut served.controls);
        served.keep_the_controls(&self.store);
        Ok(outcome)
    }

    pub fn device(&self, device: Lfdi) -> Option<&Device> {
        self.devices.get(&device).map(|served| &served.device)
    }

    /// Sets, renews or withdraws an output's value. The device learns of it at its next poll.
    pub fn write(&mut self, device: Lfdi, output: Output, setpoint: Setpoint) -> Result<(), Refused> {
        self.change_controls(device, |controls| controls.write(output, setpoint))??;
        // Its equipment may still be with an earlier client, which a stop must reach too.
        for former in self.former.get_mut(&device).into_iter().flatten() {
            former.controls.set_failsafe(output, setpoint.failsafe);
            former.keep_the_controls(&self.store);
        }
        Ok(())
    }

    /// Replaces the device's schedule. A period that is unchanged keeps its control.
    pub fn schedule(&mut self, device: Lfdi, periods: Vec<Period>) -> Result<(), Refused> {
        self.change_controls(device, |controls| controls.set_schedule(periods))?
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

    pub(crate) fn list(&mut self, served: Served, is_shut_out: bool) {
        let Device { lfdi, owner, registered, .. } = served.device;
        served.mirrors.iter().for_each(|(_, meters)| self.claim(lfdi, meters));
        let client = self.client(owner);
        client.devices.insert_ord((Reverse(registered), lfdi));
        served.mirrors.iter().for_each(|(point, _)| client.mirrors.insert_ord((Reverse(point.mrid), lfdi)));
        match is_shut_out {
            true => self.former.entry(lfdi).or_default().push(served),
            false => drop(self.devices.insert(lfdi, served)),
        }
    }

    fn unlist(&mut self, served: &Served) {
        let Device { lfdi, owner, registered, .. } = served.device;
        let client = self.client(owner);
        remove_sorted(&mut client.devices, &(Reverse(registered), lfdi));
        served.mirrors.iter().for_each(|(point, _)| remove_sorted(&mut client.mirrors, &(Reverse(point.mrid), lfdi)));
        served.mirrors.iter().for_each(|(_, meters)| self.release(lfdi, meters));
        served.delete_its_records(&self.store);
    }

    fn claim(&mut self, device: Lfdi, meters: &[Meter]) {
        for meter in meters {
            self.meters.entry(meter.mrid).or_insert(device);
        }
    }

    fn release(&mut self, device: Lfdi, meters: &[Meter]) {
        for meter in meters {
            if self.meters.get(&meter.mrid) == Some(&device) {
                self.meters.remove(&meter.mrid);
            }
        }
    }

    /// Takes a device from its client.
    fn take(&mut self, device: Lfdi) -> Option<Controls> {
        self.stir(device, self.served(device).is_none());
        self.put_off.remove(&device);
        let mut served = self.devices.remove(&device)?;
        self.unlist(&served);
        if served.controls.is_read() {
            let mut former = Served::new(served.device, served.controls.part_with_its_client());
            former.keep_the_device(&self.store, true);
            self.list(former, true);
        }
        Some(served.controls)
    }

    fn take_former(&mut self, client: Lfdi, device: Lfdi) -> Option<Controls> {
        let all = self.former.get_mut(&device)?;
        let former = all.swap_remove(all.iter().position(|it| it.device.owner == client)?);
        if all.is_empty() {
            self.former.remove(&device);
        }
        self.unlist(&former);
        Some(former.controls)
    }

    /// The one way from a client to a device that it may change.
    pub(crate) fn owned(&mut self, client: Lfdi, device: Lfdi) -> Parsed<&mut Served> {
        let is_shut_out = self.former.get(&device).into_iter().flatten().any(|it| it.device.owner == client);
        let refusal = if is_shut_out { Refusal::Forbidden } else { Refusal::NotFound };
        self.devices.get_mut(&device).filter(|served| served.device.owner == client).ok_or(refusal)
    }

    /// And the one way to a device that it may read.
    pub(crate) fn shown(&self, client: Lfdi, device: Lfdi) -> Parsed<&Served> {
        let mut all = self.devices.get(&device).into_iter().chain(self.former.get(&device).into_iter().flatten());
        all.find(|served| served.device.owner == client).ok_or(Refusal::NotFound)
    }

    /// The same, for what reading it changes.
    pub(crate) fn show<T>(&mut self, client: Lfdi, device: Lfdi, read: impl FnOnce(&mut Served) -> T) -> Parsed<T> {
        let mut all =
            self.devices.get_mut(&device).into_iter().chain(self.former.get_mut(&device).into_iter().flatten());
        let served = all.find(|served| served.device.owner == client).ok_or(Refusal::NotFound)?;
        let outcome = read(served);
        served.keep_the_controls(&self.store);
        Ok(outcome)
    }

    /// Controls that are withheld usually come within seconds. But an aggregator must not wait for each of a dark area's in turn.
    pub(crate) fn is_worth_waiting_for(&mut self, client: Lfdi, device: Lfdi, most_s: Time, now: Time) -> bool {
        if !self.shown(client, device).is_ok_and(|served| served.controls.is_withheld()) {
            return false;
        }
        let waited = &mut self.client(client).waited;
        if now - *waited >= WAITS_APART_S.max(most_s) {
            *waited = now;
        }
        now - *waited < most_s
    }

    /// Adds or replaces a point of a device that exists, with all of the post or none of it.
    ///
    /// CSIP-AUS has a point refuse a change to another's meter. Nothing here needs mRIDs to differ, so that is all that is refused: never
    /// a new point or a reading, and not a second try. Then no client can silence another by taking its names.
    pub(crate) fn post_mirror(&mut self, point: Point, post: &[Posted]) -> Parsed<Vec<Reading>> {
        let (device, mrid) = (point.device, point.mrid);
        let served = &self.devices[&device];
        let old = served.mirror(mrid).ok();
        let (meters, mut readings) = point.take(old.map_or(&[], |(_, meters)| meters), post)?;
        let is_anothers = |meter: &&Meter| self.meters.get(&meter.mrid).is_some_and(|holder| *holder != device);
        let is_a_change = |meter: &&Meter| old.is_some_and(|(_, its)| its.iter().all(|it| it.mrid != meter.mrid));
        let taken =
            Vec::from_iter(meters.iter().filter(|it| readings.is_empty() && is_a_change(it) && is_anothers(it)));
        if let Some(Meter { mrid, .. }) = taken.first() {
            taken.iter().for_each(|meter| _ = self.meters.remove(&meter.mrid));
            return Err(Refusal::Invalid(format!("another device has a meter with the mRID {mrid:X}")));
        }
        let is_as_it_was = old.is_some_and(|(it, its)| *it == point && meters.iter().all(|meter| its.contains(meter)));
        let is_full = old.is_none() && served.mirrors.len() == MOST_MIRRORS;
        self.remove_mirror(device, if is_full { served.mirrors[0].0.mrid } else { mrid });

        self.claim(device, &meters);
        let served = self.devices.get_mut(&device).expect("it was found above");
        served.mirrors.push((point, meters));
        if !is_as_it_was {
            served.keep_the_mirrors(&self.store);
        }
        readings.iter_mut().for_each(|it| mirror::note_declarations(&served.mirrors, it));
        let owner = served.device.owner;
        self.client(owner).mirrors.insert_ord((Reverse(mrid), device));
        Ok(readings)
    }

    pub(crate) fn remove_mirror(&mut self, device: Lfdi, mrid: Hex) {
        let Some(served) = self.devices.get_mut(&device) else { return };
        let Some(place) = served.mirrors.iter().position(|(point, _)| point.mrid == mrid) else { return };
        let (owner, (_, meters)) = (served.device.owner, served.mirrors.remove(place));
        self.release(device, &meters);
        remove_sorted(&mut self.client(owner).mirrors, &(Reverse(mrid), device));
    }
}

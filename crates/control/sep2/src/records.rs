//! What of the fleet is kept in the [`Store`], and how a new start takes it up.
//!
//! Each record is of one client's view of one device. Setpoints are not kept, so all controls are withheld until they are written again.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;

use crate::controls::{Controls, Told};
use crate::fleet::{Logged, Served};
use crate::mirror::{Meter, Point};
use crate::subscriptions::Wish;
use crate::xml::Fragment;
use crate::{Device, Fleet, FormKind, Left, Lfdi, Role, Store};

const DEVICE: &str = "device";
const CONTROLS: &str = "controls";
const FORMS: &str = "forms";
const MIRRORS: &str = "mirrors";
pub(crate) const SUBSCRIPTION: &str = "subscription";

/// A client, and a device.
type Key = (Lfdi, Lfdi);

impl Served {
    fn keep(&self, store: &Store, kind: &'static str, record: impl Serialize) {
        let Device { owner, lfdi, .. } = self.device;
        store.put(kind, format_args!("{owner}/{lfdi}"), &((owner, lfdi), record));
    }

    pub(crate) fn keep_the_device(&mut self, store: &Store, is_shut_out: bool) {
        self.keep(store, DEVICE, (&self.device, is_shut_out));
        self.controls.is_unkept = true;
        self.keep_the_controls(store);
    }

    pub(crate) fn keep_the_controls(&mut self, store: &Store) {
        if std::mem::take(&mut self.controls.is_unkept) {
            self.keep(store, CONTROLS, &self.controls.told);
        }
    }

    pub(crate) fn keep_the_forms(&self, store: &Store) {
        self.keep(store, FORMS, (&self.forms, &self.log));
    }

    pub(crate) fn keep_the_mirrors(&self, store: &Store) {
        self.keep(store, MIRRORS, &self.mirrors);
    }

    pub(crate) fn delete_its_records(&self, store: &Store) {
        let Device { owner, lfdi, .. } = self.device;
        [DEVICE, CONTROLS, FORMS, MIRRORS].iter().for_each(|kind| store.delete(kind, format_args!("{owner}/{lfdi}")));
    }
}

impl Fleet {
    /// Call it once the fleet has its settings and its receivers, and nothing else. Every client comes back as an aggregator, so admit
    /// each again and [expel](Fleet::expel_all_but) the rest before any is served.
    pub fn recall(&mut self, store: Store, left: &mut Left) {
        let mut told = BTreeMap::<Key, Told>::from_iter(left.take(CONTROLS));
        let mut forms = BTreeMap::<Key, (BTreeMap<FormKind, Fragment>, VecDeque<Logged>)>::from_iter(left.take(FORMS));
        let mut mirrors = BTreeMap::<Key, Vec<(Point, Vec<Meter>)>>::from_iter(left.take(MIRRORS));
        for (key @ (client, lfdi), (device, is_shut_out)) in left.take::<(Key, (Device, bool))>(DEVICE) {
            self.admit(client, Role::Aggregator).expect("an aggregator may have any device");
            let mut controls = Controls::withheld(lfdi, told.remove(&key).unwrap_or_default());
            if is_shut_out {
                controls.publish_if_known();
            }
            let ((forms, log), mirrors) =
                (forms.remove(&key).unwrap_or_default(), mirrors.remove(&key).unwrap_or_default());
            self.list(Served { device, controls, forms, log, mirrors }, is_shut_out);
        }
        let wishes = left.take::<(Lfdi, Wish)>(SUBSCRIPTION).into_iter();
        let refused = Vec::from_iter(wishes.filter(|(client, wish)| self.subscribe(*client, wish.clone()).is_err()));
        refused.iter().for_each(|(client, wish)| store.delete(SUBSCRIPTION, wish.topic.href(*client)));
        self.store = store;
    }

    /// The disk may be behind what clients were told. So nothing that was recalled is repeated until its device is [published](Fleet::publish).
    pub fn doubt_what_was_recalled(&mut self) {
        for served in self.devices.values_mut().filter(|it| it.controls.is_withheld()) {
            served.controls.doubt();
            served.keep_the_controls(&self.store);
        }
    }
}

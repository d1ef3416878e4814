//! A list whose items can be found by their device, since a gateway may have tens of thousands.

use std::ops::{Deref, DerefMut};

use poletop_plan::{DeviceName, Snug};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub trait OfDevice {
    /// It never changes.
    fn device(&self) -> &DeviceName;
}

#[derive(Clone, Debug)]
pub struct ByDevice<T> {
    items: Vec<T>,
    places: FxHashMap<DeviceName, SmallVec<[usize; 2]>>,
}

impl<T: OfDevice> ByDevice<T> {
    /// The place of the device's first item that passes this test.
    pub fn place(&self, device: &DeviceName, test: impl Fn(&T) -> bool) -> Option<usize> {
        self.places.get(device)?.iter().copied().find(|&place| test(&self.items[place]))
    }

    pub fn find(&self, device: &DeviceName, test: impl Fn(&T) -> bool) -> Option<&T> {
        self.place(device, test).map(|place| &self.items[place])
    }

    pub fn find_mut(&mut self, device: &DeviceName, test: impl Fn(&T) -> bool) -> Option<&mut T> {
        self.place(device, test).map(|place| &mut self.items[place])
    }

    pub fn push(&mut self, item: T) {
        self.places.entry(item.device().clone()).or_default().push(self.items.len());
        self.items.push_snug(item);
    }

    pub fn retain(&mut self, stays: impl Fn(&T) -> bool) {
        if !self.items.iter().all(&stays) {
            *self = self.take().into_iter().filter(stays).collect();
        }
    }

    /// Leaves it empty.
    pub fn take(&mut self) -> Vec<T> {
        std::mem::take(self).items
    }
}

impl<T: OfDevice> FromIterator<T> for ByDevice<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut all = ByDevice::default();
        items.into_iter().for_each(|item| all.push(item));
        all
    }
}

impl<T> Default for ByDevice<T> {
    fn default() -> Self {
        ByDevice { items: Vec::new(), places: FxHashMap::default() }
    }
}

impl<T> Deref for ByDevice<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T> DerefMut for ByDevice<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items
    }
}

impl<'a, T> IntoIterator for &'a mut ByDevice<T> {
    type Item = &'a mut T;
    type IntoIter = std::slice::IterMut<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.iter_mut()
    }
}

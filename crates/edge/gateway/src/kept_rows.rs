//! The stamped rows that a gateway has of its devices' `kept` states, whether or not its assignment declares those.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::kept::{Drops, Memo, SavedState, Series, Stamp, Writer};
use poletop_plan::{DeviceName, Revision};

use crate::by_device::{ByDevice, OfDevice};

pub type Columns = Vec<(Arc<str>, Number)>;

#[derive(Clone, Debug)]
pub struct Rows {
    rows: ByDevice<SavedState>,
    drops: Drops,
    /// The rows that had been set, and that a drop has voided in this start.
    voided: ByDevice<SavedState>,
    /// Its permit is the latest of this start, unless that is in doubt.
    pub writer: Writer,
    edition: u64,
}

impl OfDevice for SavedState {
    fn device(&self) -> &DeviceName {
        &self.device
    }
}

impl Rows {
    /// `boot` is random, and new at each start.
    pub fn new(on_disk: &[SavedState], boot: u64) -> Rows {
        let writer = Writer { start: (boot ^ boot >> 32) as u32, permit: None };
        Rows {
            rows: on_disk.iter().cloned().collect(),
            drops: Drops::default(),
            voided: ByDevice::default(),
            writer,
            edition: 0,
        }
    }

    /// Rises with each change to any row.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn all(&self) -> &[SavedState] {
        &self.rows
    }

    pub fn find(&self, device: &DeviceName, name: &str) -> Option<&SavedState> {
        self.rows.find(device, |row| *row.name == *name)
    }

    pub fn find_by(&self, device: &DeviceName, is_it: impl Fn(&SavedState) -> bool) -> Option<&SavedState> {
        self.rows.find(device, is_it)
    }

    /// What the output's command was last given under, unless some state may have begun afresh since.
    pub fn given_under(&self, device: &DeviceName, output: &str) -> Option<Number> {
        Memo::GivenUnder.of(self.find(device, output).filter(|row| !self.drops.has_any_after(row.stamp.revision()))?)
    }

    /// Forgets the rows that these void, and takes no such row from now on.
    pub fn follow(&mut self, drops: &Drops) {
        self.drops.clone_from(drops);
        for row in self.rows.iter().filter(|row| drops.voids(row) && row.stamp.is_set()) {
            match self.voided.find_mut(&row.device, |it| it.name == row.name) {
                Some(earlier) => *earlier = row.clone(),
                None => self.voided.push(row.clone()),
            }
        }
        self.retain(|row| !drops.voids(row));
    }

    pub fn retain(&mut self, stays: impl Fn(&SavedState) -> bool) {
        let before = self.rows.len();
        self.rows.retain(stays);
        self.edition += u64::from(self.rows.len() < before);
    }

    /// Gives a state that has no row one that is unset. Or it follows the one that was voided, since the keepers may lose that drop.
    pub fn begin(&mut self, device: &DeviceName, name: &Arc<str>, starts: Columns, revision: Revision) {
        let mut stamp = Stamp::unset(revision);
        if let Some(voided) = self.voided.find(device, |row| row.name == *name) {
            stamp = voided.stamp.clone();
            stamp.advance(self.writer, revision);
        }
        self.put(SavedState { device: device.clone(), name: name.clone(), columns: starts, stamp });
    }

    /// The row is then later than every copy that the gateway knows of, even if its values are the same.
    pub fn set(&mut self, device: &DeviceName, name: &Arc<str>, columns: Columns, revision: Revision) {
        let mut stamp = self.find(device, name).map(|row| row.stamp.clone()).unwrap_or_default();
        stamp.advance(self.writer, revision);
        self.put(SavedState { device: device.clone(), name: name.clone(), columns, stamp });
    }

    /// Says whether the copy has replaced the row, or is the first.
    pub fn take(&mut self, copy: &SavedState, current: Option<Series>) -> bool {
        if self.drops.voids(copy) {
            return false;
        }
        let own = self.find(&copy.device, &copy.name);
        let mut row = own.unwrap_or(copy).clone();
        let is_taken = own.is_none() || row.merge(copy, current);
        self.put(row);
        is_taken
    }

    /// Stamps again, under the permit, each row of these devices that was changed without one. A copy from before then is
    /// then surely the earlier.
    pub fn confirm(&mut self, is_permitted: impl Fn(&DeviceName) -> bool) {
        for row in self.rows.iter_mut().filter(|row| row.stamp.lacks_a_permit() && is_permitted(&row.device)) {
            let mut stamp = row.stamp.clone();
            stamp.advance(self.writer, stamp.revision());
            if !stamp.lacks_a_permit() {
                (row.stamp, self.edition) = (stamp, self.edition + 1);
            }
        }
    }

    fn put(&mut self, new: SavedState) {
        match self.rows.find_mut(&new.device, |row| row.name == new.name) {
            _ if self.drops.voids(&new) => return,
            Some(row) if *row == new => return,
            Some(row) => *row = new,
            None => self.rows.push(new),
        }
        self.edition += 1;
    }
}

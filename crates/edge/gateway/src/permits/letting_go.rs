//! A holder lets go of the devices that are no longer its own: first its driver does, and then it gives the keepers its word.

use std::collections::BTreeSet;

use poletop_plan::DeviceName;
use poletop_plan::permit::{LetGo, Terms};

use crate::Action;
use crate::outside::Outside;

#[derive(Clone, Debug, Default)]
pub struct LettingGo {
    /// The devices that the latest permit makes it the holder of, in order.
    held: Vec<DeviceName>,
    /// Those of them that no gateway is known to want.
    unwanted: BTreeSet<DeviceName>,
    /// The devices that the driver has yet to let go of.
    leaving: BTreeSet<DeviceName>,
    /// Those of them that it has been told it may wait for, until they take their fail-safes.
    awaited: BTreeSet<DeviceName>,
    /// Made once for each permit, since it takes a signature.
    word: Option<LetGo>,
}

impl LettingGo {
    pub fn follow(&mut self, terms: &Terms) {
        (self.held, self.unwanted, self.word) = (terms.held.clone(), terms.removed(), None);
    }

    pub fn held(&self) -> &[DeviceName] {
        &self.held
    }

    /// Whether nobody else may write to the device, though it is no longer this gateway's.
    pub fn holds(&self, device: &DeviceName) -> bool {
        self.held.binary_search(device).is_ok()
    }

    /// Whether it holds the device, and nobody is kept waiting until that has its fail-safe.
    pub fn may_wait_for(&self, device: &DeviceName) -> bool {
        self.unwanted.contains(device)
    }

    pub fn await_driver(&mut self, device: DeviceName) {
        self.leaving.insert(device);
    }

    pub fn note_let_go(&mut self, device: &DeviceName) {
        self.leaving.remove(device);
    }

    pub fn is_under_way(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Whether the driver has let go of all but those that it may wait for.
    pub fn driver_has_finished(&self) -> bool {
        self.leaving.is_subset(&self.awaited)
    }

    /// Whether the driver must first finish letting go, since these terms do not keep all those devices from other writers.
    pub fn must_finish_before(&self, terms: &Terms) -> bool {
        self.is_under_way() && !self.leaving.is_subset(&terms.removed())
    }

    /// The driver is to wait only for what these terms allow. Says whether it was waiting for any.
    pub fn hurry_the_driver(&mut self, terms: &Terms, out: &mut Outside) -> bool {
        let was_waiting = !self.awaited.is_empty();
        if was_waiting {
            self.unwanted = &self.unwanted & &terms.removed();
        }
        self.tell_the_driver_whether_to_wait(out);
        was_waiting
    }

    pub fn tell_the_driver_whether_to_wait(&mut self, out: &mut Outside) {
        let awaited = &self.leaving & &self.unwanted;
        if awaited != self.awaited {
            self.awaited = awaited.clone();
            out.actions.push_back(Action::WaitForFailsafes(awaited));
        }
    }

    /// Its word that it has obeyed the permit with this number, once it has.
    pub fn word(&mut self, number: u64, sign: &dyn Fn(&[u8]) -> Vec<u8>, out: &Outside) -> Option<LetGo> {
        if self.held.iter().all(|device| self.leaving.contains(device)) {
            return None;
        }
        // Until the disk has the permit, a restart could bring back a fail-safe for a device that it lacks.
        if self.word.is_none() && out.disk.has_synced(out.disk.needed()) {
            let states = out.disk.saved().states.iter().filter(|row| self.holds(&row.device)).cloned().collect();
            let unsigned = LetGo { number, awaited: self.leaving.clone(), states, ..LetGo::default() };
            self.word = Some(LetGo { signature: sign(&unsigned.text()), ..unsigned });
        }
        self.word.clone()
    }

    pub fn drop_word(&mut self) {
        self.word = None;
    }
}

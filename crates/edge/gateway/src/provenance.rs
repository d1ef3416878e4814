//! Keeps the rows of a save that the keepers have lost, until they have a later one.
//!
//! Restored keepers go on sealing booklets whenever a device moves or anyone is revoked. Those say which devices the gateway
//! has, but their rows may have been replaced. So it takes from them only the rows of devices that it had none for.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::schedule::{Booklet, Edition, Entry};
use poletop_plan::{DeviceName, KeyId, Revocations};
use serde::{Deserialize, Serialize};

/// Where a gateway's rows are from. On the disk it follows them.
#[derive(Serialize, Deserialize)]
pub struct Provenance {
    pub save: u64,
    /// `None` if an earlier release took them.
    sealer: Option<KeyId>,
    /// The devices whose rows are from an earlier save, since they came later.
    newcomers: BTreeSet<DeviceName>,
    /// Of the last booklet that came, as it was sealed.
    pub sealed_digest: u64,
}

pub struct Rows {
    pub edition: Edition,
    pub booklet: Booklet,
    pub provenance: Provenance,
}

impl Rows {
    pub fn as_sealed(edition: Edition, booklet: Booklet, sealer: Option<KeyId>, sealed_digest: u64) -> Rows {
        let provenance = Provenance { save: edition.save, sealer, newcomers: BTreeSet::new(), sealed_digest };
        Rows { edition, booklet, provenance }
    }

    pub fn from_disk((edition, stored): &(Edition, Booklet)) -> Rows {
        match stored.split_off_trailer() {
            (booklet, Some(provenance)) => Rows { edition: *edition, booklet, provenance },
            (booklet, None) => Rows::as_sealed(*edition, booklet, None, 0),
        }
    }

    pub fn for_disk(&self) -> (Edition, Booklet) {
        (self.edition, self.booklet.followed_by(&self.provenance))
    }

    /// `new` is of a later edition. A thief can claim any save, so nothing is kept of a sealer that is revoked.
    pub fn followed_by(self, new: Rows, revocations: &Revocations) -> Rows {
        let is_believed = match self.provenance.sealer {
            Some(sealer) => !revocations.bars(sealer),
            None => self.edition.generation == new.edition.generation,
        };
        if !is_believed || self.provenance.save <= new.edition.save {
            return new;
        }
        let later = self.booklet.entries().into_iter().filter(|it| !self.provenance.newcomers.contains(&it.device));
        let mut later = BTreeMap::from_iter(later.map(|it| (it.device, it.timetables)));
        let (mut entries, mut newcomers) = (new.booklet.entries(), BTreeSet::new());
        for Entry { device, timetables } in &mut entries {
            match later.remove(device) {
                Some(own) => *timetables = own,
                None => _ = newcomers.insert(device.clone()),
            }
        }
        let provenance = Provenance { newcomers, sealed_digest: new.provenance.sealed_digest, ..self.provenance };
        Rows { edition: new.edition, booklet: Booklet::of(&entries), provenance }
    }
}

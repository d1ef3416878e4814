//! Checks the seals on lists of revoked controllers, which the plant's gateways then take on trust.

use std::collections::BTreeSet;

use poletop_device::ToDevice;
use poletop_plan::{ControllerId, Revocation};
use poletop_trust::Trust;

pub struct Revocations {
    trust: Trust,
    revoked: BTreeSet<ControllerId>,
    /// Every new link brings the same one, which need not be checked again.
    latest: Option<Revocation>,
}

impl Revocations {
    pub fn new(trust: Trust) -> Revocations {
        Revocations { trust, revoked: BTreeSet::new(), latest: None }
    }

    /// Whether the message may pass. All do but a list that no substation controller in good standing has sealed.
    pub fn admit(&mut self, message: &ToDevice) -> bool {
        let ToDevice::Revoke(list) = message else { return true };
        if self.latest.as_ref() == Some(list) {
            return true;
        }
        let sealer = self.trust.sealer(&Revocation::text(&list.controllers), &list.seal);
        let is_sound = sealer.is_some_and(|sealer| !self.revoked.contains(&ControllerId::of(&sealer.name)));
        if is_sound {
            self.revoked.extend(&list.controllers);
            self.latest = Some(list.clone());
        }
        is_sound
    }
}

//! Notes when a gateway would first confirm each override.

use poletop_gateway::Gateway;
use poletop_record::{Obedience, Time};

/// Call it whenever the gateway has run. A scenario's operator gives the id of its request as the reason.
pub fn note_confirmations(obedience: &mut Obedience, now: Time, gateway: &Gateway) {
    for (terms, device) in gateway.confirmed_overrides() {
        if !obedience.confirmed.get(&terms.reason).is_some_and(|devices| devices.contains_key(&device.id)) {
            obedience.confirmed.entry(terms.reason.clone()).or_default().insert(device.id.clone(), now);
        }
    }
}

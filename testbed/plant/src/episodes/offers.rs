//! The episodes that a scenario offers, by holding a reading over the limit.
//!
//! An ordinary episode starts only on a feeder that is ready for it, so a system that is often in fail-safe has few and
//! quick ones. An offer is made whatever the system is doing, and waits for every inverter that could have been served.

use std::time::Duration;

use poletop_language::Number;
use poletop_record::{Episode, GRACE, Offer, Time};
use rustc_hash::FxHashMap;

use super::watch::CALM;
use super::{Episodes, NOTHING_KW, Place};
use crate::feeder::Feeder;
use crate::field::Field;

/// An inverter that has been out of service comes back from its fail-safe, and no system can raise its limit faster than
/// the program does. So for this long it need not have reached its rating.
const CLIMB: Duration = Duration::from_secs(10);

/// Those of one feeder.
#[derive(Default)]
pub struct Offers {
    /// When the last hold ends.
    held_until: Option<Time>,
    open: Option<Open>,
    pub closed: Vec<Offer>,
}

struct Open {
    start: Time,
    /// The gateway of the bus that is held.
    sensor: usize,
    sharing: FxHashMap<Place, Sharer>,
}

struct Sharer {
    /// Both at the start.
    was_served: bool,
    was_free: bool,
    is_cut: bool,
}

impl Offers {
    /// The inverter has accepted a computed limit below its output.
    pub fn note_cut(&mut self, now: Time, inverter: Place) {
        let in_time = self.open.as_mut().filter(|open| now - open.start <= Episode::DEADLINE);
        if let Some(sharer) = in_time.and_then(|open| open.sharing.get_mut(&inverter)) {
            sharer.is_cut = true;
        }
    }
}

impl Episodes {
    /// A reading was due from a bus that the scenario holds at `pu` until `end`.
    pub fn note_hold(&mut self, now: Time, bus: Place, sensor: usize, pu: Number, end: Time, feeders: &[Feeder]) {
        let watch = &mut self.watches[self.buses[bus.0][bus.1].watch];
        if pu <= self.facts.ceiling_pu(&watch.feeder) {
            return;
        }
        let held_until = watch.offers.held_until;
        watch.offers.held_until = held_until.max(Some(end));
        if held_until.is_some_and(|until| now < until + CALM) {
            return;
        }
        let sharer = |&(wired, index): &Place| {
            let (feeder, inverter) = (&feeders[wired], &self.inverters[wired][index]);
            let shares = !self.facts.exempt.contains(&*feeder.inverters[index].name);
            let was_free = feeder.limit_in_force(index) >= inverter.rated_kw;
            let sharer = Sharer { was_served: inverter.is_served, was_free, is_cut: false };
            (shares && feeder.available_kw(index) >= NOTHING_KW).then_some(((wired, index), sharer))
        };
        watch.offers.open =
            Some(Open { start: now, sensor, sharing: watch.members.iter().filter_map(sharer).collect() });
    }

    /// Judges the feeder's offer once its second is up, when it is known who could be served throughout.
    pub(super) fn review_offer(&mut self, now: Time, watch: usize, field: &Field) {
        let watch = &mut self.watches[watch];
        let is_due = |open: &mut Open| now - open.start > Episode::DEADLINE;
        let Some(Open { start, sensor, sharing }) = watch.offers.open.take_if(is_due) else { return };
        let mut offer = Offer { feeder: watch.feeder.to_string(), start, inverters: 0, unready: 0, late: 0 };
        let sensor_back_at = field.nodes[sensor].service.back_at();
        for ((wired, index), sharer) in sharing {
            let inverter = &self.inverters[wired][index];
            let back_at =
                field.nodes[inverter.gateway].service.back_at().max(inverter.muted_until.map(|it| it + GRACE));
            if back_at.max(sensor_back_at) <= Some(start) {
                let may_be_climbing = back_at.is_some_and(|back_at| start < back_at + CLIMB);
                offer.inverters += 1;
                offer.unready += u32::from(!(sharer.was_served && (sharer.was_free || may_be_climbing)));
                offer.late += u32::from(!sharer.is_cut);
            }
        }
        watch.offers.closed.push(offer);
    }
}

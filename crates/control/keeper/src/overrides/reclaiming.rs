//! Saves an override that the keepers have lost, and whose seal no longer counts, on the word of a gateway that obeys it.
//!
//! It may be a thief's, but to lift a crew's is the worse mistake, so it stands and raises an alarm. The gateway may be stolen
//! too, so its word bounds only its own devices, and cannot change the terms of any other override.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_plan::directive::{Directive, Subject};
use poletop_plan::overrides::{Cover, LOST_STOP, Override, STOP};
use poletop_plan::{DeviceName, NodeId};

use super::covering::in_pieces;
use super::requests::MOST_IN_FORCE;
use crate::ledger::Overrides;
use crate::{Keeper, printable};

/// It covers only some devices, so it must not be shown as the stop.
/// More than those of any request take.
const MOST_BYTES_OF_TERMS: usize = 2_000;

impl Overrides {
    /// What to save it as, unless it has been lifted. Gateways that tell of the same override add to the same one.
    fn place_for(&self, subject: Subject, terms: &Override) -> Option<(Subject, Arc<Override>)> {
        if let Some(saved) = self.in_force.get(&subject) {
            return (*saved.terms == *terms).then(|| (subject, saved.terms.clone()));
        }
        let name = if terms.name == STOP { LOST_STOP } else { &terms.name }.to_owned();
        let reclaimed = subject.with_terms(terms);
        let is_lifted = self.lifted.contains(&subject) || self.lifted.contains(&reclaimed);
        (!is_lifted).then(|| (reclaimed, Arc::new(Override { name, ..terms.clone() })))
    }
}

impl Keeper {
    /// `own` are the devices that the ledger gives the gateway, or says that it holds.
    pub(crate) fn reclaim(&mut self, directive: &Directive, gateway: NodeId, own: &BTreeSet<DeviceName>) {
        let (piece, logged) = (&directive.piece, &self.ahead().overrides);
        let fits = postcard::experimental::serialized_size(&piece.of).is_ok_and(|it| it <= MOST_BYTES_OF_TERMS);
        let Some((subject, terms)) = logged.place_for(directive.subject, &piece.of).filter(|_| fits) else { return };
        let saved = logged.in_force.get(&subject);
        let is_saved = |device| saved.is_some_and(|it| it.pieces.iter().any(|it| it.bounds(device, &terms.output)));
        let lost = own.iter().filter(|&device| piece.bounds(device, &terms.output) && !is_saved(device));
        // That names no row, so no other device ever joins it.
        let cover = |it: &DeviceName| Cover {
            row: format!("{it} alone").into(),
            gateway,
            table: it.table.clone(),
            ids: vec![it.id.clone()],
        };
        let pieces = in_pieces(&terms, lost.map(cover));
        if pieces.is_empty() {
            return;
        }
        let which = printable(&format!("{}'s override {}", terms.owner, terms.name));
        let is_full = saved.is_none() && logged.in_force.len() >= MOST_IN_FORCE;
        let outcome = if is_full || self.lack_of_room_for_an_override(&pieces).is_some() {
            "There is no room to save it, so it has ended. If it was genuine, lift others and give it again"
        } else {
            self.adopt(subject, pieces);
            "It stays in force, but only where it was found. If it is genuine, give it afresh. Then lift this one"
        };
        self.alarm(format!(
            "a gateway has {which}, which the keepers lacked, under the seal of a key that no longer counts. {outcome}"
        ));
    }
}

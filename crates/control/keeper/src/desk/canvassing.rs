//! A deploy that would be the cluster's first is held back until some of its controllers have been asked for their slices.
//!
//! If one has any, it is not the first: every keeper's disk has been lost. Saved as revision 1, it would never take effect.
//!
//! A restore after a loss is held back too, if it is to undo nothing after some revision. A lost change may have reached only one
//! site, so then every area is asked.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_controller::{Canvass, Instant, first_stops};
use poletop_plan::{NodeId, Revision, SealedSlice};

use super::publishing::HEARING;
use super::requests::Asked;
use crate::job::Product;
use crate::{Action, Change, Keeper, Sealed};

/// Enough for some to be up if any great part of the grid is, and too few for their handshakes to matter.
const WITNESSES: usize = 16;
/// For a witness that is there to show its slice, over a harsh link too. One that lies can delay the deploy no longer.
const LONGEST_HEARING: Duration = Duration::from_secs(4);

pub struct FirstDeploy {
    pub batch: Vec<Asked>,
    product: Product,
    since: Instant,
}

fn base_of_a_restore(batch: &[Asked]) -> Option<Revision> {
    if let Change::Restore { based_on, .. } = batch.first()?.1.change { based_on.map(Revision) } else { None }
}

/// The own slices of those that get slices straight from the keepers. Together those controllers have every site's. If they
/// are all keepers themselves, they may have lost it, so its hosts are asked too.
fn of_every_area(slices: &Sealed, is_a_keeper: impl Fn(NodeId) -> bool) -> Vec<SealedSlice> {
    let mut stops = BTreeSet::<NodeId>::new();
    for SealedSlice { label, .. } in slices.values() {
        stops.extend(first_stops(label));
        if first_stops(label).iter().all(|&stop| is_a_keeper(stop)) {
            stops.extend(&label.hosts);
        }
    }
    stops.into_iter().filter_map(|stop| slices.get(&stop.home_site())).cloned().collect()
}

impl Keeper {
    /// What `Controller::canvass` says. It must not come before the [`Keeper::handle_controller`] of the same moment.
    pub fn handle_canvass(&mut self, canvass: Canvass) {
        self.desk.canvass = canvass;
    }

    pub(super) fn canvass_or_log(&mut self, batch: Vec<Asked>, result: Result<Product, String>) {
        let is_first = self.ahead().content.planned == Revision(0) && self.ahead().loss.is_none();
        let may_undo_unseen = (is_first || self.ahead().loss.is_some()) && base_of_a_restore(&batch).is_some();
        match result {
            Ok(product) if may_undo_unseen => {
                let witnesses = product.slices.as_ref().map(|slices| of_every_area(slices, |node| self.knows(node)));
                self.actions.extend(witnesses.map(Action::Canvass));
                self.desk.first = Some(FirstDeploy { batch, product, since: self.now });
            }
            Ok(product) if is_first && product.slices.is_some() => {
                if self.desk.canvass != Canvass::Over {
                    // An id is a hash, so these are from all over the grid.
                    let slices = product.slices.iter().flat_map(|slices| slices.values());
                    self.actions.push_back(Action::Canvass(slices.take(WITNESSES).cloned().collect()));
                }
                self.desk.first = Some(FirstDeploy { batch, product, since: self.now });
            }
            result => self.log_or_hold(batch, result),
        }
    }

    pub(super) fn release_first_deploy(&mut self) -> bool {
        let is_lost = self.lacks_what_was_seen();
        let wait = match self.desk.canvass {
            Canvass::Silent => HEARING,
            Canvass::Answering => LONGEST_HEARING,
            Canvass::Over => Duration::ZERO,
        };
        // Word that an earlier canvass is over may be the last that has come.
        let base = self.desk.first.as_ref().and_then(|first| base_of_a_restore(&first.batch));
        let wait = if base.is_some() { wait + HEARING } else { wait };
        let Some(first) = self.desk.first.take_if(|it| is_lost || self.now - it.since >= wait) else { return false };
        if is_lost {
            // It is judged again after the loss is logged, and after other slices have had time to show what was revoked.
            self.desk.requests.put_back(first.batch);
            self.desk.publishing.hear_controllers_from(self.now);
        } else {
            let objection = base.and_then(|base| {
                self.objection_to_restoring(base).or_else(|| self.objection_of_the_schedules(base, &first.product))
            });
            self.log_or_hold(first.batch, objection.map_or(Ok(first.product), Err));
        }
        true
    }
}

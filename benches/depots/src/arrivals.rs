//! Counts the gateways whose depot has their schedules, or a stop.

use std::collections::BTreeMap;

use poletop_controller::Controller;
use poletop_plan::{NodeId, SealedSlice, SiteId};

use crate::progress::{Progress, Total};

/// Of the sites that one depot is the first of.
#[derive(Default)]
pub struct Arrivals {
    gateways: BTreeMap<SiteId, usize>,
    saves: BTreeMap<SiteId, u64>,
    is_stopped: bool,
}

impl Arrivals {
    pub fn note_slice(&mut self, slice: &SealedSlice, depot: NodeId) {
        if slice.label.depots.first() == Some(&depot) {
            self.gateways.insert(slice.label.site, slice.gateways.len());
        }
    }

    pub fn count_schedules(&mut self, controller: &Controller, progress: &Progress) {
        for sealed in controller.bundles().filter(|it| self.gateways.contains_key(&it.bundle.site)) {
            if self.saves.insert(sealed.bundle.site, sealed.edition.save) < Some(sealed.edition.save) {
                progress.add(Total::Scheduled, sealed.bundle.gateways.len());
            }
        }
    }

    pub fn count_a_stop(&mut self, controller: &Controller, progress: &Progress) {
        if !self.is_stopped && controller.has_an_override() {
            self.is_stopped = true;
            progress.add(Total::Stopped, self.gateways.values().sum());
        }
    }
}

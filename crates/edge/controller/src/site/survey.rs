//! What an operator who is looking is told of a site.

use super::{Role, Site};
use crate::inspect::{Held, SiteSurvey};
use crate::outside::Outside;

impl Site {
    pub fn survey(&self, out: &mut Outside) -> SiteSurvey {
        let mut survey = SiteSurvey { site: self.slice.label.site, revision: self.slice.label.revision, held: None };
        if let Role::Holder(holding) = &self.role {
            let current = holding.nodes.iter().filter(|node| node.is_current());
            let silent = current.flat_map(|node| node.silent_neighbours(out)).collect();
            let held = Held { epoch: holding.epoch, silent, readings: Vec::new(), missing: 0, setpoints: Vec::new() };
            self.devices.survey(out.now, survey.held.insert(held));
        }
        survey
    }
}

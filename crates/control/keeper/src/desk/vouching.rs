//! The leader tells the controller on its board when that has all that was saved, so that it can tell those who may have missed something.

use poletop_plan::Revision;
use poletop_plan::manifest::Version;
use poletop_plan::permit::{ForGateways, Handover};

use super::Desk;
use crate::{Action, Keeper};

/// Beyond so many, the latest question takes the place of the one before.
const MOST_WAITING: usize = 8;

/// The questions since which this keeper is known to have led, each with what had then been saved.
pub type Vouching = Vec<(u64, Version)>;

impl Keeper {
    pub(crate) fn begin_vouching(&mut self, question: u64) {
        let saved = Version { revision: self.ledger().content.planned, number: self.ledger().numbering.number };
        self.desk.vouching.truncate(MOST_WAITING - 1);
        self.desk.vouching.push((question, saved));
        if !self.has_handed_over(saved) {
            self.actions.push_back(Action::SendToGateways(ForGateways::Led(question, Handover::UnderWay)));
        }
    }

    pub(super) fn vouch(&mut self) -> bool {
        let Some(last) = self.desk.vouching.iter().rposition(|&(_, saved)| self.has_handed_over(saved)) else {
            return false;
        };
        let question = self.desk.vouching.drain(..=last).map(|(question, _)| question).max().unwrap_or_default();
        let has_a_plan = self.ledger().loss.is_none() && !self.desk.publishing.sealed.is_empty();
        self.actions.push_back(Action::SendToGateways(ForGateways::Led(question, Handover::Done { has_a_plan })));
        true
    }

    /// After a loss there are no slices or manifests to hand over.
    fn has_handed_over(&self, saved: Version) -> bool {
        let Desk { publishing, issuing, .. } = &self.desk;
        let has_none = self.ledger().loss.is_some() || saved.revision == Revision(0);
        has_none || publishing.has_pushed(saved.revision) && (publishing.sealed.is_empty() || issuing.has_given(saved))
    }
}

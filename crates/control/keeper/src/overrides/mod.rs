//! Overrides, stops and lifts. They have a queue of their own, and need no compile.
//!
//! `requests` judges and logs them, `lifting` says which a lift ends, `covering` finds their devices on another thread, and
//! `spreading` seals what is saved for the controller on this board. `adopting` saves what only the field knows of,
//! `reclaiming` does so where the seal no longer counts, `naming` is for permits and manifests, `listing` is for operators, and
//! `assurance` says if that is whole.
//! `growing` weighs what a deploy adds to them, `overruling` finds the facts that they defeat, and `guarding` judges changes by that.

mod adopting;
mod assurance;
mod census;
mod covering;
mod growing;
mod guarding;
mod lifting;
mod listing;
mod naming;
mod overruling;
mod reclaiming;
mod requests;
mod spreading;
mod terms;
mod unsaved;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use assurance::LeadersWord;
pub use census::{Census, CensusJob};
pub use covering::{CoverJob, Covered};
pub use growing::{Outline, growth};
pub use listing::OverrideInForce;
pub use naming::Names;
pub use overruling::{HOW_TO_OVERRULE, Orders, escaped, overruled_anew};
use poletop_controller::Instant;
use poletop_plan::Revision;
use poletop_plan::directive::{Directive, DirectiveId, Subject};

use self::spreading::Spreading;
use crate::ledger::{OverrideStep, Step};
use crate::{Keeper, Request, Ticket};

#[derive(Default)]
pub struct OverrideDesk {
    waiting: VecDeque<(Ticket, Request)>,
    /// There while a [`CoverJob`] runs: the requests that it is for.
    covering: Option<Vec<(Ticket, Request)>>,
    covered: Option<Covered>,
    /// A deploy that such a job could not read.
    unreadable: Option<Revision>,
    /// What the field has, and the ledger may lack.
    found: BTreeMap<DirectiveId, Directive>,
    /// The same of lifts.
    found_lifts: BTreeSet<Subject>,
    /// The highest number that any manifest of its slices is known to have.
    number_seen: u64,
    /// Whether that is to be compared with the ledger again.
    must_review_found: bool,
    spreading: Spreading,
    first_sent: lifting::FirstSent,
    /// What the last request's [`Request::present_s`] was, and when it came.
    operators_time: Option<(u64, Instant)>,
    unsaved: unsaved::UnsavedStops,
    assurance: assurance::Assurance,
}

impl Keeper {
    /// Does one thing, if there is one to do.
    pub(crate) fn serve_overrides(&mut self) -> bool {
        self.spread_overrides();
        self.finish_covering() || self.judge_an_override() || self.begin_covering() || self.review_found()
    }

    /// Lifts those whose time is up.
    pub(crate) fn tick_overrides(&mut self) {
        self.overrides.must_review_found = true;
        self.overrides.first_sent.forget_old(self.now);
        self.recall_late_stops();
        self.tell_of_unsaved_stops();
        self.inquire_about_stops();
        self.time_the_adopted();
        let in_force = self.ahead().overrides.in_force.iter().filter(|_| self.is_in_office());
        let timed = Vec::from_iter(in_force.filter_map(|(&subject, it)| Some((it.ends?, subject, it.terms.clone()))));
        for (_, subject, terms) in Vec::from_iter(timed.iter().filter(|(ends, ..)| *ends <= self.clock.time)) {
            let line = self.record(format!("lift {}, whose time is up", terms.name));
            self.log_override(Vec::new(), OverrideStep::Lift(vec![*subject], Some(line)));
        }
        if !timed.is_empty() {
            self.mark_the_time_if_due();
        }
    }

    /// Call it only while no job has been promised the next revision. The first is left for the first deploy, or a restore.
    pub(crate) fn number_overrides(&mut self) -> bool {
        let is_due = self.ahead().overrides.has_unnumbered_lines() && self.ahead().content.rewired() > Revision(0);
        is_due && self.log_override(Vec::new(), OverrideStep::Number)
    }

    fn log_override(&mut self, answers: Vec<(Ticket, crate::Answer)>, step: OverrideStep) -> bool {
        self.propose_for(answers, Step::Override(Box::new(step)), None)
    }
}

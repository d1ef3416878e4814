//! How current the gateway's copy of the saved changes is, and what must wait until it is.

use std::time::Duration;

use poletop_plan::Revision;
use poletop_protocol::Reason;
use poletop_protocol::timing::PATIENCE;

use crate::Instant;

/// What a permit names and has not come after this long may have been replaced since, so another permit is asked for.
pub const LONGEST_DELIVERY: Duration = Duration::from_secs(3);

/// All that the decision to write knows of plans, overrides and schedules that may be on their way.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saves {
    /// Whether the permit found other overrides in force than the manifest names. No output enters service meanwhile.
    pub lacks_an_override: bool,
    /// The revision of the manifest in force. A later plan has come early, and loosens nothing.
    pub whole_up_to: Revision,
    /// When a host last spoke of a newer assignment, and whether one has come since. That word has no seal, so it soon ends.
    outdated: Option<(Instant, bool)>,
    /// The revision that it spoke of.
    awaited: Revision,
    /// The first answer of an output that is not in service must have no reading from before then, or it may rest on a schedule that has been replaced.
    pub earliest_first_reading: Option<Instant>,
    /// Whether nothing is to return to service yet, for fear that the permit is out of date.
    pub doubts_its_permit: bool,
    /// The schedules' rows were saved after this revision, so a plan that it has replaced raises nothing.
    pub rows_follow: Revision,
    /// The last revision that went with the rows before those, and when they were replaced. A later plan may have come first, and
    /// have been given answers that rest on them.
    pub replaced_rows: Option<(Revision, Instant)>,
}

impl Saves {
    /// An old plan may then keep an output in service, but brings back none that has lapsed, nor any state.
    /// Each host speaks of a revision, and the wait runs from the first. Only one that repeats itself, unanswered, begins it again.
    pub fn note_a_newer_assignment(&mut self, revision: Revision, is_a_repeat: bool, now: Instant) {
        let first = self.outdated.filter(|_| revision == self.awaited && !is_a_repeat);
        (self.outdated, self.awaited) = (Some((first.map_or(now, |(at, _)| at), false)), revision);
    }

    pub fn note_assignment(&mut self) {
        self.outdated = self.outdated.map(|(at, _)| (at, true));
    }

    /// What keeps an output from entering service, on an answer of its newest plan or of an older.
    pub fn bars_entry(&self, is_the_newest: bool, now: Instant) -> Option<Reason> {
        if self.outdated.is_some_and(|(at, has_come)| now < at + PATIENCE && !(has_come && is_the_newest)) {
            Some(Reason::NewerPlan)
        } else {
            self.doubts_its_permit.then_some(Reason::PermitInDoubt)
        }
    }

    /// From when its readings must be, if such an answer may rest on rows that never went with its plan.
    pub fn rows_missed_by(&self, revision: Revision, as_of: Instant) -> Option<Instant> {
        self.replaced_rows.filter(|&(last, at)| revision > last && as_of < at).map(|(_, at)| at)
    }

    pub fn is_early(&self, revision: Revision) -> bool {
        revision > self.whole_up_to
    }

    /// What keeps an answer under this revision from raising an output.
    pub fn bars_a_raise(&self, revision: Revision, is_the_newest: bool) -> Option<Reason> {
        if self.is_early(revision) {
            Some(Reason::LacksAPart)
        } else {
            (!is_the_newest && revision < self.rows_follow).then_some(Reason::LacksRows)
        }
    }
}

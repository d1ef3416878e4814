//! Every keeper plans the newest revision that it knows to be committed, for `issuing` to hand out.
//!
//! A revision has only one plan, since nobody takes a slice that is no newer than the one that it has. So if another build
//! of the compiler makes another plan, that is not handed out until the leader has saved it as a revision of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_controller::{Instant, Touched};
use poletop_plan::Revision;

use super::Purpose;
use super::issuing::Handout;
use crate::job::{Product, Task};
use crate::ledger::{Content, Facts, changed_keys};
use crate::{Keeper, Sealed};

/// After making a plan, a follower rests this many times as long as that took. A stream of changes then leaves its board
/// mostly idle, and the leader hands out the revisions in between.
const REST: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(3);
/// A follower leaves a new revision alone while the leader's slices spread, since its board is then busy with them.
/// This is shorter than an election, so a follower that takes over has had time to make the plan.
const HEAD_START: Duration = Duration::from_millis(1_200);
/// Long enough to hear from the other keepers, if any can be heard.
const LISTEN: Duration = Duration::from_secs(1);
/// The controllers answer a keeper's first offer of slices with any newer that they have, in about three round trips.
pub const HEARING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Publishing {
    /// The revision whose plan was made last, and its slices.
    planned: Revision,
    pub sealed: Sealed,
    pub is_pushed: bool,
    /// The greatest revision among the slices that have been handed out.
    newest_slice: Revision,
    /// What has been saved since then, up to these facts. A deploy that another replaces need never come into force.
    touched: Touched,
    compared: Facts,
    last_deploy: Option<Revision>,
    /// That plan is not the one that was saved.
    is_of_another_build: bool,
    /// The first revision of those in a row that could not be compiled.
    failing_since: Option<Revision>,
    rests_until: Option<Instant>,
    /// Since when there has been a newer revision than that of the plan.
    outdated_at: Option<Instant>,
    /// Set with this process's first plan. It is a little later only if that plan was saved before, or a canvass found a loss.
    hears_until: Option<Instant>,
}

impl Publishing {
    pub fn forget(&mut self) {
        (self.planned, self.sealed, self.outdated_at, self.is_of_another_build) = Default::default();
    }

    /// Call it whenever a step has been applied.
    pub fn note_saves(&mut self, content: &Content, is_leader: bool) {
        let last = std::mem::replace(&mut self.compared, content.facts.clone());
        let rows = BTreeSet::from_iter(content.facts.keys_changed_since(&last));
        let deploy = content.deploys.iter().rfind(|it| !it.is_patch).map(|it| it.revision);
        let has_a_deploy = std::mem::replace(&mut self.last_deploy, deploy) != deploy;
        // A follower has no other reason to read the programs.
        let may_last = !rows.is_empty() && (!is_leader || content.remembers());
        self.touched.add(Touched { rows, hides_a_save: false, may_last, has_a_deploy });
    }

    /// Whether this leader has made the plan of that revision, or a later one, or has failed to make it.
    pub fn has_pushed(&self, revision: Revision) -> bool {
        self.is_pushed && self.planned >= revision && !self.is_of_another_build
    }

    /// The save has begun once the controller has begun all up to this. It may have changed no slice.
    pub fn revision_to_begin(&self, save: Revision) -> Revision {
        if save <= self.planned { save.min(self.newest_slice) } else { save }
    }

    /// Has the plan made again, if nothing came of the last try.
    pub fn try_again(&mut self) {
        if self.sealed.is_empty() {
            self.forget();
        }
    }

    pub fn hear_controllers_from(&mut self, now: Instant) {
        self.hears_until = Some(now + HEARING);
    }

    pub fn rest_after(&mut self, job_began: Instant, now: Instant) {
        self.rests_until = Some(now + ((now - job_began) * REST).min(LONGEST_REST));
    }

    /// With no plan at all, as after a start, there is no head start to give.
    fn note_newest(&mut self, newest: Revision, now: Instant) {
        if self.planned != newest && self.planned != Revision(0) {
            self.outdated_at.get_or_insert(now);
        }
    }

    fn is_resting(&self, now: Instant) -> bool {
        self.rests_until.is_some_and(|until| now < until) || self.outdated_at.is_some_and(|at| now - at < HEAD_START)
    }
}

impl Keeper {
    pub(super) fn publish(&mut self) -> bool {
        let planned = self.ledger().content.planned;
        let is_sound = self.is_committed() && self.ledger().loss.is_none() && !self.lacks_what_was_seen();
        if !is_sound || planned == Revision(0) {
            return false;
        }
        self.desk.publishing.note_newest(planned, self.now);
        if self.leaves_it_to_the_leader() || !self.desk.proposals.is_empty() {
            return false;
        }
        if self.desk.publishing.planned != planned {
            self.start_job(Task::Plan, Purpose::Plan(planned));
            self.note_saves_to_issue();
        } else if self.desk.publishing.is_of_another_build {
            if !self.is_in_office() || self.is_hearing_controllers() {
                return false;
            }
            self.start_job(Task::Replan, Purpose::Replan);
        } else if self.is_leader() && !self.desk.publishing.is_pushed {
            self.hand_out(planned, self.desk.publishing.sealed.clone());
        } else {
            return false;
        }
        true
    }

    /// The slices of the ledger's plan, if this keeper has made them.
    pub(crate) fn published_plan(&self) -> Option<&Sealed> {
        let publishing = &self.desk.publishing;
        (publishing.planned == self.ledger().content.planned && self.ledger().loss.is_none())
            .then_some(&publishing.sealed)
    }

    /// The slices of all that this leader has logged, if it has them, and its log is not known to lack anything.
    pub(super) fn newest_plan(&self) -> Option<&Sealed> {
        let (ahead, publishing) = (self.ahead(), &self.desk.publishing);
        let published = (publishing.planned == ahead.content.planned).then_some(&publishing.sealed);
        let slices = self.desk.proposals.newest_slices().or(published)?;
        (!slices.is_empty() && ahead.loss.is_none() && !self.lacks_what_was_seen()).then_some(slices)
    }

    /// Every disk may be old after a start. A new revision would then take the number of one that was lost, and hide the loss.
    pub(super) fn is_hearing_controllers(&self) -> bool {
        self.desk.publishing.hears_until.is_some_and(|until| self.now < until)
    }

    fn leaves_it_to_the_leader(&self) -> bool {
        if self.outside.is_some() {
            // Its disk may be old, so it serves only if nobody can bring it up to date.
            let is_listening = self.reports().next().is_none() && self.now - self.content_at < LISTEN;
            return is_listening || self.knows_of_a_leader();
        }
        self.desk.publishing.is_resting(self.now) && self.has_leader() && !self.is_leader()
    }

    pub(super) fn finish_plan(&mut self, revision: Revision, result: Result<Product, String>) {
        self.desk.publishing.hears_until.get_or_insert(self.now + HEARING);
        let since = self.desk.publishing.failing_since.take().unwrap_or(revision);
        if let Err(reason) = &result {
            // Each put must not raise another alarm, and a new spell must, since the last may have been acknowledged.
            self.desk.publishing.failing_since = Some(since);
            self.alarm(format!("it cannot compile the saved revision, from {since} on:\n{reason}"));
        }
        let is_of_another_build = result.as_ref().is_ok_and(|product| !product.lineage.is_empty());
        let slices = result.ok().filter(|_| !is_of_another_build).and_then(|product| product.slices);
        self.hand_out(revision, slices.unwrap_or_default());
        self.desk.publishing.is_of_another_build = is_of_another_build;
    }

    pub(super) fn finish_replanning(&mut self, result: Result<Product, String>) {
        let what = match self.ahead().is_restored() && self.ahead().content.lineage.is_empty() {
            true => "planned again, above what controllers had from before the restore",
            false => "planned again, by another build",
        };
        match result {
            Ok(product) => self.save(vec![(None, self.record(what.to_owned()))], product),
            Err(reason) => self.finish_plan(self.desk.publishing.planned, Err(reason)),
        }
    }

    pub(super) fn hand_out(&mut self, revision: Revision, sealed: Sealed) {
        let push = self.is_leader();
        if !sealed.is_empty() {
            let publishing = &mut self.desk.publishing;
            let changed = changed_keys(&publishing.sealed, &sealed).filter_map(|site| sealed.get(&site));
            publishing.newest_slice = changed.map(|it| it.label.revision).fold(publishing.newest_slice, Revision::max);
            let (is_whole, touched) = (publishing.is_pushed != push, std::mem::take(&mut publishing.touched));
            self.desk.issuing.add(Handout { revision, sealed: sealed.clone(), push, is_whole, touched });
            self.note_saves_to_issue();
        }
        let publishing = &mut self.desk.publishing;
        (publishing.planned, publishing.sealed, publishing.is_pushed) = (revision, sealed, push);
        publishing.hears_until.get_or_insert(self.now);
        (publishing.outdated_at, publishing.is_of_another_build) = (None, false);
    }
}

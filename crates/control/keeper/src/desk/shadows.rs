//! Judges shadow programs beside all other changes, so that a revocation or a fact never waits for one to compile.
//!
//! A shadow changes no plan, so nothing depends on the outcome until it is saved. It is judged on the grid and facts of
//! the moment when its compile began. They may have changed by the time it is saved, as they may at any time after;
//! `promote` compiles it again.
//!
//! A limited key's deploy and the resuming of a halted program are first tried in the same way, so that one which fails holds nobody up, however long it takes.

use poletop_controller::Instant;

use super::Purpose;
use super::requests::Asked;
use crate::job::{Product, Task};
use crate::{Action, Keeper};

/// The one shadow program that is being judged.
pub struct ShadowJob {
    /// `None` once it has been turned away, because this keeper no longer leads.
    pub asked: Option<Asked>,
    /// It tries whether a halted program could run.
    pub is_a_resume: bool,
    pub began: Instant,
    pub result: Option<Result<Product, String>>,
}

impl Keeper {
    pub(super) fn begin_shadow(&mut self) -> bool {
        if self.desk.shadow.is_some() || !self.is_in_office() {
            return false;
        }
        let Some((ticket, request)) = self.take_shadow_request() else { return false };
        let result = self.objection(&request).map(Err);
        if result.is_none() {
            self.compile_beside(Task::Changes(vec![request.clone()]));
        }
        self.desk.shadow =
            Some(ShadowJob { asked: Some((ticket, request)), is_a_resume: false, began: self.now, result });
        true
    }

    pub(super) fn compile_beside(&mut self, task: Task) {
        let mut job = self.job(task);
        (job.sealed, job.is_beside) = (Default::default(), true);
        self.actions.push_back(Action::Compile(job));
    }

    /// Only while no other job runs, since that job has been told which revision comes next.
    pub(super) fn finish_shadow(&mut self) -> bool {
        let finished = self.desk.shadow.take_if(|job| job.result.is_some());
        let Some(ShadowJob { asked, is_a_resume, result: Some(mut result), .. }) = finished else { return false };
        if is_a_resume && result.is_ok() {
            self.start_job(Task::Resume, Purpose::Resume);
        }
        let Some((ticket, request)) = asked else { return true };
        if self.is_logged(&request.id) {
            // Another change has taken its id meanwhile.
            self.submit(ticket, request);
            return true;
        }
        if let Some(reason) = self.objection(&request) {
            result = Err(reason);
        }
        if result.is_ok() && !request.change.is_shadow() {
            self.desk.requests.admit((ticket, request));
            return true;
        }
        if let Ok(product) = &mut result {
            product.keepers.clone_from(&self.ahead().content.keepers);
        }
        self.log_or_hold(vec![(ticket, request)], result);
        true
    }
}

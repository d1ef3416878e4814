//! Logs the deploys by which the keepers halt and resume a program. See `job::halting`.

use super::Purpose;
use super::shadows::ShadowJob;
use crate::Keeper;
use crate::job::{Product, Task};

impl Keeper {
    /// Once for each change and each lift of the stop, and only when no other waits.
    pub(super) fn try_to_resume(&mut self) -> bool {
        let ahead = self.ahead();
        let case = (ahead.content.planned, self.knows_of_a_stop());
        if ahead.loss.is_some()
            || self.desk.shadow.is_some()
            || ahead.content.programs.halted().next().is_none()
            || self.desk.tried_to_resume == case
        {
            return false;
        }
        self.desk.tried_to_resume = case;
        self.compile_beside(Task::Resume);
        self.desk.shadow = Some(ShadowJob { asked: None, is_a_resume: true, began: self.now, result: None });
        true
    }

    /// Whatever the job was for is tried again afterwards.
    pub(super) fn save_own_deploy(&mut self, purpose: Purpose, what: String, product: Product) {
        match purpose {
            Purpose::Judge(batch) => self.desk.requests.put_back(batch),
            Purpose::End(_) => self.desk.lifetimes.try_again(),
            Purpose::Resume => self.desk.tried_to_resume = Default::default(),
            Purpose::Plan(_) | Purpose::Replan | Purpose::Moot => return,
        }
        if !(product.assumes_no_stop && self.knows_of_a_stop()) {
            self.save(vec![(None, self.record(what))], product);
        }
    }
}

//! Schedules at the keepers. `saving` judges and logs a save, in its turn among the changes but with no compile. Every keeper then
//! cuts what is saved into each site's bundle (`cutting`), for the controller on its board. `listing` is for operators.

mod cutting;
mod guarding;
mod listing;
mod saving;

use std::sync::Arc;

pub use listing::{ListedRow, SavedSchedules, ScheduleInForce};
use poletop_plan::permit::{ForGateways, Permit, Standing};
use poletop_plan::schedule::Mark;
pub use saving::Logging;

use self::cutting::{Basis, Cut};
use super::permits::Directory;
use crate::ledger::{Content, Ledger};
use crate::{Action, Chore, Keeper};

#[derive(Default)]
pub struct Cutter {
    cut: Option<Arc<Cut>>,
    is_busy: bool,
}

impl Keeper {
    /// Brings the bundles up to the ledger, if they are behind it.
    pub(super) fn cut_schedules(&mut self) -> bool {
        let (ledger, Cutter { cut, is_busy }) = (self.ledger(), &self.desk.cutter);
        if *is_busy || !ledger.schedules.were_ever_saved() || !self.is_committed() || self.lacks_what_was_seen() {
            return false;
        }
        let is_behind = cut.as_ref().is_none_or(|cut| cut.edition != ledger.edition());
        let Some(plan) = self.published_plan().filter(|plan| is_behind && !plan.is_empty()) else { return false };
        let (basis, edition) = (self.basis(ledger, plan.clone()), ledger.edition());
        let (before, seal) = (cut.clone(), self.desk.seal.clone());
        self.desk.cutter.is_busy = true;
        let work = move || Cut::after(before.as_deref(), basis(), edition, &seal);
        self.chore(2 * Chore::BRIEF, work, |keeper, (cut, changed)| {
            let old = std::mem::replace(&mut keeper.desk.cutter, Cutter { cut: Some(Arc::new(cut)), is_busy: false });
            keeper.actions.push_back(Action::SendToGateways(ForGateways::Bundles(changed)));
            // It may hold the last copies of a million timetables.
            keeper.chore(2 * Chore::BRIEF, move || drop(old), |_, ()| {});
        });
        true
    }

    /// Whether the controller has been given bundles of that edition, or of a later one.
    pub(super) fn has_cut(&self, edition: poletop_plan::schedule::Edition) -> bool {
        !self.ledger().schedules.were_ever_saved()
            || self.desk.cutter.cut.as_ref().is_some_and(|cut| cut.edition >= edition)
    }

    /// For another thread to make, since it may have to read the grid model.
    fn basis(&self, ledger: &Ledger, plan: crate::Sealed) -> impl FnOnce() -> Basis + Send + use<> {
        let (schedules, directory) = (ledger.schedules.clone(), self.directory_for(&ledger.content));
        move || Basis { schedules, directory: directory(), plan }
    }

    fn directory_for(&self, content: &Content) -> impl FnOnce() -> Arc<Directory> + Send + use<> {
        let model = content.in_force().map(|(_, model)| model.clone());
        let of_the_cut = self.desk.cutter.cut.as_ref().map(|cut| &cut.basis.directory);
        let known = Vec::from_iter(of_the_cut.into_iter().chain(self.desk.permits.directory()).cloned());
        move || {
            let model = model.expect("there are schedules only once there is a grid");
            let same = known.iter().find(|known| known.model == model.hash).cloned();
            same.unwrap_or_else(|| Arc::new(known.first().map_or_else(|| Directory::of(&model), |it| it.after(&model))))
        }
    }

    /// For another thread to name gateways' booklets in their permits with. `None` on a grid with no schedules.
    pub(super) fn booklet_namer(&self) -> Option<impl FnOnce(Vec<&mut Permit>) + Send + use<>> {
        let ledger = Some(self.ledger()).filter(|ledger| ledger.schedules.were_ever_saved())?;
        let (schedules, edition, directory) =
            (ledger.schedules.clone(), ledger.edition(), self.directory_for(&ledger.content));
        Some(move |permits: Vec<&mut Permit>| {
            let directory = directory();
            for permit in permits {
                let digest = schedules.booklet(directory.devices_of(permit.gateway)).digest(permit.gateway);
                permit.standing = Standing::Scheduled(permit.directives().to_vec(), Mark { edition, digest });
            }
        })
    }
}

//! Schedules at the keepers. `saving` judges and logs a save, in its turn among the changes but with no compile. Every keeper then
//! cuts what is saved into each site's bundle (`cutting`), for the controller on its board. `listing` is for operators.

mod cutting;
mod guarding;
mod listing;
mod saving;

use std::sync::Arc;

pub use listing::{ListedRow, SavedSchedules, ScheduleInForce};
use poletop_plan::permit::{InForce, Permit, Standing};
use poletop_plan::schedule::{Mark, SealedBundle};
pub use saving::Logging;

pub use self::cutting::Cut;
use self::cutting::{Basis, Changed};
use super::manifests::Saves;
use super::permits::Directory;
use crate::ledger::{Content, Ledger};
use crate::{Chore, Keeper, Sealed};

impl Keeper {
    /// For another thread, to bring the bundles up to these saves. `None` if they need no change.
    pub(super) fn cutting(
        &self,
        saves: &Saves,
        plan: &Sealed,
    ) -> Option<impl FnOnce() -> (Cut, Changed<Arc<SealedBundle>>) + Send + use<>> {
        let (before, edition) = (self.desk.cut.clone(), saves.edition);
        if !saves.schedules.were_ever_saved() || before.as_ref().is_some_and(|cut| cut.edition == edition) {
            return None;
        }
        let (schedules, directory) = (saves.schedules.clone(), self.directory_for(&saves.content));
        let (plan, seal) = (plan.clone(), self.desk.seal.clone());
        Some(move || Cut::after(before.as_deref(), Basis { schedules, directory: directory(), plan }, edition, &seal))
    }

    pub(super) fn keep_cut(&mut self, cut: Option<Arc<Cut>>) {
        // It may hold the last copies of a million timetables.
        if let Some(old) = std::mem::replace(&mut self.desk.cut, cut).filter(|old| Arc::strong_count(old) == 1) {
            self.chore(2 * Chore::BRIEF, move || drop(old), |_, ()| {});
        }
    }

    /// For another thread to make, since it may have to read the grid model.
    fn basis(&self, ledger: &Ledger, plan: crate::Sealed) -> impl FnOnce() -> Basis + Send + use<> {
        let (schedules, directory) = (ledger.schedules.clone(), self.directory_for(&ledger.content));
        move || Basis { schedules, directory: directory(), plan }
    }

    fn directory_for(&self, content: &Content) -> impl FnOnce() -> Arc<Directory> + Send + use<> {
        let model = content.in_force().map(|(_, model)| model.clone());
        let of_the_cut = self.desk.cut.as_ref().map(|cut| &cut.basis.directory);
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
                permit.standing =
                    Standing::Under(InForce { booklet: Some(Mark { edition, digest }), ..permit.in_force() });
            }
        })
    }
}

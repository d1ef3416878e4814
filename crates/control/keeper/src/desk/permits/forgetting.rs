//! Bounds what the keepers remember of devices that have left the grid. Each is remembered for as long as a rollback could bring it back.

use crate::Keeper;
use crate::chores::cost;
use crate::ledger::Step;

impl Keeper {
    /// Only a change of the models that are kept can leave more to forget, so it looks once for each.
    pub(super) fn forget_the_long_gone(&mut self) -> bool {
        let (ahead, permits) = (self.ahead(), &self.desk.permits);
        let is_crowded = permits.directory().is_some_and(|it| ahead.custody.is_crowded(it.device_count()));
        if !is_crowded || permits.office.swept == ahead.content.model_hashes() {
            return false;
        }
        let (custody, content) = (ahead.custody.clone(), ahead.content.clone());
        let models = content.model_hashes();
        self.desk.permits.office.swept.clone_from(&models);
        self.chore(
            cost::of(content.models().map(|model| model.bytes()).sum(), cost::INDEXING),
            move || {
                let grids = content.models().map(|model| model.grid()).collect::<Result<Vec<_>, _>>();
                grids.map(|grids| custody.to_forget(&grids)).unwrap_or_default()
            },
            move |keeper, gone| {
                if keeper.is_in_office() && !gone.is_empty() && keeper.ahead().content.model_hashes() == models {
                    keeper.propose_for(Vec::new(), Step::Forget(gone), None);
                }
            },
        );
        true
    }
}

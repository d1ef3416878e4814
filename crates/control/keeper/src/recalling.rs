//! How keepers that have all lost a revocation get it back.
//!
//! Each slice carries those as of its revision, as the administrators signed them, so the slice that shows a loss has them
//! too. A keeper passes them on with the revision that it has seen. So a leader hears of both at once, and logs them before
//! it judges any change. After a restore, a controller that comes back shows its slice even if that is an older one.
//! Nothing undoes a revocation, so one is taken back whenever it is shown, however long ago the loss was.

use poletop_plan::{AnyRevocation, Revision, SealedSlice, SiteId};

use crate::Keeper;
use crate::driver::Administrator;
use crate::ledger::Ledger;

/// Each takes about 500 bytes of every message until it is logged. The rest follow as those are.
const MOST_TOLD: usize = 256;

pub struct Recalled {
    administrator: Administrator,
    /// Their signatures have been checked.
    revocations: Vec<AnyRevocation>,
    /// The last slice that was read for them.
    read: Option<(SiteId, Revision)>,
}

impl Default for Recalled {
    fn default() -> Recalled {
        Recalled { administrator: Box::new(|_, _| None), revocations: Vec::new(), read: None }
    }
}

impl Ledger {
    /// A keeper cannot be revoked until it has been replaced, so that takes an administrator.
    pub fn should_take_back(&self, revocation: &AnyRevocation) -> bool {
        match revocation {
            AnyRevocation::Operator(it) => self.content.bars(&it.operator).is_none(),
            AnyRevocation::Node(it) => {
                !self.content.has_revocation(it) && self.everyone().all(|keeper| Some(&*keeper.name) != it.revoked())
            }
        }
    }
}

impl Keeper {
    /// Until this is called, no revocation is taken from a slice.
    pub fn trust_administrators(&mut self, administrator: Administrator) {
        self.recalled.administrator = administrator;
    }

    pub(crate) fn administrator_who_signed(&self, statement: &str, signature: &[u8]) -> Option<String> {
        (self.recalled.administrator)(statement, signature)
    }

    /// `shows_a_loss` if the controller has just seen a revision that the ledger lacks.
    pub(crate) fn recall_from(&mut self, slice: &SealedSlice, shows_a_loss: bool) {
        let name = Some((slice.label.site, slice.label.revision));
        let may_be_evidence = self.ledger().is_restored() || slice.label.revision.last_before_a_leap() < self.seen_here;
        if shows_a_loss || may_be_evidence && self.recalled.read != name {
            self.recalled.read = name;
            self.recall(slice.revocations(self.memory));
        }
    }

    /// Those that perhaps only a gateway still has.
    pub fn handle_shown_revocations(&mut self, shown: Vec<AnyRevocation>) {
        self.recall(shown);
    }

    /// A stolen keeper could say anything, and a revoked administrator could sign anything.
    pub(crate) fn recall(&mut self, heard: Vec<AnyRevocation>) {
        if heard.is_empty() {
            return;
        }
        // Another signature is needed only once the floor that voids the ledger's has been logged too.
        let ledger = self.ledger();
        let may_be_needed = |it: &AnyRevocation| ledger.should_take_back(it) || ledger.has_signed_otherwise(it);
        let mut known = Vec::from_iter(self.recalled.revocations.iter().filter(|it| may_be_needed(it)).cloned());
        for revocation in heard.into_iter().filter(may_be_needed) {
            if known.iter().any(|it| it.is_of_the_same_as(&revocation)) {
                continue;
            }
            let (statement, signature) = revocation.signed();
            let Some(signer) = self.administrator_who_signed(&statement, signature) else { break };
            let is_revoked_here = known.iter().chain([&revocation]).any(|it| it.is_of_the_operator(&signer));
            let is_barred =
                ledger.content.bars(&signer).is_some() || self.is_by_a_retired_key(signature, &ledger.content);
            known.extend((!is_revoked_here && !is_barred).then_some(revocation));
        }
        // Once a floor is logged, nothing that the keys below it signed can be taken back.
        known.sort_by_key(|it| if let AnyRevocation::Node(it) = it { it.below } else { None });
        self.recalled.revocations = known;
    }

    /// Those that it has heard of and its ledger lacks.
    pub(crate) fn lost_revocations(&self) -> impl Iterator<Item = &AnyRevocation> {
        self.recalled.revocations.iter().filter(|it| self.is_lost_to(self.ledger(), it))
    }

    /// Whether the ledger lacks it, or has it only under a signature that no longer counts.
    pub(crate) fn is_lost_to(&self, ledger: &Ledger, revocation: &AnyRevocation) -> bool {
        let is_better = || {
            let (statement, signature) = revocation.signed();
            self.to_sign_again(ledger).contains(&statement) && self.counts(&statement, signature, ledger)
        };
        ledger.should_take_back(revocation) || ledger.has_signed_otherwise(revocation) && is_better()
    }

    /// For each message to another keeper.
    pub(crate) fn revocations_to_tell(&self) -> Vec<AnyRevocation> {
        self.lost_revocations().take(MOST_TOLD).cloned().collect()
    }
}

//! How keepers that have all lost the revocation of an operator get it back.
//!
//! Each slice carries those as of its revision, as the administrators signed them, so the slice that shows a loss has them
//! too. A keeper passes them on with the revision that it has seen. So a leader hears of both at once, and logs them before
//! it judges any change.

use poletop_plan::OperatorRevocation;

use crate::Keeper;
use crate::driver::Administrator;

/// Each takes about 500 bytes of every message until it is logged.
const MOST: usize = 256;

pub struct Recalled {
    administrator: Administrator,
    /// Their signatures have been checked.
    revocations: Vec<OperatorRevocation>,
}

impl Default for Recalled {
    fn default() -> Recalled {
        Recalled { administrator: Box::new(|_, _| None), revocations: Vec::new() }
    }
}

impl Keeper {
    /// Until this is called, no revocation is taken from a slice.
    pub fn trust_administrators(&mut self, administrator: Administrator) {
        self.recalled.administrator = administrator;
    }

    /// A stolen keeper could say anything, and a revoked administrator could sign anything.
    pub(crate) fn recall(&mut self, heard: Vec<OperatorRevocation>) {
        if heard.is_empty() {
            return;
        }
        let mut known = self.lost_revocations();
        let is_revoked = |operator: &str| self.ledger().content.bars(operator).is_some();
        for revocation in heard.into_iter().filter(|it| !is_revoked(&it.operator)).take(MOST) {
            if known.len() == MOST || known.iter().any(|it| it.operator == revocation.operator) {
                continue;
            }
            let Some(signer) = (self.recalled.administrator)(&revocation.statement(), &revocation.signature) else {
                break;
            };
            let is_shut_out = is_revoked(&signer) || known.iter().any(|it| it.operator == signer);
            known.extend((!is_shut_out && signer != revocation.operator).then_some(revocation));
        }
        self.recalled.revocations = known;
    }

    /// Those that it has heard of and its ledger lacks.
    pub(crate) fn lost_revocations(&self) -> Vec<OperatorRevocation> {
        let is_lost = |it: &&OperatorRevocation| self.ledger().content.bars(&it.operator).is_none();
        self.recalled.revocations.iter().filter(is_lost).cloned().collect()
    }
}

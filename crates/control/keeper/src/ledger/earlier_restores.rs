//! What a restore meant to a79917ef. **Frozen**: see `docs/stored.md`.
//!
//! That release has today's format, but its entries must add up to what they did. Today's restores end in [`MARK`], which it ignores.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_plan::Revision;

use super::{Ledger, Past, Recovery, add_operator_revocations};

pub const MARK: u8 = 1;

impl Ledger {
    pub(super) fn recover_as_a79917ef_did(&mut self, recovery: &Recovery, had_a_loss: bool) {
        self.raise_permits_to(recovery.permit_number);
        self.restored_in = Some(self.tip.era);
        Arc::make_mut(&mut self.overrides).merge(&recovery.overrides);
        self.schedules = Arc::new(self.schedules.with_those_of(&recovery.schedules, &BTreeSet::new()));
        add_operator_revocations(&mut self.operator_revocations, &recovery.operator_revocations);
        if let Some(past) = &recovery.past {
            self.take_the_past_as_a79917ef_did(past);
        }
        self.call_the_roll_after(recovery, had_a_loss);
    }

    fn take_the_past_as_a79917ef_did(&mut self, Past { records, custody: theirs, is_ahead }: &Past) {
        let end = records.last().map_or(0, |last| last.revision);
        let mut own = Vec::from_iter(self.records().filter(|record| record.revision > end));
        if let Some(first) = own.first_mut() {
            first.previous = end;
        }
        (self.history, self.certificates, self.saved) = Default::default();
        for record in records.iter().cloned().chain(own) {
            self.saved.extend(record.request_id().map(|id| (id, self.history.len())));
            self.record(record);
        }
        self.revision = self.revision.max(Revision(end));

        let custody = Arc::make_mut(&mut self.custody);
        custody.writers.extend(theirs.writers.iter().copied());
        if *is_ahead {
            (custody.holds, custody.states) = (theirs.holds.clone(), theirs.states.clone());
        }
        let each = theirs.commands.values().flat_map(|(speaker, sent)| sent.iter().map(|it| (*speaker, it.clone())));
        custody.note_sent(each.collect());
    }
}

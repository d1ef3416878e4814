//! What the restore of a backup did to a ledger of format 5.

use super::*;

pub(super) type Recovery = format4::RecoveryOf<Content, Edit, Custody, Overrides>;

impl Ledger {
    /// All but the edit of the content, which follows. `had_a_loss` is as of just before.
    pub(super) fn recover(&mut self, recovery: &Recovery, had_a_loss: bool) {
        self.begin_to_recover(recovery, true);
        self.overrides.merge(&recovery.overrides);
        self.numbering.reissued = self.renumber_manifests(0);
        if let Some(past) = &recovery.past {
            self.take_history(&past.records, recovery.revision);
            self.custody.take_in(&past.custody, past.is_ahead, &recovery.base);
        }
        if had_a_loss || recovery.past.is_some() {
            self.custody.writers.extend(&recovery.gateways);
            self.custody.unclaimed.clear();
            self.call_the_roll(recovery.known_to);
            if let Some(past) = &recovery.past {
                self.custody.roll_call.known_to = recovery.known_to;
                self.custody.roll_call.carry_on(&past.custody.roll_call);
            }
        }
    }

    pub(super) fn call_the_roll(&mut self, known_to: u64) {
        self.custody.series = *self.founder.first_chunk().expect("it has eight bytes");
        self.custody.roll_call.begin(self.era, known_to);
    }
}

impl Custody {
    fn take_in(&mut self, theirs: &Custody, is_ahead: bool, base: &Content) {
        self.writers.extend(&theirs.writers);
        if is_ahead {
            self.holds.clear();
        }
        for (device, hold) in &theirs.holds {
            self.holds.entry(device.clone()).or_insert_with(|| hold.clone());
        }
        let own = std::mem::replace(&mut self.states, theirs.states.clone());
        self.note_rows(own.values().flatten(), &base.dropped_states);
        let commands = theirs.commands.values();
        self.note_sent(commands.flat_map(|(speaker, sent)| sent.iter().map(|it| (*speaker, it.clone()))));
        base.revoked_names().for_each(|name| self.note_revoked(name));
    }
}

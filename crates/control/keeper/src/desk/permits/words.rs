//! Logs what gateways have signed for in their requests: commands sent, states taken, and devices let go of.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::permit::{LetGo, SentCommand};
use poletop_plan::{DeviceName, NodeId};

use super::directory::Directory;
use super::requests::Taken;
use crate::Keeper;
use crate::ledger::{LONGEST_OUTPUT, Step};

impl Keeper {
    pub(super) fn log_words(&mut self, batch: &[Taken], directory: &Directory) {
        // Only words add to what is known of devices, so this is the time to make room.
        let removed = self.ahead().custody.to_forget(directory.device_count(), |known| directory.lacking(known));
        if !removed.is_empty() {
            self.propose_for(Vec::new(), Step::Forget(removed), None);
        }
        if !batch.iter().any(|it| it.request.has_a_word()) {
            return;
        }
        // What a holder has sent must be logged before its device is freed.
        let sent = self.news_of_commands(batch, directory);
        if sent.is_empty() || self.propose_for(Vec::new(), Step::Sent(sent), None) {
            self.log_rows_taken(batch, directory);
            self.log_letting_go(batch);
        }
    }

    /// Only a device's writer may speak of it, and only in a request that will draw a permit, since those are paced.
    fn news_of_commands(&self, batch: &[Taken], directory: &Directory) -> Vec<(NodeId, SentCommand)> {
        let (custody, mut news) = (&self.ahead().custody, Vec::new());
        let highest_number = self.ahead().permit_number(self.raft.raft.raft_log.last_index());
        for &Taken { gateway, ref request, .. } in batch.iter().filter(|it| custody.is_a_writer(it.gateway)) {
            let Some(word) = request.sent.as_ref().filter(|_| request.terms.is_none()) else { continue };
            let is_its_own = |device: &DeviceName| match custody.holder_of(device) {
                Some(holder) => holder == gateway,
                None => directory.devices_of(gateway).any(|it| it == *device),
            };
            let said = word.commands.iter().filter(|it| it.output.len() <= LONGEST_OUTPUT && is_its_own(&it.device));
            let said = said.filter(|it| !it.is_from_after(highest_number));
            let said = Vec::from_iter(said.filter(|it| it.is_news_to(custody.commands_of(&it.device))));
            if !said.is_empty() && self.has_signed(gateway, &word.text(), &word.signature) {
                news.extend(said.into_iter().map(|command| (gateway, command.clone())));
            }
        }
        // A holder may speak of a command only after its device has left the grid.
        let held = BTreeSet::from_iter(news.iter().map(|(_, it)| it.device.clone()).filter(|it| custody.is_held(it)));
        let gone = directory.lacking(held);
        for (_, command) in news.iter_mut().filter(|(_, it)| gone.contains(&it.device)) {
            command.in_force.iter_mut().for_each(|(.., sender)| *sender = SentCommand::BEFORE_A_REMOVAL);
        }
        news
    }

    /// A word counts only for the gateway's own devices, and for rows that were handed over before the permit that it names.
    fn log_rows_taken(&mut self, batch: &[Taken], directory: &Directory) {
        let (custody, mut devices) = (&self.ahead().custody, BTreeSet::new());
        for &Taken { gateway, ref request, .. } in batch {
            let Some(word) = &request.rows_taken else { continue };
            let own = BTreeSet::from_iter(directory.devices_of(gateway));
            let is_taken = |device: &&_| {
                let was_given = custody.states_of(device).iter().any(|&(number, _)| number < word.number);
                was_given && own.contains(*device) && !custody.is_held(device) && !custody.is_unclaimed(device)
            };
            let taken = Vec::from_iter(word.devices.iter().filter(is_taken));
            if !taken.is_empty() && self.has_signed(gateway, &word.text(), &word.signature) {
                devices.extend(taken.into_iter().cloned());
            }
        }
        if !devices.is_empty() {
            self.propose_for(Vec::new(), Step::RowsTaken(Vec::from_iter(devices)), None);
        }
    }

    pub(super) fn has_signed(&self, gateway: NodeId, text: &[u8], signature: &[u8]) -> bool {
        (self.desk.signer)(text, signature) == Some(gateway)
            && !self.is_by_a_retired_key(signature, &self.ahead().content)
    }

    fn log_letting_go(&mut self, batch: &[Taken]) {
        let holders = self.ahead().custody.holders();
        let is_its_own = |gateway, let_go: &LetGo| self.has_signed(gateway, &let_go.text(), &let_go.signature);
        let said = batch.iter().filter_map(|it| Some((it.gateway, it.request.let_go.as_ref()?)));
        let obeyed: BTreeMap<_, _> = said
            .filter(|(gateway, let_go)| holders.get(gateway).is_some_and(|&(since, _)| since < let_go.number))
            .filter(|&(gateway, let_go)| is_its_own(gateway, let_go))
            .map(|(gateway, let_go)| (gateway, LetGo { signature: Vec::new(), ..let_go.clone() }))
            .collect();
        if !obeyed.is_empty() {
            self.propose_for(Vec::new(), Step::LetGo(obeyed), None);
        }
    }
}

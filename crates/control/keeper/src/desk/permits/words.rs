//! Logs what gateways have signed for in their requests: commands sent, `kept` rows, overrides, and devices let go of.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::permit::{Inventory, KeptRows, LetGo, SentCommand};
use poletop_plan::{DeviceName, NodeId};

use super::directory::Directory;
use super::requests::Taken;
use crate::Keeper;
use crate::ledger::{HoldersWord, LONGEST_OUTPUT, Step};

impl Keeper {
    pub(super) fn log_words(&mut self, batch: &[Taken], directory: &Directory) {
        if !batch.iter().any(|it| it.request.has_a_word()) {
            return;
        }
        self.log_lost_overrides(batch, directory);
        // What a holder has sent must be logged before its device is freed.
        let sent = self.news_of_commands(batch, directory);
        if sent.is_empty() || self.propose_for(Vec::new(), Step::Sent(sent), None) {
            self.log_kept_rows(batch, directory);
            self.log_letting_go(batch);
        }
    }

    /// Keepers that have never lost anything know every genuine override, so any other is a thief's.
    fn log_lost_overrides(&mut self, batch: &[Taken], directory: &Directory) {
        if !self.ahead().custody.roll_call.was_ever_called() {
            return;
        }
        for &Taken { gateway, ref request, .. } in batch {
            if let Some(word) = request.inventory.as_ref().filter(|it| !it.overrides.is_empty())
                && self.ahead().content.revoked_names().all(|name| NodeId::of(name) != gateway)
                && self.has_signed(gateway, &word.text(), &word.signature)
            {
                let (_, held) = self.ahead().custody.holders().remove(&gateway).unwrap_or_default();
                let own = BTreeSet::from_iter(directory.devices_of(gateway).chain(held));
                for directive in word.overrides.iter().take(Inventory::MOST_OVERRIDES) {
                    self.reclaim(directive, gateway, &own);
                }
            }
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

    /// As with commands. A word is left out if its gateway's next permit would have no room for the rows.
    fn log_kept_rows(&mut self, batch: &[Taken], directory: &Directory) {
        let (custody, drops, mut all) = (&self.ahead().custody, &self.ahead().content.dropped_states, Vec::new());
        // One word comes by way of several depots.
        let mut heard = BTreeSet::new();
        for &Taken { gateway, ref request, .. } in batch.iter().filter(|it| custody.is_a_writer(it.gateway)) {
            let is_new = |word: &&KeptRows| request.terms.is_none() && heard.insert((gateway, word.text()));
            let Some(word) = request.kept.as_deref().filter(is_new) else { continue };
            let own = BTreeSet::from_iter(directory.devices_of(gateway));
            let copies = own.iter().flat_map(|device| custody.states_of(device, drops));
            let mut copies = BTreeMap::from_iter(copies.map(|row| ((&row.device, &row.name), row)));
            let is_its_own = |it: &DeviceName| own.contains(it) && !custody.withholds(it) && !custody.is_unclaimed(it);
            let mut rows = Vec::new();
            for row in word.rows.iter().filter(|row| is_its_own(&row.device) && !drops.voids(row)) {
                if row.is_news_to(copies.get(&(&row.device, &row.name)).copied(), custody.series) {
                    copies.insert((&row.device, &row.name), row);
                    rows.push(row.clone());
                }
            }
            if !rows.is_empty()
                && KeptRows::fit(&own, copies.into_values())
                && self.has_signed(gateway, &word.text(), &word.signature)
            {
                all.extend(rows);
            }
        }
        if !all.is_empty() {
            self.propose_for(Vec::new(), Step::Kept(all), None);
        }
    }

    pub(super) fn has_signed(&self, gateway: NodeId, text: &[u8], signature: &[u8]) -> bool {
        (self.desk.signer)(text, signature) == Some(gateway)
            && !self.is_by_a_retired_key(signature, &self.ahead().content)
    }

    fn log_letting_go(&mut self, batch: &[Taken]) {
        let holders = self.ahead().custody.holders();
        let is_its_own = |gateway, let_go: &LetGo| self.has_signed(gateway, &let_go.text(), &let_go.signature);
        let saved = &self.ledger().overrides;
        let is_known = |subject| saved.in_force.contains_key(subject) || saved.lifted.contains(subject);
        // The next gateway's permit must list each override of the device.
        let said = batch.iter().filter_map(|it| Some((it.gateway, it.request.let_go.as_ref()?)));
        let said = said.filter(|(_, let_go)| let_go.overrides.iter().all(is_known));
        let (mut obeyed, mut awaited) = (BTreeMap::new(), BTreeSet::new());
        for (gateway, let_go) in said {
            let Some((_, held)) = holders.get(&gateway).filter(|&&(since, _)| since < let_go.number) else { continue };
            if held.iter().any(|device| !let_go.awaited.contains(device)) && is_its_own(gateway, let_go) {
                obeyed.insert(gateway, HoldersWord::from(let_go));
                awaited.extend(held.iter().filter(|device| let_go.awaited.contains(device)).cloned());
            }
        }
        if !obeyed.is_empty() {
            let step = if awaited.is_empty() { Step::LetGo(obeyed) } else { Step::LetGoExcept(obeyed, awaited) };
            self.propose_for(Vec::new(), step, None);
        }
    }
}

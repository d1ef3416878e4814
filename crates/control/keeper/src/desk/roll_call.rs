//! After a loss, the leader asks each gateway which devices it has. `ledger/roll_call.rs` says what follows from the answers.

use std::collections::BTreeSet;

use poletop_language::counted;
use poletop_plan::permit::Inventory;
use poletop_plan::{DeviceName, NodeId};

use crate::Keeper;
use crate::ledger::{Account, RollCallNews, Step};
use crate::text::printable;

/// Of one entry, since each has a signature to check.
const MOST_ACCOUNTS: usize = 128;
const NAMES_SHOWN: usize = 5;

impl Keeper {
    /// Logs what the waiting requests add to the roll call.
    pub(super) fn log_roll_call(&mut self) -> bool {
        let (custody, mut news) = (&self.ahead().custody, RollCallNews::default());
        let (roll_call, mut heard) = (&custody.roll_call, BTreeSet::new());
        let Some(directory) = self.desk.permits.directory() else { return false };
        if !roll_call.is_calling() && roll_call.missing().len() == 0 {
            return false;
        }
        let holders = custody.holders();
        for (_, gateway, request) in self.desk.permits.waiting() {
            let own = directory.devices_of(gateway);
            if !roll_call.awaits(gateway) {
                let is_added = |it: &&_| roll_call.withholds(it) && !roll_call.misses(it) && !custody.is_held(it);
                news.added.extend(own.filter(is_added).cloned());
            } else if let Some(word) = &request.inventory
                && heard.len() < MOST_ACCOUNTS
                && !heard.contains(&gateway)
                && NodeId::of(&word.gateway) == gateway
                && self.ahead().content.revoked_names().all(|name| *name != *word.gateway)
                && (self.desk.signer)(&word.text(), &word.signature) == Some(gateway)
            {
                heard.insert(gateway);
                let held = holders.get(&gateway).into_iter().flat_map(|(_, devices)| devices);
                news.accounts.push(account(word, own.chain(held).collect()));
            }
        }
        news.is_over = roll_call.is_calling() && self.absentees().all(|(gateway, _)| heard.contains(&gateway));
        let is_news = news.is_over || !news.accounts.is_empty() || !news.added.is_empty();
        is_news && self.propose_for(Vec::new(), Step::RollCall(news), None)
    }

    /// The gateways with work that the roll call waits for, in the order of their ids. Only a leader knows them.
    pub(super) fn absentees(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let (roll_call, content) = (&self.ahead().custody.roll_call, &self.ahead().content);
        let directory = self.desk.permits.directory().filter(|_| roll_call.is_calling());
        let absent = directory.into_iter().flat_map(|it| it.gateways()).filter(|it| roll_call.is_held_up_by(it.0));
        absent.filter(|&(id, name)| {
            self.desk.permits.has_work(id) && content.revoked_names().all(|revoked| revoked != name)
        })
    }

    pub(crate) fn alarm_of_missing_devices(&self) -> Option<String> {
        let missing = Some(self.ledger().custody.roll_call.missing().len()).filter(|&count| count > 0)?;
        let mut alarm = format!(
            "since the keepers lost part of their log, no gateway has accounted for {}, which `poletop status` lists as held. \
             Once you are sure that no other gateway can reach one, `poletop release` it",
            counted(missing, "device")
        );
        let absent = Vec::from_iter(self.absentees().take(NAMES_SHOWN).map(|(_, name)| printable(name)));
        if !absent.is_empty() {
            alarm += &format!(". Start or release the gateways that have not answered, such as {}", absent.join(", "));
        }
        Some(alarm)
    }
}

fn account(word: &Inventory, mut own: BTreeSet<&DeviceName>) -> Account {
    let (expected, unexpected) = word.devices.iter().cloned().partition(|device| own.remove(device));
    let lacking = own.into_iter().cloned().collect();
    Account { gateway: word.gateway.clone(), number: word.number, expected, unexpected, lacking }
}

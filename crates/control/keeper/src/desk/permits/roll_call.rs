//! After a loss, the leader asks each gateway which devices it has. `ledger/roll_call.rs` says what follows from the answers.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use poletop_language::counted;
use poletop_plan::permit::Inventory;
use poletop_plan::{DeviceName, NodeId};

use super::directory::Directory;
use super::requests::Taken;
use crate::Keeper;
use crate::ledger::{Account, RollCallNews, Step};
use crate::text::printable;

const NAMES_SHOWN: usize = 5;

impl Keeper {
    /// Logs what the requests add to the roll call.
    pub(super) fn log_roll_call(&mut self, batch: &[Taken], directory: &Directory) {
        let (custody, mut news) = (&self.ahead().custody, RollCallNews::default());
        let (roll_call, mut heard) = (&custody.roll_call, BTreeSet::new());
        if !roll_call.is_open() {
            return;
        }
        let holders = custody.holders();
        for &Taken { gateway, ref request, .. } in batch {
            if roll_call.defers(gateway) {
                continue;
            }
            let own = directory.devices_of(gateway);
            if !roll_call.awaits(gateway) {
                news.added
                    .extend(own.filter(|it| roll_call.withholds(it) && !roll_call.misses(it) && !custody.is_held(it)));
            } else if let Some(word) = &request.inventory
                && !heard.contains(&gateway)
                && NodeId::of(&word.gateway) == gateway
                && self.ahead().content.revoked_names().all(|name| *name != *word.gateway)
                && self.has_signed(gateway, &word.text(), &word.signature)
            {
                heard.insert(gateway);
                let held = holders.get(&gateway).into_iter().flat_map(|(_, devices)| devices).cloned();
                news.accounts.push(account(word, own.chain(held).collect()));
            }
        }
        news.is_over = roll_call.is_calling() && self.absentees(..).all(|gateway| heard.contains(&gateway));
        if news.is_over || !news.accounts.is_empty() || !news.added.is_empty() {
            self.propose_for(Vec::new(), Step::RollCall(news), None);
        }
    }

    /// Of the gateways with work, those that the roll call waits for, in the order of their ids.
    pub(crate) fn absentees(&self, among: impl RangeBounds<NodeId>) -> impl Iterator<Item = NodeId> {
        let (ledger, roll_call) = (self.ahead(), &self.ahead().custody.roll_call);
        let revoked = BTreeSet::from_iter(ledger.content.revoked_names().map(NodeId::of));
        let waits = roll_call.waits_for_absentees();
        let working = ledger.roster.gateways(among).take_while(move |_| waits);
        working.filter(move |gateway| roll_call.is_absent(*gateway) && !revoked.contains(gateway))
    }

    pub(crate) fn alarm_of_missing_devices(&self) -> Option<String> {
        let roll_call = &self.ledger().custody.roll_call;
        let (missing, deferred, mut effects) = (roll_call.missing().len(), roll_call.count_deferred(), Vec::new());
        if deferred > 0 {
            effects.push(format!("{} that restarted must wait for all the others", counted(deferred, "gateway")));
        }
        if missing > 0 {
            effects.push(format!(
                "no gateway has accounted for {}, which `poletop status` lists as held. \
                 Once you are sure that no other gateway can reach one, `poletop release` it",
                counted(missing, "device")
            ));
        }
        if effects.is_empty() {
            return None;
        }
        let mut alarm = format!("since the keepers lost part of their log, {}", effects.join(", and "));
        let absent = Vec::from_iter(
            self.absentees(..)
                .take(NAMES_SHOWN)
                .filter_map(|it| Some(printable(&self.desk.permits.directory.as_ref()?.name_of(it)?))),
        );
        if !absent.is_empty() {
            alarm += &format!(
                ". Start or release the gateways that have not answered, such as {}. If the lost changes gave none of them \
                 a device, run `poletop release --absent`",
                absent.join(", ")
            );
        }
        Some(alarm)
    }
}

fn account(word: &Inventory, mut own: BTreeSet<DeviceName>) -> Account {
    let (expected, unexpected) = word.devices.iter().cloned().partition(|device| own.remove(device));
    let lacking = own.into_iter().collect();
    Account {
        gateway: word.gateway.clone(),
        number: word.number,
        is_from_disk: word.is_from_disk,
        expected,
        unexpected,
        lacking,
    }
}

//! Who has each device, as far as keepers that have lost part of their log have found out.
//!
//! The lost part may have given any device to any gateway. Only the gateways still know, so each must say what it has before
//! it gets another permit. A device is *accounted for* once some gateway has said that it has it, and no permit names it
//! before then. If none has it, it is free when every gateway with work has answered.
//!
//! A gateway that has restarted knows only what its disk says, and that may be from before a move. So its claims are *deferred*:
//! it gets no permit until every gateway with work has answered, and then the claim with the latest permit counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use poletop_earlier::keeper::format4 as old;
use poletop_plan::earlier::{device, node};
use poletop_plan::{DeviceName, NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::{Custody, Hold, Ledger};
use crate::Change;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RollCall {
    /// The era in which the last one began.
    era: Option<u64>,
    stage: Stage,
    /// The log accounts for the permits up to this number.
    known_to: u64,
    answered: OrdSet<NodeId>,
    /// The gateways that an administrator has said are gone.
    released: BTreeSet<NodeId>,
    deferred: OrdMap<NodeId, Account>,
    accounted_for: OrdSet<DeviceName>,
    /// The devices that are not accounted for, though their gateways in the grid model have answered.
    missing: BTreeMap<DeviceName, Missing>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    Calling,
    /// Every gateway with work has answered.
    #[default]
    Over,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Missing {
    /// Its gateway has had no permit that the log lacks, or has lost its disk.
    Unknown,
    /// A permit that the log lacks took it from its gateway. It may be at one that the grid model does not have.
    Taken,
}

/// A gateway's answer, set against the devices that the ledger gives it or says that it holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    pub gateway: Arc<str>,
    /// Of its last permit.
    pub number: u64,
    pub is_from_disk: bool,
    pub expected: Vec<DeviceName>,
    pub unexpected: Vec<DeviceName>,
    pub lacking: Vec<DeviceName>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RollCallNews {
    /// Their signatures have been checked.
    pub accounts: Vec<Account>,
    /// Devices that have been given to gateways since those answered, and are not accounted for.
    pub added: Vec<DeviceName>,
    pub is_over: bool,
}

impl From<old::RollCall> for RollCall {
    fn from(old: old::RollCall) -> RollCall {
        let devices = |old: Vec<_>| old.into_iter().map(device).collect();
        let account = |(id, old::Account { gateway, number, is_from_disk, expected, unexpected, lacking })| {
            let [expected, unexpected, lacking] = [expected, unexpected, lacking].map(devices);
            (node(id), Account { gateway: gateway.into(), number, is_from_disk, expected, unexpected, lacking })
        };
        let why = |old| if old == old::Missing::Taken { Missing::Taken } else { Missing::Unknown };
        RollCall {
            era: old.era,
            stage: if old.stage == old::Stage::Calling { Stage::Calling } else { Stage::Over },
            known_to: old.known_to,
            answered: old.answered.into_iter().map(node).collect(),
            released: old.released.into_iter().map(node).collect(),
            deferred: old.deferred.into_iter().map(account).collect(),
            accounted_for: old.accounted_for.into_iter().map(device).collect(),
            missing: old.missing.into_iter().map(|(name, old)| (device(name), why(old))).collect(),
        }
    }
}

impl RollCall {
    pub fn was_ever_called(&self) -> bool {
        self.era.is_some()
    }

    pub fn is_calling(&self) -> bool {
        self.stage == Stage::Calling
    }

    pub fn is_open(&self) -> bool {
        self.is_calling() || !self.missing.is_empty()
    }

    /// Of a backup whose history the keepers lacked. It accounts for its permits, however little they knew before.
    pub(super) fn learn_from(&mut self, theirs: &RollCall, known_to: u64) {
        self.known_to = known_to;
        self.carry_on(theirs);
    }

    fn carry_on(&mut self, earlier: &RollCall) {
        if earlier.is_open() {
            self.known_to = self.known_to.min(earlier.known_to);
            self.missing.extend(earlier.missing.clone().into_iter().filter(|(_, why)| *why == Missing::Taken));
        }
    }

    /// Whether it must say what it has before it is given a permit, which would make it forget.
    pub fn awaits(&self, gateway: NodeId) -> bool {
        self.is_open() && !self.answered.contains(&gateway)
    }

    pub fn defers(&self, gateway: NodeId) -> bool {
        self.deferred.contains_key(&gateway)
    }

    pub fn count_deferred(&self) -> usize {
        self.deferred.len()
    }

    pub fn waits_for_absentees(&self) -> bool {
        self.is_calling() && !self.released.contains(&NodeId::of(Change::ALL_ABSENT))
    }

    pub fn is_absent(&self, gateway: NodeId) -> bool {
        !self.answered.contains(&gateway) && !self.released.contains(&gateway)
    }

    pub fn withholds(&self, device: &DeviceName) -> bool {
        if self.is_calling() { !self.accounted_for.contains(device) } else { self.misses(device) }
    }

    pub fn misses(&self, device: &DeviceName) -> bool {
        self.missing.contains_key(device)
    }

    pub fn missing(&self) -> impl ExactSizeIterator<Item = &DeviceName> {
        self.missing.keys()
    }

    /// Each name is of a device, as `table/id`, or of a gateway.
    pub(super) fn release(&mut self, names: &[String]) {
        let freed = self.missing.extract_if(.., |device, _| names.contains(&device.to_string()));
        self.accounted_for.extend(freed.map(|(device, _)| device));
        if self.is_calling() {
            self.released.extend(names.iter().map(|name| NodeId::of(name)));
        }
    }

    fn account_for(&mut self, device: DeviceName) {
        self.missing.remove(&device);
        self.accounted_for.insert(device);
    }

    fn miss(&mut self, devices: Vec<DeviceName>, why: Missing) {
        for device in devices {
            if self.withholds(&device) {
                self.missing.entry(device).or_insert(why);
            }
        }
    }

    fn end(&mut self) {
        self.missing.retain(|_, why| *why == Missing::Taken);
        (self.stage, self.accounted_for, self.released) = (Stage::Over, OrdSet::new(), BTreeSet::new());
        if self.missing.is_empty() {
            self.answered.clear();
        }
    }
}

impl Ledger {
    /// Lost restores may have leapt further than the last one has. A stolen gateway could claim any number, and must not use them up.
    pub(super) fn raise_permits_above(&mut self, accounts: &[Account]) {
        const FURTHEST: u64 = 60_000_000;
        let credible = self.custody.roll_call.known_to.saturating_add(FURTHEST);
        if let Some(highest) = accounts.iter().map(|account| account.number).filter(|&it| it < credible).max() {
            self.raise_permits_to(highest + 1);
        }
    }

    /// Nothing is lost within an era, so one roll call does for every loss that comes to light in it.
    pub(super) fn call_the_roll(&mut self, known_to: u64) {
        if self.custody.roll_call.era != Some(self.tip.era) {
            self.call_the_roll_afresh(known_to);
        }
    }

    /// What an unfinished one has not accounted for is still unknown.
    pub(super) fn call_the_roll_afresh(&mut self, known_to: u64) {
        self.begin_a_series();
        let roll_call = &mut Arc::make_mut(&mut self.custody).roll_call;
        let new = RollCall { era: Some(self.tip.era), stage: Stage::Calling, known_to, ..RollCall::default() };
        let earlier = std::mem::replace(roll_call, new);
        roll_call.carry_on(&earlier);
    }
}

impl Custody {
    /// `number` is that of a permit at this entry.
    pub(super) fn hear_roll_call(&mut self, news: RollCallNews, number: u64) {
        for account in news.accounts {
            let (id, claims) = (NodeId::of(&account.gateway), account.expected.len() + account.unexpected.len());
            self.roll_call.answered.insert(id);
            if !account.expected.is_empty() {
                self.writers.insert(id);
            }
            if account.is_from_disk && claims > 0 && self.roll_call.is_calling() {
                self.roll_call.deferred.insert(id, account);
            } else {
                self.hear_account(account, number);
            }
        }
        self.roll_call.miss(news.added, Missing::Unknown);
        if news.is_over {
            let mut deferred = Vec::from_iter(std::mem::take(&mut self.roll_call.deferred));
            deferred.sort_by_key(|(_, account)| std::cmp::Reverse(account.number));
            for (_, account) in deferred {
                self.hear_account(account, number);
            }
            self.roll_call.end();
        }
    }

    /// A permit that names a held device shows that the hold had ended.
    fn note_a_lost_permit(&mut self, device: &DeviceName, gateway: &str, number: u64) {
        match self.holds.get_mut(device).filter(|hold| hold.since < number) {
            // It was moved back, so no earlier permit of another gateway's may free it.
            Some(hold) if *hold.gateway == *gateway => hold.since = number,
            Some(_) => _ = self.holds.remove(device),
            None => {}
        }
    }

    fn hear_account(&mut self, Account { gateway, number, expected, unexpected, lacking, .. }: Account, since: u64) {
        let is_news = number > self.roll_call.known_to;
        for device in expected {
            self.unclaimed.remove(&device);
            if is_news {
                self.note_a_lost_permit(&device, &gateway, number.min(since));
            }
            self.roll_call.account_for(device);
        }
        for device in unexpected {
            if is_news && self.roll_call.withholds(&device) {
                self.holds.insert(device.clone(), Hold { gateway: gateway.clone(), since, revision: Revision(0) });
                self.writers.insert(NodeId::of(&gateway));
                self.roll_call.account_for(device);
            }
        }
        self.roll_call.miss(lacking, if is_news { Missing::Taken } else { Missing::Unknown });
    }
}

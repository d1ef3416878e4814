//! What keepers of format 4 that had lost part of their log found out from the gateways.

use super::*;
use crate::node_id;

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct RollCall {
    pub era: Option<u64>,
    pub stage: Stage,
    pub known_to: u64,
    pub answered: BTreeSet<NodeId>,
    pub released: BTreeSet<NodeId>,
    pub deferred: BTreeMap<NodeId, Account>,
    pub accounted_for: BTreeSet<Device>,
    pub missing: BTreeMap<Device, Missing>,
}

#[derive(Debug, Default, PartialEq, Deserialize)]
pub enum Stage {
    Calling,
    #[default]
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum Missing {
    Unknown,
    Taken,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Account {
    pub gateway: String,
    pub number: u64,
    pub is_from_disk: bool,
    pub expected: Vec<Device>,
    pub unexpected: Vec<Device>,
    pub lacking: Vec<Device>,
}

#[derive(Deserialize)]
pub(in crate::keeper) struct RollCallNews {
    pub(in crate::keeper) accounts: Vec<Account>,
    added: Vec<Device>,
    is_over: bool,
}

impl RollCall {
    pub(in crate::keeper) fn begin(&mut self, era: u64, known_to: u64) {
        let new = RollCall { era: Some(era), stage: Stage::Calling, known_to, ..RollCall::default() };
        let earlier = std::mem::replace(self, new);
        self.carry_on(&earlier);
    }

    pub(in crate::keeper) fn carry_on(&mut self, earlier: &RollCall) {
        if earlier.stage == Stage::Calling || !earlier.missing.is_empty() {
            self.known_to = self.known_to.min(earlier.known_to);
            self.missing.extend(earlier.missing.clone().into_iter().filter(|(_, why)| *why == Missing::Taken));
        }
    }

    pub(in crate::keeper) fn release(&mut self, names: &[String]) {
        let freed = self.missing.extract_if(.., |device, _| names.contains(&custody::named(device)));
        self.accounted_for.extend(freed.map(|(device, _)| device));
        if self.stage == Stage::Calling {
            self.released.extend(names.iter().map(|name| node_id(name)));
        }
    }

    pub(in crate::keeper) fn withholds(&self, device: &Device) -> bool {
        match self.stage {
            Stage::Calling => !self.accounted_for.contains(device),
            Stage::Over => self.missing.contains_key(device),
        }
    }

    pub(in crate::keeper) fn account_for(&mut self, device: Device) {
        self.missing.remove(&device);
        self.accounted_for.insert(device);
    }

    pub(in crate::keeper) fn miss(&mut self, devices: Vec<Device>, why: Missing) {
        for device in devices {
            if self.withholds(&device) {
                self.missing.entry(device).or_insert(why);
            }
        }
    }

    /// `weigh` is given each account in its turn.
    pub(in crate::keeper) fn hear(&mut self, news: RollCallNews, mut weigh: impl FnMut(&mut RollCall, Account)) {
        for account in news.accounts {
            let (id, claims) = (node_id(&account.gateway), account.expected.len() + account.unexpected.len());
            self.answered.insert(id);
            if account.is_from_disk && claims > 0 && self.stage == Stage::Calling {
                self.deferred.insert(id, account);
            } else {
                weigh(self, account);
            }
        }
        self.miss(news.added, Missing::Unknown);
        if news.is_over {
            let mut deferred = Vec::from_iter(std::mem::take(&mut self.deferred));
            deferred.sort_by_key(|(id, account)| (std::cmp::Reverse(account.number), u64::from_le_bytes(*id)));
            deferred.into_iter().for_each(|(_, account)| weigh(self, account));
            self.end();
        }
    }

    fn end(&mut self) {
        self.missing.retain(|_, why| *why == Missing::Taken);
        (self.stage, self.accounted_for, self.released) = Default::default();
        if self.missing.is_empty() {
            self.answered.clear();
        }
    }
}

impl Custody {
    /// `number` is that of a permit at this entry.
    pub(super) fn hear_roll_call(&mut self, news: RollCallNews, number: u64) {
        let claimants = news.accounts.iter().filter(|it| !it.expected.is_empty());
        self.writers.extend(claimants.map(|it| node_id(&it.gateway)));
        let mut roll_call = std::mem::take(&mut self.roll_call);
        roll_call.hear(news, |roll_call, account| self.hear_account(roll_call, account, number));
        self.roll_call = roll_call;
    }

    fn note_a_lost_permit(&mut self, device: &Device, gateway: &str, number: u64) {
        match self.holds.get_mut(device).filter(|(_, since)| *since < number) {
            Some((holder, since)) if holder == gateway => *since = number,
            Some(_) => {
                self.holds.remove(device);
                self.states.remove(device);
            }
            None => {}
        }
    }

    fn hear_account(&mut self, roll_call: &mut RollCall, account: Account, since: u64) {
        let Account { gateway, number, expected, unexpected, lacking, .. } = account;
        let is_news = number > roll_call.known_to;
        for device in expected {
            self.unclaimed.remove(&device);
            if is_news {
                self.note_a_lost_permit(&device, &gateway, number.min(since));
            }
            roll_call.account_for(device);
        }
        for device in unexpected {
            if is_news && roll_call.withholds(&device) {
                self.holds.insert(device.clone(), (gateway.clone(), since));
                roll_call.account_for(device);
            }
        }
        roll_call.miss(lacking, if is_news { Missing::Taken } else { Missing::Unknown });
    }
}

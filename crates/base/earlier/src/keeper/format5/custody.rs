//! What the steps of format 5 did to holds, copies of `kept` rows, and commands.

use super::*;
use crate::keeper::format4::{Account, BEFORE_A_REMOVAL, MOST_COMMANDS, Missing, named};
use crate::node_id;

type Drops = BTreeMap<Declaration, Revision>;

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Custody {
    pub writers: BTreeSet<NodeId>,
    pub holds: BTreeMap<Device, Hold>,
    pub states: BTreeMap<Device, Vec<State>>,
    pub series: Series,
    pub unclaimed: BTreeSet<Device>,
    /// With the gateway that last spoke of them.
    pub commands: BTreeMap<Device, (NodeId, Vec<Command>)>,
    pub roll_call: RollCall,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Hold {
    pub gateway: String,
    /// The permit's number at the deploy.
    pub since: u64,
    /// That of the deploy, or 0 if it has been lost.
    pub revision: Revision,
}

#[derive(Deserialize)]
pub(in crate::keeper) struct HoldersWord {
    number: u64,
    states: Vec<State>,
    _signature: Vec<u8>,
}

impl Custody {
    pub(super) fn note_sent(&mut self, sent: impl IntoIterator<Item = (NodeId, Command)>) {
        for (gateway, command) in sent {
            let (speaker, known) = self.commands.entry(command.device.clone()).or_default();
            *speaker = gateway;
            if !known.iter().any(|it| it.output == command.output && it.stamp >= command.stamp) {
                known.retain(|it| it.output != command.output);
                known.push(command);
            }
            known.drain(..known.len().saturating_sub(MOST_COMMANDS));
        }
    }

    pub(super) fn note_rows<'a>(&mut self, rows: impl IntoIterator<Item = &'a State>, drops: &Drops) {
        let is_void = |row: &State| drops.get(&row.declaration()).is_some_and(|&it| it > row.stamp.revision);
        for row in rows.into_iter().filter(|row| !is_void(row)) {
            let known = self.states.entry(row.device.clone()).or_default();
            known.retain(|copy| !is_void(copy));
            match known.iter_mut().find(|copy| copy.name == row.name) {
                Some(copy) => *copy = row.over(copy, self.series),
                None => known.push(row.clone()),
            }
        }
    }

    pub(super) fn forget(&mut self, devices: &[Device]) {
        for device in devices {
            self.commands.remove(device);
            self.states.remove(device);
            self.unclaimed.remove(device);
        }
    }

    pub(super) fn let_go(&mut self, words: &BTreeMap<NodeId, HoldersWord>, except: &BTreeSet<Device>, drops: &Drops) {
        let has_let_go = |hold: &Hold| words.get(&node_id(&hold.gateway)).is_some_and(|word| word.number > hold.since);
        let ended = self.holds.extract_if(.., |device, hold| has_let_go(hold) && !except.contains(device));
        for (device, hold) in Vec::from_iter(ended) {
            let holder = node_id(&hold.gateway);
            for command in self.commands_of(&device).filter(|it| it.later == Later::OnDiskOf(holder)) {
                (command.later, command.stamp) = (Later::None, command.stamp.saturating_add(1));
            }
            self.note_rows(words[&holder].states.iter().filter(|row| row.device == device), drops);
            if let Some(rows) = self.states.get_mut(&device) {
                rows.iter_mut().for_each(|row| row.stamp.moved = row.stamp.moved.max(hold.revision));
                self.unclaimed.insert(device);
            }
        }
    }

    /// `at` has the number of a permit at the edit's entry, and its revision.
    pub(super) fn edit(&mut self, edit: &Edit, at: (u64, Revision), content: &Content) {
        match edit {
            Edit::Moving { taken, .. } => self.hold(taken, at, content),
            Edit::Removing { deploy, taken } => {
                self.edit(deploy, at, content);
                self.hold(taken, at, content);
                taken.iter().for_each(|(device, _)| self.note_removal(device));
            }
            Edit::Release(names) => self.release(names, at.0),
            Edit::Settle { device, output, delivery } => self.settle(device, output, *delivery),
            Edit::Revoke(Revocation { name, below: None, .. }) => self.note_revoked(name),
            _ => {}
        }
    }

    pub(super) fn note_revoked(&mut self, gateway: &str) {
        self.writers.remove(&node_id(gateway));
        let said = self.commands.values_mut().filter(|(speaker, _)| *speaker == node_id(gateway));
        for command in said.flat_map(|(_, commands)| commands) {
            (command.in_force, command.later, command.stamp) = (None, Later::Lost, command.stamp.saturating_add(1));
        }
        for (device, _) in self.holds.extract_if(.., |_, hold| hold.gateway == gateway) {
            self.states.remove(&device);
        }
    }

    /// `number` is that of a permit at this entry.
    pub(super) fn hear_roll_call(&mut self, news: RollCallNews, number: u64) {
        let claimants = news.accounts.iter().filter(|it| !it.expected.is_empty());
        self.writers.extend(claimants.map(|it| node_id(&it.gateway)));
        let mut roll_call = std::mem::take(&mut self.roll_call);
        roll_call.hear(news, |roll_call, account| self.hear_account(roll_call, account, number));
        self.roll_call = roll_call;
    }

    fn hear_account(&mut self, roll_call: &mut RollCall, account: Account, since: u64) {
        let Account { gateway, number, expected, unexpected, lacking, .. } = account;
        let is_news = number > roll_call.known_to;
        for device in expected {
            self.unclaimed.remove(&device);
            match self.holds.get_mut(&device).filter(|hold| is_news && hold.since < number.min(since)) {
                Some(hold) if hold.gateway == gateway => hold.since = number.min(since),
                Some(_) => drop(self.holds.remove(&device)),
                None => {}
            }
            roll_call.account_for(device);
        }
        for device in unexpected {
            if is_news && roll_call.withholds(&device) {
                self.holds.insert(device.clone(), Hold { gateway: gateway.clone(), since, revision: 0 });
                roll_call.account_for(device);
            }
        }
        roll_call.miss(lacking, if is_news { Missing::Taken } else { Missing::Unknown });
    }

    fn commands_of(&mut self, device: &Device) -> impl Iterator<Item = &mut Command> {
        self.commands.get_mut(device).into_iter().flat_map(|(_, commands)| commands)
    }

    fn hold(&mut self, taken: &[(Device, String)], (since, revision): (u64, Revision), content: &Content) {
        let revoked = BTreeSet::from_iter(content.revoked_names());
        for (device, gateway) in taken.iter().filter(|(device, _)| !self.unclaimed.contains(device)) {
            if self.writers.contains(&node_id(gateway)) {
                self.holds.entry(device.clone()).or_insert(Hold { gateway: gateway.clone(), since, revision });
            } else if revoked.contains(&**gateway) && !self.holds.contains_key(device) {
                self.states.remove(device);
            }
        }
    }

    fn release(&mut self, names: &[String], number: u64) {
        for (device, hold) in self.holds.extract_if(.., |device, _| names.contains(&named(device))) {
            for row in self.states.get_mut(&device).into_iter().flatten() {
                row.stamp.moved = row.stamp.moved.max(hold.revision);
                row.stamp.fence(self.series, number);
            }
        }
        self.roll_call.release(names);
    }

    fn note_removal(&mut self, device: &Device) {
        for command in self.commands_of(device) {
            if let Some(in_force) = &mut command.in_force {
                (in_force.sender, command.stamp) = (BEFORE_A_REMOVAL, command.stamp.saturating_add(1));
            }
        }
    }

    fn settle(&mut self, device: &str, output: &str, delivery: Delivery) {
        let commands = self.commands.values_mut().flat_map(|(_, commands)| commands);
        for command in commands.filter(|it| !it.is_interrupted && it.output == output && named(&it.device) == device) {
            let in_force = command.in_force.as_mut();
            if let Some(it) = in_force.filter(|it| it.delivery == Delivery::Unknown && it.sender != BEFORE_A_REMOVAL) {
                (it.delivery, command.stamp) = (delivery, command.stamp.saturating_add(1));
            }
        }
    }
}

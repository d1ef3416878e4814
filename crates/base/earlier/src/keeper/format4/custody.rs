//! What the steps of format 4 did to holds, copies of `kept` rows, and commands.

use super::*;
use crate::node_id;

pub(in crate::keeper) const MOST_COMMANDS: usize = 256;
pub(in crate::keeper) const BEFORE_A_REMOVAL: NodeId = [0; 8];

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Custody {
    /// The gateways that have ever been permitted a device.
    pub writers: BTreeSet<NodeId>,
    /// The holder, and the permit's number at the deploy.
    pub holds: BTreeMap<Device, (String, u64)>,
    /// Each row with the number of the permit that its gateway had. A device with no id has the drops of its table's states.
    pub states: BTreeMap<Device, Vec<(u64, State)>>,
    pub unclaimed: BTreeSet<Device>,
    /// With the gateway that last spoke of them.
    pub commands: BTreeMap<Device, (NodeId, Vec<Command>)>,
    pub roll_call: RollCall,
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

    pub(super) fn note_row(&mut self, number: u64, row: State) {
        let known = self.states.entry(row.device.clone()).or_default();
        match known.iter_mut().find(|(_, it)| it.name == row.name) {
            Some(known) if known.0 > number => {}
            Some(known) => *known = (number, row),
            None => known.push((number, row)),
        }
    }

    pub(super) fn forget(&mut self, devices: &[Device]) {
        for device in devices {
            self.commands.remove(device);
            self.states.remove(device);
            self.unclaimed.remove(device);
        }
    }

    pub(super) fn let_go(&mut self, words: &BTreeMap<NodeId, HoldersWord>, except: &BTreeSet<Device>) {
        self.holds.retain(|device, (gateway, since)| {
            let word = words.get(&node_id(gateway)).filter(|word| word.number > *since && !except.contains(device));
            let Some(word) = word else { return true };
            let commands = self.commands.get_mut(device).into_iter().flat_map(|(_, commands)| commands);
            for command in commands.filter(|it| it.later == Later::OnDiskOf(node_id(gateway))) {
                (command.later, command.stamp) = (Later::None, command.stamp.saturating_add(1));
            }
            let states = word.states.iter().filter(|state| state.device == *device);
            let states = Vec::from_iter(states.map(|state| (word.number, state.clone())));
            self.states.extend((!states.is_empty()).then(|| (device.clone(), states)));
            self.unclaimed.extend(self.states.contains_key(device).then(|| device.clone()));
            false
        });
    }

    /// `number` is that of a permit at the edit's entry.
    pub(super) fn edit(&mut self, edit: &Edit, number: u64, content: &Content) {
        match edit {
            Edit::Moving { taken, .. } => self.hold(taken, number, content),
            Edit::Removing { deploy, taken } => {
                self.edit(deploy, number, content);
                self.hold(taken, number, content);
                taken.iter().for_each(|(device, _)| self.note_removal(device));
            }
            Edit::Release(names) => {
                self.holds.retain(|device, _| !names.contains(&named(device)));
                self.roll_call.release(names);
            }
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
        for (device, _) in self.holds.extract_if(.., |_, (holder, _)| holder == gateway) {
            self.states.remove(&device);
        }
    }

    fn hold(&mut self, taken: &[(Device, String)], number: u64, content: &Content) {
        let revoked = BTreeSet::from_iter(content.revoked_names());
        for (device, gateway) in taken.iter().filter(|(device, _)| !self.unclaimed.contains(device)) {
            if self.writers.contains(&node_id(gateway)) {
                self.holds.entry(device.clone()).or_insert((gateway.clone(), number));
            } else if revoked.contains(&**gateway) && !self.holds.contains_key(device) {
                self.states.remove(device);
            }
        }
    }

    fn note_removal(&mut self, device: &Device) {
        for command in self.commands.get_mut(device).into_iter().flat_map(|(_, commands)| commands) {
            if let Some(in_force) = &mut command.in_force {
                (in_force.sender, command.stamp) = (BEFORE_A_REMOVAL, command.stamp.saturating_add(1));
            }
        }
    }

    fn settle(&mut self, device: &str, output: &str, delivery: Delivery) {
        let commands = self.commands.values_mut().flat_map(|(_, commands)| commands);
        for command in commands.filter(|it| it.output == output && named(&it.device) == device) {
            let is_in_doubt = |it: &&mut InForce| it.delivery == Delivery::Unknown && it.sender != BEFORE_A_REMOVAL;
            if let Some(in_force) = command.in_force.as_mut().filter(is_in_doubt) {
                (in_force.delivery, command.stamp) = (delivery, command.stamp.saturating_add(1));
            }
        }
    }
}

/// As an operator names it.
pub(in crate::keeper) fn named((table, id): &Device) -> String {
    format!("{table}/{id}")
}

/// A state's name, and those of its columns in any order.
pub(super) fn declaration<'a>(name: &str, columns: impl Iterator<Item = &'a str>) -> String {
    let mut columns = Vec::from_iter(columns.filter(|name| !name.is_empty()));
    columns.sort_unstable();
    format!("{name}({})", columns.join(","))
}

//! What the steps of format 3 did to holds, handed-over states and commands.

use super::*;

const MOST_COMMANDS: usize = 256;
const BEFORE_A_REMOVAL: NodeId = [0; 8];

impl Custody {
    pub(super) fn note_sent(&mut self, sent: Vec<(NodeId, Command)>) {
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

    pub(super) fn forget(&mut self, devices: &[Device]) {
        for device in devices {
            self.commands.remove(device);
            self.states.remove(device);
            self.unclaimed.remove(device);
        }
    }

    pub(super) fn let_go(&mut self, words: &BTreeMap<NodeId, LetGo>) {
        self.holds.retain(|device, (gateway, since)| {
            let Some(word) = words.get(&node_id(gateway)).filter(|word| word.number > *since) else { return true };
            let states = word.states.iter().filter(|state| state.device == *device);
            let states = Vec::from_iter(states.map(|state| (word.number, state.clone())));
            self.states.extend((!states.is_empty()).then(|| (device.clone(), states)));
            self.unclaimed.extend(self.states.contains_key(device).then(|| device.clone()));
            false
        });
    }

    pub(super) fn edit(&mut self, edit: &Edit, number: u64, revoked: &[Revocation]) {
        match edit {
            Edit::Moving { taken, .. } => self.hold(taken, number, revoked),
            Edit::Removing { deploy, taken } => {
                self.edit(deploy, number, revoked);
                self.hold(taken, number, revoked);
                taken.iter().for_each(|(device, _)| self.note_removal(device));
            }
            Edit::Release(devices) => self.free_by_force(|(table, id), _| devices.contains(&format!("{table}/{id}"))),
            Edit::Revoke(Revocation { name, .. }) => {
                self.writers.remove(&node_id(name));
                self.commands.retain(|_, (speaker, _)| *speaker != node_id(name));
                self.free_by_force(|_, holder| holder == name);
            }
            _ => {}
        }
    }

    fn hold(&mut self, taken: &[(Device, String)], number: u64, revoked: &[Revocation]) {
        for (device, gateway) in taken.iter().filter(|(device, _)| !self.unclaimed.contains(device)) {
            if self.writers.contains(&node_id(gateway)) {
                self.holds.entry(device.clone()).or_insert((gateway.clone(), number));
            } else if revoked.iter().any(|it| it.name == *gateway) && !self.holds.contains_key(device) {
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

    fn free_by_force(&mut self, is_freed: impl Fn(&Device, &str) -> bool) {
        for (device, _) in self.holds.extract_if(.., |device, (holder, _)| is_freed(device, holder)) {
            self.states.remove(&device);
        }
    }
}

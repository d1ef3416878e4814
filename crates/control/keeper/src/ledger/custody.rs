//! Which gateways may still be writing to devices that the grid model no longer gives them.
//!
//! A gateway that is paused or cut off does not know that a deploy has taken a device from it. So it stays that device's
//! *holder*, and no permit names the device, until it has said that it has let go, or an administrator has said so for it.
//! Time never frees a device.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use poletop_language::{Grid, Number, Program, Role};
use poletop_plan::kept::{Drops, Memo, SavedState, Series};
use poletop_plan::permit::{Later, LetGo, SentCommand};
use poletop_plan::write::{Delivery, Sending};
use poletop_plan::{DeviceName, NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::roll_call::RollCall;
use super::{Content, Edit, Ledger};

/// A stolen gateway could name any number of outputs, so only a device's latest commands are kept, and none with a longer name.
const MOST_COMMANDS: usize = 256;
pub const LONGEST_OUTPUT: usize = 1_024;
/// Commands and states are kept for this many devices that no rollback can bring back, in case those are put back by hand.
const MOST_REMOVED: usize = 1_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Custody {
    /// The gateways that have ever been permitted a device. No other has written to one, so no other need let go.
    pub(super) writers: OrdSet<NodeId>,
    pub(super) holds: BTreeMap<DeviceName, Hold>,
    /// The latest of each device's `kept` rows that its gateways have told of. Deploys may have voided some since.
    pub(super) states: OrdMap<DeviceName, Vec<SavedState>>,
    /// That of the permits which are granted now.
    pub series: Series,
    /// The devices that no permit has named since they were freed from a writer. Whichever gateway loses one has nothing to let go of.
    pub(super) unclaimed: BTreeSet<DeviceName>,
    /// What each device that cannot be read back was last sent, and the gateway that last spoke of it.
    pub(super) commands: BTreeMap<DeviceName, (NodeId, Vec<SentCommand>)>,
    pub roll_call: RollCall,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Hold {
    pub gateway: Arc<str>,
    /// The permit's number at the deploy's entry. The holder must obey a permit with a higher one.
    pub since: u64,
    /// That of the deploy, or 0 if it has been lost.
    pub revision: Revision,
}

/// A [`LetGo`] as the log has it.
#[derive(Serialize, Deserialize)]
pub struct HoldersWord {
    number: u64,
    states: Vec<SavedState>,
    /// Always empty, since it has been checked.
    signature: Vec<u8>,
}

impl From<&LetGo> for HoldersWord {
    fn from(word: &LetGo) -> HoldersWord {
        HoldersWord { number: word.number, states: word.states.clone(), signature: Vec::new() }
    }
}

impl Ledger {
    pub(super) fn let_go(&mut self, words: &BTreeMap<NodeId, HoldersWord>, except: &BTreeSet<DeviceName>) {
        let custody = Arc::make_mut(&mut self.custody);
        let word_on = |hold: &Hold| words.get(&NodeId::of(&hold.gateway)).filter(|word| word.number > hold.since);
        let ended = custody.holds.extract_if(.., |device, hold| word_on(hold).is_some() && !except.contains(device));
        for (device, hold) in Vec::from_iter(ended) {
            custody.end_hold(device, &hold, &words[&NodeId::of(&hold.gateway)], &self.content.dropped_states);
        }
    }

    /// Permits may use numbers again that a lost log has used. Within an era they do not.
    pub fn begin_a_series(&mut self) {
        Arc::make_mut(&mut self.custody).series = Series(self.founder.0 as u32);
    }
}

impl Custody {
    pub fn is_a_writer(&self, gateway: NodeId) -> bool {
        self.writers.contains(&gateway)
    }

    pub fn is_held(&self, device: &DeviceName) -> bool {
        self.holds.contains_key(device)
    }

    /// Whether some gateway other than its own in the grid model may be writing to it, so that no permit may name it.
    pub fn withholds(&self, device: &DeviceName) -> bool {
        self.is_held(device) || self.roll_call.withholds(device)
    }

    pub fn holds(&self) -> impl Iterator<Item = (&DeviceName, &Hold)> {
        self.holds.iter()
    }

    /// Each holder, with the latest `since` of its holds, and their devices.
    pub fn holders(&self) -> BTreeMap<NodeId, (u64, Vec<DeviceName>)> {
        let mut holders = BTreeMap::<_, (u64, Vec<_>)>::new();
        for (device, hold) in &self.holds {
            let (since, devices) = holders.entry(NodeId::of(&hold.gateway)).or_default();
            *since = hold.since.max(*since);
            devices.push(device.clone());
        }
        holders
    }

    pub fn states_of(&self, device: &DeviceName, drops: &Drops) -> impl Iterator<Item = &SavedState> + Clone {
        self.states.get(device).into_iter().flatten().filter(|row| !drops.voids(row))
    }

    pub fn commands_of(&self, device: &DeviceName) -> &[SentCommand] {
        self.commands.get(device).map_or(&[], |(_, commands)| commands)
    }

    /// Each with its value.
    pub fn commands_in_doubt(&self) -> impl Iterator<Item = (&SentCommand, Number)> {
        self.commands.values().flat_map(|(_, commands)| commands).filter_map(|it| Some((it, it.in_doubt()?)))
    }

    pub fn note_sent(&mut self, sent: Vec<(NodeId, SentCommand)>) {
        for (gateway, command) in sent {
            let (speaker, known) = self.commands.entry(command.device.clone()).or_insert((gateway, Vec::new()));
            *speaker = gateway;
            command.merge_into(known);
            known.drain(..known.len().saturating_sub(MOST_COMMANDS));
        }
    }

    /// They are from gateways, and so nearer than the copies.
    pub fn note_rows<'a>(&mut self, rows: impl IntoIterator<Item = &'a SavedState>, drops: &Drops) {
        for row in rows.into_iter().filter(|row| !drops.voids(row)) {
            let known = self.states.entry(row.device.clone()).or_default();
            known.retain(|copy| !drops.voids(copy));
            match known.iter_mut().find(|copy| copy.name == row.name) {
                Some(copy) if Memo::Owed.of(row).is_some() => *copy = row.clone(),
                Some(copy) => *copy = row.over(copy, self.series),
                None => known.push(row.clone()),
            }
        }
    }

    /// Whether it remembers too many devices for a model that has so many.
    pub fn is_crowded(&self, count: usize) -> bool {
        self.commands.len().max(self.states.len()).max(self.unclaimed.len()) > count + self.holds.len() + MOST_REMOVED
    }

    /// Of the devices that are neither in any of these models nor held, those last heard of longest ago.
    pub fn to_forget(&self, models: &[Grid]) -> Vec<DeviceName> {
        let known = BTreeSet::from_iter(self.commands.keys().chain(self.states.keys()).chain(&self.unclaimed));
        let is_gone = |it: &&DeviceName| models.iter().all(|model| model.find(&it.table, "id", &it.id).is_none());
        let mut removed = Vec::from_iter(known.into_iter().filter(|it| !self.is_held(it)).filter(is_gone).cloned());
        removed.sort_by_cached_key(|device| {
            let stamp = self.commands_of(device).iter().map(|command| command.stamp).max();
            (stamp, self.states_of(device, &Drops::default()).map(|row| row.stamp.permit_number()).max())
        });
        removed.truncate(removed.len().saturating_sub(MOST_REMOVED / 2));
        removed
    }

    pub fn forget(&mut self, devices: &[DeviceName]) {
        for device in devices {
            self.commands.remove(device);
            self.states.remove(device);
            self.unclaimed.remove(device);
        }
    }

    /// The gateway that holds it, if any does.
    pub fn holder_of(&self, device: &DeviceName) -> Option<NodeId> {
        self.holds.get(device).map(|hold| NodeId::of(&hold.gateway))
    }

    pub fn is_unclaimed(&self, device: &DeviceName) -> bool {
        self.unclaimed.contains(device)
    }

    /// Permits have named the `claimed` devices.
    pub fn note_permits(&mut self, new_writers: Vec<NodeId>, claimed: &BTreeSet<DeviceName>) {
        self.writers.extend(new_writers);
        self.unclaimed.retain(|device| !claimed.contains(device));
    }

    /// The holder has obeyed a permit without the device. Its word of what it has sent came first.
    fn end_hold(&mut self, device: DeviceName, hold: &Hold, word: &HoldersWord, drops: &Drops) {
        let commands = self.commands.get_mut(&device).into_iter().flat_map(|(_, commands)| commands);
        let open = commands.filter(|it| it.later == Later::OnDiskOf(NodeId::of(&hold.gateway)));
        open.for_each(|command| command.amend(|it| it.later = Later::None));
        self.note_rows(word.states.iter().filter(|row| row.device == device), drops);
        self.free(device, hold.revision);
    }

    /// The gateway that lost it by this revision owes it nothing more.
    fn free(&mut self, device: DeviceName, moved: Revision) {
        let mut rows = self.states.remove(&device).unwrap_or_default();
        rows.retain(|row| Memo::Owed.of(row).is_none());
        rows.iter_mut().for_each(|row| row.stamp.note_move(moved));
        self.states.extend((!rows.is_empty()).then(|| (device.clone(), rows)));
        self.unclaimed.insert(device);
    }

    /// Their holders may not know of it, and whatever they go on to make of the rows must not count.
    fn release(&mut self, devices: &[String], number: u64) {
        for (device, hold) in
            Vec::from_iter(self.holds.extract_if(.., |device, _| devices.contains(&device.to_string())))
        {
            self.states.get_mut(&device).into_iter().flatten().for_each(|row| row.stamp.fence(self.series, number));
            self.free(device, hold.revision);
        }
        self.roll_call.release(devices);
    }

    /// Whether [`Custody::edit`] has anything to do for it.
    pub fn is_changed_by(edit: &Edit) -> bool {
        matches!(
            edit,
            Edit::Moving { .. } | Edit::Removing { .. } | Edit::Release(_) | Edit::Revoke(_) | Edit::Settle { .. }
        )
    }

    /// After a loss, to have no record of a device does not show that it was sent nothing. Only its gateway's word does.
    fn doubt_what_was_sent(&mut self, device: &DeviceName, gateway: &str, content: &Content) {
        let has_commands = |program: &Program| {
            program.relations.iter().any(|it| it.role == Role::Hold && program.table_of(it) == Some(&device.table))
        };
        if self.roll_call.was_ever_called() && content.programs.checked().iter().any(has_commands) {
            let lost = SentCommand::none(device.clone(), SentCommand::ANY_OUTPUT.into(), 0, Later::Lost);
            self.commands.entry(device.clone()).or_insert((NodeId::of(gateway), vec![lost]));
        }
    }

    /// `at` has the number of a permit at the edit's entry, and its revision.
    pub fn edit(&mut self, edit: &Edit, at: (u64, Revision), content: &Content) {
        let held = matches!(edit, Edit::Release(_) | Edit::Revoke(_)).then(|| self.holds.clone()).unwrap_or_default();
        match edit {
            Edit::Moving { taken, .. } => self.hold(taken, at, content),
            Edit::Removing { deploy, taken } => {
                self.edit(deploy, at, content);
                self.hold(taken, at, content);
                taken.iter().for_each(|(device, _)| self.note_removal(device));
            }
            Edit::Release(devices) => self.release(devices, at.0),
            Edit::Settle { device, output, delivery } => self.settle(device, output, *delivery),
            Edit::Revoke(revocation) if revocation.revoked().is_some() => self.note_revoked(&revocation.name),
            _ => {}
        }
        for (device, hold) in held {
            if !self.is_held(&device) {
                self.doubt_what_was_sent(&device, &hold.gateway, content);
            }
        }
    }

    pub(super) fn note_revoked(&mut self, gateway: &str) {
        let id = NodeId::of(gateway);
        self.writers.remove(&id);
        // It may have been a thief's, so nothing is known of what its devices were sent.
        let said = self.commands.values_mut().filter(|(speaker, _)| *speaker == id);
        for command in said.flat_map(|(_, commands)| commands) {
            command.amend(|it| (it.in_force, it.later) = (None, Later::Lost));
        }
        // Its rows stay. To forget them would lift every trip, which is the worst that a thief could have done to one.
        for (device, hold) in Vec::from_iter(self.holds.extract_if(.., |_, hold| *hold.gateway == *gateway)) {
            self.free(device, hold.revision);
        }
    }

    fn hold(&mut self, taken: &[(DeviceName, Arc<str>)], (since, revision): (u64, Revision), content: &Content) {
        let revoked = BTreeSet::from_iter(content.revoked_names());
        for (device, gateway) in Vec::from_iter(taken.iter().filter(|(device, _)| !self.unclaimed.contains(device))) {
            if self.writers.contains(&NodeId::of(gateway)) {
                // If it is held already, the gateway that loses it now was never permitted it.
                self.holds.entry(device.clone()).or_insert(Hold { gateway: gateway.clone(), since, revision });
            } else if !self.holds.contains_key(device) {
                self.doubt_what_was_sent(device, gateway, content);
                // As when a holder is revoked.
                if revoked.contains(&**gateway) {
                    self.free(device.clone(), revision);
                }
            }
        }
    }

    fn note_removal(&mut self, device: &DeviceName) {
        for command in self.commands.get_mut(device).into_iter().flat_map(|(_, commands)| commands) {
            if let Some((value, sending, _)) = command.in_force {
                command.amend(|it| it.in_force = Some((value, sending, SentCommand::BEFORE_A_REMOVAL)));
            }
        }
    }

    fn settle(&mut self, device: &str, output: &str, delivery: Delivery) {
        let commands = self.commands.values_mut().flat_map(|(_, commands)| commands);
        for command in commands.filter(|it| it.in_doubt().is_some() && it.is_named(device, output)) {
            if let Some((value, sending, sender)) = command.in_force {
                command.amend(|it| it.in_force = Some((value, Sending { delivery, ..sending }, sender)));
            }
        }
    }
}

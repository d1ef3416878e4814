//! Kills, pauses and partitions gateways, and impairs their links.

use std::time::Duration;

use poletop_record::Time;
use poletop_scenario::{Action, Event, Fault, Happening, Lost, NetworkChange, Who};

use super::Field;
use crate::Outage;

impl Field {
    /// `nodes` names gateways and controllers. `None` is every gateway.
    pub fn add_fault(&mut self, start: Time, nodes: Option<Vec<String>>, fault: Fault, lasting: Option<Duration>) {
        let who = nodes.map_or(Who::All, Who::Named);
        self.timeline.add(Event { at: start - Time(0), happening: Happening::Fault { who, fault, lasting } });
    }

    /// Gives the gateways to which anything has happened.
    pub fn play_faults(&mut self, now: Time) -> Vec<usize> {
        let actions = self.timeline.due(now - Time(0), |_| Vec::new());
        for action in &actions {
            match (action, action.controller().and_then(|end| end.checked_sub(self.controllers.len()))) {
                (Action::Network(change), _) => self.change_links(now, change),
                (_, Some(gateway)) => {
                    poletop_record::Fault::note(&mut self.faults, now, action, &self.roster);
                    self.befall(now, gateway, action);
                }
                (_, None) => {}
            }
        }
        if !actions.is_empty() {
            self.find_reachable(now);
        }
        actions.iter().filter_map(|action| action.controller()?.checked_sub(self.controllers.len())).collect()
    }

    fn change_links(&mut self, now: Time, change: &NetworkChange) {
        let mut change = change.clone();
        if let NetworkChange::Partition { controllers: ends, .. } = &mut change {
            // Those who are cut off together still hear each other, so a cut of all must leave the controllers out.
            ends.retain(|&end| end >= self.controllers.len());
        }
        self.network.change(&change);
        let worst = self.network.worst_conditions();
        if self.conditions.last().is_none_or(|(_, before)| *before != worst) {
            self.conditions.push((now, worst));
        }
    }

    fn befall(&mut self, now: Time, gateway: usize, action: &Action) {
        let node = &mut self.nodes[gateway];
        match *action {
            Action::Kill(_) => node.kill(now),
            Action::Restart(_, fate) => {
                node.suffer(fate);
                node.revive_rival();
                self.switch_on(now, gateway);
            }
            Action::Pause(_) => node.pause(),
            Action::Resume(_) => {
                node.resume(now);
                self.run(now, gateway);
            }
            Action::CutOff(_, is_cut) => node.is_cut = is_cut,
            Action::DiskFull(_, is_full) => node.is_disk_full = is_full,
            Action::DevicesCut(..) | Action::StepClock { .. } | Action::Network(_) | Action::Operator(_) => {}
        }
    }

    pub fn undergo(&mut self, now: Time, outage: Outage) {
        match outage {
            Outage::Stopped(row, is_stopped) => self.controllers[row].is_stopped = is_stopped,
            Outage::Moved(row) => self.controllers[row].moves += 1,
            Outage::DevicesCut(row, is_cut) => {
                self.controllers[row].is_cut = is_cut;
                // The timeline's own events count up from 0.
                let event = usize::MAX - row;
                let cut = NetworkChange::Partition { event, controllers: vec![row], lost: Lost::All };
                self.network.change(&if is_cut { cut } else { NetworkChange::Undo { event } });
            }
        }
        let (Outage::Stopped(row, _) | Outage::Moved(row) | Outage::DevicesCut(row, _)) = outage;
        if self.controllers[row].area.is_some() {
            self.find_reachable(now);
        }
    }

    /// A change in the links between controllers, which wired gateways use too.
    pub fn change_uplinks(&mut self, change: &NetworkChange) {
        if let Some(uplinks) = &mut self.uplinks {
            uplinks.change(change);
        }
    }
}

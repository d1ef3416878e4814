//! What a holder tells its site's other hosts, and what they make of it. `rhythm` says when.

use std::time::Duration;

use poletop_device::Epoch;
use poletop_plan::{ControllerId, Slice};

use super::inquiry::slowest_round_trip;
use super::standby::overloaded_pole;
use super::{Holding, Role, Site};
use crate::devices::Devices;
use crate::outside::Outside;
use crate::timing::STRANDED;
use crate::wire::{Health, Hundredths, Message};

impl Site {
    pub(super) fn send_heartbeats(&self, twice: bool, out: &mut Outside) {
        self.slice.label.hosts.iter().for_each(|&host| self.send_heartbeat(host, twice, out));
    }

    pub(super) fn send_due_heartbeats(&self, out: &mut Outside) {
        let Role::Holder(holding) = &self.role else { return };
        for &host in &self.slice.label.hosts {
            let may_be_due = out.tick.is_some() || out.peers.has_packet_for(host);
            if may_be_due && holding.rhythm(host, &self.slice, out).is_due(host, out) {
                self.send_heartbeat(host, false, out);
            }
        }
    }

    /// Only if this controller holds the site, and the peer is another of its hosts.
    pub fn send_heartbeat(&self, to: ControllerId, twice: bool, out: &mut Outside) {
        let (Role::Holder(holding), label) = (&self.role, &self.slice.label) else { return };
        if to != out.me && label.hosts.contains(&to) {
            let site = Some(label.site).filter(|site| site.home() != out.me);
            let health = holding.health(&self.slice, &self.devices, out);
            let next_in = Hundredths::at_least(holding.rhythm(to, &self.slice, out).gap(out.pace));
            out.send_copies(to, Message::heartbeat(site, holding.epoch, health, next_in), twice);
        }
    }

    pub fn hear_heartbeat(
        &mut self,
        from: ControllerId,
        epoch: Epoch,
        health: Health,
        next_in: Duration,
        out: &mut Outside,
    ) {
        if !self.slice.label.hosts.contains(&from) {
            out.counters.forged += 1;
            return;
        }
        self.highest_epoch = self.highest_epoch.max(epoch);
        if let Role::Holder(holding) = &self.role {
            // Of two holders, the one that hears its devices stays, and otherwise the one with the higher epoch.
            let (ours, theirs) = ((!self.devices.is_blind(out.now), holding.epoch), (health != Health::Blind, epoch));
            if theirs > ours {
                self.give_way(out);
            } else if epoch > holding.epoch {
                self.raise_epoch(out);
            }
        }
        if let Role::Standby(standby) = &mut self.role
            && !standby.has_just_heard_a_better(from, epoch, out.now)
        {
            if overloaded_pole(&self.slice) == Some(from) {
                standby.wake(out.now);
            }
            standby.hear_heartbeat(from, epoch, health, next_in, out);
            self.stand_ins.hear_holder();
            self.note_holder(from, out);
        }
    }
}

impl Holding {
    fn health(&self, slice: &Slice, devices: &Devices, out: &Outside) -> Health {
        // One that hears nobody, even after calling, is not just waiting for a neighbour's takeover.
        let patience = if out.hears_anybody() { STRANDED } else { STRANDED.min(slowest_round_trip(slice, out) * 2) };
        if devices.is_blind(out.now) {
            Health::Blind
        } else if out.now - self.standing.last_in_touch > patience {
            Health::Stranded
        } else {
            Health::Well
        }
    }
}

//! Makes a leaf's frames. One serves every plan in use that sends the same shares, and those of any other go inside it.

use std::sync::Arc;

use poletop_plan::SharesName;
use poletop_protocol::Frame;
use poletop_protocol::plans::{MOST_PLANS, Revisions};

use super::Leaf;
use super::plan::Plan;
use crate::Instant;
use crate::devices::Devices;
use crate::outputs::Outputs;
use crate::outside::Outside;

/// In words. Longer frames would need repair, which a gateway that hears nothing cannot give.
const MOST_BARE_READINGS: usize = 600;

/// How far a gateway can be sure that it has its scopes' newest plans.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Currency {
    #[default]
    Current,
    /// It has heard of a newer assignment, and that has not come.
    Behind,
    /// It hears no host, so it has no use for answers either.
    Deaf,
}

impl Leaf {
    /// Sends up what the rules make of the newest readings, if that is worth sending. It is told if it `is_behind`.
    pub fn report(&mut self, is_behind: bool, devices: &Devices, out: &mut Outside) {
        let (now, wanted) = (out.now, self.wanted(devices, out));
        self.ask_for_what_is_awaited(&devices.outputs, out);
        self.hasten_a_change(&devices.outputs, out);
        self.unserved.want(wanted.last().copied().unwrap_or_default(), now);
        self.edge.set_retiring(wanted.is_empty());
        if self.edge.has_retired(now) {
            self.plans.iter_mut().for_each(|plan| plan.is_reading = false);
            return self.edge.withdraw(now);
        }
        // The readings are judged by the newest bands, and may then need others.
        self.share_bands(&devices.outputs, out);
        for running in self.plans.iter_mut().flat_map(|plan| &mut plan.running) {
            running.reader.read_again_after(self.edge.awaited());
        }
        let (readable, currency) = (self.readable(&wanted, devices, out), self.currency(is_behind, out));
        let is_due = |(plan, &is_readable): (&Plan, &bool)| {
            is_readable && !(plan.is_reading && plan.running.iter().all(|it| !it.reader.is_due(devices, now)))
        };
        let said = (if currency == Currency::Deaf { Revisions::new() } else { wanted }, currency);
        if readable.contains(&true) && (self.said != said || self.plans.iter().zip(&readable).any(is_due)) {
            self.said = said;
            self.read(&readable, devices, out);
            self.share_bands(&devices.outputs, out);
        }
        if self.edge.send(&mut out.links) {
            (0..self.plans.len()).for_each(|at| self.keep_choice(at, out));
        }
        let reading = self.plans.iter().zip(readable).filter(|(_, is_readable)| *is_readable);
        let next_frame = reading.flat_map(|(plan, _)| &plan.running).map(|it| it.reader.next_timer()).min();
        out.wake_by(self.edge.next_timer(&out.links).min(next_frame.unwrap_or(Instant::NEVER)));
    }

    /// The plans whose answers it wants. An old tree is also wanted while it alone hears some site.
    fn wanted(&self, devices: &Devices, out: &Outside) -> Revisions {
        let newest = self.newest();
        let is_the_only_witness = |plan: &Plan| {
            let rests_on_it = |port: &crate::outputs::Port| {
                port.floor > newest.revision() && port.reach.rests_on(newest.charge.tree_since, port.floor, out.now)
            };
            plan.revision() == newest.revision() && plan.ports(&devices.outputs).any(rests_on_it)
        };
        let wanted =
            self.plans.iter().filter(|plan| plan.is_wanted(&devices.outputs, out) || is_the_only_witness(plan));
        let mut wanted = Revisions::from_iter(wanted.map(Plan::revision));
        while wanted.len() >= MOST_PLANS / 2 {
            wanted.remove(MOST_PLANS / 4);
        }
        wanted
    }

    /// By plan: whether it is to be in the next frame. Those are the newest, and any that this gateway or another wants.
    fn readable(&mut self, wanted: &Revisions, devices: &Devices, out: &mut Outside) -> Vec<bool> {
        let (newest, mut room) = (self.revision(), MOST_PLANS - 2 - wanted.len());
        let theirs = self.edge.answer().map_or(&[][..], |answer| &answer.frame.wanted);
        let is_readable = |plan: &mut Plan| {
            let is_needed = wanted.contains(&plan.revision()) || plan.revision() == newest;
            let is_theirs = !is_needed && room > 0 && theirs.contains(&plan.revision());
            room -= usize::from(is_theirs);
            if is_needed || is_theirs {
                plan.used = out.now;
            }
            (is_needed || is_theirs) && plan.is_readable(devices, out)
        };
        self.plans.iter_mut().map(is_readable).collect()
    }

    fn currency(&self, is_behind: bool, out: &Outside) -> Currency {
        let is_lately = |time: Instant| out.now - time < self.newest().charge.duty.timing.of_frames().lease();
        let is_heard = |host: &poletop_plan::Contact| out.links.last_sign_of(host.id()).is_some_and(is_lately);
        match self.newest().superseded {
            None if !is_lately(self.heard) && !self.hosts.iter().any(is_heard) => Currency::Deaf,
            None if is_behind => Currency::Behind,
            _ => Currency::Current,
        }
    }

    /// Offers a frame of the newest readings under these plans.
    fn read(&mut self, readable: &[bool], devices: &Devices, out: &mut Outside) {
        let held = self.edge.answer().filter(|it| out.now - it.frame.oldest < self.newest().charge.lease());
        let (held, mut frames, mut outer) = (held.map(|it| &it.frame), Vec::with_capacity(self.plans.len()), None);
        let answered = self.plans.iter().position(|plan| held.is_some_and(|it| it.edition == plan.charge.edition()));
        self.plans.iter_mut().zip(readable).for_each(|(plan, &is_readable)| plan.is_reading = is_readable);
        for at in (0..self.plans.len()).filter(|&at| readable[at]) {
            let sends_the_same = |other: &Plan| other.charge.sends_the_same(&self.plans[at].charge);
            let is_shared = self.plans[at + 1..].iter().any(|later| later.is_reading && sends_the_same(later));
            // The host's bands are on the shares of the plan that leads its answers.
            let leads = answered.is_some_and(|answered| sends_the_same(&self.plans[answered]));
            let Plan { charge, running: Some(running), .. } = &mut self.plans[at] else { continue };
            running.read(charge, devices, out);
            if !is_shared {
                let is_settled = held.is_some_and(|it| it.is_settled_on(charge.edition()));
                outer = outer.or(leads.then_some(frames.len()));
                frames.push(Frame { shares: Some(charge.duty.shares).filter(|_| !is_settled), ..running.choose(out) });
            }
        }
        let outer = frames.remove(outer.unwrap_or(frames.len() - 1));
        let others = frames.into_iter().chain(self.bare_readings()).map(Arc::new);
        self.edge.offer(Arc::new(outer.around(others, self.said.0.clone())));
        let next = self.reading().filter_map(|it| it.reader.next_measurement(devices, out.now)).min();
        self.edge.expect_measurement(next);
    }

    /// For a host to make the shares of a plan that this gateway may lack. Timers and schedules' rows are good only under their own.
    fn bare_readings(&self) -> Option<Frame> {
        let Plan { charge, running, is_reading, .. } = self.newest();
        let reader = &running.as_ref().filter(|_| *is_reading && self.said.1 != Currency::Current)?.reader;
        let readings = reader.last().filter(|it| !it.shares_rows && it.size() <= MOST_BARE_READINGS)?;
        let shares = Some(SharesName::of_readings(&charge.duty.program, &charge.duty.inputs, &charge.duty.outputs));
        (!reader.shows_a_timer(charge)).then(|| Frame { shares, edition: charge.edition(), ..Frame::clone(readings) })
    }

    /// The frame on offer has been sent, so it may be answered under each plan that it serves.
    pub(super) fn keep_choice(&mut self, at: usize, out: &mut Outside) {
        let (earlier, [Plan { charge, running: Some(running), .. }, later @ ..]) = self.plans.split_at_mut(at) else {
            return;
        };
        let Some(choice) = running.note_sent(charge, out) else { return };
        for same in earlier.iter_mut().chain(later).filter(|it| it.charge.sends_the_same(charge)) {
            if let Some(running) = &mut same.running {
                running.remember(&choice, out);
            }
        }
    }

    fn share_bands(&mut self, outputs: &Outputs, out: &mut Outside) {
        let (allowed, answered) = (self.edge.allowed_to_readings(), self.edge.answer().map(|it| it.frame.edition));
        let leader =
            self.edge.offered().and_then(|it| self.plans.iter().position(|plan| plan.charge.edition() == it.edition));
        for at in 0..self.plans.len() {
            let leads = leader.is_none_or(|leader| self.plans[leader].charge.sends_the_same(&self.plans[at].charge));
            if let Plan { charge, running: Some(running), is_reading: true, .. } = &mut self.plans[at]
                && let Some(wish) = running.share_bands(charge, if leads { &allowed } else { &[] }, outputs, out)
                && answered == Some(charge.edition())
            {
                self.edge.wish(&wish);
            }
        }
    }
}

//! A running part: one node of one scope's tree.
//!
//! Going up, a node fixes its readings and the newest frame of each child, numbers that *choice*, and remembers it. What
//! comes down names the choice that it *answers*, and is joined with that one. So every setpoint comes from one cut,
//! although nobody waits for anybody. The root answers each child as its frame arrives.

mod downlink;
mod neighbour;
mod overlap;
mod pacing;
mod passes;
mod receive;
mod surprise;
mod survey;
mod uplink;

use std::collections::VecDeque;
use std::sync::Arc;

use downlink::Downlink;
use neighbour::Neighbour;
use overlap::Overlap;
use pacing::Bucket;
use passes::{Chosen, Occasion};
use poletop_device::DeviceTime;
use poletop_engine::{Change, Evaluator};
use poletop_plan::{ControllerId, Part, SiteId, Slice};
use surprise::Surprise;
use uplink::Uplink;

use crate::devices::{Devices, Latest, Wiring};
use crate::outside::Outside;
use crate::pace::Demand;
use crate::timing::{
    AFTERMATH, LATE, ORPHANED, PROMPT_GAP, READINGS_MISSED, ROLLOUT_GRACE, START_GRACE, STEP_GAP, TICK,
};
use crate::wire::{Authority, Channel, MissedBy};
use crate::{Instant, Trace};

pub struct Node {
    pub part: Arc<Part>,
    /// Its number in the trace.
    number: u64,
    started: Instant,
    evaluator: Evaluator,
    wiring: Wiring,
    /// When each reading that the evaluator holds was taken, on our clock and on the device's.
    taken: Vec<Option<(Instant, DeviceTime)>>,
    parent: Option<Uplink>,
    children: Vec<Downlink>,
    /// Every device and child has been heard, or is known to be silent. Until then absence proves nothing.
    whole: bool,
    /// Those that may still be answered, oldest first.
    choices: VecDeque<Chosen>,
    /// Rows may have come or gone since the last pass.
    prompted: bool,
    prompt_served: Instant,
    /// A value has stepped since the last pass that was for that.
    stepped: bool,
    step_served: Instant,
    steps: Bucket,
    /// When rows last came or went in an answer.
    had_news: Instant,
    surprises: Vec<Surprise>,
    overlap: Overlap,
}

/// What a node uses of the site that it runs in.
pub struct Host<'a> {
    pub authority: Authority,
    pub devices: &'a mut Devices,
    pub out: &'a mut Outside,
}

impl Node {
    pub fn start(part: Arc<Part>, slice: &Slice, out: &mut Outside) -> Node {
        let (now, number, plan) = (out.now, out.next_number(), part.plan);
        out.trace(|| Trace::Started {
            part: number,
            site: slice.label.site,
            plan,
            revision: part.revision,
            inputs: part.inputs.clone(),
            outputs: part.outputs.clone(),
        });
        let neighbour = |site| Neighbour::new(site, slice, out);
        let downlink = |child: &poletop_plan::Neighbour| {
            Downlink::new(now, neighbour(child.site), Channel { plan, child: child.position })
        };
        Node {
            number,
            started: now,
            evaluator: Evaluator::new(part.clone()),
            wiring: Wiring::default(),
            taken: vec![None; part.inputs.len()],
            parent: part.parent.map(|up| Uplink::new(now, neighbour(up.site), Channel { plan, child: part.position })),
            children: part.children.iter().map(downlink).collect(),
            whole: false,
            choices: VecDeque::new(),
            prompted: true,
            prompt_served: now - PROMPT_GAP,
            stepped: false,
            step_served: now,
            steps: Bucket::for_steps(),
            had_news: now - AFTERMATH,
            surprises: vec![Surprise::default(); part.inputs.len()],
            overlap: Overlap::default(),
            part,
        }
    }

    /// The site has a new slice, which may or may not still hold this part.
    pub fn follow(&mut self, came: Instant, slice: &Slice, is_current: bool) {
        self.parent.iter_mut().for_each(|uplink| uplink.parent.follow(slice));
        self.children.iter_mut().for_each(|downlink| downlink.child.follow(slice));
        if !is_current {
            self.overlap.superseded.get_or_insert(came);
        }
    }

    pub fn is_current(&self) -> bool {
        self.overlap.superseded.is_none()
    }

    pub fn wiring(&self) -> &Wiring {
        &self.wiring
    }

    pub fn rewire(&mut self, wiring: Wiring, devices: &Devices) {
        for (input, &port) in wiring.inputs.iter().enumerate() {
            if let Some(reading) = devices.latest(port).filter(|_| self.taken[input].is_none()) {
                self.hear_reading(input, reading);
            }
        }
        self.wiring = wiring;
    }

    /// Whether it calls for a pass before the next tick.
    pub fn hear_reading(&mut self, input: usize, reading: &Latest) -> bool {
        let last = self.taken[input].replace((reading.taken, reading.on_device));
        let before = (self.prompted, self.stepped);
        // Every lease in the scope has been running down on the last one, so this is as pressing as a step.
        self.stepped |= last.is_some_and(|(at, _)| reading.taken - at > READINGS_MISSED);
        self.prompted |= self.evaluator.set_reading(input, Some(&reading.values)) == Change::Rows;
        self.stepped |= self.surprises[input].is_step(&reading.values) && reading.taken - self.had_news >= AFTERMATH;
        before != (self.prompted, self.stepped)
    }

    pub fn reports_to(&self, controller: ControllerId) -> bool {
        self.parent.as_ref().is_some_and(|uplink| uplink.parent.is_held_by(controller))
    }

    /// Whether a child's frames are coming from there, and so answers are going.
    pub fn answers(&self, controller: ControllerId, out: &Outside) -> bool {
        let is_recent = |heard| out.now - heard < out.pace.between_frames() + LATE;
        self.children.iter().any(|downlink| downlink.child.is_held_by(controller) && is_recent(downlink.child.heard))
    }

    /// Whether that host of a neighbour should be hearing it. With no answer from above it has none for its children.
    pub fn is_speaking_to(&self, host: ControllerId, role: MissedBy, now: Instant) -> bool {
        self.whole
            && match (role, &self.parent) {
                (MissedBy::Child, uplink) => {
                    self.children.iter().any(|downlink| downlink.child.is_held_by(host))
                        && uplink.as_ref().is_none_or(|uplink| now - uplink.answered < TICK)
                }
                (MissedBy::Parent, None) => false,
                (MissedBy::Parent, Some(uplink)) => uplink.parent.is_held_by(host) && !uplink.parent.is_stood_in_for(),
            }
    }

    pub fn demand(&self, now: Instant) -> Demand {
        let may_ease = self.children.is_empty() && self.parent.as_ref().is_some_and(|uplink| uplink.may_ease(now));
        Demand { children: self.children.len(), may_ease }
    }

    /// Tells `count` of each neighbour, whether it is in touch, and who last spoke for it.
    pub fn touch(&self, out: &mut Outside, mut count: impl FnMut(SiteId, bool, Option<ControllerId>)) {
        let mut tell = |neighbour: &Neighbour, is_in_touch| {
            count(neighbour.site, is_in_touch, neighbour.holder.map(|(holder, _)| holder.controller));
        };
        self.parent.iter().for_each(|uplink| tell(&uplink.parent, uplink.is_in_touch(out)));
        self.children.iter().for_each(|downlink| tell(&downlink.child, downlink.is_in_touch(out)));
    }

    /// It has neighbours, and every one is in touch from its own home: no failure has touched this tree.
    pub fn is_untouched(&self, out: &mut Outside) -> bool {
        let is_home = |neighbour: &Neighbour| neighbour.is_held_by(neighbour.site.home());
        (self.parent.is_some() || !self.children.is_empty())
            && self.parent.iter().all(|uplink| is_home(&uplink.parent) && uplink.is_in_touch(out))
            && self.children.iter().all(|downlink| is_home(&downlink.child) && downlink.is_in_touch(out))
    }

    /// When each neighbour's holder was last heard, unless a stand-in has been since.
    pub fn heard(&self) -> impl Iterator<Item = Option<Instant>> {
        let children = self.children.iter().map(|downlink| &downlink.child);
        let all = self.parent.iter().map(|uplink| &uplink.parent).chain(children);
        all.map(|neighbour| Some(neighbour.heard).filter(|_| !neighbour.is_stood_in_for()))
    }

    /// For each neighbour whose holder is not heard.
    pub fn call_for_stand_ins(&mut self, needs_parent: bool, host: &mut Host) {
        // A stand-in has been started for a split, so some of its children are likely to be on the other side.
        let is_in_haste = !host.authority.is_holder;
        self.children.iter_mut().for_each(|downlink| downlink.call_for_stand_in(is_in_haste, host.out));
        self.parent.iter_mut().filter(|_| needs_parent).for_each(|uplink| uplink.call_for_stand_in(host.out));
    }

    pub fn advance(&mut self, host: &mut Host) {
        for (child, downlink) in self.children.iter_mut().enumerate() {
            if downlink.drop_if_silent(host.out) {
                self.evaluator.set_child(child, None).expect("silence is never malformed");
                self.prompted = true;
            }
        }
        if host.authority.is_holder && host.out.now - self.started < ROLLOUT_GRACE {
            self.children.iter_mut().for_each(|downlink| downlink.call_until_heard(host.authority.epoch, host.out));
        }
        self.whole = match host.authority.is_holder {
            true => self.whole || self.has_heard_all(host),
            // Only a holder may say that a child is missing. A stand-in may just not be the one that it reports to.
            false => self.children.iter().all(|downlink| downlink.frame.is_some()),
        };
        if self.whole {
            let occasion = self.occasion(host.out);
            match self.parent {
                Some(_) => self.report(occasion, host),
                None => self.decide(occasion, host),
            }
        }
        if host.out.tick.is_some() && host.authority.is_holder {
            self.keep_devices_safe(host);
        }
        self.parent.iter_mut().for_each(|uplink| uplink.resend_if_overdue(host.out));
        self.children.iter_mut().for_each(|downlink| downlink.resend_if_overdue(host.out));
    }

    fn occasion(&mut self, out: &mut Outside) -> Occasion {
        let rows = self.prompted && out.due(self.prompt_served + PROMPT_GAP);
        if rows {
            (self.prompted, self.prompt_served) = (false, out.now);
        }
        let mut step = self.stepped && out.due(self.step_served + STEP_GAP);
        if step {
            (self.stepped, self.step_served) = (false, out.now);
            step = self.parent.is_none() && self.children.is_empty() || self.steps.take(out.now, 1);
        }
        Occasion { tick: out.tick.is_some(), rows, step }
    }

    fn has_heard_all(&self, host: &mut Host) -> bool {
        let mut all = host.devices.has_claimed(&self.wiring) || host.out.due(self.started + START_GRACE);
        for downlink in &self.children {
            all &= downlink.is_accounted_for(host.out);
        }
        all || host.out.due(self.started + ROLLOUT_GRACE)
    }

    /// With no answers coming, what needs none goes on, and the rest lapses to the right fail-safe.
    fn keep_devices_safe(&mut self, host: &mut Host) {
        let now = host.out.now;
        if self.parent.as_ref().is_some_and(|uplink| now - uplink.answered >= ORPHANED) {
            self.answer_alone(host);
        }
        if now - self.started > START_GRACE + ORPHANED {
            for (output, &port) in self.part.outputs.iter().zip(&self.wiring.outputs) {
                let Some(failsafe) = output.kind.failsafe() else { continue };
                host.devices.ensure_failsafe(port, self.part.revision, failsafe, host.out);
            }
        }
    }
}

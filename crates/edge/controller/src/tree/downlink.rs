//! A node's channel to one child.

use poletop_device::Epoch;
use poletop_plan::ControllerId;

use super::neighbour::Neighbour;
use super::pacing::Bucket;
use super::uplink::Outgoing;
use crate::outside::Outside;
use crate::timing::{AGED_DOWN, CHILD_SILENCE, FIRST_URGENT_RESEND, FRAME_LIFE, RESEND, START_GRACE, TICK, TWIN};
use crate::wire::{Channel, Flags, Message, MissedBy};
use crate::{Instant, Remote};

pub struct Downlink {
    pub child: Neighbour,
    pub channel: Channel,
    /// The frame whose rows the evaluator holds, if the child is not silent.
    pub frame: Option<Incoming>,
    /// That frame has had no answer yet.
    pub owed: bool,
    /// With the child's choice that it answers.
    latest: Option<(Outgoing, Remote)>,
    sent: Instant,
    /// The urgent answer that is not acknowledged yet, and when to resend.
    pressing: Option<(u64, Instant)>,
    urgent_frames: Bucket,
    resends: Bucket,
    twins: Bucket,
    calls: u32,
    call_at: Instant,
}

#[derive(Clone, Copy)]
pub struct Incoming {
    pub choice: Remote,
    pub oldest: Instant,
    pub flags: Flags,
}

impl Downlink {
    pub fn new(now: Instant, child: Neighbour, channel: Channel) -> Downlink {
        Downlink {
            child,
            channel,
            frame: None,
            owed: false,
            latest: None,
            sent: now,
            pressing: None,
            urgent_frames: Bucket::for_urgent_frames(),
            resends: Bucket::for_resends(),
            twins: Bucket::for_twins(),
            calls: 0,
            call_at: now,
        }
    }

    /// Whether the child's frame has just been dropped.
    pub fn drop_if_silent(&mut self, out: &mut Outside) -> bool {
        let heard = self.child.heard;
        let dropped = self.frame.take_if(|frame| out.due((heard + CHILD_SILENCE).min(frame.oldest + FRAME_LIFE)));
        self.owed &= dropped.is_none();
        dropped.is_some()
    }

    /// Whether the child has sent a frame, or is known to be silent.
    pub fn is_accounted_for(&self, out: &mut Outside) -> bool {
        self.child.holder.is_some() || out.due(self.child.heard + START_GRACE)
    }

    /// Even once it counts as silent. On a slow link the first connection can take longer than that, and the child
    /// would wait seconds more before it missed the site's last holder.
    pub fn call_until_heard(&mut self, epoch: Epoch, out: &mut Outside) {
        if self.child.holder.is_none() && out.due(self.call_at) {
            for &host in &self.child.hosts {
                out.send(host, Message::Call { channel: self.channel, site: self.child.site, epoch });
            }
            self.calls += 1;
            self.call_at = out.now + if self.calls < 5 { FIRST_URGENT_RESEND } else { TICK };
            out.due(self.call_at);
        }
    }

    /// `is_in_haste` does not wait to miss a child that has yet to be heard.
    pub fn call_for_stand_in(&mut self, is_in_haste: bool, out: &mut Outside) {
        let is_missed = !self.child.is_holder_heard(out) || is_in_haste && self.child.holder.is_none();
        self.child.call_for_stand_in(self.channel.plan, MissedBy::Parent, is_missed, out);
    }

    /// Both ways: a parent that hears but is not heard is no use to its tree.
    pub fn is_in_touch(&self, out: &mut Outside) -> bool {
        self.child.is_in_touch(self.child.heard, out)
            && !self.frame.is_some_and(|frame| frame.flags.contains(Flags::UNANSWERED))
    }

    pub fn is_news(&self, shape: u64) -> bool {
        self.latest.as_ref().is_none_or(|(latest, _)| latest.rows.shape != shape)
    }

    /// News goes as urgent if the budget allows, and a step goes if it changes anything. All else waits to be `in_turn`.
    pub fn offer(&mut self, mut answer: Outgoing, to: Remote, in_turn: bool, out: &mut Outside) {
        let urgent = self.is_news(answer.rows.shape) && self.urgent_frames.take(out.now, 1);
        let differs = self.latest.as_ref().is_none_or(|(latest, _)| latest.rows != answer.rows);
        let is_step = differs && answer.flags.contains(Flags::STEP);
        if !(urgent || is_step || in_turn) {
            return;
        }
        let twice = urgent
            || self.child.is_worth_two_copies(answer.oldest, AGED_DOWN, out.now)
            || is_step && self.twins.take(out.now, 1);
        if urgent {
            self.pressing = Some((answer.number, out.now + FIRST_URGENT_RESEND));
        }
        answer.flags.set(Flags::URGENT, self.pressing.is_some());
        answer.flags.set(Flags::CROWDED, out.pace.is_crowded);
        self.owed = false;
        self.latest = Some((answer, to));
        self.transmit(twice, out);
    }

    fn transmit(&mut self, twice: bool, out: &mut Outside) {
        // The choice's number means something else to a later boot.
        let Some((answer, to)) = &self.latest else { return };
        if out.peers.boot_of(to.controller) == Some(to.boot) {
            let frame = answer.frame(self.channel, to.controller, out);
            out.send_copies(to.controller, Message::Down(frame, to.number), twice);
            self.sent = out.now;
        }
    }

    /// The child has sent its frame again, so it has not had the answer.
    pub fn answer_again(&mut self, out: &mut Outside) {
        let Some((answer, _)) = &self.latest else { return };
        if out.now - self.sent >= TWIN && self.resends.take_for(out.now, &answer.rows.bytes) {
            self.transmit(false, out);
        }
    }

    pub fn resend_if_overdue(&mut self, out: &mut Outside) {
        let (Some((number, at)), Some((answer, _))) = (self.pressing, &self.latest) else { return };
        if !out.due(at) {
            return;
        }
        let may_spend = self.child.is_near(out) || self.resends.can_spare(out.now);
        let again = self.frame.is_some() && may_spend && self.resends.take_for(out.now, &answer.rows.bytes);
        self.pressing = again.then_some((number, out.now + RESEND));
        if again {
            self.transmit(false, out);
            out.due(out.now + RESEND);
        }
    }

    pub fn hear_ack(&mut self, from: ControllerId, acknowledged: u64) {
        if self.latest.as_ref().is_some_and(|(_, to)| to.controller == from) {
            self.pressing = self.pressing.filter(|&(number, _)| number > acknowledged);
        }
    }
}

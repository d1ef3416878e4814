//! The pass up, which makes a choice, and the pass down, which answers one.

use poletop_engine::{Answer, Choice, Malformed};
use poletop_plan::Part;

use super::downlink::Downlink;
use super::overlap::Overlap;
use super::survey::capture_served;
use super::uplink::Outgoing;
use super::{Host, Node};
use crate::devices::{Lease, Wiring};
use crate::timing::{LAST_LEASE, LEASE, READING_LIFE};
use crate::wire::{Flags, Frame};
use crate::{Instant, Remote, Trace};

pub struct Chosen {
    pub number: u64,
    made: Instant,
    /// When its oldest reading was taken. Absence is dated like a reading, so this is never after `made`.
    oldest: Instant,
    choice: Choice,
    /// Which choice of each child it holds.
    children: Vec<Option<Remote>>,
}

/// The reasons that there are for a pass now.
#[derive(Clone, Copy)]
pub struct Occasion {
    pub tick: bool,
    /// Rows may have come or gone.
    pub rows: bool,
    /// A value has stepped, and the budget allows for it.
    pub step: bool,
}

/// One pass down, before it is handed out.
struct Answered<'a> {
    answer: Answer<'a>,
    chosen: &'a Chosen,
    number: u64,
    oldest: Instant,
    flags: Flags,
}

impl Node {
    fn choose(&mut self, host: &mut Host) -> Chosen {
        let now = host.out.now;
        for (input, taken) in self.taken.iter_mut().enumerate() {
            if taken.take_if(|&mut (at, _)| now - at > READING_LIFE).is_some() {
                self.evaluator.set_reading(input, None);
            }
        }
        let readings = self.taken.iter().flatten().map(|&(at, _)| at);
        let frames = self.children.iter().filter_map(|downlink| Some(downlink.frame?.oldest));
        let chosen = Chosen {
            number: host.out.next_number(),
            made: now,
            oldest: readings.chain(frames).fold(now, Instant::min),
            choice: self.evaluator.choose(),
            children: self.children.iter().map(|downlink| Some(downlink.frame?.choice)).collect(),
        };
        host.out.trace(|| Trace::Chose {
            part: self.number,
            choice: chosen.number,
            readings: self.taken.iter().map(|taken| taken.map(|(_, on_device)| on_device)).collect(),
            children: chosen.children.clone(),
        });
        self.capture_choice(chosen.number, &chosen.children, host);
        chosen
    }

    /// Below the root: sends a choice up at each tick, and between ticks if rows came or went or a value stepped.
    pub(super) fn report(&mut self, occasion: Occasion, host: &mut Host) {
        let now = host.out.now;
        let may_be_urgent = self.parent.as_ref().is_some_and(|uplink| uplink.urgent_frames.holds(now, 1));
        if !(occasion.tick || occasion.step || occasion.rows && may_be_urgent) {
            return;
        }
        let chosen = self.choose(host);
        let mut flags = if occasion.step { Flags::STEP } else { Flags::empty() };
        flags.set(Flags::NEEDED, self.is_needed_below(host));
        let Some(uplink) = &mut self.parent else { return };
        let rows = chosen.choice.rows_up().clone();
        flags.set(Flags::URGENT, uplink.is_news(&rows) && uplink.urgent_frames.take(now, 1));
        if occasion.tick || flags.intersects(Flags::URGENT | Flags::STEP) {
            let (authority, number, oldest) = (host.authority, chosen.number, chosen.oldest);
            uplink.send(Outgoing { authority, number, oldest, flags, rows }, host.out);
            self.choices.retain(|chosen| now - chosen.made < LEASE);
            self.choices.push_back(chosen);
        }
    }

    /// At the root: answers each child whose frame has come, and everyone if that shows news.
    pub(super) fn decide(&mut self, occasion: Occasion, host: &mut Host) {
        let own_turn = occasion.tick && !self.part.outputs.is_empty();
        let mut news = occasion.rows || occasion.step;
        if !(own_turn || news || self.children.iter().any(|downlink| downlink.owed)) {
            return;
        }
        let chosen = self.choose(host);
        let mut flags = if occasion.step { Flags::STEP } else { Flags::empty() };
        flags.set(Flags::NEEDED, self.is_needed_anywhere(host));
        let answer = self.evaluator.answer(&chosen.choice, None).expect("no frame, so none is malformed");
        let mut answered = Answered::new(answer, &chosen, None, flags, host);

        for (child, downlink) in self.children.iter_mut().enumerate().filter(|(_, downlink)| downlink.owed) {
            news |= answered.offer(child, downlink, true, host);
        }
        if news {
            for (child, downlink) in self.children.iter_mut().enumerate() {
                answered.offer(child, downlink, false, host);
            }
        }
        if news || own_turn {
            answered.serve(&self.part, &self.wiring, &self.overlap, host);
        }
        if occasion.rows {
            self.had_news = host.out.now;
        }
    }

    /// Joins the parent's frame with the choice that it answers.
    pub(super) fn answer_with(&mut self, choice: u64, sender: Remote, frame: &Frame, host: &mut Host) {
        // Answers to earlier choices would only take the devices back in time.
        self.choices.retain(|chosen| chosen.number >= choice);
        if self.choices.front().is_none_or(|chosen| chosen.number != choice) {
            host.out.counters.late_answers += 1;
        } else if self.pass_down(0, Some((sender, frame)), frame.flags, host).is_err() {
            host.out.counters.malformed += 1;
        }
    }

    pub(super) fn answer_alone(&mut self, host: &mut Host) {
        if let Some(newest) = self.choices.len().checked_sub(1) {
            self.pass_down(newest, None, Flags::NEEDED | Flags::PARTIAL, host).expect("no frame, so none is malformed");
        }
    }

    fn pass_down(
        &mut self,
        choice: usize,
        parent: Option<(Remote, &Frame)>,
        flags: Flags,
        host: &mut Host,
    ) -> Result<(), Malformed> {
        let chosen = &self.choices[choice];
        let answer = self.evaluator.answer(&chosen.choice, parent.map(|(_, frame)| &*frame.rows))?;
        let mut answered = Answered::new(answer, chosen, parent, flags, host);
        for (child, downlink) in self.children.iter_mut().enumerate() {
            answered.offer(child, downlink, true, host);
        }
        answered.serve(&self.part, &self.wiring, &self.overlap, host);
        Ok(())
    }
}

impl<'a> Answered<'a> {
    fn new(
        answer: Answer<'a>,
        chosen: &'a Chosen,
        parent: Option<(Remote, &Frame)>,
        flags: Flags,
        host: &mut Host,
    ) -> Self {
        let number = host.out.next_number();
        let oldest = parent.map_or(chosen.oldest, |(_, frame)| chosen.oldest.min(frame.oldest.before(host.out.now)));
        let parent = parent.map(|(sender, _)| sender);
        host.out.trace(|| Trace::Answered { answer: number, choice: chosen.number, parent });
        host.out.capture.answered(host.out.now, number, chosen.number, parent);
        Answered { answer, chosen, number, oldest, flags }
    }

    /// Whether it was news to this child.
    fn offer(&mut self, child: usize, downlink: &mut Downlink, in_turn: bool, host: &mut Host) -> bool {
        let Some(to) = self.chosen.children[child] else { return false };
        let rows = self.answer.rows_down(child);
        let is_news = downlink.is_news(rows.shape);
        let frame =
            Outgoing { authority: host.authority, number: self.number, oldest: self.oldest, flags: self.flags, rows };
        downlink.offer(frame, to, in_turn, host.out);
        is_news
    }

    fn serve(mut self, part: &Part, wiring: &Wiring, overlap: &Overlap, host: &mut Host) {
        // Switching a device to a plan that everyone is about to drop would strand it.
        if part.outputs.is_empty() || !host.authority.is_holder || !self.flags.contains(Flags::NEEDED) {
            return;
        }
        let expires = self.oldest + LEASE;
        let lease = Lease {
            revision: part.revision,
            choice: self.chosen.number,
            answer: self.number,
            expires,
            expires_if_leaving: overlap.superseded.map_or(expires, |at| expires.min(at + LAST_LEASE)),
            partial: self.flags.contains(Flags::PARTIAL),
        };
        let values = self.answer.setpoints();
        host.devices.serve(&lease, &part.outputs, &wiring.outputs, &values, host.out);
        capture_served(self.number, part, wiring, &values, host);
    }
}

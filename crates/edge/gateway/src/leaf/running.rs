//! Runs a duty's rules: from readings to the frame for its site, and from the site's answer to its outputs.
//!
//! It knows nothing of sending, or of which host's answer to hold. But no output is served without some host's fresh answer, even one that
//! needs nothing in it. Otherwise a gateway that is cut off would run an old program for ever.

use std::sync::Arc;

use poletop_part::{Computation, Node, Received, Sight, Unusable, View};
use poletop_plan::{Band, NodeId};
use poletop_protocol::budget::Budget;
use poletop_protocol::edge::Rhythm;
use poletop_protocol::timing::RETRY;
use poletop_protocol::{Frame, Remote};

use super::Charge;
use super::obeying::{Obedience, Origin, Outcome};
use super::reading::Reader;
use crate::devices::Devices;
use crate::outputs::Outputs;
use crate::outside::Outside;
use crate::trail::Route;
use crate::{Instant, Trace};

pub struct Running {
    /// This gateway.
    me: NodeId,
    computation: Computation,
    pub reader: Reader,
    pub obedience: Obedience,
    /// The last answer that every output has had its chance to take.
    served: Option<Remote>,
    /// What the readings have done since then.
    stirred: Stirred,
    /// Commands that no answer has prompted are paid for from these, so that a reading or a state that oscillates cannot wear a device out.
    news_budget: Budget<8, 1_500>,
    moves_budget: Budget<3, 200>,
    /// On the words of the last frame of readings.
    bands: Vec<Band>,
    /// The site's bands that those were worked out from. `None` if they must be worked out again.
    allowed: Option<Vec<Band>>,
    has_joined: bool,
    /// When the outputs were last given their commands, and whether any could not take its own.
    served_at: Instant,
    pub is_held_back: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stirred {
    Not,
    ByAMove,
    ByNews,
}

/// Whether an answer is fit to be held.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Served {
    Taken,
    /// It is to a choice that this start of the gateway has not made, or could take an output back.
    Refused,
}

/// A frame from a host of the site.
pub struct Answer<'a> {
    pub received: Received,
    /// The name of the host that sent it.
    pub host: &'a Arc<str>,
    pub came: Instant,
    /// Whether it does without a site that another host still reaches.
    pub is_disputed: bool,
    pub rhythm: Rhythm,
}

impl Running {
    /// `None` if the duty has no rules that can be run. Its outputs then keep their fail-safes.
    pub fn new(charge @ Charge { duty, .. }: &Charge, outputs: &mut Outputs, out: &Outside) -> Option<Running> {
        Some(Running {
            me: NodeId::of(&out.name),
            computation: Computation::of_duty(duty, out.memory)?,
            reader: Reader::new(duty),
            obedience: Obedience::new(charge, outputs, out.now),
            served: None,
            stirred: Stirred::Not,
            news_budget: Budget::FULL,
            moves_budget: Budget::FULL,
            bands: Vec::new(),
            allowed: None,
            has_joined: false,
            served_at: Instant::LONG_AGO,
            is_held_back: false,
        })
    }

    pub fn reading_ranges(&self) -> &[poletop_plan::Ranges] {
        self.computation.reading_ranges()
    }

    /// The most words and bytes of shape in an answer.
    pub fn most_words(&self) -> usize {
        self.computation.most_words_from_parent()
    }

    /// An output may have entered service since the last answer came, and need not wait for the next.
    pub fn serve_again(&mut self) {
        self.served = None;
    }

    /// Goes on from the counts of an older plan, and from its readings too if that `sends_the_same`.
    pub fn go_on_from(&mut self, older: &Running, charge: &Charge, sends_the_same: bool) {
        self.reader.go_on_from(&older.reader, &charge.duty);
        (self.news_budget, self.moves_budget) = (older.news_budget, older.moves_budget);
        if sends_the_same {
            self.computation.go_on_from(&older.computation);
            self.bands.clone_from(&older.bands);
        }
    }

    /// Takes the newest readings.
    pub fn read(&mut self, charge: &Charge, devices: &Devices, out: &mut Outside) {
        let last = self.reader.last().cloned();
        let frame = self.reader.read(charge, &self.bands, devices, out);
        // Readings that a local output is waiting for count like any that have moved.
        let is_awaited =
            self.obedience.awaits_own.is_some_and(|after| (after..after + charge.lease()).contains(&frame.as_of()));
        // A timer counts only what it is shown, and no beat would come in time.
        let is_awaited =
            is_awaited || charge.has_rare_answers() && out.now - self.served_at >= RETRY && charge.has_a_timer();
        // A report may act though its value is the same as the last one's.
        let is_awaited = is_awaited || self.reader.has_a_new_report && charge.acts_on_reports();
        let stirred = match last {
            Some(last) if last.stirs == frame.stirs && last.strays == frame.strays && !is_awaited => Stirred::Not,
            Some(last) if last.news == frame.news => Stirred::ByAMove,
            _ => Stirred::ByNews,
        };
        if stirred > Stirred::Not {
            self.allowed = None;
            if self.computation.has_local_outputs() || self.computation.has_own_lane() {
                self.stirred = self.stirred.max(stirred);
                out.wake_by(out.now);
            }
        }
        let frames = vec![Some(Received { sender: self.me, boot: out.links.boot(), frame })];
        self.computation.see(Sight { frames, ..Sight::default() }, out.now);
    }

    /// The frame to offer the site. Call [`Running::note_sent`] if that is sent.
    pub fn choose(&mut self, out: &mut Outside) -> Frame {
        self.computation.choose(out).expect("a gateway has a parent, and has read")
    }

    /// The last frame that was offered has been sent, so it may be answered. The first time, this gives its id and its view.
    pub fn note_sent(&mut self, charge: &Charge, out: &mut Outside) -> Option<(u64, Arc<View>)> {
        let (id, view) = self.computation.keep_choice(out)?;
        self.reader.record(charge, id, None, out);
        self.reader.note_sent();
        Some((id, view))
    }

    /// Another plan has sent that for this one too.
    pub fn remember(&mut self, (id, view): &(u64, Arc<View>), out: &Outside) {
        self.computation.remember(out.name_of(*id), view.clone(), out.now);
    }

    /// Deals the room that the site has `allowed` the last frame out to the readings. If that was due, gives the bands that the site
    /// is to be told, on the words of its last answer.
    pub fn share_bands(
        &mut self,
        charge: &Charge,
        allowed: &[Band],
        outputs: &Outputs,
        out: &mut Outside,
    ) -> Option<Vec<Band>> {
        if self.allowed.as_deref() == Some(allowed) {
            return None;
        }
        self.allowed = Some(allowed.to_vec());
        self.bands.clear();
        // A lift writes the last computed value at once. Where answers are rare, only its band keeps that close to the readings.
        let ports = self.obedience.ports.iter().filter(|_| !charge.has_rare_answers());
        let overridden = Vec::from_iter(ports.map(|port| outputs.port(port.own()).allowed()));
        let mut wishes = self.computation.bands(allowed, Vec::new(), &overridden, out)?;
        self.bands = wishes.below.pop()??;
        if let Some((distortion, readings)) = out.distortion.zip(self.reader.last()) {
            for (band, &word) in self.bands.iter_mut().zip(&readings.rows.words) {
                *band = distortion(word, *band);
            }
        }
        self.has_joined.then_some(wishes.parent)
    }

    /// Gives each output its command, if the answer is new or the readings have left their bands.
    pub fn serve(&mut self, charge: &Charge, answer: &Answer, devices: &mut Devices, out: &mut Outside) -> Served {
        let is_new = self.served.replace(answer.received.remote()) != Some(answer.received.remote());
        let mut served = Served::Taken;
        let is_paid_for = match self.stirred {
            _ if is_new => true,
            Stirred::Not => return served,
            Stirred::ByAMove => self.moves_budget.take(out.now),
            Stirred::ByNews => self.news_budget.take(out.now) || self.moves_budget.take(out.now),
        };
        if !is_paid_for {
            out.wake_by(self.moves_budget.ready_at());
            return served;
        }
        (self.stirred, self.served_at) = (Stirred::Not, out.now);
        self.is_held_back &= !is_new;
        if answer.received.frame.as_of() < out.time.lost_before {
            out.counters.late_answers += u64::from(is_new);
            return served;
        }
        self.obedience.hear(charge, &answer.received.frame, answer.rhythm.late, &mut devices.outputs, out.now);
        if is_new || self.computation.has_own_lane() {
            let joined = self.pass_down(charge, answer, Some(answer.received.clone()), devices, out);
            if joined == Err(Unusable::Late) && is_new {
                out.counters.late_answers += 1;
                self.obedience.note_lateness(charge, &mut devices.outputs, out.now);
            }
            out.counters.malformed += u64::from(joined == Err(Unusable::Malformed) && is_new);
            (self.has_joined, self.allowed) = (joined.is_ok(), None);
            served = joined.unwrap_or(Served::Refused);
        }
        if self.computation.has_local_outputs() && self.pass_down(charge, answer, None, devices, out).is_ok() {
            // Bands are worked out around the answer.
            self.has_joined &= self.computation.join(Some(answer.received.clone()), out.now).is_ok();
        }
        served
    }

    /// Serves the outputs that need the parent's frame or, with none, those that do not.
    fn pass_down(
        &mut self,
        charge: &Charge,
        answer: &Answer,
        parent: Option<Received>,
        devices: &mut Devices,
        out: &mut Outside,
    ) -> Result<Served, Unusable> {
        let joined = self.computation.join(parent, out.now)?;
        let basis = self.computation.pass_down(joined, out);
        let (commands, parent) = (self.computation.commands(&basis), basis.joined.parent());
        if commands.cut.as_of() < out.time.lost_before {
            return Err(Unusable::Late);
        }
        // The site's answer fixes the whole cut, unless readings that it never saw have been added.
        let own = Remote { controller: self.me, boot: out.links.boot(), number: basis.id };
        let cut = parent.filter(|_| !self.computation.has_own_lane()).unwrap_or(own);
        let Received { frame, .. } = &answer.received;
        let own_frames = || basis.joined.ids_of_readings();
        let origin = Origin {
            lacks_the_living: answer.is_disputed || self.computation.lacks_own_reading(&basis),
            cut,
            route: Route {
                plan: charge.duty.revision,
                way: (charge.duty.tree, charge.duty.lanes),
                proofs: if parent.is_some() { &frame.proofs } else { &[] },
                answer: frame,
                came: answer.came,
                lease: charge.lease(),
                earliest_own: own_frames().min().unwrap_or(u64::MAX),
                added: own_frames().max().filter(|_| cut == own),
                as_of: commands.cut.as_of(),
                rewired_after: commands.cut.rewired_after,
            },
            is_local: parent.is_none(),
            host: answer.host,
            longest_hold_up: answer.rhythm.longest_hold_up(charge.duty.depth),
            expires: commands.cut.dates().and(frame.dates()).leased + charge.lease(),
        };
        let Outcome { obeyed, is_put_off, is_refused, is_held_back, .. } =
            self.obedience.offer(charge, commands, &origin, devices, out);
        if cut == own {
            self.reader.record(charge, own.number, parent, out);
            out.trace(|| Trace::Answered { answer: own.number, lane: charge.duty.depth, parent });
        }
        if !obeyed.is_empty() {
            let (part, host, expires) = (charge.number, answer.received.sender, origin.expires);
            out.trace(|| Trace::Served { part, host, answer: cut, expires, outputs: obeyed });
        }
        self.is_held_back |= is_held_back;
        // Under a long lease no other answer may come for a while.
        if is_put_off || is_held_back && charge.duty.timing.is_long() {
            self.serve_again();
        }
        Ok(if is_refused { Served::Refused } else { Served::Taken })
    }
}

//! A host passes frames on to its twins, and takes theirs.

use std::time::Duration;

use poletop_plan::Rows;

use super::{Choice, Host, Lineup, Mirror, Mirrored, MirroredBands, Place, Post, Relayed};
use crate::edge::{Bands, Change, Dated, Favour, Heard, Rhythm, Span, Stranger};
use crate::link::Sender;
use crate::order::Mark;
use crate::timing::{PATIENCE, TICK};
use crate::{Instant, Remote};

/// A full batch leaves room in its datagram for a mark of this many children.
const LONG_MARK: usize = 24;
/// The gap between mirrors on a link that cannot carry them. They would age the leases that they are meant to save.
pub(super) const ON_A_NARROW_LINK: Duration = Duration::from_secs(1);

impl Host {
    pub fn hear_mirror(&mut self, sender: Sender, mirror: Mirror, now: Instant) -> Result<(), Stranger> {
        let twin = self.twins.iter().position(|&twin| twin == sender.id).ok_or(Stranger)?;
        if mirror.terms.is_some() {
            self.twins_heard[twin] = now;
        }
        if let Some(terms) = mirror.terms.filter(|_| twin < self.rank || !self.is_used(now)) {
            let theirs @ Rhythm { beat, beat_at, .. } = Rhythm::from_terms(terms, self.rhythm.timing, now);
            self.rhythm = if self.is_used(now) { Rhythm { beat, beat_at, ..self.rhythm } } else { theirs };
        }
        if mirror.is_telling {
            self.twins_told[twin] = now;
        }
        if twin < self.rank {
            self.parent_wants.hear_mirror(mirror.bands, now);
            if let Some(Relayed { host, boot, frame }) = mirror.answer {
                self.twins_answer = Some(Heard { host, rank: 0, boot, frame: frame.arrive(sender), came: now });
            }
        }
        let mut has_lost_a_child = false;
        for Mirrored { place, host, boot, frame, due_in, bands } in mirror.frames {
            let Some(Place { callers, is_gateway, .. }) = self.places.get(place as usize) else { return Err(Stranger) };
            let (callers, gateway) = (callers.clone(), is_gateway.then_some(callers.start));
            // The twin may have a newer slice, which gives the child another host.
            if let Some(at) = gateway.or_else(|| self.caller(place as usize, host?)) {
                let (age_ms, due) = (frame.age_ms, now + due_in.under(self.rhythm.timing));
                if self.merge(at, boot, frame.arrive(sender), Some(sender.id), Favour::None, now) {
                    self.places[place as usize].due = due;
                    self.hear_of(place as usize, sender, Some(age_ms), now);
                    let is_theirs = twin < self.rank && bands != MirroredBands::Unknown;
                    has_lost_a_child |= is_theirs && self.callers[at].leave(now);
                }
                self.places[place as usize].wants.hear_mirror(bands, now);
                if due_in != Span::default() {
                    self.places[place as usize].due = self.places[place as usize].due.max(due);
                }
                self.places[place as usize].carrier = Some(sender.id);
                self.places[place as usize].uncalled_due = due;
                self.arm(callers, now);
            }
        }
        for place in mirror.unheard {
            self.hear_that_a_twin_lacks(place as usize, now)?;
        }
        for place in mirror.unknown {
            self.places.get(place as usize).ok_or(Stranger)?;
            self.vouch_for(place as usize, now);
        }
        for (place, time) in mirror.living {
            self.hear_that_a_twin_hears(place as usize, time, now)?;
        }
        if let Some(mark) = mirror.mark {
            self.hear_mark(twin, mark, now);
        }
        if has_lost_a_child {
            self.recount_users();
        }
        if let Some((choices, choice)) = self.choices.as_mut().zip(mirror.choice) {
            choices.note_choice(Remote { controller: sender.id, boot: sender.boot, number: choice.id }.name(), choice);
        }
        Ok(())
    }

    /// The frames behind a twin's choice.
    pub fn recall(&self, name: u64) -> Option<(Vec<Option<&Heard>>, &Lineup)> {
        self.choices.as_ref()?.recall(name)
    }

    /// It has sent this choice up, and the answer may go to a twin. That is unlikely while the parent `keeps_to_a_twin`.
    pub fn share(&mut self, choice: Choice, keeps_to_a_twin: bool, now: Instant) {
        // In a scope that is too slow for any lease, no twin could use that answer.
        if self.rhythm.depth < PATIENCE / 2 {
            // A twin can use that answer only if it has every frame.
            if !keeps_to_a_twin {
                self.outbox.add_the_rest(&self.table, now);
            }
            (self.choice, self.outbox.due) = (Some(choice), now);
        }
    }

    /// Takes what it now has from the parent. A new answer goes to the twins with the next batch.
    pub fn relay(&mut self, answer: Option<&Heard>, bands: Option<&Bands>, echoed_by: Option<u8>, now: Instant) {
        self.echoed_by = echoed_by;
        if now >= self.first_until {
            return;
        }
        self.parent_wants.hear(bands, now);
        if let Some(new) = answer.filter(|new| self.answer.as_ref().is_none_or(|old| old.remote() != new.remote())) {
            (self.answer, self.owes_answer) = (Some(new.clone()), true);
            self.outbox.due = self.outbox.due.min(now + TICK / 2);
        }
    }

    /// The parent's last answer to a better twin.
    pub fn relayed(&self) -> Option<&Heard> {
        self.twins_answer.as_ref()
    }

    /// The last that the parent is known to have given to any host of the part.
    pub fn parents_bands(&self) -> Option<&Bands> {
        self.parent_wants.last()
    }

    /// What these rows would be to the parent.
    pub fn judge_for_parent(&self, rows: &Rows, now: Instant) -> Change {
        self.parent_wants.judge(rows, now)
    }

    /// When the child itself has said that it will next send.
    fn promised(&self, place: usize) -> Instant {
        let Place { callers, due, .. } = &self.places[place];
        self.callers[callers.clone()].iter().max_by_key(|caller| caller.heard).map_or(*due, |caller| caller.due)
    }

    pub(super) fn mirror_due(&self) -> Instant {
        self.outbox.due.max(self.outbox.rests_until).max(self.mirror_from).max(self.mirrors.ready_at())
    }

    pub(super) fn mirror(&mut self, post: &mut impl Post) {
        // The round trip to a silent twin is not measured, and one slow twin must not hold the others up.
        let hops = self.twins.iter().map(|&twin| post.hop(twin));
        let (nearest, farthest) = (hops.clone().min().unwrap_or_default(), hops.max().unwrap_or_default());
        let schedule = self.rhythm.of_child(self.rhythm.depth.clamp(nearest, farthest), Duration::ZERO);
        // On a full link twins must still be kept in step. But one that is several ticks away gains little from a mirror in each.
        let when_full = (schedule.hold_off() / 2).clamp(TICK, 2 * TICK);
        self.mirror_from =
            post.now() + if post.is_full() { when_full } else { schedule.hold_off() * self.twins.len() as u32 };
        if post.is_narrow() {
            self.mirror_from = self.mirror_from.max(post.now() + TICK);
        }
        if post.is_jammed() {
            self.outbox.rests_until = post.now() + ON_A_NARROW_LINK;
        }
        let (now, lease, mut is_telling) = (post.now(), self.lease(), std::mem::take(&mut self.has_told));
        self.mirrors.take(now);
        let mut terms = self.is_used(now).then(|| self.rhythm.terms(now));
        let (mut living, mut mark) = (self.take_the_living(now), self.take_mark(post));
        let mut answer = self.answer.as_ref().filter(|_| self.owes_answer);
        self.owes_answer = false;
        let called = std::mem::take(&mut self.outbox.called).into_iter();
        let mut unheard = Vec::from_iter(called.filter(|&place| self.places[place as usize].called < now));
        let batches = self.outbox.take(&self.table, now);
        let last = batches.len() - 1;
        for (number, batch) in batches.into_iter().enumerate() {
            // A twin can meet it only once it has every frame.
            let mark = mark.take_if(|_| number == last);
            let (choice, terms, is_telling) = (self.choice.take(), terms.take(), std::mem::take(&mut is_telling));
            let (answer, unheard, living) = (answer.take(), std::mem::take(&mut unheard), std::mem::take(&mut living));
            if batch.is_empty()
                && unheard.is_empty()
                && living.is_empty()
                && choice.is_none()
                && answer.is_none()
                && !is_telling
                && !mark.as_ref().is_some_and(Mark::is_listed)
            {
                continue;
            }
            let bands = self.parent_wants.mirror(now);
            let wants = Vec::from_iter(batch.iter().map(|&(place, _)| self.places[place].wants.mirror(now)));
            for &twin in &self.twins {
                let mirrored = |(&(place, heard), bands): (&(usize, &Heard), _)| {
                    let host = Some(heard.host).filter(|_| !self.places[place].is_gateway);
                    Some(Mirrored {
                        place: place as u32,
                        host,
                        boot: heard.boot,
                        frame: Dated::new(&heard.frame, lease, twin, post)?,
                        due_in: (self.promised(place) - now).into(),
                        bands,
                    })
                };
                let frames = batch.iter().zip(wants.iter().cloned()).filter_map(mirrored).collect();
                let relayed = |it: &Heard| {
                    Some(Relayed { host: it.host, boot: it.boot, frame: Dated::new(&it.frame, lease, twin, post)? })
                };
                let (choice, answer, bands) = (choice.clone(), answer.and_then(relayed), bands.clone());
                let (unheard, echoed_by) = (unheard.clone(), self.echoed_by);
                let unknown = unheard.iter().copied().filter(|&it| self.knows_nothing_of(it as usize, now)).collect();
                let mut mirror = Mirror {
                    frames,
                    choice,
                    answer,
                    bands,
                    echoed_by,
                    is_telling,
                    terms,
                    unheard,
                    unknown,
                    living: living.clone(),
                    mark: mark.clone(),
                    part: self.part,
                };
                // The frames are not to be lost with one piece of a long message.
                let long = mirror.mark.take_if(|it| it.size() > LONG_MARK && !mirror.frames.is_empty());
                post.mirror(twin, mirror);
                if long.is_some() {
                    post.mirror(twin, Mirror { mark: long, ..Mirror::empty(self.part) });
                }
            }
        }
        self.outbox.due = self.outbox.due.min(self.marking.repeat_at());
    }
}

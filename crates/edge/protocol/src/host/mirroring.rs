//! A host passes frames on to its twins, and takes theirs.

use std::ops::Range;
use std::time::Duration;

use poletop_plan::Rows;

use super::mirror::batches;
use super::reserves::Audience;
use super::{Choice, Host, Lineup, Mirror, Mirrored, MirroredBands, Place, Post, Relayed};
use crate::edge::{Bands, Change, Dated, Heard, Rhythm, Span, Stranger};
use crate::link::Sender;
use crate::timing::{LEASE, PACE};
use crate::{Instant, Remote};

/// What goes with the first packet of a batch.
#[derive(Clone, Default, PartialEq)]
struct Heading {
    choice: Option<Choice>,
    answer: Option<Heard>,
    is_telling: bool,
    unheard: Vec<u32>,
}

impl Host {
    pub fn hear_mirror(&mut self, sender: Sender, mirror: Mirror, now: Instant) -> Result<(), Stranger> {
        let twin = self.twins.iter().position(|&twin| twin == sender.id).ok_or(Stranger)?;
        if mirror.terms.is_some() {
            self.twins_heard[twin] = now;
        }
        if let Some(terms) = mirror.terms.filter(|_| twin < self.rank || !self.is_used(now)) {
            let theirs @ Rhythm { beat, beat_at, .. } = Rhythm::from_terms(terms, now);
            self.rhythm = if self.is_used(now) { Rhythm { beat, beat_at, ..self.rhythm } } else { theirs };
        }
        if twin > self.rank && (mirror.terms.is_some() || mirror.choice.is_some() || !mirror.unheard.is_empty()) {
            self.reserves.hear_one_at_work(now);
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
                let age_ms = frame.age_ms;
                if self.merge(at, boot, frame.arrive(sender), Some(sender.id), false, now) {
                    self.places[place as usize].due = now + due_in.into();
                    self.hear_of(place as usize, sender, Some(age_ms), now);
                    let is_theirs = twin < self.rank && bands != MirroredBands::Unknown;
                    has_lost_a_child |= is_theirs && self.callers[at].leave(now);
                }
                self.places[place as usize].wants.hear_mirror(bands, now);
                if due_in != Span::default() {
                    self.places[place as usize].due = self.places[place as usize].due.max(now + due_in.into());
                }
                self.places[place as usize].carrier = Some(sender.id);
                self.places[place as usize].uncalled_due = now + due_in.into();
                self.arm(callers, now);
            }
        }
        for place in mirror.unheard {
            self.hear_that_a_twin_lacks(place as usize, now)?;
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

    /// It has sent this choice up, and the answer may go to a twin.
    pub fn share(&mut self, choice: Choice, now: Instant) {
        // In a scope that is too slow for any lease, no twin could use that answer.
        if self.rhythm.depth < LEASE / 2 {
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
            self.outbox.due = self.outbox.due.min(now + PACE);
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
        self.outbox.due.min(self.reserves.due()).max(self.mirror_from).max(self.mirrors.ready_at())
    }

    pub(super) fn mirror(&mut self, post: &mut impl Post) {
        // The round trip to a silent twin is not measured, and one slow twin must not hold the others up.
        let (now, hops) = (post.now(), self.twins.iter().map(|&twin| post.hop(twin)));
        let (nearest, farthest) = (hops.clone().min().unwrap_or_default(), hops.max().unwrap_or_default());
        let schedule = self.rhythm.of_child(self.rhythm.depth.clamp(nearest, farthest), Duration::ZERO);
        self.mirror_from = now + schedule.hold_off() * self.twins.len() as u32;
        self.mirrors.take(now);

        let (heading, places) = (self.take_heading(now), self.outbox.take(&self.table, now));
        // A twin can add news to the parent's answer only if it has every frame, and two tellers are too few.
        let first_reserve = self.twins.len().min(self.rank + 1 + usize::from(self.answer.is_some()));
        self.mirror_to(Audience::Seconds, 0..first_reserve, &heading, &places, post);
        self.reserves.add(&places, &self.table, !heading.unheard.is_empty(), now);
        let reserves = first_reserve..self.twins.len();
        match self.reserves.take(&self.table, now) {
            Some(places) => self.mirror_to(Audience::Reserves, reserves, &heading, &places, post),
            // They could not use a choice, or the answer to one, without its frames.
            None => self.mirror_to(
                Audience::Reserves,
                reserves,
                &Heading { choice: None, answer: None, ..heading },
                &[],
                post,
            ),
        }
    }

    fn take_heading(&mut self, now: Instant) -> Heading {
        let called = std::mem::take(&mut self.outbox.called).into_iter();
        let owes_answer = std::mem::take(&mut self.owes_answer);
        Heading {
            choice: self.choice.take(),
            answer: self.answer.clone().filter(|_| owes_answer),
            is_telling: std::mem::take(&mut self.has_told),
            unheard: called.filter(|&place| self.places[place as usize].called < now).collect(),
        }
    }

    fn mirror_to(
        &mut self,
        audience: Audience,
        twins: Range<usize>,
        heading: &Heading,
        places: &[usize],
        post: &mut impl Post,
    ) {
        if twins.is_empty() || places.is_empty() && *heading == Heading::default() {
            return;
        }
        let (now, mut heading) = (post.now(), heading.clone());
        let mut terms = self.is_used(now).then(|| self.rhythm.terms(now));
        let next_batch = if audience == Audience::Reserves { self.reserves.next_batch() + PACE / 2 } else { now };
        for batch in batches(&self.table, places) {
            let (Heading { choice, answer, is_telling, unheard }, terms) = (std::mem::take(&mut heading), terms.take());
            let (bands, echoed_by) = (self.parent_wants.mirror(audience, now), self.echoed_by);
            let mirror = Mirror { choice, bands, echoed_by, is_telling, terms, unheard, ..Mirror::empty(self.part) };
            let wants = Vec::from_iter(batch.iter().map(|&(place, _)| self.places[place].wants.mirror(audience, now)));
            for &twin in &self.twins[twins.clone()] {
                let mirrored = |(&(place, heard), bands): (&(usize, &Heard), _)| {
                    Some(Mirrored {
                        place: place as u32,
                        host: Some(heard.host).filter(|_| !self.places[place].is_gateway),
                        boot: heard.boot,
                        frame: Dated::new(&heard.frame, twin, post)?,
                        due_in: (self.promised(place).max(next_batch) - now).into(),
                        bands,
                    })
                };
                let frames = batch.iter().zip(wants.iter().cloned()).filter_map(mirrored).collect();
                let relayed = |it: &Heard| {
                    Some(Relayed { host: it.host, boot: it.boot, frame: Dated::new(&it.frame, twin, post)? })
                };
                let answer = answer.as_ref().and_then(relayed);
                post.mirror(twin, Mirror { frames, answer, ..mirror.clone() });
            }
        }
    }
}

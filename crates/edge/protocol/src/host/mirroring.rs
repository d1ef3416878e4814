//! A host passes frames on to its twins, and takes theirs.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Rows};

use super::{Choice, Host, Lineup, Mirror, Mirrored, MirroredBands, Place, Post, Relayed};
use crate::edge::{Bands, Change, Dated, Favour, Heard, Rhythm, Span, Stranger};
use crate::link::Sender;
use crate::timing::{PATIENCE, TICK};
use crate::{Course, Instant, Remote};

/// The last few in each direction from each twin.
const COURSES_KEPT: usize = 48;
/// Of its own, beside the last.
const COURSES_OWED: usize = 4;
/// A full batch leaves room in its datagram for this many sources.
const LONG_COURSE: usize = 24;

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
        for course in mirror.courses {
            if self.twins_courses.iter().all(|(_, known)| known.at != course.at) {
                self.twins_courses.push_front((now, Arc::new(course)));
            }
        }
        self.twins_courses.truncate(COURSES_KEPT);
        let mut has_lost_a_child = false;
        for Mirrored { place, host, boot, frame, due_in, bands } in mirror.frames {
            let Some(Place { callers, is_gateway, .. }) = self.places.get(place as usize) else { return Err(Stranger) };
            let (callers, gateway) = (callers.clone(), is_gateway.then_some(callers.start));
            // The twin may have a newer slice, which gives the child another host.
            if let Some(at) = gateway.or_else(|| self.caller(place as usize, host?)) {
                let age_ms = frame.age_ms;
                if self.merge(at, boot, frame.arrive(sender), Some(sender.id), Favour::None, now) {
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
        for (place, for_ms) in mirror.living {
            self.hear_that_a_twin_hears(place as usize, for_ms, now)?;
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
        if self.rhythm.depth < PATIENCE / 2 {
            (self.choice, self.outbox.due) = (Some(choice), now);
        }
    }

    /// The twins are told of it if any answer that is now on offer is sent.
    pub fn offer_course(&mut self, course: Option<Course>) {
        self.course = course;
    }

    /// It has sent a frame with this course.
    pub fn share_course(&mut self, course: Course, post: &impl Post) {
        // On slow links they would come hardly sooner than stamps that prove as much, and would help to fill those links.
        // But a scope that is only deep, or has a few weak gateways, has no time to wait for stamps.
        let (now, is_far) = (post.now(), |&twin: &NodeId| post.hop(twin) >= TICK);
        if self.rhythm.depth >= 2 * TICK && self.twins.iter().all(is_far) {
            return;
        }
        self.courses.retain(|(it, _)| !course.has_reached(it.at.without_digest()));
        self.courses.truncate(COURSES_OWED);
        self.courses.insert(0, (course, false));
        self.owe_courses(now, now);
    }

    /// While it alone is at work, they are worth no batch of their own.
    fn owe_courses(&mut self, by: Instant, now: Instant) {
        let at_work = self.twins_heard.iter().chain(self.twins_courses.front().map(|(came, _)| came));
        let has_company = at_work.max().is_some_and(|&heard| now - heard < PATIENCE);
        if has_company && !self.courses.is_empty() {
            self.outbox.due = self.outbox.due.min(by);
        }
    }

    /// Those of the frames that its twins have sent within a lease, newest first.
    pub fn twins_courses(&self, now: Instant) -> Vec<(Instant, Arc<Course>)> {
        self.twins_courses.iter().take_while(|(came, _)| now - *came < self.lease()).cloned().collect()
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
        self.outbox.due.max(self.mirror_from).max(self.mirrors.ready_at())
    }

    pub(super) fn mirror(&mut self, post: &mut impl Post) {
        // The round trip to a silent twin is not measured, and one slow twin must not hold the others up.
        let hops = self.twins.iter().map(|&twin| post.hop(twin));
        let (nearest, farthest) = (hops.clone().min().unwrap_or_default(), hops.max().unwrap_or_default());
        let schedule = self.rhythm.of_child(self.rhythm.depth.clamp(nearest, farthest), Duration::ZERO);
        self.mirror_from =
            post.now() + if post.is_full() { TICK } else { schedule.hold_off() * self.twins.len() as u32 };
        if post.is_narrow() {
            self.mirror_from = self.mirror_from.max(post.now() + TICK);
            self.courses.clear();
        }
        let (now, mut is_telling) = (post.now(), std::mem::take(&mut self.has_told));
        self.mirrors.take(now);
        let mut terms = self.is_used(now).then(|| self.rhythm.terms(now));
        let mut living = self.take_the_living(now);
        let mut answer = self.answer.as_ref().filter(|_| self.owes_answer);
        self.owes_answer = false;
        let called = std::mem::take(&mut self.outbox.called).into_iter();
        let mut unheard = Vec::from_iter(called.filter(|&place| self.places[place as usize].called < now));
        let mut courses = Vec::from_iter(self.courses.iter().rev().map(|(course, _)| course.clone()));
        self.courses.retain_mut(|(_, is_told)| !std::mem::replace(is_told, true));
        for batch in self.outbox.take(&self.table, now) {
            let (choice, terms, is_telling) = (self.choice.take(), terms.take(), std::mem::take(&mut is_telling));
            let (answer, unheard, living) = (answer.take(), std::mem::take(&mut unheard), std::mem::take(&mut living));
            if batch.is_empty()
                && unheard.is_empty()
                && living.is_empty()
                && choice.is_none()
                && answer.is_none()
                && !is_telling
                && courses.is_empty()
            {
                continue;
            }
            let (bands, courses) = (self.parent_wants.mirror(now), std::mem::take(&mut courses));
            let wants = Vec::from_iter(batch.iter().map(|&(place, _)| self.places[place].wants.mirror(now)));
            for &twin in &self.twins {
                let mirrored = |(&(place, heard), bands): (&(usize, &Heard), _)| {
                    let host = Some(heard.host).filter(|_| !self.places[place].is_gateway);
                    Some(Mirrored {
                        place: place as u32,
                        host,
                        boot: heard.boot,
                        frame: Dated::new(&heard.frame, twin, post)?,
                        due_in: (self.promised(place) - now).into(),
                        bands,
                    })
                };
                let frames = batch.iter().zip(wants.iter().cloned()).filter_map(mirrored).collect();
                let relayed = |it: &Heard| {
                    Some(Relayed { host: it.host, boot: it.boot, frame: Dated::new(&it.frame, twin, post)? })
                };
                let (choice, answer, bands) = (choice.clone(), answer.and_then(relayed), bands.clone());
                let (unheard, echoed_by) = (unheard.clone(), self.echoed_by);
                let mut mirror = Mirror {
                    frames,
                    choice,
                    answer,
                    bands,
                    echoed_by,
                    is_telling,
                    terms,
                    unheard,
                    living: living.clone(),
                    courses: courses.clone(),
                    part: self.part,
                };
                // The frames are not to be lost with one piece of a long message.
                let long = Vec::from_iter(mirror.courses.extract_if(.., |it| it.sources.len() > LONG_COURSE));
                post.mirror(twin, mirror);
                if !long.is_empty() {
                    post.mirror(twin, Mirror { courses: long, ..Mirror::empty(self.part) });
                }
            }
        }
        self.owe_courses(now + TICK / 2, now);
    }
}

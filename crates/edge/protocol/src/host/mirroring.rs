//! A host passes frames on to its twins, and takes theirs.

use std::time::Duration;

use super::{Choice, Host, Lineup, Mirror, Mirrored, Place, Post};
use crate::edge::{Dated, Heard, Rhythm, Stranger};
use crate::link::Sender;
use crate::timing::LEASE;
use crate::{Instant, Remote};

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
        if let Some(telling) = self.telling.as_mut().filter(|_| mirror.is_telling) {
            telling.twins |= 1u32.wrapping_shl(twin as u32);
        }
        if mirror.is_telling {
            self.twin_told_news = now;
        }
        for Mirrored { place, host, boot, frame, due_in } in mirror.frames {
            let Some(Place { callers, is_gateway, .. }) = self.places.get(place as usize) else { return Err(Stranger) };
            let (callers, gateway) = (callers.clone(), is_gateway.then_some(callers.start));
            // The twin may have a newer slice, which gives the child another host.
            if let Some(at) = gateway.or_else(|| self.caller(place as usize, host?)) {
                if self.merge(at, boot, frame.arrive(sender), Some(sender.id), false, now) {
                    self.places[place as usize].due = now + due_in.into();
                }
                self.places[place as usize].carrier = Some(sender.id);
                self.places[place as usize].uncalled_due = now + due_in.into();
                self.arm(callers, now);
            }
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

    pub(super) fn mirror_due(&self) -> Instant {
        self.outbox.due.max(self.mirror_from)
    }

    pub(super) fn mirror(&mut self, post: &mut impl Post) {
        // The round trip to a silent twin is not measured, and one slow twin must not hold the others up.
        let farthest = self.twins.iter().map(|&twin| post.hop(twin)).max().unwrap_or_default();
        self.mirror_from = post.now()
            + self.rhythm.of_child(farthest.min(self.rhythm.depth), Duration::ZERO).hold_off()
                * self.twins.len() as u32;
        let (now, mut is_telling) = (post.now(), std::mem::take(&mut self.has_told));
        let mut terms = self.is_used(now).then(|| self.rhythm.terms(now));
        for batch in self.outbox.take(&self.table, now) {
            let (choice, terms, is_telling) = (self.choice.take(), terms.take(), std::mem::take(&mut is_telling));
            for &twin in self.twins.iter().filter(|_| !batch.is_empty() || choice.is_some() || is_telling) {
                let mirrored = |&(place, heard): &(usize, &Heard)| {
                    let host = Some(heard.host).filter(|_| !self.places[place].is_gateway);
                    Some(Mirrored {
                        place: place as u32,
                        host,
                        boot: heard.boot,
                        frame: Dated::new(&heard.frame, twin, post)?,
                        due_in: (self.places[place].due - now).into(),
                    })
                };
                let frames = batch.iter().filter_map(mirrored).collect();
                post.mirror(twin, Mirror { part: self.part, frames, choice: choice.clone(), is_telling, terms });
            }
        }
    }
}

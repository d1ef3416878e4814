//! A host takes its children's notes, and learns from them whether anybody counts on it.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Revision};

use super::caller::Caller;
use super::mirroring::ON_A_NARROW_LINK;
use super::table::Arrival;
use super::{Host, Life, Post};
use crate::edge::{Favour, Header, Heard, Kind, Note, Stranger, Up};
use crate::link::Sender;
use crate::timing::{CALL_LIFE, TICK};
use crate::{Frame, Instant};

impl Host {
    /// Takes a note from the child at this place.
    pub fn hear(&mut self, place: usize, sender: Sender, note: Note, post: &impl Post) -> Result<(), Stranger> {
        let (Some(at), Header::Up(up)) = (self.caller(place, sender.id), note.header) else { return Err(Stranger) };
        let is_in = !self.places[place].is_gateway || self.take_turn(up, post);
        let up = if is_in { up } else { Up { kind: Kind::Reply, is_chosen: false, ..up } };
        let up = if self.leaves_it_to_a_twin(up, post) { Up { kind: Kind::Reply, ..up } } else { up };
        if note.frame.is_none() && self.places[place].is_gateway {
            let has_restarted = self.table.held(place).map(|held| held.boot != sender.boot);
            if has_restarted != Some(false) {
                self.hear_sign_of_life(place, sender, post.now());
            }
            // The others' leases run from the frame of its last start, so it cannot be waited for.
            if has_restarted == Some(true) {
                return Ok(());
            }
        }
        if self.is_too_slow_to_wait_for(place, sender, post) {
            return Ok(());
        }
        self.hear_of(place, sender, note.frame.as_ref().map(|frame| frame.age_ms), post.now());
        if note.frame.is_none() && !up.counts_on_us() {
            return Ok(());
        }
        let is_urgent_again = up.kind == Kind::Urgent && self.callers[at].has_just_been_answered(post.now());
        let had_chosen_us = self.callers[at].has_chosen_us(post.now());
        let was_ours = had_chosen_us && self.callers[at].due >= self.places[place].uncalled_due;
        let (now, until) = (post.now(), self.callers[at].hear(sender, &note, up, &self.rhythm, post));
        self.awaited = self.awaited.max(self.callers[at].awaiting.theirs());
        let was_called_for = up.kind == Kind::Reply && !up.counts_on_us();
        let has_left = was_called_for && note.frame.as_ref().is_some_and(|it| it.frame.left_for > Revision(0));
        let author = self.table.held(place).and_then(|held| self.caller(place, held.host)).filter(|&it| it != at);
        let favour = match author.filter(|_| up.counts_on_us()) {
            Some(_) if up.is_unserved => Favour::Unserved,
            Some(author) if is_urgent_again || !self.callers[author].has_chosen_us(now) => Favour::AtWork,
            _ => Favour::None,
        };
        // A child that sends to several hosts needs only one of them to pass that on, unless its frames have been getting lost.
        let before = self.oldest_of(place);
        let last = self.table.held(place).filter(|held| held.host == sender.id).map(|held| held.frame.clone());
        if let Some(dated) = note.frame
            && self.merge(at, sender.boot, dated.arrive(sender), None, favour, now)
            && (up.is_chosen || up.kind == Kind::News || self.oldest_of(place) - before > 3 * TICK)
        {
            self.outbox.add(place, now);
        }
        // Its frame may be no better than the one that is held, but the twins must learn that it has grown calm.
        if up.is_chosen && self.callers[at].due > self.places[place].due + 2 * TICK {
            self.outbox.add(place, now);
        }
        self.used_until = self.used_until.max(until);
        let is_a_better_twin_alive = self.twins_heard.iter().take(self.rank).any(|&heard| now - heard < 2 * TICK);
        if (up.is_chosen || up.kind == Kind::Urgent) && !is_a_better_twin_alive {
            self.first_until = self.first_until.max(until);
        }
        if up.counts_on_us() {
            self.counted_until = self.counted_until.max(until);
        }
        self.need_until(until, now);
        self.places[place].due = self.callers[at].due;
        if !was_called_for {
            self.places[place].uncalled_due = self.callers[at].due;
            self.places[place].carrier.take_if(|_| up.counts_on_us());
        } else if has_left {
            if had_chosen_us {
                self.recount_users();
            }
        } else if was_ours || now > self.places[place].uncalled_due + TICK / 2 {
            // A part's own host may have died with the last answer.
            if !self.places[place].is_gateway && !was_ours {
                self.callers[at].owe(now);
            }
            self.callers[at].stand_in_for_its_host();
        }
        if up.kind == Kind::News {
            (self.heard_news, self.places[place].sent_news) = (now, now);
            // A part may see that a value has left its firm band, though the gateway's band was too wide to show that.
            if last
                .zip(self.table.held(place))
                .is_some_and(|(last, held)| last.id != held.frame.id && !held.frame.has_counted_news_since(&last))
            {
                self.table.count_news();
            }
        }
        if up.is_chosen && self.table.held(place).is_some_and(|held| held.host == sender.id) {
            self.places[place].wants.hear(self.callers[at].banding.theirs(), now);
        }
        self.arm(self.places[place].callers.clone(), now);
        Ok(())
    }

    /// Late answers make children ask every host. If a standby on a full link took them on, all of its answers would be later still.
    /// The last host always does, since its twin may have just failed.
    fn leaves_it_to_a_twin(&self, up: Up, post: &impl Post) -> bool {
        let is_asking = !up.is_chosen && matches!(up.kind, Kind::Urgent | Kind::Plain);
        let is_the_last = self.rank == self.twins.len();
        is_asking
            && post.is_jammed()
            && !is_the_last
            && post.now() - self.better_twin_heard() < ON_A_NARROW_LINK * 3 / 2
    }

    fn oldest_of(&self, place: usize) -> Instant {
        self.table.held(place).map_or(Instant::LONG_AGO, |held| held.frame.oldest)
    }

    /// Takes a frame that this caller has made. Says whether it is now the one in the table.
    pub(super) fn merge(
        &mut self,
        at: usize,
        boot: u64,
        frame: Arc<Frame>,
        carrier: Option<NodeId>,
        favour: Favour,
        now: Instant,
    ) -> bool {
        let Caller { node, place, hop, .. } = &self.callers[at];
        let (place, callers) = (*place, self.places[*place].callers.clone());
        let heard = Heard { host: *node, rank: at - callers.start, boot, frame, came: now };
        if let Some(choices) = &mut self.choices {
            choices.note_frame(place, &heard, self.rhythm.timing.lease());
        }
        let late = self.rhythm.of_child(*hop, Duration::ZERO).late;
        if now - heard.frame.oldest >= self.greatest_age(place) {
            return false;
        }
        self.expire(now);
        self.table.wait_if_empty(now);
        let is_kept =
            self.table.merge(place, Arrival { heard, carrier, favour, late, awaited: self.awaits }, &self.rhythm, now);
        if is_kept {
            self.places[place].life = Life::NONE;
        }
        is_kept
    }

    /// The parent wants its frames.
    pub fn hear_call(&mut self, now: Instant) {
        self.called_until = now + CALL_LIFE;
        self.need_until(self.called_until, now);
    }

    /// It looks at every child.
    pub(super) fn recount_users(&mut self) {
        let last = self.callers.iter().map(|it| it.listens_until(&self.rhythm)).fold(Instant::LONG_AGO, Instant::max);
        for until in [&mut self.used_until, &mut self.first_until, &mut self.counted_until] {
            *until = last.min(*until);
        }
        self.needed_until = self.used_until.max(self.called_until);
    }

    /// Whether some child counts on it.
    pub fn is_used(&self, now: Instant) -> bool {
        now < self.used_until
    }

    /// Whether it is needed only for an echo, while a better twin passes the moves on. One lost packet is enough for that.
    pub fn is_standing_by(&self, now: Instant) -> bool {
        now >= self.first_until.max(self.counted_until).max(self.called_until)
    }

    /// Whether a child has just sent it news, which it is to pass up though nobody counts on it.
    pub fn has_news_to_pass_up(&self, now: Instant) -> bool {
        now - self.heard_news < TICK
    }

    /// Whether it is to tell news in that case. News that had no token comes only in mirrors, and is left to the first host.
    pub fn has_news_to_tell(&self, now: Instant) -> bool {
        self.twins_told.iter().chain([&self.heard_news]).any(|&time| now - time < TICK)
    }
}

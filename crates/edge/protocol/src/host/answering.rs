//! What a host owes its children: answers, news, bands and calls.

use std::ops::Range;
use std::sync::Arc;

use poletop_plan::{Band, NodeId};

use super::caller::{Caller, News, Service};
use super::table::Table;
use super::{Host, Place, Post};
use crate::edge::Rhythm;
use crate::timing::{PATIENCE, SOONEST, TICK};
use crate::{Frame, Instant};

impl Host {
    /// Takes an answer for each child. News goes to each whose bands it leaves, if there is a token for that.
    pub fn offer(&mut self, answers: impl Iterator<Item = Option<Arc<Frame>>>, has_news: bool, now: Instant) {
        let mut is_telling = false;
        let hosts = 1 + self.twins.len();
        let better_twin_heard = self.better_twin_heard();
        let is_best = now - better_twin_heard > SOONEST;
        // The better twin may have just died. But in a deeper tree, each level must prove a standby's answer anew.
        let tells_all = has_news && self.choices.is_none() && self.places.iter().all(|place| place.is_gateway);
        for (at, (place, answer)) in self.places.iter_mut().zip(answers).enumerate() {
            let held = self.table.held(at);
            place.answer = answer;
            let (wants, is_its_own) = (&place.wants, now - place.sent_news < self.rhythm.linger + TICK);
            let news = has_news.then_some(News { wants, is_its_own, is_first: now < self.first_until });
            let is_an_orphan =
                is_best && held.is_some() || !place.is_gateway && self.table.heard_directly(at).is_some();
            for (rank, caller) in self.callers[place.callers.clone()].iter_mut().enumerate() {
                // Every host tells those of the child's that are at work. Each of the others is told by one, which
                // is its own board if that is a host here too.
                let is_at_work = caller.has_chosen_us(now) || held.is_none_or(|held| held.host == caller.node);
                let is_paired =
                    caller.node == self.me || rank % hosts == self.rank && !self.twins.contains(&caller.node);
                let news = news.filter(|_| rank == 0 || is_at_work || is_paired);
                let orphans = (is_an_orphan && is_at_work).then_some(wants);
                if let Some(answer) = &place.answer
                    && (tells_all || !caller.is_back_with_a_twin(better_twin_heard, &self.rhythm, now))
                {
                    caller.offer(answer, news, orphans, &self.rhythm, now);
                }
                is_telling |= caller.told_news >= now;
            }
        }
        if is_telling && self.repeat_at == Instant::NEVER {
            self.repeat_at = now + TICK / 2;
            (self.has_told, self.outbox.due) = (true, now);
        }
        self.arm(0..self.callers.len(), now);
    }

    pub(super) fn better_twin_heard(&self) -> Instant {
        self.twins_heard.iter().take(self.rank).copied().fold(Instant::LONG_AGO, Instant::max)
    }

    /// Whether some child has chosen this host, and each better twin has long been silent.
    pub fn stands_in(&self, now: Instant) -> bool {
        now - self.better_twin_heard() >= PATIENCE && self.callers.iter().any(|caller| caller.has_chosen_us(now))
    }

    fn repeat_news(&mut self, now: Instant) {
        self.repeat_at = Instant::NEVER;
        let are_receipts_sent = self.rhythm.timing.is_long();
        if !are_receipts_sent && self.twins_told.iter().filter(|&&told| now - told < TICK).count() < 2 {
            self.callers.iter_mut().filter(|caller| caller.told_news >= now - TICK).for_each(|caller| caller.owe(now));
            self.arm(0..self.callers.len(), now);
        }
    }

    /// This node, at this place, has had the note that asked for this receipt.
    pub fn hear_receipt(&mut self, place: usize, node: NodeId, number: u8, now: Instant) {
        if let Some(at) = self.caller(place, node) {
            self.callers[at].telling.hear_receipt(number);
            self.arm(at..at + 1, now);
        }
    }

    /// It has no answer to give.
    pub fn withdraw(&mut self) {
        self.places.iter_mut().for_each(|place| place.answer = None);
    }

    /// The bands that the part at this place has put on its answer.
    pub fn allowed(&self, place: usize) -> Vec<Band> {
        let Place { callers, answer: Some(answer), wants, .. } = &self.places[place] else { return Vec::new() };
        let of_callers = callers.clone().filter_map(|at| self.callers[at].banding.theirs());
        let mut all = wants.last().into_iter().chain(of_callers).map(|bands| bands.of(&answer.rows));
        all.find(|bands| !bands.is_empty()).unwrap_or_default()
    }

    /// Whether this child works to the host's bands, and has been given none.
    pub fn owes_bands(&self, place: usize, now: Instant) -> bool {
        let mut callers = self.callers[self.places[place].callers.clone()].iter().filter(|it| it.takes_our_bands(now));
        self.table.held(place).is_some_and(|held| callers.any(|it| !it.banding.has_wished_for(&held.frame.rows)))
    }

    /// Puts these bands on the frame of the child at this place.
    pub fn wish(&mut self, place: usize, bands: &[Band], now: Instant) {
        let (Some(held), callers) = (self.table.held(place), self.places[place].callers.clone()) else { return };
        for caller in self.callers[callers.clone()].iter_mut().filter(|caller| caller.takes_our_bands(now)) {
            caller.wish(&held.frame, bands, &self.rhythm, now);
        }
        self.arm(callers, now);
    }

    /// Some child is waiting for readings from after this.
    pub fn awaited(&self) -> Instant {
        self.awaited
    }

    /// Asks every child that counts on it for a frame that is as of a time after this. It looks at each only if that is a new time.
    pub fn await_readings(&mut self, after: Instant, now: Instant) {
        if after <= self.awaits || now - after >= PATIENCE {
            return;
        }
        // The same time seems a little later in some notes than in others, and those must be served too.
        let after = after + TICK / 20;
        if self.rhythm.timing.is_long() {
            self.hurry(after, now);
        }
        self.awaits = after;
        for caller in &mut self.callers {
            if let Some(held) = self.table.held(caller.place).filter(|_| caller.has_chosen_us(now)) {
                caller.await_readings(after, &held.frame);
            }
        }
        self.arm(0..self.callers.len(), now);
    }

    /// Asks its own gateways for new frames, and gives none up the sooner for that.
    pub fn renew_gateways(&mut self, now: Instant) {
        for caller in self.callers.iter_mut().filter(|it| self.places[it.place].is_gateway && it.has_chosen_us(now)) {
            if let Some(held) = self.table.held(caller.place) {
                caller.await_readings(now, &held.frame);
            }
        }
        self.arm(0..self.callers.len(), now);
    }

    pub(super) fn arm(&mut self, callers: Range<usize>, now: Instant) {
        for at in callers {
            let service = service(
                &self.table,
                &self.places,
                self.callers[at].place,
                &self.rhythm,
                self.is_needed(now),
                self.better_twin_heard(),
            );
            self.timers.set(at, self.callers[at].next_timer(service, now));
        }
    }

    /// When the next note to a child is due.
    pub fn next_note(&self) -> Instant {
        self.timers.time()
    }

    /// Sends all that is due. Says whether any answer went.
    pub fn send(&mut self, post: &mut impl Post) -> bool {
        let (now, mut has_answered) = (post.now(), false);
        if now >= self.repeat_at {
            self.repeat_news(now);
        }
        while let Some(at) = self.timers.by(now) {
            let place = self.callers[at].place;
            let service = service(
                &self.table,
                &self.places,
                place,
                &self.rhythm,
                now < self.needed_until,
                self.better_twin_heard(),
            );
            let is_a_move = self.callers[at].is_owed_a_move();
            let is_answered = self.callers[at].send(service, 1 + self.twins.len(), post);
            if is_answered {
                has_answered = true;
                // A child that has its echo will not send that frame to a twin.
                if service.held.is_some_and(|held| self.outbox.is_ahead(place, &held.frame)) {
                    self.outbox.due = now;
                }
            } else if service.answer.is_some_and(|it| {
                let is_asking = self.awaited > it.as_of() && now - self.awaited < 2 * TICK;
                !is_asking && self.callers[at].needs_younger_readings(it, post)
            }) {
                self.awaited = now;
            }
            let next = self.callers[at].next_timer(service, now);
            assert!(next > now, "a note settles all that is due");
            self.timers.set(at, next);
            if is_answered && is_a_move && !(self.places[place].is_gateway && self.rhythm.timing.is_long()) {
                self.follow_up(at, now);
            }
            if self.callers[at].called == now {
                self.note_call(place, now);
            }
        }
        if has_answered && self.marking.is_in_the_answers {
            self.owe_a_mark(post);
        }
        if now >= self.mirror_due() {
            self.mirror(post);
        }
        has_answered
    }

    /// Only one host tells a move, and a calm child would not notice its loss until the next beat. So a gateway is told again,
    /// unless it is to send a receipt, and a part is called if it says nothing, since it may have died.
    fn follow_up(&mut self, at: usize, now: Instant) {
        let Caller { place, told_move, .. } = &mut self.callers[at];
        // In a run of moves, each makes up for the last.
        let by = now + if now - *told_move < 2 * TICK { SOONEST } else { TICK / 2 };
        *told_move = now;
        let place = &mut self.places[*place];
        if place.is_gateway {
            self.callers[at].owe(by);
        } else {
            (place.due, place.uncalled_due) = (place.due.min(by), place.uncalled_due.min(by));
        }
        let callers = place.callers.clone();
        self.arm(callers, now);
    }
}

fn service<'a>(
    table: &'a Table,
    places: &'a [Place],
    place: usize,
    rhythm: &'a Rhythm,
    is_needed: bool,
    better_twin_heard: Instant,
) -> Service<'a> {
    let Place { answer, carrier, is_gateway, .. } = &places[place];
    Service {
        held: table.held(place),
        hoped_for_until: table.hoped_for_until(place, rhythm).filter(|_| *is_gateway),
        answer: answer.as_ref(),
        due: places[place].due_beside(table.held(place), rhythm),
        is_mirrored: carrier.is_some(),
        rhythm,
        is_needed,
        better_twin_heard,
    }
}

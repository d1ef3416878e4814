//! One host of a part: a table of its children's newest frames, which it answers and mirrors. Nothing sleeps or wakes.
//!
//! The owner hands over each note and each [`Mirror`], and looks at the [`Host::gist`]. When that is worth it, the owner
//! computes from the `table` and calls [`Host::offer`]. [`Host::send`] then answers each `caller` that is due, and passes
//! frames on to the twins in a `mirror`. Only `offer` and the methods that say so look at every child.

mod caller;
mod earliest;
mod mirror;
mod table;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use caller::{Caller, Service};
use earliest::Earliest;
pub use mirror::{Choice, Lineup, Mirror, Mirrored};
use mirror::{Choices, Outbox};
use poletop_plan::{Band, Lane, NodeId};
pub use table::Gist;
use table::Table;

use crate::edge::{Channel, Dated, Header, Heard, Kind, Note, Rhythm, Stranger};
use crate::link::Sender;
use crate::timing::{LACK_LIFE, LEASE, LEAST_LIMIT, TICK};
use crate::{Frame, Instant, Remote};

/// What a host needs of its node.
pub trait Post: crate::edge::Post {
    fn mirror(&mut self, to: NodeId, mirror: Mirror);
}

/// A part, as far as its hosts' traffic goes.
#[derive(Clone, PartialEq)]
pub struct Family {
    /// The part's channel to its parent, and how far it is from the root.
    pub part: Channel,
    pub depth: Lane,
    /// Its other hosts, best first, and how many of them are better than this one.
    pub twins: Vec<NodeId>,
    pub rank: usize,
    /// By *place*: the parts below come first, and then the gateways.
    pub children: Vec<Member>,
}

#[derive(Clone, PartialEq)]
pub struct Member {
    /// In the tree.
    pub position: u32,
    /// Who may speak for it.
    pub hosts: Vec<NodeId>,
    /// How many it stands for.
    pub gateways: u32,
    pub is_gateway: bool,
}

/// What is kept for one child, beside its row of the table.
struct Place {
    callers: Range<usize>,
    is_gateway: bool,
    answer: Option<Arc<Frame>>,
    /// When its next frame should have come, and the next that this host has not called for.
    due: Instant,
    uncalled_due: Instant,
    /// The twin that its frames came by when they last came unasked, if they did not come directly.
    carrier: Option<NodeId>,
    /// When it last said that it does not have the plan.
    lacked_plan: Instant,
    /// When one of its hosts last replied to a call, and had no frame yet.
    had_no_frame: Instant,
}

/// News that has just been told.
struct Telling {
    repeat_at: Instant,
    /// A bit for each twin that has said that it is telling it too.
    twins: u32,
}

pub struct Host {
    part: Channel,
    twins: Vec<NodeId>,
    /// When each of them last sent a mirror while children counted on it.
    twins_heard: Vec<Instant>,
    rank: usize,
    rhythm: Rhythm,
    /// Since when its limit should have been much lower.
    lower_since: Instant,
    table: Table,
    places: Vec<Place>,
    callers: Vec<Caller>,
    /// By caller.
    timers: Earliest,
    outbox: Outbox,
    /// No mirror goes sooner.
    mirror_from: Instant,
    /// `None` at the root, which makes none.
    choices: Option<Choices>,
    /// Its own that the twins have yet to be told of.
    choice: Option<Choice>,
    telling: Option<Telling>,
    has_told: bool,

    /// Until when some child counts on it.
    used_until: Instant,
    /// The same, if no twin before it has been heard meanwhile.
    first_until: Instant,
    /// When a child last sent it news, and when a twin last said that it was telling any.
    heard_news: Instant,
    twin_told_news: Instant,
    /// Until when a child, or the parent, needs what it computes.
    needed_until: Instant,
    /// Some child is waiting for readings from after this.
    awaited: Instant,
    /// Its children have been asked for readings from after this.
    awaits: Instant,
}

impl Host {
    pub fn new(family: Family, post: &impl Post) -> Host {
        let (now, count) = (post.now(), family.children.len());
        let ways = family.children.iter().filter_map(|child| Some((post.hop(*child.hosts.first()?), Duration::ZERO)));
        let rhythm = Rhythm::at_root(ways, None, now);
        let place = |child: &Member| Place {
            callers: 0..0,
            is_gateway: child.is_gateway,
            answer: None,
            due: Instant::LONG_AGO,
            uncalled_due: Instant::LONG_AGO,
            carrier: None,
            lacked_plan: Instant::LONG_AGO,
            had_no_frame: Instant::LONG_AGO,
        };
        let mut host = Host {
            part: family.part,
            twins: Vec::new(),
            twins_heard: Vec::new(),
            rank: family.rank,
            rhythm,
            lower_since: Instant::NEVER,
            table: Table::new(family.children.iter().map(|child| child.gateways), family.depth, now + rhythm.limit),
            places: family.children.iter().map(place).collect(),
            callers: Vec::new(),
            timers: Earliest::new(0),
            outbox: Outbox::new(count),
            mirror_from: now,
            choices: (family.depth > 0).then(|| Choices::new(count)),
            choice: None,
            telling: None,
            has_told: false,
            used_until: Instant::LONG_AGO,
            first_until: Instant::LONG_AGO,
            heard_news: Instant::LONG_AGO,
            twin_told_news: Instant::LONG_AGO,
            needed_until: Instant::LONG_AGO,
            awaited: Instant::LONG_AGO,
            awaits: Instant::LONG_AGO,
        };
        host.set_hosts(family, post);
        host
    }

    /// A new slice may give the part or its children other hosts, though the plan is the same. One that leaves takes its
    /// frames with it.
    pub fn set_hosts(&mut self, family: Family, post: &impl Post) {
        let mut before = Vec::from_iter(std::mem::take(&mut self.callers).into_iter().map(Some));
        for (at, (place, child)) in self.places.iter_mut().zip(&family.children).enumerate() {
            let (first, channel) = (self.callers.len(), Channel { child: child.position, ..self.part });
            for &node in &child.hosts {
                let kept = before[place.callers.clone()].iter_mut().find_map(|it| it.take_if(|it| it.node == node));
                self.callers.push(kept.unwrap_or_else(|| Caller::new(node, at, channel, &self.rhythm, post)));
            }
            place.callers = first..self.callers.len();
        }
        for gone in before.into_iter().flatten() {
            if self.table.held(gone.place).is_some_and(|held| held.host == gone.node) {
                self.table.forget(gone.node, post.now() + self.rhythm.limit);
            }
        }
        self.twins_heard = vec![Instant::LONG_AGO; family.twins.len()];
        (self.twins, self.rank, self.timers) = (family.twins, family.rank, Earliest::new(self.callers.len()));
        self.arm(0..self.callers.len(), post.now());
    }

    /// Drops all that a revoked node has made or carried, and every answer, since that may rest on it.
    pub fn forget(&mut self, revoked: NodeId, now: Instant) {
        self.table.forget(revoked, now + self.rhythm.limit);
        self.choices = self.choices.take().map(|_| Choices::new(self.places.len()));
        self.withdraw();
        self.arm(0..self.callers.len(), now);
    }

    /// Whether this node is a twin, or may speak for a child.
    pub fn knows(&self, node: NodeId) -> bool {
        self.twins.contains(&node) || self.callers.iter().any(|caller| caller.node == node)
    }

    fn caller(&self, place: usize, node: NodeId) -> Option<usize> {
        self.places.get(place)?.callers.clone().find(|&at| self.callers[at].node == node)
    }

    /// Takes a note from the child at this place.
    pub fn hear(&mut self, place: usize, sender: Sender, note: Note, post: &impl Post) -> Result<(), Stranger> {
        let (Some(at), Header::Up(up)) = (self.caller(place, sender.id), note.header) else { return Err(Stranger) };
        if note.frame.is_none() && !up.counts_on_us() {
            self.places[place].had_no_frame = post.now();
            return Ok(());
        }
        let is_urgent_again = up.kind == Kind::Urgent && self.callers[at].has_just_been_answered(post.now());
        let was_ours =
            self.callers[at].has_chosen_us(post.now()) && self.callers[at].due >= self.places[place].uncalled_due;
        let (now, until) = (post.now(), self.callers[at].hear(sender, &note, up, &self.rhythm, post));
        self.awaited = self.awaited.max(self.callers[at].awaiting.theirs());
        let was_called_for = up.kind == Kind::Reply && !up.counts_on_us();
        // One of a child's hosts can use the answer to another's frame only if no mirror was lost, so it is better to have its own.
        let author = self.table.held(place).and_then(|held| self.caller(place, held.host)).filter(|&it| it != at);
        let wins_a_tie =
            up.counts_on_us() && author.is_some_and(|it| is_urgent_again || !self.callers[it].has_chosen_us(now));
        // A child that sends to several hosts needs only one of them to pass that on, unless its frames have been getting lost.
        let before = self.oldest_of(place);
        if let Some(dated) = note.frame
            && self.merge(at, sender.boot, dated.arrive(sender), None, wins_a_tie, now)
            && (up.is_chosen || up.kind == Kind::News || self.oldest_of(place) - before > 3 * TICK)
        {
            self.outbox.add(place, now);
        }
        self.used_until = self.used_until.max(until);
        let is_a_better_twin_alive = self.twins_heard.iter().take(self.rank).any(|&heard| now - heard < 2 * TICK);
        if (up.is_chosen || up.kind == Kind::Urgent) && !is_a_better_twin_alive {
            self.first_until = self.first_until.max(until);
        }
        self.need_until(until, now);
        self.places[place].due = self.callers[at].due;
        if !was_called_for {
            self.places[place].uncalled_due = self.callers[at].due;
            self.places[place].carrier.take_if(|_| up.counts_on_us());
        } else if was_ours || now > self.places[place].uncalled_due + TICK / 2 {
            self.callers[at].stand_in_for_its_host();
        }
        if up.kind == Kind::News {
            self.heard_news = now;
        }
        self.arm(self.places[place].callers.clone(), now);
        Ok(())
    }

    fn oldest_of(&self, place: usize) -> Instant {
        self.table.held(place).map_or(Instant::LONG_AGO, |held| held.frame.oldest)
    }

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

    /// Takes a frame that this caller has made. Says whether it is now the one in the table.
    fn merge(
        &mut self,
        at: usize,
        boot: u64,
        frame: Arc<Frame>,
        carrier: Option<NodeId>,
        wins_a_tie: bool,
        now: Instant,
    ) -> bool {
        let (Caller { node, place, hop, .. }, too_old) = (&self.callers[at], now - self.rhythm.limit);
        let (place, callers) = (*place, self.places[*place].callers.clone());
        let heard = Heard { host: *node, rank: at - callers.start, boot, frame, came: now };
        if let Some(choices) = &mut self.choices {
            choices.note_frame(place, &heard);
        }
        let late = now - self.rhythm.of_child(*hop, Duration::ZERO).late;
        if heard.frame.oldest <= too_old {
            return false;
        }
        self.expire(now);
        self.table.wait_if_empty(now + self.rhythm.limit);
        self.table.merge(place, heard, carrier, wins_a_tie, late)
    }

    /// This node is alive, and does not have the plan.
    pub fn hear_no_such_part(&mut self, place: usize, from: NodeId, now: Instant) {
        if self.caller(place, from).is_some() {
            self.places[place].lacked_plan = now;
        }
    }

    /// Whether any child is missing that has lately said so. It looks at every child.
    pub fn is_half_delivered(&self, now: Instant) -> bool {
        self.places.iter().zip(self.frames()).any(|(place, held)| held.is_none() && now - place.lacked_plan < LACK_LIFE)
    }

    /// Somebody needs what this host computes, so it calls each child whose frame is overdue.
    pub fn need_until(&mut self, until: Instant, now: Instant) {
        let was_needed = now < self.needed_until;
        // A gateway that nobody has called, or mirrored, has had no reason to send.
        if now < until && self.twins_heard.iter().chain([&self.needed_until]).all(|&time| now - time > LEASE) {
            self.expire(now);
            self.table.wait_for_missing(now + LEAST_LIMIT, |place| self.places[place].is_gateway);
        }
        self.needed_until = self.needed_until.max(until);
        if !was_needed && now < until {
            self.arm(0..self.callers.len(), now);
        }
    }

    /// Whether some child counts on it.
    pub fn is_used(&self, now: Instant) -> bool {
        now < self.used_until
    }

    /// Whether a child has just sent it news, which it is to pass up though nobody counts on it.
    pub fn has_news_to_pass_up(&self, now: Instant) -> bool {
        now - self.heard_news < TICK
    }

    /// Whether it is to tell news in that case. News that had no token comes only in mirrors, and is left to the first host.
    pub fn has_news_to_tell(&self, now: Instant) -> bool {
        now - self.heard_news.max(self.twin_told_news) < TICK
    }

    pub fn is_needed(&self, now: Instant) -> bool {
        now < self.needed_until
    }

    /// Gives up each child whose frame is too old.
    pub fn expire(&mut self, now: Instant) {
        // A gateway may be sound, and is given time, if the twin that carried its frames has fallen silent too. So is a part, if
        // another of its own hosts is taking over.
        let excuse = |place: usize, carrier: Option<NodeId>| {
            let Place { due, carrier: last_carrier, is_gateway, had_no_frame, .. } = self.places[place];
            if !is_gateway && now - had_no_frame < 2 * TICK {
                return Some(had_no_frame + LEAST_LIMIT);
            }
            let twin = self.twins.iter().position(|&twin| Some(twin) == carrier.or(last_carrier))?;
            (is_gateway && self.twins_heard[twin] < due).then_some(due + LEAST_LIMIT)
        };
        self.table.expire(now, self.rhythm.limit, excuse);
    }

    /// `None` while it has listened too briefly to know whether a child that it has not heard is missing.
    pub fn gist(&self, now: Instant) -> Option<Gist> {
        (now >= self.table.complete_at()).then(|| self.table.gist(now))
    }

    /// By place.
    pub fn frames(&self) -> impl Iterator<Item = Option<&Heard>> + Clone {
        self.table.frames()
    }

    /// By place: the last frame that was given up, or replaced by another start's, and when. Timers need those.
    pub fn departures(&self) -> impl Iterator<Item = Option<&(Heard, Instant)>> {
        self.table.departures()
    }

    /// For each child that is not missing: the hop to it, and the sum of those from it to its farthest gateway.
    pub fn ways(&self) -> impl Iterator<Item = (Duration, Duration)> + Clone {
        let way = |(place, held): (usize, Option<&Heard>)| {
            // A child's twin may be on this very node, and yet have its frames from the first host.
            let first = self.callers[self.places[place].callers.clone()].first()?.hop.min(2 * TICK);
            Some((self.callers[self.caller(place, held?.host)?].hop.max(first), held?.frame.descent()))
        };
        self.frames().enumerate().filter_map(way)
    }

    pub fn rhythm(&self) -> Rhythm {
        self.rhythm
    }

    /// A much lower limit takes effect only once the children have had time to hear of it.
    pub fn set_rhythm(&mut self, rhythm: Rhythm, now: Instant) {
        let is_lower = rhythm.limit + TICK / 4 < self.rhythm.limit;
        self.lower_since = if is_lower { self.lower_since.min(now) } else { Instant::NEVER };
        let is_early = is_lower && now - self.lower_since < self.rhythm.linger + rhythm.depth * 2;
        self.rhythm = Rhythm { limit: if is_early { self.rhythm.limit } else { rhythm.limit }, ..rhythm };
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

    /// Takes an answer for each child. News goes to all whose answer it has moved, if there is a token for that.
    pub fn offer(&mut self, answers: impl Iterator<Item = Option<Arc<Frame>>>, has_news: bool, now: Instant) {
        let mut is_telling = false;
        for (place, answer) in self.places.iter_mut().zip(answers) {
            place.answer = answer;
            for caller in &mut self.callers[place.callers.clone()] {
                if let Some(answer) = &place.answer {
                    caller.offer(answer, has_news, now < self.first_until, &self.rhythm, now);
                }
                is_telling |= caller.told_news >= now;
            }
        }
        if is_telling && self.telling.is_none() {
            self.telling = Some(Telling { repeat_at: now + TICK / 2, twins: 0 });
            (self.has_told, self.outbox.due) = (true, now);
        }
        self.arm(0..self.callers.len(), now);
    }

    /// It has no answer to give.
    pub fn withdraw(&mut self) {
        self.places.iter_mut().for_each(|place| place.answer = None);
    }

    /// The bands that the part at this place has put on its answer.
    pub fn allowed(&self, place: usize) -> Vec<Band> {
        let Place { callers, answer: Some(answer), .. } = &self.places[place] else { return Vec::new() };
        let author = self.table.held(place).and_then(|held| self.caller(place, held.host));
        let all = author.into_iter().chain(callers.clone()).map(|at| self.callers[at].banding.allowed(&answer.rows));
        all.into_iter().find(|bands| !bands.is_empty()).unwrap_or_default()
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
            caller.wish(&held.frame, bands);
        }
        self.arm(callers, now);
    }

    /// Some child is waiting for readings from after this.
    pub fn awaited(&self) -> Instant {
        self.awaited
    }

    /// Asks every child that counts on it for readings that were all taken after this. It looks at each only if that is a new time.
    pub fn await_readings(&mut self, after: Instant, now: Instant) {
        if after <= self.awaits + TICK / 20 || now - after >= LEASE {
            return;
        }
        self.awaits = after;
        for caller in &mut self.callers {
            if let Some(held) = self.table.held(caller.place).filter(|_| caller.has_chosen_us(now)) {
                caller.await_readings(after, &held.frame);
            }
        }
        self.arm(0..self.callers.len(), now);
    }

    fn arm(&mut self, callers: Range<usize>, now: Instant) {
        for at in callers {
            let service = service(&self.table, &self.places, self.callers[at].place, &self.rhythm, self.is_needed(now));
            self.timers.set(at, self.callers[at].next_timer(service, now));
        }
    }

    /// When the next note to a child is due.
    pub fn next_note(&self) -> Instant {
        self.timers.time()
    }

    /// When to look at the gist and call [`Host::send`] again, if nothing is heard first.
    pub fn next_timer(&self, now: Instant) -> Instant {
        let complete_at = Some(self.table.complete_at()).filter(|&time| time > now);
        // A table that nobody uses is brought up to date when somebody does.
        let changes_at = complete_at.unwrap_or(self.table.expires_at(self.rhythm.limit));
        let changes_at = if self.is_used(now) || self.is_needed(now) { changes_at } else { Instant::NEVER };
        let repeat_at = self.telling.as_ref().map_or(Instant::NEVER, |telling| telling.repeat_at);
        self.timers.time().min(self.mirror_due()).min(changes_at).min(repeat_at)
    }

    /// Sends all that is due. Says whether any answer went.
    pub fn send(&mut self, post: &mut impl Post) -> bool {
        let (now, mut has_answered) = (post.now(), false);
        if self.telling.take_if(|it| now >= it.repeat_at).is_some_and(|it| it.twins.count_ones() < 2) {
            self.callers.iter_mut().filter(|caller| caller.told_news >= now - TICK).for_each(|caller| caller.owe(now));
            self.arm(0..self.callers.len(), now);
        }
        while let Some(at) = self.timers.by(now) {
            let place = self.callers[at].place;
            let service = service(&self.table, &self.places, place, &self.rhythm, now < self.needed_until);
            if self.callers[at].send(service, 1 + self.twins.len(), post) {
                has_answered = true;
                // A child that has its echo will not send that frame to a twin.
                if service.held.is_some_and(|held| self.outbox.is_ahead(place, &held.frame)) {
                    self.outbox.due = now;
                }
            } else if service
                .answer
                .is_some_and(|it| self.awaited <= it.oldest && self.callers[at].needs_younger_readings(it, post))
            {
                self.awaited = now;
            }
            let next = self.callers[at].next_timer(service, now);
            assert!(next > now, "a note settles all that is due");
            self.timers.set(at, next);
        }
        if now >= self.mirror_due() {
            self.mirror(post);
        }
        has_answered
    }

    fn mirror_due(&self) -> Instant {
        self.outbox.due.max(self.mirror_from)
    }

    fn mirror(&mut self, post: &mut impl Post) {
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

fn service<'a>(
    table: &'a Table,
    places: &'a [Place],
    place: usize,
    rhythm: &'a Rhythm,
    is_needed: bool,
) -> Service<'a> {
    let Place { answer, due, carrier, .. } = &places[place];
    Service {
        held: table.held(place),
        answer: answer.as_ref(),
        due: *due,
        is_mirrored: carrier.is_some(),
        rhythm,
        is_needed,
    }
}

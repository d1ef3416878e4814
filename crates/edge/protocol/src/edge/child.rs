//! The lower end of an edge: when a frame goes up, and to which hosts. Gateways and aggregators use it alike.
//!
//! The owner hands over each note with [`Child::hear`], and gives any answer that it can use to [`Child::take`]. It gives
//! each frame that it makes to [`Child::offer`], and calls [`Child::send`]. It does so again at [`Child::next_timer`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Band, NodeId, Rows};
use smallvec::SmallVec;

use super::{
    Awaiting, Banding, Channel, Dated, Header, Heard, Kind, NewsTokens, Note, Post, RepairTokens, Rhythm, Schedule,
    Span, TickTokens, Up,
};
use crate::link::Sender;
use crate::timing::{CALL_LIFE, LACK_LIFE, LEASE, PACE, TICK};
use crate::{Frame, Instant};

/// No copy of a plain frame is sent while this many packets have yet to make their round trip.
const WINDOW: usize = 6;

/// No frame is promised sooner after the last, so that there is a new sample by then.
const SOONEST: Duration = TICK.saturating_mul(5).checked_div(4).unwrap();

type Ranks = SmallVec<[usize; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It always has fresher readings, and sends them on the beat.
    Gateway,
    /// Its frames get fresher when its children's do.
    Aggregator,
}

/// The sender of a note is no host of the parent.
#[derive(Debug)]
pub struct Stranger;

/// How the frame on offer differs from the last that was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    None,
    Move,
    News,
}

/// Every reason to send. Of those that are due, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Timer {
    News,
    /// No host has echoed a frame in time.
    Echo,
    /// The answer is about to lapse.
    Alarm,
    /// The beat, for a gateway. For an aggregator or a slow meter, a frame that is fresher or fuller.
    Renewal,
    Move,
    /// Younger readings are to be asked for, or have come.
    Awaited,
    Call,
}

impl Timer {
    const ALL: [Timer; 7] =
        [Timer::News, Timer::Echo, Timer::Alarm, Timer::Renewal, Timer::Move, Timer::Awaited, Timer::Call];
}

/// Frames that no host has echoed.
#[derive(Clone, Copy)]
struct Unechoed {
    /// When the first of them was sent.
    since: Instant,
    next_try: Instant,
}

#[derive(Clone, Copy)]
struct Called {
    at: Instant,
    is_again: bool,
}

impl Called {
    const NEVER: Called = Called { at: Instant::LONG_AGO, is_again: false };
}

pub struct Child {
    channel: Channel,
    role: Role,
    /// The parent's hosts, best first. A host's place here is its *rank*.
    hosts: Vec<NodeId>,
    /// The rank of the best host that has echoed its latest frames.
    chosen: usize,
    /// When the last note that it has echoed was sent.
    echoed: Instant,
    /// When the hosts before it were last sent a frame.
    tried_better: Instant,
    /// As that host last told it.
    rhythm: Option<Rhythm>,
    answer: Option<Heard>,
    /// An earlier answer that lacked fewer gateways. Another host may still have such, and is asked until that lapses.
    fuller: Option<Arc<Frame>>,
    /// When its answer last got fresher, or it first asked for one.
    answered: Instant,
    /// When a host last said that it does not have the plan.
    lacked_plan: Instant,
    is_retiring: bool,

    offered: Option<Arc<Frame>>,
    change: Change,
    /// See [`Child::expect_measurement`].
    measurement: Option<Instant>,
    /// The last frame that went other than in reply to a call.
    sent: Option<Arc<Frame>>,
    /// The number of that note, and when each was sent for a lease before it, newest first.
    number: u8,
    sent_times: VecDeque<Instant>,
    /// When that note said that the next would be sent.
    due: Instant,
    unechoed: Option<Unechoed>,
    /// The hosts whose calls have yet to be replied to.
    callers: Ranks,
    /// By rank: when each host last called. One call may be for a lost packet, but after a second it is sent a copy of each
    /// frame for a while.
    called: Vec<Called>,
    /// When a frame last went that had moved.
    moved: Instant,

    banding: Banding,
    /// When its host must be sent a note, to learn of new bands or that it is chosen.
    owed: Instant,
    awaiting: Awaiting,
    news: NewsTokens,
    ticks: TickTokens,
    repairs: RepairTokens,
    /// When each packet of the last round trip was sent, other than to a caller.
    flying: Vec<Instant>,
    /// Which of the other hosts is next to get a frame, when tokens are short.
    turn: usize,
}

impl Child {
    pub fn new(channel: Channel, hosts: Vec<NodeId>, role: Role) -> Child {
        Child {
            channel,
            role,
            called: vec![Called::NEVER; hosts.len()],
            moved: Instant::LONG_AGO,
            hosts,
            chosen: 0,
            echoed: Instant::LONG_AGO,
            tried_better: Instant::LONG_AGO,
            rhythm: None,
            answer: None,
            fuller: None,
            answered: Instant::NEVER,
            lacked_plan: Instant::LONG_AGO,
            is_retiring: false,
            offered: None,
            change: Change::None,
            measurement: None,
            sent: None,
            number: 0,
            sent_times: VecDeque::new(),
            due: Instant::LONG_AGO,
            unechoed: None,
            callers: Ranks::new(),
            banding: Banding::default(),
            owed: Instant::NEVER,
            awaiting: Awaiting::NOTHING,
            news: NewsTokens::FULL,
            ticks: TickTokens::FULL,
            repairs: RepairTokens::FULL,
            flying: Vec::new(),
            turn: 0,
        }
    }

    /// If the hosts have changed, it asks them all. It keeps the answer of a host that stays.
    pub fn set_hosts(&mut self, hosts: Vec<NodeId>) {
        if hosts != self.hosts {
            let keep = |heard: Heard| Some(Heard { rank: hosts.iter().position(|&id| id == heard.host)?, ..heard });
            self.answer = self.answer.take().and_then(keep);
            (self.called, self.repairs) = (vec![Called::NEVER; hosts.len()], RepairTokens::FULL);
            (self.hosts, self.chosen, self.callers) = (hosts, 0, Ranks::new());
            self.ask_all();
        }
    }

    /// Drops the answer of a revoked host.
    pub fn forget(&mut self, revoked: NodeId) {
        self.answer.take_if(|answer| answer.host == revoked);
        self.handle_connected(revoked);
    }

    /// A session with this node has just begun, so it has nothing that it was sent. Says whether that matters.
    pub fn handle_connected(&mut self, peer: NodeId) -> bool {
        let is_chosen = self.host() == Some(peer);
        if is_chosen {
            self.ask_all();
        }
        is_chosen
    }

    fn ask_all(&mut self) {
        self.unechoed = self.sent.as_ref().map(|_| Unechoed { since: self.sent_at(), next_try: Instant::LONG_AGO });
    }

    /// This host is alive, and does not have the plan.
    pub fn hear_no_such_part(&mut self, from: NodeId, now: Instant) {
        if self.hosts.contains(&from) {
            self.lacked_plan = now;
        }
    }

    /// Whether some host has lately said so, and none has answered since.
    pub fn lacks_plan(&self, now: Instant) -> bool {
        now - self.lacked_plan < LACK_LIFE && self.answer.as_ref().is_none_or(|answer| answer.came < self.lacked_plan)
    }

    /// A child is *retiring* if it needs no answers: it has moved to a newer plan, or is a twin that nobody counts on. It sends
    /// only to hosts that call it. Its own host counts as having just done so.
    pub fn set_retiring(&mut self, is_retiring: bool) {
        if is_retiring && !self.is_retiring && self.sent.is_some() {
            let sent_at = self.sent_at();
            if let Some(called) = self.called.get_mut(self.chosen) {
                *called = Called { at: sent_at.max(called.at), is_again: true };
            }
            self.unechoed = None;
        }
        self.is_retiring = is_retiring;
    }

    /// Whether it is retiring, and no host has called it lately.
    pub fn has_retired(&self, now: Instant) -> bool {
        self.is_retiring && self.called.iter().all(|&called| now - called.at >= CALL_LIFE)
    }

    /// Takes a note. Gives its answer, if that should replace the one that is held.
    pub fn hear(&mut self, sender: Sender, mut note: Note, post: &impl Post) -> Result<Option<Heard>, Stranger> {
        let rank = self.hosts.iter().position(|&host| host == sender.id).ok_or(Stranger)?;
        let Header::Down(down) = note.header else { return Err(Stranger) };
        let (now, schedule) = (post.now(), self.schedule(post));
        let late = now - schedule.late;
        let heard = |frame| Heard { host: sender.id, rank, boot: sender.boot, frame, came: now };
        let new = note.frame.take().map(|dated| heard(dated.arrive(sender)));

        // A host that has less to give than another is no better for being heard.
        let held = self.answer.as_ref().filter(|held| held.frame.oldest >= late && held.host != sender.id);
        let is_no_worse =
            |new: &Frame, held: &Frame| new.fullness_beside(held).is_ge() && new.oldest + 2 * TICK >= held.oldest;
        let is_as_good = held.is_none_or(|held| new.as_ref().is_some_and(|new| is_no_worse(&new.frame, &held.frame)));
        if let Some(echo) = down.echo.filter(|_| is_as_good) {
            let chosen = self.chosen;
            self.hear_echo(rank, echo, &schedule, post);
            if self.chosen != chosen {
                // The new host must be told so, once a better one has had time to echo the same frame.
                self.owed = self.owed.min(now + schedule.trip / 2);
            }
        }
        if let Some(terms) = down.terms.filter(|_| rank == self.chosen || self.rhythm.is_none()) {
            self.rhythm = Some(Rhythm::from_terms(terms, sender.sent));
            if let Some(sent) = self.sent.as_ref().filter(|_| self.role == Role::Gateway) {
                self.due = self.due.min((sent.oldest + self.schedule(post).renewal).max(self.sent_at() + SOONEST));
            }
        }
        if rank == self.chosen {
            self.banding.hear(&note);
            self.change = if note.bands.is_some() { self.compare() } else { self.change };
        }
        if down.is_call && !self.callers.contains(&rank) {
            self.called[rank] = Called { at: now, is_again: now - self.called[rank].at < LEASE };
            self.callers.push(rank);
        }
        self.awaiting.hear(&note, sender);
        Ok(new.filter(|new| self.prefers(new, post)))
    }

    /// Whether this answer should replace the one that is held.
    pub fn prefers(&self, new: &Heard, post: &impl Post) -> bool {
        self.answer.as_ref().is_none_or(|held| held.yields_to(new, post.now() - self.schedule(post).late))
    }

    fn hear_echo(&mut self, rank: usize, echo: u8, schedule: &Schedule, post: &impl Post) {
        let later_notes = usize::from(self.number.wrapping_sub(echo));
        let Some(&sent) = self.sent_times.get(later_notes) else { return };
        let is_first = self.unechoed.take_if(|unechoed| sent >= unechoed.since).is_some();
        if is_first && later_notes > 0 {
            let since = self.sent_times[later_notes - 1];
            self.unechoed = Some(Unechoed { since, next_try: since + schedule.patience });
        }
        let is_timely = |sent: Instant| sent + schedule.patience + TICK >= self.sent_at();
        // Where several hosts get every frame, any of them may be the first to echo one.
        let has_failed = !is_timely(self.echoed);
        let [hop, chosen_hop] = [rank, self.chosen].map(|rank| post.hop(self.hosts[rank]));
        let is_as_good = if hop.abs_diff(chosen_hop) > TICK { hop < chosen_hop } else { rank <= self.chosen };
        if is_as_good && (is_first || is_timely(sent)) || is_first && has_failed {
            (self.chosen, self.echoed) = (rank, sent);
        }
    }

    /// Holds an answer that [`Child::hear`] has given.
    pub fn take(&mut self, answer: Heard) {
        if answer.frame.oldest >= self.answers_oldest() + TICK / 4 {
            self.answered = answer.came;
        }
        let held = self.answer.take().map(|held| held.frame).filter(|held| held.missing < answer.frame.missing);
        self.fuller = held.or(self.fuller.take().filter(|fuller| fuller.missing < answer.frame.missing));
        self.answer = Some(answer);
    }

    /// The answer that is held, however old it is.
    pub fn answer(&self) -> Option<&Heard> {
        self.answer.as_ref()
    }

    fn answers_oldest(&self) -> Instant {
        self.answer.as_ref().map_or(Instant::LONG_AGO, |answer| answer.frame.oldest)
    }

    /// The host that it counts on.
    pub fn host(&self) -> Option<NodeId> {
        self.hosts.get(self.chosen).copied()
    }

    /// Since when no host has echoed it.
    pub fn unechoed_since(&self) -> Option<Instant> {
        self.unechoed.map(|unechoed| unechoed.since)
    }

    /// The hop to its host, and the sum of those to its own farthest gateway.
    fn way(&self, post: &impl Post) -> (Duration, Duration) {
        let descent = self.offered.as_ref().map(|frame| frame.descent());
        let hop_to = |rank: usize| self.hosts.get(rank).map(|&host| post.hop(host)).unwrap_or_default();
        // It may be a host of its parent itself, but its frames must be in time for the next host too.
        let next = if self.role == Role::Aggregator {
            hop_to(usize::from(self.chosen == 0)).min(2 * TICK)
        } else {
            Duration::ZERO
        };
        (hop_to(self.chosen).max(next), descent.unwrap_or_default())
    }

    /// Its hosts'. Until one has told it, it takes them for the root.
    pub fn rhythm(&self, post: &impl Post) -> Rhythm {
        self.rhythm.unwrap_or_else(|| Rhythm::at_root([self.way(post)].into_iter(), None, post.now()))
    }

    /// What an aggregator works to, as a host of its own children, once a host has told it.
    pub fn rhythm_below(&self, post: &impl Post) -> Option<Rhythm> {
        let (hop, descent) = self.way(post);
        Some(self.rhythm?.below(hop, descent))
    }

    pub fn schedule(&self, post: &impl Post) -> Schedule {
        let (hop, descent) = self.way(post);
        self.rhythm(post).of_child(hop, descent)
    }

    /// The bands that its host has put on these rows of its own. There are none if they were for another shape.
    pub fn allowed_for(&self, rows: &Rows) -> Vec<Band> {
        self.banding.allowed(rows)
    }

    /// Those on the frame on offer.
    pub fn allowed(&self) -> Vec<Band> {
        self.offered.as_ref().map(|frame| self.allowed_for(&frame.rows)).unwrap_or_default()
    }

    /// Puts these bands on the words of the answer. A parent takes no bands to mean that nothing is needed, so it must be
    /// told even those that are all busy.
    pub fn wish(&mut self, bands: &[Band]) {
        if let Some(Heard { frame, .. }) = &self.answer {
            let is_untold = !self.banding.has_wished_for(&frame.rows);
            if self.banding.wish(&frame.rows, bands) || is_untold {
                self.owed = Instant::LONG_AGO;
            }
        }
    }

    /// Asks for an answer whose readings were all taken after this.
    pub fn await_readings(&mut self, after: Instant, post: &impl Post) {
        self.awaiting.ask(after, self.answers_oldest(), self.way(post).0);
    }

    /// Some host is waiting for readings from after this.
    pub fn awaited(&self) -> Instant {
        self.awaiting.theirs()
    }

    pub fn offer(&mut self, frame: Arc<Frame>) {
        self.offered = Some(frame);
        self.change = self.compare();
    }

    /// It has nothing to send for now. What it was told meanwhile would be out of date when it next has.
    pub fn withdraw(&mut self, now: Instant) {
        self.callers = (0..self.hosts.len())
            .filter(|&rank| (self.is_retiring || self.called[rank].is_again) && now - self.called[rank].at < CALL_LIFE)
            .collect();
        (self.offered, self.sent, self.unechoed) = (None, None, None);
        (self.banding, self.answered) = (Banding::default(), Instant::NEVER);
    }

    /// Its newest frame, sent or not.
    pub fn offered(&self) -> Option<&Arc<Frame>> {
        self.offered.as_ref()
    }

    /// The gateways have judged already whether their readings moved. But one that leaves its share of a sum's slack is
    /// news to its own part, and often goes no further.
    fn compare(&self) -> Change {
        let Some((old, new)) = self.sent.as_ref().zip(self.offered.as_ref()) else {
            // A twin begins to send because news has come to it, or another has failed.
            return if self.role == Role::Aggregator { Change::News } else { Change::Move };
        };
        let has_counted_news = old.stirs.iter().zip(&new.stirs).any(|(old, new)| old.news != new.news);
        let is_news = has_counted_news && self.allowed().is_empty();
        // The parent is about to give up the frame that still had that gateway.
        if is_news || new.missing > old.missing || self.banding.has_left(&old.rows, &new.rows, |band| band.firm) {
            Change::News
        } else if new.has_moved_from(old) {
            Change::Move
        } else {
            Change::None
        }
    }

    fn sent_at(&self) -> Instant {
        self.sent_times.front().copied().unwrap_or(Instant::LONG_AGO)
    }

    /// When a timer rings, which may be in the past. One packet a tick is free, and any other waits for a token.
    fn time_of(&self, timer: Timer, frame: &Frame, schedule: &Schedule) -> Option<Instant> {
        let free = self.ticks.ready_at();
        // A try that reached only the same host again would gain little.
        let affordable = free.min(self.repairs.ready_for(2));
        let time = match timer {
            Timer::News => (self.change == Change::News).then(|| self.news.ready_at()),
            Timer::Echo => self.unechoed.map(|unechoed| unechoed.next_try.max(affordable)),
            Timer::Alarm => (!self.is_retiring).then(|| {
                let alarm = (self.answers_oldest() + schedule.alarm).max(self.answered + TICK);
                let next_try = affordable.max(self.sent_at() + schedule.retry());
                if self.fuller.as_ref().is_some_and(|it| next_try < it.oldest + LEASE) {
                    next_try
                } else {
                    alarm.max(next_try)
                }
            }),
            Timer::Renewal => self.renewal(frame, self.sent.as_ref()?, schedule),
            Timer::Move if self.change != Change::None => Some(free),
            Timer::Move => Some(self.owed.max(free).max(self.moved + SOONEST)),
            Timer::Awaited => {
                let has_come = self.sent.as_ref()?.oldest < self.awaited() && self.awaited() <= frame.oldest;
                (has_come || self.awaiting.is_untold()).then_some(affordable)
            }
            Timer::Call => (!self.callers.is_empty()).then_some(Instant::LONG_AGO),
        };
        Some(time?.max(self.sent_at() + schedule.hold_off()))
    }

    fn renewal(&self, frame: &Frame, sent: &Frame, schedule: &Schedule) -> Option<Instant> {
        let worth_from = match self.role {
            Role::Gateway if self.measurement.is_some() => {
                return (frame.oldest > sent.oldest).then(|| self.sent_at() + PACE);
            }
            // Where every sample is sent, each goes as soon as it has been taken.
            Role::Gateway if self.due - self.sent_at() <= SOONEST && frame.oldest - sent.oldest >= PACE => {
                return Some(self.ticks.ready_at().min(self.due));
            }
            Role::Gateway => return Some(self.due),
            Role::Aggregator if frame.missing < sent.missing => Instant::LONG_AGO,
            Role::Aggregator => {
                let age = schedule.worth_from(frame.oldest - sent.oldest);
                age.map_or(self.due, |age| self.due.min(sent.oldest + age - schedule.trip * 2))
            }
        };
        Some(worth_from.max(self.sent_at() + TICK / 4))
    }

    /// When to call [`Child::send`] again, if nothing is heard or offered first.
    pub fn next_timer(&self, post: &impl Post) -> Instant {
        let Some(frame) = self.sendable(post.now()) else { return Instant::NEVER };
        let schedule = self.schedule(post);
        Timer::ALL.into_iter().filter_map(|timer| self.time_of(timer, frame, &schedule)).min().unwrap_or(Instant::NEVER)
    }

    fn sendable(&self, now: Instant) -> Option<&Arc<Frame>> {
        self.offered.as_ref().filter(|_| !self.hosts.is_empty() && !self.has_retired(now))
    }

    /// Sends the frame on offer, if that is due. Says whether it went to anyone.
    pub fn send(&mut self, post: &mut impl Post) -> bool {
        let (now, schedule) = (post.now(), self.schedule(post));
        let Some(frame) = self.sendable(now).cloned() else {
            // A caller is shown that it is alive, and so will soon have a frame.
            let up =
                Header::Up(Up { number: self.number, kind: Kind::Reply, is_chosen: false, due_in: Span::default() });
            for rank in std::mem::take(&mut self.callers) {
                post.post(self.hosts[rank], Note::new(self.channel, up, None));
            }
            return false;
        };
        let is_due = |&timer: &Timer| self.time_of(timer, &frame, &schedule).is_some_and(|time| time <= now);
        let Some(timer) = Timer::ALL.into_iter().find(is_due) else { return false };

        let kind = match timer {
            Timer::News => Kind::News,
            Timer::Echo | Timer::Alarm => Kind::Urgent,
            Timer::Renewal | Timer::Move | Timer::Awaited => Kind::Plain,
            Timer::Call => Kind::Reply,
        };
        self.flying.retain(|&sent| now - sent < schedule.hop);
        let mut ranks = Ranks::new();
        if kind != Kind::Reply {
            self.pay(timer, now);
            if !self.is_retiring {
                ranks = self.choose_hosts(kind, &schedule, post);
            }
            self.note_sent(&frame, kind, &schedule, now);
            ranks.iter().for_each(|&rank| self.write(rank, &frame, kind, post));
            // Those before its host are tried too, so that it goes back to the first when that returns.
            let (all, before) = (
                0..self.hosts.len(),
                if self.is_retiring || now - self.tried_better < 3 * TICK { 0..0 } else { 0..self.chosen },
            );
            if !before.is_empty() {
                self.tried_better = now;
            }
            let mut has_called = Ranks::from_iter(all.filter(|&rank| {
                (self.is_retiring || self.called[rank].is_again) && now - self.called[rank].at < CALL_LIFE
            }));
            has_called.sort_by_key(|&rank| self.answer.as_ref().is_none_or(|answer| answer.rank != rank));
            let free = has_called.iter().copied().find(|rank| !ranks.contains(rank));
            for rank in has_called.into_iter().chain(before.clone()) {
                if !ranks.contains(&rank) && (free == Some(rank) || self.repairs.take_spare(now)) {
                    self.write(rank, &frame, if before.contains(&rank) { kind } else { Kind::Reply }, post);
                    ranks.push(rank);
                }
            }
        }
        // The caller has paid for the reply.
        for rank in std::mem::take(&mut self.callers) {
            if !ranks.contains(&rank) {
                self.write(rank, &frame, Kind::Reply, post);
                ranks.push(rank);
            }
        }
        !ranks.is_empty()
    }

    /// For the first packet. A renewal needs no token, since readings age only so fast.
    fn pay(&mut self, timer: Timer, now: Instant) {
        match timer {
            Timer::News => self.news.take(now),
            Timer::Echo | Timer::Alarm | Timer::Awaited if now < self.ticks.ready_at() => self.repairs.take(now),
            _ => self.ticks.take(now),
        };
    }

    /// Pays for those that are not free. A link that is filling grows longer, and so has room for fewer copies.
    fn choose_hosts(&mut self, kind: Kind, schedule: &Schedule, post: &impl Post) -> Ranks {
        let now = post.now();
        let (all, second_try) = (self.hosts.len(), now + schedule.patience + schedule.retry());
        let last = self.sent.as_ref().filter(|_| self.role == Role::Gateway);
        let has_no_second_try = last.is_some_and(|last| second_try > last.oldest + schedule.deadline);
        let reach = match kind {
            Kind::News => all,
            _ => schedule.reach().max(1 + usize::from(has_no_second_try)).min(all),
        };
        let room = if kind == Kind::Plain { WINDOW } else { 2 * WINDOW }.saturating_sub(self.flying.len()).max(1);
        let mut ranks = Ranks::from_iter((self.chosen..self.chosen + reach.min(room)).map(|rank| rank % all));
        ranks.retain(|rank| kind != Kind::Plain || post.hop(self.hosts[*rank]) <= schedule.hop + TICK);
        let others = Ranks::from_iter((0..all).filter(|rank| kind == Kind::Urgent && !ranks.contains(rank)));
        for _ in 0..others.len() {
            if ranks.len() < room.max(2) && self.repairs.take(now) {
                ranks.push(others[self.turn % others.len()]);
                self.turn = self.turn.wrapping_add(1);
            }
        }
        ranks
    }

    fn note_sent(&mut self, frame: &Arc<Frame>, kind: Kind, schedule: &Schedule, now: Instant) {
        self.unechoed = Some(match (self.unechoed, kind) {
            (Some(unechoed), Kind::Plain) => unechoed,
            (Some(unechoed), _) => Unechoed { next_try: now + schedule.retry(), ..unechoed },
            (None, Kind::Plain) => Unechoed { since: now, next_try: now + schedule.patience },
            (None, _) => Unechoed { since: now, next_try: now + schedule.trip },
        });
        self.unechoed.take_if(|_| self.is_retiring);
        // The next beat that is a tick away, unless that is too late for this frame or would bring no fresher one.
        let beat = self.rhythm.map_or(Instant::NEVER, |rhythm| rhythm.beat_after(now + PACE));
        let renewal = frame.oldest + schedule.renewal;
        let promised = self.due;
        self.due = match self.role {
            Role::Aggregator => (beat + frame.descent() + schedule.trip).min(renewal + schedule.trip),
            Role::Gateway => self.measurement.unwrap_or(beat.min(renewal)),
        }
        .max(now + SOONEST);
        // While values keep moving, a host must soon see that it has lost sight of them.
        if self.change != Change::None && now - std::mem::replace(&mut self.moved, now) < 2 * TICK {
            self.due = self.due.min(now + TICK * 5 / 4);
        } else if kind == Kind::Urgent && now - self.moved < 2 * TICK && now < promised {
            self.due = self.due.min(promised);
        }
        self.sent_times.retain(|&sent| now - sent < LEASE);
        self.sent_times.push_front(now);
        (self.sent, self.number) = (Some(frame.clone()), self.number.wrapping_add(1));
        (self.change, self.owed, self.answered) = (Change::None, Instant::NEVER, self.answered.min(now));
    }

    /// For a gateway whose oldest reading is from a meter that is slower than a tick: when that will measure again.
    /// It then sends each measurement, and not on the beat.
    pub fn expect_measurement(&mut self, at: Option<Instant>) {
        self.measurement = at;
    }

    fn write(&mut self, rank: usize, frame: &Arc<Frame>, kind: Kind, post: &mut impl Post) {
        let (now, host) = (post.now(), self.hosts[rank]);
        let frame = Dated::new(frame, host, post);
        // An echo would be taken to mean that the host has the frame.
        let kind = if frame.is_some() { kind } else { Kind::Reply };
        let (is_chosen, due_in) = (rank == self.chosen && !self.is_retiring, (self.due - now).into());
        let up = Up { number: self.number, kind, is_chosen, due_in };
        let mut note = Note::new(self.channel, Header::Up(up), frame);
        self.banding.write(&mut note);
        self.awaiting.write(&mut note, self.answers_oldest(), now);
        self.flying.extend((kind != Kind::Reply).then_some(now));
        let copies = if kind == Kind::Reply { 1 } else { self.schedule(post).copies(self.hosts.len()) };
        post.post_copies(host, note, copies);
    }
}

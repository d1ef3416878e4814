//! The upper end of an edge: when a host sends its answer to one node below it, and when it calls that node.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Band, NodeId};

use super::telling::Telling;
use super::wants::Wants;
use crate::budget::Budget;
use crate::edge::{
    Awaiting, Banding, CallTokens, Change, Channel, Dated, Down, Header, Heard, Kind, NewsTokens, Note, Peers, Post,
    Queue, RepeatTokens, Rhythm, Schedule, Up,
};
use crate::link::Sender;
use crate::timing::{CALL_LIFE, PACE, PATIENCE, RETRY, TICK};
use crate::{Frame, Instant};

/// Of an answer on a slow link, if the child has been losing answers, or its last is about to lapse.
const REPEATS: u8 = 2;
/// By then two clocks may have drifted out of step by some tens of milliseconds.
const TERMS_LIFE: Duration = Duration::from_secs(60);

/// A gateway, or one host of a part below.
pub struct Caller {
    pub node: NodeId,
    pub place: usize,
    is_gateway: bool,
    channel: Channel,
    pub hop: Duration,
    schedule: Schedule,
    /// It is a gateway, and [those have swamped this node](Post::was_swamped).
    is_queued: bool,
    pub heard: Instant,
    /// It is not called for its first frame before this.
    pub first_call: Instant,
    /// It counts on this host until then, unless it says so again.
    chosen_until: Instant,
    /// Whether it last said that this is its best host, whose bands it works to.
    is_first: bool,
    /// See [`Caller::stand_in_for_its_host`].
    is_out_of_touch: bool,
    /// When its next frame should have come.
    pub due: Instant,
    /// The number of its last note that asked for an echo, and when that came.
    asked: (u8, Instant),
    /// Whether that note was an urgent one, from a child that counts on another host.
    has_only_asked: bool,
    /// When it must be sent the answer, whatever that says.
    owed: Instant,
    /// Whether the answer has moved since it was last sent.
    has_moved: bool,
    /// The same, if that is news.
    has_news: bool,
    /// When one that had moved was last sent.
    moved: Instant,
    /// When it was last sent a move that it was not waiting for.
    pub told_move: Instant,
    /// How many more times its answer may go unasked.
    repeats: u8,
    sent: Option<Arc<Frame>>,
    sent_at: Instant,
    /// When it was last told the host's rhythm, and the beat of that.
    told_terms: Instant,
    told_beat: Duration,
    /// When it was last to be told news.
    pub told_news: Instant,
    /// The same, of news that leaves its firm band.
    crossed: Instant,
    news: NewsTokens,
    /// Each is one answer that has moved.
    moves: Budget<2, { PACE.as_millis() as u64 }>,
    spares: RepeatTokens,
    calls: CallTokens,
    pub called: Instant,
    reminded: Instant,
    pub telling: Telling,
    pub banding: Banding,
    pub awaiting: Awaiting,
}

/// What the host has for one child.
#[derive(Clone, Copy)]
pub struct Service<'a> {
    /// The child's frame in its table.
    pub held: Option<&'a Heard>,
    /// If the child is a gateway that has been given up: until when outputs will put off doing without it.
    pub hoped_for_until: Option<Instant>,
    pub answer: Option<&'a Arc<Frame>>,
    /// When the child's next frame should have come.
    pub due: Instant,
    /// Whether its frames come by way of a twin.
    pub is_mirrored: bool,
    pub rhythm: &'a Rhythm,
    /// Whether anybody needs what it computes. If not, it calls no child.
    pub is_needed: bool,
    /// When a twin before it was last known to be at work.
    pub better_twin_heard: Instant,
}

/// What a host knows that bears on whether to tell one child some news.
#[derive(Clone, Copy)]
pub struct News<'a> {
    pub wants: &'a Wants,
    /// Whether it has lately sent news itself. It can use that only once an answer names it.
    pub is_its_own: bool,
    /// Whether the host is first for any child. The one that this child counts on may then be dead.
    pub is_first: bool,
}

/// Every reason to send.
#[derive(Clone, Copy)]
enum Timer {
    /// An echo, new bands, or an answer that has moved or is fuller.
    Owed,
    /// The child has sent no receipt.
    Repeat,
    /// The answer is fresher, and the child is waiting for that.
    Renewal,
    /// The younger readings that the child asked for have come.
    Awaited,
    /// The younger readings that were asked of the child are overdue.
    Reminder,
    /// The child's frame is overdue.
    Call,
}

impl Timer {
    const ALL: [Timer; 6] = [Timer::Owed, Timer::Repeat, Timer::Renewal, Timer::Awaited, Timer::Reminder, Timer::Call];
}

impl Caller {
    pub fn new(
        node: NodeId,
        (place, is_gateway): (usize, bool),
        channel: Channel,
        rhythm: &Rhythm,
        post: &impl Post,
    ) -> Caller {
        let hop = post.hop(node);
        Caller {
            node,
            place,
            is_gateway,
            channel,
            hop,
            schedule: rhythm.of_child(hop, Duration::ZERO),
            is_queued: false,
            heard: Instant::LONG_AGO,
            first_call: Instant::LONG_AGO,
            chosen_until: Instant::LONG_AGO,
            is_first: false,
            is_out_of_touch: false,
            due: Instant::LONG_AGO,
            asked: (0, Instant::LONG_AGO),
            has_only_asked: false,
            owed: Instant::NEVER,
            has_moved: false,
            has_news: false,
            moved: Instant::LONG_AGO,
            told_move: Instant::LONG_AGO,
            repeats: 0,
            sent: None,
            sent_at: Instant::LONG_AGO,
            told_terms: Instant::LONG_AGO,
            told_beat: Duration::ZERO,
            told_news: Instant::LONG_AGO,
            crossed: Instant::LONG_AGO,
            news: NewsTokens::FULL,
            moves: Budget::FULL,
            spares: RepeatTokens::FULL,
            calls: CallTokens::FULL,
            called: Instant::LONG_AGO,
            reminded: Instant::LONG_AGO,
            telling: Telling::default(),
            banding: Banding::default(),
            awaiting: Awaiting::NOTHING,
        }
    }

    /// Gives the time until which the child has a use for this host's answers.
    pub fn hear(&mut self, sender: Sender, note: &Note, up: Up, rhythm: &Rhythm, post: &impl Post) -> Instant {
        let (now, descent) = (post.now(), note.frame.as_ref().map(|it| it.frame.descent()).unwrap_or_default());
        self.hop = post.hop(self.node);
        self.schedule = Schedule {
            full_from: post.full_from(self.node),
            queue: post.queue(),
            ..rhythm.of_child(self.hop, descent)
        };
        self.is_out_of_touch = false;
        // Bands are kept up to date only for a child that works to them.
        if !self.takes_our_bands(now) {
            self.banding.forget_ours();
        }
        self.is_first = up.is_chosen;
        self.banding.hear(note);
        self.awaiting.hear(note, sender);
        (self.heard, self.due) = (now, now + up.due_in.under(rhythm.timing) + self.schedule.trip / 4);
        self.chosen_until = if up.counts_on_us() {
            (self.due + self.schedule.patience).min(now + self.schedule.lease)
        } else {
            Instant::LONG_AGO
        };
        let by = match up.kind {
            Kind::Plain => now + rhythm.linger,
            // It takes the place of a plain frame that was lost.
            Kind::Reply if up.is_chosen && note.frame.is_some() => now + rhythm.linger,
            // The last echo may still be on its way.
            Kind::Urgent if self.schedule.is_overloaded() => now.max(self.sent_at + 2 * TICK),
            Kind::Urgent => now,
            Kind::News if up.counts_on_us() => now,
            Kind::News | Kind::Reply => return Instant::LONG_AGO,
        };
        if up.kind == Kind::Urgent {
            self.told_terms = Instant::LONG_AGO;
            if !self.is_alarmed(now) {
                self.repeats = REPEATS;
            }
        }
        self.has_only_asked = up.kind == Kind::Urgent && !up.is_chosen;
        (self.owed, self.asked) = (self.owed.min(by), (up.number, now));
        self.chosen_until.max(now + rhythm.linger + TICK)
    }

    /// It has just replied to a call, and nothing else has brought its frames lately. So its own host is out of touch with this
    /// one, and may have less to give. In a queue, its mirrors are more likely just late.
    pub fn stand_in_for_its_host(&mut self) {
        if self.schedule.queue == Queue::None {
            (self.is_out_of_touch, self.chosen_until) = (true, self.due + self.schedule.patience);
        }
    }

    /// It has sent a later frame to a better host, and not to this one. Says whether that ends its use for this one.
    pub fn leave(&mut self, now: Instant) -> bool {
        let has_left = self.has_chosen_us(now) && self.schedule.reach() == 1 && now - self.heard > self.schedule.trip;
        if has_left {
            self.chosen_until = now;
        }
        has_left
    }

    /// Whether an answer has had time to reach it, within the last tick.
    pub fn has_just_been_answered(&self, now: Instant) -> bool {
        (self.hop..self.hop + TICK).contains(&(now - self.sent_at))
    }

    /// How much further apart than usual its calls are.
    pub fn delay_of_calls(&self) -> Duration {
        self.schedule.retry() - Schedule { queue: Queue::None, lag: Duration::ZERO, ..self.schedule }.retry()
    }

    pub fn is_overloaded(&self) -> bool {
        self.schedule.is_overloaded()
    }

    pub fn has_chosen_us(&self, now: Instant) -> bool {
        now < self.chosen_until
    }

    pub fn takes_our_bands(&self, now: Instant) -> bool {
        self.is_first && self.has_chosen_us(now)
    }

    /// Whether it has only asked this standby for an echo, and a better twin has been heard since. It is then owed just its echo.
    pub fn is_back_with_a_twin(&self, better_twin_heard: Instant, rhythm: &Rhythm, now: Instant) -> bool {
        self.has_only_asked
            && better_twin_heard >= self.asked.1
            && !self.has_chosen_us(now)
            && now < self.listens_until(rhythm)
    }

    /// Whether it is a gateway that has time to ask for any answer that it loses, and counts on another host. A slow meter's frame has no time
    /// for a second try, and so goes to two. But its scope's answers get fresher all the time, and one host's renewals are enough.
    fn has_only_sent_a_copy(&self) -> bool {
        self.is_gateway && !self.is_first && !self.is_out_of_touch && self.schedule.reach() == 1
    }

    /// Until when it is listening for this host's answers.
    pub fn listens_until(&self, rhythm: &Rhythm) -> Instant {
        self.chosen_until.max(self.asked.1 + rhythm.linger + TICK)
    }

    /// Takes note of a new answer, and of any `news` that it was computed for. If the child's own host may be dead, this one
    /// follows the `orphans` bands for it.
    pub fn offer(
        &mut self,
        answer: &Frame,
        news: Option<News>,
        orphans: Option<&Wants>,
        rhythm: &Rhythm,
        now: Instant,
    ) {
        let change = news.map_or(Change::None, |news| self.weigh(answer, news.wants, news.is_its_own, now));
        // Many gateways see one event within a tick.
        let spaced = |last: Instant| now.max(last + TICK / 4);
        let told_at = match change {
            Change::News if now < self.crossed => Some(self.crossed),
            Change::News if now < self.told_news || self.news.take(now) => {
                self.crossed = spaced(self.crossed);
                Some(self.crossed)
            }
            Change::Move if now < self.told_news => Some(self.told_news),
            // Any twin may be the first with news, but only the child's own host follows that with the moves.
            Change::Move if now - self.told_news < 2 * TICK && !self.has_chosen_us(now) => None,
            // It may be busy with moves of its own, and must have a token left for its own news.
            Change::Move => self.news.take_spare(now).then(|| spaced(self.told_news)),
            _ => None,
        };
        if let Some(time) = told_at {
            (self.told_news, self.has_news) = (time, true);
            return self.owe(time);
        }
        // In a large scope gateways come and go all the time. Under a long lease that alone is worth no packet.
        let counts_heads = !(self.is_gateway && rhythm.timing.is_long());
        let has_moved = |sent: &Arc<Frame>| {
            counts_heads && answer.missing != sent.missing
                || answer.has_stirred_since(sent)
                || self.banding.has_left(&sent.rows, &answer.rows, |band| band.calm)
        };
        let is_fuller = now < self.listens_until(rhythm)
            && self.sent.as_ref().is_some_and(|it| answer.missing < it.missing && has_moved(it));
        let is_ours = self.has_chosen_us(now);
        let lacks_a_token = change > Change::None && (is_ours || news.is_some_and(|news| news.is_first));
        let is_a_move = if is_ours {
            self.sent.as_ref().is_none_or(has_moved)
        } else {
            self.sent.as_ref().is_none_or(|sent| sent.moves != answer.moves)
                && orphans.is_some_and(|wants| self.weigh(answer, wants, false, now) > Change::None)
        };
        // Otherwise it goes with the news that is about to be told.
        if now >= self.told_news && (is_fuller || lacks_a_token || is_a_move) {
            self.has_moved = true;
            // Its outputs may be about to do without the gateway that is back.
            let is_pressing = is_fuller && now < self.owed.min(self.moves.ready_at()) && self.news.take_spare(now);
            // The other gateways that see the same event have yet to be heard.
            let as_the_first = if rhythm.has_rested(now, self.moved) { now + rhythm.linger } else { Instant::NEVER };
            let may_wait = |sent: &Arc<Frame>| {
                answer.differs_only_in_values(sent)
                    && !self.banding.has_left(&sent.rows, &answer.rows, |band| band.firm)
            };
            let may_wait = change != Change::News && self.sent.as_ref().is_some_and(may_wait);
            let paced = if may_wait { self.wave(rhythm, now).min(as_the_first) } else { Instant::LONG_AGO };
            self.owe(if is_pressing { now } else { self.moves.ready_at().max(paced) });
        }
    }

    /// No move goes sooner.
    fn wave(&self, rhythm: &Rhythm, now: Instant) -> Instant {
        let is_paced = self.is_gateway && self.sent.is_some() && rhythm.step().is_some();
        if is_paced { rhythm.echo_from(now, self.sent_at) } else { Instant::LONG_AGO }
    }

    /// What an answer is to this child.
    fn weigh(&self, answer: &Frame, wants: &Wants, is_its_own: bool, now: Instant) -> Change {
        let sent = self.sent.as_ref().filter(|_| now - self.sent_at < self.schedule.lease);
        // Its bands may be from before it had that.
        let since_sent = sent.map(|sent| Change::between(&sent.rows, &answer.rows, wants.bands(now)));
        // A child that counts on another host may have had any answer since.
        let is_held = sent.is_some() && (self.has_chosen_us(now) || now - self.sent_at <= TICK);
        let by_bands = (!is_held).then(|| wants.judge(&answer.rows, now));
        let is_awaited = is_its_own && sent.is_none_or(|sent| answer.has_counted_news_since(sent));
        since_sent.max(by_bands).max(is_awaited.then_some(Change::Move)).unwrap_or(Change::None)
    }

    /// Has the answer sent by this time.
    pub fn owe(&mut self, by: Instant) {
        self.owed = self.owed.min(by);
    }

    /// Puts these bands on its frame, and has it told if it must know.
    pub fn wish(&mut self, frame: &Frame, bands: &[Band], rhythm: &Rhythm, now: Instant) {
        match self.banding.wish(&frame.rows, bands) {
            Change::None => {}
            Change::Move => self.owe(self.wave(rhythm, now).max(self.sent_at + PACE)),
            Change::News => self.owe(self.sent_at + PACE),
        }
    }

    /// Asks for a frame that is as of a time after this. It is called only if that is then overdue.
    pub fn await_readings(&mut self, after: Instant, held: &Frame) {
        self.awaiting.ask(after, held.as_of(), self.hop);
        if self.awaiting.is_untold() {
            self.owe(self.moves.ready_at());
        }
    }

    /// When a timer rings, which is no earlier than now.
    fn time_of(&self, timer: Timer, service: Service, now: Instant) -> Option<Instant> {
        let answer = service.answer.filter(|answer| now - answer.oldest < self.schedule.lease);
        let listens_until = self.listens_until(service.rhythm);
        let affordable = || self.calls.ready_at().max(self.called.max(self.reminded) + self.schedule.retry());
        let (from, until) = match timer {
            Timer::Owed => (answer.and(Some(self.owed))?, Instant::NEVER),
            // One that has been given up is called, and asks for an answer as it replies.
            Timer::Repeat => {
                (answer.and(service.held).and(self.telling.repeat_at(self.sent_at, &self.schedule))?, Instant::NEVER)
            }
            Timer::Renewal if self.is_back_with_a_twin(service.better_twin_heard, service.rhythm, now) => return None,
            Timer::Renewal if self.has_only_sent_a_copy() && now - service.better_twin_heard < RETRY => return None,
            Timer::Renewal => {
                let sent = self.sent.as_ref()?;
                // An echo before the end of a wave would have only some of its moves, and another would have to follow.
                let is_paced = self.is_gateway && service.rhythm.step().is_some();
                let is_waiting = self.owed < Instant::NEVER && !is_paced;
                let waits_from = if is_waiting { Duration::ZERO } else { self.schedule.renewal };
                let age = self.schedule.worth_from(answer?.oldest - sent.oldest)?.max(waits_from);
                let (gap, until) =
                    if self.schedule.is_full() { (2 * TICK, self.chosen_until) } else { (TICK / 4, listens_until) };
                ((sent.oldest + age - self.schedule.trip).max(self.sent_at + gap), until)
            }
            Timer::Awaited => {
                let after = self.awaiting.theirs();
                let (sent, answer) = (self.sent.as_ref()?, answer?);
                let has_come = Awaiting::is_served_by(after, sent.as_of(), answer.as_of())
                    || answer.is_first_to_witness(after, sent);
                (has_come.then_some(self.sent_at + TICK / 4)?, listens_until)
            }
            Timer::Reminder => {
                let held = service.held.filter(|held| held.host == self.node)?;
                ((self.awaiting.ours(held.frame.as_of(), now)? + TICK).max(affordable()), self.chosen_until)
            }
            // Its frame is only late, and would be later for each host's call and each reply.
            Timer::Call if self.is_queued && self.schedule.is_overloaded() => {
                // But a long lease has time to tell the late from the dead.
                let is_held =
                    |time: &Instant| service.held.is_some_and(|it| *time < it.frame.oldest + self.schedule.lease);
                let next = Some((service.due + PATIENCE).max(affordable())).filter(is_held);
                (next.filter(|_| service.is_needed)?, Instant::NEVER)
            }
            Timer::Call => {
                // In a queue every twin has been asked for an echo, and each would call every gateway.
                let is_left_to_a_twin = self.schedule.lag >= TICK && self.schedule.is_full() && !self.is_first;
                let left_until =
                    if is_left_to_a_twin { service.better_twin_heard + PATIENCE } else { Instant::LONG_AGO };
                let next =
                    service.is_needed.then(|| self.overdue_from(service, now).max(affordable()).max(left_until))?;
                (next.min(self.last_call(service, now)), Instant::NEVER)
            }
        };
        Some(from.max(now).max(self.sent_at.max(self.called) + self.schedule.hold_off())).filter(|&time| time < until)
    }

    /// A gateway that has been given up is called once out of turn, as late as a reply could keep outputs from doing without it.
    fn last_call(&self, service: Service, now: Instant) -> Instant {
        let Some(too_late) = service.hoped_for_until else { return Instant::NEVER };
        let time = too_late - self.schedule.trip - self.hop;
        if self.called < time && now < too_late && self.schedule.queue == Queue::None { time } else { Instant::NEVER }
    }

    fn overdue_from(&self, service: Service, now: Instant) -> Instant {
        let Some(held) = service.held else { return self.first_call };
        if self.schedule.is_overloaded() {
            return service.due + RETRY;
        }
        // Its frame may be on its way in a mirror, or another of its hosts may be about to reply.
        let in_a_batch = if service.is_mirrored { TICK / 2 } else { Duration::ZERO };
        let by_way_of_a_twin = if self.has_chosen_us(now) {
            Duration::ZERO
        } else {
            in_a_batch.max(self.schedule.trip) + self.schedule.trip / 2
        };
        // More likely a mirror was lost, and each of its twins that is called would call all its own children.
        let is_its_twin = service.is_mirrored && held.host != self.node;
        let after_its_maker = if is_its_twin { self.schedule.trip * 2 } else { Duration::ZERO };
        // A call holds for a lease. It is renewed while the child's frames come by no other way.
        let renewed = (self.is_out_of_touch && self.heard > self.called).then_some(self.called + CALL_LIFE - TICK);
        (service.due + self.schedule.lag + by_way_of_a_twin + after_its_maker).min(renewed.unwrap_or(Instant::NEVER))
    }

    pub fn next_timer(&self, service: Service, now: Instant) -> Instant {
        Timer::ALL.into_iter().filter_map(|timer| self.time_of(timer, service, now)).min().unwrap_or(Instant::NEVER)
    }

    /// Whether it is waiting for an answer that cannot be dated for it, being from before their session began.
    pub fn needs_younger_readings(&self, answer: &Frame, post: &impl Post) -> bool {
        // One that is waiting keeps asking. Each request stirs the whole scope, so none is made for one that may have died.
        let is_waiting = self.has_chosen_us(post.now()) && post.now() - self.heard < PATIENCE;
        is_waiting && Dated::ages(answer, self.schedule.lease, self.node, post).is_none()
    }

    /// Whether the answer has moved, and the child would not miss it, since it is waiting for no echo.
    pub fn is_owed_a_move(&self) -> bool {
        self.has_moved && self.asked.1 <= self.sent_at
    }

    /// Whether the answer that is about to go tells it something that it would not ask for again. Any host's echo ends its asking.
    fn needs_a_receipt(&self, is_awaited: bool, now: Instant) -> bool {
        let is_an_echo = self.asked.1 > self.sent_at && self.is_first;
        let has_bands = self.banding.is_untold() && self.takes_our_bands(now) && self.owed <= now;
        self.has_news || !is_an_echo && (self.has_moved || has_bands || is_awaited)
    }

    /// Whether it has reason to be urgent, even if it has had every answer.
    fn is_alarmed(&self, now: Instant) -> bool {
        self.sent.as_ref().is_none_or(|sent| now - sent.oldest + self.hop >= self.schedule.alarm)
    }

    fn plan_repeat(&mut self, now: Instant) {
        if let Some(gap) = self.schedule.repeat_gap().filter(|_| self.repeats > 0)
            && self.spares.take(now)
        {
            self.owe(now + gap);
        }
        self.repeats = self.repeats.saturating_sub(1);
    }

    /// Sends a note, if one is due. The part has this many `hosts`. Says whether an answer went.
    pub fn send(&mut self, service: Service, hosts: usize, post: &mut impl Post) -> bool {
        let now = post.now();
        (self.schedule.queue, self.schedule.lag) = post.congestion(self.is_gateway.then_some(Peers::Gateways));
        self.is_queued = self.is_gateway && post.was_swamped(Peers::Gateways);
        if self.next_timer(service, now) > now {
            return false;
        }
        let is_call = self.time_of(Timer::Call, service, now) == Some(now);
        let is_reminder = self.time_of(Timer::Reminder, service, now) == Some(now);
        let is_awaited = self.time_of(Timer::Awaited, service, now).is_some();
        if is_call || is_reminder {
            self.calls.take(now);
            *(if is_call { &mut self.called } else { &mut self.reminded }) = now;
        }
        // A call would keep a part's host sending long after its children had left it.
        let is_call = is_call || is_reminder && service.held.is_some_and(|held| held.frame.descent_ms == 0);
        // A child that is called for its frame has its answers from another host.
        let is_a_repeat = self.time_of(Timer::Repeat, service, now) == Some(now);
        let is_wanted = self.owed <= now || is_a_repeat || now < self.listens_until(service.rhythm);
        let answer = service.answer.filter(|answer| is_wanted && now - answer.oldest < self.schedule.lease);
        if let Some(answer) = answer {
            if service.rhythm.timing.is_long() && self.needs_a_receipt(is_awaited, now) {
                self.telling.begin(now);
            }
            self.has_news = false;
            self.moves.take(now);
            if std::mem::take(&mut self.has_moved) {
                self.moved = now;
            }
            if self.is_alarmed(now) && self.sent.as_ref().is_some_and(|sent| answer.oldest - sent.oldest >= PACE) {
                self.repeats = REPEATS;
            }
            (self.owed, self.sent, self.sent_at) = (Instant::NEVER, Some(answer.clone()), now);
        }
        if answer.is_some() {
            self.plan_repeat(now);
        }
        // A host with nothing to give echoes nothing, so that its children turn to its twins.
        let frame = answer.and_then(|answer| Dated::new(answer, self.schedule.lease, self.node, post));
        let has_frame = frame.is_some();
        if !has_frame && !is_call && !is_reminder {
            return false;
        }
        let echo = (has_frame && now - self.asked.1 < PATIENCE).then_some(self.asked.0);
        let are_terms_due = now - self.told_terms >= self.schedule.lease.min(TERMS_LIFE) / 2
            || self.told_beat.abs_diff(service.rhythm.beat) > TICK / 2;
        let terms = (echo.is_some() && are_terms_due).then(|| service.rhythm.terms(now));
        if terms.is_some() {
            (self.told_terms, self.told_beat) = (now, service.rhythm.beat);
        }
        let mut note = Note::new(self.channel, Header::Down(Down { echo, is_call, terms }), frame);
        note.receipt = self.telling.receipt_wanted().filter(|_| has_frame);
        self.banding.write(&mut note);
        note.bands.take_if(|_| !self.takes_our_bands(now));
        self.awaiting.write(&mut note, service.held.map_or(Instant::LONG_AGO, |held| held.frame.as_of()), now);
        post.post_copies(
            self.node,
            note,
            if has_frame { self.schedule.copies(hosts).max(1 + u8::from(is_awaited)) } else { 1 },
        );
        has_frame
    }
}

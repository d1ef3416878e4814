//! The lower end of an edge: when a frame goes up, and to which hosts. Gateways and aggregators use it alike.
//!
//! The owner hands over each note with [`Child::hear`], and gives any answer that it can use to [`Child::take`]. It gives
//! each frame that it makes to [`Child::offer`], and calls [`Child::send`]. It does so again at [`Child::next_timer`].

mod answer;
mod change;
mod hosts;
mod sending;
mod timers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Timing};
use smallvec::SmallVec;

use super::{
    Awaiting, Banding, Change, Channel, Header, Heard, Kind, NewsTokens, Note, Post, RepairTokens, Rhythm, TickTokens,
    Unproved,
};
use crate::link::Sender;
use crate::timing::{CALL_LIFE, LACK_LIFE, PATIENCE, TICK};
use crate::{Frame, Instant};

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

#[derive(Clone, Copy)]
struct Sent {
    at: Instant,
    chosen: usize,
    /// Its own host has until then before any other may take its place. For an urgent note there is no time to give.
    echo_due: Instant,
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

/// The last answer of its own host that had younger readings, whether it was taken or not.
#[derive(Clone, Copy)]
struct Advance {
    host: NodeId,
    oldest: Instant,
    came: Instant,
}

pub struct Child {
    channel: Channel,
    role: Role,
    timing: Timing,
    /// The parent's hosts, best first. A host's place here is its *rank*.
    hosts: Vec<NodeId>,
    /// The rank of the best host that has echoed its latest frames.
    chosen: usize,
    /// When that host is to be told so, unless the last note did.
    told_by: Instant,
    /// When the last note that it has echoed was sent.
    echoed: Instant,
    /// How long the echo took for which it was chosen.
    chosen_after: Duration,
    /// When the hosts before it were last sent a frame, and when any of them was last heard to have as much.
    tried_better: Instant,
    heard_better: Instant,
    /// As that host last told it.
    rhythm: Option<Rhythm>,
    answer: Option<Heard>,
    advance: Option<Advance>,
    /// When it last took another host's answer that had other rows.
    borrowed: Instant,
    /// See [`Child::take_if_in_order`].
    unproved: Unproved<Heard>,
    /// While the answer that is held is unproved: the last that was not, which outputs may still be following.
    in_order: Option<Heard>,
    /// How many that it could not use have come from its host since.
    refusals: u8,
    /// See [`Child::ask_all_if_outrun`].
    is_outrun: bool,
    /// The oldest reading of the last answer of another host that outputs refused, and when that came.
    refused: (Instant, Instant),
    /// An earlier answer that lacked fewer gateways. Another host may still have such, and is asked until then.
    fuller: Option<(Arc<Frame>, Instant)>,
    /// The last answer that reached every site which has not been given up, and the hosts that have reached fewer since.
    widest: Option<Heard>,
    /// When the first of those came.
    narrowed: Instant,
    narrower: Ranks,
    /// The oldest reading of the last answer that reached a site which has since been given up. Outputs may have refused it.
    reached: Instant,
    /// Those that have since answered without their parent. They know nothing of which sites beyond it are alive.
    orphans: Ranks,
    /// When any host's note last came.
    heard: Instant,
    /// When its link last came back from an outage, and how many gateways its answer lacked before that.
    returned: (Instant, u32),
    /// When it last got a fresher answer that could hold a lease, or it first asked for one.
    answered: Instant,
    /// When a host last said that it does not have the plan.
    lacked_plan: Instant,
    /// See [`Child::begin_quietly`].
    is_its_host_alive: bool,
    is_taking_over: bool,
    is_retiring: bool,
    /// See [`Child::set_passing_news_on`].
    is_passing_news_on: bool,

    offered: Option<Arc<Frame>>,
    /// How that differs from the last that was sent.
    change: Change,
    /// See [`Child::expect_measurement`].
    measurement: Option<Instant>,
    /// How many more times the last measurement may go. It has as many tries as a quick meter would have had meanwhile.
    repeats: u32,
    /// The last frame that went other than in reply to a call.
    sent: Option<Arc<Frame>>,
    /// The number of that note, and each recent note, newest first.
    number: u8,
    notes: VecDeque<Sent>,
    /// When that note said that the next would be sent.
    due: Instant,
    unechoed: Option<Unechoed>,
    /// When it last sent an urgent note, or else its first.
    tried: Instant,
    /// The hosts whose calls have yet to be replied to.
    callers: Ranks,
    /// The hosts that have yet to be sent their copy of the last note, as what, and when the next of them is.
    copies: Ranks,
    copy_kind: Kind,
    copy_due: Instant,
    /// By rank: when each host last called. One call may be for a lost packet, but after a second it is sent a copy of each
    /// frame for a while.
    called: Vec<Called>,
    /// When a frame last went that had moved.
    moved: Instant,
    /// Since when it has had a move, or new bands, to send.
    stirred: Instant,

    banding: Banding,
    /// When its host must be sent a note, to learn of new bands.
    owed: Instant,
    /// Whether a comparison rests on those, so that no pace may hold them back.
    owes_firm_bands: bool,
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
    pub fn new(channel: Channel, hosts: Vec<NodeId>, role: Role, timing: Timing) -> Child {
        Child {
            channel,
            role,
            timing: timing.of_frames(),
            called: vec![Called::NEVER; hosts.len()],
            moved: Instant::LONG_AGO,
            stirred: Instant::NEVER,
            hosts,
            chosen: 0,
            told_by: Instant::NEVER,
            echoed: Instant::LONG_AGO,
            chosen_after: Duration::ZERO,
            tried_better: Instant::LONG_AGO,
            heard_better: Instant::LONG_AGO,
            advance: None,
            borrowed: Instant::LONG_AGO,
            rhythm: None,
            answer: None,
            unproved: Unproved::NONE,
            in_order: None,
            refusals: 0,
            is_outrun: false,
            refused: (Instant::LONG_AGO, Instant::LONG_AGO),
            fuller: None,
            widest: None,
            narrowed: Instant::NEVER,
            narrower: Ranks::new(),
            reached: Instant::LONG_AGO,
            orphans: Ranks::new(),
            heard: Instant::LONG_AGO,
            returned: (Instant::LONG_AGO, 0),
            answered: Instant::NEVER,
            lacked_plan: Instant::LONG_AGO,
            is_its_host_alive: false,
            is_taking_over: false,
            is_retiring: false,
            is_passing_news_on: false,
            offered: None,
            change: Change::None,
            measurement: None,
            repeats: 0,
            sent: None,
            number: 0,
            notes: VecDeque::new(),
            due: Instant::LONG_AGO,
            unechoed: None,
            tried: Instant::LONG_AGO,
            callers: Ranks::new(),
            copies: Ranks::new(),
            copy_kind: Kind::Plain,
            copy_due: Instant::NEVER,
            banding: Banding::default(),
            owed: Instant::NEVER,
            owes_firm_bands: false,
            awaiting: Awaiting::NOTHING,
            news: NewsTokens::FULL,
            ticks: TickTokens::FULL,
            repairs: RepairTokens::FULL,
            flying: Vec::new(),
            turn: 0,
        }
    }

    /// This host has just answered under the plan before. If it gives no echo at first, it is waiting for the rest of the scope.
    pub fn begin_quietly(&mut self, host: NodeId) {
        (self.is_its_host_alive, self.is_taking_over) = (self.host() == Some(host), true);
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
    /// only to hosts that call it. A gateway's own host counts as having just done so.
    pub fn set_retiring(&mut self, is_retiring: bool) {
        if is_retiring && !self.is_retiring && self.sent.is_some() {
            let sent_at = self.sent_at();
            if let Some(called) = self.called.get_mut(self.chosen).filter(|_| self.role == Role::Gateway) {
                *called = Called { at: sent_at.max(called.at), is_again: true };
            }
            self.unechoed = None;
        }
        self.is_retiring = is_retiring;
    }

    /// It is a twin that will send one frame and no more, so no host is to keep it supplied with answers.
    pub fn set_passing_news_on(&mut self, is_passing_news_on: bool) {
        self.is_passing_news_on = is_passing_news_on;
    }

    /// The rank of its host, if that has echoed a note from the last two ticks.
    pub fn echoed_by(&self, now: Instant) -> Option<u8> {
        (now - self.echoed < 2 * TICK && !self.is_retiring).then_some(self.chosen as u8)
    }

    /// That host has had the part's frames by another way since it called, and needs no more copies.
    pub fn hear_that_a_twin_is_echoed(&mut self, rank: u8, now: Instant) {
        if let Some(called) = self.called.get_mut(usize::from(rank)).filter(|called| now - called.at > 2 * TICK) {
            *called = Called::NEVER;
        }
    }

    /// Whether it is retiring, and no host has called it lately.
    pub fn has_retired(&self, now: Instant) -> bool {
        self.is_retiring && self.called.iter().all(|&called| now - called.at >= CALL_LIFE)
    }

    /// Takes a note. Gives its answer, if that should replace the one that is held.
    pub fn hear(&mut self, sender: Sender, mut note: Note, post: &impl Post) -> Result<Option<Heard>, Stranger> {
        let rank = self.hosts.iter().position(|&host| host == sender.id).ok_or(Stranger)?;
        let Header::Down(down) = note.header else { return Err(Stranger) };
        if down.is_call && post.now() - sender.sent < TICK {
            self.leave_a_slow_host([rank].into_iter(), post);
        }
        let (now, schedule) = (post.now(), self.schedule(post));
        self.note_contact(&schedule, now);
        let heard = |frame| Heard { host: sender.id, rank, boot: sender.boot, frame, came: now };
        let new = note.frame.take().map(|dated| heard(dated.arrive(sender)));
        if let Some(new) = &new {
            self.note_reach(new);
        }

        // A host that has less to give than another is no better for being heard.
        let late =
            |held: &Heard| held.late_beside(new.as_ref().unwrap_or(held), now - schedule.late, self.awaiting.latest());
        let held = self.answer.as_ref().filter(|held| held.frame.oldest >= late(held) && held.host != sender.id);
        let is_no_worse =
            |new: &Frame, held: &Frame| new.fullness_beside(held).is_ge() && new.oldest + 2 * TICK >= held.oldest;
        let is_as_good = held.is_none_or(|held| new.as_ref().is_some_and(|new| is_no_worse(&new.frame, &held.frame)));
        if rank < self.chosen && is_as_good {
            self.heard_better = now;
        }
        let is_fuller = |held: &&Heard| new.as_ref().is_some_and(|new| new.frame.missing > held.frame.missing);
        if let Some(fuller) = held.filter(|_| rank == self.chosen).filter(is_fuller) {
            self.choose(fuller.rank, now);
        } else if let Some(echo) = down.echo.filter(|_| is_as_good) {
            self.hear_echo(rank, echo, &schedule, post);
        }
        if let Some(terms) = down.terms.filter(|_| rank == self.chosen || self.rhythm.is_none()) {
            self.rhythm = Some(Rhythm::from_terms(terms, self.timing, sender.sent));
            if let Some(sent) = self.sent.as_ref().filter(|_| self.role == Role::Gateway) {
                self.due =
                    self.due.min((sent.oldest + self.schedule(post).renewal).max(self.sent_at() + schedule.soonest()));
            }
        }
        if rank == self.chosen {
            self.banding.hear(&note);
            self.change = if note.bands.is_some() { self.compare() } else { self.change };
        }
        if down.is_call && !self.callers.contains(&rank) {
            self.called[rank] = Called { at: now, is_again: now - self.called[rank].at < PATIENCE };
            self.callers.push(rank);
        }
        self.awaiting.hear(&note, sender);
        if let Some(new) = new.as_ref().filter(|_| rank == self.chosen) {
            self.note_advance(new);
        }
        Ok(new.filter(|new| self.prefers(new, post)))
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
        self.copies.clear();
        (self.banding, self.answered) = (Banding::default(), Instant::NEVER);
    }

    /// Its newest frame, sent or not.
    pub fn offered(&self) -> Option<&Arc<Frame>> {
        self.offered.as_ref()
    }

    fn sent_at(&self) -> Instant {
        self.notes.front().map_or(Instant::LONG_AGO, |note| note.at)
    }

    fn sendable(&self, now: Instant) -> Option<&Arc<Frame>> {
        self.offered.as_ref().filter(|_| !self.hosts.is_empty() && !self.has_retired(now))
    }
}

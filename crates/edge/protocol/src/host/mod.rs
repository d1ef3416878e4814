//! One host of a part: a table of its children's newest frames, which it answers and mirrors. Nothing sleeps or wakes.
//!
//! The owner hands over each note and each [`Mirror`], and looks at the [`Host::gist`]. When that is worth it, the owner
//! computes from the `table` and calls [`Host::offer`]. [`Host::send`] then answers each `caller` that is due, and passes
//! frames on to the twins in a `mirror`. Only `offer` and the methods that say so look at every child.

mod admitting;
mod answering;
mod caller;
mod earliest;
mod hearing;
mod living;
mod marking;
mod mirror;
mod mirroring;
mod table;
mod telling;
#[cfg(test)]
mod tests;
mod waiting;
mod wants;
mod witnesses;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use caller::Caller;
use earliest::Earliest;
use living::Life;
use marking::Marking;
pub use mirror::{Choice, Lineup, Mirror, Mirrored, Relayed};
use mirror::{Choices, Outbox};
use poletop_plan::{Lane, NodeId, Timing};
pub use table::Gist;
use table::Table;
pub use wants::MirroredBands;
use wants::Wants;
use witnesses::Witnesses;

use crate::budget::Budget;
use crate::edge::{Channel, Heard, Rhythm};
use crate::order::Route;
use crate::timing::TICK;
use crate::trace::mix;
use crate::{Frame, Instant};

/// What a host needs of its node.
pub trait Post: crate::edge::Post {
    /// Names this start of the node.
    fn boot(&self) -> u64;
    fn mirror(&mut self, to: NodeId, mirror: Mirror);
    /// When anything last came from that node.
    fn heard(&self, node: NodeId) -> Instant;
    fn ping(&mut self, node: NodeId);

    /// Whether the node has time for another site, which has waited this long since that was last asked.
    fn has_room(&self, _waited: Duration) -> bool {
        true
    }

    /// The longest [rest](crate::edge::Post::rest) of any node that it hears.
    fn longest_rest(&self) -> Duration {
        Duration::ZERO
    }
}

/// A part, as far as its hosts' traffic goes.
#[derive(Clone, PartialEq)]
pub struct Family {
    /// The part's channel to its parent, and how far it is from the root.
    pub part: Channel,
    pub depth: Lane,
    pub timing: Timing,
    pub me: NodeId,
    /// Its other hosts, best first, and how many of them are better than this one.
    pub twins: Vec<NodeId>,
    pub rank: usize,
    /// The other substation controllers of its area. One of those has the keepers too.
    pub depots: Vec<NodeId>,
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
    life: Life,
    /// When it last sent a note, and had no frame of this plan.
    had_no_frame: Instant,
    /// What it has put on its answer.
    wants: Wants,
    /// When it last sent news to this host.
    sent_news: Instant,
    /// When it was first called since it was last heard of.
    called: Instant,
    /// The same, by a twin.
    twin_called: Instant,
}

pub struct Host {
    me: NodeId,
    part: Channel,
    twins: Vec<NodeId>,
    /// When each of them last sent a mirror while children counted on it.
    twins_heard: Vec<Instant>,
    rank: usize,
    witnesses: Witnesses,
    rhythm: Rhythm,
    /// See [`Rhythm::grace`].
    grace: Duration,
    table: Table,
    places: Vec<Place>,
    callers: Vec<Caller>,
    /// By caller.
    timers: Earliest,
    outbox: Outbox,
    /// No mirror goes sooner.
    mirror_from: Instant,
    /// Each is one batch, to every twin.
    mirrors: Budget<4, 50>,
    /// `None` at the root, which makes none.
    choices: Option<Choices>,
    /// Its own that the twins have yet to be told of.
    choice: Option<Choice>,
    marking: Marking,
    /// The parent's last answer, if a twin could use it, and whether that has yet to be mirrored.
    answer: Option<Heard>,
    owes_answer: bool,
    /// The same, as a better twin has mirrored it. Its rank does not travel.
    twins_answer: Option<Heard>,
    parent_wants: Wants,
    echoed_by: Option<u8>,
    /// When the news that it has just told is to be told again, unless two twins have told it too.
    repeat_at: Instant,
    has_told: bool,
    /// When it last called a child that was overdue.
    last_call: Instant,
    /// Until when the site counts as let in, and when it was last put off since.
    admitted_until: Instant,
    put_off: Instant,

    /// Until when some child counts on it.
    used_until: Instant,
    /// The same, if no twin before it has been heard meanwhile.
    first_until: Instant,
    /// The same, leaving out children that have only asked every host for an echo.
    counted_until: Instant,
    /// When a child last sent it news, and when each twin last said that it was telling any.
    heard_news: Instant,
    twins_told: Vec<Instant>,
    /// Until when a child, or the parent, needs what it computes.
    needed_until: Instant,
    needed_since: Instant,
    /// The same, of the parent alone.
    called_until: Instant,
    /// Some child is waiting for readings from after this.
    awaited: Instant,
    /// Its children have been asked for readings from after this.
    awaits: Instant,
    /// The last time in which the frames of silent children were to be set aside for that.
    aside: Range<Instant>,
}

impl Host {
    fn lease(&self) -> Duration {
        self.rhythm.timing.lease()
    }

    pub fn new(family: Family, post: &impl Post) -> Host {
        let (now, count) = (post.now(), family.children.len());
        let ways = family.children.iter().filter_map(|child| Some((post.hop(*child.hosts.first()?), Duration::ZERO)));
        let rhythm = Rhythm::at_root(family.timing.of_frames(), ways, None, now);
        let place = |child: &Member| Place {
            callers: 0..0,
            is_gateway: child.is_gateway,
            answer: None,
            due: Instant::LONG_AGO,
            uncalled_due: Instant::LONG_AGO,
            carrier: None,
            life: Life::NONE,
            had_no_frame: Instant::LONG_AGO,
            wants: Wants::unknown(rhythm.timing.lease()),
            sent_news: Instant::LONG_AGO,
            called: Instant::NEVER,
            twin_called: Instant::NEVER,
        };
        let name = [family.me.0, post.boot(), family.part.tree.0, family.part.child.into(), now.0.cast_unsigned()];
        let route = Route::new(name.into_iter().fold(0, mix) as u32, count, rhythm.timing.lease());
        let mut host = Host {
            me: family.me,
            part: family.part,
            twins: Vec::new(),
            twins_heard: Vec::new(),
            rank: family.rank,
            witnesses: Witnesses::NONE,
            rhythm,
            grace: Rhythm::grace(family.timing),
            table: Table::new(family.children.iter().map(|child| child.gateways), family.depth, route, now),
            places: family.children.iter().map(place).collect(),
            callers: Vec::new(),
            timers: Earliest::new(0),
            outbox: Outbox::new(count),
            mirror_from: now,
            mirrors: Budget::FULL,
            choices: (family.depth > 0).then(|| Choices::new(count)),
            choice: None,
            marking: Marking::NONE,
            answer: None,
            owes_answer: false,
            twins_answer: None,
            parent_wants: Wants::unknown(rhythm.timing.lease()),
            echoed_by: None,
            repeat_at: Instant::NEVER,
            has_told: false,
            last_call: Instant::LONG_AGO,
            admitted_until: Instant::LONG_AGO,
            put_off: Instant::NEVER,
            used_until: Instant::LONG_AGO,
            first_until: Instant::LONG_AGO,
            counted_until: Instant::LONG_AGO,
            heard_news: Instant::LONG_AGO,
            twins_told: Vec::new(),
            needed_until: Instant::LONG_AGO,
            needed_since: Instant::LONG_AGO,
            called_until: Instant::LONG_AGO,
            awaited: Instant::LONG_AGO,
            awaits: Instant::LONG_AGO,
            aside: Instant::LONG_AGO..Instant::LONG_AGO,
        };
        host.set_hosts(family, post);
        // A gateway sends by itself as soon as it has the plan, and none could be given up the sooner for an earlier call.
        // But a twin is needed only once something has gone wrong.
        for caller in host.callers.iter_mut().filter(|caller| host.rank == 0 && host.places[caller.place].is_gateway) {
            caller.first_call = now + 2 * TICK;
        }
        if host.is_crowded() {
            host.begin_quietly(now);
        }
        host
    }

    /// For a plan that has replaced one which still holds the leases, or a crowd. A part sends by itself as soon as it has
    /// the plan, and each of its other hosts that is called would call all its own children.
    pub fn begin_quietly(&mut self, now: Instant) {
        for place in self.places.iter().filter(|place| !place.is_gateway) {
            for (rank, caller) in self.callers[place.callers.clone()].iter_mut().enumerate() {
                caller.first_call = now + TICK * if rank > 0 { 4 } else { 2 * u32::from(self.rank == 0) };
            }
        }
    }

    /// A new slice may give the part or its children other hosts, though the plan is the same. One that leaves takes its
    /// frames with it.
    pub fn set_hosts(&mut self, family: Family, post: &impl Post) {
        let mut before = Vec::from_iter(std::mem::take(&mut self.callers).into_iter().map(Some));
        self.callers.reserve_exact(family.children.iter().map(|child| child.hosts.len()).sum());
        for (at, (place, child)) in self.places.iter_mut().zip(&family.children).enumerate() {
            let (first, channel) = (self.callers.len(), Channel { child: child.position, ..self.part });
            for &node in &child.hosts {
                let kept = before[place.callers.clone()].iter_mut().find_map(|it| it.take_if(|it| it.node == node));
                let new = || Caller::new(node, (at, child.is_gateway), channel, &self.rhythm, post);
                self.callers.push(kept.unwrap_or_else(new));
            }
            place.callers = first..self.callers.len();
        }
        for gone in before.into_iter().flatten() {
            if self.table.held(gone.place).is_some_and(|held| held.host == gone.node) {
                self.table.forget(gone.node, post.now());
            }
        }
        self.witnesses.depots = family.depots;
        self.twins_told = vec![Instant::LONG_AGO; family.twins.len()];
        self.twins_heard = vec![Instant::LONG_AGO; family.twins.len()];
        (self.twins, self.rank, self.timers) = (family.twins, family.rank, Earliest::new(self.callers.len()));
        self.arm(0..self.callers.len(), post.now());
    }

    /// Drops all that a revoked node has made or carried, and every answer, since that may rest on it.
    pub fn forget(&mut self, revoked: NodeId, now: Instant) {
        self.table.forget(revoked, now);
        self.table.start_a_new_route(now);
        // No answer is given while a child is awaited. One that is gone for good must not be waited for until a beat that is far off.
        if self.rhythm.timing.is_long() {
            let awaited = self.places.iter_mut().zip(self.table.frames()).filter(|(_, held)| held.is_none());
            awaited.for_each(|(place, _)| place.due = place.due.min(now));
        }
        self.marking = Marking::NONE;
        self.choices = self.choices.take().map(|_| Choices::new(self.places.len()));
        (self.answer, self.twins_answer, self.parent_wants) = (None, None, Wants::unknown(self.lease()));
        self.places.iter_mut().for_each(|place| place.wants = Wants::unknown(self.rhythm.timing.lease()));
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

    /// When to look at the gist and call [`Host::send`] again, if nothing is heard first.
    pub fn next_timer(&self, now: Instant) -> Instant {
        // A table that nobody uses is brought up to date when somebody does.
        let changes_at =
            if self.is_used(now) || self.is_needed(now) { self.table.next_review() } else { Instant::NEVER };
        self.timers.time().min(self.mirror_due()).min(changes_at).min(self.repeat_at)
    }
}

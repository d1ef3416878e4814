//! One end of one edge of a scope's tree. The same code faces a parent and a child, in a controller and in a gateway.
//!
//! Nobody holds a site. Any of its hosts may compute it at any time, so an edge hears frames from several, and picks
//! one to believe (`belief`). It asks more of them when the first is silent (`hedge`), and sends its own frame when
//! that is worth sending (`sending`).
//!
//! The owner hands over each note with [`Edge::hear`], calls [`Edge::review`], works out a frame from what its edges
//! believe, gives it to [`Edge::offer`], and calls [`Edge::send`]. It does so again at [`Edge::next_timer`].

mod bands;
mod belief;
mod hedge;
mod host;
mod sending;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bands::{Banded, Fit};
pub use belief::{Belief, Heard};
use hedge::{Hedge, Stage};
use host::Host;
use poletop_plan::{Band, NodeId, Rows};
use sending::Budgets;
pub use sending::{Stance, Timer, Urgency};

use crate::link::Sender;
use crate::message::{Channel, Flags, Note};
use crate::timing::{AWAKE, Patience, REPEAT};
use crate::{Frame, Instant};

/// What an edge needs of its node. [`Links`](crate::link::Links) is one, and tests have another.
pub trait Post {
    fn now(&self) -> Instant;
    fn is_overloaded(&self) -> bool;
    /// Whether it has been overloaded lately.
    fn is_strained(&self) -> bool {
        self.is_overloaded()
    }
    /// One counter serves a whole start of the node, so a part that sleeps and wakes never repeats a number.
    fn next_number(&mut self) -> u64;
    /// How long a reply from this host may take.
    fn timeout(&self, host: NodeId) -> Duration;
    fn post(&mut self, to: NodeId, note: Note, twice: bool);
}

/// Who is at the other end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Facing {
    /// From a gateway, its site.
    Site,
    Parent,
    Child,
    Gateway,
}

impl Facing {
    /// On a slow link an ask is repeated while its reply may still be on the way, since a lease cannot wait. Edges to
    /// gateways are ten times as many, and each has less at stake, so they repeat less and cannot swamp a slow board.
    fn tries_in_a_timeout(self) -> u32 {
        if matches!(self, Facing::Parent | Facing::Child) { 6 } else { 2 }
    }

    fn is_up(self) -> bool {
        matches!(self, Facing::Site | Facing::Parent)
    }
}

pub struct Edge {
    channel: Channel,
    facing: Facing,
    /// By rank.
    hosts: Vec<Host>,
    hedge: Hedge,

    believed: Option<Heard>,
    /// The age of the believed frame at which to ask for another.
    renewal: Duration,
    /// The age at which it is given up.
    stale: Duration,

    /// Our frame for the host that is believed.
    offered: Option<Arc<Frame>>,
    /// The latest of those that have been sent, newest last. Bands come back as distances from one of them.
    sent: VecDeque<Arc<Frame>>,
    urgency: Urgency,
    /// When a frame of ours last had values that had moved.
    moved: Instant,
    /// The bands that we have put on the believed host's rows.
    wish: Wish,
    budgets: Budgets,
    asked: Instant,
    /// How long after that to ask again. Once every host has been tried in vain it doubles each time.
    repeat_gap: Duration,
    says_stuck: bool,
    /// Whether either end is strained. Nothing then goes twice, and asks are few, so that overload cannot feed itself.
    is_thrifty: bool,
}

#[derive(Default)]
struct Wish {
    told: Banded,
    /// Counts changes, and names the present ones.
    edition: u64,
    encoded: Option<(u64, Arc<[u8]>)>,
}

impl Edge {
    /// A new edge calls its neighbour at once.
    pub fn new(channel: Channel, facing: Facing, hosts: impl IntoIterator<Item = NodeId>) -> Edge {
        let hosts: Vec<Host> = hosts.into_iter().map(Host::new).collect();
        let patience = Patience::at_root(Duration::ZERO);
        Edge {
            hedge: Hedge::new(hosts.len()),
            channel,
            facing,
            hosts,
            believed: None,
            renewal: patience.renewal(),
            stale: patience.limit(),
            offered: None,
            sent: VecDeque::new(),
            urgency: Urgency::Loud,
            moved: Instant::LONG_AGO,
            wish: Wish::default(),
            budgets: Budgets::FULL,
            asked: Instant::LONG_AGO,
            repeat_gap: REPEAT,
            says_stuck: false,
            is_thrifty: false,
        }
    }

    /// If the hosts have changed, the edge starts afresh. It keeps a frame of a host that stays, until it hears another.
    pub fn set_hosts(&mut self, hosts: Vec<NodeId>) {
        if !self.hosts.iter().map(|host| host.id).eq(hosts.iter().copied()) {
            let keep = |heard: Heard| Some(Heard { rank: hosts.iter().position(|&id| id == heard.host)?, ..heard });
            let (believed, offered) = (self.believed.take().and_then(keep), self.offered.take());
            *self =
                Edge { believed, sent: std::mem::take(&mut self.sent), ..Edge::new(self.channel, self.facing, hosts) };
            offered.into_iter().for_each(|frame| self.offer(Instant::LONG_AGO, frame));
        }
    }

    pub fn set_ages(&mut self, renewal: Duration, stale: Duration) {
        (self.renewal, self.stale) = (renewal, stale);
    }

    /// However old it is.
    pub fn believed(&self) -> Option<&Heard> {
        self.believed.as_ref()
    }

    /// The believed frame, unless it is stale.
    pub fn fresh(&self, now: Instant) -> Option<&Heard> {
        self.believed.as_ref().filter(|heard| now - heard.frame.oldest < self.stale)
    }

    /// The fresh frames of other hosts that are still speaking. Each is owed an answer of its own.
    pub fn rivals(&self, now: Instant) -> impl Iterator<Item = &Heard> {
        let speaking =
            self.hosts.iter().filter(move |host| now - host.heard < AWAKE).filter_map(|host| host.theirs.as_ref());
        speaking.filter(move |heard| {
            now - heard.frame.oldest < self.stale
                && !self.believed.as_ref().is_some_and(|it| it.is_from_same_start(heard))
        })
    }

    /// Whether any host has spoken lately, and wanted us in its last note.
    pub fn is_wanted(&self, now: Instant) -> bool {
        self.hosts.iter().any(|host| host.wants && now - host.heard < AWAKE)
    }

    /// Whether every host has been tried, and none has replied.
    pub fn is_vain(&self) -> bool {
        self.hedge.stage() == Some(Stage::Vain)
    }

    /// Whether the fault is probably at this end: two of the neighbour's hosts have been silent, or all that it has.
    pub fn is_stuck(&self) -> bool {
        !self.is_thrifty && (self.is_vain() || self.hedge.unanswered.is_some_and(|asks| asks.widenings >= 2))
    }

    /// Whether the neighbour has yet to send a frame, or to be given up.
    pub fn is_awaited(&self) -> bool {
        self.believed.is_none() && !self.is_vain()
    }

    /// Takes a note. False if its sender may not speak for the neighbour.
    pub fn hear(&mut self, sender: Sender, note: Note, post: &mut impl Post) -> bool {
        let Some(rank) = self.hosts.iter().position(|host| host.id == sender.id) else { return false };
        let (now, host) = (post.now(), &mut self.hosts[rank]);
        if host.boot != sender.boot {
            let ours = host.ours.take().filter(|_| self.facing != Facing::Child);
            *host = Host { boot: sender.boot, ours, ..Host::new(sender.id) };
        }
        // Both copies of a loud note are answered, or one lost reply would look like a failure.
        host.asks = host.asks.saturating_add(note.flags.contains(Flags::ASK).into());
        if note.number <= host.number {
            return true;
        }
        (host.heard, host.number, host.echoed) = (now, note.number, note.echo);
        host.wants = note.flags.contains(Flags::WANT);
        host.is_strained = note.flags.contains(Flags::STRAINED);
        if let Some((age_ms, frame)) =
            note.frame.filter(|(_, new)| host.theirs.as_ref().is_none_or(|old| old.frame.id < new.id))
        {
            // The sender's clock may run a little slow.
            let oldest = sender.sent - Duration::from_micros(u64::from(age_ms) * 1_001);
            let frame = Arc::new(Frame { oldest, ..Arc::unwrap_or_clone(frame) });
            let news_since = Heard::date_news(host.theirs.as_ref(), &frame, now);
            host.theirs = Some(Heard { host: sender.id, rank, boot: sender.boot, frame, news_since });
        }
        if let Some((base, bytes)) = note.bands
            && let Some(frame) = self.sent.iter().find(|frame| frame.id == base)
        {
            host.allowed = Banded::decode(&frame.rows, &bytes);
            self.check_unsent_rows();
        }
        self.consider(rank, now);

        if !note.flags.contains(Flags::STUCK) {
            self.hedge.note_echo(rank, note.echo, self.can_serve(rank, now));
        } else if self.hedge.reach == 0 && self.hosts.len() > 1 {
            self.hedge.widen(post.next_number());
            self.press(Urgency::Loud);
        }
        true
    }

    /// A session with this node has just begun, so any ask that is waiting for it went nowhere. Says if any was.
    pub fn handle_connected(&mut self, peer: NodeId) -> bool {
        // It may be another start, whose choices have the same numbers as the last one's. It must get no answer to those.
        for host in self.hosts.iter_mut().filter(|host| host.id == peer && self.facing == Facing::Child) {
            *host = Host::new(peer);
        }
        let is_asked = self.hosts.iter().take(self.hedge.reach + 1).any(|host| host.id == peer);
        let was_waiting = is_asked && self.hedge.unanswered.is_some();
        if was_waiting {
            self.hedge.put_off(Instant::NEVER);
            self.press(Urgency::Loud);
        }
        was_waiting
    }

    /// Whether nothing would be lost by relying on this host. One that has just restarted replies before it has a frame.
    fn can_serve(&self, rank: usize, now: Instant) -> bool {
        let theirs = self.hosts[rank].theirs.as_ref().filter(|theirs| now - theirs.frame.oldest < self.stale);
        self.fresh(now).is_none_or(|held| theirs.is_some_and(|theirs| theirs.frame.missing <= held.frame.missing))
    }

    fn consider(&mut self, rank: usize, now: Instant) {
        let Some(new) = &self.hosts[rank].theirs else { return };
        if let Some(held) = &self.believed {
            let is_suspect = self.hedge.reach > held.rank;
            if !(Belief { held, is_suspect, stale: self.stale }).yields_to(new, now) {
                return;
            }
            if !new.is_from_same_start(held) {
                self.wish = Wish { edition: self.wish.edition, ..Wish::default() };
            }
        }
        self.believed = Some(new.clone());
    }

    /// Does what the passing of time calls for: hedges on silence, and gives up a stale frame for any fresher one.
    pub fn review(&mut self, post: &mut impl Post) {
        let now = post.now();
        if self.hedge.deadline() <= now {
            if post.is_overloaded() {
                self.hedge.put_off(now + self.timeout(post));
            } else if self.hedge.note_silence(post.next_number()) {
                self.press(Urgency::Loud);
            }
        }
        if self.fresh(now).is_none() {
            (0..self.hosts.len()).for_each(|rank| self.consider(rank, now));
        }
    }

    /// Of the slowest host within reach.
    fn timeout(&self, post: &impl Post) -> Duration {
        self.hosts.iter().take(self.hedge.reach + 1).map(|host| post.timeout(host.id)).max().unwrap_or_default()
    }

    /// The bands that the believed host has put on these rows of ours. There are none if they were for another shape.
    pub fn allowed_for(&self, rows: &Rows) -> &[Band] {
        self.believed.as_ref().map_or(&[], |heard| self.hosts[heard.rank].allowed.of(rows))
    }

    /// Those on our newest frame.
    pub fn allowed(&self) -> &[Band] {
        self.offered.as_ref().map_or(&[], |frame| self.allowed_for(&frame.rows))
    }

    /// Puts these bands on the words of the believed frame, and tells its host if it must know.
    pub fn wish(&mut self, bands: &[Band]) {
        let Some(Heard { frame, .. }) = &self.believed else { return };
        // A parent takes no bands to mean that we need nothing, so it must be told even those that are all busy.
        let is_untold = self.facing == Facing::Parent && self.wish.told.of(&frame.rows).len() < bands.len();
        let fit = if is_untold { Fit::Wrong } else { bands::fit(&self.wish.told, &frame.rows, bands) };
        if fit != Fit::Good {
            let bytes = bands::encode(&frame.rows, bands);
            let (told, edition) = (Banded::decode(&frame.rows, &bytes), self.wish.edition + 1);
            self.wish = Wish { told, edition, encoded: Some((frame.id, bytes.into())) };
        }
        if fit == Fit::Wrong {
            self.press(Urgency::Regular);
        }
    }
}

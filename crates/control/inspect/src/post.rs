//! Getting a question to a controller and its reply back, through whichever of its area's depots is alive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use poletop_controller::inspect::{Builds, Errand, Letter, Question, Reply, Sum, Tally};
use poletop_plan::NodeId;
use poletop_protocol::report::LONGEST_REST;
use rayon::prelude::*;

use crate::lock;
use crate::world::Atlas;

/// Two round trips on mesh radio.
pub const PATIENCE: Duration = Duration::from_millis(2_500);
/// A relay acknowledges each errand at once. If it has not by now, another is tried as well.
const RELAY_PATIENCE: Duration = Duration::from_millis(700);
const AVOID_RELAY_FOR: Duration = Duration::from_secs(15);
/// Waiters look in the mailbox, so that the control thread never has to take a lock or wake anybody.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// How often all that is pending is gone through, unless some of it is new. There may be a question to every controller.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// Fewer are opened by the waiter itself.
const REPLIES_FOR_A_CORE: usize = 64;
/// Of questions that this board carries itself. Each takes a handshake, on the thread that also carries its heartbeats.
const MOST_DIRECT: usize = 2_500;
const MAX_BATCHES: usize = 16_384;

type Batch = (NodeId, Instant, Vec<Letter<Vec<u8>>>);

pub struct Mailbox(SyncSender<Batch>);

impl Mailbox {
    /// Never waits. If nobody has looked for a long time, the replies are dropped.
    pub fn deliver(&self, relay: NodeId, replies: Vec<Letter<Vec<u8>>>) {
        self.0.try_send((relay, Instant::now(), replies)).ok();
    }
}

/// One question to one controller.
pub struct Inquiry {
    pub controller: NodeId,
    pub asked: Instant,
    /// Nobody waits past it, though a later reply is still taken.
    deadline: Instant,
    /// Added to that, and worked out only as it nears. A large gateway rests after each reply, and may just have given another.
    rest: OnceLock<Duration>,
    pub is_a_checkup: bool,
    /// With its size on the way.
    reply: OnceLock<(Arc<Reply>, usize)>,
    /// Set if the host is well. Any other has them in its reply.
    builds: OnceLock<Builds>,
    /// Set before the reply, if the host is well and what its relay summed can be used.
    pub subtotal: OnceLock<Arc<Subtotal>>,
}

/// What one relay has summed for some of its hosts.
pub struct Subtotal {
    pub hosts: Vec<NodeId>,
    /// By group.
    pub tallies: BTreeMap<u32, Tally>,
}

impl Inquiry {
    pub fn reply(&self) -> Option<&Reply> {
        self.reply.get().map(|(reply, _)| &**reply)
    }

    pub fn builds(&self) -> Option<&Builds> {
        self.builds.get().or(self.survey().map(|survey| &survey.builds))
    }

    pub fn reply_bytes(&self) -> usize {
        self.reply.get().map_or(0, |&(_, bytes)| bytes)
    }

    pub fn patience(&self) -> Duration {
        self.deadline + self.rest.get().copied().unwrap_or_default() - self.asked
    }

    pub fn is_awaited(&self) -> bool {
        self.reply().is_none() && self.asked.elapsed() < self.patience()
    }
}

pub struct Post {
    me: NodeId,
    send: Box<dyn Fn(Vec<Errand>) + Send + Sync>,
    state: Mutex<State>,
}

struct State {
    mailbox: Receiver<Batch>,
    last_id: u64,
    pending: BTreeMap<u64, Pending>,
    /// Relays that have let an errand go unacknowledged, and when.
    avoided: BTreeMap<NodeId, Instant>,
    /// When each relay last sent anything.
    heard: BTreeMap<NodeId, Instant>,
    /// When all that is pending was last gone through, unless something has been asked since.
    reviewed: Option<Instant>,
}

struct Pending {
    inquiry: Arc<Inquiry>,
    question: Question,
    /// What the host would reply to a checkup if it were well.
    expected: Option<Arc<Reply>>,
    /// The relays that it has been given to. Only they may bring its reply.
    relays: Vec<NodeId>,
    /// When to give it to another; `None` once one has acknowledged it.
    due: Option<Instant>,
}

impl Post {
    pub fn new(me: NodeId, send: Box<dyn Fn(Vec<Errand>) + Send + Sync>) -> (Post, Mailbox) {
        let (sender, mailbox) = sync_channel(MAX_BATCHES);
        // A reply to an earlier start of this keeper must not pass for one to this.
        let last_id = fastrand::u32(..).into();
        let state = State {
            mailbox,
            last_id,
            pending: BTreeMap::new(),
            avoided: BTreeMap::new(),
            heard: BTreeMap::new(),
            reviewed: None,
        };
        (Post { me, send, state: Mutex::new(state) }, Mailbox(sender))
    }

    /// It leaves with the next [`Post::wait`].
    pub fn ask(&self, controller: NodeId, question: Question, patience: Duration) -> Arc<Inquiry> {
        self.ask_expecting(controller, question, None, patience)
    }

    pub fn ask_expecting(
        &self,
        controller: NodeId,
        question: Question,
        expected: Option<Arc<Reply>>,
        patience: Duration,
    ) -> Arc<Inquiry> {
        let (mut state, asked) = (lock(&self.state), Instant::now());
        let inquiry = Arc::new(Inquiry {
            controller,
            asked,
            deadline: asked + patience,
            rest: OnceLock::new(),
            is_a_checkup: question.checkup().is_some(),
            reply: OnceLock::new(),
            builds: OnceLock::new(),
            subtotal: OnceLock::new(),
        });
        (state.last_id, state.reviewed) = (state.last_id + 1, None);
        let (id, relays) = (state.last_id, Vec::new());
        state.pending.insert(id, Pending { inquiry: inquiry.clone(), question, expected, relays, due: Some(asked) });
        inquiry
    }

    /// Returns when each has replied or is overdue.
    pub fn ask_all(&self, world: &Atlas, questions: impl IntoIterator<Item = (NodeId, Question)>) -> Vec<Arc<Inquiry>> {
        let all: Vec<_> = questions.into_iter().map(|(to, it)| self.ask(to, it, PATIENCE)).collect();
        self.wait(world, || !all.iter().any(|inquiry| inquiry.is_awaited()));
        all
    }

    /// Carries questions and replies until `is_done`, which may ask more.
    pub fn wait(&self, world: &Atlas, mut is_done: impl FnMut() -> bool) {
        loop {
            lock(&self.state).collect();
            let is_done = is_done();
            let errands = lock(&self.state).dispatch(self.me, world);
            if !errands.is_empty() {
                (self.send)(errands);
            }
            if is_done {
                return;
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }
}

impl State {
    fn collect(&mut self) {
        let (mut packed, mut sums) = (Vec::new(), Vec::new());
        for (relay, arrived, replies) in self.mailbox.try_iter() {
            self.heard.insert(relay, arrived);
            self.avoided.remove(&relay);
            for Letter { controller, id, content } in replies {
                let is_asked = |it: &Pending| it.inquiry.controller == controller && it.relays.contains(&relay);
                if controller == Sum::SENDER {
                    sums.push((relay, content));
                } else if self.pending.get(&id).is_some_and(is_asked)
                    && let Some(pending) = self.pending.remove(&id)
                {
                    packed.push((pending.inquiry, content));
                }
            }
        }
        packed.into_par_iter().with_min_len(REPLIES_FOR_A_CORE).for_each(|(inquiry, content)| {
            if let Some(reply) = Reply::unpack(&content) {
                inquiry.reply.set((Arc::new(reply), content.len())).ok();
            }
        });
        for (relay, content) in sums {
            if let Some(Reply::Summed(sum)) = Reply::unpack(&content) {
                self.take_sum(relay, sum);
            }
        }
    }

    /// If two relays have spoken for one host, the second's tallies would count it again.
    fn take_sum(&mut self, relay: NodeId, Sum { ids, tallies }: Sum) {
        let mut answered = Vec::new();
        for (builds, id) in ids.iter().flat_map(|(builds, ids)| ids.iter().map(move |id| (builds, id))) {
            if self.pending.get(id).is_some_and(|it| it.relays.contains(&relay) && it.expected.is_some()) {
                self.pending[id].inquiry.builds.set(builds.clone()).ok();
                answered.extend(self.pending.remove(id));
            }
        }
        let groups =
            BTreeSet::from_iter(answered.iter().filter_map(|it| it.question.checkup()).flat_map(|it| &*it.groups));
        let is_sound = answered.len() == ids.values().flatten().count() && tallies.keys().eq(groups);
        let subtotal = Arc::new(Subtotal { hosts: answered.iter().map(|it| it.inquiry.controller).collect(), tallies });
        for (inquiry, reply) in answered.into_iter().filter_map(|it| Some((it.inquiry, it.expected?))) {
            if is_sound {
                inquiry.subtotal.set(subtotal.clone()).ok();
            }
            inquiry.reply.set((reply, 0)).ok();
        }
    }

    /// With no depot left to try, this board's own controller calls each one directly.
    fn dispatch(&mut self, me: NodeId, world: &Atlas) -> Vec<Errand> {
        let (now, mut errands) = (Instant::now(), BTreeMap::new());
        if self.reviewed.is_some_and(|at| now - at < REVIEW_EVERY) {
            return Vec::new();
        }
        self.reviewed = Some(now);
        for pending in self.pending.values_mut() {
            let has_spoken = |relay, due| self.heard.get(relay).is_some_and(|&at| at + RELAY_PATIENCE > due);
            pending.due = pending.due.filter(|&due| !pending.relays.iter().any(|relay| has_spoken(relay, due)));
        }
        self.avoided.retain(|_, since| now - *since < AVOID_RELAY_FOR);
        self.pending.retain(|_, pending| now - pending.inquiry.asked < PATIENCE * 2);
        // Finding out means opening a host's slices, which is not worth doing for a whole grid that is late.
        let is_backlogged = self.pending.len() > MOST_DIRECT;
        for inquiry in self
            .pending
            .values()
            .map(|it| &it.inquiry)
            .filter(|it| now - it.asked > PATIENCE / 2 && it.patience() >= PATIENCE)
        {
            inquiry.rest.get_or_init(|| {
                LONGEST_REST * u32::from(is_backlogged || world.hosts_a_large_gateway(inquiry.controller))
            });
        }
        let mut direct = self.pending.values().filter(|it| it.relays.last() == Some(&me)).count();
        for (&id, pending) in self.pending.iter_mut().filter(|(_, it)| it.due.is_some_and(|due| due <= now)) {
            let controller = pending.inquiry.controller;
            let Some(site) = world.site_of(controller) else { continue };
            self.avoided.extend(pending.relays.last().map(|&relay| (relay, now)));
            let depots = if site.label.depots.contains(&me) { &[] } else { &site.label.depots[..] };
            let relay = depots.iter().copied().find(|depot| !self.avoided.contains_key(depot)).unwrap_or(me);
            direct += usize::from(relay == me);
            if relay == me && direct > MOST_DIRECT {
                continue;
            }
            pending.relays.push(relay);
            pending.due = (relay != me).then_some(now + RELAY_PATIENCE);

            let errand = errands.entry(relay).or_insert(Errand { relay, contacts: Vec::new(), questions: Vec::new() });
            let called = world.site_of(if relay == me { controller } else { relay }).map(|site| &site.home);
            errand.contacts.extend(called.filter(|&called| errand.contacts.last() != Some(called)).cloned());
            errand.questions.push(Letter { controller, id, content: pending.question.clone() });
        }
        errands.into_values().collect()
    }
}

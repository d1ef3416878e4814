//! Six substation controllers in memory. One seed gives one run, and what must always hold is checked as it goes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::{Canvass, Instant};
use poletop_keeper::{Action, Answer, Config, Job, Keeper, Role, Snapshot, Ticket, Unavailable};
use poletop_plan::permit::{ForGateways, Permit};
use poletop_plan::{Contact, KeyGeneration, KeyId, NodeId, Revision, SealedSlice};

pub const NAMES: [&str; 6] = ["s1a", "s1b", "s2a", "s2b", "s3a", "s3b"];
const YEAR_2027: Duration = Duration::from_secs(1_800_000_000);

/// A gateway's signature is its name.
fn signer(_text: &[u8], signature: &[u8]) -> Option<NodeId> {
    Some(key_behind(signature)?.holder)
}

/// So is an administrator's. Most requests here have none, which stands for one that is not revoked.
fn administrator(_statement: &str, signature: &[u8]) -> Option<String> {
    str::from_utf8(signature).ok().map(str::to_owned)
}

pub const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[derive(Clone, Copy)]
pub struct Links {
    pub delay_ms: u64,
    pub jitter_ms: u64,
    pub loss: f64,
    /// The share that is sent twice, the copy up to five seconds late.
    pub echo: f64,
    pub bytes_per_ms: u64,
    /// The share of tries that fail and are made again by the transport, each after twice as long as the last.
    pub resent: f64,
}

pub const STANDARD: Links =
    Links { delay_ms: 20, jitter_ms: 10, loss: 0.01, echo: 0.0, bytes_per_ms: 10_000, resent: 0.0 };
/// 16 kB/s is about what a loss-based sender gets through 5% loss at this round trip.
pub const HARSH: Links = Links { delay_ms: 175, jitter_ms: 50, loss: 0.05, echo: 0.02, bytes_per_ms: 16, resent: 0.0 };
/// Mesh radio, with a transport whose window is shared with slices, so that even short messages are often held up.
pub const MESH: Links = Links { delay_ms: 300, jitter_ms: 300, loss: 0.02, echo: 0.0, bytes_per_ms: 4, resent: 0.3 };

#[derive(Default)]
pub struct Board {
    pub keeper: Option<Keeper>,
    pub disk: Vec<Vec<u8>>,
    pub disk_is_full: bool,
    /// Each write reaches the disk, and is then said to have found no room, as file systems that allocate late do.
    pub syncs_fail: bool,
    /// It has yet to copy the records that have been trimmed from the history.
    pub lacks_archive: bool,
    /// It learns what the controllers have seen only from the other keepers.
    pub hears_no_controller: bool,
    pub calendar_ahead_s: i64,
    pub paused_until: Duration,
    pub published: Revision,
    stock: BTreeMap<poletop_plan::SiteId, SealedSlice>,
    pub compiles: usize,
    /// How many of its next compiles are cut short, as by a deadline.
    pub stalls: usize,
    /// Its compiles run to their end and fail, as those of another build may.
    pub cannot_compile: bool,
    /// The keepers, by the slice that its controller has.
    pub slice_keepers: Vec<NodeId>,
    /// The keepers that its configuration lists, if those are not the first.
    pub listed_keepers: Option<Vec<&'static str>>,
    writing: Option<(Vec<u8>, bool)>,
    boots: u64,
    wake_at: Option<Duration>,
}

enum Event {
    Wake,
    Message(usize, Vec<u8>),
    Written,
    Compile(Job),
    Cover(poletop_keeper::CoverJob),
    Chore(poletop_keeper::Chore),
}

pub struct Cluster {
    /// One for all the keepers, so that it meets their jobs in every order.
    pub planner: poletop_keeper::Planner,
    /// Jobs reach it as they would reach another process.
    pipe: [poletop_keeper::Transfer; 2],
    pub now: Duration,
    pub random: fastrand::Rng,
    pub boards: Vec<Board>,
    pub links: Links,
    /// From whom to whom nothing gets through.
    pub cuts: Vec<(usize, usize)>,
    pub first_keepers: usize,
    /// Added to each compile.
    pub compile_time: Duration,
    /// If set, keepers that start hand over every chore, and each takes this many times its estimate.
    pub chore_factor: Option<u32>,
    /// Until then no keeper hears what the controllers have seen.
    pub unheard_until: Duration,
    /// How the witnesses of a first deploy are doing until then.
    pub canvass: Canvass,
    /// Each revision's slices, and when the leader first pushed them.
    pub plans: BTreeMap<Revision, Vec<SealedSlice>>,
    pub pushes: Vec<(Duration, usize, Revision)>,
    pub answers: BTreeMap<Ticket, Answer>,
    pub reads: BTreeMap<Ticket, Result<Snapshot, Unavailable>>,
    /// The id of the request behind each ticket.
    pub requests: Vec<String>,
    pub alarms: Vec<String>,
    pub for_gateways: Vec<ForGateways>,
    /// The last permit that each gateway was given.
    pub permits: BTreeMap<String, Permit>,
    pub messages: u64,
    pub bytes: u64,
    /// For a board in one of its boots, or with no boot, for whichever is running then.
    events: BTreeMap<(Duration, u64), (usize, Option<u64>, Event)>,
    scheduled: u64,
    link_free_at: BTreeMap<(usize, usize), Duration>,
}

impl Cluster {
    /// The first `keepers` boards are keepers, and the others are dormant.
    pub fn boot(keepers: usize, links: Links, seed: u64) -> Cluster {
        let (now, cuts, plans, pushes, answers, reads) = Default::default();
        let (requests, alarms, messages, bytes, events, scheduled, link_free_at, compile_time) = Default::default();
        let (random, boards) = (fastrand::Rng::with_seed(seed), NAMES.map(|_| Board::default()).into());
        #[rustfmt::skip]
        let mut cluster = Cluster {
            now, random, boards, links, cuts, first_keepers: keepers, plans, pushes, answers, reads, requests, alarms,
            messages, bytes, events, scheduled, link_free_at, compile_time, planner: Default::default(), for_gateways: Vec::new(),
            unheard_until: Duration::ZERO, canvass: Canvass::Silent, permits: BTreeMap::new(), pipe: Default::default(),
            chore_factor: None,
        };
        cluster.start(0..NAMES.len());
        cluster
    }

    pub fn start(&mut self, boards: impl IntoIterator<Item = usize>) {
        for at in boards {
            let contact = |name: &&str| Contact { name: (*name).into(), address: "".into() };
            let listed = self.boards[at].listed_keepers.as_deref().unwrap_or(&NAMES[..self.first_keepers]);
            let keepers = listed.iter().map(contact).collect();
            let config = Config {
                name: NAMES[at].into(),
                boot: self.random.u64(..),
                keepers,
                seal: Arc::new(|_| vec![]),
                signer: Box::new(signer),
            };
            if self.boards[at].keeper.is_none() {
                let (now, wall) = self.clocks(at);
                let mut keeper = Keeper::new(now, wall, config, self.boards[at].disk.clone());
                if self.chore_factor.is_some() {
                    keeper.hand_over_every_chore();
                }
                keeper.read_keys_with(key_behind);
                self.boards[at].keeper.insert(keeper).trust_administrators(Box::new(administrator));
                self.drive(at);
            }
        }
    }

    /// As if the grid were so many times as large.
    pub fn slow_chores(&mut self, factor: u32) {
        self.chore_factor = Some(factor);
        self.boards.iter_mut().filter_map(|board| board.keeper.as_mut()).for_each(Keeper::hand_over_every_chore);
    }

    /// A write under way is lost, torn or done.
    pub fn crash(&mut self, boards: impl IntoIterator<Item = usize>) {
        for at in boards {
            let board = &mut self.boards[at];
            (board.keeper, board.wake_at, board.boots, board.paused_until) = (None, None, board.boots + 1, self.now);
            match (board.writing.take(), self.random.u8(..3)) {
                (Some((record, replace)), 0) if !board.disk_is_full => board.store(record, replace),
                (Some((record, false)), 1) => board.store(record[..self.random.usize(..record.len())].to_vec(), false),
                _ => {}
            }
        }
    }

    pub fn isolate(&mut self, side: &[usize]) {
        let others = (0..NAMES.len()).filter(|board| !side.contains(board));
        self.cuts.extend(others.flat_map(|other| side.iter().flat_map(move |&one| [(one, other), (other, one)])));
    }

    pub fn role(&self, at: usize) -> Option<Role> {
        self.boards[at].keeper.as_ref().map(Keeper::role)
    }

    pub fn with_role(&self, role: Role) -> Vec<usize> {
        (0..NAMES.len()).filter(|&at| self.role(at) == Some(role)).collect()
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Cluster) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return false;
            };
            let ((now, _), (at, boot, event)) = next.remove_entry();
            self.now = now;
            if boot.is_none_or(|boot| boot == self.boards[at].boots) {
                self.happen(at, boot, event);
            }
        }
        true
    }

    fn happen(&mut self, at: usize, boot: Option<u64>, event: Event) {
        let board = &mut self.boards[at];
        let Some(keeper) = &mut board.keeper else { return };
        match event {
            _ if self.now < board.paused_until => {
                let until = board.paused_until;
                return self.schedule(until, at, boot, event);
            }
            Event::Wake => board.wake_at = None,
            Event::Message(from, bytes) => keeper.handle_message(NodeId::of(NAMES[from]), bytes),
            Event::Compile(job) if board.stalls > 0 => {
                board.stalls -= 1;
                keeper.handle_compiled(job.failed("the compiler stalled".to_owned()));
            }
            Event::Compile(job) if board.cannot_compile => {
                let mut failed = serde_json::to_value(job.failed("it is too large".to_owned())).unwrap();
                failed["was_cut_short"] = false.into();
                keeper.handle_compiled(serde_json::from_value(failed).unwrap());
            }
            Event::Compile(job) => {
                let [near, far] = &mut self.pipe;
                let result = far.unpack_job(&near.pack_job(&job), Arc::new(|_| vec![])).unwrap().run(&mut self.planner);
                let compiled = job.unpack_result(&far.pack_result(&result)).unwrap();
                near.expect_saving(&compiled);
                keeper.handle_compiled(compiled);
            }
            Event::Cover(job) => keeper.handle_covered(job.run()),
            Event::Chore(chore) => keeper.handle_done(chore.run()),
            Event::Written => {
                let (record, replace) = board.writing.take().expect("one write at a time");
                let has_failed = board.disk_is_full || board.syncs_fail;
                keeper.handle_written(if has_failed { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) });
                if !board.disk_is_full {
                    board.store(record, replace);
                }
            }
        }
        self.drive(at);
    }

    pub fn drive(&mut self, at: usize) {
        let (now, wall) = self.clocks(at);
        // Some controller sees each slice as soon as it is published, and never forgets it.
        // A test may add a plan with no slices, which stands for a forged one.
        let seen = self.plans.last_key_value().filter(|_| self.now >= self.unheard_until);
        let seen = seen.filter(|_| !self.boards[at].hears_no_controller);
        let newest = seen.and_then(|(_, slices)| slices.iter().max_by_key(|it| it.label.revision));
        let seen = newest.map(|it| it.label.revision).or(seen.map(|(&plan, _)| plan)).unwrap_or_default();
        let board = &mut self.boards[at];
        let Some(keeper) = board.keeper.as_mut().filter(|_| self.now >= board.paused_until) else { return };
        keeper.handle_controller(seen, newest, &board.slice_keepers);
        keeper.handle_canvass(if self.now < self.unheard_until { self.canvass } else { Canvass::Over });
        keeper.handle_archived(if board.lacks_archive { Revision(0) } else { keeper.history_begins() });
        let wake_at = keeper.advance(now, wall).map(|next| self.now + (next - now));
        let actions: Vec<Action> = std::iter::from_fn(|| keeper.poll_action()).collect();
        if let Some(wake_at) = wake_at.filter(|_| board.wake_at.is_none()) {
            board.wake_at = Some(wake_at);
            self.schedule(wake_at, at, Some(self.boards[at].boots), Event::Wake);
        }
        actions.into_iter().for_each(|action| self.carry_out(at, action));
    }

    fn carry_out(&mut self, at: usize, action: Action) {
        let (soon, boot) = (self.now + Duration::from_millis(self.random.u64(1..20)), Some(self.boards[at].boots));
        match action {
            Action::Send { to, bytes } => self.send(at, to, bytes),
            Action::Contact(_) | Action::Archive(_) | Action::Canvass(_) => {}
            Action::Write { record, replace } => {
                assert!(self.boards[at].writing.replace((record, replace)).is_none(), "two writes at once");
                self.schedule(soon, at, boot, Event::Written);
            }
            Action::Chore(chore) => {
                let takes = chore.cost * self.chore_factor.unwrap_or(1);
                self.schedule(self.now + takes, at, boot, Event::Chore(chore));
            }
            Action::Compile(job) => {
                self.boards[at].compiles += 1;
                self.schedule(soon + self.compile_time, at, boot, Event::Compile(job));
            }
            Action::Cover(job) => self.schedule(soon, at, boot, Event::Cover(job)),
            Action::Publish { revision, slices, push } => {
                let stock = &mut self.boards[at].stock;
                if matches!(slices, poletop_controller::Publication::All(_)) {
                    stock.clear();
                }
                stock.extend(slices.slices().iter().map(|slice| (slice.label.site, slice.clone())));
                let slices = Vec::from_iter(stock.values().cloned());
                // A manifest also says what has been saved since.
                let plan = Vec::from_iter(slices.iter().map(|it| SealedSlice { manifest: None, ..it.clone() }));
                assert!(
                    slices.iter().all(|it| it.manifest().is_some()),
                    "a slice of revision {revision} has no manifest"
                );
                let first = self.plans.entry(revision).or_insert_with(|| plan.clone());
                assert!(*first == plan, "two plans for revision {revision}");
                self.boards[at].published = revision;
                self.pushes.extend(push.then_some((self.now, at, revision)));
            }
            Action::Answer { ticket, answer } => {
                if matches!(answer, Answer::Saved { .. }) {
                    self.check_on_disks(ticket);
                }
                assert!(self.answers.insert(ticket, answer).is_none(), "two answers to {ticket:?}");
            }
            Action::Read { ticket, result } => assert!(self.reads.insert(ticket, result).is_none()),
            Action::SendToGateways(message) => self.for_gateways.push(message),
            Action::Alarm(alarm) => self.alarms.push(alarm),
        }
    }

    /// A test may have swapped one disk for an older one since it acknowledged.
    fn check_on_disks(&self, ticket: Ticket) {
        let id = self.requests[ticket.0 as usize].as_bytes();
        let has_it = |board: &&Board| board.disk.iter().any(|record| record.windows(id.len()).any(|it| it == id));
        let disks = self.boards.iter().filter(has_it).count();
        let swapped = self.boards.iter().any(|board| board.boots > 0);
        assert!(disks + usize::from(swapped) > self.first_keepers / 2, "{ticket:?} was saved on {disks} disks");
    }

    fn send(&mut self, from: usize, to: NodeId, bytes: Vec<u8>) {
        let to = NAMES.iter().position(|name| NodeId::of(name) == to).expect("only keepers are called");
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes.len() as u64);
        let Links { delay_ms, jitter_ms, loss, echo, bytes_per_ms, resent } = self.links;
        // Long messages queue for the link. Short ones overtake them, as streams of their own do.
        let mut sent_at = self.now;
        if bytes.len() > 1_200 {
            let free_at = self.link_free_at.entry((from, to)).or_default();
            *free_at = self.now.max(*free_at) + Duration::from_millis(bytes.len() as u64 / bytes_per_ms);
            sent_at = *free_at;
        }
        let mut timeout = Duration::from_millis(2 * (delay_ms + jitter_ms));
        while resent > 0.0 && self.random.f64() < resent {
            (sent_at, timeout) = (sent_at + timeout, timeout * 2);
        }
        if self.cuts.contains(&(from, to)) || self.random.f64() < loss {
            return;
        }
        let arrives = sent_at + Duration::from_millis(delay_ms + self.random.u64(..=jitter_ms));
        if self.random.f64() < echo {
            let late = arrives + Duration::from_millis(self.random.u64(..5_000));
            self.schedule(late, to, None, Event::Message(from, bytes.clone()));
        }
        self.schedule(arrives, to, None, Event::Message(from, bytes));
    }

    fn schedule(&mut self, when: Duration, at: usize, boot: Option<u64>, event: Event) {
        self.scheduled += 1;
        self.events.insert((when, self.scheduled), (at, boot, event));
    }

    /// Each boot's monotonic clock has an origin of its own.
    pub fn clocks(&self, at: usize) -> (Instant, Duration) {
        let board = &self.boards[at];
        let wall = (YEAR_2027 + self.now).as_secs_f64() + board.calendar_ahead_s as f64;
        (Instant(board.boots as i64 * -7_000_000_000) + self.now, Duration::from_secs_f64(wall.max(0.0)))
    }
}

impl Board {
    fn store(&mut self, record: Vec<u8>, replace: bool) {
        if replace {
            self.disk.clear();
        }
        self.disk.push(record);
    }
}

/// A signature is its signer's name. A `+` after it stands for a key of the second generation.
fn key_behind(signature: &[u8]) -> Option<KeyId> {
    let holder = NodeId::of(str::from_utf8(signature).ok()?.trim_end_matches('+'));
    Some(KeyId { holder, generation: KeyGeneration(if signature.ends_with(b"+") { 2 } else { 1 }) })
}

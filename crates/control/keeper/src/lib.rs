//! A keeper: programs, tables and facts in one Raft log, as a state machine with no I/O, clock or randomness.
//!
//! The driver hands over all that has arrived with the `handle_*` methods, [`Keeper::submit`] and [`Keeper::read`],
//! calls [`Keeper::advance`], and carries out each [`Action`] from [`Keeper::poll_action`]. It does so again when more
//! arrives, or at the time returned.
//!
//! Raft is safe only if no member forgets anything, and a keeper cannot tell that its disk is old. So no member ever
//! restarts. A keeper has a *seat*, and each start is a new *incarnation* with a Raft id of its own, which the leader
//! puts in that seat (`seating`). When too few members are left to have a leader, the keepers begin a new Raft group,
//! an *era*, from the best of their disks (`founding`). Until then it may publish what its disk shows to be committed.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod backup;
mod change;
mod chores;
mod clock;
mod consensus;
mod desk;
mod disk;
mod divergence;
mod driver;
mod drivers;
mod footprint;
mod founding;
mod intact;
mod job;
mod keys;
mod later_rows;
mod ledger;
mod log;
mod migration;
mod overrides;
mod recalling;
mod remits;
mod rollout;
mod room;
mod routing;
mod seating;
mod sending;
mod set_aside;
mod signing_again;
mod standing;
mod status;
mod successors;
mod target;
mod text;
mod undone_since;
mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

pub use backup::{Backup, BackupDraft};
pub use change::{Change, Dated, ProgramText, Request, spell};
pub use chores::{Chore, Done};
pub use desk::{ListedRow, SavedSchedules, ScheduleInForce};
pub use disk::DISK_FORMAT;
pub use driver::{Action, Administrator, Answer, Config, Seal, Signer, Ticket, Unavailable};
pub use drivers::cannot_write;
pub use job::{Compiled, Job, Planner, Sealed, Shelved, Transfer, Work, check_central_run};
pub use keys::{KeyReader, RetiredKeys};
pub use later_rows::LaterRows;
pub use ledger::{Bounds, Catalogue, DroppedOutput, Edition, FactRow, HISTORY_RECORDS, Linked, Record, Snapshot};
pub use migration::{EarlierLogs, Migrated, Unmigrated};
pub use overrides::{Census, CensusJob, CoverJob, Covered, HOW_TO_OVERRULE, OverrideInForce};
use poletop_controller::Instant;
use poletop_plan::{Contact, Memory, NodeId, Revision, SealedSlice};
use raft::RawNode;
pub use status::{CommandInDoubt, Compiling, Deployed, Held, ProgramStatus, Role, SeatStatus, Status, is_of_a_loss};
pub use text::{printable, shortened};
pub use undone_since::UNDONE;

use crate::chores::Chores;
use crate::clock::Clock;
use crate::desk::Desk;
use crate::disk::Disk;
use crate::founding::Founding;
use crate::ledger::{Incarnation, Ledger};
use crate::log::Log;
use crate::overrides::OverrideDesk;
use crate::recalling::Recalled;
use crate::rollout::Rollout;
use crate::seating::Outside;
use crate::wire::{Application, Body, Envelope, Parcels, Report};

const TICK: Duration = Duration::from_millis(100);
/// Messages wait only during a pause. Any of them may be lost, so the rest are dropped.
const MAX_INBOX: usize = 256;
/// Revisions appear in JSON, whose integers end here. A claim of more is nonsense.
const MAX_REVISION: Revision = Revision(1 << 52);

pub struct Keeper {
    name: String,
    me: NodeId,
    random: fastrand::Rng,
    now: Instant,
    next_tick: Instant,
    /// When it last sent heartbeats during a pause.
    beat_at: Instant,
    clock: Clock,
    /// Its log is empty while `outside` is there.
    raft: RawNode<Log>,
    /// There until this incarnation has a leader's snapshot, or founds an era.
    outside: Option<Outside>,
    founding: Option<Founding>,
    could_found_since: Option<Instant>,
    /// See `intact`.
    vouched_at: Option<Instant>,
    /// Since when it has led though it has been replaced, and the others could do without it.
    dispensable_since: Option<Instant>,
    /// Who was to stand for election first, at the last tick.
    favourite: Option<NodeId>,
    /// The highest era that this keeper has pledged itself to, or been in.
    promised: u64,
    disk: Disk,
    chores: Chores,
    key_behind: KeyReader,
    desk: Desk,
    overrides: OverrideDesk,
    parcels: Parcels,
    memory: Memory,
    sizes: footprint::SizeCache,
    /// Which leader was last told how much of that is spare, when, and what it was told.
    told_spare: Option<(NodeId, Instant, usize)>,
    inbox: VecDeque<(NodeId, Vec<u8>)>,
    actions: VecDeque<Action>,
    peers: BTreeMap<NodeId, Peer>,
    /// Those whose addresses the driver has been given.
    introduced: BTreeSet<Contact>,
    /// The last word from this incarnation's leader, which may be itself.
    led_at: Option<Instant>,
    /// The last moment without a reason to ask the others how they stand.
    content_at: Instant,
    /// The last moment at which it heard too few keepers for an election.
    outnumbered_at: Instant,
    next_ask: Instant,
    /// Whether a report has come, or its own standing has changed, since it last looked for a way to a leader.
    has_news_of_the_others: bool,
    /// The highest revision that any controller is known to have seen.
    seen: Revision,
    /// The same, of the controller on this board alone.
    seen_here: Revision,
    recalled: Recalled,
    unlisted: set_aside::Unlisted,
    /// The keepers, by the slice of the controller on this board.
    rumoured: Vec<NodeId>,
    /// The driver's archive lacks no record before this that it could still get.
    archived: Revision,
    rollout: Rollout,
    alarms: VecDeque<String>,
    /// Which leader was last told of them, and when.
    told_alarms: Option<(NodeId, Instant)>,
}

/// What is known of another keeper.
#[derive(Default)]
struct Peer {
    report: Option<(Instant, Report)>,
    /// The last answer to an ask of its that came directly, and to one that was relayed, and when each was given.
    answered: [Option<(Instant, standing::Answered)>; 2],
    /// As whom it last took part in Raft, and when.
    speaks_as: Option<Incarnation>,
    active_at: Option<Instant>,
    /// A new incarnation that has asked this leader for the seat.
    applicant: Option<Application>,
    /// Since when a snapshot has been unanswered, though no longer on its way.
    snapshot_overdue: Option<Instant>,
    /// When anything last came on the direct link from it, and whether it last said the same of us.
    heard_at: Option<Instant>,
    hears_us: bool,
    /// Whether it last said that it has its archive.
    has_archive: bool,
    /// The third keeper that last passed on a message from it.
    relay: Option<NodeId>,
    /// Whether its last message came that way.
    was_relayed: bool,
    /// When it last had no memory for what this leader sent it.
    lacked_room_at: Option<Instant>,
    /// When it last said how much memory it has to spare, and how much that was.
    spare: Option<(Instant, usize)>,
    /// When it last told of its alarms, and what they were.
    alarms: Option<(Instant, Vec<String>)>,
}

impl Keeper {
    /// `disk` is what [`Action::Write`] has left there, however old or damaged. `wall` is as in [`Keeper::advance`].
    pub fn new(now: Instant, wall: Duration, config: Config, disk: Vec<Vec<u8>>) -> Keeper {
        let me = NodeId::of(&config.name);
        let mut random = fastrand::Rng::with_seed(config.boot ^ me.0);
        let found = disk::load(&disk, config.keepers, me);
        let mut keeper = Keeper {
            name: config.name,
            me,
            now,
            next_tick: now,
            beat_at: now,
            clock: Clock::new(now, wall, found.mark),
            raft: consensus::member(Incarnation::draw(&mut random), Log::default()),
            random,
            unlisted: set_aside::Unlisted::of(&found.remnant),
            outside: Some(Outside::new(found.remnant)),
            founding: None,
            could_found_since: None,
            vouched_at: None,
            dispensable_since: None,
            favourite: None,
            promised: found.promised,
            disk: Disk::with(&disk),
            chores: Chores::default(),
            key_behind: |_| None,
            desk: Desk::new(config.seal, config.signer),
            overrides: OverrideDesk::default(),
            parcels: Parcels::default(),
            memory: Memory::UNLIMITED,
            sizes: Default::default(),
            told_spare: None,
            inbox: VecDeque::new(),
            actions: VecDeque::new(),
            peers: BTreeMap::new(),
            introduced: BTreeSet::new(),
            led_at: None,
            content_at: now,
            outnumbered_at: now,
            next_ask: now,
            has_news_of_the_others: false,
            seen: Revision(0),
            seen_here: Revision(0),
            recalled: Recalled::default(),
            rumoured: Vec::new(),
            archived: MAX_REVISION,
            rollout: Rollout::default(),
            alarms: VecDeque::new(),
            told_alarms: None,
        };
        if found.unreadable > 0 {
            keeper.alarm(format!("{} of the {} records on its disk could not be read", found.unreadable, disk.len()));
        }
        keeper
    }

    /// From now on a message that there is no memory for is dropped. The keepers may use the reserve, since it is they
    /// who save a revocation.
    pub fn limit_memory(&mut self, memory: Memory) {
        self.memory = memory.with_its_reserve();
    }

    pub fn spare_memory(&self) -> usize {
        self.memory.spare()
    }

    /// The transport has authenticated `from` as a substation controller that is not revoked.
    pub fn handle_message(&mut self, from: NodeId, bytes: Vec<u8>) {
        if self.inbox.len() < MAX_INBOX && from != self.me {
            self.inbox.push_back((from, bytes));
        }
    }

    /// The answer to [`Action::Write`]: `Ok` only once it is synced.
    pub fn handle_written(&mut self, result: io::Result<()>) {
        self.disk.result = Some(result);
    }

    /// The answer to [`Action::Compile`].
    pub fn handle_compiled(&mut self, compiled: Compiled) {
        self.desk.take_result(compiled);
    }

    /// What the controller on this board knows: its `highest_revision_seen`, `newest_slice_seen` and `keepers`.
    pub fn handle_controller(&mut self, seen: Revision, newest: Option<&SealedSlice>, keepers: &[NodeId]) {
        let shows_a_loss = std::mem::replace(&mut self.seen_here, seen) < seen && seen > self.ledger().kept();
        if let Some(slice) = newest {
            self.recall_from(slice, shows_a_loss);
        }
        self.note_seen(seen);
        keepers.clone_into(&mut self.rumoured);
    }

    /// The archive has every record before this revision, apart from those that no keeper has. Until that is where the
    /// ledger's own history begins, this keeper is shown as recovering.
    pub fn handle_archived(&mut self, before: Revision) {
        self.archived = before;
    }

    /// Does all that is due, and says when to call again. With `None` it needs nothing until more arrives.
    ///
    /// `wall` is this board's calendar time since 1970. It dates the history, and measures how long the board was off.
    pub fn advance(&mut self, now: Instant, wall: Duration) -> Option<Instant> {
        self.now = now;
        self.clock.advance(now, wall);
        self.finish_write();
        // One thing at a time, each synced before the next. So the log in memory is always the log on disk.
        loop {
            if self.finish_chore() {
                continue;
            }
            if self.is_paused() {
                return self.beat_while_paused();
            }
            self.notice_leadership();
            if self.raft.has_ready() {
                self.begin_ready();
            } else if let Some((from, bytes)) = self.inbox.pop_front() {
                self.receive(from, &bytes);
            } else if now >= self.next_tick {
                self.next_tick = now + TICK;
                self.tick();
            } else if std::mem::take(&mut self.has_news_of_the_others) {
                self.seek_a_leader();
            } else if !self.reseat() && !self.serve() {
                return (!self.is_dormant()).then_some(self.next_tick);
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn tick(&mut self) {
        self.rollout.note(self.now, self.ledger().revision);
        self.desk.forget_old_requests(self.now);
        self.tick_raft();
        self.tick_leaving();
        self.tick_parcels();
        self.tick_room();
        self.tick_overrides();
        self.tell_alarms();
        self.tell_what_is_set_aside();
        self.tick_disk();
        if !self.is_paused() {
            self.tick_asking();
            self.tick_founding();
        }
    }

    /// Each step towards a leader is taken as soon as it can be, since there are many in a row.
    fn seek_a_leader(&mut self) {
        if !self.has_leader() {
            self.hasten_election();
            self.tick_asking();
            self.tick_founding();
        }
    }

    fn receive(&mut self, neighbour: NodeId, bytes: &[u8]) {
        let envelope = Envelope::decode(bytes, self.memory).filter(|_| !self.is_revoked(neighbour));
        let sorted = envelope.and_then(|envelope| self.sort(neighbour, envelope));
        let Some((from, Envelope { seen, body, lost_revocations, .. })) =
            sorted.filter(|(from, _)| !self.is_revoked(*from))
        else {
            return;
        };
        // This is only the sender's word. It must not push the log beyond what the next revocation can overtake.
        self.note_seen(seen.min(Revision(self.ledger().content.next_generation().0 - 1)));
        self.recall(lost_revocations);
        match body {
            Body::Raft(message) => self.receive_raft(from, message),
            Body::Ask { question, report } => self.receive_ask(from, question, report),
            Body::Report { question, report } => self.receive_report(from, question, report),
            Body::Apply(application) => self.receive_application(from, application),
            Body::Receipt(receipt) => self.parcels.handle_receipt(self.now, from, receipt),
            Body::WhatIsSaved(number) => self.read_for_follower(from, number),
            Body::Saved { number, revision, overrides } => {
                self.finish_following_read(from, number, revision, overrides)
            }
            Body::Piece(piece) => self.receive_piece(from, piece),
            Body::Spare(bytes) => self.peers.entry(from).or_default().spare = Some((self.now, bytes)),
            Body::Alarms(alarms) => self.hear_alarms(from, &alarms),
            Body::UnsavedStop(line) => self.hear_of_a_stop(line),
            Body::AnyStops(number) => self.answer_about_stops(from, number),
            Body::NoStops(number) => self.hear_of_no_stops(from, number),
            Body::SetAside(lines) if self.knows(from) => self.list_as_set_aside(lines),
            Body::SetAside(_) => {}
            Body::NoRoom => self.hear_no_room(from),
        }
        self.send_pieces();
    }

    /// The transport shuts a name out only once the slices say so, and none go out during a loss.
    fn is_revoked(&self, node: NodeId) -> bool {
        // Its disk may end in a revocation that was never saved. Each that was has begun a generation.
        let saved = if self.is_committed() { usize::MAX } else { self.ledger().confirmed.generation() as usize };
        self.ledger()
            .content
            .revoked
            .iter()
            .take(saved)
            .filter_map(|it| it.revoked())
            .any(|name| NodeId::of(name) == node)
    }

    fn send_pieces(&mut self) {
        while let Some((to, piece)) = self.parcels.poll_piece(self.now) {
            self.send(to, Body::Piece(piece));
        }
    }

    /// The best that this keeper has. See `is_committed`.
    fn ledger(&self) -> &Ledger {
        self.outside.as_ref().map_or(&self.raft.store().ledger, |outside| &outside.remnant)
    }

    fn incarnation(&self) -> Incarnation {
        Incarnation(self.raft.raft.id)
    }

    fn is_within(&self, moment: Option<Instant>, span: Duration) -> bool {
        moment.is_some_and(|moment| self.now - moment < span)
    }

    fn has_archive(&self) -> bool {
        self.archived >= self.history_begins()
    }

    /// Whether a controller has seen a revision that is not in the ledger.
    fn lacks_what_was_seen(&self) -> bool {
        self.seen > self.ledger().revision
    }

    fn note_seen(&mut self, seen: Revision) {
        if seen < MAX_REVISION {
            self.seen = self.seen.max(seen);
        }
    }
}

//! The leader grants gateways their permits, and frees the devices that holders have let go of.
//!
//! Every keeper keeps the `requests` that it has lately heard, so that a new leader can answer at once. The leader takes a batch
//! of them, and logs the `words` in it. It then logs one entry for all that need an answer, makes their permits as of that entry,
//! and seals them once it is committed. So a leader that has been deposed grants nothing, and a later permit always has a higher number.

mod directory;
mod forgetting;
mod recollection;
mod requests;
mod roll_call;
mod summons;
mod words;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::kept::{Memo, SavedState};
use poletop_plan::permit::{
    ForGateways, Holding, InForce, KeptRows, Permit, PermitRequests, SealedPermits, Standing, Terms, in_batches,
};
use poletop_plan::{DeviceName, NodeId};
use rustc_hash::FxHashSet;

pub use self::directory::Directory;
use self::recollection::Recollection;
use self::requests::{REQUEST_LIFE, Requests, Taken};
use self::summons::Summons;
use crate::chores::cost;
use crate::ledger::{ModelHash, Step};
use crate::{Action, Keeper};

/// The least time between batches that are not full, which bounds what requests can cost the log.
const BATCH_GAP: Duration = Duration::from_millis(40);
/// Of batches that are not yet sealed. The rest of the room in the log is for operators' changes.
const MOST_UNDER_WAY: usize = 12;
/// With a seal and its certificate, this many bytes of permits fit a datagram.
const PERMIT_BYTES: usize = 600;

type ByRelay<T> = BTreeMap<NodeId, Vec<T>>;

#[derive(Default)]
pub struct Permits {
    requests: Requests,
    directory: Option<Arc<Directory>>,
    is_reading_the_model: bool,
    /// How many batches are being sealed.
    sealing: usize,
    office: Office,
}

/// What is of use only for as long as this keeper leads in one term.
#[derive(Default)]
struct Office {
    /// Whether the ledger has not changed since the requests that stand were last made due.
    is_reviewed: bool,
    /// Whether the plan had been compiled by then. Only it can tell a gateway its hosts.
    had_the_plan: bool,
    /// The index of each entry that is not yet committed, and its permits.
    logged: VecDeque<(u64, ByRelay<Permit>)>,
    /// When the last batch was taken, unless it was full.
    caught_up_at: Option<Instant>,
    backlog: Option<Backlog>,
    summons: Summons,
    recollection: Recollection,
    /// The grid models that a rollback could return to, when it last looked for devices to forget.
    swept: Vec<ModelHash>,
}

/// A gateway asks by way of several depots. While batches are full, one answer must do for a while.
struct Backlog {
    /// The gateways and nonces that have been granted since then, and in the spell before.
    granted: [FxHashSet<(NodeId, u64)>; 2],
    since: Instant,
    full_at: Instant,
}

impl Permits {
    pub fn directory(&self) -> Option<&Arc<Directory>> {
        self.directory.as_ref()
    }

    pub fn leave_office(&mut self) {
        self.requests.leave_office();
        self.office = Office::default();
    }

    pub fn note_new_entry(&mut self, step: &Step) {
        self.office.is_reviewed &= matches!(step, Step::Grant { .. } | Step::Confirm(_) | Step::Mark);
    }

    pub fn forget_old_requests(&mut self, now: Instant) {
        self.office.backlog.take_if(|backlog| now - backlog.full_at >= REQUEST_LIFE / 4);
        if let Some(backlog) = self.office.backlog.as_mut().filter(|backlog| now - backlog.since >= REQUEST_LIFE) {
            backlog.granted.swap(0, 1);
            backlog.granted[0].clear();
            backlog.since = now;
        }
        self.requests.forget_some_old(now, self.office.backlog.is_some());
    }
}

impl Keeper {
    /// The `PermitRequests` action of the controller on this board. [`Action::SendToGateways`] has any answers.
    pub fn handle_permit_requests(&mut self, relay: NodeId, requests: PermitRequests) {
        if self.is_dormant() {
            return;
        }
        if self.is_in_office() {
            let roll_call = &self.ahead().custody.roll_call;
            let unheard = requests.iter().filter(|(gateway, it)| it.inventory.is_none() && roll_call.awaits(*gateway));
            let gateways = Vec::from_iter(unheard.map(|&(gateway, _)| gateway));
            if !gateways.is_empty() {
                self.send_to_gateways(ForGateways::RollCall { relay, gateways });
            }
        }
        self.chores.effort += cost::of(requests.len(), cost::HEARING);
        for sealed in self.desk.permits.requests.hear(self.now, relay, requests) {
            self.send_to_gateways(ForGateways::Permits { relay, sealed });
        }
    }

    /// How many requests wait their turn, if the leader is behind with them.
    pub(crate) fn permits_backlog(&self) -> Option<usize> {
        self.desk.permits.office.backlog.as_ref().map(|_| self.desk.permits.requests.count_due())
    }

    /// Does one thing, if there is one to do.
    pub(super) fn serve_gateways(&mut self) -> bool {
        self.read_the_model()
            || self.is_in_office()
                && self.overrides_are_current()
                && (self.seal_committed_permits()
                    || self.answer_a_batch()
                    || self.ask_for_records()
                    || self.summon_holders()
                    || self.summon_absentees()
                    || self.forget_the_long_gone())
    }

    /// A keeper that gateways are asking and that has no leader may be the next.
    fn read_the_model(&mut self) -> bool {
        let Permits { requests, directory, is_reading_the_model, .. } = &self.desk.permits;
        let is_wanted = self.is_leader() || !self.has_leader() && requests.are_due();
        let known = directory.as_ref().map(|directory| directory.model);
        let model = self.ahead().content.in_force().map(|(_, model)| model).filter(|model| Some(model.hash) != known);
        let Some(model) = model.filter(|_| is_wanted && !is_reading_the_model).cloned() else { return false };
        let before = directory.clone();
        self.desk.permits.is_reading_the_model = true;
        self.chore(
            cost::of(model.bytes(), cost::INDEXING),
            move || before.map_or_else(|| Directory::of(&model), |before| before.after(&model)),
            |keeper, directory| {
                (keeper.desk.permits.directory, keeper.desk.permits.is_reading_the_model) =
                    (Some(Arc::new(directory)), false);
            },
        );
        true
    }

    fn answer_a_batch(&mut self) -> bool {
        let (has_the_plan, office) = (self.newest_plan().is_some(), &mut self.desk.permits.office);
        office.is_reviewed &= std::mem::replace(&mut office.had_the_plan, has_the_plan) == has_the_plan;
        let (Permits { requests, directory, sealing, office, .. }, ahead) = (&self.desk.permits, self.ahead());
        let has_room = self.desk.proposals.has_room() && office.logged.len() + sealing < MOST_UNDER_WAY;
        let is_due = (requests.are_due() || !office.is_reviewed) && !self.is_within(office.caught_up_at, BATCH_GAP);
        if !is_due || !has_room || ahead.loss.is_some() || self.lacks_what_was_seen() {
            return false;
        }
        let is_current = |it: &&Arc<Directory>| ahead.content.model().is_some_and(|model| model.hash == it.model);
        let Some(directory) = directory.as_ref().filter(is_current).cloned() else { return false };
        if ahead.roster.planned != ahead.content.planned {
            let Some(change) = self.newest_plan().map(|slices| ahead.roster.change_to(slices, None)) else {
                return false;
            };
            return self.propose_for(Vec::new(), Step::Roster(change), None);
        }
        let mut batch = self.take_batch();
        self.log_roll_call(&batch, &directory);
        let roll_call = &self.ahead().custody.roll_call;
        let must_wait = |it: &mut Taken| roll_call.awaits(it.gateway) || roll_call.defers(it.gateway);
        for unheard in Vec::from_iter(batch.extract_if(.., must_wait)) {
            self.desk.permits.requests.forget(&unheard);
        }
        self.log_words(&batch, &directory);
        self.log_permits(batch, &directory);
        true
    }

    fn take_batch(&mut self) -> Vec<Taken> {
        let (Permits { requests, office, .. }, now) = (&mut self.desk.permits, self.now);
        // Those that stand wait until a backlog has been cleared, or it would be gone through again and again.
        if !office.is_reviewed && (office.caught_up_at.is_some() || !requests.are_due()) {
            office.is_reviewed = true;
            requests.review_standing(now);
        }
        let (batch, is_full) = requests.take_batch();
        if is_full {
            office.caught_up_at = None;
            office
                .backlog
                .get_or_insert_with(|| Backlog { granted: Default::default(), since: now, full_at: now })
                .full_at = now;
        } else if !batch.is_empty() {
            office.caught_up_at = Some(now);
        }
        self.chores.effort += cost::of(batch.len(), cost::GRANTING);
        batch
    }

    fn log_permits(&mut self, batch: Vec<Taken>, directory: &Directory) {
        let (index, mut granted) = (self.raft.raft.raft_log.last_index() + 1, ByRelay::new());
        let revoked = BTreeSet::from_iter(self.ahead().content.revoked_names().map(NodeId::of));
        let holders = self.ahead().custody.holders();
        for taken in batch {
            let name = (taken.gateway, taken.request.nonce);
            let is_a_copy =
                self.desk.permits.office.backlog.iter().flat_map(|it| &it.granted).any(|it| it.contains(&name));
            if is_a_copy || revoked.contains(&taken.gateway) {
                self.desk.permits.requests.forget(&taken);
            } else if let Some(permit) = self.permit_as_of(index, &taken, holders.get(&taken.gateway), directory) {
                granted.entry(taken.relay).or_default().push(permit);
                if let Some(backlog) = &mut self.desk.permits.office.backlog {
                    backlog.granted[0].insert(name);
                }
            } else {
                let has_work = self.ahead().roster.post_of(taken.gateway).is_some();
                self.desk.permits.requests.leave_standing(&taken, has_work);
            }
        }
        let (custody, all) = (&self.ahead().custody, granted.values().flatten());
        let writers = all.clone().filter(|permit| !permit.terms.devices.is_empty()).map(|permit| permit.gateway);
        let new_writers = BTreeSet::from_iter(writers.filter(|&gateway| !custody.is_a_writer(gateway)));
        let claimed = all.flat_map(|permit| &permit.terms.devices).filter(|device| custody.is_unclaimed(device));
        let step = Step::Grant { new_writers: Vec::from_iter(new_writers), claimed: claimed.cloned().collect() };
        if !granted.is_empty() && self.propose_for(Vec::new(), step, None) {
            self.desk.permits.office.logged.push_back((index, granted));
        }
    }

    /// If the next entry has this index. `None` if it would tell the gateway nothing new. `holds` is as in `Custody::holders`.
    fn permit_as_of(
        &self,
        index: u64,
        taken: &Taken,
        holds: Option<&(u64, Vec<DeviceName>)>,
        directory: &Directory,
    ) -> Option<Permit> {
        let (ledger, &Taken { gateway, ref request, .. }) = (self.ahead(), taken);
        let devices = directory.devices_of(gateway).filter(|device| !ledger.custody.withholds(device));
        let (holding, held) = match holds.cloned() {
            None => (Holding::Nothing, Vec::new()),
            Some((since, held)) => match Vec::from_iter((0..held.len()).filter(|&at| !directory.has(&held[at]))) {
                removed if removed.is_empty() => (Holding::Wanted(since), held),
                removed => (Holding::Removed(since, removed), held),
            },
        };
        let terms = Terms { devices: devices.collect(), held, holding };
        let (post, planned) = (ledger.roster.post_of(gateway), ledger.content.planned);
        let sought = post.filter(|&(_, revision)| request.search.is_some_and(|it| it.known < revision));
        let found = sought.and_then(|(site, _)| self.newest_plan()?.get(&site));
        let is_dismissed = post.is_none() && request.search.is_some_and(|it| it.has_duties && it.known < planned);
        let commands = terms.devices.iter().chain(&terms.held).flat_map(|it| ledger.custody.commands_of(it));
        let has_news = found.is_some() || is_dismissed;
        if request.terms == Some(terms.digest_with(commands.clone())) && !has_news {
            return None;
        }
        let drops = &ledger.content.dropped_states;
        let states = terms.devices.iter().chain(&terms.held).flat_map(|it| ledger.custody.states_of(it, drops));
        let has_room = terms.held.is_empty() || KeptRows::fit(terms.devices.iter().chain(&terms.held), states.clone());
        let is_wanted =
            |row: &&SavedState| Memo::Owed.of(row).is_none() || has_room && ledger.custody.is_held(&row.device);
        let is_first =
            !ledger.custody.is_a_writer(gateway) && !terms.devices.iter().any(|it| ledger.custody.is_unclaimed(it));
        Some(Permit {
            is_first,
            gateway,
            nonce: request.nonce,
            number: ledger.permit_number(index),
            series: ledger.custody.series,
            // A gateway that is in no slice can use only an assignment that is yet to be made.
            revision: post.map_or(planned, |(_, revision)| revision),
            states: states.filter(is_wanted).cloned().collect(),
            commands: commands.cloned().collect(),
            terms,
            standing: if post.is_some() { Standing::Assigned } else { Standing::Unassigned },
            hosts: found.map(|slice| directory.contacts(&slice.label.hosts)).unwrap_or_default(),
        })
    }

    /// They may be sent even if this keeper has been deposed by then, since it led when their entry was committed.
    fn seal_committed_permits(&mut self) -> bool {
        let (committed, seal) = (self.ledger().tip.index, self.desk.seal.clone());
        let logged = &mut self.desk.permits.office.logged;
        let Some((_, mut granted)) = logged.pop_front_if(|(index, _)| *index <= committed) else { return false };
        let number = self.ledger().numbering.number;
        for permit in granted.values_mut().flatten().filter(|permit| permit.is_assigned() && number > 0) {
            let overrides = self.digest_of_overrides_for(permit.gateway);
            permit.standing = Standing::Under(InForce { number, overrides, booklet: None });
        }
        let cost = cost::of(granted.values().map(Vec::len).sum(), cost::SEALING);
        let name_booklets = self.booklet_namer();
        let seal_all = move || {
            if let Some(name_booklets) = name_booklets {
                name_booklets(granted.values_mut().flatten().filter(|permit| permit.is_assigned()).collect());
            }
            let batches = granted
                .into_iter()
                .flat_map(|(relay, all)| in_batches(all, PERMIT_BYTES).into_iter().map(move |it| (relay, it)));
            Vec::from_iter(batches.map(|(relay, batch)| (relay, SealedPermits::new(batch, &*seal))))
        };
        self.desk.permits.sealing += 1;
        self.chore(cost, seal_all, |keeper, all| {
            keeper.desk.permits.sealing -= 1;
            for (relay, sealed) in all {
                if keeper.is_leader() {
                    keeper.desk.permits.requests.note_answer(relay, &sealed);
                }
                keeper.send_to_gateways(ForGateways::Permits { relay, sealed });
            }
        });
        true
    }

    fn send_to_gateways(&mut self, message: ForGateways) {
        self.actions.push_back(Action::SendToGateways(message));
    }
}

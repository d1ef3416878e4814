//! The leader grants gateways their permits, and frees the devices that holders have let go of.
//!
//! Every keeper keeps the requests that it has lately heard, so that a new leader can answer at once. The leader logs one
//! entry for all that need an answer, makes their permits as of that entry, and seals them once it is committed. So a
//! leader that has been deposed grants nothing, and a later permit always has a higher number.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::permit::{
    ForGateways, LetGo, Permit, PermitRequest, PermitRequests, SealedPermits, Search, SentCommand, Standing, Terms,
    in_batches,
};
use poletop_plan::{Label, NodeId};

use super::directory::Directory;
use crate::chores::cost;
use crate::ledger::{LONGEST_OUTPUT, Step};
use crate::{Action, Keeper};

/// A request is forgotten this long after it was last heard. A gateway repeats it twice a second.
const REQUEST_LIFE: Duration = Duration::from_secs(2);
/// Of the requests from one controller, so that a stolen one cannot crowd out the others'.
const MOST_REQUESTS: usize = 8_192;
/// The least time between entries, which bounds what requests can cost the log.
const ENTRY_GAP: Duration = Duration::from_millis(40);
/// Of entries that are not yet committed. The rest of the room is for operators' changes.
const MOST_UNCOMMITTED: usize = 8;
/// Of one entry. A deploy can answer every gateway of the grid at once, and the leader sends no heartbeat while it seals.
const MOST_PERMITS: usize = 1_024;
/// With a seal and its certificate, this many bytes of permits fit a datagram.
const PERMIT_BYTES: usize = 600;
const SUMMONS_BYTES: usize = 1_000;
/// Holders are summoned this often, for each datagram that it takes to name them.
const SUMMONS_GAP: Duration = Duration::from_millis(400);
/// The same, once none has come or gone for [`HOPEFUL`]. Some gateways are gone for good.
const SLOW_SUMMONS_GAP: Duration = Duration::from_secs(2);
const HOPEFUL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Permits {
    /// By the controller that passed it on, and then by gateway.
    requests: BTreeMap<NodeId, BTreeMap<NodeId, Asked>>,
    /// Whether a request or the ledger has changed since the requests were last gone through.
    must_review: bool,
    office: Office,
}

/// What is of use only for as long as this keeper leads in one term.
#[derive(Default)]
struct Office {
    /// The index of each entry that is not yet committed, and its permits by relay.
    logged: VecDeque<(u64, BTreeMap<NodeId, Vec<Permit>>)>,
    logged_at: Option<Instant>,
    /// The relay at which the last entry was full. The next begins after it, so that none can keep the others waiting.
    served_up_to: Option<NodeId>,
    directory: Option<Directory>,
    /// The gateways that were in a slice when the requests were last gone through.
    working: BTreeSet<NodeId>,
    /// The holders that were last summoned, since when it has been those, and when to summon them again.
    summoned: Option<(Vec<NodeId>, Instant, Instant)>,
    /// The last gateway that was summoned for a roll call, and when.
    called: Option<(NodeId, Instant)>,
}

struct Asked {
    request: PermitRequest,
    heard: Instant,
    progress: Progress,
    /// Whether the gateway was in a slice when the request was last gone through.
    has_work: bool,
}

#[derive(PartialEq)]
enum Progress {
    Waiting,
    Logged,
    /// It is sent again if the request is.
    Answered(SealedPermits),
}

impl Asked {
    /// An idle gateway's search stands until its next, so that it is told its hosts as soon as a deploy gives it work.
    fn life(&self) -> Duration {
        let is_idle = self.request.is_an_idle_search();
        let stands = is_idle && !self.has_work && !matches!(self.progress, Progress::Answered(_));
        if stands { Search::PERIOD + REQUEST_LIFE } else { REQUEST_LIFE }
    }
}

impl Permits {
    /// What was logged may never be committed, so its requests wait again.
    pub fn leave_office(&mut self) {
        (self.office, self.must_review) = (Office::default(), true);
        self.requests.values_mut().flat_map(BTreeMap::values_mut).for_each(|it| it.progress = Progress::Waiting);
    }

    pub(super) fn directory(&self) -> Option<&Directory> {
        self.office.directory.as_ref()
    }

    pub(super) fn has_work(&self, gateway: NodeId) -> bool {
        self.office.working.contains(&gateway)
    }

    pub fn note_new_entry(&mut self) {
        self.must_review = true;
    }

    pub fn forget_old_requests(&mut self, now: Instant) {
        self.requests.retain(|_, requests| {
            requests.retain(|_, asked| now - asked.heard < asked.life());
            !requests.is_empty()
        });
    }

    /// Each with its relay and its gateway, in the order of their turns.
    pub(super) fn waiting(&self) -> impl Iterator<Item = (NodeId, NodeId, &PermitRequest)> {
        let has_had_its_turn = |(relay, _): &(&NodeId, _)| Some(**relay) <= self.office.served_up_to;
        let first = self.requests.iter().skip_while(has_had_its_turn);
        first.chain(self.requests.iter().take_while(has_had_its_turn)).flat_map(|(&relay, requests)| {
            let waiting = requests.iter().filter(|(_, asked)| asked.progress == Progress::Waiting);
            waiting.map(move |(&gateway, asked)| (relay, gateway, &asked.request))
        })
    }

    /// A gateway asks by way of several depots. While there is a backlog one answer must do, unless it asks again.
    fn drop_copies_of<'a>(&mut self, granted: impl Iterator<Item = &'a Permit>) {
        let answered = BTreeSet::from_iter(granted.map(|permit| (permit.gateway, permit.nonce)));
        for requests in self.requests.values_mut() {
            requests.retain(|&gateway, asked| {
                asked.progress != Progress::Waiting || !answered.contains(&(gateway, asked.request.nonce))
            });
        }
    }

    fn note_progress(&mut self, relay: NodeId, permit: &Permit, progress: Progress) {
        let asked = self.requests.get_mut(&relay).and_then(|requests| requests.get_mut(&permit.gateway));
        if let Some(asked) = asked.filter(|asked| asked.request.nonce == permit.nonce) {
            asked.progress = progress;
        }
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
        let (now, permits) = (self.now, &mut self.desk.permits);
        self.chores.effort += cost::of(requests.len(), Duration::from_micros(1));
        let (known, mut again) = (permits.requests.entry(relay).or_default(), Vec::new());
        for (gateway, request) in requests {
            if let Some(asked) = known.get_mut(&gateway).filter(|asked| asked.request == request) {
                asked.heard = now;
                match &asked.progress {
                    Progress::Answered(sealed) if !again.contains(sealed) => again.push(sealed.clone()),
                    _ => {}
                }
            } else if known.len() < MOST_REQUESTS {
                known.insert(gateway, Asked { request, heard: now, progress: Progress::Waiting, has_work: false });
                permits.must_review = true;
            }
        }
        again.into_iter().for_each(|sealed| self.send_to_gateways(ForGateways::Permits { relay, sealed }));
    }

    /// Does one thing, if there is one to do.
    pub(super) fn serve_gateways(&mut self) -> bool {
        self.is_in_office()
            && self.overrides_are_current()
            && (self.seal_committed_permits()
                || self.review_requests()
                || self.summon_holders()
                || self.summon_absentees())
    }

    /// Those that wait, less any whose gateways have yet to answer a roll call.
    fn requests_to_answer(&self) -> impl Iterator<Item = (NodeId, NodeId, &PermitRequest)> {
        self.desk.permits.waiting().filter(|&(_, gateway, _)| !self.ahead().custody.roll_call.awaits(gateway))
    }

    fn review_requests(&mut self) -> bool {
        let Permits { must_review, office, .. } = &self.desk.permits;
        let has_room = self.desk.proposals.has_room() && office.logged.len() < MOST_UNCOMMITTED;
        if !must_review || !has_room || self.is_within(office.logged_at, ENTRY_GAP) || self.newest_plan().is_none() {
            return false;
        }
        self.desk.permits.must_review = false;
        if self.desk.permits.waiting().next().is_none() && !self.ahead().custody.roll_call.is_calling() {
            return false;
        }
        self.note_who_has_work();
        if self.forget_removed_devices() || self.log_roll_call() {
            return true;
        }
        // What a holder has sent must be logged before its device is freed.
        let sent = self.news_of_commands();
        let has_logged = !sent.is_empty();
        if has_logged && !self.propose_for(Vec::new(), Step::Sent(sent), None) {
            return false;
        }
        self.log_rows_taken() || self.log_letting_go() || self.log_permits() || has_logged
    }

    /// Only requests add to what is known of devices, so this comes before they are gone through.
    fn forget_removed_devices(&mut self) -> bool {
        self.update_directory();
        let Some(directory) = &self.desk.permits.office.directory else { return false };
        let devices = self.ahead().custody.to_forget(directory.device_count, directory.all_devices());
        !devices.is_empty() && self.propose_for(Vec::new(), Step::Forget(devices), None)
    }

    /// A gateway searches until its first assignment comes. Such a search must not be answered by some later revision.
    fn note_who_has_work(&mut self) {
        let slices = self.newest_plan().into_iter().flat_map(|slices| slices.values());
        let working: BTreeSet<NodeId> = slices.flat_map(|slice| slice.gateways.iter().copied()).collect();
        let Permits { requests, .. } = &mut self.desk.permits;
        for (gateway, asked) in requests.values_mut().flatten() {
            asked.has_work = working.contains(gateway);
        }
        self.desk.permits.office.working = working;
    }

    /// Only a device's writer may speak of it, and only in a request that will draw a permit, since those are paced.
    fn news_of_commands(&mut self) -> Vec<(NodeId, SentCommand)> {
        self.update_directory();
        let (custody, mut news) = (&self.ahead().custody, Vec::new());
        let Some(directory) = &self.desk.permits.office.directory else { return news };
        let highest_number = self.ahead().permit_number(self.raft.raft.raft_log.last_index());
        for (_, gateway, request) in self.requests_to_answer().filter(|(_, gateway, _)| custody.is_a_writer(*gateway)) {
            let Some(word) = request.sent.as_ref().filter(|_| request.terms.is_none()) else { continue };
            let is_its_own = |device| match custody.holder_of(device) {
                Some(holder) => holder == gateway,
                None => directory.devices_of(gateway).any(|it| it == device),
            };
            let said = word.commands.iter().filter(|it| it.output.len() <= LONGEST_OUTPUT && is_its_own(&it.device));
            let said = said.filter(|it| !it.is_from_after(highest_number));
            let said = Vec::from_iter(said.filter(|it| it.is_news_to(custody.commands_of(&it.device))));
            if !said.is_empty() && (self.desk.signer)(&word.text(), &word.signature) == Some(gateway) {
                news.extend(said.into_iter().map(|command| (gateway, command.clone())));
            }
        }
        // A holder may speak of a command only after its device has left the grid.
        let mut gone =
            BTreeSet::from_iter(news.iter().map(|(_, it)| it.device.clone()).filter(|it| custody.is_held(it)));
        if !gone.is_empty() {
            directory.all_devices().for_each(|device| _ = gone.remove(device));
        }
        for (_, command) in news.iter_mut().filter(|(_, it)| gone.contains(&it.device)) {
            command.in_force.iter_mut().for_each(|(.., sender)| *sender = SentCommand::BEFORE_A_REMOVAL);
        }
        news
    }

    /// A word counts only for the gateway's own devices, and for rows that were handed over before the permit that it names.
    fn log_rows_taken(&mut self) -> bool {
        self.update_directory();
        let (custody, mut devices) = (&self.ahead().custody, BTreeSet::new());
        let Some(directory) = &self.desk.permits.office.directory else { return false };
        for (_, gateway, request) in self.requests_to_answer() {
            let Some(word) = &request.rows_taken else { continue };
            let own = BTreeSet::from_iter(directory.devices_of(gateway));
            let is_taken = |device: &&_| {
                let was_given = custody.states_of(device).iter().any(|&(number, _)| number < word.number);
                was_given && own.contains(device) && !custody.is_held(device) && !custody.is_unclaimed(device)
            };
            let taken = Vec::from_iter(word.devices.iter().filter(is_taken));
            if !taken.is_empty() && (self.desk.signer)(&word.text(), &word.signature) == Some(gateway) {
                devices.extend(taken.into_iter().cloned());
            }
        }
        !devices.is_empty() && self.propose_for(Vec::new(), Step::RowsTaken(Vec::from_iter(devices)), None)
    }

    fn log_letting_go(&mut self) -> bool {
        let holders = self.ahead().custody.holders();
        let is_its_own =
            |gateway, let_go: &LetGo| (self.desk.signer)(&let_go.text(), &let_go.signature) == Some(gateway);
        let said = self.requests_to_answer().filter_map(|(_, gateway, it)| Some((gateway, it.let_go.as_ref()?)));
        let obeyed: BTreeMap<_, _> = said
            .filter(|(gateway, let_go)| holders.get(gateway).is_some_and(|&(since, _)| since < let_go.number))
            .filter(|&(gateway, let_go)| is_its_own(gateway, let_go))
            .map(|(gateway, let_go)| (gateway, LetGo { signature: Vec::new(), ..let_go.clone() }))
            .collect();
        !obeyed.is_empty() && self.propose_for(Vec::new(), Step::LetGo(obeyed), None)
    }

    fn log_permits(&mut self) -> bool {
        self.update_directory();
        let index = self.raft.raft.raft_log.last_index() + 1;
        let (granted, full_at) = self.permits_as_of(index);
        let (custody, all) = (&self.ahead().custody, granted.values().flatten());
        let writers = all.clone().filter(|permit| !permit.terms.devices.is_empty()).map(|permit| permit.gateway);
        let new_writers = BTreeSet::from_iter(writers.filter(|&gateway| !custody.is_a_writer(gateway)));
        let claimed = all.flat_map(|permit| &permit.terms.devices).filter(|device| custody.is_unclaimed(device));
        let step = Step::Grant { new_writers: Vec::from_iter(new_writers), claimed: claimed.cloned().collect() };
        if granted.is_empty() || !self.propose_for(Vec::new(), step, None) {
            return false;
        }
        let permits = &mut self.desk.permits;
        for (&relay, granted) in &granted {
            granted.iter().for_each(|permit| permits.note_progress(relay, permit, Progress::Logged));
        }
        if full_at.is_some() {
            permits.drop_copies_of(granted.values().flatten());
            (permits.office.served_up_to, permits.must_review) = (full_at, true);
        }
        permits.office.logged.push_back((index, granted));
        permits.office.logged_at = Some(self.now);
        true
    }

    fn update_directory(&mut self) {
        let known = self.desk.permits.office.directory.as_ref().map(|directory| directory.model);
        if let Some(model) = self.ahead().content.model().filter(|model| Some(model.hash) != known) {
            self.desk.permits.office.directory = Some(Directory::of(model));
        }
    }

    /// By relay, a permit for each request whose gateway it would tell something new, if the next entry has this index.
    /// If they fill that entry, it also gives the relay of the last.
    fn permits_as_of(&self, index: u64) -> (BTreeMap<NodeId, Vec<Permit>>, Option<NodeId>) {
        let (ledger, mut granted) = (self.ahead(), BTreeMap::<_, Vec<_>>::new());
        let Some((slices, directory)) = self.newest_plan().zip(self.desk.permits.office.directory.as_ref()) else {
            return (granted, None);
        };
        let mut room = MOST_PERMITS;
        let labels: BTreeMap<NodeId, &Label> =
            slices.values().flat_map(|slice| slice.gateways.iter().map(|&gateway| (gateway, &slice.label))).collect();
        let revoked: BTreeSet<NodeId> = ledger.content.revoked_names().map(NodeId::of).collect();
        let (holders, planned) = (ledger.custody.holders(), ledger.content.planned);
        for (relay, gateway, request) in self.requests_to_answer().filter(|(_, it, _)| !revoked.contains(it)) {
            let devices = directory.devices_of(gateway).filter(|device| !ledger.custody.withholds(device));
            let (holder_since, held) = holders.get(&gateway).cloned().unzip();
            let terms = Terms { devices: devices.cloned().collect(), held: held.unwrap_or_default(), holder_since };
            let label = labels.get(&gateway);
            let sought = label.filter(|label| request.search.is_some_and(|it| it.known < label.revision));
            let is_dismissed = label.is_none() && request.search.is_some_and(|it| it.has_duties && it.known < planned);
            let commands = terms.devices.iter().chain(&terms.held).flat_map(|it| ledger.custody.commands_of(it));
            if request.terms != Some(terms.digest_with(commands.clone())) || sought.is_some() || is_dismissed {
                granted.entry(relay).or_default().push(Permit {
                    gateway,
                    nonce: request.nonce,
                    number: ledger.permit_number(index),
                    // A gateway that is in no slice can use only an assignment that is yet to be made.
                    revision: label.map_or(planned, |label| label.revision),
                    states: terms.devices.iter().flat_map(|device| ledger.custody.states_of(device)).cloned().collect(),
                    commands: commands.cloned().collect(),
                    terms,
                    standing: Standing::of(label.is_some(), Vec::new()),
                    hosts: sought.map(|label| directory.contacts(&label.hosts)).unwrap_or_default(),
                });
                room -= 1;
                if room == 0 {
                    return (granted, Some(relay));
                }
            }
        }
        (granted, None)
    }

    fn seal_committed_permits(&mut self) -> bool {
        let committed = self.ledger().tip.index;
        let logged = &mut self.desk.permits.office.logged;
        let Some((_, granted)) = logged.pop_front_if(|(index, _)| *index <= committed) else { return false };
        for (relay, mut permits) in granted {
            for permit in &mut permits {
                permit.standing = Standing::of(permit.is_assigned(), self.directives_for(permit.gateway));
            }
            for batch in in_batches(permits, PERMIT_BYTES) {
                let sealed = SealedPermits::new(batch, &*self.desk.seal);
                self.chores.effort += cost::SEALING;
                for permit in sealed.permits.iter() {
                    self.desk.permits.note_progress(relay, permit, Progress::Answered(sealed.clone()));
                }
                self.send_to_gateways(ForGateways::Permits { relay, sealed });
            }
        }
        true
    }

    /// A holder may be in no slice any more, and then nothing else would tell it to ask.
    fn summon_holders(&mut self) -> bool {
        let holders = Vec::from_iter(self.ledger().custody.holders().into_keys());
        let summoned = &mut self.desk.permits.office.summoned;
        summoned.take_if(|(before, ..)| *before != holders);
        let (_, since, due) = summoned.get_or_insert_with(|| (holders.clone(), self.now, self.now));
        if holders.is_empty() || self.now < *due {
            return false;
        }
        let batches = in_batches(holders, SUMMONS_BYTES);
        let gap = if self.now - *since < HOPEFUL { SUMMONS_GAP } else { SLOW_SUMMONS_GAP };
        *due = self.now + gap * batches.len() as u32;
        batches.into_iter().for_each(|holders| self.send_to_gateways(ForGateways::Summons(holders)));
        true
    }

    /// A running gateway asks for nothing. Those that a roll call waits for are summoned in turn, a datagram at a time.
    fn summon_absentees(&mut self) -> bool {
        let (last, at) = self.desk.permits.office.called.unzip();
        if self.is_within(at, SUMMONS_GAP) || self.absentees().next().is_none() {
            return false;
        }
        let absent = || self.absentees().map(|(gateway, _)| gateway);
        let in_turn = absent().filter(|&it| Some(it) > last).chain(absent().take_while(|&it| Some(it) <= last));
        let gateways = Vec::from_iter(in_turn.take(SUMMONS_BYTES / size_of::<NodeId>()));
        self.desk.permits.office.called = gateways.last().map(|&last| (last, self.now));
        self.send_to_gateways(ForGateways::Summons(gateways));
        true
    }

    fn send_to_gateways(&mut self, message: ForGateways) {
        self.actions.push_back(Action::SendToGateways(message));
    }
}

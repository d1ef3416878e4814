//! Operators' changes and reads, and the plan that follows from them.
//!
//! A change waits in `requests`, is compiled in `judging` against the last that the leader logged, and is answered once
//! `proposals` has seen it committed and confirmed. `publishing` makes the slices, and `issuing` hands them out with their `manifests`. One job runs at a time,
//! apart from that of a shadow program (`shadows`). `deadlines` holds back changes that must not be late, `canvassing`
//! holds back the first deploy, `turns` spaces the saves of one row, and `permits` answers gateways.

mod canvassing;
mod deadlines;
mod halting;
mod issuing;
mod judging;
mod lifetimes;
mod manifests;
mod permits;
mod proposals;
mod publishing;
mod reads;
mod requests;
mod restoring;
mod retry;
mod schedules;
mod shadows;
mod turns;
mod vouching;

use std::time::Duration;

use poletop_controller::{Canvass, Instant};
use poletop_plan::Revision;

use self::canvassing::FirstDeploy;
use self::deadlines::Held;
use self::lifetimes::Lifetimes;
use self::permits::Permits;
use self::proposals::Proposals;
use self::publishing::Publishing;
use self::reads::Reads;
use self::requests::{Asked, Requests};
use self::retry::Retry;
pub use self::schedules::{ListedRow, SavedSchedules, ScheduleInForce};
use self::shadows::ShadowJob;
use crate::job::Task;
use crate::{Action, Compiled, Compiling, Job, Keeper, Seal, Signer, Unavailable};

/// Of each operator's changes, again of their shadow programs, and again of all reads.
const MAX_WAITING: usize = 64;
/// A job that has run for this long appears in the status.
const LONG_COMPILE: Duration = Duration::from_secs(2);

pub struct Desk {
    pub seal: Seal,
    signer: Signer,
    /// The term in which this keeper leads.
    office: Option<u64>,
    requests: Requests,
    turns: turns::Turns,
    reads: Reads,
    vouching: vouching::Vouching,
    job: Option<(Purpose, Instant)>,
    compiled: Option<Compiled>,
    first: Option<FirstDeploy>,
    canvass: Canvass,
    held: Option<Held>,
    shadow: Option<ShadowJob>,
    proposals: Proposals,
    lifetimes: Lifetimes,
    publishing: Publishing,
    retry: Retry,
    permits: Permits,
    issuing: issuing::Issuing,
    /// The bundles that the controller was last given.
    cut: Option<std::sync::Arc<schedules::Cut>>,
    logging: Option<schedules::Logging>,
    /// The revision at which this leader last tried to answer a loss with a restore that came before it.
    stood_by: Revision,
    /// The same for resuming a halted program, and whether there was a stop.
    tried_to_resume: (Revision, bool),
    /// The latest save of a schedule that a controller has told of.
    save_seen: u64,
}

/// Why a job is running.
enum Purpose {
    Plan(Revision),
    Judge(Vec<Asked>),
    /// Of the facts with these revisions.
    End(Vec<Revision>),
    /// This build does not make the plan that was saved, or a restore must be put above a revision from before it.
    Replan,
    Resume,
    /// No longer for anything.
    Moot,
}

impl Desk {
    pub fn new(seal: Seal, signer: Signer) -> Desk {
        let (office, requests, reads, job, compiled, shadow, proposals, lifetimes, publishing, retry, permits) =
            Default::default();
        Desk {
            seal,
            signer,
            office,
            requests,
            turns: Default::default(),
            reads,
            vouching: Vec::new(),
            job,
            compiled,
            first: None,
            canvass: Canvass::default(),
            held: None,
            shadow,
            proposals,
            lifetimes,
            publishing,
            retry,
            permits,
            issuing: issuing::Issuing::default(),
            cut: None,
            logging: None,
            stood_by: Revision(0),
            tried_to_resume: Default::default(),
            save_seen: 0,
        }
    }

    pub fn forget_old_requests(&mut self, now: Instant) {
        self.permits.forget_old_requests(now);
    }

    pub fn take_result(&mut self, compiled: Compiled) {
        if !compiled.is_of_a_shadow {
            self.compiled = Some(compiled);
        } else if let Some(shadow) = &mut self.shadow {
            shadow.result = Some(compiled.result);
        }
    }

    /// The jobs that have been running for long.
    pub fn compiling(&self, now: Instant) -> Vec<Compiling> {
        let asked_for = |asked: Option<&Asked>| match asked {
            Some((_, request)) => format!("{}, for {}", request.change, request.operator),
            None => "a change that is no longer wanted".to_owned(),
        };
        let describe = |purpose: &Purpose| match purpose {
            Purpose::Plan(revision) => format!("revision {revision}"),
            Purpose::Judge(batch) => asked_for(batch.first()),
            Purpose::End(_) => "the end of a temporary fact".to_owned(),
            Purpose::Replan => "a new plan of what is saved".to_owned(),
            Purpose::Resume => "a halted program, in case it can run again".to_owned(),
            Purpose::Moot => asked_for(None),
        };
        let is_long = |began: Instant| now - began >= LONG_COMPILE;
        let main = self.job.iter().filter(|job| is_long(job.1)).map(|(purpose, began)| (describe(purpose), *began));
        let shadow = self.shadow.iter().filter(|job| job.result.is_none() && is_long(job.began));
        let beside =
            |job: &ShadowJob| if job.is_a_resume { describe(&Purpose::Resume) } else { asked_for(job.asked.as_ref()) };
        let both = main.chain(shadow.map(|job| (beside(job), job.began)));
        both.map(|(what, began)| Compiling { what, for_s: (now - began).as_secs() }).collect()
    }

    fn plan_being_made(&self) -> Option<Revision> {
        if let Some((Purpose::Plan(revision), _)) = self.job { Some(revision) } else { None }
    }

    /// After a loss, another log may use the same revisions for other plans.
    pub fn forget_plan(&mut self) {
        self.publishing.forget();
        self.issuing.forget();
        self.job.iter_mut().for_each(|(purpose, _)| *purpose = Purpose::Moot);
    }
}

impl Keeper {
    /// Does one thing, if there is one to do.
    pub(crate) fn serve(&mut self) -> bool {
        if self.serve_overrides() || self.issue() {
            return true;
        }
        if let Some(compiled) = self.desk.compiled.take() {
            self.finish_job(compiled);
            return true;
        }
        if self.release_first_deploy() || self.release_held() || self.drop_late_request() {
            return true;
        }
        self.retry_when_due();
        self.review_turns();
        let is_holding = self.desk.first.is_some() || self.desk.held.is_some();
        let is_idle = self.desk.job.is_none() && !is_holding && self.desk.proposals.has_room();
        self.begin_read()
            || self.vouch()
            || self.confirm()
            || self.begin_shadow()
            || (is_idle && (self.publish() || self.judge_next()))
            || self.serve_gateways()
            || self.log_an_instalment()
    }

    /// Sends everyone away if this keeper no longer leads in the term in which they came.
    pub(crate) fn notice_leadership(&mut self) {
        let office = self.is_leader().then_some(self.raft.raft.term);
        if std::mem::replace(&mut self.desk.office, office) == office {
            return;
        }
        (self.desk.publishing.is_pushed, self.desk.stood_by, self.desk.tried_to_resume) = Default::default();
        self.desk.vouching.clear();
        self.desk.lifetimes = Lifetimes::default();
        self.desk.permits.leave_office();
        self.peers.values_mut().for_each(|peer| peer.applicant = None);
        self.abandon_proposals();
        if let Some((purpose, _)) = self.desk.job.as_mut().filter(|(purpose, _)| !matches!(purpose, Purpose::Plan(_)))
            && let Purpose::Judge(batch) = std::mem::replace(purpose, Purpose::Moot)
        {
            self.desk.requests.put_back(batch);
        }
        let first = self.desk.first.take();
        self.desk.requests.put_back(first.map(|first| first.batch).unwrap_or_default());
        let held = self.desk.held.take();
        self.desk.requests.put_back(held.map(|held| held.batch).unwrap_or_default());
        let shadow = self.desk.shadow.as_mut().and_then(|shadow| shadow.asked.take());
        self.desk.requests.put_back(Vec::from_iter(shadow));
        self.turn_requests_away();
        self.turn_reads_away();
    }

    /// Why one more cannot join so many that are waiting.
    pub(crate) fn why_not(&self, waiting: usize) -> Option<Unavailable> {
        if self.desk.office.is_none() {
            return Some(self.unavailable());
        }
        let reason = || format!("{} has {waiting} requests waiting", self.name);
        (waiting >= MAX_WAITING).then(|| Unavailable { reason: reason(), leader: Some(self.name.clone()) })
    }

    fn start_job(&mut self, task: Task, purpose: Purpose) {
        self.desk.job = Some((purpose, self.now));
        self.actions.push_back(Action::Compile(self.job(task)));
    }

    fn job(&self, task: Task) -> Job {
        let ahead = self.ahead();
        let history = self.history_for(&task);
        let may_deploy = matches!(&task, Task::Changes(changes) if changes.iter().any(|it| !it.change.is_of_a_fact()));
        Job {
            task,
            overrides: if may_deploy { self.outlines_of_overrides() } else { Vec::new() },
            is_beside: false,
            has_a_stop: self.knows_of_a_stop(),
            unix_s: self.clock.wall.as_secs(),
            history,
            content: ahead.content.clone(),
            revision: ahead.next_revision(),
            time: self.clock.time,
            seal: self.desk.seal.clone(),
            sealed: self.desk.proposals.newest_slices().unwrap_or(&self.desk.publishing.sealed).clone(),
            warned: ahead.warned.clone(),
            operator_revocations: ahead.operator_revocations.clone(),
        }
    }

    fn finish_job(&mut self, Compiled { mut result, was_cut_short, .. }: Compiled) {
        let Some((purpose, began)) = self.desk.job.take() else { return };
        self.desk.publishing.rest_after(began, self.now);
        if !matches!(purpose, Purpose::Judge(_) | Purpose::Resume | Purpose::Moot) {
            self.desk.retry.note(self.now, was_cut_short);
        }
        if let Ok(product) = &mut result
            && let Some(what) = product.of_the_keepers.take()
        {
            return self.save_own_deploy(purpose, what, std::mem::take(product));
        }
        match purpose {
            Purpose::Plan(revision) => self.finish_plan(revision, result),
            Purpose::Judge(batch) => self.guard_overrides(batch, result),
            Purpose::End(facts) => self.finish_ending(facts, result),
            Purpose::Replan => self.finish_replanning(result),
            Purpose::Resume | Purpose::Moot => {}
        }
    }
}

//! Operators' changes and reads, and the plan that follows from them.
//!
//! A change waits in `requests`, is compiled in `judging` against the last that the leader logged, and is answered once
//! `proposals` has seen it committed and confirmed. `publishing` hands out the slices. One job runs at a time.

mod judging;
mod lifetimes;
mod proposals;
mod publishing;
mod reads;
mod requests;

use poletop_controller::Instant;
use poletop_plan::Revision;

use self::lifetimes::Lifetimes;
use self::proposals::Proposals;
use self::publishing::Publishing;
use self::reads::Reads;
use self::requests::{Asked, Requests};
use crate::job::{Product, Task};
use crate::{Action, Compiled, Job, Keeper, Seal, Unavailable};

/// Of changes, and again of reads.
const MAX_WAITING: usize = 64;

pub struct Desk {
    seal: Seal,
    /// The term in which this keeper leads.
    office: Option<u64>,
    requests: Requests,
    reads: Reads,
    job: Option<(Purpose, Instant)>,
    pub compiled: Option<Compiled>,
    proposals: Proposals,
    lifetimes: Lifetimes,
    publishing: Publishing,
}

/// Why a job is running.
enum Purpose {
    Plan(Revision),
    Judge(Vec<Asked>),
    /// With its words for the history.
    End(String),
    /// No longer for anything.
    Moot,
}

impl Desk {
    pub fn new(seal: Seal) -> Desk {
        let (office, requests, reads, job, compiled, proposals, lifetimes, publishing) = Default::default();
        Desk { seal, office, requests, reads, job, compiled, proposals, lifetimes, publishing }
    }

    /// After a loss, another log may use the same revisions for other plans.
    pub fn forget_plan(&mut self) {
        self.publishing.forget();
        self.job.iter_mut().for_each(|(purpose, _)| *purpose = Purpose::Moot);
    }
}

impl Keeper {
    /// Does one thing, if there is one to do.
    pub(crate) fn serve(&mut self) -> bool {
        if let Some(Compiled(result)) = self.desk.compiled.take() {
            self.finish_job(result);
            return true;
        }
        let is_idle = self.desk.job.is_none() && self.desk.proposals.has_room();
        self.begin_read() || self.confirm() || (is_idle && (self.publish() || self.judge_next()))
    }

    /// Sends everyone away if this keeper no longer leads in the term in which they came.
    pub(crate) fn notice_leadership(&mut self) {
        let office = self.is_leader().then_some(self.raft.raft.term);
        if std::mem::replace(&mut self.desk.office, office) == office {
            return;
        }
        self.desk.publishing.is_pushed = false;
        self.peers.values_mut().for_each(|peer| peer.applicant = None);
        self.abandon_proposals(u64::MAX);
        if let Some((purpose, _)) = self.desk.job.as_mut().filter(|(purpose, _)| !matches!(purpose, Purpose::Plan(_)))
            && let Purpose::Judge(batch) = std::mem::replace(purpose, Purpose::Moot)
        {
            self.desk.requests.put_back(batch);
        }
        self.turn_requests_away();
        self.turn_reads_away();
    }

    /// Why one more cannot join so many that are waiting.
    fn why_not(&self, waiting: usize) -> Option<Unavailable> {
        if self.desk.office.is_none() {
            return Some(self.unavailable());
        }
        let reason = || format!("{} has {waiting} requests waiting", self.name);
        (waiting >= MAX_WAITING).then(|| Unavailable { reason: reason(), leader: Some(self.name.clone()) })
    }

    fn start_job(&mut self, task: Task, purpose: Purpose) {
        let ahead = self.ahead();
        let job = Job {
            task,
            content: ahead.content.clone(),
            revision: ahead.next_revision(),
            time: self.clock.time,
            seal: self.desk.seal.clone(),
            sealed: self.desk.proposals.newest_slices().unwrap_or(&self.desk.publishing.sealed).clone(),
            warned: ahead.warned.clone(),
        };
        self.desk.job = Some((purpose, self.now));
        self.actions.push_back(Action::Compile(job));
    }

    fn finish_job(&mut self, result: Result<Product, String>) {
        let Some((purpose, began)) = self.desk.job.take() else { return };
        self.desk.publishing.rest_after(began, self.now);
        match purpose {
            Purpose::Plan(revision) => self.finish_plan(revision, result),
            Purpose::Judge(batch) => self.finish_judging(batch, result),
            Purpose::End(what) => self.finish_ending(what, result),
            Purpose::Moot => {}
        }
    }
}

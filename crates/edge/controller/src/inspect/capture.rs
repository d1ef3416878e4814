//! The choices and answers of a few seconds, kept only while an operator is asking why.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{ControllerId, PlanName};

use super::{OutputOfDevice, Served, Step};
use crate::timing::ORPHANED;
use crate::{Instant, Remote};

/// From the last time that it was asked for.
const CAPTURE_FOR: Duration = Duration::from_secs(3);
/// Long enough for a keeper to follow a cut, one level at a time, over harsh links.
const KEEP_FOR: Duration = Duration::from_secs(6);
/// Readings and children over all steps: some 10 MB at worst.
const MOST_KEPT: usize = 200_000;

pub struct Capture {
    me: ControllerId,
    boot: u64,
    until: BTreeMap<PlanName, Instant>,
    /// By number, and so oldest first.
    steps: BTreeMap<u64, (Instant, Step)>,
    kept: usize,
    /// By plan too, since two serve one output during a rollout.
    served: BTreeMap<(PlanName, OutputOfDevice), (Instant, Served)>,
}

impl Capture {
    pub fn new(me: ControllerId, boot: u64) -> Capture {
        Capture { me, boot, until: BTreeMap::new(), steps: BTreeMap::new(), kept: 0, served: BTreeMap::new() }
    }

    pub fn start(&mut self, now: Instant, plan: PlanName) {
        self.until.insert(plan, now + CAPTURE_FOR);
    }

    pub fn covers(&self, plan: PlanName) -> bool {
        self.until.contains_key(&plan)
    }

    /// How other controllers know a step that was made here.
    pub fn remote(&self, number: u64) -> Remote {
        Remote { controller: self.me, boot: self.boot, number }
    }

    pub fn add(&mut self, now: Instant, number: u64, step: Step) {
        self.kept += size(&step);
        self.steps.insert(number, (now, step));
    }

    pub fn answered(&mut self, now: Instant, answer: u64, choice: u64, parent: Option<Remote>) {
        if self.steps.contains_key(&choice) {
            self.add(now, answer, Step::Answered { choice: self.remote(choice), parent });
        }
    }

    pub fn serve(&mut self, now: Instant, plan: PlanName, output: OutputOfDevice, served: Served) {
        self.served.insert((plan, output), (now, served));
    }

    /// Only one that is still in force, or as good as.
    pub fn served(&self, now: Instant, plan: PlanName, output: OutputOfDevice) -> Option<Served> {
        self.served.get(&(plan, output)).filter(|(at, _)| now - *at < ORPHANED).map(|&(_, served)| served)
    }

    pub fn recall(&self, mut wanted: Vec<Remote>) -> Vec<(Remote, Step)> {
        let mut found = BTreeMap::new();
        while let Some(remote) = wanted.pop() {
            if let Some((_, step)) = self.steps.get(&remote.number).filter(|_| remote == self.remote(remote.number))
                && found.insert(remote.number, (remote, step.clone())).is_none()
            {
                wanted.extend(step.leads_to());
            }
        }
        found.into_values().collect()
    }

    pub fn forget_the_old(&mut self, now: Instant) {
        self.until.retain(|_, until| *until > now);
        self.served.retain(|_, (at, _)| now - *at < KEEP_FOR);
        while let Some(oldest) = self.steps.first_entry()
            && (now - oldest.get().0 > KEEP_FOR || self.kept > MOST_KEPT)
        {
            self.kept -= size(&oldest.remove().1);
        }
    }
}

fn size(step: &Step) -> usize {
    let Step::Chose { readings, children, .. } = step else { return 1 };
    1 + children.len() + readings.iter().map(|input| input.readings.len()).sum::<usize>()
}

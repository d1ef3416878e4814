//! Gives the controller on this board each plan, with its bundles and its manifests, and new ones of those after any other save.
//!
//! A manifest must name a state that the log really had. So a plan is issued with the overrides and schedules that were saved
//! while it was the newest, even if the log has since moved on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use poletop_controller::{Publication, Touched};
use poletop_plan::Revision;
use poletop_plan::manifest::Version;
use poletop_plan::permit::ForGateways;

use super::manifests::{Issuer, Saves};
use crate::chores::cost;
use crate::ledger::changed_keys;
use crate::{Action, Chore, Keeper, Sealed};

/// A plan that is to be handed out.
#[derive(Clone)]
pub struct Handout {
    pub revision: Revision,
    pub sealed: Sealed,
    pub push: bool,
    /// Whether the controller is to be given every slice, as when the lead has been won or lost.
    pub is_whole: bool,
    pub touched: Touched,
}

pub struct Issuing {
    waiting: VecDeque<Handout>,
    /// The last saves under each plan that waits or is being compiled.
    saves: BTreeMap<Revision, Saves>,
    /// `None` while a chore has it.
    issuer: Option<Issuer>,
    /// The last plan that the controller was given, and the number of the saves that went with it or have followed.
    given: Option<(Handout, u64)>,
    /// Counts the times that it has begun afresh, so that a chore from before is ignored.
    starts: u64,
}

impl Default for Issuing {
    fn default() -> Issuing {
        Issuing {
            waiting: VecDeque::new(),
            saves: BTreeMap::new(),
            issuer: Some(Issuer::default()),
            given: None,
            starts: 0,
        }
    }
}

impl Issuing {
    pub fn forget(&mut self) {
        *self = Issuing { starts: self.starts + 1, ..Issuing::default() };
    }

    pub fn add(&mut self, plan: Handout) {
        self.waiting.push_back(plan);
    }

    /// Whether the controller has been given all that was saved by then.
    pub fn has_given(&self, saved: Version) -> bool {
        self.given
            .as_ref()
            .is_some_and(|(plan, number)| plan.push && plan.revision >= saved.revision && *number >= saved.number)
    }
}

impl Handout {
    /// The controller is given only what has changed, unless a site has gone.
    fn publication(&self, before: Option<&Handout>, issuer: &Issuer) -> Publication {
        let attach = |site| self.sealed.get(&site).map(|slice| issuer.attach(slice));
        match before
            .filter(|old| !self.is_whole && old.push == self.push)
            .and_then(|old| changed_keys(&old.sealed, &self.sealed).map(attach).collect())
        {
            Some(changed) => Publication::Changed(changed, self.touched.clone()),
            None => Publication::All(self.sealed.values().map(|slice| issuer.attach(slice)).collect()),
        }
    }
}

impl Keeper {
    /// `None` unless all of it is sure to last. What a disk holds may end in a lift that was never committed.
    fn lasting_saves(&self) -> Option<Saves> {
        let ledger = self.ledger();
        let is_sure = self.has_a_committed_log() || self.is_committed() && !ledger.overrides.has_unnumbered_lines();
        (is_sure && ledger.loss.is_none()).then(|| Saves::of(ledger))
    }

    /// Call it whenever a step has been applied, and as work begins on the ledger's plan.
    pub(super) fn note_saves_to_issue(&mut self) {
        let (planned, compiling) = (self.ledger().content.planned, self.desk.plan_being_made());
        let Issuing { waiting, saves, .. } = &mut self.desk.issuing;
        let is_awaited = |revision| compiling == Some(revision) || waiting.iter().any(|it| it.revision == revision);
        saves.retain(|&revision, _| is_awaited(revision));
        if is_awaited(planned)
            && let Some(saves) = self.lasting_saves()
        {
            self.desk.issuing.saves.insert(planned, saves);
        }
    }

    /// The saves that may go with this plan. Overrides must first cover the devices that its deploy or switching has brought.
    fn saves_with(&self, plan: Revision) -> Option<Saves> {
        let is_the_newest = plan == self.ledger().content.planned;
        let present = is_the_newest.then(|| self.lasting_saves()).flatten();
        let saves = present.or_else(|| self.desk.issuing.saves.get(&plan).cloned())?;
        self.have_been_covered(&saves.overrides, saves.content.rewired()).then_some(saves)
    }

    /// Whether this leader's controller has manifests of its plan with this number.
    pub(crate) fn has_issued(&self, number: u64) -> bool {
        self.desk.issuing.has_given(Version { revision: self.ledger().content.planned, number })
    }

    /// Does one thing, if there is one to do.
    pub(super) fn issue(&mut self) -> bool {
        let Issuing { waiting, issuer: Some(_), given, .. } = &self.desk.issuing else { return false };
        let ledger = self.ledger();
        let is_behind = |(plan, number): &&(Handout, u64)| {
            plan.revision == ledger.content.planned && *number != ledger.numbering.number && !self.lacks_what_was_seen()
        };
        let Some(plan) = waiting.front().or(given.as_ref().filter(is_behind).map(|(plan, _)| plan)) else {
            return false;
        };
        match self.saves_with(plan.revision) {
            Some(saves) => self.begin_issuing(saves),
            None if waiting.len() > 1 => self.pass_over_a_plan(),
            None => return false,
        }
        true
    }

    /// The next has all its changes.
    fn pass_over_a_plan(&mut self) {
        let waiting = &mut self.desk.issuing.waiting;
        if let Some((mut passed, next)) = waiting.pop_front().zip(waiting.front_mut()) {
            passed.touched.add(std::mem::take(&mut next.touched));
            (next.touched, next.is_whole) = (passed.touched, passed.is_whole || next.is_whole);
        }
    }

    fn begin_issuing(&mut self, saves: Saves) {
        let Issuing { waiting, issuer, given, starts, saves: noted } = &mut self.desk.issuing;
        let (new, before, start) = (waiting.pop_front(), given.clone(), *starts);
        let plan = new.clone().or(before.clone().map(|(plan, _)| plan)).expect("there is a plan to issue");
        // They go out once. Otherwise a keeper that is not sure of its later saves would issue these for ever.
        noted.remove(&plan.revision);
        let (mut issuer, number) = (issuer.take().expect("no chore has it"), saves.numbering.number);
        let sites = match &before {
            Some((old, old_number)) if *old_number == number => changed_keys(&old.sealed, &plan.sealed).count(),
            _ => plan.sealed.len(),
        };
        let (cutting, seal) = (self.cutting(&saves, &plan.sealed), self.desk.seal.clone());
        let cost = cost::of(sites, cost::SEALING) + Chore::BRIEF * 2 * cutting.is_some().into();
        let (sealed, old_cut) =
            (plan.sealed.clone(), self.desk.cut.clone().filter(|_| saves.schedules.were_ever_saved()));
        let work = move || {
            let (cut, bundles) =
                cutting.map(|cut| cut()).map_or((old_cut, None), |(cut, new)| (Some(Arc::new(cut)), Some(new)));
            let manifests =
                issuer.follow(&sealed, cut.as_ref().map(|it| it.bundles.clone()).unwrap_or_default(), &saves, &seal);
            let slices = new.map(|plan| plan.publication(before.as_ref().map(|(old, _)| old), &issuer));
            (issuer, cut, slices, [Some(ForGateways::Manifests(manifests)), bundles.map(ForGateways::Bundles)])
        };
        self.chore(cost, work, move |keeper, (issuer, cut, slices, parts)| {
            if keeper.desk.issuing.starts == start {
                let (revision, push) = (plan.revision, plan.push);
                keeper.actions.extend(slices.map(|slices| Action::Publish { revision, slices, push }));
                keeper.actions.extend(parts.into_iter().flatten().map(Action::SendToGateways));
                (keeper.desk.issuing.issuer, keeper.desk.issuing.given) = (Some(issuer), Some((plan, number)));
                keeper.keep_cut(cut);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use poletop_plan::Contact;

    use super::*;
    use crate::{Config, Instant};

    #[test]
    fn a_keeper_that_is_not_sure_of_its_later_saves_issues_those_that_it_has_noted_only_once() {
        let keepers = vec![Contact { name: "k".into(), address: "".into() }];
        let config = Config {
            name: "k".into(),
            boot: 1,
            keepers,
            seal: Arc::new(|_| Vec::new()),
            signer: Box::new(|_, _| None),
        };
        let mut keeper = Keeper::new(Instant(0), Duration::ZERO, config, Vec::new());
        let (revision, (sealed, touched)) = (keeper.ledger().content.planned, Default::default());
        keeper.desk.issuing.add(Handout { revision, sealed, push: false, is_whole: true, touched });
        keeper.note_saves_to_issue();
        // A schedule is saved, and is not known to be committed.
        let ledger = &mut keeper.outside.as_mut().unwrap().remnant;
        (ledger.revision.0, ledger.numbering.number) = (ledger.revision.0 + 1, ledger.numbering.number + 1);
        assert_eq!((0..10).take_while(|_| keeper.issue()).count(), 1);
    }
}

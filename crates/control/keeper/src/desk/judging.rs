//! The leader judges changes in turn. Facts that have queued up share one compile, so a queue costs little more than one.

use std::collections::BTreeSet;

use poletop_language::Diagnostics;
use poletop_plan::{NodeId, Owned, Revision};

use super::Purpose;
use super::requests::Asked;
use crate::job::{Product, Task};
use crate::ledger::{Refusal, Saved, Saving, Step, Succession};
use crate::room::needs_of_a_row;
use crate::target::Target;
use crate::text::shortened;
use crate::{Answer, Change, Chore, Keeper, Record, Request, RetiredKeys, Ticket, remits, signing_again};

/// Of a record's description. Its statement has the whole change.
const WHAT_BYTES: usize = 1_000;
const ALONE: &str = "there is only one keeper, and a change is saved only when it is on the disks of two controllers";

impl Keeper {
    pub(super) fn judge_next(&mut self) -> bool {
        if !self.is_in_office() {
            return false;
        }
        if self.lacks_what_was_seen() {
            let step = Step::Lose { seen: self.seen, unix_s: self.clock.wall.as_secs() };
            return self.desk.proposals.is_empty() && self.propose_for(Vec::new(), step, None);
        }
        let lost = self.lost_revocations().find(|it| self.is_lost_to(self.ahead(), it)).cloned();
        if let Some(revocation) = lost {
            let step = Step::Recall { revocation, unix_s: self.clock.wall.as_secs() };
            return self.propose_for(Vec::new(), step, None);
        }
        if self.is_hearing_controllers() {
            return false;
        }
        if self.stand_by_the_restore() || self.number_overrides() || self.end_facts() || self.finish_shadow() {
            return true;
        }
        // Seats that are on their way into the ledger might be for the very controller that is to be revoked.
        let can_judge = |keeper: &Keeper, next: &Request| {
            !matches!(next.change, Change::Revoke { .. }) || !keeper.raft.raft.has_pending_conf()
        };
        let Some((ticket, request)) = self.take_request(&[], can_judge) else {
            return self.end_overdue_facts() || self.try_to_resume();
        };
        if let Some(reason) = self.objection(&request) {
            self.refuse((ticket, request), reason);
        } else if request.change.is_of_a_schedule() {
            self.judge_schedule((ticket, request));
        } else {
            let batch = self.gather((ticket, request));
            let changes = batch.iter().map(|(_, request)| request.clone()).collect();
            self.start_job(Task::Changes(changes), Purpose::Judge(batch));
        }
        true
    }

    /// A controller has come back with a revision from before a restore, so what is in force is planned again above that.
    /// It is tried once: if it fails, the loss stands until an administrator answers it.
    fn stand_by_the_restore(&mut self) -> bool {
        let ahead = self.ahead();
        let can_go_on = ahead.is_restored() && ahead.next_revision() < ahead.content.next_generation();
        if ahead.loss.is_none() || !can_go_on || self.desk.stood_by == ahead.revision {
            return false;
        }
        self.desk.stood_by = ahead.revision;
        self.start_job(Task::Replan, Purpose::Replan);
        true
    }

    /// A reason to refuse it, whatever its change.
    pub(crate) fn objection_to_anything(&self, request: &Request) -> Option<String> {
        let is_alone = self.ledger().seats.voters.len() < 2;
        if is_alone {
            Some(ALONE.to_owned())
        } else if self.is_by_a_retired_key(&request.signature, &self.ahead().content) {
            Some(RetiredKeys::refusal(&request.operator))
        } else {
            let (content, has_a_loss) = (&self.ahead().content, self.lost_up_to().is_some());
            let beyond_the_key = || remits::objection(request.remit.as_ref()?, &request.change, content, has_a_loss);
            content.bars(&request.operator).or_else(beyond_the_key)
        }
    }

    /// A reason to refuse it that needs no compile.
    pub(super) fn objection(&self, request: &Request) -> Option<String> {
        let ahead = self.ahead();
        self.objection_to_anything(request).or_else(|| match &request.change {
            // So that someone is always left to administer.
            Change::RevokeOperator { operator } if *operator == request.operator => {
                Some("an operator cannot revoke themselves: use another administrator's profile".to_owned())
            }
            Change::RetireKeys { name, below } => {
                self.objection_to_retiring(&RetiredKeys { name: name.clone(), below: *below }, &request.signature)
            }
            Change::SignAgain { signatures } => self.objection_to_signatures(&signing_again::from_hex(signatures)),
            Change::Revoke { controller } if self.is_leaving(controller) => Some(format!(
                "{controller} has been replaced, but keeps its seat until its successor answers and others have the \
                 archive. Revoke it once `poletop status` no longer lists it. \
                 If the successor cannot be started, `poletop keeper replace` that too"
            )),
            Change::Release { devices }
                if devices.iter().any(|it| it == Change::ALL_ABSENT) && self.absentees(..).next().is_none() =>
            {
                Some("no roll call waits for any gateway".to_owned())
            }
            Change::Release { devices } => {
                let held = ahead.custody.holds().map(|(device, _)| device).chain(ahead.custody.roll_call.missing());
                let held = BTreeSet::from_iter(held.map(ToString::to_string));
                let is_absent = |gateway: NodeId| self.absentees(gateway..=gateway).next().is_some();
                let free = devices
                    .iter()
                    .filter(|&it| it != Change::ALL_ABSENT)
                    .find(|name| !held.contains(*name) && !is_absent(NodeId::of(name)));
                let Some(free) = free else { return self.objection_to_releasing(request, devices) };
                Some(format!("no gateway holds {free}. `poletop status` lists the devices that wait to be let go"))
            }
            Change::SendCommand { device, output } | Change::DismissCommand { device, output }
                if !ahead.custody.commands_in_doubt().any(|(command, _)| command.is_named(device, output)) =>
            {
                Some(format!("no command {output} to {device} is in doubt. `poletop status` lists those that are"))
            }
            Change::Restore { based_on: Some(base), .. } => self.objection_to_restoring(Revision(*base)),
            Change::RevokeOperator { .. }
            | Change::Deploy { .. }
            | Change::Rollback { .. }
            | Change::Restore { .. } => None,
            // A thief can fake a loss, so shutting it out must not wait. No slices go out until the loss is answered.
            Change::ReplaceKeeper { .. } | Change::Revoke { .. } => None,
            // After a loss, these would quietly put an old program and old facts back in force.
            _ => ahead.loss.map(|loss| loss.to_string()),
        })
    }

    /// Whether it has been replaced, and the others may still need it to elect a leader or to found an era.
    fn is_leaving(&self, controller: &str) -> bool {
        let id = NodeId::of(controller);
        self.knows(id) && self.ahead().content.keepers.iter().all(|keeper| keeper.id() != id)
    }

    fn gather(&mut self, first: Asked) -> Vec<Asked> {
        let may_share =
            |keeper: &Keeper, it: &Change| it.is_of_a_fact() && !keeper.could_bring_devices_under_an_override(it);
        let is_open = may_share(self, &first.1.change) && !self.desk.requests.waiting.is_empty();
        let (room, mut needs) =
            (if is_open { self.room_beside_the_margin() } else { 0 }, needs_of_a_row(&first.1.change));
        let fits = |keeper: &Keeper, next: &Request, needs: usize| {
            may_share(keeper, &next.change)
                && needs + needs_of_a_row(&next.change) <= room
                && keeper.objection(next).is_none()
        };
        let mut batch = vec![first];
        while is_open && let Some(next) = self.take_request(&batch, |keeper, next| fits(keeper, next, needs)) {
            needs += needs_of_a_row(&next.1.change);
            batch.push(next);
        }
        batch
    }

    /// No other change is judged meanwhile.
    pub(super) fn guard_overrides(&mut self, batch: Vec<Asked>, result: Result<Product, String>) {
        let guard = result.as_ref().ok().and_then(|product| self.guard_of_overrides(&batch[0].1, &product.edits));
        let Some(guard) = guard else { return self.guard_schedules(batch, result) };
        self.desk.job = Some((Purpose::Judge(batch), self.now));
        self.chore(
            2 * Chore::BRIEF,
            || result.and_then(guard),
            |keeper, result| {
                if let Some((Purpose::Judge(batch), _)) = keeper.desk.job.take() {
                    keeper.guard_schedules(batch, result);
                }
            },
        );
    }

    /// The job has accepted the first few of the batch, or refused the very first.
    pub(super) fn finish_judging(&mut self, mut batch: Vec<Asked>, result: Result<Product, String>) {
        if result.as_ref().is_ok_and(|product| product.assumes_no_stop) && self.knows_of_a_stop() {
            return self.desk.requests.put_back(batch);
        }
        // Only the first can be refused. Any others are single rows, for which there was room.
        let lack_of_room =
            |product: &Product| self.lack_of_room_for(&batch[0].1, product.edits.first()?, product.gained_by_overrides);
        let result = result.and_then(|product| {
            match lack_of_room(&product).or_else(|| self.lost_trips(&batch[0].1, &product)) {
                Some(reason) => Err(reason),
                None => Ok(product),
            }
        });
        let judged = result.as_ref().map_or(1, |product| product.edits.len());
        self.desk.requests.put_back(batch.split_off(judged));
        match result {
            Ok(mut product) => {
                product.warnings.extend(batch.iter().filter_map(|(_, request)| self.doubt(&request.change)));
                let each = batch.into_iter().map(|(ticket, request)| self.entry_for(ticket, request));
                self.save(each.collect(), product);
            }
            Err(reason) => self.refuse(batch.remove(0), reason),
        }
    }

    /// A limited key hands nothing over to another team's program.
    fn lost_trips(&self, request: &Request, product: &Product) -> Option<String> {
        let (custody, drops) = (&self.ahead().custody, &self.ahead().content.dropped_states);
        let is_in_the_grid = |device: &_| self.desk.permits.directory().is_none_or(|it| it.has(device));
        let is_its_own = |it: &&Succession| {
            request.remit.as_ref().is_none_or(|remit| remit.covers(Owned::Program, it.heirs_program.as_str()))
        };
        let refusals = product.successions.iter().filter(is_its_own);
        let refusals = Diagnostics(refusals.filter_map(|it| it.refusal(custody, drops, is_in_the_grid)).collect());
        (!refusals.is_empty()).then(|| refusals.to_string())
    }

    /// The keepers do not know whom the authority has certified, so they cannot refuse a misspelt name.
    fn doubt(&self, change: &Change) -> Option<String> {
        let Change::RevokeOperator { operator } = change else { return None };
        let warning = || format!("warning: nobody named {operator} has saved a change lately. Check the spelling.\n");
        (!self.ledger().has_a_change_by(operator)).then(warning)
    }

    pub(super) fn entry_for(&self, ticket: Ticket, request: Request) -> (Option<(Ticket, String)>, Record) {
        let Request { id, change, operator, signature, .. } = request;
        let record =
            Record { operator, signature, statement: change.statement(&id), ..self.record(self.describe(&change)) };
        (Some((ticket, id)), record)
    }

    /// Which row a delete ends needs saying only if a key can have several.
    fn describe(&self, change: &Change) -> String {
        let has_layers = |name| self.ahead().content.facts.lifetimes().any(|(_, fact)| fact.relation == name);
        match change {
            Change::Delete { relation, row, .. } if !has_layers(relation.as_str()) => {
                Change::delete(relation.clone(), row.clone()).to_string()
            }
            Change::Restore { .. } => change.to_string(),
            _ => change.in_words(&Target::of(change, &self.ahead().content).unwrap_or_default().programs),
        }
    }

    /// It gets its revision when it is saved.
    pub(crate) fn record(&self, what: String) -> Record {
        Record::by_keepers(Revision(0), self.clock.wall.as_secs(), shortened(&what, WHAT_BYTES))
    }

    /// For each of the product's edits: who asked for it, with which id, and its line in the history.
    pub(super) fn save(&mut self, entries: Vec<(Option<(Ticket, String)>, Record)>, product: Product) {
        let Product {
            edits,
            lineage,
            keepers,
            slices,
            warnings,
            warned,
            left,
            unfit: _,
            is_afresh: _,
            successions: _,
            debts,
            gained_by_overrides: _,
            assumes_no_stop: _,
            of_the_keepers: _,
        } = product;
        let (mut answers, mut changes) = (Vec::new(), Vec::new());
        for (((request, record), edit), revision) in
            entries.into_iter().zip(edits).zip(self.ahead().next_revision().0..)
        {
            let revision = self.ahead().content.revision_for(&edit, Revision(revision)).0;
            let (ticket, id) = request.unzip();
            answers.extend(ticket.map(|ticket| (ticket, Answer::Saved { revision, warnings: warnings.clone() })));
            changes.push(Saved { id, record: Record { revision, ..record }, edit });
        }
        let before = self.newest_plan().filter(|_| self.ahead().roster.planned == self.ahead().content.planned);
        let roster = slices.as_ref().map(|slices| self.ahead().roster.change_to(slices, before));
        let saving = Saving { roster, changes, lineage, keepers, warned, left };
        if !debts.is_empty() {
            self.propose_for(Vec::new(), Step::Kept(debts), None);
        }
        self.propose_for(answers, Step::Save(Box::new(saving)), slices);
    }

    pub(crate) fn refuse(&mut self, (ticket, Request { id, change, .. }): Asked, reason: String) {
        let answer = Answer::Refused { reason: reason.clone() };
        let refusal = Refusal::new(id.clone(), &change.statement(&id), &reason);
        self.propose_for(vec![(ticket, answer)], Step::Refuse(refusal), None);
    }
}

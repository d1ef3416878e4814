//! The worker's use of its archive: filling it, answering from it, and applying no id twice.

use std::time::Instant;

use poletop_keeper::{Answer, Change, Record, Role, Unavailable};
use poletop_plan::{NodeId, Revision};

use super::{Asked, Worker};
use crate::service::Output;
use crate::service::archive::{Finding, Gaps, Message, Verdict};

impl Worker {
    /// One id is applied once, even if its record has been trimmed from the keeper's own history.
    pub(super) fn take_change(&mut self, asked: Asked) {
        let begins = self.keeper.history_begins();
        let doubtful: Gaps = match self.archived(&asked.request.id) {
            Ok(Some(record)) => return self.answer_from(&record, asked),
            Ok(None) => self.awaited(),
            Err(_) => Vec::from_iter((begins.0 > 1).then_some(1..begins.0)),
        };
        if doubtful.is_empty() || self.keeper.role() != Role::Leader {
            return self.submit(asked);
        }
        let others = self.keeper.others_seated();
        others.iter().for_each(|&to| self.tell(to, &Message::Find(asked.request.id.clone())));
        self.findings.push((Finding::new(Instant::now(), doubtful, &others), asked));
    }

    /// The record of a saved request, as far as this keeper knows.
    pub(super) fn record_of(&mut self, id: &str) -> Option<Record> {
        self.keeper.record_of(id).or_else(|| self.archived(id).ok()?)
    }

    fn archived(&mut self, id: &str) -> std::io::Result<Option<Record>> {
        Ok(self.archive.find(id)?.filter(|record| Revision(record.revision) < self.keeper.history_begins()))
    }

    pub(super) fn take_archive_message(&mut self, from: NodeId, message: Message) {
        let others = self.keeper.others_seated();
        if !others.contains(&from) {
            return;
        }
        let is_member = self.is_member();
        let answer = match message {
            Message::Want(gaps) if is_member => self.archive.answer_want(gaps, &self.keeper.snapshot()),
            Message::Find(id) if is_member => self.archive.answer_find(id, &self.keeper.snapshot()),
            Message::Want(_) | Message::Find(_) => None,
            // After an error they are asked for again.
            Message::Records(records) => return drop(self.fill_archive(records)),
            Message::HasNone(gaps) => {
                if self.copying.note_has_none(from, &gaps, &others) && !self.awaited().is_empty() {
                    // After an error they are still awaited, and are asked for again.
                    self.archive.give_up_on(gaps).ok();
                }
                None
            }
            Message::Found { id, record, lacks } => {
                let about_it = self.findings.iter_mut().filter(|(_, asked)| asked.request.id == id);
                return about_it.for_each(|(finding, _)| finding.hear(from, record.as_ref(), &lacks));
            }
        };
        answer.iter().for_each(|answer| self.tell(from, answer));
    }

    /// Does what is due, and tells the keeper how its archive stands.
    pub(super) fn tend_archive(&mut self) {
        self.archive.take_alarms().into_iter().for_each(|alarm| self.keeper.alarm(alarm));
        let (now, begins) = (Instant::now(), self.keeper.history_begins());
        self.fit_archive_to_history();
        let end = if self.keeper.is_dormant() { 0 } else { begins.0 };
        let awaited = self.archive.awaited(end);
        self.keeper.handle_archived(awaited.first().map_or(begins, |gap| Revision(gap.start)));
        let gaps = if awaited.is_empty() { self.archive.gaps(end) } else { awaited };
        let mut copying = std::mem::take(&mut self.copying);
        if let Some((to, question)) = copying.ask(now, gaps, || self.keeper.others_seated()) {
            self.tell(to, &question);
        }
        self.copying = copying;
        for (finding, asked) in std::mem::take(&mut self.findings) {
            match finding.verdict(now) {
                Some(verdict) => self.conclude(asked, verdict),
                None => self.findings.push((finding, asked)),
            }
        }
    }

    /// Only a member's ledger is known to be the true one. After an error it is done at the next call.
    fn fit_archive_to_history(&mut self) {
        let Some(begins) = self.is_member().then(|| self.keeper.history_begins()) else {
            self.fitted_to = None;
            return;
        };
        // It may have missed a restore.
        if self.fitted_to != Some(begins) {
            let restored = self.keeper.snapshot().history().rev().find_map(|record| record.restored_revision());
            let is_done = restored.filter(|&it| it < begins.0).is_none_or(|it| self.archive.expect(it).is_ok());
            self.fitted_to = is_done.then_some(begins);
        }
        self.archive.follow_the_chain(begins.0).ok();
    }

    fn is_member(&self) -> bool {
        matches!(self.keeper.role(), Role::Leader | Role::Follower)
    }

    pub(super) fn fill_archive(&mut self, records: Vec<Record>) -> std::io::Result<()> {
        self.archive.fill(&self.archive.gaps(self.keeper.history_begins().0), records)
    }

    fn conclude(&mut self, asked: Asked, verdict: Verdict) {
        // These must not wait for a keeper that may be gone for good, and a repeat of one has no effect.
        let is_urgent = matches!(
            asked.request.change,
            Change::Stop { .. }
                | Change::ReplaceKeeper { .. }
                | Change::Revoke { .. }
                | Change::RevokeOperator { .. }
                | Change::RetireKeys { .. }
        );
        // A copy of it may have been saved meanwhile, and even archived.
        match (self.archived(&asked.request.id), verdict) {
            (Ok(Some(record)), _) | (_, Verdict::Used(record)) => self.answer_from(&record, asked),
            (_, Verdict::Unheard) if !is_urgent => {
                let reason = "the leader lacks some of the history, and a keeper that may have it does not answer";
                asked.reply.send(Answer::Unavailable(Unavailable { reason: reason.to_owned(), leader: None })).ok();
            }
            _ => self.submit(asked),
        }
    }

    pub(super) fn awaited(&self) -> Gaps {
        self.archive.awaited(self.keeper.history_begins().0)
    }

    fn tell(&self, to: NodeId, message: &Message) {
        (self.output)(Output::Send { to, bytes: message.encode() });
    }

    fn answer_from(&self, record: &Record, asked: Asked) {
        asked.reply.send(self.keeper.answer_from(record, &asked.request)).ok();
    }
}

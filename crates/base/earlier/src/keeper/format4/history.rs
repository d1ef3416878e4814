//! What formats 4 and 5 both did to the history, the schedules and the numbers of permits.

use super::*;

const REFUSALS_KEPT: usize = 256;
const FIRST_PERMIT: u64 = 100_000;
const GREATEST_OFFSET: u64 = 400_000_000;
const GENERATION: u64 = 1_000_000_000;
/// No gateway was believed that it had a permit so far beyond those that the log knew of.
const FURTHEST_PERMIT: u64 = 60_000_000;

pub(in crate::keeper) enum Recalled {
    /// Of a revocation that is known, with the statement that it is on.
    Signature(String, Vec<u8>),
    Operator(String),
    Node(Revocation),
}

impl<Content, Custody, Overrides, Numbering> LedgerOf<Content, Custody, Overrides, Numbering> {
    /// Of a permit that is granted by the last entry.
    pub fn permit_number(&self) -> u64 {
        self.index.saturating_add(self.permit_offset).saturating_add(FIRST_PERMIT)
    }

    pub(in crate::keeper) fn raise_permits_to(&mut self, number: u64) {
        let offset = number.saturating_sub(self.index.saturating_add(FIRST_PERMIT));
        self.permit_offset = self.permit_offset.max(offset.min(GREATEST_OFFSET));
    }

    pub(in crate::keeper) fn raise_permits_above(&mut self, news: &RollCallNews, known_to: u64) {
        let credible = known_to.saturating_add(FURTHEST_PERMIT);
        if let Some(highest) = news.accounts.iter().map(|it| it.number).filter(|&it| it < credible).max() {
            self.raise_permits_to(highest + 1);
        }
    }

    pub(in crate::keeper) fn refuse(&mut self, refusal: Refusal) {
        self.refusals.truncate(REFUSALS_KEPT - 1);
        self.refusals.push_front(refusal);
    }

    /// `revoked` is the operator whom it revokes, if any.
    pub(in crate::keeper) fn record_a_change(
        &mut self,
        id: Option<String>,
        mut record: Record,
        revoked: Option<&String>,
    ) {
        record.previous = std::mem::replace(&mut self.revision, record.revision);
        if let (Some(name), Some(id)) = (revoked, &id) {
            let (name, request, signature) = (name.clone(), id.clone(), record.signature.clone());
            self.operator_revocations.push((self.revision, OperatorRevocation { name, request, signature }));
        }
        self.saved.extend(id.map(|id| (id, self.history.len())));
        self.history.push(record);
    }

    pub(in crate::keeper) fn sign_those_of_operators(&mut self, signatures: &BTreeMap<String, Vec<u8>>) {
        for (_, revocation) in &mut self.operator_revocations {
            if let Some(signature) = signatures.get(&statement_of(revocation)) {
                revocation.signature.clone_from(signature);
            }
        }
    }

    pub(in crate::keeper) fn record_a_loss(&mut self, seen: Revision, unix_s: u64) {
        let kept = self.loss.map_or(self.revision, |(kept, _)| kept);
        self.loss = Some((kept, seen));
        let what = match seen == last_before_a_leap(seen) {
            true => format!("LOST: some revisions, whose numbers may have been used again. The log ends at {kept}"),
            false => format!("LOST: the revisions after {kept}, up to {seen} or more"),
        };
        self.record_own(last_before_a_leap(seen) + 1, unix_s, what);
    }

    /// `revoked` is the content's. It gives what is left to do.
    pub(in crate::keeper) fn record_a_recall(
        &mut self,
        revocation: AnyRevocation,
        revoked: &[Revocation],
        unix_s: u64,
    ) -> Recalled {
        let (whom, is_known, signed) = match &revocation {
            AnyRevocation::Operator(new) => {
                let same = |it: &OperatorRevocation| (&it.name, &it.request) == (&new.name, &new.request);
                let is_known =
                    self.operator_revocations.iter().any(|(_, it)| same(it) && it.signature != new.signature);
                (format!("the operator {}", new.name), is_known, (statement_of(new), new.signature.clone()))
            }
            AnyRevocation::Node(new) => {
                let same = |it: &Revocation| (&it.name, it.below, &it.request) == (&new.name, new.below, &new.request);
                let is_known = revoked.iter().any(|it| same(it) && it.signature != new.signature);
                (retired_by(new), is_known, (new.statement(), new.signature.clone()))
            }
        };
        let mut next = self.revision.saturating_add(1);
        let recalled = match revocation {
            _ if is_known => Recalled::Signature(signed.0, signed.1),
            AnyRevocation::Operator(new) => {
                self.operator_revocations.push((next, new.clone()));
                Recalled::Operator(new.name)
            }
            AnyRevocation::Node(new) => {
                next = next.max((revoked.len() as u64 + 1).saturating_mul(GENERATION));
                Recalled::Node(new)
            }
        };
        self.record_own(next, unix_s, format!("revoke {whom} again, as the controllers' slices show"));
        recalled
    }

    pub(in crate::keeper) fn record_own(&mut self, revision: Revision, unix_s: u64, what: String) {
        let previous = std::mem::replace(&mut self.revision, revision);
        let (operator, statement, signature) = Default::default();
        self.history.push(Record { revision, previous, unix_s, operator, what, statement, signature });
    }

    pub(super) fn record(&mut self, record: Record) {
        self.saved.extend(record.request_id().map(|id| (id, self.history.len())));
        self.history.push(record);
    }

    /// Puts a line in the history as the next revision.
    pub(in crate::keeper) fn number(&mut self, line: Record) {
        let previous = self.revision;
        self.revision = previous.saturating_add(1);
        self.record(Record { revision: self.revision, previous, ..line });
    }

    pub(in crate::keeper) fn add_instalment(
        &mut self,
        is_first: bool,
        bytes: Vec<u8>,
        record: Option<Record>,
    ) -> Option<()> {
        if is_first {
            self.instalments.clear();
        }
        self.instalments.push(bytes);
        if let Some(record) = record {
            self.schedules.edit(crate::whole(&std::mem::take(&mut self.instalments).concat())?);
            self.number(record);
        }
        Some(())
    }
}

fn retired_by(Revocation { name, below, .. }: &Revocation) -> String {
    match below {
        None => name.clone(),
        Some(below) if name.is_empty() => format!("all keys below generation {below}"),
        Some(below) => format!("the keys of {name} below generation {below}"),
    }
}

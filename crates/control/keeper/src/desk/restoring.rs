//! A restore that says which revision its operator knew of undoes nothing later.

use poletop_plan::Revision;

use crate::{Change, Keeper, Record};

impl Keeper {
    /// While the controllers run changes that the log lacks, the highest revision that any is known to have seen.
    pub(crate) fn lost_up_to(&self) -> Option<Revision> {
        let logged = self.ahead().loss.map(|loss| loss.seen.max(self.seen));
        logged.or(self.lacks_what_was_seen().then_some(self.seen))
    }

    pub(super) fn objection_to_restoring(&self, base: Revision) -> Option<String> {
        let mut lines = self.ledger().lines().chain(self.ahead().lines());
        let what = match (lines.rfind(|it| it.revision > base.0 && is_undone_by_a_restore(it)), self.lost_up_to()) {
            (Some(Record { revision, what, .. }), _) => format!("revision {revision}: {what}"),
            (_, Some(seen)) if seen > base => {
                format!("changes that the keepers have lost, up to revision {seen} or more")
            }
            _ if self.history_begins().0 > base.0.saturating_add(1) => "whatever has been archived since".to_owned(),
            _ => return None,
        };
        Some(format!(
            "error: this was made from revision {base}, and would also undo {what}\nhelp: look again, and repeat it\n"
        ))
    }
}

fn is_undone_by_a_restore(record: &Record) -> bool {
    serde_json::from_str::<(String, Change)>(&record.statement).is_ok_and(|(_, change)| {
        let is_of_the_content = change.is_of_a_fact() || change.is_shadow() || change.terms().is_some();
        is_of_the_content || matches!(change, Change::PutFile { .. } | Change::Drop)
    })
}

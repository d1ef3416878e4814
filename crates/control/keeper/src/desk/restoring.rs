//! A restore is set against the keepers' history. If it says which revision its operator knew of, it undoes nothing later.

use poletop_plan::Revision;

use crate::job::{Product, Task};
use crate::ledger::Edit;
use crate::{Change, Keeper, Record, Request, Ticket, printable, shortened};

const STRAYS: &str = "the grid model lacks controllers that still run lost changes, so no deploy or fact reaches their devices. \
    Deploy a grid model that has them, or switch them off: ";
const STRAYS_BYTES: usize = 200;

impl Keeper {
    /// Before a restore is submitted: records that the ledger may no longer have, oldest first. They are the one with the backup's
    /// revision if that seems to be the backup's own, and otherwise the newest.
    pub fn lend_history(&mut self, ticket: Ticket, request: &Request, records: Vec<Record>) {
        if !records.is_empty() {
            self.desk.requests.histories.insert(ticket, (request.id.clone(), records));
        }
    }

    pub(super) fn history_for(&self, task: &Task) -> Vec<Record> {
        let Task::Changes(changes) = task else { return Vec::new() };
        let Some(restore) = changes.iter().find(|it| it.change.is_a_restore()) else { return Vec::new() };
        let lent = self.desk.requests.histories.values().rfind(|(id, _)| *id == restore.id);
        let archived =
            lent.into_iter().flat_map(|(_, records)| records).filter(|it| it.revision < self.history_begins().0);
        archived.cloned().chain(self.ledger().records()).collect()
    }

    /// While the controllers run changes that the log lacks, the highest revision that any is known to have seen.
    pub(crate) fn lost_up_to(&self) -> Option<Revision> {
        let logged = self.ahead().loss.map(|loss| loss.seen.max(self.seen));
        logged.or(self.lacks_what_was_seen().then_some(self.seen))
    }

    /// A controller says that it has the rows of this save of a schedule.
    pub fn handle_save_seen(&mut self, save: u64) {
        self.desk.save_seen = self.desk.save_seen.max(save);
    }

    /// These controllers call the one on this board, and have a slice, though the plan has none for them.
    pub fn handle_strays(&mut self, mut names: Vec<String>) {
        let ledger = self.ledger();
        names.retain(|name| {
            ledger.custody.roll_call.was_ever_called() && ledger.content.revoked_names().all(|it| it != name)
        });
        names.sort();
        let alarm = format!("{STRAYS}{}", printable(&shortened(&names.join(", "), STRAYS_BYTES)));
        self.alarms.retain(|it| !it.contains(STRAYS) || it.ends_with(&alarm));
        if !names.is_empty() {
            self.alarm_once(alarm);
        }
    }

    /// Only the leader is sure to have every save that is not lost. The next save ends it.
    pub(crate) fn alarm_of_lost_schedules(&self) -> Option<String> {
        (self.is_in_office() && self.ahead().schedules.last_save < self.desk.save_seen).then(|| {
            "saves of a schedule have been lost. Gateways still follow them, but the next save of any schedule puts the \
             keepers' rows in force. Check those with `poletop schedule`, and save the lost files again first, with --yes"
                .to_owned()
        })
    }

    /// Any save puts all of the keepers' rows in force, in place of the only copy of those that were lost. To clear the one schedule
    /// of a program is to ask for just that, and a backup's rows leave them be.
    pub(crate) fn objection_to_dropping_lost_saves(&self, change: &Change) -> Option<String> {
        self.alarm_of_lost_schedules()?;
        let is_meant = match change {
            Change::Schedule { drops_lost, beneath, .. } => *drops_lost || *beneath,
            Change::ClearSchedule { relation } => self.ahead().content.overview().is_none_or(|program| {
                program.relations.iter().all(|it| it.role != poletop_language::Role::Schedule || it.name == *relation)
            }),
            _ => true,
        };
        (!is_meant).then(|| {
            "error: gateways follow saves of a schedule that the keepers have lost, and this would make them drop those rows\n\
             help: `poletop status` names the devices. Save the lost files again first, the first of them with --yes\n"
                .to_owned()
        })
    }

    /// A save of a schedule is in no slice, so an operator who knows of no revision after the backup's has not been told of it.
    pub(super) fn objection_of_the_schedules(&self, base: Revision, product: &Product) -> Option<String> {
        let Edit::Recover(recovery) = product.edits.first()? else { return None };
        let last_save = recovery.schedules.last_save.max(self.ahead().schedules.last_save);
        (base <= recovery.backup_of && last_save < self.desk.save_seen).then(|| {
            "error: the gateways follow saves of a schedule that the backup lacks, and the next save of any would undo those\n\
             help: repeat this with --yes, and then save those files again before any other\n"
                .to_owned()
        })
    }

    pub(super) fn objection_to_restoring(&self, base: Revision) -> Option<String> {
        let mut lines = self.ledger().lines().chain(self.ahead().lines());
        let what = match (lines.rfind(|it| it.revision > base.0 && it.is_undone_by_a_restore()), self.lost_up_to()) {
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

impl Record {
    /// Whether it is of a change to a program, the grid model, the facts or a shadow.
    pub fn is_undone_by_a_restore(&self) -> bool {
        serde_json::from_str::<(String, Change)>(&self.statement).is_ok_and(|(_, change)| {
            let is_of_the_content = change.is_of_a_fact() || change.is_shadow() || change.terms().is_some();
            is_of_the_content || matches!(change, Change::PutFile { .. } | Change::Drop { .. })
        })
    }
}

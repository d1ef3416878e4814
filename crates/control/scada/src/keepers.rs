//! What commands need of the cluster, and the saving of one change.

use std::net::SocketAddr;
use std::time::Instant;

use poletop_inspect::api::Relation;
use poletop_operator::api::{FactRow, Overrides};
use poletop_operator::{Change, Client, Outcome, new_request_id, printable};

use crate::commands::Verdict;

/// The id of each of an outstation's puts begins so. Then come its mark, and a dash.
const PREFIX: &str = "scada-";
const RECORDS_READ: usize = 500;

/// Tests of the protocols put a record in the cluster's place.
pub trait Keepers: Send + Sync {
    /// No keeper begins to save it after the deadline.
    fn save(&self, change: Change, deadline: Instant) -> Outcome;
    /// The same, under the id of an earlier attempt.
    fn save_again(&self, _id: String, change: Change, deadline: Instant) -> Outcome {
        self.save(change, deadline)
    }
    /// As [`Keepers::save`]. It also gives the id under which the stop is listed.
    fn save_stop(&self, stop: Change, deadline: Instant) -> (Outcome, String) {
        (self.save(stop, deadline), String::new())
    }
    /// How the program in force declares a fact, and its rows as the leader has them. `None` if that cannot be learnt.
    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)>;
    /// As any keeper has them. `None` if none answers.
    fn overrides(&self, _deadline: Instant) -> Option<Overrides> {
        None
    }
    /// As [`Keepers::save`], with a mark that the history keeps. It has no dash.
    fn save_marked(&self, _mark: &str, change: Change, deadline: Instant) -> Outcome {
        self.save(change, deadline)
    }
    /// `None` unless the history shows that an outstation asked for this revision.
    fn mark_of(&self, _revision: u64, _deadline: Instant) -> Option<String> {
        None
    }
    /// Outstations' puts among the last changes before this revision, oldest first, and without their `based_on`. With them
    /// comes the revision of the first of those changes, or 0 if there are none. `None` if the history cannot be read.
    fn puts_before(&self, _revision: u64, _deadline: Instant) -> Option<(Vec<Change>, u64)> {
        Some((Vec::new(), 0))
    }
    /// Whose name the outstation's changes bear.
    fn operator(&self) -> &str {
        ""
    }
}

impl Keepers for Client {
    fn save(&self, change: Change, deadline: Instant) -> Outcome {
        self.until(deadline).change(change)
    }

    fn save_stop(&self, stop: Change, deadline: Instant) -> (Outcome, String) {
        let request = new_request_id();
        let id = self.id_of_override(&request, &stop);
        (self.until(deadline).submit(request, stop, false), id)
    }

    fn save_marked(&self, mark: &str, change: Change, deadline: Instant) -> Outcome {
        self.until(deadline).submit(format!("{PREFIX}{mark}-{}", new_request_id()), change, false)
    }

    fn save_again(&self, id: String, change: Change, deadline: Instant) -> Outcome {
        self.until(deadline).change_as(id, change)
    }

    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)> {
        let client = self.until(deadline);
        let (facts, declared) = (client.facts().ok()?, client.relations().ok()?);
        let relation =
            declared.relations.into_iter().find(|it| it.name == name && declared.revision >= facts.revision)?;
        Some((relation, facts.facts.into_iter().filter(|fact| fact.relation == name).collect()))
    }

    fn overrides(&self, deadline: Instant) -> Option<Overrides> {
        self.until(deadline).overrides().ok()
    }

    fn mark_of(&self, revision: u64, deadline: Instant) -> Option<String> {
        let history = self.until(deadline).history_before(revision.saturating_add(1), Some(1)).ok()?;
        let id = history.records.iter().find(|it| it.revision == revision)?.request_id()?;
        Some(id.strip_prefix(PREFIX)?.split_once('-')?.0.to_owned())
    }

    fn puts_before(&self, revision: u64, deadline: Instant) -> Option<(Vec<Change>, u64)> {
        let records = self.until(deadline).history_before(revision, Some(RECORDS_READ)).ok()?.records;
        let put = |statement: &str| match serde_json::from_str::<(String, Change)>(statement).ok()? {
            (id, Change::Put { relation, row, for_s, .. }) if id.starts_with(PREFIX) => {
                Some(Change::Put { relation, row, for_s, based_on: None })
            }
            _ => None,
        };
        let puts = records.iter().filter_map(|record| put(&record.statement)).collect();
        Some((puts, records.first().map_or(0, |first| first.revision)))
    }

    fn operator(&self) -> &str {
        &self.identity().name
    }
}

/// Logs what became of a master's change. Gives its revision, or the verdict if it was not saved.
pub fn report(master: SocketAddr, change: &Change, outcome: &Outcome) -> Result<u64, Verdict> {
    match outcome {
        Outcome::Saved { revision, .. } => {
            tracing::info!("{master}: {change}: saved as revision {revision}");
            Ok(*revision)
        }
        Outcome::Refused { reason } => Err(refuse(master, change, reason)),
        Outcome::Unknown { id, reason } => {
            tracing::warn!("{master}: {change}: may yet take effect, as request {id}: {}", printable(reason));
            Err(Verdict::Unknown)
        }
    }
}

pub fn refuse(master: SocketAddr, change: &Change, why: &str) -> Verdict {
    tracing::warn!("{master}: {change}: refused: {}", printable(why));
    Verdict::Refused
}

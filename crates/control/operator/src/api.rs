//! What travels over the API, as JSON. `docs/keepers.md` is the guide to it.

use std::collections::BTreeMap;

use poletop_keeper::Snapshot;
pub use poletop_keeper::{
    Answer, Change, Deployed, FactRow, Held, ListedRow, OverrideInForce, ProgramStatus, ProgramText, Record,
    ScheduleInForce, SeatStatus, Status, Unavailable,
};
use poletop_plan::evidence::Standing;
pub use poletop_plan::overrides::STOP;
use poletop_trust::{Access, Credentials, Purpose};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const MAX_ID_BYTES: usize = 64;
/// Of a whole request. Lakeshore's grid model is about 2 MB, and a row for each of its inverters about 1 MB.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// Of a draft: a program of the largest size, with room for JSON's escapes.
pub const MAX_DRAFT_BYTES: usize = 4 << 20;
/// A header of a change: the milliseconds, from the opening of its connection, after which it must not be logged. That
/// needs no common clock, and counts any time for which the keeper was paused with the request unread.
pub const WITHIN_MS: &str = "poletop-within-ms";
/// A header of a change: for how many milliseconds its client had been sending it when it opened the connection. By this a
/// lift spares the overrides given since, however long the link has held it.
pub const AGE_MS: &str = "poletop-age-ms";
/// A header of a change: the two numbers of its [`poletop_keeper::Dated`], with a space between.
pub const DATED: &str = "poletop-dated";

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedChange {
    /// Chosen by the client, and kept for its retries. One id is applied once.
    pub id: String,
    pub change: Change,
    /// In hex: the caller's signature on the change's statement, then their certificate.
    #[serde(with = "hex::serde")]
    #[schema(value_type = String)]
    pub signature: Vec<u8>,
}

impl SignedChange {
    pub fn new(id: String, change: Change, operator: &Credentials) -> SignedChange {
        SignedChange { signature: operator.sign(Purpose::Change, change.statement(&id).as_bytes()), id, change }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Facts {
    /// Set if other rows may be in force. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub revision: u64,
    pub facts: Vec<FactRow>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub revision: u64,
    /// Oldest first.
    pub records: Vec<Record>,
    /// Overrides and lifts that were saved after those, during a compile. Until it ends, each bears the revision that was in force.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unnumbered: Vec<Record>,
    /// Set if one answer could not hold all that was asked for. Ask again with this as `before`.
    pub more_before: Option<u64>,
    /// Set while the controllers run changes that the keepers have lost: the highest revision that any is known to have seen.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_up_to: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Only this many of the newest records.
    pub last: Option<usize>,
    /// Only the records before this revision.
    pub before: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Programs {
    pub revision: u64,
    /// These two are of `main`, or else of the only program.
    pub in_force: Option<ProgramText>,
    pub shadow: Option<ProgramText>,
    /// Each that is in force or has a shadow, by its name.
    #[serde(default)]
    pub programs: BTreeMap<String, ProgramTexts>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ProgramTexts {
    pub in_force: Option<ProgramText>,
    pub shadow: Option<ProgramText>,
}

impl Programs {
    pub fn of(now: &Snapshot) -> Programs {
        let mut programs = BTreeMap::<_, ProgramTexts>::new();
        for (name, _, text) in now.programs().in_force() {
            programs.entry(name.to_string()).or_default().in_force = Some(ProgramText::clone(text));
        }
        for (name, shadow) in &now.programs().shadows {
            programs.entry(name.to_string()).or_default().shadow = Some(ProgramText::clone(&shadow.text));
        }
        Programs { revision: now.revision.0, in_force: now.program().cloned(), shadow: now.shadow().cloned(), programs }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupText {
    /// A file that `poletop restore` takes.
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overrides {
    /// Why the keeper may lack the newest changes, if it may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    /// Stops come first, and then the newest.
    pub overrides: Vec<OverrideInForce>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Confirmations {
    /// Set if the override may cover devices that this keeper does not know of. It says why, and the count then confirms nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    /// How many the override covers.
    pub devices: usize,
    /// How many of them have been seen with a value that it allows, by a gateway that has it on disk.
    pub confirmed: usize,
    /// The others, each as `table/id`.
    pub unconfirmed: Vec<String>,
    /// What is known of each of those: `unknown`, `sent`, `acknowledged`, `contradicted` or `running`.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub standings: BTreeMap<String, Standing>,
    /// For a stop, the outputs that it does not stop.
    #[serde(default)]
    pub left_running: Vec<LeftRunning>,
    /// False while those are still being asked.
    pub is_final: bool,
}

impl Confirmations {
    pub fn is_whole(&self) -> bool {
        self.not_current.is_none() && self.devices > 0 && self.confirmed == self.devices
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeftRunning {
    pub output: String,
    /// At how many.
    pub devices: usize,
    pub because: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Schedules {
    pub schedules: Vec<ScheduleInForce>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Timetable {
    pub rows: Vec<ListedRow>,
    /// Set if one answer could not hold them all. Ask again with this as `from`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub more_from: Option<i64>,
}

#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TimetableQuery {
    /// Only the rows that begin at this time or later, in seconds since 1970.
    pub from: Option<i64>,
}

/// Those who operate work within the program. Changing it, or the cluster, is for those who administer.
pub fn access_needed(change: &Change) -> Access {
    match change {
        Change::Put { .. }
        | Change::PutFile { .. }
        | Change::Delete { .. }
        | Change::Shadow { .. }
        | Change::Drop { .. } => Access::Operate,
        Change::Schedule { .. } | Change::ClearSchedule { .. } => Access::Operate,
        Change::SendCommand { .. } | Change::DismissCommand { .. } => Access::Operate,
        Change::Override { .. } | Change::Stop { .. } | Change::Lift { force: false, .. } => Access::Operate,
        Change::Deploy { .. }
        | Change::PatchGrid { .. }
        | Change::Lift { force: true, .. }
        | Change::Rollback { .. }
        | Change::Remove { .. }
        | Change::Restore { .. }
        | Change::Promote { .. }
        | Change::ReplaceKeeper { .. }
        | Change::Release { .. }
        | Change::Revoke { .. }
        | Change::RetireKeys { .. }
        | Change::SignAgain { .. }
        | Change::RevokeOperator { .. } => Access::Administer,
    }
}

/// How an answer begins if its keeper cannot show that it has all that was saved. The reason follows.
const NOT_CURRENT: &str = "{\"not_current\":";

/// Puts `not_current` first in a JSON object. An answer may be megabytes that many viewers share, so it is not parsed.
pub fn mark_as_not_current(object: &[u8], why: &str) -> Vec<u8> {
    let why = serde_json::to_vec(why).expect("a text always encodes");
    [NOT_CURRENT.as_bytes(), &why, b",", object.strip_prefix(b"{").unwrap_or(object)].concat()
}

pub fn is_marked_as_not_current(answer: &[u8]) -> bool {
    answer.starts_with(NOT_CURRENT.as_bytes())
}

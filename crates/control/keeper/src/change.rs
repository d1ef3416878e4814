//! What an operator can ask for, and the words that they sign.

use std::collections::BTreeMap;
use std::fmt;

use poletop_language::leave::{ALL_OTHERS, Leave};
use poletop_language::{Diagnostics, Grid, MAX_PROGRAM_BYTES, NamedRow, Program, Sheet, counted};
use poletop_plan::overrides::spell_bounds;
use poletop_plan::{ProgramName, Remit, Revision};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::RetiredKeys;
use crate::ledger::listed;
use crate::text::printable;

/// Of a change's statement, which the history keeps. Files are not in it, so this limits names and single rows.
const MAX_STATEMENT_BYTES: usize = 16 << 10;
/// Hex digits. With fewer, the author of two programs could find a pair with the same fingerprint.
const FINGERPRINT_DIGITS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProgramText {
    /// The file name that diagnostics and the history show.
    pub name: String,
    pub text: String,
}

impl ProgramText {
    /// What `promote` names a program by: the start of its text's BLAKE3 hash, in hex.
    pub fn fingerprint(&self) -> String {
        blake3::hash(self.text.as_bytes()).to_hex()[..FINGERPRINT_DIGITS].to_owned()
    }

    /// The name after `program`, or `main`.
    pub fn program(&self) -> ProgramName {
        poletop_language::program_name(&self.text)
    }

    pub fn checked(&self) -> Result<Program, Diagnostics> {
        poletop_language::check(&self.name, &self.text)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// A new program, a new grid model, or both. It replaces only the program that the text names, which with no `program` line
    /// is `main`. The facts that operators have put or deleted stay so.
    Deploy {
        program: Option<ProgramText>,
        /// More programs, in the same revision. That is how to change a declaration which they share.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        beside: Vec<ProgramText>,
        /// The text of each CSV file, by its name without `.csv`.
        grid: Option<BTreeMap<String, String>>,
        /// Save it even if the boards that the grid declares cannot keep the promises with its plan.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        insist: bool,
        /// For each output that it drops: a number or a column of the devices' table to hold it at, or `unwritten`.
        /// For each that some device's driver cannot write: `unwritten`. The name `*` stands for all others.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
        /// The revision that it was made from. It is refused if what it replaces has been deployed since. While there is only
        /// one program, that and the grid model count as one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
        /// The facts whose rows it may leave without effect. The name `*` stands for all, and `(all but orders)` for all but
        /// the facts, schedules and overrides that operators have saved.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        shelve: Vec<String>,
    },
    /// Adds, changes and removes rows of the grid model, as one revision or not at all. It is checked as a deploy is.
    PatchGrid {
        /// CSV text by table: a header with the key and any other columns, and then rows. One whose key is there already keeps
        /// the cells that are not given.
        #[serde(default)]
        put: BTreeMap<String, String>,
        /// The same, with the keys of the rows to remove. These go first.
        #[serde(default)]
        delete: BTreeMap<String, String>,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        insist: bool,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        shelve: Vec<String>,
    },
    /// Puts a row in force, over any others with its key. One that has no lifetime replaces the others that have none.
    Put {
        relation: String,
        #[schema(value_type = BTreeMap<String, String>)]
        row: NamedRow,
        /// After this many seconds the row ends by itself, and the row that it covered is back.
        for_s: Option<u32>,
        /// It is refused if it would cover or replace a row that was put after this revision.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
    },
    /// Puts every row of a CSV file as one revision, or none of them.
    PutFile {
        relation: String,
        /// The file name that diagnostics and the history show.
        name: String,
        /// A header that names the fact's columns, and then the rows.
        text: String,
        /// After this many seconds all the rows end together.
        for_s: Option<u32>,
    },
    /// Ends the row in force that has this key. The row that it covered, if any, is back.
    Delete {
        relation: String,
        #[schema(value_type = BTreeMap<String, String>)]
        row: NamedRow,
        /// Ends instead the row that this revision put, or with 0 the grid model's. It is refused if that row is gone.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        revision: Option<u64>,
        /// Ends every row that has this key, in force or covered.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        all: bool,
    },
    /// Deploys again a program, the grid model or both, as of a revision: by default, just before their last deploy.
    /// If it names neither, it is of `main` or else the only program, and of the grid model too while there is only one.
    Rollback {
        to: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        program: Option<ProgramName>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        grid: bool,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        shelve: Vec<String>,
    },
    /// Takes a program out of force, unless it is the only one. Its facts are kept, and a rollback brings it back.
    Remove {
        #[schema(value_type = String)]
        program: ProgramName,
        /// As for a deploy, but an output can only be left `unwritten`.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        shelve: Vec<String>,
    },
    /// Puts in force the programs, the grid model, the facts and the shadows of a backup. No revocation is undone.
    Restore {
        /// The file name that diagnostics and the history show.
        name: String,
        /// As `poletop backup` wrote it.
        text: String,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
        /// The last revision that its sender knows of. It is refused if it would undo a later change, even a lost one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
    },
    /// Checks and stores a program without running it. It is the shadow of the program that its text names.
    Shadow { program: ProgramText },
    /// Deploys the shadow that was reviewed, if that is still stored.
    Promote {
        /// Of the program that was reviewed: the first 32 hex digits of its text's BLAKE3 hash.
        fingerprint: String,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        insist: bool,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        based_on: Option<u64>,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        shelve: Vec<String>,
    },
    /// Forgets the shadow of a program: by default, of `main` or else the only one.
    Drop {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>)]
        program: Option<ProgramName>,
    },
    /// Gives a keeper's seat to another substation controller.
    ReplaceKeeper { old: String, new: String },
    /// Shuts a controller out for good. Its site moves to its standbys.
    Revoke { controller: String },
    /// Shuts an operator out for good, by the name in their certificate. What they have saved stays.
    RevokeOperator { operator: String },
    /// Shuts out old keys for good. Their names stay, and so does all that they have saved.
    RetireKeys {
        /// A controller, a gateway or an operator. With none, it is everyone's keys.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        name: Option<String>,
        /// The lowest generation of key that still counts.
        below: u32,
    },
    /// Puts the caller's signature on revocations whose own signers no longer count, so that restored keepers can take them back.
    SignAgain {
        /// For each statement that `to_sign_again` lists in the status, a signature as on a change, in hex.
        signatures: BTreeMap<String, String>,
    },
    /// Says that the gateways which hold these devices are off their wires, so that their new gateways may write to them.
    Release {
        /// Each as `table/id`. In a roll call it may name an absent gateway, or be `*` for all of those.
        devices: Vec<String>,
    },
    /// Has a `hold` command whose outcome is unknown sent once, if the rules still give it.
    SendCommand {
        /// As `table/id`.
        device: String,
        output: String,
    },
    /// Says that such a command is not to be sent, which ends its alarm.
    DismissCommand {
        /// As `table/id`.
        device: String,
        output: String,
    },
    /// Bounds a leased output, whatever the program and its fail-safe say, until it is lifted.
    Override {
        name: String,
        output: String,
        /// A number, as text.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        at_most: Option<String>,
        /// The same. It yields to any `at_most`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        at_least: Option<String>,
        /// Devices, or rows that they belong to, each as `table/id`. With none it is on every device.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        on: Vec<String>,
        /// After this many seconds the keepers lift it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        for_s: Option<u32>,
        reason: String,
        /// The facts that may hold some of its devices below `at_least`. The name `*` stands for all.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        shelve: Vec<String>,
    },
    /// The override named `stop`: every `limit` is at most 0. Send it to every keeper, since each passes it on with no leader.
    Stop { reason: String },
    /// Ends the caller's overrides of this name, but none that was given after the lift was first sent.
    Lift {
        name: String,
        /// Ends those of other operators too. Only an administrator may say so.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        force: bool,
        /// Ends only those that are listed under these ids.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        ids: Vec<String>,
        /// The caller's stops whose outcome is unknown: the reason of each, by its request's id. They end too, even if they have
        /// yet to reach the leader. With any of these, only what is listed ends.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        stops_in_doubt: BTreeMap<String, String>,
    },
    /// Replaces the spans that a file's rows cover, for the devices that it has, as one revision or not at all.
    Schedule {
        relation: String,
        /// The file name that errors and the history show.
        name: String,
        /// CSV, with the schedule's columns, `from` and `until`. Each time has its offset.
        text: String,
        /// The text is as `poletop schedule` packs a file.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        packed: bool,
        /// The rows only fill spans that have none, as those of a backup do.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        beneath: bool,
        /// The time now, in seconds since 1970. Old rows are dropped only if both this and the leader's calendar say that they have ended.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        unix_s: Option<i64>,
        /// Save it even if gateways follow saves that the keepers have lost, which they then drop.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        drops_lost: bool,
    },
    /// Withdraws every row of a schedule.
    ClearSchedule { relation: String },
}

/// What a deploy, a rollback and a promotion all say.
pub(crate) struct Terms {
    pub leave: Leave,
    pub based_on: Option<Revision>,
    pub shelve: Vec<String>,
}

/// A change's `leave`, `based_on` and `shelve`, borrowed as it is. Each variant spells them out, since serde cannot both
/// flatten a struct and refuse unknown fields.
macro_rules! terms_of {
    ($change:expr) => {
        match $change {
            Change::Deploy { leave, based_on, shelve, .. }
            | Change::PatchGrid { leave, based_on, shelve, .. }
            | Change::Rollback { leave, based_on, shelve, .. }
            | Change::Remove { leave, based_on, shelve, .. }
            | Change::Promote { leave, based_on, shelve, .. } => Some((leave, based_on, Some(shelve))),
            Change::Restore { leave, based_on, .. } => Some((leave, based_on, None)),
            _ => None,
        }
    };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client, and kept for its retries. One id is applied once.
    pub id: String,
    pub change: Change,
    pub operator: String,
    /// Over [`Change::statement`]. The driver has checked it; the keepers only keep it.
    pub signature: Vec<u8>,
    /// What the operator's key is limited to, if it is.
    pub remit: Option<Remit>,
    /// When it was first sent, if its client has said.
    pub dated: Option<Dated>,
}

/// By the calendar of the operator's machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dated {
    pub unix_ms: u64,
    /// Two dates can be put in order only if this is the same. It is 0 if the machine has no such number.
    pub machine: u64,
}

impl Request {
    /// For a driver that has no operators to tell apart.
    pub fn unsigned(id: impl Into<String>, change: Change) -> Request {
        Request {
            id: id.into(),
            change,
            operator: "operator".to_owned(),
            signature: Vec::new(),
            remit: None,
            dated: None,
        }
    }

    /// Whatever the leader's calendar reads, nothing has ended unless the operator's says so too.
    pub(crate) fn present_s(&self, leaders_s: u64) -> u64 {
        self.dated.map_or(leaders_s, |it| leaders_s.min(it.unix_ms / 1_000))
    }
}

impl Change {
    /// What a release names to answer for all the gateways that a roll call waits for.
    pub const ALL_ABSENT: &str = "*";
    /// So many ids fit one lift's statement.
    pub const MOST_LIFTED: usize = 512;

    /// Of every override that has this name.
    pub fn lift(name: impl Into<String>, force: bool) -> Change {
        Change::Lift { name: name.into(), force, ids: Vec::new(), stops_in_doubt: BTreeMap::new() }
    }

    pub fn deploy(program: Option<ProgramText>, grid: Option<&Grid>) -> Change {
        let files = |grid: &Grid| grid.sheets.iter().map(|(name, sheet)| (name.clone(), sheet.text().into())).collect();
        let (insist, leave, based_on, shelve) = (false, Leave::new(), None, Vec::new());
        Change::Deploy { program, beside: Vec::new(), grid: grid.map(files), insist, leave, based_on, shelve }
    }

    /// Of all these programs, as one revision.
    pub fn deploy_all(programs: Vec<ProgramText>, grid: Option<&Grid>) -> Change {
        let mut programs = programs.into_iter();
        let mut change = Change::deploy(programs.next(), grid);
        if let Change::Deploy { beside, .. } = &mut change {
            beside.extend(programs);
        }
        change
    }

    /// Those of the programs that it deploys, or stores as a shadow.
    pub fn texts(&self) -> Vec<&ProgramText> {
        match self {
            Change::Deploy { program, beside, .. } => program.iter().chain(beside).collect(),
            Change::Shadow { program } => vec![program],
            _ => Vec::new(),
        }
    }

    pub fn patch_grid(put: BTreeMap<String, String>, delete: BTreeMap<String, String>) -> Change {
        Change::PatchGrid { put, delete, insist: false, leave: Leave::new(), based_on: None, shelve: Vec::new() }
    }

    pub fn rollback(to: Option<u64>) -> Change {
        Change::rollback_of(None, false, to)
    }

    pub fn rollback_of(program: Option<ProgramName>, grid: bool, to: Option<u64>) -> Change {
        Change::Rollback { to, program, grid, leave: Leave::new(), based_on: None, shelve: Vec::new() }
    }

    pub fn remove(program: ProgramName) -> Change {
        Change::Remove { program, leave: Leave::new(), based_on: None, shelve: Vec::new() }
    }

    pub fn promote(fingerprint: String) -> Change {
        Change::Promote { fingerprint, insist: false, leave: Leave::new(), based_on: None, shelve: Vec::new() }
    }

    /// Of the row in force.
    pub fn delete(relation: String, row: NamedRow) -> Change {
        Change::Delete { relation, row, revision: None, all: false }
    }

    /// Says which revision a deploy, a rollback or a promotion was made from. Other changes stay as they are.
    pub fn based_on(mut self, revision: Option<u64>) -> Change {
        if let Some((_, based_on, _)) = terms_of!(&mut self) {
            *based_on = revision;
        }
        self
    }

    /// Lets a deploy, a rollback or a promotion leave the rows of these facts without effect.
    pub fn shelving(mut self, facts: Vec<String>) -> Change {
        if let Some((_, _, Some(shelve))) = terms_of!(&mut self) {
            *shelve = facts;
        }
        self
    }

    /// Allows the loss of these, and of whatever no operator has saved to hold devices.
    pub fn shelving_all_but_other_orders(self, named: &[String]) -> Change {
        self.shelving(named.iter().cloned().chain([crate::job::ALL_BUT_ORDERS.to_owned()]).collect())
    }

    pub fn shelving_all(self) -> Change {
        self.shelving(vec![ALL_OTHERS.to_owned()])
    }

    /// Makes a deploy or a promotion insist, or not. Other changes stay as they are.
    pub fn insisting(mut self, wanted: bool) -> Change {
        if let Change::Deploy { insist, .. } | Change::PatchGrid { insist, .. } | Change::Promote { insist, .. } =
            &mut self
        {
            *insist = wanted;
        }
        self
    }

    /// Says how a deploy, a rollback or a promotion is to leave outputs. Other changes stay as they are.
    pub fn leaving(mut self, outputs: Leave) -> Change {
        if let Some((leave, ..)) = terms_of!(&mut self) {
            *leave = outputs;
        }
        self
    }

    /// `None` for a change that cannot put another program in force.
    pub(crate) fn terms(&self) -> Option<Terms> {
        let (leave, based_on, shelve) = terms_of!(self)?;
        let shelve = shelve.cloned().unwrap_or_default();
        Some(Terms { leave: leave.clone(), based_on: based_on.map(Revision), shelve })
    }

    /// Whether it is refused if the boards cannot keep the promises with its plan. A rollback or a fact may be what an
    /// emergency calls for, so those are only warned of.
    pub(crate) fn must_fit(&self) -> bool {
        matches!(
            self,
            Change::Deploy { insist: false, .. }
                | Change::PatchGrid { insist: false, .. }
                | Change::Promote { insist: false, .. }
        )
    }

    pub(crate) fn is_a_restore(&self) -> bool {
        matches!(self, Change::Restore { .. })
    }

    pub(crate) fn is_shadow(&self) -> bool {
        matches!(self, Change::Shadow { .. })
    }

    pub(crate) fn is_of_a_schedule(&self) -> bool {
        matches!(self, Change::Schedule { .. } | Change::ClearSchedule { .. })
    }

    pub(crate) fn is_of_a_fact(&self) -> bool {
        matches!(self, Change::Put { .. } | Change::Delete { .. })
    }

    /// Says why it is too large to be asked for, if it is. The API also limits the size of a whole request.
    pub fn check_size(&self) -> Result<(), String> {
        let at_most = |what, bytes, limit| {
            if bytes <= limit { Ok(()) } else { Err(format!("{what} may have {limit} bytes, and this has {bytes}")) }
        };
        for program in self.texts() {
            at_most("a program", program.text.len(), MAX_PROGRAM_BYTES)?;
        }
        at_most("apart from its files, a change", self.statement("").len(), MAX_STATEMENT_BYTES)
    }

    /// The fingerprint of the program that a statement stores as the shadow, if that is what it does.
    pub fn shadow_stored_by(statement: &str) -> Option<String> {
        let (_, Change::Shadow { program }) = serde_json::from_str::<(String, Change)>(statement).ok()? else {
            return None;
        };
        program.text.get(..FINGERPRINT_DIGITS).map(str::to_owned)
    }

    /// Whether two statements ask for the same under one id. `based_on` and `shelve` only say whether a change may be saved,
    /// and the command line takes them from a preview, so a command that is repeated may have others.
    pub fn is_repeated(statement: &str, again: &str) -> bool {
        let request = |statement| {
            let (id, mut change) = serde_json::from_str::<(String, Change)>(statement).ok()?;
            if let Change::Schedule { unix_s, .. } = &mut change {
                *unix_s = None;
            }
            Some((id, change.based_on(None).shelving(Vec::new())))
        };
        statement == again || request(statement).is_some_and(|first| Some(first) == request(again))
    }

    /// What the operator signs: the id and the change as compact JSON, with each file's BLAKE3 hash in place of its
    /// text. So the history can be checked long after the files are gone.
    pub fn statement(&self, id: &str) -> String {
        let hash = |text: &str| blake3::hash(text.as_bytes()).to_string();
        let digest = |program: &ProgramText| ProgramText { name: program.name.clone(), text: hash(&program.text) };
        let hashes =
            |files: &BTreeMap<String, String>| files.iter().map(|(name, text)| (name.clone(), hash(text))).collect();
        let change = match self {
            Change::Deploy { program, beside, grid, insist, leave, based_on, shelve } => Change::Deploy {
                beside: beside.iter().map(digest).collect(),
                based_on: *based_on,
                shelve: shelve.clone(),
                leave: leave.clone(),
                insist: *insist,
                program: program.as_ref().map(digest),
                grid: grid.as_ref().map(hashes),
            },
            Change::PatchGrid { put, delete, insist, leave, based_on, shelve } => {
                Change::patch_grid(hashes(put), hashes(delete))
                    .insisting(*insist)
                    .leaving(leave.clone())
                    .based_on(*based_on)
                    .shelving(shelve.clone())
            }
            Change::Shadow { program } => Change::Shadow { program: digest(program) },
            Change::PutFile { relation, name, text, for_s } => {
                Change::PutFile { relation: relation.clone(), name: name.clone(), text: hash(text), for_s: *for_s }
            }
            Change::Restore { name, text, leave, based_on } => {
                Change::Restore { name: name.clone(), text: hash(text), leave: leave.clone(), based_on: *based_on }
            }
            &Change::Schedule { ref relation, ref name, ref text, packed, beneath, unix_s, drops_lost } => {
                Change::Schedule {
                    relation: relation.clone(),
                    name: name.clone(),
                    text: hash(text),
                    packed,
                    beneath,
                    unix_s,
                    drops_lost,
                }
            }
            Change::SignAgain { signatures } => Change::SignAgain {
                signatures: signatures
                    .iter()
                    .map(|(statement, signature)| (hash(statement), hash(signature)))
                    .collect(),
            },
            other => other.clone(),
        };
        serde_json::to_string(&(id, change)).expect("a change always encodes")
    }
}

/// Always one line, whatever the operator has put in it.
impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.in_words(&self.programs_named()))
    }
}

impl Change {
    /// Those that it names, itself or in its texts. A promotion names only a fingerprint.
    pub fn programs_named(&self) -> Vec<ProgramName> {
        match self {
            Change::Rollback { program, .. } | Change::Drop { program } => Vec::from_iter(program.clone()),
            Change::Remove { program, .. } => vec![program.clone()],
            _ => self.texts().into_iter().map(ProgramText::program).collect(),
        }
    }

    /// As in `[market] deploy market.rules`. The name `main` by itself is left out, unless that is being removed.
    pub(crate) fn in_words(&self, programs: &[ProgramName]) -> String {
        let is_shown = programs.iter().any(|name| !name.is_main() || matches!(self, Change::Remove { .. }));
        let label = if is_shown { format!("[{}] ", listed(programs)) } else { String::new() };
        printable(&format!("{label}{}", fmt::from_fn(|f| self.describe(f))))
    }

    fn describe(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Change::Deploy { program, grid, .. } => {
                let model = (grid.is_some() || program.is_none()).then_some("a grid model");
                let all = self.texts().into_iter().map(|it| it.name.as_str()).chain(model);
                write!(f, "deploy {}", Vec::from_iter(all).join(" and "))
            }
            Change::Put { relation, row, for_s: None, .. } => write!(f, "put {}", spell(relation, row)),
            Change::Put { relation, row, for_s: Some(s), .. } => write!(f, "put {} for {s} s", spell(relation, row)),
            Change::PutFile { relation, name, for_s: None, .. } => write!(f, "put {relation} from {name}"),
            Change::PutFile { relation, name, for_s: Some(s), .. } => write!(f, "put {relation} from {name} for {s} s"),
            Change::Delete { relation, row, revision, all } => {
                write!(f, "delete {}", spell(relation, row))?;
                match revision {
                    Some(0) => write!(f, " of the grid model"),
                    Some(revision) => write!(f, " of revision {revision}"),
                    None if *all => write!(f, " with all that it covers"),
                    None => Ok(()),
                }
            }
            Change::Rollback { to, program, grid, .. } => {
                let what = match (program, grid, to) {
                    (None, true, _) => " the grid model",
                    (Some(_), true, _) => " the program and the grid model",
                    (_, false, None) => " the last deploy",
                    (_, false, Some(_)) => "",
                };
                write!(f, "roll back{what}{}", to.map(|to| format!(" to revision {to}")).unwrap_or_default())
            }
            Change::Remove { .. } => write!(f, "remove the program"),
            Change::Restore { name, .. } => write!(f, "restore {name}"),
            Change::Shadow { program } => write!(f, "shadow {}", program.name),
            Change::Promote { fingerprint, .. } => write!(f, "promote the shadow program {fingerprint}"),
            Change::PatchGrid { put, delete, .. } => {
                let files =
                    [("delete", delete), ("put", put)].map(|(verb, files)| files.iter().map(move |file| (verb, file)));
                let each =
                    files.into_iter().flatten().map(|(verb, (table, text))| format!("{verb} {}", rows(table, text)));
                write!(f, "in the grid model, {}", Vec::from_iter(each).join(", and "))
            }
            Change::Override { name, output, at_most, at_least, on, for_s, reason, shelve: _ } => {
                let bounds = spell_bounds(at_least.as_deref(), at_most.as_deref());
                let on = if on.is_empty() { "every device".to_owned() } else { on.join(", ") };
                let lifetime = for_s.map(|s| format!(" for {s} s")).unwrap_or_default();
                write!(f, "override {name} ({reason}): {output} {bounds}{lifetime} on {on}")
            }
            Change::Stop { reason } => write!(f, "stop ({reason})"),
            Change::Lift { name, force, .. } => write!(f, "lift {name}{}", if *force { " by force" } else { "" }),
            Change::Schedule { relation, name, .. } => write!(f, "schedule {relation} from {name}"),
            Change::ClearSchedule { relation } => write!(f, "clear the schedule {relation}"),
            Change::Drop { .. } => write!(f, "drop the shadow program"),
            Change::ReplaceKeeper { old, new } => write!(f, "replace keeper {old} with {new}"),
            Change::Revoke { controller } => write!(f, "revoke {controller}"),
            Change::RetireKeys { name, below } => {
                write!(f, "retire {}", RetiredKeys { name: name.clone(), below: *below })
            }
            Change::RevokeOperator { operator } => write!(f, "revoke the operator {operator}"),
            Change::SignAgain { signatures } => write!(f, "sign {} again", counted(signatures.len(), "revocation")),
            Change::Release { devices } => write!(f, "release {}", devices.join(", ")),
            Change::SendCommand { device, output } => write!(f, "send the command {output} to {device}"),
            Change::DismissCommand { device, output } => write!(f, "dismiss the command {output} to {device}"),
        }?;
        let mut named = self.terms().into_iter().flat_map(|it| it.leave).filter(|(output, _)| output != ALL_OTHERS);
        named.try_for_each(|(output, how)| write!(f, ", leaving {output}={how}"))
    }
}

/// One row as it is typed, or how many there are.
fn rows(table: &str, text: &str) -> String {
    match Sheet::parse(String::new(), text.to_owned()) {
        Ok(sheet) if sheet.row_count() == 1 => spell(table, &sheet.named_row(0)),
        Ok(sheet) => format!("{} rows of {table}", sheet.row_count()),
        Err(_) => format!("rows of {table}"),
    }
}

/// A row as it is typed on the command line.
pub fn spell(relation: &str, row: &NamedRow) -> String {
    printable(&row.iter().fold(relation.to_owned(), |text, (column, value)| format!("{text} {column}={value}")))
}

//! What an operator can ask for, and the words that they sign.

use std::collections::BTreeMap;
use std::fmt;

use poletop_language::leave::{ALL_OTHERS, Leave};
use poletop_language::{Grid, MAX_PROGRAM_BYTES, NamedRow};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// A new program, a new grid model, or both. The facts that operators have put or deleted stay so.
    Deploy {
        program: Option<ProgramText>,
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
    },
    /// Adds a row to a fact, or replaces the row with its key.
    Put {
        relation: String,
        #[schema(value_type = BTreeMap<String, String>)]
        row: NamedRow,
        /// After this many seconds the row ends by itself, and any lasting row that it covered is back.
        for_s: Option<u32>,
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
    Delete {
        relation: String,
        #[schema(value_type = BTreeMap<String, String>)]
        row: NamedRow,
    },
    /// Deploys again the program and grid model of a revision: by default, those before the last deploy.
    Rollback {
        to: Option<u64>,
        /// As for a deploy.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        #[schema(value_type = BTreeMap<String, String>)]
        leave: Leave,
    },
    /// Checks and stores a program without running it.
    Shadow { program: ProgramText },
    /// Deploys the shadow program, if it is still the one that was reviewed.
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
    },
    /// Forgets the shadow program.
    Drop,
    /// Gives a keeper's seat to another substation controller.
    ReplaceKeeper { old: String, new: String },
    /// Shuts a controller out for good. Its site moves to its standbys.
    Revoke { controller: String },
    /// Shuts an operator out for good, by the name in their certificate. What they have saved stays.
    RevokeOperator { operator: String },
    /// Says that the gateways which hold these devices are off their wires, so that their new gateways may write to them.
    Release {
        /// Each as `table/id`.
        devices: Vec<String>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client, and kept for its retries. One id is applied once.
    pub id: String,
    pub change: Change,
    pub operator: String,
    /// Over [`Change::statement`]. The driver has checked it; the keepers only keep it.
    pub signature: Vec<u8>,
}

impl Request {
    /// For a driver that has no operators to tell apart.
    pub fn unsigned(id: impl Into<String>, change: Change) -> Request {
        Request { id: id.into(), change, operator: "operator".to_owned(), signature: Vec::new() }
    }
}

impl Change {
    pub fn deploy(program: Option<ProgramText>, grid: Option<&Grid>) -> Change {
        let files = |grid: &Grid| grid.sheets.iter().map(|(name, sheet)| (name.clone(), sheet.text().into())).collect();
        Change::Deploy { program, grid: grid.map(files), insist: false, leave: Leave::new() }
    }

    pub fn rollback(to: Option<u64>) -> Change {
        Change::Rollback { to, leave: Leave::new() }
    }

    /// Makes a deploy or a promotion insist, or not. Other changes stay as they are.
    pub fn insisting(mut self, wanted: bool) -> Change {
        if let Change::Deploy { insist, .. } | Change::Promote { insist, .. } = &mut self {
            *insist = wanted;
        }
        self
    }

    /// Says how a deploy, a rollback or a promotion is to leave outputs. Other changes stay as they are.
    pub fn leaving(mut self, outputs: Leave) -> Change {
        if let Change::Deploy { leave, .. } | Change::Rollback { leave, .. } | Change::Promote { leave, .. } = &mut self
        {
            *leave = outputs;
        }
        self
    }

    /// `None` for a change that cannot put another program in force.
    pub(crate) fn leave(&self) -> Option<&Leave> {
        match self {
            Change::Deploy { leave, .. } | Change::Rollback { leave, .. } | Change::Promote { leave, .. } => {
                Some(leave)
            }
            _ => None,
        }
    }

    /// Whether it is refused if the boards cannot keep the promises with its plan. A rollback or a fact may be what an
    /// emergency calls for, so those are only warned of.
    pub(crate) fn must_fit(&self) -> bool {
        matches!(self, Change::Deploy { insist: false, .. } | Change::Promote { insist: false, .. })
    }

    pub(crate) fn is_shadow(&self) -> bool {
        matches!(self, Change::Shadow { .. })
    }

    pub(crate) fn is_of_a_fact(&self) -> bool {
        matches!(self, Change::Put { .. } | Change::Delete { .. })
    }

    /// Says why it is too large to be asked for, if it is. The API also limits the size of a whole request.
    pub fn check_size(&self) -> Result<(), String> {
        let at_most = |what, bytes, limit| {
            if bytes <= limit { Ok(()) } else { Err(format!("{what} may have {limit} bytes, and this has {bytes}")) }
        };
        if let Change::Deploy { program: Some(program), .. } | Change::Shadow { program } = self {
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

    /// What the operator signs: the id and the change as compact JSON, with each file's BLAKE3 hash in place of its
    /// text. So the history can be checked long after the files are gone.
    pub fn statement(&self, id: &str) -> String {
        let hash = |text: &str| blake3::hash(text.as_bytes()).to_string();
        let digest = |program: &ProgramText| ProgramText { name: program.name.clone(), text: hash(&program.text) };
        let change = match self {
            Change::Deploy { program, grid, insist, leave } => Change::Deploy {
                leave: leave.clone(),
                insist: *insist,
                program: program.as_ref().map(digest),
                grid: grid.as_ref().map(|files| files.iter().map(|(name, text)| (name.clone(), hash(text))).collect()),
            },
            Change::Shadow { program } => Change::Shadow { program: digest(program) },
            Change::PutFile { relation, name, text, for_s } => {
                Change::PutFile { relation: relation.clone(), name: name.clone(), text: hash(text), for_s: *for_s }
            }
            other => other.clone(),
        };
        serde_json::to_string(&(id, change)).expect("a change always encodes")
    }
}

/// Always one line, whatever the operator has put in it.
impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&printable(&fmt::from_fn(|f| self.describe(f)).to_string()))
    }
}

impl Change {
    fn describe(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Change::Deploy { program: None, .. } => write!(f, "deploy a grid model"),
            Change::Deploy { program: Some(program), grid: None, .. } => write!(f, "deploy {}", program.name),
            Change::Deploy { program: Some(program), .. } => write!(f, "deploy {} and a grid model", program.name),
            Change::Put { relation, row, for_s: None } => write!(f, "put {}", spell(relation, row)),
            Change::Put { relation, row, for_s: Some(s) } => write!(f, "put {} for {s} s", spell(relation, row)),
            Change::PutFile { relation, name, for_s: None, .. } => write!(f, "put {relation} from {name}"),
            Change::PutFile { relation, name, for_s: Some(s), .. } => write!(f, "put {relation} from {name} for {s} s"),
            Change::Delete { relation, row } => write!(f, "delete {}", spell(relation, row)),
            Change::Rollback { to: None, .. } => write!(f, "roll back the last deploy"),
            Change::Rollback { to: Some(revision), .. } => write!(f, "roll back to revision {revision}"),
            Change::Shadow { program } => write!(f, "shadow {}", program.name),
            Change::Promote { fingerprint, .. } => write!(f, "promote the shadow program {fingerprint}"),
            Change::Drop => write!(f, "drop the shadow program"),
            Change::ReplaceKeeper { old, new } => write!(f, "replace keeper {old} with {new}"),
            Change::Revoke { controller } => write!(f, "revoke {controller}"),
            Change::RevokeOperator { operator } => write!(f, "revoke the operator {operator}"),
            Change::Release { devices } => write!(f, "release {}", devices.join(", ")),
        }?;
        let mut named = self.leave().into_iter().flatten().filter(|(output, _)| *output != ALL_OTHERS);
        named.try_for_each(|(output, how)| write!(f, ", leaving {output}={how}"))
    }
}

/// A row as it is typed on the command line.
pub fn spell(relation: &str, row: &NamedRow) -> String {
    printable(&row.iter().fold(relation.to_owned(), |text, (column, value)| format!("{text} {column}={value}")))
}

//! The record as a folder of files that anyone's tools can read. `docs/reports.md` lists them.

mod load;
mod save;
mod spans;

use std::collections::BTreeMap;

use poletop_plan::Revision;
use serde::{Deserialize, Serialize};

use crate::{CommandSpell, Episode, FaultKind, FieldRecord, Obedience, Offer, Run, Source, Totals};

/// `run.json`: all that has no file of its own.
#[derive(Serialize, Deserialize)]
struct RunFile {
    /// `run.zero` again, in the unit of the CSV files.
    second_0_at_s: f64,
    run: Run,
    #[serde(default)]
    commands: Vec<CommandSpell>,
    #[serde(default)]
    commands_in_doubt: Vec<CommandSpell>,
    #[serde(default)]
    obedience: Obedience,
    #[serde(default)]
    field: FieldRecord,
    episodes: Vec<Episode>,
    #[serde(default)]
    offers: Vec<Offer>,
    #[serde(default)]
    frozen: crate::Spans,
    totals: Totals,
    /// The file name of each revision's program, and the revision whose folder has each of its sheets.
    revisions: Vec<RevisionFiles>,
}

/// A fact changes one small sheet of a large grid, so a sheet is stored only by the first revision that has it.
#[derive(Serialize, Deserialize)]
struct RevisionFiles {
    revision: Revision,
    program: String,
    #[serde(default)]
    beside: Vec<poletop_scenario::ProgramText>,
    sheets: BTreeMap<String, Revision>,
}

const WRITES: [&str; 10] =
    ["at_s", "output", "device", "controller", "revision", "version", "value", "source", "outcome", "expires_s"];
/// The column `outcome` of every write. Older builds also recorded writes that came too late to have any effect.
const APPLIED: &str = "applied";
type WriteRow<'a> = (&'a str, &'a str, &'a str, &'a str, Revision, u64, &'a str, Source, &'a str, &'a str);

const OPERATOR: [&str; 7] = ["sent_s", "answered_s", "do", "what", "outcome", "revision", "request"];
type OperatorRow<'a> = (&'a str, &'a str, &'a str, &'a str, &'a str, Option<Revision>, &'a str);

const FAULTS: [&str; 3] = ["at_s", "do", "controller"];
type FaultRow<'a> = (&'a str, FaultKind, &'a str);

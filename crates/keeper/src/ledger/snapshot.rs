//! The ledger at one moment, as operators read it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_language::{Diagnostics, Grid, Kind, NamedRow, Program};
use poletop_plan::Revision;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Content, Fact, Ledger, Line, declared_fact};
use crate::ProgramText;
use crate::job::key_of;

/// It shares nearly all its memory with the ledger. Working through it is for another thread than the keeper's.
pub struct Snapshot {
    pub revision: Revision,
    content: Arc<Content>,
    history: Vec<Arc<Line>>,
    certificates: Vec<Arc<[u8]>>,
    time: Duration,
}

/// One line of the audit trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    pub revision: u64,
    /// By the leader's calendar, which nothing checks.
    pub unix_s: u64,
    /// Empty for what the keepers did by themselves.
    pub operator: String,
    pub what: String,
    /// What the operator signed.
    pub statement: String,
    /// In hex, with the operator's certificate after it.
    #[serde(with = "hex::serde")]
    #[schema(value_type = String)]
    pub signature: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FactRow {
    pub relation: String,
    #[schema(value_type = BTreeMap<String, String>)]
    pub row: NamedRow,
    /// The revision that put it. The grid model's own rows have none.
    pub revision: Option<u64>,
    pub ends_in_s: Option<u64>,
    /// False while the program in force does not declare the fact.
    pub in_use: bool,
}

impl Record {
    pub(super) const SIGNATURE_BYTES: usize = 64;

    pub(crate) fn by_keepers(revision: Revision, unix_s: u64, what: String) -> Record {
        let (operator, statement, signature) = Default::default();
        Record { revision: revision.0, unix_s, operator, what, statement, signature }
    }
}

impl Ledger {
    pub fn snapshot(&self, time: Duration) -> Snapshot {
        let (history, certificates) = (self.history.clone(), self.certificates.clone());
        Snapshot { revision: self.revision, content: self.content.clone(), history, certificates, time }
    }
}

impl Snapshot {
    /// Oldest first.
    pub fn history(&self) -> impl DoubleEndedIterator<Item = Record> {
        self.history.iter().map(|line| {
            let mut record = line.record.clone();
            record.signature.extend(self.certificates.get(line.certificate).into_iter().flat_map(|bytes| bytes.iter()));
            record
        })
    }

    pub fn program(&self) -> Option<&ProgramText> {
        self.content.deploys.last().map(|deploy| &*deploy.program)
    }

    pub fn shadow(&self) -> Option<&ProgramText> {
        self.content.shadow.as_ref().map(|(_, program)| &**program)
    }

    /// The program in force, and its grid with the facts applied: what a reference run takes.
    pub fn in_force(&self) -> Result<(Program, Grid), Diagnostics> {
        let (program, model) = self.content.open()?;
        let grid = self.content.apply_facts(&program, model)?;
        Ok((program, grid))
    }

    /// Every row of every fact, by relation and key.
    pub fn facts(&self) -> Vec<FactRow> {
        let Ok((program, model)) = self.content.open() else { return Vec::new() };
        let mut rows = BTreeMap::new();
        for relation in program.relations.iter().filter(|relation| relation.kind == Kind::Fact) {
            let Some(sheet) = model.sheets.get(&relation.name) else { continue };
            for line in 0..sheet.row_count() {
                let cell = |name: &String| Some((name.clone(), sheet.cell(line, sheet.column(name)?).to_owned()));
                let row: NamedRow = relation.columns.iter().filter_map(|column| cell(&column.name)).collect();
                let (name, key) = (relation.name.clone(), key_of(relation, &row));
                let row = FactRow { relation: name.clone(), row, revision: None, ends_in_s: None, in_use: true };
                rows.insert((name, key), Some(row));
            }
        }
        for fact in &self.content.facts {
            rows.insert((fact.relation.clone(), fact.key.clone()), self.row_of(fact, &program));
        }
        rows.into_values().flatten().collect()
    }

    fn row_of(&self, fact: &Fact, program: &Program) -> Option<FactRow> {
        Some(FactRow {
            relation: fact.relation.clone(),
            row: fact.row.clone()?,
            revision: Some(fact.revision.0),
            ends_in_s: fact.ends.map(|ends| ends.saturating_sub(self.time).as_secs()),
            in_use: declared_fact(program, &fact.relation).is_some(),
        })
    }
}

//! Format 2 of a keeper's disk, as commit 88b231a wrote it, and what it is in format 3.
//!
//! It kept only the name of whoever was revoked. But its history was never trimmed, and has each signed order.

use std::collections::{BTreeMap, VecDeque};

use crate::whole;
use serde::Deserialize;

use super::format3::{
    self as next, Contact, Deploy, Fact, Hash, Incarnation, Model, Program, Revision, Row, Saving, Seat,
};

pub const KEY: &str = "poletop keeper disk 2";

#[derive(Deserialize)]
struct Ledger {
    era: u64,
    term: u64,
    index: u64,
    founder: Incarnation,
    voters: Vec<Seat>,
    outgoing: Vec<Seat>,
    revision: Revision,
    confirmed: Revision,
    loss: Option<(Revision, Revision)>,
    content: Content,
    warned: Vec<String>,
    history: Vec<(Record, usize)>,
    certificates: Vec<Vec<u8>>,
    saved: BTreeMap<String, usize>,
    refusals: VecDeque<Refusal>,
}

#[derive(Deserialize)]
struct Content {
    deploys: Vec<Deploy>,
    models: BTreeMap<Hash, Model>,
    facts: Vec<Fact>,
    shadow: Option<(Revision, Program)>,
    keepers: Vec<Contact>,
    revoked: Vec<String>,
    revoked_operators: Vec<String>,
    planned: Revision,
    lineage: BTreeMap<u64, Revision>,
}

#[derive(Deserialize)]
struct Record {
    revision: Revision,
    unix_s: u64,
    operator: String,
    what: String,
    statement: String,
    #[serde(with = "hex::serde")]
    signature: Vec<u8>,
}

#[derive(Deserialize)]
struct Refusal {
    id: String,
    statement: String,
    reason: String,
}

#[derive(Deserialize)]
enum Step {
    Mark,
    Save(Saving<Saved>),
    Refuse(Refusal),
    Lose { seen: Revision, unix_s: u64 },
    Seat(Vec<Seat>),
    Unseat,
    Confirm(Revision),
}

#[derive(Deserialize)]
struct Saved {
    id: Option<String>,
    record: Record,
    edit: Edit,
}

#[derive(Deserialize)]
enum Edit {
    Deploy { program: Program, model: Option<Model> },
    Restore(Revision),
    Promote,
    Shadow(Option<Program>),
    Fact(Fact),
    Forget { relation: String, key: Row },
    End(Vec<Revision>),
    Keepers(Vec<Contact>),
    Revoke(String),
    RevokeOperator(String),
}

pub fn ledger(bytes: &[u8]) -> Option<next::Ledger> {
    let old: Ledger = whole(bytes)?;
    let order = |verb: &str, field: &str, name: &String| {
        let change = serde_json::json!({ "do": verb, field: name });
        old.history.iter().find_map(|(record, certificate)| {
            let (request, asked): (String, serde_json::Value) = serde_json::from_str(&record.statement).ok()?;
            let signature = [&record.signature[..], old.certificates.get(*certificate)?].concat();
            (asked == change).then(|| (record.revision, next::Revocation { name: name.clone(), request, signature }))
        })
    };
    let Content { deploys, models, facts, shadow, keepers, revoked, revoked_operators, planned, lineage } = old.content;
    let revoked = revoked.iter().map(|name| Some(order("revoke", "controller", name)?.1)).collect::<Option<_>>()?;
    let operators = revoked_operators.iter().filter_map(|name| order("revoke_operator", "operator", name));
    let operator_revocations = operators.collect();

    let mut previous = 0;
    let line = |(record, certificate): (Record, usize)| {
        let previous = std::mem::replace(&mut previous, record.revision);
        (next::Record { previous, ..record.into() }, certificate)
    };
    let dropped = BTreeMap::new();
    Some(next::Ledger {
        era: old.era,
        term: old.term,
        index: old.index,
        founder: old.founder,
        voters: old.voters,
        outgoing: old.outgoing,
        revision: old.revision,
        confirmed: old.confirmed,
        loss: old.loss,
        content: next::Content {
            goes_by_present_keys: true,
            deploys,
            models,
            facts,
            shadow,
            dropped,
            keepers,
            revoked,
            revoked_operators,
            planned,
            lineage,
        },
        warned: old.warned,
        history: old.history.into_iter().map(line).collect(),
        certificates: old.certificates,
        saved: old.saved,
        refusals: old.refusals.into_iter().map(Into::into).collect(),
        custody: next::Custody::default(),
        operator_revocations,
    })
}

pub fn step(bytes: &[u8]) -> Option<next::Step> {
    Some(match whole(bytes)? {
        Step::Mark => next::Step::Mark,
        Step::Save(Saving { changes, lineage_removed, lineage_added, keepers, warned }) => {
            let changes = changes.into_iter().map(Into::into).collect();
            next::Step::Save(Saving { changes, lineage_removed, lineage_added, keepers, warned })
        }
        Step::Refuse(refusal) => next::Step::Refuse(refusal.into()),
        Step::Lose { seen, unix_s } => next::Step::Lose { seen, unix_s },
        Step::Seat(voters) => next::Step::Seat(voters),
        Step::Unseat => next::Step::Unseat,
        Step::Confirm(revision) => next::Step::Confirm(revision),
    })
}

impl From<Saved> for next::Saved {
    fn from(Saved { id, record, edit }: Saved) -> next::Saved {
        let edit = match edit {
            Edit::Deploy { program, model } => next::Edit::Deploy { program, model },
            Edit::Restore(revision) => next::Edit::Restore(revision),
            Edit::Promote => next::Edit::Promote,
            Edit::Shadow(program) => next::Edit::Shadow(program),
            Edit::Fact(fact) => next::Edit::Fact(fact),
            Edit::Forget { relation, key } => next::Edit::Forget { relation, key },
            Edit::End(revisions) => next::Edit::End(revisions),
            Edit::Keepers(keepers) => next::Edit::Keepers(keepers),
            Edit::Revoke(name) => {
                let (request, signature) = (id.clone().unwrap_or_default(), record.signature.clone());
                next::Edit::Revoke(next::Revocation { name, request, signature })
            }
            Edit::RevokeOperator(name) => next::Edit::RevokeOperator(name),
        };
        next::Saved { id, record: record.into(), edit }
    }
}

impl From<Record> for next::Record {
    fn from(Record { revision, unix_s, operator, what, statement, signature }: Record) -> next::Record {
        next::Record { revision, previous: 0, unix_s, operator, what, statement, signature }
    }
}

impl From<Refusal> for next::Refusal {
    fn from(Refusal { id, statement, reason }: Refusal) -> next::Refusal {
        next::Refusal { id, statement_hash: blake3::hash(statement.as_bytes()).to_string(), reason }
    }
}

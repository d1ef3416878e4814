//! Makes today's ledger from that of the last release. This is the one place to mend when a type of the ledger changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_language::Relation;
use poletop_plan::earlier::{all, command, device, node, number, revocation, state};
use poletop_plan::{Contact, OperatorRevocation, Revision};

use super::content::Deploy;
use super::facts::{declared_facts, key_of};
use super::{
    Content, Custody, DroppedOutput, Fact, GridModel, Hold, Incarnation, Ledger, LeftDevice, Loss, Record, Refusal,
    Seat, Seats, Tip,
};
use crate::ProgramText;
use crate::formats::format3 as old;

/// `None` if it has a number that no build could have written.
pub fn upgrade(old: old::Ledger) -> Option<Ledger> {
    let incarnation = |bytes| Incarnation(u64::from_le_bytes(bytes));
    let seat = |(keeper, holder)| Seat { keeper: contact(keeper), holder: incarnation(holder) };
    let seats = |old: Vec<old::Seat>| old.into_iter().map(seat).collect();
    let refusal = |old::Refusal { id, statement_hash, reason }| Refusal { id, statement_hash, reason };
    let of_an_operator = |(revision, old::Revocation { name, request, signature })| {
        (Revision(revision), OperatorRevocation { operator: name, request, signature })
    };
    let mut ledger = Ledger {
        roster: Default::default(),
        tip: Tip { era: old.era, term: old.term, index: old.index },
        founder: incarnation(old.founder),
        seats: Seats { voters: seats(old.voters), outgoing: seats(old.outgoing) },
        revision: Revision(old.revision),
        confirmed: Revision(old.confirmed),
        loss: old.loss.map(|(kept, seen)| Loss { kept: Revision(kept), seen: Revision(seen) }),
        content: Arc::new(content(old.content)?),
        warned: old.warned,
        history: Vec::new(),
        certificates: Vec::new(),
        saved: old.saved,
        refusals: old.refusals.into_iter().map(refusal).collect(),
        custody: Arc::new(custody(old.custody)?),
        operator_revocations: old.operator_revocations.into_iter().map(of_an_operator).collect(),
        permit_offset: 0,
        restored_in: None,
        overrides: Arc::default(),
        schedules: Arc::default(),
        instalments: Vec::new(),
    };
    for (record, certificate) in old.history {
        let old::Record { revision, previous, unix_s, operator, what, statement, mut signature } = record;
        signature.extend(old.certificates.get(certificate)?);
        ledger.record(Record { revision, previous, unix_s, operator, what, statement, signature });
    }
    Some(ledger)
}

fn content(old: old::Content) -> Option<Content> {
    let program = |(name, text)| Arc::new(ProgramText { name, text });
    let models = old.models.into_iter().map(|(hash, it)| (hash, Arc::new(model(hash, it.files))));
    let models = BTreeMap::from_iter(models);
    let deploy = |it: old::Deploy| {
        Deploy::new(Revision(it.revision), program(it.program), models.get(&it.model).map_or(it.model, |it| it.hash))
    };
    let deploys = Vec::from_iter(old.deploys.into_iter().map(deploy));
    let in_force = deploys.last().filter(|_| old.goes_by_present_keys).and_then(|deploy| deploy.checked().ok());
    let fact = |old::Fact { revision, relation, key, row, ends }| {
        let fact = Fact { revision: Revision(revision), relation, key, row, ends, operator: String::new() };
        match in_force.iter().flat_map(declared_facts).find(|declared| declared.name == fact.relation) {
            Some(declared) => with_the_key_of(declared, fact).map(Arc::new),
            None => Some(Arc::new(fact)),
        }
    };
    Some(Content {
        deploys,
        models: models.into_values().map(|model| (model.hash, model)).collect(),
        patched: Arc::default(),
        facts: old.facts.into_iter().filter_map(fact).collect(),
        shadow: old.shadow.map(|(revision, text)| (Revision(revision), program(text))),
        dropped: all(old.dropped, |(name, output)| Some((name, Arc::new(dropped(output)?))))?,
        keepers: old.keepers.into_iter().map(contact).collect(),
        revoked: old.revoked.into_iter().map(revocation).collect(),
        revoked_operators: old.revoked_operators,
        planned: Revision(old.planned),
        lineage: Arc::new(old.lineage.into_iter().map(|(hash, since)| (hash, Revision(since))).collect()),
    })
}

/// Earlier releases separated cells only by commas. A file whose header has none must now say so, if it has another separator.
///
/// The model then needs a new hash, since keepers that have the same one take themselves to have the same text.
fn model(hash: old::Hash, mut files: BTreeMap<String, String>) -> GridModel {
    let mut is_changed = false;
    for text in files.values_mut() {
        let body = text.trim_start_matches('\u{feff}');
        let header = body.split(['\r', '\n']).find(|line| !line.trim().is_empty()).unwrap_or_default();
        if header.trim_start_matches('"').starts_with("sep=") || header.contains([';', '\t']) && !header.contains(',') {
            (*text, is_changed) = (format!("sep=,\n{body}"), true);
        }
    }
    if is_changed { GridModel::new(files) } else { GridModel::with_hash(hash, files) }
}

/// Today a put or a delete covers rows by the key that it was made with. In the first releases it went by that of the program
/// in force, and a delete that lacked any of those columns covered nothing.
fn with_the_key_of(declared: &Relation, mut fact: Fact) -> Option<Fact> {
    match &fact.row {
        Some(row) => fact.key.extend(key_of(declared, row)),
        None => fact.key = Some(key_of(declared, &fact.key)).filter(|key| key.len() == declared.key_len)?,
    }
    Some(fact)
}

fn dropped(old::DroppedOutput { name, table, columns, since, devices }: old::DroppedOutput) -> Option<DroppedOutput> {
    let devices = all(devices, |(id, home, failsafe)| {
        Some(LeftDevice { id: id.into(), site: node(home).home_site(), failsafe: number(failsafe)? })
    })?;
    Some(DroppedOutput { name, table, columns, since: Revision(since), devices })
}

fn custody(old: old::Custody) -> Option<Custody> {
    let hold = |(name, (gateway, since)): (_, (String, _))| (device(name), Hold { gateway: gateway.into(), since });
    let handed_over = |(number, row)| Some((number, state(row)?));
    Some(Custody {
        roll_call: Default::default(),
        writers: old.writers.into_iter().map(node).collect(),
        holds: old.holds.into_iter().map(hold).collect(),
        states: all(old.states, |(name, states)| Some((device(name), all::<_, _, Vec<_>>(states, handed_over)?)))?,
        unclaimed: old.unclaimed.into_iter().map(device).collect(),
        commands: all(old.commands, |(name, (speaker, sent))| {
            Some((device(name), (node(speaker), all(sent, command)?)))
        })?,
    })
}

fn contact((name, address): old::Contact) -> Contact {
    Contact { name: name.into(), address: address.into() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::facts::stacks;

    /// Of a release that wrote so many bytes after its ledger, with one deploy.
    fn stored(tail: usize, program: &str, notes: &str) -> old::Content {
        let shortest = (0..200).find(|&bytes| old::ledger(&vec![0; bytes]).is_some()).unwrap();
        let mut content = (shortest + tail..200).find_map(|bytes| old::ledger(&vec![0; bytes])).unwrap().content;
        content.deploys.push(old::Deploy { revision: 9, program: ("a.rules".into(), program.into()), model: [1; 32] });
        content.models.insert([1; 32], old::Model { hash: [1; 32], files: [("notes".into(), notes.into())].into() });
        content
    }

    #[test]
    fn a_stored_file_of_one_column_has_one_column_still() {
        let grid = content(stored(0, "", "From the GIS; do not edit\nSurveyed\n")).unwrap().model().unwrap().grid();
        assert!(grid.is_ok_and(|grid| grid.sheets["notes"].row(0).eq(["Surveyed"])));
    }

    #[test]
    fn the_same_rows_are_in_force_as_under_the_release_that_widened_their_key() {
        for (tail, in_force) in [(0, 2), (1, 1)] {
            let mut old = stored(tail, "fact cap(id: number, why: text; kw: number) everywhere.", "id\n");
            for (revision, why) in [(2, "contract"), (3, "test")] {
                let row = old::Row::from([("id", "1"), ("why", why), ("kw", "5")].map(|it| (it.0.into(), it.1.into())));
                let key = [("id".into(), crate::ledger::facts::spelt(None, "id", "1"))].into();
                let ends = (why == "test").then_some(std::time::Duration::MAX);
                old.facts.push(old::Fact { revision, relation: "cap".into(), key, row: Some(row), ends });
            }
            let new = content(old).unwrap();
            let (program, grid) = new.open().unwrap();
            assert_eq!(stacks(declared_facts(&program).next().unwrap(), &grid, &new.facts).len(), in_force);
        }
    }
}

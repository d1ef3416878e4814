//! Makes today's ledger from that of the last release. This is the one place to mend when a type of the ledger changes.

use std::sync::Arc;

use poletop_plan::earlier::{all, command, device, node, number, revocation, state};
use poletop_plan::{Contact, OperatorRevocation, Revision};

use super::content::Deploy;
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
    let deploy = |it: old::Deploy| Deploy::new(Revision(it.revision), program(it.program), it.model);
    let model = |(hash, old::Model { files, .. })| (hash, Arc::new(GridModel::with_hash(hash, files)));
    let fact = |old::Fact { revision, relation, key, row, ends }| {
        Arc::new(Fact { revision: Revision(revision), relation, key, row, ends, operator: String::new() })
    };
    Some(Content {
        deploys: old.deploys.into_iter().map(deploy).collect(),
        models: old.models.into_iter().map(model).collect(),
        patched: Arc::default(),
        facts: old.facts.into_iter().map(fact).collect(),
        shadow: old.shadow.map(|(revision, text)| (Revision(revision), program(text))),
        dropped: all(old.dropped, |(name, output)| Some((name, Arc::new(dropped(output)?))))?,
        keepers: old.keepers.into_iter().map(contact).collect(),
        revoked: old.revoked.into_iter().map(revocation).collect(),
        revoked_operators: old.revoked_operators,
        planned: Revision(old.planned),
        lineage: Arc::new(old.lineage.into_iter().map(|(hash, since)| (hash, Revision(since))).collect()),
    })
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
        states: all(old.states, |(name, states)| Some((device(name), all(states, handed_over)?)))?,
        unclaimed: old.unclaimed.into_iter().map(device).collect(),
        commands: all(old.commands, |(name, (speaker, sent))| {
            Some((device(name), (node(speaker), all(sent, command)?)))
        })?,
    })
}

fn contact((name, address): old::Contact) -> Contact {
    Contact { name: name.into(), address: address.into() }
}

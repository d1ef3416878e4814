//! Makes today's ledger from that of the last earlier format. Mend it when a type of the ledger changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_earlier::keeper::format4 as old;
use poletop_plan::directive::Subject;
use poletop_plan::earlier::{
    all, command, device, node, number, operator_revocation, piece, revocation, state, subject, terms,
};
use poletop_plan::kept::{Declaration, Drops, Series};
use poletop_plan::{Contact, ProgramName, Revision};

use super::catalogue::{Catalogue, Shadow};
use super::content::Deploy;
use super::{
    Content, Custody, DroppedOutput, Fact, GridModel, Hold, Incarnation, Ledger, LeftDevice, Loss, Numbering,
    Overrides, Record, Refusal, SavedOverride, Seat, Seats, Tip,
};
use crate::ProgramText;

/// `None` if it has a number that no build could have written.
pub fn upgrade(old: old::Ledger) -> Option<Ledger> {
    let incarnation = |bytes| Incarnation(u64::from_le_bytes(bytes));
    let seat = |(keeper, holder)| Seat { keeper: contact(keeper), holder: incarnation(holder) };
    let seats = |old: Vec<old::Seat>| old.into_iter().map(seat).collect();
    let refusal = |old::Refusal { id, statement_hash, reason }| Refusal { id, statement_hash, reason };
    let of_an_operator = |(revision, old)| (Revision(revision), operator_revocation(old));
    let dropped_states = drops(&old.custody).map(|(declaration, _, revision)| (declaration, revision)).collect();
    let planned = Revision(old.content.planned);
    let mut ledger = Ledger {
        roster: Default::default(),
        tip: Tip { era: old.era, term: old.term, index: old.index },
        founder: incarnation(old.founder),
        seats: Seats { voters: seats(old.voters), outgoing: seats(old.outgoing) },
        revision: Revision(old.revision),
        confirmed: Revision(old.confirmed),
        loss: old.loss.map(|(kept, seen)| Loss { kept: Revision(kept), seen: Revision(seen) }),
        content: Arc::new(content(old.content, dropped_states)?),
        warned: old.warned,
        history: Vec::new(),
        certificates: Vec::new(),
        saved: old.saved,
        refusals: old.refusals.into_iter().map(refusal).collect(),
        custody: Arc::new(custody(old.custody, planned)?),
        operator_revocations: old.operator_revocations.into_iter().map(of_an_operator).collect(),
        permit_offset: old.permit_offset,
        restored_in: old.restored_in,
        overrides: Arc::new(overrides(old.overrides)?),
        schedules: Arc::new(old.schedules.into()),
        // Gateways have slices that came with no manifests, and only a numbered one travels alone.
        numbering: Numbering { number: 1, ..Numbering::default() },
        instalments: Vec::new(),
    };
    old.history.into_iter().for_each(|old| ledger.record(record(old)));
    list_the_latest_lifts(&mut ledger);
    Some(ledger)
}

/// A gateway that was off during a lift may yet come back with the override, which has no position.
fn list_the_latest_lifts(ledger: &mut Ledger) {
    let lines = ledger.history.iter().map(|line| &line.record);
    let asked = Vec::from_iter(lines.map(|line| Subject::of(&line.operator, &line.statement)));
    let overrides = Arc::make_mut(&mut ledger.overrides);
    let (known, lifted) = (BTreeSet::from_iter(&asked), overrides.lifted.clone());
    let unrecorded = lifted.iter().filter(|it| !known.contains(it));
    unrecorded.chain(asked.iter().filter(|it| lifted.contains(it))).for_each(|&it| overrides.list_by_name(it));
}

fn record(old::Record { revision, previous, unix_s, operator, what, statement, signature }: old::Record) -> Record {
    Record { revision, previous, unix_s, operator, what, statement, signature }
}

fn content(old: old::Content, dropped_states: Drops) -> Option<Content> {
    let program = |(name, text)| Arc::new(ProgramText { name, text });
    let (mut programs, mut deploys) = (Catalogue::default(), Vec::<Deploy>::new());
    for old::Deploy { revision, program: text, model, is_patch } in old.deploys {
        let (revision, text) = (Revision(revision), program(text));
        let is_of_the_grid = is_patch || deploys.last().is_none_or(|last| last.model != model);
        if !is_of_the_grid || programs.text_of(&ProgramName::MAIN) != Some(&text) {
            programs.deploy(revision, [(ProgramName::MAIN, Some(text))].into());
        }
        deploys.push(Deploy { revision, model, is_of_the_grid, is_patch });
    }
    let shadow = |(revision, text)| (ProgramName::MAIN, Shadow { revision: Revision(revision), text: program(text) });
    programs.shadows.extend(old.shadow.map(shadow));
    let model = |(hash, old): (_, old::Model)| (hash, Arc::new(GridModel::with_hash(hash, old.files)));
    let fact = |old::Fact { revision, relation, key, row, ends, operator }| {
        Arc::new(Fact { revision: Revision(revision), relation, key, row, ends, operator })
    };
    Some(Content {
        deploys,
        programs,
        models: old.models.into_iter().map(model).collect(),
        patched: old.patched.into(),
        facts: old.facts.all.into_iter().map(fact).collect(),
        dropped: all(old.dropped, |(name, output)| Some((name, Arc::new(dropped(output)?))))?,
        dropped_states,
        keepers: old.keepers.into_iter().map(contact).collect(),
        revoked: old.revoked.into_iter().map(revocation).collect(),
        revoked_operators: old.revoked_operators,
        planned: Revision(old.planned),
        switched: Revision(0),
        // So that every slice gets a new revision, and replaces the assignments of the earlier release, whose rules cannot be run.
        lineage: Arc::default(),
    })
}

fn dropped(old::DroppedOutput { name, table, columns, since, devices }: old::DroppedOutput) -> Option<DroppedOutput> {
    let devices = all(devices, |(id, home, failsafe)| {
        Some(LeftDevice {
            id: id.into(),
            site: node(home).home_site(),
            failsafe: number(failsafe)?,
            since: Revision(since),
        })
    })?;
    Some(DroppedOutput { name, table, columns, since: Revision(since), stop: Default::default(), devices })
}

/// Each with the permit's number and the revision of its deploy. It was stored as a row of a device with no id, named `name(columns)`.
fn drops(old: &old::Custody) -> impl Iterator<Item = (Declaration, u64, Revision)> {
    let rows = old.states.iter().filter(|((_, id), _)| id.is_empty()).flat_map(|(_, rows)| rows);
    rows.filter_map(|(number, row)| {
        let (name, columns) = row.name.strip_suffix(')')?.split_once('(')?;
        let revision = Revision(row.columns.last()?.1.try_into().ok()?);
        Some((Declaration::of(&row.device.0, name, columns.split(',')), *number, revision))
    })
}

fn custody(mut old: old::Custody, planned: Revision) -> Option<Custody> {
    let hold = |(name, (gateway, since)): (_, (String, _))| {
        (device(name), Hold { gateway: gateway.into(), since, revision: Revision(0) })
    };
    let dropped_at = BTreeMap::from_iter(drops(&old).map(|(declaration, number, _)| (declaration, number)));
    let copies = |(name, rows)| {
        let mut rows: Vec<_> = all(rows, |(number, row)| state(row, number, planned))?;
        rows.retain(|row| dropped_at.get(&row.declaration()).is_none_or(|&it| it <= row.stamp.permit_number()));
        Some((device(name), rows))
    };
    old.states.retain(|(_, id), _| !id.is_empty());
    Some(Custody {
        roll_call: old.roll_call.into(),
        writers: old.writers.into_iter().map(node).collect(),
        holds: old.holds.into_iter().map(hold).collect(),
        states: all(old.states, copies)?,
        series: Series::default(),
        unclaimed: old.unclaimed.into_iter().map(device).collect(),
        commands: all(old.commands, |(name, (speaker, sent))| {
            Some((device(name), (node(speaker), all(sent, command)?)))
        })?,
    })
}

fn overrides(old: old::Overrides) -> Option<Overrides> {
    let saved = |(name, old): (_, old::SavedOverride)| {
        let saved = SavedOverride {
            terms: terms(old.terms)?.into(),
            since_unix_s: old.since_unix_s,
            ends: old.ends,
            pieces: all(old.pieces, |old| piece(old).map(Arc::new))?,
            as_of: Revision(old.as_of),
            saved: None,
        };
        Some((subject(name), Arc::new(saved)))
    };
    Some(Overrides {
        in_force: all(old.in_force, saved)?,
        lifted: old.lifted.into_iter().map(subject).collect(),
        unnumbered: old.unnumbered.into_iter().map(record).collect(),
        ..Overrides::default()
    })
}

fn contact((name, address): old::Contact) -> Contact {
    Contact { name: name.into(), address: address.into() }
}

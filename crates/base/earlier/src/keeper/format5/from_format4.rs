//! What a ledger of format 4 is in format 5.

use super::overrides::by_number;
use super::*;
use crate::keeper::format4 as old;

impl From<old::Ledger> for Ledger {
    fn from(old: old::Ledger) -> Ledger {
        let drops = Vec::from_iter(drops(&old.custody));
        let planned = old.content.planned;
        LedgerOf {
            era: old.era,
            term: old.term,
            index: old.index,
            founder: old.founder,
            voters: old.voters,
            outgoing: old.outgoing,
            revision: old.revision,
            confirmed: old.confirmed,
            loss: old.loss,
            content: content(old.content, drops.iter().map(|&(state, _, revision)| (state, revision)).collect()),
            warned: old.warned,
            overrides: overrides(old.overrides, &old.history),
            history: old.history,
            saved: old.saved,
            refusals: old.refusals,
            custody: custody(old.custody, &drops.iter().map(|&(state, number, _)| (state, number)).collect(), planned),
            operator_revocations: old.operator_revocations,
            permit_offset: old.permit_offset,
            restored_in: old.restored_in,
            schedules: old.schedules,
            // Gateways have slices that came with no manifests, and only a numbered one travels alone.
            numbering: Numbering { number: 1, ..Numbering::default() },
            ..Ledger::default()
        }
    }
}

fn content(old: old::Content, dropped_states: BTreeMap<Declaration, Revision>) -> Content {
    let (mut programs, mut deploys) = (Catalogue::default(), Vec::<Deploy>::new());
    for old::Deploy { revision, program, model, is_patch } in old.deploys {
        let is_of_the_grid = is_patch || deploys.last().is_none_or(|last| last.model != model);
        if !is_of_the_grid || programs.in_force() != [&program] {
            programs.deploy(revision, [(ProgramName::new(), Some(program))].into());
        }
        deploys.push(Deploy { revision, model, is_of_the_grid, is_patch });
    }
    programs.shadows.extend(old.shadow.map(|shadow| (ProgramName::new(), shadow)));
    Content {
        deploys,
        programs,
        models: old.models,
        patched: old.patched,
        facts: old.facts,
        dropped: old.dropped.into_iter().map(|(name, output)| (name, dropped(output))).collect(),
        dropped_states,
        keepers: old.keepers,
        revoked: old.revoked,
        revoked_operators: old.revoked_operators,
        planned: old.planned,
        switched: 0,
        // So that every slice gets a new revision, and replaces the assignments of format 4, whose rules cannot be run.
        lineage: BTreeMap::new(),
    }
}

fn dropped(old::DroppedOutput { name, table, columns, since, devices }: old::DroppedOutput) -> DroppedOutput {
    let devices = devices.into_iter().map(|(id, site, failsafe)| LeftDevice { id, site, failsafe, since }).collect();
    DroppedOutput { name, table, columns, since, stop: Stop::Failsafe, devices }
}

/// Each with the permit's number and the revision of its deploy. It was stored as a row of a device with no id, named `name(columns)`.
fn drops(old: &old::Custody) -> impl Iterator<Item = (Declaration, u64, Revision)> {
    let rows = old.states.iter().filter(|((_, id), _)| id.is_empty()).flat_map(|(_, rows)| rows);
    rows.filter_map(|(number, row)| {
        let (name, columns) = row.name.strip_suffix(')')?.split_once('(')?;
        Some((declaration(&row.device.0, name, columns.split(',')), *number, row.columns.last()?.1.try_into().ok()?))
    })
}

fn custody(old: old::Custody, dropped_at: &BTreeMap<Declaration, u64>, planned: Revision) -> Custody {
    let copies = |rows: Vec<(u64, old::State)>| {
        let rows = rows.into_iter().map(|(number, row)| (number, row.stamped(number, planned)));
        let rows = rows.filter(|(number, row)| dropped_at.get(&row.declaration()).is_none_or(|it| it <= number));
        rows.map(|(_, row)| row).collect()
    };
    let hold = |(device, (gateway, since))| (device, Hold { gateway, since, revision: 0 });
    let sent = |(device, (speaker, sent)): (_, (_, Vec<old::Command>))| {
        (device, (speaker, sent.into_iter().map(Command::from).collect()))
    };
    let states = old.states.into_iter().filter(|((_, id), _)| !id.is_empty());
    Custody {
        writers: old.writers,
        holds: old.holds.into_iter().map(hold).collect(),
        states: states.map(|(device, rows)| (device, copies(rows))).collect(),
        series: Series::default(),
        unclaimed: old.unclaimed,
        commands: old.commands.into_iter().map(sent).collect(),
        roll_call: old.roll_call,
    }
}

/// A gateway that was off during a lift may yet come back with the override, which has no position. So the latest are listed.
fn overrides(old: old::Overrides, history: &[Record]) -> Overrides {
    let in_force = old.in_force.into_iter().map(|(subject, rest)| (subject, SavedOverride { rest, saved: None }));
    let mut new = Overrides { in_force: in_force.collect(), unnumbered: old.unnumbered, ..Overrides::default() };
    let asked = Vec::from_iter(history.iter().map(subject_of));
    let known = BTreeSet::from_iter(&asked);
    let unrecorded = by_number(old.lifted.iter().copied().filter(|it| !known.contains(it)).collect());
    unrecorded.iter().chain(asked.iter().filter(|it| old.lifted.contains(*it))).for_each(|&it| new.list_by_name(it));
    Overrides { lifted: old.lifted, ..new }
}

/// Of the override that it would have made.
fn subject_of(record: &Record) -> Subject {
    let asked = postcard::to_stdvec(&(&record.operator, &record.statement)).expect("texts always encode");
    *blake3::derive_key("poletop 1 subject", &asked).first_chunk().expect("a hash has 32 bytes")
}

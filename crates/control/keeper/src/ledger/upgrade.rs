//! Makes today's ledger from that of the last earlier format. Mend it when a type of the ledger changes.

use std::sync::Arc;

use poletop_earlier::keeper::format5 as old;
use poletop_plan::earlier::{
    all, command, device, node, number, operator_revocation, piece, revocation, state, subject, terms,
};
use poletop_plan::kept::{Declaration, Series};
use poletop_plan::manifest::{Coverage, Era, Position};
use poletop_plan::overrides::Stop;
use poletop_plan::{Contact, ProgramName, Revision};

use super::catalogue::{Catalogue, Shadow};
use super::content::Deploy;
use super::{
    Content, Custody, DroppedOutput, Fact, GridModel, Hold, Incarnation, Ledger, LeftDevice, Loss, Numbering,
    Overrides, Record, Refusal, SavedOverride, Seat, Seats, Tip,
};
use crate::ProgramText;

/// `None` if it has a number or a name that no build could have written.
pub fn upgrade(old: old::Ledger) -> Option<Ledger> {
    let incarnation = |bytes| Incarnation(u64::from_le_bytes(bytes));
    let seat = |(keeper, holder)| Seat { keeper: contact(keeper), holder: incarnation(holder) };
    let seats = |old: Vec<old::Seat>| old.into_iter().map(seat).collect();
    let refusal = |old::Refusal { id, statement_hash, reason }| Refusal { id, statement_hash, reason };
    let of_an_operator = |(revision, old)| (Revision(revision), operator_revocation(old));
    let old::Numbering { number, grown, reissued } = old.numbering;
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
        permit_offset: old.permit_offset,
        restored_in: old.restored_in,
        overrides: Arc::new(overrides(old.overrides)?),
        schedules: Arc::new(old.schedules.into()),
        numbering: Numbering { number, grown, reissued },
        instalments: Vec::new(),
    };
    old.history.into_iter().for_each(|old| ledger.record(record(old)));
    Some(ledger)
}

fn record(old::Record { revision, previous, unix_s, operator, what, statement, signature }: old::Record) -> Record {
    Record { revision, previous, unix_s, operator, what, statement, signature }
}

fn content(old: old::Content) -> Option<Content> {
    let deploy = |old::Deploy { revision, model, is_of_the_grid, is_patch }| Deploy {
        revision: Revision(revision),
        model,
        is_of_the_grid,
        is_patch,
    };
    let model = |(hash, old): (_, old::Model)| (hash, Arc::new(GridModel::with_hash(hash, old.files)));
    let fact = |old::Fact { revision, relation, key, row, ends, operator }| {
        Arc::new(Fact { revision: Revision(revision), relation, key, row, ends, operator })
    };
    let dropped_state = |(hash, revision)| (Declaration::as_stored(hash), Revision(revision));
    Some(Content {
        deploys: old.deploys.into_iter().map(deploy).collect(),
        programs: programs(old.programs)?,
        models: old.models.into_iter().map(model).collect(),
        patched: old.patched.into(),
        facts: old.facts.all.into_iter().map(fact).collect(),
        dropped: all(old.dropped, |(name, output)| Some((name, Arc::new(dropped(output)?))))?,
        dropped_states: old.dropped_states.into_iter().map(dropped_state).collect(),
        keepers: old.keepers.into_iter().map(contact).collect(),
        revoked: old.revoked.into_iter().map(revocation).collect(),
        revoked_operators: old.revoked_operators,
        planned: Revision(old.planned),
        switched: Revision(old.switched),
        lineage: Arc::new(old.lineage.into_iter().map(|(hash, since)| (hash, Revision(since))).collect()),
    })
}

fn programs(old: old::Catalogue) -> Option<Catalogue> {
    let name = |old: &str| if old.is_empty() { Some(ProgramName::MAIN) } else { old.parse::<ProgramName>().ok() };
    let program = |(name, text): old::Program| Arc::new(ProgramText { name, text });
    let mut programs = Catalogue::default();
    for (its, editions) in old.editions {
        for (revision, text) in editions {
            programs.deploy(Revision(revision), [(name(&its)?, text.map(program))].into());
        }
    }
    for (its, (revision, text)) in old.shadows {
        programs.shadows.insert(name(&its)?, Shadow { revision: Revision(revision), text: program(text) });
    }
    Some(programs)
}

fn dropped(
    old::DroppedOutput { name, table, columns, since, stop, devices }: old::DroppedOutput,
) -> Option<DroppedOutput> {
    let devices = all(devices, |old::LeftDevice { id, site, failsafe, since }| {
        let (site, failsafe) = (node(site).home_site(), number(failsafe)?);
        Some(LeftDevice { id: id.into(), site, failsafe, since: Revision(since) })
    })?;
    let stop = match stop {
        old::Stop::Failsafe => Stop::Failsafe,
        old::Stop::At(value) => Stop::At(number(value)?),
        old::Stop::Never => Stop::Never,
    };
    Some(DroppedOutput { name, table, columns, since: Revision(since), stop, devices })
}

fn custody(old: old::Custody) -> Option<Custody> {
    let hold = |(name, old::Hold { gateway, since, revision })| {
        (device(name), Hold { gateway: gateway.into(), since, revision: Revision(revision) })
    };
    Some(Custody {
        roll_call: old.roll_call.into(),
        writers: old.writers.into_iter().map(node).collect(),
        holds: old.holds.into_iter().map(hold).collect(),
        states: all(old.states, |(name, rows)| Some((device(name), all::<_, _, Vec<_>>(rows, state)?)))?,
        series: Series(u32::from_le_bytes(old.series)),
        unclaimed: old.unclaimed.into_iter().map(device).collect(),
        commands: all(old.commands, |(name, (speaker, sent))| {
            Some((device(name), (node(speaker), all(sent, command)?)))
        })?,
    })
}

fn overrides(old: old::Overrides) -> Option<Overrides> {
    let position = |old::Position { era, term, index }| Position { era: Era(u64::from_le_bytes(era)), term, index };
    let saved = |(name, old::SavedOverride { rest: old, saved })| {
        let saved = SavedOverride {
            terms: terms(old.terms)?.into(),
            since_unix_s: old.since_unix_s,
            ends: old.ends,
            pieces: all(old.pieces, |old| piece(old).map(Arc::new))?,
            as_of: Revision(old.as_of),
            saved: saved.map(position),
        };
        Some((subject(name), Arc::new(saved)))
    };
    let mut coverage = Coverage::default();
    old.coverage.into_iter().for_each(|last| coverage.add(position(last)));
    Some(Overrides {
        in_force: all(old.in_force, saved)?,
        lifted: old.lifted.into_iter().map(subject).collect(),
        coverage,
        lifted_by_name: old.lifted_by_name.into_iter().map(subject).collect(),
        unnumbered: old.unnumbered.into_iter().map(record).collect(),
    })
}

fn contact((name, address): old::Contact) -> Contact {
    Contact { name: name.into(), address: address.into() }
}

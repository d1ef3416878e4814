//! Works out what restoring a backup does to keepers that may have all of its history, some of it or none.
//!
//! Controllers that are off may have revisions that neither the backup nor these keepers know of, and gateways such
//! permits. So both leap: by a million, and by more for each second since the backup. Restoring one backup twice, with
//! nobody to tell of the first time, then leaps further the second time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_language::leave::Leave;
use poletop_language::{Diagnostic, Diagnostics, Gateways, counted};
use poletop_plan::{Contact, NodeId, Revision};

use super::{Job, Planner, Product, leaving, moving};
use crate::backup::{Backup, BackupDraft};
use crate::ledger::{
    Content, Edit, Fact, Facts, GridModel, Past, Recovery, add_operator_revocations, joined, renumbering,
};
use crate::{Change, Request};

const LEAP: u64 = 1_000_000;
const LEAP_PER_S: u64 = 10;
/// A calendar that is far out must not use the numbers up. This is about a fortieth of them.
const LONGEST_LEAP: Duration = Duration::from_secs(30 * 86_400);

/// At the most. Each million revisions may stand for a restore that has been lost, which raised the permits by up to two million.
fn permits_leapt_between(backup: Revision, now: Revision) -> u64 {
    let since = backup.max(Revision::first_of(now.generation()));
    (2 * LEAP * (now.0 / LEAP).saturating_sub(since.0 / LEAP)).min(2 * LONGEST_LEAP.as_secs() * LEAP_PER_S)
}

/// The keepers stay where they are, whichever addresses they had at the backup.
fn with_addresses_of(keepers: &[Contact], model: &Arc<GridModel>) -> Result<Arc<GridModel>, Diagnostics> {
    let grid = model.grid()?;
    let columns = grid.sheets.get("controller").and_then(|it| Some((it, it.column("id")?, it.column("address")?)));
    let Some((sheet, id, address)) = columns else { return Ok(model.clone()) };
    let old = Vec::from_iter((0..sheet.row_count()).map(|row| Vec::from_iter(sheet.row(row))));
    let mut rows = old.clone();
    for row in &mut rows {
        if let Some(keeper) = keepers.iter().find(|it| *it.name == *row[id] && !it.address.is_empty()) {
            row[address] = &keeper.address;
        }
    }
    if rows == old {
        return Ok(model.clone());
    }
    let mut files = BTreeMap::from_iter(grid.sheets.iter().map(|(name, it)| (name.clone(), it.text().to_owned())));
    files.insert(
        "controller".to_owned(),
        sheet.with_records([sheet.header().collect()].into_iter().chain(rows))?.text().to_owned(),
    );
    Ok(Arc::new(GridModel::new(files)))
}

impl Job {
    pub(super) fn restore(&mut self, request: &Request, planner: &mut Planner) -> Result<Product, Diagnostics> {
        let Change::Restore { name, text, leave, .. } = &request.change else { unreachable!("it is a restore") };
        let (mut recovery, mut overdue) = self.recovery(name, text, leave, request)?;
        add_operator_revocations(&mut self.operator_revocations, &recovery.operator_revocations);
        let (all, mut ended) = (recovery.base.facts.clone(), 0);
        let mut without = |puts: &[Revision]| {
            recovery.base.facts = all.without(puts);
            let product = self.produce(&[Edit::Recover(Arc::new(recovery.clone()))], planner)?;
            ended = all.totals.count - recovery.base.facts.totals.count;
            Ok::<_, Diagnostics>(product)
        };
        let mut product = without(&Vec::from_iter(overdue.values().flatten().copied()));
        // A row that the program cannot do without stays, as it does at keepers that run.
        if product.is_err() && !overdue.is_empty() {
            let mut gone = Vec::new();
            product = Ok(without(&gone)?);
            while let Some((_, puts)) = overdue.pop_first() {
                if let Ok(fewer) = without(&[&gone[..], &puts].concat()) {
                    product = Ok(fewer);
                    gone.extend(puts);
                }
            }
        }
        let mut product = product?;
        if ended > 0 {
            product.warnings += &format!("warning: {} with a lifetime ended since the backup\n", counted(ended, "row"));
        }
        Ok(product)
    }

    /// With the backup's puts whose time is up, by fact.
    fn recovery(
        &self,
        name: &str,
        text: &str,
        leave: &Leave,
        request: &Request,
    ) -> Result<(Recovery, BTreeMap<String, Vec<Revision>>), Diagnostics> {
        let in_file = |why: String| Diagnostic::error(format!("{name} {why}"));
        let backup = Backup::parse(text).map_err(in_file)?;
        let BackupDraft(theirs, taken) = backup.open().map_err(in_file)?;
        let (own, age) = (&*self.content, Duration::from_secs(self.unix_s).saturating_sub(taken.wall));
        // Any one calendar may be wrong, and in doubt a lifetime lasts longer.
        let taken_at = taken.wall.max(Duration::from_secs(backup.operators_unix_s));
        let aged = Duration::from_secs(request.present_s(self.unix_s)).saturating_sub(taken_at);
        let Some((deploy, model)) = theirs.content.in_force() else {
            return Err(in_file("has no program".into()).into());
        };
        if let Some(reason) = theirs.content.bars(&request.operator) {
            return Err(Diagnostic::error(format!("{reason}, as {name} shows")).into());
        }

        // Devices are where the later of the two deploys put them.
        let is_ahead = own.deploys.last().is_some_and(|own| own.revision >= deploy.revision);
        let before = if is_ahead { own } else { &*theirs.content };
        let records = joined(backup.archive.into_iter().chain(theirs.records()).collect(), &self.history);
        let mut base = before.clone();
        if let Some(records) = &records {
            let (own, backups) = (own.renumbered(&renumbering(&self.history, records)), &*theirs.content);
            base = if is_ahead { own.with_deploys_of(backups) } else { backups.with_deploys_of(&own) };
        }
        base.facts = self.with_todays_ends(&theirs.content.facts, taken.time.saturating_add(aged));
        base.programs.shadows = theirs.content.programs.shadows.clone();
        base.add_what_lasts_of(own);
        base.add_what_lasts_of(&theirs.content);

        let by_calendar = age.min(LONGEST_LEAP).as_secs() * LEAP_PER_S;
        // The keepers' own records may have to follow the backup's.
        let last_record = Revision(theirs.revision.0.saturating_add(self.history.len() as u64));
        let revision = self.leap(&base, last_record, by_calendar)?;
        let model = &with_addresses_of(&own.keepers, model)?;
        let programs = base.programs.texts_to_become(&theirs.content.programs);
        let deploy = Edit::Deploy { programs, model: Some(model.clone()) };
        let deploy = moving::note_moves(before, leaving::settle(before, deploy, revision, leave)?, revision)?;
        let mut gateways = BTreeSet::new();
        for model in before.model().into_iter().chain([&**model]) {
            let grid = model.grid()?;
            let of_devices =
                Gateways::of_all_devices(&grid).into_iter().filter(|((table, _), _)| *table != "controller");
            gateways.extend(of_devices.map(|(_, name)| NodeId::of(&name)));
        }
        base.revoked_names().for_each(|name| _ = gateways.remove(&NodeId::of(name)));

        let past = records.map(|records| Past { records, custody: theirs.custody.clone(), is_ahead: !is_ahead });
        let mut overdue = BTreeMap::<_, Vec<_>>::new();
        for (_, put) in base.facts.lifetimes().filter(|&(ends, _)| ends <= self.time) {
            overdue.entry(put.relation.clone()).or_default().push(put.revision);
        }
        let known_to = theirs.permit_number(theirs.tip.index);
        let by_lost_leaps = if past.is_some() { permits_leapt_between(theirs.revision, self.revision) } else { 0 };
        let recovery = Recovery {
            revision,
            backup_of: theirs.revision,
            known_to,
            permit_number: known_to.saturating_add((LEAP + by_calendar).max(by_lost_leaps)),
            base,
            deploy,
            gateways,
            past,
            overrides: theirs.overrides.restored(taken.time.saturating_add(aged), self.time),
            schedules: theirs.schedules,
            operator_revocations: theirs.operator_revocations,
        };
        Ok((recovery, overdue))
    }

    /// The keepers' clock may have begun again, so each lifetime is moved to today's.
    fn with_todays_ends(&self, facts: &Facts, now_by_theirs: Duration) -> Facts {
        let moved = |fact: &Arc<Fact>| {
            let Some(left) = fact.ends.map(|ends| ends.saturating_sub(now_by_theirs)) else { return fact.clone() };
            Arc::new(Fact { ends: Some(self.time.saturating_add(left)), ..Fact::clone(fact) })
        };
        facts.all().into_iter().map(moved).collect()
    }

    /// Controllers accept no revision beyond the generation of their revocations, so it leaps only as far as that allows.
    fn leap(&self, base: &Content, theirs: Revision, by_calendar: u64) -> Result<Revision, Diagnostic> {
        let (next, end) = (self.revision.max(Revision(theirs.0.saturating_add(1))), base.next_generation());
        let leapt = Revision(next.last_before_a_leap().0.saturating_add(1 + by_calendar));
        let room_to_go_on = Some(leapt).filter(|it| it.last_before_a_leap().0 + 1 < end.0);
        room_to_go_on.or(Some(next).filter(|&next| next < end)).ok_or_else(|| {
            Diagnostic::error(format!(
                "controllers have seen revision {next}, after a revocation that the keepers lack"
            ))
            .help("`poletop revoke` that controller again. With no program in force, first deploy any with the grid")
        })
    }
}

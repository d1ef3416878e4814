//! Which devices a saved change has reached.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use poletop_keeper::Snapshot;
use poletop_language::Number;
use poletop_plan::overrides::Override;
use poletop_plan::{OutputKind, Revision, Timing};
use poletop_protocol::report::{OutputReport, Report};

use crate::api::Reach;
use crate::setpoints::allowed;
use crate::survey::Picture;
use crate::touched::{Touched, Unclaimed};
use crate::verdict::Verdict;
use crate::world::{Port, SiteIndex};
use crate::{Error, Inspector, lock};

const MOST_MOVES: usize = 1024;

/// When the states of each revision that has lately been asked about were first seen to follow it.
#[derive(Default)]
pub struct Moves(Mutex<VecDeque<(Revision, Instant)>>);

impl Moves {
    /// They do now. Gives whether a report of this age could have an answer that rests on them as they were before.
    fn is_recent(&self, revision: Revision, age: Duration) -> bool {
        let mut all = lock(&self.0);
        let seen = all.iter().find(|it| it.0 == revision).map(|it| it.1);
        if seen.is_none() {
            all.truncate(MOST_MOVES);
            all.push_front((revision, Instant::now()));
        }
        seen.is_none_or(|seen| seen.elapsed() < Timing::USUAL.promised_age() + age)
    }
}

impl Inspector {
    /// It asks the sites whose slices have changed in this revision or since, or all if a switching may have brought devices
    /// under an override. Revision 0 stands for each device's newest plan.
    pub fn reach(&self, snapshot: &Snapshot, revision: u64) -> Result<Reach, Error> {
        let (world, since) = (self.atlas(snapshot)?, Revision(revision));
        if since > world.revision {
            return Err(Error::NotFound(format!("this keeper has no revision {revision}")));
        }
        let needed = if revision == 0 { world.revision } else { since };
        let has_switched = snapshot.has_switched_since(since) && snapshot.overrides.has_any_on_rows();
        let is_undecided = has_switched && snapshot.are_overrides_spreading;
        let touched = Touched::by(snapshot, &world, since);
        let includes = |port: &Port, planned: Revision| {
            touched.as_ref().map_or(planned >= since, |it| it.includes(port, planned >= since))
        };
        let unclaimed = touched.as_ref().map(|it| self.unclaimed(&world, it)).transpose()?.unwrap_or_default();
        let sites = (0..world.sites.len()).filter(|&site| has_switched || world.sites[site].label.revision >= since);
        let picture = self.survey(&world, sites.clone().chain(unclaimed.iter().map(|it| it.site)));
        let lacks_it =
            |site: SiteIndex, report: &Report| report.revision < needed.min(world.sites[site].label.revision);

        let mut lags_a_state = false;
        let mut devices = BTreeMap::<String, Verdict>::new();
        let mut note = |table: &str, (_, id): &Port, verdict: Verdict| {
            let worst = devices.entry(format!("{table}/{id}")).or_insert(Verdict::Seen);
            *worst = verdict.max(worst.clone());
        };
        for (site, gateway, output) in world.outputs(sites.clone()) {
            let bounds = if has_switched { output.overrides(None, &world, &snapshot.overrides) } else { Vec::new() };
            let halted = touched.as_ref().and_then(|it| it.overlooked_at(&output.port));
            if !includes(&output.port, output.latest_revision())
                && bounds.is_empty()
                && !is_undecided
                && halted.is_none()
            {
                continue;
            }
            let Some(table) = world.table_of(output) else { continue };
            let verdict = match picture.report(site, gateway.id).map(|told| (told.report, output.reported(told.report)))
            {
                None => Verdict::Silent,
                Some((report, Some(it))) if !lacks_it(site, report) && !is_undecided && has_all(it, &bounds) => {
                    let is_off = output.failsafe().is_some_and(|it| it <= Number::ZERO)
                        && it.written.is_some_and(|it| it.value <= Number::ZERO);
                    halted
                        .filter(|_| !is_off)
                        .map_or_else(|| output.verdict(it, needed), |it| Verdict::Overlooked(it.clone()))
                }
                Some(_) => Verdict::Behind,
            };
            lags_a_state |= matches!(output.kind, OutputKind::State(_)) && verdict == Verdict::Behind;
            note(table, &output.port, verdict);
        }
        for (site, (port, left)) in sites.flat_map(|at| world.sites[at].dropped.iter().map(move |it| (at, it))) {
            let output = world.dropped.iter().find(|it| it.name == *port.0);
            let Some(output) = output.filter(|_| left.revision >= revision && includes(port, needed)) else { continue };
            let verdict = match picture.reported_at(site, port) {
                None => Verdict::Silent,
                Some((report, _)) if lacks_it(site, report) => Verdict::Behind,
                Some((_, reported)) => Verdict::of_the_dropped(reported),
            };
            note(&output.table, port, verdict);
        }
        for Unclaimed { program, table, port, site, value } in unclaimed {
            // Another program may hold it as low. An override does so only until it is lifted.
            let is_held = |it: &&OutputReport| {
                it.written.is_some_and(|written| written.value <= value && !allowed(it).is_bounded_at(written.value))
            };
            let held = picture.reported_at(site, &port).map(|(_, reported)| reported).filter(is_held);
            note(&table, &port, held.map_or(Verdict::Unclaimed(program, value), Verdict::at_the_equipment));
        }
        if touched.is_some_and(|it| it.moves_a_state) && (lags_a_state || self.moves.is_recent(since, picture.refresh))
        {
            devices.values_mut().for_each(|verdict| *verdict = Verdict::Untaken.max(verdict.clone()));
        }
        Ok(Reach { refresh_ms: picture.refresh.as_millis() as u32, ..sum_up(devices) })
    }
}

impl Picture<'_> {
    /// From whichever gateway of the site has it.
    fn reported_at(&self, site: SiteIndex, (output, id): &Port) -> Option<(&Report, &OutputReport)> {
        let reports = self.world.sites[site].gateway_ids().iter().filter_map(|&it| self.report(site, it));
        let found = reports.filter_map(|told| Some((told.report, told.report.output(output, id)?)));
        found.max_by_key(|(_, reported)| reported.written.map(|it| it.version))
    }
}

fn has_all(reported: &OutputReport, overrides: &[Override]) -> bool {
    overrides.iter().all(|wanted| reported.overrides.iter().any(|it| it.name == wanted.name))
}

fn sum_up(devices: BTreeMap<String, Verdict>) -> Reach {
    let mut reach = Reach { devices: devices.len(), ..Reach::default() };
    for (device, verdict) in devices {
        reach.in_force += usize::from(verdict <= Verdict::Unseen);
        let list = match verdict {
            Verdict::Seen => continue,
            Verdict::Unseen => &mut reach.unseen,
            Verdict::Untaken | Verdict::Behind | Verdict::Uncommanded | Verdict::Contradicted => &mut reach.on_its_way,
            Verdict::Unwritten(_) | Verdict::Silent => &mut reach.out_of_reach,
            Verdict::Overridden(_) | Verdict::Unclaimed(..) | Verdict::Overlooked(_) => &mut reach.overruled,
        };
        list.push(device.clone());
        reach.reasons.insert(device, verdict.to_string());
    }
    reach
}

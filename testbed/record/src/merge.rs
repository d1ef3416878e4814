//! Joins the records that several machines kept of one run.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use poletop_scenario::within;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{PlantRecord, Record, Run, Saved};

/// The reference runs quickly enough on the whole of such a grid, whose columns may then be named in any way.
const MOST_ROWS_KEPT: usize = 20_000;

/// Which machine's part of a run a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub machine: usize,
    pub machines: usize,
    /// The plant's time 0, in seconds since 1970.
    pub start: u64,
}

impl Record {
    /// Needs every machine's record, in any order.
    pub fn merge(mut shares: Vec<Record>) -> Result<Record> {
        shares.sort_by_key(|record| record.run.share.map(|share| share.machine));
        let mut shares = shares.into_iter();
        let mut whole = shares.next().context("there are no records to merge")?;
        let first = whole.run.share.take().context("this record is of a whole run already: use `poletop verify`")?;
        let mut machines = vec![first.machine];
        for share in shares {
            let Share { machine, start, .. } = share.run.share.unwrap_or(first);
            ensure!(
                start == first.start && share.run.roster == whole.run.roster,
                "these are records of different runs"
            );
            machines.push(machine);
            whole.take_in(share);
        }
        let is_complete = machines.iter().copied().eq(0..first.machines);
        ensure!(is_complete, "the run was on {} machines, but these are the records of {machines:?}", first.machines);
        if whole.run.history.is_none() && whole.operator.iter().any(|sent| sent.answer == crate::Answer::Unknown) {
            let why = "some requests were never answered and the keepers gave no history, so the revisions are unknown";
            whole.run.errors.push(why.into());
        }
        Ok(whole)
    }

    /// The whole run's requests, faults and controllers, with the plant of this one machine and the part of the grid that it has.
    /// It stays marked as that machine's share.
    pub fn among(self, outlines: Vec<Record>) -> Result<Record> {
        let (share, controllers) = (self.run.share, self.controllers_of_its_areas());
        let others = outlines.into_iter().filter(|outline| outline.run.share != share);
        let others = others.map(|outline| Record { plant: PlantRecord::default(), ..outline });
        let mut whole = Record::merge(others.chain([self]).collect())?;
        whole.run.share = share;
        let narrow = |saved: &mut Saved| saved.grid = within(&saved.grid, "controller", &controllers);
        whole
            .revisions
            .values_mut()
            .filter(|saved| saved.grid.row_count() > MOST_ROWS_KEPT)
            .par_bridge()
            .for_each(narrow);
        Ok(whole)
    }

    /// Of the areas that it has gateways in.
    pub(crate) fn controllers_of_its_areas(&self) -> BTreeSet<String> {
        let areas = BTreeSet::from_iter(self.plant.field.areas.values().flatten().map(|area| &**area));
        self.run.roster.0.iter().filter(|it| areas.contains(&*it.area)).map(|it| it.name.clone()).collect()
    }

    /// The operator's requests, and so the revisions, are the first machine's alone. So is the keepers' history:
    /// another's could list requests that were never answered, from which no revision has been worked out.
    fn take_in(&mut self, other: Record) {
        self.run.take_in(other.run);
        self.plant.merge(other.plant);
        self.faults.extend(other.faults);
        self.faults.sort_by_key(|fault| fault.at);
        self.traces.extend(other.traces);
    }
}

impl Run {
    fn take_in(&mut self, other: Run) {
        self.all_controlled &= other.all_controlled;
        self.errors.extend(other.errors);
        self.bursts.extend(other.bursts);
        self.relay_lag.merge(other.relay_lag);
        for (controller, theirs) in other.usage {
            // Each machine's relay carried some of its packets; the rest is known only where it ran.
            let ours = self.usage.entry(controller).or_default();
            ours.traffic = ours.traffic + theirs.traffic;
            ours.packets_by_second = added(&ours.packets_by_second, &theirs.packets_by_second);
            ours.frames_in += theirs.frames_in;
            ours.late_answers += theirs.late_answers;
            ours.cpu_s = ours.cpu_s.or(theirs.cpu_s);
            ours.resident.extend(theirs.resident);
        }
    }
}

/// Second by second.
pub(crate) fn added(one: &[u32], other: &[u32]) -> Vec<u32> {
    let at = |counts: &[u32], second: usize| counts.get(second).copied().unwrap_or(0);
    (0..one.len().max(other.len())).map(|second| at(one, second) + at(other, second)).collect()
}

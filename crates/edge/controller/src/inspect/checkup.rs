//! Sums a site up in one bit if all is well with it, so that a look at a whole grid brings only the exceptions.
//!
//! A host that is *well* has nothing at all to tell: it has the slices that the keeper expects, its own sites are well, and it
//! stands in for no other. Its relay then sums it up with the rest of its area.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::{Command, Input, NodeId, Output, OutputKind, Ranges, Revision, SiteId, Slice};
use poletop_protocol::message::encode;
use poletop_protocol::report::{Reading, Report, Source};
use serde::{Deserialize, Serialize};

use super::{Form, Inspection, Reply, SiteSurvey, Survey};

/// For each input that declares any, the ranges of its columns.
pub type InputRanges = Arc<[(Arc<str>, Ranges)]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkup {
    /// The same in all the questions of one look. Only those are summed together.
    pub round: u32,
    /// Of the slices that the host should have, mixed with that of its form if there are any groups.
    pub digest: u32,
    pub ranges: InputRanges,
    /// The groups to tally. With any, a host that cannot do so leaves no report out.
    pub groups: Arc<[u32]>,
    /// Encoded, unless the host should have it already.
    pub form: Option<Arc<[u8]>>,
}

impl Checkup {
    /// In the order of their sites.
    pub fn digest_of_slices(slices: impl Iterator<Item = (SiteId, Revision)>) -> u32 {
        Checkup::digest_of(&encode(&Vec::from_iter(slices)))
    }

    pub fn digest_of(bytes: &[u8]) -> u32 {
        u32::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Survey {
    /// The reply to the question with this id. The host's form comes with its digest.
    pub(super) fn sum_up<'s>(
        mut self,
        (id, checkup): (u64, &Checkup),
        host: NodeId,
        slices: impl Iterator<Item = &'s Arc<Slice>>,
        form: Option<(&Form, u32)>,
    ) -> Inspection {
        self.builds.gateways = self.reports.values().flatten().next().map(|it| it.build.clone()).unwrap_or_default();
        let own = Vec::from_iter(slices.filter(|slice| slice.label.hosts.first() == Some(&host)));
        let well = Vec::from_iter(own.iter().filter_map(|slice| self.vouch_for(slice, &checkup.ranges)));
        let has_nothing_to_tell = well.len() == own.len()
            && self.sites.iter().enumerate().all(|(place, site)| {
                site.silent.is_empty() && (!site.is_computing || well.iter().any(|&(own, _)| own == place))
            });
        let of_slices = Checkup::digest_of_slices(self.sites.iter().map(|it| (it.site, it.revision)));
        let tallies = || match form {
            _ if checkup.groups.is_empty() => (of_slices == checkup.digest).then(Vec::new),
            Some((form, digest)) if digest ^ of_slices == checkup.digest => {
                form.tally(checkup.groups.len(), &self.reports)
            }
            _ => None,
        };
        if has_nothing_to_tell && let Some(tallies) = tallies() {
            return Inspection::Well(id, self.builds, tallies);
        }
        for (place, gateways) in well.into_iter().filter(|_| checkup.groups.is_empty()) {
            self.reports.retain(|gateway, _| !gateways.contains(gateway));
            self.sites[place].is_well = true;
        }
        Inspection::Reply(id, Reply::Surveyed(self).pack())
    }

    /// The place of the slice's site, and its gateways, if their reports show nothing that an operator should know.
    fn vouch_for(&self, slice: &Slice, ranges: &InputRanges) -> Option<(usize, BTreeSet<NodeId>)> {
        let (label, host) = (&slice.label, *slice.label.hosts.first()?);
        let place = self.sites.iter().position(|it| (it.site, it.revision) == (label.site, label.revision))?;
        let SiteSurvey { is_computing, refused, behind, .. } = &self.sites[place];
        if *is_computing == slice.parts.is_empty() || !refused.is_empty() || !behind.is_empty() {
            return None;
        }
        // An output that programs share is reported once, under the latest of their plans.
        let mut planned = BTreeMap::<_, Revision>::new();
        for (part, output) in slice.parts.iter().flat_map(|part| part.outputs().map(move |output| (part, output))) {
            let latest = planned.entry((&output.name, &output.device)).or_default();
            *latest = part.revision.max(*latest);
        }
        let mut gateways = BTreeSet::new();
        for leaf in slice.parts.iter().flat_map(|part| &part.gateways) {
            let gateway = NodeId::of(&leaf.name);
            let Some(Some(report)) = self.reports.get(&gateway) else { return None };
            let is_well = report.revision == slice.label.revision
                && report.served_by.is_none_or(|server| server == host)
                && report.build == self.builds.gateways
                && report.troubles.is_empty()
                && leaf.inputs.iter().all(|input| is_read(input, report, ranges))
                && leaf.outputs.iter().all(|it| is_controlled(it, planned[&(&it.name, &it.device)], report));
            if !is_well {
                return None;
            }
            gateways.insert(gateway);
        }
        // Any other output is of an older plan.
        let reports = gateways.iter().filter_map(|gateway| self.reports.get(gateway)?.as_ref());
        let reported: usize = reports.flat_map(|report| &report.outputs).map(|output| output.devices.len()).sum();
        (reported == planned.len()).then_some((place, gateways))
    }
}

fn is_read(input: &Input, report: &Report, ranges: &InputRanges) -> bool {
    let reading = report.reading(
        input.known_name(),
        (&input.device.table, &input.device.id),
        input.columns.iter().map(|it| &**it),
    );
    reading.is_some_and(|it| ranges.iter().all(|(name, ranges)| *name != input.name || is_within(&it, ranges)))
}

pub(super) fn is_within(reading: &Reading, ranges: &Ranges) -> bool {
    ranges.iter().zip(reading.values.iter()).all(|(range, &value)| range.is_none_or(|range| range.contains(value)))
}

/// By the plan of this revision.
fn is_controlled(output: &Output, revision: Revision, report: &Report) -> bool {
    let Some(reported) = report.output(&output.name, &output.device.id).filter(|it| it.failure.is_none()) else {
        return false;
    };
    let Some(obeyed) = reported.obeyed.as_ref().filter(|obeyed| obeyed.revision == revision) else { return false };
    match output.kind {
        OutputKind::State(_) => true,
        OutputKind::Hold { .. } => matches!(obeyed.command, Command::Set(_) | Command::Numbered(..) | Command::Hold),
        _ => reported.written.is_some_and(|it| matches!(it.source, Source::Rule) && it.revision == revision),
    }
}

//! Sums a site up in one bit if all is well with it, so that a look at a whole grid brings only the exceptions.

use std::sync::Arc;

use poletop_plan::{Command, Input, NodeId, Output, OutputKind, Ranges, Revision, Slice};
use poletop_protocol::report::{Report, Source};

use super::Survey;

/// For each input that declares any, the ranges of its columns.
pub type InputRanges = Arc<[(Arc<str>, Ranges)]>;

impl Survey {
    /// Marks the slice's site as well, and leaves its gateways' reports out, if they show nothing that an operator should know.
    pub fn sum_up(&mut self, host: NodeId, slice: &Slice, ranges: &InputRanges) {
        let Some(place) =
            self.sites.iter().position(|it| (it.site, it.revision) == (slice.label.site, slice.label.revision))
        else {
            return;
        };
        if slice.label.hosts.first() != Some(&host) || self.sites[place].is_computing == slice.parts.is_empty() {
            return;
        }
        let (mut gateways, mut planned) = (std::collections::BTreeSet::new(), 0);
        for (part, leaf) in slice.parts.iter().flat_map(|part| part.gateways.iter().map(move |leaf| (part, leaf))) {
            let gateway = NodeId::of(&leaf.name);
            let Some(Some(report)) = self.reports.get(&gateway) else { return };
            let is_well = report.revision == slice.label.revision
                && report.served_by.is_none_or(|server| server == host)
                && report.troubles.is_empty()
                && leaf.inputs.iter().all(|&at| is_read(&part.inputs[at as usize], report, ranges))
                && leaf.outputs.iter().all(|&at| is_controlled(&part.outputs[at as usize], part.revision, report));
            if !is_well {
                return;
            }
            gateways.insert(gateway);
            planned += leaf.outputs.len();
        }
        // Any other output is of an older plan.
        let reports = gateways.iter().filter_map(|gateway| self.reports.get(gateway)?.as_ref());
        if reports.flat_map(|report| &report.outputs).map(|output| output.devices.len()).sum::<usize>() == planned {
            self.reports.retain(|gateway, _| !gateways.contains(gateway));
            self.sites[place].is_well = true;
        }
    }
}

fn is_read(input: &Input, report: &Report, ranges: &InputRanges) -> bool {
    let reading =
        report.reading(&input.name, (&input.device.table, &input.device.id), input.columns.iter().map(|it| &**it));
    let ranges = ranges.iter().find(|(name, _)| *name == input.name).map_or(&[][..], |(_, ranges)| ranges);
    reading.is_some_and(|it| {
        ranges.iter().zip(it.values.iter()).all(|(range, &value)| range.is_none_or(|range| range.contains(value)))
    })
}

/// By the plan of this revision.
fn is_controlled(output: &Output, revision: Revision, report: &Report) -> bool {
    let Some(reported) = report.output(&output.name, &output.device.id).filter(|it| it.failure.is_none()) else {
        return false;
    };
    let Some(obeyed) = reported.obeyed.as_ref().filter(|obeyed| obeyed.revision == revision) else { return false };
    match output.kind {
        OutputKind::State(_) => true,
        OutputKind::Hold { .. } => matches!(obeyed.command, Command::Set(_) | Command::Hold),
        _ => reported.written.is_some_and(|it| matches!(it.source, Source::Rule) && it.revision == revision),
    }
}

//! Which devices a saved change has reached.

use std::collections::BTreeMap;

use poletop_keeper::Snapshot;
use poletop_plan::Revision;
use poletop_plan::overrides::Override;
use poletop_protocol::report::Report;

use crate::api::Reach;
use crate::atlas::Output;
use crate::{Error, Inspector};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    InForce,
    OnItsWay,
    OutOfReach,
}

impl Inspector {
    /// It asks the sites whose slices have changed in this revision or since, or all if a switching may have brought devices
    /// under an override. Revision 0 stands for each device's newest plan.
    pub fn reach(&self, snapshot: &Snapshot, revision: u64) -> Result<Reach, Error> {
        let world = self.atlas(snapshot)?;
        if revision > world.revision.0 {
            return Err(Error::NotFound(format!("this keeper has no revision {revision}")));
        }
        let has_switched = snapshot.has_switched_since(Revision(revision)) && snapshot.overrides.has_any_on_rows();
        let sites =
            (0..world.sites.len()).filter(|&site| has_switched || world.sites[site].label.revision.0 >= revision);
        let (picture, program, mut devices) = (self.survey(&world, sites.clone()), &world.program, BTreeMap::new());
        for (site, gateway) in sites.flat_map(|site| world.sites[site].gateways().iter().map(move |it| (site, it))) {
            let report = picture.report(site, gateway.id).map(|told| told.report);
            for output in &gateway.outputs {
                let bounds =
                    if has_switched { output.overrides(None, &world, &snapshot.overrides) } else { Vec::new() };
                let is_undecided = has_switched && snapshot.are_overrides_spreading;
                if output.latest_revision().0 < revision && bounds.is_empty() && !is_undecided {
                    continue;
                }
                let relation = program.relation_named(&output.port.0).map(|id| &program.relations[id]);
                let Some(table) = relation.and_then(|it| it.device_table()) else { continue };
                let progress = match report {
                    None => Progress::OutOfReach,
                    Some(report) if is_undecided || lacks_any(report, output, &bounds) => Progress::OnItsWay,
                    Some(report) if revision == 0 => progress(report, output, output.latest_revision().0),
                    Some(report) => progress(report, output, revision.min(output.latest_revision().0)),
                };
                let device = format!("{}/{}", program.relations[table].name, output.port.1);
                let worst = devices.entry(device).or_insert(progress);
                *worst = progress.max(*worst);
            }
        }
        let those = |wanted| devices.iter().filter(move |(_, it)| **it == wanted).map(|(device, _)| device.clone());
        Ok(Reach {
            devices: devices.len(),
            in_force: those(Progress::InForce).count(),
            out_of_reach: those(Progress::OutOfReach).collect(),
            on_its_way: those(Progress::OnItsWay).collect(),
            refresh_ms: picture.refresh.as_millis() as u32,
        })
    }
}

fn lacks_any(report: &Report, output: &Output, overrides: &[Override]) -> bool {
    let known = output.reported(report).map_or(&[][..], |it| &it.overrides);
    overrides.iter().any(|wanted| known.iter().all(|it| it.name != wanted.name))
}

/// A gateway that has the change may still be obeying the plan before it.
fn progress(report: &Report, Output { port: (name, device), .. }: &Output, revision: u64) -> Progress {
    let outputs = report.outputs.iter().filter(|it| it.name == *name).flat_map(|it| &it.devices);
    let mut obeyed = outputs.filter(|it| it.device == *device).filter_map(|it| it.obeyed.as_ref());
    match report.revision.0 < revision || obeyed.any(|it| it.revision.0 < revision) {
        true => Progress::OnItsWay,
        false => Progress::InForce,
    }
}

//! Why devices are not read, as their gateways and hosts tell it.

use itertools::Itertools;
use poletop_protocol::report::{
    FAILING_DISK, LACKS_A_PART, LACKS_ITS_PLAN, LOST_SAVE, NOT_ALL_POSTED, Report, TroubleKind,
};

use crate::api::Trouble;
use crate::readings::is_missing;
use crate::survey::Picture;
use crate::world::{Atlas, Gateway, Output, SiteIndex};

const REFUSED: &str = "its gateway sends values beyond what its devices could read, so it is ignored";

/// Of one site's devices that the program reads, each that is too slow, or that lacks a reading for a known reason. And each that is over its limit.
pub fn at_site(picture: &Picture, site: SiteIndex) -> Vec<Trouble> {
    // A site that is well has sent no reports, and its slice is then not opened.
    let own = &picture.world.sites[site];
    let told = own.gateway_ids().iter().filter_map(|&id| Some((picture.report(site, id)?.report, own.gateway(id)?)));
    let unread = told.flat_map(|(report, gateway)| at_gateway(picture.world, gateway, report));
    unread.chain(named_by_hosts(picture, site)).collect()
}

/// The devices of the gateways that a host names, since it does not believe them or they lack its plan. Those may not hear a question.
fn named_by_hosts(picture: &Picture, index: SiteIndex) -> Vec<Trouble> {
    let (site, mut troubles) = (&picture.world.sites[index], Vec::new());
    let surveys = || picture.surveys_at(index).flat_map(|survey| &survey.sites).filter(|it| it.site == site.label.site);
    let program = &picture.world.program;
    let table_of =
        |name| Some(&*program.relations[program.relations[program.relation_named(name)?].device_table()?].name);
    let refused = surveys().flat_map(|survey| &survey.refused).map(|id| (id, REFUSED));
    let behind = surveys().flat_map(|survey| &survey.behind).map(|id| (id, LACKS_ITS_PLAN));
    for (gateway, why) in refused.chain(behind).unique().filter_map(|(&id, why)| Some((site.gateway(id)?, why))) {
        let read = gateway.inputs.iter().map(|(input, _)| (&*input.device.table, &input.device.id));
        let written = gateway.outputs.iter().filter_map(|Output { port: (name, id), .. }| Some((table_of(name)?, id)));
        let devices = read.chain(written.filter(|_| why == LACKS_ITS_PLAN)).unique();
        troubles.extend(devices.map(|(table, id)| Trouble {
            table: table.to_owned(),
            device: id.to_string(),
            why: why.to_owned(),
            too_slow: false,
            over_its_limit: false,
        }));
    }
    troubles
}

fn at_gateway<'a>(world: &'a Atlas, gateway: &'a Gateway, report: &'a Report) -> impl Iterator<Item = Trouble> {
    report.troubles.iter().filter_map(move |(device, trouble)| {
        let mut inputs = gateway.inputs.iter().map(|(input, _)| input).filter(|input| input.device == *device);
        let [too_slow, over_its_limit] = [TroubleKind::TooSlow, TroubleKind::OverItsLimit].map(|it| it == trouble.kind);
        let matters = over_its_limit
            || trouble.kind == TroubleKind::Stranger
            || [FAILING_DISK, LACKS_A_PART, LOST_SAVE, NOT_ALL_POSTED].contains(&&*trouble.why)
            || inputs.any(|input| too_slow || is_missing(&world.program, report, input));
        matters.then(|| Trouble {
            table: device.table.to_string(),
            device: device.id.to_string(),
            why: trouble.why.to_string(),
            too_slow,
            over_its_limit,
        })
    })
}

//! Why devices are not read, as their gateways and hosts tell it.

use itertools::Itertools;
use poletop_protocol::report::{FAILING_DISK, LACKS_A_PART, LOST_SAVE, Report, TroubleKind};

use crate::api::Trouble;
use crate::readings::is_missing;
use crate::survey::Picture;
use crate::world::{Atlas, Gateway, SiteIndex};

/// Of one site's devices that the program reads, each that is too slow, or that lacks a reading for a known reason. And each that is over its limit.
pub fn at_site(picture: &Picture, site: SiteIndex) -> Vec<Trouble> {
    // A site that is well has sent no reports, and its slice is then not opened.
    let own = &picture.world.sites[site];
    let told = own.gateway_ids().iter().filter_map(|&id| Some((picture.report(site, id)?.report, own.gateway(id)?)));
    let unread = told.flat_map(|(report, gateway)| at_gateway(picture.world, gateway, report));
    unread.chain(refused(picture, site)).collect()
}

/// The devices whose readings a host does not believe.
fn refused(picture: &Picture, index: SiteIndex) -> impl Iterator<Item = Trouble> {
    let site = &picture.world.sites[index];
    let surveys = picture.surveys_at(index).flat_map(|survey| &survey.sites).filter(|it| it.site == site.label.site);
    let gateways = surveys.flat_map(|survey| &survey.refused).unique().filter_map(|&id| site.gateway(id));
    gateways.flat_map(|gateway| &gateway.inputs).map(|(input, _)| &input.device).unique().map(|device| Trouble {
        table: device.table.to_string(),
        device: device.id.to_string(),
        why: "its gateway sends values beyond what its devices could read, so it is ignored".to_owned(),
        too_slow: false,
        over_its_limit: false,
    })
}

fn at_gateway<'a>(world: &'a Atlas, gateway: &'a Gateway, report: &'a Report) -> impl Iterator<Item = Trouble> {
    report.troubles.iter().filter_map(move |(device, trouble)| {
        let mut inputs = gateway.inputs.iter().map(|(input, _)| input).filter(|input| input.device == *device);
        let [too_slow, over_its_limit] = [TroubleKind::TooSlow, TroubleKind::OverItsLimit].map(|it| it == trouble.kind);
        let matters = over_its_limit
            || trouble.kind == TroubleKind::Stranger
            || [FAILING_DISK, LACKS_A_PART, LOST_SAVE].contains(&&*trouble.why)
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

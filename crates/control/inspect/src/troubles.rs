//! Why devices are not read, as their gateways tell it.

use poletop_protocol::report::Report;

use crate::api::Trouble;
use crate::readings::is_missing;
use crate::survey::Picture;
use crate::world::{Atlas, Gateway, SiteIndex};

/// Of one site's devices that the program reads, each that is too slow, or that lacks a reading for a known reason.
pub fn at_site(picture: &Picture, site: SiteIndex) -> Vec<Trouble> {
    let gateways = picture.world.sites[site].gateways().iter();
    let told = gateways.filter_map(|gateway| Some((gateway, picture.report(site, gateway.id)?.report)));
    told.flat_map(|(gateway, report)| at_gateway(picture.world, gateway, report)).collect()
}

fn at_gateway<'a>(world: &'a Atlas, gateway: &'a Gateway, report: &'a Report) -> impl Iterator<Item = Trouble> {
    report.troubles.iter().filter_map(move |(device, trouble)| {
        let mut inputs = gateway.inputs.iter().map(|(input, _)| input).filter(|input| input.device == *device);
        inputs.any(|input| trouble.is_too_slow || is_missing(&world.program, report, input)).then(|| Trouble {
            table: device.table.to_string(),
            device: device.id.to_string(),
            why: trouble.why.to_string(),
            too_slow: trouble.is_too_slow,
        })
    })
}

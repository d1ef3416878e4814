//! Why devices are not read, as their gateways tell it.

use poletop_plan::Input;
use poletop_protocol::report::Report;

use crate::api::Trouble;
use crate::survey::Picture;
use crate::world::{Gateway, SiteIndex, World};

/// Of one site's devices that the program reads, each that is too slow, or that lacks a reading for a known reason.
pub fn at_site(picture: &Picture, site: SiteIndex) -> Vec<Trouble> {
    let gateways = picture.world.sites[site].gateways.iter();
    let told = gateways.filter_map(|gateway| Some((gateway, picture.report(site, gateway.id)?.report)));
    told.flat_map(|(gateway, report)| at_gateway(picture.world, gateway, report)).collect()
}

fn at_gateway<'a>(world: &'a World, gateway: &'a Gateway, report: &'a Report) -> impl Iterator<Item = Trouble> {
    let is_missing = |input: &Input| {
        let relation = world.in_force.program().relation_named(&input.name);
        relation.and_then(|relation| world.in_force.reading(report, relation, &input.device.id)).is_none()
    };
    report.troubles.iter().filter_map(move |(device, trouble)| {
        let mut inputs = gateway.inputs.iter().map(|(input, _)| input).filter(|input| input.device == *device);
        inputs.any(|input| trouble.is_too_slow || is_missing(input)).then(|| Trouble {
            table: device.table.to_string(),
            device: device.id.to_string(),
            why: trouble.why.to_string(),
            too_slow: trouble.is_too_slow,
        })
    })
}

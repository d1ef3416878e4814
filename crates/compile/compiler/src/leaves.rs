//! Hangs each gateway on the tree, as a leaf of the part that has its devices.

use std::collections::BTreeMap;

use poletop_language::{Diagnostic, Diagnostics, Gateways};
use poletop_plan::{Assignment, DeviceName, Leaf, Part};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::layout::ScopeLayout;
use crate::site_list::{Site, SiteList};
use crate::slices::ScopePlan;

/// A duty's plan, revision and position, and the lengths of its two lists.
const DUTY_HEADING_BYTES: usize = 32;

/// `parts` are those of one scope, by position.
pub fn attach(parts: &mut [Part], gateways: &Gateways) {
    let mut positions = parts.len() as u32..;
    let name = |device: &DeviceName| gateways.name(&device.table, &device.id);
    for part in &mut *parts {
        let mut ports = BTreeMap::<String, (Vec<u32>, Vec<u32>)>::new();
        (0..).zip(&part.inputs).for_each(|(at, input)| ports.entry(name(&input.device)).or_default().0.push(at));
        (0..).zip(&part.outputs).for_each(|(at, output)| ports.entry(name(&output.device)).or_default().1.push(at));
        let leaf = |((name, (inputs, outputs)), position): ((String, _), _)| Leaf {
            name: name.into(),
            position,
            inputs,
            outputs,
        };
        part.gateways = ports.into_iter().zip(&mut positions).map(leaf).collect();
    }
    // A child comes after its parent.
    let mut counts = vec![0; parts.len()];
    for part in parts.iter_mut().rev() {
        part.children.iter_mut().for_each(|child| child.gateways = counts[child.position as usize]);
        let below: u32 = part.children.iter().map(|child| child.gateways).sum();
        counts[part.position as usize] = below + part.gateways.len() as u32;
    }
}

/// For each leaf of the part, no less than its duty takes when encoded.
pub fn duty_bytes(part: &Part) -> impl Iterator<Item = usize> {
    part.gateways.iter().map(|leaf| {
        let inputs = leaf.inputs.iter().map(|&at| encoded_bytes(&part.inputs[at as usize]));
        let outputs = leaf.outputs.iter().map(|&at| encoded_bytes(&part.outputs[at as usize]));
        DUTY_HEADING_BYTES + inputs.chain(outputs).sum::<usize>()
    })
}

fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("plans always encode")
}

/// A gateway has one assignment, from one site's slice, and it must fit in one message.
pub fn check<'a>(
    site_list: &SiteList,
    scopes: impl Iterator<Item = (&'a ScopePlan, &'a ScopeLayout)>,
) -> Result<(), Diagnostics> {
    let mut gateways = FxHashMap::<&str, (Site, usize)>::default();
    for (plan, scope) in scopes {
        let parts = plan.parts.iter().zip(&scope.tree.sites);
        let leaves = parts.flat_map(|(part, &site)| part.gateways.iter().map(move |leaf| (&*leaf.name, site)));
        for ((name, site), duty_bytes) in leaves.zip(&plan.duty_bytes) {
            let (other, bytes) = gateways.entry(name).or_insert((site, 0));
            *bytes += duty_bytes;
            if *other != site {
                return Err(at_two_sites(name, [site, *other], site_list).into());
            }
        }
    }
    let largest = gateways.into_iter().map(|(name, (_, bytes))| (bytes, name)).max();
    largest.filter(|&(bytes, _)| bytes > Assignment::LONGEST).map_or(Ok(()), |it| Err(too_large(it).into()))
}

fn at_two_sites(gateway: &str, mut sites: [Site; 2], site_list: &SiteList) -> Diagnostic {
    sites.sort_unstable();
    let [one, other] = sites.map(|it| &site_list.at(it).contact.name);
    Diagnostic::error(format!("gateway `{gateway}` has devices at both `{one}` and `{other}`")).help(
        "a gateway's devices must all live at one controller: put them there, or give some of them another gateway in a \
         `gateway` column",
    )
}

fn too_large((bytes, gateway): (usize, &str)) -> Diagnostic {
    let [size, most] = [bytes, Assignment::LONGEST].map(|bytes| bytes as f64 / 1e6);
    Diagnostic::error(format!("gateway `{gateway}` has too many devices: its assignment would take {size:.1} MB"))
        .help(format!("a gateway can be sent {most:.1} MB: give some of its devices another in a `gateway` column"))
}

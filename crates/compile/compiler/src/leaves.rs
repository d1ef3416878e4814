//! Hangs each gateway on the tree, as a leaf of the part that has its devices.

use std::collections::BTreeMap;

use poletop_language::{Diagnostic, Diagnostics, Gateways};
use poletop_plan::{DeviceName, Leaf, Part};
use rustc_hash::FxHashMap;

use crate::layout::Layout;
use crate::site_list::Site;
use crate::slices::ScopePlan;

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

/// A gateway has one assignment, from one site's slice.
pub fn check(layout: &Layout, plans: &[&ScopePlan]) -> Result<(), Diagnostics> {
    let mut sites = FxHashMap::<&str, Site>::default();
    for (part, &site) in plans.iter().zip(&layout.scopes).flat_map(|(plan, it)| plan.parts.iter().zip(&it.tree.sites)) {
        for leaf in &part.gateways {
            let other = *sites.entry(&leaf.name).or_insert(site);
            if other != site {
                let [other, one] = [site.min(other), site.max(other)].map(|it| &layout.site_list.at(it).contact.name);
                let error =
                    Diagnostic::error(format!("gateway `{}` has devices at both `{other}` and `{one}`", leaf.name));
                let help = "a gateway's devices must all live at one controller: put them there, or give some of them \
                            another gateway in a `gateway` column";
                return Err(error.help(help).into());
            }
        }
    }
    Ok(())
}

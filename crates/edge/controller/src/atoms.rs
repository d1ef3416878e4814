//! Follows the atoms of each gateway's timers from slice to slice.
//!
//! A gateway that misses a fact and its deletion finds the same atom in its next assignment. Only a host can tell it that the atom was another meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_plan::{DeviceName, NodeId, OutputKind, Revision, SiteId, Slice, TimedAtom};

#[derive(Default)]
pub struct Atoms(BTreeMap<SiteId, BTreeMap<NodeId, Timers>>);

#[derive(Default)]
struct Timers {
    atoms: BTreeMap<(DeviceName, Arc<str>), TimedAtom>,
    /// The last two revisions that could have made any of them false, the later first.
    narrowed: [Option<Revision>; 2],
}

impl Atoms {
    pub fn follow(&mut self, slice: &Slice) {
        let mut gateways = BTreeMap::<NodeId, Timers>::new();
        for leaf in slice.parts.iter().flat_map(|part| &part.gateways) {
            for output in leaf.outputs.iter() {
                if let OutputKind::State(spec) = &output.kind
                    && let Some(atom) = spec.atom()
                {
                    let timers = gateways.entry(NodeId::of(&leaf.name)).or_default();
                    timers.atoms.insert((output.device.clone(), output.name.clone()), atom.clone());
                }
            }
        }
        for (gateway, old) in self.0.remove(&slice.label.site).into_iter().flatten() {
            let new = gateways.entry(gateway).or_default();
            let all_hold = old.atoms.iter().all(|(timer, was)| new.atoms.get(timer).is_some_and(|is| was.implies(is)));
            new.narrowed = if all_hold { old.narrowed } else { [Some(slice.label.revision), old.narrowed[0]] };
        }
        self.0.insert(slice.label.site, gateways);
    }

    /// The gateway can judge the change of this revision for itself.
    pub fn narrowed_before(&self, revision: Revision, gateway: NodeId) -> Option<Revision> {
        let all = self.0.values().filter_map(|site| site.get(&gateway)).flat_map(|timers| timers.narrowed);
        all.flatten().filter(|&narrowed| narrowed < revision).max()
    }
}

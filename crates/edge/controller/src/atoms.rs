//! Follows the atoms of each gateway's timers from slice to slice.
//!
//! A gateway that misses a fact and its deletion finds the same atom in its next assignment. Only a host can tell it that the atom was another meanwhile.

use std::collections::BTreeMap;

use poletop_plan::{Label, NodeId, Output, Revision, SiteId, Slice, TimedAtom};
use poletop_protocol::message::Narrowing;

/// As of each site's last slice.
#[derive(Default)]
pub struct Atoms(BTreeMap<SiteId, (Revision, BTreeMap<NodeId, Vec<Timer>>)>);

struct Timer {
    output: Output,
    /// The last two revisions that could have made its atom false, the later first.
    narrowed: [Option<Revision>; 2],
    /// The last one before the slice's under which that surely was.
    was_false: Option<Revision>,
}

impl Timer {
    /// `old` is the same timer under the revision `before`, if that had it. If not, it may have been counting at another gateway.
    fn after(old: Option<&Timer>, before: Revision, output: Output, revision: Revision) -> Timer {
        let Some(old) = old else { return Timer { output, narrowed: [Some(before), None], was_false: None } };
        let holds = old.output.atom().zip(output.atom()).is_some_and(|(was, is)| was.implies(is));
        Timer {
            output,
            narrowed: if holds { old.narrowed } else { [Some(revision), old.narrowed[0]] },
            was_false: if old.output.atom() == Some(&TimedAtom::NEVER) { Some(before) } else { old.was_false },
        }
    }
}

impl Atoms {
    pub fn follow(&mut self, slice: &Slice) {
        let Label { site, revision, .. } = slice.label;
        let (before, old) = self.0.remove(&site).unwrap_or_default();
        let mut outputs = BTreeMap::<NodeId, Vec<&Output>>::new();
        for leaf in slice.parts.iter().flat_map(|part| &part.gateways) {
            outputs.entry(NodeId::of(&leaf.name)).or_default().extend(leaf.outputs.iter());
        }
        let timer = |gateway, output: &Output| {
            let Some(old) = old.get(&gateway) else {
                return Timer { output: output.clone(), narrowed: [None; 2], was_false: None };
            };
            let at =
                old.binary_search_by_key(&(&output.device, &output.name), |it| (&it.output.device, &it.output.name));
            Timer::after(at.ok().map(|at| &old[at]), before, output.clone(), revision)
        };
        let timers = |(gateway, outputs): (NodeId, Vec<&Output>)| {
            (gateway, Output::timers(outputs.into_iter()).into_iter().map(|it| timer(gateway, it)).collect())
        };
        self.0.insert(site, (revision, outputs.into_iter().map(timers).collect()));
    }

    /// For the gateway's assignment from this slice, whose own change it can judge for itself. It has had the revision `known`.
    pub fn narrowings(&self, slice: &Label, gateway: NodeId, known: Option<Revision>) -> Vec<Narrowing> {
        let site = self.0.get(&slice.site).filter(|(revision, _)| *revision == slice.revision);
        let mut changes = BTreeMap::<(Revision, bool), Vec<u32>>::new();
        for (place, timer) in (0..).zip(site.and_then(|(_, gateways)| gateways.get(&gateway)).into_iter().flatten()) {
            let narrowed = timer.narrowed.into_iter().flatten().find(|&it| it < slice.revision);
            for (revision, is_certain) in
                [(narrowed.filter(|_| narrowed > timer.was_false), false), (timer.was_false, true)]
            {
                if let Some(revision) = revision.filter(|_| revision > known) {
                    changes.entry((revision, is_certain)).or_default().push(place);
                }
            }
        }
        changes.into_iter().map(|((revision, is_certain), timers)| Narrowing { revision, is_certain, timers }).collect()
    }
}

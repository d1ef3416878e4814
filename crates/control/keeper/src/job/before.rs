//! The plan before a change, so that the change can be judged by what it does to each device.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use poletop_compiler::{Plan, SliceEntry};
use poletop_plan::{DeviceName, Dropped, Output, OutputKind, Part, SiteId};

use super::{Planner, options};
use crate::ledger::{Content, changed_keys};

pub(super) struct Before {
    entries: OrdMap<SiteId, SliceEntry>,
    slices: Vec<(Vec<Arc<Part>>, Vec<Dropped>)>,
}

/// By output and device: its site, and what its gateway takes it for. Where programs share it, that has the tightest of their fail-safes.
pub(super) type Ports<'a> = BTreeMap<(&'a str, &'a DeviceName), Port<'a>>;

pub(super) struct Port<'a> {
    pub site: SiteId,
    pub kind: &'a OutputKind,
    /// False if it is only left at its last fail-safe.
    pub is_claimed: bool,
}

impl Before {
    /// The planner has usually just made it. `None` if this keeper cannot compile it, which must not keep it from being mended.
    pub fn of(before: &Content, planner: &mut Planner) -> Option<Before> {
        let (overview, model) = before.open().ok()?;
        let (grid, old) = (planner.sheets.apply(&overview, model, &before.facts).ok()?, before.programs.linked().ok()?);
        let plan = planner.compiler.plan_all(&old.programs, &grid, &options(before), &|_, _| Ok(())).ok()?;
        let slices = plan.slices.iter().map(|it| (it.parts.clone(), it.dropped.values().flatten().cloned().collect()));
        Some(Before { entries: plan.entries.clone(), slices: slices.collect() })
    }

    /// Its ports and this plan's, at the sites where the two differ.
    pub fn compare<'a>(&'a self, plan: &'a Plan) -> [Ports<'a>; 2] {
        let (mut old, mut new) = (Ports::new(), Ports::new());
        for site in changed_keys(&self.entries, &plan.entries) {
            if let Some((parts, dropped)) = self.entries.get(&site).map(|it| &self.slices[it.place]) {
                add(&mut old, site, parts, dropped.iter());
            }
            if let Some(slice) = plan.entries.get(&site).map(|it| &plan.slices[it.place]) {
                add(&mut new, site, &slice.parts, slice.dropped.values().flatten());
            }
        }
        [old, new]
    }
}

fn add<'a>(ports: &mut Ports<'a>, site: SiteId, parts: &'a [Arc<Part>], dropped: impl Iterator<Item = &'a Dropped>) {
    let claimed = parts.iter().flat_map(|part| part.outputs()).map(|it| (it, true));
    for (Output { name, device, kind, .. }, is_claimed) in claimed.chain(dropped.map(|it| (&it.output, false))) {
        let known = ports.entry((name, device)).or_insert(Port { site, kind, is_claimed });
        known.is_claimed |= is_claimed;
        if let OutputKind::Leased { failsafe, take: Some(take), .. } = *kind
            && known.kind.failsafe().is_some_and(|other| take.prefers(failsafe, other))
        {
            known.kind = kind;
        }
    }
}

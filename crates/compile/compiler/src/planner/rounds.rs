//! Compiles batches side by side, and then again those that turn out to bear on each other, until none does.
//!
//! A batch is compiled as if the others did not change. That can be wrong in three ways: a rule crosses a bridge that leaves
//! the batch, two batches have tiny scopes that belong in one pack, or a tree would avoid a controller that another batch
//! has just loaded. Batches are whole areas, so each is rare, and one round is usually all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use poletop_language::{Diagnostics, Model};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::batches::{Division, Excerpt, Gathered, Group, batches};
use super::bridges;
use super::rows::LinkId;
use super::scopes::{PlannedScope, ScopeKey, Scopes};
use crate::Passes;
use crate::skeleton::Skeleton;
use crate::tree::Forest;

pub struct Rounds<'a> {
    pub passes: &'a Passes<'a>,
    pub division: Division<'a>,
    pub batch_rows: usize,
}

/// What came of one batch.
struct Attempt<'g> {
    groups: &'g [Group],
    /// The ends of each bridge that a rule crosses. `None` if it failed before that could be known.
    crossings: Option<Vec<[LinkId; 2]>>,
    outcome: Outcome,
}

enum Outcome {
    Planned {
        scopes: Vec<PlannedScope>,
        replaced: BTreeSet<ScopeKey>,
    },
    /// A rule crosses a bridge to a piece that it lacks.
    Incomplete,
    Failed(Diagnostics),
}

/// A group that failed by itself. It may yet turn out to have lacked a piece that is joined to it.
struct Failure {
    ids: Vec<LinkId>,
    errors: Diagnostics,
    may_cross: bool,
}

impl Rounds<'_> {
    /// Gives back the scopes, with those of the pieces that have these ids made anew.
    pub fn run(&self, mut scopes: Scopes, mut ids: Vec<LinkId>) -> Result<Scopes, Diagnostics> {
        let (mut failures, mut over_all_bridges) = (Vec::<Failure>::new(), false);
        while !ids.is_empty() {
            let Gathered { groups, pieces } =
                self.division.gather(std::mem::take(&mut ids), &scopes, self.passes.site_list, over_all_bridges);
            failures.retain(|failure| !pieces.contains_key(&failure.ids[0]));
            let (mut areas, mut crossed) = (BTreeSet::new(), Vec::new());
            let before = scopes.clone();
            for Attempt { groups, crossings, outcome } in self.attempt_all(&groups, &before) {
                let own_ids = || groups.iter().flat_map(|group| &group.ids).copied();
                match outcome {
                    Outcome::Planned { scopes: new, replaced } => {
                        for near in own_ids().filter(|_| self.has_bridges()) {
                            before.joined_to(near).iter().for_each(|&far| scopes.set_crossing([near, far], false));
                        }
                        replaced.into_iter().for_each(|key| scopes.remove(key));
                        new.into_iter().for_each(|scope| scopes.insert(scope));
                    }
                    Outcome::Incomplete => ids.extend(own_ids()),
                    Outcome::Failed(errors) if over_all_bridges || !self.has_bridges() => return Err(errors),
                    Outcome::Failed(errors) => {
                        failures.push(Failure { ids: own_ids().collect(), errors, may_cross: crossings.is_none() });
                    }
                }
                crossed.extend(crossings.into_iter().flatten().filter(|[a, b]| pieces.get(a) != pieces.get(b)));
            }
            crossed.into_iter().for_each(|ends| scopes.set_crossing(ends, true));
            areas.extend(scopes.since(&before).iter().flatten().flat_map(|scope| &scope.areas));
            ids.extend(self.disturbed(&mut scopes, areas));
            if ids.is_empty() && failures.iter().any(|failure| failure.may_cross) {
                ids.extend(failures.drain(..).flat_map(|failure| failure.ids));
                over_all_bridges = true;
            }
        }
        failures.into_iter().next().map_or(Ok(scopes), |failure| Err(failure.errors))
    }

    fn has_bridges(&self) -> bool {
        !self.division.links.probes.is_empty()
    }

    /// A batch that fails is tried group by group, since the limits on size are for each group.
    fn attempt_all<'g>(&self, groups: &'g [Group], scopes: &Scopes) -> Vec<Attempt<'g>> {
        let has_failed = |attempt: &Attempt| matches!(attempt.outcome, Outcome::Failed(_));
        // Without bridges the first failure is the answer, so no later batch need be begun.
        let first_failed = AtomicUsize::new(usize::MAX);
        let attempt = |(place, batch): (usize, &'g [Group])| {
            let (mut attempts, mut waiting) = (Vec::new(), vec![batch]);
            while let Some(next) = waiting.pop().filter(|_| place < first_failed.load(Ordering::Relaxed)) {
                let attempt = self.attempt(next, scopes);
                if has_failed(&attempt) && next.len() > 1 {
                    waiting.extend(next.chunks(1).rev());
                    continue;
                }
                if has_failed(&attempt) && !self.has_bridges() {
                    first_failed.fetch_min(place, Ordering::Relaxed);
                }
                attempts.push(attempt);
            }
            attempts
        };
        batches(groups, self.batch_rows).into_par_iter().enumerate().with_max_len(1).flat_map_iter(attempt).collect()
    }

    fn attempt<'g>(&self, groups: &'g [Group], scopes: &Scopes) -> Attempt<'g> {
        let (program, failed) =
            (self.passes.program, |crossings, errors| Attempt { groups, crossings, outcome: Outcome::Failed(errors) });
        let Excerpt { grid, far_ids } = self.division.excerpt(groups, self.passes.whole);
        let model = match Model::bind_piece(program, &grid, &far_ids) {
            Ok(model) => model,
            Err(errors) => return failed(Some(Vec::new()), errors),
        };
        let evaluated = Skeleton::evaluate(program, &model)
            .and_then(|mut skeleton| Ok((bridges::crossings(&self.division.links.probes, &mut skeleton)?, skeleton)));
        let (crossings, skeleton) = match evaluated {
            Ok(both) => both,
            Err(error) => return failed(None, error.into()),
        };
        let ids = || groups.iter().flat_map(|group| &group.ids);
        let own = FxHashSet::from_iter(ids().take_while(|_| !crossings.is_empty()));
        let outcome = if crossings.iter().all(|[_, far]| own.contains(far)) {
            let replaced = BTreeSet::from_iter(ids().flat_map(|&id| scopes.anchored_at(id)).map(|(key, _)| key));
            let neighbours = |areas| {
                let near = scopes.in_areas(&scopes.districts(areas).into_iter().flatten().collect()).into_iter();
                near.filter(|(key, _)| !replaced.contains(key)).map(|(_, scope)| &*scope.outline).collect()
            };
            match self.passes.run(&grid, &model, skeleton, Some(self.division.links), &neighbours) {
                Ok(scopes) => Outcome::Planned { scopes, replaced },
                Err(errors) => Outcome::Failed(errors),
            }
        } else {
            Outcome::Incomplete
        };
        Attempt { groups, crossings: Some(crossings), outcome }
    }

    /// The anchors of the scopes near these areas that would have come out otherwise, had all been compiled together.
    fn disturbed(&self, scopes: &mut Scopes, areas: BTreeSet<usize>) -> Vec<LinkId> {
        let of_district = |district: BTreeSet<usize>| {
            let mut forest = Forest::new(self.passes.site_list, self.passes.fan_in);
            let (mut packs, mut pairs) = (BTreeMap::new(), Vec::new());
            for (key, PlannedScope { outline, layout, .. }) in scopes.in_areas(&district) {
                let anchor = outline.anchors[0];
                if forest.grow(&outline.needs) != layout.tree {
                    pairs.push([anchor, anchor]);
                }
                if let Some(other) = outline.pack().and_then(|pack| packs.insert(pack, anchor)) {
                    pairs.push([anchor, other]);
                }
                let sharing = outline.lone_gateways.iter().flat_map(|&gateway| scopes.with_gateway(gateway));
                let carriers = sharing.filter(|(other, it)| *other != key && it.outline.carries(outline));
                pairs.extend(carriers.map(|(_, it)| [anchor, it.outline.anchors[0]]));
            }
            pairs
        };
        let pairs: Vec<[LinkId; 2]> = scopes.districts(areas).into_par_iter().flat_map_iter(of_district).collect();
        // The halves of a pack are joined as if by a bridge, until they have been compiled as one scope.
        pairs.iter().filter(|[one, other]| one != other).for_each(|&ends| scopes.set_crossing(ends, true));
        pairs.into_flattened()
    }
}

//! The names of the pieces that are in force, by gateway. Permits and manifests are made from these.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::NodeId;
use poletop_plan::directive::{Directive, DirectiveId};
use poletop_plan::manifest::{Named, Tag};

use crate::ledger::{Overrides, SavedOverride};

#[derive(Default)]
pub struct Names {
    pub followed: Arc<Overrides>,
    /// Those under `None` are for all.
    by_gateway: BTreeMap<Option<NodeId>, BTreeSet<DirectiveId>>,
}

impl Names {
    pub fn follow(&mut self, overrides: &Arc<Overrides>) {
        let mut before = std::mem::replace(&mut self.followed, overrides.clone());
        // An override loses pieces only with the keepers' log.
        let has_shrunk = |(subject, old): (_, &Arc<SavedOverride>)| {
            overrides
                .in_force
                .get(subject)
                .is_some_and(|new| !Arc::ptr_eq(old, new) && !old.pieces.is_subset(&new.pieces))
        };
        if before.in_force.iter().any(has_shrunk) {
            (before, self.by_gateway) = (Arc::default(), BTreeMap::new());
        } else if before.in_force.keys().any(|subject| !overrides.in_force.contains_key(subject)) {
            self.by_gateway.retain(|_, names| {
                names.retain(|name| overrides.in_force.contains_key(&name.subject));
                !names.is_empty()
            });
        }
        for (subject, _, piece) in overrides.pieces_since(&before) {
            let name = Directive::name_of(subject, piece);
            let all = piece.is_everywhere().then_some(None);
            for gateway in piece.covers().iter().map(|cover| Some(cover.gateway)).chain(all) {
                self.by_gateway.entry(gateway).or_default().insert(name);
            }
        }
    }

    fn under(&self, key: Option<NodeId>) -> impl Iterator<Item = DirectiveId> {
        self.by_gateway.get(&key).into_iter().flatten().copied()
    }

    pub fn digest_for(&self, gateway: NodeId) -> u64 {
        Directive::digest_of(self.under(None).chain(self.under(Some(gateway))))
    }

    /// For the manifest of a site with these gateways.
    pub fn of_a_site(&self, gateways: &[NodeId]) -> Vec<Named> {
        let mut all = BTreeMap::from_iter(self.under(None).map(|name| (name, Vec::new())));
        for &gateway in gateways {
            self.under(Some(gateway)).for_each(|name| all.entry(name).or_default().push(Tag::from(gateway)));
        }
        let unless_all = |some: Vec<Tag>| if some.len() < gateways.len() { some } else { Vec::new() };
        all.into_iter().map(|(piece, some)| Named { piece, gateways: unless_all(some) }).collect()
    }
}

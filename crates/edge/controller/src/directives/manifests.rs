//! The manifests of the sites that a controller keeps, and the overrides that they end.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::directive::{Directive, DirectiveId};
use poletop_plan::manifest::{CheckedManifest, Manifest, Manifests, Summary, Version};
use poletop_plan::{NodeId, SealedSlice, SiteId};
use poletop_protocol::directives::Directives;

#[derive(Default)]
pub struct SiteManifests {
    all: BTreeMap<SiteId, Manifests>,
    /// The sites that have had one since the last review, other than by a mere change of slice.
    news: BTreeSet<SiteId>,
    /// Those that are no longer to be offered. They are forgotten together, since that looks at every peer.
    replaced: BTreeSet<DirectiveId>,
    /// Those that name a bundle and have just come, even if they are superseded.
    pub with_bundles: Vec<CheckedManifest>,
}

/// Any other is all that its slice can have.
fn travels_alone(manifest: &&CheckedManifest) -> bool {
    manifest.number > 0
}

fn ids(manifests: &Manifests) -> BTreeSet<DirectiveId> {
    manifests.iter().filter(travels_alone).map(|it| it.id()).collect()
}

impl SiteManifests {
    /// `from` is the peer that gave it.
    pub fn add(&mut self, new: CheckedManifest, from: Option<NodeId>, directives: &mut Directives) {
        self.with_bundles.extend(new.bundle.map(|_| new.clone()));
        let (site, known) = (new.site, self.all.entry(new.site).or_default());
        let before = ids(known);
        if known.supersede(&new) {
            self.news.insert(site);
            return;
        }
        if travels_alone(&&new) {
            self.replaced.remove(&new.id());
            directives.add_manifest(new.sealed.clone(), from);
        }
        known.add(new);
        let after = ids(known);
        self.replaced.extend(before.difference(&after));
        self.news.extend((before != after).then_some(site));
    }

    pub fn retain(&mut self, is_kept: impl Fn(&CheckedManifest) -> bool) {
        for known in self.all.values_mut().filter(|known| !known.iter().all(&is_kept)) {
            let before = ids(known);
            known.retain(&is_kept);
            self.replaced.extend(before.difference(&ids(known)));
        }
    }

    /// Gives the sites that have news.
    pub fn review(&mut self, directives: &mut Directives) -> BTreeSet<SiteId> {
        directives.forget(&std::mem::take(&mut self.replaced));
        std::mem::take(&mut self.news)
    }

    /// Those that its slice does not bring.
    pub fn of(&self, site: SiteId) -> impl DoubleEndedIterator<Item = &CheckedManifest> {
        self.all.get(&site).into_iter().flat_map(Manifests::iter).filter(travels_alone)
    }

    /// Of the newest that names this slice.
    pub fn summary(&self, SealedSlice { label, .. }: &SealedSlice) -> Summary {
        let bare = Summary { version: Version { revision: label.revision, number: 0 }, parts: 0 };
        self.of(label.site).rfind(|it| it.slices.contains(&label.revision)).map_or(bare, |it| it.summary())
    }

    /// Those that speak for the gateways of this slice. One for a later slice does not yet, since that may never begin.
    pub fn speaking_for(&self, slice: &SealedSlice) -> Vec<&Manifest> {
        let begun = self.of(slice.label.site).filter(|it| it.version().revision <= slice.label.revision);
        begun.filter(|it| it.gateways == Manifest::digest_of(&slice.gateways)).map(|it| &**it).collect()
    }
}

/// What a site's manifests say of a piece for one of its gateways.
pub enum Verdict {
    Named,
    Ended,
    /// It is newer than they are, or the keepers do not know that it is here.
    Unknown,
}

impl Verdict {
    pub fn of(piece: &Directive, manifests: &[&Manifest]) -> Verdict {
        match manifests.last() {
            _ if manifests.iter().any(|it| it.ends(piece)) => Verdict::Ended,
            Some(newest) if !newest.names(piece.subject) => Verdict::Unknown,
            _ => Verdict::Named,
        }
    }
}

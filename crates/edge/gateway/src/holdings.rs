//! Which [manifest](poletop_plan::manifest) a gateway is under, and what each piece of an override then does.
//!
//! A manifest comes into force once the gateway has every part that it names. Until then a part that has come early may only
//! tighten. This has no clock, links or disk, and `models::manifests` tries it in every order of events.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::directive::{Directive, DirectiveId, Subject};
use poletop_plan::manifest::{CheckedManifest, Manifest, Manifests};
use poletop_plan::overrides::LIMIT;
use poletop_plan::permit::InForce;
use poletop_plan::schedule::Mark;
use poletop_plan::{KeyId, NodeId, Revision, Revocations, SiteId};

/// Beyond so many, it drops the middle one. If it dropped the oldest, a stream of saves could keep them all out, and the next may be
/// for the same slice and name the only rows that come.
const MOST_AWAITED: usize = 4;
/// That is a stop a day for eleven years. The bound is for a thief, who could list any number.
const MOST_OLD_LIFTS: usize = 4_096;

/// Lifts that manifests have ceased to list by name, oldest first, each with the key that listed it last.
pub type OldLifts = Vec<(Subject, KeyId)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holdings {
    me: NodeId,
    /// Those of its assignment.
    site: Option<SiteId>,
    assigned: Revision,
    /// The newest of these is in force.
    whole: Manifests,
    /// A gateway that has long been off can bring such a stop back, and it is passed on until the keepers list it again.
    pub old_lifts: OldLifts,
    /// Those that are newer, oldest first.
    awaited: Vec<CheckedManifest>,
    /// All that have come, by their site and its gateways, until a later one is in force. One that never comes into force may
    /// still have the only word of a lift.
    heard: BTreeMap<(SiteId, u64), Manifests>,
    /// The overrides on a disk that has no manifest, as an earlier release leaves it.
    inherited: BTreeSet<Subject>,
}

/// What a gateway has, besides its assignment.
pub trait Parts {
    fn has_piece(&self, name: DirectiveId) -> bool;
    fn has_rows(&self, bundle: Mark) -> bool;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    None,
    /// No manifest in force has it, so it may only lower an output.
    UpperBound,
    BothBounds,
}

impl Holdings {
    pub fn new(me: NodeId, stored: Manifests, overrides: impl Iterator<Item = Subject>) -> Holdings {
        let inherited = overrides.filter(|_| stored.newest().is_none()).collect();
        let (old_lifts, awaited, heard) = Default::default();
        Holdings { me, site: None, assigned: Revision(0), whole: stored, old_lifts, awaited, heard, inherited }
    }

    pub fn to_store(&self) -> &Manifests {
        &self.whole
    }

    pub fn in_force(&self) -> Option<&CheckedManifest> {
        self.whole.newest()
    }

    /// Oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &CheckedManifest> {
        self.whole.iter().chain(&self.awaited)
    }

    /// The one in force, and those that may follow it.
    pub fn current(&self) -> impl Iterator<Item = &CheckedManifest> {
        self.in_force().into_iter().chain(&self.awaited)
    }

    /// Those that name its slice, and lack some other part.
    pub fn unfinished(&self) -> impl DoubleEndedIterator<Item = &CheckedManifest> {
        self.awaited.iter().filter(|it| self.is_named_by(it))
    }

    /// No plan of a later revision may loosen an output.
    pub fn whole_up_to(&self) -> Revision {
        self.in_force().map_or(Revision(0), |it| it.version().revision)
    }

    pub fn lacks_a_part(&self) -> bool {
        !self.awaited.is_empty() || self.whole_up_to() < self.assigned
    }

    /// Another site's slice may have the same revision, and its manifest leaves out this gateway's overrides.
    fn is_named_by(&self, manifest: &Manifest) -> bool {
        Some(manifest.site) == self.site && manifest.slices.contains(&self.assigned)
    }

    fn may_come_into_force(&self, manifest: &Manifest) -> bool {
        let is_newer = Some(manifest.version()) > self.in_force().map(|it| it.version());
        is_newer && (self.is_named_by(manifest) || manifest.version().revision > self.assigned)
    }

    pub fn note_assignment(&mut self, site: SiteId, revision: Revision) {
        (self.site, self.assigned) = (Some(site), revision);
        self.drop_the_hopeless();
    }

    fn drop_the_hopeless(&mut self) {
        self.awaited =
            std::mem::take(&mut self.awaited).into_iter().filter(|it| self.may_come_into_force(it)).collect();
    }

    pub fn hear(&mut self, new: CheckedManifest) {
        self.heard.entry((new.site, new.gateways)).or_default().add(new.clone());
        let place = self.awaited.binary_search_by_key(&(new.version(), new.site), |it| (it.version(), it.site));
        if let (Err(place), true) = (place, self.may_come_into_force(&new)) {
            self.awaited.insert(place, new);
            if self.awaited.len() > MOST_AWAITED {
                self.awaited.remove(MOST_AWAITED / 2);
            }
        }
    }

    /// What is in force goes on until another replaces it, but ends nothing more.
    pub fn distrust(&mut self, revocations: &Revocations) {
        self.awaited.retain(|it| !revocations.bars(it.sealer));
        self.heard.values_mut().for_each(|all| all.retain(|it| !revocations.bars(it.sealer)));
    }

    /// Puts the newest manifest in force of which it has every part. False if nothing has changed.
    pub fn settle(&mut self, parts: &impl Parts) -> bool {
        let is_whole = |it: &CheckedManifest| {
            self.is_named_by(it)
                && it.pieces_for(self.me).all(|name| parts.has_piece(name))
                && it.bundle.is_none_or(|bundle| parts.has_rows(bundle))
        };
        let newest = self.awaited.iter().rposition(is_whole).and_then(|last| self.awaited.drain(..=last).next_back());
        let has_another = newest.is_some();
        if let Some(newest) = newest {
            self.keep_the_lifts_left_out_of(&newest);
            self.whole.add(newest);
            self.inherited.clear();
            self.drop_the_hopeless();
        }
        self.learn_from_the_older() || has_another
    }

    fn keep_the_lifts_left_out_of(&mut self, next: &Manifest) {
        let Some(last) = self.whole.newest() else { return };
        let left_out = Vec::from_iter(last.lifted.iter().filter(|it| !next.lifted.contains(it)));
        self.old_lifts.retain(|(subject, _)| !left_out.contains(&subject));
        self.old_lifts.extend(left_out.into_iter().map(|&subject| (subject, last.sealer)));
        self.old_lifts.drain(..self.old_lifts.len().saturating_sub(MOST_OLD_LIFTS));
    }

    /// Keeps each that is for the same gateways as the one in force, and covers saves which that does not. False if there is none.
    fn learn_from_the_older(&mut self) -> bool {
        let Some((own, version)) = self.in_force().map(|it| ((it.site, it.gateways), it.version())) else {
            return false;
        };
        let older = self.heard.get(&own).into_iter().flat_map(Manifests::iter).filter(|it| it.version() < version);
        let news = Vec::from_iter(older.filter(|it| !self.whole.supersede(it)).cloned());
        self.heard.values_mut().for_each(|all| all.retain(|it| it.version() > version));
        self.heard.retain(|_, all| all.newest().is_some());
        news.iter().for_each(|it| self.whole.add(it.clone()));
        !news.is_empty()
    }

    #[cfg(test)]
    pub fn heard(&self) -> impl Iterator<Item = &CheckedManifest> {
        self.heard.values().flat_map(Manifests::iter)
    }

    pub fn effect(&self, piece: &Directive, revocations: &Revocations) -> Effect {
        let ends_it = |it: &CheckedManifest| it.ends(piece) && !revocations.bars(it.sealer);
        let is_named = self.whole.iter().any(|it| it.names(piece.subject)) || self.inherited.contains(&piece.subject);
        let was_lifted = |&(subject, sealer): &(Subject, KeyId)| subject == piece.subject && !revocations.bars(sealer);
        match is_named {
            false if self.old_lifts.iter().any(was_lifted) => Effect::None,
            _ if self.whole.iter().any(ends_it) => Effect::None,
            // To end a limit's lower bound is to cut it.
            true if piece.piece.of.output != LIMIT || !self.unfinished().any(ends_it) => Effect::BothBounds,
            _ => Effect::UpperBound,
        }
    }

    /// A manifest may name a piece that has ended, if the keepers have lost its lift. That is kept, so that the manifest is whole.
    pub fn may_drop(&self, piece: &Directive, revocations: &Revocations) -> bool {
        self.effect(piece, revocations) == Effect::None && !self.current().any(|it| it.names(piece.subject))
    }

    /// Whether its overrides are those that the permit found in force, or later ones. `is_its` tells its own pieces from those
    /// that only share its tag.
    pub fn meets(&self, permit: InForce, is_its: impl Fn(DirectiveId) -> bool) -> bool {
        let digest = |it: &Manifest| Directive::digest_of(it.pieces_for(self.me).filter(|&name| is_its(name)));
        match self.in_force() {
            Some(it) => it.number >= permit.number || digest(it) == permit.overrides,
            None => permit.overrides == 0,
        }
    }
}

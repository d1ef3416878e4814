//! A site's *manifest* says which saves it covers, and names all that was then in force there: the slice, the bundle of schedules
//! and the overrides.
//!
//! Those parts travel apart, so that a tag never waits behind a day of envelopes. The manifest tells a gateway when what it has
//! is a state that operators really saved. It is also the only thing that ends an override.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::directive::{Directive, DirectiveId, Subject};
use crate::hash_tree::short;
use crate::schedule::Mark;
use crate::{KeyId, NodeId, Revision, Revocations, Signatures, SiteId};

/// Names one Raft group of the keepers. It is random, so keepers that begin again from old disks or a backup have another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(#[serde(with = "postcard::fixint::le")] pub u64);

/// An entry of the keepers' log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub era: Era,
    /// An old disk may end in entries that were never committed, and whose indexes a later term has used again.
    pub term: u64,
    pub index: u64,
}

/// The saves of overrides that some keepers know of: the last in each of their latest eras, oldest era first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Coverage(Vec<Position>);

/// Orders the manifests of one site. A thief cannot reach the revisions of the generation that revokes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Of its newest slice.
    pub revision: Revision,
    pub number: u64,
}

/// Enough to tell whether a node is as current as the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub version: Version,
    /// A digest of the overrides and the rows. Keepers may give the same ones different numbers.
    pub parts: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub site: SiteId,
    /// The revision of each program's slice.
    pub slices: Vec<Revision>,
    /// Rises whenever anything but a slice changes. It is 0 on a grid that has had no override and no schedule.
    pub number: u64,
    pub coverage: Coverage,
    /// A [digest](Manifest::digest_of) of the site's gateways. It says nothing of the overrides of any other.
    #[serde(with = "postcard::fixint::le")]
    pub gateways: u64,
    pub bundle: Option<Mark>,
    /// In order.
    pub overrides: Vec<Named>,
    /// The latest lifts of overrides that went out with no position, as a stop does before it is saved.
    pub lifted: Vec<Subject>,
}

/// One piece of an override.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    /// See [`Directive::name`].
    pub piece: DirectiveId,
    /// Which of the site's gateways need it. With none, all do.
    pub gateways: Vec<Tag>,
}

/// Two gateways may have the same. One of them then fetches a piece that it has no use for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag([u8; 2]);

/// With a keeper's seal, so that it can be taken from anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedManifest {
    pub manifest: Arc<Manifest>,
    seal: Arc<[u8]>,
}

/// One that travels with a slice or an assignment. Nearly all of a seal is its certificate, so the two share that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachedManifest {
    abridged: SealedManifest,
    shared_bytes: usize,
}

/// One whose seal has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedManifest {
    pub sealed: SealedManifest,
    pub sealer: KeyId,
}

/// What a node keeps of one site's manifests: the newest, and any that cover saves which the later ones lack.
///
/// There are such only after the keepers have lost part of their log. They show which overrides the lost part had lifted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifests(Vec<CheckedManifest>);

impl Coverage {
    /// The keepers lift an override from an earlier era than these by its name.
    const MOST_ERAS: usize = 8;

    pub fn covers(&self, save: Position) -> bool {
        self.0.iter().any(|&last| last.era == save.era && save <= last)
    }

    pub fn includes(&self, other: &Coverage) -> bool {
        other.0.iter().all(|&save| self.covers(save))
    }

    pub fn add(&mut self, save: Position) {
        if !self.covers(save) {
            self.0.retain(|last| last.era != save.era);
            self.0.push(save);
            self.0.drain(..self.0.len().saturating_sub(Coverage::MOST_ERAS));
        }
    }

    pub fn add_all(&mut self, other: &Coverage) {
        other.0.iter().for_each(|&save| self.add(save));
    }
}

impl Summary {
    pub fn is_as_current_as(self, other: Summary) -> bool {
        self.version >= other.version || self.version.revision == other.version.revision && self.parts == other.parts
    }
}

impl From<NodeId> for Tag {
    fn from(gateway: NodeId) -> Tag {
        Tag((gateway.0 as u16).to_le_bytes())
    }
}

impl Manifest {
    /// That of a slice on a grid that has had no override and no schedule.
    pub fn bare(site: SiteId, revision: Revision, gateways: &[NodeId]) -> Manifest {
        Manifest {
            site,
            slices: vec![revision],
            number: 0,
            coverage: Coverage::default(),
            gateways: Manifest::digest_of(gateways),
            bundle: None,
            overrides: Vec::new(),
            lifted: Vec::new(),
        }
    }

    pub fn digest_of(gateways: &[NodeId]) -> u64 {
        short(blake3::derive_key("poletop 1 gateways", &postcard::to_stdvec(gateways).expect("ids always encode")))
    }

    pub fn version(&self) -> Version {
        Version { revision: self.slices.iter().copied().max().unwrap_or_default(), number: self.number }
    }

    pub fn summary(&self) -> Summary {
        let overrides = Directive::digest_of(self.overrides.iter().map(|named| named.piece));
        Summary { version: self.version(), parts: overrides ^ self.bundle.map_or(0, |mark| mark.digest) }
    }

    /// One that differs only in its slices has the same, since it travels with those.
    pub fn id(&self) -> DirectiveId {
        DirectiveId::of_a_manifest(short(Manifest { slices: Vec::new(), ..self.clone() }.text()))
    }

    pub fn names(&self, subject: Subject) -> bool {
        self.overrides.binary_search_by_key(&subject, |named| named.piece.subject).is_ok()
    }

    /// False if its keepers have lost a save or a lift that the other's had.
    fn knows_as_much_as(&self, other: &Manifest) -> bool {
        self.coverage.includes(&other.coverage) && !other.lifted.iter().any(|&subject| self.names(subject))
    }

    pub fn names_the_piece(&self, name: DirectiveId) -> bool {
        self.overrides.binary_search_by_key(&name, |named| named.piece).is_ok()
    }

    pub fn pieces_for(&self, gateway: NodeId) -> impl Iterator<Item = DirectiveId> {
        let is_for_it = move |named: &&Named| named.gateways.is_empty() || named.gateways.contains(&gateway.into());
        self.overrides.iter().filter(is_for_it).map(|named| named.piece)
    }

    /// Whether it shows that the override has been lifted. The piece must be for one of its gateways.
    pub fn ends(&self, &Directive { subject, saved, .. }: &Directive) -> bool {
        let is_known = saved.is_some_and(|save| self.coverage.covers(save)) || self.lifted.contains(&subject);
        is_known && !self.names(subject)
    }

    pub fn seal(self, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> SealedManifest {
        SealedManifest { seal: sign(&self.text()).into(), manifest: Arc::new(self) }
    }

    fn text(&self) -> [u8; 32] {
        blake3::derive_key("poletop 1 manifest", &postcard::to_stdvec(self).expect("a manifest always encodes"))
    }
}

impl SealedManifest {
    /// `None` if it is forged or damaged.
    pub fn check(self, signatures: &dyn Signatures) -> Option<CheckedManifest> {
        Some(CheckedManifest { sealer: signatures.sealing_key(&self.manifest.text(), &self.seal)?, sealed: self })
    }

    /// For one that the keeper in this process has sealed.
    pub fn as_sealed_by(self, holder: NodeId, signatures: &dyn Signatures) -> CheckedManifest {
        CheckedManifest { sealer: KeyId { holder, generation: signatures.generation_in(&self.seal) }, sealed: self }
    }

    /// `beside` is the seal of what it travels with.
    pub fn attach(&self, beside: &[u8]) -> AttachedManifest {
        let shared_bytes = self.seal.iter().rev().zip(beside.iter().rev()).take_while(|(a, b)| a == b).count();
        let seal = self.seal[..self.seal.len() - shared_bytes].into();
        AttachedManifest { abridged: SealedManifest { manifest: self.manifest.clone(), seal }, shared_bytes }
    }
}

impl AttachedManifest {
    /// Undoes [`SealedManifest::attach`].
    pub fn detach(&self, beside: &[u8]) -> SealedManifest {
        let shared = &beside[beside.len().saturating_sub(self.shared_bytes)..];
        SealedManifest { manifest: self.abridged.manifest.clone(), seal: [&self.abridged.seal, shared].concat().into() }
    }
}

impl CheckedManifest {
    pub fn is_admitted_by(&self, revocations: &Revocations) -> bool {
        revocations.admits(self.sealer, self.version().revision)
    }
}

impl std::ops::Deref for CheckedManifest {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.sealed.manifest
    }
}

impl Manifests {
    const MOST: usize = 4;

    pub fn newest(&self) -> Option<&CheckedManifest> {
        self.0.last()
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &CheckedManifest> + Clone {
        self.0.iter()
    }

    /// Whether it would add nothing.
    pub fn supersede(&self, other: &Manifest) -> bool {
        self.0.iter().any(|own| own.version() >= other.version() && own.knows_as_much_as(other))
    }

    pub fn add(&mut self, new: CheckedManifest) {
        if !self.supersede(&new) {
            self.0.retain(|old| old.version() > new.version() || !new.knows_as_much_as(old));
            self.0.insert(self.0.partition_point(|old| old.version() < new.version()), new);
            self.0.drain(..self.0.len().saturating_sub(Manifests::MOST));
        }
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&CheckedManifest) -> bool) {
        self.0.retain(is_kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(era: u64, term: u64, index: u64) -> Position {
        Position { era: Era(era), term, index }
    }

    #[test]
    fn entries_that_only_an_old_disk_had_cover_no_save_of_a_later_term() {
        let mut coverage = Coverage::default();
        [at(1, 2, 30), at(7, 2, 90)].into_iter().for_each(|save| coverage.add(save));
        let saves = [at(1, 1, 9), at(1, 2, 30), at(1, 3, 25), at(2, 1, 1)];
        assert_eq!(saves.map(|save| coverage.covers(save)), [true, true, false, false]);
    }

    #[test]
    fn an_attached_manifest_repeats_no_certificate_and_comes_back_whole() {
        let sealed = Manifest::bare(NodeId(1).home_site(), Revision(1), &[]).seal(|_| b"one, by keeper".into());
        for (beside, left) in [(&b"two, by keeper"[..], 3), (b"three, by another", 12), (b"", 14)] {
            let attached = sealed.attach(beside);
            assert_eq!((attached.abridged.seal.len(), attached.detach(beside)), (left, sealed.clone()));
        }
    }
}

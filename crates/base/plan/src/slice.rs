//! What one site is given, and the envelope in which it travels and is stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash_tree::Hash;
use crate::kept::Drops;
use crate::manifest::{AttachedManifest, Manifest, SealedManifest};
use crate::{
    AnyRevocation, Assignments, Contact, DroppedByGateway, Memory, NodeId, OperatorRevocation, Part, Revision,
    SignedRevocation, SiteId, Unread,
};

const COMPRESSION_LEVEL: u8 = 3;
const LARGEST_SLICE: usize = 256 << 20;
/// Of one site. The compiler gives four at most.
const MOST_HOSTS: usize = 16;

/// Enough to pass a slice on without opening it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub site: SiteId,
    /// The revision at which anything in the slice last changed.
    pub revision: Revision,
    /// Who may host the site, best first: its home, then its standbys.
    pub hosts: Vec<NodeId>,
    /// The substation controllers that stock the slice and pass it to its hosts. With none, the keepers do.
    pub depots: Vec<NodeId>,
}

/// Every controller's site has one, even if it has no parts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub label: Label,
    pub parts: Vec<Arc<Part>>,
    /// A gateway that has any is of this site, even if it is in no part.
    pub dropped: DroppedByGateway,
    /// Whether a named program has ever been deployed. Leased outputs then have the merge of their programs' claims, under the
    /// slice's revision. That outlasts the program, since the plans that stay may be older than its last write.
    pub merges_claims: bool,
    /// The hosts of each parent and child. Not in the parts, so that a new standby makes no new plan.
    pub neighbours: BTreeMap<SiteId, Vec<NodeId>>,
    /// Every site whose slice this site's home keeps, as a host or a depot.
    pub keeps: Vec<SiteId>,
    pub keepers: Vec<NodeId>,
    /// Every revocation that has been saved. The keeper adds them as it seals the slice.
    pub revocations: Vec<SignedRevocation>,
    /// The keeper adds these too.
    pub drops: Drops,
    /// For the hosts, depots, neighbours' hosts and keepers.
    pub contacts: Vec<Contact>,
}

/// An encoded slice with a keeper's seal, so that it can be taken from anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSlice {
    pub label: Label,
    /// The site's gateways, so that a depot can find one's slice without opening them all.
    pub gateways: Arc<[NodeId]>,
    /// The slice and then any revocations of operators, deflated: a part says much the same of each of its devices.
    pub body: Arc<[u8]>,
    /// The root of the hash tree over the gateways' assignments.
    pub assignments: Hash,
    /// A signature over all the rest, with what is needed to check it.
    pub seal: Arc<[u8]>,
    /// It has a seal of its own. A slice never goes without, so that a change which has begun needs no keeper.
    pub manifest: Option<AttachedManifest>,
}

impl Slice {
    /// The site's name, which is its home's, unless it is a hub.
    pub fn name(&self) -> String {
        let mut names = self.contacts.iter().cloned().chain(self.contacts.iter().map(Contact::hub));
        let home = names.find(|contact| contact.id() == self.label.site.home());
        home.map_or("of a revoked controller".into(), |home| home.name.to_string())
    }

    /// With the manifest that it would have on a grid with no overrides and no schedules.
    pub fn seal(&self, sign: impl Fn(&[u8]) -> Vec<u8>) -> SealedSlice {
        let sealed = self.seal_with(&[], &sign);
        let manifest = Manifest::bare(self.label.site, self.label.revision, &sealed.gateways);
        sealed.with_manifest(&manifest.seal(sign))
    }

    /// It has no manifest yet. The `operators` are read only by [`SealedSlice::revocations`].
    pub fn seal_with(&self, operators: &[&OperatorRevocation], sign: impl FnOnce(&[u8]) -> Vec<u8>) -> SealedSlice {
        let plain =
            if operators.is_empty() { postcard::to_stdvec(self) } else { postcard::to_stdvec(&(self, operators)) };
        let (plain, assignments) = (plain.expect("a slice always encodes"), Assignments::of(self));
        let unsealed = SealedSlice {
            label: self.label.clone(),
            gateways: assignments.gateways().collect(),
            body: miniz_oxide::deflate::compress_to_vec(&plain, COMPRESSION_LEVEL).into(),
            assignments: assignments.root(),
            seal: Arc::default(),
            manifest: None,
        };
        SealedSlice { seal: sign(&unsealed.text()).into(), ..unsealed }
    }
}

impl SealedSlice {
    /// The longest message that a controller can be sent. A slice must fit in one.
    pub const LONGEST_MESSAGE: usize = 4 << 20;
    /// The longest body that keepers accept. It leaves room for the seal, and for revocations, which are never refused.
    pub const LONGEST_BODY: usize = SealedSlice::LONGEST_MESSAGE - (256 << 10);

    /// Whether a controller could be sent it, and could then open it.
    pub fn can_be_delivered(&self) -> bool {
        // Deflating never makes anything 1,100 times smaller, so most need not be opened to know that they will fit.
        let size = self.body.len();
        size <= SealedSlice::LONGEST_BODY && (size < LARGEST_SLICE / 1_100 || self.open().is_some())
    }

    pub fn with_manifest(self, manifest: &SealedManifest) -> SealedSlice {
        SealedSlice { manifest: Some(manifest.attach(&self.seal)), ..self }
    }

    /// `None` if it has none, or another slice's.
    pub fn manifest(&self) -> Option<SealedManifest> {
        let (sealed, label) = (self.manifest.as_ref()?.detach(&self.seal), &self.label);
        (sealed.manifest.site == label.site && sealed.manifest.slices.contains(&label.revision)).then_some(sealed)
    }

    /// What the seal is a signature of.
    pub fn text(&self) -> Vec<u8> {
        [self.hash_of_content(), self.assignments].concat()
    }

    pub(crate) fn hash_of_content(&self) -> Hash {
        let heading = postcard::to_stdvec(&(&self.label, &self.gateways)).expect("a label always encodes");
        blake3::Hasher::new().update(&heading).update(&self.body).finalize().into()
    }

    /// Those as of its revision, if there is memory to read them. The caller must check their signatures.
    pub fn revocations(&self, memory: Memory) -> Vec<AnyRevocation> {
        // With no revocations of operators, not even their number is there. A byte that is left over is ignored.
        let read = memory.inflate(&self.body, LARGEST_SLICE).and_then(|mut plain| {
            plain.push(0);
            memory.decode::<(Slice, Vec<OperatorRevocation>)>(&plain)
        });
        let Ok((slice, operators)) = read else { return Vec::new() };
        let nodes = slice.revocations.into_iter().map(AnyRevocation::Node);
        nodes.chain(operators.into_iter().map(AnyRevocation::Operator)).collect()
    }

    /// Decodes a slice that this process has sealed, or has no reason to doubt.
    pub fn open(&self) -> Option<Slice> {
        self.open_within(Memory::UNLIMITED).ok()
    }

    /// Decodes the slice, if there is memory for that, for its assignments and to run any of its parts. The caller has
    /// checked the seal. No part may be newer than its slice.
    pub fn open_within(&self, memory: Memory) -> Result<Slice, Unread> {
        let mut slice: Slice = memory.decode(&memory.inflate(&self.body, LARGEST_SLICE)?)?;
        let (mut names, parts) = (crate::sharing::Names::default(), slice.parts.iter_mut().filter_map(Arc::get_mut));
        parts.flat_map(|part| &mut part.gateways).for_each(|leaf| names.share(&mut leaf.inputs, &mut leaf.outputs));
        let is_sensible = slice.label == self.label
            && slice.parts.iter().all(|part| part.revision <= self.label.revision)
            && slice.neighbours.values().chain([&slice.label.hosts]).all(|hosts| hosts.len() <= MOST_HOSTS);
        if !is_sensible {
            return Err(Unread::Damaged);
        }
        let needs = slice.parts.iter().map(|part| part.bytes_to_run()).fold(slice.bytes_to_assign(), usize::max);
        if needs <= memory.spare() { Ok(slice) } else { Err(Unread::NoRoom) }
    }
}

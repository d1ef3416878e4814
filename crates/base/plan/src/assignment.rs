//! What a gateway is given: the excerpt of its site's slice that says what to read, which rules to run, what to write and whom to ask.
//!
//! A keeper seals each slice once. The seal covers the root of a hash tree over the site's assignments, so that a host
//! can hand a gateway its own assignment with a short proof, and cannot change a word of it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash_tree::{Hash, HashTree};
use crate::kept::Drops;
use crate::manifest::{AttachedManifest, SealedManifest};
use crate::{
    Circuit, Contact, Input, KeyId, Lane, Leaf, Memory, NodeId, Output, Part, PlanName, Revision, RevokedDigest,
    SealedSlice, Shape, Signatures, SiteId, Slice, Timing, Word, deflate, earlier,
};

/// Of an assignment with no hosts and no devices, with its proof.
const HEADING_BYTES: usize = 512;
/// It is encoded into a buffer that grows by doubling, and then copied to be sent.
const COPIES: usize = 3;
/// What an encoded assignment begins with: a zero, and its format.
const FORMAT: [u8; 2] = [0, 5];
/// What comes before one that is deflated, as those are that are longer than [`LONGEST_PLAIN`]. The seal is of what it inflates to.
const DEFLATED: [u8; 2] = [0, 0];
const LONGEST_PLAIN: usize = 10_000;
/// None inflates to more than this many times [`Assignment::LONGEST`].
const MOST_INFLATION: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub gateway: Arc<str>,
    pub site: SiteId,
    /// Of the slice. A gateway never goes back to a lower one.
    pub revision: Revision,
    /// Who may compute the site, best first. The gateway takes answers from nobody else.
    pub hosts: Vec<Contact>,
    /// One for each part of the site that has devices behind this gateway.
    pub duties: Vec<Duty>,
    pub dropped: Vec<Dropped>,
    /// Of the slice's. A gateway believes no revocation that a keeper has not sealed in this way.
    pub revocations: RevokedDigest,
    pub drops: Drops,
}

impl Assignment {
    /// As it is sent. It must fit in one message, with every revocation, so the compiler refuses a plan that needs a longer one.
    pub const LONGEST: usize = 1_000_000;

    /// Whether the gateway has nothing at all to do, and so is in no slice.
    pub fn is_empty(&self) -> bool {
        self.duties.is_empty() && self.dropped.is_empty()
    }
}

/// A leased output that a deploy has dropped. It stays as its last fail-safe until its device leaves, or a program sets it again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dropped {
    pub output: Output,
    /// That deploy.
    pub since: Revision,
}

pub type DroppedByGateway = BTreeMap<Arc<str>, Vec<Dropped>>;

/// A gateway's part of one scope: a leaf of the tree, with the rules that run there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Duty {
    pub plan: PlanName,
    /// The revision at which the scope's plan last changed. Writes carry it.
    pub revision: Revision,
    pub timing: Timing,
    /// The leaf's number in the tree.
    pub position: u32,
    /// How many edges it is from the root.
    pub depth: Lane,
    pub inputs: Arc<[Input]>,
    pub outputs: Arc<[Output]>,
    pub shape: Shape,
    pub constants: Arc<[Word]>,
}

impl Duty {
    /// What it counts for against [`Assignment::LONGEST`].
    pub fn bytes_to_send(&self) -> usize {
        let plain = postcard::experimental::serialized_size(self).expect("a duty always encodes");
        if plain <= LONGEST_PLAIN {
            return plain;
        }
        deflate(&postcard::to_stdvec(self).expect("a duty always encodes")).len().max(plain / MOST_INFLATION)
    }

    /// See [`Shape::fill`].
    pub fn circuit(&self, memory: Memory) -> Option<Circuit> {
        Some(self.shape.fill(&self.constants, memory)?.rules)
    }
}

impl Part {
    /// That of one of its gateways.
    pub fn duty(&self, leaf: &Leaf) -> Duty {
        Duty {
            plan: self.plan,
            revision: self.revision,
            timing: self.timing,
            position: leaf.position,
            depth: self.depth.saturating_add(1),
            inputs: leaf.inputs.clone(),
            outputs: leaf.outputs.clone(),
            shape: self.shapes.get(leaf.shape as usize).cloned().unwrap_or_default(),
            constants: leaf.constants.clone(),
        }
    }
}

/// An encoded assignment, with the proof that a keeper sealed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedAssignment {
    bytes: Vec<u8>,
    /// The sibling at each level of the hash tree, from the leaf up.
    path: Vec<Hash>,
    /// The hash of the rest of the slice.
    slice: Hash,
    seal: Arc<[u8]>,
    manifest: Option<AttachedManifest>,
}

impl Slice {
    /// About the most memory that cutting it into assignments takes. Each repeats its hosts, and its shapes.
    pub fn bytes_to_assign(&self) -> usize {
        fn size<T: Serialize>(value: &T) -> usize {
            size_of::<T>() + postcard::experimental::serialized_size(value).expect("a slice always encodes")
        }
        let contact = |host: &NodeId| self.contacts.iter().find(|contact| contact.id() == *host);
        let heading =
            HEADING_BYTES + size(&self.drops) + self.label.hosts.iter().filter_map(contact).map(size).sum::<usize>();
        let duties = self.parts.iter().flat_map(|part| part.gateways.iter().map(|leaf| part.duty(leaf)));
        let sizes = duties.map(|duty| size(&duty)).chain(self.dropped.values().map(size));
        sizes.map(|size| heading + size).fold(0, usize::saturating_add).saturating_mul(COPIES)
    }

    /// One for each gateway of the site, in order of name.
    pub fn assignments(&self) -> Vec<Assignment> {
        let contact = |host: &NodeId| self.contacts.iter().find(|contact| contact.id() == *host).cloned();
        let hosts: Vec<Contact> = self.label.hosts.iter().filter_map(contact).collect();
        let mut duties = BTreeMap::from_iter(self.dropped.keys().map(|gateway| (gateway, Vec::new())));
        for part in &self.parts {
            for leaf in &part.gateways {
                duties.entry(&leaf.name).or_default().push(part.duty(leaf));
            }
        }
        let (site, revision) = (self.label.site, self.label.revision);
        let revocations = RevokedDigest::of(&self.revocations);
        let assignment = |(name, duties): (&Arc<str>, _)| Assignment {
            gateway: name.clone(),
            site,
            revision,
            hosts: hosts.clone(),
            duties,
            dropped: self.dropped.get(name).cloned().unwrap_or_default(),
            revocations,
            drops: self.drops.clone(),
        };
        duties.into_iter().map(assignment).collect()
    }
}

/// A site's assignments, encoded, with the hash tree over them.
pub struct Assignments {
    encoded: Vec<(NodeId, Vec<u8>)>,
    tree: HashTree,
}

impl Assignments {
    pub fn of(slice: &Slice) -> Assignments {
        let encode = |it: Assignment| {
            (NodeId::of(&it.gateway), postcard::to_stdvec(&(FORMAT, &it)).expect("an assignment always encodes"))
        };
        let encoded: Vec<_> = slice.assignments().into_iter().map(encode).collect();
        Assignments { tree: HashTree::over(encoded.iter().map(|(_, bytes)| leaf(bytes)).collect()), encoded }
    }

    pub fn gateways(&self) -> impl Iterator<Item = NodeId> {
        self.encoded.iter().map(|(gateway, _)| *gateway)
    }

    pub(crate) fn root(&self) -> Hash {
        self.tree.root()
    }

    /// `sealed` is the slice that these came from.
    pub fn excerpt(&self, gateway: NodeId, sealed: &SealedSlice) -> Option<SealedAssignment> {
        self.excerpts(sealed).find(|(listed, _)| *listed == gateway).map(|(_, excerpt)| excerpt)
    }

    /// Every gateway's, for the price of hashing the slice once.
    pub fn excerpts(&self, sealed: &SealedSlice) -> impl Iterator<Item = (NodeId, SealedAssignment)> {
        let slice = sealed.hash_of_content();
        self.encoded.iter().enumerate().map(move |(place, (gateway, bytes))| {
            let path = self.tree.path(place);
            let bytes =
                if bytes.len() > LONGEST_PLAIN { [&DEFLATED[..], &deflate(bytes)].concat() } else { bytes.clone() };
            (
                *gateway,
                SealedAssignment { bytes, path, slice, seal: sealed.seal.clone(), manifest: sealed.manifest.clone() },
            )
        })
    }
}

impl From<poletop_earlier::gateway::SealedAssignment> for SealedAssignment {
    /// Only a keeper can seal an assignment, so it is kept as it is, and upgraded as it is opened.
    fn from(old: poletop_earlier::gateway::SealedAssignment) -> SealedAssignment {
        SealedAssignment { bytes: old.bytes, path: old.path, slice: old.slice, seal: old.seal.into(), manifest: None }
    }
}

impl SealedAssignment {
    /// That which came with its slice. One that an earlier release sealed has none.
    pub fn manifest(&self) -> Option<SealedManifest> {
        Some(self.manifest.as_ref()?.detach(&self.seal))
    }

    pub fn is_of_an_earlier_release(&self) -> bool {
        self.plain().is_some_and(|bytes| !bytes.starts_with(&FORMAT))
    }

    /// The assignment and who sealed it, unless it is forged or damaged.
    pub fn open(&self, signatures: &dyn Signatures) -> Option<(Assignment, KeyId)> {
        let bytes = self.plain()?;
        let root = HashTree::root_above(leaf(&bytes), &self.path);
        let sealer = signatures.sealing_key(&[self.slice, root].concat(), &self.seal)?;
        Some((decode(&bytes)?, sealer))
    }

    /// The seal is not checked, so this is only for one from the gateway's own disk.
    pub fn revision(&self) -> Option<Revision> {
        Some(decode(&self.plain()?)?.revision)
    }

    fn plain(&self) -> Option<Cow<'_, [u8]>> {
        let Some(deflated) = self.bytes.strip_prefix(&DEFLATED) else { return Some(Cow::Borrowed(&self.bytes)) };
        Memory::UNLIMITED.inflate(deflated, MOST_INFLATION * Assignment::LONGEST + LONGEST_PLAIN).ok().map(Cow::Owned)
    }
}

fn decode(bytes: &[u8]) -> Option<Assignment> {
    let assignment: Assignment = match bytes.strip_prefix(&FORMAT) {
        Some(bytes) => postcard::from_bytes(bytes).ok()?,
        None => earlier::assignment::read(bytes)?,
    };
    assignment.duties.iter().all(|duty| duty.revision <= assignment.revision).then_some(assignment)
}

fn leaf(bytes: &[u8]) -> Hash {
    blake3::derive_key("poletop 2 assignment", bytes)
}

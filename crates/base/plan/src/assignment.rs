//! What a gateway is given: the excerpt of its site's slice that says what to read, what to write and whom to ask.
//!
//! A keeper seals each slice once. The seal covers the root of a hash tree over the site's assignments, so that a host
//! can hand a gateway its own assignment with a short proof, and cannot change a word of it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Input, NodeId, Output, PlanName, Revision, RevokedDigest, SealedSlice, Signatures, SiteId, Slice,
};

pub(crate) type Hash = [u8; 32];

/// Of an assignment with no hosts and no devices, with its proof.
const HEADING_BYTES: usize = 512;
/// It is encoded into a buffer that grows by doubling, and then copied to be sent.
const COPIES: usize = 3;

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
    /// Of the slice's. A gateway believes no revocation that a keeper has not sealed in this way.
    pub revocations: RevokedDigest,
}

impl Assignment {
    /// Encoded. It must fit in one message, with every revocation, so the compiler refuses a plan that needs a longer one.
    pub const LONGEST: usize = 1_000_000;
}

/// A gateway's place as a leaf of one scope's tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Duty {
    pub plan: PlanName,
    /// The revision at which the scope's plan last changed. Writes carry it.
    pub revision: Revision,
    /// The leaf's number in the tree.
    pub position: u32,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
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
}

impl Slice {
    /// About the most memory that cutting it into assignments takes. Each repeats its hosts, and may repeat any input.
    pub fn bytes_to_assign(&self) -> usize {
        fn size<T: Serialize>(value: &T) -> usize {
            size_of::<T>() + postcard::experimental::serialized_size(value).expect("a slice always encodes")
        }
        let contact = |host: &NodeId| self.contacts.iter().find(|contact| contact.id() == *host);
        let heading = HEADING_BYTES + self.label.hosts.iter().filter_map(contact).map(size).sum::<usize>();
        let of_part = |part: &Arc<crate::Part>| {
            let (inputs, outputs): (Vec<_>, Vec<_>) =
                (part.inputs.iter().map(size).collect(), part.outputs.iter().map(size).collect());
            let of_leaf = |leaf: &crate::Leaf| {
                let own = pick(&inputs, &leaf.inputs).chain(pick(&outputs, &leaf.outputs));
                own.fold(heading, usize::saturating_add)
            };
            part.gateways.iter().map(of_leaf).fold(0, usize::saturating_add)
        };
        self.parts.iter().map(of_part).fold(0, usize::saturating_add).saturating_mul(COPIES)
    }

    /// One for each gateway of the site, in order of name.
    pub fn assignments(&self) -> Vec<Assignment> {
        let contact = |host: &NodeId| self.contacts.iter().find(|contact| contact.id() == *host).cloned();
        let hosts: Vec<Contact> = self.label.hosts.iter().filter_map(contact).collect();
        let mut duties = std::collections::BTreeMap::<&Arc<str>, Vec<Duty>>::new();
        for part in &self.parts {
            for leaf in &part.gateways {
                duties.entry(&leaf.name).or_default().push(Duty {
                    plan: part.plan,
                    revision: part.revision,
                    position: leaf.position,
                    inputs: pick(&part.inputs, &leaf.inputs).collect(),
                    outputs: pick(&part.outputs, &leaf.outputs).collect(),
                });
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
            revocations,
        };
        duties.into_iter().map(assignment).collect()
    }
}

fn pick<T: Clone>(all: &[T], places: &[u32]) -> impl Iterator<Item = T> {
    places.iter().filter_map(|&place| all.get(place as usize).cloned())
}

/// A site's assignments, encoded, with the hash tree over them.
pub struct Assignments {
    encoded: Vec<(NodeId, Vec<u8>)>,
    /// The leaves first. The last level is the root alone.
    levels: Vec<Vec<Hash>>,
}

impl Assignments {
    pub fn of(slice: &Slice) -> Assignments {
        let encode =
            |it: Assignment| (NodeId::of(&it.gateway), postcard::to_stdvec(&it).expect("an assignment always encodes"));
        let encoded: Vec<_> = slice.assignments().into_iter().map(encode).collect();
        let mut leaves: Vec<Hash> = encoded.iter().map(|(_, bytes)| leaf(bytes)).collect();
        leaves.resize(leaves.len().next_power_of_two(), Hash::default());
        let above = |level: &Vec<Hash>| {
            (level.len() > 1).then(|| level.chunks(2).map(|pair| branch(pair[0], pair[1])).collect())
        };
        Assignments { encoded, levels: std::iter::successors(Some(leaves), above).collect() }
    }

    pub fn gateways(&self) -> impl Iterator<Item = NodeId> {
        self.encoded.iter().map(|(gateway, _)| *gateway)
    }

    pub(crate) fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    /// `sealed` is the slice that these came from.
    pub fn excerpt(&self, gateway: NodeId, sealed: &SealedSlice) -> Option<SealedAssignment> {
        self.excerpts(sealed).find(|(listed, _)| *listed == gateway).map(|(_, excerpt)| excerpt)
    }

    /// Every gateway's, for the price of hashing the slice once.
    pub fn excerpts(&self, sealed: &SealedSlice) -> impl Iterator<Item = (NodeId, SealedAssignment)> {
        let (slice, below_root) = (sealed.hash_of_content(), &self.levels[..self.levels.len() - 1]);
        self.encoded.iter().enumerate().map(move |(place, (gateway, bytes))| {
            let path = below_root.iter().enumerate().map(|(height, level)| level[(place >> height) ^ 1]).collect();
            (*gateway, SealedAssignment { bytes: bytes.clone(), path, slice, seal: sealed.seal.clone() })
        })
    }
}

impl SealedAssignment {
    /// The assignment and who sealed it, unless it is forged or damaged.
    pub fn open(&self, signatures: &dyn Signatures) -> Option<(Assignment, NodeId)> {
        let root = self.path.iter().copied().fold(leaf(&self.bytes), branch);
        let sealer = signatures.sealed_by(&[self.slice, root].concat(), &self.seal)?;
        let assignment: Assignment = postcard::from_bytes(&self.bytes).ok()?;
        assignment.duties.iter().all(|duty| duty.revision <= assignment.revision).then_some((assignment, sealer))
    }
}

fn leaf(bytes: &[u8]) -> Hash {
    blake3::derive_key("poletop 2 assignment", bytes)
}

/// The two are sorted, so that a proof need not say on which side each sibling is.
fn branch(one: Hash, other: Hash) -> Hash {
    blake3::derive_key("poletop 2 branch", &[one.min(other), one.max(other)].concat())
}

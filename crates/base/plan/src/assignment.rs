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
    Circuit, Contact, Input, KeyId, Lane, Leaf, Memory, NodeId, Output, Part, PlanName, ProgramName, Revision,
    RevokedDigest, SealedSlice, Shape, SharesName, Signatures, SiteId, Slice, Timing, TreeName, Word, deflate, earlier,
};

/// Of an assignment with no hosts and no devices, with its proof.
const HEADING_BYTES: usize = 512;
/// It is encoded into a buffer that grows by doubling, and then copied to be sent.
const COPIES: usize = 3;
/// What an encoded assignment begins with: a zero, and its format.
const FORMAT: [u8; 2] = [0, 5];
/// What comes before one that is deflated, as those are that are longer than [`LONGEST_PLAIN`]. The seal is of what it inflates to.
const DEFLATED: [u8; 2] = [0, 0];
/// What comes before an [`Abridged`] one.
const ABRIDGED: [u8; 2] = [0, 1];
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
    /// As in the slice.
    pub merges_claims: bool,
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

impl Dropped {
    /// As `since`, for an output that no program has claimed at this device. It is written only once an override has bounded it.
    pub const NEVER_SET: Revision = Revision(0);
}

pub type DroppedByGateway = BTreeMap<Arc<str>, Vec<Dropped>>;

/// A gateway's part of one scope: a leaf of the tree, with the rules that run there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Duty {
    pub program: ProgramName,
    pub plan: PlanName,
    /// The revision at which the scope's plan last changed. Writes carry it.
    pub revision: Revision,
    pub timing: Timing,
    /// These three are as in a [`Part`].
    pub tree: TreeName,
    pub lanes: u64,
    pub shares: SharesName,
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
            program: self.program.clone(),
            plan: self.plan,
            revision: self.revision,
            timing: self.timing,
            tree: self.tree,
            lanes: self.lanes,
            shares: leaf.shares,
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

/// An assignment without what the gateway's last one has already. The gateway puts that back, and then checks the seal as ever.
#[derive(Serialize, Deserialize)]
struct Abridged {
    /// The revision of that last one.
    since: Revision,
    rest: Assignment,
    /// For each piece that may be left out, whether it is.
    left_out: Vec<bool>,
}

impl Assignment {
    /// Has `change` look at each large piece, beside the same piece of the `old` assignment.
    fn each_piece(&mut self, old: &Assignment, change: &mut impl Abridging) {
        change.visit(&mut self.hosts, &old.hosts);
        change.visit(&mut self.dropped, &old.dropped);
        for (place, duty) in self.duties.iter_mut().enumerate() {
            let Some(old) = old.duties.iter().find(|it| it.tree == duty.tree).or(old.duties.get(place)) else {
                continue;
            };
            change.visit(&mut duty.inputs, &old.inputs);
            change.visit(&mut duty.outputs, &old.outputs);
            change.visit(&mut duty.shape, &old.shape);
            change.visit(&mut duty.constants, &old.constants);
        }
    }
}

trait Abridging {
    fn visit<T: Clone + Default + PartialEq>(&mut self, new: &mut T, old: &T);
}

/// Leaves pieces out, and notes which.
impl Abridging for Vec<bool> {
    fn visit<T: Clone + Default + PartialEq>(&mut self, new: &mut T, old: &T) {
        self.push(new == old);
        if new == old {
            *new = T::default();
        }
    }
}

/// Puts them back.
impl Abridging for std::vec::IntoIter<bool> {
    fn visit<T: Clone + Default + PartialEq>(&mut self, new: &mut T, old: &T) {
        if self.next() == Some(true) {
            new.clone_from(old);
        }
    }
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
            merges_claims: self.merges_claims,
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
        let encoded: Vec<_> = slice.assignments().iter().map(|it| (NodeId::of(&it.gateway), encode(it))).collect();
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
            let (path, bytes) = (self.tree.path(place), packed(bytes));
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

    /// For a gateway that has the `old` one. If a change has left its duties alone, little but the manifest and the seal remains.
    pub fn abridged(self, old: &Assignment) -> SealedAssignment {
        let Some(mut rest) = self.plain().and_then(|bytes| decode(&bytes)) else { return self };
        let mut left_out = Vec::new();
        rest.each_piece(old, &mut left_out);
        let abridged = Abridged { since: old.revision, rest, left_out };
        let bytes = packed(&postcard::to_stdvec(&(ABRIDGED, abridged)).expect("an assignment always encodes"));
        SealedAssignment { bytes, ..self }
    }

    /// Makes it whole again. `None` if it was abridged for another assignment than the gateway's `own`.
    pub fn restored(self, own: Option<&Assignment>) -> Option<SealedAssignment> {
        let plain = self.plain().unwrap_or_default();
        let Some(bytes) = plain.strip_prefix(&ABRIDGED) else { return Some(self) };
        let Abridged { since, mut rest, left_out } = postcard::from_bytes(bytes).ok()?;
        // Each duty may stand for one of the old, so that anyone could have it make a thousand copies of the largest.
        let own = own.filter(|own| own.revision == since && rest.duties.len() <= 2 * own.duties.len() + 8)?;
        rest.each_piece(own, &mut left_out.into_iter());
        Some(SealedAssignment { bytes: packed(&encode(&rest)), ..self })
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

fn encode(assignment: &Assignment) -> Vec<u8> {
    postcard::to_stdvec(&(FORMAT, assignment)).expect("an assignment always encodes")
}

fn packed(plain: &[u8]) -> Vec<u8> {
    if plain.len() > LONGEST_PLAIN { [&DEFLATED[..], &deflate(plain)].concat() } else { plain.to_vec() }
}

fn decode(bytes: &[u8]) -> Option<Assignment> {
    let mut assignment: Assignment = match bytes.strip_prefix(&FORMAT) {
        Some(bytes) => postcard::from_bytes(bytes).ok()?,
        None => earlier::assignment::read(bytes)?,
    };
    let mut names = crate::sharing::Names::default();
    assignment.duties.iter_mut().for_each(|duty| names.share(&mut duty.inputs, &mut duty.outputs));
    assignment.duties.iter().all(|duty| duty.revision <= assignment.revision).then_some(assignment)
}

fn leaf(bytes: &[u8]) -> Hash {
    blake3::derive_key("poletop 2 assignment", bytes)
}

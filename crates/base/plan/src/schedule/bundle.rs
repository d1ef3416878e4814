//! Timetables as they travel: by site between controllers, and by gateway from there.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Timetable;
use crate::hash_tree::{Hash, HashTree, short};
use crate::{Assignment, DeviceName, KeyId, NodeId, Revision, Revocations, SealedSlice, Signatures, SiteId};

/// A point in the keepers' log. Each keeper seals a bundle as of the point at which it first made it.
///
/// Within one log its three parts rise together. Keepers that have lost saves go on with a lower `save`, and must still be able to
/// move a device. So editions are ordered by their plans before their saves, and a gateway keeps the later rows by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// How many revocations there had been. As with revisions, a thief cannot reach the generation that revokes it.
    pub generation: u64,
    /// Rises with each save of any schedule.
    pub save: u64,
    /// That of the plan, which says where each device is.
    pub planned: Revision,
}

/// Says which bundle or booklet a node has. The default is that of none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub edition: Edition,
    /// Of its timetables. Two editions may have the same.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

/// Each of a gateway's devices has one, even with no timetable. That tells a device whose rows are withdrawn from one that has moved.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub device: DeviceName,
    /// Each with the name of its schedule.
    pub timetables: Vec<(Arc<str>, Timetable)>,
}

/// A gateway's entries, encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Booklet(Arc<[u8]>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub site: SiteId,
    /// As in the site's label.
    pub hosts: Vec<NodeId>,
    pub depots: Vec<NodeId>,
    pub gateways: Arc<[NodeId]>,
    /// One for each of those. An empty one replaces what its gateway had.
    pub booklets: Vec<Booklet>,
}

#[derive(Debug)]
pub struct SealedBundle {
    pub bundle: Bundle,
    pub edition: Edition,
    tree: HashTree,
    seal: Arc<[u8]>,
}

/// On its way between controllers. The receiver has each booklet that is `None`.
#[derive(Serialize, Deserialize)]
pub struct SentBundle {
    heading: Bundle,
    booklets: Vec<Option<Booklet>>,
    pub edition: Edition,
    seal: Arc<[u8]>,
}

/// With the proof that a keeper sealed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedBooklet {
    pub edition: Edition,
    /// `None` if it is the one that the gateway has.
    booklet: Option<Booklet>,
    path: Vec<Hash>,
    heading: Hash,
    seal: Arc<[u8]>,
}

impl Ord for Edition {
    fn cmp(&self, other: &Edition) -> Ordering {
        (self.generation, self.planned, self.save).cmp(&(other.generation, other.planned, other.save))
    }
}

impl PartialOrd for Edition {
    fn partial_cmp(&self, other: &Edition) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Booklet {
    /// It must fit one message to its gateway.
    pub const LONGEST: usize = Assignment::LONGEST;

    pub fn of(entries: &[Entry]) -> Booklet {
        Booklet(postcard::to_stdvec(entries).expect("entries always encode").into())
    }

    pub fn as_stored(bytes: Vec<u8>) -> Booklet {
        Booklet(bytes.into())
    }

    pub fn entries(&self) -> Vec<Entry> {
        postcard::from_bytes(&self.0).unwrap_or_default()
    }

    /// With something after its entries, which [`Booklet::entries`] ignores.
    pub fn followed_by(&self, trailer: &impl Serialize) -> Booklet {
        Booklet(postcard::to_extend(trailer, self.0.to_vec()).expect("a trailer always encodes").into())
    }

    /// Undoes [`Booklet::followed_by`].
    pub fn split_off_trailer<T: DeserializeOwned>(&self) -> (Booklet, Option<T>) {
        let trailer = postcard::take_from_bytes::<Vec<Entry>>(&self.0).map_or(&[][..], |(_, rest)| rest);
        (Booklet(self.0[..self.0.len() - trailer.len()].into()), postcard::from_bytes(trailer).ok())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn digest(&self, gateway: NodeId) -> u64 {
        short(self.leaf(gateway))
    }

    fn leaf(&self, gateway: NodeId) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key("poletop 1 booklet");
        hasher.update(&gateway.0.to_le_bytes()).update(&self.0).finalize().into()
    }
}

impl Bundle {
    /// Of its booklets. A pole has no more room for it than for a slice.
    pub const LONGEST: usize = SealedSlice::LONGEST_BODY;

    pub fn bytes(&self) -> usize {
        self.booklets.iter().map(Booklet::bytes).sum()
    }

    /// Its depots, and then its other hosts.
    pub fn audience(&self) -> impl Iterator<Item = NodeId> {
        self.depots.iter().chain(self.hosts.iter().filter(|host| !self.depots.contains(host))).copied()
    }

    pub fn seal(self, edition: Edition, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> SealedBundle {
        let tree = self.tree();
        SealedBundle { seal: sign(&text(edition, self.heading(), tree.root())).into(), bundle: self, edition, tree }
    }

    fn tree(&self) -> HashTree {
        HashTree::over(self.booklets.iter().zip(&*self.gateways).map(|(it, &gateway)| it.leaf(gateway)).collect())
    }

    fn heading(&self) -> Hash {
        let heading = (self.site, &self.hosts, &self.depots, &self.gateways);
        blake3::hash(&postcard::to_stdvec(&heading).expect("ids always encode")).into()
    }
}

impl SealedBundle {
    pub fn mark(&self) -> Mark {
        Mark { edition: self.edition, digest: short(self.tree.root()) }
    }

    /// That of the booklet at this place.
    pub fn digest_at(&self, place: usize) -> u64 {
        short(self.tree.leaf(place))
    }

    /// For a controller whose bundle has booklets with these digests, in order.
    pub fn to_send(&self, known: &[u64]) -> SentBundle {
        let Bundle { site, hosts, depots, gateways, booklets } = self.bundle.clone();
        let unless_known = |(place, booklet)| (known.get(place) != Some(&self.digest_at(place))).then_some(booklet);
        SentBundle {
            heading: Bundle { site, hosts, depots, gateways, booklets: Vec::new() },
            booklets: booklets.into_iter().enumerate().map(unless_known).collect(),
            edition: self.edition,
            seal: self.seal.clone(),
        }
    }

    /// For the gateway at this place, whose booklet has this digest.
    pub fn excerpt(&self, place: usize, known: u64) -> SealedBooklet {
        SealedBooklet {
            edition: self.edition,
            booklet: (known != self.digest_at(place)).then(|| self.bundle.booklets[place].clone()),
            path: self.tree.path(place),
            heading: self.bundle.heading(),
            seal: self.seal.clone(),
        }
    }
}

impl SentBundle {
    pub fn site(&self) -> SiteId {
        self.heading.site
    }

    /// `None` unless a keeper that may be believed has sealed just this. `known` is the receiver's bundle.
    pub fn open(self, known: Option<&Bundle>, trust: (&dyn Signatures, &Revocations)) -> Option<SealedBundle> {
        let SentBundle { heading, booklets, edition, seal } = self;
        let or_known = |(place, sent): (usize, Option<_>)| sent.or_else(|| known?.booklets.get(place).cloned());
        let booklets: Vec<_> = booklets.into_iter().enumerate().map(or_known).collect::<Option<_>>()?;
        let bundle = (booklets.len() == heading.gateways.len()).then_some(Bundle { booklets, ..heading })?;
        let tree = bundle.tree();
        believed_sealer(edition, text(edition, bundle.heading(), tree.root()), &seal, trust)?;
        Some(SealedBundle { bundle, edition, tree, seal })
    }
}

impl SealedBooklet {
    /// With its bundle's mark, and its sealer. `None` unless a keeper that may be believed has sealed it for this gateway. `known`
    /// is the gateway's booklet.
    pub fn open(
        self,
        gateway: NodeId,
        known: Option<&Booklet>,
        trust: (&dyn Signatures, &Revocations),
    ) -> Option<(Booklet, Mark, KeyId)> {
        let booklet = self.booklet.or_else(|| known.cloned())?;
        let root = HashTree::root_above(booklet.leaf(gateway), &self.path);
        let sealer = believed_sealer(self.edition, text(self.edition, self.heading, root), &self.seal, trust)?;
        Some((booklet, Mark { edition: self.edition, digest: short(root) }, sealer))
    }
}

/// What the seal is a signature of.
fn text(edition: Edition, heading: Hash, root: Hash) -> Hash {
    blake3::derive_key("poletop 1 bundle", &postcard::to_stdvec(&(edition, heading, root)).expect("it always encodes"))
}

fn believed_sealer(
    edition: Edition,
    text: Hash,
    seal: &[u8],
    (seals, revoked): (&dyn Signatures, &Revocations),
) -> Option<KeyId> {
    seals.sealing_key(&text, seal).filter(|&sealer| revoked.admits(sealer, Revision::first_of(edition.generation)))
}

//! A directive is one piece of an override, as it reaches gateways without the compiler.
//!
//! A directive never changes. Its *subject* grows by further pieces, and ends for good when a [manifest](crate::manifest) shows that
//! it has been lifted. So any two nodes can merge what they have, in any order, and a directive that is absent means nothing.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::evidence::Standing;
use crate::hash_tree::short;
use crate::manifest::Position;
use crate::overrides::{Override, Piece, Reach};
use crate::schedule::Uptake;
use crate::{KeyGeneration, KeyId, NodeId, Signatures, SiteId};

/// Names one override. It is a hash of the request that made it, so keepers agree on it with no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subject(#[serde(with = "postcard::fixint::le")] pub u64);

/// Manifests pass between nodes as directives do, so they have these too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DirectiveId {
    pub subject: Subject,
    /// A hash of the piece.
    #[serde(with = "postcard::fixint::le")]
    piece: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    pub subject: Subject,
    /// How many revocations its sealer knew of. After each, every piece is sealed afresh, as a new directive.
    pub generation: u64,
    /// An entry of the keepers' log as of which the piece was in force. `None` if the override first went out unsaved.
    pub saved: Option<Position>,
    pub piece: Arc<Piece>,
}

/// With a keeper's seal, so that it can be taken from anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedDirective {
    pub directive: Directive,
    seal: Arc<[u8]>,
}

/// One asking of the gateways whether a subject is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Headcount {
    pub subject: Subject,
    /// Random.
    pub number: u32,
}

/// A gateway's answer to that. It gives none until its disk has the subject.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The outputs of its devices that it speaks for.
    pub ports: Roll,
    /// Those that have not been seen with a value that the subject allows, each as `output/id`, with what is known of each.
    pub others: Vec<(Arc<str>, Standing)>,
}

/// A digest of the names of some devices' outputs, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll(#[serde(with = "postcard::fixint::le")] u32);

impl Roll {
    pub fn add(&mut self, output: &str, table: &str, id: &str) {
        let mut hasher = blake3::Hasher::new();
        for name in [output, table, id] {
            hasher.update(name.as_bytes()).update(&[0xFF]);
        }
        self.0 = self.0.wrapping_add(short(hasher.finalize().into()) as u32);
    }
}

/// What a controller tells the keeper on its board.
#[derive(Clone, Debug)]
pub enum FromTheField {
    /// It has these, and the keeper has not given it them. They come again until it does.
    Found(Vec<Directive>),
    /// Manifests have ended these overrides. They come again until the keeper says that it has their lifts.
    Lifted(Vec<Subject>),
    /// Some manifest of the keeper's slices has this number. Later ones must have higher.
    Numbered(u64),
    /// Some node may have missed what was saved. A leader replies with this number.
    Question(u64),
    /// The latest save of a schedule that some controller has, by its own word.
    Save(u64),
    /// A gateway has shown these, in case the keepers have lost them.
    Revocations(Vec<crate::AnyRevocation>),
    /// The rows of this gateway's record, as some host has it. Its signature has been checked. None at all say that enough hosts have answered.
    Remembered(NodeId, Vec<crate::kept::SavedState>),
    /// Each replaces any earlier one of its gateway.
    Confirmations(Headcount, Vec<(NodeId, Confirmation)>),
    /// Which gateways have their schedules. Each replaces any earlier word of its site.
    Uptake(Vec<(SiteId, Uptake)>),
}

impl Subject {
    pub fn of(operator: &str, statement: &str) -> Subject {
        Subject(short(hash("poletop 1 subject", &(operator, statement))))
    }

    /// Another, for an override that is only said to have had this subject and these terms.
    pub fn with_terms(self, terms: &Override) -> Subject {
        Subject(short(hash("poletop 1 reclaimed subject", &(self, terms))))
    }

    /// The ids that its pieces can have.
    pub fn pieces(self) -> std::ops::RangeInclusive<DirectiveId> {
        DirectiveId { subject: self, piece: 0 }..=DirectiveId { subject: self, piece: u64::MAX }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl DirectiveId {
    /// They sort before any piece, and so go ahead of a backlog.
    pub(crate) fn of_a_manifest(hash: u64) -> DirectiveId {
        DirectiveId { subject: Subject(0), piece: hash }
    }
}

impl Headcount {
    /// Those that have not confirmed are asked again for this long.
    pub const LENGTH: std::time::Duration = std::time::Duration::from_secs(5);
}

impl Confirmation {
    /// Whether asking again could bring nothing better.
    pub fn is_settled(&self) -> bool {
        self.others.iter().all(|(_, standing)| standing.is_settled())
    }
}

impl Directive {
    /// Copies that differ only in when they are known to have been in force have the same.
    pub fn id(&self) -> DirectiveId {
        DirectiveId { subject: self.subject, piece: short(hash_of_a_piece(self.subject, self.generation, &self.piece)) }
    }

    /// As manifests have it. It stays the same when the piece is sealed afresh.
    pub fn name(&self) -> DirectiveId {
        Directive::name_of(self.subject, &self.piece)
    }

    pub fn name_of(subject: Subject, piece: &Piece) -> DirectiveId {
        DirectiveId { subject, piece: short(hash_of_a_piece(subject, 0, piece)) }
    }

    /// Of a set of names, in any order. That of none is 0.
    pub fn digest_of(names: impl IntoIterator<Item = DirectiveId>) -> u64 {
        names.into_iter().fold(0, |sum, name| sum.wrapping_add(name.piece))
    }

    pub fn is_a_stop(&self) -> bool {
        self.piece.of.name == crate::overrides::STOP
    }

    /// The gateways that it is for, unless it is for all.
    pub fn gateways(&self) -> Option<impl Iterator<Item = NodeId>> {
        match &self.piece.reach {
            Reach::Everywhere | Reach::EverywhereAsOf(_) => None,
            Reach::Devices(covers) => Some(covers.iter().map(|cover| cover.gateway)),
        }
    }

    pub fn is_for(&self, gateway: NodeId) -> bool {
        self.gateways().is_none_or(|mut gateways| gateways.any(|it| it == gateway))
    }

    pub fn seal(self, sign: impl FnOnce(&[u8]) -> Vec<u8>) -> SealedDirective {
        SealedDirective { seal: sign(&self.text()).into(), directive: self }
    }

    fn text(&self) -> [u8; 32] {
        let piece = hash_of_a_piece(self.subject, self.generation, &self.piece);
        self.saved.map_or(piece, |saved| hash("poletop 1 saved directive", &(piece, saved)))
    }
}

impl SealedDirective {
    /// As a gateway's disk had it. The seal is not checked.
    pub fn as_stored(directive: Directive, seal: Vec<u8>) -> SealedDirective {
        SealedDirective { directive, seal: seal.into() }
    }

    /// Of the key that it says has sealed it.
    pub fn key_generation(&self, signatures: &dyn Signatures) -> KeyGeneration {
        signatures.generation_in(&self.seal)
    }

    /// `None` if it is forged or damaged.
    pub fn sealer(&self, signatures: &dyn Signatures) -> Option<KeyId> {
        signatures.sealing_key(&self.directive.text(), &self.seal)
    }
}

/// The seals on gateways' disks are of this, so it must not change.
fn hash_of_a_piece(subject: Subject, generation: u64, piece: &Piece) -> [u8; 32] {
    hash("poletop 1 directive", &(subject, generation, 1_u8, piece))
}

fn hash(context: &str, value: &impl Serialize) -> [u8; 32] {
    blake3::derive_key(context, &postcard::to_stdvec(value).expect("a directive always encodes"))
}

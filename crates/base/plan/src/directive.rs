//! A directive is data that reaches gateways without the compiler: a piece of an override, or the lift that ends one.
//!
//! A directive never changes. Its *subject* grows by further pieces, and ends only by a lift, which is for good. So any two
//! nodes can merge what they have, in any order, and a directive that is absent means nothing.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::evidence::Standing;
use crate::hash_tree::short;
use crate::overrides::{Override, Piece, Reach};
use crate::schedule::Uptake;
use crate::{KeyGeneration, KeyId, NodeId, Signatures, SiteId};

/// Names one override. It is a hash of the request that made it, so keepers agree on it with no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subject(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DirectiveId {
    pub subject: Subject,
    /// A hash of the piece, or 0 for the lift.
    #[serde(with = "postcard::fixint::le")]
    piece: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    pub subject: Subject,
    /// How many revocations its sealer knew of. After each, every piece is sealed afresh, as a new directive.
    pub generation: u64,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Lift,
    Override(Arc<Piece>),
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
    /// How many of its devices have been seen with a value that the subject allows.
    pub devices: u32,
    /// The ids of the others, with what is known of each.
    pub others: Vec<(Arc<str>, Standing)>,
}

/// What a controller tells the keeper on its board.
#[derive(Clone, Debug)]
pub enum FromTheField {
    /// It has these, and the keeper has not given it them. They come again until it does.
    Found(Vec<Directive>),
    /// Some node has lifts of these whose seals no longer count. It goes on asking for them.
    VoidLifts(Vec<Subject>),
    /// Some node may have missed what was saved. A leader replies with this number.
    Question(u64),
    /// The latest save of a schedule that some controller has, by its own word.
    Save(u64),
    /// A gateway has shown these, in case the keepers have lost them.
    Revocations(Vec<crate::AnyRevocation>),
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

    pub fn lift(self) -> DirectiveId {
        DirectiveId { subject: self, piece: 0 }
    }

    /// The ids that its pieces can have.
    pub fn pieces(self) -> std::ops::RangeInclusive<DirectiveId> {
        DirectiveId { subject: self, piece: 1 }..=DirectiveId { subject: self, piece: u64::MAX }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl DirectiveId {
    pub fn is_a_lift(self) -> bool {
        self == self.subject.lift()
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
    pub fn id(&self) -> DirectiveId {
        match self.content {
            Content::Lift => self.subject.lift(),
            Content::Override(_) => DirectiveId { subject: self.subject, piece: short(self.text()).max(1) },
        }
    }

    pub fn piece(&self) -> Option<&Arc<Piece>> {
        if let Content::Override(piece) = &self.content { Some(piece) } else { None }
    }

    pub fn has_a_lower_bound(&self) -> bool {
        self.piece().is_some_and(|piece| piece.of.allowed.at_least.is_some())
    }

    /// Such a piece can only raise an output.
    pub fn has_no_upper_bound(&self) -> bool {
        self.piece().is_some_and(|piece| piece.of.allowed.at_most.is_none())
    }

    pub fn is_a_stop(&self) -> bool {
        self.piece().is_some_and(|piece| piece.of.name == crate::overrides::STOP)
    }

    /// The gateways that it is for, unless it is for all. A lift goes wherever its subject went.
    pub fn gateways(&self) -> Option<impl Iterator<Item = NodeId>> {
        match &self.piece()?.reach {
            Reach::Everywhere => None,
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
        hash("poletop 1 directive", self)
    }
}

impl SealedDirective {
    /// As a gateway's disk had it. The seal is not checked.
    pub fn as_stored(directive: Directive, seal: Vec<u8>) -> SealedDirective {
        SealedDirective { directive, seal: seal.into() }
    }

    /// A seal is a signature of so many bytes, and then the sealer's certificate.
    const SIGNATURE_BYTES: usize = 64;

    /// With a short digest in place of the certificate, and then that certificate. `None` if it would be no shorter.
    pub fn abridged(&self) -> Option<(SealedDirective, &[u8])> {
        let (signature, certificate) = self.seal.split_at_checked(Self::SIGNATURE_BYTES)?;
        let seal = [signature, &short(hash("poletop 1 certificate", &certificate)).to_le_bytes()].concat();
        let abridged = SealedDirective { directive: self.directive.clone(), seal: seal.into() };
        (abridged.seal.len() < self.seal.len()).then_some((abridged, certificate))
    }

    /// That digest, if it is abridged.
    pub fn lacking_certificate(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.seal.get(Self::SIGNATURE_BYTES..)?.try_into().ok()?))
    }

    /// Undoes [`SealedDirective::abridged`].
    pub fn complete_with(&mut self, certificate: &[u8]) {
        self.seal = self.seal.iter().take(Self::SIGNATURE_BYTES).chain(certificate).copied().collect();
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

fn hash(context: &str, value: &impl Serialize) -> [u8; 32] {
    blake3::derive_key(context, &postcard::to_stdvec(value).expect("a directive always encodes"))
}

//! Who is revoked, and so which seals a controller or a gateway may still believe.
//!
//! A thief with a substation controller's key can seal anything, and newer revisions always replace older ones. If it
//! could choose any revision, it would choose the highest, and nothing could replace what it sealed. So revisions come in
//! *generations* of a billion, and only an administrator can begin the next one, by signing a revocation.
//!
//! For example, nobody is revoked and the grid is at revision 40. A thief seals revision 999,999,999, which is the most
//! that anyone accepts. An administrator revokes it, and the keepers save that as revision 1,000,000,000. Every slice of
//! that revision carries the signed revocation, which both shuts the thief out and makes the revision acceptable. It is
//! newer than all that the thief sealed, so it replaces that as any deploy would, and no revision ever has to go back.
//!
//! The thief cannot follow. To reach the new generation it must show every revocation, and one of them is its own.
//!
//! A [`Floor`] is a revocation too, but of old keys and not of a name. So it begins a generation of revisions, in which
//! the keepers seal everything afresh, and it travels and is recovered as the others are.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Floor, Floors, KeyGeneration, KeyId, NodeId, Revision};

/// Checks signatures against the grid's authority. The keys are the caller's, so that a simulation needs none.
pub trait Signatures {
    /// The substation controller that sealed `body`, if one did.
    fn sealed_by(&self, body: &[u8], seal: &[u8]) -> Option<NodeId>;

    /// Of the certificate in a seal, which this does not check.
    fn generation_in(&self, _seal: &[u8]) -> KeyGeneration {
        KeyGeneration::FIRST
    }

    fn sealing_key(&self, body: &[u8], seal: &[u8]) -> Option<KeyId> {
        Some(KeyId { holder: self.sealed_by(body, seal)?, generation: self.generation_in(seal) })
    }

    /// The key of the gateway that signed this text, if one did. Only a gateway asks, of its own record.
    fn gateways_key(&self, _text: &[u8], _signature: &[u8]) -> Option<KeyId> {
        None
    }

    /// Whether an operator with the role `administer` signed this statement of a change.
    fn is_an_administrators(&self, statement: &str, signature: &[u8]) -> bool;
}

/// An administrator's order to shut out a controller or a gateway, just as they signed it. No keeper can forge one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRevocation {
    /// The name in the certificate that is revoked. It is empty in a floor for the whole grid.
    pub name: String,
    /// The id of the administrator's request.
    pub request: String,
    /// Over [`SignedRevocation::statement`].
    pub signature: Vec<u8>,
    /// If set, the name stays, and only its keys of earlier generations are shut out.
    pub below: Option<KeyGeneration>,
}

impl SignedRevocation {
    /// The name, if that is what is revoked.
    pub fn revoked(&self) -> Option<&str> {
        self.below.is_none().then_some(&self.name)
    }

    /// `None` if it is about the whole grid.
    pub fn holder(&self) -> Option<&str> {
        Some(&*self.name).filter(|name| !name.is_empty())
    }

    pub fn floor(&self) -> Option<Floor> {
        Some(Floor::new(self.holder(), self.below?))
    }

    /// Whether both shut out the same keys, on whoever's order.
    pub fn is_of_the_same_as(&self, other: &SignedRevocation) -> bool {
        (&self.name, self.below) == (&other.name, other.below)
    }

    /// The text that an operator signs to ask the keepers for this change.
    pub fn statement(&self) -> String {
        let (request, name) = (quoted(&self.request), quoted(&self.name));
        match (self.below, self.holder()) {
            (None, _) => format!(r#"[{request},{{"do":"revoke","controller":{name}}}]"#),
            (Some(below), Some(_)) => format!(r#"[{request},{{"do":"retire_keys","name":{name},"below":{below}}}]"#),
            (Some(below), None) => format!(r#"[{request},{{"do":"retire_keys","below":{below}}}]"#),
        }
    }
}

/// The same for an operator. Slices carry it only so that keepers who have lost it can have it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorRevocation {
    pub operator: String,
    pub request: String,
    pub signature: Vec<u8>,
}

impl OperatorRevocation {
    pub fn statement(&self) -> String {
        format!(r#"[{},{{"do":"revoke_operator","operator":{}}}]"#, quoted(&self.request), quoted(&self.operator))
    }
}

/// Either kind, as keepers that have lost it take it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnyRevocation {
    Operator(OperatorRevocation),
    Node(SignedRevocation),
}

impl AnyRevocation {
    /// The statement, and the signature on it.
    pub fn signed(&self) -> (String, &[u8]) {
        match self {
            AnyRevocation::Operator(it) => (it.statement(), &it.signature),
            AnyRevocation::Node(it) => (it.statement(), &it.signature),
        }
    }

    pub fn is_of_the_operator(&self, name: &str) -> bool {
        matches!(self, AnyRevocation::Operator(it) if it.operator == name)
    }

    /// Whether both shut out the same name, on whoever's order.
    pub fn is_of_the_same_as(&self, other: &AnyRevocation) -> bool {
        match self {
            AnyRevocation::Operator(it) => other.is_of_the_operator(&it.operator),
            AnyRevocation::Node(it) => matches!(other, AnyRevocation::Node(other) if other.is_of_the_same_as(it)),
        }
    }
}

fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

/// Stands for a set of revoked names and floors, in whatever order. That of none is short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedDigest(pub(crate) Option<[u8; 32]>);

impl RevokedDigest {
    pub fn of<'a>(revocations: impl IntoIterator<Item = &'a SignedRevocation>) -> RevokedDigest {
        let all = Vec::from_iter(revocations);
        let names = BTreeSet::from_iter(all.iter().filter_map(|it| it.revoked()));
        let floors = BTreeSet::from_iter(all.iter().filter_map(|it| it.floor()));
        // Assignments that earlier releases sealed have a digest of the names alone.
        let bytes = if floors.is_empty() { postcard::to_stdvec(&names) } else { postcard::to_stdvec(&(names, floors)) };
        let bytes = bytes.expect("they always encode");
        RevokedDigest((!all.is_empty()).then(|| blake3::derive_key("poletop 1 revocations", &bytes)))
    }
}

impl Revision {
    const GENERATION: u64 = 1_000_000_000;
    const LEAP: u64 = 1_000_000;

    /// How many revocations a node must know of before it accepts this revision.
    pub fn generation(self) -> u64 {
        self.0 / Revision::GENERATION
    }

    /// After a loss, revisions go on from the next million. This is the one before that.
    pub fn last_before_a_leap(self) -> Revision {
        Revision((self.0 / Revision::LEAP + 1).saturating_mul(Revision::LEAP) - 1)
    }

    /// The revision at which the keepers save their `generation`th revocation.
    pub fn first_of(generation: u64) -> Revision {
        Revision(generation.saturating_mul(Revision::GENERATION))
    }
}

/// All whom one node knows to be revoked. It only grows, and need not be stored: every slice carries the whole list.
///
/// For each sealed thing that arrives, first [`learn`](Revocations::learn) from it, and then ask whether this
/// [`admits`](Revocations::admits) it. Whatever is running may go on until a newer revision replaces it.
#[derive(Clone, Debug, Default)]
pub struct Revocations {
    revoked: BTreeSet<NodeId>,
    floors: Floors,
}

impl Revocations {
    /// Adds those of `list` that an administrator signed, and says whether any was new.
    pub fn learn(&mut self, list: &[SignedRevocation], signatures: &dyn Signatures) -> bool {
        let known = self.count();
        for revocation in list {
            if self.knows(revocation) {
                continue;
            }
            // No keeper lists a bad signature, so the rest of such a list is not worth the cost of checking.
            if !signatures.is_an_administrators(&revocation.statement(), &revocation.signature) {
                break;
            }
            match revocation.floor() {
                Some(floor) => self.floors.0.insert(floor),
                None => self.revoked.insert(NodeId::of(&revocation.name)),
            };
        }
        self.count() > known
    }

    pub fn knows(&self, revocation: &SignedRevocation) -> bool {
        match revocation.floor() {
            Some(floor) => self.floors.0.contains(&floor),
            None => self.contains(NodeId::of(&revocation.name)),
        }
    }

    fn count(&self) -> usize {
        self.revoked.len() + self.floors.0.len()
    }

    /// Whether the key is retired, or its holder revoked.
    pub fn bars(&self, key: KeyId) -> bool {
        self.contains(key.holder) || self.floors.have_retired(key)
    }

    pub fn floors(&self) -> &Floors {
        &self.floors
    }

    /// Whether to believe what `sealer` has sealed as `revision`. The caller must also refuse it if anything inside
    /// has a higher revision than that.
    pub fn admits(&self, sealer: KeyId, revision: Revision) -> bool {
        !self.bars(sealer) && revision <= self.last_revision()
    }

    /// The highest revision that it admits.
    pub fn last_revision(&self) -> Revision {
        Revision(Revision::first_of(self.count() as u64 + 1).0 - 1)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.revoked.contains(&node)
    }

    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        self.revoked.iter().copied()
    }
}

//! Keeps each revocation under a signature that counts.
//!
//! Keepers that have lost a revocation take it back only on the word of an administrator who is not revoked, by a key that is
//! not retired. So whoever shuts a signer out goes on to sign that signer's revocations again, and every slice then has those.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::{AnyRevocation, Floors, NodeId, OperatorRevocation, Revision, SignedRevocation};

use crate::Keeper;
use crate::ledger::Ledger;

/// So many fit the statement of one change.
const MOST_AT_ONCE: usize = 100;

/// By the statement that each is on.
pub type NewSignatures = BTreeMap<String, Vec<u8>>;

pub fn from_hex(signatures: &BTreeMap<String, String>) -> NewSignatures {
    signatures.iter().map(|(statement, it)| (statement.clone(), hex::decode(it).unwrap_or_default())).collect()
}

pub fn sign_those_of_operators(revocations: &mut [(Revision, OperatorRevocation)], signatures: &NewSignatures) {
    for (_, revocation) in revocations {
        if let Some(signature) = signatures.get(&revocation.statement()) {
            revocation.signature.clone_from(signature);
        }
    }
}

impl Ledger {
    /// The statement of each revocation, and the signature on it.
    fn signed_revocations(&self) -> impl Iterator<Item = (String, &[u8])> {
        let of_operators = self.operator_revocations.iter().map(|(_, it)| (it.statement(), &*it.signature));
        self.content.revoked.iter().map(|it| (it.statement(), &*it.signature)).chain(of_operators)
    }

    /// Whether it has this very order, under another signature.
    pub(crate) fn has_signed_otherwise(&self, revocation: &AnyRevocation) -> bool {
        match revocation {
            AnyRevocation::Operator(new) => self.operator_revocations.iter().any(|(_, it)| {
                (&it.operator, &it.request) == (&new.operator, &new.request) && it.signature != new.signature
            }),
            AnyRevocation::Node(new) => self
                .content
                .revoked
                .iter()
                .any(|it| it.is_of_the_same_as(new) && it.request == new.request && it.signature != new.signature),
        }
    }
}

impl Keeper {
    /// The statements of the first few revocations whose signers no longer count.
    pub(crate) fn to_sign_again(&self, ledger: &Ledger) -> Vec<String> {
        let floors = Floors::from_iter(ledger.content.revoked.iter().filter_map(SignedRevocation::floor));
        let revoked = BTreeSet::from_iter(ledger.content.revoked_operators.iter().map(|name| NodeId::of(name)));
        let void = ledger.signed_revocations().filter(|(_, signature)| {
            (self.key_behind)(signature).is_some_and(|key| floors.have_retired(key) || revoked.contains(&key.holder))
        });
        void.map(|(statement, _)| statement).take(MOST_AT_ONCE).collect()
    }

    pub(crate) fn counts(&self, statement: &str, signature: &[u8], ledger: &Ledger) -> bool {
        self.administrator_who_signed(statement, signature).is_some_and(|it| ledger.content.bars(&it).is_none())
            && !self.is_by_a_retired_key(signature, &ledger.content)
    }

    /// One bad signature would keep controllers from learning any revocation that comes after it.
    pub(crate) fn objection_to_signatures(&self, signatures: &NewSignatures) -> Option<String> {
        let ahead = self.ahead();
        let saved = BTreeSet::from_iter(ahead.signed_revocations().map(|(statement, _)| statement));
        let counts = |(statement, signature): (&String, &Vec<u8>)| self.counts(statement, signature, ahead);
        if signatures.is_empty() || !signatures.keys().all(|statement| saved.contains(statement)) {
            Some("only a revocation that is saved can be signed again".to_owned())
        } else if !signatures.iter().all(counts) {
            Some(
                "each signature must be an administrator's, who is not revoked and whose key is not retired".to_owned(),
            )
        } else {
            None
        }
    }
}

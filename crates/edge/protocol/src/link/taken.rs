//! A gateway acknowledges a change once, to the host that gave it, which passes that on to the other hosts.
//!
//! A pole may be stolen, and must not be able to keep a stop from a gateway by saying that it has arrived. So the gateway adds a proof for
//! each of the others, made with a secret of their session. That also ties it to one start of the gateway, since the next may have another disk.

use poletop_plan::directive::DirectiveId;
use poletop_plan::{NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::Links;
use super::session::Session;
use crate::message::{Message, encode};

/// What a gateway has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Taken {
    Directive(DirectiveId),
    /// With the revision that its [`Remit`](crate::message::Remit) now has.
    Assignment {
        revision: Revision,
        remit: Revision,
    },
}

pub type Proof = [u8; 8];

fn prove(taken: Taken, session: &Session) -> Proof {
    *blake3::keyed_hash(&session.secret, &encode(&taken)).as_bytes().first_chunk().expect("a hash is longer")
}

impl Links {
    /// From a gateway. A host that it has no session with will ask for itself.
    pub fn acknowledge(&mut self, taken: Taken, giver: NodeId, hosts: impl Iterator<Item = NodeId>) {
        let proof_for = |host| Some((host, prove(taken, &self.connection(host)?.sessions[0])));
        let proofs = hosts.filter(|&host| host != giver).filter_map(proof_for).collect();
        self.send(giver, Message::Taken(taken, proofs));
    }

    /// The gateway's present start, if that made this proof.
    pub fn prover(&self, taken: Taken, gateway: NodeId, proof: Proof) -> Option<u64> {
        let connection = self.connection(gateway).filter(|it| it.is_gateway)?;
        connection.sessions.iter().find(|session| prove(taken, session) == proof).map(|session| session.boot)
    }
}

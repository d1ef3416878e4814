//! Gives one gateway of each site the revocations of operators, which are in no assignment. Keepers can then have those back even
//! if every controller's disk is lost.

use std::collections::BTreeMap;

use poletop_plan::{AnyRevocation, NodeId, OperatorRevocation, Revision, SealedSlice};
use poletop_protocol::Message;

use crate::outside::Outside;
use crate::stock::Stock;

#[derive(Default)]
pub struct Deposits(BTreeMap<NodeId, Deposit>);

#[derive(Default)]
struct Deposit {
    /// Of the slice that they were read from.
    revision: Revision,
    revocations: Vec<OperatorRevocation>,
    is_owed: bool,
}

impl Deposits {
    /// The gateway has just been heard.
    pub fn offer(&mut self, gateway: NodeId, stock: &Stock, out: &mut Outside) {
        let is_meant =
            |it: &&SealedSlice| it.gateways.first() == Some(&gateway) && it.label.hosts.first() == Some(&out.me);
        let Some(slice) = stock.current().find(is_meant).filter(|_| !out.links.is_strained()) else { return };
        let deposit = self.0.entry(gateway).or_default();
        if std::mem::replace(&mut deposit.revision, slice.label.revision) != slice.label.revision {
            let of_an_operator = |it| if let AnyRevocation::Operator(it) = it { Some(it) } else { None };
            let revocations = Vec::from_iter(slice.revocations(out.memory).into_iter().filter_map(of_an_operator));
            deposit.is_owed |= deposit.revocations != revocations;
            deposit.revocations = revocations;
        }
        if deposit.is_owed {
            out.links.send(gateway, Message::RevokedOperators(deposit.revocations.clone()));
        }
    }

    pub fn note_taken(&mut self, gateway: NodeId) {
        if let Some(deposit) = self.0.get_mut(&gateway) {
            deposit.is_owed = false;
        }
    }

    /// It may have lost its disk.
    pub fn handle_connected(&mut self, gateway: NodeId) {
        if let Some(deposit) = self.0.get_mut(&gateway) {
            deposit.is_owed = !deposit.revocations.is_empty();
        }
    }
}

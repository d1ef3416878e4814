//! The thread that drives a keeper. While it is behind, what comes for it waits in a queue that can fill, and what it has
//! asked for is not yet done. That is how a real leader of a large grid misses its heartbeats.
//!
//! The costs are the keeper's own estimates, for one core of a server: journal/simulator-at-scale.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_keeper::Keeper;
use poletop_record::Time;

use super::KeeperInput;

/// A backlog shorter than a tick of Raft delays nothing. A small grid never has more, so its seeds play as they would for free.
const SLACK: Duration = Duration::from_millis(100);
/// Of each kind, as in the keeper's service.
const MOST_QUEUED: usize = 2_048;

pub struct KeeperThread {
    pub keeper: Keeper,
    is_charged: bool,
    /// For all that the keeper had done when it was last charged.
    charged: Duration,
    busy_until: Time,
    queue: VecDeque<KeeperInput>,
    /// Requests for permits wait behind all else.
    requests: VecDeque<KeeperInput>,
    /// Whether it fell behind before its actions were carried out.
    pub owes_actions: bool,
}

impl KeeperThread {
    pub fn new(keeper: Keeper, is_charged: bool) -> KeeperThread {
        let (charged, busy_until, queue) = (Duration::ZERO, Time(0), VecDeque::new());
        KeeperThread { keeper, is_charged, charged, busy_until, queue, requests: VecDeque::new(), owes_actions: false }
    }

    /// When it can go on, unless it can now.
    pub fn behind_until(&self, now: Time) -> Option<Time> {
        (self.busy_until > now + SLACK).then(|| self.busy_until - SLACK)
    }

    /// Gives the input back if the keeper can take it at once.
    pub fn offer(&mut self, now: Time, input: KeeperInput) -> Option<KeeperInput> {
        if self.queue.is_empty() && self.requests.is_empty() && !self.owes_actions && self.behind_until(now).is_none() {
            return Some(input);
        }
        let may_be_lost = matches!(input, KeeperInput::Message(..) | KeeperInput::PermitRequests(..));
        let queue = if let KeeperInput::PermitRequests(..) = input { &mut self.requests } else { &mut self.queue };
        if queue.len() < MOST_QUEUED || !may_be_lost {
            queue.push_back(input);
        }
        None
    }

    pub fn next_queued(&mut self) -> Option<KeeperInput> {
        self.queue.pop_front().or_else(|| self.requests.pop_front())
    }

    /// For what the keeper has done since the last time.
    pub fn charge(&mut self, now: Time) {
        if self.is_charged {
            let total = self.keeper.effort();
            // Time is in whole microseconds, and the rest is left for the next charge.
            let owed = Duration::from_micros((total - self.charged).as_micros() as u64);
            (self.charged, self.busy_until) = (self.charged + owed, self.busy_until.max(now) + owed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use poletop_controller::Instant;
    use poletop_plan::permit::PermitRequest;
    use poletop_plan::{Contact, NodeId};

    use super::*;

    #[test]
    fn requests_for_permits_put_a_keeper_behind_and_crowd_out_nothing_that_other_keepers_send() {
        let keepers = vec![Contact { name: "k".into(), address: "".into() }];
        let (seal, signer) = (Arc::new(super::super::seal), Box::new(crate::gateways::signer));
        let config = poletop_keeper::Config { name: "k".into(), boot: 1, keepers, seal, signer };
        let mut thread = KeeperThread::new(Keeper::new(Instant(0), Duration::ZERO, config, Vec::new()), true);
        let request = PermitRequest {
            nonce: 1,
            terms: None,
            let_go: None,
            sent: None,
            search: None,
            kept: None,
            inventory: None,
        };
        let batch = Vec::from_iter((0..50).map(|gateway| (NodeId(gateway), request.clone())));
        for _ in 0..20_000 {
            if thread.offer(Time(0), KeeperInput::PermitRequests(NodeId(1), batch.clone())).is_some() {
                thread.keeper.handle_permit_requests(NodeId(1), batch.clone());
                thread.charge(Time(0));
            }
        }
        assert!(thread.behind_until(Time(0)).is_some());
        thread.offer(Time(0), KeeperInput::Message(NodeId(2), Vec::new()));
        thread.offer(Time(0), KeeperInput::Synced);
        let queued = Vec::from_iter(std::iter::from_fn(|| thread.next_queued()));
        assert!(matches!(queued[..2], [KeeperInput::Message(..), KeeperInput::Synced]));
        assert_eq!(queued.len(), 2 + MOST_QUEUED);
    }
}

//! Passes requests for permits to one keeper no faster than that keeper answers them.
//!
//! After a blackout thousands of depots have hundreds each. A datagram of requests costs a token, and a datagram of permits
//! earns one. So the leader gets all that it can use, and a keeper that answers nothing gets two datagrams a second.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::NodeId;
use poletop_plan::permit::{PermitRequest, PermitRequests, SealedPermits, in_batches};

use super::BATCH_BYTES;
use crate::Instant;

const MOST_TOKENS: u32 = 8;
const TOKEN_EVERY: Duration = Duration::from_millis(500);
/// Only one or two signed requests fit a datagram, and one answer does for several of those. So a token pays for this many.
const WORDS_TO_A_TOKEN: u32 = 8;
/// A gateway that still wants a permit has repeated its request by then.
const REQUEST_LIFE: Duration = Duration::from_secs(2);
/// No request is shorter.
const LEAST_BYTES: usize = 16;

pub struct Window {
    /// They are sent in the order of their keys, round and round. Each depot of an area has another order, so that they
    /// do not all begin with the same gateways.
    waiting: BTreeMap<u64, (PermitRequest, Instant)>,
    me: NodeId,
    next: u64,
    /// When it will have all its tokens again.
    full_at: Instant,
}

impl Window {
    pub fn new(me: NodeId) -> Window {
        Window { waiting: BTreeMap::new(), me, next: 0, full_at: Instant::LONG_AGO }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn withdraw(&mut self, gateway: NodeId) {
        self.waiting.remove(&(gateway.0 ^ self.me.0));
    }

    pub fn hear_answer(&mut self, sealed: &SealedPermits, is_from_its_keeper: bool) {
        for permit in sealed.permits.iter() {
            if self.waiting.get(&(permit.gateway.0 ^ self.me.0)).is_some_and(|(it, _)| it.nonce == permit.nonce) {
                self.withdraw(permit.gateway);
            }
        }
        if is_from_its_keeper {
            self.full_at = self.full_at - TOKEN_EVERY;
        }
    }

    /// Takes more requests, and gives the batches that may leave now.
    pub fn pass(
        &mut self,
        now: Instant,
        requests: impl IntoIterator<Item = (NodeId, PermitRequest)>,
    ) -> Vec<PermitRequests> {
        let (me, mut batches) = (self.me, Vec::new());
        self.waiting.extend(requests.into_iter().map(|(gateway, request)| (gateway.0 ^ me.0, (request, now))));
        while self.full_at - now <= TOKEN_EVERY * (MOST_TOKENS - 1) {
            self.waiting.retain(|_, (_, heard)| now - *heard < REQUEST_LIFE);
            let in_turn = self.waiting.range(self.next..).chain(self.waiting.range(..self.next));
            let some = in_turn
                .take(BATCH_BYTES / LEAST_BYTES)
                .map(|(key, (request, _))| (NodeId(key ^ me.0), request.clone()));
            let Some(batch) = in_batches(some, BATCH_BYTES).into_iter().next() else { break };
            let has_words = batch.iter().any(|(_, request)| request.has_a_word());
            for &(gateway, _) in &batch {
                self.withdraw(gateway);
                self.next = (gateway.0 ^ me.0).wrapping_add(1);
            }
            self.full_at = self.full_at.max(now) + if has_words { TOKEN_EVERY / WORDS_TO_A_TOKEN } else { TOKEN_EVERY };
            batches.push(batch);
        }
        batches
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Of 400 gateways that ask twice a second for five seconds: the datagrams sent, and the gateways named.
    fn passed(keeper_answers: bool) -> (usize, usize) {
        let request = PermitRequest {
            nonce: u64::MAX,
            terms: None,
            let_go: None,
            sent: None,
            kept: None,
            inventory: None,
            search: None,
        };
        let (mut window, mut datagrams, mut named) = (Window::new(NodeId(7)), 0, BTreeSet::new());
        for step in 0..100 {
            let asking = (0..400).filter(|it| it % 10 == step % 10).map(|it| (NodeId(it), request.clone()));
            for batch in window.pass(Instant(0) + Duration::from_millis(50 * step), asking) {
                datagrams += 1;
                named.extend(batch.iter().map(|&(gateway, _)| gateway));
                window.hear_answer(&SealedPermits::new(Vec::new(), |_| Vec::new()), keeper_answers);
            }
        }
        (datagrams, named.len())
    }

    #[test]
    fn a_keeper_that_answers_nothing_is_sent_little_and_still_hears_of_every_gateway() {
        assert_eq!([passed(false), passed(true)], [(17, 400), (100, 400)]);
    }
}

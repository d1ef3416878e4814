//! The requests for permits that a keeper has lately heard, by the controller that passed them on.
//!
//! Nothing here goes through them all. Relays take turns, and each has a list of its requests that need a look.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::NodeId;
use poletop_plan::permit::{PermitRequest, PermitRequests, SealedPermits, Search};
use rustc_hash::FxHashMap;

/// A request is forgotten this long after it was last heard. A gateway repeats it twice a second.
pub const REQUEST_LIFE: Duration = Duration::from_secs(2);
/// Of the requests from one controller, so that a stolen one cannot crowd out the others'.
const MOST_REQUESTS: usize = 8_192;
/// The requests of one batch, and of one relay's turn in it. Looking at a batch takes a few milliseconds.
const BATCH: usize = 1_024;
const TURN: usize = 256;
/// A request with a signature to check counts as this many.
const SIGNED: usize = 8;
/// At each tick, old requests are looked for among about this many.
const SWEEP: usize = 20_000;

#[derive(Default)]
pub struct Requests {
    relays: BTreeMap<NodeId, Relay>,
    /// The relays that have any requests due, in the order of their turns.
    turns: VecDeque<NodeId>,
    /// Those that have any standing.
    standing: BTreeSet<NodeId>,
    swept_to: Option<NodeId>,
}

#[derive(Default)]
struct Relay {
    asked: FxHashMap<NodeId, Asked>,
    /// The gateways whose requests have each progress, and perhaps some whose requests no longer do.
    due: VecDeque<NodeId>,
    standing: BTreeSet<NodeId>,
    has_a_turn: bool,
}

struct Asked {
    request: PermitRequest,
    heard: Instant,
    progress: Progress,
}

enum Progress {
    Due,
    /// The leader had nothing to tell the gateway, and looks again when the ledger changes.
    Standing {
        has_work: bool,
    },
    Logged,
    /// It is sent again if the request is.
    Answered(SealedPermits),
}

/// A request that has been taken for a look. It is [`Progress::Logged`] unless it is given back.
pub struct Taken {
    pub relay: NodeId,
    pub gateway: NodeId,
    pub request: PermitRequest,
}

impl Asked {
    /// An idle gateway's search stands until its next, so that it is told its hosts as soon as a deploy gives it work.
    fn life(&self) -> Duration {
        let is_over = matches!(self.progress, Progress::Answered(_) | Progress::Standing { has_work: true });
        if self.request.is_an_idle_search() && !is_over { Search::PERIOD + REQUEST_LIFE } else { REQUEST_LIFE }
    }
}

impl Relay {
    fn queue_up(&mut self, id: NodeId, turns: &mut VecDeque<NodeId>) {
        if !self.has_a_turn && !self.due.is_empty() {
            self.has_a_turn = true;
            turns.push_back(id);
        }
    }
}

impl Requests {
    /// Gives the answers that must be sent again.
    pub fn hear(&mut self, now: Instant, id: NodeId, requests: PermitRequests) -> Vec<SealedPermits> {
        let (relay, mut again) = (self.relays.entry(id).or_default(), Vec::new());
        for (gateway, request) in requests {
            if let Some(asked) = relay.asked.get_mut(&gateway).filter(|asked| asked.request == request) {
                asked.heard = now;
                match &asked.progress {
                    Progress::Answered(sealed) if !again.contains(sealed) => again.push(sealed.clone()),
                    _ => {}
                }
            } else if relay.asked.len() < MOST_REQUESTS {
                let replaced = relay.asked.insert(gateway, Asked { request, heard: now, progress: Progress::Due });
                if !replaced.is_some_and(|it| matches!(it.progress, Progress::Due)) {
                    relay.due.push_back(gateway);
                }
            }
        }
        relay.queue_up(id, &mut self.turns);
        again
    }

    pub fn are_due(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn count_due(&self) -> usize {
        self.turns.iter().map(|relay| self.relays[relay].due.len()).sum()
    }

    /// With whether the batch is full.
    pub fn take_batch(&mut self) -> (Vec<Taken>, bool) {
        let (mut batch, mut room) = (Vec::new(), BATCH);
        for _ in 0..self.turns.len() {
            let Some(id) = self.turns.pop_front_if(|_| room > 0) else { break };
            let relay = self.relays.get_mut(&id).expect("a relay with a turn is kept");
            let room_after = room.saturating_sub(TURN);
            while room > room_after
                && let Some(gateway) = relay.due.pop_front()
            {
                let Some(asked) = relay.asked.get_mut(&gateway).filter(|it| matches!(it.progress, Progress::Due))
                else {
                    continue;
                };
                asked.progress = Progress::Logged;
                room = room.saturating_sub(if asked.request.has_a_word() { SIGNED } else { 1 });
                batch.push(Taken { relay: id, gateway, request: asked.request.clone() });
            }
            relay.has_a_turn = false;
            relay.queue_up(id, &mut self.turns);
        }
        (batch, room == 0)
    }

    /// `has_work` if the gateway is in a slice. Its search must then not be answered by some much later revision.
    pub fn leave_standing(&mut self, taken: &Taken, has_work: bool) {
        if let Some(relay) = self.relays.get_mut(&taken.relay)
            && let Some(asked) = relay.asked.get_mut(&taken.gateway)
        {
            asked.progress = Progress::Standing { has_work };
            relay.standing.insert(taken.gateway);
            self.standing.insert(taken.relay);
        }
    }

    pub fn forget(&mut self, taken: &Taken) {
        if let Some(relay) = self.relays.get_mut(&taken.relay) {
            relay.asked.remove(&taken.gateway);
        }
    }

    pub fn note_answer(&mut self, relay: NodeId, sealed: &SealedPermits) {
        let Some(relay) = self.relays.get_mut(&relay) else { return };
        for permit in sealed.permits.iter() {
            if let Some(asked) = relay.asked.get_mut(&permit.gateway).filter(|it| it.request.nonce == permit.nonce) {
                asked.progress = Progress::Answered(sealed.clone());
            }
        }
    }

    /// The ledger has changed, so those that stand need another look.
    pub fn review_standing(&mut self, now: Instant) {
        for id in std::mem::take(&mut self.standing) {
            let Some(relay) = self.relays.get_mut(&id) else { continue };
            for gateway in std::mem::take(&mut relay.standing) {
                let stands =
                    |it: &&mut Asked| matches!(it.progress, Progress::Standing { .. }) && now - it.heard < it.life();
                if let Some(asked) = relay.asked.get_mut(&gateway).filter(stands) {
                    asked.progress = Progress::Due;
                    relay.due.push_back(gateway);
                }
            }
            relay.queue_up(id, &mut self.turns);
        }
    }

    /// What was logged may never be committed, so every request is due again.
    pub fn leave_office(&mut self) {
        for (&id, relay) in &mut self.relays {
            for (&gateway, asked) in relay.asked.iter_mut().filter(|(_, it)| !matches!(it.progress, Progress::Due)) {
                asked.progress = Progress::Due;
                relay.due.push_back(gateway);
            }
            relay.queue_up(id, &mut self.turns);
        }
    }

    /// `keeps_those_due` while there is a backlog, since relays then repeat nothing for a while.
    pub fn forget_some_old(&mut self, now: Instant, keeps_those_due: bool) {
        let (mut looked_at, mut emptied) = (0, Vec::new());
        for (&id, relay) in self.relays.range_mut((self.swept_to.take().map_or(Unbounded, Excluded), Unbounded)) {
            let before = relay.asked.len();
            relay
                .asked
                .retain(|_, it| now - it.heard < it.life() || keeps_those_due && matches!(it.progress, Progress::Due));
            if relay.asked.len() < before {
                relay.due.retain(|gateway| relay.asked.contains_key(gateway));
                relay.standing.retain(|gateway| relay.asked.contains_key(gateway));
            }
            emptied.extend(relay.asked.is_empty().then_some(id));
            looked_at += before + 1;
            if looked_at >= SWEEP {
                self.swept_to = Some(id);
                break;
            }
        }
        for id in &emptied {
            self.relays.remove(id);
            self.standing.remove(id);
        }
        if !emptied.is_empty() {
            self.turns.retain(|id| emptied.binary_search(id).is_err());
        }
    }
}

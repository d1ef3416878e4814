//! Carries gateways' requests for permits to the keepers, and the leader's answers back.
//!
//! A gateway goes on asking all its hosts and contacts until it is answered. The depots pass its requests on, and a pole
//! does so only by [`referral`], so that five boards are not called by all.
//!
//! An idle gateway asks only now and then, and must still be told of work at once. The keepers may restart meanwhile,
//! so a depot repeats its last search for as long as it checks in with the same assignment.

mod referral;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::permit::{ForGateways, PermitRequest, PermitRequests, SealedPermits, in_batches};
use poletop_plan::{NodeId, Revision};
use poletop_protocol::message::{CheckIn, Message};

use self::referral::{Referral, Turns};
pub use self::window::Window;
use crate::outside::Outside;
use crate::stock::{LOST_DEPOTS, Sources, Stock};
use crate::{Action, Controller, Instant};

/// Requests that come within this time of the last batch share the next.
const BATCH_GAP: Duration = Duration::from_millis(50);
/// So that a batch fits a datagram.
const BATCH_BYTES: usize = 1_000;
/// Searches that are repeated go together, this far apart.
const REPEAT_GAP: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub struct Relay {
    /// The newest of each gateway that has asked since the last batch.
    requests: BTreeMap<NodeId, PermitRequest>,
    /// The gateways that have asked since they were last sent a permit.
    asking: BTreeSet<NodeId>,
    last_batch: Option<Instant>,
    /// What each keeper has yet to be sent.
    windows: BTreeMap<NodeId, Window>,
    /// The unanswered search of each idle gateway, with the revision of its assignment.
    standing: BTreeMap<NodeId, (PermitRequest, Revision)>,
    /// Those whose gateways have checked in since the last were repeated, and when that was.
    to_repeat: BTreeSet<NodeId>,
    repeated: Option<Instant>,
    referral: Referral,
    turns: Turns,
}

impl Relay {
    pub fn hear_check_in(&mut self, gateway: NodeId, check_in: CheckIn, is_depot: bool) {
        let standing = self.standing.remove(&gateway);
        if check_in.request.is_none() && standing.is_none() {
            self.windows.values_mut().for_each(|window| window.withdraw(gateway));
        }
        let standing = match check_in.request {
            Some(request) if is_depot || check_in.lacks_a_depot => {
                self.requests.insert(gateway, request.clone());
                self.asking.insert(gateway);
                self.to_repeat.remove(&gateway);
                (is_depot && request.is_an_idle_search()).then_some((request, check_in.revision))
            }
            Some(_) => None,
            None => standing.filter(|it| it.1 == check_in.revision).inspect(|_| _ = self.to_repeat.insert(gateway)),
        };
        self.standing.extend(standing.map(|it| (gateway, it)));
    }

    /// Sends permits on to those of their gateways that are asking. Each checks the seal for itself. The leader repeats
    /// them all for any one gateway, which must not fill the link with copies for the others.
    pub fn hand_over(&mut self, keeper: NodeId, sealed: &SealedPermits, sources: &Sources, out: &mut Outside) {
        self.windows.iter_mut().for_each(|(&to, window)| window.hear_answer(sealed, to == keeper));
        self.referral.let_through(out.now);
        for &depot in sources.referees() {
            send_if_connected(depot, Message::PermitRequests(Vec::new()), out);
        }
        for permit in sealed.permits.iter().filter(|permit| self.asking.remove(&permit.gateway)) {
            send_if_connected(permit.gateway, Message::Permits(sealed.clone()), out);
        }
    }

    /// Gives the keeper on this board a batch from another controller, unless no honest one could have made it.
    pub fn hear_batch(&mut self, from: NodeId, requests: PermitRequests, stock: &Stock, out: &mut Outside) {
        if requests.len() > BATCH_BYTES / size_of::<NodeId>() {
            return out.counters.malformed += 1;
        }
        if stock.sources.referees().contains(&from) {
            self.take_back(&requests, out);
        } else if stock.is_referee_of(from, out.me) {
            self.answer_referral(from, &requests, out);
        }
        if !requests.is_empty() {
            out.actions.push_back(Action::PermitRequests { relay: from, requests });
        }
    }

    /// Sends back those that the pole is to pass on itself. An empty batch says that a keeper has answered the pole.
    fn answer_referral(&mut self, pole: NodeId, requests: &PermitRequests, out: &mut Outside) {
        if requests.is_empty() {
            return self.turns.end_turn_of(pole);
        }
        self.turns.hear_from(pole, out.now);
        let is_heard = |gateway| out.links.heard(gateway).is_some_and(|at| out.now - at < LOST_DEPOTS);
        let is_asking_here = |gateway| self.asking.contains(&gateway) && is_heard(gateway);
        let sent_back = requests.iter().filter(|(gateway, _)| self.turns.is_turn_of(pole) || !is_asking_here(*gateway));
        let sent_back = sent_back.cloned().collect();
        out.links.send(pole, Message::PermitRequests(sent_back));
    }

    fn take_back(&mut self, requests: &PermitRequests, out: &Outside) {
        // Another depot may have sent the same ones back.
        if requests.is_empty() || self.referral.is_let_through(out.now) {
            return;
        }
        self.referral.let_through(out.now);
        for (gateway, request) in requests.iter().filter(|(gateway, _)| self.asking.contains(gateway)) {
            self.requests.entry(*gateway).or_insert_with(|| request.clone());
        }
    }

    pub fn advance(&mut self, sources: &Sources, out: &mut Outside) {
        if !self.to_repeat.is_empty() && self.repeated.is_none_or(|last| out.now - last >= REPEAT_GAP) {
            self.repeated = Some(out.now);
            for gateway in std::mem::take(&mut self.to_repeat) {
                if let Some((request, _)) = self.standing.get(&gateway) {
                    self.requests.insert(gateway, request.clone());
                    self.asking.insert(gateway);
                }
            }
        }
        if self.requests.is_empty() && self.windows.values().all(Window::is_empty) {
            return;
        }
        if let Some(due) = self.last_batch.map(|last| last + BATCH_GAP).filter(|&due| out.now < due) {
            return out.wake_by(due);
        }
        self.last_batch = Some(out.now);
        let requests = std::mem::take(&mut self.requests);
        let are_referred = !requests.is_empty() && self.referral.refer(sources.referees(), out);
        let keepers = sources.keepers();
        self.windows.retain(|keeper, _| keepers.contains(keeper));
        // Any keeper may be the leader, or be about to become it. This board may have one too.
        for &keeper in keepers {
            let window = self.windows.entry(keeper).or_insert_with(|| Window::new(out.me));
            let direct = requests.iter().filter(|_| !are_referred);
            for batch in window.pass(out.now, direct.map(|(&gateway, request)| (gateway, request.clone()))) {
                out.links.send(keeper, Message::PermitRequests(batch));
            }
            if !window.is_empty() {
                out.wake_by(out.now + BATCH_GAP);
            }
        }
        for batch in in_batches(requests, BATCH_BYTES) {
            for &depot in sources.referees().iter().filter(|_| are_referred) {
                out.links.send(depot, Message::PermitRequests(batch.clone()));
            }
            out.actions.push_back(Action::PermitRequests { relay: out.me, requests: batch });
        }
    }
}

/// Summons those of the holders that have called here.
pub fn summon(holders: &[NodeId], out: &mut Outside) {
    holders.iter().for_each(|&holder| send_if_connected(holder, Message::Summons(vec![holder]), out));
}

fn send_if_connected(peer: NodeId, message: Message, out: &mut Outside) {
    if out.links.heard(peer).is_some() {
        out.links.send(peer, message);
    }
}

impl Controller {
    /// The keeper on this board has this for some gateways.
    pub fn send_to_gateways(&mut self, now: Instant, message: ForGateways) {
        self.set_time(now);
        let links = &mut self.out.links;
        match message {
            ForGateways::Permits { relay, sealed } => links.send(relay, Message::Permits(sealed)),
            ForGateways::RollCall { relay, gateways } => links.send(relay, Message::Summons(gateways)),
            ForGateways::Directives(all) => self.carrier.spread(all, &*self.check_seal, &self.out),
            ForGateways::Bundles(all) => self.courier.publish(all, &self.stock, &self.out),
            ForGateways::Headcount(headcount) => self.carrier.begin_headcount(headcount, &self.stock, &self.out),
            ForGateways::Summons(holders) => {
                self.stock.all_depots().into_iter().for_each(|to| links.send(to, Message::Summons(holders.clone())));
            }
        }
    }
}

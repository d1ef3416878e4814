//! Carries gateways' requests for permits to the keepers, and the leader's answers back.
//!
//! A gateway goes on asking all its hosts and contacts until it is answered. The depots pass its requests on, and a pole
//! does so only if they have failed, so that five boards are not called by all.
//!
//! An idle gateway asks only now and then, and must still be told of work at once. The keepers may restart meanwhile,
//! so a depot repeats its last search for as long as it checks in with the same assignment.

mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::permit::{ForGateways, PermitRequest, PermitRequests, SealedPermits, in_batches};
use poletop_plan::{NodeId, Revision};
use poletop_protocol::message::{CheckIn, Message};

pub use self::window::Window;
use crate::outside::Outside;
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
    pub fn hand_over(&mut self, keeper: NodeId, sealed: &SealedPermits, out: &mut Outside) {
        self.windows.iter_mut().for_each(|(&to, window)| window.hear_answer(sealed, to == keeper));
        for permit in sealed.permits.iter().filter(|permit| self.asking.remove(&permit.gateway)) {
            send_if_connected(permit.gateway, Message::Permits(sealed.clone()), out);
        }
    }

    pub fn advance(&mut self, keepers: &[NodeId], out: &mut Outside) {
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
        self.windows.retain(|keeper, _| keepers.contains(keeper));
        // Any keeper may be the leader, or be about to become it. This board may have one too.
        for &keeper in keepers {
            let window = self.windows.entry(keeper).or_insert_with(|| Window::new(out.me));
            for batch in window.pass(out.now, requests.iter().map(|(&gateway, request)| (gateway, request.clone()))) {
                out.links.send(keeper, Message::PermitRequests(batch));
            }
            if !window.is_empty() {
                out.wake_by(out.now + BATCH_GAP);
            }
        }
        for batch in in_batches(requests, BATCH_BYTES) {
            out.actions.push_back(Action::PermitRequests { relay: out.me, requests: batch });
        }
    }
}

/// Gives the keeper on this board a batch from another controller, unless no honest one could have made it.
pub fn hear_batch(relay: NodeId, requests: PermitRequests, out: &mut Outside) {
    if requests.len() > BATCH_BYTES / size_of::<NodeId>() {
        return out.counters.malformed += 1;
    }
    out.actions.push_back(Action::PermitRequests { relay, requests });
}

/// Summons those of the holders that have called here.
pub fn summon(holders: &[NodeId], out: &mut Outside) {
    holders.iter().for_each(|&holder| send_if_connected(holder, Message::Summons(vec![holder]), out));
}

fn send_if_connected(gateway: NodeId, message: Message, out: &mut Outside) {
    if out.links.heard(gateway).is_some() {
        out.links.send(gateway, message);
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
            ForGateways::Led(question, handover) => {
                self.carrier.hear_the_leader(question, handover, &self.stock, &self.out)
            }
            ForGateways::Directives(all) => self.carrier.spread(all, &*self.check_seal, &self.out),
            ForGateways::Manifests(all) => self.carrier.spread_manifests(all, &*self.check_seal, &self.out),
            ForGateways::Lifted(subjects) => self.carrier.note_lifts(&subjects),
            ForGateways::Recall(stop) => self.carrier.recall(stop),
            ForGateways::Bundles(all) => self.courier.publish(all, &self.stock, &self.out),
            ForGateways::Headcount(headcount) => self.carrier.begin_headcount(headcount, &self.stock, &self.out),
            ForGateways::Recollect(gateways) => self.ask_for_records(gateways),
            ForGateways::Summons(holders) => {
                self.stock.all_depots().into_iter().for_each(|to| links.send(to, Message::Summons(holders.clone())));
            }
        }
    }
}

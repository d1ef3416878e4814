//! Checking in with controllers. That fetches a newer assignment, saves the boot record at each host, and keeps a
//! session open with each standby, so that a failover waits for no handshake.

use std::time::Duration;

use poletop_plan::{Assignment, Contact, NodeId, Revision};
use poletop_protocol::message::{BootRecord, CheckIn, Message, Receipt};

use crate::outside::Outside;
use crate::{Action, Instant};

/// A check-in that has not settled things is repeated after this long, and then less and less often.
const FIRST_RETRY: Duration = Duration::from_millis(200);
/// How often a controller is checked in with when all is well. It is short enough to keep a router's mapping open.
const ROUTINE: Duration = Duration::from_secs(20);
/// The longest between tries while the gateway lacks the newest assignment, or may not write yet.
const CATCHING_UP: Duration = Duration::from_millis(1_500);
/// The same, if the last try was not even answered. Several exchanges must fit in the few seconds after a fault.
const UNANSWERED: Duration = Duration::from_millis(400);

/// The hosts of the assignment, and the contacts of the configuration.
#[derive(Clone, Debug, Default)]
pub struct Hosts {
    peers: Vec<Peer>,
    /// When an assignment last named a host that the one before did not.
    pub known_since: Option<Instant>,
    /// The record that check-ins last carried.
    announced: Option<BootRecord>,
}

#[derive(Clone, Debug)]
struct Peer {
    contact: Contact,
    id: NodeId,
    is_host: bool,
    is_configured: bool,
    /// Its last, since it or this gateway started.
    receipt: Option<Receipt>,
    /// The highest revision that it has spoken of.
    newest: Revision,
    asked: Instant,
    is_answered: bool,
    /// How long after that to ask again, if things are not settled.
    retry: Duration,
}

impl Hosts {
    pub fn add_contacts(&mut self, contacts: &[Contact], out: &mut Outside) {
        contacts.iter().for_each(|contact| self.meet(contact, out).is_configured = true);
    }

    pub fn follow(&mut self, hosts: &[Contact], out: &mut Outside) {
        if !hosts.iter().all(|host| self.peers.iter().any(|peer| peer.is_host && peer.id == host.id())) {
            self.known_since = Some(out.now);
        }
        self.peers.iter_mut().for_each(|peer| peer.is_host = false);
        hosts.iter().for_each(|host| self.meet(host, out).is_host = true);
        self.peers.retain(|peer| peer.is_host || peer.is_configured);
    }

    fn meet(&mut self, contact: &Contact, out: &mut Outside) -> &mut Peer {
        let id = contact.id();
        let known = self.peers.iter().position(|peer| peer.id == id);
        if known.is_none_or(|at| self.peers[at].contact != *contact) {
            out.links.introduce(id);
            out.actions.push_back(Action::Contact(contact.clone()));
        }
        let at = known.unwrap_or_else(|| {
            let (contact, asked, retry) = (contact.clone(), Instant::LONG_AGO, FIRST_RETRY / 2);
            let (is_host, is_configured, receipt, newest, is_answered) = Default::default();
            self.peers.push(Peer { contact, id, is_host, is_configured, receipt, newest, asked, is_answered, retry });
            self.peers.len() - 1
        });
        self.peers[at].contact = contact.clone();
        &mut self.peers[at]
    }

    /// The last receipt of each host and contact. The contacts never change, so a gateway that has lost its disk can find
    /// its record there, wherever its hosts have moved to.
    pub fn receipts(&self) -> impl Iterator<Item = Option<&Receipt>> + Clone {
        self.peers.iter().map(|peer| peer.receipt.as_ref())
    }

    /// Whether it is a host. Until an assignment says who those are, the contacts of the configuration may ask.
    pub fn may_ask(&self, id: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.id == id && (peer.is_host || self.known_since.is_none()))
    }

    /// The controller has restarted, or has only now been reached.
    pub fn handle_connected(&mut self, id: NodeId) {
        for peer in self.peers.iter_mut().filter(|peer| peer.id == id) {
            (peer.receipt, peer.asked, peer.retry) = (None, Instant::LONG_AGO, FIRST_RETRY / 2);
        }
    }

    /// What a revoked controller has said of revisions is not to hold the gateway up.
    pub fn distrust(&mut self, id: NodeId) {
        self.peers.iter_mut().filter(|peer| peer.id == id).for_each(|peer| peer.newest = Revision(0));
    }

    /// False if it is from a stranger.
    pub fn hear_receipt(&mut self, from: NodeId, receipt: &Receipt, own: Option<&Assignment>) -> bool {
        self.hear_of(from, receipt.revision, own);
        let peer = self.peers.iter_mut().find(|peer| peer.id == from);
        peer.map(|peer| (peer.receipt, peer.is_answered) = (Some(receipt.clone()), true)).is_some()
    }

    /// Word of a newer slice is only a hint, and makes the gateway ask everyone.
    pub fn hear_of(&mut self, from: NodeId, revision: Revision, own: Option<&Assignment>) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from && peer.newest < revision) else { return };
        peer.newest = revision;
        if revision > revision_of(own) {
            // No sooner than a retry, however often a liar raises its claim.
            self.peers.iter_mut().for_each(|peer| peer.retry = FIRST_RETRY / 2);
        }
    }

    /// Whether there is no assignment, or anyone has spoken of a newer one.
    fn is_behind(&self, own: Option<&Assignment>) -> bool {
        own.is_none_or(|own| self.peers.iter().any(|peer| peer.newest > own.revision))
    }

    /// `is_in_use` once the record has been saved in enough places to write under.
    pub fn advance(
        &mut self,
        own: Option<&Assignment>,
        record: Option<BootRecord>,
        is_in_use: bool,
        out: &mut Outside,
    ) {
        if std::mem::replace(&mut self.announced, record) != record {
            self.peers.iter_mut().for_each(|peer| peer.retry = FIRST_RETRY / 2);
        }
        let (revision, is_behind) = (revision_of(own), self.is_behind(own));
        let longest = |peer: &Peer| match (is_behind || !is_in_use, peer.is_answered) {
            (true, false) => UNANSWERED,
            (true, true) => CATCHING_UP,
            (false, _) => ROUTINE,
        };
        for peer in &mut self.peers {
            // A host's record is replaced only once it has been seen.
            let boot = record.filter(|_| peer.receipt.is_some());
            let is_settled = !is_behind && peer.receipt.as_ref().is_some_and(|it| boot.is_none() || it.boot == boot);
            let due = |peer: &Peer| peer.asked + if is_settled { ROUTINE } else { peer.retry.min(longest(peer)) };
            if due(peer) <= out.now {
                (peer.asked, peer.retry, peer.is_answered) = (out.now, (peer.retry * 2).min(ROUTINE), false);
                let (site, revocations) = (own.map(|own| own.site), out.disk.saved().revocations.len() as u32);
                out.links.send(peer.id, Message::CheckIn(CheckIn { site, revision, revocations, boot }));
            }
            out.wake_by(due(peer));
        }
    }
}

fn revision_of(assignment: Option<&Assignment>) -> Revision {
    assignment.map_or(Revision(0), |assignment| assignment.revision)
}

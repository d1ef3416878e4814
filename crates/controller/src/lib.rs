//! One controller, as a state machine with no I/O, clock or randomness of its own.
//!
//! The driver hands over all that has arrived with the `handle_*` methods, calls [`Controller::advance`], and carries
//! out each [`Action`] from [`Controller::poll_action`]. It does so again when more arrives, or at the time returned.

mod driver;
mod time;
mod trace;

pub use driver::{Action, Config, Counters, LinkId, MAX_PACKET, Route, Routes};
use poletop_device::FromDevice;
use poletop_plan::{ControllerId, Revision, SealedSlice};
pub use time::Instant;
pub use trace::{Remote, Trace};

pub struct Controller {}

impl Controller {
    pub fn new(_now: Instant, _config: Config, _stored: Vec<SealedSlice>) -> Controller {
        todo!()
    }
    /// The transport has authenticated `from`.
    pub fn handle_packet(&mut self, _now: Instant, _from: ControllerId, _bytes: &[u8]) {}
    pub fn handle_bulk(&mut self, _now: Instant, _from: ControllerId, _bytes: &[u8]) {}
    /// A connection to a peer has just come up, so what was sent to it before may have gone nowhere.
    pub fn handle_peer_connected(&mut self, _now: Instant, _peer: ControllerId) {}
    pub fn handle_link_opened(&mut self, _now: Instant, _link: LinkId) {}
    pub fn handle_link_message(&mut self, _now: Instant, _link: LinkId, _message: FromDevice) {}
    pub fn handle_link_closed(&mut self, _now: Instant, _link: LinkId) {}
    /// The keeper on this board has every slice of a saved revision. The leader's `push` sends the changed ones out.
    pub fn publish(&mut self, _now: Instant, _slices: Vec<SealedSlice>, _push: bool) {}
    /// The highest revision that this controller has held, or that those who ask it for slices have.
    pub fn highest_revision_seen(&self) -> Revision {
        todo!()
    }
    /// The keepers, by the newest slice of this controller's own site.
    pub fn keepers(&self) -> &[ControllerId] {
        todo!()
    }
    /// Does all that is due, and says when to call again.
    pub fn advance(&mut self, _now: Instant) -> Instant {
        todo!()
    }
    pub fn poll_action(&mut self) -> Option<Action> {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
}

//! How a keeper shares a substation controller's board. It runs on other threads, and shares only the transport.
//!
//! A pole never has one, so this crate knows only the interface. `poletop node` supplies the keeper itself.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::{Context, Result};
use mio::Waker;
use poletop_controller::Canvass;
use poletop_controller::inspect::{Errand, Letter};
use poletop_plan::directive::FromTheField;
use poletop_plan::permit::{ForGateways, PermitRequests};
use poletop_plan::{Contact, NodeId, Revision, SealedSlice};
use poletop_trust::{Credentials, Role};

use crate::config::Config;

/// With this many outputs waiting it is the keeper that waits, never control. It is room for a few batches of permits.
const MAX_OUTPUTS: usize = 1_024;
const MAX_ERRANDS: usize = 64;

/// What the daemon tells a keeper. No method may wait, and dropping it stops the keeper.
pub trait Keeper: Send {
    /// A bulk message from a substation controller. If the keeper is far behind, it is dropped.
    fn deliver(&self, from: NodeId, bytes: Vec<u8>);

    /// The controller's `Action::Inspected`.
    fn deliver_replies(&self, relay: NodeId, replies: Vec<Letter<Vec<u8>>>);

    /// The controller's `Action::PermitRequests`. If the keeper is far behind, they are dropped.
    fn deliver_permit_requests(&self, relay: NodeId, requests: PermitRequests);

    /// The controller's `Action::FromTheField`.
    fn deliver_from_the_field(&self, news: FromTheField);

    /// The controller's `highest_revision_seen`, `newest_slice_seen`, `keepers` and `canvass`. It costs next to nothing while
    /// they stay the same.
    fn observe(&self, seen: Revision, newest: Option<&SealedSlice>, keepers: &[NodeId], canvass: Canvass);
}

/// What a keeper asks of the daemon.
#[derive(Debug)]
pub enum Output {
    /// A bulk message for the keeper on another board.
    Send { to: NodeId, bytes: Vec<u8> },
    /// Where a keeper is. Comes before the first message to it, unless it called first.
    Contact(Contact),
    /// For `Controller::publish`.
    Publish { slices: poletop_controller::Publication, push: bool },
    /// For `Controller::begin_canvass`.
    Canvass(Vec<SealedSlice>),
    /// For `Controller::send_to_gateways`.
    SendToGateways(ForGateways),
    /// For `Controller::inquire`, while an operator is looking.
    Inquire(Errand),
    /// For the log, as an error.
    Alarm(String),
}

/// Starts a keeper, which hands its outputs to the function that it is given.
pub type StartKeeper = fn(&Config, &Credentials, Box<dyn Fn(Output) + Send + Sync>) -> Result<Box<dyn Keeper>>;

/// `start`, if this controller can be a keeper. It is then an error to have none.
pub(crate) fn needed(
    start: Option<StartKeeper>,
    config: &Config,
    credentials: &Credentials,
) -> Result<Option<StartKeeper>> {
    let can_be_one = config.api.is_some() && credentials.identity().role == Role::Substation;
    can_be_one.then(|| start.context("this controller can be a keeper, so start it with `poletop node`")).transpose()
}

pub(crate) struct Running {
    /// Dropped first, so that a service that is waiting for room can stop.
    pub outputs: Receiver<Output>,
    /// A look at a large grid has a thousand, each of which may need a handshake. They must not come before Raft's messages.
    pub errands: Receiver<Output>,
    pub service: Box<dyn Keeper>,
}

impl Running {
    /// `None` if this controller could never be a keeper. One that could sleeps until it is made one.
    pub fn start(
        start: Option<StartKeeper>,
        config: &Config,
        credentials: &Credentials,
        waker: Arc<Waker>,
    ) -> Result<Option<Running>> {
        let Some(start) = needed(start, config, credentials)? else { return Ok(None) };
        let (sender, outputs) = sync_channel(MAX_OUTPUTS);
        let (errand_sender, errands) = sync_channel(MAX_ERRANDS);
        let output = Box::new(move |output| {
            let queue = if matches!(output, Output::Inquire(_)) { &errand_sender } else { &sender };
            if queue.send(output).is_ok() {
                let _ = waker.wake();
            }
        });
        Ok(Some(Running {
            outputs,
            errands,
            service: start(config, credentials, output).context("cannot start the keeper")?,
        }))
    }
}

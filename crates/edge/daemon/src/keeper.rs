//! How a keeper shares a substation controller's board. It runs on other threads, and shares only the transport.
//!
//! A pole never has one, so this crate knows only the interface. `poletop node` supplies the keeper itself.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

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
/// The log tells of a turn of the keeper's thread or the control thread that takes this long. A few in a row would cost an election.
pub const LONG_TURN: Duration = Duration::from_millis(250);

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

    /// The names of the controller's `strays` that have lately been heard. It comes every second.
    fn deliver_strays(&self, names: Vec<String>);

    /// The controller's `highest_revision_seen`, `newest_slice_seen`, `keepers`, `canvass` and `begun_up_to`. It costs next to
    /// nothing while they stay the same.
    fn observe(
        &self,
        seen: Revision,
        newest: Option<&SealedSlice>,
        keepers: &[NodeId],
        canvass: Canvass,
        begun: Revision,
    );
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
    pub outputs: Outputs,
    pub service: Box<dyn Keeper>,
}

pub(crate) struct Outputs {
    own: Receiver<Output>,
    /// A look at a large grid has a thousand, each of which may need a handshake. They must not come before Raft's messages.
    errands: Receiver<Output>,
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
        let (outputs, output) = Outputs::open(move || _ = waker.wake());
        let service = start(config, credentials, Box::new(output)).context("cannot start the keeper")?;
        Ok(Some(Running { outputs, service }))
    }
}

impl Outputs {
    /// With the function that adds one, which waits for room and then calls `wake`.
    fn open(wake: impl Fn() + Send + Sync) -> (Outputs, impl Fn(Output) + Send + Sync) {
        let [(own_sender, own), (errand_sender, errands)] = [MAX_OUTPUTS, MAX_ERRANDS].map(sync_channel);
        let output = move |output| {
            let queue = if matches!(output, Output::Inquire(_)) { &errand_sender } else { &own_sender };
            if queue.send(output).is_ok() {
                wake();
            }
        };
        (Outputs { own, errands }, output)
    }

    pub fn poll(&self) -> Option<Output> {
        self.own.try_recv().or_else(|_| self.errands.try_recv()).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::thread;

    use super::*;

    #[test]
    fn a_historians_errands_neither_hold_up_the_keepers_thread_nor_come_before_its_messages() {
        let (wake, woken) = channel();
        let (outputs, output) = Outputs::open(move || _ = wake.send(()));
        let wait = || woken.recv_timeout(Duration::from_secs(60)).expect("it is still waiting for room");
        let (output, errand) =
            (Arc::new(output), || Errand { relay: NodeId(1), contacts: Vec::new(), questions: Vec::new() });
        let from_inspector = output.clone();
        thread::spawn(move || (0..2 * MAX_OUTPUTS).for_each(|_| from_inspector(Output::Inquire(errand()))));
        (0..MAX_ERRANDS).for_each(|_| wait());
        thread::spawn(move || output(Output::Send { to: NodeId(2), bytes: Vec::new() }));
        wait();
        assert!(matches!([(); 2].map(|()| outputs.poll()), [Some(Output::Send { .. }), Some(Output::Inquire(_))]));
    }
}

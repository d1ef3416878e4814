//! The queues to the thread that runs Raft. Each kind of input has its own, so that none can crowd out another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use super::worker::Input;

/// Of each queue.
const MAX_QUEUED: usize = 2_048;

#[derive(Clone)]
pub struct Inputs {
    /// The other keepers' messages, and the ends of this one's own writes, chores and jobs.
    consensus: SyncSender<Input>,
    /// The thread sleeps on this one.
    pub operators: SyncSender<Input>,
    gateways: SyncSender<Input>,
    is_asleep: Arc<AtomicBool>,
}

pub struct Queues {
    in_order: [Receiver<Input>; 3],
    is_asleep: Arc<AtomicBool>,
}

pub fn open() -> (Inputs, Queues) {
    let [(consensus, first), (operators, second), (gateways, third)] = [(); 3].map(|()| sync_channel(MAX_QUEUED));
    let is_asleep = Arc::new(AtomicBool::new(false));
    (
        Inputs { consensus, operators, gateways, is_asleep: is_asleep.clone() },
        Queues { in_order: [first, second, third], is_asleep },
    )
}

impl Inputs {
    /// False if its queue is full, and it has been dropped.
    pub fn offer(&self, input: Input) -> bool {
        self.put(input, |queue, input| queue.try_send(input).is_ok())
    }

    /// Waits for room.
    pub fn send(&self, input: Input) {
        self.put(input, |queue, input| queue.send(input).is_ok());
    }

    fn put(&self, input: Input, send: impl FnOnce(&SyncSender<Input>, Input) -> bool) -> bool {
        let queue = match input {
            Input::Message { .. }
            | Input::Written(..)
            | Input::Done(_)
            | Input::Covered(_)
            | Input::Compiled(_)
            | Input::Controller { .. } => &self.consensus,
            Input::PermitRequests { .. } | Input::Replies { .. } => &self.gateways,
            _ => return send(&self.operators, input),
        };
        let is_taken = send(queue, input);
        if self.is_asleep.swap(false, Ordering::SeqCst) {
            self.operators.try_send(Input::Wake).ok();
        }
        is_taken
    }
}

impl Queues {
    pub fn poll(&self) -> Option<Input> {
        self.in_order.iter().find_map(|queue| queue.try_recv().ok())
    }

    pub fn wait(&self, patience: Option<Duration>) -> Option<Input> {
        let [_, operators, _] = &self.in_order;
        self.poll().or_else(|| {
            self.is_asleep.swap(true, Ordering::SeqCst);
            self.poll().or_else(|| operators.recv_timeout(patience.unwrap_or(Duration::MAX)).ok())
        })
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::NodeId;

    use super::*;

    #[test]
    fn another_keepers_message_comes_first_though_gateways_and_operators_have_filled_their_queues() {
        let (inputs, queues) = open();
        while inputs.offer(Input::PermitRequests { relay: NodeId(1), requests: Vec::new() }) {}
        while inputs.offer(Input::Wake) {}
        assert!(inputs.offer(Input::Message { from: NodeId(2), bytes: Vec::new() }));
        assert!(matches!([(); 2].map(|()| queues.wait(None)), [Some(Input::Message { .. }), Some(Input::Wake)]));
    }
}

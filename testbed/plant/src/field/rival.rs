//! Another design's gateway in the place of ours, so that the benchmark's peers run on the same devices and links.

use poletop_gateway::Action;
use poletop_language::Number;
use poletop_plan::DeviceName;
use poletop_record::Time;

/// It keeps the plant's own time, and cannot be paused. While it is killed it only sends and hears nothing, and keeps all that it knew.
pub trait Rival: Send {
    /// All the samples of one turn come before the next [`advance`](Rival::advance).
    fn handle_sample(&mut self, device: &DeviceName, input: &str, values: &[Number]);

    fn handle_datagram(&mut self, now: Time, bytes: &[u8]);

    /// Does all that is due, and says when to call again.
    fn advance(&mut self, now: Time) -> Time;

    fn poll_action(&mut self) -> Option<Action>;
}

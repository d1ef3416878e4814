//! What a gateway's daemon needs of whatever reaches its equipment.

use poletop_gateway::{Action, Gateway};

/// No call but [`Driver::flush`] may wait for anything.
pub trait Driver {
    /// All that it has learned since the last call.
    fn hand_samples_to(&mut self, gateway: &mut Gateway);

    /// It is given only the actions that concern equipment.
    fn carry_out(&mut self, action: Action);

    /// Called each second.
    fn do_chores(&mut self, gateway: &mut Gateway);

    /// The gateway has stopped. Waits for the equipment to take its last writes.
    fn flush(&self) {}

    fn failing_outputs(&self) -> usize;

    fn is_config_refused(&self) -> bool {
        false
    }
}

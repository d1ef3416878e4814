//! Whether a numbered command is `new` to a client. Only the gateway's record can tell that after a restart, so each is recorded first,
//! as for any output that cannot be read back.

use poletop_plan::write::{Delivery, Sending};

use crate::Write;
use crate::interface::OutputName;
use crate::ledger::Ledger;

/// For one that no client of this start has had. `None` until it has been recorded.
pub fn is_new(ledger: &Ledger, output: &OutputName, write: &Write) -> Option<bool> {
    match ledger.sending(output).map(|it| it.delivery) {
        Some(Delivery::Pending) => ledger.is_recorded(output).then_some(true),
        Some(Delivery::Acknowledged | Delivery::Unknown) => Some(false),
        None if write.may_be_in_force() => Some(false),
        None | Some(Delivery::Failed) => {
            ledger.note_delivery(output, write.version, Sending { delivery: Delivery::Pending, place: None });
            None
        }
    }
}

/// One whose outcome is unknown stays so, and has an alarm.
pub fn note_sent(ledger: &Ledger, output: &OutputName, write: &Write) {
    let unknown = ledger.sending(output).filter(|it| it.delivery == Delivery::Unknown);
    let sending = unknown.unwrap_or(Sending { delivery: Delivery::Acknowledged, place: None });
    ledger.note_delivery(output, write.version, sending);
}

//! Reads a gateway's disk, whichever release wrote it. Mend `upgrade` when [`Saved`] changes, and never a frozen format.

mod format3;

use poletop_plan::earlier::{all, command, device, number, revocation, state, whole};
use poletop_plan::{Revision, SealedAssignment};

use crate::Saved;
use crate::driver::Owed;

impl Saved {
    /// Raise it in each release that changes the form or the meaning of any field.
    pub const FORMAT: u32 = 4;

    /// From the postcard of this format or an earlier one. `None` if it is not that.
    pub fn read(format: u32, bytes: &[u8]) -> Option<Saved> {
        if format == Saved::FORMAT { whole(bytes) } else { upgrade(format3::read(format, bytes)?) }
    }
}

fn upgrade(format3::Saved { since_format2: old, owed, earlier, commands }: format3::Saved) -> Option<Saved> {
    let debt = |old: format3::Owed| {
        let (name, revision) = (old.name.into(), Revision(old.revision));
        Some(Owed { device: device(old.device), name, revision, failsafe: number(old.failsafe)? })
    };
    Some(Saved {
        assignment: old.assignment.and_then(assignment),
        revocations: old.revocations.into_iter().map(revocation).collect(),
        states: all(old.states, state)?,
        number: old.number,
        devices: old.devices.into_iter().map(device).collect(),
        dropped_states: all(old.dropped_states, state)?,
        owed: all(owed, debt)?,
        earlier: earlier.into_iter().filter_map(assignment).collect(),
        commands: all(commands, command)?,
    })
}

/// Only a keeper can seal an assignment, so it is kept as it is. One whose seal no longer holds is fetched afresh.
fn assignment(old: format3::SealedAssignment) -> Option<SealedAssignment> {
    whole(&postcard::to_stdvec(&old).ok()?)
}

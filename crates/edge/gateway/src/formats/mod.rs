//! Reads a gateway's disk, whichever release wrote it. Mend `upgrade` when [`Saved`] changes, and never a frozen format.

mod format3;

use poletop_plan::earlier::{all, command, device, number, revocation, state, whole};
use poletop_plan::{Revision, SealedAssignment};
use serde::Serialize;

use crate::Saved;
use crate::driver::Owed;

impl Saved {
    /// Raise it in each release that changes the form or the meaning of any field.
    pub const FORMAT: u32 = 4;
    /// The format that a file begins in, and is headed with.
    pub const FIRST_PART: u32 = 3;

    /// What to put on the disk, as postcard: the states in format 3, and then the whole in today's.
    ///
    /// Releases of format 3 take any other for damage, and would start each latch afresh. They ignore what follows their
    /// own. So going back a release keeps the `kept` states and the versions, and so does coming forward again.
    pub fn stored(&self) -> impl Serialize {
        let Saved { revocations, states, number, devices, dropped_states, owed, .. } = self;
        let of_names = revocations.iter().filter_map(|it| Some((it.revoked()?, &it.request, &it.signature)));
        let revocations = Vec::from_iter(of_names);
        let (no_assignment, no_earlier, no_commands) = (None::<()>, &[(); 0][..], &[(); 0][..]);
        let first =
            (no_assignment, revocations, states, number, devices, dropped_states, owed, no_earlier, no_commands);
        (first, Saved::FORMAT, self)
    }

    /// From a file with this heading. Also gives the format that it was. `None` if this release cannot read it all.
    pub fn read(heading: u32, bytes: &[u8]) -> Option<(Saved, u32)> {
        match format3::read(heading, bytes)? {
            (first, []) => Some((upgrade(first)?, heading)),
            (_, rest) => {
                whole(rest).filter(|&(format, _)| format == Saved::FORMAT).map(|(format, saved)| (saved, format))
            }
        }
    }
}

fn upgrade(
    format3::Saved { since_format2: old, owed, earlier: _old_plans, commands }: format3::Saved,
) -> Option<Saved> {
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
        commands: all(commands, command)?,
        directives: Vec::new(),
        booklet: None,
    })
}

/// Only a keeper can seal an assignment, so it is kept as it is. One whose seal no longer holds is fetched afresh.
fn assignment(old: format3::SealedAssignment) -> Option<SealedAssignment> {
    whole(&postcard::to_stdvec(&old).ok()?)
}

#[cfg(test)]
mod tests {
    use poletop_number::Number;
    use poletop_plan::permit::SavedState;
    use poletop_plan::{DeviceName, SignedRevocation};

    use super::*;

    fn saved() -> Saved {
        let device = DeviceName { table: "relay".into(), id: "r".into() };
        let row =
            SavedState { device: device.clone(), name: "tripped".into(), columns: vec![("on".into(), Number::ONE)] };
        Saved {
            revocations: vec![SignedRevocation {
                name: "p".into(),
                request: "1".into(),
                signature: vec![2],
                below: None,
            }],
            states: vec![row.clone()],
            number: 100_007,
            devices: [device.clone()].into(),
            dropped_states: vec![row],
            owed: vec![Owed { device, name: "limit".into(), revision: Revision(3), failsafe: Number::ONE }],
            ..Saved::default()
        }
    }

    #[test]
    fn a_release_of_format_3_finds_the_states_in_todays_file() {
        let file = postcard::to_stdvec(&saved().stored()).unwrap();
        assert_eq!(Saved::read(Saved::FIRST_PART, &file), Some((saved(), Saved::FORMAT)));
        assert_eq!(upgrade(postcard::from_bytes(&file).unwrap()), Some(saved()));
    }

    #[test]
    fn a_later_format_is_not_read_though_it_begins_in_the_same_way() {
        let mut file = postcard::to_stdvec(&saved().stored()).unwrap();
        let format_at = file.len() - postcard::to_stdvec(&saved()).unwrap().len() - 1;
        file[format_at] += 1;
        assert_eq!(Saved::read(Saved::FIRST_PART, &file), None);
    }
}
